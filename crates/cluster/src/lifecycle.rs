//! Starting, stopping and pausing the nodes of a local cluster.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use freshledger_protocol::{InputError, NodeId};
use freshledger_server::NodeConfig;
use freshledger_wire::Endpoint;
use rustix::process::Signal;

use crate::directory::NODES_DIRECTORY;
use crate::error::WithPath;
use crate::node_report::require_accepted_credential;
use crate::ports::probe_address;
use crate::process::{NodeProcess, is_paused, kill_processes, stop_processes};
use crate::wait::wait_until_resolved;
use crate::{Address, ClusterDirectory, ClusterError, Launcher, NodeState};

/// Time for a process to start or to pause on an overloaded machine.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Time for the kernel to close the sockets of a node that was just killed, on an overloaded machine.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_TAIL_BYTES: u64 = 4096;

impl ClusterDirectory {
    /// Starts every member and other local host that is not running, and waits until every replica is active.
    /// Returns the number of started nodes.
    pub fn start_all_nodes(
        &self,
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<usize, ClusterError> {
        let manifest = self.load_manifest()?;
        manifest.members().try_for_each(require_loopback)?;
        self.finish_interrupted_commit()?;
        self.resume_recovery()?;
        let mut started = HashSet::new();
        for node in self.list_node_ids()? {
            self.get_process(node).send_signal(Signal::CONT)?;
        }
        wait_until_resolved(timeout, || {
            loop {
                // Repeated, because a node that was just killed holds its lock for a moment, and the
                // started ones may know of further changes.
                let survey = self.survey_hosts(|host| require_loopback(host).is_ok())?;
                let stopped = survey.reports.iter().filter(|node| node.state == NodeState::Stopped);
                let unstarted: Vec<_> =
                    stopped.map(|node| node.id).filter(|node| started.insert(*node)).collect();
                if unstarted.is_empty() {
                    require_accepted_credential(&survey.reports)?;
                    self.store_survey(&survey)?;
                    return self.describe_inactive(&survey.reports);
                }
                self.start_nodes(&unstarted, launcher, |_| {})?;
            }
        })?;
        Ok(started.len())
    }

    /// Starts `nodes`, which need not be members, without waiting until they are active.
    /// `configure_command` may change each command, for example its environment.
    pub fn start_nodes(
        &self,
        nodes: &[NodeId],
        launcher: &Launcher,
        configure_command: impl Fn(&mut Command),
    ) -> Result<(), ClusterError> {
        nodes.iter().try_for_each(|node| self.check_startable(*node))?;
        let mut reapers = Vec::new();
        for node in nodes {
            let mut child = self.spawn_node(*node, launcher, &configure_command)?;
            reapers.push((*node, std::thread::spawn(move || child.wait())));
        }
        for (node, reaper) in reapers {
            wait_until_resolved(PROCESS_TIMEOUT, || {
                match (reaper.is_finished(), self.find_pid(node)?) {
                    (_, Some(_)) => Ok(None),
                    (true, None) => Err(self.build_exit_error(node)),
                    (false, None) => Ok(Some(format!("node {node} has not started"))),
                }
            })?;
        }
        Ok(())
    }

    fn check_startable(&self, node: NodeId) -> Result<(), ClusterError> {
        self.get_process(node).wait_until_unlocked()?;
        require_free_ports(&self.load_node_config(node)?)
    }

    fn spawn_node(
        &self,
        node: NodeId,
        launcher: &Launcher,
        configure_command: impl Fn(&mut Command),
    ) -> Result<Child, ClusterError> {
        let log_path = self.node_log_path(node);
        let log =
            OpenOptions::new().append(true).create(true).open(&log_path).with_path(&log_path)?;
        let spawn_child = || {
            let mut command = launcher.build_command(&self.node_config_path(node))?;
            configure_command(command.stdout(log.try_clone()?).stderr(log));
            command.spawn()
        };
        spawn_child().with_path(launcher.program())
    }

    pub(crate) fn build_exit_error(&self, node: NodeId) -> ClusterError {
        let log_path = self.node_log_path(node);
        match read_last_line(&log_path) {
            Ok(last_line) => ClusterError::NodeExited { node, log_path, last_line },
            Err(_) => ClusterError::NotRunning { node },
        }
    }

    /// Gracefully stops every node that runs from this directory, member or not, and returns
    /// their number. The data and runtime directories stay.
    pub fn stop_all_nodes(&self) -> Result<usize, ClusterError> {
        self.load_manifest()?.members().try_for_each(require_loopback)?;
        let path = self.path.join(NODES_DIRECTORY);
        let processes: Vec<_> = fs::read_dir(&path)
            .with_path(&path)?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .map(|id| self.get_process(NodeId(id)))
            .collect();
        stop_processes(&processes)
    }

    /// Like [`Self::stop_all_nodes`], for the members, learners and spares of the cell at `cell_index`.
    pub fn stop_cell(&self, cell_index: usize) -> Result<usize, ClusterError> {
        let survey = self.survey_hosts(|host| host.cell.is_none_or(|it| it == cell_index))?;
        survey.manifest.get_cell(cell_index)?.members.iter().try_for_each(require_loopback)?;
        let hosts = survey.reports.iter().filter(|node| node.cell == Some(cell_index));
        stop_processes(&Vec::from_iter(hosts.map(|node| self.get_process(node.id))))
    }

    /// Returns the pid of `node`, if it runs from this directory.
    pub fn find_pid(&self, node: NodeId) -> Result<Option<u32>, ClusterError> {
        self.get_process(node).find_pid()
    }

    /// Returns whether `node` has ever run from this directory, rather than from a copy elsewhere.
    pub fn has_hosted_node(&self, node: NodeId) -> bool {
        self.get_process(node).has_ever_started()
    }

    /// Stops `node` gracefully if it is running, and waits until it has exited.
    pub fn stop_node(&self, node: NodeId) -> Result<(), ClusterError> {
        stop_processes(&[self.get_process(node)]).map(drop)
    }

    /// Kills `node` with SIGKILL if it is running, and waits until it has exited.
    pub fn kill_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.kill_nodes(&[node])
    }

    /// Kills all running `nodes` at once with SIGKILL, and waits until they have exited.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<(), ClusterError> {
        kill_processes(&nodes.iter().map(|node| self.get_process(*node)).collect::<Vec<_>>())
    }

    /// Pauses `node` with SIGSTOP, and waits until all its threads have stopped.
    pub fn pause_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.signal_running_node(node, Signal::STOP)?;
        wait_until_resolved(PROCESS_TIMEOUT, || {
            let pid = self.find_pid(node)?.ok_or(ClusterError::NotRunning { node })?;
            Ok((!is_paused(pid)).then(|| format!("node {node} has not paused")))
        })
    }

    /// Resumes `node` with SIGCONT.
    pub fn resume_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.signal_running_node(node, Signal::CONT)
    }

    fn signal_running_node(&self, node: NodeId, signal: Signal) -> Result<(), ClusterError> {
        let is_running = self.get_process(node).send_signal(signal)?;
        if is_running { Ok(()) } else { Err(ClusterError::NotRunning { node }) }
    }

    fn get_process(&self, node: NodeId) -> NodeProcess {
        NodeProcess::in_directory(node.to_host(), &self.node_directory(node))
    }
}

pub(crate) fn require_free_ports(config: &NodeConfig) -> Result<(), ClusterError> {
    let node = config.id;
    for address in
        [config.listen_address, config.peer_listen_address, config.metrics_listen_address]
    {
        let find_bind_error = || Ok(probe_address(address).err().map(|e| e.to_string()));
        if let Err(ClusterError::Timeout { reason, .. }) =
            wait_until_resolved(PORT_RELEASE_TIMEOUT, find_bind_error)
        {
            let reason = format!("node {node} cannot listen on {address}: {reason}");
            return Err(InputError::new("port", reason).into());
        }
    }
    Ok(())
}

pub(crate) fn require_loopback(node: impl Into<Endpoint>) -> Result<(), ClusterError> {
    let Endpoint { id: node, address, .. } = node.into();
    if address.parse::<Address>()?.is_loopback() {
        return Ok(());
    }
    Err(ClusterError::RemoteNode { node, address })
}

fn read_last_line(path: &Path) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).trim_end().lines().last().unwrap_or_default().to_owned())
}
