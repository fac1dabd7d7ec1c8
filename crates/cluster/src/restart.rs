//! The rolling restart.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_wire::Endpoint;

use crate::lifecycle::require_loopback;
use crate::node_report::require_accepted_credential;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, CurrentRole, Launcher, NodeReport};

impl ClusterDirectory {
    /// Restarts the nodes one at a time, each only while all members of its cell can serve.
    ///
    /// `restart_node` must return only after the old process has exited. `timeout` bounds each
    /// wait for a cell, so a node that does not recover ends the restart with four nodes serving.
    pub fn restart_all_nodes(
        &self,
        timeout: Duration,
        mut restart_node: impl FnMut(&Endpoint) -> Result<(), ClusterError>,
    ) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(crate::directory::NODES_DIRECTORY)?;
        let mut hosts = self.list_nodes(&*self.fetch_manifest()?)?;
        hosts.sort_by_key(|host| (host.role == CurrentRole::Voter, host.cell));
        for host in &hosts {
            self.wait_until_serving(host.id, timeout)?;
            restart_node(&host.into())?;
            self.wait_until_nodes_active(&[host.id], timeout)?;
            self.wait_until_serving(host.id, timeout)?;
        }
        Ok(())
    }

    /// Waits for the present members of the cell of `host`, if it has one.
    fn wait_until_serving(&self, host: NodeId, timeout: Duration) -> Result<(), ClusterError> {
        wait_until_resolved(timeout, || {
            let hosts = self.list_nodes(&*self.load_manifest()?)?;
            let cell = hosts.iter().find(|it| it.id == host).and_then(|it| it.cell);
            let survey =
                self.survey_hosts(|it| it.id == host || (cell.is_some() && it.cell == cell))?;
            require_accepted_credential(&survey.reports)?;
            self.store_survey(&survey)?;
            let Some(cell) = survey.reports.iter().find(|it| it.id == host).and_then(|it| it.cell)
            else {
                return Ok(None);
            };
            let reports = Vec::from_iter(survey.list_voters(cell).cloned());
            Ok(self.describe_inactive(&reports)?.or(reports.iter().find_map(describe_impairment)))
        })
    }

    /// Stops `member` gracefully and starts it again, without waiting until it is active.
    pub fn restart_local_node(
        &self,
        member: &Endpoint,
        launcher: &Launcher,
    ) -> Result<(), ClusterError> {
        require_loopback(member.clone())?;
        // A configuration that the node would refuse is detected while the node still runs.
        self.load_node_config(member.id)?;
        self.stop_node(member.id)?;
        self.start_nodes(&[member.id], launcher, |_| {})
    }
}

/// Describes why the active `node` could not take over the work of a restarting peer.
fn describe_impairment(node: &NodeReport) -> Option<String> {
    let impairment = if node.details.is_disk_hung() {
        "has a hung disk"
    } else if !node.details.fenced_shards.is_empty() {
        "has a fenced shard"
    // This shows an isolation sooner than the node's own flag.
    } else if !node.is_copying && node.replicas.iter().any(|replica| replica.leader.is_none()) {
        "knows no leader of a shard"
    } else {
        return None;
    };
    Some(format!("node {} {impairment}", node.id))
}
