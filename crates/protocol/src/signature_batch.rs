//! Verifies many Ed25519 signatures with one multiscalar multiplication.
//!
//! It checks a random linear combination of the equations of RFC 8032, `[8]R + [8k]A - [8S]B = 0`. The
//! cofactor makes a signature's validity independent of its batch. The 128-bit coefficients are hashes of
//! all inputs, so a batch with an invalid signature passes with probability 2^-128. All inputs are public,
//! so the time may vary. See `journal/old-chains.md`.

use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha256, Sha512};

use crate::{InvalidSignature, PublicKey, Signature};

/// Signatures that count for nothing until [`Self::verify_signatures`] has succeeded.
#[derive(Default)]
pub(crate) struct SignatureBatch {
    /// Each signature with its key and its challenge, which binds the message.
    entries: Vec<(Signature, PublicKey, [u8; 64])>,
}

impl SignatureBatch {
    pub(crate) fn add_signature(&mut self, key: PublicKey, message: &[u8], signature: Signature) {
        let hasher = Sha512::new().chain_update(&signature.0[..32]).chain_update(key.0);
        self.entries.push((signature, key, hasher.chain_update(message).finalize().into()));
    }

    pub(crate) fn verify_signatures(self) -> Result<(), InvalidSignature> {
        if self.entries.is_empty() {
            return Ok(());
        }
        let seed = Sha256::digest(crate::encode(&("freshledger/v5/batch", &self.entries)));
        // The terms of one point are added up, so each key is decompressed and multiplied once.
        let mut terms = BTreeMap::<[u8; 32], Scalar>::new();
        for (index, (signature, key, challenge)) in (0_u64..).zip(&self.entries) {
            let (&[commitment, response], []) = signature.0.as_chunks() else {
                unreachable!("a signature is R and S")
            };
            let response =
                Scalar::from_canonical_bytes(response).into_option().ok_or(InvalidSignature)?;
            let hash = Sha256::new_with_prefix(seed).chain_update(index.to_le_bytes()).finalize();
            let coefficient = u128::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"));
            let coefficient = Scalar::from(coefficient);
            *terms.entry(commitment).or_default() += coefficient;
            *terms.entry(key.0).or_default() +=
                coefficient * Scalar::from_bytes_mod_order_wide(challenge);
            *terms.entry(ED25519_BASEPOINT_COMPRESSED.0).or_default() -= coefficient * response;
        }
        let points = terms.keys().map(|bytes| CompressedEdwardsY(*bytes).decompress());
        let sum = EdwardsPoint::optional_multiscalar_mul(terms.values(), points);
        sum.filter(|sum| sum.mul_by_cofactor().is_identity()).map(drop).ok_or(InvalidSignature)
    }
}

#[cfg(test)]
#[path = "../tests/unit/signature_batch.rs"]
mod tests;
