"""Replacements from a copy of the cluster directory, while another cell is down."""

import shutil

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator

SECOND_CELL = range(6, 11)


def test_outdated_directory_reuses_no_id_while_the_changed_cell_is_down():
    with start_operator(node_count=10) as operator:
        manifest_path = operator.directory / "manifest"
        old_manifest = manifest_path.read_bytes()
        operator.stop_nodes(FIRST_CELL)
        successor_id = operator.run_command("cluster", "replace", "--node", 6)["id"]
        operator.stop_nodes([*SECOND_CELL[1:], successor_id])
        operator.start_nodes(FIRST_CELL)
        manifest_path.write_bytes(old_manifest)
        shutil.rmtree(operator.get_node_path(successor_id, ""))
        arguments = ("cluster", "replace", "--node", 1)
        result = operator.run_command(*arguments, exit_codes=ANY_EXIT_CODE)
        assert result.get("id") != successor_id
        assert "manifest is a copy" in result["message"]


def test_copy_needs_every_cell_only_for_its_first_replacement():
    with start_operator(node_count=10) as operator:
        manifest_path = operator.directory / "manifest"
        manifest_path.write_bytes(manifest_path.read_bytes())
        assert operator.run_command("cluster", "replace", "--node", 1)["id"] == 11
        operator.stop_nodes(SECOND_CELL)
        assert operator.run_command("cluster", "replace", "--node", 2)["id"] == 12


def test_backup_gives_a_directory_of_an_earlier_release_its_stamp():
    with start_operator(shard_count=1) as operator:
        stamp_path = operator.directory / "manifest.stamp"
        stamp = stamp_path.read_text()
        stamp_path.unlink()
        operator.make_backup()
        assert stamp_path.read_text() == stamp
