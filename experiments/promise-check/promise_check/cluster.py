"""Deploys nodes and agents as docs/guide/deployment.md describes, each on a host of its own."""

import json
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .history import Json, Recorder
from .hosts import Host, create_router, run_script, set_link_faults, wait_until

NODE_SETTINGS = """[settings.clients]
thread_count = 2
[settings.storage]
cache_mib = 64
apply_thread_count = 2
local_leaves_mib = 1
checkpoint_interval_seconds = {checkpoint_seconds}
"""
AGENT_TIMEOUTS = ["5s", "2s", "1s"]
IDENTITY_STEP = 1_000_000
RECOVERY_TIMEOUT_SECONDS = 90


class PromiseViolationError(Exception):
    """The cluster did not recover, so the scenario cannot continue. The history has the cause."""


class Cluster:
    """Needs private network, mount and pid namespaces, with which its processes and disks end."""

    def __init__(self, directory: Path, program: Path, seed: int) -> None:
        self.directory, self.program, self.random = directory, program, random.Random(seed)
        self.recorder = Recorder(directory, "faults")
        self.disks = directory / "disks"
        self.ledger = self.disks / "ledger"
        self.nodes: dict[int, Host] = {}
        self.agents: list[Host] = []
        self.restore_hosts: list[Host] = []
        self.host_count = 0
        self.status: Json = {}
        for path in (self.disks, directory / "logs"):
            path.mkdir()
        run_script(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", str(self.disks)], "")
        create_router()

    def log_step(self, message: str) -> None:
        print(f"{time.strftime('%H:%M:%S')} {time.time():.2f} {message}", flush=True)

    def count_event(self, name: str, count: int = 1) -> None:
        self.recorder.append_record("event", name=name, count=count)

    def record_assertion(self, holds: bool, promise: str, message: str) -> None:
        self.recorder.append_record("assertion", holds=holds, promise=promise, message=message)

    def create_host(self) -> Host:
        self.host_count += 1
        name = f"host{self.host_count}"
        return Host(self.host_count, self.disks / name, self.directory / f"logs/{name}.log")

    def build_command(self, *arguments: object) -> list[str]:
        return [str(it) for it in (self.program, *arguments, "--json")]

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = self.build_command(*arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=150)

    def run_operator_command(self, *arguments: object) -> Json:
        result = self.run_command(*arguments, "--dir", self.ledger)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return dict(json.loads(result.stdout))

    def install_node(self, node_id: int, host: Host) -> None:
        shutil.copytree(self.ledger / f"nodes/{node_id}", host.directory)
        path = host.directory / "node.toml"
        setting = f'runtime_directory = "{host.runtime_directory}"'
        path.write_text(re.sub(r'runtime_directory = ".*"', setting, path.read_text()))
        host.command = [str(self.program), "node", "--config", str(path)]
        self.nodes[node_id] = host
        self.log_step(f"node {node_id} is {host.directory.name} in zone {host.zone}")
        host.start_process()

    def plan_cell(self, cell: int) -> tuple[list[Host], str]:
        """Return five new hosts, and their part of a topology file."""
        hosts, topology = [self.create_host() for _ in range(5)], ""
        for index, host in enumerate(hosts):
            host.zone = "abc"[(cell + index // 2) % 3]
            topology += f'[[nodes]]\naddress = "{host.address}:7400"\nzone = "{host.zone}"\n'
        return hosts, topology

    def install_planned_nodes(self, hosts: list[Host]) -> bool:
        """Install the nodes of `hosts` once a command has written all their directories."""
        node_ids = {int(it.parent.name) for it in self.ledger.glob("nodes/[0-9]*/node.toml")}
        new_ids = sorted(node_ids - set(self.nodes))
        if len(new_ids) == len(hosts):
            time.sleep(1)
            for node_id, host in zip(new_ids, hosts, strict=True):
                self.install_node(node_id, host)
        return all(host.command for host in hosts)

    def start_cells(self, cell_count: int, shard_count: int) -> None:
        plans = [self.plan_cell(cell) for cell in range(cell_count)]
        topology = NODE_SETTINGS.format(checkpoint_seconds=self.random.choice([1, 3, 10]))
        for cell, (_, text) in enumerate(plans):
            topology += text.replace("[[nodes]]\n", f"[[nodes]]\ncell = {cell}\n")
        path = self.disks / "topology.toml"
        path.write_text(topology)
        self.run_operator_command("cluster", "init", "--shards", shard_count, "--topology", path)
        self.install_planned_nodes([host for hosts, _ in plans for host in hosts])
        self.wait_for_recovery()

    def add_node(self, role: str, zone: str, *options: object) -> Host:
        host = self.create_host()
        host.zone = zone
        placement = ["--address", f"{host.address}:7400", "--zone", zone, *options]
        self.install_node(
            self.run_operator_command("cluster", f"add-{role}", *placement)["id"], host
        )
        return host

    def issue_credential(self, name: str) -> Path:
        issued = self.run_operator_command("credential", "issue", name, "--role", "writer")
        return Path(issued["config"])

    def start_clients(self) -> None:
        for index, timeout in enumerate(AGENT_TIMEOUTS):
            host, config = self.create_host(), self.issue_credential(f"agent{index}")
            host.command = [str(self.program), "agent", "--config", str(config)]
            host.command += ["--timeout", timeout, "--socket", f"{host.directory}.sock"]
            self.agents.append(host)
            host.start_process()
        self.restore_hosts = [self.create_host() for _ in range(2)]
        result = self.run_command("heads", "--config", self.issue_credential("restored"))
        result.check_returncode()

    def set_stage(self, stage: str) -> None:
        settings = {
            "stage": stage,
            "program": str(self.program),
            "sockets": [f"{host.directory}.sock" for host in self.agents],
            "host_prefixes": [host.prefix for host in self.restore_hosts],
            "client_backup": str(self.ledger / "clients/restored"),
            "scratch_directory": str(self.disks),
        }
        (self.directory / "settings.new").write_text(json.dumps(settings))
        (self.directory / "settings.new").rename(self.directory / "settings.json")
        self.log_step(f"stage {stage}")

    def refresh_status(self) -> Json:
        status = json.loads(self.run_command("cluster", "status", "--dir", self.ledger).stdout)
        self.status = {"nodes": [], "cells": [], **status}
        return self.status

    def list_hosts(self, role: str, cell: int | None = None) -> list[Host]:
        """Return the hosts that have `role` in the last status, in random order."""
        hosts = [
            self.nodes[node["id"]]
            for node in self.status["nodes"]
            if node.get("role", "voter") == role and cell in (None, node["cell"])
        ]
        return self.random.sample(hosts, len(hosts))

    def list_shards(self, cell: int) -> list[int]:
        hosts = [node["id"] for node in self.status["nodes"] if node["cell"] == cell]
        return [
            it["shard"] for it in self.status["shards"] if it["leader"] % IDENTITY_STEP in hosts
        ]

    def has_five_voters(self) -> bool:
        cells = self.refresh_status()["cells"]
        return bool(cells) and all(cell["active_replica_count"] == 5 for cell in cells)

    def is_recovered(self) -> bool:
        return (
            self.has_five_voters()
            and all(node["state"] == "active" for node in self.status["nodes"])
            and all(shard["leader"] for shard in self.status["shards"])
            and len(self.list_hosts("voter")) == 5 * len(self.status["cells"])
        )

    def require_progress(
        self, predicate: Callable[[], bool], promise: str, goal: str, timeout: float
    ) -> None:
        start, holds = time.time(), wait_until(predicate, timeout)
        self.record_assertion(holds, promise, f"{goal} within {timeout} s")
        self.log_step(f"{goal}: holds={holds} after {time.time() - start:.1f} s")
        if not holds:
            self.log_step(f"status {json.dumps(self.status)}")
            raise PromiseViolationError(goal)

    def heal_faults(self) -> None:
        set_link_faults()
        for host in [*self.nodes.values(), *self.agents]:
            host.start_process()

    def wait_for_recovery(self) -> None:
        self.heal_faults()
        self.require_progress(self.is_recovered, "C3", "recovery", RECOVERY_TIMEOUT_SECONDS)
