//! Reads where the file's documents are in the ledger. A folder is any document that is a parent.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use freshledger_client::{Client, ProvenRead};
use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Read};
use futures_util::future::try_join_all;

use crate::ImportError;
use crate::hierarchy::{Hierarchy, READ_BATCH_DOCUMENT_COUNT};
use crate::reads::{read_all, retry_unavailable};
use crate::record::{Record, RecordKey, Value};
use crate::spill_queue::Run;

/// The number of documents whose headers one shard reads within one timeout.
const SHARD_BATCH_DOCUMENT_COUNT: usize = 512;

/// Which of the file's documents a folder holds in the ledger. See [`Hierarchy::is_kept`].
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Children {
    pub(crate) has_kept: bool,
    pub(crate) has_moved: bool,
    pub(crate) has_unmoved: bool,
    pub(crate) has_unmoved_kept: bool,
}

impl Children {
    fn merge(&mut self, other: Self) {
        self.has_kept |= other.has_kept;
        self.has_moved |= other.has_moved;
        self.has_unmoved |= other.has_unmoved;
        self.has_unmoved_kept |= other.has_unmoved_kept;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Folder {
    pub(crate) parent: Option<Identifier>,
    pub(crate) is_deleted: bool,
    pub(crate) children: Children,
}

/// The parents that the file names, those that its documents have in the ledger, and their ancestors.
pub(crate) type Folders = HashMap<Identifier, Folder>;

/// What a deferred row does in the ledger as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// It changes its document's parent, and is not blocked.
    Move,
    DocumentDeleted,
    Other,
}

/// Reads the header of each document in `header_rows`, and returns the effect of each of
/// `deferred_rows`. Both have a run for each shard. A document with a key in `blocked_moves` stays.
pub(crate) async fn read_folders(
    client: &Client,
    hierarchy: &Hierarchy,
    header_rows: &[Run],
    deferred_rows: &[Run],
    blocked_moves: &HashSet<RecordKey>,
) -> Result<(Folders, Vec<Vec<Effect>>), ImportError> {
    let shards = header_rows.iter().cloned().zip(deferred_rows.iter().cloned());
    let reads = shards
        .map(|(rows, deferred)| read_parents(client, hierarchy, rows, deferred, blocked_moves));
    let (parents, effects): (Vec<_>, _) = try_join_all(reads).await?.into_iter().unzip();
    let mut folders =
        Folders::from_iter(hierarchy.list_parents().map(|id| (id.clone(), Folder::default())));
    for (parent, children) in parents.into_iter().flatten() {
        folders.entry(parent).or_default().children.merge(children);
    }
    let mut unread = Vec::from_iter(folders.keys().cloned());
    while !unread.is_empty() {
        let batch = unread.split_off(unread.len().saturating_sub(READ_BATCH_DOCUMENT_COUNT));
        let mut parents = HashSet::new();
        let read_batch = || async {
            let headers = client.read_ancestor_headers(&batch).await.into_iter();
            headers.map(|(id, header)| Ok((id, header?))).collect::<Result<Vec<_>, _>>()
        };
        for (id, header) in retry_unavailable(read_batch).await? {
            let folder = folders.entry(id).or_default();
            folder.parent = find_ledger_parent(&header).cloned();
            folder.is_deleted = header.status() == ObjectStatus::Deleted;
            parents.extend(folder.parent.clone());
        }
        // A chain that is too long continues beyond one read, and passes on a deletion all the same.
        for parent in parents {
            if let Entry::Vacant(entry) = folders.entry(parent) {
                unread.push(entry.key().clone());
                entry.insert(Folder::default());
            }
        }
    }
    Ok((folders, effects))
}

pub(crate) fn find_ledger_parent(header: &ProvenRead) -> Option<&Identifier> {
    header.parent().map(|parent| &parent.document)
}

/// A document that has a status or a parent in the file.
struct ListedDocument {
    last_key: RecordKey,
    read: Read,
    is_kept: bool,
}

/// Returns the ledger's parents of the documents in one shard's `rows`.
async fn read_parents(
    client: &Client,
    hierarchy: &Hierarchy,
    mut rows: Run,
    mut deferred_rows: Run,
    blocked_moves: &HashSet<RecordKey>,
) -> Result<(HashMap<Identifier, Children>, Vec<Effect>), ImportError> {
    let mut parents = HashMap::<_, Children>::new();
    let (row_count, mut effects) = (deferred_rows.remaining_count() as usize, Vec::new());
    let (mut next_row, mut next_deferred) = (rows.read_record()?, deferred_rows.read_record()?);
    while next_row.is_some() {
        let documents = collect_documents(hierarchy, &mut next_row, &mut rows)?;
        let reads = Vec::from_iter(documents.iter().map(|document| document.read));
        let headers = read_all(client, &reads).await?;
        for (ListedDocument { last_key, is_kept, .. }, header) in documents.into_iter().zip(headers)
        {
            let (parent, mut is_moved) = (find_ledger_parent(&header), false);
            while let Some(row) = next_deferred.take_if(|row| row.key <= last_key) {
                let is_own = row.key.has_same_object(&last_key);
                effects.push(if is_own && header.status() == ObjectStatus::Deleted {
                    Effect::DocumentDeleted
                } else if matches!(row.value, Some(Value::Parent(_)))
                    && row.find_parent() != parent
                    && !blocked_moves.contains(&row.key)
                {
                    is_moved = true;
                    Effect::Move
                } else {
                    Effect::Other
                });
                next_deferred = deferred_rows.read_record()?;
            }
            if let Some(parent) = parent {
                parents.entry(parent.clone()).or_default().merge(Children {
                    has_kept: is_kept,
                    has_moved: is_moved,
                    has_unmoved: !is_moved,
                    has_unmoved_kept: is_kept && !is_moved,
                });
            }
        }
    }
    effects.resize(row_count, Effect::Other);
    Ok((parents, effects))
}

/// Returns the next documents of `rows`, starting at `next_row`. It skips the rows of accounts.
fn collect_documents(
    hierarchy: &Hierarchy,
    next_row: &mut Option<Record>,
    rows: &mut Run,
) -> Result<Vec<ListedDocument>, ImportError> {
    let mut documents = Vec::new();
    while documents.len() < SHARD_BATCH_DOCUMENT_COUNT
        && let Some(mut row) = std::mem::replace(next_row, rows.read_record()?)
    {
        let is_deleted = row.is_deletion();
        if let Some(parent_row) = next_row.take_if(|next| next.key.has_same_object(&row.key)) {
            (row, *next_row) = (parent_row, rows.read_record()?);
        }
        if let Some(document) = row.key.find_document() {
            documents.push(ListedDocument {
                read: Read::Header { object: ObjectKey::for_document(&document) },
                is_kept: !is_deleted && hierarchy.is_kept(row.find_parent()),
                last_key: row.key,
            });
        }
    }
    Ok(documents)
}
