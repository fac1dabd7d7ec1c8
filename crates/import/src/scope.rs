//! Decides whether two rows can lie on one path of access.
//!
//! A path leads from an account through its groups and one grant to a folder, and down to a document.
//! Each row concerns either one account or all, and either one subtree or all documents.

use std::collections::HashSet;

use freshledger_protocol::Principal;

use crate::record::{Attribute, Object, RecordKey};

/// The parts that a path has only once, as bits.
type Parts = u8;
const GRANT: Parts = 1;
/// The grant or the membership that names the account itself.
const FIRST_EDGE: Parts = 2;

/// The paths on which a row can lie, apart from their documents. The default is every path.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scope {
    account: Option<Principal>,
    parts: Parts,
}

impl Scope {
    pub(crate) fn from_key(key: &RecordKey) -> Self {
        let (principal, parts) = match key.decode_fields() {
            (Object::Document(_), Attribute::Entry(Principal::Group(_))) => (None, GRANT),
            (Object::Document(_), Attribute::Entry(grantee)) => (Some(grantee), GRANT | FIRST_EDGE),
            (_, Attribute::Entry(member)) if member.is_account() => (Some(member), FIRST_EDGE),
            (_, Attribute::Block(account)) => (Some(account), 0),
            (Object::User(id), _) => (Some(Principal::User(id)), 0),
            (Object::Service(id), _) => (Some(Principal::Service(id)), 0),
            _ => (None, 0),
        };
        Self { account: principal.filter(Principal::is_account), parts }
    }

    /// Returns whether the row can deny a path, rather than be one of its edges.
    pub(crate) fn is_denial(&self) -> bool {
        self.parts == 0
    }
}

#[derive(Debug, Default)]
pub(crate) struct ScopeSet {
    scopes: HashSet<Scope>,
    /// The parts of all `scopes`.
    parts: HashSet<Parts>,
}

impl ScopeSet {
    pub(crate) fn insert(&mut self, scope: &Scope) {
        self.parts.insert(scope.parts);
        self.scopes.insert(scope.clone());
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.scopes.is_empty()
    }

    /// Returns whether one path can have both `scope` and a member of this set.
    pub(crate) fn intersects(&self, scope: &Scope) -> bool {
        self.parts.iter().filter(|parts| *parts & scope.parts == 0).any(|&parts| {
            let contains = |account| self.scopes.contains(&Scope { account, parts });
            scope.account.is_none() || contains(None) || contains(scope.account.clone())
        })
    }
}
