//! Indexes the grants and the parents of the documents whose first leaves are in a range of a log.
//!
//! The state holds only the digest of a document's id, and exactly one leaf of each has no previous one.

use std::ops::Range;

use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Edge, GranteePrefix, Identifier, IndexWrite, Leaf, LeafContent, LeafRead, ObjectKey, Read,
    ShardId,
};
use freshledger_verifier::{InvalidProof, ProvenRead};

use super::entry_pages::EntryPages;
use super::write_pipeline::WritePipeline;
use crate::{Client, Error};

/// The leaves of one shard in one step. The shard's other writes can wait for all of their entries.
const STEP_LEAF_COUNT: u64 = 1_024;

impl Client {
    /// Handles the first documents of the non-empty `range` of `shard`, and indexes their grants unless
    /// `has_all_grants`. Returns the index of the next leaf, and their links to their parents.
    pub(super) async fn index_documents(
        &self,
        shard: ShardId,
        range: Range<u64>,
        has_all_grants: bool,
    ) -> Result<(u64, Vec<Edge>), Error> {
        let count = STEP_LEAF_COUNT.min(range.end - range.start) as u32;
        let page = self.read_leaves(shard, LeafRead::Range { start: range.start, count }).await?;
        let missing_leaf = Error::InvalidProof(InvalidProof::MissingLeaf(shard, range.start));
        let next_index = page.leaves.last().ok_or(missing_leaf)?.index + 1;
        let mut documents = Vec::new();
        for leaf in page.leaves {
            documents
                .extend(find_new_document(&leaf.decode().map_err(Error::InvalidProof)?).cloned());
        }
        let edges = match has_all_grants {
            true => self.read_links(documents).await?,
            false => self.index_grants(shard, documents).await?,
        };
        Ok((next_index, edges))
    }

    async fn read_links(&self, documents: Vec<Identifier>) -> Result<Vec<Edge>, Error> {
        let build_read = |document| Read::Header { object: ObjectKey::for_document(document) };
        let headers = self.read_many(&Vec::from_iter(documents.iter().map(build_read))).await;
        let links = documents.iter().zip(headers).map(|(id, header)| Ok(find_link(id, &header?)));
        links.filter_map(Result::transpose).collect()
    }

    /// Indexes each grant that one of `documents` has throughout this call, and returns their links.
    async fn index_grants(
        &self,
        shard: ShardId,
        documents: Vec<Identifier>,
    ) -> Result<Vec<Edge>, Error> {
        let (mut pages, mut edges) =
            (EntryPages::new(documents, ObjectKey::for_document), Vec::new());
        while let Some(round) = pages.read_round(self).await? {
            edges.extend(round.iter().filter_map(|(id, page)| find_link(id, page)));
            let grants = Vec::from_iter(round.iter().flat_map(|(id, page)| {
                page.entries()
                    .iter()
                    .map(move |it| (id, GranteePrefix::for_principal(&it.principal)))
            }));
            let writes = grants.chunks(WRITE_CHANGES_MAX).map(|grants| {
                let documents = grants.chunk_by(|left, right| left.0 == right.0);
                let documents = documents
                    .map(|run| (run[0].0.clone(), run.iter().map(|(_, prefix)| *prefix).collect()));
                IndexWrite::IndexGrants { shard, documents: documents.collect() }
            });
            WritePipeline::new(self).send_all_index_writes(writes.collect()).await?;
        }
        edges.dedup();
        Ok(edges)
    }
}

fn find_link(document: &Identifier, read: &ProvenRead) -> Option<Edge> {
    Some(Edge::Child { child: document.clone(), parent: read.parent()?.document.clone() })
}

/// Returns the document whose first leaf this is.
fn find_new_document(leaf: &Leaf) -> Option<&Identifier> {
    match &leaf.content {
        LeafContent::Write { write, previous_leaf_index: None, .. } => write.body.find_document(),
        _ => None,
    }
}
