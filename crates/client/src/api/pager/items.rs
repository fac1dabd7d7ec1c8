//! The items of each listing, from its candidates and their checks.

use freshledger_listing::{Candidate, ListedChild, ListedGrant, ListedGroup};
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_verifier::DecidingGrant;
use serde::Serialize;

/// Takes a candidate, and the grant by which its check has allowed. Returns `None` if it is no item.
pub(super) type BuildItem<Item> = fn(Candidate, Option<Box<DecidingGrant>>) -> Option<Item>;

/// A document that the listed principal may access.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ListedDocument {
    /// The document.
    pub document: Identifier,
    /// The principal's highest role.
    pub role: Role,
    /// A grant that gives that role.
    pub grant: Box<DecidingGrant>,
}

/// A principal that may access the listed document.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ListedPrincipal {
    /// The principal. A link has only the hash of its token.
    pub principal: Principal,
    /// Its highest role.
    pub role: Role,
    /// A grant that gives that role.
    pub grant: Box<DecidingGrant>,
}

pub(super) fn build_document(
    candidate: Candidate,
    grant: Option<Box<DecidingGrant>>,
) -> Option<ListedDocument> {
    let (Candidate::Document(document, _), Some(grant)) = (candidate, grant) else { return None };
    Some(ListedDocument { document, role: grant.role, grant })
}

pub(super) fn build_principal(
    candidate: Candidate,
    grant: Option<Box<DecidingGrant>>,
) -> Option<ListedPrincipal> {
    let (Candidate::Principal(principal, _), Some(grant)) = (candidate, grant) else { return None };
    Some(ListedPrincipal { principal, role: grant.role, grant })
}

pub(super) fn build_child(
    candidate: Candidate,
    _: Option<Box<DecidingGrant>>,
) -> Option<ListedChild> {
    if let Candidate::Child(child) = candidate { Some(child) } else { None }
}

pub(super) fn build_grant(
    candidate: Candidate,
    _: Option<Box<DecidingGrant>>,
) -> Option<ListedGrant> {
    if let Candidate::Grant(grant) = candidate { Some(grant) } else { None }
}

pub(super) fn build_group(
    candidate: Candidate,
    path: Option<Box<DecidingGrant>>,
) -> Option<ListedGroup> {
    match (candidate, path) {
        (Candidate::Group(group), _) | (Candidate::UnprovenGroup(group), Some(_)) => Some(group),
        _ => None,
    }
}
