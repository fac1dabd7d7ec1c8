"""Commands whose result is known although a cell is down, or has other members than expected."""

import json
import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator
from local_cluster import run_program, wait_until


def test_repeated_add_cell_succeeds_for_a_finished_move_while_a_cell_is_down():
    with start_operator(node_count=10) as operator:
        operator.stop_nodes(FIRST_CELL)
        arguments = ("cluster", "add-cell", "--cells", 2, "--timeout", "10s")
        result = operator.run_command(*arguments, exit_codes=ANY_EXIT_CODE)
        assert result.get("error") is None, result


def test_repeated_add_cell_names_a_stopped_cell_and_fails_for_one_that_cannot_save_the_manifest():
    with start_operator(node_count=10) as operator:
        operator.stop_nodes(FIRST_CELL)
        operator.run_command("cluster", "replace", "--node", 6)

        def has_output(exit_code, text):
            options = ("--dir", operator.directory, "--cells", 2, "--timeout", "3s")
            output = run_program("cluster", "add-cell", *options, exit_codes=(0, 3))
            return output.returncode == exit_code and text in output.stderr

        # On a saturated host, running nodes can miss the timeout of one command.
        wait_until(lambda: has_output(0, "fewer than 3 members of cell 0 answer"))

        operator.start_nodes(FIRST_CELL)
        for node_id in FIRST_CELL[:3]:
            manifest_path = operator.get_node_path(node_id, "manifest")
            manifest_path.unlink()
            manifest_path.mkdir()
        wait_until(lambda: has_output(3, "no move is in progress, but a cell may lack"))


def test_revoked_credential_is_unauthorized_with_the_manifest_from_before_a_restore():
    with start_operator(shard_count=1) as operator:
        client = operator.create_client()
        operator.run_command("credential", "revoke", client.directory.name)
        operator.make_backup()
        operator.run_command("cluster", "down")
        for path in operator.directory.glob("nodes/*/data"):
            shutil.rmtree(path)
        operator.run_command("cluster", "restore", "--from", operator.backup_directory, "--yes")
        operator.run_command("cluster", "up")
        arguments = ("check", "plan", "anyone", "--config", client.config_path, "--timeout", "20s")
        output = run_program(*arguments, "--json", exit_codes=ANY_EXIT_CODE)
        assert json.loads(output.stdout)["error"] == "unauthorized"
