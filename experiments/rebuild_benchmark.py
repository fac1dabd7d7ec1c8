#!/usr/bin/env python3
"""Times the restart and the rebuild of one node of a local five-node cluster, under load.

Usage: rebuild_benchmark.py BINARY_DIRECTORY RECORD_COUNT [BASE_PORT]
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LOAD_OPTIONS = ["--rate", "20000", "--write-rate", "2000", "--duration", "15s"]


def run_json(*command):
    return json.loads(subprocess.check_output([*command, "--json"]))


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_start(run_cluster, load_command, is_wiped):
    """Kills node 1, and starts it again when the measured load begins."""
    node = run_cluster("status")["nodes"][0]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if is_wiped:
        shutil.rmtree(node["data_directory"])
    start = int(time.time()) + 8
    with subprocess.Popen(
        [*load_command, "--start-at", str(start)], stdout=subprocess.PIPE
    ) as load:
        time.sleep(start - time.time())
        run_cluster("up")
        elapsed_seconds = time.time() - start
        cpu_seconds = read_cpu_seconds(run_cluster("status")["nodes"][0]["pid"])
        checks = json.loads(load.communicate()[0])
    print(
        f"{'rebuild' if is_wiped else 'restart'}: active after {elapsed_seconds:.1f} s,",
        f"{cpu_seconds:.1f} CPU s; checks:",
        {key: checks[key] for key in ["p50_ms", "p99_ms", "failed_count", "wrong_count"]},
        flush=True,
    )


def main(binary_directory, record_count, base_port="7400"):
    program, bench = (Path(binary_directory, name) for name in ["freshledger", "freshledger-bench"])
    with tempfile.TemporaryDirectory() as parent_directory:
        directory = Path(parent_directory, "cluster")

        def run_cluster(*arguments):
            return run_json(program, "cluster", *arguments, "--dir", directory)

        data_options = ["--config", directory / "client.toml", "--records", record_count]
        try:
            run_cluster("up", "--base-port", base_port)
            run_json(bench, "load", *data_options)
            print("leaves:", sum(shard["size"] for shard in run_cluster("status")["shards"]))
            load_command = [bench, "checks", *data_options, *LOAD_OPTIONS, "--json"]
            for is_wiped in [False, True] * 3:
                measure_start(run_cluster, load_command, is_wiped)
        finally:
            run_cluster("down")


if __name__ == "__main__":
    main(*sys.argv[1:])
