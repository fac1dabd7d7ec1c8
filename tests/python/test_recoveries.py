"""The runbook's recoveries from three or more bad disks of a cell."""

import shutil
from collections.abc import Iterable

import pytest

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, Operator, start_operator
from local_agent import start_agent
from local_cluster import Cluster, run_program, wait_until

SECOND_CELL = range(6, 11)
FINAL_FENCE = "a fence is final"


def roll_back_revocations(operator, documents, node_ids=FIRST_CELL):
    """Leave a cell on disks that lack a revocation on each of `documents`."""
    for document in documents:
        operator.cluster.run_client("grant", document, "anyone", "editor")
    operator.save_disks("old", node_ids)
    for document in documents:
        operator.cluster.run_client("revoke", document, "anyone")
    stop_current_nodes(operator, node_ids, documents[-1])
    operator.save_disks("current", node_ids)
    reboot_on_disks(operator, "old", node_ids)


def install_copies(operator: Operator, name: str, node_ids: Iterable[int] = FIRST_CELL) -> None:
    """Leave the nodes stopped on a copy of `save_disks`, which stays available."""
    for node_id in node_ids:
        shutil.copytree(
            operator.get_node_path(node_id, name), operator.get_node_path(node_id, "next")
        )
    operator.install_disks("next", node_ids)


def reboot_on_disks(operator, name, node_ids=FIRST_CELL):
    install_copies(operator, name, node_ids)
    operator.start_nodes(node_ids)


def wait_until_fenced(operator, shards, node_ids=FIRST_CELL):
    wait_until(lambda: all(operator.get_node(it)["fenced_shards"] == shards for it in node_ids))
    paths = [operator.get_node_path(it, f"node-{it}.fenced") for it in node_ids]
    wait_until(lambda: all(path.exists() for path in paths))


def stop_current_nodes(operator, node_ids, document, client: Cluster | None = None):
    """Stop the nodes once each has applied the earlier writes to the shard of `document`."""
    for node_id in node_ids:
        (client or operator.cluster).run_client("document-status", document, "--node", node_id)
    operator.stop_nodes(node_ids)


def assert_deleted_and_denied(operator, document, account):
    with start_agent(operator.create_client().config_path) as agent:
        for _ in range(2):
            assert [agent.get_decision(document, account) for _ in range(5)] == ["denied"] * 5
            assert agent.post("/v1/account-status", principal=account)["status"] == "deleted"
    assert operator.get_decision(document, account) == "denied"


def test_deleted_account_stays_denied_after_another_cell_loses_writes():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [6, 7], document)
        operator.cluster.run_client("delete-account", account)
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        assert_deleted_and_denied(operator, document, account)
        learner_id = operator.run_command("cluster", "add-learner", "--cell", 1)["id"]
        client = operator.create_client()
        client.run_client("check", document, account, "--node", learner_id, exit_codes=(1,))
        operator.create_client().run_client("audit")


def test_deleted_account_stays_denied_after_the_current_disks_return():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.create_client().run_client("delete-account", account)
        operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [1], SECOND_CELL)
        install_copies(operator, "current", SECOND_CELL)
        operator.recover_cell(1)
        assert_deleted_and_denied(operator, document, account)
        operator.create_client().run_client("audit")


def test_proven_rollback_stops_every_shard_until_a_recovery():
    with start_operator() as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        roll_back_revocations(operator, documents)
        operator.cluster.run_client("check", documents[0], "anyone", exit_codes=(4,))
        assert operator.get_decision(documents[1], "anyone") == "unavailable"
        wait_until_fenced(operator, [0, 1])

        # No client with a newer head calls the cell this time.
        for name in ("old", "current"):
            install_copies(operator, name)
            operator.assert_start_refused(FIRST_CELL, FINAL_FENCE)

        operator.recover_cell(0)
        assert [operator.get_decision(it, "anyone") for it in documents] == ["denied"] * 2


def test_current_disks_take_nothing_from_the_members_that_are_still_on_fenced_ones():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        for index in range(8):
            client.run_client("grant", "notes", f"user:{index}", "viewer")
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        operator.power_off_hosts(FIRST_CELL)
        operator.start_nodes([1, 2])
        install_copies(operator, "current", [3, 4, 5])
        operator.assert_start_refused([3, 4, 5], FINAL_FENCE)
        operator.stop_nodes([1, 2])
        refusal = operator.run_command("cluster", "recover", "--cell", 0, "--yes", exit_codes=(2,))
        assert "has a fenced disk" in refusal["message"]

        operator.recover_cell(0, "--from-nodes", "3,4,5")
        assert operator.get_decision("plan", "anyone") == "denied"
        assert operator.get_decision("notes", "user:7") == "denied"


def test_only_heads_of_its_own_generation_fence_the_recovered_cell():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        cursor_path, client = operator.directory / "cursor.json", operator.create_client()
        for index in range(8):
            client.run_client("grant", "notes", f"user:{index}", "viewer")
        client.run_client("heads", "--save", cursor_path)
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        install_copies(operator, "current")
        operator.recover_cell(0)
        operator.save_disks("recovered", SECOND_CELL)

        operator.create_client().run_client("changes", "--since", cursor_path, exit_codes=(4,))
        arguments = ("check", "plan", "anyone", "--config", client.config_path, "--timeout", "60s")
        assert "is not fenced" in run_program(*arguments, exit_codes=(4,)).stderr
        assert operator.list_fenced_shards() == []
        assert operator.get_decision("plan", "anyone") == "denied"

        for index in range(12):
            operator.cluster.run_client("revoke", "notes", f"user:{index}")
        reboot_on_disks(operator, "recovered", SECOND_CELL)
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0], SECOND_CELL)


def test_second_rollback_is_fenced_before_the_log_outgrows_the_discarded_one():
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "notes", "user:bob", "editor")
        roll_back_revocations(operator, ["plan"])
        discarded_client = operator.create_client()
        for index in range(8):
            discarded_client.run_client("grant", "draft", f"user:{index}", "viewer")
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        install_copies(operator, "current")
        operator.recover_cell(0)
        operator.save_disks("recovered", SECOND_CELL)
        operator.cluster.run_client("revoke", "notes", "user:bob")
        reboot_on_disks(operator, "recovered", SECOND_CELL)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("check", "notes", "user:bob", exit_codes=(4,))
        decision = operator.get_decision("notes", "user:bob")
        assert decision == "unavailable"


def test_intermediate_snapshot_with_the_reported_head_does_not_pass_as_current() -> None:
    with start_operator(shard_count=1) as operator:
        witness = operator.create_client()
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.save_disks("old")
        witness.run_client("revoke", "plan", "user:bob")
        operator.save_disks("intermediate")
        operator.cluster.run_client("revoke", "notes", "user:bob")
        reboot_on_disks(operator, "old")
        witness.run_client("check", "plan", "user:bob", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        install_copies(operator, "intermediate")
        operator.assert_start_refused(FIRST_CELL, FINAL_FENCE)
        assert operator.run_command("cluster", "recover", "--cell", 0, exit_codes=(2,))[
            "newer_head_files"
        ]


@pytest.mark.parametrize("is_fenced", [False, True])
def test_discarded_history_does_not_fence_a_recovery_on_reinstalled_hosts(is_fenced: bool) -> None:
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        client.run_client("grant", "notes", "user:carol", "viewer")
        if is_fenced:
            operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
            wait_until_fenced(operator, [0])
        install_copies(operator, "current")
        for path in operator.directory.glob("nodes/*/*.fenced"):
            path.unlink()
        operator.recover_cell(0)
        client.run_client("check", "plan", "anyone", exit_codes=(4,))
        assert operator.list_fenced_shards() == []
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(1,))


@pytest.mark.parametrize("is_new_cell_down", [False, True])
def test_recovered_source_does_not_serve_a_moved_shard(is_new_cell_down: bool) -> None:
    with start_operator() as operator:
        document, old_client = operator.find_document(1), operator.create_client()
        first_manifest = operator.get_node_path(3, "manifest").read_bytes()
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        stop_current_nodes(operator, [1, 2], document)
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("revoke", document, "user:bob")
        operator.stop_nodes(SECOND_CELL if is_new_cell_down else [])
        operator.lose_disks([3, 4, 5])
        for node_id in FIRST_CELL:
            operator.get_node_path(node_id, "manifest").write_bytes(first_manifest)
        if not is_new_cell_down:
            # Only the new cell can tell the waiting source of the move.
            operator.start_nodes(FIRST_CELL)
            version = operator.get_node(6)["manifest_version"]
            wait_until(lambda: operator.get_node(1)["manifest_version"] == version)
            operator.stop_nodes(FIRST_CELL)
            (operator.directory / "manifest").write_bytes(first_manifest)
        operator.recover_cell(0)
        result = old_client.run_client(
            "check",
            document,
            "user:bob",
            exit_codes=ANY_EXIT_CODE,
            timeout="5s" if is_new_cell_down else "60s",
        )
        assert (result.get("decision") or result["error"]) == (
            "unavailable" if is_new_cell_down else "denied"
        )


def test_deleted_account_stays_denied_on_current_disks_that_return_before_any_fence():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.create_client().run_client("delete-account", account)
        reboot_on_disks(operator, "current", SECOND_CELL)
        operator.run_command("cluster", "up")
        assert_deleted_and_denied(operator, document, account)


def test_deleted_account_stays_denied_on_current_disks_of_reinstalled_hosts():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.create_client().run_client("delete-account", account)
        operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [1], SECOND_CELL)
        operator.stop_nodes(SECOND_CELL)
        for path in operator.directory.glob("nodes/*/*.fenced"):
            path.unlink()
        reboot_on_disks(operator, "current", SECOND_CELL)
        operator.run_command("cluster", "up")
        assert_deleted_and_denied(operator, document, account)
