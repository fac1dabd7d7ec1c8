//! Lowers a restored ledger below every state that a [cut](super::cut) leaves possible.
//!
//! At the cut's instant, each key had its value at the backup's head, or one that a leaf of the cut
//! gave it. A restore gives the key the lowest of them: the lowest role with the earliest expiry, and
//! any block, trash, suspension or deletion. An allow is monotonic in each of those, so the restored ledger
//! allows no more than the original did at that instant.
//!
//! Parents have no such order. Either may give more, and no parent at all may lift an inherited trash or
//! block. So a moved or newly restricted document gets a parent in a cycle, which denies until the move is repeated. A trash
//! would outlast that move, and may make an application purge the document.

use std::collections::HashSet;

use freshledger_protocol::{
    Access, Assignment, DocumentChange, GroupChange, Identifier, Leaf, LeafContent, ObjectStatus,
    Outcome, Principal, WriteBody,
};

/// A document that moved or left the trash while the backup fetched its heads, or may have moved later.
#[derive(Debug, Clone)]
pub struct ConcurrentMove {
    /// The document, which the restored ledger denies until it is moved again.
    pub document: Identifier,
    /// The parent that its last move gave it.
    pub parent: Option<Identifier>,
    /// Whether that move left it restricted.
    pub is_restricted: bool,
}

/// Returns the body of `leaf` if that changed its object.
pub(super) fn find_change(leaf: &Leaf) -> Option<&WriteBody> {
    match &leaf.content {
        LeafContent::Write { write, outcome: Outcome::Changed, .. } => Some(&write.body),
        _ => None,
    }
}

pub(super) fn find_move(leaf: &Leaf) -> Option<ConcurrentMove> {
    let body @ WriteBody::Document { document, .. } = find_change(leaf)? else { return None };
    body.list_assignments().rev().find_map(|assignment| match assignment {
        Assignment::Parent(parent, is_restricted) => Some(ConcurrentMove {
            document: document.clone(),
            parent: parent.map(|parent| parent.document.clone()),
            is_restricted,
        }),
        _ => None,
    })
}

/// Returns whether `leaf` gives a document a status that its descendants inherit.
pub(super) fn is_inherited(leaf: &Leaf) -> bool {
    let Some(WriteBody::Document { changes, .. }) = find_change(leaf) else { return false };
    changes.iter().any(|change| matches!(change, DocumentChange::Trash | DocumentChange::Delete))
}

/// Two documents that are each other's parent. Each generation has its own, which nobody has written.
pub(super) struct ParentCycle([Identifier; 2]);

impl ParentCycle {
    pub(super) fn new(manifest_version: u64) -> Self {
        Self(["a", "b"].map(|suffix| {
            let id = format!("freshledger:unknown-parent:{manifest_version}{suffix}");
            Identifier::parse("document", id).expect("the id is short and ASCII")
        }))
    }

    pub(super) fn list_writes(&self) -> [WriteBody; 2] {
        let [first, second] = self.0.clone();
        let changes = vec![DocumentChange::for_parent(Some(second.clone()))];
        [WriteBody::Document { document: first, changes }, self.build_move(second, false)]
    }

    /// Returns the write that puts `document` below the cycle. Its next move keeps `is_restricted`.
    pub(super) fn build_move(&self, document: Identifier, is_restricted: bool) -> WriteBody {
        let changes = vec![DocumentChange::for_move(Some(self.0[0].clone()), is_restricted)];
        WriteBody::Document { document, changes }
    }
}

/// Returns the write that lowers the object of `body` below both its present state and that after
/// `body`, except for its parent. `read_access` returns a principal's present entry in that object.
pub(super) fn build_narrowing<E>(
    body: &WriteBody,
    read_access: impl Fn(&Principal) -> Result<Option<Access>, E>,
) -> Result<Option<WriteBody>, E> {
    let (mut entries, mut status) = (Vec::new(), None);
    let (mut principals, mut accounts, mut blocks) = (HashSet::new(), HashSet::new(), Vec::new());
    // Only the last change to each key counts.
    for assignment in body.list_assignments().rev() {
        match assignment {
            Assignment::Entry(principal, access) if principals.insert(principal) => {
                let present = read_access(principal)?;
                let lowest = present.zip(access).map(|(left, right)| intersect_access(left, right));
                entries.extend((lowest != present).then(|| (principal.clone(), lowest)));
            }
            Assignment::Block(account, is_blocked) if accounts.insert(account) && is_blocked => {
                blocks.push(DocumentChange::Block(account.clone()));
            }
            Assignment::Entry(..) | Assignment::Parent(..) | Assignment::Block(..) => {}
            Assignment::Status(value) => _ = status.get_or_insert(value),
        }
    }
    Ok(match body {
        WriteBody::Document { document, .. } => {
            let mut changes = Vec::from_iter(entries.into_iter().map(|entry| match entry {
                (grantee, Some(Access { role: Some(role), expires_at })) => {
                    DocumentChange::for_grant(grantee, role, expires_at)
                }
                (grantee, _) => DocumentChange::Revoke(grantee),
            }));
            changes.extend(blocks);
            changes.extend(match status {
                Some(ObjectStatus::Trashed) => Some(DocumentChange::Trash),
                Some(ObjectStatus::Deleted) => Some(DocumentChange::Delete),
                _ => None,
            });
            (!changes.is_empty())
                .then(|| WriteBody::Document { document: document.clone(), changes })
        }
        WriteBody::Group { group, .. } => {
            let changes = Vec::from_iter(entries.into_iter().map(|entry| match entry {
                (member, Some(access)) => GroupChange::for_member(member, access.expires_at),
                (member, None) => GroupChange::Remove(member),
            }));
            (!changes.is_empty()).then(|| WriteBody::Group { group: group.clone(), changes })
        }
        _ => body.is_only_narrowing().then(|| body.clone()),
    })
}

fn intersect_access(left: Access, right: Access) -> Access {
    let expires_at = left.expires_at.into_iter().chain(right.expires_at).min();
    Access { role: left.role.min(right.role), expires_at }
}

/// Returns the document of `leaf`, and the status that it gets.
pub(super) fn find_status(leaf: &Leaf) -> Option<(&Identifier, ObjectStatus)> {
    let body @ WriteBody::Document { document, .. } = find_change(leaf)? else { return None };
    body.list_assignments().rev().find_map(|assignment| match assignment {
        Assignment::Status(status) => Some((document, status)),
        _ => None,
    })
}

/// Returns the body of `leaf`, unless that was rejected.
pub(super) fn find_applied_body(leaf: &Leaf) -> Option<&WriteBody> {
    match &leaf.content {
        LeafContent::Write { write, outcome: Outcome::Changed | Outcome::Unchanged, .. } => {
            Some(&write.body)
        }
        _ => None,
    }
}
