//! The checker's result.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;

const EXAMPLE_COUNT_MAX: usize = 5;

/// A property that a history must have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// An acknowledged write is in the final log and in every later head.
    P1,
    /// A read reflects every write that was acknowledged before it began.
    P2,
    /// Every head is a prefix of the final log.
    P3,
    /// Revoked access and deleted objects never return.
    P4,
    /// Nothing is answered without a majority, and no node sends an invalid proof.
    P5,
    /// An answer includes every write that a majority had applied before the call began.
    R1,
    /// A node that is behind such a write does not answer from its own state.
    R2,
    /// No node signs a head below the commit position that it had before the call began.
    R3,
    /// An allow rests on records that held at one instant, and on the newest proven document.
    R4,
    /// No call times out while its cell heals without losing its majority.
    Availability,
    /// No allow rests on an entry that had expired when its check began.
    Expiry,
    /// A widening write follows neither a change to its key since its base, nor a narrowing of its
    /// object that began after its deadline.
    R7,
    /// No move revives a document whose ancestor is deleted.
    R8,
    /// A grant that names a link by its listed hash changes a role, and never creates a grant.
    RoleChange,
    /// A revocation of all grants leaves no grant of a call that had ended before it began.
    RevokeAll,
    /// Every result equals that of one sequential execution that respects real time.
    Linearizability,
}

/// The violations of one property.
#[derive(Debug, Clone, Default)]
pub struct ViolationSummary {
    /// Their number.
    pub violation_count: usize,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// Collects violations from several threads.
#[derive(Default)]
pub(super) struct Violations(Mutex<BTreeMap<Property, ViolationSummary>>);

impl Violations {
    pub(super) fn add(&self, property: Property, description: fmt::Arguments<'_>) {
        let mut summaries = self.0.lock();
        let summary = summaries.entry(property).or_default();
        summary.violation_count += 1;
        if summary.examples.len() < EXAMPLE_COUNT_MAX {
            summary.examples.push(description.to_string());
        }
    }

    pub(super) fn into_summaries(self) -> BTreeMap<Property, ViolationSummary> {
        self.0.into_inner()
    }
}

/// The faults of one kind. A gap is the time between two consecutive answers of one shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FaultSummary {
    /// How often the fault was injected.
    pub fault_count: usize,
    /// The longest gap in reads that overlaps one of those faults.
    pub read_gap_max: Duration,
    /// The same for writes.
    pub write_gap_max: Duration,
}

/// What a history holds, and which properties it violates.
#[derive(Debug, Clone)]
pub struct Report {
    /// All operations.
    pub operation_count: usize,
    /// Answered reads.
    pub read_count: usize,
    /// Those of them that are allows of a restore without the version of the document.
    pub unversioned_allow_count: usize,
    /// Acknowledged writes.
    pub acknowledged_count: usize,
    /// Those of them that changed a document's parent.
    pub move_count: usize,
    /// Those that added a subgroup or changed its expiry.
    pub subgroup_count: usize,
    /// Those that blocked an account.
    pub block_count: usize,
    /// Those that restricted a document, or moved a restricted one.
    pub restriction_count: usize,
    /// Those that changed an entry, and gave it an expiry.
    pub expiring_count: usize,
    /// Those that suspended an active account.
    pub suspension_count: usize,
    /// Those that changed their object, and named an actor.
    pub actor_count: usize,
    /// Writes with a proven rejection.
    pub rejected_count: usize,
    /// Writes with an unknown outcome.
    pub unknown_count: usize,
    /// Operations that failed without an effect.
    pub failed_count: usize,
    /// Heads whose log root was recomputed.
    pub head_count: usize,
    /// Operations that began while their client could reach no majority.
    pub no_majority_count: usize,
    /// Reports of one node's commit positions.
    pub position_sample_count: usize,
    /// Heads that were compared with the commit positions of their signers.
    pub signed_head_count: usize,
    /// Leaves in the final logs.
    pub leaf_count: u64,
    /// Those of them that hold a write which was rejected as late.
    pub stale_base_count: usize,
    /// Those that hold a deletion or a move which a departure record prevented.
    pub departure_conflict_count: usize,
    /// Those that apply a write with a send time, although its object was narrowed since its base.
    pub send_time_count: usize,
    /// Shards whose final state root was recomputed: those that only this recording wrote to.
    pub state_root_count: usize,
    /// The faults, by name.
    pub faults: BTreeMap<String, FaultSummary>,
    /// The violations. The history passes if there is none.
    pub violations: BTreeMap<Property, ViolationSummary>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, count) in [
            ("operations", self.operation_count),
            ("  answered reads", self.read_count),
            ("    allows without a version", self.unversioned_allow_count),
            ("  acknowledged writes", self.acknowledged_count),
            ("    moves", self.move_count),
            ("    subgroups", self.subgroup_count),
            ("    blocks", self.block_count),
            ("    restrictions", self.restriction_count),
            ("    expiring entries", self.expiring_count),
            ("    suspensions", self.suspension_count),
            ("    changes with an actor", self.actor_count),
            ("  rejected writes", self.rejected_count),
            ("  unknown outcomes", self.unknown_count),
            ("  failed without effect", self.failed_count),
            ("begun without a majority", self.no_majority_count),
            ("position samples", self.position_sample_count),
            ("heads with known signers", self.signed_head_count),
            ("replayed leaves", self.leaf_count as usize),
            ("  rejected as late", self.stale_base_count),
            ("  rejected for a departure", self.departure_conflict_count),
            ("  applied by a send time", self.send_time_count),
            ("recomputed log roots", self.head_count),
            ("recomputed state roots", self.state_root_count),
            ("faults", self.faults.values().map(|summary| summary.fault_count).sum()),
        ] {
            writeln!(formatter, "{label:<30}{count:>10}")?;
        }
        writeln!(formatter, "\n{:<30}     count  read gap ms  write gap ms", "fault")?;
        for (name, FaultSummary { fault_count, read_gap_max, write_gap_max }) in &self.faults {
            let (read_ms, write_ms) = (read_gap_max.as_millis(), write_gap_max.as_millis());
            writeln!(formatter, "{name:<30}{fault_count:>10}{read_ms:>13}{write_ms:>14}")?;
        }
        for (property, ViolationSummary { violation_count, examples }) in &self.violations {
            writeln!(formatter, "\n{violation_count} violations of {property:?}:")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        let verdict = if self.violations.is_empty() { "no violation" } else { "FAILED" };
        write!(formatter, "\nP1 to P5, R1 to R4, R7, R8 and linearizability: {verdict}")
    }
}
