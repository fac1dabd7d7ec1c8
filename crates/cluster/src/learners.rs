//! Adding and removing learners.
//!
//! The directory saves each list before any node sees it, so no two lists have one version.

use std::fs;
use std::path::Path;
use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::{FIRST_EPOCH, QUORUM};
use freshledger_protocol::{
    FormatVersion, InputError, LearnerList, Member, NodeId, NodeLocation, SignedLearnerList,
};
use freshledger_transport::{FileError, LEARNERS_FILE, TextFile};

use crate::directory::NODES_DIRECTORY;
use crate::error::WithPath;
use crate::node_files::{DATA_DIRECTORY, NewNode};
use crate::wait::wait_until_resolved;
use crate::{Address, ClusterDirectory, ClusterError, Launcher, NodeReport, SuccessorOptions};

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

impl ClusterDirectory {
    /// Reads the newest list of learners that was signed in this directory.
    pub fn load_learners(&self) -> Result<LearnerList, ClusterError> {
        let path = self.path.join(LEARNERS_FILE);
        if !path.exists() {
            return Ok(LearnerList::new(self.root_key.to_cluster_id()));
        }
        SignedLearnerList::load(&path)?.open(&self.root_key).cloned().with_path(&path)
    }

    /// Writes the files of a new learner, and adds it to the list. It does not start it.
    pub fn add_learner(
        &self,
        options: &LearnerOptions,
        timeout: Duration,
    ) -> Result<NodeLocation, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let (manifest, list) = (self.load_manifest()?, self.load_learners()?);
        let LearnerOptions { cell, address, peer_address, zone } = options.clone();
        let members = &manifest.get_cell(cell)?.members;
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
        let node = NewNode::for_learner(list.compute_unused_node_id(&manifest), placement);
        let next = list.add_learner(node.to_location(), &manifest)?;
        self.require_learner_support(&manifest, members)?;
        let root = self.load_root_private_key()?;
        self.write_node_files(
            &node,
            &root,
            manifest.signed(),
            &self.load_node_settings(voter.id)?,
        )?;
        let signed = SignedLearnerList::new(next, &root.to_signing_key());
        signed.save(&self.node_directory(node.id).join(LEARNERS_FILE))?;
        signed.save(&self.path.join(LEARNERS_FILE))?;
        self.distribute_learners(&manifest, Some(cell), timeout)?;
        Ok(node.to_location())
    }

    /// Starts `learners`, which are on loopback, and waits until they serve.
    pub fn start_learners(
        &self,
        learners: &[NodeId],
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.start_nodes(learners, launcher, |_| {})?;
        self.wait_until_nodes_active(learners, timeout)
    }

    /// Removes `node` from the list, stops it if it runs from this directory, and deletes its TLS
    /// key. Its data stays. Repeating the call resumes it.
    pub fn remove_learner(&self, node: NodeId, timeout: Duration) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        self.retire_learner(&self.load_manifest()?, node, timeout)
    }

    /// Gives `successor` the data of the learner that it promotes, if any, and removes that learner.
    pub fn finish_promotion(
        &self,
        manifest: &TrustedManifest,
        successor: NodeId,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let config = self.load_node_config(successor).ok();
        let Some(learner) = config.and_then(|config| config.promoted_from) else { return Ok(()) };
        self.retire_learner(manifest, learner, timeout)?;
        let [from, to] =
            [learner, successor].map(|node| self.node_directory(node).join(DATA_DIRECTORY));
        if from.exists() && !to.exists() {
            fs::rename(&from, to).with_path(&from)?;
        }
        Ok(())
    }

    fn retire_learner(
        &self,
        manifest: &TrustedManifest,
        node: NodeId,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let list = self.load_learners()?;
        let mut voters =
            manifest.list_cells().flat_map(|cell| cell.list_members_since(FIRST_EPOCH));
        if !(NodeId(1)..=list.last_node_id).contains(&node) || voters.any(|voter| voter.id == node)
        {
            return Err(InputError::new("node", format!("{node} is not a learner")).into());
        }
        let cell = list.find_learner(node).map(|learner| learner.cell);
        if cell.is_some() {
            let key = self.load_root_private_key()?.to_signing_key();
            SignedLearnerList::new(list.remove_learner(node), &key)
                .save(&self.path.join(LEARNERS_FILE))?;
        }
        self.distribute_learners(manifest, cell, timeout)?;
        self.decommission_node(node)
    }

    /// Keeps the ids up to `last_node_id` from being used again, although no manifest lists them.
    pub(crate) fn reserve_node_ids(&self, last_node_id: NodeId) -> Result<(), ClusterError> {
        let list = self.load_learners()?;
        if list.last_node_id < last_node_id {
            let list = LearnerList { version: list.version + 1, last_node_id, ..list };
            SignedLearnerList::new(list, &self.load_root_private_key()?.to_signing_key())
                .save(&self.path.join(LEARNERS_FILE))?;
        }
        Ok(())
    }

    fn require_learner_support(
        &self,
        manifest: &TrustedManifest,
        members: &[Member],
    ) -> Result<(), ClusterError> {
        let reports =
            self.query_nodes(manifest, &Vec::from_iter(members.iter().map(|it| it.id)))?;
        let is_ready =
            |node: &&NodeReport| node.details.format_version >= Some(FormatVersion::V3.0);
        match reports.iter().filter(is_ready).count() {
            QUORUM.. => Ok(()),
            count => Err(ClusterError::Unavailable {
                reason: format!(
                    "{count} of the cell's voters answer with format version 3 or later; a learner needs {QUORUM}"
                ),
            }),
        }
    }

    /// Gives the directory's list to all voters and to its clients. It waits until a voter of `cell`,
    /// or of each cell, holds it. The other nodes obtain it from that one.
    fn distribute_learners(
        &self,
        manifest: &TrustedManifest,
        cell: Option<usize>,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let path = self.path.join(LEARNERS_FILE);
        let (signed, version) = (SignedLearnerList::load(&path)?, self.load_learners()?.version);
        let voters = Vec::from_iter(manifest.members().map(|member| member.id));
        wait_until_resolved(timeout, || {
            let results = self.broadcast_request(manifest, &voters, async |client, node| {
                client.install_learners(node, signed.clone()).await
            })?;
            let mut pending = Vec::from_iter(
                (0..manifest.cells.len()).filter(|it| cell.is_none_or(|cell| cell == *it)),
            );
            let mut errors = Vec::new();
            for (voter, result) in voters.iter().zip(results) {
                match result {
                    Ok(held_version) if held_version > version => {
                        let reason =
                            format!("node {voter} has a newer list; copy its learners file here");
                        return Err(FileError::new(&path, reason).into());
                    }
                    Ok(_) => pending.retain(|cell| Some(*cell) != manifest.find_node_cell(*voter)),
                    Err(error) => errors.push(error.to_string()),
                }
            }
            Ok(pending.first().map(|cell| {
                format!("no voter of cell {cell} accepted the list: {}", errors.join("; "))
            }))
        })?;
        self.list_client_directories()?.iter().try_for_each(|it| self.copy_learners(it))
    }

    /// Copies the list, if there is one, into a client's `directory`.
    pub(crate) fn copy_learners(&self, directory: &Path) -> Result<(), ClusterError> {
        let path = self.path.join(LEARNERS_FILE);
        if path.exists() {
            SignedLearnerList::load(&path)?.save(&directory.join(LEARNERS_FILE))?;
        }
        Ok(())
    }
}
