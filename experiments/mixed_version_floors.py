"""Checks certification in a cell whose nodes run two versions, on loopback.

Usage: mixed_version_floors.py OLD_PROGRAM NEW_PROGRAM BASE_PORT

It upgrades nodes 1 to 5 in turn. At each stage it writes and reads through every node, with all
nodes up and with two paused. It then reads through a node that lacks an unacknowledged revocation.
It needs `ss`, and 20 free ports from BASE_PORT.
"""

import asyncio
import contextlib
import json
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

NODES = [1, 2, 3, 4, 5]
OLD_PROGRAM, NEW_PROGRAM, BASE_PORT = sys.argv[1], sys.argv[2], int(sys.argv[3])


class Cluster:
    """Five nodes with one shard, whose peer connections pass through a proxy."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.stalled_link: tuple[int, int] | None = None

    async def run_command(self, *arguments: object) -> Any:
        process = await asyncio.create_subprocess_exec(
            OLD_PROGRAM,
            "--json",
            *map(str, arguments),
            env={"FRESHLEDGER_CONFIG": str(self.directory / "client.toml")},
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        return json.loads((await process.communicate())[0])

    async def start_proxy(self, node: int) -> None:
        public_port, private_port = BASE_PORT + 4 + node, BASE_PORT + 14 + node
        config_file = self.directory / f"nodes/{node}/node.toml"
        config = config_file.read_text().replace(f":{public_port}", f":{private_port}")
        runtime_setting = f'runtime_directory = "{self.directory}/runtime-{node}"'
        config_file.write_text(re.sub("runtime_directory = .*", runtime_setting, config))

        async def handle_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                source = self.find_node(writer.get_extra_info("peername")[1], public_port)
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", private_port)
                await asyncio.gather(
                    self.copy_bytes((source, node), reader, node_writer),
                    self.copy_bytes((node, source), node_reader, writer),
                )

        await asyncio.start_server(handle_connection, "127.0.0.1", public_port)

    def find_node(self, source_port: int, destination_port: int) -> int:
        """Returns the node that owns a connection, or 0 if the connection has closed."""
        condition = f"sport = :{source_port} and dport = :{destination_port}"
        pids = re.findall(
            r"pid=(\d+)", subprocess.check_output(["ss", "-tnp", condition], text=True)
        )
        return next(
            (node for node, process in self.processes.items() if str(process.pid) in pids), 0
        )

    async def copy_bytes(
        self, link: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                while self.stalled_link == link:
                    await asyncio.sleep(0.01)
                writer.write(data)
                await writer.drain()

    def stop_node(self, node: int) -> None:
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def start_node(self, node: int, program: str) -> None:
        command = [program, "node", "--config", f"{self.directory}/nodes/{node}/node.toml"]
        self.processes[node] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    async def wait_for_leader(self) -> int:
        """Waits until all replicas are active and leadership has had time to settle."""
        async with asyncio.timeout(60):
            while True:
                await asyncio.sleep(3)
                status = await self.run_command("cluster", "status", "--dir", self.directory)
                shard = status["shards"][0]
                if shard["active_replica_count"] == len(NODES) and shard["leader"]:
                    return int(shard["leader"])


async def check_node_pair(cluster: Cluster, writer: int, reader: int) -> None:
    grant = [f"document-{writer}-{reader}", "user:alice"]
    for write, expected in [
        (["grant", *grant, "viewer"], "allowed"),
        (["revoke", *grant], "denied"),
    ] * 3:
        receipt = await cluster.run_command(*write, "--node", writer)
        assert receipt.get("changed"), receipt
        answer = await cluster.run_command("check", *grant, "--node", reader)
        assert answer.get("decision") == expected, answer


async def check_nodes(cluster: Cluster, nodes: list[int]) -> None:
    """Pauses all other nodes, and writes and reads through each pair of `nodes`."""
    paused_processes = [cluster.processes[node] for node in NODES if node not in nodes]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(1.5)
    for writer in nodes:
        await asyncio.gather(*(check_node_pair(cluster, writer, reader) for reader in nodes))
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)


async def read_through_lagging_node(cluster: Cluster) -> str:
    """A follower forwards a revocation, and receives nothing more from the leader."""
    leader = await cluster.wait_for_leader()
    follower = max(node for node in NODES if node != leader)
    grant = ["roadmap", "user:alice"]
    assert (await cluster.run_command("grant", *grant, "viewer", "--node", follower))["changed"]
    cluster.stalled_link = (leader, follower)
    receipt = await cluster.run_command("revoke", *grant, "--node", follower, "--timeout", "2s")
    assert receipt.get("error") == "outcome_unknown", receipt
    answer = await cluster.run_command("check", *grant, "--node", follower, "--timeout", "2s")
    assert (await cluster.run_command("check", *grant, "--node", leader))["decision"] == "denied"
    cluster.stalled_link = None
    return f"leader {leader}, lagging node {follower}: {answer.get('decision') or answer['error']}"


async def run_upgrade(cluster: Cluster) -> None:
    await cluster.run_command(
        "cluster", "init", "--dir", cluster.directory, "--shards", 1, "--base-port", BASE_PORT
    )
    try:
        for node in NODES:
            await cluster.start_proxy(node)
            cluster.start_node(node, OLD_PROGRAM)
        for upgraded_count in range(len(NODES) + 1):
            if upgraded_count:
                cluster.stop_node(upgraded_count)
                cluster.start_node(upgraded_count, NEW_PROGRAM)
            for nodes in [NODES, [1, 2, 3], [3, 4, 5]]:
                await cluster.wait_for_leader()
                await check_nodes(cluster, nodes)
            print(f"{upgraded_count} upgraded, {await read_through_lagging_node(cluster)}")
    finally:
        for node in NODES:
            cluster.stop_node(node)


with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary_directory:
    asyncio.run(run_upgrade(Cluster(Path(temporary_directory) / "cluster")))
