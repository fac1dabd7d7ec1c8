"""Known issues of the cursor of a reconciliation whose list was incomplete."""

from pathlib import Path

from known_issue import expect_result, known_issue
from local_agent import Agent, start_agent


@known_issue
def test_two_truncated_lists_skip_no_change(agent: Agent, document: str) -> None:
    documents = first, last = [f"{document}-first", f"{document}-last"]
    for name in documents:
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=last, principal="user:ann")
    for _ in range(2):
        cursor = agent.post("/v1/reconcile", documents=[first], since=cursor)["cursor"]
    result = agent.post("/v1/reconcile", documents=documents, since=cursor)
    expect_result(result["changed"], right=[last], known=[])


@known_issue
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
    expect_result(last in [line.get("document") for line in lines], right=True, known=False)


@known_issue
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
    expect_result(result["changed"], right=[last], known=[])
