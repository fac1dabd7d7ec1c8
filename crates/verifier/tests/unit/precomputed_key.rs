//! Tests of the private items of `src/precomputed_key.rs`.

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
        let signers = [4, 100 + number as u8, 5, 6].map(|seed| SigningKey::from_seed(&[seed; 32]));
        for invalid_index in [None, Some(0), Some(1), Some(2), Some(3)] {
            let signatures = Vec::from_iter(signers.iter().enumerate().map(|(index, signer)| {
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
        [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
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
        let signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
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
