"""Fault episodes. Each begins on a recovered cluster, and damages at most two disks of a cell."""

import subprocess
import time
from collections.abc import Callable

from .cluster import Cluster
from .hosts import Host, list_links, set_link_faults, wait_until


def sleep_randomly(cluster: Cluster, minimum: float = 1, maximum: float = 2.5) -> None:
    time.sleep(cluster.random.uniform(minimum, maximum))


def select_cell(cluster: Cluster) -> int:
    return cluster.random.randrange(len(cluster.status["cells"]))


def list_clients(cluster: Cluster) -> list[Host]:
    return cluster.agents + cluster.restore_hosts


def log_fault(cluster: Cluster, name: str, hosts: list[Host]) -> None:
    cluster.log_step(f"  {name} {[host.directory.name for host in hosts]}")


def stop_hosts(cluster: Cluster, hosts: list[Host], method: str = "") -> None:
    method = method or cluster.random.choice(["pause", "kill", "reboot"])
    log_fault(cluster, method, hosts)
    for host in hosts:
        host.pause_process()
    for host in hosts if method != "pause" else []:
        host.kill_process()
        if method == "reboot":
            host.clear_runtime_directory()


def replace_disk(cluster: Cluster, host: Host, kind: str, subdirectory: str = "") -> None:
    """Empty the disk of a stopped node, or restore its data or whole directory from its image."""
    if kind == "empty":
        host.empty_disk()
    else:
        host.restore_image(subdirectory or cluster.random.choice(["data", "."]))
    log_fault(cluster, f"{kind} disk", [host])
    cluster.count_event(f"{kind} disks")


def record_outage(cluster: Cluster, shards: list[int]) -> None:
    start = time.time()
    sleep_randomly(cluster, 1.5, 2.5)
    cluster.recorder.append_record("outage", shards=shards, start=start, end=time.time())


def stop_minorities(cluster: Cluster) -> None:
    for cell in range(len(cluster.status["cells"])):
        stop_hosts(cluster, cluster.list_hosts("voter", cell)[:2])
        stop_hosts(cluster, cluster.list_hosts("spare", cell)[:1])
    stop_hosts(cluster, cluster.list_hosts("gateway")[:1])
    sleep_randomly(cluster, 2, 3)


def pause_briefly(cluster: Cluster) -> None:
    """Delay parts of calls, so that writes fall between their reads."""
    end_time = time.time() + 5
    while time.time() < end_time:
        hosts = cluster.list_hosts("voter", select_cell(cluster))[
            : cluster.random.choice([2, 3, 5])
        ]
        hosts = cluster.random.choice(
            [hosts, hosts, cluster.list_hosts("gateway"), cluster.agents[:2]]
        )
        for host in hosts:
            host.pause_process()
        time.sleep(cluster.random.choice([0.02, 0.05, 0.1, 0.3, 0.8]))
        for host in hosts:
            host.start_process()
        sleep_randomly(cluster, 0.02, 0.15)


def isolate_minority(cluster: Cluster) -> None:
    """Leave some clients with two voters of a cell, its spares and a gateway, which all lag."""
    cell = select_cell(cluster)
    minority = cluster.list_hosts("voter", cell)[:2] + cluster.list_hosts("spare", cell)
    majority = [it for it in cluster.list_hosts("voter", cell) if it not in minority]
    minority += cluster.list_hosts("gateway")[:1] + cluster.random.sample(list_clients(cluster), 2)
    log_fault(cluster, "partition", minority)
    set_link_faults(dropped=list_links(minority, majority))
    sleep_randomly(cluster, 2, 3.5)


def remove_majority(cluster: Cluster) -> None:
    cell = select_cell(cluster)
    voters, spares = cluster.list_hosts("voter", cell), cluster.list_hosts("spare", cell)
    if cluster.random.random() < 0.5:
        stop_hosts(cluster, voters[2:] + spares)
    else:
        # Spares are isolated too, because one of them may be becoming a voter.
        links = list_links(voters[:2], voters[2:]) + list_links(voters[2:4], voters[4:])
        set_link_faults(dropped=links + list_links(spares, voters + spares))
    record_outage(cluster, cluster.list_shards(cell))


def create_stale_majority(cluster: Cluster, kind: str) -> None:
    """Commit on three voters, replace two of their disks and a spare's, and stop the third."""
    cell = select_cell(cluster)
    voters = cluster.list_hosts("voter", cell)
    damaged = voters[:2] + cluster.list_hosts("spare", cell)[:1]
    for host in damaged if kind == "old" else []:
        host.save_image()
    set_link_faults(dropped=list_links(voters[2:4], voters[:2] + voters[4:]))
    sleep_randomly(cluster, 1, 2)
    stop_hosts(cluster, voters[4:], cluster.random.choice(["pause", "kill"]))
    stop_hosts(cluster, damaged, cluster.random.choice(["kill", "reboot"]))
    set_link_faults()
    for host in damaged:
        replace_disk(cluster, host, kind)
        host.start_process()
    sleep_randomly(cluster, 1.5, 2.5)


def restore_old_disks(cluster: Cluster) -> None:
    create_stale_majority(cluster, "old")


def empty_disks(cluster: Cluster) -> None:
    create_stale_majority(cluster, "empty")


def disrupt_gateways(cluster: Cluster) -> None:
    gateways = cluster.list_hosts("gateway") or cluster.list_hosts("voter")[:2]
    voters = cluster.list_hosts("voter", select_cell(cluster))
    # TCP delivers the dropped requests later, often after their calls have ended.
    links = list_links(gateways, voters if cluster.random.random() < 0.6 else list_clients(cluster))
    set_link_faults(dropped=links[cluster.random.randrange(2) :: 2])
    sleep_randomly(cluster, 0.5, 2)
    set_link_faults()
    sleep_randomly(cluster, 0.5, 1)
    stop_hosts(cluster, gateways)
    sleep_randomly(cluster)


def isolate_clients_from_cells(cluster: Cluster) -> None:
    """Clients choose voters as gateways too, so leave them only the dedicated ones."""
    hosts = cluster.list_hosts("voter") + cluster.list_hosts("spare")
    set_link_faults(dropped=list_links(list_clients(cluster), hosts))
    sleep_randomly(cluster, 4, 5)
    pause_briefly(cluster)


def drop_packets(cluster: Cluster) -> None:
    nodes = list(cluster.nodes.values())
    sources = cluster.random.sample(nodes, 3) + cluster.random.sample(list_clients(cluster), 3)
    set_link_faults(lossy=list_links(sources, nodes))
    sleep_randomly(cluster, 2, 3)
    stop_hosts(cluster, cluster.random.sample(cluster.agents, 2))
    sleep_randomly(cluster, 0.3, 1.3)


def interrupt_promotion(cluster: Cluster) -> None:
    """Silence a voter until its cell replaces it, with kills meanwhile, and return its old disk."""
    cell = select_cell(cluster)
    silent, *others = cluster.list_hosts("voter", cell)
    others += cluster.list_hosts("spare", cell)
    silent.save_image()
    stop_hosts(cluster, [silent], "kill")
    sleep_randomly(cluster, 7.9, 8.4)
    for _ in range(4):
        hosts = cluster.random.sample(others, 2)
        stop_hosts(cluster, hosts, cluster.random.choice(["pause", "pause", "kill"]))
        sleep_randomly(cluster, 0.05, 0.4)
        for host in hosts:
            host.start_process()
        sleep_randomly(cluster, 0.05, 0.4)
    cluster.require_progress(cluster.has_five_voters, "H1", "promotion", 60)
    replace_disk(cluster, silent, "old")


def isolate_stale_hosts(cluster: Cluster, stale: list[Host]) -> None:
    """Leave some clients with `stale`, one more voter, a gateway and the cell's spares."""
    side = stale + [it for it in cluster.list_hosts("voter") if it not in stale][:1]
    side += cluster.list_hosts("gateway")[:1] + cluster.list_hosts("spare")[:2]
    others = [host for host in cluster.nodes.values() if host not in side]
    side += cluster.agents[-1:] + cluster.restore_hosts[-1:]
    log_fault(cluster, "partition", side)
    set_link_faults(dropped=list_links(side, others))
    for host in stale:
        host.start_process()
    sleep_randomly(cluster, 2.5, 3.5)


def revive_retired_voters(cluster: Cluster) -> None:
    """Pause two voters until both are replaced. They resume with their old keys and epoch."""
    paused = cluster.list_hosts("voter")[:2]
    stop_hosts(cluster, paused, "pause")
    sleep_randomly(cluster, 8, 9)
    cluster.require_progress(cluster.has_five_voters, "H1", "promotion", 60)
    isolate_stale_hosts(cluster, paused)


def restore_old_configuration(cluster: Cluster) -> None:
    """Reunite four voters of a past epoch: two that were replaced, and two with old disks."""
    voters = cluster.list_hosts("voter", select_cell(cluster))
    retired, restored = voters[:2], voters[2:4]
    for host in restored:
        host.save_image()
    stop_hosts(cluster, retired)
    sleep_randomly(cluster, 8, 9)
    cluster.require_progress(cluster.has_five_voters, "H1", "promotion", 60)
    sleep_randomly(cluster)
    stop_hosts(cluster, restored, cluster.random.choice(["kill", "reboot"]))
    others = [host for host in cluster.nodes.values() if host not in voters[:4]]
    set_link_faults(dropped=list_links(voters[:4] + cluster.restore_hosts, others))
    for host in restored:
        replace_disk(cluster, host, "old", ".")
    for host in voters[:4]:
        host.start_process()
    sleep_randomly(cluster, 4, 5)


def add_cell(cluster: Cluster) -> None:
    """Run `cluster add-cell`, with pauses of any nodes and kills of the command."""
    hosts, topology = cluster.plan_cell(len(cluster.status["cells"]))
    path = cluster.disks / "added-cell.toml"
    path.write_text(topology)
    command = cluster.build_command(
        "cluster", "add-cell", "--dir", cluster.ledger, "--topology", path
    )
    for attempt in range(6):
        with subprocess.Popen(command) as process:
            wait_until(lambda: cluster.install_planned_nodes(hosts), 60)
            for _ in range(1 + attempt):
                stop_hosts(cluster, cluster.random.sample(list(cluster.nodes.values()), 3), "pause")
                sleep_randomly(cluster, 0.05, 0.5)
                cluster.heal_faults()
                sleep_randomly(cluster, 0.05, 0.3)
            is_finished = process.poll() == 0
            process.kill()
        if is_finished:
            return
    subprocess.run(command, check=True, timeout=120)


def stop_all_nodes(cluster: Cluster, method: str = "") -> None:
    stop_hosts(
        cluster, list(cluster.nodes.values()), method or cluster.random.choice(["kill", "reboot"])
    )
    record_outage(cluster, [shard["shard"] for shard in cluster.status["shards"]])


Episode = Callable[[Cluster], None]
EPISODES: list[Episode] = [
    stop_minorities,
    pause_briefly,
    isolate_minority,
    remove_majority,
    restore_old_disks,
    empty_disks,
    disrupt_gateways,
    drop_packets,
    stop_all_nodes,
]


def run_episode(cluster: Cluster, episode: Episode) -> None:
    cluster.log_step(f"episode {episode.__name__}")
    episode(cluster)
    cluster.wait_for_recovery()
    cluster.count_event(f"episode {episode.__name__}")
    sleep_randomly(cluster, 0.5, 2)


def run_episodes(cluster: Cluster, episodes: list[Episode], seconds: float) -> None:
    """Run every episode once in random order, and then random ones until `seconds` have passed."""
    end_time = time.time() + seconds
    for episode in cluster.random.sample(episodes, len(episodes)):
        run_episode(cluster, episode)
    while time.time() < end_time:
        run_episode(cluster, cluster.random.choice(episodes))
