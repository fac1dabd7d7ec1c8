//! The documents that a file names as parents, with their own parents. Other documents take no memory.

use std::collections::HashMap;

use freshledger_client::Client;
use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{Identifier, ObjectKey};

use crate::ImportError;
use crate::record::Object;
use crate::spill_queue::Run;

/// The number of documents whose ancestors are read within one timeout.
const READ_BATCH_DOCUMENT_COUNT: usize = 4_096;

/// The first line that names each parent.
pub(crate) type ParentLines = HashMap<Identifier, u64>;

pub(crate) fn record_parent_line(lines: &mut ParentLines, parent: Identifier, line_number: u64) {
    let first_line = lines.entry(parent).or_insert(line_number);
    *first_line = line_number.min(*first_line);
}

#[derive(Debug, Default)]
pub(crate) struct Hierarchy {
    parents: HashMap<Identifier, Option<Identifier>>,
}

impl Hierarchy {
    /// Fails if the parents in `shard_rows` form a cycle or too long a chain.
    pub(crate) fn from_rows(shard_rows: &[Run], lines: &ParentLines) -> Result<Self, ImportError> {
        let mut parents: HashMap<_, _> = lines.keys().map(|id| (id.clone(), None)).collect();
        for mut rows in shard_rows.iter().filter(|_| !lines.is_empty()).cloned() {
            while let Some(row) = rows.read_record()? {
                if let Some(parent) = row.find_parent()
                    && let (Object::Document(document), _) = row.key.decode_fields()
                    && let Some(entry) = parents.get_mut(&document)
                {
                    *entry = Some(parent.clone());
                }
            }
        }
        let hierarchy = Self { parents };
        hierarchy.validate_chains(lines).map(|()| hierarchy)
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

    /// Continues each chain with the parents in the ledger, so that its hints are complete.
    pub(crate) async fn extend_from_ledger(&mut self, client: &Client) -> Result<(), ImportError> {
        let roots = self.parents.iter().filter(|(_, parent)| parent.is_none());
        let roots = Vec::from_iter(roots.map(|(id, _)| id.clone()));
        for batch in roots.chunks(READ_BATCH_DOCUMENT_COUNT) {
            for (document, header) in client.read_ancestor_headers(batch).await {
                if let Some(parent) = header?.parent() {
                    let entry = self.parents.entry(document).or_default();
                    entry.get_or_insert_with(|| parent.document.clone());
                }
            }
        }
        Ok(())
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
    pub(crate) fn list_hints(&self, parent: &Identifier) -> Vec<[u8; 32]> {
        let ancestors = self.list_chain(parent).take(ANCESTORS_MAX).skip(1);
        ancestors.map(|id| ObjectKey::for_document(id).digest).collect()
    }
}
