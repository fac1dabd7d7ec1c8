"""The independent verifier accepts the files that the CLI saves, and no altered copy."""

import copy
import itertools
import json
from dataclasses import dataclass
from typing import Any

import pytest

from independent_verifier import keys
from independent_verifier.borsh import decode_value, encode_value
from independent_verifier.certificate import get_cell
from independent_verifier.check_rules import Decision
from independent_verifier.messages import CertifiedResponse, NodeSignature
from independent_verifier.primitives import VerificationError
from independent_verifier.saved_check import verify_saved_check
from independent_verifier.saved_heads import verify_saved_heads
from local_cluster import REPOSITORY, run_program
from mutations import mutate_bytes, mutate_response

WRITES = """
    grant direct user:ann editor
    grant direct service:indexer viewer
    grant direct user:revoked owner
    revoke direct user:revoked
    grant direct link:secret-token-0123 commenter
    grant direct link:revoked-token-0123 viewer
    revoke direct link:revoked-token-0123
    grant résumé-文書 user:zoë owner
    grant public anyone viewer
    grant public user:ann owner
    grant public group:staff editor
    grant shared group:staff commenter
    grant shared group:admins owner
    grant shared group:guests viewer
    grant shared group:auditors viewer
    group add group:staff user:bob
    group add group:staff user:cy
    group add group:admins user:cy
    group add group:staff user:removed
    group remove group:staff user:removed
    group add group:staff user:deleted
    delete-account user:deleted
    grant trashed user:ann owner
    trash trashed
    grant untrashed user:ann owner
    trash untrashed
    untrash untrashed
    grant deleted user:ann owner
    delete deleted
    delete never-written
"""
CASES = {
    "direct user:ann": Decision("allowed", "editor"),
    "direct service:indexer": Decision("allowed", "viewer"),
    "direct user:revoked": Decision("denied"),
    "direct link:secret-token-0123": Decision("allowed", "commenter"),
    "direct link:revoked-token-0123": Decision("denied"),
    "direct anyone": Decision("denied"),
    "résumé-文書 user:zoë": Decision("allowed", "owner"),
    "public anyone": Decision("allowed", "viewer"),
    "public user:ann": Decision("allowed", "owner"),
    "public user:bob": Decision("allowed", "editor"),
    "public user:unknown": Decision("allowed", "viewer"),
    "public user:deleted": Decision("denied"),
    "shared user:bob": Decision("allowed", "commenter"),
    "shared user:cy": Decision("allowed", "owner"),
    "shared user:removed": Decision("denied"),
    "shared user:deleted": Decision("denied"),
    "shared group:staff": Decision("allowed", "commenter"),
    "trashed user:ann": Decision("trashed"),
    "untrashed user:ann": Decision("allowed", "owner"),
    "untrashed anyone": Decision("denied"),
    "deleted user:ann": Decision("deleted"),
    "never-written user:ann": Decision("deleted"),
    "unknown user:ann": Decision("denied"),
}
GROUP_CASE = "shared user:cy"
FIXTURE_DIRECTORY = REPOSITORY / "crates/verifier/tests/fixtures"
FIXTURE_ROOT_KEY = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"
FIXTURE_NONCE = "01" * 32


@dataclass
class SavedProof:
    content: dict[str, Any]
    root_key: bytes
    nonce: bytes
    document: str
    principal: str

    def verify(self, **replaced_fields):
        text = json.dumps(self.content | replaced_fields)
        return verify_saved_check(text, self.root_key, self.nonce, self.document, self.principal)


@pytest.fixture(scope="module")
def save_proof(cluster, tmp_path_factory):
    for command in WRITES.strip().splitlines():
        cluster.run_client(*command.split())
    path = tmp_path_factory.mktemp("proofs") / "proof.json"

    def run_check(case):
        output = cluster.run_client("check", *case.split(), "--save-proof", path, exit_codes=(0, 1))
        nonce = bytes.fromhex(output["nonce"])
        return SavedProof(json.loads(path.read_text()), cluster.root_key, nonce, *case.split())

    return run_check


def test_group_case_spans_both_cells(manifest):
    groups = map(keys.get_group_object, ["staff", "admins", "guests", "auditors"])
    assert len({get_cell(manifest, keys.get_shard(group, 64)).shards for group in groups}) == 2


@pytest.mark.parametrize("case", CASES)
def test_proof_supports_only_the_expected_decision(save_proof, case):
    proof = save_proof(case)
    assert proof.verify() == CASES[case]
    for claim in set(CASES.values()) - {CASES[case]}:
        with pytest.raises(VerificationError, match="the claim differs"):
            proof.verify(decision=claim.decision, role=claim.role)


@pytest.mark.parametrize(
    "case",
    [
        "public user:bob",
        "direct link:secret-token-0123",
        "public user:deleted",
        "trashed user:ann",
        "deleted user:ann",
    ],
)
def test_every_altered_response_byte_is_rejected(save_proof, case):
    proof = save_proof(case)
    for step in proof.content["steps"]:
        for index, original in enumerate(step["responses"]):
            for tampered in mutate_response(bytes.fromhex(original)):
                step["responses"][index] = tampered.hex()
                with pytest.raises(VerificationError):
                    proof.verify()
            step["responses"][index] = original
    assert proof.verify() == CASES[case]


def test_every_altered_manifest_byte_is_rejected(save_proof):
    proof = save_proof("direct user:ann")
    for tampered in mutate_bytes(bytes.fromhex(proof.content["manifest"])):
        with pytest.raises(VerificationError):
            proof.verify(manifest=tampered.hex())


def mutate_signatures(steps):
    """Yield `steps` with a signature of the last response dropped, repeated, moved or added."""
    response = decode_value(CertifiedResponse, bytes.fromhex(steps[-1]["responses"][0]))
    first, second, *others = response.certificate.signatures
    non_member = NodeSignature(1000, first.shard_mask, first.signature)
    for signatures in (
        [first, second],
        [first, first, *others],
        [second, first, *others],
        [first, second, *others, non_member],
    ):
        response.certificate.signatures = signatures
        tampered = copy.deepcopy(steps)
        tampered[-1]["responses"][0] = encode_value(response).hex()
        yield tampered


def mutate_steps(steps, other_steps):
    """Yield `steps` reordered, shortened, lengthened, or spliced with `other_steps`."""
    yield from map(list, itertools.islice(itertools.permutations(steps), 1, None))
    for index, step in enumerate(steps):
        responses = step["responses"]
        other_step = other_steps[min(index, len(other_steps) - 1)]
        for replacement in (
            [],
            [step, step],
            [other_step],
            [step | {"seed": other_step["seed"]}],
            [step | {"responses": other_step["responses"]}],
            [step | {"responses": responses[1:]}],
            [step | {"responses": [*responses, responses[-1]]}],
            [step | {"unknown": 1}],
        ):
            yield steps[:index] + replacement + steps[index + 1 :]


def test_both_verifiers_reject_structural_changes(cluster, save_proof, tmp_path):
    older, proof = save_proof(GROUP_CASE), save_proof(GROUP_CASE)
    steps, path = proof.content["steps"], tmp_path / "proof.json"
    assert len(steps) >= 2
    tampered_steps = [*mutate_steps(steps, older.content["steps"]), *mutate_signatures(steps)]
    changes = [{"steps": value} for value in tampered_steps]
    changes += [older.content, {"format": "other"}, {"format_version": 99}, {"unknown": 1}]
    changes += [{"document": "public"}, {"principal": "user:bob"}]
    command = ("verify", path, "--nonce", proof.nonce.hex(), "--config", cluster.config_path)
    for change in changes:
        with pytest.raises(VerificationError):
            proof.verify(**change)
        path.write_text(json.dumps(proof.content | change))
        run_program(*command, exit_codes=(2, 4))
    path.write_text(json.dumps(proof.content))
    run_program(*command)


@pytest.mark.parametrize("case", ["public user:ann", "direct user:revoked", "direct service:ann"])
def test_allow_does_not_transfer_to_another_check(save_proof, case):
    proof = save_proof("direct user:ann")
    proof.document, proof.principal = case.split()
    with pytest.raises(VerificationError):
        proof.verify(document=proof.document, principal=proof.principal)


def load_fixture(name):
    content = json.loads((FIXTURE_DIRECTORY / name).read_text())
    root_key, nonce = map(bytes.fromhex, [FIXTURE_ROOT_KEY, FIXTURE_NONCE])
    return SavedProof(content, root_key, nonce, content["document"], content["principal"])


def run_verify(name, *arguments, exit_code=0):
    options = ("--nonce", FIXTURE_NONCE, "--root-key", FIXTURE_ROOT_KEY, *arguments)
    return run_program("verify", FIXTURE_DIRECTORY / name, *options, exit_codes=(exit_code,))


@pytest.mark.parametrize("format_version", [1, 2])
def test_both_format_versions_verify_and_only_version_1_has_a_limitation(format_version):
    name = f"check-v{format_version}.json"
    assert load_fixture(name).verify() == Decision("allowed", "editor")
    output = json.loads(run_verify(name, "--json").stdout)
    assert (output["role"], output["format_version"]) == ("editor", format_version)
    assert ("limitation" in output) == (format_version == 1)
    assert ("not that it was still active" in run_verify(name).stdout) == (format_version == 1)


@pytest.mark.parametrize("name", ["check-v2-grant-index.json", "check-v2-untrash.json"])
def test_a_grant_starts_at_its_own_index_or_at_a_later_untrash(name):
    proof = load_fixture(name)
    assert proof.verify() == Decision("allowed", "viewer")
    with pytest.raises(VerificationError, match="reaches no decision"):
        proof.verify(steps=proof.content["steps"][:-1])


def test_both_verifiers_reject_a_version_1_allow_that_proves_its_revocation():
    name = "check-v1-contradicted.json"
    with pytest.raises(VerificationError, match="contradicts the decision"):
        load_fixture(name).verify()
    assert "newer state of the document" in run_verify(name, exit_code=4).stderr


def test_allow_without_its_account_step_is_rejected(save_proof):
    proof = save_proof("direct user:ann")
    with pytest.raises(VerificationError, match="reaches no decision"):
        proof.verify(steps=proof.content["steps"][:1])


def test_cursor_holds_a_certified_head_for_every_shard(cluster, tmp_path):
    path = tmp_path / "cursor.json"
    cluster.run_client("heads", "--save", path)
    heads = verify_saved_heads(path.read_text(), cluster.root_key)
    assert [head.shard for head in heads] == list(range(64))
    tampered = json.loads(path.read_text())
    tampered["heads"].pop()
    with pytest.raises(VerificationError, match="checksum"):
        verify_saved_heads(json.dumps(tampered), cluster.root_key)
