//! Heads together with the proof that a quorum signed them.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::{Hash, log};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::LinkRequest;
use freshledger_protocol::{Certificate, Head, HeadEvidence, UnixTime};

use crate::quorum::verify_quorum;
use crate::{InvalidProof, SignatureCache, TrustedManifest, VerifyError};

/// The part of a response that shows a third party that its heads were certified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Certification {
    pub(crate) certificate: Certificate,
    pub(crate) heads: Vec<Head>,
    pub(crate) heads_proof: Vec<Hash>,
}

impl Certification {
    /// Checks that each head is in `heads_root` at its shard's index, and that a quorum of its
    /// epoch signed for it.
    pub(crate) fn verify_heads(
        mut self,
        manifest: &TrustedManifest,
        cache: &SignatureCache,
    ) -> Result<Vec<CertifiedHead>, VerifyError> {
        let heads = &self.heads;
        if heads.is_empty() || !heads.is_sorted_by(|left, right| left.shard < right.shard) {
            return Err(InvalidProof::UnsortedShards.into());
        }
        let first_shard = heads[0].shard;
        let cell_index = manifest.find_shard_cell(first_shard);
        let cell = &manifest.cells[cell_index.ok_or(InvalidProof::UnexpectedShard(first_shard))?];
        for &Head { shard, epoch: actual, .. } in heads {
            if !cell.shards.contains(shard) {
                return Err(InvalidProof::UnexpectedShard(shard).into());
            }
            if actual != cell.epoch {
                return Err(VerifyError::EpochMismatch { shard, expected: cell.epoch, actual });
            }
        }
        let leaves: Vec<_> =
            heads.iter().map(|head| (head.shard.0.into(), head.hash_leaf())).collect();
        let (size, root) = (manifest.shard_count.into(), &self.certificate.heads_root);
        log::verify_leaves(&leaves, size, &self.heads_proof, root).map_err(InvalidProof::Heads)?;
        let shards = heads.iter().map(|head| head.shard).collect();
        verify_quorum(&mut self.certificate, manifest.cluster_id, cell, shards, cache)?;
        Ok(self.assume_verified(manifest))
    }

    /// Returns the heads without a check. Only for what [`Self::verify_heads`] accepted earlier.
    pub(crate) fn assume_verified(self, manifest: &TrustedManifest) -> Vec<CertifiedHead> {
        let indexes = 0..self.heads.len();
        let source = Arc::new((manifest.clone(), self));
        indexes.map(|index| CertifiedHead { source: Arc::clone(&source), index }).collect()
    }
}

/// A [`Head`] that a quorum signed. Clones, and all heads of one response, share the certificate.
#[derive(Clone, PartialEq, Eq)]
pub struct CertifiedHead {
    source: Arc<(TrustedManifest, Certification)>,
    index: usize,
}

impl CertifiedHead {
    /// Returns the head.
    pub fn head(&self) -> &Head {
        &self.certification().heads[self.index]
    }

    /// Returns the manifest that lists the signers.
    pub fn manifest(&self) -> &TrustedManifest {
        &self.source.0
    }

    /// Returns the clocks of a quorum of this head's signers in ascending order, if their round was timed.
    pub fn find_signer_times(&self) -> Option<[UnixTime; QUORUM]> {
        let signatures = self.certification().certificate.signatures.iter();
        let mut signers = signatures.filter(|signer| signer.shard_mask.contains(self.shard));
        let mut times = [UnixTime::default(); QUORUM];
        for time in &mut times {
            *time = signers.next()?.time?;
        }
        times.sort_unstable();
        Some(times)
    }

    /// Returns the request for the proof that [`Self::verify_prefix`] needs.
    pub fn to_prefix_request(&self, size: u64) -> LinkRequest {
        LinkRequest { shard: self.shard, from: size, to: self.size }
    }

    /// Returns the root that this head's log had at `size`, and the RFC 6962 part of `proof`.
    pub fn verify_prefix<'a>(
        &self,
        size: u64,
        proof: &'a [Hash],
    ) -> Result<(Hash, &'a [Hash]), InvalidProof> {
        log::verify_prefix(size, self.size, &self.log_root, proof)
            .map_err(|error| InvalidProof::Consistency(self.shard, error))
    }

    /// Returns the form in which a node takes this head.
    pub fn to_evidence(&self) -> HeadEvidence {
        let Certification { certificate, heads, heads_proof } = self.certification().clone();
        HeadEvidence { shard: self.shard, certificate, heads, heads_proof }
    }

    pub(crate) fn certification(&self) -> &Certification {
        &self.source.1
    }
}

impl Deref for CertifiedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        self.head()
    }
}

impl fmt::Debug for CertifiedHead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("CertifiedHead").field(self.head()).finish()
    }
}
