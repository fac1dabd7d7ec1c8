"""Calls the agents and the CLI, and records each request with its response."""

import http.client
import itertools
import json
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .history import Json, Recorder
from .timeline import get_object, get_tag

UNKNOWN_OUTCOME_ERRORS = ("outcome_unknown", "connection_lost")
PAGE_COUNT_MAX = 2000
tag_counter = itertools.count()


def build_document_write(document: str, action: str, **fields: object) -> Json:
    return {"kind": "document", "document": document, "changes": [{"action": action, **fields}]}


def build_group_write(group: str, action: str, principal: str, **fields: object) -> Json:
    change = {"action": action, "principal": principal, **fields}
    return {"kind": "group", "group": group, "changes": [change]}


def post_request(socket_path: str, endpoint: str, body: Json, timeout: float) -> Json:
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    try:
        connection.sock.settimeout(timeout)
        connection.sock.connect(socket_path)
        headers = {"content-type": "application/json"}
        connection.request("POST", f"/v1/{endpoint}", json.dumps(body).encode(), headers)
        return dict(json.loads(connection.getresponse().read()))
    except (OSError, http.client.HTTPException) as error:
        return {"error": "connection_lost", "message": repr(error)}
    finally:
        connection.close()


def build_arguments(fields: Json) -> list[str]:
    """Translate the fields of a request into the CLI's positional arguments and options."""
    positional = ["document", "group", "account", "principal", "parent", "granted_role"]
    arguments = [fields[name] for name in positional if name in fields]
    for name, value in fields.items():
        if name not in positional and value is not False:
            option = "--expires" if name == "expires_at" else "--" + name.replace("_", "-")
            arguments += [option] if value is True else [option, str(value)]
    return arguments


def build_write_arguments(write: Json) -> list[str]:
    fields = {**write, **write.get("changes", [{}])[0]}
    kind = fields.pop("kind")
    command = fields.pop("action", kind).replace("_", "-")
    fields.pop("changes", None)
    fields["inherit"] = fields.get("no_inherit") is False
    if "role" in fields:
        fields["granted_role"] = fields.pop("role")
    return ["group"] * (kind == "group") + [command, *build_arguments(fields)]


class Client:
    """One thread's access to the programs that `settings.json` names."""

    def __init__(self, directory: Path, recorder: Recorder, name: str, seed: int) -> None:
        self.directory, self.recorder, self.name = directory, recorder, name
        self.random = random.Random(f"{seed} {name}")
        self.settings: Json = {}
        self.load_settings()

    def load_settings(self) -> None:
        self.settings = json.loads((self.directory / "settings.json").read_text())

    def create_id(self) -> str:
        return f"{self.name}.{next(tag_counter)}"

    def call_agent(self, endpoint: str, body: Json, timeout: float, socket_path: str = "") -> Json:
        start = time.time()
        path = socket_path or self.random.choice(self.settings["sockets"])
        response = post_request(path, endpoint, body, timeout)
        client = "a restored agent" if socket_path else "an agent"
        return {"start": start, "end": time.time(), "response": response, "client": client}

    @contextmanager
    def restore_backup(self) -> Iterator[list[str]]:
        """Yield a command prefix that uses a copy of the client's files from before all faults."""
        with tempfile.TemporaryDirectory(dir=self.settings["scratch_directory"]) as directory:
            shutil.copytree(self.settings["client_backup"], directory, dirs_exist_ok=True)
            prefix = self.random.choice(self.settings["host_prefixes"])
            variable = f"FRESHLEDGER_CONFIG={directory}/client.toml"
            yield [*prefix, "env", variable, self.settings["program"]]

    def call_cli(self, arguments: list[str]) -> Json:
        with self.restore_backup() as prefix:
            start = time.time()
            command = [*prefix, *arguments, "--json", "--timeout", "2s"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            call = {"start": start, "end": time.time(), "exit_code": result.returncode}
        response = json.loads(result.stdout or '{"error": "no_output"}')
        return {**call, "response": response, "client": "the CLI"}

    def record_call(self, record_type: str, call: Json, **fields: object) -> None:
        is_upgrading = self.settings["stage"] == "upgrading"
        self.recorder.append_record(record_type, may_be_unsupported=is_upgrading, **call, **fields)
        if call["response"].get("error") in ("connection_lost", "unavailable", "overloaded"):
            time.sleep(0.02)

    def send_read(
        self, endpoint: str, body: Json, uses_cli: bool = False, socket_path: str = ""
    ) -> Json:
        if uses_cli:
            call = self.call_cli([*endpoint.split("/"), *build_arguments(body)])
        else:
            call = self.call_agent(endpoint, body, 30, socket_path)
        self.record_call("read", call, endpoint=endpoint, body=body)
        return dict(call["response"])

    def send_writes(
        self, writes: list[Json], timeout: float = 4, uses_cli: bool = False
    ) -> list[Json]:
        """Send `writes` in one call, and abandon it after `timeout` seconds."""
        writes = [{"actor": f"service:{self.create_id()}", **write} for write in writes]
        deadline_ms = int((time.time() + timeout) * 1000)
        if uses_cli:
            call = self.call_cli(build_write_arguments(writes[0]))
            deadline_ms = int(call["end"] * 1000) + 1
        else:
            endpoint, body = ("writes", {"writes": writes}) if writes[1:] else ("write", writes[0])
            if writes[0]["kind"] == "revoke_all":
                endpoint, body = "revoke-all", {it: body[it] for it in body if it != "kind"}
            call = self.call_agent(endpoint, {**body, "deadline_ms": deadline_ms}, timeout + 0.05)
        responses = call["response"].get("results", [call["response"]] * len(writes))
        for write, response in zip(writes, responses, strict=True):
            error = response.get("error")
            outcome = (
                "unknown" if error in UNKNOWN_OUTCOME_ERRORS else "refused" if error else "saved"
            )
            self.recorder.append_record(
                "write",
                **{**call, "response": response},
                tag=get_tag(write),
                object=get_object(write),
                body=write,
                deadline=deadline_ms / 1000,
                outcome=outcome,
            )
        if any("error" in response for response in responses):
            time.sleep(0.02)
        return list(responses)

    def save_writes(self, *writes: Json) -> bool:
        return all("error" not in it for it in self.send_writes(list(writes)))

    def read_listing(
        self,
        endpoint: str,
        body: Json,
        uses_cli: bool = False,
        on_page: Callable[[], object] = lambda: None,
    ) -> None:
        """Read each page from a random agent, and repeat a failed page up to three times."""
        pages: list[Json] = []
        token: Json = {}
        failure_count, is_complete = 0, False
        while not is_complete and failure_count < 4 and len(pages) < PAGE_COUNT_MAX:
            if uses_cli:
                call = self.call_cli([endpoint, *build_arguments({**body, **token})])
            else:
                call = self.call_agent(endpoint, {**body, **token}, 30)
            response = call["response"]
            if "error" in response:
                self.record_call("read", call, endpoint=endpoint, body={**body, **token})
                failure_count += 1
                continue
            items = next(value for value in response.values() if isinstance(value, list))
            items = [{name: item[name] for name in item if name != "grant"} for item in items]
            pages.append({"start": call["start"], "end": call["end"], "items": items})
            token = {"page_token": response.get("next_page_token")}
            is_complete = not token["page_token"]
            on_page()
        self.recorder.append_record(
            "listing",
            endpoint=endpoint,
            body=body,
            pages=pages,
            is_complete=is_complete,
            is_endless=len(pages) == PAGE_COUNT_MAX,
        )
