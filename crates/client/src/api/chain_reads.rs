//! Reads documents with their ancestors, in one trip through a gateway and in two on a node's hints.
//!
//! The results are no snapshot. Each was read after its [`ChainReader`] was created, unless the caller
//! supplied it.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{EntryPosition, Identifier, ObjectKey, Principal, Read};
use freshledger_verifier::{Goals, ProvenRead, Query};
use itertools::Itertools;

use super::read_call::ReadCall;
use crate::call::{Call, CallContext};
use crate::job::{CallItem, Work};
use crate::{Client, Error};

/// The header of each of some documents, and of all their ancestors.
pub type AncestorHeaders = BTreeMap<Identifier, Result<ProvenRead, Error>>;

/// The chains that the validation of a call's moves has read, for their first attempts.
pub(super) struct KnownChains {
    pub(super) headers: AncestorHeaders,
    /// Precedes all of those reads.
    pub(super) started_at: Instant,
}

/// Follows parents. Each result leads to the next reads by itself, so a stopped cell delays only the
/// chains that pass through it.
pub(super) struct ChainReader<'a> {
    call: ReadCall<'a, ObjectKey>,
    build_read: fn(ObjectKey) -> Read,
    depth_max: usize,
    /// A document in one of these cells gets that error without a read.
    cell_errors: BTreeMap<usize, Error>,
    known_headers: Option<&'a AncestorHeaders>,
    /// Every requested document, with its result once that has arrived. Some are only predicted.
    results: HashMap<ObjectKey, Option<Result<ProvenRead, Error>>>,
}

/// Nodes hint at the ancestors of only this kind of read, and it has the groups for a move's own hints.
fn build_access_read(object: ObjectKey) -> Read {
    Read::Access { object, position: EntryPosition::for_principal(&Principal::Anyone) }
}

impl<'a> ChainReader<'a> {
    /// Creates a reader of whole chains, also of overlong ones.
    pub(super) fn new(context: CallContext<'a>) -> Self {
        Self {
            call: ReadCall::new(context),
            build_read: build_access_read,
            depth_max: usize::MAX,
            cell_errors: BTreeMap::new(),
            known_headers: None,
            results: HashMap::new(),
        }
    }

    pub(super) fn with_cell_errors(self, cell_errors: &BTreeMap<usize, Error>) -> Self {
        Self { cell_errors: cell_errors.clone(), ..self }
    }

    /// Takes the successful reads of `known_headers` instead of repeating them.
    pub(super) fn with_known_headers(self, known_headers: Option<&'a AncestorHeaders>) -> Self {
        Self { known_headers, ..self }
    }

    pub(super) fn with_ancestor_limit(self) -> Self {
        Self { depth_max: ANCESTORS_MAX, ..self }
    }

    /// Reads `documents` and their ancestors.
    pub(super) async fn read_chains(&mut self, documents: Vec<Identifier>) -> AncestorHeaders {
        if !self.call.call.context.is_direct && self.cell_errors.is_empty() {
            self.prefetch_at_gateway(&documents).await;
        }
        self.follow_parents(documents).await
    }

    /// Reads `documents` without their ancestors.
    pub(super) async fn read_documents(mut self, documents: Vec<Identifier>) -> AncestorHeaders {
        (self.depth_max, self.build_read) = (0, |object| Read::Header { object });
        self.follow_parents(documents).await
    }

    fn find_known_header(&self, id: &Identifier) -> Option<&'a ProvenRead> {
        self.known_headers?.get(id)?.as_ref().ok()
    }

    /// Asks for the access of `anyone` to `documents`, whose proof has their chains. A failure would not
    /// name the ancestor that caused it, so [`Self::follow_parents`] reads whatever is missing.
    async fn prefetch_at_gateway(&mut self, documents: &[Identifier]) {
        let context = self.call.call.context;
        let (mut call, hold_deadline) = (Call::new(context), context.compute_hold_deadline());
        let unknown = documents.iter().filter(|id| self.find_known_header(id).is_none());
        for object in unknown.map(ObjectKey::for_document).unique() {
            if !self.results.contains_key(&object) {
                let item = Query::for_document(object, Principal::Anyone, Goals::RESTORE).to_item();
                let shard = object.compute_shard(context.state.shard_count);
                call.add_job(shard, object, |reply| Work::Check(CallItem::Check(item), reply));
            }
        }
        while let Some((document, results)) = call.receive_result_until(hold_deadline).await {
            let (Ok(results), mut next) = (results, Some(document)) else { continue };
            while let Some(object) = next.take().filter(|it| !self.results.contains_key(it)) {
                let reads = [build_access_read(object), Read::Header { object }];
                if let Some(result) = reads.iter().find_map(|read| results.find_result(read)) {
                    next = result.parent_key().copied();
                    self.results.insert(object, Some(Ok(result.clone())));
                }
            }
        }
    }

    async fn follow_parents(&mut self, documents: Vec<Identifier>) -> AncestorHeaders {
        let (mut headers, mut depths) = (AncestorHeaders::new(), HashMap::new());
        let mut unvisited = Vec::from_iter(documents.into_iter().map(|id| (id, 0)));
        let mut awaited = HashMap::new();
        loop {
            while let Some((id, depth)) = unvisited.pop() {
                // A longer chain may have reached it first, and have ended too early for this one.
                if depth > self.depth_max || depths.get(&id).is_some_and(|known| *known <= depth) {
                    continue;
                }
                depths.insert(id.clone(), depth);
                let object = ObjectKey::for_document(&id);
                match self
                    .find_known_header(&id)
                    .cloned()
                    .map(Ok)
                    .or_else(|| self.request_chain(object))
                {
                    Some(result) => {
                        let parent = result.as_ref().ok().and_then(|it| it.parent());
                        unvisited.extend(parent.map(|it| (it.document.clone(), depth + 1)));
                        headers.insert(id, result);
                    }
                    None => _ = awaited.insert(object, id),
                }
            }
            if awaited.is_empty() {
                return headers;
            }
            for id in self.receive_results().await.iter().filter_map(|it| awaited.remove(it)) {
                unvisited.extend(depths.remove_entry(&id));
            }
        }
    }

    /// Returns the result of `object`, or else requests it with its probable ancestors.
    fn request_chain(&mut self, object: ObjectKey) -> Option<Result<ProvenRead, Error>> {
        if !self.results.contains_key(&object) {
            let (context, read) = (self.call.call.context, build_access_read(object));
            let predicted = context.state.parent_hints.list_ancestor_reads([&read].into_iter());
            for &object in [read].iter().chain(&predicted).map(Read::object) {
                let shard = object.compute_shard(context.state.shard_count);
                self.results.entry(object).or_insert_with(|| {
                    let error = self.cell_errors.get(&context.state.get_cell_index(shard));
                    if error.is_none() {
                        self.call.add_read(shard, (self.build_read)(object), object);
                    }
                    error.cloned().map(Err)
                });
            }
        }
        self.results[&object].clone()
    }

    /// Sends the requested reads, and waits for any. Returns all documents whose results have arrived.
    async fn receive_results(&mut self) -> Vec<ObjectKey> {
        self.call.submit_reads();
        let mut objects = Vec::new();
        while objects.is_empty() || self.call.call.has_result() {
            let (tags, reads) = self.call.receive_reads().await.expect("a read is pending");
            reads
                .iter()
                .for_each(|it| self.call.call.context.state.parent_hints.record_results(it));
            for (index, object) in tags {
                let result = reads.as_ref().map(|reads| reads[index].clone());
                self.results.insert(object, Some(result.map_err(Error::clone)));
                objects.push(object);
            }
        }
        objects
    }
}

impl Client {
    /// Reads the headers of `documents`, and then those of up to 100 levels of ancestors, each once.
    ///
    /// Together they are not a snapshot. [`Self::get_document_statuses`] proves an inherited status.
    pub async fn read_ancestor_headers(&self, documents: &[Identifier]) -> AncestorHeaders {
        let mut reader = ChainReader::new(self.begin_call()).with_ancestor_limit();
        reader.build_read = |object| Read::Header { object };
        reader.follow_parents(documents.to_vec()).await
    }
}
