"""Deletions and activations that are paused across a recovery or the next activation.

Each test sends the paused client's steps over the wire protocol, as release 0.2.0 does.
"""

import copy
import itertools
import tomllib

from cluster_operator import Operator, start_operator
from independent_verifier import keys, records
from test_known_limits import open_wire_client, send_write
from test_recoveries import (
    assert_deleted_and_denied,
    assert_filter_can_be_completed,
    start_two_cells_without_filter,
    stop_current_nodes,
)


def change_filter(operator: Operator, shard: int, change: str) -> None:
    groups = (f"freshledger:account-filter:{index}" for index in itertools.count())
    group = next(it for it in groups if keys.get_shard(keys.get_group_object(it), 2) == shard)
    body = records.GroupBody(group, [records.RemoveMember(records.Service(change))])
    admin = copy.copy(operator.cluster)
    admin.config = tomllib.loads((operator.directory / "admin.toml").read_text())
    with open_wire_client(admin, operator.find_document(shard)) as client:
        assert send_write(client, body) is not None


def compute_digest(account: str) -> bytes:
    return keys.get_account_object(keys.parse_principal(account)).digest


def mark_account(operator: Operator, account: str, shards: list[int]) -> None:
    for shard in shards:
        change_filter(operator, shard, f"mark:{compute_digest(account)[:3].hex()}")


def finish_deletion(operator: Operator, account: str, shard: int) -> None:
    change_filter(operator, shard, f"permit:{compute_digest(account).hex()}")
    with open_wire_client(operator.cluster, operator.find_document(shard)) as client:
        assert send_write(client, records.DeleteAccount(keys.parse_principal(account))) is not None


def test_deletion_that_is_paused_across_the_first_activation_after_a_reset_is_denied(tmp_path):
    with start_two_cells_without_filter(tmp_path / "cluster") as operator:
        document, account = operator.find_document(0), operator.find_account(1)
        operator.cluster.run_client("grant", document, account, "editor")
        operator.cluster.run_client("grant", operator.find_document(1), account, "editor")
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        mark_account(operator, account, [0, 1])
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        finish_deletion(operator, account, 1)
        assert_deleted_and_denied(operator, document, account)


def test_deletion_that_is_paused_across_a_recovery_and_the_next_activation_is_denied():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [9, 10], document)
        mark_account(operator, account, [0, 1])
        operator.recover_from_lost_disks([9, 10], [6, 7, 8])
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        finish_deletion(operator, account, 0)
        assert_deleted_and_denied(operator, document, account)


def test_activation_that_is_paused_across_a_recovery_does_not_complete_the_filter():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [6, 7], document)
        operator.cluster.run_client("delete-account", account)
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        change_filter(operator, 1, "stage:03")
        assert_deleted_and_denied(operator, document, account)
        assert_filter_can_be_completed(operator, document, account)
