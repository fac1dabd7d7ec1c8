//! Turns a committed decision into a link, and admits an admin's changes to the roster.
//!
//! The ordering shard accepts one `Decide` for each epoch, and P1 keeps it. A member signs only a
//! decision that it has applied. So an epoch has at most one link, which is all that the steps in
//! [`membership`](super::membership) need from the root key. Nothing here is durable: after a crash,
//! the members sign the same decision again.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    ChainLink, Command, Epoch, FormatVersion, Identity, InputError, MemberKeys, MembershipCommand,
    MovePhase, NodeId, Signature, Signed, Transition, TransitionReason, encode,
};
use freshledger_wire::{MembershipChange, Roster};

use super::Consensus;
use super::error::MembershipError;
use super::frame::PeerMessage;
use crate::BrokenVariant;
use crate::state_machine::RosterRules;

/// Each member's newest signature of a transition to the node's next epoch. It may be invalid.
pub(super) type TransitionSignatures = BTreeMap<NodeId, Signature>;

impl Consensus {
    /// Returns the hosts, decisions and hold that the node has applied.
    pub fn get_roster(&self) -> &Arc<Roster> {
        &self.context.roster
    }

    /// Returns whether the applied state has `change`. Otherwise proposes it, which may be lost.
    pub fn handle_membership_change(&mut self, change: MembershipChange) -> Result<bool, Refusal> {
        let build_refusal = |error: InputError| Refusal::Invalid(error.to_string());
        if !self.context.manifest.get_unverified().is_chained {
            return Err(Refusal::Invalid("the cell needs `cluster upgrade`".to_owned()));
        }
        if self.has_change(&change) {
            return Ok(true);
        }
        let shard = self.context.cell.get_ordering_shard();
        let needs_epoch =
            matches!(change, MembershipChange::Hold(_) | MembershipChange::Replace { .. });
        if self.is_changing_epoch(shard) || needs_epoch && self.find_next_transition().is_some() {
            return Ok(false);
        }
        if !self.is_active(shard) || self.format_version() < FormatVersion::V5 {
            return Err(Refusal::NotActive);
        }
        let command = match change {
            MembershipChange::Enroll(signed) => MembershipCommand::Enroll(signed),
            MembershipChange::Remove(signed) => MembershipCommand::Remove(signed),
            MembershipChange::Hold(signed) => MembershipCommand::Hold(signed),
            MembershipChange::Release(signed) => MembershipCommand::Release(signed),
            // No member would sign it.
            MembershipChange::Replace { .. } if !self.get_fenced_shards().is_empty() => {
                return Err(Refusal::for_fenced_shard());
            }
            MembershipChange::Replace { retired, successor } => {
                let mut remaining = self.context.cell.clone();
                remaining.members.retain(|it| it.id != retired && self.is_reported_active(it.id));
                let active_count = self.count_active_members(&remaining);
                if active_count < QUORUM {
                    return Err(MembershipError::TooFewActiveMembers(active_count).into());
                }
                self.build_decision(retired, successor, TransitionReason::Operator)
            }
        };
        self.propose_roster_command(command).map(|()| false).map_err(build_refusal)
    }

    fn has_change(&self, change: &MembershipChange) -> bool {
        let (roster, cell) = (&self.context.roster, &self.context.cell);
        match change {
            MembershipChange::Enroll(signed) => {
                let enrollment = signed.get_unverified();
                roster.find_host(enrollment.host) == Some(enrollment)
            }
            MembershipChange::Remove(signed) => {
                roster.removals.contains_key(&signed.get_unverified().host)
            }
            MembershipChange::Hold(signed) => {
                roster.is_held
                    && roster.manifest.as_ref() == Some(&signed.get_unverified().manifest)
            }
            MembershipChange::Release(signed) => {
                let version = signed.get_unverified().version;
                version < roster.hold_version || version == roster.hold_version && !roster.is_held
            }
            MembershipChange::Replace { retired, successor } => {
                let ids = (*retired, successor.get_unverified().member.id);
                cell.replacements.iter().any(|it| (it.retired.id, it.successor) == ids)
            }
        }
    }

    pub(super) fn build_decision(
        &self,
        retired: NodeId,
        successor: Signed<Identity>,
        reason: TransitionReason,
    ) -> MembershipCommand {
        let context = &self.context;
        MembershipCommand::Decide(Transition {
            cluster_id: context.root_key.to_cluster_id(),
            cell: context.cell_index as u32,
            epoch: context.cell.epoch.next(),
            previous: MemberKeys::from_iter(&context.cell.members).compute_digest(),
            retired,
            successor,
            reason,
        })
    }

    /// Proposes `command` to the active ordering shard, unless the applied state would reject it. If the
    /// roster lacks the node's manifest, proposes that instead. The caller repeats the call either way.
    pub(super) fn propose_roster_command(
        &mut self,
        command: MembershipCommand,
    ) -> Result<(), InputError> {
        let (context, signed) = (&self.context, self.context.manifest.without_links());
        if let MembershipCommand::Decide(transition) = &command {
            // The state machine knows neither the phase nor the members from before a restore.
            context.manifest.get_unverified().check_move_complete()?;
            if context.cell.find_member_of_any_epoch(transition.get_successor().id).is_some() {
                return Err(InputError::new("successor", "its id has been a member"));
            }
        }
        let mut roster = Roster::clone(&context.roster);
        let needs_members = roster.record_manifest(signed.get_unverified());
        let rules = RosterRules {
            root_key: &context.root_key,
            cell_index: context.cell_index as u32,
            epoch: context.cell.epoch,
            is_activated: true,
            members: &context.cell.members.iter().collect(),
        };
        rules.apply_command(&roster, &command, 0)?;
        let shard = context.cell.get_ordering_shard();
        let command = if needs_members { MembershipCommand::Members(signed) } else { command };
        self.propose(shard, encode(&Command::from(command)));
        Ok(())
    }

    /// Returns the decision for the epoch after the node's, if the node has applied one.
    pub(super) fn find_next_transition(&self) -> Option<Transition> {
        let (context, epoch) = (&self.context, self.context.cell.epoch.next());
        let replica = self.replicas.get(context.cell.get_ordering_shard());
        let unapplied = BrokenVariant::SignUnappliedTransition.is_enabled().then(|| {
            replica.find_logged_transition().filter(|transition| transition.epoch == epoch)
        });
        unapplied.flatten().or_else(|| context.roster.find_transition(epoch).cloned())
    }

    /// Must follow each new version of the ordering shard.
    pub(super) fn update_roster(&mut self) {
        let roster = self.replicas.get(self.context.cell.get_ordering_shard()).get_roster();
        if !Arc::ptr_eq(roster, &self.context.roster) {
            self.context.roster = Arc::clone(roster);
            self.sign_transition();
        }
    }

    /// Sends the node's signature of the next transition to its peers, if it may sign one.
    pub(super) fn sign_transition(&mut self) {
        let Some(transition) = self.find_next_transition() else { return };
        let context = &self.context;
        let replica = self.replicas.get(context.cell.get_ordering_shard());
        let remaining = context.cell.members.iter().filter(|it| it.id != transition.retired);
        // After further faults, the cell needs the retired member. It can serve in this epoch meanwhile.
        let has_quorum = remaining.filter(|it| self.is_reported_active(it.id)).count() >= QUORUM;
        if context.is_retired
            || !has_quorum
            || !replica.has_recovered_log()
            || replica.has_diverged()
            || !self.get_fenced_shards().is_empty()
            || context.manifest.get_unverified().move_phase != MovePhase::Complete
        {
            return;
        }
        let (node, signature) = (context.node, context.signing_key.sign(&transition));
        self.broadcast(&PeerMessage::TransitionSignature(transition.epoch, signature));
        self.handle_transition_signature(node, transition.epoch, signature);
    }

    pub(super) fn handle_transition_signature(
        &mut self,
        from: NodeId,
        epoch: Epoch,
        signature: Signature,
    ) {
        if epoch != self.context.cell.epoch.next() {
            return;
        }
        self.transition_signatures.insert(from, signature);
        let has_quorum = self.transition_signatures.len() >= QUORUM;
        let Some(transition) = self.find_next_transition().filter(|_| has_quorum) else { return };
        let cell = &self.context.cell;
        self.transition_signatures.retain(|node, signature| {
            let member = cell.find_member(*node);
            member.is_some_and(|member| member.public_key.verify(&transition, signature).is_ok())
        });
        let signatures = Vec::from_iter(self.transition_signatures.clone());
        let Some(signatures) = signatures.first_chunk() else { return };
        let mut chain = self.context.manifest.clone();
        let link = ChainLink::Replacement(transition, *signatures);
        match chain.append_links(&self.context.root_key, &[link]) {
            Ok(_) => self.adopt_manifest(chain),
            Err(error) => tracing::error!(%error, "the decision does not continue the manifest"),
        }
    }
}
