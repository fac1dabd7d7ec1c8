//! Further reads under a certificate that the tracker has already accepted.
//!
//! A certified head fixes the whole state of its shard, and that state was current at one instant
//! after the nonce was sent. So a read that is proven against it later equals the same read in the
//! original request, whoever builds the proof and whenever. It gets that request's nonce, and the
//! knowledge that preceded that nonce. Heads that the client has accepted since say nothing about
//! that instant, and [`crate::interval`] must not see them.

use std::sync::Arc;

use freshledger_protocol::{Nonce, Read};

use crate::reads::verify_reads;
use crate::request_start::RequestStart;
use crate::{CertifiedHead, InvalidProof, ProvenRead};

/// A shard's state at the head of a [`CertifiedAnswer`](crate::CertifiedAnswer).
///
/// It is fresh only for the calls that began before its nonce was created.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CertifiedState {
    pub(crate) head: CertifiedHead,
    pub(crate) start: Arc<RequestStart>,
}

impl CertifiedState {
    /// Returns the head.
    pub fn head(&self) -> &CertifiedHead {
        &self.head
    }

    /// Returns the nonce for which the head was certified.
    pub fn nonce(&self) -> Nonce {
        self.start.nonce
    }

    /// Checks that the state `proof` answers exactly `reads`, whose objects must be on this shard.
    pub fn verify_reads(
        &self,
        reads: &[Read],
        proof: &[u8],
    ) -> Result<Vec<ProvenRead>, InvalidProof> {
        let Self { head, start } = self;
        if !reads.iter().all(|read| head.manifest().is_on_shard(read.object(), head.shard)) {
            return Err(InvalidProof::UnexpectedShard(head.shard));
        }
        verify_reads(reads, head, proof, start)
    }
}
