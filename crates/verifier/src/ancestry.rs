//! The headers of any number of documents with their whole chains, and the status that each inherits.
//!
//! A check denies a document in a cycle or with too many ancestors, and reads no further. Its status has no
//! such limit: it is that of the nearest deleted document of its chain, or else of the nearest trashed one.

use freshledger_protocol::{ObjectKey, ObjectStatus, Read};
use hashbrown::{HashMap, HashSet};

use crate::ProvenRead;
use crate::evaluator::Witness;
use crate::interval::list_early_reads;

/// The statuses that descendants inherit. The first takes precedence.
pub const INHERITED_STATUSES: [ObjectStatus; 2] = [ObjectStatus::Deleted, ObjectStatus::Trashed];

/// For each document that has one, a selected document of its chain.
pub type ChainMatches<'a> = HashMap<ObjectKey, &'a ProvenRead>;

/// One result with a header for each of some documents. A chain ends at a root, at a parent without a
/// result, or before it repeats a document.
#[derive(Debug, Default)]
pub struct Ancestry {
    documents: HashMap<ObjectKey, ProvenRead>,
}

impl Ancestry {
    /// Adds `document`, or replaces its earlier result.
    pub fn insert_document(&mut self, document: ProvenRead) {
        self.documents.insert(*document.read().object(), document);
    }

    /// Returns the result of `document`.
    pub fn find_document(&self, document: &ObjectKey) -> Option<&ProvenRead> {
        self.documents.get(document)
    }

    /// Lists all results in an arbitrary order.
    pub fn list_documents(&self) -> impl Iterator<Item = &ProvenRead> {
        self.documents.values()
    }

    /// Follows the parents of `document`. In a cycle it has no end.
    fn follow_parents(&self, document: &ObjectKey) -> impl Iterator<Item = &ProvenRead> + use<'_> {
        std::iter::successors(self.documents.get(document), |it| {
            self.documents.get(it.parent_key()?)
        })
    }

    /// Lists `documents` and their ancestors, each once.
    pub fn list_with_ancestors<'a>(
        &self,
        documents: impl Iterator<Item = &'a ObjectKey>,
    ) -> Vec<&ProvenRead> {
        let (mut visited, mut results) = (HashSet::new(), Vec::new());
        for document in documents {
            let chain = self.follow_parents(document);
            results.extend(chain.take_while(|it| visited.insert(it.read().object())));
        }
        results
    }

    /// Finds the nearest match in the chain of every document, which may be that document. It calls
    /// `is_match` once for each document, whatever the length of the chains is.
    pub fn find_nearest_matches(&self, is_match: impl Fn(&ProvenRead) -> bool) -> ChainMatches<'_> {
        let (mut visited, mut matches) = (HashSet::new(), ChainMatches::new());
        let mut descendants = Vec::new();
        for first in self.documents.keys() {
            let mut nearest = None;
            for document in self.follow_parents(first) {
                let key = document.read().object();
                // A document of this same walk has no match yet, and ends a cycle without one.
                if !visited.insert(key) {
                    nearest = matches.get(key).copied();
                    break;
                }
                descendants.push(*key);
                if is_match(document) {
                    nearest = Some(document);
                    break;
                }
            }
            matches.extend(descendants.drain(..).filter_map(|key| Some((key, nearest?))));
        }
        matches
    }

    /// Finds the document from which each one that is not active has its status.
    pub fn find_status_sources(&self) -> ChainMatches<'_> {
        let statuses = INHERITED_STATUSES.into_iter().rev();
        statuses.flat_map(|status| self.find_nearest_matches(|it| it.status() == status)).collect()
    }

    /// Lists `document` and its ancestors below `source`, which must be a match of its chain.
    pub fn list_links(&self, document: &ObjectKey, source: &ProvenRead) -> Vec<&ProvenRead> {
        let chain = self.follow_parents(document);
        chain.take_while(|it| it.read().object() != source.read().object()).collect()
    }
}

/// Lists the reads to repeat before the status of `source` and the parent of each of `links` are proven to
/// have held at one instant. An application may erase a document that is reported as deleted.
pub fn list_early_status_reads<'a>(
    links: &[&'a ProvenRead],
    source: &'a ProvenRead,
) -> Vec<&'a Read> {
    let links = links.iter().map(|link| Witness::for_parent(link));
    list_early_reads(&Vec::from_iter(links.chain([Witness::for_version(source)])))
}

/// Lists the reads to repeat before the documents of `chain` are proven to have been active, each with its
/// parent, at one instant.
pub fn list_early_active_reads<'a>(chain: &[&'a ProvenRead]) -> Vec<&'a Read> {
    list_early_reads(&Vec::from_iter(chain.iter().map(|document| Witness::for_link(document))))
}

/// Returns a leaf since which `document` has had its parent or none, and has not left the trash.
pub fn find_link_start(document: &ProvenRead) -> Option<u64> {
    Witness::for_link(document).start_index
}
