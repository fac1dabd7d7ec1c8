//! Predicts the reads of ancestors, memberships and accounts that checks will need. A wrong prediction
//! costs only time.

use freshledger_merkle::Hash;
use freshledger_merkle::state::{Key, PageAccess, PageError, Query, StateTree};
use freshledger_protocol::account_filter::{Bucket, FilterStage};
use freshledger_protocol::limits::GROUP_HINTS_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, Header, ObjectKey, ObjectKind, Parent, Principal, Read, decode,
};

/// Appends to `hints` the reads that depend on each [`Read::Access`] among `reads`, and the hints for
/// each [`Read::Mark`], up to [`GROUP_HINTS_MAX`]. It skips the records whose pages are not cached.
pub fn append_hints(reads: &[Read], state: &StateTree, hints: &mut Vec<Read>) {
    _ = append_mark_hints(reads, state, hints);
    let mut queries = Vec::new();
    for read in reads {
        if hints.len() >= GROUP_HINTS_MAX {
            break;
        }
        let Read::Access { object, position } = *read else { continue };
        queries.clear();
        read.append_queries(&mut queries);
        _ = append_access_hints(&object, position, &queries, state, hints);
    }
    hints.truncate(GROUP_HINTS_MAX);
}

/// Appends a read of each group that would raise the role on `document` of the principal at
/// `position`, and of each of the document's ancestors. `queries` are those of its [`Read::Access`].
fn append_access_hints(
    document: &ObjectKey,
    position: EntryPosition,
    queries: &[Query],
    state: &StateTree,
    hints: &mut Vec<Read>,
) -> Result<(), PageError> {
    let (header_key, access) = (document.to_header_key(), PageAccess::CachedOnly);
    let (mut parent, mut base_role, mut groups) = (None, None, Vec::new());
    let mut visit_record = |key: &Key, value: &[u8]| {
        if *key == header_key {
            parent = decode::<Header>(value).ok().and_then(|header| header.parent);
            return;
        }
        match decode(value) {
            Ok(Entry { principal: Principal::Group(group), role, .. }) => {
                groups.push((group, role))
            }
            Ok(Entry { role, expires_at: None, .. }) => base_role = base_role.max(role),
            _ => {}
        }
    };
    for Query { first, last, limit } in queries {
        state.visit_range(first, last, *limit as usize, access, &mut visit_record)?;
    }
    let raising_groups = groups.iter().filter(|(_, role)| *role > base_role);
    hints.extend(
        raising_groups
            .map(|(group, _)| Read::Entry { object: ObjectKey::for_group(group), position }),
    );
    let Some(parent) = parent else { return Ok(()) };
    hints.extend(list_ancestors(document, &parent, state).into_iter().map(|digest| Read::Access {
        object: ObjectKey { kind: ObjectKind::Document, digest },
        position,
    }));
    Ok(())
}

/// Lists the digests of `parent`, and of the further ancestors that the last move of `document` stated.
fn list_ancestors(document: &ObjectKey, parent: &Parent, state: &StateTree) -> Vec<Hash> {
    let mut ancestors = vec![ObjectKey::for_document(&parent.document).digest];
    let key = document.to_entry_key(&EntryPosition::ANCESTOR_HINTS);
    if let Ok(Some(digests)) = state.get_with_access(&key, PageAccess::CachedOnly) {
        ancestors.extend_from_slice(digests.as_chunks().0);
    }
    ancestors
}

/// Lists the distinct chains of several ancestors above the documents of each [`Read::Access`].
pub(super) fn list_ancestor_chains(reads: &[Read], state: &StateTree) -> Vec<Vec<Hash>> {
    let mut chains = Vec::from_iter(reads.iter().filter_map(|read| {
        let Read::Access { object, .. } = read else { return None };
        let header =
            state.get_with_access(&object.to_header_key(), PageAccess::CachedOnly).ok()??;
        let parent = decode::<Header>(&header).ok()?.parent?;
        Some(list_ancestors(object, &parent, state)).filter(|chain| chain.len() > 1)
    }));
    chains.sort_unstable();
    chains.dedup();
    chains
}

/// Appends each [`Read::Mark`] of `reads` that is marked, or one hint that the filter is incomplete.
fn append_mark_hints(
    reads: &[Read],
    state: &StateTree,
    hints: &mut Vec<Read>,
) -> Result<(), PageError> {
    if !reads.iter().any(|read| matches!(read, Read::Mark { .. })) {
        return Ok(());
    }
    if !has_complete_filter(state)? {
        hints.push(Read::Header { object: ObjectKey::for_account_filter() });
        return Ok(());
    }
    for read in reads {
        let Read::Mark { fingerprint, .. } = *read else { continue };
        let Query { first, last, .. } = fingerprint.to_bucket_query();
        state.visit_range(
            &first,
            &last,
            1,
            PageAccess::CachedOnly,
            &mut |_: &Key, value: &[u8]| {
                let bucket = Bucket::from_record(fingerprint, value);
                hints.extend(
                    bucket.is_ok_and(|bucket| bucket.contains_mark(fingerprint)).then_some(read),
                );
            },
        )?;
    }
    Ok(())
}

/// Returns whether the account filter in `state` is complete, without a disk read.
pub(crate) fn has_complete_filter(state: &StateTree) -> Result<bool, PageError> {
    let stage = state.get_with_access(&FilterStage::compute_key(), PageAccess::CachedOnly)?;
    Ok(FilterStage::from_record(stage.as_deref()) == Ok(FilterStage::Complete))
}
