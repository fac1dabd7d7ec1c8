"""A duration counts from the right time while the writer's clock or two nodes' clocks are wrong."""

import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from cluster_operator import start_operator
from local_agent import build_grant, build_write, start_agent
from local_cluster import PROGRAM, REPOSITORY, wait_until

DAY_MS = 86_400_000
DURATION = timedelta(hours=1)
GRANT_ARGUMENTS = ("grant", "plan", "user:ann", "viewer", "--expires", "1h", "--timeout", "60s")
WRONG_NODE_IDS = [1, 2]


class ShiftedClock:
    """The wall clock of each process that has `environment`."""

    def __init__(self, directory):
        library_path, self._offset_path = directory / "clock_shim.so", directory / "clock-offsets"
        source_path = REPOSITORY / "crates/fault-test/src/injection/clock_shim.c"
        options = ("-shared", "-fPIC", "-ldl")
        subprocess.run(["cc", source_path, *options, "-o", library_path], check=True)
        self._offset_path.write_bytes(bytes(16))
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "FAULT_TEST_CLOCK_FILE": str(self._offset_path),
        }

    def set_offset(self, offset_ms):
        with self._offset_path.open("r+b") as file:
            file.write(struct.pack("q", offset_ms))


@pytest.fixture
def clock(tmp_path):
    return ShiftedClock(tmp_path)


@pytest.fixture
def operator():
    with start_operator(shard_count=1) as operator:
        yield operator


def restart_with_wrong_clocks(operator, clock, offset_ms):
    clock.set_offset(offset_ms)
    operator.stop_nodes(WRONG_NODE_IDS)
    operator.start_nodes(WRONG_NODE_IDS, **clock.environment)
    operator.run_command("cluster", "up")
    for node_id in WRONG_NODE_IDS:
        wait_until(lambda it=node_id: (operator.get_node(it)["clock"] or {}).get("is_skewed"))


def run_grant(config_path, *options, **environment):
    command = [PROGRAM, *GRANT_ARGUMENTS, "--config", config_path, *options]
    subprocess.run(command, env=os.environ | environment, check=True, timeout=300)


def assert_right_expiry(operator, started_at):
    (entry,) = operator.cluster.run_client("acl", "plan")["entries"]
    counted_from = datetime.fromisoformat(entry["expires_at"]) - DURATION
    # The cell's time is as old as the leader's samples of its peers' clocks.
    assert started_at - timedelta(minutes=10) <= counted_from <= datetime.now(UTC), entry


def test_fast_writer_and_two_fast_signers_do_not_prolong_a_grant(operator, clock):
    restart_with_wrong_clocks(operator, clock, DAY_MS)
    operator.stop_nodes([4, 5])
    started_at = datetime.now(UTC)
    run_grant(operator.cluster.config_path, **clock.environment)
    assert_right_expiry(operator, started_at)


def test_two_slow_nodes_do_not_shorten_a_grant(operator, clock):
    restart_with_wrong_clocks(operator, clock, -DAY_MS)
    for node_id in WRONG_NODE_IDS:
        started_at = datetime.now(UTC)
        run_grant(operator.cluster.config_path, "--node", str(node_id))
        assert_right_expiry(operator, started_at)


def test_two_slow_nodes_do_not_shorten_the_grants_of_a_batch(operator, clock):
    restart_with_wrong_clocks(operator, clock, -DAY_MS)
    operator.stop_nodes([5])
    documents = ["plan", "notes", "budget"]
    writes = [build_write(it, build_grant("user:ann") | {"expires_at": "1h"}) for it in documents]
    started_at = datetime.now(UTC)
    with start_agent(operator.cluster.config_path) as agent:
        agent.post("/v1/writes", writes=writes)
        rejected = [it for it in agent.post("/v1/changes", all=True) if "rejection" in it]
    assert_right_expiry(operator, started_at)
    assert [it["document"] for it in rejected] == ["clock-probe-1"]


def test_corrected_clocks_take_effect_at_once(operator, clock):
    node_ids = [1, 2, 3, 4, 5]
    operator.stop_nodes(node_ids)
    operator.start_nodes(node_ids, **clock.environment)
    operator.run_command("cluster", "up")
    run_grant(operator.cluster.config_path)
    with start_agent(operator.cluster.config_path) as agent:
        for _ in range(3):
            clock.set_offset(DAY_MS)
            # The nodes read each other's clocks every 50 ms.
            time.sleep(1)
            assert agent.get_decision("plan", "user:ann") == "denied"
            clock.set_offset(0)
            assert agent.get_decision("plan", "user:ann") == "allowed"


def test_clock_that_is_set_back_after_parsing_does_not_prolong_a_grant(operator, clock):
    # The command reads its configuration after its arguments.
    fifo_path = operator.cluster.config_path.with_name("fifo.toml")
    os.mkfifo(fifo_path)
    clock.set_offset(DAY_MS)

    def set_clock_back():
        with fifo_path.open("w") as fifo:
            clock.set_offset(0)
            fifo.write(operator.cluster.config_path.read_text())

    started_at = datetime.now(UTC)
    with ThreadPoolExecutor() as executor:
        executor.submit(set_clock_back)
        try:
            run_grant(fifo_path, **clock.environment)
        finally:
            # Unblocks the thread if the command has not opened the FIFO.
            reader = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)
    os.close(reader)
    assert_right_expiry(operator, started_at)
