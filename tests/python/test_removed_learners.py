"""A client with the current files refuses a learner that was removed during a move."""

import socket
import ssl
import threading
import time
from unittest import mock

from cluster_operator import ANY_EXIT_CODE, start_operator
from independent_verifier.connection import read_hex_file
from local_cluster import run_program
from test_known_limits import convert_key_to_pkcs8_v1, record_first_frames
from test_move_recoveries import begin_copy


def remove_first_of_two_learners(operator, identity_path):
    """Add two learners and remove the first, whose TLS identity is saved in `identity_path`."""
    node_id = operator.run_command("cluster", "add-learner", "--cell", 0)["id"]
    operator.run_command("cluster", "add-learner", "--cell", 0)
    pem = operator.get_node_path(node_id, "tls.pem").read_text()
    identity_path.write_text(convert_key_to_pkcs8_v1(pem))
    operator.run_command("cluster", "remove-learner", "--node", node_id)


def is_credential_sent_to_seed(operator, identity_path):
    """Return whether a client with the current files sends its credential to that identity."""
    client = operator.create_client()
    for name in ("manifest", "hosts"):
        assert (client.directory / name).read_bytes() == (operator.directory / name).read_bytes()
    # Without a member that answers, the client asks its seeds.
    operator.run_command("cluster", "down")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity_path)
    frames: list[bytes] = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = client.config_path.read_text().replace("seeds = []", "")
        port = listener.getsockname()[1]
        client.config_path.write_text(f'{config}seeds = ["127.0.0.1:{port}"]\n')
        spy = mock.Mock(wraps=listener)
        arguments = (spy, context, frames)
        threading.Thread(target=record_first_frames, args=arguments, daemon=True).start()
        options = ("--config", client.config_path, "--timeout", "3s")
        deadline = time.monotonic() + 60
        # The second call of `accept` follows the first connection.
        while spy.accept.call_count < 2:
            assert time.monotonic() < deadline, "the client never asked its seed"
            run_program("heads", *options, exit_codes=ANY_EXIT_CODE)
        listener.shutdown(socket.SHUT_RDWR)
    credential = read_hex_file(client.directory / "credential", "credential")
    return any(credential in frame for frame in frames)


def test_removed_learner_gets_no_credential_while_a_cell_is_copying(tmp_path):
    identity_path = tmp_path / "identity.pem"
    with start_operator() as operator:
        begin_copy(operator)
        remove_first_of_two_learners(operator, identity_path)
        assert not is_credential_sent_to_seed(operator, identity_path)


def test_removed_learner_that_was_added_during_a_canceled_move_gets_no_credential(tmp_path):
    identity_path = tmp_path / "identity.pem"
    with start_operator() as operator:
        begin_copy(operator)
        remove_first_of_two_learners(operator, identity_path)
        operator.run_command("cluster", "add-cell", "--cancel")
        assert not is_credential_sent_to_seed(operator, identity_path)
