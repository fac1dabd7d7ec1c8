//! Widening writes that state when they were sent.

use freshledger_protocol::DocumentChange::{Grant, Revoke};
use freshledger_protocol::Outcome::{Changed, Rejected};
use freshledger_protocol::Rejection::StaleBase;
use freshledger_protocol::Role::{Editor, Viewer};
use freshledger_protocol::{Command, DocumentChange, FormatVersion, Outcome, Principal, Write};
use freshledger_replica::state_machine::StateMachine;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::shard::{TestShard, WRITER, build_body, build_user};

const SEND_TIME_MS: u64 = 10_000;
const REJECTED: Outcome = Rejected(StaleBase);

/// Returns a grant to `anyone` whose base precedes a `change` at each of `timestamps_ms`.
fn start_with_changes(
    version: FormatVersion,
    change: &DocumentChange,
    timestamps_ms: &[u64],
) -> (TestShard, Write) {
    let mut shard = TestShard::new(100);
    shard.leader_version = version;
    shard.apply_body(build_body("d", [Grant(build_user("u"), Editor)]));
    let mut grant = shard.build_write(build_body("d", [Grant(Principal::Anyone, Viewer)]));
    grant.request_id = grant.request_id.with_send_time(SEND_TIME_MS);
    for &timestamp_ms in timestamps_ms {
        shard.timestamp_ms = timestamp_ms;
        shard.apply_body(build_body("d", [change.clone()]));
    }
    shard.timestamp_ms = SEND_TIME_MS;
    (shard, grant)
}

fn assert_replay_agrees(shard: &TestShard) {
    let mut replayed = StateMachine::new(shard.config.clone());
    replayed.replay_leaves(shard.log.leaves()).unwrap();
    assert_eq!(replayed.version().head, shard.machine.version().head);
}

#[test]
fn only_a_narrowing_that_may_follow_the_send_time_of_a_quiet_object_rejects() {
    for (revocations_ms, leaf_ms, expected) in [
        (&[2_000][..], 10_000, Changed),
        (&[9_750], 10_000, Changed),
        (&[9_751], 10_000, REJECTED),
        (&[9_751, 9_900, 10_000], 10_000, REJECTED),
        // Contended: a revocation within a second of the leaf precedes the send time.
        (&[9_001, 10_000], 10_000, Changed),
        (&[9_000, 10_000], 10_000, REJECTED),
        (&[9_750, 10_300], 10_399, Changed),
        (&[9_750, 10_300], 10_400, REJECTED),
        // The send time has expired, or is in the future.
        (&[2_000], 10_400, REJECTED),
        (&[2_000], 9_750, Changed),
        (&[2_000], 9_749, REJECTED),
    ] {
        for is_restored in [false, true] {
            let (mut shard, grant) =
                start_with_changes(FormatVersion::V3, &Revoke(build_user("u")), revocations_ms);
            if is_restored {
                shard.restore_machine();
            }
            shard.timestamp_ms = leaf_ms;
            assert_eq!(shard.apply_write(&grant), Some(expected), "{revocations_ms:?}, {leaf_ms}");
            assert_replay_agrees(&shard);
        }
    }
}

#[test]
fn send_time_covers_a_lowered_role_but_not_the_same_key_or_an_older_version() {
    for (version, change, timestamp_ms, expected) in [
        (FormatVersion::V3, Grant(build_user("u"), Viewer), 9_750, Changed),
        (FormatVersion::V3, Grant(build_user("u"), Viewer), 9_751, REJECTED),
        (FormatVersion::V3, Revoke(Principal::Anyone), 2_000, REJECTED),
        (FormatVersion::V2, Revoke(build_user("u")), 2_000, REJECTED),
    ] {
        let (mut shard, grant) = start_with_changes(version, &change, &[timestamp_ms]);
        assert_eq!(shard.apply_write(&grant), Some(expected), "{change:?} at {timestamp_ms}");
    }
}

#[test]
fn ignored_send_time_gives_a_rejection_that_a_replay_reproduces() {
    let (mut shard, grant) =
        start_with_changes(FormatVersion::V3, &Revoke(build_user("u")), &[2_000]);
    let version = shard.machine.version().clone();
    shard.apply_commands(&[Command::IgnoreSendTimes, Command::Write(WRITER, grant.clone())]);
    assert_eq!(shard.log.size(), version.head.size + 1);
    assert_eq!(shard.apply_write(&grant), Some(REJECTED));
    let request_id = shard.build_write(grant.body.clone()).request_id.with_send_time(SEND_TIME_MS);
    assert_eq!(shard.apply_write(&Write { request_id, ..grant }), Some(Changed));
    assert_replay_agrees(&shard);
}

#[test]
fn upgrade_to_version_3_makes_no_leaf_count_as_a_narrowing() {
    let (mut shard, grant) =
        start_with_changes(FormatVersion::V2, &Grant(build_user("other"), Viewer), &[10_000]);
    shard.leader_version = FormatVersion::V3;
    assert_eq!(shard.apply_write(&grant), Some(Changed));
}

proptest! {
    #[test]
    fn restored_window_gives_the_same_outcomes_for_any_timestamps(
        window in 2..12u64,
        steps in vec((-900..1_100i64, any::<bool>(), 0..2u8, 0..8u64, -200..400i64), 1..60),
    ) {
        let mut shards = [TestShard::new(window), TestShard::new(window)];
        for (index, (step_ms, is_grant, document, base_age, delay_ms)) in (0..).zip(steps) {
            let outcomes = shards.each_mut().map(|shard| {
                shard.timestamp_ms = shard.timestamp_ms.saturating_add_signed(step_ms);
                let user = build_user(index);
                let change = if is_grant { Grant(user, Viewer) } else { Revoke(user) };
                let mut write = shard.build_write(build_body(document, [change]));
                write.base_size = write.base_size.saturating_sub(base_age);
                let send_time_ms = shard.timestamp_ms.saturating_add_signed(-delay_ms);
                write.request_id = write.request_id.with_send_time(send_time_ms);
                shard.apply_write(&write)
            });
            assert_eq!(outcomes[0], outcomes[1]);
            shards[1].restore_machine();
        }
        assert_replay_agrees(&shards[0]);
    }
}
