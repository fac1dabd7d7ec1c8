"""No sequence of incomplete lists makes a cursor hide a change."""

from pathlib import Path

import pytest

from local_agent import Agent, start_agent


@pytest.mark.parametrize("is_idle", [False, True])
def test_truncated_lists_skip_no_change(agent: Agent, document: str, is_idle: bool) -> None:
    documents = first, last = [f"{document}-first", f"{document}-last"]
    for name in documents:
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=last, principal="user:ann")
    for index in range(4):
        if not is_idle:
            agent.post("/v1/grant", document=first, principal=f"user:{index}", role="viewer")
        cursor = agent.post("/v1/reconcile", documents=[first], since=cursor)["cursor"]
    for expected in ([last], [], []):
        result = agent.post("/v1/reconcile", documents=documents, since=cursor)
        assert result["changed"] == expected
        cursor = result["cursor"]


def test_change_feed_after_reordered_parts_skips_no_change(
    config_path: Path, agent: Agent, document: str
) -> None:
    first, last = f"{document}-first", f"{document}-last"
    for name in (first, last):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    with start_agent(config_path) as other_agent:
        other_agent.post("/v1/reconcile", documents=[last], since=since, documents_only=True)
    agent.post("/v1/revoke", document=last, principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=[first], since=since)["cursor"]
    lines = agent.post("/v1/changes", since=cursor)
    assert last in [line.get("document") for line in lines]


def test_truncated_list_after_reordered_parts_skips_no_change(
    config_path: Path, agent: Agent, document: str
) -> None:
    documents = first, last = [f"{document}-first", f"{document}-last"]
    for name in documents:
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    with start_agent(config_path) as other_agent:
        other_agent.post("/v1/reconcile", documents=[last], since=cursor, documents_only=True)
    agent.post("/v1/revoke", document=last, principal="user:ann")
    first_part = agent.post("/v1/reconcile", documents=[first], since=cursor)
    truncated = agent.post("/v1/reconcile", documents=[first], since=first_part["cursor"])
    result = agent.post("/v1/reconcile", documents=documents, since=truncated["cursor"])
    assert result["changed"] == [last]


@pytest.mark.parametrize("has_last_list", [False, True])
def test_truncated_principals_skip_no_change(
    agent: Agent, document: str, has_last_list: bool
) -> None:
    other, group, account = principals = [
        f"{it}{document}" for it in ("group:o", "group:", "user:")
    ]
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/group/add", group=group, principal="user:ann")
    agent.post("/v1/suspend-account", principal=account)
    for _ in range(3):
        result = agent.post("/v1/reconcile", documents=[document], principals=[other], since=cursor)
        cursor = result["cursor"]
    fields = {"principals": principals} if has_last_list else {}
    for expected in (([group], [account]), ([], []), ([], [])):
        result = agent.post("/v1/reconcile", documents=[document], since=cursor, **fields)
        assert (result["changed_groups"], result["suspended_accounts"]) == expected
        cursor = result["cursor"]


def test_change_feed_returns_every_change_of_a_document_and_no_reported_group(
    agent: Agent, document: str
) -> None:
    listed, unlisted = f"{document}-listed", f"{document}-unlisted"
    cursor = agent.post("/v1/heads")["cursor"]
    for name in (listed, unlisted):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    agent.post("/v1/group/add", group=f"group:{document}", principal="user:ann")
    for _ in range(2):
        cursor = agent.post("/v1/reconcile", documents=[listed], since=cursor)["cursor"]
    agent.post("/v1/trash", document=listed)
    for expected in ([(listed, "grant"), (listed, "trash"), (unlisted, "grant")], []):
        *changes, last_line = agent.post("/v1/changes", since=cursor)
        assert sorted((it["document"], it["changes"][0]["action"]) for it in changes) == expected
        cursor = last_line["cursor"]


def test_assume_complete_ends_the_repetition_of_a_later_part(agent: Agent, document: str) -> None:
    first, last = f"{document}-first", f"{document}-last"
    cursor = agent.post("/v1/heads")["cursor"]
    for name in (first, last):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    for expected in ([last], [last], []):
        result = agent.post("/v1/reconcile", documents=[first], since=cursor, assume_complete=True)
        later = agent.post("/v1/reconcile", documents=[last], since=cursor, documents_only=True)
        assert later["changed"] == expected
        cursor = result["cursor"]
