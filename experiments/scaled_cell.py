"""Runs one cell at three eighths of the reference deployment, in private network namespaces.

Each live node has three CPUs, a link of 750 Mbit/s and 11,250 disk reads/s, and one zone is down.
It needs root, 20 CPUs, iproute2 and cgroup v1. Start it with `unshare --net --mount`:

    scaled_cell.py DIRECTORY load,prepare PROGRAMS
    scaled_cell.py DIRECTORY SCENARIO[,SCENARIO...] PROGRAMS [PROGRAMS...]

PROGRAMS is a directory with `freshledger` and `freshledger-bench`. Each result is one line of JSON.
"""

import json
import os
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

RECORDS = "--records 16000000"
MISSED_WRITES = "--writes 1000000 --changed-groups 3333 --deleted-accounts 333"
FLEET = "--working-set 85 --write-rate 3750 --check-rate 31250 --fleet-clients 1500 --processes 3"
RESTORES_PER_SECOND = 150
STATE_MIB = 740
DISK_READ_LIMITS = {"iops": 11_250, "bps": 175_000_000}
LIVE_NODES = (1, 2, 3)
ALL_NODES = (1, 2, 3, 4, 5)
CPUS = sorted(os.sched_getaffinity(0))
NODE_CPU_COUNT = 3
FLEET_CPUS, RECONCILE_CPUS = CPUS[9:15], CPUS[15:]


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=sys.stderr)


def start_command(command: str, cpus: list[int]) -> subprocess.Popen[bytes]:
    arguments = ["taskset", "-c", ",".join(map(str, cpus)), *command.split()]
    return subprocess.Popen(arguments, stdout=subprocess.PIPE)


def create_network() -> None:
    if subprocess.check_output(["ip", "-o", "link", "show", "up"]):
        sys.exit("an interface is up; start this script with `unshare --net --mount`")
    run_command("mount -t tmpfs none /run")
    run_command("ip link add name switch up type bridge")
    run_command("ip address add 10.9.0.100/24 dev switch")
    for node in ALL_NODES:
        name = f"node{node}"
        run_command(f"ip netns add {name}")
        run_command(f"ip link add {name} up master switch type veth peer eth0 netns {name}")
        run_command(f"ip -n {name} address add 10.9.0.{node}/24 dev eth0")
        run_command(f"ip -n {name} link set eth0 up")
        run_command(f"tc -n {name} qdisc add dev eth0 root tbf rate 750mbit burst 128k limit 8m")


@contextmanager
def limit_disk_reads(process_id: int, directory: Path) -> Iterator[None]:
    """The process must end within the context."""
    group, device = Path(f"/sys/fs/cgroup/blkio/scaled-cell-{process_id}"), directory.stat().st_dev
    group.mkdir()
    try:
        for unit, limit in DISK_READ_LIMITS.items():
            rule = f"{os.major(device)}:{os.minor(device)} {limit}"
            (group / f"blkio.throttle.read_{unit}_device").write_text(rule)
        (group / "cgroup.procs").write_text(str(process_id))
        yield
    finally:
        group.rmdir()


class Cell:
    def __init__(self, directory: Path, programs: Path) -> None:
        self.directory, self.programs = directory, programs
        self.config = f"--config {directory}/client.toml"

    @contextmanager
    def run_nodes(self, nodes: tuple[int, ...], cache_mib: int = 2 * STATE_MIB) -> Iterator[None]:
        with ExitStack() as stack:
            for index, node in enumerate(nodes):
                path = self.directory / f"nodes/{node}/node.toml"
                path.write_text(
                    re.sub(r"(cache_mib = )\d+", rf"\g<1>{cache_mib}", path.read_text())
                )
                cpus = CPUS[NODE_CPU_COUNT * index :][:NODE_CPU_COUNT]
                command = f"{self.programs}/freshledger node --config {path}"
                process = start_command(f"ip netns exec node{node} {command}", cpus)
                try:
                    stack.enter_context(limit_disk_reads(process.pid, self.directory))
                finally:
                    stack.callback(process.wait)
                    stack.callback(process.terminate)
            run_command(f"{self.programs}/freshledger heads {self.config} --timeout 60s")
            yield

    @contextmanager
    def evict_kernel_cache(self) -> Iterator[None]:
        is_stopped = threading.Event()
        paths = list(self.directory.glob("nodes/[123]/data/**/pages"))

        def evict_files() -> None:
            while not is_stopped.wait(0.5):
                for path in paths:
                    with suppress(FileNotFoundError), path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

        assert paths, f"{self.directory} has no page file"
        threading.Thread(target=evict_files, daemon=True).start()
        yield
        is_stopped.set()

    def start_bench(self, arguments: str, cpus: list[int]) -> subprocess.Popen[bytes]:
        program = self.programs / "freshledger-bench"
        return start_command(f"{program} {arguments} {self.config} {RECORDS} --json", cpus)

    def start_herd(self, seconds: int, options: str = "") -> subprocess.Popen[bytes]:
        herd = f"--clients {RESTORES_PER_SECOND * seconds} --arrival-window {seconds}s"
        return self.start_bench(f"herd {herd} {FLEET} {options}", FLEET_CPUS)

    def start_reconcile(self, options: str) -> subprocess.Popen[bytes]:
        cursor = f"--cursor {self.directory}/cursor"
        return self.start_bench(f"reconcile {cursor} {MISSED_WRITES} {options}", RECONCILE_CPUS)

    def print_result(self, name: str, process: subprocess.Popen[bytes]) -> None:
        result = json.loads(process.communicate()[0])
        print(json.dumps({"name": name, "programs": self.programs.name} | result), flush=True)


def load_cell(cell: Cell) -> None:
    topology = Path("/run/topology.toml")
    template = '{{address="10.9.0.{}:7400",zone="{}",runtime_root="/dev/shm"}}'
    nodes = map(template.format, ALL_NODES, "aabcc")
    topology.write_text(f"nodes = [{','.join(nodes)}]\nsettings.storage.cache_mib = 2000")
    program = cell.programs / "freshledger"
    run_command(f"{program} cluster init --dir {cell.directory} --shards 21 --topology {topology}")
    with cell.run_nodes(ALL_NODES):
        cell.print_result("load", cell.start_bench("load", CPUS))
        run_command(f"{program} heads {cell.config} --save {cell.directory}/cursor")


def prepare_cell(cell: Cell) -> None:
    with cell.run_nodes(LIVE_NODES):
        cell.print_result("prepare", cell.start_reconcile("--prepare"))


def measure_warm(cell: Cell) -> None:
    with cell.run_nodes(LIVE_NODES):
        cell.print_result("warm", cell.start_herd(8, "--warmup 11s"))


def measure_reconcile(cell: Cell, server_count: int = 1000) -> None:
    """At this scale, 25 servers a second equal 12,000 in 180 s."""
    with cell.run_nodes(LIVE_NODES):
        start = f"--start-at {int(time.time()) + 12}"
        herd = cell.start_herd(server_count // 80, f"--warmup 5s {start}")
        servers = f"--servers {server_count} --arrival-window {server_count // 150}s"
        reconcile = cell.start_reconcile(f"{servers} --documents 6667 --other-writes {start}")
        cell.print_result("beside", herd)
        cell.print_result("reconcile", reconcile)


def measure_cold(cell: Cell, name: str, cache_mib: int, options: str = "") -> None:
    with cell.evict_kernel_cache(), cell.run_nodes(LIVE_NODES, cache_mib):
        cell.print_result(name, cell.start_herd(8, options))


SCENARIOS: dict[str, Callable[[Cell], None]] = {
    "load": load_cell,
    "prepare": prepare_cell,
    "warm": measure_warm,
    "reconcile": measure_reconcile,
    "reconcile-large": lambda cell: measure_reconcile(cell, 3000),
    "restart": lambda cell: measure_cold(cell, "restart", 2 * STATE_MIB),
    "immediate": lambda cell: measure_cold(
        cell, "immediate", 2 * STATE_MIB, "--zipf 0.7 --warmup 0s"
    ),
    "fifth": lambda cell: measure_cold(cell, "fifth", STATE_MIB // 5),
    # The warm-up of this small state takes only seconds, so this prolongs its beginning.
    "uncached": lambda cell: measure_cold(cell, "uncached", STATE_MIB // 20, "--zipf 0.7"),
}

if __name__ == "__main__":
    create_network()
    for scenario in sys.argv[2].split(","):
        for programs in sys.argv[3:]:
            SCENARIOS[scenario](Cell(Path(sys.argv[1]), Path(programs)))
