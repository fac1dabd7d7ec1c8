//! Adding and removing learners.
//!
//! The directory saves each list before any node sees it, so no two lists have one version.

use std::slice;
use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::{FIRST_EPOCH, QUORUM};
use freshledger_protocol::{Cell, InputError, Member, NodeId, NodeLocation, SignedLearnerList};
use freshledger_transport::{LEARNERS_FILE, TextFile};

use crate::directory::{NODES_DIRECTORY, get_member};
use crate::files::{is_present, rename_durably};
use crate::node_files::{DATA_DIRECTORY, NewNode};
use crate::replace::{describe_unfinished, get_cell};
use crate::{Address, ClusterDirectory, ClusterError, NodeReport, SuccessorOptions};

/// Where a learner runs.
#[derive(Debug, Clone, Default)]
pub struct LearnerOptions {
    /// The index of the cell that it follows.
    pub cell: usize,
    /// The default is a free port on loopback. A cell on real hosts has no default.
    pub address: Option<Address>,
    /// The default is the next free port.
    pub peer_address: Option<Address>,
    /// The default is the cell's zone with the fewest learners.
    pub zone: Option<String>,
}

impl LearnerOptions {
    /// Returns whether these options name the address of `learner`, and nothing that differs from it.
    fn describes(&self, learner: &NodeLocation) -> bool {
        self.cell == learner.cell
            && self.address.as_ref().is_some_and(|it| it.to_string() == learner.address)
            && self.peer_address.as_ref().is_none_or(|it| it.to_string() == learner.peer_address)
            && self.zone.as_ref().is_none_or(|zone| *zone == learner.zone)
    }
}

impl ClusterDirectory {
    /// Writes the files of a new learner, and adds it to the list. It does not start it.
    /// Repeating the call with an address resumes it.
    pub fn add_learner(
        &self,
        options: &LearnerOptions,
        timeout: Duration,
    ) -> Result<NodeLocation, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let (manifest, list) = (self.load_manifest()?, self.load_learners()?);
        let LearnerOptions { cell, address, peer_address, zone } = options.clone();
        let members = &manifest.get_cell(cell)?.members;
        // The new members of an unfinished command have ids and ports that `manifest` lacks.
        if let Some(next) = self.load_next_manifest()? {
            let reason = describe_unfinished(&manifest, &next);
            return Err(InputError::new("cluster state", reason).into());
        }
        // Any cell may be the only one that knows the last id, or that a later command asks for it.
        let cells = &manifest.cells;
        if let Some(learner) = list.learners.iter().find(|learner| options.describes(learner)) {
            self.confirm_directory(&manifest, cells, timeout)?;
            return self.distribute_learners(&manifest, cells, timeout).map(|()| learner.clone());
        }
        let count_learners =
            |zone| list.list_cell_learners(cell).filter(|it| it.zone == zone).count();
        let voter = members.iter().min_by_key(|member| count_learners(member.zone.as_str()));
        let voter = voter.expect("a cell has members");
        if address.is_none() && !voter.address.parse::<Address>()?.is_loopback() {
            let reason = format!("cell {cell} is on real hosts; pass --address");
            return Err(InputError::new("address", reason).into());
        }
        let options = SuccessorOptions { address, peer_address, zone, learner: None };
        let placement = self.compute_successor_placement(&manifest, voter.id, &options)?;
        let node = NewNode::for_role(
            self.compute_unused_host_id(&manifest)?,
            placement,
            freshledger_protocol::HostRole::Learner(cell as u32),
        );
        let next = list.add_learner(node.to_location(), &manifest)?;
        self.require_answering_quorum(&manifest, members)?;
        self.confirm_directory(&manifest, cells, timeout)?;
        self.require_no_leftover_data(node.id)?;
        let root = self.load_root_private_key()?;
        self.write_node_files(
            &node,
            &root,
            manifest.signed(),
            &self.inherit_node_settings(&manifest, cell, voter.id)?,
        )?;
        let signed = SignedLearnerList::new(next, &root.to_signing_key());
        signed.save(&self.node_directory(node.id).join(LEARNERS_FILE))?;
        signed.save(&self.path.join(LEARNERS_FILE))?;
        self.distribute_learners(&manifest, cells, timeout)?;
        Ok(node.to_location())
    }

    /// Removes `node` from the list, stops it if it runs from this directory, and deletes its TLS
    /// key. Its data stays. Repeating the call resumes it.
    pub fn remove_learner(&self, node: NodeId, timeout: Duration) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let manifest = self.load_manifest()?;
        // After an interruption, the list no longer names the learner's cell.
        let cell = self.load_learners()?.find_learner(node).map(|learner| learner.cell);
        let cell = cell.map(|cell| manifest.get_cell(cell)).transpose()?;
        self.retire_learner(&manifest, node, cell.map_or(&manifest.cells, slice::from_ref), timeout)
    }

    /// Gives `successor` the data of the learner that it promotes, if any, and removes that learner.
    pub fn finish_promotion(
        &self,
        manifest: &TrustedManifest,
        successor: NodeId,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let member = get_member(manifest, successor)?;
        let Some(learner) = self.find_promoted_learner(member)? else { return Ok(()) };
        let cells = slice::from_ref(get_cell(manifest, successor));
        self.retire_learner(manifest, learner, cells, timeout)?;
        let [from, to] =
            [learner, successor].map(|node| self.node_directory(node).join(DATA_DIRECTORY));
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
            && self.load_learners()?.find_learner(learner).is_none();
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
        let learners = self.load_learners()?.learners;
        Ok(learners.iter().find(|it| it.address == successor.address).map(|it| it.id))
    }

    /// `cells` includes the cell of `node`.
    fn retire_learner(
        &self,
        manifest: &TrustedManifest,
        node: NodeId,
        cells: &[Cell],
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let list = self.load_learners()?;
        let mut voters =
            manifest.list_cells().flat_map(|cell| cell.list_members_since(FIRST_EPOCH));
        // Release 0.2.0 could list a learner with a member's id.
        let is_listed = list.find_learner(node).is_some();
        let is_removed =
            (NodeId(1)..=list.last_node_id).contains(&node) && voters.all(|voter| voter.id != node);
        if !is_listed && !is_removed {
            self.require_not_outdated(manifest)?;
            return Err(InputError::new("node", format!("{node} is not a learner")).into());
        }
        self.confirm_directory(manifest, cells, timeout)?;
        if is_listed {
            self.confirm_copied_manifest(manifest)?;
            let key = self.load_root_private_key()?.to_signing_key();
            SignedLearnerList::new(list.remove_learner(node), &key)
                .save(&self.path.join(LEARNERS_FILE))?;
        }
        self.distribute_learners(manifest, cells, timeout)?;
        let is_member = manifest.list_cells().any(|cell| cell.find_member(node).is_some());
        if is_member { Ok(()) } else { self.decommission_node(node) }
    }

    /// Keeps `node_ids` from being used again, although no manifest lists them.
    pub(crate) fn reserve_node_ids(&self, node_ids: &[NodeId]) -> Result<(), ClusterError> {
        if let Some(list) = self.load_learners()?.reserve_node_ids(node_ids) {
            SignedLearnerList::new(list, &self.load_root_private_key()?.to_signing_key())
                .save(&self.path.join(LEARNERS_FILE))?;
        }
        Ok(())
    }

    fn require_answering_quorum(
        &self,
        manifest: &TrustedManifest,
        members: &[Member],
    ) -> Result<(), ClusterError> {
        let reports =
            self.query_nodes(manifest, &Vec::from_iter(members.iter().map(|it| it.id)))?;
        let is_ready = |node: &&NodeReport| node.manifest_version.is_some();
        match reports.iter().filter(is_ready).count() {
            QUORUM.. => Ok(()),
            count => Err(ClusterError::Unavailable {
                reason: format!("{count} of the cell's voters answer; a learner needs {QUORUM}"),
            }),
        }
    }

    /// Gives the directory's list to the voters, of which three of each of `cells` must save it, and
    /// to the directory's clients.
    pub(crate) fn distribute_learners(
        &self,
        manifest: &TrustedManifest,
        cells: &[Cell],
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.install_learners(manifest, cells, timeout)?;
        self.list_client_directories()?.iter().try_for_each(|it| self.copy_host_lists(it))
    }
}
