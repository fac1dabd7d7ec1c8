"""The agent's bounds on memory and descriptors, and its credential's lifecycle."""

import contextlib
import http.client
import json
import re
import shutil
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_agent import JSON_HEADERS, Agent, build_grant, build_write, start_agent
from local_cluster import PROGRAM, Cluster, run_program, start_process, wait_until

BODY_BYTES_MAX = 16 << 20
# The figures of docs/reference/limits.md.
PARSING_MEMORY_BYTES_MAX = 512 << 20
CHECK_MEMORY_BYTES_MAX = 1024 << 20


def get_peak_memory_bytes(agent: Agent) -> int:
    status = Path(f"/proc/{agent.process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+) kB", status)[0]) << 10


def post_bytes(agent: Agent, path: str, body: bytes) -> tuple[int, bytes]:
    with contextlib.closing(agent.open_connection()) as connection:
        connection.sock.settimeout(600)
        connection.request("POST", path, body, JSON_HEADERS)
        response = connection.getresponse()
        return response.status, response.read()


@pytest.mark.parametrize("item", ["0", '"a"', "[0]", '{"":0}'])
@pytest.mark.parametrize(
    ("path", "prefix"),
    [
        ("/v1/write", '{"kind":"document","changes":['),
        ("/v1/reconcile", '{"documents":['),
        ("/v1/heads", '{"since":{"format":"freshledger-heads","format_version":1,"heads":['),
    ],
)
def test_large_invalid_bodies_take_bounded_memory(
    config_path: Path, path: str, prefix: str, item: str
) -> None:
    suffix = "null]}}" if path == "/v1/heads" else "null]}"
    full_count = (BODY_BYTES_MAX - 100) // (len(item) + 1)
    accepted_count = 1_999_000 // (2 if item[0] in "[{" else 1)
    with start_agent(config_path) as agent, ThreadPoolExecutor(4) as executor:
        for item_count in (full_count, accepted_count):
            body = (prefix + f"{item}," * item_count + suffix).encode().ljust(BODY_BYTES_MAX)
            replies = executor.map(post_bytes, [agent] * 4, [path] * 4, [body] * 4)
            assert [status for status, _ in replies] == [400] * 4
        assert get_peak_memory_bytes(agent) < PARSING_MEMORY_BYTES_MAX


def test_error_quotes_only_the_start_of_a_large_field(agent: Agent) -> None:
    message = agent.post("/v1/check", 400, **{"é" * 1_000_000: 1})["message"]
    assert 100 < len(message.encode()) <= 2_048


def test_concurrent_batches_of_group_checks_take_bounded_memory(
    config_path: Path, document: str
) -> None:
    checks = [{"document": document, "principal": f"user:{index}"} for index in range(256)]
    body, batch_count = json.dumps({"checks": checks}).encode(), 48
    with start_agent(config_path, timeout="10m") as agent:
        grants = [build_grant(f"group:{document}-{index}") for index in range(256)]
        agent.post("/v1/write", **build_write(document, *grants))
        with ThreadPoolExecutor(batch_count) as executor:
            replies = executor.map(
                lambda _: post_bytes(agent, "/v1/checks", body), range(batch_count)
            )
            for status, text in replies:
                assert (status, text.count(b'"denied"')) == (200, len(checks))
        assert get_peak_memory_bytes(agent) < CHECK_MEMORY_BYTES_MAX


def test_unread_responses_count_as_pending_bodies(config_path: Path) -> None:
    checks = [{"document": "d", "principal": "anyone"}] * 10_000
    body = json.dumps({"checks": checks}).encode().ljust(BODY_BYTES_MAX)
    headers = JSON_HEADERS | {"Content-Length": "99999"}
    with start_agent(config_path) as agent, contextlib.ExitStack() as connections:
        for _ in range(4):
            connection = connections.enter_context(contextlib.closing(agent.open_connection()))
            connection.request("POST", "/v1/checks", body, JSON_HEADERS)
            response = connections.enter_context(connection.getresponse())
            assert response.status == 200
        assert agent.send_request("POST", "/v1/check", None, headers).status == 503
        response.read()
        wait_until(lambda: post_bytes(agent, "/v1/check", b" " * 99_999)[0] == 400)


def test_callers_cannot_take_the_descriptors_of_the_client(
    config_path: Path, document: str
) -> None:
    command = (PROGRAM, "agent", "--config", config_path, "--json", "--timeout", "60s")
    with (
        start_process("sh", "-c", 'ulimit -n 200 && exec "$@"', "sh", *command) as process,
        contextlib.ExitStack() as stack,
    ):
        agent = Agent(process)
        first, *_, last = [
            stack.enter_context(contextlib.closing(agent.open_connection())) for _ in range(300)
        ]
        last.sock.settimeout(60)
        refusal = http.client.HTTPResponse(last.sock)
        refusal.begin()
        assert (refusal.status, json.load(refusal)["error"]) == (503, "overloaded")
        first.request("POST", "/v1/trash", json.dumps({"document": document}), JSON_HEADERS)
        receipt = json.load(first.getresponse())
        head_path = agent.socket_path.with_name("heads")

        def has_stored_the_write() -> bool:
            heads = json.loads(head_path.read_text())["heads"] if head_path.exists() else []
            sizes = {head["shard"]: head["size"] for head in heads}
            return bool(sizes.get(receipt["shard"], 0) > receipt["leaf_index"])

        wait_until(has_stored_the_write)


def issue_credential(cluster: Cluster, role: str) -> Path:
    """Return the `client.toml` of a new credential, whose directory has its name."""
    name = f"app-{uuid.uuid4().hex[:8]}"
    run_program("credential", "issue", name, "--role", role, "--dir", cluster.directory)
    return Path(cluster.directory / "clients" / name / "client.toml")


def get_credential_path(config_path: Path) -> Path:
    return config_path.parent / str(tomllib.loads(config_path.read_text())["credential_file"])


def revoke_credential(cluster: Cluster, config_path: Path) -> None:
    run_program("credential", "revoke", config_path.parent.name, "--dir", cluster.directory)


def test_idle_agent_is_unready_from_a_revocation_until_a_new_credential(cluster: Cluster) -> None:
    old, new = issue_credential(cluster, "reader"), issue_credential(cluster, "reader")
    with start_agent(old) as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        revoke_credential(cluster, old)
        wait_until(lambda: agent.get("/ready").status == 503)
        assert "credential" in agent.get("/ready").body["message"]
        shutil.copy(get_credential_path(new), get_credential_path(old))
        wait_until(lambda: agent.get("/ready").status == 200)
        assert agent.get_decision("d", "user:ann") == "denied"


def test_rotated_credential_fails_no_request(cluster: Cluster, document: str) -> None:
    old, new = issue_credential(cluster, "reader"), issue_credential(cluster, "writer")
    with start_agent(old) as agent:
        get_credential_path(old).write_text("truncated")
        # This lets the client open its spare connections, and reload the invalid file.
        for _ in range(3):
            head_path = agent.socket_path.with_name("heads")
            head_path.unlink(missing_ok=True)
            cluster.run_client("grant", document, f"user:{uuid.uuid4().hex}", "viewer")
            agent.post("/v1/heads")
            wait_until(head_path.exists)
        shutil.copy(get_credential_path(new), get_credential_path(old))
        body = {"document": document}
        wait_until(lambda: agent.send_request("POST", "/v1/trash", body).status != 403)
        revoke_credential(cluster, old)
        agent.post("/v1/heads")
        assert agent.get_decision(document, "user:ann") == "trashed"
