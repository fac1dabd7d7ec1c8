//! Chooses a cell's next replacement, as a pure function of its members' reports and the time.

use std::cmp::Reverse;
use std::time::Duration;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Member, NodeId, TransitionReason};
use freshledger_wire::{Decision, HealingBlocker};

use crate::consensus::Tuning;

/// Each automatic replacement takes a token.
const TOKEN_COUNT_MAX: u64 = 8;
/// Only the replacement of a failed member may take these.
const RESERVED_TOKEN_COUNT: u64 = 4;
/// A spare with at most this delay is faster than any slow member.
const HEALTHY_DELAY_MAX: Duration = Duration::from_millis(10);

/// The policy's durations, which are proportional to [`Tuning::replacement_timeout`].
#[derive(Debug, Clone, Copy)]
pub(super) struct Timeouts {
    /// Of a silent member or a hung disk.
    pub(super) failure: Duration,
    /// Of a member that has announced its shutdown.
    pub(super) shutdown: Duration,
    /// Of a successor, or a member with a damaged disk, that is not active.
    recovery: Duration,
    /// Of a member whose host is removed. `cluster replace` names its own successor before that.
    pub(super) removal: Duration,
    /// Of a slow member.
    pub(super) slowness: Duration,
    /// For how long a member must run before its crashes are forgotten.
    pub(super) stability: Duration,
    /// For how long the successor of a slow member is not replaced as slow.
    slow_successor: Duration,
    /// For how long a spare must be ready before it restores the spread.
    spread: Duration,
    /// For how long each retirement of a spare's host doubles `spread`.
    retirement: Duration,
    /// The time in which a cell regains one token.
    token: Duration,
}

impl Timeouts {
    pub(super) fn new(tuning: &Tuning) -> Self {
        let second = tuning.replacement_timeout / 8;
        Self {
            failure: second * 8,
            shutdown: second * 300,
            recovery: second * 30,
            removal: second * 30,
            slowness: second * 60,
            stability: second * 60,
            slow_successor: second * 3_600,
            spread: second * 60,
            retirement: second * 86_400,
            token: second * 600,
        }
    }
}

pub(super) struct MemberView<'a> {
    pub(super) member: &'a Member,
    /// Whether it signs for every shard in the present epoch.
    pub(super) is_active: bool,
    /// For how long its disk has counted as bad.
    pub(super) unrecovered_for: Option<Duration>,
    /// The reason that three members report.
    pub(super) suspicion: Option<TransitionReason>,
    /// The delay that makes it slow.
    pub(super) delay: Duration,
    /// Whether its host becomes a spare once it is retired.
    pub(super) has_further_identity: bool,
    /// Whether its host has been removed for [`Timeouts::removal`].
    pub(super) is_removed: bool,
}

pub(super) struct SpareView<'a> {
    pub(super) member: &'a Member,
    pub(super) ready_for: Duration,
    /// The longest of its round trip to the members, its disk's sync and its wait for a CPU.
    pub(super) delay: Duration,
}

pub(super) struct CellView<'a> {
    pub(super) members: Vec<MemberView<'a>>,
    pub(super) spares: Vec<SpareView<'a>>,
    pub(super) decisions: &'a [Decision],
    /// The cell's Unix time.
    pub(super) now_ms: u64,
    pub(super) timeouts: Timeouts,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Choice {
    pub(super) retired: NodeId,
    /// The index of the successor in [`CellView::spares`].
    pub(super) spare_index: usize,
    pub(super) reason: TransitionReason,
}

impl CellView<'_> {
    /// Returns the replacement that is due, or what prevents it.
    pub(super) fn choose_replacement(&self) -> Result<Option<Choice>, HealingBlocker> {
        let suspects = self.members.iter().filter_map(|it| Some((it.suspicion?, it)));
        match suspects.min_by_key(|(reason, _)| *reason) {
            Some((TransitionReason::Slow, slow)) => self.replace_slow_member(slow).map(Some),
            Some((_, failed)) => self.replace_failed_member(failed).map(Some),
            None => Ok(self.replace_removed_member().or_else(|| self.restore_spread())),
        }
    }

    fn replace_failed_member(&self, failed: &MemberView) -> Result<Choice, HealingBlocker> {
        // A successor counts as a bad disk, so it replaces one if the cell has any.
        let unrecovered = self.members.iter().filter(|it| it.unrecovered_for.is_some());
        let retired = unrecovered.max_by_key(|it| it.unrecovered_for).unwrap_or(failed);
        let others = self.members.iter().filter(|it| it.member.id != retired.member.id);
        if others.filter(|it| it.is_active).count() < QUORUM {
            return Err(HealingBlocker::TooFewActiveMembers);
        } else if retired.unrecovered_for.is_some_and(|it| it < self.timeouts.recovery) {
            return Err(HealingBlocker::RecoveringMember);
        } else if self.count_tokens() == 0 {
            return Err(HealingBlocker::NoToken);
        }
        let reason = retired.suspicion.unwrap_or(TransitionReason::Silent);
        self.choose_successor(retired.member, reason, |_| true).ok_or(HealingBlocker::NoSpare)
    }

    fn replace_slow_member(&self, slow: &MemberView) -> Result<Choice, HealingBlocker> {
        self.check_reserves()?;
        // The cell must not end up with fewer spares than the loss of a zone takes.
        if !slow.has_further_identity && self.spares.len() < QUORUM {
            return Err(HealingBlocker::NoSpare);
        }
        // The cause is then the load, or something else that a spare's delay does not show.
        let mut recent = self.list_recent_decisions(self.timeouts.slow_successor);
        if recent.any(|it| {
            it.transition.reason == TransitionReason::Slow
                && it.transition.get_successor().id == slow.member.id
        }) {
            return Err(HealingBlocker::NoSpare);
        }
        let is_suitable = |spare: &SpareView| {
            // A spare that has lagged under the same load would be slow too.
            self.keeps_spread(slow.member, spare.member)
                && spare.ready_for >= self.timeouts.failure
                && spare.delay <= HEALTHY_DELAY_MAX.max(slow.delay / 2)
        };
        self.choose_successor(slow.member, TransitionReason::Slow, is_suitable)
            .ok_or(HealingBlocker::NoSpare)
    }

    /// A decision from before a host's removal can still admit it, and `cluster replace` can be killed.
    /// Each removal causes at most one such replacement, so it takes no token.
    fn replace_removed_member(&self) -> Option<Choice> {
        let removed = self.members.iter().find(|it| it.is_removed)?.member;
        let are_all_active = self.members.iter().all(|it| it.is_active);
        self.choose_successor(removed, TransitionReason::Operator, |spare| {
            are_all_active && self.keeps_spread(removed, spare.member)
        })
    }

    /// Returns whether `successor` in place of `retired` gives no further zone a majority.
    fn keeps_spread(&self, retired: &Member, successor: &Member) -> bool {
        successor.zone == retired.zone || self.count_zone_members(successor) < QUORUM - 1
    }

    fn restore_spread(&self) -> Option<Choice> {
        let members = self.members.iter().map(|it| it.member);
        let crowded = members.filter(|member| self.count_zone_members(member) >= QUORUM);
        let find_admission = |member: &&Member| {
            self.decisions.iter().rposition(|it| it.transition.get_successor().id == member.id)
        };
        let retired = crowded.max_by_key(find_admission)?;
        self.check_reserves().ok()?;
        self.choose_successor(retired, TransitionReason::Spread, |spare| {
            let factor = 2u32.saturating_pow(self.count_retirements(spare.member));
            self.count_zone_members(spare.member) < QUORUM - 1
                && spare.ready_for >= self.timeouts.spread.saturating_mul(factor)
        })
    }

    /// Checks that the cell can afford to replace a member that still signs.
    fn check_reserves(&self) -> Result<(), HealingBlocker> {
        if self.members.iter().filter(|it| it.is_active).count() < CELL_SIZE {
            Err(HealingBlocker::TooFewActiveMembers)
        } else if self.count_tokens() <= RESERVED_TOKEN_COUNT {
            Err(HealingBlocker::NoToken)
        } else {
            Ok(())
        }
    }

    /// Prefers the zone with the fewest remaining members, and then the most stable host.
    fn choose_successor(
        &self,
        retired: &Member,
        reason: TransitionReason,
        is_suitable: impl Fn(&SpareView) -> bool,
    ) -> Option<Choice> {
        let suitable = self.spares.iter().enumerate().filter(|(_, spare)| is_suitable(spare));
        let (spare_index, _) =
            suitable.min_by_key(|(_, SpareView { member, ready_for, .. })| {
                let member_count =
                    self.count_zone_members(member) - usize::from(member.zone == retired.zone);
                (member_count, self.count_retirements(member), Reverse(*ready_for))
            })?;
        Some(Choice { retired: retired.id, spare_index, reason })
    }

    fn count_zone_members(&self, node: &Member) -> usize {
        self.members.iter().filter(|it| it.member.zone == node.zone).count()
    }

    fn list_recent_decisions(&self, age_max: Duration) -> impl Iterator<Item = &Decision> {
        let start_ms = self.now_ms.saturating_sub(age_max.as_millis() as u64);
        self.decisions.iter().filter(move |it| it.timestamp_ms >= start_ms)
    }

    fn count_retirements(&self, spare: &Member) -> u32 {
        let recent = self.list_recent_decisions(self.timeouts.retirement);
        recent.filter(|it| it.transition.retired.to_host() == spare.id.to_host()).count() as u32
    }

    /// Replays the token bucket over the decisions.
    pub(super) fn count_tokens(&self) -> u64 {
        let token_ms = (self.timeouts.token.as_millis() as u64).max(1);
        // A leaf from before a correction of the clocks must not stop replacements until its time.
        let counted = self.decisions.iter().filter(|it| {
            it.transition.reason != TransitionReason::Operator
                && it.timestamp_ms <= self.now_ms.saturating_add(token_ms)
        });
        let full_at_ms =
            counted.fold(0, |full_at_ms, it| it.timestamp_ms.max(full_at_ms) + token_ms);
        TOKEN_COUNT_MAX.saturating_sub(full_at_ms.saturating_sub(self.now_ms).div_ceil(token_ms))
    }
}
