"""The runbook's recoveries with two cells, a learner and a shared archive.

The lost history has archived a segment, whose name the recovered history uses again.
"""

import itertools
import shutil

import pytest

from cluster_operator import Operator
from independent_verifier import keys
from local_agent import build_write
from local_cluster import create_cluster, wait_until
from test_agent_long_reads import apply_writes
from test_archive_locations import initialize_archive
from test_recoveries import (
    SECOND_CELL,
    assert_deleted_and_denied,
    install_copies,
    roll_back_revocations,
    stop_current_nodes,
    wait_until_fenced,
)

LEARNER_ID = 12
SEGMENT_LEAF_COUNT = 65_536
# A segment is archived only when it has left the duplicate window.
ARCHIVING_LEAF_COUNT = 3 * SEGMENT_LEAF_COUNT
BATCH_WRITE_COUNT = 8_192


@pytest.fixture
def operator(tmp_path):
    """The nodes share the archive `tmp_path`, and the second cell has a learner."""
    settings = (
        "\n[storage]\ncheckpoint_interval_seconds = 1\nlocal_leaves_mib = 0\n"
        f'[storage.archive]\ndirectory = "{tmp_path}"\n'
    )
    with create_cluster(node_count=10, shard_count=2) as cluster:
        # A node keeps the identity of the archive that it first starts with.
        for path in cluster.directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text() + settings)
        operator = Operator(cluster, shard_count=2)
        initialize_archive(operator)
        operator.run_command("cluster", "up")
        operator.run_command("cluster", "add-learner", "--cell", 1)
        yield operator


def append_leaves(client, leaf_count, principal):
    """Append `leaf_count` revocations of `principal` to the log of shard 1."""
    ids = (f"filler-{index}" for index in itertools.count())
    documents = (it for it in ids if keys.get_shard(keys.get_document_object(it), 2) == 1)
    change = {"action": "revoke", "principal": principal}
    writes = [build_write(it, change) for it in itertools.islice(documents, BATCH_WRITE_COUNT)]
    for _ in range(leaf_count // BATCH_WRITE_COUNT):
        apply_writes(client.config_path, writes)


def write_lost_history(operator, archive_directory, account):
    """Delete `account`, and archive the first segment of shard 1."""
    client = operator.create_client()
    client.run_client("delete-account", account)
    append_leaves(client, ARCHIVING_LEAF_COUNT, "user:lost")
    wait_until(lambda: any(archive_directory.rglob("*.leaves")), timeout_seconds=120)


def empty_learner(operator):
    """Leave the learner stopped, with an empty data directory."""
    operator.power_off_hosts([LEARNER_ID])
    shutil.rmtree(operator.get_node_path(LEARNER_ID, "data"))


def assert_recovered(operator, document, account):
    assert_deleted_and_denied(operator, document, account)
    client = operator.create_client()
    client.run_client("grant", document, "user:recovered", "viewer")
    expected_entries = client.run_client("history", document)["entries"]
    append_leaves(client, SEGMENT_LEAF_COUNT, "user:recovered")
    # The learner copies a first segment that differs from the archived one.
    empty_learner(operator)
    operator.run_command("cluster", "up")
    wait_until(lambda: operator.get_node(LEARNER_ID)["missing_segment_count"] == 0)
    history = client.run_client("history", document, "--node", LEARNER_ID)
    assert history["entries"] == expected_entries
    client.run_client("check", document, account, "--node", LEARNER_ID, exit_codes=(1,))
    operator.create_client().run_client("audit")
    assert operator.list_fenced_shards() == []


def test_cell_recovers_from_three_lost_disks(operator, tmp_path):
    document, account = operator.find_document(1), operator.find_account(0)
    operator.cluster.run_client("grant", document, account, "editor")
    stop_current_nodes(operator, [6, 7], document)
    write_lost_history(operator, tmp_path, account)
    operator.lose_disks([8, 9, 10])
    # The learner has applied lost writes.
    operator.recover_cell(1, "--from-nodes", "6,7")
    assert_recovered(operator, document, account)


def test_current_disks_return_to_a_fenced_cell(operator, tmp_path):
    document, account = operator.find_document(1), operator.find_account(0)
    operator.cluster.run_client("grant", document, account, "editor")
    roll_back_revocations(operator, [document], SECOND_CELL)
    write_lost_history(operator, tmp_path, account)
    operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
    wait_until_fenced(operator, [1], SECOND_CELL)
    install_copies(operator, "current", SECOND_CELL)
    operator.recover_cell(1, "--from-nodes", "6,7,8,9,10")
    assert operator.get_decision(document, "anyone") == "denied"
    assert_recovered(operator, document, account)
