"""Members of an active new cell that missed a seal which their source has lost."""

import time

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result, known_issue
from test_diverged_source import get_replica_status
from test_move_recoveries import begin_copy, hand_over_shards, recover_source, wait_for_state
from test_recoveries import SECOND_CELL, stop_current_nodes

CURRENT_IDS, LAGGING_IDS = [6, 7, 8], [9, 10]


def wait_for_copied_seals(operator, timeout_seconds=60):
    """Return after at most `timeout_seconds`, because a correct member copies no second seal."""
    client, deadline = operator.create_client(), time.monotonic() + timeout_seconds
    source_epoch = get_replica_status(client, 0, 1).epoch
    for node_id in LAGGING_IDS:
        while time.monotonic() < deadline:
            if get_replica_status(client, 1, node_id).epoch > source_epoch:
                break
            time.sleep(0.05)


def copy_second_seal(operator):
    """Return a document on which the new cell has revoked `user:bob` during the handover."""
    document = operator.find_document(1)
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    stop_current_nodes(operator, [1, 2], document)
    begin_copy(operator)
    operator.start_nodes(SECOND_CELL)
    wait_for_state(operator, SECOND_CELL, "catching_up")
    # These disks equal those of nodes that stop just before the handover.
    operator.stop_nodes(LAGGING_IDS)
    operator.copy_disks("copied", LAGGING_IDS)
    hand_over_shards(operator)
    operator.install_disks("copied", LAGGING_IDS)
    operator.create_client().run_client("revoke", document, "user:bob")
    operator.stop_nodes([3, 4, 5])
    recover_source(operator)

    operator.stop_nodes(CURRENT_IDS)
    operator.start_nodes(LAGGING_IDS)
    wait_for_copied_seals(operator)
    operator.start_nodes(CURRENT_IDS)
    return document


@known_issue
def test_move_ends_if_lagging_new_members_return_after_the_source_has_sealed_again():
    with start_operator() as operator:
        copy_second_seal(operator)
        arguments = ("cluster", "add-cell", "--cells", 2, "--timeout", "20s")
        result = operator.run_command(*arguments, exit_codes=ANY_EXIT_CODE)
        expect_result(result.get("error"), right=None, known="unavailable")
