#!/usr/bin/env python3
"""Measures how local cells heal under load. Each mode prints one JSON line.

zone:   spares replace a zone during a herd, and a third voter of each cell is then killed.
copy:   an empty spare replaces a killed voter, beside steady checks and writes.
replay: herds restore with a manifest that is --changes replacements old, and with the current one.
"""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

CELL_SIZE = 5
POLL_SECONDS = 0.1
HEALING_TIMEOUT_SECONDS = 300
LOAD_START_SECONDS = 10
REPORT_KEYS = [
    "p50_ms",
    "p99_ms",
    "max_ms",
    "failed_count",
    "longest_shard_gap_ms",
    "retry_count",
    "request_count",
    "wrong_count",
]


def fetch_page(node: dict[str, Any], path: str) -> str:
    """Returns a page of the node's monitoring port, or nothing after any error."""
    try:
        with urllib.request.urlopen(f"http://{node['metrics_address']}/{path}", timeout=2) as page:
            return str(page.read().decode())
    except OSError:
        return ""


def read_metric(page: str, name: str) -> float:
    match = re.search(rf"^{re.escape(name)} (\S+)$", page, re.MULTILINE)
    return float(match[1]) if match else 0


def wait_for_state(nodes: list[dict[str, Any]], states: list[str], node_count: int) -> float:
    """Waits until node_count of nodes are active in one of states, and returns the time."""
    deadline = time.time() + HEALING_TIMEOUT_SECONDS
    lines = [f'host_state{{state="{state}"}} 1' for state in states]
    pending = list(nodes)
    while len(nodes) - len(pending) < node_count:
        if time.time() > deadline:
            raise TimeoutError(f"nodes {[node['id'] for node in pending]} are not {states}")
        time.sleep(POLL_SECONDS)
        for node in list(pending):
            page = fetch_page(node, "metrics")
            if any(line in page for line in lines) and fetch_page(node, "ready"):
                pending.remove(node)
    return time.time()


def summarize_load(load: subprocess.Popen[bytes]) -> dict[str, Any]:
    report = json.loads(load.communicate()[0])
    fleet = [report.get(key) or {} for key in ["background_writes", "background_checks"]]
    summary = {key: report[key] for key in REPORT_KEYS if key in report}
    return summary | {"failed_fleet_count": sum(part.get("failed_count", 0) for part in fleet)}


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory

    def run_command(self, *arguments: object) -> Any:
        program = self.options.binaries / "freshledger"
        command = [program, "cluster", *map(str, arguments), "--dir", self.directory, "--json"]
        return json.loads(subprocess.check_output(command))

    def start_bench(self, *arguments: object) -> Any:
        command = [self.options.binaries / "freshledger-bench", *map(str, arguments), "--json"]
        command += ["--config", self.directory / "client.toml", "--records", self.options.records]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def start_load(self, *arguments: object) -> Any:
        """Starts a benchmark beside the writes, and returns when its measured time begins."""
        start = int(time.time()) + LOAD_START_SECONDS
        load = self.start_bench(
            *arguments, "--write-rate", self.options.write_rate, "--start-at", start
        )
        time.sleep(start - time.time())
        return load

    def start_checks(self, seconds: int) -> Any:
        rate = self.options.check_rate
        return self.start_load("checks", "--rate", rate, "--duration", f"{seconds}s")

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.run_command("status")["nodes"] if node["role"] == role]


def measure_zone_loss(cluster: Cluster) -> dict[str, Any]:
    options, voters = cluster.options, cluster.list_nodes("voter")
    zones = sorted({voter["zone"] for voter in voters})
    for cell in range(options.cells):
        for zone in zones:
            cell_options = [] if options.empty else ["--cell", cell]
            cluster.run_command("add-spare", *cell_options, "--zone", zone)
    spares = cluster.list_nodes("spare")
    wait_for_state(spares, ["ready", "empty"], len(spares))
    lost_nodes = [node for node in voters + spares if node["zone"] == zones[0]]
    survivors = [voter for voter in voters if voter not in lost_nodes]
    herd = cluster.start_load(
        "herd", "--clients", options.herd_clients, "--check-rate", options.check_rate
    )
    time.sleep(5)
    # A stopped process keeps its connections open, as behind a failed switch.
    for node in lost_nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    lost_at = time.time()
    live_spares = [spare for spare in spares if spare not in lost_nodes]
    healed_at = wait_for_state(live_spares, ["voter"], len(voters) - len(survivors))
    result = {"healing_seconds": healed_at - lost_at, "herd": summarize_load(herd)}
    for node in lost_nodes:
        os.kill(node["pid"], signal.SIGKILL)
    checks = cluster.start_checks(6)
    time.sleep(2)
    for voter in {voter["cell"]: voter for voter in survivors}.values():
        os.kill(voter["pid"], signal.SIGKILL)
    return result | {"third_fault": summarize_load(checks)}


def limit_transfers(nodes: list[dict[str, Any]], link_mbit: int) -> None:
    """Sends the large packets from the nodes' peer ports, which are transfers, over one link."""
    if len(socket.if_nameindex()) > 1:
        raise SystemExit("--link-mbit changes the loopback device; run under `unshare --net`")
    match = "filter add dev lo parent 1: protocol ip prio 1 u32 match"
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {link_mbit}mbit quantum 65536",
        f"{match} u16 0 0xfc00 at 2 flowid 1:0",
    ]
    for node in nodes:
        config = Path(node["config"]).read_text()
        port = re.findall(r'peer_listen_address = ".*:(\d+)"', config)[0]
        commands.append(f"{match} ip sport {port} 0xffff flowid 1:1")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def count_link_bytes() -> int:
    statistics = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return sum(map(int, re.findall(r"Sent (\d+) bytes", statistics)))


def measure_copy(cluster: Cluster) -> dict[str, Any]:
    link_mbit = cluster.options.link_mbit
    if link_mbit:
        limit_transfers(cluster.list_nodes("voter"), link_mbit)
    cluster.run_command("add-spare")
    voter, spare = cluster.list_nodes("voter")[0], cluster.list_nodes("spare")[0]
    os.kill(voter["pid"], signal.SIGKILL)
    claim_file = Path(spare["config"]).with_name("claim")
    while not claim_file.exists():
        time.sleep(POLL_SECONDS / 10)
    # The spare waits for the load, and the leader has no other to claim.
    os.kill(spare["pid"], signal.SIGSTOP)
    control = summarize_load(cluster.start_checks(cluster.options.seconds))
    checks = cluster.start_checks(cluster.options.seconds)
    earlier_link_bytes = link_mbit and count_link_bytes()
    os.kill(spare["pid"], signal.SIGCONT)
    started_at = time.time()
    copy_seconds = wait_for_state([spare], ["ready", "voter"], 1) - started_at
    link_bytes = link_mbit and count_link_bytes() - earlier_link_bytes
    page = fetch_page(spare, "metrics")
    return {
        "link_share": link_mbit and link_bytes * 8 / copy_seconds / (link_mbit * 1e6),
        "link_mib": link_bytes / 2**20,
        "copy_seconds": copy_seconds,
        "received_mib": read_metric(page, "freshledger_transfer_received_bytes_total") / 2**20,
        "cpu_seconds": read_metric(page, "process_cpu_seconds_total"),
        "without_copy": control,
        "with_copy": summarize_load(checks),
    }


def measure_old_manifest(cluster: Cluster) -> dict[str, Any]:
    options = cluster.options

    def prepare_herd(check_rate: int) -> Any:
        """Returns a herd whose backups have the present manifest and heads."""
        arguments = ["herd", "--clients", options.herd_clients, "--write-rate", 0]
        arguments += ["--check-rate", check_rate, "--arrival-window", f"{options.seconds}s"]
        herd = cluster.start_bench(*arguments, "--wait-for-start")
        herd.stdout.readline()
        return herd

    old_herds = [(rate, prepare_herd(rate)) for rate in [0, options.check_rate] * 3]
    for _ in range(options.changes):
        cluster.run_command("replace", "--node", cluster.list_nodes("voter")[-1]["id"])
    result: dict[str, Any] = {}
    for rate, old_herd in old_herds:
        for name, herd in [("old", old_herd), ("current", prepare_herd(rate))]:
            herd.stdin.write(f"{int(time.time()) + 3}\n".encode())
            result.setdefault(f"{name}_beside_{rate}_checks", []).append(summarize_load(herd))
    return result


MODES = {"zone": measure_zone_loss, "copy": measure_copy, "replay": measure_old_manifest}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=MODES)
    parser.add_argument("binaries", type=Path, help="the directory of both programs")
    parser.add_argument("--records", default="2000000")
    parser.add_argument("--empty", action="store_true", help="replace a zone by empty spares")
    for name, default in [
        ("cells", 3),
        ("herd-clients", 12_000),
        ("write-rate", 30_000),
        ("check-rate", 20_000),
        ("seconds", 15),
        ("changes", 100),
        ("link-mbit", 0),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as parent_directory:
        cluster = Cluster(options, Path(parent_directory, "cluster"))
        try:
            cluster.run_command("up", "--nodes", options.cells * CELL_SIZE)
            cluster.start_bench("load").communicate()
            print(json.dumps(MODES[options.mode](cluster)), flush=True)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
