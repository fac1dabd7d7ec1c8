"""The short listings of `/v1/acls` share the agent's memory for listings."""

import contextlib

from local_agent import build_grant, build_write, start_agent
from local_cluster import start_cluster
from test_agent_bounds import get_peak_memory_bytes
from test_agent_long_reads import apply_writes
from test_agent_memory import send_request

# docs/reference/limits.md gives listings 1 GiB. The rest is for the agent itself.
LISTING_MEMORY_BYTES_MAX = (1 << 30) + (128 << 20)


def test_short_listings_of_unread_responses_share_the_memory_limit():
    # The first page of a listing holds 256 entries.
    grants = [build_grant(f"user:{index:0256}") for index in range(255)]
    with start_cluster(shard_count=1) as cluster:
        apply_writes(cluster.config_path, [build_write("plan", *grants)])
        with (
            start_agent(cluster.config_path, timeout="10m") as agent,
            contextlib.ExitStack() as stack,
        ):
            # Each request holds 256 listings of over 64 KiB, so these need over 3 GiB.
            for _ in range(200):
                connection = send_request(stack, agent, "/v1/acls", {"documents": ["plan"] * 300})
                assert stack.enter_context(connection.getresponse()).status in (200, 503)
                is_within_limit = get_peak_memory_bytes(agent) < LISTING_MEMORY_BYTES_MAX
                assert is_within_limit
            # Those responses hold all memory for reads ahead, so this request has little or none.
            lines = agent.post("/v1/acls", documents=["plan", "unknown"] * 20)
            assert [len(line["entries"]) for line in lines] == [255, 0] * 20
