"""A source loses its seal with three disks after the new cell has activated, and seals again."""

import shutil
import time

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result
from test_diverged_source import get_replica_status
from test_move_recoveries import begin_copy, hand_over_shards, recover_source, wait_for_state
from test_recoveries import SECOND_CELL, stop_current_nodes

CURRENT_IDS, LAGGING_IDS = [6, 7, 8], [9, 10]


def wait_for_copied_seals(operator, node_ids, timeout_seconds=3):
    """Return after at most `timeout_seconds`, because a correct member copies no second seal."""
    client, deadline = operator.create_client(), time.monotonic() + timeout_seconds
    source_epoch = get_replica_status(client, 0, 1).epoch
    for node_id in node_ids:
        while time.monotonic() < deadline:
            if get_replica_status(client, 1, node_id).epoch > source_epoch:
                break
            time.sleep(0.05)


def save_lagging_disks(operator):
    """Save disks that equal those of nodes that stop just before the handover."""
    wait_for_state(operator, SECOND_CELL, "catching_up")
    operator.stop_nodes(LAGGING_IDS)
    operator.copy_disks("copied", LAGGING_IDS)


def seal_twice(operator, document):
    """Return the client that has revoked `user:bob` in the new cell, and stop nodes 6 to 8."""
    hand_over_shards(operator)
    operator.install_disks("copied", LAGGING_IDS)
    revoker = operator.create_client()
    revoker.run_client("revoke", document, "user:bob")
    operator.stop_nodes([3, 4, 5])
    recover_source(operator)
    operator.stop_nodes(CURRENT_IDS)
    operator.start_nodes(LAGGING_IDS)
    wait_for_copied_seals(operator, LAGGING_IDS)
    return revoker


def copy_shared_prefix(operator):
    """Return a document with a grant. Nodes 1 and 2 hold every entry that nodes 9 and 10 do."""
    document = operator.find_document(1)
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    begin_copy(operator)
    operator.start_nodes(SECOND_CELL)
    save_lagging_disks(operator)
    stop_current_nodes(operator, [1, 2], document)
    return document


def test_move_ends_if_lagging_new_members_return_after_the_source_has_sealed_again():
    with start_operator() as operator:
        seal_twice(operator, copy_shared_prefix(operator))
        operator.start_nodes(CURRENT_IDS)
        result = operator.run_command("cluster", "add-cell", "--cells", 2, exit_codes=ANY_EXIT_CODE)
        expect_result(result.get("error"), right=None, known="unavailable")


def test_two_lagging_members_and_an_emptied_one_do_not_fork_their_cell():
    with start_operator() as operator:
        document = copy_shared_prefix(operator)
        revoker = seal_twice(operator, document)
        operator.power_off_hosts([8])
        shutil.rmtree(operator.get_node_path(8, "data"))
        operator.start_nodes([8])
        wait_for_copied_seals(operator, [8])
        operator.start_nodes([6, 7])
        wait_for_state(operator, [8, 9, 10], "active")
        result = revoker.run_client("check", document, "user:bob", exit_codes=ANY_EXIT_CODE)
        assert result.get("decision") == "denied", result
        wait_for_state(operator, SECOND_CELL, "active")
        revoker.run_client("audit")
