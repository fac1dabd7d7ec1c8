"""Known issues of the agent's bounds on memory."""

import contextlib
import itertools
import json
import select
import uuid

from known_issue import expect_result, known_issue
from local_agent import JSON_HEADERS, build_grant, build_write, start_agent
from local_cluster import start_cluster
from test_agent_bounds import get_peak_memory_bytes

PROMISED_BYTES = 1 << 30


@known_issue
def test_batch_of_checks_below_many_groups_takes_under_1_gib():
    folders = [f"folder-{index}" for index in range(16)]
    documents = [f"document-{index}" for index in range(10_000)]
    grants = [build_grant(f"group:{uuid.uuid4()}") for _ in range(256)]
    with start_cluster(shard_count=8) as cluster:
        with start_agent(cluster.config_path) as writer:
            writer.post("/v1/writes", writes=[build_write(it, *grants) for it in folders])
            for parent, child in itertools.pairwise(folders):
                writer.post("/v1/set-parent", document=child, parent=parent)
            move = {"action": "set_parent", "parent": folders[-1]}
            writer.post("/v1/writes", writes=[build_write(it, move) for it in documents])
        checks = [{"document": document, "principal": "user:ann"} for document in documents]
        with (
            start_agent(cluster.config_path, timeout="10m") as agent,
            contextlib.closing(agent.open_connection()) as connection,
        ):
            connection.request("POST", "/v1/checks", json.dumps({"checks": checks}), JSON_HEADERS)
            while get_peak_memory_bytes(agent) <= PROMISED_BYTES:
                if select.select([connection.sock], [], [], 0.05)[0]:
                    break
            expect_result(get_peak_memory_bytes(agent) > PROMISED_BYTES, right=False, known=True)
