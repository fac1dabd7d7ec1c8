"""A shared archive keeps the segments of a history that a recovery has discarded."""

from cluster_operator import ANY_EXIT_CODE
from known_issue import expect_result, known_issue
from test_recoveries import stop_current_nodes
from test_recoveries_with_archive import (
    SEGMENT_LEAF_COUNT,
    append_leaves,
    operator,
    write_lost_history,
)

__all__ = ["operator"]


@known_issue
def test_audit_does_not_report_a_discarded_segment_as_altered(operator, tmp_path):
    document = operator.find_document(1)
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    stop_current_nodes(operator, [6, 7], document)
    write_lost_history(operator, tmp_path, operator.find_account(0))
    operator.lose_disks([8, 9, 10])
    operator.recover_cell(1, "--from-nodes", "6,7")
    client = operator.create_client()
    append_leaves(client, SEGMENT_LEAF_COUNT, "user:recovered")
    report = client.run_client("audit", "--archive", tmp_path, exit_codes=ANY_EXIT_CODE)
    expect_result([it["kind"] for it in report["findings"]], right=[], known=["altered"])
