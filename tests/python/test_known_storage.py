"""Known issues of a node's storage."""

import shutil

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_cluster import wait_until
from test_archive_locations import begin_archive, restart_with_archive, restore_with_archive


@known_issue
def test_new_node_writes_nothing_to_an_archive_directory_that_awaits_its_mount(tmp_path):
    """`tmp_path` stands for an unmounted mount point that /etc/fstab omits."""
    with start_operator(shard_count=1) as operator:
        operator.power_off_hosts([1])
        shutil.rmtree(operator.get_node_path(1, "data"))
        with operator.get_node_path(1, "node.toml").open("a") as config:
            config.write(f'\n[storage.archive]\ndirectory = "{tmp_path}"\n')
        log_path = operator.get_node_path(1, "node.log")
        log_path.write_text("")
        operator.run_command("cluster", "up")

        def has_identity():
            return any(tmp_path.glob("*/identity"))

        wait_until(lambda: has_identity() or "cannot use the archive" in log_path.read_text())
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
