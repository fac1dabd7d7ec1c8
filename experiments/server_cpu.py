"""Prints the CPU time of the servers and of the clients for restores, checks and writes.

Run it with PYTHONPATH=benchmarks. It needs Linux and 32 CPUs. An output line has the scenario, the
microseconds of all nodes and of the clients for an operation, the operations/s, and the share of
each kind of thread. See journal/server-cpu.md.
"""

import argparse
import contextlib
import json
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from pinned_cluster import PinnedCluster, start_pinned_cluster

RECORD_COUNT = 1_000_000
DURATION_SECONDS = 4
HERD = f"herd --no-fault --write-rate 0 --warmup 0s --arrival-window {DURATION_SECONDS}s"
STREAM = f"--warmup 1s --duration {DURATION_SECONDS}s"
CHECKS = f"checks --batch 64 --concurrency 64 --clients 64 {STREAM}"
WRITES = f"writes --batch 256 --concurrency 64 {STREAM}"
GATEWAYS = (
    "checks --batch 16 --concurrency 1000 --clients 1000 "
    f"--warmup 3s --duration {DURATION_SECONDS}s"
)


@dataclass(frozen=True)
class Deployment:
    node_count: int = 5
    server_cpus: str = "0-7"
    client_cpus: str = "8-30"
    settings: str = ""
    folder_share: float = 0


SCENARIOS = {
    Deployment(): {
        "restores": f"{HERD} --clients 4800",
        "checks": CHECKS,
        "single-checks": f"checks --clients 8 --concurrency 8 {STREAM}",
        "fleet-checks": f"checks --clients 1000 {STREAM}",
        "shared-checks": f"checks {STREAM}",
        "mixed": f"checks --clients 1000 --write-rate 5000 --fleet-clients 1000 {STREAM}",
        "fleet-writes": f"writes --clients 1000 {STREAM}",
        "writes": WRITES,
    },
    # The cache holds about a quarter of the pages of release 0.3.0.
    Deployment(settings="[storage]\ncache_mib = 12\n"): {
        "uncached-restores": f"{HERD} --clients 1600",
        "uncached-checks": CHECKS,
        "uncached-writes": WRITES,
    },
    Deployment(15, "0-11", "12-31", folder_share=0.9): {"gateways-3": GATEWAYS},
    Deployment(60, "0-11", "12-31", folder_share=0.9): {"gateways-12": GATEWAYS},
}


def read_thread_ticks(cluster: PinnedCluster) -> Counter[str]:
    """Returns the CPU ticks of all nodes for each thread name."""
    ticks: Counter[str] = Counter()
    for node in cluster.nodes:
        for path in Path(f"/proc/{node['pid']}").glob("task/*/stat"):
            with contextlib.suppress(OSError):  # The thread has ended.
                name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
                ticks[name] += sum(map(int, fields.split()[11:13]))
    return ticks


def run_scenario(cluster: PinnedCluster, deployment: Deployment, name: str) -> str:
    options = f"{SCENARIOS[deployment][name]} --client-cpus {deployment.client_cpus}"
    command = cluster.build_command(options, *["--route gateway"] * name.startswith("gateways"))
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stderr is not None
        next(line for line in process.stderr if "measuring for" in line)
        start_ticks = read_thread_ticks(cluster)
        time.sleep(DURATION_SECONDS - 0.5)
        ticks = read_thread_ticks(cluster) - start_ticks
        report = json.loads(process.communicate()[0])
    rate = report["operations_per_second"]
    count = report["completed_count"] if "restores" in name else rate * DURATION_SECONDS
    shares = " ".join(f"{key}={value / ticks.total():.2f}" for key, value in ticks.most_common(3))
    return (
        f"{name} {report['server_cpu_seconds'] / count * 1e6:.1f} us,"
        f" clients {report['client_cpu_seconds'] / count * 1e6:.1f} us, {rate:.0f}/s,"
        f" p99 {report['p99_ms']} ms, failed {report['failed_count']},"
        f" wrong {report['wrong_count']}, {report['node_memory_bytes_max'] >> 20} MiB, {shares}"
    )


def measure_deployment(
    deployment: Deployment, names: list[str], programs: dict[str, Path], repeat_count: int
) -> None:
    """Runs each of `names` with each of `programs` in turn. All their clusters share the CPUs."""
    dataset = f"--records {RECORD_COUNT} --folder-share {deployment.folder_share}"
    arguments = (deployment.server_cpus, deployment.node_count, dataset, deployment.settings)
    with contextlib.ExitStack() as stack:
        clusters = {
            label: stack.enter_context(start_pinned_cluster(program, *arguments))
            for label, program in programs.items()
        }
        for name in names * repeat_count:
            for label, cluster in clusters.items():
                print(label, run_scenario(cluster, deployment, name), flush=True)


def main() -> None:
    all_names = [name for scenarios in SCENARIOS.values() for name in scenarios]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="freshledger-bench, with freshledger beside it")
    parser.add_argument("scenarios", nargs="*", default=all_names, help=", ".join(all_names))
    parser.add_argument("--control", type=Path, help="the same program of another release")
    parser.add_argument("--repeats", type=int, default=1)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(all_names):
        parser.error(f"unknown scenarios: {sorted(unknown_names)}")
    programs = {label: vars(arguments)[label] for label in ("program", "control")}
    programs = {label: path for label, path in programs.items() if path}
    for deployment, scenarios in SCENARIOS.items():
        if names := [name for name in scenarios if name in arguments.scenarios]:
            measure_deployment(deployment, names, programs, arguments.repeats)


if __name__ == "__main__":
    main()
