//! A temporary five-member etcd cluster on loopback, and its faults.

use std::fs::File;
use std::process::{Child, Command};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use freshledger_cluster::{PortReservation, Watchdog};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::api::{Connection, RangeRequest};
use super::session::load_grants;
use crate::dataset::DatasetOptions;
use crate::deployment::{Endpoints, LocalCluster, evict_files};
use crate::fault::{Fault, FaultKind, PAUSE_DURATION};
use crate::metrics::{fetch_metrics, sum_samples};
use crate::options::LocalClusterOptions;
use crate::system::PREPARATION_TIMEOUT;
use crate::worker::Target;

const MEMBER_COUNT: usize = 5;

/// Settings for speed that keep fsync and linearizability. They are environment variables because
/// a version that lacks one then only warns.
const TUNING: [(&str, &str); 8] = [
    ("ETCD_QUOTA_BACKEND_BYTES", "68719476736"),
    ("ETCD_MAX_TXN_OPS", "100000"),
    ("ETCD_MAX_REQUEST_BYTES", "10485760"),
    ("ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE", "map"),
    ("ETCD_PRE_VOTE", "true"),
    ("ETCD_LOGGER", "zap"),
    ("ETCD_LOG_LEVEL", "error"),
    ("GOGC", "200"),
];

/// Checks that etcd is installed and supports `faults`, and returns its name and version.
pub(crate) fn check_prerequisites(faults: &[Fault]) -> Result<String> {
    faults.iter().try_for_each(|fault| list_target_offsets(fault.kind, faults).map(drop))?;
    let output = Command::new("etcd").arg("--version").output();
    let output = String::from_utf8(output.context("--peer etcd needs `etcd` on PATH")?.stdout)?;
    let version = output.lines().find_map(|line| line.strip_prefix("etcd Version: "));
    Ok(format!("etcd {}", version.context("`etcd --version` printed no version")?.escape_debug()))
}

/// Returns the members that `kind` affects, as offsets from the leader's index.
///
/// Every freshledger node leads some shards, so the equivalent fault affects etcd's leader. If there
/// is a node fault and a zone fault, the node fault does.
fn list_target_offsets(kind: FaultKind, faults: &[Fault]) -> Result<&'static [usize]> {
    Ok(match kind {
        FaultKind::NodePause | FaultKind::NodeKill => &[0],
        FaultKind::ZoneDown if faults.iter().all(|fault| fault.kind == kind) => &[0, 1],
        FaultKind::ZoneDown => &[1, 2],
        FaultKind::ZoneUp | FaultKind::ClusterRestart => {
            bail!("--peer etcd excludes zone-up and cluster-restart")
        }
        FaultKind::ZoneRollback | FaultKind::NodeRebuild => {
            bail!(
                "--peer etcd excludes zone-rollback and node-rebuild: a member that lost data cannot rejoin"
            )
        }
    })
}

pub(crate) struct EtcdCluster {
    members: Vec<Child>,
    leader_index: usize,
    faults: Vec<Fault>,
    watchdog: Watchdog,
    directory: TempDir,
    ports: PortReservation,
}

impl EtcdCluster {
    /// Starts the members, loads the data set, and restarts them.
    pub(crate) fn start_loaded(
        dataset: DatasetOptions,
        options: &LocalClusterOptions,
    ) -> Result<Self> {
        let directory = TempDir::with_prefix("freshledger-etcd-")?;
        let mut cluster = Self {
            members: Vec::new(),
            leader_index: 0,
            faults: options.faults.clone(),
            watchdog: Watchdog::spawn(directory.path(), directory.path())?,
            directory,
            ports: PortReservation::new(2 * MEMBER_COUNT)?,
        };
        let (runtime, start) = (Runtime::new()?, Instant::now());
        cluster.start_members(&runtime)?;
        let leader_address = cluster.get_client_address(cluster.leader_index);
        runtime
            .block_on(load_grants(&leader_address, &dataset.to_dataset()))
            .context("cannot load etcd")?;
        cluster.wait_until_current(&runtime)?;
        eprintln!("  loaded the direct grants in {:.1?}", start.elapsed());
        // After a bulk load, reads on etcd 3.4 stay many times slower until it restarts.
        cluster.kill_members();
        if options.cold_cache {
            evict_files(cluster.directory.path())?;
        }
        cluster.start_members(&runtime)?;
        Ok(cluster)
    }

    fn get_client_address(&self, member_index: usize) -> String {
        format!("127.0.0.1:{}", usize::from(self.ports.base_port()) + member_index)
    }

    fn get_peer_url(&self, member_index: usize) -> String {
        format!("http://{}", self.get_client_address(MEMBER_COUNT + member_index))
    }

    fn start_members(&mut self, runtime: &Runtime) -> Result<()> {
        let format_member = |index| format!("member-{index}={}", self.get_peer_url(index));
        let initial_cluster = Vec::from_iter((0..MEMBER_COUNT).map(format_member)).join(",");
        let log = File::create(self.directory.path().join("log"))?;
        for index in 0..MEMBER_COUNT {
            let client_url = format!("http://{}", self.get_client_address(index));
            let peer_url = self.get_peer_url(index);
            let mut command = Command::new("etcd");
            // An inherited ETCD_ or proxy variable could point a member at another host.
            command
                .env_clear()
                .envs(std::env::var_os("PATH").map(|path| ("PATH", path)))
                .envs(TUNING);
            command.args([
                "--name",
                &format!("member-{index}"),
                "--initial-cluster",
                &initial_cluster,
            ]);
            command.arg("--data-dir").arg(self.directory.path().join(index.to_string()));
            command.args([
                "--listen-client-urls",
                &client_url,
                "--advertise-client-urls",
                &client_url,
            ]);
            command.args([
                "--listen-peer-urls",
                &peer_url,
                "--initial-advertise-peer-urls",
                &peer_url,
            ]);
            command.stdout(log.try_clone()?).stderr(log.try_clone()?);
            self.watchdog.attach_command(&mut command)?;
            self.members.push(command.spawn()?);
        }
        self.wait_until_current(runtime)?;
        let is_leader = |index: &usize| {
            let page = fetch_metrics(&self.get_client_address(*index));
            page.is_some_and(|page| sum_samples(&page, "etcd_server_is_leader") > 0.0)
        };
        self.leader_index = (0..MEMBER_COUNT).find(is_leader).context("etcd has no leader")?;
        Ok(())
    }

    /// Waits for a linearizable read on every member, which has then applied all writes.
    fn wait_until_current(&self, runtime: &Runtime) -> Result<()> {
        (0..MEMBER_COUNT).try_for_each(|index| {
            let result = runtime.block_on(async {
                let connection =
                    Connection::new(&self.get_client_address(index), 3 * PREPARATION_TIMEOUT);
                connection.send_request(|| RangeRequest { key: "ready".to_owned() }).await
            });
            result.map(drop).with_context(|| {
                let log =
                    std::fs::read_to_string(self.directory.path().join("log")).unwrap_or_default();
                format!(
                    "etcd member {index} is not ready; the last log line is {:?}",
                    log.lines().last()
                )
            })
        })
    }

    fn kill_members(&mut self) {
        for mut member in self.members.drain(..) {
            let _ = member.kill();
            let _ = member.wait();
        }
    }

    fn list_targets(&self, kind: FaultKind) -> Result<Vec<usize>> {
        let offsets = list_target_offsets(kind, &self.faults)?;
        Ok(offsets.iter().map(|offset| (self.leader_index + offset) % MEMBER_COUNT).collect())
    }

    fn signal_targets(&self, kind: FaultKind, signal: Signal) -> Result<()> {
        for index in self.list_targets(kind)? {
            kill_process(Pid::from_child(&self.members[index]), signal)?;
        }
        Ok(())
    }
}

impl LocalCluster for EtcdCluster {
    /// Clients get only the members that no fault will affect, as if their failover took no time.
    fn get_endpoints(&self) -> Result<Endpoints> {
        let mut healthy_indexes = Vec::from_iter(0..MEMBER_COUNT);
        for fault in &self.faults {
            let targets = self.list_targets(fault.kind)?;
            healthy_indexes.retain(|index| !targets.contains(index));
        }
        let get_address = |index| self.get_client_address(index);
        Ok(Endpoints {
            target: Target::Etcd {
                addresses: healthy_indexes.into_iter().map(get_address).collect(),
            },
            sockets_per_client: 1,
            metrics_addresses: (0..).zip((0..MEMBER_COUNT).map(get_address)).collect(),
            layout: None,
        })
    }

    /// The restart after loading was the cold one, and workers prepare without reading from etcd.
    fn ensure_cold_caches(&self) -> Result<()> {
        Ok(())
    }

    fn inject_fault(&self, kind: FaultKind) -> Result<()> {
        self.signal_targets(
            kind,
            if kind == FaultKind::NodeKill { Signal::KILL } else { Signal::STOP },
        )?;
        if kind == FaultKind::NodePause {
            std::thread::sleep(PAUSE_DURATION);
            self.signal_targets(kind, Signal::CONT)?;
        }
        Ok(())
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        self.kill_members();
    }
}
