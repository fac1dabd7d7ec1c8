"""`cluster recover` needs a choice exactly if it cannot prove that it keeps every disk's writes."""

import re

import pytest

from cluster_operator import FIRST_CELL, start_operator
from local_agent import build_write
from local_cluster import run_program
from test_agent_long_reads import apply_writes
from test_recover_command import RECOVER_FIRST_CELL, get_refusal, stop_after_checkpoint
from test_recoveries import (
    reboot_on_disks,
    roll_back_revocations,
    stop_current_nodes,
    wait_until_fenced,
)


def append_leaves(client):
    """Append so many leaves that a survey has no root at any earlier size below 64."""
    change = {"action": "grant", "principal": "user:bob", "role": "viewer"}
    apply_writes(client.config_path, [build_write(f"other-{it}", change) for it in range(5_000)])


def preview_shard(operator, *options):
    return operator.run_command(*RECOVER_FIRST_CELL, *options, exit_codes=(2,))["shards"][0]


def save_surveys(operator, node_ids, *options):
    for node_id in node_ids:
        config, output = (operator.get_node_path(node_id, it) for it in ("node.toml", "survey"))
        run_program("survey", "--config", config, "--output", output, *options)


def corrupt_file(path):
    contents = bytearray(path.read_bytes())
    for offset in range(20, len(contents), 512):
        contents[offset] ^= 1
    path.write_bytes(contents)


@pytest.mark.parametrize("is_forked", [True, False])
def test_disk_far_behind_the_newest_is_proven_contained_or_forked(is_forked):
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
        stop_current_nodes(operator, FIRST_CELL, "plan")
        operator.copy_disks("older", FIRST_CELL)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("revoke", "plan", "user:ann")
        stop_current_nodes(operator, FIRST_CELL, "plan")
        operator.copy_disks("newer", FIRST_CELL)
        reboot_on_disks(operator, "older" if is_forked else "newer", FIRST_CELL)
        # Each election raises the term, so that the longer history becomes the newest.
        client = operator.create_client()
        for _ in range(6):
            client.run_client("grant", "notes", "user:bob", "viewer")
            operator.stop_nodes(FIRST_CELL)
            operator.run_command("cluster", "up")
        append_leaves(client)
        stop_current_nodes(operator, FIRST_CELL, "other-0", client)
        operator.install_disks("newer", [1, 2])

        def expect_decision():
            if is_forked:
                assert "conflicting histories" in get_refusal(operator)
                shard = preview_shard(operator, "--from-nodes", "3,4,5")
                assert shard["conflicting_nodes"] == [1, 2]
            else:
                shard = preview_shard(operator)
                assert shard["conflicting_nodes"] == []
            assert shard["unproven_nodes"] == shard["damaged_nodes"] == []

        expect_decision()
        # These stand for the surveys of other hosts.
        save_surveys(operator, FIRST_CELL)
        assert preview_shard(operator, "--from-nodes", "3,4,5")["unproven_nodes"] == [1, 2]
        refusal = get_refusal(operator)
        assert "contains that of nodes 1,2" in refusal
        save_surveys(operator, [3], "--sizes", re.findall("--sizes ([0-9:,]+)", refusal)[0])
        expect_decision()


@pytest.mark.parametrize("name", ["shards/00/state/checkpoint", "shards/00/state/pages", "wal"])
def test_damaged_disk_is_named_by_every_survey_and_needs_a_choice(name):
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
        # This gives the shard a checkpoint, and a WAL that cannot replace it.
        operator.recover_cell(0)
        for node_id in (9, 10):
            operator.cluster.run_client("document-status", "plan", "--node", node_id)
        operator.stop_nodes([9, 10])
        operator.cluster.run_client("revoke", "plan", "user:ann")
        operator.kill_nodes([6, 7, 8])
        operator.lose_disks([6, 7])
        path = operator.get_node_path(8, f"data/{name}")
        for it in path.iterdir() if path.is_dir() else [path]:
            corrupt_file(it)
        for _ in range(2):
            refusal = get_refusal(operator)
            assert "the copy on node 8 is damaged" in refusal
            assert ("its WAL is ahead" in refusal) == (name != "wal")
        assert preview_shard(operator, "--from-nodes", "9,10")["damaged_nodes"] == [8]
        operator.recover_cell(0, "--from-nodes", "9,10")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_corrupt_wal_is_named_without_a_checkpoint_and_after_a_restart(is_restarted):
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
        stop_current_nodes(operator, [4, 5], "plan")
        operator.cluster.run_client("revoke", "plan", "user:ann")
        operator.kill_nodes([1, 2, 3])
        operator.lose_disks([1, 2])
        for path in operator.get_node_path(3, "data/wal").iterdir():
            corrupt_file(path)
        if is_restarted:
            operator.start_nodes(FIRST_CELL)
            operator.stop_nodes(FIRST_CELL)
        assert "the copy on node 3 is damaged" in get_refusal(operator)


def test_spare_with_a_damaged_checkpoint_needs_a_choice():
    with start_operator(shard_count=1) as operator:
        spare_id = operator.run_command("cluster", "add-spare", "--cell", 0)["id"]
        receipt = operator.cluster.run_client("grant", "plan", "user:ann", "viewer")
        stop_after_checkpoint(operator, spare_id, receipt["size"])
        operator.run_command("cluster", "down")
        corrupt_file(operator.get_node_path(spare_id, "data/shards/00/state/checkpoint"))
        for _ in range(2):
            assert f"the copy on node {spare_id} is damaged" in get_refusal(operator)


def test_disk_from_before_the_fence_of_its_host_gives_no_time_of_loss():
    with start_operator(shard_count=1) as operator:
        roll_back_revocations(operator, ["plan"])
        operator.save_disks("unfenced")
        operator.cluster.run_client("check", "plan", "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [0])
        operator.install_disks("unfenced")
        shard = preview_shard(operator)
        assert (shard["has_fenced_source"], shard["last_write_time"]) == (True, None)
