"""Measures the restores that complete at multiples of a local cluster's capacity, with a zone down.

The capacity is that of the faster of two instant herds. Each overload lasts 16 s with a timeout of
5 s. Its goodput counts the restores that complete in the last 11 s, when the queue has built up.
"""

import argparse
import contextlib
import json
from pathlib import Path
from typing import Any

from pinned_cluster import PinnedCluster, run_program, start_pinned_cluster

DURATION_SECONDS = 16
TIMEOUT_SECONDS = 5
# No restore that starts in these seconds outlasts the overload.
STEADY_START_SECONDS = range(TIMEOUT_SECONDS, DURATION_SECONDS - TIMEOUT_SECONDS)
CAPACITY_CHECK_COUNT = 400_000
DATASET = "--records 500000"
# The logs are cached whole, so the nodes gain nothing from clients that share their old heads.
BACKUP_COUNT = 200


def run_herd(
    cluster: PinnedCluster, arguments: argparse.Namespace, client_count: int, seconds: int
) -> dict[str, Any]:
    """Returns the report of `client_count` restores that start within `seconds`."""
    path = cluster.directory / "recording.json"
    options = (
        f"herd --zipf 0 --write-rate 100 --warmup 1s --timeout {TIMEOUT_SECONDS}s --output {path}"
        f" --working-set {arguments.working_set} --clients {client_count}"
        f" --arrival-window {seconds}s --client-cpus {arguments.client_cpus}"
    )
    command = cluster.build_command(
        options, f"--backups {BACKUP_COUNT}", f"--route {arguments.route}"
    )
    report: dict[str, Any] = json.loads(run_program(*command))
    recording = json.loads(path.read_text())["freshledger_bench_v1"]["runs"][0]
    return report | {"samples": recording.get("restores")}


def compute_goodput_by_start(report: dict[str, Any]) -> float:
    """Returns the rate of the restores that started in the steady state, and completed."""
    rows = [row for row in report["timeline"] if int(row["start_seconds"]) in STEADY_START_SECONDS]
    return float(sum(row["completed_count"] for row in rows)) / len(STEADY_START_SECONDS)


def compute_goodput(report: dict[str, Any]) -> float:
    """Returns the rate of completions. Release 0.3.0 records only when its restores started."""
    if report["samples"] is None:
        return compute_goodput_by_start(report)
    end_seconds = [
        sum(time["secs"] + time["nanos"] / 1e9 for time in (sample["offset"], sample["ends"][-1]))
        for sample in report["samples"]
        if not sample["is_failed"]
    ]
    completed_count = sum(TIMEOUT_SECONDS <= end < DURATION_SECONDS for end in end_seconds)
    return float(completed_count) / (DURATION_SECONDS - TIMEOUT_SECONDS)


def measure_cluster(
    cluster: PinnedCluster, arguments: argparse.Namespace, name: str, factors: list[int]
) -> None:
    """Prints the capacity, and one line for each of `factors`."""
    client_count = CAPACITY_CHECK_COUNT // arguments.working_set
    reports = [run_herd(cluster, arguments, client_count, 0) for _ in range(2)]
    times_ms = [report["last_ready_ms"] for report in reports if report["last_ready_ms"]]
    if not times_ms:
        print(f"{name}: no instant herd completed; give the nodes more --server-cpus", flush=True)
        return
    capacity = client_count / min(times_ms) * 1_000
    print(f"{name}: capacity {capacity:.1f}/s", flush=True)
    for factor in factors:
        client_count = int(factor * capacity * DURATION_SECONDS)
        report = run_herd(cluster, arguments, client_count, DURATION_SECONDS)
        print(
            f"{name}, {factor}x: {compute_goodput(report) / capacity:.0%},"
            f" by start {compute_goodput_by_start(report) / capacity:.0%};"
            f" completed {report['completed_count']}, connections {report['connection_count']},"
            f" elections {report['election_count']},"
            f" revocation p99 {report['revocations']['p99_ms']} ms",
            flush=True,
        )


def main() -> None:
    """Measures each program in turn. The other one's nodes are paused meanwhile."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default="target/release/freshledger-bench")
    parser.add_argument("--control", type=Path, help="the same program of another release")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--route", default="automatic")
    parser.add_argument("--working-set", type=int, default=256)
    parser.add_argument("--server-cpus", default="1-2")
    parser.add_argument("--client-cpus", default="3-31")
    parser.add_argument("--factors", type=int, nargs="+", default=[2, 5, 10])
    parser.add_argument("--control-factors", type=int, nargs="*", default=[2])
    arguments = parser.parse_args()
    builds = [("program", arguments.program, arguments.factors)]
    builds += [("control", arguments.control, arguments.control_factors)] * bool(arguments.control)
    with contextlib.ExitStack() as stack:
        runs = []
        for name, program, factors in builds:
            cluster = stack.enter_context(
                start_pinned_cluster(program, arguments.server_cpus, arguments.nodes, DATASET)
            )
            cluster.pause_nodes()
            runs.append((cluster, name, factors))
        for cluster, name, factors in runs * arguments.repeats:
            cluster.resume_two_zones()
            measure_cluster(cluster, arguments, name, factors)
            cluster.pause_nodes()


if __name__ == "__main__":
    main()
