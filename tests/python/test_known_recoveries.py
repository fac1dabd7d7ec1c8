"""Known issues of the runbook's recoveries. Each begins with three or more bad disks of a cell."""

import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, Operator, start_operator
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import Cluster, wait_until


def roll_back_revocations(operator, documents):
    """Leave the first cell on disks that lack a revocation on each of `documents`."""
    for document in documents:
        operator.cluster.run_client("grant", document, "anyone", "editor")
    operator.save_disks("old")
    for document in documents:
        operator.cluster.run_client("revoke", document, "anyone")
    operator.make_backup()
    operator.save_disks("current")
    operator.install_disks("old")
    operator.run_command("cluster", "up")


def fence_shard(operator, document):
    operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
    wait_until(operator.list_fenced_shards)


def stop_current_nodes(operator, node_ids, document):
    """Stop the nodes once each has applied the earlier writes to the shard of `document`."""
    for node_id in node_ids:
        operator.cluster.run_client("document-status", document, "--node", node_id)
    operator.stop_nodes(node_ids)


@known_issue
def test_deleted_account_stays_denied_after_another_cell_accepts_a_loss():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [6, 7], document)
        operator.cluster.run_client("delete-account", account)
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        with start_agent(operator.create_client().config_path) as agent:
            assert agent.post("/v1/account-status", principal=account)["status"] == "deleted"
            decisions = [agent.get_decision(document, account) for _ in range(5)]
        expect_result("allowed" in decisions, right=False, known=True)


@known_issue
def test_cursor_of_a_discarded_history_does_not_fence_the_recovered_cell():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        cursor_path, client = operator.directory / "cursor.json", operator.create_client()
        client.run_client("grant", "notes", "user:carol", "viewer")
        client.run_client("heads", "--save", cursor_path)
        fence_shard(operator, "plan")
        operator.install_disks("current")
        operator.run_command("cluster", "up")
        assert operator.get_decision("plan", "user:bob") == "denied"
        operator.create_client().run_client("changes", "--since", cursor_path, exit_codes=(4,))
        expect_result(operator.list_fenced_shards(), right=[], known=[0])


@known_issue
def test_proven_rollback_stops_every_shard_on_those_disks():
    with start_operator() as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        roll_back_revocations(operator, documents)
        fence_shard(operator, documents[0])
        decision = operator.get_decision(documents[1], "anyone")
        expect_result(decision, right="unavailable", known="allowed")


@known_issue
def test_recovered_source_does_not_serve_a_moved_shard():
    with start_operator() as operator:
        document, old_client = operator.find_document(1), operator.create_client()
        first_manifest = operator.get_node_path(3, "manifest").read_bytes()
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], document)
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("revoke", document, "user:bob")
        operator.stop_nodes([3, 4, 5])
        for node_id in (3, 4, 5):
            operator.get_node_path(node_id, "manifest").write_bytes(first_manifest)
        operator.recover_from_lost_disks([1, 2], [3, 4, 5])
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
