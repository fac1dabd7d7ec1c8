"""A credential stays revoked although the cluster directory is a copy from before its issue."""

import shutil

from cluster_operator import Operator, start_operator
from local_cluster import Cluster
from test_loss_times import preview_restore
from test_recoveries import stop_current_nodes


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


def test_restore_repeats_a_revocation_that_its_preview_has_read() -> None:
    with start_operator() as operator:
        operator.cluster.run_client("grant", "plan", "user:ann", "owner")
        operator.make_backup()
        client = revoke_unknown_credential(operator)
        preview_restore(operator)
        operator.restore_backup()
        assert_refused(operator, client, "plan")
