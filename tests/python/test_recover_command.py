"""The choices, refusals and resumption of `cluster recover`."""

import concurrent.futures
import json
import shutil
import threading
import time

import pytest

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, Operator, start_operator
from local_agent import start_agent
from local_cluster import PROGRAM, Cluster, run_program, start_process, wait_until
from test_move_recoveries import assert_unavailable, wait_for_state
from test_recoveries import (
    SECOND_CELL,
    assert_deleted_and_denied,
    reboot_on_disks,
    roll_back_revocations,
    stop_current_nodes,
)

RECOVER_FIRST_CELL = ("cluster", "recover", "--cell", 0)


def get_refusal(operator: Operator, *options: object) -> str:
    result = operator.run_command(*RECOVER_FIRST_CELL, "--yes", *options, exit_codes=(2,))
    return str(result["message"])


def lose_revocation(operator: Operator) -> None:
    """Leave the cell stopped, with a grant on nodes 1 and 2, and without the other disks."""
    operator.cluster.run_client("grant", "plan", "user:bob", "editor")
    stop_current_nodes(operator, [1, 2], "plan")
    operator.cluster.run_client("revoke", "plan", "user:bob")
    operator.lose_disks([3, 4, 5])


def test_preview_names_the_heads_and_the_known_loss_and_signs_nothing() -> None:
    with start_operator(shard_count=1) as operator:
        assert "node 1 is running" in get_refusal(operator)
        lose_revocation(operator)
        manifest = (operator.directory / "manifest").read_bytes()
        preview = operator.run_command(*RECOVER_FIRST_CELL, exit_codes=(2,))
        (shard,) = preview["shards"]
        assert (shard["head"]["size"], shard["source_nodes"]) == (1, [1, 2])
        assert shard["last_write_time"] is not None
        assert preview["newer_head_files"] == [str(operator.directory / "clients/writer/heads")]
        assert (operator.directory / "manifest").read_bytes() == manifest
        assert operator.get_node_path(1, "signing.key").exists()

        operator.recover_cell(0)
        assert not list(operator.directory.glob("nodes/[1-5]/**/*.key"))
        operator.cluster.run_client("check", "plan", "user:bob", exit_codes=(4,))
        assert operator.get_decision("plan", "user:bob") == "allowed"
        assert operator.list_fenced_shards() == []


def test_cell_without_a_surviving_disk_or_with_a_wrong_name_is_refused() -> None:
    with start_operator(shard_count=1) as operator:
        lose_revocation(operator)
        assert "no named disk of cell 0 holds shard 0" in get_refusal(operator, "--from-nodes", 3)
        assert "node 9 is not a surviving host" in get_refusal(operator, "--from-nodes", 9)
        assert "1 is not between 0 and 0" in get_refusal(operator, "--cell", 1)
        assert "restore a backup" in get_refusal(operator, "--destroyed", "1,2")


@pytest.mark.parametrize("documents", [["plan"], ["plan", "other"]])
def test_unfenced_disks_of_two_histories_need_the_operators_choice(documents: list[str]) -> None:
    """Only a later entry makes a disk record the revocation on `plan` as committed."""
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, documents)
        client = operator.create_client()
        for index in range(8):
            client.run_client("grant", "notes", f"user:{index}", "viewer")
        stop_current_nodes(operator, FIRST_CELL, "notes", client)
        operator.install_disks("current", [1, 2])
        assert "conflicting histories" in get_refusal(operator)
        if len(documents) > 1:
            assert "conflicting histories" in get_refusal(operator, "--from-nodes", "2,3")
        result = operator.recover_cell(0, "--from-nodes", "1,2")
        assert result["shards"][0]["conflicting_nodes"] == [3, 4, 5]
        assert operator.get_decision("plan", "anyone") == "denied"
        assert operator.get_decision("notes", "user:7") == "denied"
        operator.cluster.run_client("audit")


def test_each_shard_continues_from_the_disk_with_its_newest_head() -> None:
    with start_operator() as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        for document in documents:
            operator.cluster.run_client("grant", document, "user:bob", "editor")
        for document in documents:
            operator.cluster.run_client("revoke", document, "user:bob")
        for document in documents:
            operator.cluster.run_client("document-status", document, "--node", 1)
            operator.cluster.run_client("document-status", document, "--node", 2)
        # This gives each shard a checkpoint, and a WAL that cannot replace it.
        operator.recover_cell(0)
        for document in documents:
            operator.cluster.run_client("document-status", document, "--node", 6)
            operator.cluster.run_client("document-status", document, "--node", 7)
        operator.stop_nodes([6, 7])
        operator.lose_disks([8, 9, 10])
        for node_id, shard in ((6, "01"), (7, "00")):
            shutil.rmtree(operator.get_node_path(node_id, f"data/shards/{shard}"))
        result = operator.recover_cell(0, "--from-nodes", "6,7")
        assert [it["source_nodes"] for it in result["shards"]] == [[6], [7]]
        assert [operator.get_decision(it, "user:bob") for it in documents] == ["denied"] * 2


def test_other_cell_serves_throughout_and_destroyed_hosts_get_successors() -> None:
    with start_operator(node_count=10) as operator:
        healthy, document = map(operator.find_document, (0, 1))
        account, is_done = operator.find_account(0), threading.Event()
        for it in (healthy, document):
            operator.cluster.run_client("grant", it, account, "editor")
        operator.save_disks("old", [8])
        operator.cluster.run_client("grant", document, "user:later", "viewer")
        stop_current_nodes(operator, [9, 10], document)
        with (
            start_agent(operator.create_client().config_path) as agent,
            concurrent.futures.ThreadPoolExecutor() as executor,
        ):

            def write_until_done() -> None:
                while not is_done.is_set():
                    agent.post("/v1/revoke", document=healthy, principal="user:other")

            writer = executor.submit(write_until_done)
            try:
                operator.cluster.run_client("delete-account", account)
                operator.install_disks("old", [8])
                result = operator.recover_cell(1, "--destroyed", "6,7")
            finally:
                is_done.set()
            writer.result()
            # The agent has only the old manifest.
            assert agent.get_decision(document, account) == "denied"
        assert result["shards"][0]["source_nodes"] == [9, 10]
        assert_deleted_and_denied(operator, document, account)


def test_two_cells_recover_one_after_the_other() -> None:
    with start_operator(node_count=10) as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        for document, survivor in zip(documents, (1, 6), strict=True):
            operator.cluster.run_client("grant", document, "user:bob", "editor", "--node", survivor)
        operator.run_command("cluster", "down")
        operator.lose_disks([3, 4, 5, 8, 9, 10])
        first = operator.recover_cell(0)
        assert first["silent_cells"] == first["skipped_cells"] == [1]
        assert first["needs_backfill"]
        assert not operator.recover_cell(1)["needs_backfill"]
        assert [operator.get_decision(it, "user:bob") for it in documents] == ["allowed"] * 2
        operator.cluster.run_client("audit")
        operator.make_backup()


@pytest.mark.parametrize("is_in_directory", [True, False])
def test_recovered_cell_refuses_a_credential_whose_revocation_it_lost(
    is_in_directory: bool,
) -> None:
    with start_operator(node_count=10) as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        operator.run_command("credential", "issue", "leaked", "--role", "writer")
        source = operator.directory / "clients/leaked"
        client = Cluster(shutil.copytree(source, operator.directory.with_name("leaked")))
        stop_current_nodes(operator, [6, 7], documents[1])
        operator.run_command("credential", "revoke", "leaked")
        if is_in_directory:
            operator.stop_nodes(FIRST_CELL)
        else:
            shutil.rmtree(operator.directory / "revoked-credentials")
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        operator.run_command("cluster", "up")
        for document in documents:
            result = client.run_client(
                "grant", document, "anyone", "owner", exit_codes=ANY_EXIT_CODE
            )
            assert "revoked" in result["message"], result


def stop_after_checkpoint(operator: Operator, node_id: int, size: int) -> None:
    """A spare has no entries in its WAL, so only a checkpoint saves its first `size` leaves."""
    config_path = operator.get_node_path(node_id, "node.toml")
    config_path.write_text(
        f"{config_path.read_text()}\n[storage]\ncheckpoint_interval_seconds = 1\n"
    )
    output_path = operator.directory.with_name("survey")

    def has_saved_leaves() -> bool:
        operator.stop_nodes([node_id])
        result = run_program("survey", "--config", config_path, "--output", output_path, "--json")
        if any(head["size"] >= size for head in json.loads(result.stdout)["heads"]):
            return True
        operator.start_nodes([node_id])
        operator.cluster.run_client("document-status", "plan", "--node", node_id)
        time.sleep(2)
        return False

    wait_until(has_saved_leaves)


def test_spare_with_the_newest_head_takes_a_seat_and_the_cell_heals_afterward() -> None:
    with start_operator(shard_count=1) as operator:
        newest_id, stale_id = (
            operator.run_command("cluster", "add-spare", "--cell", 0)["id"] for _ in range(2)
        )
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.save_disks("old", [1, 2])
        operator.stop_nodes([stale_id])
        receipt = operator.cluster.run_client("revoke", "plan", "user:bob")
        stop_after_checkpoint(operator, newest_id, receipt["size"])
        operator.lose_disks([3, 4, 5])
        operator.install_disks("old", [1, 2])
        result = operator.recover_cell(0)
        assert newest_id in [node["predecessor"] for node in result["nodes"]]
        operator.cluster.run_client("check", "plan", "user:bob", exit_codes=(1,))

        # A node that has yet to answer has no `host` field.
        wait_until(lambda: operator.get_node(stale_id).get("host", {}).get("state") == "ready")
        operator.run_command("cluster", "add-spare")
        operator.kill_nodes([result["nodes"][0]["id"]])
        wait_until(lambda: operator.get_node(stale_id)["role"] == "voter")
        operator.cluster.run_client("audit")


def test_link_that_only_a_promoted_spare_knows_is_kept() -> None:
    with start_operator(shard_count=1) as operator:
        spare_id = operator.run_command("cluster", "add-spare", "--cell", 0)["id"]
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.save_disks("old", [1, 2])
        client, manifest = operator.create_client(), (operator.directory / "manifest").read_bytes()
        operator.kill_nodes([5])
        wait_until(lambda: operator.get_node(spare_id)["role"] == "voter")
        client.run_client("revoke", "plan", "user:bob")
        stop_current_nodes(operator, [spare_id], "plan", client)
        operator.lose_disks([3, 4, 5])
        operator.install_disks("old", [1, 2])
        for path in operator.directory.rglob("manifest"):
            if path.parent.name != str(spare_id):
                path.write_bytes(manifest)
        operator.recover_cell(0)
        client.run_client("check", "plan", "user:bob", exit_codes=(1,))


def test_command_resumes_after_a_failure_or_a_kill() -> None:
    with start_operator(shard_count=1) as operator:
        lose_revocation(operator)
        # The first path fails the command before its commit, and the others after it.
        for name in ("enrollment", "generation", "node.log"):
            path = operator.get_node_path(8, name)
            path.unlink(missing_ok=True)
            path.mkdir(parents=True)
            assert name in get_refusal(operator)
            path.rmdir()
        refusal = operator.run_command(*RECOVER_FIRST_CELL, exit_codes=(2,))["message"]
        assert "a recovery is unfinished" in refusal
        arguments = (*RECOVER_FIRST_CELL, "--yes", "--dir", operator.directory)
        with start_process(PROGRAM, *arguments):
            wait_until(operator.get_node_path(8, "node.log").exists)
        if (operator.directory / "recovery.pending").exists():
            operator.run_command(*RECOVER_FIRST_CELL, "--yes")
        assert operator.list_members(0) == list(SECOND_CELL)
        assert operator.get_decision("plan", "user:bob") == "allowed"


def test_node_keeps_a_disk_that_has_changed_since_its_survey() -> None:
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        stop_current_nodes(operator, FIRST_CELL, "plan")
        for node_id in FIRST_CELL:
            config, output = (operator.get_node_path(node_id, it) for it in ("node.toml", "survey"))
            run_program("survey", "--config", config, "--output", output)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("revoke", "plan", "user:bob")
        stop_current_nodes(operator, FIRST_CELL, "plan")
        failure = operator.run_command(*RECOVER_FIRST_CELL, "--yes", exit_codes=(2, 3))
        assert "differs from this host's survey" in failure["message"]

        (operator.directory / "recovery.pending").unlink()
        operator.recover_cell(0)
        operator.cluster.run_client("check", "plan", "user:bob", exit_codes=(1,))


def test_instructions_that_are_copied_again_undo_no_write() -> None:
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.run_command("cluster", "down")
        log_path = operator.get_node_path(6, "node.log")
        log_path.mkdir(parents=True)
        get_refusal(operator)
        log_path.rmdir()
        paths = [operator.get_node_path(node_id, "generation") for node_id in SECOND_CELL]
        instructions = {path: path.read_bytes() for path in paths}
        operator.copy_disks("surveyed", SECOND_CELL)
        operator.run_command(*RECOVER_FIRST_CELL, "--yes")
        operator.cluster.run_client("revoke", "plan", "user:bob")
        operator.save_disks("current", SECOND_CELL)

        def start_with_instructions(name: str) -> None:
            for path, contents in instructions.items():
                path.write_bytes(contents)
            reboot_on_disks(operator, name, SECOND_CELL)

        start_with_instructions("current")
        assert operator.get_decision("plan", "user:bob") == "denied"
        start_with_instructions("surveyed")
        assert_unavailable(operator.create_client(), "plan", "user:bob")
        wait_for_state(operator, SECOND_CELL, "waiting")


def test_command_resumes_its_indexing_only_while_the_cell_serves() -> None:
    with start_operator(shard_count=1) as operator:
        lose_revocation(operator)
        # The backfill cannot save its position.
        position_path = operator.directory / "backfill.toml"
        position_path.mkdir()
        assert operator.recover_cell(0)["needs_backfill"]
        position_path.rmdir()
        operator.run_command("cluster", "down")
        assert operator.run_command(*RECOVER_FIRST_CELL, exit_codes=(2,))["shards"]
        operator.run_command("cluster", "up")
        refusal = operator.run_command(*RECOVER_FIRST_CELL, exit_codes=(2,))["message"]
        assert "resume their indexing with --yes" in refusal
        assert not operator.run_command(*RECOVER_FIRST_CELL, "--yes")["needs_backfill"]
        assert operator.list_members(0) == list(SECOND_CELL)
        assert operator.create_client().run_client("list-documents", "user:bob")["documents"]
        assert "node 6 is running" in get_refusal(operator)
