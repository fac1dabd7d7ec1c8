//! Verifies Ed25519 signatures of frequently used keys with tables of their multiples.
//!
//! It checks the equation of RFC 8032 without the cofactor, `R = [S]B - [k]A`, as
//! [`PublicKey::verify`] does. With tables for `B` and `A`, that takes 64 additions and no doubling.
//! All inputs are public, so the time may vary. See `journal/signature-verification.md`.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::{Arc, LazyLock, Weak};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use freshledger_protocol::{InvalidSignature, PublicKey, Signable, Signature};
use parking_lot::Mutex;
use sha2::{Digest, Sha512};

/// A table costs about 15 ordinary verifications, so a client that only restores builds none.
const USE_COUNT_MIN: u32 = 32;
/// The tables of one process, of 660 KB each. Further keys are verified without one.
const TABLE_COUNT_MAX: usize = 32;

const SCALAR_BYTES: usize = 32;
/// A row has an element for each magnitude of a signed byte.
const ROW_LENGTH: usize = 129;

static BASEPOINT_TABLE: LazyLock<PointTable> =
    LazyLock::new(|| PointTable::new(ED25519_BASEPOINT_POINT));
/// A table depends only on its key, so the clients of a process share it.
static SHARED_KEYS: Mutex<Vec<Weak<PrecomputedKey>>> = Mutex::new(Vec::new());

/// Element `magnitude` of row `index` is `[magnitude * 256^index]P`.
struct PointTable(Vec<EdwardsPoint>);

impl PointTable {
    fn new(mut point: EdwardsPoint) -> Self {
        let mut multiples = Vec::with_capacity(SCALAR_BYTES * ROW_LENGTH);
        for _ in 0..SCALAR_BYTES {
            let row = successors(Some(EdwardsPoint::default()), |multiple| Some(multiple + point));
            multiples.extend(row.take(ROW_LENGTH));
            let largest = multiples[multiples.len() - 1];
            point = largest + largest;
        }
        Self(multiples)
    }

    /// Returns `[scalar]P`.
    fn multiply_point(&self, scalar: &Scalar) -> EdwardsPoint {
        let (mut terms, mut carry) = ([(EdwardsPoint::default(), false); SCALAR_BYTES], 0);
        // Copying all terms before the first addition overlaps their cache misses.
        for (index, &byte) in scalar.as_bytes().iter().enumerate() {
            let unsigned = i16::from(byte) + carry;
            carry = i16::from(unsigned > 128);
            let digit = unsigned - 256 * carry;
            terms[index] =
                (self.0[index * ROW_LENGTH + usize::from(digit.unsigned_abs())], digit < 0);
        }
        assert_eq!(carry, 0, "a scalar is below 2^253");
        terms.iter().fold(EdwardsPoint::default(), |sum, (term, is_negative)| match is_negative {
            true => sum - term,
            false => sum + term,
        })
    }
}

struct PrecomputedKey {
    key: PublicKey,
    table: PointTable,
}

impl PrecomputedKey {
    /// Returns `None` unless `key` has prime order. Libraries disagree about other keys.
    fn new(key: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress()?;
        (point.compress().0 == key.0 && point.is_torsion_free() && !point.is_small_order())
            .then(|| Self { key, table: PointTable::new(point) })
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

    fn verify_message(
        &self,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        let (&[commitment, response], []) = signature.0.as_chunks::<SCALAR_BYTES>() else {
            unreachable!("a signature is R and S")
        };
        let response =
            Scalar::from_canonical_bytes(response).into_option().ok_or(InvalidSignature)?;
        let hasher = Sha512::new().chain_update(commitment).chain_update(self.key.0);
        let challenge =
            Scalar::from_bytes_mod_order_wide(&hasher.chain_update(message).finalize().into());
        let expected =
            BASEPOINT_TABLE.multiply_point(&response) - self.table.multiply_point(&challenge);
        (expected.compress().0 == commitment).then_some(()).ok_or(InvalidSignature)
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
    /// Returns the result of [`PublicKey::verify`].
    pub(crate) fn verify_signature(
        &self,
        key: PublicKey,
        value: &impl Signable,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        match self.record_use(key) {
            Some(precomputed) => precomputed.verify_message(&value.to_message(), signature),
            None => key.verify(value, signature),
        }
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

    #[test]
    fn table_accepts_only_its_own_key_and_message() {
        let keys = PrecomputedKeys::default();
        let [signer, other] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        for number in 1..=300 {
            let signature = signer.sign(&Number(number));
            for (key, signed, is_valid) in
                [(&signer, number, true), (&signer, number + 1, false), (&other, number, false)]
            {
                let result = keys.verify_signature(key.public_key(), &Number(signed), &signature);
                assert_eq!(result.is_ok(), is_valid, "number {number}");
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
        let (precomputed, message) = (PrecomputedKey::new(key).unwrap(), Number(0).to_message());
        assert_eq!(precomputed.verify_message(&message, &valid), Ok(()));
        for signature in &signatures {
            assert_eq!(key.verify(&Number(0), signature), Err(InvalidSignature));
            assert_eq!(precomputed.verify_message(&message, signature), Err(InvalidSignature));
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
        let precomputed = PrecomputedKey::new(key).unwrap();
        for (index, (nonce, commitment)) in commitments.into_iter().enumerate() {
            let hash = Sha512::digest([&commitment, &key.0, &message[..]].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature =
                Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
            let expected = key.verify(&Number(0), &signature);
            assert_eq!(expected.is_ok(), matches!(index, 0 | 8), "index {index}");
            assert_eq!(precomputed.verify_message(&message, &signature), expected, "index {index}");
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
