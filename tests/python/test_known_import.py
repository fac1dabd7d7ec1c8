"""Known issues of split lists for `/v1/reconcile`."""

from collections.abc import Iterator

import pytest

from known_issue import expect_result, known_issue
from local_agent import Agent, start_agent
from local_cluster import start_cluster


@pytest.fixture(scope="module")
def agents() -> Iterator[tuple[Agent, Agent]]:
    with (
        start_cluster(shard_count=1) as cluster,
        start_agent(cluster.config_path) as first_agent,
        start_agent(cluster.config_path, "--socket", cluster.directory / "b.sock") as second_agent,
    ):
        yield first_agent, second_agent


@known_issue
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
    expect_result(result["changed"], right=["007"], known=[])


@known_issue
def test_first_part_that_follows_a_later_one_skips_no_change(agents: tuple[Agent, Agent]) -> None:
    agent, other_agent = agents
    for name in ("plan", "salaries"):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    other_agent.post("/v1/reconcile", documents=["salaries"], since=since, documents_only=True)
    agent.post("/v1/revoke", document="salaries", principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=["plan"], since=since)["cursor"]
    result = agent.post("/v1/reconcile", documents=["salaries"], since=cursor)
    expect_result(result["changed"], right=["salaries"], known=[])


@known_issue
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
    expect_result(result["changed"], right=["budget"], known=[])
