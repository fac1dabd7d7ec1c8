"""Measures the bytes and requests of checks in hierarchies, and the time of many suspensions.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM hierarchy_costs.py NODES [--hot]

With 5 nodes the agent reads its cell directly, and with more it uses a gateway. With --hot, all
documents are in one folder, and that folder and the largest groups are written continuously.
"""

import contextlib
import itertools
import json
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from local_agent import JSON_HEADERS, Agent, start_agent
from local_cluster import Cluster, run_program, start_cluster

ACCOUNT_COUNT = 200_000
SAMPLE_COUNT = 400
WRITE_COUNT = 50_000
BATCH_WRITE_COUNT = 10_000
ANCESTOR_COUNT_MAX = 100
GROUP_LEVEL_COUNT_MAX = 16
IS_HOT = "--hot" in sys.argv

Check = tuple[str, str]


def import_rows(cluster: Cluster, header: str, rows: Iterable[str]) -> None:
    path = cluster.directory / "rows.csv"
    path.write_text("\n".join([header, *rows, ""]))
    run_program("import", path, "--config", cluster.config_path, "--timeout", "60s")


def import_grants(cluster: Cluster, rows: Sequence[str]) -> None:
    import_rows(cluster, "document,principal,role", rows)
    if IS_HOT:
        documents = {row.split(",")[0] for row in rows}
        import_rows(cluster, "document,parent", (f"{it},top" for it in documents))


@contextlib.contextmanager
def write_hot_objects(cluster: Cluster) -> Iterator[None]:
    """Changes the top folder's grants and both large groups, each in a closed loop."""
    is_stopped = threading.Event()

    def repeat_writes(kind: str, name: str, changes: Sequence[dict[str, str]]) -> int:
        for index, change in enumerate(itertools.cycle(changes)):
            if is_stopped.is_set() or not IS_HOT:
                return index
            change = change | {"principal": f"user:temporary-{index // 2}"}
            agent.post("/v1/writes", writes=[{"kind": kind, kind: name, "changes": [change]}])
        raise AssertionError("a cycle has no end")

    grants = [{"action": "grant", "role": "viewer"}, {"action": "revoke"}]
    members = [{"action": "add"}, {"action": "remove"}]
    loops = [("document", "top", grants)]
    loops += [("group", f"group:all-{size}", members) for size in (100, 10_000)]
    # Another credential's agent has its own socket and head file.
    config_path = cluster.directory / "admin.toml"
    with start_agent(config_path, timeout="60s") as agent, ThreadPoolExecutor(3) as pool:
        started_at, futures = time.monotonic(), [pool.submit(repeat_writes, *it) for it in loops]
        try:
            yield
        finally:
            is_stopped.set()
        rate = sum(it.result() for it in futures) / (time.monotonic() - started_at)
    print(f"writes to hot objects: {rate:.0f}/s", flush=True)


def fetch_counters(agent: Agent) -> list[float]:
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    names = ("response_bytes", "requests")
    return [float(metrics[f"freshledger_agent_node_{name}_total"]) for name in names]


def measure_checks(
    cluster: Cluster, name: str, checks: Sequence[Check], expected: str, **options: object
) -> None:
    """Prints the mean bytes and the p99 of the requests of single checks on a warm connection."""
    costs = []
    with start_agent(cluster.config_path, timeout="60s") as agent:
        before = fetch_counters(agent)
        for document, principal in checks:
            result = agent.post("/v1/check", document=document, principal=principal, **options)
            assert result["decision"] == expected, (document, principal, result)
            after = fetch_counters(agent)
            costs.append([new - old for new, old in zip(after, before, strict=True)])
            before = after
    byte_counts, request_counts = zip(*costs[len(costs) // 2 :], strict=True)
    request_count = sorted(request_counts)[len(request_counts) * 99 // 100]
    print(f"{name}: {sum(byte_counts) / len(byte_counts):.0f} B, {request_count:.0f}", flush=True)


def measure_writes(cluster: Cluster, name: str, writes: Sequence[object]) -> None:
    def send_batch(start: int) -> None:
        body = json.dumps({"writes": writes[start : start + BATCH_WRITE_COUNT]})
        with contextlib.closing(agent.open_connection()) as connection:
            connection.request("POST", "/v1/writes", body, JSON_HEADERS)
            response = connection.getresponse()
            assert response.status == 200, response.read()[:500]
            assert all(result["changed"] for result in json.load(response)["results"])

    with start_agent(cluster.config_path, timeout="60s") as agent, ThreadPoolExecutor(5) as pool:
        started_at = time.monotonic()
        list(pool.map(send_batch, range(0, len(writes), BATCH_WRITE_COUNT)))
        print(f"{len(writes)} {name}: {time.monotonic() - started_at:.2f} s", flush=True)


def import_hierarchies(cluster: Cluster) -> None:
    import_grants(cluster, [f"flat-{it},user:{it},viewer" for it in range(ACCOUNT_COUNT)])
    sample = range(SAMPLE_COUNT)
    rows = [f"shared-{it},group:{group},editor" for it in sample for group in range(256)]
    rows += [f"shared-{it},user:{it},viewer" for it in sample]
    rows += [f"{size}-{it},group:all-{size},viewer" for it in sample for size in (100, 10_000)]
    import_grants(cluster, rows)
    rows = [f"group:all-{size},group:{size}-{it}" for size in (100, 10_000) for it in range(size)]
    rows += [f"group:{it % 256},user:member-{it}" for it in range(5_000)]
    rows += [f"group:team-{it},user:{it}" for it in sample]
    rows += [f"group:10000-{it},user:nested-{it}" for it in sample]
    rows += [f"group:level-{it},group:level-{it + 1}" for it in range(2, GROUP_LEVEL_COUNT_MAX)]
    rows += ["group:all-10000,group:level-2"]
    rows += [f"group:level-{GROUP_LEVEL_COUNT_MAX},user:deep-{it}" for it in sample]
    import_rows(cluster, "group,principal", rows)
    rows = ["depth-1,top"]
    rows += [f"depth-{it + 1},depth-{it}" for it in range(1, ANCESTOR_COUNT_MAX - 1)]
    rows += [f"deep-{it},depth-{ANCESTOR_COUNT_MAX - 1}" for it in sample]
    import_rows(cluster, "document,parent", rows)
    import_rows(cluster, "document,principal,role", ["depth-1,group:all-10000,viewer"])


def measure_groups(cluster: Cluster) -> None:
    sample = range(SAMPLE_COUNT)
    for name, prefix in [("no group", "flat"), ("256 groups", "shared")]:
        checks = [(f"{prefix}-{it}", f"user:{it}") for it in sample]
        measure_checks(cluster, f"decision beside {name}", checks, "allowed", decision_only=True)
        measure_checks(cluster, f"highest role beside {name}", checks, "allowed")
    for size in (100, 10_000):
        checks = [(f"{size}-{it}", f"user:{it}") for it in sample]
        measure_checks(cluster, f"denial with {size} subgroups", checks, "denied")
    checks = [(f"10000-{it}", f"user:nested-{it}") for it in sample]
    measure_checks(cluster, "allow through one of 10000 subgroups", checks, "allowed")
    checks = [(f"deep-{it}", f"user:deep-{it}") for it in sample]
    measure_checks(cluster, "allow with 100 ancestors and 16 groups", checks, "allowed")


def measure_accounts(cluster: Cluster) -> None:
    checks = [(f"flat-{it}", f"user:{it}") for it in range(4 * SAMPLE_COUNT)]
    measure_checks(cluster, "check without deleted accounts", checks, "allowed")
    deleted = range(ACCOUNT_COUNT * 9 // 10, ACCOUNT_COUNT)
    writes = [{"kind": "delete_account", "account": f"user:{it}"} for it in deleted]
    measure_writes(cluster, "deletions", writes)
    measure_checks(cluster, "check with 10% deleted", checks, "allowed")
    for start in range(0, 3 * WRITE_COUNT, WRITE_COUNT):
        users = {it: f"user:{it}" for it in range(start, start + WRITE_COUNT)}
        revocations = [
            {
                "kind": "document",
                "document": f"flat-{it}",
                "changes": [{"action": "revoke", "principal": user}],
            }
            for it, user in users.items()
        ]
        measure_writes(cluster, "revocations", revocations)
        suspensions = [{"kind": "suspend_account", "account": user} for user in users.values()]
        measure_writes(cluster, "suspensions", suspensions)


if __name__ == "__main__":
    with start_cluster(node_count=int(sys.argv[1])) as cluster:
        import_hierarchies(cluster)
        with write_hot_objects(cluster):
            measure_groups(cluster)
            measure_accounts(cluster)
