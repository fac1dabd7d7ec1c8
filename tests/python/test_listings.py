"""The four listings through the CLI, the agent and AuthZEN, on a cluster of two cells."""

import random
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from cluster_operator import start_operator
from local_agent import Agent, build_grant, build_write, start_agent
from local_cluster import Cluster, run_program, start_cluster

ROLES = ["viewer", "commenter", "editor", "owner"]
FIELDS = {"documents": "document", "principals": "principal", "groups": "group"}
SEARCH = "/access/v1/search"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Run on a separate cluster, because every listing holds other tests' public documents."""
    with start_cluster(node_count=10) as started:
        yield started


@pytest.fixture(scope="module")
def agent(cluster: Cluster) -> Iterator[Agent]:
    with start_agent(cluster.config_path) as started:
        for line in [
            "grant team group:staff commenter",
            "grant team user:ann owner",
            "grant plan user:bob editor",
            "grant secret user:cy viewer",
            "grant memo link:0123456789abcdef viewer",
            "grant memo service:bot viewer",
            "grant notes group:eng editor",
            "grant notes user:cy viewer --expires 2001-01-01T00:00:00Z",
            "group add group:staff group:eng",
            "group add group:eng user:bob",
            "group add group:eng user:cy",
            "set-parent plan team",
            "set-parent memo plan",
            "set-parent old team",
            "set-parent secret team --no-inherit",
            "trash old",
            "block plan user:cy",
        ]:
            cluster.run_client(*line.split())
        yield started


def extract_roles(page: dict[str, Any]) -> list[tuple[str, str | None]]:
    (field,) = FIELDS.keys() & page.keys()
    return [(item[FIELDS[field]], item.get("role")) for item in page[field]]


def read_pages(read_page: Callable[[str | None], dict[str, Any]]) -> dict[str, str | None]:
    page = read_page(None)
    items = extract_roles(page)
    while "next_page_token" in page:
        page = read_page(page["next_page_token"])
        items += extract_roles(page)
    assert len(dict(items)) == len(items), items
    return dict(items)


def list_items(agents: list[Agent], path: str, **fields: object) -> dict[str, str | None]:
    """Read all pages, each through the next of `agents`."""

    def read_page(token: str | None) -> Any:
        agents.append(agents.pop(0))
        return agents[0].post(path, **fields, **({"page_token": token} if token else {}))

    return read_pages(read_page)


BOB = {"team": "commenter", "plan": "editor", "memo": "editor", "notes": "editor"}
CASES: list[tuple[str, dict[str, Any], dict[str, str | None]]] = [
    ("documents", {"principal": "user:bob"}, dict(BOB)),
    (
        "documents",
        {"principal": "user:bob", "role": "editor", "under": "team"},
        {"plan": "editor", "memo": "editor"},
    ),
    (
        "documents",
        {"principal": "user:bob", "shared": True},
        {"team": "commenter", "plan": "editor", "notes": "editor"},
    ),
    (
        "documents",
        {"principal": "user:cy"},
        {"team": "commenter", "secret": "viewer", "notes": "editor"},
    ),
    ("documents", {"principal": "user:cy", "under": "team"}, {"secret": "viewer"}),
    ("documents", {"principal": "link:0123456789abcdef"}, {"memo": "viewer"}),
    ("documents", {"principal": "user:nobody"}, {}),
    ("principals", {"document": "plan"}, {"user:ann": "owner", "user:bob": "editor"}),
    ("principals", {"document": "memo", "role": "owner"}, {"user:ann": "owner"}),
    ("principals", {"document": "secret"}, {"user:cy": "viewer"}),
    ("principals", {"document": "old"}, {}),
    ("children", {"document": "team"}, dict.fromkeys(["plan", "old", "secret"])),
    ("groups", {"principal": "user:bob"}, dict.fromkeys(["group:eng", "group:staff"])),
    ("groups", {"principal": "group:eng"}, {"group:staff": None}),
]


def test_cli_and_agent_list_the_expected_items(cluster: Cluster, agent: Agent) -> None:
    for kind, fields, expected in CASES:
        (_, target), *options = fields.items()
        command = [f"list-{kind}", target]
        command += [f"--{name}" if it is True else f"--{name}={it}" for name, it in options]
        output = cluster.run_client(*command)
        assert dict(extract_roles(output)) == expected, command
        assert agent.post(f"/v1/list-{kind}", **fields) == output
        assert list_items([agent], f"/v1/list-{kind}", **fields, limit=1) == expected


def test_token_continues_in_another_process_and_only_for_its_listing(
    cluster: Cluster, agent: Agent
) -> None:
    first = agent.post("/v1/list-documents", principal="user:bob", limit=1)
    token = first["next_page_token"]
    rest = cluster.run_client("list-documents", "user:bob", "--page-token", token, "--limit", 3)
    assert "next_page_token" not in rest
    assert dict(extract_roles(first) + extract_roles(rest)) == BOB
    for principal, other_token, reason in [
        ("user:cy", token, "another listing"),
        ("user:bob", token[:-4], "malformed"),
        ("user:bob", "", "malformed"),
    ]:
        error = agent.post("/v1/list-documents", 400, principal=principal, page_token=other_token)
        assert reason in error["message"]
        command = ("list-documents", principal, "--page-token", other_token)
        assert reason in cluster.run_client(*command, exit_codes=(2,))["message"]
    agent.post("/v1/list-documents", 400, principal="user:bob", limit=0)
    agent.post("/v1/list-documents", 400, principal="user:bob", rol="owner")


@pytest.mark.usefixtures("agent")
def test_text_names_each_grant_and_a_checker_may_not_list(cluster: Cluster) -> None:
    output = run_program("list-principals", "memo", "--config", cluster.config_path).stdout
    rows = {" ".join(line.split()) for line in output.splitlines()}
    assert {
        "user:ann owner granted to user:ann on team",
        "service:bot viewer granted to service:bot",
    } < rows
    assert "link:sha256:" in output
    assert "0123456789abcdef" not in output
    run_program("credential", "issue", "checker", "--dir", cluster.directory, "--role=checker")
    (path,) = cluster.directory.glob("**/checker/*.toml")
    error = run_program("list-groups", "user:bob", "--config", path, exit_codes=(2,)).stderr
    assert "reader" in error


def test_long_listing_has_each_document_once(cluster: Cluster, agent: Agent) -> None:
    documents = {f"long-{index}": "viewer" for index in range(9_500)}
    agent.post("/v1/writes", writes=[build_write(it, build_grant("user:long")) for it in documents])
    assert read_pages(lambda _: cluster.run_client("list-documents", "user:long")) == documents
    assert list_items([agent], "/v1/list-documents", principal="user:long") == documents


class RandomHierarchy:
    """Documents and groups with a common prefix. Only those with an odd index are changed later."""

    def __init__(self, agent: Agent, seed: int) -> None:
        self.agent, self.random, self.prefix = agent, random.Random(seed), uuid.uuid4().hex
        self.users = [f"user:{self.prefix}-{index}" for index in range(3)]
        self.documents = [f"{self.prefix}-{index}" for index in range(40)]
        self.groups = [f"group:{self.prefix}-{index}" for index in range(6)]

    def apply_write(self, stride: int) -> None:
        """Change any record with a `stride` of 1. With 2, only widen or narrow odd documents."""
        choose = self.random.choice
        index = choose(range(1, len(self.documents), stride))
        document, principal = self.documents[index], choose(self.users + self.groups)
        # An even document has only even ancestors, so the later writes never change its access.
        parent = choose(self.documents[: index : 2 - index % 2])
        writes: list[tuple[str, dict[str, Any]]] = [
            *[("grant", {"principal": principal, "role": choose(ROLES)})] * 5,
            *[("set-parent", {"parent": parent, "no_inherit": self.random.random() < 0.15})] * 6,
            *[("revoke", {"principal": principal})] * 2,
            (choose(["trash", "untrash", "untrash"]), {}),
            (choose(["block", "unblock"]), {"principal": choose(self.users)}),
        ]
        path, fields = choose(writes)
        self.agent.post(f"/v1/{path}", document=document, **fields)

    def check_roles(self, user: str) -> dict[str, str]:
        checks = [{"document": document, "principal": user} for document in self.documents]
        results = zip(
            self.documents, self.agent.post("/v1/checks", checks=checks)["results"], strict=True
        )
        return {it: result["role"] for it, result in results if result["decision"] == "allowed"}


@pytest.mark.parametrize("seed", range(2))
def test_random_hierarchy_agrees_with_checks_under_writes(
    agent: Agent, config_path: Path, seed: int
) -> None:
    hierarchy, is_stopped = RandomHierarchy(agent, seed), threading.Event()
    for index, group in enumerate(hierarchy.groups):
        for member in hierarchy.random.sample(hierarchy.users + hierarchy.groups[:index], 2):
            agent.post("/v1/group/add", group=group, principal=member)
    for _ in range(100):
        hierarchy.apply_write(1)

    def write_continuously() -> None:
        while not is_stopped.is_set():
            hierarchy.apply_write(2)

    def select_stable(roles: dict[str, Any]) -> dict[str, Any]:
        return {it: roles[it] for it in hierarchy.documents[::2] if it in roles}

    with start_agent(config_path) as other, ThreadPoolExecutor() as executor:
        agents, writer = [agent, other], executor.submit(write_continuously)
        try:
            for user in hierarchy.users:
                listed = list_items(agents, "/v1/list-documents", principal=user, limit=2)
                assert select_stable(listed) == select_stable(hierarchy.check_roles(user)) != {}
        finally:
            is_stopped.set()
        writer.result()
        roles = {user: hierarchy.check_roles(user) for user in hierarchy.users}
        for user in hierarchy.users:
            assert list_items(agents, "/v1/list-documents", principal=user, limit=7) == roles[user]
        for document in hierarchy.documents:
            expected = {user: it[document] for user, it in roles.items() if document in it}
            assert list_items(agents, "/v1/list-principals", document=document, limit=2) == expected


def search_entities(agent: Agent, kind: str, limit: int, **request: object) -> list[str]:
    """Follow the specification's example, whose later requests omit the limit."""
    page: dict[str, object] = {"limit": limit}
    results = []
    while True:
        body = agent.post(f"{SEARCH}/{kind}", **request, page=page)
        assert body["page"]["count"] == len(body["results"]) <= limit
        results += body["results"]
        if not body["page"]["next_token"]:
            break
        page = {"token": body["page"]["next_token"]}
    for entity in results:
        assert agent.post("/access/v1/evaluation", **request | {kind: entity})["decision"]
    return sorted(entity.get("id", entity.get("name")) for entity in results)


@pytest.mark.parametrize("limit", [1, 100])
def test_authzen_searches_return_the_permitted_entities(agent: Agent, limit: int) -> None:
    bob, memo = {"type": "user", "id": "bob"}, {"type": "document", "id": "memo"}
    for kind, expected in [("user", ["ann", "bob"]), ("service", ["bot"]), ("group", ["staff"])]:
        request = {"subject": {"type": kind}, "action": {"name": "can_read"}, "resource": memo}
        assert search_entities(agent, "subject", limit, **request) == expected
    request = {"subject": bob, "action": {"name": "edit"}, "resource": memo}
    assert search_entities(agent, "resource", limit, **request) == ["memo", "notes", "plan"]
    actions = search_entities(agent, "action", limit, subject=bob, resource=memo)
    assert actions == ["comment", "edit", "read", "view", "write"]


def test_authzen_search_refuses_a_changed_or_incomplete_request(agent: Agent) -> None:
    request = {
        "subject": {"type": "user", "id": "bob"},
        "action": {"name": "read"},
        "resource": {"type": "document"},
    }
    path = f"{SEARCH}/resource"
    token = agent.post(path, **request, page={"limit": 1})["page"]["next_token"]
    for change in [
        {"page": {"token": token, "limit": 2}},
        {"page": {"token": token}, "action": {"name": "edit"}},
        {"page": {"token": "other"}},
        {"page": {"limit": -1}},
        {"subject": {"type": "user"}},
    ]:
        assert agent.send_request("POST", path, request | change).status == 400, change
    assert agent.post(path, **request, page={"limit": 0})["results"] == []
    assert agent.send_request("POST", path, request | {"action": {"name": "print"}}).body == {
        "page": {"next_token": "", "count": 0},
        "context": {"reason": "unknown_action"},
        "results": [],
    }


def test_token_from_before_a_restore_is_refused() -> None:
    with start_operator() as operator:
        for document in ("memo", "plan"):
            operator.cluster.run_client("grant", document, "user:bob", "viewer")
        listing = ("list-documents", "user:bob")
        token = operator.cluster.run_client(*listing, "--limit", 1)["next_page_token"]
        operator.make_backup()
        operator.restore_backup()
        refusal = operator.cluster.run_client(*listing, "--page-token", token, exit_codes=(2,))
        assert "page_token" in refusal["message"]
        assert len(operator.cluster.run_client(*listing)["documents"]) == 2
        operator.cluster.run_client("audit")
