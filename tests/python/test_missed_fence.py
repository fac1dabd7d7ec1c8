"""Members that were down during a fence, and so have no fence record."""

import pytest

from cluster_operator import FIRST_CELL, start_operator
from local_cluster import run_program, wait_until
from test_later_reports import accepts_evidence
from test_recoveries import reboot_on_disks, roll_back_revocations, wait_until_fenced


def fence_without_first_zone(operator):
    """Fence nodes 3 to 5 after a rollback, stop the cell, and return a client without heads."""
    roll_back_revocations(operator, ["plan"])
    operator.create_client().run_client("grant", "notes", "user:bob", "viewer")
    wait_until(lambda: all(map(accepts_evidence, operator.cluster.list_nodes())))
    operator.stop_nodes([1, 2])
    operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
    wait_until(lambda: len(list(operator.directory.glob("nodes/*/*.fences"))) == 3)
    operator.power_off_hosts(FIRST_CELL)
    return operator.create_client()


@pytest.mark.parametrize("late_ids", [[3], [3, 4]])
def test_current_disks_without_a_record_adopt_nothing_from_fenced_ones(late_ids):
    with start_operator(shard_count=1) as operator:
        client = fence_without_first_zone(operator)
        arguments = ("--config", client.config_path, "--timeout", "3s")
        # Node 1 hears the fenced disks before any node with a record.
        operator.start_nodes(late_ids)
        reboot_on_disks(operator, "current", [1])
        run_program("check", "plan", "anyone", *arguments, exit_codes=(3,))
        assert operator.get_node(1)["fenced_shards"] == []

        operator.power_off_hosts(late_ids)
        reboot_on_disks(operator, "current", [2, 3, 4, 5])
        operator.run_command("cluster", "up")
        assert operator.get_decision("plan", "anyone") == "denied"
        assert operator.get_decision("notes", "user:bob") == "denied"


def test_old_disks_without_a_record_adopt_the_fence():
    with start_operator(shard_count=1) as operator:
        fence_without_first_zone(operator)
        operator.start_nodes(FIRST_CELL)
        wait_until_fenced(operator, [0])


def test_old_disk_adopts_the_fence_while_another_member_is_down():
    with start_operator(shard_count=1) as operator:
        fence_without_first_zone(operator)
        operator.start_nodes([1, 3, 4, 5])
        wait_until_fenced(operator, [0], [1])
