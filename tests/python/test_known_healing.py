"""Known issues that stop a cell's healing, or that make it lower the cell's tolerance."""

import os
import subprocess
import time

from cluster_operator import ANY_EXIT_CODE, start_operator
from healing_steps import (
    WriteBlocker,
    add_spare,
    append_settings,
    get_cell,
    get_healing,
    kill_and_wait_for_replacement,
    kill_nodes_together,
    poll_condition,
    restart_node,
    wait_for_ready_spare,
)
from known_issue import expect_result, known_issue
from local_cluster import PROGRAM, wait_until


def leave_decision_unsigned(operator, directory):
    """Kill voters 3 and 4 while they log the decision to replace voter 5, which then returns.

    Return the spare that the decision names.
    """
    blockers = {it: WriteBlocker(directory / str(it)) for it in (1, 2, 3, 4)}
    for node_id, blocker in blockers.items():
        restart_node(operator, node_id, **blocker.environment)
    spare = add_spare(operator, "--cell", 0, "--zone", "c")
    wait_for_ready_spare(operator, blockers)
    # After the enrollment, only a decision writes this address to the WAL.
    address = operator.get_node(spare)["address"]
    operator.kill_nodes([5])
    for blocker in blockers.values():
        blocker.block_writes("/wal/", address)
    for blocker in blockers.values():
        wait_until(blocker.is_blocked)
    kill_nodes_together(operator, [3, 4])
    for node_id in (1, 2):
        blockers[node_id].unblock_writes()
    # The remaining voters would sign the decision while they take 3 and 4 for active.
    wait_until(
        lambda: all(get_healing(operator, it).get("tolerated_failure_count") == 0 for it in (1, 2))
    )
    time.sleep(2)
    operator.start_nodes([5])
    wait_until(lambda: get_cell(operator)["active_replica_count"] >= 3)
    operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
    return spare


@known_issue
def test_unsigned_decision_blocks_no_later_replacement(tmp_path):
    with start_operator(shard_count=1) as operator:
        leave_decision_unsigned(operator, tmp_path)
        is_replaced = poll_condition(lambda: not {3, 4} <= set(operator.list_members(0)))
        expect_result(is_replaced, right=True, known=False)


@known_issue
def test_spare_that_is_removed_after_its_decision_gets_no_seat(tmp_path):
    with start_operator(shard_count=1) as operator:
        spare = leave_decision_unsigned(operator, tmp_path)
        options = ("--node", spare, "--timeout", "10s")
        operator.run_command("cluster", "remove-spare", *options, exit_codes=ANY_EXIT_CODE)
        operator.start_nodes([3])
        is_retired = poll_condition(lambda: 5 not in operator.list_members(0), 60)
        expect_result(is_retired, right=False, known=True)


@known_issue
def test_killed_confirmation_does_not_stop_another_cells_healing(tmp_path):
    blocker = WriteBlocker(tmp_path)
    with start_operator(node_count=10) as operator:
        add_spare(operator, "--cell", 1, "--zone", "c")
        operator.recover_cell(0)
        # The next manifest begins like the current one, and goes to a temporary file first.
        prefix = (operator.directory / "manifest").read_text()[:32]
        blocker.block_writes("/cluster/.tmp", prefix)
        command = [
            PROGRAM,
            "cluster",
            "recover",
            "--dir",
            operator.directory,
            "--confirm",
            "--timeout",
            "120s",
        ]
        with subprocess.Popen(command, env=os.environ | blocker.environment) as process:
            try:
                wait_until(blocker.is_blocked)
            finally:
                process.kill()
        wait_until(lambda: get_cell(operator, 1)["is_held"])
        operator.kill_nodes([10])
        is_replaced = poll_condition(lambda: 10 not in operator.list_members(1))
        expect_result(is_replaced, right=True, known=False)


@known_issue
def test_voter_whose_data_volume_hangs_beside_a_working_wal_is_replaced(tmp_path):
    blocker = WriteBlocker(tmp_path)
    with start_operator(shard_count=1) as operator:
        append_settings(operator, 5, "[storage]\ncheckpoint_interval_seconds = 1")
        restart_node(operator, 5, **blocker.environment)
        add_spare(operator, "--cell", 0, "--zone", "c")
        blocker.block_writes("/data/shards/")
        try:
            operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
            wait_until(blocker.is_blocked)
            is_replaced = poll_condition(lambda: 5 not in operator.list_members(0))
        finally:
            blocker.unblock_writes()
        expect_result(is_replaced, right=True, known=False)


@known_issue
def test_cell_claims_an_empty_spare_in_the_zone_of_its_failed_voter():
    with start_operator(shard_count=1) as operator:
        spares = {zone: add_spare(operator, "--zone", zone) for zone in "abc"}
        # Voter 5 is the only one in zone c.
        kill_and_wait_for_replacement(operator, 5)
        is_claimed = poll_condition(lambda: operator.get_node(spares["c"])["cell"] == 0, 15)
        expect_result(is_claimed, right=True, known=False)


@known_issue
def test_spare_without_disk_space_does_not_block_the_claim_of_another():
    with start_operator(shard_count=1) as operator:
        full_spare = add_spare(operator, "--zone", "c")
        append_settings(operator, full_spare, "[storage]\ndisk_reserve_mib = 4000000000")
        restart_node(operator, full_spare)
        operator.kill_nodes([5])
        wait_until(operator.get_node_path(full_spare, "claim").exists)
        add_spare(operator, "--zone", "c")
        is_replaced = poll_condition(lambda: 5 not in operator.list_members(0))
        expect_result(is_replaced, right=True, known=False)
