"""Members that were down during a fence, and so have no record of it."""

import pytest

from cluster_operator import FIRST_CELL, start_operator
from local_cluster import wait_until
from test_later_reports import accepts_evidence
from test_recoveries import install_copies, roll_back_revocations, wait_until_fenced


def fence_without_first_zone(operator):
    """Fence nodes 3 to 5 after a rollback, and stop the cell."""
    roll_back_revocations(operator, ["plan"])
    operator.create_client().run_client("grant", "notes", "user:bob", "viewer")
    wait_until(lambda: all(map(accepts_evidence, operator.cluster.list_nodes())))
    operator.stop_nodes([1, 2])
    operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
    wait_until(lambda: len(list(operator.directory.glob("nodes/*/*.fenced"))) == 3)
    operator.power_off_hosts(FIRST_CELL)


@pytest.mark.parametrize("current_ids", [[1], [1, 2], [1, 2, 5]])
def test_current_disks_without_a_record_take_nothing_from_fenced_ones(
    current_ids: list[int],
) -> None:
    with start_operator(shard_count=1) as operator:
        fence_without_first_zone(operator)
        install_copies(operator, "current", current_ids)
        operator.recover_cell(0, "--from-nodes", ",".join(map(str, current_ids)))
        assert operator.list_fenced_shards() == []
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
