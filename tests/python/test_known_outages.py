"""Known issues of calls that fail although a majority of each cell that they need is running."""

import contextlib
import json
import os
import signal

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL, start_operator
from known_issue import expect_result, known_issue
from local_cluster import PROGRAM, pause_nodes, start_process, wait_until
from test_known_new_gateways import list_remote_ports
from test_relative_expiries import ShiftedClock

SECOND_CELL = range(6, 11)


@known_issue
def test_shared_head_file_does_not_fail_a_check_beside_a_stopped_cell():
    with start_operator(node_count=10) as operator:
        cluster = operator.cluster
        document, other_document = map(operator.find_document, (0, 1))
        principal = operator.find_account(shard=0)
        cluster.run_client("grant", document, principal, "viewer")
        cluster.run_client("grant", other_document, "anyone", "viewer")
        nodes = cluster.list_nodes()
        options = ("--config", cluster.config_path, "--json", "--timeout", "30s", "--node", 1)
        with contextlib.ExitStack() as stack:
            with pause_nodes(nodes[:1]):
                command = stack.enter_context(
                    start_process(PROGRAM, "check", document, principal, *options)
                )
                # The command reads the head file before it connects.
                wait_until(lambda: list_remote_ports(command.pid))
                cluster.run_client("revoke", other_document, "anyone", "--node", 6)
                for node in nodes[len(FIRST_CELL) :]:
                    os.kill(node["pid"], signal.SIGKILL)
            result = json.loads(command.communicate()[0])
        expect_result(
            result.get("decision") or result["error"], right="allowed", known="unavailable"
        )


@known_issue
def test_remove_gateway_needs_only_one_cell():
    with start_operator(node_count=10) as operator:
        node_id = operator.run_command("cluster", "add-gateway")["id"]
        operator.stop_nodes(SECOND_CELL)
        arguments = ("cluster", "remove-gateway", "--node", node_id, "--timeout", "5s")
        result = operator.run_command(*arguments, exit_codes=ANY_EXIT_CODE)
        expect_result(result.get("error"), right=None, known="unavailable")


@known_issue
def test_required_role_revocation_applies_with_two_nodes_down_and_a_wrong_clock(tmp_path):
    clock = ShiftedClock(tmp_path)
    clock.set_offset(10_000)
    with start_operator(shard_count=1) as operator:
        for principal in ("user:ann", "user:bob"):
            operator.cluster.run_client("grant", "plan", principal, "owner")
        operator.stop_nodes([4, 5])
        # A restart discards the readings of the stopped nodes' clocks.
        for node_id, environment in [(1, clock.environment), (2, {}), (3, {})]:
            operator.stop_nodes([node_id])
            operator.start_nodes([node_id], **environment)
        operator.cluster.run_client("grant", "other", "user:ann", "viewer")
        arguments = ("revoke", "plan", "user:bob", "--actor", "user:ann", "--require-role", "owner")
        operator.cluster.run_client(*arguments, exit_codes=(0, 3), timeout="5s")
        expect_result(operator.get_decision("plan", "user:bob"), right="denied", known="allowed")
