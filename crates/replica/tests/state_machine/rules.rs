//! One scenario for each rule that the model's small key space cannot reach, or that is a promise.

use freshledger_protocol::DocumentChange::{Delete, Grant, Revoke, Trash, Untrash};
use freshledger_protocol::Outcome::{Changed, Rejected, Unchanged};
use freshledger_protocol::Rejection::{
    CredentialRevoked, DocumentDeleted, StaleBase, TooManyGroups, VersionMismatch,
};
use freshledger_protocol::Role::{Editor, Viewer};
use freshledger_protocol::limits::{DOCUMENT_GROUPS_MAX, IDENTIFIER_BYTES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::{
    Command, Epoch, GroupChange, Principal, ShardId, Write, WriteBody, encode,
};
use freshledger_replica::EntryData;

use crate::shard::{TestShard, WRITER, build_body, build_id, build_user};

fn build_large_body(document: impl ToString, batch_index: usize) -> WriteBody {
    let users = (0..WRITE_CHANGES_MAX).map(|index| build_user(format!("{batch_index}-{index}")));
    build_body(document, users.map(|user| Grant(user, Viewer)))
}

#[test]
fn late_write_does_not_undo_a_later_one_that_changed_nothing() {
    let build_group_body =
        |change| WriteBody::Group { group: build_id("g"), changes: vec![change] };
    let user = build_user("u");
    for (widening, narrowing) in [
        (build_body("d", [Grant(user.clone(), Viewer)]), build_body("d", [Revoke(user.clone())])),
        (build_body("d", [Untrash]), build_body("d", [Trash])),
        (
            build_group_body(GroupChange::Add(user.clone())),
            build_group_body(GroupChange::Remove(user)),
        ),
    ] {
        let mut shard = TestShard::new(100);
        shard.apply_body(build_body("d", [Trash]));
        let late_write = shard.build_write(widening.clone());
        assert_eq!(shard.apply_body(narrowing), Unchanged);
        shard.restore_machine();
        assert_eq!(shard.apply_write(&late_write), Some(Rejected(StaleBase)));
        assert_eq!(shard.apply_body(widening), Changed);
    }
}

#[test]
fn retry_gets_the_first_outcome_and_is_never_applied_again() {
    let mut shard = TestShard::new(3);
    let grant = shard.build_write(build_body("d", [Grant(build_user("u"), Viewer)]));
    for size in 1..=3 {
        assert_eq!((shard.apply_write(&grant), shard.log.size()), (Some(Changed), size));
        shard.apply_body(build_body("d", [Revoke(build_user("u"))]));
    }
    assert_eq!((shard.apply_write(&grant), shard.log.size()), (None, 4));
}

#[test]
fn rejections_follow_their_declared_order() {
    let mut shard = TestShard::new(100);
    let grant_group = |index| Grant(Principal::Group(build_id(index)), Viewer);
    let body = build_body("d", (0..=DOCUMENT_GROUPS_MAX).map(grant_group));
    let assert_rejection = |shard: &mut TestShard, if_version, expected| {
        let write = Write { base_size: 0, if_version, ..shard.build_write(body.clone()) };
        assert_eq!(shard.apply_write(&write), Some(Rejected(expected)));
    };
    assert_rejection(&mut shard, None, TooManyGroups);
    shard.apply_body(build_body("d", [Revoke(Principal::Group(build_id(0)))]));
    assert_rejection(&mut shard, None, StaleBase);
    assert_rejection(&mut shard, Some(Some(99)), VersionMismatch);
    shard.apply_body(build_body("d", [Delete]));
    assert_rejection(&mut shard, Some(Some(99)), DocumentDeleted);
    shard.apply_body(WriteBody::RevokeCredential { shard: ShardId(0), credential: WRITER });
    assert_rejection(&mut shard, Some(Some(99)), CredentialRevoked);
}

#[test]
fn group_limit_counts_the_net_result_without_anyone() {
    let mut shard = TestShard::new(100);
    let build_group = |index| Principal::Group(build_id(index));
    let mut apply_changes = |changes: Vec<_>| shard.apply_body(build_body("d", changes));
    apply_changes(vec![Grant(Principal::Anyone, Viewer)]);
    for index in 0..DOCUMENT_GROUPS_MAX {
        assert_eq!(apply_changes(vec![Grant(build_group(index), Viewer)]), Changed);
    }
    let extra_grant = Grant(build_group(DOCUMENT_GROUPS_MAX), Viewer);
    assert_eq!(apply_changes(vec![extra_grant.clone()]), Rejected(TooManyGroups));
    assert_eq!(apply_changes(vec![Grant(build_group(0), Editor)]), Changed);
    assert_eq!(apply_changes(vec![extra_grant, Revoke(build_group(0))]), Changed);
}

#[test]
fn deletion_drops_50_000_grants_and_no_other_record() {
    let mut shard = TestShard::new(100);
    shard.apply_body(build_large_body("other", 0));
    for batch_index in 0..50 {
        assert_eq!(shard.apply_body(build_large_body("d", batch_index)), Changed);
    }
    // The headers of both documents and of the principal index, and the index's state and marker.
    // Each grant also has an entry in the grant index, of which a deletion removes 1,000.
    assert_eq!(shard.machine.version().state.record_count(), 51_005 + 51_000);
    assert_eq!(shard.apply_body(build_body("d", [Delete])), Changed);
    assert_eq!(shard.machine.version().state.record_count(), 1_005 + 50_000);
}

#[test]
fn late_grant_is_rejected_after_large_writes_evict_its_key() {
    for is_restored in [false, true] {
        let mut shard = TestShard::new(100);
        let grant = build_body("d", [Grant(build_user("u"), Viewer)]);
        let late_grant = shard.build_write(grant.clone());
        let unrelated_grant =
            shard.build_write(build_body("new", [Grant(build_user("u"), Viewer)]));
        shard.apply_body(build_body("d", [Revoke(build_user("u"))]));
        for _ in 0..66 {
            shard.apply_body(build_large_body("large", 0));
        }
        let recent_grant = shard.build_write(grant);
        if is_restored {
            shard.restore_machine();
        }
        assert_eq!(shard.apply_write(&late_grant), Some(Rejected(StaleBase)));
        assert_eq!(shard.apply_write(&unrelated_grant), Some(Changed));
        assert_eq!(shard.apply_write(&recent_grant), Some(Changed));
    }
}

#[test]
fn longest_identifiers_are_stored() {
    let id = "x".repeat(IDENTIFIER_BYTES_MAX);
    let changes = vec![GroupChange::Add(build_user(&id))];
    let outcome = TestShard::new(1).apply_body(WriteBody::Group { group: build_id(&id), changes });
    assert_eq!(outcome, Changed);
}

#[test]
fn invalid_commands_add_no_leaf() {
    let mut shard = TestShard::new(100);
    let head = shard.machine.version().head;
    let commands = [
        build_body("d", []),
        build_body("d", [Delete, Trash]),
        build_body("d", vec![Trash; WRITE_CHANGES_MAX + 1]),
        WriteBody::Group {
            group: build_id("g"),
            changes: vec![GroupChange::Add(Principal::Anyone)],
        },
        WriteBody::DeleteAccount(Principal::Anyone),
        WriteBody::RevokeCredential { shard: ShardId(1), credential: WRITER },
    ]
    .map(|body| Command::Write(WRITER, shard.build_write(body)));
    assert_eq!(shard.apply_commands(&commands), []);
    assert_eq!(shard.apply_commands(&[Command::Activation(Epoch(2), Vec::new())]), []);
    assert_eq!(shard.apply_data(Vec::new()), []);
    assert_eq!(shard.apply_data(vec![0xff; 40]), []);
    assert_eq!(shard.machine.version().head, head);
}

#[test]
fn truncated_commands_do_not_affect_the_rest_of_the_entry() {
    let mut shard = TestShard::new(100);
    let write = shard.build_write(build_body("d", [Grant(build_user("u"), Viewer)]));
    let command = encode(&Command::Write(WRITER, write));
    let commands = (0..=command.len()).map(|length| command[..length].to_vec()).collect();
    assert_eq!(shard.apply_data(encode(&EntryData { timestamp_ms: 0, commands })), [Some(0)]);
}
