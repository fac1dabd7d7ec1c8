//! Proves that a gateway's round follows a client's nonce, and follows the leaves below its anchors.
//!
//! The cells certify the *round nonce*, which is the root of a tree that includes the client's nonce.
//! No one could know that root before the client created its nonce, so each signer takes its floor later,
//! and a certificate for the round nonce is as fresh as one for the nonce itself.
//!
//! An [`Anchor`] is a further leaf of that tree: a whole certificate with its three signatures. Three
//! members had therefore applied its heads before the round nonce existed. So each leaf below them took
//! effect before the instant of every read in the round, which is what [`crate::interval`] needs, and what a
//! head shows that the client had accepted before its nonce.
//!
//! An anchor is no answer, and never enters the tracker. It counts only for the round that commits to it,
//! and only in the epoch that the client holds. The members of another one may all have been retired.

use std::sync::Arc;

use freshledger_protocol::Nonce;
use freshledger_protocol::call::{Anchor, Round};

use crate::certified_head::Certification;
use crate::request_start::RequestStart;
use crate::{
    BrokenVariant, CertifiedHead, HeadPair, InvalidProof, SignatureCaches, TrustedManifest,
    VerifyError,
};

/// A round that includes the client's nonce, with what is proven to precede it.
#[derive(Debug, Clone)]
pub(crate) struct VerifiedRound {
    pub(crate) start: Arc<RequestStart>,
    anchor_heads: Vec<CertifiedHead>,
}

impl VerifiedRound {
    /// Computes the round nonce from the nonce of `call_start`, and verifies the anchors.
    pub(crate) fn new(
        mut round: Round,
        call_start: &RequestStart,
        manifest: &TrustedManifest,
        caches: &dyn SignatureCaches,
    ) -> Result<Self, VerifyError> {
        let is_uncommitted = |anchor: &mut Anchor| {
            BrokenVariant::UncommittedAnchor.is_enabled() && anchor.leaf_index >= round.leaf_count
        };
        let uncommitted = Vec::from_iter(round.anchors.extract_if(.., is_uncommitted));
        let round_nonce =
            round.compute_round_nonce(call_start.nonce).map_err(InvalidProof::Nonce)?;
        let (mut start, mut anchor_heads) =
            (RequestStart { round_nonce, ..call_start.clone() }, Vec::new());
        for Anchor { certificate, heads, heads_proof, .. } in
            round.anchors.into_iter().chain(uncommitted)
        {
            let cache = caches.select_cache(manifest, heads.first())?;
            match (Certification { certificate, heads, heads_proof }).verify_heads(manifest, cache)
            {
                Ok(heads) => anchor_heads.extend(heads),
                Err(VerifyError::EpochMismatch { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        for head in &anchor_heads {
            let size = &mut start.known_sizes[head.shard.index()];
            *size = head.size.max(*size);
        }
        if BrokenVariant::TrustedDecidedList.is_enabled() {
            start.known_sizes.fill(u64::MAX);
        }
        Ok(Self { start: Arc::new(start), anchor_heads })
    }

    pub(crate) fn get_round_nonce(&self) -> Nonce {
        self.start.round_nonce
    }

    /// Fails if `head`, which is certified for this round, is below an anchor or conflicts with one.
    pub(crate) fn check_head(&self, head: &CertifiedHead) -> Result<(), VerifyError> {
        let mut anchors = self.anchor_heads.iter().filter(|anchor| anchor.shard == head.shard);
        anchors
            .try_for_each(|anchor| HeadPair::from_sequence(anchor.clone(), head.clone()).map(drop))
    }
}
