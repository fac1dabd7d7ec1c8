"""Moves in which one of the two cells loses three disks."""

import contextlib
import shutil

import pytest

from cluster_operator import Operator, start_operator
from local_cluster import PROGRAM, run_program, start_process, wait_until
from test_recoveries import SECOND_CELL, install_copies, reboot_on_disks, stop_current_nodes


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


def wait_for_state(operator, node_ids, state):
    wait_until(lambda: all(operator.get_node(it)["state"] == state for it in node_ids))


def hand_over_shards(operator):
    """Interrupt `add-cell` once it has saved the handover's manifest, also for the clients."""
    manifest_path = operator.directory / "manifest"
    copying_manifest = manifest_path.read_bytes()
    with start_process(PROGRAM, "cluster", "add-cell", "--dir", operator.directory):
        wait_until(lambda: manifest_path.read_bytes() != copying_manifest)
    wait_for_state(operator, SECOND_CELL, "active")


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


def test_recovery_of_the_source_cancels_a_copy_that_holds_lost_writes() -> None:
    with start_operator() as operator:
        document = operator.find_document(1)
        begin_copy(operator)
        stop_current_nodes(operator, [1, 2], document)
        operator.start_nodes(SECOND_CELL)
        operator.create_client().run_client("grant", document, "user:lost-grantee", "editor")
        wait_until(lambda: all(has_stored_text(operator, it, "lost-grantee") for it in SECOND_CELL))
        refusal = operator.run_command("cluster", "recover", "--cell", 1, exit_codes=(2,))
        assert "add-cell --cancel" in refusal["message"]
        operator.recover_from_lost_disks([1, 2], [3, 4, 5])
        assert operator.get_decision(document, "user:lost-grantee") == "denied"

        operator.run_command("cluster", "add-cell")
        assert operator.get_decision(document, "user:lost-grantee") == "denied"


def test_new_cell_whose_survivors_missed_the_handover_activates_after_a_recovery():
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


def copy_later_grant(operator: Operator, document: str) -> None:
    """Save disks of the new cell from before the seal, with a grant that nodes 1 and 2 lack."""
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    stop_current_nodes(operator, [1, 2], document)
    begin_copy(operator)
    operator.start_nodes(SECOND_CELL)
    operator.create_client().run_client("grant", document, "user:later-grantee", "editor")
    wait_for_state(operator, SECOND_CELL, "catching_up")
    wait_until(lambda: all(has_stored_text(operator, it, "later-grantee") for it in SECOND_CELL))
    operator.stop_nodes(SECOND_CELL)
    operator.copy_disks("copied", SECOND_CELL)


def test_handover_keeps_the_copied_writes_that_the_source_has_lost() -> None:
    with start_operator() as operator:
        document = operator.find_document(1)
        copy_later_grant(operator, document)
        hand_over_shards(operator)
        # All surviving disks are now from before the seal, and all nodes hold the handover.
        operator.lose_disks([3, 4, 5])
        install_copies(operator, "copied", SECOND_CELL)
        operator.recover_cell("0,1")
        operator.run_command("cluster", "add-cell", "--cells", 2)
        assert operator.get_decision(document, "user:later-grantee") == "allowed"
        operator.create_client().run_client("audit")


@pytest.mark.parametrize("emptied_ids", [[], [8]])
def test_handover_keeps_the_writes_of_the_activated_cell(emptied_ids: list[int]) -> None:
    """The source loses its seal, and nodes 9 and 10 lack it too."""
    with start_operator(shard_count=4) as operator:
        document = operator.find_document(3)
        copy_later_grant(operator, document)
        hand_over_shards(operator)
        install_copies(operator, "copied", [9, 10])
        revoker = operator.create_client()
        revoker.run_client("revoke", document, "user:bob")
        operator.lose_disks([3, 4, 5, *emptied_ids])
        operator.recover_cell("0,1")
        for node_id in operator.list_members(1):
            revoker.run_client("check", document, "user:bob", "--node", node_id, exit_codes=(1,))
        assert operator.get_decision(document, "user:later-grantee") == "allowed"
        operator.create_client().run_client("audit")


def test_handover_continues_from_a_copy_of_a_sources_disk_if_the_new_cell_is_lost() -> None:
    with start_operator() as operator:
        document = operator.find_document(1)
        copy_later_grant(operator, document)
        hand_over_shards(operator)
        operator.run_command("cluster", "down")
        operator.lose_disks(list(SECOND_CELL))
        refusal = operator.run_command("cluster", "recover", "--cell", "0,1", exit_codes=(2,))
        assert "no surviving disk of cell 1 holds shard 1" in refusal["message"]
        destination = operator.get_node_path(6, "data")
        shutil.rmtree(destination)
        shutil.copytree(operator.get_node_path(3, "data"), destination)
        operator.recover_cell("0,1")
        assert operator.get_decision(document, "user:later-grantee") == "allowed"
