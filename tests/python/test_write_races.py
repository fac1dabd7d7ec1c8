"""A write takes effect only under the conditions that its caller saw, through the agent and CLI."""

import itertools
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from local_agent import Agent, build_grant, build_write, start_agent
from local_cluster import Cluster, pause_nodes, start_cluster, wait_until

ATTEMPT_LIFETIME_MS_MAX = 400
PAUSED_NODE_ID = 3


@pytest.fixture(scope="module")
def pausable_cluster() -> Iterator[Cluster]:
    with start_cluster() as running:
        yield running


def list_coordinator(cluster: Cluster) -> list[Any]:
    return [node for node in cluster.list_nodes() if node["id"] == PAUSED_NODE_ID]


def list_principals(listing: Any) -> list[str]:
    return [entry["principal"] for entry in listing["entries"]]


def test_role_change_by_hash_never_undoes_a_concurrent_revocation(
    agent: Agent, config_path: Path, document: str
) -> None:
    link = "link:0123456789abcdef"
    with start_agent(config_path) as revoker, ThreadPoolExecutor() as executor:
        for index in range(30):
            name = f"{document}-{index}"
            agent.post("/v1/grant", document=name, principal=link, role="editor")
            (listed,) = list_principals(agent.post("/v1/acl", document=name))
            fields = {"document": name, "principal": listed, "role": "viewer"}
            role_change = executor.submit(agent.send_request, "POST", "/v1/grant", fields)
            revoker.post("/v1/revoke", document=name, principal=listed)
            assert role_change.result().status in (200, 400)
            assert revoker.get_decision(name, link) == "denied"


def test_reissue_after_a_slow_attempt_expires_within_400_ms(pausable_cluster: Cluster) -> None:
    cluster, names = pausable_cluster, (f"slow-{index}" for index in itertools.count())
    with (
        start_agent(cluster.config_path, "--node", PAUSED_NODE_ID) as agent,
        ThreadPoolExecutor() as executor,
    ):
        nodes = list_coordinator(cluster)

        def check_reissue() -> bool:
            name = next(names)
            agent.post("/v1/grant", document=name, principal="user:ann", role="owner")
            cluster.run_client("revoke", name, "user:bob")
            fields = {"document": name, "principal": "anyone", "role": "viewer"}
            with pause_nodes(nodes):
                grant = executor.submit(agent.send_request, "POST", "/v1/grant", fields)
                time.sleep(0.5)
            assert grant.result().status == 200
            leaf = agent.post("/v1/history", document=name)["entries"][-1]
            expiry_ms = int.from_bytes(bytes.fromhex(leaf["request_id"])[8:], "little")
            remaining_ms = expiry_ms - leaf["timestamp_ms"]
            # If the first base was over 1 s old, the reissue has a random id and no expiry.
            has_expiry = abs(remaining_ms) < 10**9
            assert not has_expiry or remaining_ms <= ATTEMPT_LIFETIME_MS_MAX
            return bool(has_expiry)

        wait_until(check_reissue, timeout_seconds=300)


def test_grant_is_not_reissued_for_a_revocation_before_its_call(
    cluster: Cluster, agent: Agent, document: str
) -> None:
    names = (f"{document}-{index}" for index in itertools.count())

    def is_applied_at_once() -> bool:
        name = next(names)
        started_at = time.monotonic()
        agent.post("/v1/grant", document=name, principal="user:ann", role="owner")
        first_seconds = time.monotonic() - started_at
        revocation = cluster.run_client("revoke", name, "user:bob")
        # The agent's next send time can be too early by the duration of its last write.
        time.sleep(0.3 + first_seconds)
        resumed_at = time.monotonic()
        grant = agent.post("/v1/grant", document=name, principal="user:eve", role="viewer")
        ended_at = time.monotonic()
        is_applied = bool(grant["leaf_index"] == revocation["leaf_index"] + 1)
        # Only an attempt that outlasts its lifetime, or lacks a recent receipt, may be rejected.
        attempt_ms = 1_000 * (first_seconds + ended_at - resumed_at)
        is_slow = attempt_ms > ATTEMPT_LIFETIME_MS_MAX - 50 or ended_at - started_at > 7
        assert is_applied or is_slow, f"an attempt of {attempt_ms:.0f} ms was reissued"
        return is_applied

    # A single grant can also get a base after the revocation, from the agent's periodic heads.
    wait_until(lambda: all(is_applied_at_once() for _ in range(8)), timeout_seconds=120)


def delay_public_grant(
    cluster: Cluster, agent: Agent, document: str, run_during_pause: Callable[[], object]
) -> None:
    """Leave a grant to `anyone` in the paused coordinator of `agent` until it has timed out."""

    def has_unknown_outcome() -> bool:
        # With its deadline, this gives the agent the timed base that the next grant needs.
        deadline = {"deadline_ms": time.time_ns() // 1_000_000 + 600_000}
        agent.post("/v1/grant", document=document, principal="user:ann", role="owner", **deadline)
        with pause_nodes(list_coordinator(cluster)):
            fields = {"document": document, "principal": "anyone", "role": "viewer"}
            deadline = {"deadline_ms": time.time_ns() // 1_000_000 + 500}
            reply = agent.send_request("POST", "/v1/grant", fields | deadline)
            run_during_pause()
        return isinstance(reply.body, dict) and reply.body["error"] == "outcome_unknown"

    wait_until(has_unknown_outcome, timeout_seconds=300)


def list_after_delayed_grant(agent: Agent, document: str) -> list[str]:
    # This write goes through the resumed coordinator after the grant, and narrows nothing.
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    return list_principals(agent.post("/v1/acl", document=document))


@pytest.mark.parametrize("is_resumed_first", [True, False])
def test_revoke_all_covers_a_grant_in_a_paused_coordinator(
    pausable_cluster: Cluster, document: str, is_resumed_first: bool
) -> None:
    def revoke_all() -> None:
        summary = pausable_cluster.run_client("revoke-all", document, "--except", "user:ann")
        assert summary["kept"] == ["user:ann"]

    with start_agent(pausable_cluster.config_path, "--node", PAUSED_NODE_ID) as agent:
        if is_resumed_first:
            delay_public_grant(pausable_cluster, agent, document, lambda: None)
            revoke_all()
        else:
            delay_public_grant(pausable_cluster, agent, document, revoke_all)
        assert list_after_delayed_grant(agent, document) == ["user:ann"]


def test_resumed_coordinator_does_not_add_a_timed_out_grant_after_a_listing(
    pausable_cluster: Cluster, document: str
) -> None:
    def check_listing() -> None:
        assert list_principals(pausable_cluster.run_client("acl", document)) == ["user:ann"]

    with start_agent(pausable_cluster.config_path, "--node", PAUSED_NODE_ID) as agent:
        delay_public_grant(pausable_cluster, agent, document, check_listing)
        assert list_after_delayed_grant(agent, document) == ["user:ann"]


def test_revoke_all_keeps_only_the_exceptions(agent: Agent, document: str) -> None:
    link = "link:0123456789abcdef"
    principals = ["anyone", "group:staff", link, "link:fedcba9876543210", "user:ann", "user:bob"]
    assert agent.post("/v1/revoke-all", document=document)["target"] == "unknown_document"
    agent.post("/v1/write", **build_write(document, *map(build_grant, principals)))
    invalid_fields: list[dict[str, Any]] = [
        {"except": ["ann"]},
        {"except": None},
        {"except": "user:ann"},
        {"if_version": 0},
    ]
    for fields in invalid_fields:
        agent.post("/v1/revoke-all", 400, document=document, **fields)
    agent.post("/v1/revoke-all", 408, document=document, deadline_ms=1)
    exceptions: dict[str, Any] = {"except": ["user:ann", link, "user:absent"]}
    summary = agent.post("/v1/revoke-all", document=document, **exceptions)
    kept = list_principals(agent.post("/v1/acl", document=document))
    assert summary == {"revoked_count": 4, "kept": kept, "target": "known"}
    decisions = [agent.get_decision(document, name) for name in ("user:ann", link, "user:bob")]
    assert decisions == ["allowed", "allowed", "denied"]
    agent.post("/v1/delete", document=document)
    assert agent.post("/v1/revoke-all", 409, document=document)["rejection"] == "document_deleted"


def test_revoke_all_with_an_effect_is_not_rejected(agent: Agent, document: str) -> None:
    agent.post("/v1/grant", document=document, principal="anyone", role="viewer")
    with ThreadPoolExecutor() as executor:
        call = executor.submit(agent.post, "/v1/revoke-all", document=document)
        # The second pass begins 650 ms after the first, which this observes.
        wait_until(lambda: agent.get_decision(document, "anyone") == "denied")
        agent.post("/v1/delete", document=document)
    assert call.result() == {"revoked_count": 1, "kept": [], "target": "known"}


def test_remove_all_empties_a_group(cluster: Cluster, agent: Agent, document: str) -> None:
    group = f"group:{document}"
    for name in ("user:ann", "user:bob", "service:backup"):
        agent.post("/v1/group/add", group=group, principal=name)
    summary = cluster.run_client("group", "remove-all", group, "--except", "user:ann")
    assert summary == {"revoked_count": 2, "kept": ["user:ann"], "target": "known"}
    assert agent.post("/v1/group/remove-all", group=group)["revoked_count"] == 1
    assert agent.post("/v1/group/list", group=group)["entries"] == []
