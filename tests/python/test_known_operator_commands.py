"""Known issues of the commands and metrics that show a cluster to its operator."""

import re
import urllib.request

from cluster_operator import start_operator
from healing_steps import (
    WriteBlocker,
    add_spare,
    append_settings,
    kill_and_wait_for_replacement,
    poll_condition,
    restart_node,
)
from known_issue import expect_result, known_issue
from local_cluster import PROGRAM, run_program, start_process, wait_until


@known_issue
def test_status_answers_during_a_backup(tmp_path):
    blocker = WriteBlocker(tmp_path)
    with start_operator(shard_count=1) as operator:
        blocker.block_writes(f"{operator.backup_directory.resolve()}/")
        variables = (f"{name}={value}" for name, value in blocker.environment.items())
        options = ("--dir", operator.directory)
        backup = (PROGRAM, "cluster", "backup", *options, "--to", operator.backup_directory)
        with start_process("env", *variables, *backup):
            wait_until(blocker.is_blocked)
            with start_process(PROGRAM, "cluster", "status", *options) as status:
                has_answered = poll_condition(lambda: status.poll() is not None)
        expect_result(has_answered, right=True, known=False)


@known_issue
def test_survey_creates_no_file_on_an_emptied_disk(tmp_path):
    with start_operator(shard_count=1) as operator:
        operator.lose_disks([1])
        data_directory = operator.get_node_path(1, "data")
        data_directory.mkdir()
        config_path = operator.get_node_path(1, "node.toml")
        run_program("survey", "--config", config_path, "--output", tmp_path / "survey")
        expect_result(any(data_directory.iterdir()), right=False, known=True)


@known_issue
def test_status_reports_that_full_disks_refuse_grants():
    with start_operator(shard_count=1) as operator:
        for node_id in (1, 2):
            append_settings(operator, node_id, "[storage]\ndisk_reserve_mib = 4000000000")
            restart_node(operator, node_id)
        wait_until(lambda: all(operator.get_node(it)["is_disk_nearly_full"] for it in (1, 2)))
        status = run_program("cluster", "status", "--dir", operator.directory, exit_codes=(0, 3))
        has_warning = re.search(r"\b(full|space)\b", status.stdout + status.stderr) is not None
        expect_result(has_warning, right=True, known=False)


@known_issue
def test_claimed_spare_labels_its_replicas_with_their_cell_after_a_recovery():
    with start_operator(shard_count=1) as operator:
        address = operator.get_node(add_spare(operator, "--zone", "a"))["address"]
        kill_and_wait_for_replacement(operator, 1)
        operator.recover_cell(0)
        nodes = operator.cluster.list_nodes()
        voter = next(it for it in nodes if (it["role"], it["address"]) == ("voter", address))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{voter['metrics_address']}/metrics") as response:
            (labels,) = re.findall(r"freshledger_replica_active\{(.*)\}", response.read().decode())
        expect_result('cell="0"' in labels, right=True, known=False)


@known_issue
def test_status_reports_an_unfinished_backfill():
    with start_operator(node_count=10) as operator:
        operator.run_command("cluster", "down")
        assert operator.recover_cell(0)["needs_backfill"]
        operator.run_command("cluster", "up")
        status = run_program("cluster", "status", "--dir", operator.directory, exit_codes=(0, 3))
        has_warning = re.search(r"\b(backfill|index)\b", status.stdout + status.stderr) is not None
        expect_result(has_warning, right=True, known=False)
