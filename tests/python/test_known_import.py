"""Known issues of split lists for `/v1/reconcile`."""

from known_issue import expect_result, known_issue
from local_agent import Agent


@known_issue
def test_first_cursor_of_a_split_list_hides_no_change(agent: Agent, document: str) -> None:
    """The caller follows the manual of 0.2.0, and ignores `cursor_not_advanced` in later parts."""
    first, changed = f"{document}-first", f"{document}-007"
    for name in (first, changed):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=changed, principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=[first], since=since)["cursor"]
    agent.post("/v1/reconcile", documents=[f"{document}-7"], since=since, documents_only=True)
    result = agent.post("/v1/reconcile", documents=[changed], since=cursor)
    expect_result(result["changed"], right=[changed], known=[])
