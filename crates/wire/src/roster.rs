//! What a cell's ordering shard records about its hosts and replacements, and the changes to it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    Enrollment, Epoch, Hold, Identity, Manifest, NodeId, Release, Removal, Signed, Transition,
};

/// The applied state of a cell's ordering shard. A node reports it without a proof.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// The newest enrollment of each host. Removed hosts remain, so that their ids stay assigned.
    pub enrollments: BTreeMap<NodeId, Signed<Enrollment>>,
    /// The removed hosts, enrolled or not.
    pub removals: BTreeMap<NodeId, Signed<Removal>>,
    /// The ids that decisions have admitted or retired.
    pub used_ids: BTreeSet<NodeId>,
    /// The newest decisions, oldest first.
    pub decisions: Vec<Decision>,
    /// The newest root-signed manifest that the shard has recorded, or the last held one.
    pub manifest: Option<Manifest>,
    /// Whether a [`Hold`] stops replacements.
    pub is_held: bool,
    /// The highest held or released version. The next hold needs a higher one.
    pub hold_version: u64,
}

impl Roster {
    /// Returns the decision that starts `epoch`, if it is the newest one.
    pub fn find_transition(&self, epoch: Epoch) -> Option<&Transition> {
        self.decisions.last().map(|it| &it.transition).filter(|it| it.epoch == epoch)
    }

    /// Records a root-signed `manifest` if it is later than the recorded one, and returns whether it is.
    pub fn record_manifest(&mut self, manifest: &Manifest) -> bool {
        let is_later = self.manifest.as_ref().is_none_or(|last| last.version < manifest.version);
        if is_later {
            self.manifest = Some(manifest.clone());
        }
        is_later
    }

    /// Iterates over the enrollments of the hosts that are not removed.
    pub fn list_hosts(&self) -> impl Iterator<Item = &Enrollment> {
        self.enrollments.keys().filter_map(|host| self.find_host(*host))
    }

    /// Returns the enrollment of the host with the identity `id`, unless that host is removed.
    pub fn find_host(&self, id: NodeId) -> Option<&Enrollment> {
        let enrollment = self.enrollments.get(&id.to_host())?.get_unverified();
        (id <= enrollment.last_id && !self.removals.contains_key(&enrollment.host))
            .then_some(enrollment)
    }
}

/// A committed replacement.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The replacement.
    pub transition: Transition,
    /// The timestamp of its leaf.
    pub timestamp_ms: u64,
}

/// An admin's request to one cell. Repeating it has no further effect.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MembershipChange {
    /// Enrolls a host, or gives it further identities.
    Enroll(Signed<Enrollment>),
    /// Removes a host. A member keeps its seat until it is replaced.
    Remove(Signed<Removal>),
    /// Stops replacements.
    Hold(Signed<Hold>),
    /// Resumes replacements.
    Release(Signed<Release>),
    /// Replaces a member, if three of the others are active.
    Replace {
        /// The member that leaves.
        retired: NodeId,
        /// An unused identity of an enrolled host.
        successor: Signed<Identity>,
    },
}
