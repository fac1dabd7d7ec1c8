//! Switches that each remove one safety rule, to prove that the tests detect its absence.
//!
//! Outside this crate's unit tests and the `broken-variants` feature, every check is the constant
//! `false`.

#[cfg(all(feature = "broken-variants", not(debug_assertions)))]
compile_error!("the broken-variants feature removes safety rules and requires debug assertions");

macro_rules! define_variants {
    ($($(#[$doc:meta])* $variant:ident,)*) => {
        /// A version of the protocol that lacks one rule.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum BrokenVariant {
            $($(#[$doc])* $variant,)*
        }

        impl BrokenVariant {
            /// Every variant.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the variant's identifier.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => stringify!($variant),)*
                }
            }
        }
    };
}

define_variants! {
    /// A write with a required role applies however old its check is.
    RoleNeverExpires,
    /// Such a write applies although the grant that gave the role has been written since its check.
    IgnoredGrantee,
    /// A leader appends such a write without a reading of the members' clocks after its arrival.
    UnconfirmedRoleTime,
    /// A write is acknowledged when Raft commits it, without a certificate.
    AcknowledgeAtRaftCommit,
    /// A replica signs a head below its floor.
    NoFloorCheck,
    /// A replica that is not active records a floor.
    FloorWhileInactive,
    /// A floor is the highest head that the replica has signed, instead of its commit position.
    SignedFloors,
    /// A replica takes the proposed head as its floor if the proposal names a closed quorum.
    ClosedRounds,
    /// Floors and collected signatures are kept when a newer incarnation becomes known.
    KeepRoundsAcrossIncarnations,
    /// A replica is active as soon as it has completed log recovery.
    NoReadIndexCatchUp,
    /// A leader confirms a peer's ReadIndex under that peer's context.
    ReplayableReadContexts,
    /// A replica completes log recovery without reaching its recovery target.
    NoRecoveryTarget,
    /// Peers that have not completed log recovery count in case b.
    CountRecoveringPeers,
    /// Two recovered peers suffice in case b.
    TwoRecoveredPeers,
    /// The incarnation vector of a frame neither drops it nor cancels acknowledgements.
    NoIncarnationVector,
    /// A recovering replica may vote in the term that it adopted.
    VoteInAdoptedTerm,
    /// A frame that names an older incarnation of the receiver is accepted.
    AcceptFrameForOlderIncarnation,
    /// A recovery target is kept even if no leader appears.
    StoreRecoveryTarget,
    /// A recovering replica reports its target instead of its log.
    PassOnRecoveryTarget,
    /// A replica answers heartbeats before it has adopted a term.
    AnswerHeartbeatsBeforeTerm,
    /// Recovery answers are kept when a newer incarnation becomes known.
    KeepAnswersAcrossIncarnations,
    /// A widening write may follow a narrowing of another key of its object at any time.
    WritesNeverExpire,
    /// A write's send time is compared with timestamps as if clocks had no error.
    ExactSendTimes,
    /// A write with a send time may follow a narrowing of an object that had none before.
    AllObjectsContended,
    /// A leader lets send times count although a recent leaf may be stamped too early.
    UncheckedSendTimes,
    /// A leader takes its own clock as the cell's time.
    UncomparedClocks,
    /// A leader lets its own clocks decide that its samples of the members' clocks are recent.
    UnconfirmedTimestamps,
    /// A node that sees a higher incarnation of itself does not repeat log recovery.
    IgnoreHigherOwnIncarnation,
    /// A disk that is provably old does not count as damaged.
    IgnoreRollbackEvidence,
    /// A node states its own commit positions as quorum sizes.
    OwnSizesAsQuorumSizes,
    /// A move is never rejected as late.
    MoveNeverWidens,
    /// A move does not count as a narrowing.
    MoveNeverNarrows,
    /// A change of an entry's expiry neither widens nor narrows.
    UncomparedExpiries,
    /// A resumption is never rejected as late.
    ResumptionNeverWidens,
    /// A deleted account can be suspended and resumed.
    ResumableDeletion,
    /// A learner states its own commit positions as quorum sizes.
    LearnerSizesAsQuorumSizes,
    /// A learner counts itself toward the quorum of its lease, as a voter does.
    LearnerLeaseFromTwoVoters,
    /// A learner's lease counts a voter's process that a newer incarnation has superseded.
    LearnerIgnoresIncarnations,
    /// A node believes a client's head without its proof and signatures.
    UnverifiedEvidence,
    /// A node believes a client's head that only retired members have signed.
    EvidenceFromRetiredKeys,
    /// A node compares a client's head at its own commit index.
    FenceWithoutReadIndex,
    /// A node compares a client's head before it has applied up to the ReadIndex.
    FenceBeforeApply,
    /// A client's head shares a ReadIndex that began before it arrived.
    EvidenceJoinsEarlierRead,
    /// A node forgets its fences when it restarts.
    VolatileFence,
    /// A node ignores the fences of its peers.
    UnsharedFence,
    /// A node adopts the fence of a single peer.
    FenceFromOneWitness,
    /// A source cell applies and passes on the entries after a seal.
    ApplyAfterSeal,
    /// A replica of a new cell campaigns before it has applied the seal.
    CampaignBeforeSeal,
    /// A replica signs as soon as it has applied the epoch leaf.
    ServeBeforeActivation,
    /// A source member states that it has applied a seal before it has completed log recovery.
    StatementBeforeRecovery,
    /// A source member gives its statement for a shard that it has fenced.
    StatementDespiteFence,
    /// A new cell checks expiries without the clocks of its sources.
    UncomparedSourceClocks,
    /// A new cell accepts the next phase of a move in any state.
    UncheckedMovePhase,
    /// A member signs a decision that is in its log, and not yet applied.
    SignUnappliedTransition,
    /// The ordering shard accepts a second decision for one epoch.
    SecondDecision,
    /// The ordering shard accepts a decision during a hold.
    DecideDuringHold,
    /// A new generation begins at the disk that knows of the most committed leaves.
    RecoveryFromCommitIndex,
    /// Every disk with a shard applies the generation's first entry.
    GenerationAtOtherHead,
    /// A new generation does not repeat the known revocations of credentials.
    LostCredentialRevocation,
    /// A new generation leaves the indexes complete.
    IndexStaysComplete,
}

#[cfg(any(test, feature = "broken-variants"))]
thread_local! {
    static ENABLED: std::cell::Cell<Option<BrokenVariant>> = const { std::cell::Cell::new(None) };
}

impl BrokenVariant {
    /// Selects the variant that nodes on the calling thread run; `None` is the real protocol.
    #[cfg(any(test, feature = "broken-variants"))]
    pub fn set_enabled(variant: Option<Self>) {
        ENABLED.set(variant);
    }

    /// Returns whether nodes on the calling thread run this variant.
    #[inline]
    pub fn is_enabled(self) -> bool {
        #[cfg(any(test, feature = "broken-variants"))]
        return ENABLED.get() == Some(self);
        #[cfg(not(any(test, feature = "broken-variants")))]
        false
    }
}
