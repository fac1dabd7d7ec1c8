"""Vouchers for three nodes of a cell whose other two hosts are lost."""

import pytest

from cluster_operator import start_operator
from test_move_recoveries import accept_data_loss, wait_for_state
from test_recoveries import (
    SECOND_CELL,
    assert_deleted_and_denied,
    assert_filter_can_be_completed,
    stop_current_nodes,
)

RESTORED_NODE, CURRENT_NODES = 8, [9, 10]
RUNNING_NODES = [RESTORED_NODE, *CURRENT_NODES]


@pytest.mark.parametrize("plainly_vouched_ids", [[], CURRENT_NODES])
def test_deleted_account_stays_denied_after_a_voucher_for_a_restored_disk(plainly_vouched_ids):
    with start_operator(node_count=10) as operator:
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
        for node_id in plainly_vouched_ids:
            operator.vouch_for_node(node_id)
        accept_data_loss(operator, [it for it in RUNNING_NODES if it not in plainly_vouched_ids])
        wait_for_state(operator, RUNNING_NODES, "active")
        assert_deleted_and_denied(operator, document, account)
        assert_filter_can_be_completed(operator, document, account)


def test_plain_vouchers_cause_no_reset():
    with start_operator(node_count=10) as operator:
        operator.power_off_hosts(SECOND_CELL)
        operator.start_nodes(RUNNING_NODES)
        for node_id in RUNNING_NODES:
            operator.vouch_for_node(node_id)
        wait_for_state(operator, RUNNING_NODES, "active")
        assert operator.get_decision(operator.find_document(1), "anyone") == "denied"
        assert not any(operator.get_node(it).get("reset_shards") for it in RUNNING_NODES)
