"""Known issues of the runbook's recoveries. Each begins with three or more bad disks of a cell."""

import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, Operator, start_operator
from known_issue import expect_result, known_issue
from local_cluster import Cluster
from test_recoveries import stop_current_nodes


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


@known_issue
def test_source_that_is_recovered_from_an_old_directory_does_not_serve_a_moved_shard() -> None:
    with start_operator() as operator:
        document, old_client = operator.find_document(1), operator.create_client()
        paths = [operator.get_node_path(it, "manifest") for it in FIRST_CELL]
        first_manifest = paths[0].read_bytes()
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], document)
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("revoke", document, "user:bob")
        operator.stop_nodes(operator.list_members(1))
        operator.lose_disks([3, 4, 5])
        for path in [*paths, operator.directory / "manifest"]:
            path.write_bytes(first_manifest)
        operator.recover_cell(0)
        result = old_client.run_client("check", document, "user:bob", exit_codes=ANY_EXIT_CODE)
        expect_result(result.get("decision") == "allowed", right=False, known=True)
