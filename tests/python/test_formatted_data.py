"""The `data/` that `cluster init` or `cluster restore` has formatted is valid for one start."""

import contextlib
import shutil

import pytest

from cluster_operator import FIRST_CELL, Operator
from local_cluster import initialize_cluster
from test_move_recoveries import assert_unavailable, wait_for_state
from test_recoveries import reboot_on_disks


@contextlib.contextmanager
def initialize_operator(directory):
    with initialize_cluster(directory, node_count=5, shard_count=1) as cluster:
        yield Operator(cluster, shard_count=1)


@pytest.mark.parametrize("is_restored", [False, True])
def test_formatted_data_that_is_copied_again_certifies_nothing(tmp_path, is_restored):
    with initialize_operator(tmp_path / "cluster") as operator:
        node_ids = list(FIRST_CELL)
        if is_restored:
            operator.run_command("cluster", "up")
            operator.cluster.run_client("grant", "plan", "user:bob", "editor")
            operator.make_backup()
            operator.run_command("cluster", "down")
            for path in operator.directory.glob("nodes/*/data"):
                shutil.rmtree(path)
            operator.run_command("cluster", "restore", "--from", operator.backup_directory, "--yes")
            node_ids = [node["id"] for node in operator.cluster.list_nodes()]
        operator.copy_disks("formatted", node_ids)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("revoke", "plan", "user:bob")
        operator.cluster.run_client("grant", "plan", "user:carol", "editor")
        operator.stop_nodes(node_ids)
        operator.copy_disks("current", node_ids)

        reboot_on_disks(operator, "formatted", node_ids)
        assert_unavailable(operator.create_client(), "plan", "user:bob")
        wait_for_state(operator, node_ids, "waiting")

        # Two such disks catch up.
        reboot_on_disks(operator, "current", node_ids[2:])
        operator.run_command("cluster", "up")
        assert operator.get_decision("plan", "user:bob") == "denied"
        assert operator.get_decision("plan", "user:carol") == "allowed"


def test_host_directory_reveals_formatted_data_on_a_new_volume(tmp_path):
    with initialize_operator(tmp_path / "cluster") as operator:
        operator.copy_disks("formatted", FIRST_CELL)
        operator.start_nodes(FIRST_CELL, FRESHLEDGER_HOST_DIRECTORY=str(tmp_path))
        wait_for_state(operator, FIRST_CELL, "active")
        operator.install_disks("formatted")
        for node_id in FIRST_CELL:
            operator.get_node_path(node_id, f"node-{node_id}.started").unlink()
        operator.start_nodes(FIRST_CELL, FRESHLEDGER_HOST_DIRECTORY=str(tmp_path))
        assert_unavailable(operator.create_client(), "plan", "user:bob")


def test_nodes_that_were_started_before_their_formatted_data_arrived_found_the_cluster(tmp_path):
    with initialize_operator(tmp_path / "cluster") as operator:
        for node_id in FIRST_CELL:
            path = operator.get_node_path(node_id, "data")
            path.rename(path.with_name("formatted"))
        operator.start_nodes(FIRST_CELL)
        wait_for_state(operator, FIRST_CELL, "waiting")
        reboot_on_disks(operator, "formatted")
        operator.run_command("cluster", "up")
        assert operator.get_decision("plan", "user:bob") == "denied"
