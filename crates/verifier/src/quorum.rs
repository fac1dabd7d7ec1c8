//! Checks that three distinct members signed for each shard.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    Cell, Certificate, ClusterId, NodeId, NodeSignature, PublicKey, RoundStatement, ShardMask,
    Signature,
};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::InvalidProof;
use crate::precomputed_key::PrecomputedKeys;

/// The responses of one round arrive together, so about 20 recent certificates are enough.
const CACHED_SIGNATURES_MAX: usize = 64;

type SignedRound = (Signature, PublicKey, RoundStatement);

/// The newest first.
#[derive(Debug, Default)]
struct RecentSignatures {
    entries: VecDeque<SignedRound>,
    /// The first byte of each signature, so that a search loads few of `entries`.
    first_bytes: VecDeque<u8>,
}

impl RecentSignatures {
    fn contains_entry(&self, entry: &SignedRound) -> bool {
        let mut pairs = self.first_bytes.iter().zip(&self.entries);
        pairs.any(|(byte, other)| *byte == entry.0.0[0] && other == entry)
    }

    fn insert_entry(&mut self, entry: SignedRound) {
        self.entries.truncate(CACHED_SIGNATURES_MAX - 1);
        self.first_bytes.truncate(CACHED_SIGNATURES_MAX - 1);
        self.first_bytes.push_front(entry.0.0[0]);
        self.entries.push_front(entry);
    }
}

/// One client's recently verified signatures, so that responses which share a certificate pay for
/// it once. Its lock is never held while a signature is verified.
#[derive(Debug, Default)]
pub struct SignatureCache {
    entries: Mutex<RecentSignatures>,
    precomputed_keys: PrecomputedKeys,
    verified_count: AtomicU64,
}

impl SignatureCache {
    /// Returns the number of signatures that were verified because they were not cached.
    pub fn verified_count(&self) -> u64 {
        self.verified_count.load(Ordering::Relaxed)
    }

    /// Verifies the uncached ones among `signatures` together, which shares their field inversion.
    fn verify_signatures(
        &self,
        signatures: impl Iterator<Item = (NodeId, SignedRound)>,
    ) -> Result<(), InvalidProof> {
        let (nodes, uncached): (SmallVec<[_; QUORUM]>, SmallVec<[_; QUORUM]>) =
            signatures.filter(|(_, entry)| !self.entries.lock().contains_entry(entry)).unzip();
        if let Some(index) = self.precomputed_keys.find_invalid_signature(&uncached) {
            return Err(InvalidProof::Signature(nodes[index]));
        }
        self.verified_count.fetch_add(uncached.len() as u64, Ordering::Relaxed);
        uncached.into_iter().for_each(|entry| self.entries.lock().insert_entry(entry));
        Ok(())
    }
}

/// Checks that `certificate` certifies all `shards` of `cell`, and removes the signatures that this
/// does not need. They are not errors: they may serve other shards, even in another epoch.
pub(crate) fn verify_quorum(
    certificate: &mut Certificate,
    cluster_id: ClusterId,
    cell: &Cell,
    shards: ShardMask,
    cache: &SignatureCache,
) -> Result<(), InvalidProof> {
    if !certificate.signatures.is_sorted_by(|left, right| left.node < right.node) {
        return Err(InvalidProof::UnsortedSigners);
    }
    // Element `n` holds the shards with more than `n` signatures.
    let mut signed_shards = [ShardMask::EMPTY; QUORUM];
    certificate.signatures.retain(|signer| {
        let mut carry = (signer.shard_mask & shards) - signed_shards[QUORUM - 1];
        if carry.is_empty() || cell.find_member(signer.node).is_none() {
            return false;
        }
        for mask in &mut signed_shards {
            (*mask, carry) = (*mask | carry, *mask & carry);
        }
        true
    });
    if let Some(shard) = (shards - signed_shards[QUORUM - 1]).iter().next() {
        return Err(InvalidProof::NoQuorum(shard));
    }
    let Certificate { nonce_root, heads_root, .. } = *certificate;
    cache.verify_signatures(certificate.signatures.iter().map(|signer| {
        let member = cell.find_member(signer.node).expect("only members were retained");
        let NodeSignature { shard_mask, time, .. } = *signer;
        let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
        (signer.node, (signer.signature, member.public_key, statement))
    }))
}
