//! The rules of format version 5 for headers, blocks, subgroups, and reverse and departure records.

use borsh::BorshDeserialize;
use freshledger_protocol::DocumentChange::*;
use freshledger_protocol::Outcome::*;
use freshledger_protocol::Rejection::*;
use freshledger_protocol::{
    BlockRecord, Command, CredentialId, DocumentChange, Edge, EntryPosition, FormatVersion,
    GroupChange, Header, HeaderExtension, IndexScope, IndexState, IndexWrite, ObjectKey, Principal,
    ReverseRecord, Role, ShardId, WriteBody, decode,
};
use freshledger_replica::state_machine::StateMachine;
use freshledger_wire::{DiscardedHistory, RecoveryReset};

use crate::shard::{TestShard, build_body, build_id, build_user};

const SHARD: ShardId = ShardId(0);

pub(crate) fn read_record<T: BorshDeserialize>(shard: &TestShard, key: [u8; 66]) -> Option<T> {
    shard.machine.version().state.get(&key).unwrap().map(|value| decode(&value).unwrap())
}

fn compute_key(document: &str, position: EntryPosition) -> [u8; 66] {
    ObjectKey::for_document(&build_id(document)).to_entry_key(&position)
}

fn read_extension(shard: &TestShard, document: &str) -> Option<HeaderExtension> {
    read_record::<Header>(shard, compute_key(document, EntryPosition::HEADER))?.extension
}

fn build_move(parent: &str, is_restricted: bool) -> WriteBody {
    build_body("d", [DocumentChange::for_move(Some(build_id(parent)), is_restricted)])
}

fn build_group_body(change: GroupChange) -> WriteBody {
    WriteBody::Group { group: build_id("g"), changes: vec![change] }
}

fn build_edge() -> Edge {
    Edge::Member { group: build_id("g"), member: build_user("u") }
}

fn build_departure(parent: Option<&str>) -> WriteBody {
    let (ancestor, documents) = (build_id("d"), vec![build_id("page")]);
    IndexWrite::Depart { ancestor, parent: parent.map(build_id), documents }.into()
}

fn build_prune(index_max: u64) -> WriteBody {
    IndexWrite::PruneDepartures {
        ancestor: build_id("d"),
        documents: vec![(build_id("page"), index_max)],
    }
    .into()
}

pub(crate) fn assert_replayed(shard: &TestShard) {
    let mut replayed = StateMachine::new(shard.config.clone());
    replayed.replay_leaves(shard.log.leaves()).unwrap();
    assert_eq!(replayed.version().head, shard.machine.version().head);
}

#[test]
fn link_index_starts_at_the_old_version_and_follows_only_moves_restrictions_and_untrashes() {
    let mut shard = TestShard::new(100);
    shard.leader_version = FormatVersion::V3;
    for body in [build_move("a", false), build_body("d", [Trash]), build_body("d", [Untrash])] {
        shard.apply_body(body);
    }
    let untrash_key = compute_key("d", EntryPosition::UNTRASH);
    assert!(shard.machine.version().state.get(&untrash_key).unwrap().is_some());
    assert_eq!(read_extension(&shard, "d"), None);
    shard.leader_version = FormatVersion::V5;
    let steps = [
        (build_body("d", [Grant(Principal::Anyone, Role::Viewer)]), 2, false),
        (build_move("a", false), 2, false),
        (build_move("a", true), 5, true),
        (build_body("d", [Trash, Block(build_user("u"))]), 5, true),
        (build_body("d", [Untrash]), 7, true),
        (build_move("b", false), 8, false),
        (build_move("b", true), 9, true),
        (build_body("d", [ClearParent]), 10, false),
    ];
    for (body, link_index, is_restricted) in steps {
        shard.apply_body(body.clone());
        let extension = read_extension(&shard, "d").unwrap();
        assert_eq!(
            (extension.link_index, extension.is_restricted),
            (Some(link_index), is_restricted),
            "{body:?}"
        );
        assert_eq!(shard.machine.version().state.get(&untrash_key).unwrap(), None);
    }
    assert_replayed(&shard);
}

#[test]
fn unblock_keeps_its_record_and_a_deletion_drops_it() {
    let (mut shard, user) = (TestShard::new(100), build_user("u"));
    let key = compute_key("d", EntryPosition::for_block(&user));
    let steps = [
        (Unblock(user.clone()), Unchanged, None),
        (Block(user.clone()), Changed, Some((true, 1))),
        (Block(user.clone()), Unchanged, Some((true, 1))),
        (Unblock(user.clone()), Changed, Some((false, 3))),
        (Delete, Changed, None),
    ];
    for (index, (change, outcome, expected)) in steps.into_iter().enumerate() {
        assert_eq!(shard.apply_body(build_body("d", [change])), outcome);
        let record = read_record::<BlockRecord>(&shard, key);
        assert_eq!(record.map(|it| (it.is_blocked, it.changed_index)), expected);
        assert_eq!(read_extension(&shard, "d").unwrap().has_blocks, index > 0);
    }
}

#[test]
fn late_widening_follows_no_block_restriction_or_confirmation() {
    let [block, unblock] =
        [Block, Unblock].map(|change| build_body("d", [change(build_user("u"))]));
    let grant = build_body("d", [Grant(build_user("other"), Role::Viewer)]);
    let addition = build_group_body(GroupChange::Add(build_user("u")));
    let cases = [
        (unblock, block.clone()),
        (grant, block.clone()),
        (build_move("a", false), build_move("a", true)),
        (build_move("b", true), IndexWrite::ConfirmParent(build_id("d")).into()),
        (addition, IndexWrite::ConfirmAbsent(build_edge()).into()),
    ];
    for is_restored in [false, true] {
        for (late_body, body) in cases.clone() {
            let mut shard = TestShard::new(100);
            [block.clone(), build_move("a", true)]
                .into_iter()
                .for_each(|it| _ = shard.apply_body(it));
            let late_write = shard.build_write(late_body.clone());
            assert_eq!(shard.apply_body(body), Unchanged);
            if is_restored {
                shard.restore_machine();
            }
            assert_eq!(shard.apply_write(&late_write), Some(Rejected(StaleBase)), "{late_body:?}");
            assert_eq!(shard.apply_body(late_body), Changed);
        }
    }
}

#[test]
fn confirmation_is_no_narrowing_and_rejects_a_present_edge() {
    let mut shard = TestShard::new(100);
    let other_addition = shard.build_write(build_group_body(GroupChange::Add(build_user("other"))));
    assert_eq!(shard.apply_body(IndexWrite::ConfirmAbsent(build_edge()).into()), Unchanged);
    assert_eq!(shard.apply_write(&other_addition), Some(Changed));
    shard.apply_body(build_group_body(GroupChange::Add(build_user("u"))));
    assert_eq!(shard.apply_body(IndexWrite::ConfirmAbsent(build_edge()).into()), Rejected(Present));
}

#[test]
fn group_takes_more_subgroups_than_a_document_takes_groups() {
    let mut shard = TestShard::new(100);
    let changes = (0..1_000).map(|id| GroupChange::Add(Principal::Group(build_id(id)))).collect();
    assert_eq!(shard.apply_body(WriteBody::Group { group: build_id("g"), changes }), Changed);
    let key = ObjectKey::for_group(&build_id("g")).to_header_key();
    assert!(read_record::<Header>(&shard, key).unwrap().has_subgroups());
}

#[test]
fn prune_keeps_a_reverse_record_that_was_renewed() {
    let mut shard = TestShard::new(100);
    let position = EntryPosition::FIRST_REVERSE.with_target(&build_id("g"));
    let key = ObjectKey::for_memberships(&build_user("u")).to_entry_key(&position);
    for _ in 0..2 {
        shard.apply_body(
            IndexWrite::AddReverse { shard: SHARD, edges: vec![build_edge()], is_permanent: false }
                .into(),
        );
    }
    for (index_max, expected) in [(0, Some(1)), (1, None)] {
        let edges = vec![(build_edge(), index_max)];
        assert_eq!(
            shard.apply_body(IndexWrite::PruneReverse { shard: SHARD, edges }.into()),
            Unchanged
        );
        assert_eq!(read_record::<ReverseRecord>(&shard, key).map(|it| it.written_index), expected);
    }
    assert_replayed(&shard);
}

#[test]
fn departure_record_rejects_only_a_deletion_and_another_parent() {
    let mut shard = TestShard::new(100);
    let steps = [
        (build_move("a", false), Changed),
        (build_departure(None), Rejected(ParentChanged)),
        (build_departure(Some("a")), Unchanged),
        (build_move("a", true), Changed),
        (build_body("d", [Trash]), Changed),
        (build_prune(1), Unchanged),
        (build_move("b", false), Rejected(HasDepartures)),
        (build_body("d", [Delete]), Rejected(HasDepartures)),
        (build_prune(2), Unchanged),
        (build_body("d", [Delete]), Changed),
        (build_departure(None), Rejected(DocumentDeleted)),
    ];
    for (body, expected) in steps {
        assert_eq!(shard.apply_body(body.clone()), expected, "{body:?}");
    }
    assert_replayed(&shard);
}

#[test]
fn document_takes_no_departure_record_for_a_second_or_until_its_move() {
    for is_moved in [false, true] {
        let mut shard = TestShard::new(100);
        shard.apply_body(build_departure(None));
        assert_eq!(shard.apply_body(build_move("a", false)), Rejected(HasDepartures));
        shard.apply_body(build_prune(0));
        shard.timestamp_ms += 999;
        assert_eq!(shard.apply_body(build_departure(None)), Rejected(Contended));
        match is_moved {
            true => assert_eq!(shard.apply_body(build_move("a", false)), Changed),
            false => shard.timestamp_ms += 1,
        }
        assert_eq!(shard.apply_body(build_departure(is_moved.then_some("a"))), Unchanged);
    }
}

#[test]
fn backfill_and_reset_make_the_index_incomplete_and_earlier_bases_stale() {
    let reset = RecoveryReset { id: [1; 16], discarded: DiscardedHistory::default() };
    let causes = [
        (CredentialId(1), IndexWrite::Begin { shard: SHARD, id: [1; 16] }.into()),
        (CredentialId::RECOVERY, RecoveryReset::build_write(SHARD, 1, &[reset])),
    ];
    for (credential, body) in causes {
        let mut shard = TestShard::new(100);
        let is_complete = |shard: &_| {
            read_record::<IndexState>(shard, IndexState::compute_key()).unwrap().is_complete
        };
        shard.apply_body(build_body("other", [Trash]));
        assert!(is_complete(&shard));
        let bodies = [build_move("a", false), build_group_body(GroupChange::Add(build_user("u")))];
        let [early_writes, early_grant] =
            [&bodies[..], &[build_body("d", [Grant(Principal::Anyone, Role::Viewer)])]].map(
                |bodies| Vec::from_iter(bodies.iter().map(|it| shard.build_write(it.clone()))),
            );
        let write = shard.build_write(body);
        shard.apply_commands(&[Command::Write(credential, write)]);
        for write in early_writes {
            assert_eq!(shard.apply_write(&write), Some(Rejected(StaleBase)));
        }
        assert_eq!(shard.apply_write(&early_grant[0]), Some(Changed));
        for (id, expected) in [([0; 16], Rejected(VersionMismatch)), ([1; 16], Unchanged)] {
            assert!(!is_complete(&shard));
            assert_eq!(
                shard.apply_body(
                    IndexWrite::Complete { shard: SHARD, id, scope: IndexScope::All }.into()
                ),
                expected
            );
        }
        assert!(is_complete(&shard));
        bodies.into_iter().for_each(|body| assert_eq!(shard.apply_body(body), Changed));
        assert_replayed(&shard);
    }
}

#[test]
fn older_shard_adds_no_leaf_for_a_new_write_and_gets_no_index_by_itself() {
    let mut shard = TestShard::new(100);
    shard.leader_version = FormatVersion::V4;
    let subgroup = build_group_body(GroupChange::Add(Principal::Group(build_id("other"))));
    for body in [
        build_body("d", [Block(build_user("u"))]),
        build_move("a", true),
        subgroup,
        build_departure(None),
    ] {
        let write = shard.build_write(body);
        assert_eq!(shard.apply_commands(&[Command::Write(CredentialId(1), write)]), []);
    }
    for version in FormatVersion::ACTIVATION_STEPS {
        shard.leader_version = version;
        shard.apply_body(WriteBody::ActivateFormat { shard: SHARD, version });
    }
    assert_eq!(read_record::<IndexState>(&shard, IndexState::compute_key()), None);
}
