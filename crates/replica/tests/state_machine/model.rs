//! Compares the state machine with a model of plain maps that searches its whole log.

use std::collections::BTreeMap;

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, Key};
use freshledger_protocol::{
    Command, CredentialId, DocumentChange, Entry, EntryPosition, FormatVersion, GroupChange,
    Header, Identifier, LeafContent, ObjectKey, ObjectKind, ObjectStatus, Outcome, Parent,
    Principal, Rejection, Role, ShardId, UnixTime, UntrashRecord, Version, Write, WriteBody,
    encode, principal_index,
};
use freshledger_replica::state_machine::StateMachine;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::shard::{TIMESTAMP_MS, TestShard, build_body, build_id, build_user};

#[derive(Clone, Default, PartialEq)]
struct Object {
    status: ObjectStatus,
    last_leaf_index: Option<u64>,
    version: Version,
    lowering_index: Option<u64>,
    untrash_index: Option<u64>,
    parent: Option<Identifier>,
    move_index: u64,
    entries: BTreeMap<Principal, Entry>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum WrittenKey {
    Status,
    Parent,
    Entry(Principal),
}

impl Object {
    /// Returns the object after the write at `leaf_index`, and the keys that `body` names.
    fn apply_body(
        &self,
        body: &WriteBody,
        leaf_index: u64,
        is_upgraded: bool,
    ) -> (Self, Vec<WrittenKey>) {
        let set_status = |status| (Self { status, ..self.clone() }, vec![WrittenKey::Status]);
        let changes = match body {
            WriteBody::Document { changes, .. } => changes.clone(),
            WriteBody::Group { changes, .. } => {
                changes.iter().cloned().map(convert_change).collect()
            }
            WriteBody::SuspendAccount(_) => return set_status(ObjectStatus::Suspended),
            WriteBody::ResumeAccount(_) => return set_status(ObjectStatus::Active),
            _ => return set_status(ObjectStatus::Deleted),
        };
        let mut next = self.clone();
        let keys = changes.into_iter().map(|change| next.apply_change(change)).collect();
        for entry in next.entries.values_mut() {
            entry.role = entry.role.filter(|_| matches!(body, WriteBody::Document { .. }));
            entry.added_index = match self.entries.get(&entry.principal) {
                Some(old) if (old.role, old.expires_at) == (entry.role, entry.expires_at) => {
                    old.added_index
                }
                _ => (is_upgraded || entry.role.is_none()).then_some(leaf_index),
            };
        }
        if next.parent != self.parent {
            next.move_index = leaf_index;
        }
        let is_cleared = self.parent.is_some() && next.parent.is_none();
        if is_upgraded && (is_cleared || next.is_wider_than(self, &WrittenKey::Status)) {
            next.untrash_index = Some(leaf_index);
        }
        (next, keys)
    }

    fn apply_change(&mut self, change: DocumentChange) -> WrittenKey {
        let (principal, access) = match change {
            DocumentChange::Grant(principal, role) => (principal, Some((Some(role), None))),
            DocumentChange::GrantUntil(principal, role, time) => {
                (principal, Some((Some(role), Some(time))))
            }
            DocumentChange::Revoke(principal) => (principal, None),
            DocumentChange::Trash => return self.set_status(ObjectStatus::Trashed),
            DocumentChange::Untrash => return self.set_status(ObjectStatus::Active),
            DocumentChange::Delete => {
                (self.parent, self.entries) = Default::default();
                return self.set_status(ObjectStatus::Deleted);
            }
            DocumentChange::SetParent(parent) => return self.set_parent(Some(parent.document)),
            DocumentChange::ClearParent => return self.set_parent(None),
            _ => unreachable!("{change:?} needs format version 5"),
        };
        self.entries.remove(&principal);
        self.entries.extend(access.map(|(role, expires_at)| {
            (
                principal.clone(),
                Entry { principal: principal.clone(), role, added_index: None, expires_at },
            )
        }));
        WrittenKey::Entry(principal)
    }

    fn set_status(&mut self, status: ObjectStatus) -> WrittenKey {
        self.status = status;
        WrittenKey::Status
    }

    fn set_parent(&mut self, parent: Option<Identifier>) -> WrittenKey {
        self.parent = parent;
        WrittenKey::Parent
    }

    fn is_wider_than(&self, old: &Self, key: &WrittenKey) -> bool {
        match key {
            WrittenKey::Status => {
                self.status == ObjectStatus::Active && old.status != ObjectStatus::Active
            }
            WrittenKey::Parent => self.status != ObjectStatus::Deleted && self.parent != old.parent,
            WrittenKey::Entry(principal) => {
                let get_role =
                    |object: &Self| object.entries.get(principal).map(|entry| entry.role);
                let get_end = |object: &Self| {
                    Some(object.entries.get(principal)?.expires_at.unwrap_or(UnixTime::MAX))
                };
                get_role(self) > get_role(old) || get_end(self) > get_end(old)
            }
        }
    }

    fn is_removed(&self, key: &WrittenKey) -> bool {
        match key {
            WrittenKey::Status => self.status == ObjectStatus::Trashed,
            WrittenKey::Parent => true,
            WrittenKey::Entry(principal) => !self.entries.contains_key(principal),
        }
    }
}

fn convert_change(change: GroupChange) -> DocumentChange {
    match change {
        GroupChange::Add(member) => DocumentChange::Grant(member, Role::Viewer),
        GroupChange::AddUntil(member, time) => {
            DocumentChange::GrantUntil(member, Role::Viewer, time)
        }
        GroupChange::Remove(member) => DocumentChange::Revoke(member),
    }
}

#[derive(Default)]
struct Model {
    objects: BTreeMap<ObjectKey, Object>,
    leaves: Vec<LeafContent>,
    last_written: BTreeMap<(ObjectKey, WrittenKey), u64>,
    last_narrowed: BTreeMap<ObjectKey, u64>,
    is_upgraded: bool,
    /// The number of leaves of version 1.
    old_leaf_count: u64,
}

impl Model {
    fn apply_write(&mut self, credential: CredentialId, write: &Write, window: u64) -> Option<u64> {
        let size = self.leaves.len() as u64;
        let is_copy = |leaf: &LeafContent| matches!(leaf, LeafContent::Write { write: other, .. } if other == write);
        if let Some(index) = self.leaves.iter().position(is_copy) {
            return Some(index as u64).filter(|index| index + window >= size);
        }
        if !(write.base_size..write.base_size + window).contains(&size) {
            return None;
        }
        let object_key = write.body.compute_object_key();
        let get_object = |key| self.objects.get(&key).cloned().unwrap_or_default();
        let mut object = get_object(object_key);
        let (next, keys) = object.apply_body(&write.body, size, self.is_upgraded);
        self.old_leaf_count += u64::from(!self.is_upgraded);
        let narrowing_index = match write.base_size < self.old_leaf_count {
            true => object.last_leaf_index,
            false => self.last_narrowed.get(&object_key).copied(),
        };
        let is_narrowed = self.is_upgraded
            && !write.request_id.is_unexpired_at(TIMESTAMP_MS)
            && narrowing_index >= Some(write.base_size);
        let is_lowering = keys.iter().any(|key| {
            *key != WrittenKey::Status && !next.is_removed(key) && object.is_wider_than(&next, key)
        });
        let is_stale = |key: &WrittenKey| {
            is_narrowed
                || self.last_written.get(&(object_key, key.clone())) >= Some(&write.base_size)
        };
        let outcome = if get_object(ObjectKey::for_credential(credential)).status
            == ObjectStatus::Deleted
        {
            Outcome::Rejected(Rejection::CredentialRevoked)
        } else if (object_key.kind, object.status) == (ObjectKind::Document, ObjectStatus::Deleted)
        {
            Outcome::Rejected(Rejection::DocumentDeleted)
        } else if object.status == ObjectStatus::Deleted && next.status != object.status {
            Outcome::Rejected(Rejection::AccountDeleted)
        } else if write.if_version.is_some_and(|version| version != object.version) {
            Outcome::Rejected(Rejection::VersionMismatch)
        } else if keys.iter().any(|key| next.is_wider_than(&object, key) && is_stale(key)) {
            Outcome::Rejected(Rejection::StaleBase)
        } else {
            self.last_written.extend(keys.iter().map(|key| ((object_key, key.clone()), size)));
            if next == object { Outcome::Unchanged } else { Outcome::Changed }
        };
        let is_narrowing = is_lowering || keys.iter().any(|key| next.is_removed(key));
        if is_narrowing && !matches!(outcome, Outcome::Rejected(_)) {
            self.last_narrowed.insert(object_key, size);
        }
        if outcome == Outcome::Changed {
            let lowering_index =
                (self.is_upgraded && is_lowering).then_some(size).or(next.lowering_index);
            object = Object { version: Some(size), lowering_index, ..next };
        }
        let previous_leaf_index = object.last_leaf_index.replace(size);
        self.objects.insert(object_key, object);
        self.leaves.push(LeafContent::Write {
            credential,
            write: write.clone(),
            outcome,
            previous_leaf_index,
        });
        Some(size)
    }

    fn list_records(&self) -> BTreeMap<Key, Vec<u8>> {
        let mut records = BTreeMap::new();
        for (key, object) in self.objects.clone() {
            let Object {
                status,
                last_leaf_index,
                version,
                lowering_index,
                untrash_index,
                parent,
                move_index,
                entries,
            } = object;
            if let Some(index) = untrash_index.filter(|_| status != ObjectStatus::Deleted) {
                let value = encode(&UntrashRecord { leaf_index: index });
                records.insert(key.to_entry_key(&EntryPosition::UNTRASH), value);
            }
            if let Some(index) = lowering_index.filter(|_| status != ObjectStatus::Deleted) {
                let position = EntryPosition { section: 0xff, digest: [0xff; 32] };
                records.insert(key.to_entry_key(&position), encode(&index));
            }
            let parent = parent.map(|document| Parent { document, added_index: move_index }.into());
            let header = Header {
                status,
                last_leaf_index: last_leaf_index.unwrap(),
                version,
                parent,
                extension: None,
            };
            records.insert(key.to_header_key(), encode(&header));
            for (principal, entry) in entries {
                records.insert(
                    key.to_entry_key(&EntryPosition::for_principal(&principal)),
                    encode(&entry),
                );
            }
        }
        records
    }
}

#[derive(Debug, Clone)]
enum Operation {
    Write {
        credential: u32,
        base_age: i64,
        if_version: Option<bool>,
        body: WriteBody,
        is_expired: bool,
    },
    Retry {
        age: usize,
    },
}

fn generate_body() -> impl Strategy<Value = WriteBody> {
    let accounts = vec![build_user(0), Principal::Service(build_id(0))];
    let others =
        vec![Principal::Anyone, Principal::Group(build_id(0)), "link:token".parse().unwrap()];
    let (principal, account) = (select([accounts.clone(), others].concat()), select(accounts));
    let document_change = prop_oneof![
        40 => (principal.clone(), select(&Role::ALL[..])).prop_map(|(principal, role)| DocumentChange::Grant(principal, role)),
        20 => principal.prop_map(DocumentChange::Revoke),
        20 => select(vec![DocumentChange::Trash, DocumentChange::Untrash]),
        1 => Just(DocumentChange::Delete),
    ];
    let group_change = prop_oneof![
        account.clone().prop_map(GroupChange::Add),
        account.clone().prop_map(GroupChange::Remove),
    ];
    let revocation = WriteBody::RevokeCredential { shard: ShardId(0), credential: CredentialId(0) };
    prop_oneof![
        30 => (0..2, vec(document_change, 1..4)).prop_map(|(id, changes)| build_body(id, changes)),
        15 => (0..2, vec(group_change, 1..4))
            .prop_map(|(id, changes)| WriteBody::Group { group: build_id(id), changes }),
        2 => account.prop_map(WriteBody::DeleteAccount),
        1 => Just(revocation),
    ]
}

fn generate_version_3_body() -> impl Strategy<Value = WriteBody> {
    let expiry = prop::option::weighted(0.7, (1..4u64).prop_map(UnixTime));
    let document_change = prop_oneof![
        20 => (select(&Role::ALL[..2]), expiry.clone()).prop_map(|(role, time)| DocumentChange::for_grant(build_user(0), role, time)),
        20 => prop::option::of((2..4).prop_map(build_id)).prop_map(DocumentChange::for_parent),
        1 => Just(DocumentChange::Delete),
    ];
    let build_addition = |time| WriteBody::Group {
        group: build_id(0),
        changes: vec![GroupChange::for_member(build_user(0), time)],
    };
    prop_oneof![
        4 => generate_body(),
        3 => vec(document_change, 1..4).prop_map(|changes| build_body(0, changes)),
        1 => expiry.prop_map(build_addition),
        1 => select(vec![WriteBody::SuspendAccount(build_user(0)), WriteBody::ResumeAccount(build_user(0))]),
    ]
}

fn generate_operation(body: impl Strategy<Value = WriteBody>) -> impl Strategy<Value = Operation> {
    let write = (0..4u32, -1..8i64, prop::option::weighted(0.2, any::<bool>()), body);
    prop_oneof![
        5 => (write, any::<bool>()).prop_map(|((credential, base_age, if_version, body), is_expired)| {
            Operation::Write { credential, base_age, if_version, body, is_expired }
        }),
        1 => (0..16usize).prop_map(|age| Operation::Retry { age }),
    ]
}

/// Each element of `entries` holds an entry's operations, and whether a restart follows it.
/// The first `old_entry_count` entries have version 1, and the others `new_version`.
fn compare_with_model(
    window: u64,
    entries: Vec<(Vec<Operation>, bool)>,
    chunk_size: usize,
    old_entry_count: usize,
    new_version: FormatVersion,
) {
    let (mut shard, mut model, mut sent) = (TestShard::new(window), Model::default(), Vec::new());
    for (index, (operations, is_restarted)) in entries.into_iter().enumerate() {
        model.is_upgraded = index >= old_entry_count;
        shard.leader_version = if model.is_upgraded { new_version } else { FormatVersion::V1 };
        let (mut commands, mut expected_indexes) = (Vec::new(), Vec::new());
        for operation in operations {
            let mut age = 0;
            match operation {
                Operation::Retry { age: retry_age } => age = retry_age,
                Operation::Write { credential, base_age, if_version, body, is_expired } => {
                    let object = model.objects.get(&body.compute_object_key());
                    let if_version =
                        if_version.map(|is_current| object.filter(|_| is_current)?.version);
                    let base_size = (model.leaves.len() as u64).saturating_add_signed(-base_age);
                    let mut write = Write { base_size, if_version, ..shard.build_write(body) };
                    write.request_id =
                        write.request_id.with_expiry(TIMESTAMP_MS + u64::from(!is_expired));
                    sent.push((CredentialId(credential), write));
                }
            }
            let Some((credential, write)) = sent.iter().nth_back(age) else { continue };
            commands.push(Command::Write(*credential, write.clone()));
            if write.body.validate().is_ok() {
                expected_indexes.push(model.apply_write(*credential, write, window));
            }
        }
        assert_eq!(shard.apply_commands(&commands), expected_indexes);
        let records = shard.machine.version().state.scan(&KEY_MIN, &KEY_MAX, usize::MAX).unwrap();
        // The principal index has its own model.
        let index_prefix =
            (new_version == FormatVersion::V3).then(|| encode(&principal_index::OBJECT));
        let is_modeled =
            |key: &Key| index_prefix.as_ref().is_none_or(|prefix| !key.starts_with(prefix));
        let records = records
            .into_iter()
            .filter(|(key, _)| is_modeled(key))
            .map(|(key, value)| (key, value.to_vec()));
        assert_eq!(BTreeMap::from_iter(records), model.list_records());
        if is_restarted {
            shard.restore_machine();
        }
    }
    let leaves = (0..shard.log.size()).map(|index| shard.decode_leaf(index).content);
    assert_eq!(Vec::from_iter(leaves), model.leaves);

    let mut replayed = StateMachine::new(shard.config);
    shard.log.leaves().chunks(chunk_size).for_each(|chunk| replayed.replay_leaves(chunk).unwrap());
    assert_eq!(replayed.version().head, shard.machine.version().head);
}

proptest! {
    #[test]
    fn apply_restore_and_replay_agree_with_the_model(
        window in 1..12u64,
        entries in vec((vec(generate_operation(generate_body()), 0..6), prop::bool::weighted(0.2)), 1..40),
        chunk_size in 1..20usize,
        old_entry_count in 0..20usize,
    ) {
        compare_with_model(window, entries, chunk_size, old_entry_count, FormatVersion::V2);
    }

    #[test]
    fn moves_expiries_and_suspensions_agree_with_the_model(
        window in 1..12u64,
        entries in vec((vec(generate_operation(generate_version_3_body()), 0..6), prop::bool::weighted(0.2)), 1..40),
        chunk_size in 1..20usize,
    ) {
        compare_with_model(window, entries, chunk_size, 0, FormatVersion::V3);
    }
}
