//! Counts of what runs exercised, so that a passing run can be told from an empty one.

use std::collections::BTreeMap;
use std::fmt;

/// A kind of occurrence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    /// A scheduled event was handled.
    Event,
    /// A millisecond of virtual time passed.
    VirtualMillisecond,
    /// A fault was injected or undone.
    Fault,
    /// A running process was killed or lost power.
    Crash,
    /// A crash happened between two storage steps.
    CrashAtStorageStep,
    /// A crash happened before all of the node's replicas were active.
    CrashDuringRecovery,
    /// A disk was wiped, rolled back or damaged.
    DiskFault,
    /// A disk fault happened while another disk was still bad.
    SecondBadDisk,
    /// A process started with a valid runtime mark.
    StartWithMark,
    /// A process started without one.
    StartWithoutMark,
    /// The operator signed a manifest that replaces a member.
    Replacement,
    /// A cell has replaced a silent member by a link.
    SilentMemberLink,
    /// The same for a member with a hung disk.
    HungDiskLink,
    /// The same for a slow member.
    SlowMemberLink,
    /// The same for a member in a zone with a majority.
    SpreadLink,
    /// The same at an admin's request.
    OperatorLink,
    /// An empty spare has stored a claim.
    Claim,
    /// A retired member has deleted its key, and become a spare.
    DeletedIdentity,
    /// Every cell has held a manifest.
    CommittedHold,
    /// A call has activated the newest format version under random faults.
    FormatActivation,
    /// A shard's backfill has ended.
    CompletedIndex,
    /// A write with a required role took effect.
    GuardedWrite,
    /// Such a write was rejected as expired.
    ExpiredRole,
    /// Such a write was rejected for another reason.
    RejectedGuardedWrite,
    /// A client refused such a write.
    MissingRole,
    /// A document got departure records.
    Departure,
    /// A document rejected departure records.
    RejectedDeparture,
    /// Departure records rejected a deletion or a move.
    WriteBehindDeparture,
    /// A write pruned reverse records.
    ReversePrune,
    /// A client refused a subgroup that would form a cycle.
    RefusedSubgroup,
    /// A check gave a role through nested groups.
    NestedRole,
    /// A check denied a blocked account.
    BlockDenial,
    /// A successor started from a learner's checkpoints.
    Promotion,
    /// The operator signed the handover of shards to a new cell.
    Handover,
    /// A move ended before its random run was healed.
    MoveCompletedUnderFaults,
    /// Three disks of a cell were wiped at once.
    ThreeLostDisks,
    /// A cell started a new generation.
    Recovery,
    /// It ended an unfinished handover.
    RecoveryInHandover,
    /// A recovered shard lost a head that a client had accepted.
    LostWrites,
    /// Three lost disks held the only copies of a seal and an activation.
    LostHandover,
    /// A learner answered with a certificate.
    LearnerAnswer,
    /// A node moved between two hosts that share its key.
    HostSwitch,
    /// A peer signed a head for a lying or rolled-back coordinator.
    SignatureForFaultyCoordinator,
    /// A peer signed heads that it had raised in an exchange of floors, for a lying coordinator.
    RaisedSignatureForFaultyCoordinator,
    /// An honest coordinator asked two signers to exchange their floors.
    FloorExchange,
    /// After a flush, a voter's next frames had to wait for their interval.
    PacedFlush,
    /// A lying node sent false floors to its partner in another coordinator's round.
    ForgedFloors,
    /// An answer had to include a write that no client had seen when the nonce was created.
    AnswerAfterUnacknowledgedWrite,
    /// An account was deleted and then given access, while a read of its check was delayed.
    AccountDeletionRace,
    /// A node found a reported head in its log.
    ConsistentEvidence,
    /// A node refused to judge a reported head.
    RefusedEvidence,
    /// A leader was elected.
    Election,
    /// A snapshot was installed.
    Snapshot,
    /// Records were removed from the start of a WAL.
    WalTruncation,
    /// A client verified one shard's certified answer.
    Answer,
    /// An answer arrived after a newer head than it was linked to, from another connection.
    CrossedReply,
    /// A client received a consistency proof between two of its heads.
    Link,
    /// A client received state proofs under an earlier certificate.
    FollowUpAnswer,
    /// A node did not hold the certified state that a follow-up named.
    RefusedFollowUp,
    /// A lying coordinator altered its greeting.
    ForgedGreeting,
    /// A lying coordinator altered its hints, or the proofs of a follow-up.
    ForgedResponse,
    /// A gateway sent a cell a request.
    ForwardedRequest,
    /// A gateway sent a client a part that decides an item.
    DecidingPart,
    /// A gateway sent a call heads that another call's were about to pass.
    LowerHeads,
    /// An item joined a further round of its gateway.
    RepeatedItem,
    /// A part had an anchor.
    AnchoredPart,
    /// A lying gateway altered a part.
    ForgedPart,
    /// A client sent a request to another coordinator than its previous one.
    Failover,
    /// A spare connection began to watch a member.
    SpareWatch,
    /// A spare connection reported its member as down.
    MemberDownReport,
    /// A client received a notice that its request is in progress.
    PendingNotice,
    /// A request waited for the admission window.
    QueuedRequest,
    /// An answer needed a disk read.
    DiskAnswer,
    /// A client's socket did not accept a response at once.
    BlockedSocket,
    /// A session had a request certified again, because it had already sent a newer head.
    RepeatedCertification,
    /// A read that a call returned was compared with the reference.
    ProvenRead,
    /// A client received a write's receipt.
    AcknowledgedWrite,
    /// A check ended with a decision.
    Decision,
    /// A check found a role on an ancestor.
    InheritedRole,
    /// A check found a trashed or deleted ancestor.
    InheritedStatus,
    /// A check found a role with an expiry.
    ExpiringRole,
    /// A check denied because of a cycle.
    CycleDenial,
    /// A check denied because of an expiry.
    ExpiryDenial,
    /// A check denied because of a suspension.
    SuspensionDenial,
    /// A membership query was answered.
    MembershipAnswer,
    /// A listing reached its last page.
    CompleteListing,
    /// Such a listing had to have an item.
    RequiredItem,
    /// It had an item whose access changed meanwhile.
    ChangedItem,
    /// A client refused a move.
    RefusedMove,
    /// A client sent a write with an actor.
    WriteWithActor,
    /// A copy of a write that was already in the log got the first outcome.
    DuplicateWrite,
    /// A write was rejected because it would have widened access late.
    StaleBaseWrite,
    /// A write was outside its window.
    ExpiredWrite,
    /// A write that names a link by its listed hash took effect.
    RoleChange,
    /// Such a write was refused, because the link had no grant.
    RefusedRoleChange,
    /// A call in progress was canceled.
    CanceledCall,
    /// A grant was canceled while its reissue was delayed.
    CanceledReissue,
    /// A widening write took effect while its send time counted.
    WideningWithSendTime,
    /// One followed a narrowing of a contended object that began after its call was canceled.
    ContendedCanceledWrite,
    /// A call revoked all grants of a document.
    RevokeAll,
    /// A client rejected a replayed response.
    RejectedReplay,
    /// A node refused the frame of a peer with another view of the membership.
    RefusedFrame,
    /// A node refused shards of a request.
    Refusal,
}

/// The counters of one or more runs.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Statistics(BTreeMap<Counter, u64>);

impl Statistics {
    /// Returns the value of `counter`.
    pub fn get_count(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }

    /// Adds the counters of `other`.
    pub fn merge_counts(&mut self, other: &Self) {
        other.0.iter().for_each(|(counter, count)| self.add_count(*counter, *count));
    }

    pub(crate) fn add_count(&mut self, counter: Counter, count: u64) {
        *self.0.entry(counter).or_default() += count;
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|(counter, count)| writeln!(formatter, "{count:>14} {counter:?}"))
    }
}
