"""Known issues for which no complete fix is known."""

import base64
import contextlib
import json
import os
import re
import socket
import ssl
import threading
import time

from cluster_operator import ANY_EXIT_CODE, start_operator
from independent_verifier import records
from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import read_hex_file
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import Cluster, reserve_ports, run_program
from test_wire_protocol import DocumentClient


@contextlib.contextmanager
def open_wire_client(cluster, document):
    encoded = read_hex_file(cluster.directory / "manifest", "manifest")
    client = DocumentClient(cluster, verify_manifest(encoded, cluster.root_key), document, None)
    with contextlib.closing(client.connection):
        yield client


def send_write(client, body, request_id=None, base_size=None):
    base_size = client.head.size if base_size is None else base_size
    write = records.Write(request_id or os.urandom(16), base_size, None, None, None, body)
    return client.fetch_answer(writes=[write]).writes[0]


def convert_key_to_pkcs8_v1(pem):
    """OpenSSL reads only version 1 of PKCS #8, which omits the public key."""
    (encoded,) = re.findall(r"BEGIN PRIVATE KEY-----\n(.*?)\n-----", pem, re.DOTALL)
    key = bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(encoded)[16:48]
    return pem.replace(encoded, base64.b64encode(key).decode())


def record_first_frames(listener, context, frames):
    with contextlib.suppress(OSError):
        while True:
            connection, _ = listener.accept()
            with contextlib.suppress(OSError), context.wrap_socket(connection, True) as stream:
                frames.append(stream.recv(4096))


@known_issue
def test_client_with_an_old_manifest_sends_no_credential_to_a_retired_member(tmp_path):
    with start_operator(shard_count=1) as operator:
        client, identity_path = operator.create_client(), tmp_path / "identity.pem"
        pem = operator.get_node_path(1, "tls.pem").read_text()
        identity_path.write_text(convert_key_to_pkcs8_v1(pem))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(identity_path)
        host, port = operator.get_node(1)["address"].split(":")
        operator.run_command("cluster", "replace", "--node", 1)
        operator.run_command("cluster", "down")
        frames: list[bytes] = []
        with socket.create_server((host, int(port))) as listener:
            arguments = (listener, context, frames)
            threading.Thread(target=record_first_frames, args=arguments, daemon=True).start()
            options = ("--config", client.config_path, "--timeout", "3s")
            deadline = time.monotonic() + 60
            while not any(frames) and time.monotonic() < deadline:
                run_program("heads", *options, exit_codes=ANY_EXIT_CODE)
            listener.shutdown(socket.SHUT_RDWR)
        credential = read_hex_file(client.directory / "credential", "credential")
        expect_result(any(credential in frame for frame in frames), right=False, known=True)


@known_issue
def test_proof_for_a_checker_reveals_no_other_grant(cluster, document, tmp_path):
    neighbor, proof_path = f"neighbor-{document}", tmp_path / "proof.json"
    cluster.run_client("grant", document, f"user:{neighbor}", "viewer")
    arguments = ("credential", "issue", neighbor, "--role", "checker", "--json")
    assert json.loads(run_program(*arguments, "--dir", cluster.directory).stdout)["id"]
    checker = Cluster(cluster.directory / "clients" / neighbor)
    checker.run_client("check", document, "user:eve", "--save-proof", proof_path, exit_codes=(1,))
    expect_result(neighbor.encode().hex() in proof_path.read_text(), right=False, known=True)


@known_issue
def test_another_process_cannot_take_the_port_of_a_stopped_agent(config_path):
    with reserve_ports(1) as port:
        with start_agent(config_path, "--listen", f"127.0.0.1:{port}") as agent:
            agent.stop()
        is_bound = False
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            is_bound = True
    expect_result(is_bound, right=False, known=True)
