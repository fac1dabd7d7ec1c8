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
    /// Whether it has a sufficient grant to a root grantee.
    pub(super) is_root: bool,
    /// Whether one such grant is old, and so are the memberships that lead to its grantee.
    pub(super) is_old_root: bool,
    /// Whether old, unrestricted links lead to an ancestor that is an old root.
    pub(super) has_old_root_above: bool,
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
    /// The principals whose grants apply. For a root grantee, the value is the age of its memberships.
    grantees: HashMap<Principal, Option<EdgeAge>>,
    /// The principals whose grants make a root, in the order of a breadth-first search.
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
        let list_groups = |age| match principal {
            Principal::Anyone | Principal::Link(_) => Ok(Vec::new()),
            _ => find_groups(records, principal, (age, time))
                .map(|groups| groups.into_iter().map(|it| Principal::Group(it.group)).collect()),
        };
        let (mut root_grantees, old_groups) =
            (list_groups(EdgeAge::Any)?, list_groups(EdgeAge::Old)?);
        let mut grantees = HashMap::from([(Principal::Anyone, None)]);
        grantees.extend(root_grantees.iter().map(|it| (it.clone(), Some(EdgeAge::Any))));
        grantees.extend(old_groups.into_iter().map(|it| (it, Some(EdgeAge::Old))));
        // A group in a cycle is among its own groups.
        root_grantees.retain(|it| it != principal);
        let is_public = !query.is_shared && *principal != Principal::Anyone;
        for grantee in [principal.clone()].into_iter().chain(is_public.then_some(Principal::Anyone))
        {
            grantees.insert(grantee.clone(), Some(EdgeAge::Old));
            root_grantees.push(grantee);
        }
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
        let grants = record.entries().iter().filter_map(|it| Some((it, self.find_grantee(it)?)));
        let (mut role, mut is_root, mut is_old_root) = (None, false, false);
        for (grant, age) in grants {
            role = role.max(grant.role);
            if let Some(age) = age.filter(|_| grant.role >= Some(self.query.role)) {
                is_root = true;
                is_old_root |= age == EdgeAge::Old && self.records.is_old_entry(record, grant);
            }
        }
        let inherited = parent.filter(|_| !record.header().is_some_and(Header::is_restricted));
        let ancestor_count = parent.map_or(0, |parent| parent.ancestor_count + 1);
        Node {
            record,
            ancestor_count,
            role: role.max(inherited.and_then(|it| it.role)),
            is_root,
            is_old_root,
            has_old_root_above: self.records.has_old_link(record)
                && inherited.is_some_and(|it| it.is_old_root || it.has_old_root_above),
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

    /// If `grant` applies, returns its principal's value in `grantees`.
    fn find_grantee(&self, grant: &Entry) -> Option<Option<EdgeAge>> {
        let is_unexpired = !grant.is_expired_at(self.time);
        self.grantees.get(&grant.principal).copied().filter(|_| is_unexpired)
    }

    /// Returns whether `node` is proven not to have been a root since the pass began. A group that the
    /// principal has left is no longer among `grantees`.
    pub(super) fn was_never_root(&self, node: Node<'a, Proof>) -> bool {
        let is_sufficient = |grant: &Entry| grant.role >= Some(self.query.role);
        !node.record.entries().iter().any(is_sufficient)
            && self.records.has_old_version(node.record)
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
