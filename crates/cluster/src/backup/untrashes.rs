//! Finds the documents that left the trash during a [cut](super::cut).
//!
//! Another shard's head may hold a child that entered such a folder afterward. If the restore kept the
//! trash, an application could purge that child, which was never trashed. If it lifted it, it could
//! allow too much. So the folder leaves the trash, and is denied like a document that moved.

use std::collections::BTreeMap;

use freshledger_protocol::{Leaf, ObjectStatus, WriteBody, decode};

use super::BackupStore;
use super::narrowings::{ConcurrentMove, find_change, find_move, find_status};
use super::verification::VerifiedShard;
use crate::ClusterError;

/// What is known so far of a document whose last status in the cut is active.
#[derive(Default)]
struct Candidate {
    /// An import also sets the status of documents that are not in the trash.
    was_trashed: Option<bool>,
    last_move: Option<ConcurrentMove>,
}

impl BackupStore {
    /// Lists those documents of `shard`, each with the parent that it has at the backup's head.
    pub(super) fn list_untrashed_documents(
        &self,
        shard: &VerifiedShard,
    ) -> Result<Vec<ConcurrentMove>, ClusterError> {
        let statuses = shard.cut.leaves.iter().filter_map(find_status);
        let mut candidates = BTreeMap::new();
        for (document, status) in BTreeMap::from_iter(statuses.clone()) {
            candidates
                .extend((status == ObjectStatus::Active).then(|| (document, Candidate::default())));
        }
        for (document, _) in statuses.filter(|(_, status)| *status == ObjectStatus::Trashed) {
            candidates.entry(document).and_modify(|it| it.was_trashed = Some(true));
        }
        for end in shard.chunk_ends.iter().rev() {
            if candidates.values().all(|it| it.was_trashed.is_some() && it.last_move.is_some()) {
                break;
            }
            for bytes in self.load_chunk(*end)?.leaves.iter().rev() {
                let leaf: Leaf =
                    decode(bytes).map_err(|error| self.build_chunk_error(*end, error))?;
                let Some(WriteBody::Document { document, .. }) = find_change(&leaf) else {
                    continue;
                };
                let Some(candidate) = candidates.get_mut(document) else { continue };
                let is_trashed = find_status(&leaf).map(|(_, it)| it == ObjectStatus::Trashed);
                candidate.was_trashed = candidate.was_trashed.or(is_trashed);
                candidate.last_move = candidate.last_move.take().or_else(|| find_move(&leaf));
            }
        }
        let untrashed = candidates.into_iter().filter(|(_, it)| it.was_trashed == Some(true));
        Ok(Vec::from_iter(untrashed.map(|(document, candidate)| {
            candidate.last_move.unwrap_or(ConcurrentMove {
                document: document.clone(),
                parent: None,
                is_restricted: false,
            })
        })))
    }
}
