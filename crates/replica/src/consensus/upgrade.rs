//! The format version of a node.
//!
//! A node writes its active version into every frame and WAL record, and starts every entry that it
//! appends with [`Command::Upgrade`](freshledger_protocol::Command::Upgrade). It adopts a frame's
//! version before it handles the messages. So whoever holds an entry of a version has activated it, and
//! a program without that version can obtain the entry neither from a frame nor from a WAL.
//!
//! A cell's version rises when a member receives an admin's [`WriteBody::ActivateFormat`]. Learners, and
//! the destination of a move, adopt the version of the nodes that send them entries.

use std::collections::BTreeMap;

use freshledger_protocol::{Command, FormatVersion, NodeId, WriteBody, decode};

use super::Consensus;
use super::frame::VersionStamp;

/// For each peer, the newest version that its last frame supported.
pub(super) type PeerSupport = BTreeMap<NodeId, FormatVersion>;

impl Consensus {
    /// Returns the version that the node has activated. Every entry that it appends has it.
    pub fn format_version(&self) -> FormatVersion {
        self.context.format_version
    }

    /// Handles the `stamp` of a frame from the peer `from`, and returns whether to handle that frame.
    ///
    /// A node of release 0.3.0 with an empty disk sends no stamp until it has received one.
    pub(super) fn admit_version(&mut self, from: NodeId, stamp: Option<VersionStamp>) -> bool {
        let supported = stamp.map_or(FormatVersion::V1, |stamp| stamp.supported);
        let previous = self.peer_support.insert(from, supported);
        let Some(stamp) = stamp.filter(|_| supported >= FormatVersion::V4) else {
            if previous.is_none_or(|previous| previous >= FormatVersion::V4) {
                tracing::warn!(peer = %from, "ignoring a peer's frames from before release 0.3.0");
            }
            return false;
        };
        self.activate_version(stamp.active);
        true
    }

    /// Activates the version that `command` asks for, if that is the next one and no other member runs
    /// a program without the newest one. Otherwise the command adds no leaf. Below version 4, a member that
    /// has announced nothing counts as such a program. Safety does not depend on the members'
    /// announcements: one that returns to an older program only loses messages.
    pub(super) fn activate_requested_version(&mut self, command: &[u8]) {
        let is_supported = |member| match self.peer_support.get(&member) {
            // A member of release 0.3.0 announces version 4, and is already excluded by it.
            Some(&FormatVersion::V4) | None => self.format_version() >= FormatVersion::V4,
            Some(supported) => *supported >= FormatVersion::NEWEST,
        };
        if self.format_version() < FormatVersion::NEWEST
            && self.list_other_members().all(is_supported)
            && let Ok(Command::Write(_, write)) = decode(command)
            && let WriteBody::ActivateFormat { version, .. } = write.body
            && version.0 == self.format_version().0 + 1
        {
            self.activate_version(version);
        }
    }

    pub(crate) fn activate_version(&mut self, version: FormatVersion) {
        if version > self.format_version() {
            tracing::info!(format_version = version.0, "activated a newer format version");
            self.context.format_version = version;
            self.is_node_state_dirty = true;
        }
    }
}
