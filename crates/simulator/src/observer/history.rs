//! The true history of one shard: the first result that any replica produced at each index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use freshledger_protocol::{
    FormatVersion, Head, Leaf, LeafContent, NodeId, ObjectKey, ObjectStatus, Outcome, Rejection,
    Write, WriteBody,
};
use freshledger_replica::certification::CommittedHead;
use freshledger_replica::{CommittedEntry, RaftIndex, ShardVersion};

use super::Timestamp;
use super::positions::ShardPositions;
use super::reference::{Effect, Object};
use super::send_times::find_conflict_start;
use super::true_leaf::{LoggedWrite, TrueLeaf};
use crate::Violation;
use crate::violation::{build_violation, check_property};

/// The last recovery of a shard.
pub(super) struct Loss {
    pub(super) time: Timestamp,
    /// The size of the log once it has invalidated its index or its filter afterward.
    pub(super) invalidated_size: Option<u64>,
    /// The size of the log once it has revoked [`REVOKED_CREDENTIAL`](crate::recoveries::REVOKED_CREDENTIAL) afterward.
    pub(super) revoked_size: Option<u64>,
}

static UNWRITTEN_OBJECT: Object = Object {
    status: ObjectStatus::Active,
    parent: None,
    is_restricted: false,
    entries: BTreeMap::new(),
    blocks: BTreeSet::new(),
};

#[derive(Default)]
pub(super) struct ShardHistory {
    pub(super) entries: BTreeMap<RaftIndex, CommittedEntry>,
    /// The head after each Raft entry.
    pub(super) entry_heads: BTreeMap<RaftIndex, Head>,
    /// The same heads by size.
    pub(super) heads: BTreeMap<u64, CommittedHead>,
    pub(super) positions: ShardPositions,
    pub(super) leaves: Vec<TrueLeaf>,
    pub(super) loss: Option<Loss>,
    /// Members of earlier cells. An old disk lets one apply a seal again that a loss has discarded.
    pub(super) ignored_nodes: Vec<NodeId>,
}

impl ShardHistory {
    pub(super) fn size(&self) -> u64 {
        self.leaves.len() as u64
    }

    /// Returns the largest size that any client accepted before `time`.
    pub(super) fn find_accepted_size(&self, time: Timestamp) -> u64 {
        self.leaves.partition_point(|leaf| leaf.accepted_at < time) as u64
    }

    pub(super) fn iter_effects(
        &self,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &Effect> {
        let leaves = &self.leaves[indexes.start as usize..indexes.end as usize];
        leaves.iter().filter_map(|leaf| leaf.logged.as_ref()?.effect.as_ref())
    }

    /// Returns an object as it was at `size`.
    pub(super) fn find_object(&self, key: &ObjectKey, size: u64) -> &Object {
        let effect = self.iter_effects(0..size).rfind(|effect| effect.object_key == *key);
        effect.map_or(&UNWRITTEN_OBJECT, |effect| &effect.object)
    }

    pub(super) fn record_commit(
        &mut self,
        node: NodeId,
        entry: &CommittedEntry,
    ) -> Result<(), Violation> {
        if self.ignored_nodes.contains(&node) {
            return Ok(());
        }
        let position = entry.position;
        let first = self.entries.entry(position.index).or_insert_with(|| entry.clone());
        if first != entry {
            let detail =
                format!("node {node} committed {position:?} in place of {:?}", first.position);
            let is_lost = |leaf: &TrueLeaf| {
                leaf.raft_index >= position.index && leaf.accepted_at != Timestamp::NEVER
            };
            check_property!(Durability, !self.leaves.iter().any(is_lost), "{detail}");
            return Err(build_violation!(Agreement, "{detail}"));
        }
        Ok(())
    }

    /// Checks the head after an entry, and returns whether `node` is the first to apply that entry.
    pub(super) fn record_head(
        &mut self,
        node: NodeId,
        version: &ShardVersion,
    ) -> Result<bool, Violation> {
        let ShardVersion { position, head, .. } = version;
        if self.ignored_nodes.contains(&node) {
            return Ok(false);
        }
        let is_first = !self.entry_heads.contains_key(&position.index);
        for first in [
            self.entry_heads.entry(position.index).or_insert(*head),
            &mut self.heads.entry(head.size).or_insert(version.into()).head,
        ] {
            check_property!(
                Agreement,
                first == head,
                "node {node} has {head:?} at {position:?}; expected {first:?}"
            );
        }
        if version.is_activated {
            self.positions.record_activated_head(head.epoch, head.size);
        }
        Ok(is_first)
    }

    pub(super) fn append_leaf(
        &mut self,
        leaf: Leaf,
        raft_index: RaftIndex,
        window: u64,
    ) -> Result<(), Violation> {
        let logged = match leaf.content {
            LeafContent::Write { ref write, outcome, .. } => {
                check_property!(
                    Agreement,
                    write.required_version() <= leaf.format_version,
                    "a replica of an earlier release cannot apply {leaf:?}"
                );
                let entry = &self.entries[&raft_index];
                let conflict_start = find_conflict_start(&self.leaves, window, entry, &leaf, write);
                let effect =
                    self.check_outcome(write, outcome, leaf.timestamp_ms, window, conflict_start)?;
                Some(LoggedWrite { write: write.clone(), outcome, effect })
            }
            LeafContent::Epoch(_)
            | LeafContent::Activation(..)
            | LeafContent::Membership(_)
            | LeafContent::Padding => None,
        };
        self.leaves.push(TrueLeaf {
            logged,
            format_version: leaf.format_version,
            timestamp_ms: leaf.timestamp_ms,
            raft_index,
            accepted_at: Timestamp::NEVER,
            acknowledged_at: Timestamp::NEVER,
        });
        Ok(())
    }

    /// Returns whether `object_key` counts as narrowed since `base_size`. Version 1 records no
    /// narrowings, so after a base of that version every leaf of the object counts.
    fn is_narrowed_since(&self, object_key: &ObjectKey, base_size: u64) -> bool {
        let leaves = &self.leaves[base_size as usize..];
        let has_version_1 = leaves.iter().any(|leaf| leaf.format_version == FormatVersion::V1);
        leaves.iter().flat_map(|leaf| &leaf.logged).any(|LoggedWrite { write, effect, .. }| {
            write.body.compute_object_key() == *object_key
                && !matches!(&write.body, WriteBody::Index(write) if !write.is_confirmation())
                && (has_version_1 || effect.as_ref().is_some_and(|effect| effect.is_narrowing))
        })
    }

    /// Checks the `outcome` of the next leaf against the reference, and returns the write's effect.
    fn check_outcome(
        &self,
        write: &Write,
        outcome: Outcome,
        timestamp_ms: u64,
        window: u64,
        conflict_start: Option<u64>,
    ) -> Result<Option<Effect>, Violation> {
        let index = self.size();
        let is_in_window = (write.base_size..write.base_size + window).contains(&index);
        check_property!(LateWrite, is_in_window, "leaf {index} is outside the window of {write:?}");
        let previous = self.find_object(&write.body.compute_object_key(), index);
        let effect = previous.compute_effect(&write.body);
        let is_late = self.iter_effects(write.base_size..index).any(|other| {
            other.object_key == effect.object_key
                && other.positions.iter().any(|position| effect.positions.contains(position))
        });
        let is_rejected_as_expired =
            conflict_start.is_some_and(|size| self.is_narrowed_since(&effect.object_key, size));
        let is_document = matches!(write.body, WriteBody::Document { .. });
        let hierarchy_rejection =
            self.find_hierarchy_rejection(&write.body, write.base_size, [previous, &effect.object]);
        let expected = if let WriteBody::Index(write) = &write.body {
            self.find_index_rejection(write, timestamp_ms)
                .map_or(Outcome::Unchanged, Outcome::Rejected)
        } else if is_document && previous.status == ObjectStatus::Deleted {
            Outcome::Rejected(Rejection::DocumentDeleted)
        } else if previous.status == ObjectStatus::Deleted && effect.object != *previous {
            Outcome::Rejected(Rejection::AccountDeleted)
        } else if write.if_version.is_some() {
            // Only the client's probe of the clocks has a condition, which never holds.
            Outcome::Rejected(Rejection::VersionMismatch)
        } else if let Some(rejection) = self.find_role_rejection(write, timestamp_ms) {
            Outcome::Rejected(rejection)
        } else if (is_late || is_rejected_as_expired) && effect.is_widening {
            let expected = Outcome::Rejected(Rejection::StaleBase);
            check_property!(
                LateWrite,
                outcome == expected,
                "leaf {index} widens access late: {write:?}"
            );
            expected
        } else if let Some(rejection) = hierarchy_rejection {
            Outcome::Rejected(rejection)
        } else if effect.object == *previous {
            Outcome::Unchanged
        } else {
            Outcome::Changed
        };
        check_property!(
            Linearizability,
            outcome == expected,
            "leaf {index} has outcome {outcome:?}; expected {expected:?} for {write:?}"
        );
        Ok((!matches!(outcome, Outcome::Rejected(_))).then_some(effect))
    }
}
