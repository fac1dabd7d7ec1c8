//! Moves of shards to a new cell. The two cells never share a Raft group.
//!
//! The destination's members copy the source's committed entries into their own logs, as learners
//! do. The source ends its part of the log with a **seal**: an epoch entry that names the
//! destination's first epoch. It neither applies nor passes on any later entry. A destination
//! replica campaigns only once it has applied the seal, so each of its leaders has all of the
//! source's entries, and a higher term. It signs only after the activation, which holds the
//! statements of three source members.

mod destination;
mod source;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Epoch, Manifest, NodeId, ShardId, ShardMask, Signature};

use self::destination::IncomingMove;
use super::clock::ClockReading;
use super::learners::LearnerMessage;
use super::{Consensus, FrameError};

/// A node's part in the move that is in progress, if there is one.
#[derive(Default)]
pub(super) struct Moves {
    cell_index: usize,
    /// The shards that the cell has handed over. A peer with an older manifest may still name them.
    pub(super) former_shards: ShardMask,
    /// The members of the destination, or of all sources.
    partners: Vec<NodeId>,
    /// On a source, the moving shards and the destination's first epoch.
    outgoing: Option<(ShardMask, Epoch)>,
    /// On the destination, one for each source.
    incoming: Vec<IncomingMove>,
    /// Verified signatures of each shard's statement for the destination's first epoch.
    statements: BTreeMap<ShardId, BTreeMap<NodeId, Signature>>,
}

/// A source member's state at the instant at which it answers a [`LearnerMessage::MovePing`].
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SourceReport {
    requested_at: ClockReading,
    unix_ms: u64,
    /// The last index that it can send of each moving shard.
    commit_indexes: BTreeMap<ShardId, u64>,
}

impl Moves {
    pub(super) fn new(manifest: &Manifest, cell_index: usize, node: NodeId) -> Self {
        let pending = manifest.list_pending_moves().into_iter();
        let incoming = pending.filter(|it| it.destination == cell_index);
        let incoming = incoming.map(|it| IncomingMove::new(manifest, it, node)).collect();
        let mut moves = Self { cell_index, incoming, ..Self::default() };
        moves.adopt_manifest(manifest);
        moves
    }

    pub(super) fn adopt_manifest(&mut self, manifest: &Manifest) {
        let (cell_index, pending) = (self.cell_index, manifest.list_pending_moves());
        let handovers = manifest.moves.iter().filter(|it| it.source == cell_index);
        self.former_shards = handovers.flat_map(|it| it.shards.iter()).collect();
        self.partners = manifest.list_move_partners(cell_index).map(|member| member.id).collect();
        self.outgoing = (pending.iter().find(|it| it.source == cell_index))
            .and_then(|it| Some((it.shards, manifest.find_cell(it.destination)?.first_epoch())));
        if !self.is_destination_in(manifest) {
            self.incoming.clear();
            self.statements.clear();
        }
    }

    fn is_destination_in(&self, manifest: &Manifest) -> bool {
        manifest.list_pending_moves().iter().any(|it| it.destination == self.cell_index)
    }

    pub(super) fn is_partner(&self, node: NodeId) -> bool {
        self.partners.contains(&node)
    }

    /// Returns the epoch that this source's seals begin.
    pub(super) fn find_seal_epoch(&self) -> Option<Epoch> {
        self.outgoing.map(|(_, epoch)| epoch)
    }

    /// Lists the statements for the activation of `shard`, in ascending order of node.
    pub(super) fn list_statements(&self, shard: ShardId) -> Vec<(NodeId, Signature)> {
        self.statements.get(&shard).cloned().into_iter().flatten().collect()
    }
}

impl Consensus {
    /// Handles a message from a member of the other cell.
    pub(super) fn handle_move_message(
        &mut self,
        from: NodeId,
        message: LearnerMessage,
    ) -> Result<(), FrameError> {
        match message {
            LearnerMessage::Manifest(manifest) => self.adopt_newer_manifest(&manifest)?,
            LearnerMessage::ManifestVersion(version) => {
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

    /// The shards pause until both cells hold the manifest of the handover, so it waits for no ping.
    pub(super) fn send_manifest_to_partners(&mut self) {
        for &partner in &self.context.moves.partners {
            self.context.learners.send_manifest(partner, &self.context.manifest);
        }
    }
}
