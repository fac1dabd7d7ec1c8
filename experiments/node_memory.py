"""Prints one node's memory after each phase: a load, a restart, batched writes and a herd.

Usage: node_memory.py DIRECTORY_OF_PROGRAMS RECORD_COUNT [STORAGE_SETTING...]

It starts five nodes with 64 shards, and needs Linux. See journal/memory-outside-the-cache.md.
"""

import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

PHASES = {
    "writes": "writes --batch 256 --concurrency 16 --warmup 1s --duration 6s",
    "herd": "herd --no-fault --clients 600 --arrival-window 3s --write-rate 3000",
}


def run_command(*arguments: object) -> None:
    result = subprocess.run([str(it) for it in arguments], capture_output=True, text=True)
    if result.returncode:
        print(result.stdout[-500:], result.stderr[-500:])


def find_node_status(config_path: Path) -> Path:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if str(config_path).encode() in (process / "cmdline").read_bytes():
                return process / "status"
        except OSError:
            continue  # The process has ended.
    raise RuntimeError(f"no process has config_path {config_path}")


def read_cache_mib(config_path: Path) -> int:
    address = tomllib.loads(config_path.read_text())["metrics_listen_address"]
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        values = re.findall(
            r"(?m)^\w+_cache_(?:resident|dirty)_bytes (.*)", response.read().decode()
        )
    return int(sum(map(float, values))) >> 20


def print_memory(phase: str, config_path: Path) -> None:
    """Prints the peak since the previous call, and the present sizes."""
    status_path = find_node_status(config_path)
    sizes = dict(re.findall(r"(VmHWM|VmRSS):\s+(\d+)", status_path.read_text()))
    peak_mib, resident_mib = int(sizes["VmHWM"]) >> 10, int(sizes["VmRSS"]) >> 10
    cache_mib = read_cache_mib(config_path)
    print(f"{phase}: peak {peak_mib}, RSS {resident_mib}, cache {cache_mib} MiB", flush=True)
    status_path.with_name("clear_refs").write_text("5")


def measure_phases(programs: Path, record_count: int, settings: list[str], directory: Path) -> None:
    program, config_path = programs / "freshledger", directory / "nodes/1/node.toml"
    options = ("--config", directory / "client.toml", "--records", record_count)
    run_command(program, "cluster", "init", "--dir", directory, "--shards", 64)
    for path in directory.glob("nodes/*/node.toml"):
        path.write_text("\n".join([path.read_text(), "[storage]", *settings, ""]))
    try:
        run_command(program, "cluster", "up", "--dir", directory)
        print_memory("empty", config_path)
        start_time = time.monotonic()
        run_command(programs / "freshledger-bench", "load", *options)
        print_memory(f"load of {time.monotonic() - start_time:.1f} s", config_path)
        for action in ("down", "up"):
            run_command(program, "cluster", action, "--dir", directory)
        time.sleep(6)
        print_memory("restart", config_path)
        for phase, arguments in PHASES.items():
            run_command(programs / "freshledger-bench", *arguments.split(), *options)
            print_memory(phase, config_path)
    finally:
        run_command(program, "cluster", "down", "--dir", directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        measure_phases(
            Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:], Path(temporary) / "cluster"
        )
