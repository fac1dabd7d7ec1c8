"""Each scenario deploys a cluster, starts the workload and injects faults."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import faults
from .client import Client
from .cluster import Cluster, PromiseViolationError
from .history import load_history
from .hosts import Host, list_links, set_link_faults
from .mock_gateway import BACKEND_PORT, CLIENT_PORT
from .read_rules import list_decisions
from .workload import DOCUMENTS, GROUPS, OPERATIONS, ROTATION_COUNT, USERS


@dataclass
class Options:
    directory: Path
    program: Path
    old_program: Path | None
    seed: int
    seconds: float


class Run:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.cluster = Cluster(options.directory, options.program, options.seed)
        self.workloads: list[subprocess.Popen[bytes]] = []

    def start_workload(self, stage: str = "new", has_large_writes: bool = False) -> None:
        self.cluster.wait_for_recovery()
        self.cluster.start_clients()
        self.cluster.set_stage(stage)
        command = [sys.executable, "-B", "-m", "promise_check.workload", self.options.directory]
        self.workloads = [
            subprocess.Popen([*map(str, command), name, str(self.options.seed)])
            for name in OPERATIONS
            if has_large_writes or name != "padding"
        ]
        time.sleep(8)

    def stop_workload(self) -> None:
        self.cluster.heal_faults()
        self.cluster.set_stage("stopped")
        for process in self.workloads:
            if process.wait(120):
                raise RuntimeError(f"{process.args!r} exited with {process.returncode}")

    def add_spares_and_gateways(self, spare_zones: str) -> None:
        for cell in range(len(self.cluster.status["cells"])):
            for zone in spare_zones:
                self.cluster.add_node("spare", zone, "--cell", cell)
        self.cluster.add_node("spare", "c")
        for zone in "ab":
            self.cluster.add_node("gateway", zone)

    def run_gateways(self) -> None:
        """Two cells with warm spares, an empty spare and dedicated gateways."""
        self.cluster.start_cells(2, 8)
        self.add_spares_and_gateways("ab")
        self.start_workload()
        episodes = [*faults.EPISODES, faults.interrupt_promotion, faults.isolate_clients_from_cells]
        episodes.append(faults.restore_old_configuration)
        faults.run_episodes(self.cluster, episodes, self.options.seconds)

    def run_one_cell(self) -> None:
        self.cluster.start_cells(1, 4)
        self.start_workload()
        faults.run_episodes(self.cluster, faults.EPISODES, self.options.seconds)

    def run_large_writes(self) -> None:
        self.cluster.start_cells(1, 2)
        self.add_spares_and_gateways("ab")
        self.start_workload(has_large_writes=True)
        episodes = [*faults.EPISODES, faults.interrupt_promotion, faults.restore_old_configuration]
        faults.run_episodes(self.cluster, episodes, self.options.seconds)

    def run_four_cells(self) -> None:
        """The voters are the gateways."""
        self.cluster.start_cells(4, 8)
        self.start_workload()
        faults.run_episodes(self.cluster, faults.EPISODES, self.options.seconds)

    def run_zone_loss(self) -> None:
        cluster = self.cluster
        cluster.start_cells(2, 8)
        self.add_spares_and_gateways("abc")
        self.start_workload()
        zone = cluster.random.choice("abc")
        lost = [host for host in cluster.nodes.values() if host.zone == zone]
        others = [host for host in cluster.nodes.values() if host.zone != zone]
        old_voters = [host for host in cluster.list_hosts("voter") if host in lost]
        for host in old_voters:
            host.save_image()
        # The zone first keeps running with two client hosts, and then loses its power.
        stranded = [*lost, cluster.agents[-1], cluster.restore_hosts[-1]]
        set_link_faults(dropped=list_links(stranded, others))
        faults.log_fault(cluster, f"partition of zone {zone}", stranded)
        faults.sleep_randomly(cluster, 2, 11)
        faults.stop_hosts(cluster, lost, "reboot")
        set_link_faults()
        cluster.require_progress(cluster.has_five_voters, "H1", "healing", 60)
        second_loss = [host for cell in (0, 1) for host in cluster.list_hosts("voter", cell)[:2]]
        faults.stop_hosts(cluster, second_loss, "kill")
        self.require_service("service without the zone and two more voters of each cell")
        for host in second_loss:
            host.start_process()
        cluster.require_progress(cluster.has_five_voters, "C3", "five active voters", 60)
        for host in old_voters:
            faults.replace_disk(cluster, host, cluster.random.choice(["old", "old", "empty"]))
        cluster.wait_for_recovery()
        cluster.require_progress(self.is_spread, "H2", "spreading over the zones", 150)
        cluster.wait_for_recovery()
        cluster.count_event("zones lost and returned")
        faults.run_episodes(cluster, [faults.stop_all_nodes, faults.restore_old_disks], 0)

    def run_successions(self) -> None:
        """Replace the voters in pairs, and offer clients each stale pair beside the other hosts."""
        cluster = self.cluster
        cluster.start_cells(1, 4)
        self.add_spares_and_gateways("abc")
        self.start_workload()
        # Only two images exist, so no configuration has three old disks.
        imaged = cluster.list_hosts("voter")[:1] + cluster.list_hosts("spare", 0)[:1]
        for host in imaged:
            host.save_image()
        for _ in range(3):
            faults.run_episode(cluster, faults.revive_retired_voters)
            faults.stop_hosts(cluster, imaged, cluster.random.choice(["kill", "reboot"]))
            for host in imaged:
                faults.replace_disk(cluster, host, "old", ".")
            faults.isolate_stale_hosts(cluster, imaged)
            cluster.wait_for_recovery()
        faults.run_episode(cluster, faults.stop_all_nodes)

    def run_added_cell(self) -> None:
        cluster = self.cluster
        cluster.start_cells(1, 6)
        self.add_spares_and_gateways("ab")
        self.start_workload()
        for _ in range(2):
            faults.run_episode(cluster, faults.pause_briefly)
            faults.run_episode(cluster, faults.add_cell)
        faults.run_episodes(cluster, faults.EPISODES, 0)

    def run_lying_gateways(self) -> None:
        cluster, options = self.cluster, self.options
        cluster.start_cells(2, 8)
        for zone in "abc" * 3:
            host = cluster.add_node("gateway", zone)
            host.kill_process()
            path = host.directory / "node.toml"
            path.write_text(path.read_text().replace(f':{CLIENT_PORT}"', f':{BACKEND_PORT}"'))
            command = [*host.prefix, sys.executable, "-B", "-m", "promise_check.mock_gateway"]
            subprocess.Popen([*command, host.directory, options.directory, str(options.seed)])
        self.start_workload()
        start = time.time()
        (options.directory / "lie").touch()
        # Clients leave a gateway that has lied, so restart them.
        while time.time() < start + max(options.seconds, 40):
            agent = cluster.random.choice(cluster.agents)
            agent.kill_process()
            agent.start_process()
            time.sleep(0.4)
        (options.directory / "lie").unlink()
        cluster.recorder.append_record("lying_interval", start=start, end=time.time() + 2)
        time.sleep(5)
        faults.run_episode(cluster, faults.remove_majority)

    def is_spread(self) -> bool:
        time.sleep(1)
        cells = self.cluster.refresh_status()["cells"]
        return all(it["active_replica_count"] == 5 and not it["critical_zones"] for it in cells)

    def require_service(self, goal: str) -> None:
        client = Client(self.options.directory, self.cluster.recorder, "probe", self.options.seed)
        body = {"kind": "suspend_account", "account": "user:probe"}

        def is_serving() -> bool:
            return "heads" in client.send_read("heads", {}, uses_cli=True) and client.save_writes(
                body
            )

        self.cluster.require_progress(is_serving, "C2", goal, 30)

    def run_upgrade(self) -> None:
        cluster, episodes = self.cluster, faults.EPISODES
        if not self.options.old_program:
            raise ValueError("the scenario upgrade needs --old-program")
        cluster.program = self.options.old_program
        cluster.start_cells(2, 8)
        cluster.run_operator_command("cluster", "activate-filter")
        self.start_workload("old")
        faults.run_episode(cluster, faults.stop_minorities)
        voters = [cluster.list_hosts("voter", cell) for cell in (0, 1)]
        for hosts in zip(*voters, strict=True):
            faults.stop_hosts(cluster, list(hosts), "kill")
            for host in hosts:
                host.command[0] = str(self.options.program)
            cluster.wait_for_recovery()
            faults.run_episode(cluster, cluster.random.choice(episodes))
        cluster.program = self.options.program
        cluster.set_stage("upgrading")
        self.upgrade_agents(cluster.agents[:-1])
        self.activate_format()
        # The last agent still runs release 0.3.0, which must not misread the new records.
        time.sleep(3)
        self.upgrade_agents(cluster.agents[-1:])
        cluster.set_stage("new")
        cluster.add_node("gateway", "a")
        cluster.wait_for_recovery()
        faults.run_episodes(cluster, episodes, 0)

    def upgrade_agents(self, agents: list[Host]) -> None:
        for host in agents:
            host.kill_process()
            host.command[0] = str(self.options.program)
            host.start_process()
            time.sleep(1)

    def activate_format(self) -> None:
        """Run `cluster upgrade`, interrupt it with faults at growing delays, and repeat it."""
        cluster = self.cluster
        command = cluster.build_command("cluster", "upgrade", "--dir", cluster.ledger)
        for attempt in range(5):
            with subprocess.Popen(command) as process:
                faults.sleep_randomly(cluster, 0.05, 0.3 * 2**attempt)
                if process.poll() == 0:
                    break
                episode = [faults.stop_minorities, faults.stop_all_nodes, faults.remove_majority]
                cluster.random.choice(episode)(cluster)
                process.kill()
            cluster.count_event("interrupted upgrades")
            cluster.wait_for_recovery()
        cluster.run_operator_command("cluster", "upgrade")
        cluster.count_event("completed upgrades")

    def run_rollback(self) -> None:
        """A control beyond the fault model: all five disks and all clients' heads are restored."""
        cluster = self.cluster
        cluster.start_cells(1, 4)
        self.start_workload()
        nodes = list(cluster.nodes.values())
        for host in nodes:
            host.save_image()
        time.sleep(3)
        faults.stop_hosts(cluster, nodes + cluster.agents, "reboot")
        time.sleep(3)
        for path in cluster.ledger.glob("clients/agent*/heads*"):
            path.unlink()
        for host in nodes:
            host.restore_image(".")
        cluster.wait_for_recovery()
        time.sleep(3)

    def read_final_state(self) -> None:
        """Without concurrent writes, every answer has exactly one right value."""
        client = Client(self.options.directory, self.cluster.recorder, "final", self.options.seed)
        self.require_service("service after the last fault")
        client.settings["sockets"] = client.settings["sockets"][:1]
        (self.options.directory / "log.jsonl").touch()
        deleted = {
            query["document"]
            for call in load_history(self.options.directory).records["read"]
            for query, result in list_decisions(call)
            if result["decision"] == "deleted"
        }
        pairs = [(it, user) for it in DOCUMENTS for user in USERS] + [
            (it, USERS[0]) for it in deleted
        ]
        checks = [{"document": it, "principal": user, "role": "viewer"} for it, user in pairs]
        for first in range(0, len(checks), 200):
            client.send_read("checks", {"checks": checks[first : first + 200]})
        listed = [*USERS, "service:b0", *(f"user:r{it}" for it in range(ROTATION_COUNT))]
        for principal in listed:
            client.read_listing(
                "list-documents", {"principal": principal, "role": "viewer", "limit": 300}
            )
        for principal in USERS + GROUPS:
            client.read_listing("list-groups", {"principal": principal, "limit": 3})
        for document in DOCUMENTS:
            client.read_listing("list-children", {"document": document, "limit": 3})
            client.read_listing(
                "list-principals", {"document": document, "role": "viewer", "limit": 3}
            )

    def read_final_log(self) -> None:
        cluster = self.cluster
        options = ["--config", cluster.ledger / "reader.toml", "--timeout", "30s"]
        result = cluster.run_command("changes", "--all", *options)
        result.check_returncode()
        (self.options.directory / "log.jsonl").write_text(result.stdout)
        head_files = cluster.ledger.glob("clients/*/heads")
        for promise, arguments in (("U8", []), ("P3", list(head_files))):
            result = cluster.run_command("audit", *arguments, *options)
            cluster.record_assertion(not result.returncode, promise, result.stdout + result.stderr)
        for host in [*cluster.nodes.values(), *cluster.agents]:
            host.kill_process()
            has_panicked = b"panicked" in host.log_path.read_bytes()
            message = (
                f"{host.log_path}: exit codes {host.unexpected_exit_codes}, panic={has_panicked}"
            )
            cluster.record_assertion(
                not host.unexpected_exit_codes and not has_panicked, "crash", message
            )
        for cell in cluster.status["cells"]:
            cluster.count_event("replacements", len(cell.get("replacements", ())))


SCENARIOS: dict[str, Callable[[Run], None]] = {
    "gateways": Run.run_gateways,
    "one_cell": Run.run_one_cell,
    "four_cells": Run.run_four_cells,
    "large_writes": Run.run_large_writes,
    "zone_loss": Run.run_zone_loss,
    "successions": Run.run_successions,
    "added_cell": Run.run_added_cell,
    "lying_gateways": Run.run_lying_gateways,
    "upgrade": Run.run_upgrade,
    "rollback": Run.run_rollback,
}


def record_scenario(scenario: Callable[[Run], None], options: Options) -> None:
    if os.getpid() != 1:
        raise RuntimeError(
            "record_scenario changes routes and mounts, so it needs private namespaces"
        )
    clock_offset = time.time() - time.monotonic()
    run = Run(options)
    # The failed assertion is in the history, and the steps below still collect the log.
    with contextlib.suppress(PromiseViolationError):
        scenario(run)
    if not run.workloads:
        raise RuntimeError("the cluster did not start")
    run.stop_workload()
    with contextlib.suppress(PromiseViolationError):
        faults.stop_hosts(run.cluster, list(run.cluster.nodes.values()), "reboot")
        run.cluster.wait_for_recovery()
        run.read_final_state()
    run.read_final_log()
    if abs(time.time() - time.monotonic() - clock_offset) > 0.002:
        raise RuntimeError("the wall clock was stepped, so the recorded times are not ordered")
