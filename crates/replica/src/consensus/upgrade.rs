//! The rolling upgrade: a node activates a format version once all of its peers support it.
//!
//! A frame may end with a [`VersionStamp`]. A program of version 1 rejects such a frame as a whole,
//! and a later one does so if the stamp's active version is too new for it. A node at version 1
//! stamps only frames without messages, which announce its support. After that, it stamps every
//! frame, writes the version into every WAL record, and starts every entry that it appends with
//! [`Command::Upgrade`](freshledger_protocol::Command::Upgrade).
//!
//! A node adopts a frame's active version before it handles the messages. So whoever holds an entry
//! of a version has activated it, and an older program can obtain that entry neither from a frame
//! nor from a WAL. Safety therefore does not depend on the announcements: a node that is downgraded
//! after its announcement only loses messages.

use std::collections::BTreeMap;

use freshledger_protocol::{FormatVersion, NodeId};

use super::Consensus;
use super::frame::VersionStamp;
use super::tuning::ELECTION_TICKS;

/// For each peer, the tick of its last frame that supported [`FormatVersion::NEWEST`].
pub(super) type SupportTicks = BTreeMap<NodeId, u64>;

impl Consensus {
    /// Returns the version that the node has activated. Every leaf that it proposes has it.
    pub fn format_version(&self) -> FormatVersion {
        self.context.format_version
    }

    /// Handles the `stamp` of a frame from the peer `from`.
    pub(super) fn handle_version_stamp(&mut self, from: NodeId, stamp: VersionStamp) {
        self.activate_version(stamp.active);
        if self.format_version() == FormatVersion::NEWEST || stamp.supported < FormatVersion::NEWEST
        {
            return;
        }
        let tick = self.context.tick;
        self.support_ticks.insert(from, tick);
        // Support expires, because an operator may try the new program on one node and revert it.
        let has_support =
            |peer| self.support_ticks.get(peer).is_some_and(|last| tick < last + ELECTION_TICKS);
        if self.peers.iter().all(has_support) {
            self.activate_version(FormatVersion::NEWEST);
        }
    }

    /// Announces the node's support to its peers, unless all of its frames do so.
    pub(super) fn announce_support(&mut self) {
        if self.format_version() == FormatVersion::V1 {
            self.peers.iter().for_each(|&peer| self.context.outbox.send_version_stamp(peer));
        }
    }

    fn activate_version(&mut self, version: FormatVersion) {
        if version > self.format_version() {
            tracing::info!(format_version = version.0, "activated a newer format version");
            self.context.format_version = version;
            self.is_node_state_dirty = true;
        }
    }
}
