"""Known issues of the nodes' clocks."""

import contextlib
import dataclasses
import os
import subprocess
import time
from pathlib import Path

from cluster_operator import FIRST_CELL, start_operator
from independent_verifier import keys, messages
from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import Connection, read_hex_file
from independent_verifier.records import User
from known_issue import expect_result, known_issue
from local_cluster import REPOSITORY, pause_nodes, wait_until

LEARNER_ID = 6


def compile_library(source_path, output_directory):
    library_path = output_directory / source_path.with_suffix(".so").name
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    return library_path


@known_issue
def test_restart_does_not_hide_clocks_that_are_set_back_to_after_the_last_write(tmp_path):
    source_path = REPOSITORY / "crates/cli/tests/commands/shifted_clock.c"
    library_path = compile_library(source_path, tmp_path)
    with start_operator(shard_count=1) as operator:

        def restart_with_clock_shift(shift_seconds):
            operator.stop_nodes(FIRST_CELL)
            shift = {"LD_PRELOAD": str(library_path), "CLOCK_SHIFT_SECONDS": str(shift_seconds)}
            operator.start_nodes(FIRST_CELL, **shift)
            operator.run_command("cluster", "up")

        def is_accepting_expiries():
            clocks = (node["clock"] or {} for node in operator.cluster.list_nodes())
            return any(clock.get("accepts_expiries") for clock in clocks)

        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        # Two hours pass without a write, and clients derive expiries from that time.
        restart_with_clock_shift(7_200)
        wait_until(is_accepting_expiries)
        operator.cluster.run_client("check", "plan", "user:bob")
        restart_with_clock_shift(3_600)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            expect_result(is_accepting_expiries(), right=False, known=True)


def is_serving_hints(operator, learner, credential):
    """Return whether `learner` answers a restore's read of `plan` with any hint."""
    encoded = read_hex_file(operator.directory / "manifest", "manifest")
    manifest = verify_manifest(encoded, operator.cluster.root_key)
    voter = manifest.cells[0].members[0]
    member = dataclasses.replace(voter, id=learner["id"], address=learner["address"])
    read = messages.AccessRead(keys.get_document_object("plan"), keys.get_position(User("bob")))
    shards = [messages.ShardRequest(0, 0, [read])]
    request = messages.CertifiedRequest(os.urandom(32), manifest.version, False, shards)
    connection = Connection(member, operator.cluster.root_key, credential, shard_count=1)
    with contextlib.closing(connection):
        connection.send_request(request, messages.Schedule(messages.RequestClass.RESTORE, 60_000))
        responses = iter(connection.receive_response, None)
        response = next(it for it in responses if it != messages.Pending())
        return isinstance(response, messages.GroupHints) and bool(response.reads)


@known_issue
def test_learner_whose_clocks_stopped_serves_no_hints_to_a_revoked_credential(tmp_path):
    library_path = compile_library(Path(__file__).with_name("stopped_clock.c"), tmp_path)
    stop_path = tmp_path / "clocks-stopped"
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "group:board", "editor")
        operator.run_command("credential", "issue", "leaked", "--role", "reader")
        credential = read_hex_file(operator.directory / "clients/leaked/credential", "credential")
        operator.run_command("cluster", "add-learner", "--cell", 0)
        operator.stop_nodes([LEARNER_ID])
        environment = {"LD_PRELOAD": str(library_path), "CLOCK_STOP_FILE": str(stop_path)}
        operator.start_nodes([LEARNER_ID], **environment)
        learner = operator.get_node(LEARNER_ID)

        def stop_clocks_during_a_lease():
            stop_path.unlink(missing_ok=True)
            operator.cluster.run_client("document-status", "plan", "--node", LEARNER_ID)
            stop_path.touch()
            return is_serving_hints(operator, learner, credential)

        try:
            wait_until(stop_clocks_during_a_lease)
            with pause_nodes([learner]):
                # The restart closes the connections that would buffer the revocation.
                operator.stop_nodes(FIRST_CELL)
                operator.start_nodes(FIRST_CELL)
                operator.run_command("credential", "revoke", "leaked", "--timeout", "60s")
                # A revocation ends all access within 1 s.
                time.sleep(2)
                operator.stop_nodes(FIRST_CELL)
            has_hints = is_serving_hints(operator, learner, credential)
        finally:
            stop_path.unlink(missing_ok=True)
        expect_result(has_hints, right=False, known=True)
