//! The rolling restart.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::{Cell, Endpoint};

use crate::lifecycle::require_loopback;
use crate::quorum::list_member_ids;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, Launcher, NodeReport};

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
        let manifest = self.load_manifest()?;
        for learner in &self.load_learners()?.learners {
            self.wait_until_serving(&manifest, manifest.get_cell(learner.cell)?, timeout)?;
            restart_node(&learner.into())?;
            self.wait_until_nodes_active(&[learner.id], timeout)?;
        }
        for cell in manifest.list_cells() {
            self.wait_until_serving(&manifest, cell, timeout)?;
            for member in &cell.members {
                restart_node(&member.into())?;
                self.wait_until_serving(&manifest, cell, timeout)?;
            }
        }
        Ok(())
    }

    fn wait_until_serving(
        &self,
        manifest: &TrustedManifest,
        cell: &Cell,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let next = self.load_next_manifest()?;
        wait_until_resolved(timeout, || {
            let reports = self.query_nodes(manifest, &list_member_ids(cell))?;
            self.require_newest_manifest(next.as_ref().unwrap_or(manifest), &reports)?;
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
