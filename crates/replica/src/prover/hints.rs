//! Predicts the reads of ancestors and memberships that checks will need. A wrong prediction
//! costs only time.

use std::borrow::Borrow;

use freshledger_merkle::state::{Key, PageAccess, PageError, StateTree, prefetch_records};
use freshledger_protocol::limits::{ACCESS_RECORD_LIMIT, GROUP_HINTS_MAX};
use freshledger_protocol::{
    Entry, EntryPosition, Header, ObjectKey, ObjectKind, Principal, Read, Role, decode,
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
        let Ok((Some(parent), base_role)) = append_own_groups(read, None, state, &mut hints.reads)
        else {
            continue;
        };
        let mut chain = vec![object];
        append_ancestors(&object, parent, state, &mut chain);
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
            _ = append_own_groups(read, None, state, hints);
        }
    }
    hints.truncate(GROUP_HINTS_MAX);
}

/// If `read` is a [`Read::Access`], appends a read of each group that would raise its principal's role.
/// That role is at least `base_role`. Returns the document's parent and, if it has one, the role without
/// groups.
pub(super) fn append_own_groups(
    read: &Read,
    mut base_role: Option<Role>,
    state: &StateTree,
    hints: &mut Vec<Read>,
) -> Result<(Option<ObjectKey>, Option<Role>), PageError> {
    let Read::Access { object: document, position } = *read else { return Ok((None, None)) };
    let (header_key, access) = (document.to_header_key(), PageAccess::CachedOnly);
    let (mut parent, mut groups) = (None, Vec::new());
    let visit_record = |key: &Key, value: &[u8]| {
        if *key == header_key {
            parent = find_parent(value);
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
    parent: ObjectKey,
    state: &StateTree,
    chain: &mut Vec<ObjectKey>,
) {
    chain.push(parent);
    let key = document.to_entry_key(&EntryPosition::ANCESTOR_HINTS);
    if let Ok(Some(value)) = state.get_with_access(&key, PageAccess::CachedOnly) {
        chain.extend(value.chunks(size_of::<ObjectKey>()).flat_map(decode::<ObjectKey>));
    }
}

fn find_parent(header: &[u8]) -> Option<ObjectKey> {
    Some(ObjectKey::for_document(&decode::<Header>(header).ok()?.parent?.document))
}

/// Lists the distinct chains above the documents of each [`Read::Access`], with their groups. It
/// omits a chain of only the parent, which the answer names.
pub fn list_ancestor_chains(reads: &[Read], state: &StateTree) -> Vec<Vec<ObjectKey>> {
    let mut linked = LinkedDocuments::default();
    for key in reads.iter().map(|read| read.object().to_header_key()) {
        if let Ok(Some(header)) = state.get_with_access(&key, PageAccess::CachedOnly) {
            linked.add_record(&key, &header);
        }
    }
    linked.list_chains(reads, state)
}

/// The documents among the records of a proof whose checks can depend on further reads.
#[derive(Default)]
pub(super) struct LinkedDocuments {
    /// Those with a parent or an indirect grant.
    pub(super) documents: Vec<ObjectKey>,
    /// Each parent, with its child.
    parents: Vec<(ObjectKey, ObjectKey)>,
}

impl LinkedDocuments {
    pub(super) fn add_record(&mut self, key: &Key, value: &[u8]) {
        let (&[kind, ref digest @ ..], position) =
            key.split_first_chunk::<{ size_of::<ObjectKey>() }>().expect("a key names its object");
        if kind != ObjectKind::Document as u8 {
            return;
        }
        let document = ObjectKey { kind: ObjectKind::Document, digest: *digest };
        let parent = (position[..2] == [0, 0]).then(|| find_parent(value)).flatten();
        self.parents.extend(parent.map(|parent| (parent, document)));
        if (parent.is_some() || position[0] == EntryPosition::FIRST.section)
            && self.documents.last() != Some(&document)
        {
            self.documents.push(document);
        }
    }

    /// See [`list_ancestor_chains`]. It looks up the chain of each document once.
    pub(super) fn list_chains(&self, reads: &[Read], state: &StateTree) -> Vec<Vec<ObjectKey>> {
        let mut chains = Vec::from_iter(self.parents.iter().filter_map(|(parent, document)| {
            reads
                .iter()
                .find(|it| matches!(it, Read::Access { object, .. } if object == document))?;
            let mut chain = Vec::new();
            append_ancestors(document, *parent, state, &mut chain);
            (chain.len() > 1).then_some(chain)
        }));
        chains.sort_unstable();
        chains.dedup();
        chains
    }
}
