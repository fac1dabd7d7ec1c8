"""Measures the bytes and trips of a listing's first page, and the rate of a long listing.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM listing_costs.py NODES MODE COUNT...

The mode `page` grows one ledger to each COUNT of records. The mode `stream` lists COUNT documents.
"""

import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Iterable
from typing import Any

from hierarchy_costs import fetch_counters, import_rows

from local_agent import JSON_HEADERS, Agent, start_agent
from local_cluster import PROGRAM, Cluster, start_cluster

GRANT_HEADER = "document,principal,role"
USER_COUNT = 10
GROUP_COUNT = 20
# The documents of each kind of user: its own, those of each group, and the children of each.
SHAPES = {
    "24 documents": (4, 1, 0),
    "120 documents": (40, 4, 0),
    "240 documents": (40, 10, 0),
    "4,040 documents": (40, 200, 0),
    "24 folders of 30": (4, 1, 30),
}
generator = random.Random(1)


def generate_id() -> str:
    return str(uuid.UUID(int=generator.getrandbits(128)))


def load_users(cluster: Cluster) -> None:
    grants, members, parents = [], [], []
    for shape_index, (own_count, group_count, child_count) in enumerate(SHAPES.values()):
        for user in (f"{shape_index}-{index}" for index in range(USER_COUNT)):
            groups = [f"group:{generate_id()}" for _ in range(GROUP_COUNT)]
            members += [f"{group},user:{user}" for group in groups]
            for grantee in [f"user:{user}"] * own_count + groups * group_count:
                document = generate_id()
                grants += [f"{document},{grantee},editor", f"{document},user:{generate_id()},owner"]
                parents += [f"{generate_id()},{document}" for _ in range(child_count)]
    import_rows(cluster, GRANT_HEADER, grants)
    import_rows(cluster, "group,principal", members)
    import_rows(cluster, "document,parent", parents)


def generate_grants(start: int, end: int) -> Iterable[str]:
    """Four grants for each document, a user for 25 records, and a group on a tenth of documents."""
    for _ in range(start, end, 4):
        document = generate_id()
        users = generator.sample(range(end // 25), 4)
        yield from (f"{document},user:other-{user},viewer" for user in users)
        if generator.random() < 0.1:
            yield f"{document},group:other-{generator.randrange(end // 500)},viewer"


def post_json(agent: Agent, path: str, **fields: object) -> Any:
    """Skips the validation of `Agent.post`, which would take most of the time."""
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("POST", path, json.dumps(fields), JSON_HEADERS)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def measure_pages(cluster: Cluster, record_count: int) -> None:
    for shape_index, (name, shape) in enumerate(SHAPES.items()):
        expected_count = min(50, (shape[0] + GROUP_COUNT * shape[1]) * (1 + shape[2]))
        samples = []
        with start_agent(cluster.config_path) as agent:
            for index in range(USER_COUNT):
                before, started_at = fetch_counters(agent), time.monotonic()
                user = f"user:{shape_index}-{index}"
                page = post_json(agent, "/v1/list-documents", principal=user, limit=50)
                seconds = time.monotonic() - started_at
                assert len(page["documents"]) == expected_count
                changes = zip(fetch_counters(agent), before, strict=True)
                samples.append((*(new - old for new, old in changes), seconds))
        sizes, requests, times = zip(*samples, strict=True)
        started_at = time.monotonic()
        cluster.run_client("list-documents", user, "--limit", 50)
        print(
            f"{record_count} records, {name}: median {statistics.median(sizes) / 1e3:.0f} KB,",
            f"first {sizes[0] / 1e3:.0f}, most {max(sizes) / 1e3:.0f};",
            f"{max(requests[1:]):.0f} requests; agent {statistics.median(times) * 1e3:.1f} ms,",
            f"CLI {(time.monotonic() - started_at) * 1e3:.0f} ms",
            flush=True,
        )


def measure_stream(cluster: Cluster, name: str, item_count: int) -> None:
    command = [PROGRAM, "list-documents", f"user:{name}", "--config", str(cluster.config_path)]
    path = cluster.directory / "documents.json"
    with path.open("w") as output:
        started_at = time.monotonic()
        # A child's peak memory would include this process's, up to the `exec`.
        timed = ["/usr/bin/time", "-f", "%U %S %M", *command, "--json", "--timeout", "60s"]
        result = subprocess.run(timed, stdout=output, stderr=subprocess.PIPE, check=True)
        rate = item_count / (time.monotonic() - started_at)
    user_seconds, system_seconds, peak_kib = map(float, result.stderr.split())
    cpu_us = (user_seconds + system_seconds) * 1e6 / item_count
    print(f"{name}, CLI: {rate:.0f}/s, {cpu_us:.1f} us of CPU, {peak_kib / 1024:.0f} MiB")
    documents = [item["document"] for item in json.loads(path.read_text())["documents"]]
    assert len(documents) == len(set(documents)) == item_count
    with start_agent(cluster.config_path) as agent:
        started_at, page, listed_count = time.monotonic(), dict[str, Any](), 0
        while "next_page_token" in page or listed_count == 0:
            token = {"page_token": page["next_page_token"]} if page else {}
            fields = {"principal": f"user:{name}", "limit": 10_000, **token}
            page = post_json(agent, "/v1/list-documents", **fields)
            listed_count += len(page["documents"])
        rate = item_count / (time.monotonic() - started_at)
        assert listed_count == item_count
        byte_count = fetch_counters(agent)[0] / item_count
        print(f"{name}, agent: {rate:.0f}/s, {byte_count:.0f} bytes of proof", flush=True)


def measure_streams(cluster: Cluster, item_count: int) -> None:
    grants = (f"{generate_id()},user:flat,viewer" for _ in range(item_count))
    import_rows(cluster, GRANT_HEADER, grants)
    measure_stream(cluster, "flat", item_count)
    documents = [generate_id() for _ in range(item_count)]
    import_rows(cluster, GRANT_HEADER, [f"{documents[0]},user:tree,viewer"])
    # Each folder has 30 children, so that a million documents are five levels deep.
    links = (f"{documents[it]},{documents[(it - 1) // 30]}" for it in range(1, item_count))
    import_rows(cluster, "document,parent", links)
    measure_stream(cluster, "tree", item_count)


def main() -> None:
    node_count, mode, *counts = sys.argv[1:]
    with start_cluster(int(node_count)) as cluster, open(os.devnull, "w") as null:
        if mode == "stream":
            measure_streams(cluster, int(counts[0]))
        else:
            load_users(cluster)
            for start, end in zip([0, *map(int, counts)], map(int, counts), strict=False):
                import_rows(cluster, GRANT_HEADER, generate_grants(start, end))
                measure_pages(cluster, end)
        # The nodes' logs would hide the results.
        sys.stdout.flush()
        os.dup2(null.fileno(), sys.stdout.fileno())


if __name__ == "__main__":
    main()
