"""Changes of members from old files, and the way out of a move whose source cell is lost."""

import shutil
import subprocess

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator
from local_cluster import PROGRAM, run_program, wait_until

SECOND_CELL = range(6, 11)


def test_old_client_uses_its_seeds_beside_a_returned_retired_member(tmp_path):
    with start_operator(shard_count=1) as operator:
        client = operator.create_client()
        key_paths = [operator.get_node_path(1, name) for name in ("signing.key", "tls.pem")]
        operator.stop_nodes([1])
        saved_paths = [shutil.copy(path, tmp_path) for path in key_paths]
        successors = [operator.run_command("cluster", "replace", "--node", it) for it in FIRST_CELL]
        config = client.config_path.read_text().replace("seeds = []", "")
        client.config_path.write_text(f'{config}seeds = ["{successors[-1]["address"]}"]\n')
        for saved_path, path in zip(saved_paths, key_paths, strict=True):
            shutil.copy(saved_path, path)
        config_path = operator.get_node_path(1, "node.toml")
        log_path = tmp_path / "node.log"
        with log_path.open("w") as log:
            process = subprocess.Popen([PROGRAM, "node", "--config", config_path], stderr=log)
        try:
            wait_until(lambda: "node started" in log_path.read_text())
            # A client escapes if its other attempts fail before it has connected to node 1.
            copies = (shutil.copytree(client.directory, tmp_path / str(it)) for it in range(30))
            options = (("--config", copy / "client.toml", "--timeout", "20s") for copy in copies)
            results = (run_program("heads", *it, exit_codes=ANY_EXIT_CODE) for it in options)
            exit_code = next((result.returncode for result in results if result.returncode), 0)
        finally:
            process.kill()
            process.wait()
        assert exit_code == 0


def test_directory_from_a_snapshot_reuses_no_id_while_the_changed_cell_is_down():
    with start_operator(node_count=10) as operator:
        manifest_path = operator.directory / "manifest"
        hosts_path = operator.directory / "hosts"
        old_manifest, old_hosts = manifest_path.read_bytes(), hosts_path.read_bytes()
        operator.stop_nodes(FIRST_CELL)
        successor_id = operator.run_command("cluster", "replace", "--node", 6)["id"]
        operator.stop_nodes([*SECOND_CELL[1:], successor_id])
        operator.start_nodes(FIRST_CELL)
        manifest_path.write_bytes(old_manifest)
        hosts_path.write_bytes(old_hosts)
        shutil.rmtree(operator.get_node_path(successor_id, ""))
        assert operator.run_command("cluster", "replace", "--node", 1)["id"] != successor_id


def test_restore_ends_a_move_whose_source_cell_is_lost():
    with start_operator() as operator:
        document = operator.find_document(1)
        operator.cluster.run_client("grant", document, "anyone", "editor")
        operator.make_backup()
        arguments = [PROGRAM, "cluster", "add-cell", "--dir", operator.directory]
        process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            # The command waits for over 8 s before it completes the move.
            wait_until(lambda: operator.get_node(1)["manifest_version"] in (3, 4))
        finally:
            process.kill()
            process.wait()
        operator.restore_backup()
        assert operator.run_command("cluster", "status")["shard_move"] is None
        assert operator.get_decision(document, "anyone") == "allowed"
