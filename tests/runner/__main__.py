"""Runs the tests of `cargo test` and the Python tests in parallel, and prints the slowest.

Each test has its own process, ports and temporary directory. FRESHLEDGER_PROGRAM names the program
for the Python tests, with freshledger-bench beside it; without it, they use a debug build.
"""

import argparse
import os
import re
import shlex
import signal
import subprocess
import sys
import tomllib
from dataclasses import replace
from pathlib import Path

from execution import find_isolation_command, run_jobs
from job import REPOSITORY, Job
from python_jobs import collect_python_jobs
from report import print_result, print_summary
from rust_jobs import collect_rust_jobs

TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).absolute()
CPUS = sorted(os.sched_getaffinity(0))
SCHEDULE = tomllib.loads((REPOSITORY / "tests/schedule.toml").read_text())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("tests/run", description=__doc__)
    parser.add_argument("patterns", nargs="*", help="regular expressions that select test names")
    parser.add_argument("--python", action="store_true", help="run the Python tests")
    parser.add_argument(
        "--cargo",
        action="append",
        default=[],
        metavar="ARGUMENTS",
        help="run the tests of `cargo test ARGUMENTS`; the default is --python --cargo=''",
    )
    parser.add_argument("--include-ignored", action="store_true", help="as for `cargo test`")
    parser.add_argument("--jobs", type=int, default=len(CPUS), help="concurrent tests at most")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each test; all must pass")
    arguments = parser.parse_args()
    if not arguments.python and not arguments.cargo:
        arguments.python, arguments.cargo = True, [""]
    return arguments


def find_pattern_index(patterns: list[str], name: str) -> int | None:
    return next((index for index, it in enumerate(patterns) if re.search(it, name)), None)


def collect_jobs(arguments: argparse.Namespace) -> list[Job]:
    def is_selected(name: str) -> bool:
        return find_pattern_index(arguments.patterns or [""], name) is not None

    jobs: list[Job] = []
    for cargo_arguments in arguments.cargo:
        rust_jobs = collect_rust_jobs(shlex.split(cargo_arguments), arguments.include_ignored)
        jobs += (job for job in rust_jobs if is_selected(job.name))
    if arguments.python:
        # `cargo test` of the whole workspace has built the programs.
        if "FRESHLEDGER_PROGRAM" not in os.environ and "" not in arguments.cargo:
            programs = ["--bin", "freshledger", "--bin", "freshledger-bench"]
            subprocess.run(["cargo", "build", *programs], check=True)
        os.environ.setdefault("FRESHLEDGER_PROGRAM", str(TARGET_DIRECTORY / "debug/freshledger"))
        jobs += collect_python_jobs(is_selected)
    return jobs


def matches_schedule_list(list_name: str, job: Job) -> bool:
    return find_pattern_index(SCHEDULE[list_name], job.name) is not None


def get_start_rank(job: Job) -> int:
    index = find_pattern_index(SCHEDULE["start_order"], job.name)
    return len(SCHEDULE["start_order"]) if index is None else index


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    jobs = sorted(collect_jobs(arguments), key=get_start_rank) * arguments.repeat
    if not jobs:
        sys.exit(f"no test matches {arguments.patterns}")
    jobs = [replace(it, is_low_priority=matches_schedule_list("cpu_bound", it)) for it in jobs]
    real_time_jobs = [job for job in jobs if matches_schedule_list("real_time", job)]
    other_jobs = [job for job in jobs if not matches_schedule_list("real_time", job)]
    partition_count = max(1, min(arguments.jobs, len(CPUS) // SCHEDULE["real_time_cpu_count"]))
    phases = [
        (other_jobs, [CPUS] * arguments.jobs),
        (real_time_jobs, [CPUS[index::partition_count] for index in range(partition_count)]),
    ]
    isolation_command, results = find_isolation_command(), []
    for phase_jobs, cpu_sets in phases:
        for result in run_jobs(phase_jobs, cpu_sets, isolation_command):
            print_result(result)
            results.append(result)
    print_summary(results, TARGET_DIRECTORY / "test-times.txt")
    sys.exit(not all(result.is_success for result in results))


try:
    main()
except subprocess.CalledProcessError as error:
    sys.exit(str(error))
