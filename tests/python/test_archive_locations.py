"""Locations that a node must not use as its archive."""

import os
import shutil

from cluster_operator import FIRST_CELL, start_operator
from local_cluster import run_program, wait_until


def set_archive(operator, directory):
    for path in (operator.get_node_path(node_id, "node.toml") for node_id in FIRST_CELL):
        config = path.read_text().split("[storage.archive]")[0]
        path.write_text(f'{config}\n[storage.archive]\ndirectory = "{directory}"\n')


def initialize_archive(operator, exit_code=0):
    """Run `init-archive` on the host of node 1, and return its diagnostics."""
    config_path = operator.get_node_path(1, "node.toml")
    return run_program("init-archive", "--config", config_path, exit_codes=(exit_code,)).stderr


def restart_with_archive(operator, directory):
    """Restart all nodes, and wait until each has recorded that it uses `directory`."""
    operator.stop_nodes(FIRST_CELL)
    set_archive(operator, directory)
    operator.run_command("cluster", "up")
    paths = [operator.get_node_path(it, "data/archive-location") for it in FIRST_CELL]
    wait_until(lambda: all(it.exists() and str(directory) in it.read_text() for it in paths))


def begin_archive(operator, directory):
    """Make the nodes use a new archive in `directory`, and make a backup."""
    operator.stop_nodes(FIRST_CELL)
    for node_id in FIRST_CELL:
        operator.get_node_path(node_id, "data/archive-identity").unlink(missing_ok=True)
    directory.mkdir()
    restart_with_archive(operator, directory)
    initialize_archive(operator)
    paths = [operator.get_node_path(it, "data/archive-identity") for it in FIRST_CELL]
    wait_until(lambda: all(path.exists() for path in paths))
    operator.make_backup()


def restore_with_archive(operator, directory):
    """Restore from copies that name `directory`. Return whether the new nodes archive there."""
    operator.power_off_hosts(FIRST_CELL)
    set_archive(operator, directory)
    for node_id in FIRST_CELL:
        shutil.rmtree(operator.get_node_path(node_id, "data"))
    arguments = ("cluster", "restore", "--from", operator.backup_directory, "--yes")
    nodes = operator.run_command(*arguments)["nodes"]
    operator.run_command("cluster", "up")
    log_paths = [operator.get_node_path(node_id, "node.log") for node_id in nodes]

    def is_refused():
        return all("the archive moved away" in path.read_text() for path in log_paths)

    wait_until(lambda: has_generation(directory) or is_refused())
    return has_generation(directory)


def has_generation(directory):
    return any(directory.glob("generation-*/*/identity"))


def test_new_node_writes_nothing_to_an_archive_directory_before_its_initialization(tmp_path):
    directory = tmp_path / "volume"
    with start_operator(shard_count=1) as operator:
        operator.power_off_hosts([1])
        shutil.rmtree(operator.get_node_path(1, "data"))
        with operator.get_node_path(1, "node.toml").open("a") as config:
            config.write(f'\n[storage.archive]\ndirectory = "{directory}"\n')
        assert "mount the volume" in initialize_archive(operator, exit_code=2)
        # It stands for an unmounted mount point.
        directory.mkdir()
        log_path = operator.get_node_path(1, "node.log")
        log_path.write_text("")
        operator.run_command("cluster", "up")
        wait_until(lambda: any(directory.iterdir()) or "init-archive" in log_path.read_text())
        assert not any(directory.iterdir())

        for _ in range(2):
            initialize_archive(operator)
            wait_until(operator.get_node_path(1, "data/archive-identity").exists)
        assert any(directory.glob("*/identity"))

        directory.rename(tmp_path / "unmounted")
        directory.mkdir()
        assert "already has an archive" in initialize_archive(operator, exit_code=2)
        assert not any(directory.iterdir())


def test_restored_nodes_do_not_use_an_archive_that_moved_after_the_last_backup(tmp_path):
    old_archive, new_archive = tmp_path / "old", tmp_path / "new"
    with start_operator(shard_count=1) as operator:
        begin_archive(operator, old_archive)
        shutil.copytree(old_archive, new_archive)
        restart_with_archive(operator, new_archive)
        # The runbook's second copy brings the marker along.
        shutil.copytree(old_archive, new_archive, dirs_exist_ok=True)
        assert not restore_with_archive(operator, old_archive)

        operator.run_command("cluster", "down")
        for path in operator.directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().replace(str(old_archive), str(new_archive)))
        operator.run_command("cluster", "up")
        wait_until(lambda: has_generation(new_archive))


def test_restored_nodes_use_an_archive_that_has_moved_back(tmp_path):
    old_archive, new_archive = tmp_path / "old", tmp_path / "new"
    with start_operator(shard_count=1) as operator:
        begin_archive(operator, old_archive)
        shutil.copytree(old_archive, new_archive)
        restart_with_archive(operator, new_archive)
        restart_with_archive(operator, old_archive)
        assert restore_with_archive(operator, old_archive)


def test_archive_that_moves_back_after_a_restore_loses_its_marker(tmp_path):
    old_archive, new_archive = tmp_path / "old", tmp_path / "new"
    with start_operator(shard_count=1) as operator:
        begin_archive(operator, old_archive)
        shutil.copytree(old_archive, new_archive)
        restart_with_archive(operator, new_archive)
        assert restore_with_archive(operator, new_archive)
        paths = [operator.get_node_path(it, "data/archive-identity") for it in range(6, 11)]
        wait_until(lambda: all(path.exists() for path in paths))
        operator.run_command("cluster", "down")
        shutil.copytree(new_archive, old_archive, dirs_exist_ok=True)
        (marker,) = old_archive.glob("*/moved")
        assert marker.read_bytes()
        for path in operator.directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().replace(str(new_archive), str(old_archive)))
        operator.run_command("cluster", "up")
        wait_until(lambda: not marker.read_bytes())


def test_initialized_archive_is_writable_for_the_group_of_its_volume(tmp_path):
    with start_operator(shard_count=1) as operator:
        operator.power_off_hosts([1])
        shutil.rmtree(operator.get_node_path(1, "data"))
        for volume_mode, expected_mode in [(0o775, 0o770), (0o755, 0o750)]:
            directory = tmp_path / f"{volume_mode:o}"
            directory.mkdir()
            directory.chmod(volume_mode)
            set_archive(operator, directory)
            previous_umask = os.umask(0o022)
            try:
                initialize_archive(operator)
            finally:
                os.umask(previous_umask)
            assert [it.stat().st_mode & 0o777 for it in directory.iterdir()] == [expected_mode]
