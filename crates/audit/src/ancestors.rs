//! The ancestors of a batch of documents, and the status that each document inherits.
//!
//! Every header is read after the reconciliation's target heads were certified. A link or a status
//! that dates from before those heads therefore held at that instant, together with all others that
//! do. Only a chain that was written during the reconciliation needs a further proof.

use std::collections::HashSet;

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::{ObjectKey, ObjectStatus};
use freshledger_verifier::{Ancestry, INHERITED_STATUSES, find_link_start};

use crate::get_cursor_size;
use crate::resumption::read_headers;

/// Reads `documents` and each of their ancestors once, with one step for each level.
pub(crate) async fn read_ancestry(
    client: &Client,
    documents: &[ObjectKey],
) -> Result<Ancestry, Error> {
    let (mut ancestry, mut requested) = (Ancestry::default(), HashSet::new());
    let mut level = Vec::from_iter(documents.iter().copied().filter(|it| requested.insert(*it)));
    while !level.is_empty() {
        for read in read_headers(client, &std::mem::take(&mut level)).await? {
            level.extend(read.parent_key().copied().filter(|it| requested.insert(*it)));
            ancestry.insert_document(read);
        }
    }
    Ok(ancestry)
}

/// Returns the own or inherited status of each of `documents`, whose chains are in `ancestry`.
pub(crate) async fn resolve_statuses(
    client: &Client,
    ancestry: &Ancestry,
    documents: &[ObjectKey],
    target: &SavedHeads,
) -> Result<Vec<ObjectStatus>, Error> {
    // A recovery may have lost a move out of a deleted folder. The client then refuses the summary.
    let is_unconfirmed =
        [target.manifest(), &client.manifest()].iter().any(|it| it.has_unconfirmed_recovery);
    let is_recent = |read: &ProvenRead, leaf_index: Option<u64>| {
        leaf_index >= Some(get_cursor_size(target, read.shard()))
    };
    let sources = ancestry.find_status_sources();
    // A recent link below a source is nearer than that source.
    let proven_sources = INHERITED_STATUSES.map(|status| {
        ancestry.find_nearest_matches(|it| {
            it.status() == status || is_recent(it, it.parent().map(|parent| parent.added_index))
        })
    });
    let recent_links = ancestry.find_nearest_matches(|it| is_recent(it, find_link_start(it)));
    let is_proven = |document: &ObjectKey| match sources.get(document) {
        None => {
            let has_parent =
                ancestry.find_document(document).is_some_and(|it| it.parent().is_some());
            !(has_parent && recent_links.contains_key(document))
        }
        Some(source) if source.read().object() == document => true,
        Some(source) => {
            let nearest = INHERITED_STATUSES.iter().zip(&proven_sources);
            let nearest = nearest.filter(|(status, _)| **status == source.status());
            nearest.filter_map(|(_, it)| it.get(document)).any(|it| it.read() == source.read())
                && !is_recent(source, source.version())
                && !(is_unconfirmed && source.status() == ObjectStatus::Deleted)
        }
    };
    let get_status = |document| sources.get(document).map(|it| it.status()).unwrap_or_default();
    let mut statuses = Vec::from_iter(documents.iter().map(get_status));
    let (unproven_indexes, objects): (Vec<_>, Vec<_>) =
        documents.iter().copied().enumerate().filter(|(_, it)| !is_proven(it)).unzip();
    if !objects.is_empty() {
        let summaries = client.read_summaries(&objects).await;
        for (index, summary) in unproven_indexes.into_iter().zip(summaries) {
            statuses[index] = summary?.status;
        }
    }
    Ok(statuses)
}
