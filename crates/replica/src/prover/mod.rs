//! Builds the proofs of a response from an immutable [`ShardVersion`].
//!
//! Every proof is made for the version's own size, never for the reader's, so appends that happen
//! meanwhile change nothing and no leaf above the certified head is revealed.

mod dependents;
mod hints;
mod leaves;

use freshledger_compact::locate_writes;
use freshledger_merkle::log::{self, LeafReader, ReadError};
use freshledger_merkle::state::{ListedHashes, PageAccess, PageError, Query, prefetch_paths};
use freshledger_protocol::Read;
use freshledger_protocol::wire::{CertifiedResponse, EncodingHints, ShardAnswer, ShardRequest};

pub use self::dependents::{ProvenShard, prove_dependent_reads};
use self::hints::LinkedDocuments;
pub use self::hints::{
    RestoreHints, append_group_hints, append_hints, list_ancestor_chains, prefetch_for_hints,
};
use crate::{CertifiedRound, ShardVersion};

/// Why an answer cannot be built.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    /// A state page is unavailable.
    #[error(transparent)]
    Page(#[from] PageError),
    /// Log data is unavailable.
    #[error(transparent)]
    Log(#[from] ReadError),
    /// The leaves of the request's ids are larger than any request.
    #[error("the request reuses the request_id of another write")]
    ReusedRequestId,
}

impl ProveError {
    /// Returns whether a retry on a thread that may block can succeed.
    pub fn is_not_cached(&self) -> bool {
        matches!(self, Self::Page(PageError::NotCached) | Self::Log(ReadError::NotCached))
    }
}

/// Selects the [`EncodingHints`] of an answer, and nothing that is verified.
#[derive(Debug, Clone, Copy, Default)]
pub struct HintOptions {
    /// The hashes that the connection caches.
    pub listed_hashes: ListedHashes,
    /// Whether the recipient has no use for the ancestor chains and the linked documents.
    pub omits_chains: bool,
}

/// Answers the validated `request` at `version`, whose log `reader` must hold.
///
/// `write_leaf_indexes` has one element for each write. The consistency proof starts at
/// `linked_size`, or at the head's size if that is smaller.
pub fn prove_shard(
    request: &ShardRequest,
    version: &ShardVersion,
    write_leaf_indexes: &[Option<u64>],
    linked_size: u64,
    reader: &(impl LeafReader + ?Sized),
    access: PageAccess,
) -> Result<ShardAnswer, ProveError> {
    let options = HintOptions::default();
    prove_with_hints(request, version, write_leaf_indexes, linked_size, reader, access, options)
}

/// Like [`prove_shard`], with the hints that `options` select.
pub fn prove_with_hints(
    request: &ShardRequest,
    version: &ShardVersion,
    write_leaf_indexes: &[Option<u64>],
    linked_size: u64,
    reader: &(impl LeafReader + ?Sized),
    access: PageAccess,
    options: HintOptions,
) -> Result<ShardAnswer, ProveError> {
    let head = version.head;
    let linked_size = linked_size.min(head.size);
    let consistency_proof = log::prove_prefix(reader, linked_size, head.size)?;

    let (queries, mut linked) = (list_queries(&request.reads), LinkedDocuments::default());
    let (state_proof, state_proof_parts) = if queries.is_empty() {
        (Vec::new(), Vec::new())
    } else {
        version.state.prove_and_visit(&queries, access, options.listed_hashes, &mut |key, it| {
            if !options.omits_chains {
                linked.add_record(key, it);
            }
        })?
    };
    let ancestor_chains = linked.list_chains(&request.reads, &version.state);

    let leaves = leaves::collect_leaves(write_leaf_indexes, request.leaf_read, head.size, reader)?;
    let leaf_indexes: Vec<u64> = leaves.iter().map(|(index, _)| *index).collect();
    let write_locations = locate_writes(&request.writes, write_leaf_indexes, &leaves);
    Ok(ShardAnswer {
        head,
        linked_size,
        consistency_proof,
        state_proof,
        write_leaf_indexes: write_leaf_indexes.to_vec(),
        leaves,
        leaves_proof: log::prove_leaves(reader, &leaf_indexes, head.size)?,
        hints: EncodingHints {
            check_digests: Vec::new(),
            frontier: version.frontier.clone(),
            state_proof_parts,
            write_locations,
            ancestor_chains,
            linked_documents: linked.documents,
            links: Vec::new(),
        },
    })
}

/// Prefetches what the proofs of each list of reads in its version need.
pub fn prefetch_for_proofs<'a>(shards: impl Iterator<Item = (&'a [Read], &'a ShardVersion)>) {
    prefetch_paths(shards.flat_map(|(reads, version)| {
        let reads = reads.iter();
        // Unlike a document, a group usually spans several blocks.
        let groups = reads.clone().filter(|read| matches!(read, Read::Entry { .. }));
        let keys =
            reads.map(Read::to_start_key).chain(groups.map(|it| it.object().to_header_key()));
        keys.map(|key| (&version.state, key))
    }));
}

fn list_queries(reads: &[Read]) -> Vec<Query> {
    let mut queries = Vec::with_capacity(2 * reads.len());
    reads.iter().for_each(|read| read.append_queries(&mut queries));
    queries
}

/// Adds the certificate and the proofs of the nonce and the heads to `answers`.
///
/// # Panics
/// If `nonce_index` is not in the round, or the answers' shards are not distinct.
pub fn build_response(
    round: &CertifiedRound,
    nonce_index: u32,
    mut answers: Vec<ShardAnswer>,
) -> CertifiedResponse {
    let CertifiedRound { certificate, heads_tree, .. } = round;
    let nonce_path = round.prove_nonce(nonce_index);
    answers.sort_unstable_by_key(|answer| answer.head.shard);
    let shards: Vec<u64> = answers.iter().map(|answer| answer.head.shard.0.into()).collect();
    CertifiedResponse {
        certificate: certificate.clone(),
        nonce_index: nonce_path.index,
        nonce_count: nonce_path.count,
        nonce_proof: nonce_path.proof,
        heads_proof: log::prove_leaves(&**heads_tree, &shards, heads_tree.size())
            .expect("the answers' shards are distinct and in the cluster"),
        answers,
    }
}
