"""Known issues in which a replacement and a tolerated fault together stop a cell."""

import itertools
import struct
from pathlib import Path

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator
from healing_steps import (
    WriteBlocker,
    add_spare,
    compile_library,
    get_cell,
    kill_and_wait_for_replacement,
    kill_nodes_together,
    poll_condition,
    restart_node,
    wait_for_ready_spare,
)
from known_issue import expect_result, known_issue
from local_cluster import pause_nodes, wait_until
from test_relative_expiries import ShiftedClock

# An election, or a stall of the host, can make an attempt miss its fault.
ATTEMPT_COUNT = 5
IMPORTED_ROW_COUNT = 3000
# Each step is shorter than a spare's lease. If a stall ends that lease, real time does the rest.
CLOCK_STEP_MS, CLOCK_OFFSET_MS_MAX = 400, 120_000


def is_write_saved(operator):
    arguments = ("revoke", "plan", "user:ann")
    result = operator.cluster.run_client(*arguments, exit_codes=ANY_EXIT_CODE, timeout="15s")
    return "error" not in result


def is_stopped_by_power_loss(directory):
    """Replace voter 2, and return whether a power loss at its key's deletion stops the cell."""
    directory.mkdir()
    with start_operator(shard_count=1) as operator:
        key_path, slow_path = operator.get_node_path(2, "signing.key"), directory / "is-slow"
        environment = {
            "LD_PRELOAD": compile_library("slow_wal", directory),
            "SLOW_WAL_FILE": str(slow_path),
            "POWERED_FILE": str(key_path),
        }
        spare = add_spare(operator, "--cell", 0, "--zone", "a")
        for node_id in (1, 3, 4, 5):
            restart_node(operator, node_id, **environment)
        slow_path.touch()
        with pause_nodes([operator.get_node(2)]):
            log_path = operator.get_node_path(1, "node.log")
            is_replaced = poll_condition(lambda: "has replaced a member" in log_path.read_text())
            # The successor would otherwise store the activation with a snapshot.
            operator.kill_nodes([spare])
        if not (is_replaced and poll_condition(lambda: not key_path.exists())):
            slow_path.unlink()
            return False
        kill_nodes_together(operator, [*FIRST_CELL])
        operator.power_off_hosts([*FIRST_CELL, spare])
        operator.start_nodes([*FIRST_CELL, spare])
        return not is_write_saved(operator)


def is_stopped_by_hung_leader(directory):
    """Return whether a replacement stops the shard whose leader's data volume hangs."""
    directory.mkdir()
    blocker = WriteBlocker(directory)
    with start_operator(shard_count=1) as operator:
        for node_id in FIRST_CELL:
            restart_node(operator, node_id, **blocker.environment)
        add_spare(operator, "--cell", 0, "--zone", "c")
        # The shard's first member is its preferred leader.
        poll_condition(lambda: get_leader(operator) == 1)
        blocker.block_writes("/nodes/1/data/shards/")
        try:
            rows = (f"document-{index},user:ann,viewer\n" for index in range(IMPORTED_ROW_COUNT))
            (directory / "grants.csv").write_text("document,principal,role\n" + "".join(rows))
            operator.cluster.run_client("import", directory / "grants.csv")
            operator.kill_nodes([5])
            wait_until(lambda: 5 not in operator.list_members(0))
            return not is_write_saved(operator)
        finally:
            blocker.unblock_writes()


def get_leader(operator):
    return operator.run_command("cluster", "status", exit_codes=(0, 3))["shards"][0]["leader"]


@known_issue
def test_cell_serves_after_a_power_loss_at_the_deletion_of_a_retired_key(tmp_path):
    is_stopped = any(is_stopped_by_power_loss(tmp_path / str(it)) for it in range(ATTEMPT_COUNT))
    expect_result(is_stopped, right=False, known=True)


@known_issue
def test_replacement_does_not_stop_a_shard_whose_leader_has_a_hung_data_volume(tmp_path):
    is_stopped = any(is_stopped_by_hung_leader(tmp_path / str(it)) for it in range(ATTEMPT_COUNT))
    expect_result(is_stopped, right=False, known=True)


@known_issue
def test_cell_survives_a_zone_loss_while_it_restores_the_spread(tmp_path):
    clock, blocker = ShiftedClock(tmp_path), WriteBlocker(tmp_path)
    offset_path = Path(clock.environment["FAULT_TEST_CLOCK_FILE"])
    offsets_ms = itertools.count(0, CLOCK_STEP_MS)

    def advance_monotonic_clock():
        with offset_path.open("r+b") as file:
            file.write(struct.pack("qq", 0, min(next(offsets_ms), CLOCK_OFFSET_MS_MAX)))
        return blocker.is_blocked()

    with start_operator(shard_count=1) as operator:
        for node_id in (1, 2, 3):
            restart_node(operator, node_id, **blocker.environment)
        add_spare(operator, "--cell", 0, "--zone", "a")
        kill_and_wait_for_replacement(operator, 5)
        spare = add_spare(operator, "--cell", 0, "--zone", "c")
        restart_node(operator, spare, **clock.environment)
        wait_for_ready_spare(operator, (1, 2, 3))
        spare_node = operator.get_node(spare)
        blocker.block_writes("/wal/", spare_node["address"])
        # The decision follows once the spare has been ready for 60 s by its own clock.
        wait_until(advance_monotonic_clock, 300)
        with pause_nodes([spare_node]):
            blocker.unblock_writes()
            wait_until(lambda: len(get_cell(operator)["replacements"]) == 2)
            kill_nodes_together(operator, [3, 4])
        expect_result(is_write_saved(operator), right=True, known=False)
