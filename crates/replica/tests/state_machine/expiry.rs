//! Widening writes that follow a narrowing of another key, and the leaf at which that rule begins.

use freshledger_protocol::DocumentChange::{Grant, Revoke, Trash, Untrash};
use freshledger_protocol::Outcome::{Changed, Rejected};
use freshledger_protocol::Rejection::StaleBase;
use freshledger_protocol::Role::{Editor, Owner, Viewer};
use freshledger_protocol::limits::WRITE_LIFETIME_MS_MAX;
use freshledger_protocol::{FormatVersion, GroupChange, Principal, Write, WriteBody};

use crate::shard::{TIMESTAMP_MS, TestShard, build_body, build_id, build_user};

/// Returns a shard in which a user edits a document, and an unapplied grant of it to `anyone`.
fn start_with_editor(leader_version: FormatVersion) -> (TestShard, Write) {
    let mut shard = TestShard::new(100);
    shard.leader_version = leader_version;
    shard.apply_body(build_body("d", [Grant(build_user("u"), Editor)]));
    let grant = shard.build_write(build_body("d", [Grant(Principal::Anyone, Viewer)]));
    (shard, grant)
}

#[test]
fn expired_grant_is_rejected_only_after_a_narrowing() {
    for (change, expected) in [
        (Revoke(build_user("u")), Rejected(StaleBase)),
        (Revoke(build_user("absent")), Rejected(StaleBase)),
        (Grant(build_user("u"), Viewer), Rejected(StaleBase)),
        (Trash, Rejected(StaleBase)),
        (Grant(build_user("u"), Editor), Changed),
        (Grant(build_user("u"), Owner), Changed),
        (Grant(build_user("absent"), Viewer), Changed),
        (Untrash, Changed),
    ] {
        for is_restored in [false, true] {
            let (mut shard, grant) = start_with_editor(FormatVersion::V2);
            shard.apply_body(build_body("d", [change.clone()]));
            if is_restored {
                shard.restore_machine();
            }
            assert_eq!(shard.apply_write(&grant), Some(expected), "after {change:?}");
        }
    }
}

#[test]
fn expired_addition_does_not_follow_the_removal_of_another_member() {
    let build_change = |change| WriteBody::Group { group: build_id("g"), changes: vec![change] };
    let mut shard = TestShard::new(100);
    let addition = shard.build_write(build_change(GroupChange::Add(build_user("u"))));
    shard.apply_body(build_change(GroupChange::Remove(build_user("other"))));
    assert_eq!(shard.apply_write(&addition), Some(Rejected(StaleBase)));
}

#[test]
fn expiry_counts_only_within_a_lifetime_after_the_leaf_and_never_for_the_same_key() {
    for (remaining_ms, revoked, expected) in [
        (0, build_user("u"), Rejected(StaleBase)),
        (1, build_user("u"), Changed),
        (WRITE_LIFETIME_MS_MAX, build_user("u"), Changed),
        (WRITE_LIFETIME_MS_MAX + 1, build_user("u"), Rejected(StaleBase)),
        (1, Principal::Anyone, Rejected(StaleBase)),
    ] {
        let (mut shard, mut grant) = start_with_editor(FormatVersion::V2);
        grant.request_id = grant.request_id.with_expiry(TIMESTAMP_MS + remaining_ms);
        shard.apply_body(build_body("d", [Revoke(revoked)]));
        assert_eq!(shard.apply_write(&grant), Some(expected), "remaining_ms is {remaining_ms}");
    }
}

#[test]
fn rule_begins_at_the_first_leaf_of_version_2_and_covers_earlier_narrowings() {
    for change in [Revoke(build_user("u")), Grant(build_user("u"), Viewer)] {
        for (version, expected) in
            [(FormatVersion::V1, Changed), (FormatVersion::V2, Rejected(StaleBase))]
        {
            let (mut shard, grant) = start_with_editor(FormatVersion::V1);
            shard.apply_body(build_body("d", [change.clone()]));
            shard.leader_version = version;
            shard.apply_body(build_body("other", [Trash]));
            shard.restore_machine();
            assert_eq!(shard.apply_write(&grant), Some(expected));
        }
    }
}

#[test]
fn version_rises_only_with_a_leaf_and_never_decreases() {
    let mut shard = TestShard::new(1);
    shard.apply_commands(&[]);
    let versions = [1, 7, 2, 1, 3].map(|leader_version| {
        shard.leader_version = FormatVersion(leader_version);
        shard.apply_body(build_body("d", [Trash]));
        shard.restore_machine();
        shard.decode_leaf(shard.log.size() - 1).format_version.0
    });
    assert_eq!(versions, [1, 1, 2, 2, 3]);
}
