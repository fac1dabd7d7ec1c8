//! The enrolled and the removed hosts of all cells.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{ClusterId, Enrollment, HostRole, NodeId, PublicKey, Removal, Signed};
use freshledger_transport::{FileAccess, TextFile};
use freshledger_wire::{Endpoint, LearnerList, NodeLocation, Roster};

/// The name of a [`HostList`], in the directory of a manifest file.
pub const HOSTS_FILE: &str = "hosts";

/// A copy of what the cells have recorded about hosts. It only grows, so any two copies merge.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HostList {
    /// The newest enrollment of each host, removed ones included.
    pub enrollments: BTreeMap<NodeId, Signed<Enrollment>>,
    /// The removed hosts, enrolled or not.
    pub removals: BTreeMap<NodeId, Signed<Removal>>,
}

impl TextFile for HostList {
    const LABEL: &str = "freshledger-hosts";
    const ACCESS: FileAccess = FileAccess::Public;
}

impl HostList {
    /// Iterates over the enrollments of the hosts that are not removed.
    pub fn list_hosts(&self) -> impl Iterator<Item = &Enrollment> {
        self.enrollments.keys().filter_map(|host| self.find_host(*host))
    }

    /// Returns the enrollment of the host of `node`, unless that is removed.
    pub fn find_host(&self, node: NodeId) -> Option<&Enrollment> {
        let enrollment = self.enrollments.get(&node.to_host()).map(Signed::get_unverified);
        enrollment.filter(|_| !self.is_removed(node))
    }

    /// Returns whether the host of `node` is removed.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.removals.contains_key(&node.to_host())
    }

    /// Lists the learners, with those that only the `old_list` from before format 5 has.
    pub fn list_learners(&self, old_list: Option<&LearnerList>) -> Vec<NodeLocation> {
        let old = old_list.into_iter().flat_map(|list| &list.learners);
        let old =
            old.filter(|it| !self.is_removed(it.id) && !self.enrollments.contains_key(&it.id));
        let enrolled = self.list_hosts().cloned().filter_map(|enrollment| {
            let Enrollment { host: id, zone, address, peer_address, role, .. } = enrollment;
            let HostRole::Learner(cell) = role else { return None };
            Some(NodeLocation { id, cell: cell as usize, zone, address, peer_address })
        });
        old.cloned().chain(enrolled).collect()
    }

    /// Lists the dedicated gateways.
    pub fn list_gateways(&self) -> Vec<Endpoint> {
        let hosts = self.list_hosts().filter(|it| it.role == HostRole::Gateway);
        hosts
            .cloned()
            .map(|Enrollment { host: id, zone, address, .. }| Endpoint { id, zone, address })
            .collect()
    }

    /// Adds `enrollment`, unless its host already has as many identities.
    pub fn insert_enrollment(&mut self, enrollment: &Signed<Enrollment>) {
        if self.lacks_enrollment(enrollment.get_unverified()) {
            self.enrollments.insert(enrollment.get_unverified().host, enrollment.clone());
        }
    }

    fn lacks_enrollment(&self, Enrollment { host, last_id, .. }: &Enrollment) -> bool {
        self.enrollments.get(host).is_none_or(|known| known.get_unverified().last_id < *last_id)
    }

    /// Adds the records of `other`, without checking a signature.
    pub fn merge_hosts(&mut self, other: &Self) {
        other.enrollments.values().for_each(|enrollment| self.insert_enrollment(enrollment));
        self.removals.extend(other.removals.clone());
    }

    /// Adds those records of a node's `roster` that `root_key` signed.
    pub fn merge_roster(&mut self, root_key: &PublicKey, roster: &Roster) {
        for signed in roster.enrollments.values() {
            if self.lacks_enrollment(signed.get_unverified()) && signed.verify(root_key).is_ok() {
                self.insert_enrollment(signed);
            }
        }
        for signed in roster.removals.values() {
            let host = signed.get_unverified().host;
            if !self.removals.contains_key(&host) && signed.verify(root_key).is_ok() {
                self.removals.insert(host, signed.clone());
            }
        }
    }

    /// Removes the records of other clusters.
    pub fn retain_cluster(&mut self, cluster_id: ClusterId) {
        self.enrollments.retain(|_, it| it.get_unverified().cluster_id == cluster_id);
        self.removals.retain(|_, it| it.get_unverified().cluster_id == cluster_id);
    }
}
