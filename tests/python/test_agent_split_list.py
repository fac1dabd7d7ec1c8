"""A list of documents that spans several `/v1/reconcile` requests."""

from local_agent import Agent


def test_damaged_id_in_a_later_part_is_reported(agent: Agent, document: str) -> None:
    first, second, changed = (f"{document}-{name}" for name in ("first", "second", "007"))
    for name in (first, second, changed):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=changed, principal="user:ann")
    assert "cursor_not_advanced" not in agent.post("/v1/reconcile", documents=[first], since=since)

    later = {"since": since, "documents_only": True}
    damaged = later | {"documents": [second, f"{document}-7"]}
    assert changed in agent.post("/v1/reconcile", **damaged)["cursor_not_advanced"]
    assert "cursor_not_advanced" not in agent.post("/v1/reconcile", **damaged, assume_complete=True)
    assert agent.post("/v1/reconcile", **damaged, assume_complete=True)["unknown_count"] == 1
    for documents, expected in [([], []), ([second], []), (["id", second, changed], [changed])]:
        result = agent.post("/v1/reconcile", **later, documents=documents)
        assert (result["changed"], result.get("cursor_not_advanced")) == (expected, None)


def test_later_part_with_an_unknown_id_returns_its_lists(agent: Agent, document: str) -> None:
    plan, salaries, draft = (f"{document}-{name}" for name in ("plan", "salaries", "draft"))
    for name in (plan, salaries):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=plan, principal="user:ann")
    agent.post("/v1/delete", document=salaries)
    assert agent.post("/v1/reconcile", documents=[plan], since=since)["changed"] == [plan]
    later = {"since": since, "documents_only": True}
    result = agent.post("/v1/reconcile", **later, documents=[salaries, draft])
    assert (result["deleted"], result["unknown_count"]) == ([salaries], 1)


def test_first_part_that_follows_a_later_one_skips_no_change(agent: Agent, document: str) -> None:
    plan, salaries = documents = [f"{document}-plan", f"{document}-salaries"]
    for name in documents:
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    later = agent.post("/v1/reconcile", documents=[salaries], since=cursor, documents_only=True)
    assert later["changed"] == []
    agent.post("/v1/revoke", document=salaries, principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=[plan], since=cursor)["cursor"]
    for expected in ([salaries], []):
        result = agent.post("/v1/reconcile", documents=documents, since=cursor)
        assert result["changed"] == expected
        cursor = result["cursor"]


def test_repeated_split_list_stops_listing_a_change(agent: Agent, document: str) -> None:
    first, second = f"{document}-first", f"{document}-second"
    for name in (first, second):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    cursor = agent.post("/v1/heads")["cursor"]
    for index in range(12):
        if index % 4 == 0:
            agent.post("/v1/grant", document=first, principal=f"user:{index}", role="viewer")
        result = agent.post("/v1/reconcile", documents=[first], since=cursor)
        agent.post("/v1/reconcile", documents=[second], since=cursor, documents_only=True)
        cursor = result["cursor"]
        # The previous reconciliation's later part can delay the cursor by one reconciliation.
        if index % 4 != 1:
            assert result["changed"] == ([first] if index % 4 == 0 else [])
