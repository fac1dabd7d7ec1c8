"""Prints the CPU time of the servers and of the clients for restores, checks and writes.

Usage: server_cpu.py FRESHLEDGER_BENCH [SCENARIO...]

It needs Linux and 32 CPUs. An output line has the scenario, the microseconds of all nodes and of
the clients for an operation, the operations/s, and the share of each kind of thread. See
journal/server-cpu.md.
"""

import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

DURATION_SECONDS = 4
HERD = f"herd --nodes 5 --no-fault --write-rate 0 --arrival-window {DURATION_SECONDS}s"
STREAM = f"--warmup 1s --duration {DURATION_SECONDS}s"
CHECKS = f"checks --batch 64 --concurrency 64 --clients 64 {STREAM}"
WRITES = f"writes --batch 256 --concurrency 64 {STREAM}"
GATEWAYS = (
    "checks --records 1000000 --folder-share 0.9 --batch 16 --concurrency 1000 --clients 1000 "
    f"--warmup 3s --duration {DURATION_SECONDS}s"
)
# The cache holds about a quarter of the pages.
BEYOND_CACHE = "--records 2000000 --node-setting storage.cache_mib=24"
SCENARIOS = {
    "restores": f"{HERD} --clients 4800 --records 2000000",
    "checks": f"{CHECKS} --records 1000000",
    "writes": f"{WRITES} --records 1000000",
    "single-checks": f"checks --clients 8 --concurrency 8 {STREAM} --records 200000",
    "gateways-3": f"{GATEWAYS} --nodes 15",
    "gateways-12": f"{GATEWAYS} --nodes 60",
    "uncached-restores": f"{HERD} --clients 1600 {BEYOND_CACHE}",
    "uncached-checks": f"{CHECKS} {BEYOND_CACHE}",
    "uncached-writes": f"{WRITES} {BEYOND_CACHE}",
}


def read_thread_ticks() -> Counter[str]:
    """Returns the CPU ticks of all nodes for each thread name."""
    ticks: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if b"\0node\0--config\0" in (process / "cmdline").read_bytes():
                for path in process.glob("task/*/stat"):
                    name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
                    ticks[name] += sum(map(int, fields.split()[11:13]))
        except OSError:
            continue  # The process or the thread has ended.
    return ticks


def run_scenario(program: str, name: str) -> None:
    has_gateways = name.startswith("gateways")
    server_cpus, client_cpus = ("0-11", "12-31") if has_gateways else ("0-7", "8-30")
    options = f"{SCENARIOS[name]} --server-cpus {server_cpus} --client-cpus {client_cpus}".split()
    usage = subprocess.check_output([program, options[0], "--help"], text=True)
    # Release 0.3.0 has neither option.
    options += ["--json"] + ["--no-floor"] * ("--no-floor" in usage)
    options += ["--route", "gateway"] * (has_gateways and "--route" in usage)
    pipe = subprocess.PIPE
    with subprocess.Popen([program, *options], stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stderr is not None
        next(line for line in process.stderr if "measuring for" in line)
        start_ticks = read_thread_ticks()
        time.sleep(DURATION_SECONDS - 0.5)
        ticks = read_thread_ticks() - start_ticks
        report = json.loads(process.communicate()[0])
    rate = report["operations_per_second"]
    count = report["completed_count"] if "restores" in name else rate * DURATION_SECONDS
    shares = " ".join(f"{key}={value / ticks.total():.2f}" for key, value in ticks.most_common(4))
    print(
        f"{name} {report['server_cpu_seconds'] / count * 1e6:.1f} us,",
        f"clients {report['client_cpu_seconds'] / count * 1e6:.1f} us, {rate:.0f}/s,",
        f"p99 {report['p99_ms']} ms, failed {report['failed_count']},",
        f"wrong {report['wrong_count']}, {report['node_memory_bytes_max'] >> 20} MiB, {shares}",
    )


if __name__ == "__main__":
    for scenario in sys.argv[2:] or SCENARIOS:
        run_scenario(sys.argv[1], scenario)
