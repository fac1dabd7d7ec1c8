"""No restore or recovery reports a time after a write that it lacks, even after another loss."""

import shutil
import time
from datetime import datetime
from typing import Any

import pytest

from cluster_operator import FIRST_CELL, Operator, start_operator
from known_issue import expect_result, known_issue
from local_cluster import run_program
from test_lost_moves import CONFIRM, assert_denied_as_unconfirmed, lose_move
from test_recoveries import (
    SECOND_CELL,
    roll_back_revocations,
    stop_current_nodes,
    wait_until_fenced,
)


def preview_restore(operator: Operator, *options: str) -> Any:
    arguments = ("cluster", "restore", "--from", operator.backup_directory, *options)
    return operator.run_command(*arguments, "--timeout", "120s", exit_codes=(2,))


def restore_backup(operator: Operator, *options: str) -> Any:
    operator.run_command("cluster", "down")
    for path in operator.directory.glob("nodes/*/data"):
        shutil.rmtree(path)
    arguments = ("cluster", "restore", "--from", operator.backup_directory, "--yes", *options)
    report = operator.run_command(*arguments)
    operator.run_command("cluster", "up")
    return report


class Application:
    """Records when each revocation was first acknowledged, and repeats them by the guide."""

    def __init__(self, operator: Operator, principal_count: int) -> None:
        self.operator, self.client = operator, operator.create_client()
        self.granted = [f"user:{index}" for index in range(principal_count)]
        self.revocation_times: dict[str, float] = {}
        self.pending: list[str] = []
        for principal in self.granted:
            self.client.run_client("grant", "plan", principal, "viewer")

    def revoke_next(self) -> None:
        principal = self.granted.pop()
        self.client.run_client("revoke", "plan", principal)
        self.revocation_times[principal] = time.time()

    def repeat_revocations(self) -> None:
        while self.pending:
            self.client.run_client("revoke", "plan", self.pending.pop())
        self.operator.run_command(*CONFIRM)

    def check_loss_time(self, loss_time: str | None) -> None:
        """Assert that the ledger has every revocation before `loss_time`."""
        self.client = self.operator.create_client()
        start_time = datetime.fromisoformat(loss_time).timestamp() if loss_time else 0
        self.pending = [it for it, at in self.revocation_times.items() if at >= start_time]
        for principal in self.revocation_times.keys() - self.pending:
            self.client.run_client("check", "plan", principal, exit_codes=(1,))

    def lose_writes(self, kind: str, is_repetition_lost: bool = False) -> str | None:
        """Lose a new revocation, and return the reported time."""
        self.revoke_next()
        members = self.operator.list_members(0)
        if kind == "restore":
            self.operator.make_backup()
        else:
            stop_current_nodes(self.operator, members[:2], "plan", self.client)
        if is_repetition_lost:
            self.repeat_revocations()
        self.revoke_next()
        if kind == "restore":
            report = restore_backup(self.operator)
            loss_time = report["last_write_time"]
        else:
            self.operator.lose_disks(members[2:])
            report = self.operator.recover_cell(0)
            loss_time = report["shards"][0]["last_write_time"]
        self.check_loss_time(loss_time)
        assert report["needs_confirmation"]
        return str(loss_time) if loss_time else None


@pytest.mark.parametrize("first_kind", ["restore", "recovery"])
@pytest.mark.parametrize("second_kind", ["restore", "recovery"])
@pytest.mark.parametrize("repetition", ["none", "lost", "kept"])
def test_second_loss(first_kind: str, second_kind: str, repetition: str) -> None:
    with start_operator(shard_count=1) as operator:
        application = Application(operator, 4)
        first_time = application.lose_writes(first_kind)
        assert first_time is not None
        if repetition == "kept":
            application.repeat_revocations()
        second_time = application.lose_writes(second_kind, repetition == "lost")
        if repetition == "kept":
            assert second_time is not None
            assert second_time > first_time


def test_restore_needs_a_confirmation_that_the_directory_has_recorded() -> None:
    with start_operator(shard_count=1) as operator:
        Application(operator, 2).lose_writes("restore")
        assert [operator.run_command(*CONFIRM)["is_changed"] for _ in range(2)] == [True, False]
        operator.make_backup()
        assert preview_restore(operator)["unconfirmed_shards"] == []
        (operator.directory / "losses.toml").unlink()
        preview = preview_restore(operator)
        assert (preview["unconfirmed_shards"], preview["last_write_time"]) == ([0], None)
        operator.run_command(*CONFIRM)
        operator.make_backup()
        assert preview_restore(operator)["last_write_time"] is not None


@pytest.mark.parametrize("option", ["--last-complete", "--keep-newer-shards"])
def test_partial_backup_keeps_the_unconfirmed_recovery_of_its_older_heads(option: str) -> None:
    with start_operator(node_count=10) as operator:
        _, document = lose_move(operator)
        operator.make_backup()
        config = ("--config", operator.directory / "admin.toml")
        run_program("clear-parent", document, "--override-deletion", *config)
        operator.run_command(*CONFIRM)
        operator.run_command("cluster", "down", "--cell", 1)
        arguments = ("cluster", "backup", "--to", operator.backup_directory, "--timeout", "10s")
        operator.run_command(*arguments, exit_codes=(3,))
        report = restore_backup(operator, option)
        assert_denied_as_unconfirmed(operator.create_client(), document)
        assert 1 in report["unconfirmed_shards"]
        assert report["last_write_time"] is None


@pytest.mark.parametrize("fenced_cell", [0, 1])
def test_rollback_before_a_move_is_reported_for_the_shards_of_both_cells(fenced_cell: int) -> None:
    with start_operator() as operator:
        documents = [operator.find_document(shard) for shard in (0, 1)]
        operator.make_backup()
        roll_back_revocations(operator, documents)
        operator.run_command("cluster", "up")
        operator.run_command("cluster", "add-cell")
        operator.cluster.run_client("document-status", documents[fenced_cell], exit_codes=(4,))
        wait_until_fenced(operator, [fenced_cell], [FIRST_CELL, SECOND_CELL][fenced_cell])
        assert preview_restore(operator)["rolled_back_shards"] == [0, 1]
        members = ",".join(map(str, operator.list_members(fenced_cell)))
        shards = operator.recover_cell(fenced_cell, "--from-nodes", members)["shards"]
        times = {it["head"]["shard"]: it["last_write_time"] for it in shards}
        assert times == {0: None, 1: None}


def test_restore_without_a_preview_reads_the_fence_of_a_stopped_node() -> None:
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        operator.create_client().run_client("grant", "notes", "user:ann", "viewer")
        operator.make_backup()
        operator.cluster.run_client("document-status", "plan", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        report = restore_backup(operator)
        assert (report["rolled_back_shards"], report["last_write_time"]) == ([0], None)


def fork_cell(operator: Operator) -> None:
    """Leave nodes 1 to 3 stopped on a rolled-back history with later writes."""
    roll_back_revocations(operator, ["plan"])
    client = operator.create_client()
    for index in range(3):
        client.run_client("grant", "notes", f"user:{index}", "viewer")
    operator.make_backup()
    stop_current_nodes(operator, FIRST_CELL, "notes", client)
    operator.install_disks("current", [4, 5])


def test_recovery_from_one_side_of_a_fork_gives_no_time_to_it_or_to_a_later_restore() -> None:
    with start_operator(shard_count=1) as operator:
        fork_cell(operator)
        report = operator.recover_cell(0, "--from-nodes", "1,2,3")
        assert report["shards"][0]["last_write_time"] is None
        operator.run_command(*CONFIRM)
        preview = preview_restore(operator)
        assert (preview["rolled_back_shards"], preview["last_write_time"]) == ([0], None)
        operator.make_backup()
        assert preview_restore(operator)["last_write_time"] is not None


@pytest.mark.parametrize("is_emptied", [False, True])
def test_fence_of_another_host_withholds_the_time_of_a_recovery(is_emptied: bool) -> None:
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        client = operator.create_client()
        client.run_client("grant", "notes", "user:ann", "viewer")
        stop_current_nodes(operator, [5], "notes", client)
        operator.cluster.run_client("document-status", "plan", exit_codes=(4,))
        wait_until_fenced(operator, [0], [1, 2, 3, 4])
        if is_emptied:
            operator.lose_disks([1, 2, 3, 4])
        report = operator.recover_cell(0, "--from-nodes", "5")
        assert report["shards"][0]["last_write_time"] is None


@known_issue
def test_restore_knows_a_rollback_that_no_client_has_proven() -> None:
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        operator.create_client().run_client("grant", "notes", "user:ann", "viewer")
        operator.make_backup()
        expect_result(restore_backup(operator)["rolled_back_shards"], right=[0], known=[])


def test_two_fenced_cells_are_recovered_in_turn() -> None:
    with start_operator(node_count=10) as operator:
        documents, nodes = [operator.find_document(shard) for shard in (0, 1)], range(1, 11)
        roll_back_revocations(operator, documents, nodes)
        for cell, members in enumerate([FIRST_CELL, SECOND_CELL]):
            operator.cluster.run_client("document-status", documents[cell], exit_codes=(4,))
            wait_until_fenced(operator, [cell], members)
        report = operator.recover_cell(0, "--from-nodes", "1,2,3,4,5")
        assert (report["silent_cells"], report["needs_backfill"]) == ([1], True)
        assert not operator.recover_cell(1, "--from-nodes", "6,7,8,9,10")["needs_backfill"]
        operator.run_command(*CONFIRM)
        assert [operator.get_decision(it, "user:bob") for it in documents] == ["allowed"] * 2
