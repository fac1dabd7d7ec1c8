"""A move from a cell in which one member's disk holds a discarded history."""

import contextlib

from cluster_operator import FIRST_CELL, start_operator
from independent_verifier import messages
from independent_verifier.certificate import get_cell, verify_manifest
from independent_verifier.connection import Connection, read_hex_file
from local_agent import start_agent
from test_move_recoveries import has_stored_text, wait_for_state
from test_recoveries import SECOND_CELL, reboot_on_disks, stop_current_nodes


def get_replica_status(cluster, shard, node_id):
    manifest_path = cluster.directory / cluster.config["manifest_file"]
    manifest = verify_manifest(read_hex_file(manifest_path, "manifest"), cluster.root_key)
    credential = read_hex_file(cluster.directory / cluster.config["credential_file"], "credential")
    member = next(it for it in get_cell(manifest, shard).members if it.id == node_id)
    with contextlib.closing(Connection(member, cluster.root_key, credential)) as connection:
        connection.send_request(messages.StatusRequest())
        status = connection.receive_response()
    assert isinstance(status, messages.NodeStatus)
    return next(it for it in status.replicas if it.shard == shard)


def write_repeatedly(operator, endpoint, count, **fields):
    with start_agent(operator.create_client().config_path) as agent:
        for _ in range(count):
            agent.post(endpoint, **fields)


def test_new_cell_copies_nothing_from_a_member_with_a_discarded_history():
    with start_operator() as operator:
        document, principal = operator.find_document(1), "user:discarded-grantee"
        operator.save_disks("old")
        fields = {"document": document, "principal": principal, "role": "editor"}
        write_repeatedly(operator, "/v1/grant", 60, **fields)
        stop_current_nodes(operator, [5], document)
        operator.save_disks("discarded", [5])
        discarded_term = get_replica_status(operator.cluster, 1, 5).term

        # With later terms and a longer log, node 5 can neither lead nor complete log recovery.
        reboot_on_disks(operator, "old")
        wait_for_state(operator, FIRST_CELL, "active")
        while get_replica_status(operator.cluster, 1, 1).term <= discarded_term:
            operator.stop_nodes(FIRST_CELL)
            operator.run_command("cluster", "up")
        write_repeatedly(operator, "/v1/revoke", 120, document=document, principal="user:other")
        reboot_on_disks(operator, "discarded", [5])

        operator.run_command("cluster", "add-cell", "--timeout", "120s")
        assert not any(has_stored_text(operator, it, "discarded-grantee") for it in SECOND_CELL)
        assert operator.get_decision(document, principal) == "denied"
