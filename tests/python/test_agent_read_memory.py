"""Concurrent listings, histories and proofs have common bounds on their memory."""

import contextlib
import json

from local_agent import build_grant, build_write, start_agent
from local_cluster import start_cluster
from test_agent_long_reads import apply_writes
from test_agent_memory import send_request


def test_unread_proofs_and_listings_are_refused_beyond_their_limit():
    users = [f"user:{index:0256}" for index in range(50_000)]
    parts = [users[start : start + 1_000] for start in range(0, len(users), 1_000)]
    with start_cluster(shard_count=1) as cluster:
        for group in (parts[:25], parts[25:]):
            writes = [build_write("long", *map(build_grant, part)) for part in group]
            apply_writes(cluster.config_path, writes)
        with (
            start_agent(cluster.config_path, timeout="10m") as agent,
            contextlib.ExitStack() as stack,
        ):
            # A proof counts over 150 MB, and a listing over 40 MB.
            for path, fields in [("/v1/history", {"include_proof": True}), ("/v1/acl", {})]:
                for _ in range(8):
                    connection = send_request(stack, agent, path, {"document": "long"} | fields)
                    response = stack.enter_context(connection.getresponse())
                    if response.status != 200:
                        break
                assert response.status == 503, path
                assert json.load(response)["error"] == "overloaded"
            assert agent.post("/v1/acl", document="short")["entries"] == []
            assert agent.post("/v1/history", document="short", include_proof=True)["entries"] == []
