//! Switches that each remove one safety rule, to prove that the tests detect its absence.
//!
//! Without the `broken-variants` feature, every check is the constant `false`.

#[cfg(all(feature = "broken-variants", not(debug_assertions)))]
compile_error!("the broken-variants feature removes safety rules and requires debug assertions");

macro_rules! define_variants {
    ($($(#[$documentation:meta])* $variant:ident,)*) => {
        /// A version of the verifier that lacks one rule.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum BrokenVariant { $($(#[$documentation])* $variant,)* }

        impl BrokenVariant {
            /// Every variant.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the variant's identifier.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => stringify!($variant),)* }
            }
        }
    };
}

define_variants! {
    /// A check uses only its first read of the account, and allows without proof that the account
    /// was active while the grant held.
    UnvalidatedAccount,
    /// The signature in a greeting is not verified.
    UnverifiedSizes,
    /// A node may sign the statement in its own greeting.
    SelfSignedSizes,
    /// A statement counts above the sizes of the node that carries it.
    UnconfirmedSizes,
    /// A grant's interval starts at its `added_index`, even if the document was untrashed later.
    IgnoredUntrash,
    /// A write's conditions are checked only before its first attempt.
    UncheckedReissue,
    /// An attempt's lifetime grows with the previous attempt's latency, without a limit.
    UnboundedAttemptLifetime,
    /// The reissue of a write with a required role does not depend on its check.
    ReissueWithoutCheck,
    /// A block or a revocation of all grants returns while a checked write to a descendant may still apply.
    ReturnWithoutBarrier,
    /// A revocation of all grants only lists them and revokes each.
    UnfencedRevokeAll,
    /// It has no second pass for the unexpired attempts of canceled calls.
    SinglePassRevokeAll,
    /// A document's link in a chain starts before the leaf that set its parent.
    IgnoredMove,
    /// An allow does not prove that the ancestors above its grant were active at its instant.
    UnvalidatedUpperChain,
    /// An allow does not prove that the document was below its inherited grant at its instant.
    UnvalidatedLowerChain,
    /// A document inherits a trash or deletion without proof that the chain held at one instant.
    UnvalidatedStatus,
    /// Only the client's clock decides an expiry.
    IgnoredSignersTime,
    /// Only the signers' clocks decide an expiry.
    IgnoredClientTime,
    /// The grants in a cycle or in too long a chain count.
    IgnoredCycle,
    /// A document inherits no trash or deletion.
    UninheritedStatus,
    /// An expiring entry counts without a timed certificate.
    UntimedExpiry,
    /// An allow does not prove that the signers read their clocks after its other records began.
    UnvalidatedTime,
    /// A check counts an expired membership.
    IgnoredMembershipExpiry,
    /// A check takes a suspended account for active.
    IgnoredSuspension,
    /// An active account's interval starts before the leaf that resumed it.
    IgnoredResumption,
    /// A write is sent without its caller's actor.
    OmittedActor,
    /// A gateway's heads verify for any nonce.
    UnboundRoundNonce,
    /// An anchor outside its round's tree counts.
    UncommittedAnchor,
    /// No read of a gateway's round is early.
    TrustedDecidedList,
    /// A subgroup's interval starts before the leaf that added it.
    IgnoredEdgeStart,
    /// The absence of a block starts before the leaf that lifted it.
    IgnoredUnblockStart,
    /// A restricted document inherits grants.
    IgnoredRestriction,
    /// A reverse record counts as its membership.
    AllowFromReverse,
    /// A check trusts the reverse records of an incomplete index.
    DenyFromIncompleteIndex,
    /// A block counts as absent although its document was deleted before its read.
    AbsentBlockOfDeletedDocument,
    /// A listing takes a record that is newer than its first page for an old one.
    NewRecordAsCandidate,
    /// A listing ends each range after its first page.
    TruncatedRange,
    /// A listing forgets a folder that it has expanded.
    ForgottenExpansion,
    /// A listing expands a moved root that an earlier descent may have listed.
    RelistedMovedRoot,
    /// A listing ignores the documents that its cursor records as listed.
    ForgottenDocument,
    /// A listing trusts incomplete indexes.
    ListingBeforeBackfill,
}

#[cfg(feature = "broken-variants")]
thread_local! {
    static ENABLED: std::cell::Cell<Option<BrokenVariant>> = const { std::cell::Cell::new(None) };
}

impl BrokenVariant {
    /// Selects the variant that checks on the calling thread run; `None` is the real verifier.
    #[cfg(feature = "broken-variants")]
    pub fn set_enabled(variant: Option<Self>) {
        ENABLED.set(variant);
    }

    /// Returns whether checks on the calling thread run this variant.
    #[inline]
    pub fn is_enabled(self) -> bool {
        #[cfg(feature = "broken-variants")]
        return ENABLED.get() == Some(self);
        #[cfg(not(feature = "broken-variants"))]
        false
    }
}
