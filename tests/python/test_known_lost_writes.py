"""Known issues of a cell that resumes without some of its acknowledged writes."""

import shutil

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result, known_issue
from local_cluster import Cluster
from test_recoveries import (
    reboot_on_disks,
    stop_current_nodes,
    wait_until_fenced,
)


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
