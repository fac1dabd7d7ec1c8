//! The grant index, the reverse records of children, and the state of both.

use std::collections::BTreeMap;

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, Key};
use freshledger_protocol::DocumentChange::*;
use freshledger_protocol::Outcome::*;
use freshledger_protocol::Rejection::*;
use freshledger_protocol::{
    DocumentChange, Edge, Entry, EntryPosition, FormatVersion, GranteePrefix, IndexScope,
    IndexState, IndexWrite, IndexedGrant, ObjectKey, Principal, ReverseRecord, Role, ShardId,
    UnixTime, decode,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::hierarchy::{assert_replayed, read_record};
use crate::shard::{TestShard, build_body, build_id, build_user};

const SHARD: ShardId = ShardId(0);
const DOCUMENT_COUNT: usize = 3;
/// Two users whose digests begin with the same 56 bits.
const COLLIDING_IDS: [&str; 2] = ["f0bf6c85ed0629", "9c780bb6948bfb"];

fn list_grantees() -> Vec<Principal> {
    let others = [Principal::Anyone, Principal::Group(build_id(0)), "link:token".parse().unwrap()];
    COLLIDING_IDS.map(build_user).into_iter().chain(others).collect()
}

fn read_index(shard: &TestShard) -> BTreeMap<Key, IndexedGrant> {
    let mut first = KEY_MIN;
    first[..2].copy_from_slice(&[7, 0x80]);
    let records = shard.machine.version().state.scan(&first, &KEY_MAX, usize::MAX).unwrap();
    records.into_iter().map(|(key, value)| (key, IndexedGrant::decode(&value).unwrap())).collect()
}

/// Computes the index from the grants in the state.
fn compute_index(shard: &TestShard) -> BTreeMap<Key, IndexedGrant> {
    let mut index = BTreeMap::new();
    for document in (0..DOCUMENT_COUNT).map(build_id) {
        let [first, last] = [EntryPosition::FIRST, EntryPosition::LAST]
            .map(|position| ObjectKey::for_document(&document).to_entry_key(&position));
        for (_, value) in shard.machine.version().state.scan(&first, &last, usize::MAX).unwrap() {
            let Entry { principal, role, .. } = decode(&value).unwrap();
            let position = EntryPosition::FIRST.with_target(&document);
            let key = GranteePrefix::for_principal(&principal).to_key(&position);
            let grant = IndexedGrant { document: document.clone(), role: Role::Viewer };
            let grant = index.entry(key).or_insert(grant);
            grant.role = grant.role.max(role.unwrap());
        }
    }
    index
}

fn generate_writes() -> impl Strategy<Value = Vec<(usize, Vec<DocumentChange>)>> {
    let expiry = prop::option::of((1..3u64).prop_map(UnixTime));
    let change = prop_oneof![
        30 => (select(list_grantees()), select(&Role::ALL[..]), expiry)
            .prop_map(|(grantee, role, time)| DocumentChange::for_grant(grantee, role, time)),
        20 => select(list_grantees()).prop_map(Revoke),
        3 => select(vec![Trash, Untrash]),
        1 => Just(Delete),
    ];
    vec((0..DOCUMENT_COUNT, vec(change, 1..4)), 0..20)
}

fn apply_changes(shard: &mut TestShard, (document, mut changes): (usize, Vec<DocumentChange>)) {
    changes.truncate(changes.iter().position(|it| *it == Delete).map_or(usize::MAX, |it| it + 1));
    shard.apply_body(build_body(document, changes));
}

proptest! {
    #[test]
    fn index_equals_the_grants_after_a_backfill_and_after_every_later_write(
        old_writes in generate_writes(),
        early_writes in generate_writes(),
        late_writes in generate_writes(),
    ) {
        let mut shard = TestShard::new(100);
        shard.leader_version = FormatVersion::V3;
        old_writes.into_iter().for_each(|write| apply_changes(&mut shard, write));
        prop_assert_eq!(read_index(&shard), BTreeMap::new());
        shard.leader_version = FormatVersion::V5;
        early_writes.into_iter().for_each(|write| apply_changes(&mut shard, write));
        let prefixes = Vec::from_iter(list_grantees().iter().map(GranteePrefix::for_principal));
        let documents = (0..DOCUMENT_COUNT).map(|it| (build_id(it), prefixes.clone())).collect();
        let backfill = IndexWrite::IndexGrants { shard: SHARD, documents };
        prop_assert_eq!(shard.apply_body(backfill.into()), Unchanged);
        prop_assert_eq!(read_index(&shard), compute_index(&shard));
        for write in late_writes {
            apply_changes(&mut shard, write);
            prop_assert_eq!(read_index(&shard), compute_index(&shard));
        }
        assert_replayed(&shard);
    }
}

#[test]
fn revocation_keeps_the_entry_of_another_grantee_with_the_same_prefix() {
    let (mut shard, [first, second]) = (TestShard::new(100), COLLIDING_IDS.map(build_user));
    assert_eq!(GranteePrefix::for_principal(&first), GranteePrefix::for_principal(&second));
    let steps = [
        (Grant(first.clone(), Role::Owner), Some(Role::Owner)),
        (Grant(second.clone(), Role::Viewer), Some(Role::Owner)),
        (Revoke(first), Some(Role::Viewer)),
        (Revoke(second), None),
    ];
    for (change, expected) in steps {
        shard.apply_body(build_body(0, [change]));
        assert!(read_index(&shard).values().map(|grant| grant.role).eq(expected));
    }
}

#[test]
fn deletion_removes_a_thousand_entries() {
    let mut shard = TestShard::new(100);
    for users in [0..1_000, 1_000..1_005] {
        shard.apply_body(build_body(0, users.map(|user| Grant(build_user(user), Role::Viewer))));
    }
    assert_eq!(read_index(&shard).len(), 1_005);
    shard.apply_body(build_body(0, [Delete]));
    assert_eq!(read_index(&shard).len(), 5);
}

#[test]
fn new_backfill_keeps_only_the_grant_index_complete() {
    let mut shard = TestShard::new(100);
    let id = [1; 16];
    let steps = [
        (IndexWrite::Begin { shard: SHARD, id }, [false, true, false]),
        (
            IndexWrite::Complete { shard: SHARD, id, scope: IndexScope::Memberships },
            [true, true, false],
        ),
        (IndexWrite::Complete { shard: SHARD, id, scope: IndexScope::All }, [true; 3]),
    ];
    shard.apply_body(build_body(0, [Trash]));
    for (write, expected) in steps {
        shard.apply_body(write.into());
        let state: IndexState = read_record(&shard, IndexState::compute_key()).unwrap();
        assert_eq!([state.is_complete, state.has_all_grants, state.has_all_children], expected);
        assert_eq!(state.supports_listings(), expected == [true; 3]);
    }
}

#[test]
fn confirmation_fails_for_the_present_parent_and_otherwise_aborts_a_move() {
    let mut shard = TestShard::new(100);
    let build_move = |parent| build_body(0, [DocumentChange::for_parent(Some(build_id(parent)))]);
    let build_confirmation = |parent| {
        IndexWrite::ConfirmAbsent(Edge::Child { child: build_id(0), parent: build_id(parent) })
    };
    shard.apply_body(build_move("a"));
    let late_move = shard.build_write(build_move("b"));
    assert_eq!(shard.apply_body(build_confirmation("a").into()), Rejected(Present));
    assert_eq!(shard.apply_body(build_confirmation("b").into()), Unchanged);
    assert_eq!(shard.apply_write(&late_move), Some(Rejected(StaleBase)));
}

#[test]
fn deletion_records_the_former_parent() {
    let mut shard = TestShard::new(100);
    let key = ObjectKey::for_document(&build_id(0)).to_entry_key(&EntryPosition::FORMER_PARENT);
    shard.apply_body(build_body(0, [DocumentChange::for_parent(Some(build_id("a")))]));
    assert_eq!(read_record::<ReverseRecord>(&shard, key), None);
    shard.apply_body(build_body(0, [DocumentChange::for_parent(Some(build_id("b"))), Delete]));
    let expected = ReverseRecord { target: build_id("a"), written_index: 1 };
    assert_eq!(read_record(&shard, key), Some(expected));
}

#[test]
fn deferred_index_gives_the_same_head_with_grants_that_change_between_runs() {
    let mut shard = TestShard::new(1_000);
    for round in 0..60 {
        let build_change = |user: u64| match (user + round / 4) % 3 {
            0 => DocumentChange::Revoke(build_user(user)),
            role => DocumentChange::Grant(build_user(user), Role::ALL[role as usize]),
        };
        shard.apply_body(build_body(round % 4, (round..round + 1_000).map(build_change)));
    }
    shard.apply_body(build_body(3, [DocumentChange::Delete]));
    let mut machine = freshledger_replica::state_machine::StateMachine::new(shard.config.clone());
    machine.defer_index();
    shard.log.leaves().chunks(7).for_each(|leaves| machine.replay_leaves(leaves).unwrap());
    let expected = shard.machine.version().head;
    assert!(machine.count_deferred_bytes() > 0 && machine.version().head != expected);
    machine.complete_index(|_| Ok::<_, freshledger_merkle::state::PageError>(())).unwrap();
    assert_eq!(machine.version().head, expected);
}
