"""A known issue of the agent's memory for folders that gain groups during batches of checks."""

import contextlib
import itertools
import signal
import time

from known_issue import expect_result, known_issue
from local_agent import build_grant, build_write, start_agent
from local_cluster import start_cluster, wait_until
from test_agent_bounds import CHECK_MEMORY_BYTES_MAX, get_peak_memory_bytes
from test_agent_memory import DOCUMENTS, FOLDERS, GROUPS, send_request

RESPONSE_BYTES_METRIC = "node_response_bytes_total"


def add_groups_during_batches(stack):
    """Return an agent whose batches have read the folders both before and after their grants."""
    pairs = zip(itertools.cycle(DOCUMENTS), range(10_000), strict=False)
    body = {"checks": [{"document": it, "principal": f"user:{index}"} for it, index in pairs]}
    cluster = stack.enter_context(start_cluster(shard_count=8))
    options = ("--socket", cluster.directory / "writer.sock")
    writer = stack.enter_context(start_agent(cluster.config_path, *options, timeout="10m"))
    for parent, child in itertools.pairwise(FOLDERS):
        writer.post("/v1/set-parent", document=child, parent=parent)
    move = {"action": "set_parent", "parent": FOLDERS[-1]}
    writer.post("/v1/writes", writes=[build_write(it, move) for it in DOCUMENTS])
    agent = stack.enter_context(start_agent(cluster.config_path, timeout="10m"))
    # This uses up the restore class, and gives the agent the ancestors' hints.
    assert send_request(stack, agent, "/v1/checks", body).getresponse().read()
    batch_bytes = agent.fetch_samples()[RESPONSE_BYTES_METRIC]
    for _ in range(12):
        send_request(stack, agent, "/v1/checks", body)
    # The batches then have recorded the folders' sizes, and have more to read.
    wait_until(lambda: agent.fetch_samples()[RESPONSE_BYTES_METRIC] > 1.5 * batch_bytes, 300)
    agent.process.send_signal(signal.SIGSTOP)
    try:
        grants = [build_grant(group) for group in GROUPS]
        writer.post("/v1/writes", writes=[build_write(it, *grants) for it in FOLDERS])
    finally:
        agent.process.send_signal(signal.SIGCONT)
    return agent


@known_issue
def test_folders_that_gain_groups_during_batches_take_bounded_memory():
    # The peak depends on the reads that are pending at the grants, so one attempt may miss it.
    for _ in range(5):
        with contextlib.ExitStack() as stack:
            agent = add_groups_during_batches(stack)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                is_bounded = get_peak_memory_bytes(agent) < CHECK_MEMORY_BYTES_MAX
                expect_result(is_bounded, right=True, known=False)
                time.sleep(0.05)
