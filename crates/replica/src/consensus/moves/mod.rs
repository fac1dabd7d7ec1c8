//! Moves of shards to a new cell. The two cells never share a Raft group.
//!
//! The destination's members copy the source's committed entries into their own logs, as learners
//! do. The source ends its part of the log with a **seal**: an epoch entry that names the
//! destination's first epoch. It neither applies nor passes on any later entry. A destination
//! replica campaigns only once it has applied the seal, so each of its leaders has all of the
//! source's entries, and a higher term. It signs only after the activation, which holds the
//! statements of three source members with the same log root.

mod copying_phase;
mod destination;
mod source;
mod state;

use freshledger_protocol::NodeId;

pub(super) use self::copying_phase::is_founder_of_new_cell;
pub(super) use self::state::Moves;
use super::learners::LearnerMessage;
use super::{Consensus, FrameError};

impl Consensus {
    /// Handles a message from a member of the other cell. `sender_version` holds the manifest version
    /// that an earlier message of the same frame named.
    pub(super) fn handle_move_message(
        &mut self,
        from: NodeId,
        message: LearnerMessage,
        sender_version: &mut Option<u64>,
    ) -> Result<(), FrameError> {
        if let LearnerMessage::SourceReport(report) = &message
            && *sender_version == Some(self.manifest_stamp.version)
        {
            self.record_copying_witness(from, report);
        }
        match message {
            LearnerMessage::Manifest(manifest) => self.adopt_newer_manifest(&manifest)?,
            LearnerMessage::ManifestVersion(version) => {
                *sender_version = Some(version);
                if version < self.manifest_stamp.version {
                    self.context.learners.send_manifest(from, &self.context.manifest);
                }
            }
            message => match self.context.moves.outgoing {
                Some((shards, _)) => self.handle_destination_message(from, shards, message)?,
                None => self.handle_source_message(from, message)?,
            },
        }
        Ok(())
    }

    /// A source that loses three disks may be left with no member that knows of the move. It then
    /// waits for a recovery, and learns the manifest meanwhile.
    pub(super) fn offer_manifest_to_sources(&mut self) {
        let moves = &self.context.moves;
        for &member in moves.source_members.iter().filter(|it| !moves.is_partner(**it)) {
            self.context.learners.send_manifest(member, &self.context.manifest);
        }
    }

    /// The shards pause until both cells hold the manifest of the handover, so it waits for no ping.
    pub(super) fn send_manifest_to_partners(&mut self) {
        for &partner in &self.context.moves.partners {
            self.context.learners.send_manifest(partner, &self.context.manifest);
        }
    }
}
