//! The frames of a connection, and the messages in them on which no verification depends.
//!
//! The order of fields and of enum variants is part of `docs/reference/wire-protocol.md`.

#![forbid(unsafe_code)]

pub mod filter_changes;
mod frames;
mod greeting;
mod learners;
mod move_plan;
mod recovery_reset;
mod required_role;
mod roster;
pub mod schedule;
mod slow_members;
mod status;

pub use frames::{
    DEPENDENT_READS_MAX, Declaration, FOLLOWED_DOCUMENTS_MIN, FULL_CELL_REASON, FollowUpRequest,
    Forwarded, ForwardedRequest, Hello, ProofParts, Request, RequestFrame, Response, ResponseFrame,
    WIRE_VERSION, WIRE_VERSION_MIN, encode_certified_frame,
};
pub use greeting::Greeting;
pub use learners::{
    CELL_LEARNER_COUNT_MAX, Endpoint, LearnerList, NodeLocation, NodeRole, SignedLearnerList,
};
pub use move_plan::MovePlan;
pub use recovery_reset::{AppliedResets, DiscardedHistory, RecoveryReset};
pub use required_role::RequiredRole;
pub use roster::{Decision, MembershipChange, Roster};
pub use slow_members::{AvoidedShares, SlowCause, SlowMember};
pub use status::{
    ClockStatus, HealingBlocker, HealingStatus, HostState, HostStatus, NodeStatus, RELEASE,
    ReplicaState, ReplicaStatus, StatusDetails, describe_release,
};
