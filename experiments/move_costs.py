"""Measures moves into a hierarchy through the agent, and a deletion beside moves into its folder.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM move_costs.py
"""

import itertools
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_agent import Agent, build_write, start_agent
from local_cluster import start_cluster

THREAD_COUNT = 8
DOCUMENT_IDS = (f"page-{it}" for it in range(10**9))
ID_LOCK = threading.Lock()

Move = tuple[str, str]


def count_leaves(agent: Agent) -> int:
    return sum(head["size"] for head in agent.post("/v1/heads")["heads"])


def create_moves(count: int, parent: str) -> list[Move]:
    with ID_LOCK:
        return [(document, parent) for document in itertools.islice(DOCUMENT_IDS, count)]


def send_moves(agent: Agent, moves: list[Move]) -> int:
    """Return the number of `moves` that succeeded."""
    writes = [build_write(it, {"action": "set_parent", "parent": parent}) for it, parent in moves]
    results = agent.send_request("POST", "/v1/writes", {"writes": writes}).body["results"]
    return sum("error" not in result for result in results)


def list_chain_moves(name: str, depth: int) -> list[Move]:
    return [(f"{name}-{level}", f"{name}-{level - 1}") for level in range(1, depth)]


def measure_calls(agent: Agent, name: str, calls: list[list[Move]], thread_count: int = 1) -> None:
    leaf_count, started_at = count_leaves(agent), time.monotonic()
    with ThreadPoolExecutor(thread_count) as pool:
        saved_count = sum(pool.map(lambda moves: send_moves(agent, moves), calls))
    seconds, move_count = time.monotonic() - started_at, sum(map(len, calls))
    leaf_ratio = (count_leaves(agent) - leaf_count) / move_count
    print(f"{name}: {saved_count} of {move_count} in {seconds:.2f} s, {leaf_ratio:.2f} leaves each")


def measure_deletion(agent: Agent, deleter: Agent, name: str, batch_length: int) -> float:
    """Return the seconds of the deletion of a root, beside moves into its grandchild."""
    send_moves(agent, list_chain_moves(name, 3))
    is_deleted = threading.Event()

    def move_documents() -> None:
        while not is_deleted.is_set():
            send_moves(agent, create_moves(batch_length, f"{name}-2"))

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        for _ in range(THREAD_COUNT):
            pool.submit(move_documents)
        time.sleep(0.7)
        started_at = time.monotonic()
        try:
            deleter.post("/v1/delete", document=f"{name}-0")
            return time.monotonic() - started_at
        finally:
            is_deleted.set()


def main(agent: Agent, deleter: Agent) -> None:
    for depth in (1, 5, 20):
        name = f"depth-{depth}"
        send_moves(agent, list_chain_moves(name, depth + 1))
        calls = [[move] for move in create_moves(1_000, f"{name}-{depth - 1}")]
        measure_calls(agent, f"single moves at {name}", calls, THREAD_COUNT)
    measure_calls(agent, "batch at depth-5", [create_moves(10_000, "depth-5-4")])
    tree = [(f"tree-{it}", f"tree-{(it - 1) // 10}") for it in range(1, 10_000)]
    measure_calls(agent, "new tree", [tree])
    measure_calls(agent, "new chain", [list_chain_moves("chain", 100)])
    for length in (1, 1_000):
        seconds = [
            measure_deletion(agent, deleter, f"busy-{length}-{it}", length) for it in range(5)
        ]
        summary = f"median {statistics.median(seconds):.3f} s, maximum {max(seconds):.3f} s"
        print(f"deletion beside batches of {length}: {summary}")


with (
    start_cluster() as cluster,
    start_agent(cluster.config_path) as moving_agent,
    start_agent(
        cluster.config_path, "--socket", cluster.directory / "deleter.sock"
    ) as deleting_agent,
):
    main(moving_agent, deleting_agent)
