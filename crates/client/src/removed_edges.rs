//! The queue of a client's removed edges, whose reverse records it prunes in batches.

use freshledger_protocol::{Edge, Identifier};

/// A client prunes the records of accounts and children once it has removed this many, so few removals wait for that.
const PRUNE_BATCH_LENGTH: usize = 256;

/// The removed edges whose records a client has yet to prune.
#[derive(Default)]
pub(crate) struct RemovedEdges {
    /// The version of the manifest under which the sizes were seen. A restore can lower them.
    pub(crate) manifest_version: u64,
    /// Each edge, with any size of its record's shard that was seen before its removal was sent.
    pub(crate) edges: Vec<(Edge, Option<u64>)>,
    /// Each may have had a parent.
    pub(crate) deleted_documents: Vec<Identifier>,
}

impl RemovedEdges {
    /// Queues the link that `document` had when it was deleted. Returns whether the queue is due.
    pub(crate) fn queue_deletion(&mut self, document: &Identifier) -> bool {
        self.deleted_documents.push(document.clone());
        self.is_full()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.edges.len() + self.deleted_documents.len() >= PRUNE_BATCH_LENGTH
    }
}
