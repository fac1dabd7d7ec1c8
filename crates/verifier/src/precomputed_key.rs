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
const TABLE_COUNT_MAX: usize = 32;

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
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use freshledger_protocol::SigningKey;

    use super::*;

    #[derive(borsh::BorshSerialize)]
    struct Number(u32);

    impl Signable for Number {
        const DOMAIN: &[u8] = b"test\0";
    }

    /// Returns a verifier that has a table for `key` at once.
    fn create_verifier(key: PublicKey) -> impl Fn(&Signature) -> Result<(), InvalidSignature> {
        let keys = PrecomputedKeys::default();
        assert!((0..USE_COUNT_MIN).filter_map(|_| keys.record_use(key)).next().is_some());
        move |signature| match keys.find_invalid_signature(&[(*signature, key, Number(0))]) {
            Some(_) => Err(InvalidSignature),
            None => Ok(()),
        }
    }

    #[test]
    fn invalid_signature_is_found_at_each_index_among_keys_with_and_without_a_table() {
        let keys = PrecomputedKeys::default();
        for number in 0..2 * USE_COUNT_MIN {
            let signers =
                [4, 100 + number as u8, 5, 6].map(|seed| SigningKey::from_seed(&[seed; 32]));
            for invalid_index in [None, Some(0), Some(1), Some(2), Some(3)] {
                let signatures =
                    Vec::from_iter(signers.iter().enumerate().map(|(index, signer)| {
                        let signed = Number(number + u32::from(Some(index) == invalid_index));
                        (signer.sign(&signed), signer.public_key(), Number(number))
                    }));
                assert_eq!(keys.find_invalid_signature(&signatures), invalid_index);
            }
        }
    }

    #[test]
    fn table_accepts_only_its_own_key_and_message() {
        let keys = PrecomputedKeys::default();
        let [signer, other] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        for number in 1..=300 {
            let signature = signer.sign(&Number(number));
            for (key, signed, is_valid) in
                [(&signer, number, true), (&signer, number + 1, false), (&other, number, false)]
            {
                let result =
                    keys.find_invalid_signature(&[(signature, key.public_key(), Number(signed))]);
                assert_eq!(result.is_none(), is_valid, "number {number}");
            }
            let has_table = keys.0.lock()[&other.public_key().0].precomputed.is_some();
            assert_eq!(has_table, number >= USE_COUNT_MIN);
        }
    }

    #[test]
    fn table_refuses_every_flipped_bit_and_an_unreduced_scalar() {
        let signer = SigningKey::from_seed(&[3; 32]);
        let (key, valid) = (signer.public_key(), signer.sign(&Number(0)));
        let mut signatures = vec![valid; 513];
        (0..512).for_each(|index| signatures[index].0[index / 8] ^= 1 << (index % 8));
        // Adds the group's order to S.
        let mut carry = 1;
        for (byte, addend) in signatures[512].0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] =
                (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
        let verify_signature = create_verifier(key);
        assert_eq!(verify_signature(&valid), Ok(()));
        for signature in &signatures {
            assert_eq!(key.verify(&Number(0), signature), Err(InvalidSignature));
            assert_eq!(verify_signature(signature), Err(InvalidSignature));
        }
    }

    /// Only the holder of the secret scalar can build these signatures.
    #[test]
    fn table_agrees_on_commitments_with_torsion_or_a_noncanonical_encoding() {
        let (secret, message) = (Scalar::from(7_u8), Number(0).to_message());
        let key = PublicKey((ED25519_BASEPOINT_POINT * secret).compress().0);
        let mut commitments = Vec::new();
        for nonce in [Scalar::ZERO, Scalar::ONE] {
            let points = EIGHT_TORSION.map(|torsion| ED25519_BASEPOINT_POINT * nonce + torsion);
            commitments.extend(points.map(|point| (nonce, point.compress().0)));
        }
        // The identity with a negative zero for x, and with y = p + 1.
        let (mut negative, mut unreduced) = (commitments[0].1, [0xff; 32]);
        (negative[31], unreduced[0], unreduced[31]) = (0x80, 0xee, 0x7f);
        commitments.extend([negative, unreduced].map(|bytes| (Scalar::ZERO, bytes)));
        let verify_signature = create_verifier(key);
        for (index, (nonce, commitment)) in commitments.into_iter().enumerate() {
            let hash = Sha512::digest([&commitment, &key.0, &message[..]].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature =
                Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
            let expected = key.verify(&Number(0), &signature);
            assert_eq!(expected.is_ok(), matches!(index, 0 | 8), "index {index}");
            assert_eq!(verify_signature(&signature), expected, "index {index}");
        }
    }

    #[test]
    fn key_of_small_or_mixed_order_gets_no_table() {
        let mixed = EIGHT_TORSION[1..].iter().map(|point| point + ED25519_BASEPOINT_POINT);
        for point in mixed.chain(EIGHT_TORSION) {
            assert!(PrecomputedKey::new(PublicKey(point.compress().0)).is_none());
        }
    }
}
