use std::time::Duration;

use freshledger_protocol::TransitionReason::{CrashLoop, HungDisk, Operator, Silent, Slow, Spread};
use freshledger_protocol::{
    ClusterId, Epoch, Identity, Member, NodeId, Signed, SigningKey, Transition, TransitionReason,
};
use freshledger_wire::HealingBlocker::{NoSpare, NoToken, RecoveringMember, TooFewActiveMembers};
use freshledger_wire::{Decision, HealingBlocker};

use super::health::MemberHealth;
use super::policy::{CellView, MemberView, SpareView, Timeouts};
use crate::consensus::Tuning;
use crate::consensus::health_report::HealthReport;

const NOW_MS: u64 = 1_800_000_000_000;
const MINUTE_MS: u64 = 60_000;

fn build_member(id: u32, zone: char) -> Member {
    let (address, peer_address) = Default::default();
    let public_key = SigningKey::from_seed(&[0; 32]).public_key();
    Member { id: NodeId(id), public_key, zone: zone.into(), address, peer_address }
}

fn build_decision(retired: u32, successor: u32, reason: TransitionReason, age_ms: u64) -> Decision {
    let cluster_id = ClusterId([0; 32]);
    let identity = Identity { cluster_id, member: build_member(successor, 'a') };
    let successor = Signed::new(identity, &SigningKey::from_seed(&[0; 32]));
    let (epoch, previous, retired) = (Epoch(2), [0; 32], NodeId(retired));
    let transition =
        Transition { cluster_id, cell: 0, epoch, previous, retired, successor, reason };
    Decision { transition, timestamp_ms: NOW_MS - age_ms }
}

fn build_report(process_id: u8, is_stopping: bool) -> HealthReport {
    let (active_epoch, is_damaged, is_disk_hung, stopping_members, suspicions) = Default::default();
    HealthReport {
        process_id,
        active_epoch,
        is_damaged,
        is_disk_hung,
        is_stopping,
        stopping_members,
        suspicions,
    }
}

/// Members have the ids 1 to 5, and spares those from 6. Each character is a zone.
struct Case {
    member_zones: &'static str,
    spare_zones: &'static str,
    ready_seconds: u64,
    /// That of a slow member is 100 ms.
    spare_delay_ms: u64,
    has_further_identity: bool,
    suspects: Vec<(u32, TransitionReason)>,
    inactive_ids: Vec<u32>,
    removed_id: Option<u32>,
    /// A member, and for how many seconds.
    unrecovered: Option<(u32, u64)>,
    decisions: Vec<Decision>,
}

impl Case {
    fn new(suspects: &[(u32, TransitionReason)]) -> Self {
        let failed = suspects.iter().filter(|(_, reason)| *reason != Slow);
        Self {
            member_zones: "aabbc",
            spare_zones: "abc",
            ready_seconds: 60,
            spare_delay_ms: 50,
            has_further_identity: true,
            suspects: suspects.to_vec(),
            inactive_ids: failed.map(|(id, _)| *id).collect(),
            removed_id: None,
            unrecovered: None,
            decisions: Vec::new(),
        }
    }

    /// Returns the retired id, the successor's id and the reason.
    fn choose_replacement(&self) -> Result<Option<(u32, u32, TransitionReason)>, HealingBlocker> {
        let zones = self.member_zones.chars().chain(self.spare_zones.chars());
        let nodes = Vec::from_iter((1..).zip(zones).map(|(id, zone)| build_member(id, zone)));
        let members = nodes[..5].iter().map(|member| MemberView {
            member,
            delay: Duration::from_millis(100),
            has_further_identity: self.has_further_identity,
            is_removed: self.removed_id == Some(member.id.0),
            is_active: !self.inactive_ids.contains(&member.id.0),
            unrecovered_for: (self.unrecovered.filter(|it| it.0 == member.id.0))
                .map(|it| Duration::from_secs(it.1)),
            suspicion: self.suspects.iter().find(|it| it.0 == member.id.0).map(|it| it.1),
        });
        let ready_for = Duration::from_secs(self.ready_seconds);
        let delay = Duration::from_millis(self.spare_delay_ms);
        let view = CellView {
            members: members.collect(),
            spares: nodes[5..]
                .iter()
                .map(|member| SpareView { member, ready_for, delay })
                .collect(),
            decisions: &self.decisions,
            now_ms: NOW_MS,
            timeouts: Timeouts::new(&Tuning::default()),
        };
        Ok(view
            .choose_replacement()?
            .map(|it| (it.retired.0, it.spare_index as u32 + 6, it.reason)))
    }
}

#[test]
fn a_failed_member_is_replaced_from_the_zone_with_the_fewest_members() {
    assert_eq!(Case::new(&[]).choose_replacement(), Ok(None));
    assert_eq!(Case::new(&[(5, HungDisk)]).choose_replacement(), Ok(Some((5, 8, HungDisk))));
    let lost_zone = Case { spare_zones: "bc", ..Case::new(&[(1, Silent), (2, Silent)]) };
    assert_eq!(lost_zone.choose_replacement(), Ok(Some((1, 7, Silent))));
    assert_eq!(Case::new(&[(1, Slow), (3, Silent)]).choose_replacement(), Ok(Some((3, 7, Silent))));
    assert_eq!(Case { spare_zones: "", ..lost_zone }.choose_replacement(), Err(NoSpare));
}

#[test]
fn a_removed_member_is_replaced_after_any_failed_one_and_only_while_all_are_active() {
    let build_case = |suspects| Case { removed_id: Some(5), ..Case::new(suspects) };
    assert_eq!(build_case(&[]).choose_replacement(), Ok(Some((5, 8, Operator))));
    assert_eq!(build_case(&[(1, Silent)]).choose_replacement(), Ok(Some((1, 6, Silent))));
    assert_eq!(Case { inactive_ids: vec![1], ..build_case(&[]) }.choose_replacement(), Ok(None));
    assert_eq!(Case { spare_zones: "ab", ..build_case(&[]) }.choose_replacement(), Ok(None));
}

#[test]
fn a_replacement_needs_three_other_active_members() {
    let case = Case { inactive_ids: vec![1, 2, 3], ..Case::new(&[(1, Silent)]) };
    assert_eq!(case.choose_replacement(), Err(TooFewActiveMembers));
}

#[test]
fn an_unrecovered_member_delays_the_next_replacement_and_is_then_retired_first() {
    let build_case = |suspects, seconds| Case {
        inactive_ids: vec![1, 5],
        unrecovered: Some((5, seconds)),
        ..Case::new(suspects)
    };
    assert_eq!(build_case(&[(1, Silent)], 29).choose_replacement(), Err(RecoveringMember));
    assert_eq!(build_case(&[(1, Silent)], 30).choose_replacement(), Ok(Some((5, 8, Silent))));
    assert_eq!(build_case(&[], 3_600).choose_replacement(), Ok(None));
}

#[test]
fn a_slow_member_is_replaced_only_in_a_healthy_cell_that_keeps_its_spread() {
    let build_case = || Case::new(&[(1, Slow)]);
    assert_eq!(build_case().choose_replacement(), Ok(Some((1, 6, Slow))));
    assert_eq!(Case { spare_zones: "b", ..build_case() }.choose_replacement(), Err(NoSpare));
    let degraded = Case { inactive_ids: vec![3], ..build_case() };
    assert_eq!(degraded.choose_replacement(), Err(TooFewActiveMembers));
}

#[test]
fn a_slow_member_is_replaced_only_by_a_faster_spare_that_the_cell_can_afford() {
    let build_case = || Case::new(&[(1, Slow)]);
    let last_identity = || Case { has_further_identity: false, ..build_case() };
    for case in [
        Case { spare_delay_ms: 51, ..build_case() },
        Case { ready_seconds: 7, ..build_case() },
        Case { spare_zones: "ab", ..last_identity() },
    ] {
        assert_eq!(case.choose_replacement(), Err(NoSpare));
    }
    for case in [last_identity(), Case { spare_zones: "a", ..build_case() }] {
        assert_eq!(case.choose_replacement(), Ok(Some((1, 6, Slow))));
    }
}

#[test]
fn the_spread_returns_after_a_delay_that_doubles_with_each_recent_retirement_of_the_host() {
    let day_ms = 1_440 * MINUTE_MS;
    for (ready_seconds, age_ms, expected) in [
        (59, day_ms + 1, None),
        (60, day_ms + 1, Some((4, 8, Spread))),
        (239, day_ms, None),
        (240, day_ms, Some((4, 8, Spread))),
    ] {
        let decisions = vec![
            build_decision(1_000_008, 3, Silent, age_ms),
            build_decision(2_000_008, 4, Silent, age_ms),
        ];
        let case = Case { member_zones: "aabbb", ready_seconds, decisions, ..Case::new(&[]) };
        assert_eq!(case.choose_replacement(), Ok(expected), "{ready_seconds} s, {age_ms} ms");
    }
}

#[test]
fn tokens_bound_the_replacements_and_four_are_reserved_for_failures() {
    for (suspicion, reason, count, age_minutes, is_allowed) in [
        (Silent, Silent, 7, 0, true),
        (Silent, Silent, 8, 9, false),
        (Silent, Silent, 8, 10, true),
        (Silent, Operator, 8, 0, true),
        (Slow, Silent, 3, 0, true),
        (Slow, Silent, 4, 0, false),
    ] {
        let decisions = vec![build_decision(20, 21, reason, age_minutes * MINUTE_MS); count];
        let result = Case { decisions, ..Case::new(&[(1, suspicion)]) }.choose_replacement();
        let expected = if is_allowed { Ok(Some((1, 6, suspicion))) } else { Err(NoToken) };
        assert_eq!(result, expected, "{suspicion} after {count} of {reason}");
    }
}

#[test]
fn decisions_from_a_clock_that_was_far_ahead_take_no_token() {
    let decision = Decision { timestamp_ms: 2 * NOW_MS, ..build_decision(20, 21, Silent, 0) };
    let case = Case { decisions: vec![decision; 8], ..Case::new(&[(1, Silent)]) };
    assert_eq!(case.choose_replacement(), Ok(Some((1, 6, Silent))));
}

#[test]
fn an_announced_shutdown_extends_the_timeout_only_while_no_other_member_is_down() {
    for (silent_seconds, is_stopping, is_other_down, expected) in [
        (7, false, false, None),
        (8, false, false, Some(Silent)),
        (299, true, false, None),
        (300, true, false, Some(Silent)),
        (8, true, true, Some(Silent)),
    ] {
        let report = build_report(0, is_stopping);
        let silent_for = Duration::from_secs(silent_seconds);
        let health = MemberHealth { report: Some((0, report)), silent_for, ..Default::default() };
        let timeouts = Timeouts::new(&Tuning::default());
        assert_eq!(health.find_suspicion(&timeouts, is_other_down), expected, "{silent_seconds} s");
    }
}

#[test]
fn only_five_crashes_in_quick_succession_are_a_loop() {
    let timeouts = Timeouts::new(&Tuning::default());
    for (restart_count, interval_seconds, is_announced, expected) in [
        (4, 1, false, None),
        (5, 59, false, Some(CrashLoop)),
        (20, 60, false, None),
        (20, 1, true, None),
    ] {
        let mut health = MemberHealth::default();
        for process_id in 0..=restart_count {
            health.extend_stability(Duration::from_secs(interval_seconds), &timeouts);
            health.record_report(build_report(process_id, false), 0);
            health.record_report(build_report(process_id, is_announced), 0);
        }
        assert_eq!(health.find_suspicion(&timeouts, false), expected, "{interval_seconds} s apart");
    }
}

#[test]
fn a_slow_successor_of_a_slow_member_stays_for_an_hour() {
    for (reason, age_minutes, is_allowed) in
        [(Slow, 60, false), (Slow, 61, true), (Silent, 2, true)]
    {
        let decisions = vec![build_decision(20, 1, reason, age_minutes * MINUTE_MS)];
        let result = Case { decisions, ..Case::new(&[(1, Slow)]) }.choose_replacement();
        assert_eq!(result, if is_allowed { Ok(Some((1, 6, Slow))) } else { Err(NoSpare) });
    }
}
