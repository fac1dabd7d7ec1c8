"""A known issue of formatted data directories."""

import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator
from known_issue import expect_result, known_issue
from test_formatted_data import initialize_operator
from test_recoveries import reboot_on_disks


@known_issue
def test_formatted_data_certifies_nothing_on_reinstalled_hosts(tmp_path):
    with initialize_operator(tmp_path / "cluster") as operator:
        operator.copy_disks("formatted", FIRST_CELL)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.stop_nodes(FIRST_CELL)
        for path in operator.directory.glob("nodes/*/*.started"):
            path.unlink()
        reboot_on_disks(operator, "formatted")
        client = operator.create_client()
        result = client.run_client("check", "plan", "user:bob", exit_codes=ANY_EXIT_CODE)
        expect_result(
            result.get("decision") or result["error"], right="unavailable", known="denied"
        )


@known_issue
def test_restored_data_undoes_no_revocation_on_reinstalled_hosts():
    with start_operator(shard_count=1) as operator:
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
        operator.stop_nodes(node_ids)
        for path in operator.directory.glob("nodes/*/*.started"):
            path.unlink()
        reboot_on_disks(operator, "formatted", node_ids)
        decision = operator.get_decision("plan", "user:bob")
        expect_result(decision, right="unavailable", known="allowed")
