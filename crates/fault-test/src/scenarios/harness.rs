//! A five-node cluster whose processes, disks, clocks and links a scenario can fail.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use freshledger_client::{ClientParts, SavedHeads};
use freshledger_cluster::{InitOptions, TemporaryCluster};
use freshledger_protocol::NodeId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::runtime::Runtime;

use super::RunOptions;
use crate::history::{Condition, Effect, Event};
use crate::injection::{ClockShim, Damage, Disk, DiskMode, DiskShim, Network};
use crate::workload::{ClientPool, FIRST_RESERVED_TENANT, QuietShard, Recorder, load_client_parts};

/// Bounds every wait for progress. Only a defect or a badly overloaded machine reaches it.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const HISTORY_FILE: &str = "history.bin";
/// The spares and gateways that scenarios add, which need ports too.
const ADDED_HOST_COUNT: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The parts of one node that outlive its process.
struct Host {
    disk: Disk,
    shim: DiskShim,
    clock: ClockShim,
    runtime_directory: PathBuf,
}

pub(super) struct Harness {
    pub(super) program: PathBuf,
    pub(super) options: RunOptions,
    pub(super) rng: SmallRng,
    pub(super) runtime: Runtime,
    pub(super) cluster: TemporaryCluster,
    pub(super) network: Network,
    pub(super) recorder: Arc<Recorder>,
    pub(super) pool: Arc<ClientPool>,
    /// The writer's credential and the current manifest, without heads.
    pub(super) parts: ClientParts,
    pub(super) next_tenant: u32,
    /// The nodes that were started and not killed since. Any other exit is a failure.
    pub(super) running_nodes: BTreeSet<NodeId>,
    /// Keeps the random calls away from one shard.
    pub(super) quiet_shard: Option<QuietShard>,
    /// For each gateway, the result of [`Network::add_upstream_proxies`].
    pub(super) port_maps: BTreeMap<NodeId, String>,
    hosts: BTreeMap<NodeId, Host>,
    action_log: File,
}

impl Harness {
    /// Creates a cluster of `program` without starting it.
    pub(super) fn new(program: &Path, options: RunOptions) -> Result<Self> {
        let storage: toml::Table =
            options.storage.join("\n").parse().context("invalid --storage")?;
        let init = InitOptions {
            shard_count: options.shards,
            window: options.window,
            settings: toml::toml! { storage = storage },
            ..InitOptions::default()
        };
        let cluster = TemporaryCluster::create_for_hosts(program, init, ADDED_HOST_COUNT)?;
        let parts = load_client_parts(&cluster.client_config_path())?;
        fs::create_dir_all(&options.output_directory)?;
        let history_path = options.output_directory.join(HISTORY_FILE);
        let recorder = Arc::new(Recorder::create(&history_path, parts.heads.manifest())?);
        let mut harness = Self {
            program: program.to_owned(),
            rng: SmallRng::seed_from_u64(options.seed),
            runtime: Runtime::new()?,
            cluster,
            network: Network::new()?,
            pool: ClientPool::new(Arc::clone(&recorder), parts.clone(), Vec::new()),
            recorder,
            parts,
            next_tenant: FIRST_RESERVED_TENANT,
            running_nodes: BTreeSet::new(),
            quiet_shard: None,
            port_maps: BTreeMap::new(),
            hosts: BTreeMap::new(),
            action_log: File::create(options.output_directory.join("actions.log"))?,
            options,
        };
        harness.adopt_members()?;
        Ok(harness)
    }

    /// Loads the current manifest, and prepares fault injection for new members and learners.
    pub(super) fn adopt_members(&mut self) -> Result<()> {
        self.parts.heads = SavedHeads::new(self.cluster.load_manifest()?, []);
        for node in self.cluster.list_node_ids()? {
            if self.hosts.contains_key(&node) {
                continue;
            }
            self.network.add_node(&self.cluster, node)?;
            let config = self.cluster.load_node_config(node)?;
            // The cluster removes every path that begins like a runtime directory.
            let shim_directory = config.runtime_directory.with_extension("shim");
            let shim = DiskShim::create(shim_directory.clone(), &config.data_directory)?;
            let clock = ClockShim::create(shim_directory.join("clock"))?;
            let disk = Disk::new(config.data_directory)?;
            self.hosts.insert(
                node,
                Host { disk, shim, clock, runtime_directory: config.runtime_directory },
            );
        }
        Ok(())
    }

    /// Appends `action` to `actions.log`, with the clocks of the nodes' logs and of the history.
    pub(super) fn log_action(&self, action: &str) -> Result<()> {
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        Ok(writeln!(&self.action_log, "{time} {:>13} ns {action}", self.recorder.read_clock_ns())?)
    }

    /// Copies the log of every node that has run to the output directory.
    pub(super) fn save_node_logs(&self) -> Result<()> {
        for node in self.hosts.keys() {
            let path = self.cluster.node_log_path(*node);
            if path.exists() {
                fs::copy(path, self.options.output_directory.join(format!("node-{node}.log")))?;
            }
        }
        Ok(())
    }

    /// Fails if a node's log holds a panic, which a later kill could otherwise hide.
    pub(super) fn require_no_panic(&self) -> Result<()> {
        for node in self.hosts.keys() {
            let log = fs::read_to_string(self.cluster.node_log_path(*node)).unwrap_or_default();
            let lines: Vec<_> =
                log.lines().skip_while(|it| !it.contains("panicked")).take(2).collect();
            ensure!(lines.is_empty(), "node {node}: {}", lines.join(" "));
        }
        Ok(())
    }

    /// Lists the hosts of the members.
    pub(super) fn list_members(&self) -> Vec<NodeId> {
        self.parts.heads.manifest().members().map(|member| member.id.to_host()).collect()
    }

    pub(super) fn shuffle_members(&mut self) -> Vec<NodeId> {
        let mut nodes = self.list_members();
        nodes.shuffle(&mut self.rng);
        nodes
    }

    /// Starts those of `nodes` that were killed, without waiting until they are active.
    pub(super) fn start_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        for node in nodes {
            if self.running_nodes.insert(*node) {
                self.log_action(&format!("start {node:?}"))?;
                let Host { shim, clock, .. } = &self.hosts[node];
                self.cluster.start_nodes(&[*node], self.cluster.launcher(), |command| {
                    shim.configure_command(command);
                    clock.configure_command(command);
                    command.envs(self.port_maps.get(node).map(|it| ("FAULT_TEST_PORT_MAP", it)));
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn kill_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.cluster.kill_nodes(nodes)?;
        self.running_nodes.retain(|node| !nodes.contains(node));
        self.log_action(&format!("kill {nodes:?}"))
    }

    pub(super) fn pause_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.log_action(&format!("pause {nodes:?}"))?;
        let mut nodes = nodes.iter().filter(|node| self.running_nodes.contains(node));
        Ok(nodes.try_for_each(|node| self.cluster.pause_node(*node))?)
    }

    pub(super) fn resume_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.log_action(&format!("resume {nodes:?}"))?;
        let mut nodes = nodes.iter().filter(|node| self.running_nodes.contains(node));
        Ok(nodes.try_for_each(|node| self.cluster.resume_node(*node))?)
    }

    /// Pauses `node` during `action`, and stops both of its clocks, as in a paused virtual machine.
    pub(super) fn pause_with_clocks<T>(
        &self,
        node: NodeId,
        action: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.pause_nodes(&[node])?;
        let paused_at = Instant::now();
        let result = action();
        let duration = paused_at.elapsed();
        self.hosts[&node].clock.subtract_pause(duration)?;
        self.log_action(&format!("clocks of {node:?} lose {duration:?}"))?;
        self.resume_nodes(&[node]).and(result)
    }

    /// Kills `nodes`, and undoes writes that they had not synced.
    pub(super) fn drop_unsynced_writes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.kill_nodes(nodes)?;
        for node in nodes {
            self.hosts[node].shim.drop_unsynced_writes(&mut self.rng)?;
        }
        self.log_action(&format!("drop unsynced writes of {nodes:?}"))
    }

    /// Kills `nodes`, which lose their unsynced writes and their runtime marks.
    pub(super) fn cut_power(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.drop_unsynced_writes(nodes)?;
        let directories = nodes.iter().map(|node| &self.hosts[node].runtime_directory);
        directories.filter(|it| it.exists()).try_for_each(fs::remove_dir_all)?;
        self.log_action(&format!("remove runtime marks of {nodes:?}"))
    }

    /// Takes a crash-consistent backup of each of `nodes`, one at a time.
    pub(super) fn save_backups(&self, nodes: &[NodeId]) -> Result<()> {
        for node in nodes {
            self.pause_nodes(&[*node])?;
            self.hosts[node].disk.save_backup()?;
            self.log_action(&format!("save backup of {node:?}"))?;
            self.resume_nodes(&[*node])?;
        }
        Ok(())
    }

    /// Kills `nodes` and damages their disks. Their runtime marks stay.
    pub(super) fn damage_disks(&mut self, nodes: &[NodeId], damage: Damage) -> Result<()> {
        self.kill_nodes(nodes)?;
        for node in nodes {
            self.hosts[node].shim.keep_unsynced_writes()?;
            self.hosts[node].disk.apply_damage(damage, &mut self.rng)?;
        }
        self.log_action(&format!("damage {damage:?} on {nodes:?}"))
    }

    /// Frees the disk space of a retired `node`.
    pub(super) fn discard_disk(&mut self, node: NodeId) -> Result<()> {
        self.damage_disks(&[node], Damage::Empty)?;
        self.save_backups(&[node])
    }

    pub(super) fn set_disk_mode(&self, nodes: &[NodeId], mode: DiskMode) -> Result<()> {
        self.log_action(&format!("disk mode {mode:?} on {nodes:?}"))?;
        Ok(nodes.iter().try_for_each(|node| self.hosts[node].shim.set_mode(mode))?)
    }

    pub(super) fn get_disk_shim(&self, node: NodeId) -> &DiskShim {
        &self.hosts[&node].shim
    }

    pub(super) fn set_clock_offset(&self, nodes: &[NodeId], offset_ms: i64) -> Result<()> {
        self.log_action(&format!("clock offset {offset_ms} ms on {nodes:?}"))?;
        Ok(nodes.iter().try_for_each(|node| self.hosts[node].clock.set_offset(offset_ms))?)
    }

    /// Waits until `exit_count` of `nodes` have no process.
    pub(super) fn wait_until_exited(&self, nodes: &[NodeId], exit_count: usize) -> Result<()> {
        wait_until(&format!("{exit_count} of {nodes:?} exit"), || {
            let pids = nodes.iter().map(|node| self.cluster.find_pid(*node));
            let running_count = pids.collect::<Result<Vec<_>, _>>()?.iter().flatten().count();
            Ok((nodes.len() - running_count >= exit_count).then_some(()))
        })
    }

    /// Heals all links, disks and clocks, and resumes or starts every member.
    pub(super) fn end_faults(&mut self) -> Result<()> {
        let nodes = self.list_members();
        self.log_action("heal")?;
        self.network.set_redirect(None);
        self.network.heal_links();
        self.quiet_shard = None;
        self.set_disk_mode(&nodes, DiskMode::Healthy)?;
        self.set_clock_offset(&nodes, 0)?;
        self.resume_nodes(&nodes).context("a node exited by itself")?;
        self.start_nodes(&nodes)
    }

    /// Ends every fault, and waits until every replica is active.
    pub(super) fn heal_cluster(&mut self) -> Result<()> {
        self.end_faults()?;
        self.cluster.wait_until_active(PROGRESS_TIMEOUT).context("no recovery after healing")
    }

    /// Records that `effect` holds from now until `action` returns.
    pub(super) fn record_condition<T>(&self, effect: Effect, action: impl FnOnce() -> T) -> T {
        let start_ns = self.recorder.read_clock_ns();
        let result = action();
        let end_ns = self.recorder.read_clock_ns();
        self.recorder.record_event(Event::Condition(Condition { effect, start_ns, end_ns }));
        result
    }

    /// Lets the workload run for a second in which nothing may be answered.
    pub(super) fn expect_no_majority(&self) {
        self.record_condition(Effect::NoMajority, || sleep(Duration::from_secs(1)));
    }
}

/// Repeats `poll` until it returns a value. `event` describes that in the error of a timeout.
pub(super) fn wait_until<T>(event: &str, poll: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    wait_with_timeout(event, PROGRESS_TIMEOUT, poll)
}

/// Like [`wait_until`], for an event that a timer of the nodes delays.
pub(super) fn wait_with_timeout<T>(
    event: &str,
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        ensure!(Instant::now() < deadline, "timeout of {timeout:?} waiting until {event}");
        sleep(POLL_INTERVAL);
    }
}
