"""A write that waited in the agent's socket, or in a proxy, never undoes a later revocation."""

import contextlib
import http.client
import json
import os
import signal
import socket
import struct
import time

import pytest

from local_agent import JSON_HEADERS, OPENAPI, Agent, build_grant, build_write, start_agent
from local_cluster import PROGRAM, start_cluster, start_process, wait_until

CONNECTION_COUNT = 32
DIRECT_TCP_OPTIONS = ("--listen", "127.0.0.1:0", "--direct-tcp-callers")


@pytest.fixture(scope="module")
def cluster():
    """Run on a separate cluster, because a deadline makes all later certificates timed."""
    with start_cluster(node_count=10) as running:
        yield running


@pytest.fixture(scope="module")
def agent(cluster):
    with start_agent(cluster.config_path, "--listen", "127.0.0.1:0") as running:
        yield running


@contextlib.contextmanager
def pause_agent(agent):
    wait_until(lambda: agent.get("/ready").status == 200)
    agent.process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(agent.process.pid, os.WUNTRACED)
        yield
    finally:
        agent.process.send_signal(signal.SIGCONT)


def encode_request(agent, path, **fields):
    body, token = json.dumps(fields), agent.token_path.read_text().strip()
    return (
        f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def read_statuses(sock, count):
    statuses = []
    with sock.makefile("rb") as stream:
        for _ in range(count):
            statuses.append(int(stream.readline().split()[1]))
            stream.read(int(http.client.parse_headers(stream)["Content-Length"]))
    return statuses


def open_accepted_socket(agent, use_tcp):
    connection = agent.open_connection(use_tcp)
    connection.send(encode_request(agent, "/v1/checks", checks=[]))
    assert read_statuses(connection.sock, 1) == [200]
    return connection.sock


def list_sockets(agent):
    targets = set()
    for entry in os.scandir(f"/proc/{agent.process.pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(entry.path))
    return {target for target in targets if target.startswith("socket:")}


def get_time_ms():
    return time.time_ns() // 1_000_000


@pytest.mark.parametrize(
    ("use_tcp", "ending"),
    [
        (False, "close"),
        (False, "full buffers"),
        (True, "close"),
        (True, "full buffers"),
        (True, "reset"),
    ],
)
def test_grant_of_a_disconnected_caller_never_undoes_a_revocation(
    agent, config_path, document, use_tcp, ending
):
    accesses = [
        {"document": f"{document}-{index}", "principal": "user:ann"}
        for index in range(CONNECTION_COUNT)
    ]
    for access in accesses:
        agent.post("/v1/grant", **access, role="viewer")
    with start_agent(config_path, *DIRECT_TCP_OPTIONS) as paused:
        sockets = [open_accepted_socket(paused, use_tcp) for _ in accesses]
        with pause_agent(paused):
            open_sockets = list_sockets(paused)
            for sock, access in zip(sockets, accesses, strict=True):
                # The pipelined check keeps the HTTP server from reading the end of the input.
                check = encode_request(paused, "/v1/check", **access)
                sock.sendall(encode_request(paused, "/v1/grant", **access, role="owner") + check)
                if ending == "reset":
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                elif ending == "full buffers":
                    sock.setblocking(False)
                    sock.send(check * 2_000)
                sock.close()
                agent.post("/v1/revoke", **access)
            # The agent reuses a base for one second, and that base precedes the revocations.
            time.sleep(1)
        wait_until(lambda: len(open_sockets - list_sockets(paused)) >= CONNECTION_COUNT)
        results = paused.post("/v1/checks", checks=accesses)["results"]
        assert [result["decision"] for result in results].count("denied") == CONNECTION_COUNT


@pytest.mark.parametrize("use_tcp", [False, True], ids=["unix", "tcp"])
def test_connected_caller_can_pipeline_writes_across_a_pause(config_path, document, use_tcp):
    with (
        start_agent(config_path, *DIRECT_TCP_OPTIONS) as paused,
        open_accepted_socket(paused, use_tcp) as sock,
    ):
        with pause_agent(paused):
            for index in range(40):
                grant = {"document": document, "principal": f"user:{index}", "role": "viewer"}
                sock.sendall(encode_request(paused, "/v1/grant", **grant))
        assert read_statuses(sock, 40) == [200] * 40
        assert len(paused.post("/v1/acl", document=document)["entries"]) == 40


@pytest.mark.parametrize("use_tcp", [False, True], ids=["unix", "tcp"])
def test_large_bodies_do_not_count_as_unread_requests(config_path, document, use_tcp):
    with (
        start_agent(config_path, *DIRECT_TCP_OPTIONS) as agent,
        open_accepted_socket(agent, use_tcp) as sock,
    ):
        for role in ("viewer", "editor"):
            grant = build_grant("user:" + "a" * 200, role)
            writes = [build_write(f"{document}-{index}", grant) for index in range(1_000)]
            sock.sendall(encode_request(agent, "/v1/writes", writes=writes))
            response = http.client.HTTPResponse(sock)
            response.begin()
            results = json.load(response)["results"]
            assert [result.get("changed") for result in results] == [True] * len(writes)


def test_deadline_stops_a_grant_whose_proxy_stays_connected(agent, config_path, document):
    access = {"document": document, "principal": "user:ann"}
    with start_agent(config_path) as paused, open_accepted_socket(paused, False) as proxy:
        with pause_agent(paused):
            deadline_ms = get_time_ms() + 100
            proxy.sendall(
                encode_request(paused, "/v1/grant", **access, role="owner", deadline_ms=deadline_ms)
            )
            wait_until(lambda: get_time_ms() > deadline_ms)
            agent.post("/v1/revoke", **access)
        assert read_statuses(proxy, 1) == [408]
        assert agent.get_decision(**access) == "denied"


@pytest.mark.parametrize(("has_deadline", "expected_status"), [(False, 400), (True, 408)])
def test_grant_that_an_undetectable_proxy_delays_does_not_undo_a_revocation(
    config_path, document, has_deadline, expected_status
):
    access = {"document": document, "principal": "user:ann"}
    command = ("env", "-u", "FRESHLEDGER_DIRECT_CALLERS", PROGRAM, "agent", "--json")
    with start_process(*command, "--config", config_path, "--timeout", "60s") as process:
        agent = Agent(process)
        deadline = {"deadline_ms": get_time_ms() + 100} if has_deadline else {}
        request = encode_request(agent, "/v1/grant", **access, role="editor", **deadline)
        agent.post("/v1/revoke", **access)
        # The agent reuses a base for one second.
        time.sleep(1.5)
        with agent.open_connection().sock as proxy:
            proxy.sendall(request)
            assert read_statuses(proxy, 1) == [expected_status]
        assert agent.get_decision(**access) == "denied"


def test_every_write_takes_a_deadline(agent, document):
    access = {"document": document, "principal": "user:ann"}
    member = {"group": f"group:{document}", "principal": "user:ann"}
    write = build_write(document, build_grant("user:bob"))
    requests = {
        "/v1/grant": access | {"role": "viewer"},
        "/v1/revoke": access,
        "/v1/block": access,
        "/v1/unblock": access,
        "/v1/group/add": member,
        "/v1/group/remove": member,
        "/v1/write": write,
        "/v1/writes": {"writes": [write | {"document": f"{document}-2"}]},
        "/v1/set-parent": {"document": document, "parent": f"{document}-2"},
        "/v1/clear-parent": {"document": document},
        "/v1/suspend-account": {"principal": f"user:{document}"},
        "/v1/resume-account": {"principal": f"user:{document}"},
        "/v1/delete-account": {"principal": f"user:{document}"},
    } | {f"/v1/{action}": {"document": document} for action in ("trash", "untrash", "delete")}
    assert set(requests) == {
        path for path, operations in OPENAPI["paths"].items() if "Receipt" in str(operations)
    }
    for path, fields in requests.items():
        agent.post(path, 408, **fields, deadline_ms=get_time_ms() - 1)
        for invalid in (None, "3s", -1, time.time_ns()):
            agent.post(path, 400, **fields, deadline_ms=invalid)
        result = agent.post(path, **fields, deadline_ms=get_time_ms() + 600_000)
        assert result.get("results", [result])[0]["changed"], path
    item = write | {"deadline_ms": get_time_ms() + 600_000}
    assert "writes[0]" in agent.post("/v1/writes", 400, writes=[item])["message"]


def test_grant_that_waited_through_a_pause_behind_a_proxy_is_refused(agent, config_path, document):
    access = {"document": document, "principal": "user:ann"}
    other_access = {"document": f"{document}-2", "principal": "user:ann"}
    agent.post("/v1/grant", **other_access, role="owner")
    with start_agent(config_path) as paused, open_accepted_socket(paused, False) as proxy:
        with pause_agent(paused):
            grant = encode_request(paused, "/v1/grant", **access, role="owner")
            proxy.sendall(grant + encode_request(paused, "/v1/revoke", **other_access) + grant)
            # The proxy's own caller gives up, and revokes through another agent.
            time.sleep(1.5)
            agent.post("/v1/revoke", **access)
        assert read_statuses(proxy, 3) == [503, 200, 503]
        assert agent.get_decision(**access) == agent.get_decision(**other_access) == "denied"
        paused.post("/v1/grant", **access, role="viewer", deadline_ms=get_time_ms() + 600_000)
        repeated_grant = access | {"role": "owner"}
        wait_until(lambda: paused.send_request("POST", "/v1/grant", repeated_grant).status == 200)


@pytest.mark.parametrize(
    ("use_tcp", "header"),
    [(False, None), (True, None), (True, "Via")]
    + [(False, name) for name in ("Forwarded", "Via", "X-Forwarded-Proto", "X-Real-IP")],
)
def test_widening_write_that_may_have_passed_a_proxy_needs_a_deadline(
    config_path, document, use_tcp, header
):
    access = {"document": document, "principal": "user:ann"}
    member = {"group": f"group:{document}", "principal": "user:ann"}
    revocation = build_write(document, {"action": "revoke", "principal": "user:ann"})
    grant = build_write(document, build_grant("user:bob"))
    widenings = {
        "/v1/grant": access | {"role": "viewer"},
        "/v1/group/add": member,
        "/v1/write": grant,
        "/v1/writes": {"writes": [revocation, grant]},
        "/v1/set-parent": {"document": document, "parent": f"{document}-2"},
        "/v1/clear-parent": {"document": document},
        "/v1/untrash": {"document": document},
        "/v1/resume-account": {"principal": f"user:{document}"},
    }
    narrowings = {
        "/v1/revoke": access,
        "/v1/group/remove": member,
        "/v1/writes": {"writes": [revocation]},
        "/v1/revoke-all": {"document": document},
        "/v1/trash": {"document": document},
        "/v1/suspend-account": {"principal": f"user:{document}"},
    }
    options = DIRECT_TCP_OPTIONS if header else ("--listen", "127.0.0.1:0")
    has_direct_callers = use_tcp or header is not None
    with start_agent(config_path, *options, has_direct_callers=has_direct_callers) as agent:
        headers = JSON_HEADERS | {"Authorization": f"Bearer {agent.token_path.read_text().strip()}"}
        headers |= {header: "proxy"} if header else {}
        for path, fields in widenings.items():
            reply = agent.send_request("POST", path, fields, headers, use_tcp)
            assert (reply.status, reply.body.get("error")) == (400, "bad_input"), path
            assert "deadline_ms" in reply.body["message"]
        assert agent.post("/v1/acl", document=document)["entries"] == []
        for path, fields in widenings.items():
            body = fields | {"deadline_ms": get_time_ms() + 600_000}
            assert agent.send_request("POST", path, body, headers, use_tcp).status == 200, path
        for path, fields in narrowings.items():
            assert agent.send_request("POST", path, fields, headers, use_tcp).status == 200, path


@pytest.mark.parametrize(("value", "expected_status"), [("1", 200), ("0", 400), ("", 400)])
def test_variable_for_direct_callers_takes_the_usual_spellings(
    config_path, document, value, expected_status
):
    command = ("env", f"FRESHLEDGER_DIRECT_CALLERS={value}", PROGRAM, "agent", "--json")
    with start_process(*command, "--config", config_path, "--timeout", "60s") as process:
        agent = Agent(process)
        grant = {"document": document, "principal": "user:ann", "role": "editor"}
        with agent.open_connection().sock as caller:
            caller.sendall(encode_request(agent, "/v1/grant", **grant))
            assert read_statuses(caller, 1) == [expected_status]
