//! Predicts the reads of ancestors, memberships and accounts that checks will need. A wrong prediction
//! costs only time.

use freshledger_merkle::state::{Key, PageAccess, PageError, Query, StateTree};
use freshledger_protocol::account_filter::{Bucket, FilterStage, Fingerprint};
use freshledger_protocol::limits::GROUP_HINTS_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, Header, ObjectKey, ObjectKind, Parent, Principal, Read, Role, decode,
};

/// What the checks of a restore will probably read next. Each list has at most [`GROUP_HINTS_MAX`] items.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RestoreHints {
    /// The reads of memberships, and the hints for accounts.
    pub reads: Vec<Read>,
    /// Each document that has a parent, followed by its ancestors and their groups.
    pub chains: Vec<Vec<ObjectKey>>,
}

/// Appends to `hints` what depends on each [`Read::Access`] and each [`Read::Mark`] among `reads`.
/// It skips the records whose pages are not cached.
pub fn append_hints(reads: &[Read], state: &StateTree, hints: &mut RestoreHints) {
    _ = append_mark_hints(reads, state, &mut hints.reads);
    let (mut queries, first_index) = (Vec::new(), hints.chains.len());
    for read in reads {
        if hints.reads.len().max(hints.chains.len()) >= GROUP_HINTS_MAX {
            break;
        }
        let Read::Access { object, position } = *read else { continue };
        let Ok((Some(parent), base_role)) =
            append_own_groups(read, state, &mut queries, &mut hints.reads)
        else {
            continue;
        };
        let mut chain = vec![object];
        append_ancestors(&object, &parent, state, &mut chain);
        if base_role < Some(Role::Owner) {
            let groups = chain.iter().filter(|object| object.kind == ObjectKind::Group);
            hints.reads.extend(groups.map(|&object| Read::Entry { object, position }));
        }
        if hints.chains[first_index..].iter().all(|other| other[0] != object) {
            hints.chains.push(chain);
        }
    }
    hints.reads.truncate(GROUP_HINTS_MAX);
}

/// Like [`append_hints`], but only for the groups that the documents of `reads` name themselves.
pub fn append_group_hints(reads: &[Read], state: &StateTree, hints: &mut Vec<Read>) {
    let mut queries = Vec::new();
    for read in reads {
        if hints.len() < GROUP_HINTS_MAX {
            _ = append_own_groups(read, state, &mut queries, hints);
        }
    }
    hints.truncate(GROUP_HINTS_MAX);
}

/// If `read` is a [`Read::Access`], appends a read of each group that would raise its principal's role.
/// Returns the document's parent, and the role without groups. `queries` is a buffer.
fn append_own_groups(
    read: &Read,
    state: &StateTree,
    queries: &mut Vec<Query>,
    hints: &mut Vec<Read>,
) -> Result<(Option<Box<Parent>>, Option<Role>), PageError> {
    let Read::Access { object: document, position } = *read else { return Ok((None, None)) };
    read.append_queries(queries);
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
    for Query { first, last, limit } in queries.drain(..) {
        state.visit_range(&first, &last, limit as usize, access, &mut visit_record)?;
    }
    let raising_groups = groups.iter().filter(|(_, role)| *role > base_role);
    hints.extend(
        raising_groups
            .map(|(group, _)| Read::Entry { object: ObjectKey::for_group(group), position }),
    );
    Ok((parent, base_role))
}

/// Appends `parent` to `chain`, and the ancestors and groups that the last move of `document` stated.
fn append_ancestors(
    document: &ObjectKey,
    parent: &Parent,
    state: &StateTree,
    chain: &mut Vec<ObjectKey>,
) {
    chain.push(ObjectKey::for_document(&parent.document));
    let key = document.to_entry_key(&EntryPosition::ANCESTOR_HINTS);
    if let Ok(Some(value)) = state.get_with_access(&key, PageAccess::CachedOnly) {
        chain.extend(value.chunks(size_of::<ObjectKey>()).flat_map(decode::<ObjectKey>));
    }
}

/// Lists the distinct chains above the documents of each [`Read::Access`], with their groups. It
/// omits a chain of only the parent, which the answer names.
pub fn list_ancestor_chains(reads: &[Read], state: &StateTree) -> Vec<Vec<ObjectKey>> {
    let mut chains = Vec::from_iter(reads.iter().filter_map(|read| {
        let Read::Access { object, .. } = read else { return None };
        let header =
            state.get_with_access(&object.to_header_key(), PageAccess::CachedOnly).ok()??;
        let (parent, mut chain) = (decode::<Header>(&header).ok()?.parent?, Vec::new());
        append_ancestors(object, &parent, state, &mut chain);
        (chain.len() > 1).then_some(chain)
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
    if !has_complete_filter(state, PageAccess::CachedOnly)? {
        hints.push(Read::Header { object: ObjectKey::for_account_filter() });
        return Ok(());
    }
    for read in reads {
        let Read::Mark { fingerprint, .. } = *read else { continue };
        hints.extend(is_marked(fingerprint, state, PageAccess::CachedOnly)?.then_some(read));
    }
    Ok(())
}

/// Returns whether the account filter in `state` has a mark for `fingerprint`, or an unreadable bucket.
fn is_marked(
    fingerprint: Fingerprint,
    state: &StateTree,
    access: PageAccess,
) -> Result<bool, PageError> {
    let (Query { first, last, .. }, mut is_marked) = (fingerprint.to_bucket_query(), false);
    state.visit_range(&first, &last, 1, access, &mut |_: &Key, value: &[u8]| {
        let bucket = Bucket::from_record(fingerprint, value);
        is_marked = bucket.ok().is_none_or(|bucket| bucket.contains_mark(fingerprint));
    })?;
    Ok(is_marked)
}

/// Returns whether the account filter in `state` is complete.
pub(crate) fn has_complete_filter(
    state: &StateTree,
    access: PageAccess,
) -> Result<bool, PageError> {
    let stage = state.get_with_access(&FilterStage::compute_key(), access)?;
    Ok(FilterStage::from_record(stage.as_deref()) == Ok(FilterStage::Complete))
}
