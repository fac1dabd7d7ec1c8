"""The record of a fence that outlasts the node's whole volume."""

import configparser

import pytest

from cluster_operator import start_operator
from local_cluster import REPOSITORY, run_program, wait_until
from test_recoveries import (
    FINAL_FENCE,
    SECOND_CELL,
    assert_deleted_and_denied,
    roll_back_revocations,
    wait_until_fenced,
)

VARIABLE = "FRESHLEDGER_HOST_DIRECTORY"


@pytest.mark.parametrize("is_set_before_fence", [True, False])
def test_fence_is_final_for_current_volumes_that_lack_its_record(tmp_path, is_set_before_fence):
    environment = {VARIABLE: str(tmp_path)}
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        roll_back_revocations(operator, [document], SECOND_CELL)
        operator.stop_nodes(SECOND_CELL)
        operator.start_nodes(SECOND_CELL, **(environment if is_set_before_fence else {}))
        discarded_client = operator.create_client()
        discarded_client.run_client("delete-account", account)
        discarded_client.run_client("grant", document, "user:discarded", "viewer")
        operator.cluster.run_client("check", document, "anyone", exit_codes=(4,))
        wait_until_fenced(operator, [1], SECOND_CELL)
        if not is_set_before_fence:
            operator.stop_nodes(SECOND_CELL)
            operator.start_nodes(SECOND_CELL, **environment)
        wait_until(lambda: len(list(tmp_path.glob("*.fenced"))) == 5)

        operator.install_disks("current", SECOND_CELL)
        for path in operator.directory.glob("nodes/*/*.fenced"):
            path.unlink()
        operator.assert_start_refused(SECOND_CELL, FINAL_FENCE, **environment)
        operator.recover_cell(1)
        assert_deleted_and_denied(operator, document, account)
        discarded_client.run_client("check", document, "anyone", exit_codes=(4,))
        assert operator.list_fenced_shards() == []


def test_node_refuses_a_missing_host_directory(tmp_path, monkeypatch):
    with start_operator(shard_count=1) as operator:
        operator.stop_nodes([1])
        monkeypatch.setenv(VARIABLE, str(tmp_path / "unmounted"))
        config_path = operator.get_node_path(1, "node.toml")
        result = run_program("node", "--config", config_path, exit_codes=range(1, 5))
        assert f"{VARIABLE} must name an existing directory" in result.stderr


def test_systemd_unit_creates_a_host_directory_outside_the_node_directory():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY / "deploy/freshledger.service")
    service = unit["Service"]
    node_directory, host_directory = (f"/var/lib/{it}" for it in service["StateDirectory"].split())
    assert service["ExecStart"].endswith(f" {node_directory}/node.toml")
    assert service["Environment"] == f"{VARIABLE}={host_directory}"
    assert not host_directory.startswith(f"{node_directory}/")
