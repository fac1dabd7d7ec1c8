//! How a new cell activates a shard again, once the move is complete and three lost disks held the
//! only copies of the activation.
//!
//! The sources have deleted the shard, so a member without the seal may campaign, and append another.
//! It does so only after an operator has accepted the loss, so that old disks alone never start again.
//! A surviving activation still wins, because its holder votes for no earlier log.
//!
//! The manifest of a complete move proves that three source members had given their statements. So a
//! source member repeats its statement on request, although it no longer has a replica.

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    Cell, Manifest, Member, NodeId, ShardId, ShardMask, ShardMove, Signature,
};

use crate::consensus::Consensus;
use crate::consensus::configuration::Configuration;
use crate::consensus::learners::LearnerMessage;

/// A complete move of which the node's cell was the source or the destination.
pub(super) struct CompleteMove {
    pub(super) shard_move: ShardMove,
    /// The members of the source in its epoch of the seal.
    signers: Vec<Member>,
    destination: Cell,
}

pub(super) fn list_complete_moves(manifest: &Manifest, cell_index: usize) -> Vec<CompleteMove> {
    let pending = manifest.list_pending_moves();
    let own_moves =
        manifest.moves.iter().filter(|it| [it.source, it.destination].contains(&cell_index));
    let build_move = |&shard_move: &ShardMove| {
        let source = manifest.find_cell(shard_move.source)?;
        let signers = source.list_epoch_members(shard_move.source_epoch)?;
        Some(CompleteMove {
            shard_move,
            signers: signers.into_iter().cloned().collect(),
            destination: manifest.find_cell(shard_move.destination)?.clone(),
        })
    };
    own_moves.filter(|it| !pending.contains(it)).filter_map(build_move).collect()
}

impl Consensus {
    /// Asks for the statements of each shard that this node leads between a seal and its activation.
    /// Runs once in each heartbeat interval.
    pub(super) fn request_lost_statements(&mut self) {
        if self.context.moves.complete.is_empty() {
            return;
        }
        // A survivor whose runtime mark proves its disk current requires no reset of its own.
        let accepts_loss = self.list_accepted_losses().len() >= QUORUM;
        let is_lossy = |shard: &ShardId| {
            self.awaits_reset(*shard) || accepts_loss && self.vouching.shards.contains(*shard)
        };
        self.context.moves.lossy_shards =
            self.context.cell.shards.iter().filter(is_lossy).collect();
        let context = &mut self.context;
        let sealed = Configuration { epoch: context.cell.first_epoch(), is_activated: false };
        let led = self.replicas.iter().filter(|it| it.is_leader() && it.configuration() == sealed);
        for shard in led.map(|replica| replica.shard()) {
            let Some(arrival) = context.moves.find_lost_arrival(shard) else { continue };
            let requested_at = context.clock_requests.create_request(context.now);
            for signer in &arrival.signers {
                let ping =
                    LearnerMessage::MovePing { requested_at, unactivated_shards: shard.into() };
                context.learners.outbox.send(signer.id, ping);
            }
        }
    }

    /// Sends the statement of each of `shards` that this cell has deleted after a move to the cell of `to`.
    pub(in crate::consensus) fn repeat_statements(&mut self, to: NodeId, shards: ShardMask) {
        let context = &mut self.context;
        let departures = context.moves.complete.iter().filter(|it| {
            it.shard_move.source == context.moves.cell_index
                && it.destination.find_member(to).is_some()
        });
        for departure in departures {
            for shard in (departure.shard_move.shards & shards).iter() {
                let statement =
                    context.build_epoch_statement(shard, departure.destination.first_epoch());
                let signature = context.signing_key.sign(&statement);
                context.learners.outbox.send(to, LearnerMessage::SealStatement(shard, signature));
            }
        }
    }

    /// Takes an answer of [`Self::repeat_statements`].
    pub(in crate::consensus) fn handle_repeated_statement(
        &mut self,
        from: NodeId,
        shard: ShardId,
        signature: Signature,
    ) {
        let arrival = self.context.moves.find_lost_arrival(shard);
        let signer = arrival.and_then(|it| it.signers.iter().find(|signer| signer.id == from));
        if let Some(signer) = signer.filter(|_| self.context.cell.shards.contains(shard)) {
            self.record_seal_statement((from, signer.public_key), shard, signature);
        }
    }
}
