//! Tells a retired member when no quorum can need it again, so that it may delete its keys.
//!
//! It votes until each shard has activated an epoch without it, so it waits until three members sign for
//! all shards. It does not wait for its successor, which may be dead and need this host as a spare.

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Epoch, NodeId};

use super::HostAction;
use super::message::LearnerMessage;
use crate::consensus::Consensus;

impl Consensus {
    /// The operator retires the members that a manifest without links replaces.
    pub(in crate::consensus) fn request_retirement(&mut self) {
        let context = &mut self.context;
        if context.is_retired && context.manifest.get_unverified().is_chained {
            for member in &context.cell.members {
                let request = LearnerMessage::RetirementRequest(context.cell.epoch);
                context.learners.outbox.send(member.id, request);
            }
        }
    }

    pub(super) fn answer_retirement_request(&mut self, from: NodeId, epoch: Epoch) {
        let cell = &self.context.cell;
        if cell.find_member(from).is_some() || cell.find_member_of_any_epoch(from).is_none() {
            return;
        }
        let is_signing = cell.shards.iter().all(|shard| self.is_active(shard))
            && self.get_fenced_shards().is_empty();
        let context = &mut self.context;
        if epoch < context.cell.epoch {
            context.learners.send_manifest(from, &context.manifest);
        }
        if is_signing {
            context.learners.outbox.send(from, LearnerMessage::RetirementConfirmation);
        }
    }

    pub(super) fn handle_retirement_confirmation(&mut self, from: NodeId) {
        if self.context.is_retired && self.context.cell.find_member(from).is_some() {
            self.context.learners.retirement_witnesses.insert(from);
        }
    }

    pub(crate) fn poll_host_action(&self) -> Option<HostAction> {
        let (cell, witnesses) = (&self.context.cell, &self.context.learners.retirement_witnesses);
        // A rolled-back host has deleted this key before, and the cell may need its later identity.
        let node = self.context.node;
        let has_later_identity = cell
            .list_members_since(cell.first_epoch())
            .any(|it| it.id > node && it.id.to_host() == node.to_host());
        (has_later_identity || witnesses.len() >= QUORUM).then_some(HostAction::DeleteIdentity)
    }
}
