//! Replaces members that are silent, have a hung disk, keep crashing, stay slow or are removed, and
//! restores the spread over zones.
//!
//! Each member reports its suspicions, and the ordering shard's leader proposes what the policy chooses.
//! No promise depends on this: silence only prompts a decision, and a quorum of the old members signs it.

mod health;
mod policy;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, FormatVersion, MovePhase, NodeId, TransitionReason};
use freshledger_wire::{HealingBlocker, HealingStatus};

use self::health::{MemberHealth, REPORT_TIMEOUT_TICKS};
use self::policy::{CellView, MemberView, SpareView, Timeouts};
use super::frame::PeerMessage;
use super::health_report::HealthReport;
use super::{Consensus, ReadySpare};

#[derive(Debug, Default)]
pub(super) struct Healing {
    members: BTreeMap<NodeId, MemberHealth>,
    observed_at: Option<Duration>,
    /// As of the last heartbeat. It is `None` unless the node is a member under a chained manifest.
    pub(super) status: Option<HealingStatus>,
}

impl Consensus {
    /// Must be called once in a heartbeat interval.
    pub(super) fn advance_healing(&mut self) {
        if self.manifest_stamp.epoch.is_none() || self.context.is_retired {
            self.healing = Healing::default();
            return;
        }
        self.observe_members();
        self.report_health();
        let spares = self.list_ready_spares();
        let view = self.build_view(&spares);
        let is_held = self.context.roster.is_held
            || self.context.manifest.get_unverified().move_phase != MovePhase::Complete;
        let result = if is_held { Err(HealingBlocker::Hold) } else { view.choose_replacement() };
        let status = summarize_view(&view, result.err());
        let due_count =
            view.members.iter().filter(|it| it.suspicion.is_some() || it.is_removed).count();
        let previous = self.healing.status.replace(status.clone()).unwrap_or_default();
        if !self.may_decide() {
            return;
        }
        self.claim_spares(if is_held { 0 } else { due_count });
        for suspect @ (member, reason) in &status.suspects {
            if !previous.suspects.contains(suspect) || status.blocker != previous.blocker {
                let blocker = status.blocker.map(tracing::field::display);
                tracing::warn!(member = member.0, %reason, blocker, "a member is due for replacement");
            }
        }
        if let Ok(Some(choice)) = result {
            let successor = spares[choice.spare_index].identity.clone();
            let command = self.build_decision(choice.retired, successor, choice.reason);
            if let Err(error) = self.propose_roster_command(command) {
                tracing::debug!(%error, "the roster rejects the chosen replacement");
            }
        }
    }

    fn may_decide(&self) -> bool {
        let shard = self.context.cell.get_ordering_shard();
        self.leader(shard) == Some(self.context.node)
            && self.is_active(shard)
            && self.format_version() >= FormatVersion::V5
            && self.find_next_transition().is_none()
    }

    fn observe_members(&mut self) {
        let (context, members) = (&self.context, &mut self.healing.members);
        let timeout = context.tuning.tick_interval() * REPORT_TIMEOUT_TICKS as u32;
        let previous_time = self.healing.observed_at.replace(context.now.monotonic);
        // A starved observer misses heartbeats, but its own long stall says nothing about its peers.
        let interval =
            previous_time.map_or(Duration::ZERO, |it| (context.now.monotonic - it).min(timeout));
        let is_silent = |id| id != context.node && context.detector.is_silent(id, context.tick);
        members.retain(|id, _| context.cell.find_member(*id).is_some());
        for id in context.cell.members.iter().map(|member| member.id) {
            let health = members.entry(id).or_default();
            health.answer_tick = if is_silent(id) { health.answer_tick } else { context.tick };
        }
        // Otherwise the members would suspect each other at the end of a partition.
        let has_majority =
            members.values().filter(|it| it.has_answered(context.tick)).count() >= QUORUM;
        let interval = if has_majority { interval } else { Duration::ZERO };
        let successor = context.cell.replacements.last().map(|it| it.successor);
        for (&id, health) in members {
            let extend = |duration: Duration, holds: bool| holds.then(|| duration + interval);
            let is_unrecovered = health.has_reported(|report| report.is_damaged)
                || successor == Some(id) && !health.has_been_active;
            let is_slow = context.slow_members.is_slow(id);
            health.silent_for = extend(health.silent_for, is_silent(id)).unwrap_or_default();
            health.slow_for = extend(health.slow_for, is_slow).unwrap_or_default();
            let is_removed = context.roster.removals.contains_key(&id.to_host());
            health.removed_for = extend(health.removed_for, is_removed).unwrap_or_default();
            health.extend_stability(interval, &Timeouts::new(&context.tuning));
            health.unrecovered_for =
                extend(health.unrecovered_for.unwrap_or_default(), is_unrecovered);
        }
    }

    pub(super) fn report_health(&mut self) {
        if self.manifest_stamp.epoch.is_none() {
            return;
        }
        let (context, members) = (&self.context, &self.healing.members);
        let timeouts = Timeouts::new(&context.tuning);
        let down_count = members.values().filter(|it| it.silent_for >= timeouts.failure).count();
        let suspicions = (members.iter())
            .filter_map(|(id, it)| Some((*id, it.find_suspicion(&timeouts, down_count > 1)?)));
        let is_active = context.cell.shards.iter().all(|shard| self.is_active(shard))
            && self.get_fenced_shards().is_empty()
            && !context.is_stopping;
        let report = HealthReport {
            process_id: context.process_id,
            active_epoch: is_active.then_some(context.cell.epoch),
            is_damaged: !(self.node_state.damaged_shards & context.cell.shards).is_empty(),
            is_disk_hung: Duration::from_millis(context.delays.get_disk_wait_ms())
                >= timeouts.failure,
            is_stopping: context.is_stopping,
            stopping_members: (members.iter())
                .filter_map(|(id, it)| it.has_reported(|report| report.is_stopping).then_some(*id))
                .collect(),
            suspicions: suspicions.collect(),
        };
        self.broadcast(&PeerMessage::Health(report.clone()));
        self.handle_health_report(self.context.node, report);
    }

    pub(super) fn handle_health_report(&mut self, from: NodeId, report: HealthReport) {
        if let Some(health) = self.healing.members.get_mut(&from) {
            health.record_report(report, self.context.tick);
        }
    }

    /// Returns whether so many peers know of this node's shutdown that no quorum takes it for a failure.
    pub(crate) fn is_shutdown_acknowledged(&self) -> bool {
        let node = self.context.node;
        let unaware = self.healing.members.iter().filter(|(id, health)| {
            **id != node
                && !health.has_reported(|it| it.is_stopping || it.stopping_members.contains(&node))
        });
        unaware.count() < QUORUM
    }

    fn find_recent_report(&self, member: NodeId) -> Option<&HealthReport> {
        let (tick, report) = self.healing.members.get(&member)?.report.as_ref()?;
        (self.context.tick < tick + REPORT_TIMEOUT_TICKS).then_some(report)
    }

    /// Returns whether `member` answers, however late, and reports that it signs for every shard in the
    /// node's epoch.
    pub(super) fn is_reported_active(&self, member: NodeId) -> bool {
        let context = &self.context;
        self.healing.members.get(&member).is_some_and(|it| it.has_answered(context.tick))
            && (self.find_recent_report(member))
                .is_some_and(|it| it.active_epoch == Some(context.cell.epoch) && !it.is_disk_hung)
    }

    /// Returns the reason that three members' suspicions of `member` reach, from the gravest one.
    fn find_shared_suspicion(&self, member: NodeId) -> Option<TransitionReason> {
        let reports = self.healing.members.keys().filter_map(|id| self.find_recent_report(*id));
        let suspicions =
            reports.filter_map(|it| it.suspicions.iter().find(|(id, _)| *id == member));
        let mut reasons = Vec::from_iter(suspicions.map(|(_, reason)| *reason));
        reasons.sort_unstable();
        reasons.get(QUORUM - 1).copied()
    }

    fn build_view<'a>(&'a self, spares: &'a [ReadySpare]) -> CellView<'a> {
        let (context, timeouts) = (&self.context, Timeouts::new(&self.context.tuning));
        let members = context.cell.members.iter().map(|member| MemberView {
            member,
            is_active: self.is_reported_active(member.id),
            unrecovered_for: self.healing.members[&member.id].unrecovered_for,
            suspicion: self.find_shared_suspicion(member.id),
            delay: context.slow_members.get_delay(member.id),
            is_removed: self.healing.members[&member.id].removed_for >= timeouts.removal,
            has_further_identity: context
                .roster
                .find_host(member.id)
                .is_some_and(|host| member.id < host.last_id),
        });
        let spares = spares.iter().map(|spare| SpareView {
            member: &spare.identity.get_unverified().member,
            ready_for: spare.ready_for,
            delay: spare.delay,
        });
        CellView {
            members: members.collect(),
            spares: spares.collect(),
            decisions: &context.roster.decisions,
            now_ms: context.clock.get_timestamp().unwrap_or(context.now.unix_ms),
            timeouts,
        }
    }

    /// Logs each replacement that the node's cell has had since `previous_cell`.
    pub(super) fn log_replacements(&self, previous_cell: &Cell) {
        let links = self.context.manifest.get_links().iter().map(|link| link.get_transition());
        for transition in links.filter(|it| {
            it.cell as usize == self.context.cell_index && it.epoch > previous_cell.epoch
        }) {
            let (retired, successor) = (transition.retired.0, transition.get_successor().id.0);
            let (epoch, reason) = (transition.epoch.0, transition.reason);
            tracing::warn!(epoch, retired, successor, %reason, "the cell has replaced a member");
        }
    }
}

fn summarize_view(view: &CellView, blocker: Option<HealingBlocker>) -> HealingStatus {
    let active = view.members.iter().filter(|it| it.is_active).map(|it| it.member);
    let count_survivors = |zone: &String| active.clone().filter(|it| it.zone != *zone).count();
    HealingStatus {
        suspects: view
            .members
            .iter()
            .filter_map(|it| Some((it.member.id, it.suspicion?)))
            .collect(),
        blocker,
        ready_spare_count: view.spares.len() as u64,
        token_count: view.count_tokens(),
        tolerated_failure_count: active.clone().count().saturating_sub(QUORUM) as u64,
        tolerates_zone_loss: view
            .members
            .iter()
            .all(|it| count_survivors(&it.member.zone) >= QUORUM),
    }
}
