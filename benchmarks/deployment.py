"""The hosts of the reference deployment, and the long-lived processes on each."""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass
from itertools import cycle
from pathlib import Path

# The zones of each cell's members, which repeat. Zone a is the one that fails.
CELL_ZONES = ["aabbc", "aabcc", "abbcc"]
SHARD_COUNT = 64
SEGMENT_LEAF_COUNT = 65_536
# About 3.3 GB of leaves.
UNARCHIVED_SEGMENTS_MAX = 200
START_TIMEOUT_SECONDS = 150
S3_IDENTITY = {
    "name": "benchmark",
    "credentials": [{"accessKey": "benchmark", "secretKey": "benchmark"}],
    "actions": ["Admin", "Read", "Write", "List"],
}


@dataclass(frozen=True)
class Node:
    """The cluster assigns another id to a spare or a gateway, which `enroll_hosts` returns."""

    id: int
    host: str
    cell: int | None
    zone: str
    role: str = "voter"

    @property
    def port(self) -> int:
        """The client port. Those of the peers, the metrics and the probe follow it."""
        return 7400 + 4 * self.id

    @property
    def probe_address(self) -> str:
        return f"{self.host}:{self.port + 3}"

    @property
    def archive_port(self) -> int:
        """The first of the eight ports of the node's S3 server."""
        return 10_000 + 8 * self.id


@dataclass(frozen=True)
class Deployment:
    live_servers: list[str]
    lost_servers: list[str]
    spare_servers: list[str]
    gateway_servers: list[str]
    load_machines: list[str]
    cell_count: int
    record_count: int
    dataset: str
    scale: float
    has_s3_archive: bool
    listen_ip: str

    @staticmethod
    def load(directory: Path) -> "Deployment":
        return Deployment(**json.loads((directory / "deployment.json").read_text()))

    def list_nodes(self) -> list[Node]:
        """Lists the live voters, the lost ones, the spares and the gateways.

        The live servers alternate between zones b and c, and a zone's servers take turns.
        """
        servers = {
            "a": cycle(self.lost_servers),
            "b": cycle(self.live_servers[0::2]),
            "c": cycle(self.live_servers[1::2]),
        }
        cells = zip(range(self.cell_count), cycle(CELL_ZONES))
        seats = sorted(
            ((cell, zone) for cell, zones in cells for zone in zones), key=lambda it: it[1] == "a"
        )
        hosts: list[tuple[str, int | None, str, str]]
        hosts = [(next(servers[zone]), cell, zone, "voter") for cell, zone in seats]
        for index, host in enumerate(self.spare_servers):
            turn, cell = divmod(index, self.cell_count)
            hosts.append((host, cell, "bca"[turn % 3], "spare"))
        for index, host in enumerate(self.gateway_servers):
            hosts.append((host, None, "bc"[index % 2], "gateway"))
        return [Node(index + 1, *host) for index, host in enumerate(hosts)]

    def list_voters(self) -> list[Node]:
        return [node for node in self.list_nodes() if node.role == "voter"]

    def list_live_nodes(self) -> list[Node]:
        """A server that fails later is added to `lost_servers` in deployment.json."""
        return [node for node in self.list_nodes() if node.host not in self.lost_servers]

    def list_archiving_nodes(self) -> list[Node]:
        """A spare shares the archive of one of these."""
        nodes = self.list_live_nodes() if self.has_s3_archive else []
        return [node for node in nodes if node.role == "voter"]

    def get_archive_host(self, node: Node) -> str:
        return self.load_machines[-node.id % len(self.load_machines)]

    def create_files(self, directory: Path, program: Path, runtime_root: Path) -> None:
        directory.mkdir(parents=True)
        (directory / "deployment.json").write_text(json.dumps(asdict(self)))
        topology = directory / "topology.toml"
        entries = (
            f'[[nodes]]\naddress = "{node.host}:{node.port}"\nzone = "{node.zone}"\n'
            f'peer_address = "{node.host}:{node.port + 1}"\nmetrics_port = {node.port + 2}\n'
            f'cell = {node.cell}\nruntime_root = "{runtime_root}"\n'
            for node in self.list_voters()
        )
        settings = "[settings.storage]\nlocal_leaves_mib = 256\n" if self.has_s3_archive else ""
        topology.write_text("".join(entries) + settings)
        options = [f"--dir={directory}/cluster", f"--shards={SHARD_COUNT}"]
        subprocess.run([program, "cluster", "init", *options, "--topology", topology], check=True)
        for node in self.list_archiving_nodes():
            endpoint = f"{self.get_archive_host(node)}:{node.archive_port}"
            with (directory / f"cluster/nodes/{node.id}/node.toml").open("a") as config:
                config.write(
                    '\n[storage.archive.s3]\nurl = "s3://ledger/archive"\n'
                    f'options = {{ endpoint = "http://{endpoint}", allow_http = "true", '
                    'access_key_id = "benchmark", secret_access_key = "benchmark" }\n'
                )

    def enroll_hosts(self, directory: Path, program: Path) -> dict[int, int]:
        """Adds the spares and gateways to the running cluster, and returns their ids in it."""
        host_ids = {}
        for node in self.list_nodes()[len(self.list_voters()) :]:
            command = [str(program), "cluster", f"add-{node.role}", f"--dir={directory}/cluster"]
            command += [f"--address={node.host}:{node.port}", f"--zone={node.zone}", "--json"]
            command += [f"--peer-address={node.host}:{node.port + 1}"]
            command += [] if node.cell is None else [f"--cell={node.cell}"]
            report = json.loads(subprocess.check_output(command))
            config = Path(report["config"])
            pattern = r'(?m)^(metrics_listen_address = ".*:)\d+"'
            config.write_text(re.sub(pattern, rf'\g<1>{node.port + 2}"', config.read_text()))
            host_ids[node.id] = report["id"]
        return host_ids


def wait_until(is_done: Callable[[], bool], description: str, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.1)


def fetch_page(request: urllib.request.Request | str) -> str | None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(request, timeout=3) as response:
        return str(response.read().decode())
    return None


def count_unarchived_segments(node: Node) -> float:
    """The count is valid until the node restarts."""
    lines = (fetch_page(f"http://{node.host}:{node.port + 2}/metrics") or "").splitlines()
    leaf_count, archived_count = (
        sum(float(line.split()[-1]) for line in lines if line.startswith(f"freshledger_{name}"))
        for name in ("replica_size{", "archived_files_total")
    )
    return leaf_count / SEGMENT_LEAF_COUNT - archived_count


def pace_loader(pid: int, nodes: list[Node]) -> None:
    """Waits one period, and pauses the loader for most of it while an archive is behind.

    Otherwise the leaves would fill the log's volume. A pause is far shorter than a write's timeout.
    """
    if max(map(count_unarchived_segments, nodes)) > UNARCHIVED_SEGMENTS_MAX:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(5)
        os.kill(pid, signal.SIGCONT)
    else:
        time.sleep(3)
    time.sleep(0.5)


class Daemon:
    """A process that outlives this script. Its working directory identifies it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()

    def start(self, *command: str | Path) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        with (self.directory / "log").open("a") as log:
            process = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        (self.directory / "process-id").write_text(str(process.pid))

    def find_pid(self) -> int | None:
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int((self.directory / "process-id").read_text())
            if Path(f"/proc/{pid}/cwd").readlink() == self.directory:
                return pid
        return None

    def list_threads(self) -> list[Path]:
        return list(Path(f"/proc/{self.find_pid()}/task").glob("*"))

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if pid := self.find_pid():
            descriptor = os.pidfd_open(pid)
            signal.pidfd_send_signal(descriptor, signal_number)
            # The descriptor becomes readable once the last thread has released the files.
            select.select([descriptor], [], [])
            os.close(descriptor)


def start_archive(daemon: Daemon, node: Node, program: str, listen_ip: str) -> None:
    """Starts the SeaweedFS server that holds the old leaves of `node`."""
    daemon.directory.mkdir(parents=True)
    (daemon.directory / "s3.json").write_text(json.dumps({"identities": [S3_IDENTITY]}))
    options = f"""-ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none -master.telemetry=false
        -master.volumeSizeLimitMB=256 -volume.max=0 -volume.minFreeSpace=0 -s3
        -s3.ip.bind={listen_ip} -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock
        -filer.localSocket=filer.sock""".split()
    options += [f"-dir={daemon.directory}", f"-master.dir={daemon.directory}"]
    for index, service in enumerate(["s3", "filer", "master", "volume"]):
        port = node.archive_port + index
        options += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 4}"]
    daemon.start(program, "server", *options)


def wait_for_archive(node: Node) -> None:
    """The first file creates the bucket."""
    url = f"http://127.0.0.1:{node.archive_port + 1}/buckets/ledger/ready"
    request = urllib.request.Request(url, b"1", {"Content-Type": "text/plain"}, method="PUT")
    wait_until(lambda: fetch_page(request) is not None, url, START_TIMEOUT_SECONDS)


class Server:
    """A node and its probe, on this host."""

    def __init__(self, deployment: Deployment, node: Node, work_directory: Path) -> None:
        self.deployment, self.node = deployment, node
        self.process = Daemon(work_directory / f"node-{node.id}")
        self.probe = Daemon(work_directory / f"probe-{node.id}")

    def install_files(self, node_directory: Path) -> None:
        shutil.copytree(node_directory, self.process.directory)

    def build_records(self, programs: Path, log_directory: Path | None) -> None:
        """The node must never have run."""
        directory = self.process.directory
        command = [
            f"{programs}/freshledger-bench",
            "build",
            f"--node-config={directory}/node.toml",
            f"--records={self.deployment.record_count}",
            f"--dataset={self.deployment.dataset}",
        ]
        if log_directory:
            command.append(f"--log-directory={log_directory / directory.name}")
        subprocess.run(command, check=True)

    def move_logs(self, log_directory: Path) -> None:
        """Frees the data volume for the state. The stopped node must have run once."""
        log_directory /= self.process.directory.name
        log_directory.mkdir(parents=True)
        for shard in self.process.directory.glob("data/shards/*"):
            (shard / "log").symlink_to(shutil.move(shard / "log", log_directory / shard.name))

    def start_processes(self, programs: Path) -> None:
        self.process.start(programs / "freshledger", "node", "--config", "node.toml")
        peers = [
            f"--peer={peer.probe_address}"
            for peer in self.deployment.list_live_nodes()
            if peer.cell == self.node.cell and peer != self.node and peer.role == "voter"
        ]
        listen = f"--listen={self.deployment.listen_ip}:{self.node.port + 3}"
        hosts = [node.host for node in self.deployment.list_nodes()]
        options = ["--no-threads"] if hosts.count(self.node.host) > 1 else []
        self.probe.start(programs / "freshledger-bench", "probe", listen, *peers, *options)

    def vouch_for_disk(self, programs: Path) -> None:
        """The disk must be new, so that it is current."""
        command = [
            f"{programs}/freshledger",
            "vouch",
            f"--config={self.process.directory}/node.toml",
            f"--confirm=node-{self.node.id}-pid-{self.process.find_pid()}-disk-is-current",
        ]
        wait_until(lambda: subprocess.call(command) == 0, " ".join(command), START_TIMEOUT_SECONDS)

    def stop_processes(self, signal_number: int = signal.SIGKILL) -> None:
        self.probe.stop()
        self.process.stop(signal_number)

    def wait_until_ready(self) -> None:
        url = f"http://{self.node.host}:{self.node.port + 2}/ready"
        wait_until(lambda: fetch_page(url) is not None, url, START_TIMEOUT_SECONDS)

    def wait_until_warm(self) -> None:
        def is_warm() -> bool:
            with suppress(FileNotFoundError, ProcessLookupError):
                names = [(thread / "comm").read_text() for thread in self.process.list_threads()]
                return "page-warmup\n" not in names
            return False

        wait_until(is_warm, "the warm-up of the cache", 2 * START_TIMEOUT_SECONDS)
        # A node that has run since the load has its log's hashes in the kernel's cache.
        for path in self.process.directory.glob("data/shards/*/log/*.hashes"):
            path.read_bytes()

    def evict_files(self) -> None:
        """Empties the kernel's cache of the stopped node's files."""
        for directory, _, names in os.walk(self.process.directory / "data", followlinks=True):
            for name in names:
                with Path(directory, name).open("rb") as file:
                    os.fdatasync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def limit_cpus(self, share: float) -> None:
        """Confines the node to `share` of the CPUs that this script may use."""
        cpus = sorted(os.sched_getaffinity(0))
        for thread in self.process.list_threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus[: max(1, int(len(cpus) * share))])
