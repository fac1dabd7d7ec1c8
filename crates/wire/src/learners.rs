//! Learners: nodes that follow a cell and serve clients, with no vote and no signing key.
//!
//! They are listed apart from the manifest, so a change starts no epoch and outdates no client.

use std::collections::HashSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    ClusterId, InputError, Manifest, ManifestError, Member, MovePhase, NodeId, PublicKey, Signable,
    Signed,
};
use serde::{Deserialize, Serialize};

/// The most learners of one cell.
pub const CELL_LEARNER_COUNT_MAX: usize = 64;

/// What a node does in its cell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// A member: it votes, signs and serves clients.
    #[default]
    Voter,
    /// It only serves clients.
    Learner,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// What a client needs in order to connect to a node of either role.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endpoint {
    /// The id that the node's TLS certificate must name.
    pub id: NodeId,
    /// The node's failure domain.
    pub zone: String,
    /// `host:port` for clients.
    pub address: String,
}

impl From<&Member> for Endpoint {
    fn from(member: &Member) -> Self {
        Self { id: member.id, zone: member.zone.clone(), address: member.address.clone() }
    }
}

impl From<&NodeLocation> for Endpoint {
    fn from(node: &NodeLocation) -> Self {
        Self { id: node.id, zone: node.zone.clone(), address: node.address.clone() }
    }
}

/// Where a node of either role runs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeLocation {
    /// The node's id.
    pub id: NodeId,
    /// The index of its cell in the manifest.
    pub cell: usize,
    /// Its failure domain.
    pub zone: String,
    /// `host:port` for clients.
    pub address: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
}

impl NodeLocation {
    /// Returns the location of a `member` of the cell with index `cell`.
    pub fn from_member(member: &Member, cell: usize) -> Self {
        let Member { id, zone, address, peer_address, .. } = member.clone();
        Self { id, cell, zone, address, peer_address }
    }
}

/// The learners of a cluster. Voters send data to no other node outside their cell.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LearnerList {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Rises by one for each added or removed learner, and by two for each reserved id.
    pub version: u64,
    /// The highest id that a learner has had. No later node gets it or a lower one, because the
    /// TLS certificate of a removed learner stays valid.
    pub last_node_id: NodeId,
    /// In ascending order of id.
    pub learners: Vec<NodeLocation>,
}

impl Signable for LearnerList {
    const DOMAIN: &[u8] = b"freshledger/v3/learners\0";
}

impl LearnerList {
    /// Returns the list of a cluster that has never had a learner.
    pub fn new(cluster_id: ClusterId) -> Self {
        Self { cluster_id, version: 0, last_node_id: NodeId(0), learners: Vec::new() }
    }

    /// Returns the learner with id `node`.
    pub fn find_learner(&self, node: NodeId) -> Option<&NodeLocation> {
        self.learners.iter().find(|learner| learner.id == node)
    }

    /// Returns whether the id `node` was assigned before this version, and is neither a learner's nor
    /// in `manifest`. A member that is newer than `manifest` but older than this list is such a node too.
    pub fn is_removed(&self, node: NodeId, manifest: &Manifest) -> bool {
        node <= self.last_node_id
            && self.find_learner(node).is_none()
            && manifest.find_host_cell(node).is_none()
    }

    /// Returns whether `node` may be a member that joined after `manifest`. That takes more assigned
    /// ids that neither lists than this list has had removed learners and reserved ids, which add two
    /// versions each.
    pub fn may_be_newer_member(&self, node: NodeId, manifest: &Manifest) -> bool {
        let removal_count = self.version.saturating_sub(self.learners.len() as u64).div_ceil(2);
        let assigned_ids = (1..=self.last_node_id.0).map(NodeId);
        // The ids of a copying cell may have been reserved since.
        let is_copying = |id| matches!(&manifest.move_phase, MovePhase::Copying(cell) if cell.find_member(id).is_some());
        let mut unlisted_ids =
            assigned_ids.filter(|id| self.is_removed(*id, manifest) || is_copying(*id));
        (manifest.compute_unused_node_id()..self.last_node_id).contains(&node)
            && unlisted_ids.nth(removal_count as usize).is_some()
    }

    /// Iterates over the learners of the cell with index `cell`.
    pub fn list_cell_learners(&self, cell: usize) -> impl Iterator<Item = &NodeLocation> {
        self.learners.iter().filter(move |learner| learner.cell == cell)
    }

    /// Returns an id that no learner and no member of `manifest` has ever had.
    pub fn compute_unused_node_id(&self, manifest: &Manifest) -> NodeId {
        manifest.compute_unused_node_id().max(NodeId(self.last_node_id.0 + 1))
    }

    /// Returns the next version, which includes `learner`.
    pub fn add_learner(
        &self,
        learner: NodeLocation,
        manifest: &Manifest,
    ) -> Result<Self, InputError> {
        let NodeLocation { id, cell, .. } = learner;
        manifest.get_cell(cell)?;
        let learner_count = self.list_cell_learners(cell).count() + 1;
        InputError::check_limit("cell", learner_count, "learners", CELL_LEARNER_COUNT_MAX)?;
        if id < self.compute_unused_node_id(manifest) {
            return Err(InputError::new(
                "id",
                format!("node id {id} is not above all earlier ids"),
            ));
        }
        let members = manifest.members().flat_map(|it| [&it.address, &it.peer_address]);
        let learners = self.learners.iter().flat_map(|it| [&it.address, &it.peer_address]);
        let mut addresses: HashSet<_> = members.chain(learners).collect();
        for address in [&learner.address, &learner.peer_address] {
            if !addresses.insert(address) {
                return Err(InputError::new("address", format!("{address:?} is used twice")));
            }
        }
        let mut list = Self { version: self.version + 1, last_node_id: id, ..self.clone() };
        list.learners.push(learner);
        Ok(list)
    }

    /// Returns a later version, after which no node gets one of `node_ids`, unless this is one. Each id
    /// counts like a removed learner, or [`Self::may_be_newer_member`] would take it for a member's.
    pub fn reserve_node_ids(&self, node_ids: &[NodeId]) -> Option<Self> {
        let last_node_id = *node_ids.iter().max().filter(|id| **id > self.last_node_id)?;
        let version = self.version + 2 * node_ids.len() as u64;
        Some(Self { version, last_node_id, ..self.clone() })
    }

    /// Returns the next version, which lacks `node`.
    #[must_use]
    pub fn remove_learner(&self, node: NodeId) -> Self {
        let mut list = Self { version: self.version + 1, ..self.clone() };
        list.learners.retain(|learner| learner.id != node);
        list
    }
}

/// A list of learners signed by the root key.
pub type SignedLearnerList = Signed<LearnerList>;

impl LearnerList {
    /// Returns the list in `signed` if `root_key` signed it for its cluster.
    pub fn open<'a>(
        signed: &'a SignedLearnerList,
        root_key: &PublicKey,
    ) -> Result<&'a Self, ManifestError> {
        let list = signed.verify(root_key).ok();
        let reason = "the list does not belong to this cluster's root key";
        list.filter(|list| list.cluster_id == root_key.to_cluster_id())
            .ok_or_else(|| InputError::new("learners", reason).into())
    }
}
