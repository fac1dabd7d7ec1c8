//! Reads the parents above documents, and refuses a move that would form a cycle or too long a chain.
//!
//! No safety rule depends on that refusal. Concurrent moves can pass it, and checks then deny.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::{ANCESTORS_MAX, OLD_ANCESTORS_MAX};
use freshledger_protocol::{Assignment, Identifier, InputError, NewParent, ObjectKey, WriteBody};
use freshledger_verifier::{ProvenRead, WriteRequest};
use futures_util::future::join;

use super::chain_reads::{AncestorHeaders, ChainReader, KnownChains};
use super::write_bodies::{adds_subgroup, find_move, needs_hierarchies};
use super::write_pipeline::WritePipeline;
use crate::{DeletionPolicy, Error};

/// The parent of each document, or the error of its read.
type Parents = BTreeMap<Identifier, Result<Option<Identifier>, Error>>;

/// The parents that a document keeps if some of its moves in a batch fail.
type FormerParents = BTreeMap<Identifier, Vec<Identifier>>;

/// The result of [`WritePipeline::validate_hierarchy`].
#[derive(Default)]
pub(super) struct MoveValidation {
    /// The index and the error of each request that must not be sent.
    pub(super) errors: Vec<(usize, Error)>,
    /// The requests to validate again once the earlier moves have ended. The first move is never one.
    pub(super) deferred_indexes: BTreeSet<usize>,
    /// What it has read, if there is a move.
    pub(super) known_chains: Option<KnownChains>,
    /// The moves that give a document more ancestors than a check follows below format version 5.
    deep_indexes: Vec<usize>,
    /// The present parent of each document that was read, and the parent of each of its moves.
    possible_parents: BTreeMap<Identifier, Vec<Identifier>>,
}

impl MoveValidation {
    /// Lists the documents whose writes can change the validity of the move in `body`, if it has one.
    pub(super) fn list_possible_ancestors(&self, body: &WriteBody) -> Vec<ObjectKey> {
        let parent = find_move(body).and_then(|(_, parent)| parent);
        let ancestors = list_possible_ancestors(&self.possible_parents, parent);
        ancestors.into_iter().map(ObjectKey::for_document).collect()
    }
}

/// Returns `first`, and every document that `possible_parents` lead to from it.
pub(super) fn list_possible_ancestors<'a>(
    possible_parents: &'a BTreeMap<Identifier, Vec<Identifier>>,
    first: Option<&'a Identifier>,
) -> BTreeSet<&'a Identifier> {
    let (mut unvisited, mut visited) = (Vec::from_iter(first), BTreeSet::from_iter(first));
    while let Some(id) = unvisited.pop() {
        let parents = possible_parents.get(id).into_iter().flatten();
        unvisited.extend(parents.filter(|parent| visited.insert(*parent)));
    }
    visited
}

impl WritePipeline<'_> {
    /// Validates the moves and the new subgroups among `requests`, and gives each move its hints.
    pub(super) async fn validate_hierarchy(self, requests: &mut [WriteRequest]) -> MoveValidation {
        let format_errors = self.validate_format(requests).await;
        // A node of release 0.3.0 cannot decode the reads of subgroups.
        let subgroup_requests =
            match format_errors.is_empty() && requests.iter().any(|it| adds_subgroup(it.body())) {
                true => requests.to_vec(),
                false => Vec::new(),
            };
        let (mut validation, subgroup_errors) =
            join(self.validate_moves(requests), self.validate_subgroups(&subgroup_requests)).await;
        validation.errors.extend(format_errors.into_iter().chain(subgroup_errors));
        let Some(&first_index) = validation.deep_indexes.first() else { return validation };
        let shard = requests[first_index].body().compute_shard(self.context.state.shard_count);
        if self.prove_index(shard).await.is_ok_and(|proof| !proof.has_index) {
            let reason = format!(
                "nothing was written: the move would exceed the limit of {OLD_ANCESTORS_MAX} ancestors, which `cluster upgrade` raises to {ANCESTORS_MAX}"
            );
            let error = Error::from(InputError::new("parent", reason));
            validation.errors.extend(validation.deep_indexes.iter().map(|it| (*it, error.clone())));
        }
        validation
    }

    /// Reads the chains of the new parents among `requests`, and validates the moves by them.
    async fn validate_moves(self, requests: &mut [WriteRequest]) -> MoveValidation {
        let moves = Vec::from_iter(requests.iter().filter_map(|request| find_move(request.body())));
        if self.client.has_prepared_moves || moves.is_empty() {
            return MoveValidation::default();
        }
        let mut ids = Vec::from_iter(moves.iter().filter_map(|(_, parent)| parent.cloned()));
        // Its guard then needs no read. In a batch, a document on a stopped cell would delay the others.
        if requests.len() == 1 && self.client.get_deletion_policy() != DeletionPolicy::Override {
            ids.push(moves[0].0.clone());
        }
        let started_at = self.context.runtime.get_time();
        let mut reader = ChainReader::new(self.context).with_ancestor_limit();
        let headers = reader.read_chains(ids).await;
        let validation = validate_moves(requests, &headers);
        MoveValidation { known_chains: Some(KnownChains { headers, started_at }), ..validation }
    }

    /// Refuses subgroups, restrictions and blocks before `cluster upgrade`. A node's refusal would
    /// prove nothing, so their outcome would be unknown.
    async fn validate_format(self, requests: &[WriteRequest]) -> Vec<(usize, Error)> {
        let indexes = Vec::from_iter(
            (0..requests.len()).filter(|it| needs_hierarchies(requests[*it].body())),
        );
        let Some(&first_index) = indexes.first() else { return Vec::new() };
        let shard = requests[first_index].body().compute_shard(self.context.state.shard_count);
        let proof = self.prove_index(shard).await;
        if proof.is_ok_and(|proof| !proof.has_index) {
            let reason = "nothing was written: subgroups, restrictions and blocks need format version 5; run `cluster upgrade`";
            let error = Error::from(InputError::new("format_version", reason));
            return indexes.into_iter().map(|index| (index, error.clone())).collect();
        }
        Vec::new()
    }
}

/// Validates each move among `requests` as if the earlier ones were applied, and gives it its hints.
/// One that would form a cycle if an earlier one failed is deferred.
fn validate_moves(requests: &mut [WriteRequest], folders: &AncestorHeaders) -> MoveValidation {
    let mut parents = Parents::from_iter(
        folders
            .iter()
            .map(|(id, read)| (id.clone(), read.as_ref().map(clone_parent).map_err(Error::clone))),
    );
    let (mut validation, mut deferred_documents) = (MoveValidation::default(), BTreeSet::new());
    // The documents with a deferred write that a later change of their entries must not overtake.
    let (mut ordered_documents, mut former_parents) = (BTreeSet::new(), FormerParents::new());
    for (index, request) in requests.iter().enumerate() {
        let WriteBody::Document { document, .. } = request.body() else { continue };
        let new_parent = find_move(request.body()).map(|(_, parent)| parent);
        if !ordered_documents.contains(document)
            && has_only(request, |it| matches!(it, Assignment::Entry(..)))
        {
            continue;
        }
        let chain = new_parent.flatten().into_iter().flat_map(|it| list_chain(&parents, it));
        let mut is_deferred =
            chain.take(ANCESTORS_MAX).chain([document]).any(|id| deferred_documents.contains(id));
        if let Some(Some(parent)) = new_parent.filter(|_| !is_deferred) {
            match validate_move(&parents, document, parent)
                .and_then(|()| may_be_below(&parents, &former_parents, parent, document))
            {
                Ok(may_form_cycle) => is_deferred = may_form_cycle,
                Err(error) => {
                    validation.errors.push((index, error));
                    continue;
                }
            }
        }
        if is_deferred {
            deferred_documents.insert(document);
            if !has_only(request, |it| matches!(it, Assignment::Parent(..))) {
                ordered_documents.insert(document);
            }
            validation.deferred_indexes.insert(index);
            continue;
        }
        let mut chain = new_parent.flatten().into_iter().flat_map(|it| list_chain(&parents, it));
        validation.deep_indexes.extend(chain.nth(OLD_ANCESTORS_MAX).map(|_| index));
        drop(chain);
        if let Some(parent) = new_parent
                // This move may fail, so a parent that could not be read stays unknown.
                && !matches!(parents.get(document), Some(Err(_)))
                && let Some(Ok(Some(former))) =
                    parents.insert(document.clone(), Ok(parent.cloned()))
        {
            former_parents.entry(document.clone()).or_default().push(former);
        }
    }
    let present_parents =
        folders.iter().filter_map(|(id, read)| Some((id, &read.as_ref().ok()?.parent()?.document)));
    let moves = requests.iter().filter_map(|request| find_move(request.body()));
    for (id, parent) in present_parents.chain(moves.filter_map(|(id, it)| Some((id, it?)))) {
        validation.possible_parents.entry(id.clone()).or_default().push(parent.clone());
    }
    set_hints(requests, &parents, folders);
    validation
}

/// Gives each move among `requests` the ancestors and the groups of its new parent.
fn set_hints(requests: &mut [WriteRequest], parents: &Parents, folders: &AncestorHeaders) {
    for parent in requests.iter_mut().filter_map(WriteRequest::find_new_parent_mut) {
        let chain = list_chain(parents, &parent.document);
        parent.ancestor_hints = NewParent::build_hints(chain, |id| {
            folders.get(id).into_iter().flatten().flat_map(|it| it.list_groups())
        });
    }
}

/// Returns whether `request` has no condition on the version, and only assignments of one kind.
fn has_only(request: &WriteRequest, is_of_kind: fn(Assignment) -> bool) -> bool {
    !request.has_if_version() && request.body().list_assignments().all(is_of_kind)
}

fn clone_parent(read: &ProvenRead) -> Option<Identifier> {
    Some(read.parent()?.document.clone())
}

/// Lists `first` and its ancestors. In a cycle, the list has no end.
fn list_chain<'a>(
    parents: &'a Parents,
    first: &'a Identifier,
) -> impl Iterator<Item = &'a Identifier> {
    std::iter::successors(Some(first), |id| parents.get(*id)?.as_ref().ok()?.as_ref())
}

/// Returns whether `ancestor` is above `document` for any outcome of the moves so far, or the
/// error of a read that could hide it.
fn may_be_below(
    parents: &Parents,
    former_parents: &FormerParents,
    document: &Identifier,
    ancestor: &Identifier,
) -> Result<bool, Error> {
    let (mut unvisited, mut visited) = (vec![document], BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        let former = former_parents.get(id).into_iter().flatten();
        let next = list_chain(parents, id).nth(1).into_iter().chain(former);
        unvisited.extend(next.filter(|parent| visited.insert(*parent)));
    }
    if visited.contains(ancestor) {
        return Ok(true);
    }
    let error = visited.into_iter().find_map(|id| parents.get(id)?.as_ref().err());
    error.cloned().map_or(Ok(false), Err)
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
