//! Keeps a batch's order between the deletion of a folder and the moves out of it or into it.
//!
//! A deletion is final, so one that overtook an earlier move would delete the document that was to
//! leave the folder. A later move that overtook the deletion would revive its document.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{Identifier, WriteBody};
use freshledger_verifier::WriteRequest;
use futures_util::future::join;

use super::chain_reads::{AncestorHeaders, ChainReader};
use super::parents::list_possible_ancestors;
use super::write_batches::IndexedRequests;
use super::write_bodies::{find_deleted_document, find_guarded_move, find_move};
use super::write_pipeline::{IndexedResult, WritePipeline};
use super::{Receipt, unwrap_results};
use crate::{Error, Unavailable};

/// The deleted documents of a batch that may be above each move's document or its new parent.
#[derive(Default)]
struct Conflicts {
    /// By the index of the move.
    folders: BTreeMap<usize, Vec<Identifier>>,
    /// The document and the error of each move whose chains could not be read, by its index.
    errors: BTreeMap<usize, (Identifier, Error)>,
}

impl WritePipeline<'_> {
    pub(super) async fn send_in_deletion_order(
        self,
        requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        let conflicts = self.read_conflicts(&requests).await;
        if conflicts.folders.is_empty() && conflicts.errors.is_empty() {
            return self.send_many(requests).await;
        }
        let mut results = vec![None; requests.len()];
        let (independent, phases) = assign_phases(requests, &conflicts);
        let (independent, ordered) =
            join(self.send_indexed(independent), self.send_phases(phases, conflicts)).await;
        for (index, result) in independent.into_iter().chain(ordered) {
            results[index] = Some(result);
        }
        unwrap_results(results)
    }

    async fn read_conflicts(self, requests: &[WriteRequest]) -> Conflicts {
        // A caller that chooses the base decides the order itself.
        let bodies = || requests.iter().enumerate().filter(|(_, it)| !it.has_identity());
        let deleted =
            BTreeSet::from_iter(bodies().filter_map(|(_, it)| find_deleted_document(it.body())));
        if deleted.is_empty() || self.client.has_prepared_moves {
            return Conflicts::default();
        }
        let moves = bodies().filter_map(|(index, it)| Some((index, find_guarded_move(it.body())?)));
        let moves = Vec::from_iter(moves);
        let ids = moves.iter().flat_map(|(_, (id, parent))| [Some(*id), *parent]).flatten();
        let headers =
            ChainReader::new(self.halve_timeout()).read_chains(ids.cloned().collect()).await;
        find_conflicts(&headers, &moves, &deleted)
    }

    /// Sends each phase after the previous one. It withholds a deletion while an earlier move, which
    /// its caller can repeat, may have left a document in the folder.
    async fn send_phases(
        self,
        phases: Vec<IndexedRequests>,
        conflicts: Conflicts,
    ) -> Vec<IndexedResult> {
        let (mut results, mut failed_moves) = (Vec::new(), BTreeMap::new());
        for mut phase in phases {
            phase.retain(|(index, request)| {
                let failed_index = find_deleted_document(request.body()).and_then(|document| {
                    let unread = conflicts.errors.iter().find(|(_, (moved, _))| moved != document);
                    unread
                        .map(|(index, _)| index)
                        .into_iter()
                        .chain(failed_moves.get(document))
                        .min()
                        .copied()
                });
                let error = match failed_index.filter(|failed_index| failed_index < index) {
                    Some(failed_index) => Some(Unavailable::EarlierMoveFailed(failed_index).into()),
                    None => conflicts.errors.get(index).map(|(_, error)| error.clone()),
                };
                error.map(|error| results.push((*index, Err(error)))).is_none()
            });
            for (index, result) in self.send_indexed(phase).await {
                if matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_))) {
                    for folder in conflicts.folders.get(&index).into_iter().flatten() {
                        failed_moves.entry(folder).or_insert(index);
                    }
                }
                results.push((index, result));
            }
        }
        results
    }
}

fn find_conflicts(
    headers: &AncestorHeaders,
    moves: &[(usize, (&Identifier, Option<&Identifier>))],
    deleted: &BTreeSet<&Identifier>,
) -> Conflicts {
    let mut possible_parents = BTreeMap::<_, Vec<_>>::new();
    let present_parents =
        headers.iter().filter_map(|(id, it)| Some((id, &it.as_ref().ok()?.parent()?.document)));
    let new_parents = moves.iter().filter_map(|(_, (id, parent))| Some((*id, (*parent)?)));
    for (id, parent) in present_parents.chain(new_parents) {
        possible_parents.entry(id.clone()).or_default().push(parent.clone());
    }
    let mut conflicts = Conflicts::default();
    for &(index, (document, _)) in moves {
        let chain = list_possible_ancestors(&possible_parents, Some(document));
        if let Some(error) = chain.iter().find_map(|id| headers[*id].as_ref().err()) {
            conflicts.errors.insert(index, (document.clone(), error.clone()));
        }
        let folders = Vec::from_iter(
            chain.intersection(deleted).copied().filter(|id| *id != document).cloned(),
        );
        conflicts.folders.extend((!folders.is_empty()).then_some((index, folders)));
    }
    conflicts
}

/// Returns the requests that need no order, and the phases of the others. Those are the conflicting
/// deletions, all moves, which are validated together, and the other writes to their documents.
fn assign_phases(
    requests: Vec<WriteRequest>,
    conflicts: &Conflicts,
) -> (IndexedRequests, Vec<IndexedRequests>) {
    let mut ordered_documents = BTreeSet::from_iter(conflicts.folders.values().flatten().cloned());
    for body in requests.iter().map(WriteRequest::body) {
        let deleted = find_deleted_document(body).filter(|_| !conflicts.errors.is_empty());
        ordered_documents.extend(find_move(body).map(|(id, _)| id).or(deleted).cloned());
    }
    let (mut independent, mut phases) = (Vec::new(), Vec::new());
    // The lowest phase of the next move, and by document of the next write, deletion and move below it.
    let mut move_phase = 0;
    let [mut write_phases, mut deletion_phases, mut descendant_phases] =
        [(); 3].map(|()| BTreeMap::<Identifier, usize>::new());
    for (index, request) in requests.into_iter().enumerate() {
        let body = request.body();
        let document = match body {
            WriteBody::Document { document, .. } if ordered_documents.contains(document) => {
                document
            }
            _ => {
                independent.push((index, request));
                continue;
            }
        };
        let folders = conflicts.folders.get(&index).into_iter().flatten();
        let mut phase = write_phases.get(document).copied().unwrap_or(0);
        if find_deleted_document(body).is_some() {
            phase = phase.max(deletion_phases.get(document).copied().unwrap_or(0));
        }
        if find_move(body).is_some() {
            let earlier_phases =
                folders.clone().filter_map(|it| descendant_phases.get(it).copied());
            move_phase = earlier_phases.fold(move_phase.max(phase), usize::max);
            phase = move_phase;
        }
        deletion_phases.extend(folders.map(|folder| (folder.clone(), phase + 1)));
        descendant_phases.extend(find_deleted_document(body).map(|id| (id.clone(), phase + 1)));
        write_phases.insert(document.clone(), phase);
        phases.resize_with(phases.len().max(phase + 1), Vec::new);
        phases[phase].push((index, request));
    }
    (independent, phases)
}
