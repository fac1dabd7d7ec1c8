//! The principals of a document: a merge of the grants of its chain, and of the members of their groups.
//!
//! The order is that of the principals' digests, so none repeats. Each page finds the chain and the
//! groups anew.

use std::collections::BTreeMap;

use freshledger_proof::Hash;
use freshledger_protocol::limits::{CHECK_PAGE_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{
    Entry, EntryPosition, Header, Identifier, ObjectKey, ObjectStatus, Principal, Read, Role,
};
use freshledger_verifier::{Chain, ChainEnd, ReadResult};
use hashbrown::HashSet;

use crate::merge::Merge;
use crate::page::{Flow, PageBuilder};
use crate::position::increment_digest;
use crate::records::Records;
use crate::{Candidate, GROUP_COUNT_MAX, ListingError, PrincipalQuery};

/// Lists `document` and the ancestors whose grants it inherits, each with its grants to `anyone` and to
/// groups. There is none if a read is missing, or if every check of `document` denies.
fn list_granting_documents<'a, Proof>(
    records: &Records<'a, '_, Proof>,
    document: &Identifier,
) -> Vec<&'a ReadResult<Proof>> {
    let position = EntryPosition::for_principal(&Principal::Anyone);
    let find_access = |object| records.find_result(Read::Access { object, position });
    let chain =
        find_access(ObjectKey::for_document(document)).map(|it| Chain::new(it, find_access));
    let chain = chain.filter(|chain| {
        chain.end == ChainEnd::Root
            && chain.list_documents().all(|document| document.status() == ObjectStatus::Active)
    });
    let mut documents = Vec::from_iter(chain.iter().flat_map(Chain::list_documents));
    let restriction =
        documents.iter().position(|it| it.header().is_some_and(Header::is_restricted));
    documents.truncate(restriction.map_or(usize::MAX, |depth| depth + 1));
    documents
}

pub(crate) fn list_principals<Proof>(
    records: &Records<'_, '_, Proof>,
    query: &PrincipalQuery,
    page: &mut PageBuilder,
) -> Result<Flow, ListingError> {
    let documents = list_granting_documents(records, &query.document);
    // The highest sufficient role of `anyone` and of each group.
    let mut grantees = BTreeMap::<Hash, (&Principal, Role)>::new();
    for entry in documents.iter().flat_map(|document| document.entries()) {
        if let Some(role) = find_role(records, entry, None).filter(|role| *role >= query.role) {
            let digest = entry.principal.compute_digest();
            let (_, highest_role) = grantees.entry(digest).or_insert((&entry.principal, role));
            *highest_role = role.max(*highest_role);
        }
    }
    let public_role = grantees.get(&Principal::Anyone.compute_digest()).map(|(_, role)| *role);
    let raise_role = |role: Role| public_role.map_or(role, |it| it.max(role));
    if page.cursor.phase == 0 {
        let old_grants = documents.iter().flat_map(|document| {
            document.entries().iter().filter(|grant| records.is_old_entry(document, grant))
        });
        let old_grantees = HashSet::<_>::from_iter(old_grants.map(|grant| &grant.principal));
        for (digest, (principal, role)) in grantees.range(page.cursor.next_digest..) {
            // A group may have a higher role through a group above it.
            let role = if query.is_for_groups { Role::Owner } else { raise_role(*role) };
            let candidate = Candidate::Principal((*principal).clone(), role);
            if matches!(principal, Principal::Group(_)) == query.is_for_groups {
                if page.add_candidate(candidate, old_grantees.contains(principal)).is_break() {
                    return Ok(Flow::Break(()));
                }
                page.cursor.next_digest = increment_digest(*digest);
            }
        }
        (page.cursor.phase, page.cursor.next_digest) = (1, Hash::default());
    }
    if query.is_for_groups {
        return Ok(Flow::Continue(()));
    }
    let documents = documents.iter().map(|it| (*it.read().object(), None));
    let groups = find_granted_groups(records, &grantees)?.into_iter();
    let sources = Vec::from_iter(documents.chain(groups.map(|(group, role)| (group, Some(role)))));
    Ok(merge_members(records, &sources, query.role, raise_role, page))
}

/// Returns the role of a grant, or `group_role` for a membership, unless `entry` has expired.
fn find_role<Proof>(
    records: &Records<'_, '_, Proof>,
    entry: &Entry,
    group_role: Option<Role>,
) -> Option<Role> {
    entry.role.or(group_role).filter(|_| !entry.is_expired_at(records.start.time))
}

/// Returns the groups among `grantees` and all their subgroups, each with the highest role of its members.
fn find_granted_groups<Proof>(
    records: &Records<'_, '_, Proof>,
    grantees: &BTreeMap<Hash, (&Principal, Role)>,
) -> Result<BTreeMap<ObjectKey, Role>, ListingError> {
    let to_key = |principal: &Principal| match principal {
        Principal::Group(group) => Some(ObjectKey::for_group(group)),
        _ => None,
    };
    let mut roles = BTreeMap::new();
    for role in Role::ALL {
        let granted = grantees.values().filter(|(_, granted_role)| *granted_role == role);
        let mut groups = Vec::from_iter(granted.filter_map(|(principal, _)| to_key(principal)));
        let mut visited = HashSet::new();
        for _ in 0..GROUP_LEVELS_MAX {
            for object in std::mem::take(&mut groups).into_iter().filter(|it| visited.insert(*it)) {
                roles.insert(object, role);
                if roles.len() > GROUP_COUNT_MAX {
                    return Err(ListingError::TooManyGroups);
                }
                let build_read = |start| Read::Subgroups { object, start, limit: CHECK_PAGE_MAX };
                let pages = records.list_pages(EntryPosition::FIRST, build_read);
                let edges = pages.flat_map(ReadResult::entries);
                let edges = edges.filter(|edge| !edge.is_expired_at(records.start.time));
                groups.extend(edges.filter_map(|edge| to_key(&edge.principal)));
            }
        }
    }
    Ok(roles)
}

/// Lists the accounts and links of `sources`: documents, and groups with the role of their members.
fn merge_members<Proof>(
    records: &Records<'_, '_, Proof>,
    sources: &[(ObjectKey, Option<Role>)],
    required_role: Role,
    raise_role: impl Fn(Role) -> Role,
    page: &mut PageBuilder,
) -> Flow {
    // The limits of the ranges depend on their number.
    if records.has_missing_read() {
        return Flow::Break(());
    }
    let start = EntryPosition { digest: page.cursor.next_digest, ..EntryPosition::LAST };
    let ranges =
        Vec::from_iter(sources.iter().map(|&(object, _)| Read::List { object, start, limit: 1 }));
    let Some(mut merge) = Merge::open(records, &ranges, page.limit) else { return Flow::Break(()) };
    page.raise_record_limit(sources.len());
    while let Some((digest, found)) = merge.take_records() {
        let (mut highest_role, mut is_candidate, mut is_old) = (required_role, false, false);
        for &(source_index, (record, index)) in &found {
            let entry = &record.entries()[index];
            if let Some(role) = find_role(records, entry, sources[source_index].1) {
                highest_role = highest_role.max(role);
                is_candidate |= role >= required_role;
                is_old |= records.is_old_entry(record, entry);
            }
        }
        if is_candidate {
            let (_, (record, index)) = found[0];
            let principal = record.entries()[index].principal.clone();
            page.add_candidate(Candidate::Principal(principal, raise_role(highest_role)), is_old)?;
        }
        page.cursor.next_digest = increment_digest(digest);
        // Only the start of a missing page precedes the other ranges' next records.
        page.add_prediction(merge.take_unread_count().min(1.0))?;
        page.count_records(found.len())?;
    }
    Flow::Continue(())
}
