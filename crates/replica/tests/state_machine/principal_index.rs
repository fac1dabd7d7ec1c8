//! The principal index, and its migration from version 2.

use std::collections::BTreeMap;

use freshledger_protocol::principal_index::{self, OBJECT};
use freshledger_protocol::{
    Command, DocumentChange, EntryPosition, FormatVersion, GroupChange, LeafContent, Outcome,
    Principal, Role, WriteBody, decode,
};
use freshledger_replica::state_machine::StateMachine;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::shard::{TestShard, WRITER, build_body, build_id, build_user};

/// Returns the version from which the index is complete, and its entries.
fn read_index(shard: &TestShard) -> (Option<u64>, BTreeMap<u64, Option<Principal>>) {
    let state = &shard.machine.version().state;
    let header = state.get(&OBJECT.to_header_key()).unwrap();
    let [first, last] =
        [EntryPosition::FIRST, EntryPosition::LAST].map(|it| OBJECT.to_entry_key(&it));
    let entries = state.scan(&first, &last, usize::MAX).unwrap().into_iter().map(|(key, value)| {
        let (version, principal) = principal_index::parse_entry(decode(&value).unwrap()).unwrap();
        assert_eq!(key, OBJECT.to_entry_key(&principal_index::compute_position(version)));
        (version, principal)
    });
    (header.map(|it| principal_index::get_first_version(&decode(&it).unwrap())), entries.collect())
}

/// Returns the entries of a complete index, from the log alone.
fn compute_expected_entries(shard: &TestShard) -> BTreeMap<u64, Option<Principal>> {
    let mut newest = BTreeMap::new();
    for index in 0..shard.log.size() {
        let leaf = shard.decode_leaf(index);
        if let LeafContent::Write { write, outcome: Outcome::Changed, .. } = leaf.content
            && let Some(principal) = write.body.to_principal()
        {
            let name = (leaf.format_version >= FormatVersion::V3).then(|| principal.clone());
            newest.insert(principal, (index, name));
        }
    }
    newest.into_values().collect()
}

fn generate_body() -> impl Strategy<Value = WriteBody> {
    let build_group_body = |(group, member, is_added)| {
        let build_change = if is_added { GroupChange::Add } else { GroupChange::Remove };
        WriteBody::Group { group: build_id(group), changes: vec![build_change(build_user(member))] }
    };
    prop_oneof![
        4 => (0..50, 0..3, prop::bool::weighted(0.7)).prop_map(build_group_body),
        1 => (0..30).prop_map(|user| WriteBody::DeleteAccount(build_user(user))),
        1 => (0..9).prop_map(|id| build_body(id, [DocumentChange::Trash])),
    ]
}

fn check_index(entries: Vec<Vec<WriteBody>>, old_entry_count: usize, chunk_size: usize) {
    let (mut shard, mut new_write_count) = (TestShard::new(64), 0);
    for (index, bodies) in entries.into_iter().enumerate() {
        let is_old = index < old_entry_count;
        shard.leader_version = if is_old { FormatVersion::V2 } else { FormatVersion::V3 };
        new_write_count += if is_old { 0 } else { bodies.len() };
        let build_command = |body| Command::Write(WRITER, shard.build_write(body));
        let commands = Vec::from_iter(bodies.into_iter().map(build_command));
        shard.apply_commands(&commands);
        let ((first_version, mut actual), mut expected) =
            (read_index(&shard), compute_expected_entries(&shard));
        assert_eq!(first_version.is_some(), new_write_count > 0);
        assert!(actual.iter().all(|(version, name)| expected.get(version) == Some(name)));
        let complete_from = first_version.unwrap_or(u64::MAX);
        assert_eq!(actual.split_off(&complete_from), expected.split_off(&complete_from));
        // There are at most 81 objects, and each write migrates 8.
        assert!(new_write_count < 11 || first_version == Some(0));
    }
    let mut replayed = StateMachine::new(shard.config);
    shard.log.leaves().chunks(chunk_size).for_each(|chunk| replayed.replay_leaves(chunk).unwrap());
    assert_eq!(replayed.version().head, shard.machine.version().head);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn principal_index_agrees_with_the_log_during_and_after_its_migration(
        entries in vec(vec(generate_body(), 0..5), 1..60),
        old_entry_count in 0..45usize,
        chunk_size in 1..20usize,
    ) {
        check_index(entries, old_entry_count, chunk_size);
    }
}

#[test]
fn upgrade_to_version_3_is_no_narrowing() {
    let mut shard = TestShard::new(64);
    let build_grant =
        |user| build_body("plan", [DocumentChange::Grant(build_user(user), Role::Viewer)]);
    shard.leader_version = FormatVersion::V2;
    shard.apply_body(build_grant("a"));
    let mut expired = shard.build_write(build_grant("b"));
    expired.request_id = expired.request_id.with_expiry(0);
    shard.apply_body(build_grant("c"));
    shard.leader_version = FormatVersion::V3;
    shard.apply_body(build_grant("d"));
    assert_eq!(shard.apply_write(&expired), Some(Outcome::Changed));
}
