//! Reads where the file's documents are in the ledger. A folder is any document that is a parent.

use std::collections::{BTreeSet, HashMap};

use freshledger_client::{Client, ProvenRead};
use freshledger_protocol::{Header, Identifier, ObjectKey, ObjectStatus, Read};
use futures_util::future::try_join_all;
use parking_lot::Mutex;

use crate::ImportError;
use crate::hierarchy::{Hierarchy, READ_BATCH_DOCUMENT_COUNT};
use crate::reads::{read_all, retry_unavailable};
use crate::record::{Record, RecordKey};
use crate::shard::ImportContext;
use crate::spill_queue::Run;

/// The number of documents whose headers one shard reads within one timeout.
const SHARD_BATCH_DOCUMENT_COUNT: usize = 512;
/// A chain that is too long passes on a status all the same, up to this many ancestors.
const LISTED_ANCESTORS_MAX: usize = 256;

/// An index into [`Folders::nodes`].
pub(crate) type NodeIndex = usize;

/// An interrupted import of release 0.4.0 may have left a document in a folder whose id has this prefix.
const PLACEHOLDER_ID_PREFIX: &str = "import-placeholder-";

/// What a move writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Link {
    pub(crate) parent: Option<NodeIndex>,
    pub(crate) is_restricted: bool,
}

/// What a row does to the hierarchy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Change {
    Move(Link),
    Deletion,
}

impl Change {
    /// Returns the parent after this change. A deleted document has none.
    pub(crate) fn get_parent(self) -> Option<NodeIndex> {
        match self {
            Self::Move(link) => link.parent,
            Self::Deletion => None,
        }
    }
}

/// A folder, or all other documents of the file that have these values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    pub(crate) parent: Option<NodeIndex>,
    pub(crate) status: ObjectStatus,
    /// See [`Hierarchy::is_kept`].
    pub(crate) is_kept: bool,
    pub(crate) change: Option<Change>,
    /// Whether the log forbids `change`. Its row is already counted.
    pub(crate) is_skipped: bool,
    /// Whether the document has had a block.
    pub(crate) has_blocks: bool,
    /// Whether it is restricted before `change`.
    pub(crate) is_restricted: bool,
}

impl Node {
    fn from_header(header: &ProvenRead, ids: &mut Interner<Identifier>) -> Self {
        Self {
            parent: find_ledger_parent(header).map(|id| ids.intern(id)),
            status: header.status(),
            has_blocks: header.header().is_some_and(Header::has_blocks),
            is_restricted: header.header().is_some_and(Header::is_restricted),
            ..Self::default()
        }
    }

    /// Returns whether a descendant may lack access that the grants of its chain would give.
    pub(crate) fn has_exclusion(&self) -> bool {
        self.has_blocks
            || self.is_restricted
            || matches!(self.change, Some(Change::Move(link)) if link.is_restricted)
    }
}

/// What a deferred row does in the ledger as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// It is the [`Change`] of this node.
    Change(NodeIndex),
    DocumentDeleted,
    /// It repeats the ledger's parent, which is this node.
    Unchanged(Option<NodeIndex>),
    /// It is already counted as skipped, and would change nothing.
    Skipped,
}

/// Numbers distinct values in the order of their first insertion.
#[derive(Debug)]
pub(crate) struct Interner<T> {
    pub(crate) values: Vec<T>,
    pub(crate) indexes: HashMap<T, usize>,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self { values: Vec::new(), indexes: HashMap::new() }
    }
}

impl<T: Clone + Eq + std::hash::Hash> Interner<T> {
    pub(crate) fn intern(&mut self, value: &T) -> usize {
        self.indexes.get(value).copied().unwrap_or_else(|| {
            self.indexes.insert(value.clone(), self.values.len());
            self.values.push(value.clone());
            self.values.len() - 1
        })
    }
}

/// The parents that the file names, those that its documents have in the ledger, and their ancestors.
#[derive(Debug, Default)]
pub(crate) struct Folders {
    /// The ids of the first `nodes`, which are the folders.
    pub(crate) ids: Interner<Identifier>,
    pub(crate) nodes: Vec<Node>,
    /// The line of each folder's change.
    pub(crate) line_numbers: HashMap<NodeIndex, u64>,
    /// The effect of each deferred row of each shard.
    pub(crate) effects: Vec<Vec<Effect>>,
    /// The most ancestors of a valid chain in this cluster's format.
    pub(crate) ancestors_max: usize,
    /// See [`ImportContext::restriction_needs_parent`].
    pub(crate) restriction_needs_parent: bool,
}

impl Folders {
    pub(crate) fn is_folder(&self, node: NodeIndex) -> bool {
        node < self.ids.values.len()
    }

    /// Makes the blocks in `runs` count as written, except those of `unapplied_keys`.
    pub(crate) fn assume_blocks(
        &mut self,
        runs: &[Run],
        unapplied_keys: &BTreeSet<RecordKey>,
    ) -> Result<(), ImportError> {
        for run in runs {
            let indexes = run.map_records(|row| {
                let index = self.ids.indexes.get(&row.key.find_document()?).copied();
                index.filter(|_| !unapplied_keys.contains(&row.key))
            })?;
            indexes.into_iter().flatten().for_each(|index| self.nodes[index].has_blocks = true);
        }
        Ok(())
    }

    /// Returns the node of each document that one of `rows`, which have `effects`, changes.
    pub(crate) fn list_changed_documents(
        &self,
        rows: &[Run],
    ) -> Result<HashMap<Identifier, NodeIndex>, ImportError> {
        let mut nodes = HashMap::new();
        for (run, effects) in rows.iter().zip(&self.effects) {
            let mut effects = effects.iter();
            run.map_records(|row| {
                if let Some(&Effect::Change(node)) = effects.next() {
                    nodes.extend(row.key.find_document().zip(Some(node)));
                }
            })?;
        }
        Ok(nodes)
    }

    /// Returns whether this cluster's format can store `link`.
    pub(crate) fn is_storable(&self, link: Link) -> bool {
        !(self.restriction_needs_parent && link.is_restricted && link.parent.is_none())
    }

    pub(crate) fn is_in_placeholder(&self, node: NodeIndex) -> bool {
        let parent = self.nodes[node].parent.map(|it| self.ids.values[it].as_str());
        parent.is_some_and(|it| it.starts_with(PLACEHOLDER_ID_PREFIX))
    }

    /// Returns whether the chain of `node` in `parents` has no cycle, and is not too long.
    pub(crate) fn has_valid_chain(&self, parents: &[Option<NodeIndex>], node: NodeIndex) -> bool {
        list_chain(parents, Some(node)).take(1 + self.ancestors_max).any(|it| parents[it].is_none())
    }

    pub(crate) fn list_parents(&self) -> Vec<Option<NodeIndex>> {
        self.nodes.iter().map(|node| node.parent).collect()
    }

    /// Returns the parents after every change, whether or not that is valid.
    pub(crate) fn list_file_parents(&self) -> Vec<Option<NodeIndex>> {
        self.nodes.iter().map(|it| it.change.map_or(it.parent, Change::get_parent)).collect()
    }
}

/// Lists `first` and its ancestors, and ends before a cycle returns to `first`.
pub(crate) fn list_chain(
    parents: &[Option<NodeIndex>],
    first: Option<NodeIndex>,
) -> impl Iterator<Item = NodeIndex> + Clone {
    std::iter::successors(first, move |node| parents[*node].filter(|it| Some(*it) != first))
        .take(1 + LISTED_ANCESTORS_MAX)
}

pub(crate) fn list_ancestors(
    parents: &[Option<NodeIndex>],
    node: NodeIndex,
) -> impl Iterator<Item = NodeIndex> + Clone {
    list_chain(parents, Some(node)).skip(1)
}

pub(crate) fn find_ledger_parent(header: &ProvenRead) -> Option<&Identifier> {
    header.parent().map(|parent| &parent.document)
}

/// A document that has a status or a parent in the file.
struct ListedDocument {
    id: Identifier,
    last_key: RecordKey,
    is_kept: bool,
    /// Whether a dry run counts its trash as written.
    is_trashed: bool,
}

pub(crate) struct FolderReader<'a> {
    client: &'a Client,
    hierarchy: &'a Hierarchy,
    context: &'a ImportContext,
    /// The folders, and the file's documents before it is known which of them are folders.
    interners: Mutex<(Interner<Identifier>, Interner<Node>)>,
}

impl<'a> FolderReader<'a> {
    pub(crate) fn new(
        client: &'a Client,
        hierarchy: &'a Hierarchy,
        context: &'a ImportContext,
    ) -> Self {
        let mut ids = Interner::default();
        hierarchy.list_parents().for_each(|id| _ = ids.intern(id));
        Self { client, hierarchy, context, interners: Mutex::new((ids, Interner::default())) }
    }

    /// Reads the header of each document in `header_rows`, and finds the effect of each of
    /// `deferred_rows`. Both have a run for each shard.
    pub(crate) async fn read_folders(
        self,
        header_rows: &[Run],
        deferred_rows: &[Run],
        ancestors_max: usize,
    ) -> Result<Folders, ImportError> {
        let shards = header_rows.iter().cloned().zip(deferred_rows.iter().cloned());
        let mut effects =
            try_join_all(shards.map(|(rows, deferred)| self.read_documents(rows, deferred)))
                .await?;
        let (ids, documents) = self.interners.into_inner();
        let restriction_needs_parent = self.context.restriction_needs_parent;
        let mut folders =
            Folders { ids, ancestors_max, restriction_needs_parent, ..Folders::default() };
        read_ancestors(self.client, &mut folders).await?;
        for run in header_rows.iter().filter(|_| self.context.is_dry_run) {
            run.map_records(|row| {
                let index = row.key.find_document().and_then(|it| folders.ids.indexes.get(&it));
                if let Some(node) = index.map(|it| &mut folders.nodes[*it])
                    && self.context.is_assumed_trash(&row)
                    && node.status == ObjectStatus::Active
                {
                    node.status = ObjectStatus::Trashed;
                }
            })?;
        }
        folders.nodes.extend(documents.values.iter().filter(|it| it.change.is_none()));
        let mut node_indexes = vec![None; documents.values.len()];
        let parents = folders.list_parents();
        for (run, effects) in deferred_rows.iter().zip(&mut effects) {
            let mut effects = effects.iter_mut();
            run.map_records(|row| {
                let Some(effect) = effects.next() else { return };
                let Effect::Change(index) = effect else { return };
                let Node { parent, is_kept, change, is_skipped, .. } = documents.values[*index];
                let is_deleted = |it: NodeIndex| folders.nodes[it].status == ObjectStatus::Deleted;
                // An inherited deletion is as final as the document's own.
                if is_kept && list_chain(&parents, parent).any(is_deleted) {
                    *effect = if is_skipped { Effect::Skipped } else { Effect::DocumentDeleted };
                    return;
                }
                let folder = row.key.find_document().and_then(|it| folders.ids.indexes.get(&it));
                *index = if let Some(&folder) = folder {
                    folders.nodes[folder] =
                        Node { is_kept, change, is_skipped, ..folders.nodes[folder] };
                    folders.line_numbers.insert(folder, row.position);
                    folder
                } else {
                    *node_indexes[*index].get_or_insert_with(|| {
                        folders.nodes.push(documents.values[*index]);
                        folders.nodes.len() - 1
                    })
                };
            })?;
        }
        Ok(Folders { effects, ..folders })
    }

    /// Returns the effects of one shard's `deferred_rows`, with indexes into the interner of documents.
    async fn read_documents(
        &self,
        mut rows: Run,
        mut deferred_rows: Run,
    ) -> Result<Vec<Effect>, ImportError> {
        let mut effects = Vec::new();
        let (mut next_row, mut next_deferred) = (rows.read_record()?, deferred_rows.read_record()?);
        while next_row.is_some() {
            let documents =
                collect_documents(self.hierarchy, self.context, &mut next_row, &mut rows)?;
            let objects = documents.iter().map(|document| ObjectKey::for_document(&document.id));
            let reads = Vec::from_iter(objects.map(|object| Read::Header { object }));
            let headers = read_all(self.client, &reads).await?;
            let (ids, nodes) = &mut *self.interners.lock();
            for (document, header) in documents.into_iter().zip(headers) {
                let is_trashed = document.is_trashed && header.status() == ObjectStatus::Active;
                let mut node = Node {
                    status: if is_trashed { ObjectStatus::Trashed } else { header.status() },
                    is_kept: document.is_kept,
                    ..Node::from_header(&header, ids)
                };
                while let Some(mut row) = next_deferred.take_if(|row| row.key <= document.last_key)
                {
                    if self.context.restriction_needs_parent {
                        row.remove_top_level_restriction();
                    }
                    let is_skipped = self.context.skipped_changes.lock().contains(&row.key);
                    let is_restricted = row.find_restriction().unwrap_or_else(|| {
                        is_skipped && node.is_restricted
                            || self.context.kept_restrictions.lock().contains(&row.key)
                    });
                    let parent = row.find_parent().map(|id| ids.intern(id));
                    let change = match row.is_deletion() {
                        true => Change::Deletion,
                        false => Change::Move(Link { parent, is_restricted }),
                    };
                    let is_deleted = header.status() == ObjectStatus::Deleted;
                    let is_unchanged = !row.is_deletion()
                        && (parent, is_restricted) == (node.parent, node.is_restricted);
                    effects.push(if is_skipped && (is_deleted || is_unchanged) {
                        Effect::Skipped
                    } else if is_deleted {
                        Effect::DocumentDeleted
                    } else if is_unchanged {
                        Effect::Unchanged(node.parent)
                    } else {
                        (node.change, node.is_skipped) = (Some(change), is_skipped);
                        Effect::Change(nodes.intern(&node))
                    });
                    next_deferred = deferred_rows.read_record()?;
                }
                if node.change.is_none() && node.parent.is_some() {
                    nodes.intern(&node);
                }
            }
        }
        Ok(effects)
    }
}

/// Adds the ancestors of `folders.ids` to them, and a node for each.
async fn read_ancestors(client: &Client, folders: &mut Folders) -> Result<(), ImportError> {
    while let unread @ [_, ..] = &folders.ids.values[folders.nodes.len()..] {
        let batch = &unread[..unread.len().min(READ_BATCH_DOCUMENT_COUNT)];
        let headers = read_chains(client, batch).await?;
        // Parents are appended to the ids, so this also takes those that the same read has covered.
        while let Some(header) =
            folders.ids.values.get(folders.nodes.len()).and_then(|id| headers.get(id))
        {
            folders.nodes.push(Node::from_header(header, &mut folders.ids));
        }
    }
    Ok(())
}

/// Returns the headers of `documents` and of the ancestors in their valid chains.
pub(crate) async fn read_chains(
    client: &Client,
    documents: &[Identifier],
) -> Result<HashMap<Identifier, ProvenRead>, ImportError> {
    retry_unavailable(|| async {
        let headers = client.read_ancestor_headers(documents).await.into_iter();
        headers.map(|(id, header)| Ok((id, header?))).collect()
    })
    .await
}

/// Returns the next documents of `rows`, starting at `next_row`. It skips the rows of accounts.
fn collect_documents(
    hierarchy: &Hierarchy,
    context: &ImportContext,
    next_row: &mut Option<Record>,
    rows: &mut Run,
) -> Result<Vec<ListedDocument>, ImportError> {
    let mut documents = Vec::new();
    while documents.len() < SHARD_BATCH_DOCUMENT_COUNT
        && let Some(mut row) = std::mem::replace(next_row, rows.read_record()?)
    {
        let (is_deleted, is_trashed) = (row.is_deletion(), context.is_assumed_trash(&row));
        if let Some(parent_row) = next_row.take_if(|next| next.key.has_same_object(&row.key)) {
            (row, *next_row) = (parent_row, rows.read_record()?);
        }
        if let Some(id) = row.key.find_document() {
            let is_kept = !is_deleted && hierarchy.is_kept(row.find_parent());
            documents.push(ListedDocument { id, is_kept, is_trashed, last_key: row.key });
        }
    }
    Ok(documents)
}
