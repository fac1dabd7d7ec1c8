//! The hosts that may follow a cell, from its ordering shard's enrollments.
//!
//! Until the first enrollment, the learners are those of the list that release 0.3.0 has left.

use std::sync::Arc;

use freshledger_protocol::{Enrollment, HostRole, NodeId, PublicKey};
use freshledger_wire::{
    AvoidedShares, Endpoint, LearnerList, NodeLocation, Roster, SignedLearnerList,
};

use super::message::{LearnerMessage, LearnerOutbox};
use crate::Output;
use crate::consensus::MembershipError;

/// A host that may copy the cell's data.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FollowerHost {
    /// Its first id and its addresses.
    pub location: NodeLocation,
    /// The highest id that it may use.
    pub last_id: NodeId,
    /// Whether it has identities, and so follows the cell as a spare whenever it is no member.
    pub is_spare: bool,
}

impl FollowerHost {
    /// Returns whether the host may use `id`.
    pub fn has_id(&self, id: NodeId) -> bool {
        id == self.location.id || (id.to_host() == self.location.id && id <= self.last_id)
    }

    /// Returns `None` unless the enrolled host may follow the cell with `cell_index`.
    fn from_enrollment(enrollment: &Enrollment, cell_index: usize) -> Option<Self> {
        let Enrollment { host: id, last_id, zone, address, peer_address, role, .. } =
            enrollment.clone();
        let is_spare = match role {
            HostRole::Voter | HostRole::Spare(None) => true,
            HostRole::Spare(Some(cell)) if cell as usize == cell_index => true,
            HostRole::Learner(cell) if cell as usize == cell_index => false,
            HostRole::Spare(_) | HostRole::Learner(_) | HostRole::Gateway => return None,
        };
        let location = NodeLocation { id, cell: cell_index, zone, address, peer_address };
        Some(Self { location, last_id, is_spare })
    }
}

pub(super) struct FollowerHosts {
    root_key: PublicKey,
    cell_index: usize,
    signed: Option<SignedLearnerList>,
    version: u64,
    /// A list that the runtime has yet to be told of.
    unstored_list: Option<LearnerList>,
    legacy_learners: Vec<NodeLocation>,
    roster: Arc<Roster>,
    /// In ascending order of id.
    hosts: Vec<FollowerHost>,
    /// Whether the runtime has yet to be told of `hosts`.
    are_hosts_new: bool,
    /// The learners and spares that serve clients. Every greeting shares it.
    serving: Arc<[Endpoint]>,
}

impl FollowerHosts {
    pub(super) fn new(root_key: PublicKey, cell_index: usize) -> Self {
        let (signed, unstored_list, legacy_learners, roster, hosts, serving) = Default::default();
        Self {
            root_key,
            cell_index,
            signed,
            version: 0,
            unstored_list,
            legacy_learners,
            roster,
            hosts,
            are_hosts_new: false,
            serving,
        }
    }

    /// Takes the roster of the ordering shard's newest version.
    pub(super) fn update_roster(&mut self, roster: &Arc<Roster>) {
        if !Arc::ptr_eq(&self.roster, roster) {
            self.roster = Arc::clone(roster);
            self.rebuild_hosts();
        }
    }

    pub(super) fn get_roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    fn rebuild_hosts(&mut self) {
        let legacy_hosts = self.legacy_learners.iter().filter(|it| self.is_legacy_learner(it.id));
        let legacy_hosts = legacy_hosts.map(|location| FollowerHost {
            location: location.clone(),
            last_id: location.id,
            is_spare: false,
        });
        let enrolled_hosts = (self.roster.list_hosts())
            .filter_map(|enrollment| FollowerHost::from_enrollment(enrollment, self.cell_index));
        self.hosts = enrolled_hosts.chain(legacy_hosts).collect();
        self.hosts.sort_by_key(|host| host.location.id);
        self.are_hosts_new = true;
    }

    fn is_legacy_learner(&self, node: NodeId) -> bool {
        !self.roster.enrollments.contains_key(&node) && !self.roster.removals.contains_key(&node)
    }

    pub(super) fn poll_hosts(&mut self) -> Option<Vec<FollowerHost>> {
        std::mem::take(&mut self.are_hosts_new).then(|| self.hosts.clone())
    }

    /// Finds the host of a learner, a spare, a member or a retired member.
    pub(super) fn find_host(&self, node: NodeId) -> Option<&FollowerHost> {
        self.hosts.iter().find(|host| host.has_id(node))
    }

    /// Iterates over the spares that were installed for no particular cell.
    pub(super) fn list_shared_spares(&self) -> impl Iterator<Item = &Enrollment> {
        self.roster.list_hosts().filter(|enrollment| enrollment.role == HostRole::Spare(None))
    }

    /// Returns whether the host of `node` was removed, as far as this node knows.
    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        let was_listed =
            self.signed.as_ref().is_some_and(|it| node <= it.get_unverified().last_node_id);
        self.roster.removals.contains_key(&node.to_host())
            || (was_listed && self.find_host(node).is_none())
    }

    pub(super) fn list_learners(&self) -> impl Iterator<Item = &NodeLocation> + Clone {
        self.hosts.iter().filter(|host| !host.is_spare).map(|host| &host.location)
    }

    pub(super) fn is_learner(&self, node: NodeId) -> bool {
        self.list_learners().any(|learner| learner.id == node)
    }

    pub(super) fn list_serving(&self) -> &Arc<[Endpoint]> {
        &self.serving
    }

    /// Takes the ids of the learners and spares that serve clients, in ascending order.
    pub(super) fn update_serving(&mut self, nodes: impl Iterator<Item = NodeId> + Clone) {
        let serving = nodes.filter_map(|id| Some((id, &self.find_host(id)?.location)));
        if !serving.clone().map(|(id, _)| id).eq(self.serving.iter().map(|it| it.id)) {
            self.serving =
                serving.map(|(id, location)| Endpoint { id, ..location.into() }).collect();
        }
    }

    /// Returns the value of a greeting's `learners`.
    pub(super) fn find_advertised(&self) -> Option<Arc<[Endpoint]>> {
        (!self.serving.is_empty()).then(|| Arc::clone(&self.serving))
    }

    /// Extends `shares` so that all clients leave the learners and the `spares` that do not serve.
    pub(super) fn add_avoided_learners(
        &self,
        mut shares: AvoidedShares,
        spares: impl Iterator<Item = NodeId>,
    ) -> AvoidedShares {
        let nodes = self.list_learners().map(|learner| learner.id).chain(spares);
        let avoided = nodes.filter(|node| self.serving.iter().all(|it| it.id != *node));
        shares.0.extend(avoided.map(|node| (node, AvoidedShares::PERCENT_MAX)));
        shares
    }

    pub(super) fn get_version(&self) -> u64 {
        self.version
    }

    /// Adopts `signed` if it is newer, and returns the version that the node then holds.
    pub(super) fn adopt_list(&mut self, signed: SignedLearnerList) -> Result<u64, MembershipError> {
        if self.signed.as_ref() == Some(&signed) {
            return Ok(self.version);
        }
        let list = LearnerList::open(&signed, &self.root_key)?;
        if list.version == self.version {
            return Err(MembershipError::LearnerConflict(self.version));
        }
        if list.version > self.version {
            tracing::info!(version = list.version, "adopted a newer list of learners");
            self.legacy_learners = list.list_cell_learners(self.cell_index).cloned().collect();
            (self.version, self.unstored_list) = (list.version, Some(list.clone()));
            self.signed = Some(signed);
            self.rebuild_hosts();
        }
        Ok(self.version)
    }

    /// Sends the list to a node that holds an older `version`, or prompts it to send a newer one.
    pub(super) fn handle_version(&self, outbox: &mut LearnerOutbox, from: NodeId, version: u64) {
        if version < self.version {
            self.send_list(outbox, from);
        } else if version > self.version {
            outbox.send(from, LearnerMessage::ListVersion(self.version));
        }
    }

    pub(super) fn send_list(&self, outbox: &mut LearnerOutbox, to: NodeId) {
        if let Some(signed) = &self.signed {
            outbox.send(to, LearnerMessage::List(Box::new(signed.clone())));
        }
    }

    pub(super) fn poll_output(&mut self) -> Option<Output> {
        let list = self.unstored_list.take()?;
        Some(Output::StoreLearners(Box::new((self.signed.clone()?, list))))
    }
}
