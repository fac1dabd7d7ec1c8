"""Known issues of a cell that resumes without some of its acknowledged writes."""

import shutil

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import Cluster
from test_paused_filter_writes import finish_deletion, mark_account
from test_recoveries import (
    SECOND_CELL,
    reboot_on_disks,
    roll_back_revocations,
    start_two_cells_without_filter,
    stop_current_nodes,
    wait_until_fenced,
)


def expect_denied_account(operator, document, account):
    with start_agent(operator.create_client().config_path) as agent:
        assert agent.post("/v1/account-status", principal=account)["status"] == "deleted"
        # A client relies on the filter only after some answers.
        for _ in range(20):
            decision = agent.get_decision(document, account)
            expect_result(decision, right="denied", known="allowed")


@known_issue
def test_deletion_whose_own_mark_is_delayed_across_a_recovery_and_an_activation_is_denied():
    """A client of release 0.2.0 sends its marks to all shards at once."""
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [9, 10], document)
        mark_account(operator, account, [1])
        operator.recover_from_lost_disks([9, 10], [6, 7, 8])
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        mark_account(operator, account, [0])
        finish_deletion(operator, account, 0)
        expect_denied_account(operator, document, account)


@known_issue
def test_deletion_that_an_activation_missed_during_a_rollback_is_denied_afterward(tmp_path):
    with start_two_cells_without_filter(tmp_path / "cluster") as operator:
        document, account = operator.find_document(0), operator.find_account(1)
        operator.cluster.run_client("grant", document, account, "editor")
        operator.cluster.run_client("grant", operator.find_document(1), account, "editor")
        operator.stop_nodes(SECOND_CELL)
        operator.copy_disks("old", SECOND_CELL)
        operator.start_nodes(SECOND_CELL)
        operator.cluster.run_client("delete-account", account)
        operator.stop_nodes(SECOND_CELL)
        operator.copy_disks("current", SECOND_CELL)
        reboot_on_disks(operator, "old", SECOND_CELL)
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        operator.cluster.run_client("account-status", account, exit_codes=(4,))
        wait_until_fenced(operator, [1], SECOND_CELL)
        reboot_on_disks(operator, "current", SECOND_CELL)
        expect_denied_account(operator, document, account)


@known_issue
def test_deleted_account_stays_denied_on_current_disks_that_return_before_any_fence():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.create_client().run_client("delete-account", account)
        reboot_on_disks(operator, "current", SECOND_CELL)
        operator.run_command("cluster", "up")
        expect_denied_account(operator, document, account)


@known_issue
def test_deleted_account_stays_denied_on_current_disks_without_a_fence_record():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.create_client().run_client("delete-account", account)
        operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [1], SECOND_CELL)
        operator.stop_nodes(SECOND_CELL)
        for path in operator.directory.glob("nodes/*/*.fences"):
            path.unlink()
        reboot_on_disks(operator, "current", SECOND_CELL)
        operator.run_command("cluster", "up")
        expect_denied_account(operator, document, account)


@known_issue
def test_intermediate_snapshot_with_the_reported_head_does_not_pass_as_current():
    with start_operator(shard_count=1) as operator:
        witness = operator.create_client()
        for document in ("plan", "notes"):
            operator.cluster.run_client("grant", document, "user:bob", "editor")
        operator.save_disks("old")
        witness.run_client("revoke", "plan", "user:bob")
        operator.save_disks("intermediate")
        operator.cluster.run_client("revoke", "notes", "user:bob")
        reboot_on_disks(operator, "old")
        witness.run_client("check", "plan", "user:bob", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        reboot_on_disks(operator, "intermediate")
        decision = operator.get_decision("notes", "user:bob")
        expect_result(decision, right="unavailable", known="allowed")


@known_issue
def test_recovered_cell_refuses_a_credential_that_another_cell_holds_as_revoked():
    with start_operator(node_count=10) as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        operator.run_command("credential", "issue", "leaked", "--role", "writer")
        source = operator.directory / "clients/leaked"
        client = Cluster(shutil.copytree(source, operator.directory.with_name("leaked")))
        stop_current_nodes(operator, [6, 7], documents[1])
        operator.run_command("credential", "revoke", "leaked")
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        results = [
            client.run_client("grant", it, "anyone", "owner", exit_codes=ANY_EXIT_CODE)
            for it in documents
        ]
        assert "revoked" in results[0]["message"], results
        expect_result(results[1].get("changed", False), right=False, known=True)
