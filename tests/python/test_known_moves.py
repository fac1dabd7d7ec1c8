"""A known issue of a move whose source cell loses writes."""

import contextlib

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import PROGRAM, start_process, wait_until
from test_recoveries import SECOND_CELL, stop_current_nodes


def begin_copy(operator):
    """Leave `add-cell` in its copying phase, with the new nodes stopped."""
    # The command fails when it cannot open a node's log file.
    log_paths = [operator.get_node_path(node_id, "node.log") for node_id in SECOND_CELL]
    for path in log_paths:
        path.mkdir(parents=True)
    result = operator.run_command("cluster", "add-cell", exit_codes=(2,))
    assert "node.log" in result["message"]
    for path in log_paths:
        path.rmdir()


def has_stored_text(operator, node_id, text):
    with contextlib.suppress(FileNotFoundError):
        paths = filter(
            lambda path: path.is_file(), operator.get_node_path(node_id, "data").rglob("*")
        )
        return any(text.encode() in path.read_bytes() for path in paths)
    return False


def has_handover(operator):
    return any((node["manifest_version"] or 0) > 2 for node in operator.cluster.list_nodes())


@known_issue
def test_shard_is_not_handed_over_to_a_new_cell_that_is_far_ahead_of_its_recovered_source():
    with start_operator() as operator:
        document = operator.find_document(1)
        begin_copy(operator)
        stop_current_nodes(operator, [1, 2], document)
        operator.start_nodes(SECOND_CELL)
        with start_agent(operator.create_client().config_path) as agent:
            # A new member compares no root if it is over 512 entries ahead of its source.
            for index in range(700):
                agent.post("/v1/revoke", document=document, principal=f"user:{index}")
            agent.post("/v1/grant", document=document, principal="user:lost-grantee", role="editor")
        wait_until(lambda: all(has_stored_text(operator, it, "lost-grantee") for it in SECOND_CELL))
        operator.recover_from_lost_disks([1, 2], [3, 4, 5])
        assert operator.get_decision(document, "user:lost-grantee") == "denied"

        arguments = [
            PROGRAM,
            "cluster",
            "add-cell",
            "--dir",
            operator.directory,
            "--timeout",
            "60s",
        ]
        with start_process(*arguments) as process:
            wait_until(lambda: process.poll() is not None or has_handover(operator), 180)
        # Only a restore ends a move whose new cell never gets the seal.
        expect_result(has_handover(operator), right=False, known=True)
