"""A loaded loopback cluster on given CPUs, which serves many runs of `freshledger-bench`."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PORTS_PER_NODE = 3
# Below the ephemeral ports.
BASE_PORTS = range(8_000, 32_000, 200)
FAILOVER_SECONDS = 3


def run_program(*arguments: object) -> bytes:
    """Returns the standard output of a command that must succeed."""
    return subprocess.run([*map(str, arguments)], check=True, stdout=subprocess.PIPE).stdout


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


@dataclass(frozen=True)
class PinnedCluster:
    """`nodes` are those of `cluster status --json`."""

    bench_program: Path
    directory: Path
    dataset_options: str
    nodes: list[dict[str, Any]]

    def build_command(self, options: str, *optional_options: str) -> list[str]:
        """Returns a command of the benchmark, with the `optional_options` that it knows."""
        usage = run_program(self.bench_program, options.split()[0], "--help").decode()
        known_options = [option for option in optional_options if option.split()[0] in usage]
        words = " ".join([options, *known_options, self.dataset_options]).split()
        config_path = str(self.directory / "client.toml")
        return [str(self.bench_program), *words, "--json", "--config", config_path]

    def signal_nodes(self, number: int, is_selected: Callable[[dict[str, Any]], bool]) -> None:
        for node in filter(is_selected, self.nodes):
            os.kill(node["pid"], number)

    def pause_nodes(self) -> None:
        self.signal_nodes(signal.SIGSTOP, lambda _: True)

    def resume_two_zones(self) -> None:
        """Resumes all nodes outside the first one's zone, and waits for their elections."""
        self.signal_nodes(signal.SIGCONT, lambda node: node["zone"] != self.nodes[0]["zone"])
        time.sleep(FAILOVER_SECONDS)


@contextlib.contextmanager
def start_pinned_cluster(
    bench_program: Path, cpus: str, node_count: int, dataset_options: str, settings: str = ""
) -> Iterator[PinnedCluster]:
    """Runs the `freshledger` beside `bench_program`. `settings` ends each node's configuration."""
    program, port_count = bench_program.with_name("freshledger"), node_count * PORTS_PER_NODE
    base_port = next(it for it in BASE_PORTS if all(map(is_port_free, range(it, it + port_count))))
    with tempfile.TemporaryDirectory(prefix="freshledger-") as parent:
        directory = Path(parent) / "cluster"
        options = ("--dir", directory, "--nodes", node_count, "--base-port", base_port)
        run_program(program, "cluster", "init", *options)
        for path in directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text() + settings)
        cluster = PinnedCluster(bench_program, directory, dataset_options, [])
        try:
            run_program("taskset", "-c", cpus, program, "cluster", "up", "--dir", directory)
            status = run_program(program, "cluster", "status", "--dir", directory, "--json")
            cluster.nodes.extend(json.loads(status)["nodes"])
            run_program(*cluster.build_command("load"))
            yield cluster
        finally:
            cluster.signal_nodes(signal.SIGCONT, lambda _: True)
            run_program(program, "cluster", "down", "--dir", directory)
