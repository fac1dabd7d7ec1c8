"""Known issues of the runbook's recoveries. Each begins with three or more bad disks of a cell."""

import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, Operator, start_operator
from known_issue import expect_result, known_issue
from local_cluster import Cluster, wait_until
from test_recoveries import (
    SECOND_CELL,
    reboot_on_disks,
    roll_back_revocations,
    stop_current_nodes,
    wait_until_fenced,
)


@known_issue
def test_discarded_history_does_not_fence_current_disks_on_hosts_without_a_fence_record():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        client.run_client("grant", "notes", "user:carol", "viewer")
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        operator.stop_nodes(FIRST_CELL)
        for path in operator.directory.glob("nodes/*/*.fences"):
            path.unlink()
        reboot_on_disks(operator, "current")
        operator.run_command("cluster", "up")
        client.run_client("check", "plan", "anyone", exit_codes=(4,))
        expect_result(operator.list_fenced_shards(), right=[], known=[0])


@known_issue
def test_discarded_history_does_not_fence_current_disks_that_return_before_any_fence():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        client.run_client("grant", "notes", "user:carol", "viewer")
        reboot_on_disks(operator, "current")
        operator.run_command("cluster", "up")
        client.run_client("check", "plan", "anyone", exit_codes=(4,))
        expect_result(operator.list_fenced_shards(), right=[], known=[0])


@known_issue
def test_discarded_history_does_not_fence_current_disks_after_a_fence_of_release_0_2_0():
    """That release leaves a fence in the WAL and no record, so the upgrade records no head."""
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        client.run_client("grant", "notes", "user:carol", "viewer")
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        operator.stop_nodes(FIRST_CELL)
        for path in operator.directory.glob("nodes/*/*.fences"):
            path.unlink()
        operator.start_nodes(FIRST_CELL)
        wait_until(lambda: len(list(operator.directory.glob("nodes/*/*.fences"))) == 5)
        reboot_on_disks(operator, "current")
        operator.run_command("cluster", "up")
        client.run_client("check", "plan", "anyone", exit_codes=(4,))
        expect_result(operator.list_fenced_shards(), right=[], known=[0])


@known_issue
def test_source_that_is_recovered_while_the_new_cell_is_down_does_not_serve_a_moved_shard():
    with start_operator() as operator:
        document, old_client = operator.find_document(1), operator.create_client()
        first_manifest = operator.get_node_path(3, "manifest").read_bytes()
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], document)
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("revoke", document, "user:bob")
        operator.stop_nodes(SECOND_CELL)
        operator.power_off_hosts(FIRST_CELL)
        for node_id in FIRST_CELL:
            operator.get_node_path(node_id, "manifest").write_bytes(first_manifest)
        for node_id in (3, 4, 5):
            shutil.rmtree(operator.get_node_path(node_id, "data"))
        operator.start_nodes(FIRST_CELL)
        for node_id in (1, 2):
            operator.vouch_for_node(node_id)
        result = old_client.run_client("check", document, "user:bob", exit_codes=ANY_EXIT_CODE)
        expect_result(result.get("decision") == "allowed", right=False, known=True)


@known_issue
def test_three_restored_disks_are_noticed_after_a_reboot():
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.save_disks("old", [3, 4, 5])
        operator.stop_nodes([1, 2])
        operator.cluster.run_client("revoke", "plan", "user:bob")
        operator.install_disks("old", [3, 4, 5])
        operator.power_off_hosts([1, 2])
        operator.start_nodes(FIRST_CELL)
        decision = operator.get_decision("plan", "user:bob")
        expect_result(decision, right="unavailable", known="allowed")


@known_issue
def test_client_does_not_adopt_a_trial_restore():
    with start_operator(shard_count=1) as operator:
        client = operator.create_client()
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.make_backup()
        operator.cluster.run_client("revoke", "plan", "user:bob")
        operator.power_off_hosts(FIRST_CELL)
        copy = shutil.copytree(operator.directory, operator.directory.with_name("copy"))
        trial = Operator(Cluster(copy), shard_count=1)
        try:
            for path in copy.glob("nodes/*/data"):
                shutil.rmtree(path)
            trial.run_command("cluster", "restore", "--from", trial.backup_directory, "--yes")
            trial.run_command("cluster", "up")
            result = client.run_client("check", "plan", "user:bob", exit_codes=ANY_EXIT_CODE)
        finally:
            trial.run_command("cluster", "down")
        expect_result(result.get("decision") == "allowed", right=False, known=True)
