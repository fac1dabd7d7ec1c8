//! Predicts the reads of ancestors and memberships that checks will need. A wrong prediction
//! costs only time.

use std::borrow::Borrow;

use freshledger_merkle::state::{Key, PageAccess, PageError, StateTree, prefetch_records};
use freshledger_protocol::limits::{ACCESS_RECORD_LIMIT, GROUP_HINTS_MAX};
use freshledger_protocol::{
    Entry, EntryPosition, Header, ObjectKey, ObjectKind, Parent, Principal, Read, Role, decode,
};

use crate::ShardVersion;

/// The shards whose documents are prefetched together. They stay in the L1 cache until they are read.
const PREFETCH_SHARD_COUNT: usize = 8;

/// What the checks of a restore will probably read next. Each list has at most [`GROUP_HINTS_MAX`] items.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RestoreHints {
    /// The reads of memberships.
    pub reads: Vec<Read>,
    /// Each document that has a parent, followed by its ancestors and their groups.
    pub chains: Vec<Vec<ObjectKey>>,
}

/// Yields `shards`, each soon after a prefetch of the records that its hints read.
pub fn prefetch_for_hints<R: AsRef<[Read]>, V: Borrow<ShardVersion>>(
    shards: &[(R, V)],
) -> impl Iterator<Item = &(R, V)> {
    shards.chunks(PREFETCH_SHARD_COUNT).flat_map(|chunk| {
        prefetch_records(chunk.iter().flat_map(|(reads, version)| {
            let documents = reads.as_ref().iter().filter(|it| matches!(it, Read::Access { .. }));
            documents.map(|read| (&version.borrow().state, read.object().to_header_key()))
        }));
        chunk
    })
}

/// Appends to `hints` what depends on each [`Read::Access`] among `reads`.
/// It skips the records whose pages are not cached.
pub fn append_hints(reads: &[Read], state: &StateTree, hints: &mut RestoreHints) {
    let first_index = hints.chains.len();
    for read in reads {
        if hints.reads.len().max(hints.chains.len()) >= GROUP_HINTS_MAX {
            break;
        }
        let Read::Access { object, position } = *read else { continue };
        let Ok((Some(parent), base_role)) = append_own_groups(read, state, &mut hints.reads) else {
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
    for read in reads {
        if hints.len() < GROUP_HINTS_MAX {
            _ = append_own_groups(read, state, hints);
        }
    }
    hints.truncate(GROUP_HINTS_MAX);
}

/// If `read` is a [`Read::Access`], appends a read of each group that would raise its principal's role.
/// Returns the document's parent and, if it has one, the role without groups.
fn append_own_groups(
    read: &Read,
    state: &StateTree,
    hints: &mut Vec<Read>,
) -> Result<(Option<Box<Parent>>, Option<Role>), PageError> {
    let Read::Access { object: document, position } = *read else { return Ok((None, None)) };
    let (header_key, access) = (document.to_header_key(), PageAccess::CachedOnly);
    let (mut parent, mut base_role, mut groups) = (None, None, Vec::new());
    let visit_record = |key: &Key, value: &[u8]| {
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
    let last_key = document.to_entry_key(&EntryPosition::LAST_INDIRECT);
    state.visit_range(
        &header_key,
        &last_key,
        ACCESS_RECORD_LIMIT as usize,
        access,
        visit_record,
    )?;
    if groups.is_empty() && parent.is_none() {
        return Ok((None, None));
    }
    let value = state.get_with_access(&document.to_entry_key(&position), access)?;
    if let Some(Ok(Entry { principal, role, expires_at: None, .. })) = value.as_deref().map(decode)
        && !matches!(principal, Principal::Group(_))
    {
        base_role = base_role.max(role);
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
