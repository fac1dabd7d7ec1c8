"""Runs the program under test, and clusters of its processes on loopback."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("FRESHLEDGER_PROGRAM", str(REPOSITORY / "target/debug/freshledger"))
PORTS_PER_NODE = 3
PRINTED_LOG_LINE_COUNT = 25
# The blocks of `PortReservation` in crates/cluster/src/ports.rs, which the Rust tests use.
PORT_MIN, BLOCK_COUNT, BLOCK_PORT_COUNT = 12_288, 160, 128


def run_program(*arguments, exit_codes=(0,)):
    command = [PROGRAM, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert result.returncode in exit_codes, result
    return result


def probe_port(port: int) -> None:
    """Raise `OSError` if a node could not listen on `port`."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of `port_count` ports. A listener on their block's guard port owns them."""
    assert port_count <= BLOCK_PORT_COUNT, f"port_count is {port_count}"
    # Block 0 belongs to the stored clusters.
    for block in random.sample(range(1, BLOCK_COUNT), BLOCK_COUNT - 1):
        base_port, guard_port = PORT_MIN + block * BLOCK_PORT_COUNT, PORT_MIN - BLOCK_COUNT + block
        with contextlib.ExitStack() as guard:
            try:
                guard.enter_context(socket.create_server(("127.0.0.1", guard_port)))
                for port in range(base_port, base_port + BLOCK_PORT_COUNT):
                    probe_port(port)
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"none of the {BLOCK_COUNT} port blocks is free")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.config = tomllib.loads(self.config_path.read_text())
        self.root_key = bytes.fromhex(self.config["root_key"])

    def run_client(self, *arguments, exit_codes=(0,), timeout: str = "60s"):
        options = ("--config", self.config_path, "--json", "--timeout", timeout)
        return json.loads(run_program(*arguments, *options, exit_codes=exit_codes).stdout)

    def list_nodes(self):
        arguments = ("cluster", "status", "--dir", self.directory, "--json")
        return json.loads(run_program(*arguments, exit_codes=(0, 3)).stdout)["nodes"]


@contextlib.contextmanager
def initialize_cluster(directory: Path, node_count: int, shard_count: int) -> Iterator[Cluster]:
    """Yield a new cluster in `directory`. Then stop it, and remove its runtime directories."""
    with reserve_ports(node_count * PORTS_PER_NODE) as base_port:
        options = ("--nodes", node_count, "--shards", shard_count, "--base-port", base_port)
        run_program("cluster", "init", "--dir", directory, *options)
        config = tomllib.loads((directory / "nodes/1/node.toml").read_text())
        # The prefix holds the cluster's random id. Later nodes and restored copies share it.
        prefix = Path(config["runtime_directory"].removesuffix("1"))
        try:
            yield Cluster(directory)
        finally:
            for path in sorted(directory.glob("nodes/*/node.log")):
                for line in path.read_text(errors="replace").splitlines()[-PRINTED_LOG_LINE_COUNT:]:
                    print(f"node {path.parent.name}: {line}")
            try:
                run_program("cluster", "down", "--dir", directory)
            finally:
                for path in prefix.parent.glob(f"{prefix.name}*"):
                    shutil.rmtree(path, ignore_errors=True)


@contextlib.contextmanager
def create_cluster(node_count=5, shard_count=64):
    """Yield a cluster that has never started. pytest shows its nodes' logs after a failure."""
    with (
        tempfile.TemporaryDirectory(prefix="freshledger-") as parent,
        initialize_cluster(Path(parent) / "cluster", node_count, shard_count) as cluster,
    ):
        yield cluster


@contextlib.contextmanager
def start_cluster(node_count=5, shard_count=64):
    with create_cluster(node_count, shard_count) as cluster:
        run_program("cluster", "up", "--dir", cluster.directory)
        yield cluster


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
