//! Makes a `revoke-all` reject a write that has an expiry, without a wait for that expiry.
//!
//! Such a write may follow any narrowing of its object, except of an entry that it widens itself. So the
//! import first grants an expired entry, the *guard*, to a new principal. It repeats that grant in the
//! write, whose base follows the guard and precedes every unseen fence. The first pass of a `revoke-all`
//! revokes the guard. A later write then widens that entry and is rejected, and the second pass finds
//! the rows of an earlier one.

use std::collections::BTreeSet;

use freshledger_protocol::{
    Access, Assignment, DocumentChange, GroupChange, Identifier, Principal, Role, UnixTime,
    WriteBody,
};

use crate::record::{Attribute, Object, Record, RecordKey, Value};

const GUARD_EXPIRY: UnixTime = UnixTime(1);
const GUARD_ID_PREFIX: &str = "import-guard-";

/// The guards that the log has shown. Any import may use or remove each, since none is granted twice.
#[derive(Debug, Default)]
pub(crate) struct Guards {
    present_keys: BTreeSet<RecordKey>,
    /// An object's history can be read again after the leaves that follow it.
    removed_keys: BTreeSet<RecordKey>,
}

impl Guards {
    /// Records `change`, whose attribute is from [`split_guard_assignment`].
    pub(crate) fn record_change(&mut self, change: Record) {
        if change.value.is_none() {
            self.record_removal(change.key);
        } else if !self.removed_keys.contains(&change.key) {
            self.present_keys.insert(change.key);
        }
    }

    pub(crate) fn record_removal(&mut self, key: RecordKey) {
        self.present_keys.remove(&key);
        self.removed_keys.insert(key);
    }

    pub(crate) fn list_keys(&self) -> impl Iterator<Item = &RecordKey> {
        self.present_keys.iter()
    }

    /// Returns a guard of the object of `row_key`.
    pub(crate) fn find_key(&self, row_key: &RecordKey) -> Option<&RecordKey> {
        // A guard sorts before the rows of its object.
        self.present_keys.range(..row_key).next_back().filter(|it| it.has_same_object(row_key))
    }
}

/// Returns what `assignment` does to a guard, if its principal can be one. Only a guard's grant has a value.
pub(crate) fn split_guard_assignment(
    assignment: Assignment<'_>,
) -> Option<(Attribute, Option<Value>)> {
    let Assignment::Entry(Principal::Service(id), access) = assignment else { return None };
    let is_guard = matches!(access, Some(Access { expires_at: Some(GUARD_EXPIRY), .. }));
    id.as_str()
        .starts_with(GUARD_ID_PREFIX)
        .then(|| (Attribute::Guard(id.clone()), is_guard.then_some(Value::Active)))
}

/// Returns the write that gives the object of `row_key` a new guard, unless that is an account.
pub(crate) fn build_guard_grant(row_key: &RecordKey) -> Option<WriteBody> {
    let mut body = match row_key.decode_fields().0 {
        Object::Document(document) => WriteBody::Document { document, changes: Vec::new() },
        Object::Group(group) => WriteBody::Group { group, changes: Vec::new() },
        Object::User(_) | Object::Service(_) => return None,
    };
    let id = format!("{GUARD_ID_PREFIX}{:016x}", rand::random::<u64>());
    insert_grant(&mut body, Identifier::parse("guard", &id).expect("the id is valid"));
    Some(body)
}

/// Repeats the grant of the guard with `guard_key` in `body`.
pub(crate) fn add_guard(body: &mut WriteBody, guard_key: &RecordKey) {
    insert_grant(body, decode_guard(guard_key).1);
}

fn insert_grant(body: &mut WriteBody, id: Identifier) {
    let principal = Principal::Service(id);
    match body {
        WriteBody::Document { changes, .. } => {
            changes.insert(0, DocumentChange::GrantUntil(principal, Role::Viewer, GUARD_EXPIRY));
        }
        WriteBody::Group { changes, .. } => {
            changes.insert(0, GroupChange::AddUntil(principal, GUARD_EXPIRY));
        }
        _ => unreachable!("an account has no guard"),
    }
}

/// Returns the write that removes the guard with `guard_key`.
pub(crate) fn build_guard_removal(guard_key: &RecordKey) -> WriteBody {
    let (object, id) = decode_guard(guard_key);
    let principal = Principal::Service(id);
    match object {
        Object::Document(document) => {
            WriteBody::Document { document, changes: vec![DocumentChange::Revoke(principal)] }
        }
        Object::Group(group) => {
            WriteBody::Group { group, changes: vec![GroupChange::Remove(principal)] }
        }
        Object::User(_) | Object::Service(_) => unreachable!("an account has no guard"),
    }
}

fn decode_guard(guard_key: &RecordKey) -> (Object, Identifier) {
    match guard_key.decode_fields() {
        (object, Attribute::Guard(id)) => (object, id),
        (_, attribute) => unreachable!("{attribute:?} is no guard"),
    }
}
