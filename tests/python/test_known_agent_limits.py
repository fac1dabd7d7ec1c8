"""The README's known issues about the agent's memory limits."""

import contextlib
import itertools
import json
import select

from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import pause_nodes, start_cluster
from test_agent_bounds import CHECK_MEMORY_BYTES_MAX, get_peak_memory_bytes
from test_agent_deadlines import find_documents, pause_second_cell
from test_agent_long_reads import apply_writes, fetch_with_memory_growth
from test_agent_memory import DOCUMENTS, nested_cluster, send_request

__all__ = ["nested_cluster"]


@known_issue
def test_full_batches_that_wait_for_a_stopped_cell_block_no_other(cluster, manifest, config_path):
    local, remote = (
        {"document": find_documents(cell, "blocked", 1)[0], "principal": "anyone"}
        for cell in manifest.cells
    )
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(start_agent(config_path, timeout="10m"))
        # This uses up the restore class, whose batches wait for the heads of all cells.
        agent.post("/v1/checks", checks=[local] * 10_000)
        stack.enter_context(pause_second_cell(cluster))
        for _ in range(18):
            send_request(stack, agent, "/v1/checks", {"checks": [remote] * 10_000})
        # The first attempts may overtake those batches.
        for _ in range(500):
            with contextlib.ExitStack() as attempt:
                connection = send_request(attempt, agent, "/v1/checks", {"checks": [local] * 5_000})
                is_answered = bool(select.select([connection.sock], [], [], 10)[0])
            expect_result(is_answered, right=True, known=False)


@known_issue
def test_changed_groups_of_a_reconciliation_are_not_held_in_memory():
    changes = [{"action": "add", "principal": "user:ann"}]
    with start_cluster(shard_count=1) as cluster:
        with start_agent(cluster.config_path, timeout="10m") as agent:
            since = agent.post("/v1/heads")["cursor"]
        for start in range(0, 100_000, 10_000):
            # JSON escapes each quotation mark, which doubles the response.
            groups = [f"group:{index}" + '"' * 250 for index in range(start, start + 10_000)]
            writes = [{"kind": "group", "group": it, "changes": changes} for it in groups]
            apply_writes(cluster.config_path, writes)
        text, growth_bytes = fetch_with_memory_growth(
            cluster.config_path, "/v1/reconcile", since=since, documents=[], assume_complete=True
        )
    assert text.count(b"group:") == 100_000
    expect_result(growth_bytes < len(text), right=True, known=False)


@known_issue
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
            expect_result(is_bounded, right=True, known=False)
