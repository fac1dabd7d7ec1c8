"""Expiries while the agent pauses, and while the clock of a writer is fast."""

import contextlib
import json
import signal
import subprocess
import time
from datetime import UTC, datetime, timedelta

from local_agent import JSON_HEADERS, build_grant, build_write, start_agent
from local_cluster import REPOSITORY, is_stopped, pause_nodes, start_cluster, wait_until

GRANT_SECONDS = 3


def test_check_with_a_proof_does_not_allow_after_the_expiry(document):
    access = {"document": document, "principal": "link:0123456789abcdef"}
    # An expiry makes later certificates timed, which the tests of the shared cluster must not see.
    with (
        start_cluster() as cluster,
        start_agent(cluster.config_path, "--node", "1") as agent,
        contextlib.closing(agent.open_connection()) as caller,
    ):
        nodes = [node for node in cluster.list_nodes() if node["id"] == 1]
        wait_until(lambda: agent.get("/ready").status == 200)
        agent.post("/v1/grant", **access, role="viewer", expires_at=f"{GRANT_SECONDS}s")
        expired_at = time.time() + GRANT_SECONDS
        # After this check, the nodes state their time without a second step.
        agent.post("/v1/check", **access)
        body = json.dumps(access | {"include_proof": True})
        # The nodes sign before the expiry, and the agent reads their response after it.
        with pause_nodes(nodes):
            caller.request("POST", "/v1/check", body, JSON_HEADERS)
            time.sleep(0.05)
            agent.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(agent.process.pid))
        wait_until(lambda: time.time() > expired_at)
        agent.process.send_signal(signal.SIGCONT)
        result = json.load(caller.getresponse())
    assert (result.get("decision"), result.get("reason")) == ("denied", "expired"), result


def test_fast_clock_of_a_writer_does_not_prolong_a_relative_expiry(tmp_path, monkeypatch):
    library_path = tmp_path / "shifted_clock.so"
    source_path = REPOSITORY / "crates/cli/tests/commands/shifted_clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    grant = {"principal": "user:ann", "role": "viewer", "expires_at": "1h"}
    addition = {"principal": "user:ann", "expires_at": "1h"}
    absolute_grant = build_grant("user:bob") | {"expires_at": "2999-01-01T00:00:00Z"}
    with start_cluster() as cluster, monkeypatch.context() as environment:
        started_at = datetime.now(UTC)
        environment.setenv("LD_PRELOAD", str(library_path))
        environment.setenv("CLOCK_SHIFT_SECONDS", str(30 * 86_400))
        cluster.run_client("grant", "d0", "user:ann", "viewer", "--expires", "1h")
        cluster.run_client("group", "add", "group:g0", "user:ann", "--expires", "1h")
        with start_agent(cluster.config_path) as agent:
            agent.post("/v1/grant", document="d1", **grant)
            agent.post("/v1/group/add", group="group:g1", **addition)
            group_write = {"kind": "group", "group": "group:g2"}
            writes = [
                build_write("d2", absolute_grant, {"action": "grant"} | grant),
                group_write | {"changes": [{"action": "add"} | addition]},
            ]
            agent.post("/v1/writes", writes=writes)
            listings = [agent.post("/v1/acl", document=f"d{index}") for index in range(3)]
            listings += [agent.post("/v1/group/list", group=f"group:g{it}") for it in range(3)]
    for listing in listings:
        expires_at = datetime.fromisoformat(listing["entries"][0]["expires_at"])
        assert timedelta(0) < expires_at - started_at < timedelta(days=1), listing
    assert listings[2]["entries"][1]["expires_at"] == absolute_grant["expires_at"]
