"""Measures the restores that complete at multiples of a local cluster's capacity.

The capacity is that of an instant herd. Each overload lasts 16 s with a timeout of 5 s, and its
goodput counts the restores that started in seconds 5 to 11, when the queue has built up.
"""

import argparse
import json
import subprocess
from typing import Any

DURATION_SECONDS = 16
STEADY_SECONDS = range(5, 11)
CAPACITY_CHECK_COUNT = 400_000


def run_herd(arguments: argparse.Namespace, client_count: int, seconds: int) -> dict[str, Any]:
    """Returns the report of `client_count` restores that start within `seconds`."""
    options = (
        "herd --records 500000 --zipf 0 --write-rate 100 --warmup 1s --timeout 5s --no-floor --json"
        f" --working-set {arguments.working_set} --clients {client_count}"
        f" --nodes {arguments.nodes} --arrival-window {seconds}s"
        f" --server-cpus {arguments.server_cpus} --client-cpus {arguments.client_cpus}"
    )
    output = subprocess.run(
        [arguments.program, *options.split()], check=True, stdout=subprocess.PIPE
    )
    report: dict[str, Any] = json.loads(output.stdout)
    return report


def main() -> None:
    """Prints the capacity, and one line for each factor."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/freshledger-bench")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--working-set", type=int, default=256)
    parser.add_argument("--server-cpus", default="1-2")
    parser.add_argument("--client-cpus", default="3-31")
    parser.add_argument("--factors", type=int, nargs="+", default=[2, 5, 10])
    arguments = parser.parse_args()
    report = run_herd(arguments, CAPACITY_CHECK_COUNT // arguments.working_set, 0)
    if report["last_ready_ms"] is None:
        raise SystemExit("the instant herd did not complete; give the nodes more --server-cpus")
    capacity = report["completed_count"] / report["last_ready_ms"] * 1_000
    print(f"{arguments.working_set} checks: capacity {capacity:.1f}/s", flush=True)
    for factor in arguments.factors:
        report = run_herd(arguments, int(factor * capacity * DURATION_SECONDS), DURATION_SECONDS)
        rows = [row for row in report["timeline"] if int(row["start_seconds"]) in STEADY_SECONDS]
        goodput = sum(row["completed_count"] for row in rows) / len(STEADY_SECONDS)
        print(
            f"{arguments.working_set} checks, {factor}x: {goodput:.1f}/s, {goodput / capacity:.0%};"
            f" completed {report['completed_count']}, requests {report['request_count']},"
            f" elections {report['election_count']},"
            f" revocation p99 {report['revocations']['p99_ms']} ms",
            flush=True,
        )


if __name__ == "__main__":
    main()
