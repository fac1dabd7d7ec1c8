//! The documents that a file names as parents, with their own parents and groups. Other documents take no memory.

use std::collections::{HashMap, HashSet};

use freshledger_client::Client;
use freshledger_protocol::limits::{ANCESTORS_MAX, HINTED_GROUPS_MAX};
use freshledger_protocol::{EntryPosition, Identifier, NewParent, ObjectKey, Principal, Read};

use crate::ImportError;
use crate::reads::read_all;
use crate::record::{Attribute, Object, Record};
use crate::spill_queue::Run;

/// The number of documents whose ancestors are read within one timeout.
pub(crate) const READ_BATCH_DOCUMENT_COUNT: usize = 4_096;

/// The first line that names each parent.
pub(crate) type ParentLines = HashMap<Identifier, u64>;

pub(crate) fn record_parent_line(lines: &mut ParentLines, parent: Identifier, line_number: u64) {
    let first_line = lines.entry(parent).or_insert(line_number);
    *first_line = line_number.min(*first_line);
}

/// The groups with a grant on each document, up to one more than fits into the hints.
type Groups = HashMap<Identifier, Vec<ObjectKey>>;

fn insert_group(groups: &mut Groups, document: &Identifier, group: ObjectKey) {
    let groups = groups.entry(document.clone()).or_default();
    if groups.len() <= HINTED_GROUPS_MAX && !groups.contains(&group) {
        groups.push(group);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Hierarchy {
    parents: HashMap<Identifier, Option<Identifier>>,
    groups: Groups,
    /// The parents that the file deletes.
    deleted: HashSet<Identifier>,
}

impl Hierarchy {
    /// Fails if the parents in `runs` form a cycle or too long a chain.
    pub(crate) fn from_rows<'a>(
        runs: impl Iterator<Item = &'a Run>,
        lines: &ParentLines,
    ) -> Result<Self, ImportError> {
        let parents = lines.keys().map(|id| (id.clone(), None)).collect();
        let mut hierarchy = Self { parents, ..Self::default() };
        for mut rows in runs.filter(|_| !lines.is_empty()).cloned() {
            while let Some(row) = rows.read_record()? {
                hierarchy.record_row(&row);
            }
        }
        hierarchy.validate_chains(lines).map(|()| hierarchy)
    }

    fn record_row(&mut self, row: &Record) {
        let (Object::Document(document), attribute) = row.key.decode_fields() else { return };
        let Some(parent) = self.parents.get_mut(&document) else { return };
        if let Attribute::Entry(Principal::Group(group)) = attribute {
            insert_group(&mut self.groups, &document, ObjectKey::for_group(&group));
        } else if let Some(new_parent) = row.find_parent() {
            *parent = Some(new_parent.clone());
        } else if row.is_deletion() {
            self.deleted.insert(document);
        }
    }

    fn validate_chains(&self, lines: &ParentLines) -> Result<(), ImportError> {
        let invalid = lines.iter().filter(|(id, _)| self.list_chain(id).count() > ANCESTORS_MAX);
        let Some((parent, &line_number)) = invalid.min_by_key(|(_, line)| **line) else {
            return Ok(());
        };
        let chain = Vec::from_iter(self.list_chain(parent));
        let repeated = (1..chain.len()).find(|&index| chain[..index].contains(&chain[index]));
        let reason = match repeated {
            Some(index) => format!("the parents form a cycle through {:?}", chain[index].as_str()),
            None => format!("the document exceeds the limit of {ANCESTORS_MAX} ancestors"),
        };
        Err(ImportError::at_line(line_number, reason))
    }

    pub(crate) fn list_parents(&self) -> impl Iterator<Item = &Identifier> {
        self.parents.keys()
    }

    /// Returns whether the file keeps a document that it gives `parent` and does not delete itself:
    /// whether it deletes none of the ancestors that it names.
    pub(crate) fn is_kept(&self, parent: Option<&Identifier>) -> bool {
        self.deleted.is_empty()
            || parent.is_none_or(|it| !self.list_chain(it).any(|id| self.deleted.contains(id)))
    }

    /// Returns the hierarchy of `parents`, with the groups of the file and of the ledger, so that its
    /// hints are complete.
    pub(crate) async fn read_final_hierarchy(
        &self,
        client: &Client,
        parents: HashMap<Identifier, Option<Identifier>>,
    ) -> Result<Self, ImportError> {
        let mut groups = self.groups.clone();
        for batch in Vec::from_iter(parents.keys()).chunks(READ_BATCH_DOCUMENT_COUNT) {
            let objects = batch.iter().map(|id| ObjectKey::for_document(id));
            let position = EntryPosition::HEADER;
            let reads = Vec::from_iter(objects.map(|object| Read::Access { object, position }));
            for (document, read) in batch.iter().zip(read_all(client, &reads).await?) {
                read.list_groups().for_each(|group| insert_group(&mut groups, document, group));
            }
        }
        Ok(Self { parents, groups, deleted: HashSet::new() })
    }

    /// Lists `first` and up to [`ANCESTORS_MAX`] of its ancestors.
    pub(crate) fn list_chain<'a>(
        &'a self,
        first: &'a Identifier,
    ) -> impl Iterator<Item = &'a Identifier> {
        let chain = std::iter::successors(Some(first), |id| self.parents.get(*id)?.as_ref());
        chain.take(1 + ANCESTORS_MAX)
    }

    /// Returns the `ancestor_hints` of a move into `parent`.
    pub(crate) fn list_hints(&self, parent: &Identifier) -> Vec<ObjectKey> {
        let list_groups = |id| self.groups.get(id).into_iter().flatten().copied();
        NewParent::build_hints(self.list_chain(parent), list_groups)
    }
}
