//! What the chain of one document means for the listed principal. Each ancestor is evaluated once.

use std::cell::RefCell;

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, Header, ObjectKey, ObjectStatus, Principal, Read, Role, UnixTime,
};
use freshledger_verifier::ReadResult;
use hashbrown::HashMap;
use smallvec::SmallVec;

use crate::groups::{EdgeAge, find_groups};
use crate::records::Records;
use crate::{DocumentQuery, ListingError};

/// A document whose whole chain was read.
pub(super) struct Node<'a, Proof> {
    pub(super) record: &'a ReadResult<Proof>,
    pub(super) ancestor_count: usize,
    /// The principal's highest role by the grants alone.
    pub(super) role: Option<Role>,
    /// Whether a status, a block or an invalid chain denies the document and its descendants.
    pub(super) is_denied: bool,
    /// Whether it is below the query's `under`, if there is one.
    pub(super) is_in_scope: bool,
}

// A derived implementation would require `Proof: Copy`.
impl<Proof> Copy for Node<'_, Proof> {}

impl<Proof> Clone for Node<'_, Proof> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Proof> Node<'_, Proof> {
    pub(super) fn get_key(&self) -> ObjectKey {
        *self.record.read().object()
    }

    pub(super) fn is_restricted(&self) -> bool {
        self.record.header().is_some_and(Header::is_restricted)
    }
}

pub(super) struct Access<'a, 'b, Proof> {
    records: &'b Records<'a, 'b, Proof>,
    query: &'b DocumentQuery,
    pub(super) under: Option<ObjectKey>,
    position: EntryPosition,
    /// Decides which grants and memberships have expired.
    time: UnixTime,
    /// The principals whose grants apply, each with whether an old grant to it makes a root.
    grantees: HashMap<Principal, bool>,
    /// Those for which it does, in the order of a breadth-first search.
    pub(super) root_grantees: Vec<Principal>,
    ancestors: RefCell<HashMap<ObjectKey, Node<'a, Proof>>>,
}

impl<'a, 'b, Proof> Access<'a, 'b, Proof> {
    pub(super) fn new(
        records: &'b Records<'a, 'b, Proof>,
        query: &'b DocumentQuery,
        now: UnixTime,
    ) -> Result<Self, ListingError> {
        // Descents need roots on which all pages agree. A shared document's check may allow by another path.
        let time = if query.is_shared { now } else { records.start.time };
        let principal = &query.principal;
        // As in a check, only an account has the access of its groups.
        let list_groups = |age| match principal.is_account() {
            true => find_groups(records, principal, (age, time))
                .map(|groups| groups.into_iter().map(|it| Principal::Group(it.group)).collect()),
            false => Ok(Vec::new()),
        };
        let (groups, mut root_grantees) = (list_groups(EdgeAge::Any)?, list_groups(EdgeAge::Old)?);
        root_grantees.push(principal.clone());
        if !query.is_shared && *principal != Principal::Anyone {
            root_grantees.push(Principal::Anyone);
        }
        let others = groups.into_iter().chain([Principal::Anyone]).map(|it| (it, false));
        let grantees = others.chain(root_grantees.iter().map(|it| (it.clone(), true))).collect();
        let under = query.under.as_ref().map(ObjectKey::for_document);
        let (position, ancestors) = (EntryPosition::for_principal(principal), RefCell::default());
        Ok(Self { records, query, under, position, time, grantees, root_grantees, ancestors })
    }

    /// Returns `None` while the read of `document` or of an ancestor is missing.
    pub(super) fn find_node(&self, document: ObjectKey) -> Option<Node<'a, Proof>> {
        let find_access =
            |object| self.records.find_result(Read::Access { object, position: self.position });
        let (subject, mut ancestors) = (find_access(document)?, self.ancestors.borrow_mut());
        let (mut last, mut parent, mut new_ancestors) = (subject, None, SmallVec::<[_; 8]>::new());
        while let Some(key) = last.parent_key() {
            parent = ancestors.get(key).copied();
            if parent.is_some() {
                break;
            }
            // A cycle ends here too.
            if new_ancestors.len() == ANCESTORS_MAX {
                return Some(Node { is_denied: true, ..self.build_node(subject, None) });
            }
            last = find_access(*key)?;
            new_ancestors.push(last);
        }
        for record in new_ancestors.into_iter().rev() {
            let node = self.build_node(record, parent);
            ancestors.insert(node.get_key(), node);
            parent = Some(node);
        }
        Some(self.build_node(subject, parent))
    }

    fn build_node(
        &self,
        record: &'a ReadResult<Proof>,
        parent: Option<Node<'a, Proof>>,
    ) -> Node<'a, Proof> {
        let grants = record.entries().iter().filter(|grant| self.find_grantee(grant).is_some());
        let inherited = parent.filter(|_| !record.header().is_some_and(Header::is_restricted));
        let ancestor_count = parent.map_or(0, |parent| parent.ancestor_count + 1);
        Node {
            record,
            ancestor_count,
            role: grants.map(|grant| grant.role).fold(inherited.and_then(|it| it.role), Ord::max),
            is_denied: parent.is_some_and(|parent| parent.is_denied)
                || ancestor_count > ANCESTORS_MAX
                || record.status() != ObjectStatus::Active
                || self.is_blocked(record),
            is_in_scope: self.under.is_none_or(|folder| {
                parent.is_some_and(|parent| parent.is_in_scope || parent.get_key() == folder)
            }),
        }
    }

    fn is_blocked(&self, document: &ReadResult<Proof>) -> bool {
        let position = EntryPosition { digest: self.position.digest, ..EntryPosition::FIRST_BLOCK };
        let read = Read::Block { object: *document.read().object(), position };
        self.query.principal.is_account()
            && document.header().is_some_and(Header::has_blocks)
            && (self.records.find_result(read).and_then(ReadResult::block))
                .is_some_and(|block| block.is_blocked)
    }

    /// If `grant` applies, returns whether its principal is a root grantee.
    fn find_grantee(&self, grant: &Entry) -> Option<bool> {
        let is_unexpired = !grant.is_expired_at(self.time);
        self.grantees.get(&grant.principal).copied().filter(|_| is_unexpired)
    }

    /// Returns whether `node` has an old, sufficient grant to one of the root grantees.
    pub(super) fn is_root(&self, node: Node<'a, Proof>) -> bool {
        node.record.entries().iter().any(|grant| {
            grant.role >= Some(self.query.role)
                && self.find_grantee(grant) == Some(true)
                && self.records.is_old_entry(node.record, grant)
        })
    }

    /// Lists `node`, which must not be denied, and its ancestors up to the first restricted one.
    pub(super) fn list_granting_nodes(
        &self,
        node: Node<'a, Proof>,
    ) -> impl Iterator<Item = Node<'a, Proof>> {
        std::iter::successors(Some(node), |child| {
            let parent = child.record.parent_key().filter(|_| !child.is_restricted())?;
            Some(self.ancestors.borrow()[parent])
        })
    }
}
