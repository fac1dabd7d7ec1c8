//! A successor that takes over the address and the data of a learner.

use std::time::Duration;

use freshledger_protocol::{InputError, Member, NodeId};

use crate::files::{is_present, rename_durably};
use crate::inventory::find_seat;
use crate::node_files::DATA_DIRECTORY;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Gives `successor` the data of the learner that it promotes, if any, and removes that learner.
    pub fn finish_promotion(
        &self,
        successor: &Member,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let Some(learner) = self.find_promoted_learner(successor)? else { return Ok(()) };
        let manifest = self.load_manifest()?;
        if let Some((cell_index, _)) = find_seat(&manifest, successor.id)
            && !self.load_hosts()?.is_removed(learner)
        {
            self.submit_removal(&manifest, cell_index, learner, timeout)?;
        }
        self.decommission_node(learner)?;
        let [from, to] =
            [learner, successor.id].map(|node| self.node_directory(node).join(DATA_DIRECTORY));
        if is_present(&from)? && !is_present(&to)? {
            rename_durably(&from, &to)?;
        }
        Ok(())
    }

    /// Fails if `successor`, which is already signed, does not promote `learner`.
    pub(crate) fn require_promotion(
        &self,
        successor: &Member,
        learner: NodeId,
    ) -> Result<(), ClusterError> {
        // A finished promotion is recorded only in the successor's configuration.
        let is_unknown = !is_present(&self.node_config_path(successor.id))?
            && self.load_hosts()?.find_host(learner).is_none();
        if is_unknown || self.find_promoted_learner(successor)? == Some(learner) {
            return Ok(());
        }
        let reason = format!(
            "the successor is node {}, which does not promote learner {learner}; repeat the \
             command without --learner",
            successor.id
        );
        Err(InputError::new("learner", reason).into())
    }

    fn find_promoted_learner(&self, successor: &Member) -> Result<Option<NodeId>, ClusterError> {
        if is_present(&self.node_config_path(successor.id))? {
            return Ok(self.load_node_config(successor.id)?.promoted_from);
        }
        // The configuration was moved to its host. A promotion keeps the learner's address.
        Ok(self.list_learners()?.iter().find(|it| it.address == successor.address).map(|it| it.id))
    }
}
