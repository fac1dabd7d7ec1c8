//! Makes the fence of a `revoke-all` reject a write that has an expiry.
//!
//! Such a write may follow any narrowing of its object, except of an entry that it widens itself. So it
//! also grants an expired entry, the *guard*, to the principal that a fence revokes. The next write removes it.

use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, UnixTime, WriteBody};

const GUARD_EXPIRY: UnixTime = UnixTime(1);

/// Every release revokes this principal in its fence, unless the caller excepts it.
fn build_fence_principal() -> Principal {
    "service:revoke-all-fence-1".parse().expect("the id is valid")
}

/// Adds the guard to `body`, unless that changes an account.
pub(crate) fn add_guard(body: &mut WriteBody) {
    let principal = build_fence_principal();
    match body {
        WriteBody::Document { changes, .. } => {
            changes.insert(0, DocumentChange::GrantUntil(principal, Role::Viewer, GUARD_EXPIRY));
        }
        WriteBody::Group { changes, .. } => {
            changes.insert(0, GroupChange::AddUntil(principal, GUARD_EXPIRY));
        }
        _ => {}
    }
}

/// Returns the write that removes the guard of `body`, if it has one.
pub(crate) fn build_guard_removal(body: &WriteBody) -> Option<WriteBody> {
    match body {
        WriteBody::Document { document, changes } => {
            let DocumentChange::GrantUntil(principal, _, GUARD_EXPIRY) = changes.first()? else {
                return None;
            };
            let changes = vec![DocumentChange::Revoke(build_fence_principal())];
            (*principal == build_fence_principal())
                .then(|| WriteBody::Document { document: document.clone(), changes })
        }
        WriteBody::Group { group, changes } => {
            let GroupChange::AddUntil(principal, GUARD_EXPIRY) = changes.first()? else {
                return None;
            };
            let changes = vec![GroupChange::Remove(build_fence_principal())];
            (*principal == build_fence_principal())
                .then(|| WriteBody::Group { group: group.clone(), changes })
        }
        _ => None,
    }
}
