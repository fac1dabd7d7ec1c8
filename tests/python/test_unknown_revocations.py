"""A credential stays revoked although the cluster directory is a copy from before its issue."""

import shutil

import pytest

from cluster_operator import FIRST_CELL, Operator, start_operator
from local_cluster import Cluster
from test_loss_times import preview_restore
from test_lost_moves import CONFIRM
from test_recoveries import SECOND_CELL, stop_current_nodes


def revoke_unknown_credential(operator: Operator) -> Cluster:
    """Return a client whose revoked credential the directory does not record."""
    record_path = operator.directory / "cluster.toml"
    record = record_path.read_bytes()
    client = operator.create_client()
    operator.run_command("credential", "revoke", client.directory.name)
    record_path.write_bytes(record)
    shutil.rmtree(operator.directory / "revoked-credentials")
    return client


def assert_refused(operator: Operator, client: Cluster, document: str) -> None:
    shutil.copy(operator.directory / "manifest", client.directory)
    result = client.run_client("grant", document, "anyone", "owner", exit_codes=range(6))
    assert result.get("error") == "unauthorized", result


def test_recovery_repeats_a_revocation_that_only_another_cell_knows() -> None:
    with start_operator(node_count=10) as operator:
        document = operator.find_document(0)
        operator.cluster.run_client("grant", document, "user:ann", "owner")
        stop_current_nodes(operator, [1, 2], document)
        client = revoke_unknown_credential(operator)
        operator.recover_from_lost_disks([1, 2], [3, 4, 5])
        assert_refused(operator, client, document)


@pytest.mark.parametrize("is_silent", [False, True])
def test_recovery_repeats_a_rolled_back_revocation_on_moved_shards(is_silent: bool) -> None:
    with start_operator() as operator:
        document, client = operator.find_document(1), operator.create_client()
        operator.cluster.run_client("grant", document, "user:ann", "owner")
        operator.save_disks("old")
        operator.run_command("credential", "revoke", client.directory.name)
        operator.stop_nodes(FIRST_CELL)
        for path in operator.directory.glob("clients/*/heads"):
            path.unlink()
        operator.install_disks("old")
        operator.run_command("cluster", "up")
        operator.run_command("cluster", "add-cell")
        if is_silent:
            operator.stop_nodes(SECOND_CELL)
        operator.recover_cell(0)
        if is_silent:
            operator.run_command("cluster", "up")
            operator.run_command(*CONFIRM)
        assert_refused(operator, client, document)


def test_restore_repeats_a_revocation_that_its_preview_has_read() -> None:
    with start_operator() as operator:
        operator.cluster.run_client("grant", "plan", "user:ann", "owner")
        operator.make_backup()
        client = revoke_unknown_credential(operator)
        preview_restore(operator)
        operator.restore_backup()
        assert_refused(operator, client, "plan")
