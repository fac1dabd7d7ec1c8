"""An operator's steps on a loopback cluster, and the disk faults that precede them."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import tomllib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from independent_verifier import keys
from independent_verifier.records import Object
from local_cluster import PROGRAM, Cluster, probe_port, run_program, start_cluster, wait_until

ANY_EXIT_CODE = range(5)
FIRST_CELL = range(1, 6)


class Operator:
    def __init__(self, cluster: Cluster, shard_count: int) -> None:
        self.cluster, self.directory, self.shard_count = cluster, cluster.directory, shard_count
        self.backup_directory = cluster.directory.with_name("backup")
        self._client_numbers = itertools.count()

    def run_command(self, *arguments: object, exit_codes: Iterable[int] = (0,)) -> Any:
        """Run a command that takes `--dir`, and return its JSON."""
        options = ("--dir", self.directory, "--json")
        return json.loads(run_program(*arguments, *options, exit_codes=exit_codes).stdout)

    def create_client(self) -> Cluster:
        """Return a writer that has a copy of the current manifest, and no heads."""
        name = f"client-{next(self._client_numbers)}"
        self.run_command("credential", "issue", name, "--role", "writer")
        source = self.directory / "clients" / name
        return Cluster(shutil.copytree(source, self.directory.with_name(name)))

    def get_decision(self, document: str, principal: str) -> str:
        """Return a new client's decision, or the name of its error."""
        client = self.create_client()
        result = client.run_client("check", document, principal, exit_codes=ANY_EXIT_CODE)
        return str(result.get("decision") or result["error"])

    def find_document(self, shard: int) -> str:
        return self._find_id("document-", keys.get_document_object, shard)

    def find_account(self, shard: int) -> str:
        return self._find_id(
            "user:", lambda text: keys.get_account_object(keys.parse_principal(text)), shard
        )

    def _find_id(self, prefix: str, get_object: Callable[[str], Object], shard: int) -> str:
        ids = (f"{prefix}{index}" for index in itertools.count())
        return next(it for it in ids if keys.get_shard(get_object(it), self.shard_count) == shard)

    def list_fenced_shards(self) -> list[int]:
        return sorted({it for node in self.cluster.list_nodes() for it in node["fenced_shards"]})

    def get_node(self, node_id: int) -> Any:
        return next(node for node in self.cluster.list_nodes() if node["id"] == node_id)

    def get_node_path(self, node_id: int, name: str) -> Path:
        return Path(self.directory, "nodes", str(node_id), name)

    def start_nodes(self, node_ids: Iterable[int], **environment: str) -> None:
        """Start the nodes, and wait until each answers."""
        for node_id in node_ids:
            self._wait_for_free_ports(node_id)
            with self.get_node_path(node_id, "node.log").open("a") as log_file:
                process = subprocess.Popen(
                    [PROGRAM, "node", "--config", self.get_node_path(node_id, "node.toml")],
                    stderr=log_file,
                    env=os.environ | environment,
                )
            threading.Thread(target=process.wait, daemon=True).start()
        for node_id in node_ids:
            self._wait_for_node(node_id, lambda node: node["manifest_version"] is not None)

    def _wait_for_free_ports(self, node_id: int) -> None:
        """A node that is exiting releases its lock before its ports."""
        config = tomllib.loads(self.get_node_path(node_id, "node.toml").read_text())
        addresses = [value for key, value in config.items() if key.endswith("listen_address")]

        def are_ports_free() -> bool:
            with contextlib.suppress(OSError):
                for address in addresses:
                    probe_port(int(address.rpartition(":")[2]))
                return True
            return False

        wait_until(are_ports_free)

    def stop_nodes(self, node_ids: Iterable[int]) -> None:
        for node in self.cluster.list_nodes():
            if node["id"] in node_ids and node["pid"]:
                os.kill(node["pid"], signal.SIGTERM)
        for node_id in node_ids:
            self._wait_for_node(node_id, lambda node: node["pid"] is None)

    def _wait_for_node(self, node_id: int, condition: Callable[[Any], bool]) -> None:
        wait_until(lambda: condition(self.get_node(node_id)))

    def power_off_hosts(self, node_ids: Iterable[int]) -> None:
        self.stop_nodes(node_ids)
        for node_id in node_ids:
            config = tomllib.loads(self.get_node_path(node_id, "node.toml").read_text())
            shutil.rmtree(config["runtime_directory"], ignore_errors=True)

    def copy_disks(self, name: str, node_ids: Iterable[int]) -> None:
        """Copy the data directory of each stopped node to its sibling `name`."""
        for node_id in node_ids:
            shutil.copytree(self.get_node_path(node_id, "data"), self.get_node_path(node_id, name))

    def save_disks(self, name: str, node_ids: Iterable[int] = FIRST_CELL) -> None:
        self.stop_nodes(node_ids)
        self.copy_disks(name, node_ids)
        self.run_command("cluster", "up")

    def install_disks(self, name: str, node_ids: Iterable[int] = FIRST_CELL) -> None:
        """Reboot the nodes on the copies of `save_disks`, and leave them stopped."""
        self.power_off_hosts(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_node_path(node_id, "data"))
            self.get_node_path(node_id, name).rename(self.get_node_path(node_id, "data"))

    def kill_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            os.kill(self.get_node(node_id)["pid"], signal.SIGKILL)

    def lose_disks(self, node_ids: list[int]) -> None:
        self.power_off_hosts(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_node_path(node_id, "data"))

    def list_members(self, cell: int) -> list[int]:
        nodes = self.cluster.list_nodes()
        return [it["id"] for it in nodes if (it["cell"], it["role"]) == (cell, "voter")]

    def recover_cell(self, cells: int | str, *options: object) -> Any:
        """Stop the comma-separated `cells`, and follow the runbook's recovery."""
        for cell in str(cells).split(","):
            self.run_command("cluster", "down", "--cell", cell)
        options = ("--cell", cells, "--yes", "--timeout", "120s", *options)
        return self.run_command("cluster", "recover", *options)

    def recover_from_lost_disks(self, surviving_ids: list[int], lost_ids: list[int]) -> None:
        self.power_off_hosts(surviving_ids)
        self.lose_disks(lost_ids)
        self.recover_cell(self.get_node(lost_ids[0])["cell"])

    def assert_start_refused(
        self, node_ids: Iterable[int], expected: str, **environment: str
    ) -> None:
        for node_id in node_ids:
            command = [PROGRAM, "node", "--config", str(self.get_node_path(node_id, "node.toml"))]
            env = os.environ | environment
            result = subprocess.run(command, env=env, capture_output=True, timeout=60, check=False)
            assert result.returncode != 0, result
            assert expected in result.stderr.decode(), result

    def make_backup(self, exit_codes: Iterable[int] = (0,)) -> Any:
        arguments = ("cluster", "backup", "--to", self.backup_directory)
        return self.run_command(*arguments, exit_codes=exit_codes)

    def restore_backup(self) -> None:
        """Follow steps 2 to 5 of the backup guide."""
        self.run_command("cluster", "down")
        for path in self.directory.glob("nodes/*/data"):
            shutil.rmtree(path)
        self.run_command("cluster", "restore", "--from", self.backup_directory, "--yes")
        self.run_command("cluster", "up")


@contextlib.contextmanager
def start_operator(node_count: int = 5, shard_count: int = 2) -> Iterator[Operator]:
    with start_cluster(node_count, shard_count) as cluster:
        yield Operator(cluster, shard_count)
