"""Known issues of a client whose current files do not prove that a learner was removed.

The client takes the ids of a copying or a discarded cell for those of members that its manifest
lacks, and so accepts every unlisted id below the list's highest. See journal/reserved-ids.md.
"""

import socket
import ssl
import threading
import time

from cluster_operator import ANY_EXIT_CODE, start_operator
from independent_verifier.connection import read_hex_file
from known_issue import expect_result, known_issue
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
    for name in ("manifest", "learners"):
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
        arguments = (listener, context, frames)
        threading.Thread(target=record_first_frames, args=arguments, daemon=True).start()
        options = ("--config", client.config_path, "--timeout", "3s")
        deadline = time.monotonic() + 60
        while not any(frames) and time.monotonic() < deadline:
            run_program("heads", *options, exit_codes=ANY_EXIT_CODE)
        listener.shutdown(socket.SHUT_RDWR)
    credential = read_hex_file(client.directory / "credential", "credential")
    return any(credential in frame for frame in frames)


@known_issue
def test_removed_learner_gets_no_credential_while_a_cell_is_copying(tmp_path):
    identity_path = tmp_path / "identity.pem"
    with start_operator() as operator:
        begin_copy(operator)
        remove_first_of_two_learners(operator, identity_path)
        expect_result(is_credential_sent_to_seed(operator, identity_path), right=False, known=True)


@known_issue
def test_removed_learner_that_was_added_during_a_canceled_move_gets_no_credential(tmp_path):
    identity_path = tmp_path / "identity.pem"
    with start_operator() as operator:
        begin_copy(operator)
        remove_first_of_two_learners(operator, identity_path)
        operator.run_command("cluster", "add-cell", "--cancel")
        expect_result(is_credential_sent_to_seed(operator, identity_path), right=False, known=True)
