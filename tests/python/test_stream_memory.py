"""The memory of change streams and of the CLI's histories does not follow the log's size."""

import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from local_agent import build_grant, build_write, start_agent
from local_cluster import PROGRAM, start_cluster
from test_agent_bounds import get_peak_memory_bytes, post_bytes
from test_agent_long_reads import apply_writes
from test_agent_memory import send_request

WRITE_COUNT = 150
CHANGES_PER_CURSOR = 10_000
# Half of the read memory, and the pages that are read beside it.
STREAM_MEMORY_BYTES_MAX = (512 + 256) << 20


@pytest.fixture(scope="module")
def cluster():
    """The log of the document `long` has 40 MB, and twice that as JSON."""
    grants = [build_grant(f"user:{index}" + '"' * 250) for index in range(1_000)]
    with start_cluster(shard_count=1) as running:
        for _ in range(WRITE_COUNT // 25):
            apply_writes(running.config_path, [build_write("long", *grants)] * 25)
        yield running


def parse_changes(text: bytes) -> list[Any]:
    """Return a whole stream's changes. The padding leaves make it long enough for early cursors."""
    *lines, last_line = map(json.loads, text.splitlines())
    assert last_line["is_caught_up"]
    cursor_lines = [line for line in lines if line["kind"] == "cursor"]
    assert not any(line["is_caught_up"] for line in cursor_lines)
    assert len(cursor_lines) <= len(lines) // CHANGES_PER_CURSOR
    return [line for line in lines if line["kind"] != "cursor"]


def test_unread_change_streams_share_a_bound_and_stop_no_other_read(config_path):
    with start_agent(config_path, timeout="10m") as agent, contextlib.ExitStack() as stack:
        responses = []
        for _ in range(200):
            connection = send_request(stack, agent, "/v1/changes", {"all": True})
            responses.append(stack.enter_context(connection.getresponse()))
            assert responses[-1].status == 200
            assert get_peak_memory_bytes(agent) < STREAM_MEMORY_BYTES_MAX
        status, text = post_bytes(agent, "/v1/changes", b'{"all": true}')
        assert status == 200
        changes = parse_changes(text)
        assert [change["index"] for change in changes] == list(range(len(changes)))
        assert sum(change.get("document") == "long" for change in changes) == WRITE_COUNT
        assert parse_changes(responses[-1].read()) == changes
        assert len(agent.post("/v1/acl", document="long")["entries"]) == 1_000


def run_with_peak_memory(*arguments):
    """Return the standard output of the program, and its peak memory while it waits to print."""
    with subprocess.Popen([PROGRAM, *arguments], stdout=subprocess.PIPE) as process:
        assert process.stdout
        first_byte = process.stdout.read(1)
        status = dict(
            line.split(":") for line in Path(f"/proc/{process.pid}/status").read_text().splitlines()
        )
        return first_byte + process.stdout.read(), int(status["VmHWM"].split()[0]) << 10


@pytest.mark.parametrize("is_json", [True, False], ids=["json", "text"])
def test_long_history_of_the_cli_is_complete_and_not_held_in_memory(config_path, is_json):
    options = ("--config", config_path, "--timeout", "10m") + ("--json",) * is_json
    text, peak_bytes = run_with_peak_memory("history", "long", *options)
    if is_json:
        indexes = [entry["index"] for entry in json.loads(text)["entries"]]
    else:
        header, *rows = text.splitlines()
        assert header.startswith(b"INDEX")
        indexes = [int(row.split()[0]) for row in rows]
    assert (len(indexes), indexes) == (WRITE_COUNT, sorted(set(indexes)))
    assert peak_bytes < 96 << 20
