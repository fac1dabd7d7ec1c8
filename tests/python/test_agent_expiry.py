"""A grant that expires while the agent waits for its proof."""

import contextlib
import json
import signal
import time

from local_agent import JSON_HEADERS, start_agent
from local_cluster import is_stopped, pause_nodes, start_cluster, wait_until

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
