"""Runs jobs concurrently, each in its own network and process namespaces."""

import os
import queue
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from job import Job, JobResult

JOB_TIMEOUT_SECONDS = 1800
START_TIME = time.monotonic()
running_process_ids: set[int] = set()


def find_isolation_command() -> list[str]:
    """Return the prefix that isolates a command, or an empty one if the host has no namespaces."""
    user_options = ["--map-current-user", "--keep-caps"] if os.geteuid() else []
    options = [*user_options, "--net", "--pid", "--mount-proc", "--kill-child"]
    init_path = Path(__file__).with_name("namespace_init.py")
    command = ["unshare", *options, sys.executable, "-IS", str(init_path)]
    if shutil.which("unshare") and subprocess.run([*command, "true"], check=False).returncode == 0:
        return command
    print("namespaces are unavailable; clusters share the host's ports through reservations")
    return []


def run_job(job: Job, isolation_command: list[str]) -> JobResult:
    priority_command = ["nice", "-n", "19"] if job.is_low_priority else []
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="", ignore_cleanup_errors=True) as temporary_directory,
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
    ):
        process = subprocess.Popen(
            [*priority_command, *isolation_command, *job.command],
            cwd=job.working_directory,
            env=job.environment | {"TMPDIR": temporary_directory},
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            # Linux's autogroups divide CPU time among sessions, and a detached node has one.
            start_new_session=not job.is_low_priority,
        )
        running_process_ids.add(process.pid)
        timer = threading.Timer(JOB_TIMEOUT_SECONDS, os.kill, (process.pid, signal.SIGKILL))
        timer.start()
        _, status, usage = os.wait4(process.pid, 0)
        timer.cancel()
        running_process_ids.remove(process.pid)
        process.returncode = os.waitstatus_to_exitcode(status)
        output_file.seek(0)
        output = f"{output_file.read()}\nexit code {process.returncode}: {shlex.join(job.command)}"
    return JobResult(
        job,
        is_success=process.returncode == 0,
        output=output,
        start_seconds=start_time - START_TIME,
        wall_seconds=time.monotonic() - start_time,
        cpu_seconds=usage.ru_utime + usage.ru_stime,
    )


def run_jobs(
    jobs: list[Job], cpu_sets: list[list[int]], isolation_command: list[str]
) -> Iterator[JobResult]:
    """Start `jobs` in order. Each occupies one element of `cpu_sets`, and runs on those CPUs."""
    free_cpu_sets: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for cpu_set in cpu_sets:
        free_cpu_sets.put(cpu_set)

    def run_on_free_cpus(job: Job) -> JobResult:
        cpu_set = free_cpu_sets.get()
        try:
            # This sets the calling thread's affinity, which the job inherits.
            os.sched_setaffinity(0, cpu_set)
            return run_job(job, isolation_command)
        finally:
            free_cpu_sets.put(cpu_set)

    executor = ThreadPoolExecutor(len(cpu_sets))
    try:
        for future in as_completed([executor.submit(run_on_free_cpus, job) for job in jobs]):
            yield future.result()
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
        for process_id in running_process_ids.copy():
            os.kill(process_id, signal.SIGKILL)
