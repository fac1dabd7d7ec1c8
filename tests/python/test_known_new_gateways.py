"""A known issue of agents that were started before `cluster add-gateway`."""

import contextlib
import time
from pathlib import Path

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import start_agent

AGENT_COUNT, GATEWAY_COUNT, ATTEMPT_COUNT, DURATION_SECONDS = 6, 5, 8, 5
TCP_ESTABLISHED = "01"


def list_remote_ports(process_id):
    """Return the remote port of each established TCP connection of the process."""
    targets = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    rows = [it for it in rows if it[3] == TCP_ESTABLISHED and f"socket:[{it[9]}]" in targets]
    return [int(it[2].partition(":")[2], 16) for it in rows]


def count_retries(agent):
    samples = agent.fetch_samples()
    return samples["node_retries_total"] + samples["node_hedges_total"]


def count_moved_agents(operator, agents):
    """Add gateways, and count the `agents` that connect to one without a failed request."""

    def send_listings():
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            for agent in agents:
                agent.post("/v1/list-documents", principal="user:ann", limit=5)
            time.sleep(0.1)

    # An agent opens its spare connection 1 s after its first one.
    send_listings()
    retry_counts = [count_retries(it) for it in agents]
    gateways = [operator.run_command("cluster", "add-gateway") for _ in range(GATEWAY_COUNT)]
    ports = {int(it["address"].rpartition(":")[2]) for it in gateways}
    send_listings()
    moved = [it for it in agents if ports.intersection(list_remote_ports(it.process.pid))]
    return sum(count_retries(it) == retry_counts[agents.index(it)] for it in moved)


@known_issue
def test_running_agents_use_new_gateways():
    # Any new connection reveals the gateways, so a stall of the host can make one attempt pass.
    for _ in range(ATTEMPT_COUNT):
        with start_operator(shard_count=1) as operator, contextlib.ExitStack() as stack:
            paths = [operator.create_client().config_path for _ in range(AGENT_COUNT)]
            agents = [stack.enter_context(start_agent(it)) for it in paths]
            moved_count = count_moved_agents(operator, agents)
            expect_result(moved_count >= AGENT_COUNT / 3, right=True, known=False)
