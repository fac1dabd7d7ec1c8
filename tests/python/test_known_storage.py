"""Known issues of a node's storage."""

import shutil

from cluster_operator import FIRST_CELL, start_operator
from known_issue import expect_result, known_issue
from local_cluster import PORTS_PER_NODE, reserve_ports, run_program, wait_until
from test_archive_locations import begin_archive, restart_with_archive, restore_with_archive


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
def test_restored_nodes_do_not_use_an_archive_that_was_unreachable_when_it_moved(tmp_path):
    old_archive, new_archive = tmp_path / "old", tmp_path / "new"
    with start_operator(shard_count=1) as operator:
        begin_archive(operator, old_archive)
        shutil.copytree(old_archive, new_archive)
        unmounted_archive = old_archive.rename(tmp_path / "unmounted")
        restart_with_archive(operator, new_archive)
        unmounted_archive.rename(old_archive)
        expect_result(restore_with_archive(operator, old_archive), right=False, known=True)
