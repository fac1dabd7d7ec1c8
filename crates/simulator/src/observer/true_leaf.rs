//! One leaf of the true history.

use freshledger_protocol::{FormatVersion, Outcome, Write};
use freshledger_replica::RaftIndex;

use super::Timestamp;
use super::reference::Effect;

pub(super) struct LoggedWrite {
    pub(super) write: Write,
    pub(super) outcome: Outcome,
    /// `None` for a rejected write.
    pub(super) effect: Option<Effect>,
}

pub(super) struct TrueLeaf {
    /// `None` for the leaves of a membership change.
    pub(super) logged: Option<LoggedWrite>,
    pub(super) format_version: FormatVersion,
    pub(super) timestamp_ms: u64,
    pub(super) raft_index: RaftIndex,
    /// When a client first accepted a head that includes the leaf.
    pub(super) accepted_at: Timestamp,
    /// When the writer first learned the outcome.
    pub(super) acknowledged_at: Timestamp,
}
