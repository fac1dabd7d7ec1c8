"""The next reconciliation lists the changes that a split or truncated list has skipped."""

import hashlib
import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from independent_verifier.borsh import U32, encode_value
from independent_verifier.primitives import VerificationError
from independent_verifier.saved_heads import _parse_saved_heads, verify_saved_heads
from local_agent import Agent, start_agent
from local_cluster import Cluster, start_cluster

CURSOR_OBJECTS_MAX = 65_536


@pytest.fixture(scope="module")
def agents() -> Iterator[tuple[Agent, Agent]]:
    with (
        start_cluster(shard_count=1) as cluster,
        start_agent(cluster.config_path) as first_agent,
        start_agent(cluster.config_path, "--socket", cluster.directory / "b.sock") as second_agent,
    ):
        yield first_agent, second_agent


@pytest.mark.parametrize("other_index", [0, 1], ids=["one_agent", "two_agents"])
def test_first_cursor_hides_no_change_after_an_incomplete_part(
    agents: tuple[Agent, Agent], other_index: int
) -> None:
    """The caller follows the manual of 0.2.0, and ignores `cursor_not_advanced` in later parts."""
    agent, other_agent = agents[0], agents[other_index]
    for name in ("first", "007"):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document="007", principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=["first"], since=since)["cursor"]
    other_agent.post("/v1/reconcile", documents=["7"], since=since, documents_only=True)
    result = agent.post("/v1/reconcile", documents=["007"], since=cursor)
    assert result["changed"] == ["007"]


def test_first_part_that_follows_a_later_one_skips_no_change(agents: tuple[Agent, Agent]) -> None:
    agent, other_agent = agents
    for name in ("plan", "salaries"):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    other_agent.post("/v1/reconcile", documents=["salaries"], since=since, documents_only=True)
    agent.post("/v1/revoke", document="salaries", principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=["plan"], since=since)["cursor"]
    result = agent.post("/v1/reconcile", documents=["salaries"], since=cursor)
    assert result["changed"] == ["salaries"]


@pytest.mark.parametrize(
    "earlier_document", ["agenda", "notes"], ids=["repetition", "other_caller"]
)
def test_first_part_that_follows_another_with_its_since_skips_no_change(
    agents: tuple[Agent, Agent], earlier_document: str
) -> None:
    agent, _ = agents
    for name in ("agenda", "notes", "budget"):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/reconcile", documents=["budget"], since=since, documents_only=True)
    agent.post("/v1/revoke", document="budget", principal="user:ann")
    agent.post("/v1/reconcile", documents=[earlier_document], since=since)
    cursor = agent.post("/v1/reconcile", documents=["agenda"], since=since)["cursor"]
    result = agent.post("/v1/reconcile", documents=["budget"], since=cursor)
    assert result["changed"] == ["budget"]


def test_cursor_of_a_truncated_list_hides_no_change(
    cluster: Cluster, document: str, tmp_path: Path
) -> None:
    cursor_path, list_path = tmp_path / "cursor.json", tmp_path / "documents.txt"
    for name in (document, f"{document}-last"):
        cluster.run_client("grant", name, "user:bob", "viewer")
    cluster.run_client("heads", "--save", cursor_path)
    cluster.run_client("revoke", f"{document}-last", "user:bob")
    list_path.write_text(f"{document}\n")
    arguments = ("reconcile", list_path, "--since", cursor_path)
    cluster.run_client(*arguments, "--save", cursor_path, exit_codes=(0, 2))
    list_path.write_text(f"{document}\n{document}-last\n")
    assert cluster.run_client(*arguments)["changed"] == [f"{document}-last"]


def test_skipped_changes_are_listed_once(agent: Agent, document: str) -> None:
    documents = listed, child, trashed, unchanged = [f"{document}-{index}" for index in range(4)]
    folder = f"{document}-folder"
    for name in (folder, *documents):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    agent.post("/v1/set-parent", document=child, parent=folder)
    cursor = agent.post("/v1/heads")["cursor"]
    for name in (folder, listed):
        agent.post("/v1/revoke", document=name, principal="user:ann")
    agent.post("/v1/trash", document=trashed)
    # A list that keeps the cursor also keeps the skipped changes.
    for names, expected in [
        ([listed, unchanged], [listed]),
        ([], []),
        (documents, [child]),
        (documents, []),
    ]:
        result = agent.post(
            "/v1/reconcile", documents=names, since=cursor, assume_complete=bool(names)
        )
        assert result["changed"] == expected
        cursor = result["cursor"]


def test_cursor_of_truncated_principals_hides_no_change(agent: Agent, document: str) -> None:
    group, account = principals = [f"group:{document}", f"user:{document}"]
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/group/add", group=group, principal="user:ann")
    agent.post("/v1/delete-account", principal=account)
    for names, expected in [
        ([group], ([group], [])),
        (principals, ([], [account])),
        (principals, ([], [])),
    ]:
        result = agent.post("/v1/reconcile", documents=[document], principals=names, since=cursor)
        assert (result["changed_groups"], result["deleted_accounts"]) == expected
        cursor = result["cursor"]


def test_changes_that_exceed_the_cursor_are_listed_again(tmp_path: Path) -> None:
    documents = [f"plan-{index}" for index in range(CURSOR_OBJECTS_MAX + 50)]
    import_path = tmp_path / "grants.csv"
    rows = "".join(f"{name},user:ann,viewer\n" for name in documents)
    import_path.write_text(f"document,principal,role\n{rows}")
    steps = [(False, len(documents)), (False, 50), (True, 50), (False, 0)]
    with start_cluster(shard_count=1) as cluster, start_agent(cluster.config_path) as agent:
        cursor = agent.post("/v1/heads")["cursor"]
        cluster.run_client("import", import_path)
        for assume_complete, expected_count in steps:
            body = {"documents": documents, "since": cursor, "assume_complete": assume_complete}
            # An encoded body skips the slow validation against the schema.
            result = agent.send_request("POST", "/v1/reconcile", json.dumps(body)).body
            assert len(result["changed"]) == expected_count
            cursor = result["cursor"]
            assert len(cursor.get("previous", "")) < 16 * CURSOR_OBJECTS_MAX + 1_024


def test_previous_cursor_is_covered_by_the_checksum_and_the_version(
    cluster: Cluster, agent: Agent, document: str
) -> None:
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/reconcile", documents=[document], since=since)["cursor"]
    assert len(verify_saved_heads(json.dumps(cursor), cluster.root_key)) == 64
    agent.post("/v1/heads", since=cursor)
    previous = cursor["previous"]
    damaged = previous[:-1] + ("1" if previous[-1] == "0" else "0")
    for fields in ({"previous": damaged}, {"previous": None}, {"format_version": 2}):
        agent.post("/v1/reconcile", 400, documents=[document], since=cursor | fields)


def encode_previous(boolean_byte: int, *prefixes: bytes) -> bytes:
    """Encode a `previous` without sizes, whose `has_principal_list` is `boolean_byte`."""
    header = encode_value(0, U32) + bytes([boolean_byte])
    return header + encode_value(len(prefixes), U32) + b"".join(prefixes)


@pytest.mark.parametrize(
    "previous",
    [
        pytest.param(b"", id="empty"),
        pytest.param(encode_previous(0, bytes(7)), id="truncated"),
        pytest.param(encode_previous(0, bytes(9)), id="trailing_byte"),
        pytest.param(encode_previous(2), id="invalid_boolean"),
        pytest.param(encode_previous(0, b"b" * 8, b"a" * 8), id="unsorted"),
        pytest.param(encode_previous(0, b"a" * 8, b"a" * 8), id="duplicate"),
    ],
)
def test_malformed_previous_cursor_with_a_matching_checksum_is_refused(
    cluster: Cluster, agent: Agent, previous: bytes
) -> None:
    since = agent.post("/v1/heads")["cursor"]
    encoded_heads = encode_value(_parse_saved_heads(json.dumps(since)))
    well_formed, malformed = (
        since
        | {"format_version": 3, "previous": data.hex()}
        | {"checksum": hashlib.sha256(encoded_heads + data).hexdigest()}
        for data in (encode_previous(1, b"a" * 8, b"b" * 8), previous)
    )
    agent.post("/v1/heads", since=well_formed)
    assert len(verify_saved_heads(json.dumps(well_formed), cluster.root_key)) == 64
    agent.post("/v1/heads", 400, since=malformed)
    with pytest.raises(VerificationError):
        verify_saved_heads(json.dumps(malformed), cluster.root_key)
