"""Locations that a node must not use as its archive."""

import shutil

from cluster_operator import start_operator
from local_cluster import wait_until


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
        assert not has_identity()
