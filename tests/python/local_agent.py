"""Runs `freshledger agent`, and validates every exchange against its OpenAPI description."""

import contextlib
import http.client
import json
import socket
import time
from dataclasses import dataclass
from pathlib import Path

from jsonschema import Draft202012Validator

from local_cluster import PROGRAM, REPOSITORY, start_process

OPENAPI = json.loads((REPOSITORY / "crates/agent/openapi.json").read_text())
JSON_HEADERS = {"Content-Type": "application/json"}
# The agent fails a widening write without `deadline_ms` if 1 s separates two of its 100 ms ticks.
PAUSE_SECONDS_MIN = 0.9
ATTEMPT_COUNT_MAX = 3
PAUSE_MESSAGES = ("while the agent was paused", "the caller stopped waiting")


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: object


def validate_value(value, media):
    validator = Draft202012Validator(media["schema"] | {"components": OPENAPI["components"]})
    violations = [f"{error.json_path}: {error.message}" for error in validator.iter_errors(value)]
    assert not violations, violations


def parse_reply(operation, response):
    responses = operation["responses"]
    described = responses.get(str(response.status), responses["default"])
    if "$ref" in described:
        described = OPENAPI["components"]["responses"][described["$ref"].split("/")[-1]]
    media_type, text = response.headers.get_content_type(), response.read().decode()
    if media_type == "application/x-ndjson":
        body = values = [json.loads(line) for line in text.splitlines()]
    else:
        body = json.loads(text) if media_type == "application/json" else text
        values = [body]
    for value in values:
        validate_value(value, described["content"][media_type])
    assert response.headers["Cache-Control"] == "no-store"
    return Reply(response.status, response.headers, body)


def is_failed_by_pause(body: object, reply: Reply) -> bool:
    if reply.status == 200 or not isinstance(body, dict) or "deadline_ms" in body:
        return False
    return any(message in str(reply.body) for message in PAUSE_MESSAGES)


class Agent:
    def __init__(self, process):
        self.process = process
        announcement = json.loads(process.stdout.readline())
        self.socket_path = Path(announcement["socket"])
        self.token_path = Path(announcement["token_file"])
        self.url = announcement["url"]
        self._last_reply_time = self._retry_deadline = time.monotonic()

    def open_connection(self, use_tcp=False):
        if use_tcp:
            return http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=120)
        connection = http.client.HTTPConnection("localhost")
        connection.auto_open = False
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(str(self.socket_path))
        connection.sock.settimeout(120)
        return connection

    def send_request(self, method, path, body=None, headers=JSON_HEADERS, use_tcp=False):
        """Repeat a write that a stall of the host has failed, as the agent's callers must."""
        for _ in range(ATTEMPT_COUNT_MAX):
            previous_time = self._last_reply_time
            reply = self._send_request_once(method, path, body, headers, use_tcp)
            now = self._last_reply_time = time.monotonic()
            if now - previous_time >= PAUSE_SECONDS_MIN:
                # The agent refuses new requests too, until it has found its listener empty.
                self._retry_deadline = now + PAUSE_SECONDS_MIN
            if now > self._retry_deadline or not is_failed_by_pause(body, reply):
                break
        return reply

    def _send_request_once(self, method, path, body, headers, use_tcp):
        unknown = {"responses": {"default": OPENAPI["components"]["responses"]["Error"]}}
        operation = OPENAPI["paths"].get(path, {}).get(method.lower(), unknown)
        with contextlib.closing(self.open_connection(use_tcp)) as connection:
            encoded = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, encoded, headers)
            reply = parse_reply(operation, connection.getresponse())
        if reply.status == 200 and isinstance(body, dict):
            validate_value(body, operation["requestBody"]["content"]["application/json"])
        options = body if isinstance(body, dict) else {}
        has_versions = not (options.get("omit_versions") or options.get("decision_only"))
        if path in ("/v1/check", "/v1/checks") and has_versions:
            for result in reply.body.get("results", [reply.body]):
                assert "version" in result or "error" in result, result
        return reply

    def post(self, path, expected_status=200, **fields):
        reply = self.send_request("POST", path, fields)
        assert reply.status == expected_status, reply.body
        return reply.body

    def get(self, path):
        return self.send_request("GET", path)

    def fetch_samples(self) -> dict[str, float]:
        lines = self.get("/metrics").body.splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("freshledger_agent_"): float(value) for name, value in samples}

    def get_decision(self, document, principal, **fields):
        return self.post("/v1/check", document=document, principal=principal, **fields)["decision"]

    def stop(self):
        self.process.terminate()
        assert self.process.wait(timeout=120) == 0


@contextlib.contextmanager
def start_agent(config_path, *options, timeout="60s", has_direct_callers=True):
    """Start an agent. With `has_direct_callers`, its Unix socket needs no `deadline_ms`."""
    arguments = ("--config", config_path, "--json", "--timeout", timeout, *options)
    variable = f"FRESHLEDGER_DIRECT_CALLERS={str(has_direct_callers).lower()}"
    with start_process("env", variable, PROGRAM, "agent", *arguments) as process:
        yield Agent(process)


def build_write(document, *changes):
    return {"kind": "document", "document": document, "changes": list(changes)}


def build_grant(principal, role="viewer"):
    return {"action": "grant", "principal": principal, "role": role}


def build_evaluation(document, user="ann", action="read"):
    return {
        "subject": {"type": "user", "id": user},
        "action": {"name": action},
        "resource": {"type": "document", "id": document},
    }
