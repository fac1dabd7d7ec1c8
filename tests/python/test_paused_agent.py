"""The nodes' clocks enforce `deadline_ms` for an agent whose own clocks stood still."""

import contextlib
import struct
import time

import pytest

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import Agent
from local_cluster import PROGRAM, start_process, wait_until
from test_agent_late_writes import (
    encode_request,
    get_time_ms,
    open_accepted_socket,
    pause_agent,
    read_statuses,
)
from test_relative_expiries import DAY_MS, ShiftedClock, restart_with_wrong_clocks

ACCESSES = [{"document": f"plan-{index}", "principal": "user:ann"} for index in range(3)]
TIMEOUT_MS = 2_000


@pytest.fixture
def operator():
    with start_operator(shard_count=1) as operator:
        yield operator


@contextlib.contextmanager
def start_shifted_agent(operator, clock):
    variables = [f"{name}={value}" for name, value in clock.environment.items()]
    options = ("--config", operator.cluster.config_path, "--json", "--timeout", "60s", "--node", 1)
    with start_process("env", *variables, PROGRAM, "agent", *options) as process:
        yield Agent(process)


def grant_accesses(agent):
    for access in ACCESSES:
        agent.post("/v1/grant", **access, role="viewer", deadline_ms=get_time_ms() + 600_000)
        assert agent.get_decision(**access) == "allowed"


def assert_late_grants_are_refused(operator, directory):
    """Pause an agent like a virtual machine, while a proxy's callers give up and revoke."""
    directory.mkdir()
    clock = ShiftedClock(directory)
    with start_shifted_agent(operator, clock) as agent, open_accepted_socket(agent, False) as proxy:
        grant_accesses(agent)
        with pause_agent(agent):
            paused_at = time.monotonic()
            deadline_ms = get_time_ms() + TIMEOUT_MS
            for access in ACCESSES:
                # The check gives the agent a base from after the pause.
                grant = access | {"role": "owner", "deadline_ms": deadline_ms}
                proxy.sendall(encode_request(agent, "/v1/check", **access))
                proxy.sendall(encode_request(agent, "/v1/grant", **grant))
            wait_until(lambda: get_time_ms() > deadline_ms)
            for access in ACCESSES:
                operator.cluster.run_client("revoke", *access.values())
            pause_ms = int((time.monotonic() - paused_at) * 1000)
            with (directory / "clock-offsets").open("r+b") as file:
                file.write(struct.pack("qq", -pause_ms, -pause_ms))
        statuses = read_statuses(proxy, 2 * len(ACCESSES))
        assert set(statuses[1::2]) <= {408, 503}
        assert {agent.get_decision(**access) for access in ACCESSES} == {"denied"}
        grant_accesses(agent)


def test_grant_does_not_undo_a_revocation_after_both_clocks_stood_still(operator, tmp_path):
    assert_late_grants_are_refused(operator, tmp_path / "agent")


@pytest.mark.parametrize("offset_ms", [-DAY_MS, DAY_MS])
def test_one_wrong_clock_beside_a_lost_zone_neither_stops_nor_prolongs_grants(
    operator, tmp_path, offset_ms
):
    clock = ShiftedClock(tmp_path)
    clock.set_offset(offset_ms)
    operator.stop_nodes([1])
    operator.start_nodes([1], **clock.environment)
    operator.run_command("cluster", "up")
    operator.stop_nodes([4, 5])
    assert_late_grants_are_refused(operator, tmp_path / "agent")


def test_two_fast_signers_stop_no_grant(operator, tmp_path):
    restart_with_wrong_clocks(operator, ShiftedClock(tmp_path), DAY_MS)
    assert_late_grants_are_refused(operator, tmp_path / "agent")


def send_late_grant_beside_two_slow_signers(operator, directory, stopped_node_ids):
    """Return the decision after a slow agent got a grant whose deadline precedes a revocation."""
    clock, access = ShiftedClock(directory), ACCESSES[0]
    restart_with_wrong_clocks(operator, clock, -DAY_MS)
    operator.stop_nodes(stopped_node_ids)
    # A leader's last readings of the stopped nodes' clocks must precede the deadline.
    deadline_ms = get_time_ms() + (TIMEOUT_MS if stopped_node_ids else -3_600_000)
    wait_until(lambda: get_time_ms() > deadline_ms + TIMEOUT_MS)
    operator.cluster.run_client("revoke", *access.values())
    with start_shifted_agent(operator, clock) as agent, open_accepted_socket(agent, False) as proxy:
        assert agent.get_decision(**access) == "denied"
        grant = access | {"role": "owner", "deadline_ms": deadline_ms}
        proxy.sendall(encode_request(agent, "/v1/grant", **grant))
        read_statuses(proxy, 1)
        return agent.get_decision(**access)


def test_two_slow_signers_and_a_slow_agent_do_not_prolong_a_grant(operator, tmp_path):
    assert send_late_grant_beside_two_slow_signers(operator, tmp_path, []) == "denied"


@known_issue
def test_two_slow_signers_beside_a_lost_zone_do_not_prolong_a_grant(operator, tmp_path):
    decision = send_late_grant_beside_two_slow_signers(operator, tmp_path, [4, 5])
    expect_result(decision, right="denied", known="allowed")
