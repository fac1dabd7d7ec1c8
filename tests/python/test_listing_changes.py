"""A listing has each item that qualifies throughout, although its records change between pages."""

from collections.abc import Callable, Iterator

import pytest

from local_agent import Agent, start_agent
from local_cluster import start_cluster

NUMBERS = range(6)


@pytest.fixture(scope="module", params=[5, 10], ids=["one_cell", "two_cells"])
def agent(request: pytest.FixtureRequest) -> Iterator[Agent]:
    with start_cluster(request.param, 4) as cluster, start_agent(cluster.config_path) as started:
        yield started


def list_items(agent: Agent, kind: str, write: Callable[[], object], **fields: object) -> list[str]:
    """List in pages of two items, and call `write` after the first."""
    page = agent.post(f"/v1/list-{kind}s", limit=2, **fields)
    items = page[f"{kind}s"]
    write()
    while token := page.get("next_page_token"):
        page = agent.post(f"/v1/list-{kind}s", limit=2, page_token=token, **fields)
        items += page[f"{kind}s"]
    return sorted(item[kind] for item in items)


def test_documents_that_swap_their_folders_are_listed(agent: Agent) -> None:
    def move_documents(offset: int) -> None:
        for number in NUMBERS:
            parent = f"folder-{(number + offset) % len(NUMBERS)}"
            agent.post("/v1/set-parent", document=f"file-{number}", parent=parent)

    for number in NUMBERS:
        agent.post("/v1/grant", document=f"folder-{number}", principal="user:ann", role="viewer")
    move_documents(0)
    listed = list_items(agent, "document", lambda: move_documents(1), principal="user:ann")
    assert listed == [f"{name}-{number}" for name in ("file", "folder") for number in NUMBERS]


def test_groups_of_a_suspended_account_are_listed_after_a_renewal(agent: Agent) -> None:
    def add_member(expires_at: str) -> None:
        agent.post("/v1/group/add", group="group:team", principal="user:bob", expires_at=expires_at)

    groups = [f"group:{number}" for number in NUMBERS]
    for group in groups:
        agent.post("/v1/group/add", group=group, principal="group:team")
    add_member("2100-01-01T00:00:00Z")
    agent.post("/v1/suspend-account", principal="user:bob")
    listed = list_items(
        agent, "group", lambda: add_member("2101-01-01T00:00:00Z"), principal="user:bob"
    )
    assert listed == [*groups, "group:team"]


def test_stored_grants_take_no_filter(agent: Agent) -> None:
    agent.post("/v1/grant", document="old", principal="user:cay", role="editor", expires_at="0s")
    query = {"principal": "user:cay", "stored": True}
    page = agent.post("/v1/list-documents", **query)
    assert page == {"documents": [{"document": "old", "role": "editor"}]}
    assert agent.post("/v1/list-documents", 400, **query, under="old")["error"] == "bad_input"


def test_members_that_change_their_granted_group_are_listed(agent: Agent) -> None:
    def change_groups() -> None:
        for user in users:
            agent.post("/v1/group/add", group="group:second", principal=user)
            agent.post("/v1/group/remove", group="group:first", principal=user)

    users = [f"user:{number}" for number in NUMBERS]
    for group in ("group:first", "group:second"):
        agent.post("/v1/grant", document="plan", principal=group, role="viewer")
    for user in users:
        agent.post("/v1/group/add", group="group:first", principal=user)
    assert list_items(agent, "principal", change_groups, document="plan") == users
