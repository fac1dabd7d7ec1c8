//! Checks a listing against the true history: each item held during it and appears once, and no item
//! with an unchanged access path is missing.

use std::collections::BTreeSet;

use freshledger_client::{
    DecidingGrant, DocumentQuery, ListedChild, ListedDocument, ListedGroup, ListedPrincipal,
    PrincipalQuery,
};
use freshledger_protocol::{
    Assignment, FormatVersion, Identifier, ObjectKey, ObjectStatus, Principal, Role, WriteBody,
};

use super::chains::Chain;
use super::stable_records::StableRecords;
use super::{CheckTimes, Observer};
use crate::violation::check_property;
use crate::{Counter, Violation};

/// What a listing asks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ListingQuery {
    /// An account's documents.
    Documents(DocumentQuery),
    /// A document's accounts, and `anyone`.
    Principals(PrincipalQuery),
    /// A document's children.
    Children(Identifier),
    /// An account's groups.
    Groups(Principal),
}

#[derive(Debug)]
pub(crate) enum ListedItem {
    Document(ListedDocument),
    Principal(ListedPrincipal),
    Child(ListedChild),
    Group(ListedGroup),
}

/// The identity of an item.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ItemId {
    Document(Identifier),
    Principal(Principal),
}

impl ListedItem {
    fn to_id(&self) -> ItemId {
        match self {
            Self::Document(ListedDocument { document, .. })
            | Self::Child(ListedChild { document, .. }) => ItemId::Document(document.clone()),
            Self::Principal(item) => ItemId::Principal(item.principal.clone()),
            Self::Group(item) => ItemId::Principal(Principal::Group(item.group.clone())),
        }
    }
}

impl Observer {
    /// Checks the `items` of a listing that ends now, after its last page if `is_complete`.
    pub(crate) fn check_listing(
        &mut self,
        times: CheckTimes,
        query: &ListingQuery,
        items: &[ListedItem],
        is_complete: bool,
    ) -> Result<(), Violation> {
        let (records, mut ids) = (StableRecords { observer: self, times }, BTreeSet::new());
        for item in items {
            check_property!(UniqueItem, ids.insert(item.to_id()), "{query:?} repeats {item:?}");
            check_property!(
                ValidItem,
                is_item_possible(records, query, item),
                "no state during {query:?} gives {item:?}"
            );
        }
        let mut required_ids = self.list_known_ids();
        required_ids.retain(|id| is_complete && is_item_required(records, query, id));
        let missing_ids = Vec::from_iter(required_ids.difference(&ids));
        check_property!(CompleteListing, missing_ids.is_empty(), "{query:?} omits {missing_ids:?}");
        if is_complete {
            self.statistics.add_count(Counter::CompleteListing, 1);
            self.statistics.add_count(Counter::RequiredItem, required_ids.len() as u64);
            let changed_count = ids.len() - required_ids.len();
            self.statistics.add_count(Counter::ChangedItem, changed_count as u64);
        }
        Ok(())
    }

    /// Returns whether a backfill can begin, which outdates every page token.
    pub(crate) fn may_begin_backfill(&self) -> bool {
        self.first_format_version < FormatVersion::V5
    }

    /// Lists every document and every principal that a leaf names, except links.
    fn list_known_ids(&self) -> BTreeSet<ItemId> {
        let leaves = self.shards.iter().flat_map(|history| &history.leaves);
        let mut ids = BTreeSet::new();
        for body in leaves.filter_map(|leaf| Some(&leaf.logged.as_ref()?.write.body)) {
            ids.extend(match body {
                WriteBody::Document { document, .. } => Some(ItemId::Document(document.clone())),
                WriteBody::Group { group, .. } => {
                    Some(ItemId::Principal(Principal::Group(group.clone())))
                }
                _ => None,
            });
            ids.extend(body.list_assignments().filter_map(|assignment| match assignment {
                Assignment::Entry(Principal::Link(_), _) => None,
                Assignment::Entry(principal, _) => Some(ItemId::Principal(principal.clone())),
                _ => None,
            }));
        }
        ids
    }
}

fn is_item_required<'a>(
    records: StableRecords<'a>,
    query: &'a ListingQuery,
    id: &'a ItemId,
) -> bool {
    match (query, id) {
        (ListingQuery::Documents(query), ItemId::Document(document)) => {
            let chain = records.find_chain(document, &query.principal).unwrap_or_default();
            let is_ancestor = |folder| chain.iter().skip(1).any(|(id, _)| *id == folder);
            let mut grants = records.list_grants(document, &query.principal).into_iter();
            query.under.as_ref().is_none_or(is_ancestor)
                && grants.any(|(role, grantee, depth)| {
                    role >= query.role
                        && (!query.is_shared || (depth == 0 && *grantee != Principal::Anyone))
                })
        }
        (ListingQuery::Principals(_), ItemId::Principal(Principal::Group(_))) => false,
        (ListingQuery::Principals(query), ItemId::Principal(principal)) => {
            let mut grants = records.list_grants(&query.document, principal).into_iter();
            grants.any(|(role, grantee, _)| {
                role >= query.role && (*grantee != Principal::Anyone || grantee == principal)
            })
        }
        (ListingQuery::Children(parent), ItemId::Document(document)) => {
            records.find_header(document).is_some_and(|it| it.parent.as_ref() == Some(parent))
        }
        (ListingQuery::Groups(member), ItemId::Principal(group @ Principal::Group(_))) => {
            records.list_members(group).contains(member)
        }
        _ => false,
    }
}

fn is_item_possible<'a>(
    records: StableRecords<'a>,
    query: &'a ListingQuery,
    item: &'a ListedItem,
) -> bool {
    let StableRecords { observer, times } = records;
    match (query, item) {
        (ListingQuery::Documents(query), ListedItem::Document(item)) => {
            let access = (&item.document, &query.principal);
            item.role >= query.role
                && is_access_possible(records, access, item.role, &item.grant)
                && may_be_in_scope(records, query, &item.document)
        }
        (ListingQuery::Principals(query), ListedItem::Principal(item)) => {
            let access = (&query.document, &item.principal);
            item.role >= query.role && is_access_possible(records, access, item.role, &item.grant)
        }
        (ListingQuery::Children(parent), ListedItem::Child(item)) => {
            let states = records.list_states(ObjectKey::for_document(&item.document));
            item.status != ObjectStatus::Deleted
                && states.into_iter().any(|state| {
                    (state.parent.as_ref(), state.status, state.is_restricted)
                        == (Some(parent), item.status, item.no_inherit)
                })
        }
        (ListingQuery::Groups(member), ListedItem::Group(item)) => {
            let states = records.list_states(ObjectKey::for_group(&item.group));
            observer.has_had_member(times, &item.group, member)
                && (!item.is_direct || states.iter().any(|it| it.get_entry(member).is_some()))
        }
        _ => false,
    }
}

/// Returns whether `grant` gave `role` at one instant, and no unchanged path gives a higher one.
fn is_access_possible<'a>(
    records: StableRecords<'a>,
    (document, principal): (&'a Identifier, &Principal),
    role: Role,
    grant: &DecidingGrant,
) -> bool {
    role == grant.role
        && records.observer.has_had_grant(records.times, document, principal, grant)
        && records.list_grants(document, principal).iter().all(|(other, ..)| *other <= role)
}

/// Returns whether a state of `document` during the listing meets the `under` and `is_shared` of `query`.
fn may_be_in_scope<'a>(
    records: StableRecords<'a>,
    query: &DocumentQuery,
    document: &'a Identifier,
) -> bool {
    let StableRecords { observer, times } = records;
    let states = records.list_states(ObjectKey::for_document(document));
    let mut grants = states.iter().flat_map(|state| state.entries.values());
    let is_shared = grants.any(|grant| match &grant.principal {
        Principal::Group(group) => observer.has_had_member(times, group, &query.principal),
        grantee => *grantee == query.principal,
    });
    let is_below = |folder: &Identifier| {
        let has_folder = |chain: &Chain| chain.0.iter().skip(1).any(|(id, _)| *id == folder);
        states.iter().any(|state| {
            observer.is_chain_possible(
                Chain(vec![(document, state)]),
                times.started_at,
                &has_folder,
            )
        })
    };
    (is_shared || !query.is_shared) && query.under.as_ref().is_none_or(is_below)
}
