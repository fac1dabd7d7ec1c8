//! The rolling upgrade: a node activates the newest format version that all of its peers support.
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

/// For each peer, the newest version that its last stamp supported, and the tick of that stamp.
pub(super) type PeerSupport = BTreeMap<NodeId, (FormatVersion, u64)>;

impl Consensus {
    /// Returns the version that the node has activated. Every entry that it appends has it.
    pub fn format_version(&self) -> FormatVersion {
        self.context.format_version
    }

    /// Handles the `stamp` of a frame from the peer `from`.
    pub(super) fn handle_version_stamp(&mut self, from: NodeId, stamp: VersionStamp) {
        self.activate_version(stamp.active);
        let tick = self.context.tick;
        self.peer_support.insert(from, (stamp.supported, tick));
        if self.format_version() == FormatVersion::NEWEST {
            return;
        }
        // Support expires, because an operator may try the new program on one node and revert it.
        let supported_versions = self.peers.iter().map(|peer| match self.peer_support.get(peer) {
            Some(&(version, stamp_tick)) if tick < stamp_tick + ELECTION_TICKS => version,
            _ => FormatVersion::V1,
        });
        self.activate_version(supported_versions.fold(FormatVersion::NEWEST, Ord::min));
    }

    /// Lists the peers whose last stamp was from a program that ignores resets.
    pub(super) fn list_outdated_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().copied().filter(|peer| {
            self.peer_support.get(peer).is_some_and(|(it, _)| *it < FormatVersion::WITH_RESETS)
        })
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
            // A leader appends nothing until it has read its peers' clocks.
            self.request_reports();
        }
    }
}
