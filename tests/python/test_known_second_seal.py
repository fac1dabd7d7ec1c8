"""Lagging members of an active new cell hold writes that their source has lost."""

import contextlib
import subprocess

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import PROGRAM, wait_until
from test_move_recoveries import (
    begin_copy,
    hand_over_shards,
    has_stored_text,
    recover_source,
    wait_for_state,
)
from test_recoveries import SECOND_CELL, stop_current_nodes
from test_second_seal import CURRENT_IDS, LAGGING_IDS

LOST_WRITE_COUNT = 100


def save_disks_with_lost_writes(operator, document):
    """Save disks of nodes 9 and 10 that hold writes which nodes 1 and 2 lack."""
    stop_current_nodes(operator, [1, 2], document)
    begin_copy(operator)
    # A restarted replica compares no log root from before its checkpoint.
    for node_id in LAGGING_IDS:
        with operator.get_node_path(node_id, "node.toml").open("a") as config:
            config.write("\n[storage]\ncheckpoint_interval_seconds = 3600\n")
    operator.start_nodes(SECOND_CELL)
    wait_for_state(operator, SECOND_CELL, "catching_up")
    with start_agent(operator.create_client().config_path) as agent:
        # The second seal must precede the last write, although each election adds an entry.
        for index in range(LOST_WRITE_COUNT):
            agent.post("/v1/revoke", document=document, principal=f"user:lost-{index}")
    last_principal = f"lost-{LOST_WRITE_COUNT - 1}"
    wait_until(lambda: all(has_stored_text(operator, it, last_principal) for it in LAGGING_IDS))
    operator.stop_nodes(LAGGING_IDS)
    operator.copy_disks("copied", LAGGING_IDS)


def wait_at_most(condition, timeout_seconds):
    with contextlib.suppress(AssertionError):
        wait_until(condition, timeout_seconds)


@contextlib.contextmanager
def start_logged_node(operator, node_id):
    """Yield the path of the node's log."""
    command = [PROGRAM, "node", "--config", operator.get_node_path(node_id, "node.toml")]
    log_path = operator.get_node_path(node_id, "lagging.log")
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield log_path
        finally:
            process.kill()


@known_issue
def test_lagging_new_members_activate_if_their_cell_holds_the_writes_that_the_source_has_lost():
    with start_operator() as operator, contextlib.ExitStack() as nodes:
        document = operator.find_document(1)
        operator.cluster.run_client("grant", document, "user:bob", "editor")
        save_disks_with_lost_writes(operator, document)
        hand_over_shards(operator)
        operator.install_disks("copied", LAGGING_IDS)
        operator.create_client().run_client("revoke", document, "user:bob")
        operator.stop_nodes([3, 4, 5])
        recover_source(operator)

        # The second seal must reach nodes 9 and 10 before their leader's activation does.
        operator.stop_nodes(CURRENT_IDS)
        log_paths = [nodes.enter_context(start_logged_node(operator, it)) for it in LAGGING_IDS]
        wait_at_most(lambda: all("contradict" in path.read_text() for path in log_paths), 60)
        operator.start_nodes(CURRENT_IDS)
        wait_for_state(operator, CURRENT_IDS, "active")
        assert operator.get_decision(document, "user:bob") == "denied"

        def list_states():
            return [operator.get_node(node_id)["state"] for node_id in LAGGING_IDS]

        wait_at_most(lambda: list_states() == ["active"] * 2, 10)
        expect_result(list_states(), right=["active"] * 2, known=["recovering"] * 2)
