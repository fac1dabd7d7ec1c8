"""Requests that are far larger in memory than in JSON stay within docs/reference/limits.md."""

import contextlib
import itertools
import json
import select
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_agent import JSON_HEADERS, build_evaluation, build_grant, build_write, start_agent
from local_cluster import pause_nodes, start_cluster
from test_agent_bounds import (
    CHECK_MEMORY_BYTES_MAX,
    PARSING_MEMORY_BYTES_MAX,
    get_peak_memory_bytes,
    post_bytes,
)

DOCUMENTS = [f"document-{index}" for index in range(250)]
FOLDERS = [f"folder-{index}" for index in range(16)]
GROUPS = [f"group:{index:0256}" for index in range(256)]


@pytest.fixture(scope="module")
def nested_cluster():
    """`DOCUMENTS` are below all `FOLDERS`, which are shared with all `GROUPS` of `user:admin`."""
    with start_cluster(shard_count=8) as cluster:
        with start_agent(cluster.config_path, timeout="10m") as writer:
            grants = [build_grant(group) for group in GROUPS]
            writer.post("/v1/writes", writes=[build_write(it, *grants) for it in FOLDERS])
            for parent, child in itertools.pairwise(FOLDERS):
                writer.post("/v1/set-parent", document=child, parent=parent)
            move = {"action": "set_parent", "parent": FOLDERS[-1]}
            writer.post("/v1/writes", writes=[build_write(it, move) for it in DOCUMENTS])
            changes = [{"action": "add", "principal": "user:admin"}]
            additions = [{"kind": "group", "group": it, "changes": changes} for it in GROUPS]
            writer.post("/v1/writes", writes=additions)
        yield cluster


def send_request(stack, agent, path, body):
    connection = stack.enter_context(contextlib.closing(agent.open_connection()))
    connection.request("POST", path, json.dumps(body, separators=(",", ":")), JSON_HEADERS)
    return connection


def receive_within_limit(agent, connection, byte_limit):
    """Return the response, and fail as soon as the agent's memory exceeds `byte_limit`."""
    is_answered = False
    while not is_answered:
        is_answered = bool(select.select([connection.sock], [], [], 0.05)[0])
        assert get_peak_memory_bytes(agent) < byte_limit
    return connection.getresponse()


def test_batch_that_exceeds_the_budget_is_answered_within_it(nested_cluster):
    # The records of these checks take 1.3 GiB.
    users = ["user:admin" if index % 50 == 0 else f"user:{index}" for index in range(1_000)]
    pairs = zip(itertools.cycle(DOCUMENTS), users, strict=False)
    checks = [{"document": document, "principal": user} for document, user in pairs]
    with (
        start_agent(nested_cluster.config_path, timeout="10m") as agent,
        contextlib.ExitStack() as stack,
    ):
        connection = send_request(stack, agent, "/v1/checks", {"checks": checks})
        results = json.load(receive_within_limit(agent, connection, CHECK_MEMORY_BYTES_MAX))
    expected = ["allowed" if user == "user:admin" else "denied" for user in users]
    assert [result.get("decision") for result in results["results"]] == expected


def test_member_of_all_inherited_groups_does_not_hang_the_agent(nested_cluster):
    checks = [{"document": document, "principal": "user:admin"} for document in DOCUMENTS[:100]]
    with start_agent(nested_cluster.config_path, timeout="10m") as agent:
        # It fails after 120 s without a response.
        results = agent.post("/v1/checks", checks=checks)["results"]
    assert {result["decision"] for result in results} == {"allowed"}


def test_batch_that_outlasts_its_timeout_fails_each_undecided_check(nested_cluster):
    checks = [{"document": document, "principal": "user:admin"} for document in DOCUMENTS] * 40
    with start_agent(nested_cluster.config_path, timeout="3s") as agent:
        results = agent.post("/v1/checks", 503, checks=checks)["results"]
    assert {it.get("decision", it.get("error")) for it in results} <= {"allowed", "unavailable"}


def test_authzen_items_count_with_the_ids_that_they_inherit(nested_cluster):
    request = build_evaluation("d" * 256, "u" * 256) | {"evaluations": [{}] * 10_000}
    with (
        start_agent(nested_cluster.config_path, timeout="10m") as agent,
        contextlib.ExitStack() as stack,
    ):
        stack.enter_context(pause_nodes(nested_cluster.list_nodes()))
        path = "/access/v1/evaluations"
        waiting = {
            it.sock: it for it in (send_request(stack, agent, path, request) for _ in range(300))
        }
        # Each counts over 5 MB of the 64 MiB for pending bodies, and no admitted one can end.
        while len(waiting) > 13:
            for answered in select.select(list(waiting), [], [], 0.05)[0]:
                assert waiting.pop(answered).getresponse().status == 503
            assert get_peak_memory_bytes(agent) < CHECK_MEMORY_BYTES_MAX


def test_deeply_nested_writes_take_bounded_memory(config_path):
    values = ['{"\\n":' * 100 + "0" + "}" * 100] * 19_790
    body = f'{{"kind":"document","document":"d","changes":[{",".join(values)}]}}'.encode()
    with start_agent(config_path) as agent, ThreadPoolExecutor(4) as executor:
        replies = executor.map(post_bytes, [agent] * 4, ["/v1/write"] * 4, [body] * 4)
        assert [status for status, _ in replies] == [400] * 4
        assert get_peak_memory_bytes(agent) < PARSING_MEMORY_BYTES_MAX


def test_concurrent_single_checks_stay_within_the_budget_of_batches(nested_cluster):
    # The records of these checks take 1.2 GiB.
    pairs = zip(itertools.cycle(DOCUMENTS), range(900), strict=False)
    checks = [{"document": document, "principal": f"user:{index}"} for document, index in pairs]
    with start_agent(nested_cluster.config_path, timeout="10m") as agent:
        # In one round, the first checks may end before the last have begun.
        for _ in range(5):
            with contextlib.ExitStack() as stack:
                with pause_nodes(nested_cluster.list_nodes()):
                    connections = [send_request(stack, agent, "/v1/check", it) for it in checks]
                for connection in connections:
                    assert json.load(connection.getresponse())["decision"] == "denied"
            is_bounded = get_peak_memory_bytes(agent) < CHECK_MEMORY_BYTES_MAX
            assert is_bounded


def test_single_checks_that_wait_for_memory_are_allowed(nested_cluster):
    # They reserve over 256 MiB together, so some restart.
    checks = [{"document": document, "principal": "user:admin"} for document in DOCUMENTS[:150]]
    with (
        start_agent(nested_cluster.config_path, timeout="10m") as agent,
        contextlib.ExitStack() as stack,
    ):
        agent.post("/v1/checks", checks=checks)
        with pause_nodes(nested_cluster.list_nodes()):
            connections = [send_request(stack, agent, "/v1/check", it) for it in checks]
        decisions = {json.load(it.getresponse())["decision"] for it in connections}
    assert decisions == {"allowed"}
