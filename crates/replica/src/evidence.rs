//! Decides whether a client's certified head proves that a shard has lost committed writes.
//!
//! Each step yields the only value that the next one accepts:
//!
//! 1. [`VerifiedHead`]: a current member has signed the head, so it had applied it, and the head was
//!    committed before the evidence arrived.
//! 2. [`HeadComparison`]: a ReadIndex began after that, and the replica has applied up to it. Within
//!    the fault model its log now holds every entry that was committed before, however far it lagged.
//! 3. [`HeadConflict`]: that log is shorter than the head or differs from it, which is impossible
//!    within the fault model.
//!
//! The runtime runs steps 1 and 3 outside the core thread.

use freshledger_merkle::log::{self, LeafReader};
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Cell, Certificate, DISCARDED_HISTORY_REASON, Hash, Head, HeadEvidence, Manifest, NodeSignature,
    RoundStatement, ShardId,
};
use freshledger_wire::DiscardedHistory;

use crate::BrokenVariant;

/// A head that a quorum has signed, with at least one current member in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedHead(pub(crate) Head);

impl VerifiedHead {
    /// Verifies `evidence` under the node's `manifest`, with at most [`CELL_SIZE`] signature checks.
    pub fn verify(evidence: &HeadEvidence, manifest: &Manifest) -> Result<Self, Refusal> {
        let HeadEvidence { shard, certificate, heads, heads_proof } = evidence;
        let head = heads.iter().find(|head| head.shard == *shard);
        // A former cell applied nothing after its seal, and the present one continues from there.
        let cell = head.and_then(|head| manifest.find_epoch_cell(*shard, head.epoch));
        let (Some(cell), Some(head)) = (cell, head) else {
            return Err(build_refusal(format!("heads has no head of shard {shard}")));
        };
        if BrokenVariant::UnverifiedEvidence.is_enabled() {
            return Ok(Self(*head));
        }
        if heads.len() > manifest.shard_count.into() {
            return Err(build_refusal(format!("heads exceeds {} shards", manifest.shard_count)));
        }
        let leaves = Vec::from_iter(heads.iter().map(|it| (it.shard.0.into(), it.hash_leaf())));
        let size = manifest.shard_count.into();
        log::verify_leaves(&leaves, size, heads_proof, &certificate.heads_root)
            .map_err(|error| build_refusal(format!("heads_proof: {error}")))?;
        verify_signers(certificate, *shard, manifest, cell).map_err(build_refusal)?;
        Ok(Self(*head))
    }

    /// Returns the head's shard.
    pub fn shard(&self) -> ShardId {
        self.0.shard
    }
}

fn build_refusal(reason: String) -> Refusal {
    Refusal::Invalid(format!("invalid evidence: {reason}"))
}

fn verify_signers(
    certificate: &Certificate,
    shard: ShardId,
    manifest: &Manifest,
    cell: &Cell,
) -> Result<(), String> {
    let Certificate { nonce_root, heads_root, ref signatures } = *certificate;
    if signatures.len() > CELL_SIZE || !signatures.is_sorted_by(|a, b| a.node < b.node) {
        return Err(format!("expected at most {CELL_SIZE} signatures, in ascending order of node"));
    }
    let (mut signer_count, mut has_current_signer) = (0, false);
    for &NodeSignature { node, shard_mask, time, signature } in signatures {
        let member = cell.find_member_of_any_epoch(node).filter(|_| shard_mask.contains(shard));
        let Some(member) = member else { continue };
        let cluster_id = manifest.cluster_id;
        let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
        (member.public_key.verify(&statement, &signature))
            .map_err(|_| format!("the signature of node {node} is invalid"))?;
        signer_count += 1;
        has_current_signer |= cell.find_member(node).is_some();
    }
    if signer_count < QUORUM {
        return Err(format!("{signer_count} members signed for shard {shard}; expected {QUORUM}"));
    }
    // A key is retired because it may have leaked.
    if !has_current_signer && !BrokenVariant::EvidenceFromRetiredKeys.is_enabled() {
        return Err("every signer is retired".to_owned());
    }
    Ok(())
}

/// A client's head, and the replica's own after a later ReadIndex.
#[derive(Debug, Clone, Copy)]
pub struct HeadComparison {
    pub(crate) reported: VerifiedHead,
    pub(crate) applied: Head,
    /// A conflicting head of this history proves only what the operator has accepted.
    pub(crate) discarded: DiscardedHistory,
}

impl HeadComparison {
    /// Returns the shard of both heads.
    pub fn shard(&self) -> ShardId {
        self.applied.shard
    }

    /// Compares the heads, with O(log size) hashes from `reader`. May block on the disk.
    pub fn find_conflict(self, reader: &impl LeafReader) -> Result<Option<HeadConflict>, Refusal> {
        let Self { reported: VerifiedHead(reported), applied, discarded } = self;
        let is_conflict = reported.size > applied.size
            || (reported.size > 0
                && reported.log_root
                    != read_prefix_root(reader, &applied, reported.size).map_err(|error| {
                        let shard = applied.shard;
                        tracing::warn!(%shard, %error, "cannot compare a client's head");
                        Refusal::Storage(format!("the log of shard {shard} is unavailable"))
                    })?);
        if is_conflict && discarded.may_contain(&reported) {
            tracing::error!(
                ?reported,
                ?applied,
                "not fenced: the head may be from a discarded history"
            );
            return Err(Refusal::Invalid(DISCARDED_HISTORY_REASON.to_owned()));
        }
        Ok(is_conflict.then_some(HeadConflict { reported, applied }))
    }
}

/// Returns the log's root at `size`. The stored hashes and `head` must agree, so that corruption of
/// either is an error and not a conflict.
fn read_prefix_root(
    reader: &impl LeafReader,
    head: &Head,
    size: u64,
) -> Result<Hash, Box<dyn std::error::Error>> {
    if log::read_frontier(reader, head.size)?.root() != head.log_root {
        return Err("the stored hashes do not match the applied head".into());
    }
    let proof = log::prove_prefix(reader, size, head.size)?;
    Ok(log::verify_prefix(size, head.size, &head.log_root, &proof)?.0)
}

/// A certified head that the shard's committed log does not contain.
#[derive(Debug, Clone, Copy)]
pub struct HeadConflict {
    pub(crate) reported: Head,
    pub(crate) applied: Head,
}
