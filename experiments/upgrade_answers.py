"""Compares all answers of a ledger of release 0.3.0 before, during and after its online upgrade.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=OLD_PROGRAM upgrade_answers.py NEW_PROGRAM

The ledger has two cells, groups, folders, expiries, suspensions, deletions and a complete account
filter. An agent of the old release checks it until the activation, and a new one from then on too.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import local_cluster
from local_agent import JSON_HEADERS, Agent
from local_cluster import PROGRAM, Cluster, start_cluster, start_process, wait_until

NEW_PROGRAM = sys.argv[1]
ROLES = ["viewer", "commenter", "editor", "owner"]
DOCUMENTS = [f"document-{index}" for index in range(60)]
USERS = [f"user:{index}" for index in range(20)]
GROUPS = [f"group:{index}" for index in range(8)]
CHECKS = [{"document": it, "principal": user} for it, user in itertools.product(DOCUMENTS, USERS)]

Answer = tuple[str, str | None]


def run_command(program: str | Path, arguments: str, expected_code: int = 0) -> str:
    command = [program, "--json", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert result.returncode == expected_code, result
    return result.stdout


def post_request(agent: Agent, path: str, **fields: object) -> Any:
    """Unlike `Agent.post`, does not apply the new release's OpenAPI description."""
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("POST", f"/v1/{path}", json.dumps(fields), JSON_HEADERS)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


@contextlib.contextmanager
def start_agent(program: str | Path, name: str) -> Iterator[Agent]:
    options = ("--socket", Path(name).absolute(), "--timeout", "60s")
    command = ("env", "FRESHLEDGER_DIRECT_CALLERS=true", program, "agent", "--json")
    with start_process(*command, *options) as process:
        yield Agent(process)
        process.terminate()


def write_ledger(agent: Agent) -> None:
    rng = random.Random(1)

    def choose_expiry() -> dict[str, str]:
        times = ["2001-01-01T00:00:00Z", "2999-01-01T00:00:00Z"]
        return {"expires_at": rng.choice(times)} if rng.random() < 0.2 else {}

    for index, document in enumerate(DOCUMENTS):
        if index >= 6:
            post_request(
                agent, "set-parent", document=document, parent=rng.choice(DOCUMENTS[:index])
            )
        for principal in rng.sample([*USERS, *GROUPS, *GROUPS[:4], "anyone"], 2):
            grant = {"principal": principal, "role": rng.choice(ROLES), **choose_expiry()}
            post_request(agent, "grant", document=document, **grant)
    for group in GROUPS:
        for user in rng.sample(USERS, 4):
            post_request(agent, "group/add", group=group, principal=user, **choose_expiry())
    for path, users in [("suspend", USERS[:4]), ("resume", USERS[3:4]), ("delete", USERS[4:6])]:
        for user in users:
            post_request(agent, f"{path}-account", principal=user)
    for path, document in [("trash", DOCUMENTS[10]), ("delete", DOCUMENTS[14])]:
        post_request(agent, path, document=document)


def fetch_answers(agent: Agent, **options: object) -> list[Answer]:
    results = post_request(agent, "checks", checks=CHECKS, **options)["results"]
    return [(result["decision"], result["role"]) for result in results]


@contextlib.contextmanager
def compare_continuously(stage: str, agent: Agent, expected: list[Answer]) -> Iterator[None]:
    is_done = threading.Event()

    def compare_answers() -> int:
        count, is_last = 0, False
        while not is_last:
            count, is_last = count + 1, is_done.is_set()
            assert fetch_answers(agent) == expected, stage
        return count

    with ThreadPoolExecutor() as pool:
        comparison = pool.submit(compare_answers)
        try:
            yield
        finally:
            is_done.set()
        print(f"{stage}: {comparison.result() * len(CHECKS)} equal answers", flush=True)


def upgrade_node(cluster: Cluster, node_index: int) -> None:
    pid = cluster.list_nodes()[node_index]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists())
    run_command(NEW_PROGRAM, f"cluster up --dir {cluster.directory}")


with start_cluster(node_count=10) as cluster, contextlib.chdir(cluster.directory.parent):
    os.environ["FRESHLEDGER_CONFIG"] = str(cluster.config_path)
    run_command(PROGRAM, f"cluster activate-filter --dir {cluster.directory}")
    with start_agent(PROGRAM, "old.sock") as old_agent:
        write_ledger(old_agent)
        expected = fetch_answers(old_agent)
        assert len(set(expected)) == len(ROLES) + 3, set(expected)
        local_cluster.PROGRAM = NEW_PROGRAM
        with compare_continuously("old agent, restarts", old_agent, expected):
            for node_index in range(10):
                upgrade_node(cluster, node_index)

        # The old agent reads only the filter for this account, so the new client must mark it.
        check = {"document": "public", "principal": "user:late"}
        post_request(old_agent, "grant", document="public", principal="anyone", role="viewer")
        assert post_request(old_agent, "check", **check)["decision"] == "allowed"
        run_command(NEW_PROGRAM, "suspend-account user:late")
        assert post_request(old_agent, "check", **check)["decision"] == "denied"

    with start_agent(NEW_PROGRAM, "new.sock") as agent:
        with compare_continuously("new agent, activation", agent, expected):
            run_command(NEW_PROGRAM, f"cluster upgrade --dir {cluster.directory}")
        with compare_continuously("new agent, conversion of each header", agent, expected):
            for document in set(DOCUMENTS) - {DOCUMENTS[14]}:
                post_request(agent, "grant", document=document, principal="user:new", role="viewer")
            for group in GROUPS:
                post_request(agent, "group/add", group=group, principal="group:empty")
        assert fetch_answers(agent, decision_only=True) == [(it, None) for it, _ in expected]
        assert post_request(agent, "check", **check)["decision"] == "denied"
    run_command(NEW_PROGRAM, "audit")
    print("passed")
