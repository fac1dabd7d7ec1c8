"""A known issue of clients below wire version 3, which send a shard's reads in one request."""

import contextlib
import os
import time

from independent_verifier import keys, messages
from independent_verifier.certificate import get_cell
from independent_verifier.connection import Connection, read_hex_file
from known_issue import expect_result, known_issue


def fetch_outcome(connection, manifest, shard, documents):
    """Return how the node ends a request for the headers of `documents`, after any retries."""
    reads: list[messages.Read] = [
        messages.HeaderRead(keys.get_document_object(it)) for it in documents
    ]
    request, deadline = messages.ShardRequest(shard, 0, reads=reads), time.monotonic() + 60
    while time.monotonic() < deadline:
        nonce = os.urandom(32)
        connection.send_request(
            messages.CertifiedRequest(nonce, manifest.version, False, [request])
        )
        response = connection.receive_response()
        if isinstance(response, messages.CertifiedResponse):
            return "answered"
        assert isinstance(response, messages.Refused), response
        if isinstance(response.refusal, messages.Invalid):
            assert "upgrade the client" in str(response.refusal)
            return "refused"
        time.sleep(0.1)
    raise TimeoutError(f"no answer for {documents} within 60 s")


@known_issue
def test_older_client_gets_the_plain_document_of_a_request_that_also_reads_a_child(
    cluster, manifest
):
    def get_shard(document):
        return keys.get_shard(keys.get_document_object(document), manifest.shard_count)

    plain, shard = "older-client-plain", get_shard("older-client-plain")
    children = (f"older-client-child-{index}" for index in range(10_000))
    child = next(it for it in children if get_shard(it) == shard)
    cluster.run_client("set-parent", child, "older-client-folder")
    credential = read_hex_file(cluster.directory / cluster.config["credential_file"], "credential")
    member = get_cell(manifest, shard).members[0]
    connection = Connection(member, cluster.root_key, credential, 2, manifest.shard_count)
    with contextlib.closing(connection):
        assert fetch_outcome(connection, manifest, shard, [plain]) == "answered"
        outcome = fetch_outcome(connection, manifest, shard, [plain, child])
    expect_result(outcome, right="answered", known="refused")
