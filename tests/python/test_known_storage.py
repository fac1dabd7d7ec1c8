"""Known issues of a node's storage."""

import shutil

from cluster_operator import FIRST_CELL, start_operator
from known_issue import expect_result, known_issue
from local_cluster import PORTS_PER_NODE, reserve_ports, run_program, wait_until


@known_issue
def test_founding_member_writes_nothing_to_an_archive_directory_that_awaits_its_mount(tmp_path):
    """`mount_point` stands for an unmounted mount point that /etc/fstab omits."""
    directory, mount_point = tmp_path / "cluster", tmp_path / "mount"
    mount_point.mkdir()
    with reserve_ports(len(FIRST_CELL) * PORTS_PER_NODE) as base_port:
        run_program("cluster", "init", "--dir", directory, "--shards", 1, "--base-port", base_port)
        with (directory / "nodes/1/node.toml").open("a") as config:
            config.write(f'\n[storage.archive]\ndirectory = "{mount_point}"\n')

        def has_identity():
            return any(mount_point.glob("*/identity"))

        try:
            run_program("cluster", "up", "--dir", directory)
            log_path = directory / "nodes/1/node.log"
            wait_until(lambda: has_identity() or "cannot use the archive" in log_path.read_text())
        finally:
            run_program("cluster", "down", "--dir", directory)
        expect_result(has_identity(), right=False, known=True)


@known_issue
def test_restore_does_not_use_an_archive_that_moved_after_the_last_backup(tmp_path):
    old_archive, new_archive = tmp_path / "old", tmp_path / "new"
    with start_operator(shard_count=1) as operator:
        paths = [operator.get_node_path(node_id, "node.toml") for node_id in FIRST_CELL]
        configs = {path: path.read_text() for path in paths}

        def set_archive(directory):
            for path, config in configs.items():
                path.write_text(f'{config}\n[storage.archive]\ndirectory = "{directory}"\n')

        operator.stop_nodes(FIRST_CELL)
        old_archive.mkdir()
        set_archive(old_archive)
        operator.run_command("cluster", "up")
        operator.make_backup()
        operator.stop_nodes(FIRST_CELL)
        shutil.copytree(old_archive, new_archive)
        set_archive(new_archive)
        operator.start_nodes(FIRST_CELL)
        operator.power_off_hosts(FIRST_CELL)
        # Only the hosts had the new setting, and the cluster directory's copies did not.
        set_archive(old_archive)
        for node_id in FIRST_CELL:
            shutil.rmtree(operator.get_node_path(node_id, "data"))
        arguments = ("cluster", "restore", "--from", operator.backup_directory, "--yes")
        report = operator.run_command(*arguments, exit_codes=(0, 2))
        assert "nodes" in report or "archive" in report["message"], report
        paths = [operator.get_node_path(it, "node.toml") for it in report.get("nodes", [])]
        has_old_archive = any(str(old_archive) in path.read_text() for path in paths)
        expect_result(has_old_archive, right=False, known=True)
