#!/usr/bin/env python3
"""Sets up the reference deployment, and runs its scenarios. See docs/reference/benchmark-tool.md.

`init` writes DIRECTORY, which you copy to every host. Then run the same `run` command on all hosts
at once, each with its own --host. The first load machine prints and saves the reports.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

from deployment import (
    Daemon,
    Deployment,
    Server,
    pace_loader,
    start_archive,
    wait_for_archive,
)
from rendezvous import RendezvousClient, RendezvousServer

LOAD_TIMEOUT_SECONDS = 6 * 3600
# Time for the start time to reach every load machine.
START_DELAY_SECONDS = 1.5
WARMUP_SECONDS = 7
COLD_START_SECONDS = 10


@dataclass(frozen=True)
class Scenario:
    client_count: int = 12_000
    fleet_client_count: int = 12_000
    arrival_seconds: int = 30
    check_rate: int = 250_000
    write_rate: int = 30_000
    has_floor: bool = False
    # These nodes are in the first cell, which has three live members.
    slow_node_ids: tuple[int, ...] = ()
    is_cold: bool = False
    # Multiplies the clients and the rates.
    share: float = 1.0


# It is meant for `init --dataset hierarchy`, which also selects the large restores.
SECOND_TARGET = Scenario(
    client_count=30_000,
    fleet_client_count=30_000,
    check_rate=1_000_000,
    has_floor=True,
    slow_node_ids=(1, 3),
)
SCENARIOS = {
    "headline": Scenario(has_floor=True),
    "one-slow": Scenario(slow_node_ids=(1,)),
    "two-slow": Scenario(slow_node_ids=(1, 3)),
    "second-target": SECOND_TARGET,
    "second-instant": replace(SECOND_TARGET, arrival_seconds=0),
    "second-cold": replace(SECOND_TARGET, has_floor=False, is_cold=True),
    "instant": Scenario(arrival_seconds=0, has_floor=True),
    "instant-alone": Scenario(arrival_seconds=0, check_rate=0, write_rate=0, has_floor=True),
    "no-writes": Scenario(client_count=4_000, arrival_seconds=10, write_rate=0),
    "no-checks": Scenario(check_rate=0),
    "cold": Scenario(is_cold=True),
    # The control for the fleet's latencies: one restore for each load machine.
    "fleet": Scenario(client_count=0, arrival_seconds=5),
}
STEPS_HELP = f"""install: start the S3 servers and all nodes, after which you cut off zone a;
build: like install, but each voter first builds the records, several times faster than `load`;
build-live: like build, with zone a cut off already, so its servers need no room for the records;
load: write the records; use=DIRECTORY: take other programs; follow it with restart;
restart: restart the live nodes, and wait until their caches are warm; stop: end all processes;
a scenario: {", ".join(SCENARIOS)}. `cold` restarts the nodes too;
SCENARIO@SHARE: the scenario with that share of its clients and rates"""


class Host:
    """Runs this host's share of each step."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.name = options, options.host
        self.programs: Path = options.programs
        self.deployment = deployment = Deployment.load(options.directory)
        self.parts_directory: Path = options.work_directory / "parts"
        self.parts_directory.mkdir(parents=True, exist_ok=True)
        nodes = [node for node in deployment.list_nodes() if node.host == self.name]
        self.servers = [Server(deployment, node, options.work_directory) for node in nodes]
        self.host_ids_path: Path = self.parts_directory / "host-ids"
        machines = deployment.load_machines
        if not nodes and self.name not in machines:
            sys.exit(f"--host {self.name} is not in {options.directory}/deployment.json")
        self.archives = {
            node: Daemon(options.work_directory / f"archive-{node.id}")
            for node in deployment.list_archiving_nodes()
            if deployment.get_archive_host(node) == self.name
        }
        self.is_first = self.name == machines[0]
        if self.is_first:
            hosts = [node.host for node in deployment.list_live_nodes()] + machines
            RendezvousServer(deployment.listen_ip, hosts, self.parts_directory)
        self.rendezvous = RendezvousClient(machines[0], self.name)
        self.run_name = ""

    def wait_for_hosts(self, barrier: str, timeout_seconds: float = 180) -> float:
        if self.name in self.deployment.lost_servers:
            return time.time()
        return self.rendezvous.wait_for_hosts(f"{self.run_name}/{barrier}", timeout_seconds)

    def run_step(self, step_index: int, step: str) -> None:
        self.run_name = f"{self.options.label}-{step_index:02}-{step}-{self.programs.name}"
        if step.startswith("use="):
            self.programs = Path(step.removeprefix("use=")).resolve()
        elif step in ("install", "build"):
            self.install_processes(is_built=step == "build")
        elif step == "stop":
            self.stop_processes()
        elif self.name in self.deployment.lost_servers:
            return
        elif step == "build-live":
            self.install_processes(is_built=True, is_vouched=True)
        elif step == "load":
            if not self.servers:
                self.load_records()
            self.wait_for_hosts("loaded", LOAD_TIMEOUT_SECONDS)
        elif step == "restart":
            for server in self.servers:
                server.stop_processes(signal.SIGTERM)
            self.start_nodes(self.servers)
            for server in self.servers:
                server.wait_until_warm()
            self.wait_for_hosts("warm", 400)
        else:
            self.run_scenario(parse_scenario(step))

    def install_processes(self, is_built: bool, is_vouched: bool = False) -> None:
        for node, daemon in self.archives.items():
            program, listen_ip = self.options.s3_program, self.deployment.listen_ip
            start_archive(daemon, node, program, listen_ip)
        for node in self.archives:
            wait_for_archive(node)
        self.wait_for_hosts("archiving")
        voters = [server for server in self.servers if server.node.role == "voter"]
        for server in voters:
            server.install_files(self.options.directory / f"cluster/nodes/{server.node.id}")
        if is_built:
            for server in voters:
                server.build_records(self.programs, self.options.log_directory)
            self.wait_for_hosts("built", LOAD_TIMEOUT_SECONDS)
        self.start_nodes(voters, is_vouched)
        if self.name in self.deployment.lost_servers:
            return
        self.install_added_hosts([server for server in self.servers if server not in voters])
        if self.options.log_directory and not is_built:
            for server in self.servers:
                server.stop_processes(signal.SIGTERM)
                server.move_logs(self.options.log_directory)
            self.run_name += "-again"
            self.start_nodes(self.servers)

    def install_added_hosts(self, servers: list[Server]) -> None:
        """The first load machine enrolls the spares and gateways, and serves their directories."""
        directory = self.options.directory
        if self.is_first:
            host_ids = self.deployment.enroll_hosts(directory, self.programs / "freshledger")
            for node_id, host_id in host_ids.items():
                archive = str(self.parts_directory / f"node-{node_id}")
                shutil.make_archive(archive, "tar", directory / f"cluster/nodes/{host_id}")
            self.host_ids_path.write_text(json.dumps(host_ids))
        self.wait_for_hosts("enrolled", 400)
        if not self.is_first:
            self.host_ids_path.write_bytes(self.rendezvous.download_part(self.host_ids_path.name))
        for server in servers:
            path = self.parts_directory / f"node-{server.node.id}.tar"
            path.write_bytes(self.rendezvous.download_part(path.name))
            shutil.unpack_archive(path, path.with_suffix(""))
            server.install_files(path.with_suffix(""))
        self.run_name += "-added"
        self.start_nodes(servers)

    def start_nodes(self, servers: list[Server], is_vouched: bool = False) -> float:
        """Returns when the last node became ready. A first start in an outage needs vouchers."""
        self.wait_for_hosts("stopped")
        for server in servers:
            server.start_processes(self.programs)
        for server in servers if is_vouched else []:
            server.vouch_for_disk(self.programs)
        for server in servers:
            server.wait_until_ready()
        return self.wait_for_hosts("ready")

    def stop_processes(self) -> None:
        for server in self.servers:
            server.stop_processes()
        for daemon in self.archives.values():
            daemon.stop()

    def build_command(self, subcommand: str) -> list[str]:
        machines = self.deployment.load_machines
        return [
            f"{self.programs}/freshledger-bench",
            subcommand,
            f"--config={self.options.directory}/cluster/client.toml",
            f"--records={self.deployment.record_count}",
            f"--part={machines.index(self.name)}/{len(machines)}",
            # Release 0.3.0 has no such option.
            *(
                []
                if self.deployment.dataset == "flat"
                else [f"--dataset={self.deployment.dataset}"]
            ),
        ]

    def load_records(self) -> None:
        nodes = self.deployment.list_archiving_nodes()
        with subprocess.Popen(self.build_command("load")) as loader:
            while nodes and loader.poll() is None:
                pace_loader(loader.pid, nodes)
        if loader.returncode != 0:
            sys.exit(f"the loader exited with {loader.returncode}; repeat the step `load`")

    def start_generator(self, scenario: Scenario, output: Path) -> subprocess.Popen[str]:
        """Returns once the generator has prepared its clients, or has failed."""
        deployment, scale = self.deployment, self.deployment.scale * scenario.share
        client_count = max(int(scenario.client_count * scale), len(deployment.load_machines))
        command = self.build_command("herd")
        command += f"""--clients={client_count} --arrival-window={scenario.arrival_seconds}s
            --fleet-clients={int(scenario.fleet_client_count * scale)}
            --check-rate={int(scenario.check_rate * scale)}
            --write-rate={int(scenario.write_rate * scale)} --warmup={WARMUP_SECONDS}s""".split()
        command += ["--wait-for-start", f"--output={output}"]
        command += [] if scenario.has_floor and not self.options.no_floor else ["--no-floor"]
        host_ids = json.loads(self.host_ids_path.read_text())
        for node in deployment.list_live_nodes():
            command.append(f"--probe={host_ids.get(str(node.id), node.id)}={node.probe_address}")
        command += self.options.generator_options
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert process.stdout is not None
        process.stdout.readline()
        return process

    def run_scenario(self, scenario: Scenario) -> None:
        servers, output = self.servers, self.parts_directory / f"{self.run_name}.{self.name}.json"
        generator = None if servers else self.start_generator(scenario, output)
        load_time = self.wait_for_hosts("prepared") + START_DELAY_SECONDS
        if scenario.is_cold:
            for server in servers:
                server.stop_processes()
                server.evict_files()
            load_time = self.start_nodes(servers) + COLD_START_SECONDS - WARMUP_SECONDS
        for server in servers:
            if server.node.id in scenario.slow_node_ids:
                server.limit_cpus(0.5)
        if generator:
            generator.communicate(f"{load_time}\n")
            if output.exists() and not self.is_first:
                self.rendezvous.upload_part(output)
                output.unlink()
        self.wait_for_hosts("finished", 300)
        for server in servers:
            server.limit_cpus(1)
        if self.is_first:
            self.save_reports()
        for server in servers if scenario.is_cold else []:
            server.wait_until_warm()
        self.wait_for_hosts("reported", 400)

    def save_reports(self) -> None:
        parts = sorted(self.parts_directory.glob(f"{self.run_name}.*.json"))
        self.options.output_directory.mkdir(parents=True, exist_ok=True)
        for suffix, options in [("json", ["--json"]), ("txt", [])]:
            command = [f"{self.programs}/freshledger-bench", "merge", *map(str, parts), *options]
            report = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
            (self.options.output_directory / f"{self.run_name}.{suffix}").write_text(report)
        print(self.run_name, report, sep="\n", flush=True)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_scenario(step: str) -> Scenario:
    name, _, share = step.partition("@")
    if name not in SCENARIOS or not 0 < float(share or 1) <= 100:
        raise argparse.ArgumentTypeError(f"unknown step {step!r}")
    return replace(SCENARIOS[name], share=float(share or 1))


def parse_step(text: str) -> str:
    setup_steps = ["install", "build", "build-live", "load", "restart", "stop"]
    if text not in setup_steps and not text.startswith("use="):
        parse_scenario(text)
    return text


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    init, run = commands.add_parser("init"), commands.add_parser("run")
    for command in (init, run):
        command.add_argument("directory", type=parse_path)
        programs_help = "a directory with freshledger and freshledger-bench"
        command.add_argument("--programs", type=parse_path, required=True, help=programs_help)
    for option in ("--live-servers", "--lost-servers", "--load-machines"):
        init.add_argument(option, nargs="+", required=True, metavar="HOST")
    for option in ("--spare-servers", "--gateway-servers"):
        init.add_argument(option, nargs="+", default=[], metavar="HOST")
    init.add_argument("--cells", type=int, default=3, help="servers may run several nodes")
    init.add_argument("--dataset", choices=["flat", "hierarchy"], default="flat")
    init.add_argument("--records", type=int, default=1_000_000_000)
    init.add_argument("--scale", type=float, default=1.0, help="multiplies clients and rates")
    init.add_argument("--s3-archive", action="store_true", help="archive on the load machines")
    init.add_argument("--listen-ip", default="0.0.0.0", help="of the probes, S3 and the barriers")
    init.add_argument("--runtime-root", type=parse_path, default=Path("/dev/shm"))
    run.add_argument("steps", nargs="+", type=parse_step, help=STEPS_HELP)
    run.add_argument("--host", required=True, help="this host, as named to `init`")
    run.add_argument("--work-directory", type=parse_path, required=True, help="this host's data")
    run.add_argument("--log-directory", type=parse_path, help="a second volume for the logs")
    run.add_argument("--output-directory", type=parse_path, default=Path.cwd())
    run.add_argument("--s3-program", default="weed", help="SeaweedFS, for --s3-archive")
    run.add_argument(
        "--generator-option",
        dest="generator_options",
        action="append",
        default=[],
        help="for `freshledger-bench herd`, as in --generator-option=--route=direct",
    )
    run.add_argument("--no-floor", action="store_true", help="halves the time of a scenario")
    run.add_argument("--label", default="run", help="begins the names of the reports")
    return parser.parse_args()


def main(host_class: type[Host] = Host) -> None:
    options = parse_options()
    if options.command == "init":
        deployment = Deployment(
            *(options.live_servers, options.lost_servers),
            *(options.spare_servers, options.gateway_servers, options.load_machines),
            *(options.cells, options.records, options.dataset, options.scale),
            *(options.s3_archive, options.listen_ip),
        )
        program = options.programs / "freshledger"
        deployment.create_files(options.directory, program, options.runtime_root)
        return
    host = host_class(options)
    for step_index, step in enumerate(options.steps):
        host.run_step(step_index, step)
    # The other hosts still receive the response to their last barrier.
    time.sleep(1 if host.is_first else 0)


if __name__ == "__main__":
    main()
