"""Vouchers for three nodes of a cell whose other two hosts are lost."""

from cluster_operator import start_operator
from test_move_recoveries import accept_data_loss, wait_for_state
from test_recoveries import SECOND_CELL, assert_deleted_and_denied, stop_current_nodes

RESTORED_NODE, CURRENT_NODES = 8, [9, 10]
RUNNING_NODES = [RESTORED_NODE, *CURRENT_NODES]


def recover_after_deletion(operator):
    """Return a document of the recovered cell, and a deleted account that has a grant on it."""
    document, account = operator.find_document(1), operator.find_account(0)
    operator.cluster.run_client("grant", document, account, "editor")
    stop_current_nodes(operator, [RESTORED_NODE], document)
    operator.copy_disks("old", [RESTORED_NODE])
    operator.run_command("cluster", "up")
    stop_current_nodes(operator, CURRENT_NODES, document)
    operator.cluster.run_client("delete-account", account)
    operator.power_off_hosts(SECOND_CELL)
    operator.install_disks("old", [RESTORED_NODE])
    operator.start_nodes(RUNNING_NODES)
    accept_data_loss(operator, RUNNING_NODES)
    wait_for_state(operator, RUNNING_NODES, "active")
    return document, account


def test_deleted_account_stays_denied_after_a_voucher_for_a_restored_disk():
    with start_operator(node_count=10) as operator:
        assert_deleted_and_denied(operator, *recover_after_deletion(operator))
