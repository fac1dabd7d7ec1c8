"""The runbook's steps for a stuck handover keep the writes of a new cell that has activated."""

import os
import signal

from cluster_operator import start_operator
from local_cluster import wait_until
from test_move_recoveries import (
    begin_copy,
    hand_over_shards,
    has_stored_text,
    recover_source,
    restart_on_empty_disks,
    wait_for_state,
)
from test_recoveries import SECOND_CELL, reboot_on_disks, stop_current_nodes
from test_second_seal import CURRENT_IDS, LAGGING_IDS, save_lagging_disks, seal_twice

INTACT_SHARD, LOSSY_SHARD = 2, 3


def wait_for_active_replicas(operator, shard):
    def count_active_replicas():
        status = operator.run_command("cluster", "status", exit_codes=(0, 3))
        return status["shards"][shard]["active_replica_count"]

    wait_until(lambda: count_active_replicas() == len(SECOND_CELL))


def rebuild_node(operator, node_id):
    restart_on_empty_disks(operator, [node_id])
    wait_until(lambda: operator.get_node(node_id)["state"] in ("catching_up", "active"))
    wait_for_active_replicas(operator, INTACT_SHARD)


def test_rebuild_of_one_node_at_a_time_ends_a_handover_in_which_only_one_shard_has_activated():
    with start_operator(shard_count=4) as operator:
        intact_document, lossy_document = map(operator.find_document, (INTACT_SHARD, LOSSY_SHARD))
        operator.cluster.run_client("grant", intact_document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], intact_document)
        begin_copy(operator)
        operator.start_nodes(SECOND_CELL)
        operator.create_client().run_client("grant", lossy_document, "user:lost-grantee", "editor")
        wait_for_state(operator, SECOND_CELL, "catching_up")
        wait_until(lambda: all(has_stored_text(operator, it, "lost-grantee") for it in SECOND_CELL))
        operator.stop_nodes(SECOND_CELL)
        operator.copy_disks("copied", SECOND_CELL)
        hand_over_shards(operator)
        # All surviving disks are now from before the seal, and all nodes hold the handover.
        operator.stop_nodes([3, 4, 5])
        reboot_on_disks(operator, "copied", SECOND_CELL)
        recover_source(operator)
        wait_for_active_replicas(operator, INTACT_SHARD)
        operator.create_client().run_client("revoke", intact_document, "user:bob")

        result = operator.run_command("cluster", "add-cell", "--timeout", "10s", exit_codes=(3,))
        assert f"the new cell has activated shard {INTACT_SHARD}" in result["message"]
        for node_id in SECOND_CELL:
            rebuild_node(operator, node_id)
        operator.run_command("cluster", "add-cell", "--cells", 2)
        assert operator.get_decision(intact_document, "user:bob") == "denied"
        assert operator.get_decision(lossy_document, "user:lost-grantee") == "denied"
        operator.create_client().run_client("audit")


def copy_lost_writes(operator):
    """Return a document with writes that nodes 9 and 10 hold, and nodes 1 and 2 lack."""
    document = operator.find_document(1)
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    stop_current_nodes(operator, [1, 2], document)
    begin_copy(operator)
    operator.start_nodes(SECOND_CELL)
    client = operator.create_client()
    for index in range(10):
        client.run_client("grant", document, f"user:grantee-{index}", "editor")
    wait_until(lambda: all(has_stored_text(operator, it, "grantee-9") for it in LAGGING_IDS))
    save_lagging_disks(operator)
    return document


def test_move_ends_without_the_members_that_a_second_seal_contradicts():
    with start_operator() as operator:
        document = copy_lost_writes(operator)
        seal_twice(operator, document)
        operator.start_nodes(CURRENT_IDS)
        wait_for_state(operator, CURRENT_IDS, "active")
        # The command would start a stopped node on loopback.
        pids = [operator.get_node(node_id)["pid"] for node_id in LAGGING_IDS]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        operator.run_command("cluster", "add-cell", "--cells", 2)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        restart_on_empty_disks(operator, LAGGING_IDS)
        wait_for_state(operator, SECOND_CELL, "active")
        assert operator.get_decision(document, "user:bob") == "denied"


def test_status_names_the_shards_whose_reset_a_new_cell_must_apply():
    with start_operator() as operator:
        assert "reset_shards" not in operator.get_node(1)
        operator.recover_from_lost_disks([1, 2], [3, 4, 5])
        assert [it["reset_shards"] for it in operator.cluster.list_nodes()] == [[0, 1]] * 5
