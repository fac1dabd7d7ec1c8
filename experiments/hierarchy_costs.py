"""Measures the response bytes of checks in hierarchies, and the time of many suspensions.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM hierarchy_costs.py NODE_COUNT

With 5 nodes the agent reads its cell directly, and with more it uses a gateway.
"""

import contextlib
import json
import sys
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from local_agent import JSON_HEADERS, Agent, start_agent
from local_cluster import Cluster, run_program, start_cluster

ACCOUNT_COUNT = 200_000
SAMPLE_COUNT = 400
WRITE_COUNT = 50_000
BATCH_WRITE_COUNT = 10_000

Check = tuple[str, str]


def import_rows(cluster: Cluster, header: str, rows: Iterable[str]) -> None:
    path = cluster.directory / "rows.csv"
    path.write_text("\n".join([header, *rows, ""]))
    run_program("import", path, "--config", cluster.config_path, "--timeout", "60s")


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
    """Prints the mean bytes and requests of single checks, after as many to warm the connection."""
    with start_agent(cluster.config_path, timeout="60s") as agent:
        for part in (checks[: len(checks) // 2], checks[len(checks) // 2 :]):
            before = fetch_counters(agent)
            for document, principal in part:
                result = agent.post("/v1/check", document=document, principal=principal, **options)
                assert result["decision"] == expected, (document, principal, result)
            after = fetch_counters(agent)
    byte_count, request_count = (
        (new - old) / len(part) for new, old in zip(after, before, strict=True)
    )
    print(f"{name}: {byte_count:.0f} bytes, {request_count:.2f} requests", flush=True)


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


def measure_groups(cluster: Cluster) -> None:
    sample = range(SAMPLE_COUNT)
    rows = [f"shared-{it},group:{group},editor" for it in sample for group in range(256)]
    rows += [f"shared-{it},user:{it},viewer" for it in sample]
    rows += [f"{size}-{it},group:all-{size},viewer" for it in sample for size in (100, 10_000)]
    import_rows(cluster, "document,principal,role", rows)
    rows = [f"group:all-{size},group:{size}-{it}" for size in (100, 10_000) for it in range(size)]
    rows += [f"group:{it % 256},user:member-{it}" for it in range(5_000)]
    rows += [f"group:team-{it},user:{it}" for it in sample]
    rows += [f"group:10000-{it},user:nested-{it}" for it in sample]
    import_rows(cluster, "group,principal", rows)

    for name, prefix in [("no group", "flat"), ("256 groups", "shared")]:
        checks = [(f"{prefix}-{it}", f"user:{it}") for it in sample]
        measure_checks(cluster, f"decision beside {name}", checks, "allowed", decision_only=True)
        measure_checks(cluster, f"highest role beside {name}", checks, "allowed")
    for size in (100, 10_000):
        checks = [(f"{size}-{it}", f"user:{it}") for it in sample]
        measure_checks(cluster, f"denial with {size} subgroups", checks, "denied")
    checks = [(f"10000-{it}", f"user:nested-{it}") for it in sample]
    measure_checks(cluster, "allow through one of 10000 subgroups", checks, "allowed")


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


with start_cluster(node_count=int(sys.argv[1])) as cluster:
    rows = (f"flat-{index},user:{index},viewer" for index in range(ACCOUNT_COUNT))
    import_rows(cluster, "document,principal,role", rows)
    measure_groups(cluster)
    measure_accounts(cluster)
