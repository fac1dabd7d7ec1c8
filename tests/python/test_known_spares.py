"""Known issues of hosts that are to become spares."""

import shutil

from cluster_operator import start_operator
from healing_steps import (
    add_spare,
    compile_library,
    get_cell,
    kill_and_wait_for_replacement,
    poll_condition,
    wait_for_five_voters,
)
from known_issue import expect_result, known_issue
from local_cluster import PROGRAM, pause_nodes, start_process, wait_until
from test_relative_expiries import DAY_MS, ShiftedClock


def run_retired_voter(operator, node_id, environment):
    """Start the node, and return whether it becomes a ready spare before it exits."""
    variables = (f"{name}={value}" for name, value in environment.items())
    config_path = operator.get_node_path(node_id, "node.toml")
    with start_process("env", *variables, PROGRAM, "node", "--config", config_path) as process:
        wait_until(
            lambda: process.poll() is not None or operator.get_node(node_id)["detail"] == "ready"
        )
        return process.poll() is None


@known_issue
def test_spare_finds_its_cell_through_seeds_after_five_replacements():
    with start_operator(shard_count=1) as operator:
        spare = add_spare(operator, "--cell", 0)
        operator.stop_nodes([spare])
        config_path = operator.get_node_path(spare, "node.toml")
        for voter in operator.list_members(0):
            result = operator.run_command(
                "cluster", "replace", "--node", voter, "--timeout", "120s"
            )
        config_path.write_text(f'seeds = ["{result["address"]}"]\n{config_path.read_text()}')
        operator.start_nodes([spare])
        is_ready = poll_condition(lambda: get_cell(operator)["ready_spare_count"] == 1)
        expect_result(is_ready, right=True, known=False)


@known_issue
def test_retired_voter_whose_certificate_expired_starts_after_a_renewal(tmp_path):
    clock = ShiftedClock(tmp_path)
    clock.set_offset(DAY_MS)
    with start_operator(shard_count=1) as operator:
        add_spare(operator, "--cell", 0, "--zone", "a")
        operator.run_command("cluster", "renew-certificates", "--node", 1, "--validity", "1h")
        kill_and_wait_for_replacement(operator, 1)
        operator.run_command("cluster", "renew-certificates", "--node", 1)
        expect_result(run_retired_voter(operator, 1, clock.environment), right=True, known=False)


@known_issue
def test_retired_voter_with_a_read_only_key_becomes_a_spare(tmp_path):
    environment = {"LD_PRELOAD": compile_library("read_only_key", tmp_path)}
    with start_operator(shard_count=1) as operator:
        add_spare(operator, "--cell", 0, "--zone", "a")
        kill_and_wait_for_replacement(operator, 1)
        expect_result(run_retired_voter(operator, 1, environment), right=True, known=False)


@known_issue
def test_sigterm_stops_a_retired_voter_that_is_becoming_a_spare(tmp_path):
    environment = {"LD_PRELOAD": compile_library("sigterm_before_exec", tmp_path)}
    with start_operator(shard_count=1) as operator:
        add_spare(operator, "--cell", 0, "--zone", "a")
        kill_and_wait_for_replacement(operator, 1)
        expect_result(run_retired_voter(operator, 1, environment), right=False, known=True)


@known_issue
def test_spare_from_an_old_image_leaves_each_cell_five_active_voters(tmp_path):
    with start_operator(node_count=10) as operator:
        spare = add_spare(operator, "--zone", "a")
        directory = operator.get_node_path(spare, "")
        operator.stop_nodes([spare])
        image = shutil.copytree(directory, tmp_path / "image")
        operator.start_nodes([spare])
        kill_and_wait_for_replacement(operator, 1)
        operator.kill_nodes([spare, 10])
        operator.power_off_hosts([spare])
        shutil.rmtree(directory)
        shutil.copytree(image, directory)
        # Both cells claim the host. The pause makes cell 1 the first.
        with pause_nodes([operator.get_node(it) for it in (2, 3, 4, 5)]):
            operator.start_nodes([spare])
            wait_until(lambda: get_cell(operator, 1)["replacements"])
        operator.start_nodes([1, 10])
        wait_until(lambda: len(get_cell(operator, 0)["replacements"]) >= 2)
        wait_for_five_voters(operator, 0)
        is_complete = poll_condition(lambda: get_cell(operator, 1)["active_replica_count"] == 5, 15)
        expect_result(is_complete, right=True, known=False)
