"""Runs the program under test, and clusters of its processes on loopback."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("FRESHLEDGER_PROGRAM", str(REPOSITORY / "target/debug/freshledger"))
PORTS_PER_NODE = 3


def run_program(*arguments, exit_codes=(0,)):
    command = [PROGRAM, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert result.returncode in exit_codes, result
    return result


def find_free_ports(count):
    """Return the first of `count` consecutive free ports below the ephemeral range."""
    for _ in range(100):
        base_port = random.randrange(10_000, 32_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as listeners:
            for port in range(base_port, base_port + count):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"found no {count} consecutive free ports")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.config = tomllib.loads(self.config_path.read_text())
        self.root_key = bytes.fromhex(self.config["root_key"])

    def run_client(self, *arguments, exit_codes=(0,)):
        options = ("--config", self.config_path, "--json", "--timeout", "60s")
        return json.loads(run_program(*arguments, *options, exit_codes=exit_codes).stdout)

    def list_nodes(self):
        arguments = ("cluster", "status", "--dir", self.directory, "--json")
        return json.loads(run_program(*arguments, exit_codes=(0, 3)).stdout)["nodes"]


@contextlib.contextmanager
def start_cluster(node_count=5):
    base_port = find_free_ports(node_count * PORTS_PER_NODE)
    with tempfile.TemporaryDirectory(prefix="freshledger-") as parent:
        directory = Path(parent) / "cluster"
        run_program(
            "cluster", "init", "--dir", directory, "--nodes", node_count, "--base-port", base_port
        )
        try:
            run_program("cluster", "up", "--dir", directory)
            yield Cluster(directory)
        finally:
            run_program("cluster", "down", "--dir", directory)


def is_stopped(process_id: int) -> bool:
    paths = Path(f"/proc/{process_id}/task").glob("*/status")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return all("State:\tT" in path.read_text() for path in paths)
    return False


@contextlib.contextmanager
def pause_nodes(nodes):
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        # The signal is asynchronous, so a thread could otherwise still read the next request.
        wait_until(lambda: all(is_stopped(node["pid"]) for node in nodes))
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def start_process(*command):
    with subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {timeout_seconds} s"
        time.sleep(0.05)
