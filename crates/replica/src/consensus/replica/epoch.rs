//! A shard's side of a membership change: the epoch entry, the statements and the activation entry.
//!
//! Voters change when an entry is applied. That is safe because a leader proposes a membership entry
//! only once it has applied every earlier one, and raft-rs does not campaign while a committed one
//! is unapplied. So a leader's voters are at most one step behind its log, and the quorums of
//! consecutive configurations intersect.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    Cell, Command, Epoch, EpochStatement, MembershipCommand, NodeId, Signature, Transition, decode,
    encode,
};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, ProgressTracker, StateRole};

use super::{Replica, to_node_id};
use crate::EntryData;
use crate::consensus::configuration::{Configuration, list_voters};
use crate::consensus::context::Context;
use crate::consensus::frame::PeerMessage;
use crate::consensus::log::LogEntry;
use crate::consensus::tuning::HEARTBEAT_TICKS;

/// The state of one configuration; it is reset when the next one is applied.
#[derive(Debug, Default)]
pub(super) struct EpochProgress {
    /// Whether raft-rs has the configuration's voters. It lacks them while the node's manifest is
    /// older than the shard's epoch.
    pub(super) has_voters: bool,
    /// Verified signatures of the configuration's [`EpochStatement`].
    statements: BTreeMap<NodeId, Signature>,
    retry_tick: u64,
    has_started_election: bool,
}

impl Replica {
    /// Returns the newest applied configuration.
    pub(crate) fn configuration(&self) -> Configuration {
        self.configuration
    }

    pub(crate) fn handle_epoch_statement(
        &mut self,
        context: &Context,
        from: NodeId,
        signature: Signature,
    ) {
        if self.configuration.is_activated || self.epoch.statements.contains_key(&from) {
            return;
        }
        let old_members = context.cell.list_epoch_members(self.configuration.oldest_epoch());
        if let Some(member) = old_members.into_iter().flatten().find(|member| member.id == from)
            && member.public_key.verify(&self.build_statement(context), &signature).is_ok()
        {
            self.epoch.statements.insert(from, signature);
        }
    }

    /// Returns the newest epoch that is applied or in the log.
    pub(super) fn find_logged_epoch(&self) -> Epoch {
        self.list_unapplied_epochs().fold(self.configuration.epoch, Epoch::max)
    }

    /// Lists the epoch of each epoch or activation entry that the replica has yet to apply.
    pub(super) fn list_unapplied_epochs(&self) -> impl Iterator<Item = Epoch> {
        let log = &self.raft.raft_log;
        let stored =
            (log.applied + 1..log.unstable.offset).map(|index| log.store.get_entry(index).epoch);
        let unstable =
            log.unstable.entries.iter().map(|entry| LogEntry::from_raft(entry.clone()).epoch);
        stored.chain(unstable).flatten()
    }

    /// Takes the next step toward the configuration of the node's manifest.
    pub(super) fn advance_epoch(&mut self, context: &mut Context) {
        let Some(epoch) = self.find_pending_epoch(context) else { return };
        let is_handover = epoch == context.cell.first_epoch();
        let has_seal = is_handover && !self.is_arriving(&context.cell);
        if has_seal && !std::mem::replace(&mut self.epoch.has_started_election, true) {
            self.start_first_election(context);
        } else if !is_handover && !self.configuration.is_activated {
            self.send_statement(context);
        }
        let can_propose = self.is_leader() && self.raft.lead_transferee.is_none();
        if !can_propose || self.raft.has_pending_conf() {
            return;
        }
        let statements = match is_handover {
            true => context.moves.list_statements(self.shard()),
            false => self.epoch.statements.clone().into_iter().collect(),
        };
        let commands = if self.configuration.is_activated {
            self.list_epoch_commands(context, epoch)
        } else if statements.len() >= QUORUM {
            vec![Command::Activation(epoch, statements)]
        } else {
            return;
        };
        // A leader that removed itself would leave the shard leaderless for an election timeout.
        if context.is_retired && self.transfer_leadership(context) {
            return;
        }
        self.append_commands(context, commands.iter().map(encode).collect(), Some(epoch));
        self.raft.pending_conf_index = self.raft.raft_log.last_index();
    }

    /// Lists the commands that start `epoch`, from its link or else from the root-signed manifest.
    fn list_epoch_commands(&self, context: &Context, epoch: Epoch) -> Vec<Command> {
        let signed = context.manifest.without_links();
        let link = context.manifest.find_link(context.cell_index as u32, epoch);
        match link.filter(|_| context.cell.shards.contains(self.shard())) {
            Some(link) => vec![
                MembershipCommand::Members(signed).into(),
                MembershipCommand::LinkEpoch(link.clone()).into(),
            ],
            None => vec![Command::Epoch(signed)],
        }
    }

    /// Returns the last decision in the log. Only a broken variant uses it.
    pub(crate) fn find_logged_transition(&self) -> Option<Transition> {
        let log = &self.raft.raft_log;
        let entries = (log.applied + 1..log.unstable.offset).map(|it| log.store.get_entry(it));
        let data = entries.filter_map(|entry| decode::<EntryData>(&entry.data).ok());
        data.flat_map(|data| data.commands).rev().find_map(|command| {
            let Command::Membership(command) = decode(&command).ok()? else { return None };
            if let MembershipCommand::Decide(it) = *command { Some(it) } else { None }
        })
    }

    /// Returns the epoch that this cell's next epoch or activation entry concerns, if one is due.
    fn find_pending_epoch(&self, context: &Context) -> Option<Epoch> {
        match self.configuration.cmp(&Configuration::from_cell(&context.cell)) {
            Ordering::Less if !self.is_arriving(&context.cell) => {
                Some(self.configuration.compute_successor().epoch)
            }
            Ordering::Equal if self.is_departing(&context.cell) => context.moves.find_seal_epoch(),
            _ => None,
        }
    }

    /// Gives raft-rs the voters of the applied configuration, if it lacks them and `cell` has them.
    pub(super) fn update_voters(&mut self, cell: &Cell) {
        if self.epoch.has_voters {
            return;
        }
        let oldest = list_voters(cell, self.shard(), self.configuration.oldest_epoch());
        if let Some((oldest, newest)) =
            oldest.zip(list_voters(cell, self.shard(), self.configuration.epoch))
        {
            let next_index = self.raft.raft_log.last_index() + 1;
            set_voters(self.raft.mut_prs(), &oldest, &newest, next_index);
            self.raft.post_conf_change();
            self.epoch.has_voters = true;
        }
        let can_continue = self.is_leader() && self.epoch.has_voters && self.raft.promotable();
        if self.raft.state != StateRole::Follower && !can_continue {
            self.step_down();
        }
    }

    fn send_statement(&mut self, context: &mut Context) {
        let Some(leader) = self.leader().filter(|_| context.tick >= self.epoch.retry_tick) else {
            return;
        };
        self.epoch.retry_tick = context.tick + HEARTBEAT_TICKS;
        let old_voters =
            list_voters(&context.cell, self.shard(), self.configuration.oldest_epoch());
        if !old_voters.is_some_and(|voters| voters.contains(&context.node)) {
            return;
        }
        let statement = self.build_statement(context);
        let own_entry = self.epoch.statements.entry(context.node);
        let signature = *own_entry.or_insert_with(|| context.signing_key.sign(&statement));
        if leader != context.node {
            context.outbox.send(leader, PeerMessage::EpochStatement(self.shard(), signature));
        }
    }

    fn build_statement(&self, context: &Context) -> EpochStatement {
        context.build_epoch_statement(self.shard(), self.configuration.epoch)
    }
}

/// Moves `tracker` from any voters to the joint configuration of `oldest` and `newest`, or to the
/// simple one if they are equal. Voters that remain keep their progress.
fn set_voters(
    tracker: &mut ProgressTracker,
    oldest: &[NodeId],
    newest: &[NodeId],
    next_index: u64,
) {
    let build_change = |change_type, node: NodeId| ConfChangeSingle {
        change_type,
        node_id: node.0.into(),
        ..ConfChangeSingle::default()
    };
    let apply_change = |tracker: &mut ProgressTracker, result: raft::Result<_>| {
        let (configuration, changes) = result.expect("the voter change is valid");
        tracker.apply_conf(configuration, changes, next_index);
    };
    let leave_joint = |tracker: &mut ProgressTracker| {
        let result = Changer::new(tracker).leave_joint();
        apply_change(tracker, result);
    };
    let enter_joint = |tracker: &mut ProgressTracker, voters: &[NodeId]| {
        let current = tracker.conf().to_conf_state().voters.into_iter().map(to_node_id);
        let changes: Vec<_> = current
            .filter(|node| !voters.contains(node))
            .map(|node| build_change(ConfChangeType::RemoveNode, node))
            .chain(voters.iter().map(|&node| build_change(ConfChangeType::AddNode, node)))
            .collect();
        let result = Changer::new(tracker).enter_joint(false, &changes);
        apply_change(tracker, result);
    };
    let state = tracker.conf().to_conf_state();
    if state.voters.is_empty() {
        let first_voter = [build_change(ConfChangeType::AddNode, oldest[0])];
        let result = Changer::new(tracker).simple(&first_voter);
        apply_change(tracker, result);
    } else if !state.voters_outgoing.is_empty() {
        leave_joint(tracker);
    }
    enter_joint(tracker, oldest);
    leave_joint(tracker);
    if newest != oldest {
        enter_joint(tracker, newest);
    }
}
