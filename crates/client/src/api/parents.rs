//! Reads the parents above documents, and refuses a move that would form a cycle or too long a chain.
//!
//! No safety rule depends on this module. Concurrent moves can pass it, and checks then deny.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{
    Assignment, EntryPosition, Identifier, InputError, NewParent, ObjectKey, Read, WriteBody,
};
use freshledger_verifier::{ProvenRead, WriteRequest};

use crate::call::CallContext;
use crate::{Client, Error};

/// The header of each of some documents, and of all their ancestors.
pub type AncestorHeaders = BTreeMap<Identifier, Result<ProvenRead, Error>>;

/// The parent of each document, or the error of its read.
type Parents = BTreeMap<Identifier, Result<Option<Identifier>, Error>>;

impl CallContext<'_> {
    async fn read_chains(
        self,
        mut level: BTreeSet<Identifier>,
        build_read: impl Fn(ObjectKey) -> Read,
    ) -> AncestorHeaders {
        let mut headers = AncestorHeaders::new();
        for _ in 0..=ANCESTORS_MAX {
            if level.is_empty() {
                break;
            }
            let reads = Vec::from_iter(level.iter().map(ObjectKey::for_document).map(&build_read));
            let results = self.read_many(&reads).await;
            let parents = BTreeSet::from_iter(results.iter().flatten().filter_map(clone_parent));
            headers.extend(std::mem::replace(&mut level, parents).into_iter().zip(results));
            level.retain(|parent| !headers.contains_key(parent));
        }
        headers
    }

    /// Validates each move among `requests` as if the earlier ones were applied, and gives it its
    /// hints. Returns the index and the error of each that must not be sent.
    pub(super) async fn validate_moves(self, requests: &mut [WriteRequest]) -> Vec<(usize, Error)> {
        let new_parents = requests.iter().filter_map(|request| find_move(request.body())?.1);
        let position = EntryPosition::HEADER;
        let build_read = |object| Read::Access { object, position };
        let folders = self.read_chains(new_parents.cloned().collect(), build_read).await;
        let mut parents =
            Parents::from_iter(folders.iter().map(|(id, read)| {
                (id.clone(), read.as_ref().map(clone_parent).map_err(Error::clone))
            }));
        let mut errors = Vec::new();
        for (index, request) in requests.iter().enumerate() {
            let Some((document, parent)) = find_move(request.body()) else { continue };
            match parent.map_or(Ok(()), |parent| validate_move(&parents, document, parent)) {
                Ok(()) => _ = parents.insert(document.clone(), Ok(parent.cloned())),
                Err(error) => errors.push((index, error)),
            }
        }
        for parent in requests.iter_mut().filter_map(WriteRequest::find_new_parent_mut) {
            let chain = list_chain(&parents, &parent.document);
            parent.ancestor_hints = NewParent::build_hints(chain, |id| {
                folders.get(id).into_iter().flatten().flat_map(ProvenRead::list_groups)
            });
        }
        errors
    }
}

fn clone_parent(read: &ProvenRead) -> Option<Identifier> {
    Some(read.parent()?.document.clone())
}

/// Returns the document that `body` moves, and its new parent.
pub(super) fn find_move(body: &WriteBody) -> Option<(&Identifier, Option<&Identifier>)> {
    let WriteBody::Document { document, .. } = body else { return None };
    body.list_assignments().rev().find_map(|assignment| match assignment {
        Assignment::Parent(parent) => Some((document, parent.map(|parent| &parent.document))),
        _ => None,
    })
}

/// Lists `first` and its ancestors. In a cycle, the list has no end.
fn list_chain<'a>(
    parents: &'a Parents,
    first: &'a Identifier,
) -> impl Iterator<Item = &'a Identifier> {
    std::iter::successors(Some(first), |id| parents.get(*id)?.as_ref().ok()?.as_ref())
}

fn validate_move(
    parents: &Parents,
    document: &Identifier,
    parent: &Identifier,
) -> Result<(), Error> {
    for (index, ancestor) in list_chain(parents, parent).enumerate() {
        let defect = if ancestor == document {
            "form a cycle".to_owned()
        } else if index == ANCESTORS_MAX {
            format!("exceed the limit of {ANCESTORS_MAX} ancestors")
        } else if let Some(Err(error)) = parents.get(ancestor) {
            return Err(error.clone());
        } else {
            continue;
        };
        let (document, parent) = (document.as_str(), parent.as_str());
        let reason =
            format!("nothing was written: moving {document:?} into {parent:?} would {defect}");
        return Err(InputError::new("parent", reason).into());
    }
    Ok(())
}

impl Client {
    /// Reads the headers of `documents`, and then those of up to 16 levels of ancestors, each once.
    ///
    /// Together they are not a snapshot. [`Self::get_document_statuses`] proves an inherited status.
    pub async fn read_ancestor_headers(&self, documents: &[Identifier]) -> AncestorHeaders {
        let level = documents.iter().cloned().collect();
        self.begin_call().read_chains(level, |object| Read::Header { object }).await
    }
}
