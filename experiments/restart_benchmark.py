#!/usr/bin/env python3
"""Kills node 1 of a local cluster, evicts its files from the page cache, and times its start.

Usage: restart_benchmark.py PROGRAM CLUSTER_DIRECTORY
"""

import os
import signal
import sys
import time
from pathlib import Path

from rebuild_benchmark import read_cpu_seconds, run_json


def evict_files(directory):
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open() as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main(program, cluster_directory):
    def get_node():
        return run_json(program, "cluster", "status", "--dir", cluster_directory)["nodes"][0]

    node = get_node()
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.5)
    directory = Path(node["data_directory"])
    evict_files(directory)
    wal_mib = sum(path.stat().st_size for path in directory.glob("wal/*.wal")) >> 20
    start = time.time()
    run_json(program, "cluster", "up", "--dir", cluster_directory)
    elapsed_seconds = time.time() - start
    cpu_seconds = read_cpu_seconds(get_node()["pid"])
    print(f"WAL {wal_mib} MiB: active after {elapsed_seconds:.1f} s, {cpu_seconds:.1f} CPU s")


if __name__ == "__main__":
    main(*sys.argv[1:])
