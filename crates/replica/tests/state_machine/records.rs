//! Moves, expiries, suspensions and actors: their format version, and which late writes they reject.

use freshledger_protocol::DocumentChange::{self, ClearParent, Grant, GrantUntil, Revoke};
use freshledger_protocol::Outcome::{self, Changed, Rejected, Unchanged};
use freshledger_protocol::Rejection::{AccountDeleted, StaleBase};
use freshledger_protocol::Role::{Editor, Owner, Viewer};
use freshledger_protocol::WriteBody::{self, DeleteAccount, ResumeAccount, SuspendAccount};
use freshledger_protocol::account_filter::FilterStage;
use freshledger_protocol::{
    Command, CredentialId, EntryPosition, FormatVersion, GroupChange, NewParent, ObjectKey,
    Principal, Read, ShardId, UnixTime, Write,
};
use freshledger_replica::prover::{RestoreHints, append_hints};
use freshledger_replica::state_machine::StateMachine;
use freshledger_wire::RecoveryReset;
use freshledger_wire::filter_changes::{ActivationId, FilterChange};

use crate::shard::{TestShard, WRITER, build_body, build_id, build_user};

fn build_change(change: DocumentChange) -> WriteBody {
    build_body("d", [change])
}

fn build_move(parent: &str) -> WriteBody {
    build_change(DocumentChange::for_parent(Some(build_id(parent))))
}

/// Returns the outcome of `late`, whose base follows `initial` and precedes `overtaking`. It must be
/// the same after a restart, and a replay must reproduce it.
fn apply_late_write(initial: &WriteBody, overtaking: &WriteBody, late: &WriteBody) -> Outcome {
    let [outcome, restored_outcome] = [false, true].map(|is_restored| {
        let mut shard = TestShard::new(100);
        shard.apply_body(initial.clone());
        let write = shard.build_write(late.clone());
        shard.apply_body(overtaking.clone());
        if is_restored {
            shard.restore_machine();
        }
        let outcome = shard.apply_write(&write).unwrap();
        StateMachine::new(shard.config.clone()).replay_leaves(shard.log.leaves()).unwrap();
        outcome
    });
    assert_eq!(outcome, restored_outcome);
    outcome
}

#[test]
fn move_both_widens_and_narrows() {
    let (publication, clearing) =
        (build_change(Grant(Principal::Anyone, Viewer)), build_change(ClearParent));
    let revocation = build_change(Revoke(build_user("u")));
    for (overtaking, late, expected) in [
        (&build_move("private"), &build_move("public"), Rejected(StaleBase)),
        (&build_move("old"), &build_move("public"), Rejected(StaleBase)),
        (&build_move("trash"), &clearing, Rejected(StaleBase)),
        (&clearing, &build_move("old"), Rejected(StaleBase)),
        (&revocation, &build_move("public"), Rejected(StaleBase)),
        (&build_move("private"), &publication, Rejected(StaleBase)),
        (&clearing, &publication, Rejected(StaleBase)),
        (&publication, &build_move("public"), Changed),
        (&revocation, &build_move("old"), Unchanged),
    ] {
        assert_eq!(
            apply_late_write(&build_move("old"), overtaking, late),
            expected,
            "{overtaking:?}, {late:?}"
        );
    }
}

#[test]
fn unexpired_move_does_not_overwrite_another_move() {
    let mut shard = TestShard::new(100);
    let mut write = shard.build_write(build_move("public"));
    write.request_id = write.request_id.with_expiry(shard.timestamp_ms + 1);
    shard.apply_body(build_move("private"));
    assert_eq!(shard.apply_write(&write), Some(Rejected(StaleBase)));
}

#[test]
fn later_expiry_widens_and_earlier_expiry_narrows() {
    let build_grant =
        |role, time_ms| build_change(GrantUntil(build_user("u"), role, UnixTime(time_ms)));
    let publication = build_change(Grant(Principal::Anyone, Viewer));
    for (overtaking, late, expected) in [
        (build_grant(Editor, 10), &build_grant(Editor, 20), Rejected(StaleBase)),
        (build_grant(Editor, 10), &build_grant(Viewer, 20), Rejected(StaleBase)),
        (
            build_grant(Editor, 10),
            &build_change(Grant(build_user("u"), Editor)),
            Rejected(StaleBase),
        ),
        (build_grant(Editor, 10), &build_grant(Editor, 5), Changed),
        (build_grant(Editor, 10), &publication, Rejected(StaleBase)),
        (build_grant(Owner, 10), &publication, Rejected(StaleBase)),
        (build_grant(Editor, 30), &publication, Changed),
    ] {
        assert_eq!(
            apply_late_write(&build_grant(Editor, 20), &overtaking, late),
            expected,
            "{overtaking:?}, {late:?}"
        );
    }
    let build_member = |id, time_ms: Option<u64>| WriteBody::Group {
        group: build_id("g"),
        changes: vec![GroupChange::for_member(build_user(id), time_ms.map(UnixTime))],
    };
    let outcome = apply_late_write(
        &build_member("u", None),
        &build_member("u", Some(10)),
        &build_member("v", None),
    );
    assert_eq!(outcome, Rejected(StaleBase));
}

#[test]
fn resumption_undoes_neither_a_later_suspension_nor_a_deletion() {
    let [suspension, resumption, deletion] =
        [SuspendAccount, ResumeAccount, DeleteAccount].map(|it| it(build_user("u")));
    assert_eq!(apply_late_write(&suspension, &suspension, &resumption), Rejected(StaleBase));
    assert_eq!(apply_late_write(&suspension, &resumption, &suspension), Changed);
    assert_eq!(apply_late_write(&suspension, &build_move("f"), &resumption), Changed);
    for late in [&suspension, &resumption] {
        assert_eq!(apply_late_write(&deletion, &build_move("f"), late), Rejected(AccountDeleted));
    }
}

#[test]
fn only_a_suspension_counts_as_a_pure_narrowing() {
    assert!(SuspendAccount(build_user("u")).is_only_narrowing());
    let expiring = build_change(GrantUntil(Principal::Anyone, Viewer, UnixTime(0)));
    for body in
        [ResumeAccount(build_user("u")), build_move("f"), build_change(ClearParent), expiring]
    {
        assert!(!body.is_only_narrowing(), "{body:?}");
    }
}

fn create_version_3_shard() -> TestShard {
    let mut shard = TestShard::new(100);
    shard.leader_version = FormatVersion::V3;
    shard
}

#[test]
fn first_suspension_needs_a_permit() {
    let mut shard = create_version_3_shard();
    let build_filter_write = |change| FilterChange::build_write(ShardId(0), 1, &[change]);
    shard.apply_body(build_filter_write(FilterChange::Raise(FilterStage::Required)));
    assert_eq!(shard.apply_body(ResumeAccount(build_user("u"))), Unchanged);
    let suspension = shard.build_write(SuspendAccount(build_user("u")));
    assert_eq!(shard.apply_write(&suspension), None);
    shard.apply_body(build_filter_write(FilterChange::Permit(
        ObjectKey::for_account(&build_user("u")).digest,
    )));
    assert_eq!(shard.apply_write(&suspension), Some(Changed));
    assert_eq!(shard.apply_body(DeleteAccount(build_user("u"))), Changed);
}

#[test]
fn activation_voids_the_earlier_permits_only_of_a_shard_that_had_a_reset() {
    for (credential, expected) in [(CredentialId(1), Some(Changed)), (CredentialId::RECOVERY, None)]
    {
        let mut shard = create_version_3_shard();
        let build_filter_write = |change| FilterChange::build_write(ShardId(0), 1, &[change]);
        let raise = build_filter_write(FilterChange::Raise(FilterStage::Required));
        let digest = ObjectKey::for_account(&build_user("u")).digest;
        let permit = build_filter_write(FilterChange::Permit(digest));
        let reset = RecoveryReset { id: [1; 16], discarded: Default::default() };
        let reset = shard.build_write(RecoveryReset::build_write(ShardId(0), 1, &[reset]));
        shard.apply_commands(&[Command::Write(credential, reset)]);
        shard.apply_body(raise.clone());
        shard.apply_body(permit.clone());
        shard.apply_body(raise);
        let deletion = shard.build_write(DeleteAccount(build_user("u")));
        assert_eq!(shard.apply_write(&deletion), expected);
        shard.apply_body(permit);
        assert_eq!(shard.apply_write(&deletion), Some(Changed));
    }
}

fn apply_reset(shard: &mut TestShard, id: u8) {
    let reset = RecoveryReset { id: [id; 16], discarded: Default::default() };
    let write = shard.build_write(RecoveryReset::build_write(ShardId(0), 1, &[reset]));
    shard.apply_commands(&[Command::Write(CredentialId::RECOVERY, write)]);
}

fn read_stage(shard: &TestShard) -> FilterStage {
    let value = shard.machine.version().state.get(&FilterStage::compute_key()).unwrap();
    FilterStage::from_record(value.as_deref()).unwrap()
}

/// A client of release 0.2.0 takes `Required` as the proof that every shard stores its marks.
#[test]
fn reset_requires_permits_without_raising_the_stage_to_required() {
    let mut shard = create_version_3_shard();
    apply_reset(&mut shard, 1);
    assert_eq!(read_stage(&shard), FilterStage::Marking);
    let deletion = shard.build_write(DeleteAccount(build_user("u")));
    assert_eq!(shard.apply_write(&deletion), None);
}

#[test]
fn reset_requires_no_permit_in_format_5() {
    let mut shard = TestShard::new(100);
    apply_reset(&mut shard, 1);
    assert_eq!(read_stage(&shard), FilterStage::Absent);
    assert_eq!(shard.apply_body(DeleteAccount(build_user("u"))), Changed);
}

#[test]
fn only_an_activation_that_began_after_the_last_reset_completes_the_filter() {
    let raise_stage = |shard: &mut TestShard, id: u8, stage| {
        let changes = [FilterChange::Identify(ActivationId([id; 16])), FilterChange::Raise(stage)];
        shard.apply_body(FilterChange::build_write(ShardId(0), 1, &changes));
        read_stage(shard)
    };
    let mut shard = create_version_3_shard();
    for id in 1..=2 {
        raise_stage(&mut shard, id, FilterStage::Required);
        apply_reset(&mut shard, id);
        raise_stage(&mut shard, 3, FilterStage::Required);
        assert_eq!(raise_stage(&mut shard, id, FilterStage::Complete), FilterStage::Required);
        assert_eq!(raise_stage(&mut shard, 3, FilterStage::Complete), FilterStage::Complete);
    }
}

#[test]
fn new_writes_add_no_leaf_before_format_version_3() {
    let mut shard = TestShard::new(100);
    let mut writes = Vec::from(
        [
            build_move("f"),
            build_body("other", [ClearParent]),
            build_body("link", [GrantUntil(Principal::Anyone, Viewer, UnixTime(1))]),
            WriteBody::Group {
                group: build_id("g"),
                changes: vec![GroupChange::AddUntil(build_user("u"), UnixTime(1))],
            },
            SuspendAccount(build_user("u")),
            ResumeAccount(build_user("v")),
        ]
        .map(|body| shard.build_write(body)),
    );
    writes.push(Write {
        actor: Some(build_user("u").into()),
        ..shard.build_write(DeleteAccount(build_user("w")))
    });
    for version in [FormatVersion::V1, FormatVersion::V2, FormatVersion::V3] {
        shard.leader_version = version;
        for write in &writes {
            assert_eq!(
                !shard.apply_commands(&[Command::Write(WRITER, write.clone())]).is_empty(),
                version == FormatVersion::V3,
                "{write:?}"
            );
        }
    }
}

#[test]
fn hints_name_the_ancestors_that_the_last_move_stated() {
    let mut shard = TestShard::new(100);
    let position = EntryPosition::for_principal(&build_user("u"));
    let [document, parent, first, second] =
        ["d", "f", "1", "2"].map(|id| ObjectKey::for_document(&build_id(id)));
    let group = ObjectKey::for_group(&build_id("g"));
    let build_hinted_move = |hints: &[ObjectKey]| {
        let ancestor_hints = hints.to_vec();
        DocumentChange::SetParent(NewParent { document: build_id("f"), ancestor_hints }.into())
    };
    for (change, chain, groups) in [
        (build_hinted_move(&[first, second]), vec![document, parent, first, second], None),
        (build_hinted_move(&[second, group]), vec![document, parent, second, group], Some(group)),
        (
            DocumentChange::Grant(build_user("u"), freshledger_protocol::Role::Owner),
            vec![document, parent, second, group],
            None,
        ),
        (build_hinted_move(&[]), vec![document, parent], None),
        (ClearParent, vec![], None),
    ] {
        shard.apply_body(build_change(change));
        let (read, mut hints) =
            (Read::Access { object: document, position }, RestoreHints::default());
        append_hints(&[read], &shard.machine.version().state, &mut hints);
        let reads = Vec::from_iter(groups.map(|object| Read::Entry { object, position }));
        let chains = Vec::from_iter((!chain.is_empty()).then_some(chain));
        assert_eq!(hints, RestoreHints { reads, chains });
    }
}
