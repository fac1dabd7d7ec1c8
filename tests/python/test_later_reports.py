"""Several clients report one rollback, and the disks that return lack the largest head."""

import contextlib

from cluster_operator import FIRST_CELL, start_operator
from independent_verifier import messages
from independent_verifier.borsh import U8, U64, encode_value
from independent_verifier.connection import Connection
from independent_verifier.records import Hash
from local_cluster import wait_until
from test_known_limits import open_wire_client
from test_recoveries import FINAL_FENCE, install_copies, reboot_on_disks
from test_wire_protocol import TRANSIENT_REFUSALS

# The verifier has no `ReportHead`: see docs/reference/wire-protocol.md.
REPORT_HEAD_TAG = 10


def fetch_certified_head(operator):
    """Return a closed wire client that holds the current head and its certificate."""
    with open_wire_client(operator.cluster, "plan") as client:
        return client


def accepts_evidence(node):
    return node["state"] == "active" and node["format_version"] == 6


def report_head(operator, client):
    """Send the head of `client` to every member, and require that each finds the conflict."""
    frame = (
        encode_value(1, U64)
        + encode_value(REPORT_HEAD_TAG, U8)
        + encode_value(client.shard, U8)
        + encode_value(client.response.certificate)
        + encode_value([client.head], list[messages.Head])
        + encode_value(client.response.heads_proof, list[Hash])
    )

    def send_report(member):
        connection = Connection(member, operator.cluster.root_key, client.credential)
        with contextlib.closing(connection):
            connection._request_id = 1
            connection._send_frame(frame)
            response = connection.receive_response()
        if isinstance(response, messages.Refused):
            assert isinstance(response.refusal, TRANSIENT_REFUSALS), response
            return False
        assert response == messages.HeadChecked(is_conflict=True), response
        return True

    for member in client.manifest.cells[0].members:
        wait_until(lambda member=member: send_report(member))


def test_snapshot_that_lacks_the_head_of_a_later_report_does_not_pass_as_current():
    with start_operator(shard_count=1) as operator:
        for document in ("plan", "notes"):
            operator.cluster.run_client("grant", document, "user:bob", "editor")
        operator.save_disks("old")
        operator.cluster.run_client("revoke", "plan", "user:bob")
        first_reporter = fetch_certified_head(operator)
        operator.save_disks("intermediate")
        operator.cluster.run_client("revoke", "notes", "user:bob")
        second_reporter = fetch_certified_head(operator)
        reboot_on_disks(operator, "old")
        wait_until(lambda: all(map(accepts_evidence, operator.cluster.list_nodes())))
        for reporter in (first_reporter, second_reporter):
            report_head(operator, reporter)
        install_copies(operator, "intermediate")
        operator.assert_start_refused(FIRST_CELL, FINAL_FENCE)


def test_longer_lost_history_does_not_displace_the_first_reported_head():
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "anyone", "editor")
        operator.save_disks("old")
        operator.create_client().run_client("revoke", "plan", "anyone")
        first_reporter = fetch_certified_head(operator)
        reboot_on_disks(operator, "old")
        for index in range(6):
            operator.cluster.run_client("grant", "notes", f"user:{index}", "viewer")
        second_reporter = fetch_certified_head(operator)
        operator.save_disks("longer")
        reboot_on_disks(operator, "old")
        wait_until(lambda: all(map(accepts_evidence, operator.cluster.list_nodes())))
        for reporter in (first_reporter, second_reporter):
            report_head(operator, reporter)
        install_copies(operator, "longer")
        operator.assert_start_refused(FIRST_CELL, FINAL_FENCE)
