//! The objects that clients work on, and random calls to them. They are few, so that calls conflict.

use freshledger_protocol::{
    DocumentChange, EntryPosition, GroupChange, Identifier, LinkHash, ObjectKey, Principal, Read,
    Role, ShardId, WriteBody,
};
use rand::RngExt;

use crate::random::Random;
use crate::{Call, Config, Revocation};

pub(crate) const DOCUMENT_COUNT: u32 = 3;
pub(crate) const USER_COUNT: u32 = 2;
pub(crate) const GROUP_COUNT: u32 = 2;

pub(crate) fn build_identifier(number: u32) -> Identifier {
    Identifier::parse("id", number.to_string()).expect("a number is a valid identifier")
}

/// Returns the user with this number.
pub fn build_user(user: u32) -> Principal {
    Principal::User(build_identifier(user))
}

/// Returns the group with this number.
pub fn build_group(group: u32) -> Principal {
    Principal::Group(build_identifier(group))
}

fn compute_link_hash() -> LinkHash {
    LinkHash::from_token(&Identifier::parse("token", "0123456789abcdef").expect("it is valid"))
}

/// Returns the only link, named by its token.
pub fn build_link() -> Principal {
    Principal::Link(compute_link_hash())
}

/// Returns that link as a listing names it. A grant to it may only change its role.
pub fn build_listed_link() -> Principal {
    Principal::Link(LinkHash::from_listed(*compute_link_hash().as_bytes()))
}

/// Returns a call that revokes all grants of the document with this number.
pub fn build_revoke_all(document: u32) -> Call {
    build_revocation(document, false, Vec::new())
}

/// Returns a call that empties the document or group with this number, apart from `except`.
pub(crate) fn build_revocation(number: u32, is_group: bool, except: Vec<Principal>) -> Call {
    Call::RevokeAll(Revocation { id: build_identifier(number), is_group, except })
}

/// Returns a write of one change to the document with this number.
pub fn build_document_write(document: u32, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_identifier(document), changes: vec![change] }
}

/// Returns a move of the document with this number into `parent`.
pub fn build_move(document: u32, parent: Option<u32>) -> WriteBody {
    build_document_write(document, DocumentChange::for_parent(parent.map(build_identifier)))
}

pub(crate) fn build_restricted_move(document: u32, parent: u32) -> WriteBody {
    build_document_write(document, DocumentChange::for_move(Some(build_identifier(parent)), true))
}

pub(crate) fn build_membership_query(group: u32, user: u32) -> Call {
    Call::IsMember(build_identifier(group), build_user(user))
}

/// Returns a write of one change to the group with this number.
pub fn build_group_write(group: u32, change: GroupChange) -> WriteBody {
    WriteBody::Group { group: build_identifier(group), changes: vec![change] }
}

/// Returns a check of a user's access to a document.
pub fn build_check(document: u32, user: u32) -> Call {
    Call::Check(build_identifier(document), build_user(user))
}

/// Returns a restore that checks each pair of a document and a user.
pub fn build_restore(checks: impl IntoIterator<Item = (u32, u32)>) -> Call {
    let build_pair = |(document, user)| (build_identifier(document), build_user(user));
    Call::Restore(checks.into_iter().map(build_pair).collect())
}

/// Returns the read of a random user's membership of a random group.
pub(crate) fn generate_membership_read(random: &mut Random) -> Read {
    Read::Entry {
        object: ObjectKey::for_group(&build_identifier(random.random_range(0..GROUP_COUNT))),
        position: EntryPosition::for_principal(&build_user(random.random_range(0..USER_COUNT))),
    }
}

/// Returns a call that writes to every shard.
pub(crate) fn build_write_to_all_shards(shard_count: u8) -> Call {
    let writes = (0..shard_count).map(ShardId).map(|shard| {
        (0..u32::MAX)
            .map(|document| build_document_write(document, DocumentChange::Revoke(build_user(0))))
            .find(|body| body.compute_shard(shard_count) == shard)
            .expect("every shard has a document")
    });
    Call::Write(writes.collect())
}

pub(crate) fn generate_call(random: &mut Random) -> Call {
    let build_call = random.choose_from(&[Call::Write, Call::AwaitedWrite, Call::ExpiringWrite]);
    match random.random_range(0..10) {
        0..=4 => build_call(vec![generate_write(random)]),
        5 => build_call((0..3).map(|_| generate_write(random)).collect()),
        _ => generate_read(random),
    }
}

pub(crate) fn generate_read(random: &mut Random) -> Call {
    let (document, user) =
        (random.random_range(0..DOCUMENT_COUNT), random.random_range(0..USER_COUNT));
    match random.random_range(0..8) {
        0 => Call::GetHeads,
        1 | 2 => build_reads(document, random.random_range(0..GROUP_COUNT), &build_user(user)),
        3 | 4 => build_restore((0..DOCUMENT_COUNT).map(|document| (document, user))),
        _ => build_check(document, user),
    }
}

/// Returns the reads that a check makes. A check does not return them, so the observer cannot see them.
fn build_reads(document: u32, group: u32, user: &Principal) -> Call {
    let position = EntryPosition::for_principal(user);
    Call::Read(vec![
        Read::Access { object: ObjectKey::for_document(&build_identifier(document)), position },
        Read::Entry { object: ObjectKey::for_group(&build_identifier(group)), position },
        Read::Header { object: ObjectKey::for_account(user) },
    ])
}

fn generate_write(random: &mut Random) -> WriteBody {
    let user = build_user(random.random_range(0..USER_COUNT));
    let group = random.random_range(0..GROUP_COUNT);
    let principal = match random.random_range(0..10) {
        0 => Principal::Anyone,
        1..=4 => build_group(group),
        _ => user.clone(),
    };
    // Deletions are final, so they are rare.
    let change = match random.random_range(0..100) {
        0 => return WriteBody::DeleteAccount(user),
        1..=14 => return build_group_write(group, GroupChange::Add(user)),
        15..=22 => return build_group_write(group, GroupChange::Remove(user)),
        23..=24 => DocumentChange::Delete,
        25..=28 => DocumentChange::Trash,
        29..=36 => DocumentChange::Untrash,
        37..=62 => DocumentChange::Revoke(principal),
        _ => DocumentChange::Grant(principal, random.choose_from(&Role::ALL)),
    };
    build_document_write(random.random_range(0..DOCUMENT_COUNT), change)
}

impl Config {
    pub(crate) fn build_actor(&self, process_id: u64) -> Option<Principal> {
        self.has_actors.then(|| build_user(process_id as u32))
    }
}
