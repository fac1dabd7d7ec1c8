"""While a cell is paused, only the listings and the checks that need it fail or wait."""

import contextlib
import json
import select
from concurrent.futures import ThreadPoolExecutor

from independent_verifier import keys
from local_agent import start_agent
from test_agent_deadlines import find_documents, pause_second_cell
from test_agent_memory import send_request


def assert_unanswered(connections):
    """Other batches were then answered beside these, and not after a timeout or an eviction."""
    assert select.select([it.sock for it in connections], [], [], 0)[0] == []


def test_listing_for_a_stopped_cell_fails_no_other(cluster, manifest, config_path, document):
    local, remote = (find_documents(cell, document, 1)[0] for cell in manifest.cells)
    with start_agent(config_path, timeout="6s") as agent, pause_second_cell(cluster):
        lines = agent.post("/v1/acls", documents=[remote, local] * 5_000)
        assert [line.get("error") for line in lines] == ["unavailable", None] * 5_000
        assert agent.post("/v1/acls", 503, documents=[remote] * 2)["error"] == "unavailable"


def test_listings_find_all_shards_of_a_stopped_cell_in_one_timeout(
    cluster, manifest, config_path, document
):
    local, remote = (find_documents(cell, document, 1_000) for cell in manifest.cells)
    shard_documents = {keys.get_shard(keys.get_document_object(it), 64): it for it in remote}
    # Each shard fills the read-ahead. A timeout for each would exceed the connection's 120 s.
    stalled = [it for it in shard_documents.values() for _ in range(256)]
    with start_agent(config_path, timeout="6s") as agent, pause_second_cell(cluster):
        lines = agent.post("/v1/acls", documents=stalled + local)
    expected_errors = ["unavailable"] * len(stalled) + [None] * len(local)
    assert [line.get("error") for line in lines] == expected_errors


def test_batches_that_wait_for_a_stopped_cell_block_no_other(cluster, manifest, config_path):
    local, remote = (
        {"document": find_documents(cell, "blocked", 1)[0], "principal": "anyone"}
        for cell in manifest.cells
    )
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(start_agent(config_path, timeout="1h"))
        # This uses up the restore class, whose batches wait for the heads of all cells.
        agent.post("/v1/checks", checks=[local] * 10_000)
        stack.enter_context(pause_second_cell(cluster))
        batches = [[local] * 255 + [remote]] * 32 + [[local, remote] * 5_000] * 8
        connections = [send_request(stack, agent, "/v1/checks", {"checks": it}) for it in batches]
        # The first attempts may overtake those batches. Each fails after 120 s without a response.
        for check_count in [1] * 500 + [2_000]:
            agent.post("/v1/checks", checks=[local] * check_count)
        assert_unanswered(connections)


def test_full_batches_that_wait_for_a_stopped_cell_block_no_other(cluster, manifest, config_path):
    local, remote = (
        {"document": find_documents(cell, "blocked", 1)[0], "principal": "anyone"}
        for cell in manifest.cells
    )
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(start_agent(config_path, timeout="1h"))
        # This uses up the restore class, whose batches wait for the heads of all cells.
        agent.post("/v1/checks", checks=[local] * 10_000)
        stack.enter_context(pause_second_cell(cluster))
        body = {"checks": [remote] * 10_000}
        connections = [send_request(stack, agent, "/v1/checks", body) for _ in range(18)]
        # The first attempts may overtake those batches. Each fails after 120 s without a response.
        for _ in range(500):
            with contextlib.ExitStack() as attempt:
                connection = send_request(attempt, agent, "/v1/checks", {"checks": [local] * 5_000})
                response = attempt.enter_context(connection.getresponse())
                assert response.status == 200
                assert "error" not in json.load(response)
        assert_unanswered(connections)


def test_full_batches_with_an_ancestor_in_a_stopped_cell_block_no_other(
    cluster, manifest, config_path, document
):
    local, child = find_documents(manifest.cells[0], document, 2)
    (parent,) = find_documents(manifest.cells[1], document, 1)
    healthy, stalled = ({"document": it, "principal": "anyone"} for it in (local, child))
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(start_agent(config_path, timeout="1h"))
        agent.post("/v1/grant", document=parent, principal="anyone", role="viewer")
        agent.post("/v1/set-parent", document=child, parent=parent)
        # This uses up the restore class, whose batches wait for the heads of all cells.
        agent.post("/v1/checks", checks=[healthy] * 10_000)
        with pause_second_cell(cluster):
            body = {"checks": [healthy] * 9_999 + [stalled]}
            connections = [send_request(stack, agent, "/v1/checks", body) for _ in range(22)]
            # The first attempts may overtake those. Each fails after 120 s without a response.
            for _ in range(20):
                connection = send_request(stack, agent, "/v1/checks", {"checks": [healthy] * 9_000})
                assert "error" not in json.load(connection.getresponse())
            assert_unanswered(connections)
        # No batch has failed for the stall.
        with ThreadPoolExecutor(len(connections)) as executor:
            for output in executor.map(lambda it: json.load(it.getresponse()), connections):
                decisions = [result["decision"] for result in output["results"]]
                assert decisions == ["denied"] * 9_999 + ["allowed"]
