//! The properties that a run can violate.

/// A promise to clients, or an invariant that the promises rest on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Property {
    /// P1: an acknowledged write stays in the log.
    Durability,
    /// P2: a certified read reflects every write acknowledged before its nonce was sent.
    Freshness,
    /// P3: every head that a client accepts extends the ones before it.
    Consistency,
    /// P4: no certified read shows the state before an acknowledged revocation or deletion.
    Revocation,
    /// P5: nothing is answered without a reachable majority, or accepted without a proof.
    Majority,
    /// R1: each signer has applied the certified head, which is not below a commit position that
    /// it had, while active, after the nonce was created.
    CommitPosition,
    /// R2: no node serves a head that lacks a write which a majority had applied before the nonce.
    MajorityApplied,
    /// R3: a signer enforces its own commit position against a lying or rolled-back coordinator.
    SignerIndependence,
    /// R4: an allow rests on records that all held at one instant of the call.
    AtomicAllow,
    /// An inherited status, an invalid chain and the status of an account each held at one instant.
    AtomicStatus,
    /// No role rests on an entry that had expired by the client's clock, or by one signer's.
    Expiry,
    /// The answer to a membership query held at one instant, with its expiry and its account's status.
    Membership,
    /// R8: no move revives a document whose chain has reached a deleted one.
    FinalDeletion,
    /// A membership has its reverse record for as long as it exists.
    Superset,
    /// No write with a required role is ordered over 650 ms after its actor lost that role, or takes effect
    /// after a block or a revocation of all grants has taken it and returned.
    RequiredRole,
    /// Each item of a listing held during it. An access held at one instant, with its highest role.
    ValidItem,
    /// No item of a listing repeats.
    UniqueItem,
    /// A listing has every item whose access path was unchanged from its first page to its last.
    CompleteListing,
    /// A write holds the actor that its caller stated.
    Actor,
    /// Results agree with one sequential history that respects real time.
    Linearizability,
    /// A write is applied at most once, inside its window, and never widens access when late.
    LateWrite,
    /// R7: no widening write follows a narrowing of its object that began after its deadline.
    WriteDeadline,
    /// A grant that names a link by its listed hash changes a role, and never creates a grant.
    RoleChange,
    /// No widening write follows a narrowing that began after its call returned, or later than
    /// [`CANCELLATION_DELAY_MAX`](crate::CANCELLATION_DELAY_MAX) after its call was canceled.
    AbandonedWrite,
    /// No widening write without an expiry follows a narrowing that began after its call was
    /// canceled, unless its object was narrowed during the call or shortly before.
    QuietObject,
    /// A revocation of all grants leaves no grant of a call that had ended before it began.
    RevokeAll,
    /// A term has one leader, and all replicas apply the same entries with the same results.
    Agreement,
    /// Each epoch has one decision, none during a hold, and no other link.
    OneSuccessor,
    /// Evidence fences a shard only if it has lost a certified head, and then for good.
    Fencing,
    /// No node applies an entry above its format version, and no shard has a leaf of version 5 before
    /// every shard has certified one of version 4.
    Activation,
    /// An unaltered response verifies.
    ValidResponse,
    /// A node refuses a peer's frame only if the two differ in their chain of members, or in their cell.
    ValidFrame,
    /// Requests end in bounded time, and a healed majority serves.
    Progress,
    /// No assertion of the production code fails.
    NoPanic,
}

/// Evidence that a [`Property`] does not hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{property:?} is violated: {detail}")]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// What was observed.
    pub detail: String,
}

/// Builds a [`Violation`] of the named property from format arguments.
macro_rules! build_violation {
    ($property:ident, $($detail:tt)+) => {
        $crate::Violation { property: $crate::Property::$property, detail: format!($($detail)+) }
    };
}

/// Returns a [`Violation`] from the calling function unless the condition holds.
macro_rules! check_property {
    ($property:ident, $condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::violation::build_violation!($property, $($detail)+).into());
        }
    };
}

pub(crate) use {build_violation, check_property};
