"""Counts the requests and bytes of a new agent's first 256 checks, with and without folders.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM folder_restore.py

Each agent logs its client's counters when it stops. Every document allows its user through a group.
"""

import time

from local_agent import Agent, build_grant, build_write, start_agent
from local_cluster import start_cluster

CHECK_COUNT = 256
# The name, the number of separate chains above half of the documents, and the groups' expiry.
CASES: list[tuple[str, int, dict[str, str]]] = [
    ("flat", 0, {}),
    ("shared", 8, {}),
    ("separate", 128, {}),
    ("expiring", 0, {"expires_at": "30d"}),
]


def write_documents(agent: Agent, name: str, chain_count: int, expiry: dict[str, str]) -> None:
    changes = {}
    for index in range(CHECK_COUNT):
        document = f"{name}-{index}"
        for depth in range(3 if chain_count and index % 2 else 0):
            parent = f"{name}-folder-{index // 2 % chain_count}-{depth}"
            changes[document] = {"action": "set_parent", "parent": parent}
            document = parent
        changes[document] = build_grant(f"group:{index // 2 % 8}") | expiry
    agent.post("/v1/writes", writes=[build_write(*item) for item in changes.items()])


with start_cluster(15) as cluster, start_agent(cluster.config_path) as writer:
    for user in range(CHECK_COUNT):
        writer.post("/v1/group/add", group=f"group:{user // 2 % 8}", principal=f"user:{user}")
    for case in CASES:
        write_documents(writer, *case)
    time.sleep(1)
    for case in CASES:
        checks = [
            {"document": f"{case[0]}-{user}", "principal": f"user:{user}"}
            for user in range(CHECK_COUNT)
        ]
        for _ in range(12 if case[2] else 3):
            print(case[0], flush=True)
            with start_agent(cluster.directory / "reader.toml") as reader:
                results = reader.post("/v1/checks", checks=checks)["results"]
                assert {result["decision"] for result in results} == {"allowed"}
                reader.stop()
