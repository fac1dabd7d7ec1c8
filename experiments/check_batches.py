"""Measures an agent's peak memory and answers for large batches of checks, on loopback.

Usage: PYTHONPATH=tests/python check_batches.py AGENT_PROGRAM...

FRESHLEDGER_PROGRAM runs the nodes. The agent programs alternate, three times for each workload.
"""

import json
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_agent import JSON_HEADERS, Agent, build_grant, build_write, start_agent
from local_cluster import start_cluster, start_process, wait_until

DOCUMENT_COUNTS = {0: 10_000, 2: 10_000, 256: 1_000}
# The group grants of each check's document, the callers, and each caller's number of batches.
WORKLOADS = {
    "256 groups, 5s": ([256] * 10_000, 6, 1),
    "256 groups, 60s": ([256] * 10_000, 6, 1),
    "0 then 256 groups, 60s": ([0] * 1_024 + [256] * 8_976, 6, 1),
    "0 groups, 5s": ([0] * 10_000, 1, 30),
    "2 groups, 5s": ([2] * 10_000, 1, 30),
    "256 checks with 2 groups, 5s": ([2] * 256, 1, 200),
}


def write_records(agent):
    """Lets user 0 view each document, through its first group if it has any."""
    for group_count, document_count in DOCUMENT_COUNTS.items():
        grants = [build_grant(f"group:g{index}") for index in range(group_count)]
        writes = [
            build_write(f"d{group_count}-{index}", *grants or [build_grant("user:u0")])
            for index in range(document_count)
        ]
        for start in range(0, document_count, 250):
            agent.post("/v1/writes", writes=writes[start : start + 250])
    agent.post("/v1/group/add", group="group:g0", principal="user:u0")


def send_batch(agent, body):
    """Returns the batch's seconds and its number of answers, and verifies each decision."""
    connection, start = agent.open_connection(), time.monotonic()
    connection.request("POST", "/v1/checks", body, JSON_HEADERS)
    response, seconds = connection.getresponse().read(), time.monotonic() - start
    decisions = [result.get("decision") for result in json.loads(response)["results"]]
    for index, decision in enumerate(decisions):
        assert decision in (None, "denied" if index % 997 else "allowed"), index
    return seconds, len(decisions) - decisions.count(None)


def measure_workload(cluster, program, name):
    group_counts, caller_count, batch_count = WORKLOADS[name]
    checks = [
        {
            "document": f"d{count}-{index % DOCUMENT_COUNTS[count]}",
            "principal": f"user:u{index % 997}",
        }
        for index, count in enumerate(group_counts)
    ]
    bodies = [json.dumps({"checks": checks})] * caller_count * batch_count
    options = ("--config", cluster.config_path, "--json", "--timeout", name.split()[-1])
    with start_process(program, "agent", *options) as process:
        agent = Agent(process)
        wait_until(lambda: agent.get("/ready").status == 200)
        with ThreadPoolExecutor(caller_count) as pool:
            results = list(pool.map(lambda body: send_batch(agent, body), bodies))
        status = Path(f"/proc/{process.pid}/status").read_text()
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) >> 10
    median_ms = 1_000 * statistics.median(seconds for seconds, _ in results)
    answer_count = sum(count for _, count in results)
    print(f"{name}: {program}: {answer_count} answers, {median_ms:.1f} ms, {peak_mib} MiB")


with start_cluster() as cluster:
    with start_agent(cluster.config_path) as agent:
        write_records(agent)
    for name in WORKLOADS:
        for program in sys.argv[1:] * 3:
            measure_workload(cluster, program, name)
