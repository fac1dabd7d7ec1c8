"""A recovered cell that lacks the notice of a suspension, which only wire version 1 needs."""

import contextlib
import os
import time

from cluster_operator import Operator, start_operator
from independent_verifier import keys, messages
from independent_verifier.certificate import get_cell
from independent_verifier.connection import Connection
from test_known_limits import open_wire_client
from test_recoveries import stop_current_nodes


def is_oldest_client_refused(operator: Operator, document: str, account: str) -> bool:
    """Return whether a client of wire version 1 is told to upgrade for its read of a check."""
    with open_wire_client(operator.cluster, document) as client:
        manifest, shard, credential = client.manifest, client.shard, client.credential
    position = keys.get_position(keys.parse_principal(account))
    read = messages.AccessRead(keys.get_document_object(document), position)
    request, deadline = messages.ShardRequest(shard, 0, reads=[read]), time.monotonic() + 60
    member = get_cell(manifest, shard).members[0]
    connection = Connection(member, operator.cluster.root_key, credential, 1, manifest.shard_count)
    with contextlib.closing(connection):
        while time.monotonic() < deadline:
            connection.send_request(
                messages.CertifiedRequest(os.urandom(32), manifest.version, False, [request])
            )
            response = connection.receive_response()
            if isinstance(response, messages.CertifiedResponse):
                return False
            assert isinstance(response, messages.Refused), response
            if "upgrade the client" in str(response.refusal):
                return True
            time.sleep(0.1)
    raise TimeoutError(f"no answer for {account} within 60 s")


def test_oldest_client_is_refused_for_an_account_whose_notice_was_lost():
    with start_operator(node_count=10) as operator:
        document, account = operator.find_document(1), operator.find_account(0)
        operator.cluster.run_client("grant", document, account, "editor")
        stop_current_nodes(operator, [6, 7], document)
        writer = operator.create_client()
        writer.run_client("suspend-account", account)
        operator.recover_from_lost_disks([6, 7], [8, 9, 10])
        assert is_oldest_client_refused(operator, document, account)
        assert operator.get_decision(document, account) == "denied"

        operator.create_client().run_client("resume-account", account)
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        assert is_oldest_client_refused(operator, document, account)
        assert not is_oldest_client_refused(operator, document, "user:never-suspended")
