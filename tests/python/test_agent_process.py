"""The agent's access control, limits, start and stop."""

import contextlib
import http.client
import json
import os
import resource
import socket
import stat
from pathlib import Path

import pytest

from independent_verifier.saved_heads import verify_saved_heads
from local_agent import JSON_HEADERS, OPENAPI, Agent, start_agent
from local_cluster import Cluster, run_program, wait_until

CHECK_BODY = json.dumps({"document": "d", "principal": "user:ann"}).encode()


def get_start_error(config_path, *options):
    return run_program("agent", "--config", config_path, *options, exit_codes=(2,)).stderr


@contextlib.contextmanager
def begin_check(agent, body_length):
    """Yield a connection on which the agent is waiting for the body of a check."""
    with contextlib.closing(agent.open_connection()) as connection:
        headers = JSON_HEADERS | {"Content-Length": str(body_length), "Expect": "100-continue"}
        connection.request("POST", "/v1/check", None, headers)
        assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
        yield connection


def test_default_is_a_private_socket_and_no_port(config_path):
    with start_agent(config_path) as agent:
        assert agent.url is None
        for path in (agent.socket_path, agent.token_path):
            assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_every_path_needs_the_token_over_tcp(agent):
    token = agent.token_path.read_text().strip()
    for path, (method,) in OPENAPI["paths"].items():
        for headers in ({}, {"Authorization": f"Bearer {token[:-1]}"}):
            reply = agent.send_request(method.upper(), path, None, headers, use_tcp=True)
            assert reply.status == 401
            assert reply.headers["WWW-Authenticate"].startswith("Bearer")
    headers = JSON_HEADERS | {"Authorization": f"Bearer {token}"}
    assert agent.send_request("POST", "/v1/check", CHECK_BODY, headers, use_tcp=True).status == 200


def test_reader_credential_cannot_write(cluster, document):
    with start_agent(cluster.directory / "reader.toml") as agent:
        assert agent.post("/v1/delete", 403, document=document)["error"] == "unauthorized"
        assert agent.get_decision(document, "user:ann") == "denied"


@pytest.mark.parametrize(
    ("token", "mode", "expected"),
    [("t" * 32, 0o644, "mode 644"), ("short", 0o600, "at least 32"), ("", 0o600, "at least 32")],
)
def test_unsafe_token_file_is_refused(config_path, tmp_path, token, mode, expected):
    token_path = tmp_path / "token"
    token_path.write_text(token)
    token_path.chmod(mode)
    assert expected in get_start_error(config_path, "--token-file", token_path)


def test_socket_of_a_live_agent_is_kept_and_that_of_a_killed_one_replaced(config_path):
    with start_agent(config_path) as first:
        assert "another agent" in get_start_error(config_path)
        assert first.get_decision("d", "user:ann") == "denied"
    token = first.token_path.read_text()
    assert first.socket_path.is_socket()
    with start_agent(config_path) as second:
        assert second.get_decision("d", "user:ann") == "denied"
        assert second.token_path.read_text() == token


def test_socket_path_never_replaces_a_file_or_another_programs_socket(config_path):
    assert "cannot listen" in get_start_error(config_path, "--socket", config_path)
    assert config_path.is_file()
    socket_path = config_path.with_suffix(".sock")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(socket_path))
        listener.listen()
        assert "cannot listen" in get_start_error(config_path, "--socket", socket_path)


def test_stop_finishes_requests_and_stores_the_heads(cluster, config_path, document):
    with (
        start_agent(config_path, "--drain-timeout", "10m") as agent,
        begin_check(agent, len(CHECK_BODY)) as pending,
        contextlib.closing(agent.open_connection()),
        contextlib.closing(agent.open_connection()) as follower,
    ):
        body = json.dumps({"since": agent.post("/v1/heads")["cursor"], "follow": True})
        follower.request("POST", "/v1/changes", body, JSON_HEADERS)
        stream = follower.getresponse()
        receipt = agent.post("/v1/delete", document=document)
        agent.process.terminate()
        wait_until(lambda: not agent.socket_path.exists())
        pending.send(CHECK_BODY)
        assert json.load(pending.getresponse())["decision"] == "denied"
        assert json.loads(stream.read().splitlines()[-1])["is_caught_up"]
        assert agent.process.wait(timeout=60) == 0
    heads = verify_saved_heads(agent.socket_path.with_name("heads").read_text(), cluster.root_key)
    assert heads[receipt["shard"]].size > receipt["leaf_index"]


def test_stalled_caller_cannot_prevent_a_stop(config_path):
    with (
        start_agent(config_path, "--drain-timeout", "100ms") as agent,
        begin_check(agent, 9) as pending,
    ):
        agent.stop()
        assert pending.sock.recv(1024) == b""


def test_pending_large_bodies_refuse_further_ones_but_no_check(config_path):
    with start_agent(config_path) as agent, contextlib.ExitStack() as connections:
        for _ in range(4):
            connections.enter_context(begin_check(agent, 16 << 20))
        reply = agent.send_request(
            "POST", "/v1/check", None, JSON_HEADERS | {"Content-Length": "99999"}
        )
        assert (reply.status, reply.body["error"]) == (503, "overloaded")
        assert agent.get_decision("d", "user:ann") == "denied"


def test_connection_beyond_the_limit_is_refused(config_path):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with start_agent(config_path) as agent:
        with contextlib.ExitStack() as connections:
            for _ in range(4097):
                last = connections.enter_context(contextlib.closing(agent.open_connection()))
            response = http.client.HTTPResponse(last.sock)
            response.begin()
            assert (response.status, json.load(response)["error"]) == (503, "overloaded")
        wait_until(lambda: agent.send_request("POST", "/v1/check", CHECK_BODY).status == 200)


def test_only_the_agent_disables_huge_pages(cluster: Cluster, agent: Agent) -> None:
    def has_huge_pages(pid: int) -> bool:
        return "THP_enabled:\t1" in Path(f"/proc/{pid}/status").read_text()

    assert not has_huge_pages(agent.process.pid)
    assert has_huge_pages(cluster.list_nodes()[0]["pid"]) == has_huge_pages(os.getpid())
