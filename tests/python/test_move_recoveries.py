"""Moves in which one of the two cells loses three disks."""

import contextlib
import shutil

from cluster_operator import FIRST_CELL, start_operator
from local_agent import start_agent
from local_cluster import PROGRAM, run_program, start_process, wait_until
from test_recoveries import SECOND_CELL, reboot_on_disks, stop_current_nodes


def begin_copy(operator):
    """Leave `add-cell` in its copying phase, with the new nodes stopped."""
    # The command fails when it cannot open a node's log file.
    log_paths = [operator.get_node_path(node_id, "node.log") for node_id in SECOND_CELL]
    for path in log_paths:
        path.mkdir(parents=True)
    result = operator.run_command("cluster", "add-cell", exit_codes=(2,))
    assert "node.log" in result["message"]
    for path in log_paths:
        path.rmdir()


def restart_on_empty_disks(operator, node_ids):
    operator.power_off_hosts(node_ids)
    for node_id in node_ids:
        shutil.rmtree(operator.get_node_path(node_id, "data"))
    operator.start_nodes(node_ids)


def wait_for_state(operator, node_ids, state):
    wait_until(lambda: all(operator.get_node(it)["state"] == state for it in node_ids))


def hand_over_shards(operator):
    """Interrupt `add-cell` once it has saved the handover's manifest, also for the clients."""
    manifest_path = operator.directory / "manifest"
    copying_manifest = manifest_path.read_bytes()
    with start_process(PROGRAM, "cluster", "add-cell", "--dir", operator.directory):
        wait_until(lambda: manifest_path.read_bytes() != copying_manifest)
    wait_for_state(operator, SECOND_CELL, "active")


def accept_data_loss(operator, node_ids):
    """Vouch once for each node that waits, until all have recovered their logs."""
    vouched_ids = set()

    def vouch_unless_recovered(node_id):
        node = operator.get_node(node_id)
        if node["state"] == "waiting" and node_id not in vouched_ids:
            statement = f"node-{node_id}-pid-{node['pid']}-accept-data-loss"
            options = ("--config", operator.get_node_path(node_id, "node.toml"))
            run_program("vouch", *options, "--accept-data-loss", "--confirm", statement)
            vouched_ids.add(node_id)
        return node["state"] in ("catching_up", "active")

    wait_until(lambda: sum(map(vouch_unless_recovered, node_ids)) == len(node_ids))


def recover_source(operator):
    """Lose the disks of nodes 3 to 5, and vouch for nodes 1 and 2, which are stopped."""
    operator.power_off_hosts([1, 2])
    restart_on_empty_disks(operator, [3, 4, 5])
    operator.start_nodes([1, 2])
    for node_id in (1, 2):
        operator.vouch_for_node(node_id)
    wait_for_state(operator, FIRST_CELL, "active")


def assert_unavailable(client, document, principal):
    options = ("--config", client.config_path, "--timeout", "5s")
    run_program("check", document, principal, *options, exit_codes=(3,))


def has_stored_text(operator, node_id, text):
    with contextlib.suppress(FileNotFoundError):
        paths = filter(
            lambda path: path.is_file(), operator.get_node_path(node_id, "data").rglob("*")
        )
        return any(text.encode() in path.read_bytes() for path in paths)
    return False


def has_handover(operator):
    return any((node["manifest_version"] or 0) > 2 for node in operator.cluster.list_nodes())


def test_shard_is_not_handed_over_to_a_new_cell_that_is_far_ahead_of_its_recovered_source():
    with start_operator() as operator:
        document = operator.find_document(1)
        begin_copy(operator)
        stop_current_nodes(operator, [1, 2], document)
        operator.start_nodes(SECOND_CELL)
        with start_agent(operator.create_client().config_path) as agent:
            # A new member keeps only the roots of its last 512 entries.
            for index in range(700):
                agent.post("/v1/revoke", document=document, principal=f"user:{index}")
            agent.post("/v1/grant", document=document, principal="user:lost-grantee", role="editor")
        wait_until(lambda: all(has_stored_text(operator, it, "lost-grantee") for it in SECOND_CELL))
        recover_source(operator)
        assert operator.get_decision(document, "user:lost-grantee") == "denied"

        arguments = [
            PROGRAM,
            "cluster",
            "add-cell",
            "--dir",
            operator.directory,
            "--timeout",
            "20s",
        ]
        with start_process(*arguments) as process:
            wait_until(lambda: process.poll() is not None or has_handover(operator), 180)
        # Only a restore ends a move whose new cell never gets the seal.
        assert not has_handover(operator)

        restart_on_empty_disks(operator, SECOND_CELL)
        operator.run_command("cluster", "add-cell")
        assert operator.get_decision(document, "user:lost-grantee") == "denied"


def test_new_cell_whose_survivors_missed_the_handover_activates_after_vouchers():
    with start_operator() as operator:
        document = operator.find_document(1)
        operator.cluster.run_client("grant", document, "user:kept-grantee", "editor")
        begin_copy(operator)
        operator.start_nodes(SECOND_CELL)
        wait_for_state(operator, SECOND_CELL, "catching_up")
        wait_until(lambda: all(has_stored_text(operator, it, "kept-grantee") for it in (6, 7)))
        # These disks equal those of nodes that stop just before the handover.
        operator.stop_nodes(SECOND_CELL)
        operator.copy_disks("copied", SECOND_CELL)
        operator.run_command("cluster", "add-cell")

        # Without an accepted loss, old disks do not start again.
        reboot_on_disks(operator, "copied", SECOND_CELL)
        assert_unavailable(operator.create_client(), document, "user:kept-grantee")

        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        assert operator.get_decision(document, "user:kept-grantee") == "allowed"
        client = operator.create_client()
        client.run_client("revoke", document, "user:kept-grantee")
        assert operator.get_decision(document, "user:kept-grantee") == "denied"
        client.run_client("audit")
        operator.make_backup()
        operator.restore_backup()
        assert operator.get_decision(document, "user:kept-grantee") == "denied"


def test_handover_ends_on_emptied_disks_if_the_source_loses_writes_that_were_copied():
    with start_operator() as operator:
        document = operator.find_document(1)
        operator.cluster.run_client("grant", document, "user:kept-grantee", "editor")
        stop_current_nodes(operator, [1, 2], document)
        begin_copy(operator)
        operator.start_nodes(SECOND_CELL)
        operator.create_client().run_client("grant", document, "user:lost-grantee", "editor")
        wait_for_state(operator, SECOND_CELL, "catching_up")
        wait_until(lambda: all(has_stored_text(operator, it, "lost-grantee") for it in SECOND_CELL))
        operator.stop_nodes(SECOND_CELL)
        operator.copy_disks("copied", SECOND_CELL)
        hand_over_shards(operator)
        # All surviving disks are now from before the seal, and all nodes hold the handover.
        operator.stop_nodes([3, 4, 5])
        reboot_on_disks(operator, "copied", SECOND_CELL)
        recover_source(operator)
        assert_unavailable(operator.create_client(), document, "user:lost-grantee")

        restart_on_empty_disks(operator, SECOND_CELL)
        wait_until(lambda: all(has_stored_text(operator, it, "kept-grantee") for it in SECOND_CELL))
        accept_data_loss(operator, SECOND_CELL)
        operator.run_command("cluster", "add-cell", "--cells", 2)
        assert operator.get_decision(document, "user:lost-grantee") == "denied"
        assert operator.get_decision(document, "user:kept-grantee") == "allowed"
        operator.create_client().run_client("audit")


def test_source_that_is_reinstalled_from_the_cluster_directory_does_not_serve_a_moved_shard():
    with start_operator() as operator:
        document, old_client = operator.find_document(1), operator.create_client()
        first_manifest = operator.get_node_path(3, "manifest").read_bytes()
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], document)
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("revoke", document, "user:bob")
        operator.stop_nodes(SECOND_CELL)
        operator.power_off_hosts(FIRST_CELL)
        # Like the copies for other hosts, the directories of nodes 1 and 2 had no running node.
        for node_id in (3, 4, 5):
            operator.get_node_path(node_id, "manifest").write_bytes(first_manifest)
        recover_source(operator)
        assert_unavailable(old_client, document, "user:bob")
