"""The independent verifier follows the links in saved files, and accepts no altered link."""

import json

import pytest

from cluster_operator import start_operator
from independent_verifier.borsh import decode_value, encode_value
from independent_verifier.certificate import verify_manifest
from independent_verifier.check_rules import Decision
from independent_verifier.primitives import VerificationError
from independent_verifier.records import SignedManifest, TransitionReason
from independent_verifier.saved_check import verify_saved_check
from independent_verifier.saved_heads import verify_saved_heads


@pytest.fixture(scope="module")
def saved_files():
    """The root key, and the nonce, proof and heads of a client that has missed two replacements."""
    with start_operator(shard_count=1) as operator:
        client = operator.create_client()
        client.run_client("grant", "plan", "user:ann", "editor")
        for node in (1, 2):
            operator.run_command("cluster", "replace", "--node", node)
        path = client.directory / "proof"
        nonce = client.run_client("check", "plan", "user:ann", "--save-proof", path)["nonce"]
        heads = (client.directory / client.config["head_file"]).read_text()
        return client.root_key, bytes.fromhex(nonce), json.loads(path.read_text()), heads


def decode_chain(proof):
    return decode_value(SignedManifest, bytes.fromhex(proof["manifest"]))


def test_proof_and_heads_verify_under_the_members_of_the_last_link(saved_files):
    root_key, nonce, proof, heads = saved_files
    assert [link.transition.retired for link in decode_chain(proof).links] == [1, 2]
    decision = verify_saved_check(json.dumps(proof), root_key, nonce, "plan", "user:ann")
    assert decision == Decision("allowed", "editor")
    assert [head.epoch for head in verify_saved_heads(heads, root_key)] == [3]


def test_proof_without_its_last_link_is_refused(saved_files):
    root_key, nonce, proof, _ = saved_files
    chain = decode_chain(proof)
    chain.links.pop()
    text = json.dumps(proof | {"manifest": encode_value(chain).hex()})
    with pytest.raises(VerificationError):
        verify_saved_check(text, root_key, nonce, "plan", "user:ann")


def test_altered_links_are_refused(saved_files):
    root_key, _, proof, _ = saved_files
    chains = [decode_chain(proof) for _ in range(6)]
    chains[0].links.pop(0)
    chains[1].links.reverse()
    chains[2].links[1].signatures[1] = chains[2].links[1].signatures[0]
    chains[3].links[1].signatures = chains[3].links[0].signatures
    chains[4].links[1].transition.reason = TransitionReason.SLOW
    chains[5].links[1].transition.successor.member.public_key = root_key
    for chain in chains:
        with pytest.raises(VerificationError):
            verify_manifest(encode_value(chain), root_key)
