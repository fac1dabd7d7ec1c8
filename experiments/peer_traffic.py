"""Prints the frames, packets, context switches and CPU time of a local cluster under a fixed load.

Usage: peer_traffic.py FRESHLEDGER_BENCH HERD_OPTION...

Run it in a network namespace of its own, whose TCP segments it counts. All figures are for one
second and all live nodes. See journal/frame-pacing.md.
"""

import json
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

WARMUP_SECONDS = 4
DURATION_SECONDS = 4
METRIC_PATTERN = re.compile(
    r"(?m)^freshledger_(?:peer_frames_total\{kind=\"(\w+)\"\}"
    r"|(rounds|signatures|elections|proposed_entries|wal_fsync_seconds)_(?:total|count)) (\S+)"
)


def list_nodes(bench_pid: int) -> list[Path]:
    """Lists the running nodes that share the benchmark's network namespace."""
    namespace, nodes = Path(f"/proc/{bench_pid}/ns/net").readlink(), []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            is_node = b"\0node\0--config\0" in (process / "cmdline").read_bytes()
            is_stopped = (process / "stat").read_text().rsplit(")", 1)[1].split()[0] == "T"
            if is_node and not is_stopped and (process / "ns/net").readlink() == namespace:
                nodes.append(process)
    return nodes


def read_metrics(node: Path) -> Counter[str]:
    arguments = (node / "cmdline").read_text().split("\0")
    config = (node / "cwd" / arguments[arguments.index("--config") + 1]).read_text()
    address = re.findall(r'metrics_listen_address = "(.*)"', config)[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{address}/metrics", timeout=10).read().decode()
    matches = METRIC_PATTERN.findall(text)
    return Counter({name or f"frames/{kind}": int(value) for kind, name, value in matches})


def read_threads(node: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for task in node.glob("task/*"):
        with suppress(OSError):
            name = "core" if task.name == node.name else (task / "comm").read_text().strip()
            cpu_ns, _, switch_count = map(int, (task / "schedstat").read_text().split())
            counts.update({f"cpu_ms/{name}": cpu_ns // 10**6, f"switches/{name}": switch_count})
    return counts


def take_sample(nodes: list[Path]) -> tuple[float, Counter[str]]:
    """Returns the mean time of the readings, and their sums."""
    started_at, counts = time.monotonic(), Counter[str]()
    for node in nodes:
        counts.update(read_threads(node) + read_metrics(node))
        if node == nodes[len(nodes) // 2]:
            lines = Path("/proc/net/snmp").read_text().splitlines()
            names, values = (line.split() for line in lines if line.startswith("Tcp:"))
            counts["segments"] = int(values[names.index("InSegs")])
    return (started_at + time.monotonic()) / 2, counts


def print_rates(counts: Counter[str], seconds: float) -> None:
    rates = {name: round(count / seconds) for name, count in counts.most_common()}
    print(" ".join(f"{name} {rate}" for name, rate in rates.items() if "/" not in name))
    for group in ["frames/", "cpu_ms/", "switches/"]:
        parts = {name.removeprefix(group): it for name, it in rates.items() if group in name}
        total = sum(parts.values())
        print(group, total, *(f"{name} {it}" for name, it in parts.items() if it > total / 25))


def main() -> None:
    program, *options = sys.argv[1:]
    options += [f"--warmup={WARMUP_SECONDS}s", f"--arrival-window={DURATION_SECONDS + 1}s"]
    command, pipe = [program, "herd", "--json", "--no-floor", *options], subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stderr is not None
        next(line for line in process.stderr if "measuring for" in line)
        nodes = list_nodes(process.pid)
        started_at, first_counts = take_sample(nodes)
        time.sleep(max(1, started_at + DURATION_SECONDS - time.monotonic()))
        ended_at, last_counts = take_sample(nodes)
        report = json.loads(process.communicate()[0])
    print_rates(last_counts - first_counts, ended_at - started_at)
    calls = {"restores": report, **{it: report[f"background_{it}"] for it in ["checks", "writes"]}}
    for name, it in calls.items():
        if it:
            print(name, f"{it['p50_ms']}/{it['p99_ms']} ms, {it['failed_count']} failed;", end=" ")
    print(f"{report['wrong_count']} wrong, {report['election_count']} elections")


if __name__ == "__main__":
    main()
