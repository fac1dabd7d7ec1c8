//! Verifies Ed25519 signatures of frequently used keys with tables of their multiples.
//!
//! It checks the equation of RFC 8032 without the cofactor, `R = [S]B - [k]A`, as
//! [`PublicKey::verify`] does. With tables for `B` and `A`, that takes 64 additions and no doubling.
//! All inputs are public, so the time may vary. See `journal/signature-verification.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Weak};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use freshledger_protocol::{InvalidSignature, PublicKey, Signable, Signature};
use parking_lot::Mutex;
use sha2::{Digest, Sha512};

use crate::curve::{Point, PointTable, compress_points};

/// A table costs about 25 ordinary verifications, so a client that only restores builds none.
const USE_COUNT_MIN: u32 = 32;
/// The tables of one process, of 530 KB each. Further keys are verified without one.
const TABLE_COUNT_MAX: usize = 64;

const SCALAR_BYTES: usize = 32;

static BASEPOINT_TABLE: LazyLock<PointTable> =
    LazyLock::new(|| PointTable::new(ED25519_BASEPOINT_POINT));
/// A table depends only on its key, so the clients of a process share it.
static SHARED_KEYS: Mutex<Vec<Weak<PrecomputedKey>>> = Mutex::new(Vec::new());

struct PrecomputedKey {
    key: PublicKey,
    /// The multiples of `-A`.
    table: PointTable,
}

impl PrecomputedKey {
    /// Returns `None` unless `key` has prime order. Libraries disagree about other keys.
    fn new(key: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress()?;
        (point.compress().0 == key.0 && point.is_torsion_free() && !point.is_small_order())
            .then(|| Self { key, table: PointTable::new(-point) })
    }

    fn find_or_create(key: PublicKey) -> Option<Arc<Self>> {
        let mut shared = SHARED_KEYS.lock();
        shared.retain(|weak| weak.strong_count() > 0);
        let found = shared.iter().filter_map(Weak::upgrade).find(|found| found.key == key);
        if found.is_some() || shared.len() == TABLE_COUNT_MAX {
            return found;
        }
        Self::new(key).map(Arc::new).inspect(|created| shared.push(Arc::downgrade(created)))
    }

    /// Returns the point that the `R` of a valid `signature` encodes.
    fn compute_commitment(
        &self,
        message: &[u8],
        signature: &Signature,
    ) -> Result<Point, InvalidSignature> {
        let (&[commitment, response], []) = signature.0.as_chunks::<SCALAR_BYTES>() else {
            unreachable!("a signature is R and S")
        };
        let response =
            Scalar::from_canonical_bytes(response).into_option().ok_or(InvalidSignature)?;
        let hasher = Sha512::new().chain_update(commitment).chain_update(self.key.0);
        let challenge =
            Scalar::from_bytes_mod_order_wide(&hasher.chain_update(message).finalize().into());
        Ok(self
            .table
            .add_multiple(BASEPOINT_TABLE.add_multiple(Point::IDENTITY, &response), &challenge))
    }
}

#[derive(Default)]
struct KeyState {
    use_count: u32,
    precomputed: Option<Arc<PrecomputedKey>>,
}

/// One client's use of the keys in its manifests.
#[derive(Default)]
pub(crate) struct PrecomputedKeys(Mutex<BTreeMap<[u8; 32], KeyState>>);

impl PrecomputedKeys {
    /// Returns the index of one of `signatures` that [`PublicKey::verify`] refuses, if there is any.
    pub(crate) fn find_invalid_signature(
        &self,
        signatures: &[(Signature, PublicKey, impl Signable)],
    ) -> Option<usize> {
        let (mut indexes, mut commitments) = (Vec::new(), Vec::new());
        for (index, (signature, key, value)) in signatures.iter().enumerate() {
            let result = match self.record_use(*key) {
                Some(precomputed) => {
                    indexes.push(index);
                    let commitment = precomputed.compute_commitment(&value.to_message(), signature);
                    commitment.map(|commitment| commitments.push(commitment))
                }
                None => key.verify(value, signature),
            };
            if result.is_err() {
                return Some(index);
            }
        }
        let mut expected = indexes.into_iter().zip(compress_points(&commitments));
        expected.find(|(index, bytes)| !signatures[*index].0.0.starts_with(bytes)).map(|it| it.0)
    }

    fn record_use(&self, key: PublicKey) -> Option<Arc<PrecomputedKey>> {
        let mut states = self.0.lock();
        let state = states.entry(key.0).or_default();
        state.use_count = state.use_count.saturating_add(1);
        if state.use_count == USE_COUNT_MIN {
            state.precomputed = PrecomputedKey::find_or_create(key);
        }
        state.precomputed.clone()
    }
}

impl std::fmt::Debug for PrecomputedKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PrecomputedKeys").finish_non_exhaustive()
    }
}

#[cfg(test)]
#[path = "../tests/unit/precomputed_key.rs"]
mod tests;
