//! The rolling restart.

use std::time::Duration;

use freshledger_protocol::Endpoint;

use crate::lifecycle::require_loopback;
use crate::{ClusterDirectory, ClusterError, Launcher};

impl ClusterDirectory {
    /// Restarts the nodes one at a time, each member only while its whole cell is active.
    ///
    /// `restart_node` must return only after the old process has exited. `timeout` bounds each
    /// wait for a cell, so a node that does not recover ends the restart with four nodes serving.
    pub fn restart_all_nodes(
        &self,
        timeout: Duration,
        mut restart_node: impl FnMut(&Endpoint) -> Result<(), ClusterError>,
    ) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(crate::directory::NODES_DIRECTORY)?;
        // First, because the voters activate a newer format version without waiting for learners.
        for learner in &self.load_learners()?.learners {
            restart_node(&learner.into())?;
            self.wait_until_nodes_active(&[learner.id], timeout)?;
        }
        for cell in &self.load_manifest()?.cells {
            let nodes: Vec<_> = cell.members.iter().map(|member| member.id).collect();
            self.wait_until_nodes_active(&nodes, timeout)?;
            for member in &cell.members {
                restart_node(&member.into())?;
                self.wait_until_nodes_active(&nodes, timeout)?;
            }
        }
        Ok(())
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
