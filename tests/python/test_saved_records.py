"""The independent verifier on parents, expiries, suspensions, actors and timed certificates."""

import contextlib
import dataclasses
import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from independent_verifier import keys, messages, records
from independent_verifier.borsh import decode_value, encode_value
from independent_verifier.certificate import verify_manifest
from independent_verifier.check_rules import Decision
from independent_verifier.connection import read_hex_file
from independent_verifier.primitives import VerificationError
from independent_verifier.response import verify_response
from independent_verifier.saved_heads import verify_saved_heads
from local_cluster import Cluster, start_cluster
from mutations import mutate_response
from test_saved_proofs import SavedProof
from test_wire_protocol import READ_SCHEDULE, DocumentClient

WRITES = """
    set-parent child parent
    set-parent parent root
    grant child user:ann viewer --actor user:bob
    grant child group:staff commenter
    grant root user:ann editor
    grant root user:sam owner
    grant root user:tom owner
    group add group:staff user:bob --expires 30d
    group add group:staff user:eve --expires 2001-01-01T00:00:00Z
    suspend-account user:sam
    suspend-account user:tom
    resume-account user:tom
    set-parent former root
    clear-parent former
    grant hidden anyone viewer
    set-parent hidden trashed
    trash trashed
    set-parent orphan deleted
    trash orphan
    delete deleted
    grant expired anyone viewer --expires 2001-01-01T00:00:00Z
    grant expiring user:ann owner --expires 30d
"""
CASES = {
    "child user:ann": Decision("allowed", "editor"),
    "child user:bob": Decision("allowed", "commenter"),
    "child user:eve": Decision("denied"),
    "child user:sam": Decision("denied"),
    "child user:tom": Decision("allowed", "owner"),
    "former user:ann": Decision("denied"),
    "hidden anyone": Decision("trashed"),
    "orphan user:ann": Decision("deleted"),
    "expired anyone": Decision("denied"),
    "expiring user:ann": Decision("allowed", "owner"),
}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Run a separate cluster, because an expiry makes a node's later certificates timed."""
    with start_cluster() as running:
        for command in WRITES.strip().splitlines():
            running.run_client(*command.split(), "--node", 1)
        running.run_client("check", "expiring", "user:ann", "--node", 1)
        yield running


def save_proof(cluster: Cluster, case: str, node: int = 1) -> SavedProof:
    path = cluster.directory / "proof.json"
    arguments = ("check", *case.split(), "--save-proof", path, "--node", node)
    nonce = bytes.fromhex(cluster.run_client(*arguments, exit_codes=(0, 1))["nonce"])
    return SavedProof(json.loads(path.read_text()), cluster.root_key, nonce, *case.split())


@contextlib.contextmanager
def connect_client(
    cluster: Cluster, document: str, schedule: messages.Schedule | None = None
) -> Iterator[DocumentClient]:
    encoded = read_hex_file(cluster.directory / cluster.config["manifest_file"], "manifest")
    client = DocumentClient(cluster, verify_manifest(encoded, cluster.root_key), document, schedule)
    with contextlib.closing(client.connection):
        yield client


@pytest.mark.parametrize("case", CASES)
def test_proof_supports_only_the_expected_decision_and_version(cluster: Cluster, case: str) -> None:
    proof = save_proof(cluster, case)
    assert proof.verify() == CASES[case]
    for claim in set(CASES.values()) - {CASES[case]}:
        with pytest.raises(VerificationError, match="the claim differs"):
            proof.verify(decision=claim.decision, role=claim.role)
    with pytest.raises(VerificationError, match="reaches no decision"):
        proof.verify(steps=proof.content["steps"][:-1])
    with pytest.raises(VerificationError):
        proof.verify(format_version=2)


@pytest.mark.parametrize(
    ("case", "node"), [("expired anyone", 2), ("expiring user:ann", 3), ("child user:eve", 4)]
)
def test_expiry_under_an_untimed_certificate_needs_a_timed_step(
    cluster: Cluster, case: str, node: int
) -> None:
    proof = save_proof(cluster, case, node)
    data = bytes.fromhex(proof.content["steps"][0]["responses"][0])
    response = decode_value(messages.CertifiedResponse, data)
    time_read = messages.TimeRead(keys.get_document_object(proof.document))
    request = messages.ShardRequest(response.answers[0].head.shard, reads=[time_read])
    manifest = verify_manifest(bytes.fromhex(proof.content["manifest"]), cluster.root_key)
    with pytest.raises(VerificationError, match="has no times"):
        verify_response(manifest, proof.nonce, [request], response, {})
    assert proof.verify() == CASES[case]


@pytest.mark.parametrize("case", ["expired anyone", "hidden anyone"])
def test_older_version_cannot_turn_a_denial_into_an_allow(cluster: Cluster, case: str) -> None:
    proof = save_proof(cluster, case, node=5)
    fields = {"decision": "allowed", "role": "viewer", "steps": proof.content["steps"][:1]}
    for version in (1, 2):
        with pytest.raises(VerificationError, match="do not match version"):
            proof.verify(format_version=version, **fields)


@pytest.mark.parametrize("case", ["expired anyone", "hidden anyone"])
def test_altered_bytes_and_removed_times_are_rejected(cluster: Cluster, case: str) -> None:
    proof = save_proof(cluster, case)
    responses = proof.content["steps"][-1]["responses"]
    original = bytes.fromhex(responses[0])
    untimed = decode_value(messages.CertifiedResponse, original)
    untimed.certificate.times.clear()
    for tampered in (encode_value(untimed), *mutate_response(original)):
        responses[0] = tampered.hex()
        with pytest.raises(VerificationError):
            proof.verify()


def test_cycle_and_101st_ancestor_deny(cluster: Cluster) -> None:
    parents = {f"level-{index}": f"level-{index - 1}" for index in range(1, 102)}
    grant = records.Grant(records.Anyone(), records.Role.VIEWER)
    for document, parent in (parents | {"left": "right", "right": "left"}).items():
        with connect_client(cluster, document) as client:
            client.write_changes([grant, records.SetParent(parent, [])])
    assert save_proof(cluster, "level-100 anyone").verify() == Decision("allowed", "viewer")
    assert save_proof(cluster, "level-101 anyone").verify() == Decision("denied")
    assert save_proof(cluster, "left anyone").verify() == Decision("denied")


@pytest.mark.parametrize("schedule", [None, READ_SCHEDULE], ids=["borsh", "compact"])
@pytest.mark.parametrize("parent", ["root", "0f8fad5b-d9cb-469f-a165-70867728950e"])
def test_new_writes_and_records_arrive_under_timed_certificates(
    cluster: Cluster, document: str, schedule: messages.Schedule | None, parent: str
) -> None:
    user = records.User("ann")
    grant = records.GrantUntil(user, records.Role.OWNER, 1000)
    hints = [records.Object(0, bytes(32))]
    changes = [grant, records.ClearParent(), records.SetParent(parent, hints)]
    with connect_client(cluster, document, schedule) as client:
        write = dataclasses.replace(client.build_write(changes), actor=records.Actor(user))
        assert client.fetch_answer(writes=[write]).writes[0].outcome == records.Changed()
        listing = messages.ListRead(client.object, records.Position(0, bytes(32)), 10)
        state, _ = client.fetch_answer(reads=[listing, messages.TimeRead(client.object)]).reads
        assert (state.parent.document, state.entries[0].expires_at) == (parent, 1000)
        write = client.build_write([records.ClearRestrictedParent()])
        assert client.fetch_answer(writes=[write]).writes[0].outcome == records.Changed()
        (state,) = client.fetch_answer(reads=[listing]).reads
        assert state.parent is None
        assert state.has_flag(records.HeaderFlag.RESTRICTED)


def test_cursor_with_times_has_version_2(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "cursor.json"
    cluster.run_client("heads", "--save", path, "--node", 1)
    assert len(verify_saved_heads(path.read_text(), cluster.root_key)) == 64
    tampered = json.loads(path.read_text()) | {"format_version": 1}
    with pytest.raises(VerificationError, match="does not match the times"):
        verify_saved_heads(json.dumps(tampered), cluster.root_key)
