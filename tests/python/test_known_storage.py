"""Known issues of a node's storage."""

import shutil

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from test_archive_locations import begin_archive, restart_with_archive, restore_with_archive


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
