//! Finds the moves, deletions and edges in the body of a write.

use std::collections::BTreeSet;

use freshledger_protocol::{
    Assignment, Edge, FormatVersion, Identifier, ObjectStatus, Principal, WriteBody,
};

/// Returns the document that `body` moves, and its new parent.
pub(super) fn find_move(body: &WriteBody) -> Option<(&Identifier, Option<&Identifier>)> {
    let WriteBody::Document { document, .. } = body else { return None };
    body.list_assignments().rev().find_map(|assignment| match assignment {
        Assignment::Parent(parent, _) => Some((document, parent.map(|parent| &parent.document))),
        _ => None,
    })
}

/// Returns whether `body` changes a subgroup, a restriction or a block.
pub(super) fn needs_hierarchies(body: &WriteBody) -> bool {
    matches!(body, WriteBody::Document { .. } | WriteBody::Group { .. })
        && body.required_version() >= FormatVersion::V5
}

/// Returns the move in `body`, unless the same write deletes its document.
pub(super) fn find_guarded_move(body: &WriteBody) -> Option<(&Identifier, Option<&Identifier>)> {
    find_move(body).filter(|_| find_deleted_document(body).is_none())
}

/// Returns the document that `body` deletes.
pub(super) fn find_deleted_document(body: &WriteBody) -> Option<&Identifier> {
    let WriteBody::Document { document, .. } = body else { return None };
    let is_deletion = |it| matches!(it, Assignment::Status(ObjectStatus::Deleted));
    body.list_assignments().any(is_deletion).then_some(document)
}

/// Returns whether `body` makes a group a member of another.
pub(super) fn adds_subgroup(body: &WriteBody) -> bool {
    let is_subgroup = |it| matches!(it, Assignment::Entry(Principal::Group(_), Some(_)));
    matches!(body, WriteBody::Group { .. }) && body.list_assignments().any(is_subgroup)
}

/// Returns whether `body` may need a reverse record.
pub(super) fn adds_edge(body: &WriteBody) -> bool {
    changes_member(body, true) || matches!(find_guarded_move(body), Some((_, Some(_))))
}

/// Returns whether `body` has a change that adds a member if `is_added`, or else one that removes one.
pub(super) fn changes_member(body: &WriteBody, is_added: bool) -> bool {
    let is_selected =
        |it| matches!(it, Assignment::Entry(_, access) if access.is_some() == is_added);
    matches!(body, WriteBody::Group { .. }) && body.list_assignments().any(is_selected)
}

/// Lists the edges whose last change in `body` is an addition if `is_added`, or else a removal. A move
/// does not name the link that it removes.
pub(super) fn list_edges(body: &WriteBody, is_added: bool) -> Vec<Edge> {
    if let Some((child, Some(parent))) = find_guarded_move(body).filter(|_| is_added) {
        return vec![Edge::Child { child: child.clone(), parent: parent.clone() }];
    }
    let WriteBody::Group { group, .. } = body else { return Vec::new() };
    let mut members = BTreeSet::new();
    let edges = body.list_assignments().rev().filter_map(|assignment| match assignment {
        Assignment::Entry(member, access)
            if members.insert(member) && access.is_some() == is_added =>
        {
            Some(Edge::Member { group: group.clone(), member: member.clone() })
        }
        _ => None,
    });
    edges.collect()
}

pub(super) fn is_account_write(body: &WriteBody) -> bool {
    matches!(body, WriteBody::ResumeAccount(_)) || body.find_disabled_account().is_some()
}
