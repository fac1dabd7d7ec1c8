//! The ancestors of a batch of documents, and the status that each document inherits.
//!
//! Every header is read after the reconciliation's target heads were certified. A link or a status
//! that dates from before those heads therefore held at that instant, together with all others that
//! do. Only a chain that was written during the reconciliation needs a further proof.

use std::collections::{HashMap, HashSet};

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus};

use crate::get_cursor_size;
use crate::resumption::read_headers;

/// The most ancestors that are read above a document whose chain exceeds [`ANCESTORS_MAX`].
const READ_LEVELS_MAX: usize = 16 * ANCESTORS_MAX;

pub(crate) struct Ancestors {
    headers: HashMap<Identifier, ProvenRead>,
}

impl Ancestors {
    /// Reads each ancestor of `documents` once, with one step for each level.
    pub(crate) async fn read_all(client: &Client, documents: &[ProvenRead]) -> Result<Self, Error> {
        let mut headers = HashMap::new();
        let mut parents = collect_parents(documents);
        for _ in 0..READ_LEVELS_MAX {
            let level = Vec::from_iter(parents.drain().filter(|id| !headers.contains_key(id)));
            if level.is_empty() {
                break;
            }
            let objects = Vec::from_iter(level.iter().map(ObjectKey::for_document));
            let reads = read_headers(client, &objects).await?;
            parents = collect_parents(&reads);
            headers.extend(level.into_iter().zip(reads));
        }
        Ok(Self { headers })
    }

    pub(crate) fn list_headers(&self) -> impl Iterator<Item = &ProvenRead> {
        self.headers.values()
    }

    /// Lists `document` and then each of its first [`READ_LEVELS_MAX`] ancestors once.
    pub(crate) fn list_chain<'a>(&'a self, document: &'a ProvenRead) -> Vec<&'a ProvenRead> {
        let chain = std::iter::successors(Some(document), |read| {
            self.headers.get(&read.parent()?.document)
        });
        let mut chain = Vec::from_iter(chain.take(1 + READ_LEVELS_MAX));
        if is_truncated(&chain) {
            let mut visited = HashSet::new();
            chain.retain(|read| visited.insert(read.read().object()));
        }
        chain
    }

    /// Returns the own or inherited status of each of `documents`.
    pub(crate) async fn resolve_statuses(
        &self,
        client: &Client,
        documents: &[ProvenRead],
        target: &SavedHeads,
    ) -> Result<Vec<ObjectStatus>, Error> {
        let mut statuses = Vec::with_capacity(documents.len());
        let (mut unproven_indexes, mut objects) = (Vec::new(), Vec::new());
        // A recovery may have lost a move out of a deleted folder. The client then refuses the summary.
        let is_unconfirmed =
            [target.manifest(), &client.manifest()].iter().any(|it| it.has_unconfirmed_recovery);
        for (index, document) in documents.iter().enumerate() {
            let status = self.find_status(document, target).filter(|status| {
                !is_unconfirmed || *status != ObjectStatus::Deleted || *status == document.status()
            });
            if status.is_none() {
                unproven_indexes.push(index);
                objects.push(*document.read().object());
            }
            statuses.push(status.unwrap_or_default());
        }
        if !objects.is_empty() {
            let summaries = client.read_summaries(&objects).await;
            for (index, summary) in unproven_indexes.into_iter().zip(summaries) {
                statuses[index] = summary?.status;
            }
        }
        Ok(statuses)
    }

    /// Returns `None` if an inherited status may never have applied: an application erases a document
    /// that is reported as deleted. A cycle or too long a chain passes on a status like any other.
    fn find_status(&self, document: &ProvenRead, target: &SavedHeads) -> Option<ObjectStatus> {
        let chain = self.list_chain(document);
        let find_source = |status| chain.iter().enumerate().find(|(_, it)| it.status() == status);
        let source =
            find_source(ObjectStatus::Deleted).or_else(|| find_source(ObjectStatus::Trashed));
        let Some((depth @ 1.., source)) = source else { return Some(document.status()) };
        let precedes_target = |read: &ProvenRead, leaf_index: Option<u64>| {
            leaf_index < Some(get_cursor_size(target, read.shard()))
        };
        let mut links = chain.iter().take(depth);
        let is_proven = precedes_target(source, source.version())
            && links.all(|read| precedes_target(read, read.parent().map(|it| it.added_index)));
        is_proven.then(|| source.status())
    }
}

/// Returns whether `chain` ends at [`READ_LEVELS_MAX`], below further ancestors.
pub(crate) fn is_truncated(chain: &[&ProvenRead]) -> bool {
    chain.get(READ_LEVELS_MAX).is_some_and(|last| last.parent().is_some())
}

fn collect_parents(reads: &[ProvenRead]) -> HashSet<Identifier> {
    reads.iter().filter_map(|read| Some(read.parent()?.document.clone())).collect()
}
