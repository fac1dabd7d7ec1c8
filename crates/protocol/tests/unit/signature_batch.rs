//! Tests of the private items of `src/signature_batch.rs`.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

use super::*;
use crate::{Signable, SigningKey};

#[derive(Clone, borsh::BorshSerialize)]
struct Number(usize);

impl Signable for Number {
    const DOMAIN: &[u8] = b"test\0";
}

type Entry = (PublicKey, Number, Signature);

fn sign_numbers(count: usize) -> Vec<Entry> {
    let sign_number = |number| {
        let key = SigningKey::from_seed(&[number as u8 % 7; 32]);
        (key.public_key(), Number(number), key.sign(&Number(number)))
    };
    (0..count).map(sign_number).collect()
}

fn is_valid(entries: &[Entry]) -> bool {
    let mut batch = SignatureBatch::default();
    for (key, number, signature) in entries {
        batch.add_signature(*key, &number.to_message(), *signature);
    }
    batch.verify_signatures().is_ok()
}

fn add_to_response(signature: &mut Signature, addend: Scalar) {
    let response = Scalar::from_bytes_mod_order(*signature.0.last_chunk().unwrap()) + addend;
    signature.0[32..].copy_from_slice(response.as_bytes());
}

/// The library changes its algorithm at 190 points.
#[test]
fn wrong_key_message_or_signature_fails_a_batch_of_any_size() {
    for count in [1, 4, 250] {
        let valid = sign_numbers(count);
        assert!(is_valid(&valid) && is_valid(&[&valid[..], &valid].concat()));
        let other = sign_numbers(count + 1).pop().unwrap();
        for index in [0, count / 2, count - 1] {
            let mut batches = [(); 3].map(|()| valid.clone());
            batches[0][index].0 = SigningKey::from_seed(&[9; 32]).public_key();
            (batches[1][index].1, batches[2][index].2) = (other.1.clone(), other.2);
            assert_eq!(batches.map(|it| is_valid(&it)), [false; 3], "{index} of {count}");
        }
    }
}

#[test]
fn every_flipped_bit_and_an_unreduced_response_fail() {
    for index in 0..512 {
        let mut entries = sign_numbers(2);
        entries[1].2.0[index / 8] ^= 1 << (index % 8);
        assert!(!is_valid(&entries), "bit {index}");
    }
    let (mut entries, mut carry) = (sign_numbers(2), 1);
    for (byte, addend) in entries[1].2.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
    }
    assert!(!is_valid(&entries));
}

#[test]
fn errors_that_cancel_in_a_plain_sum_fail() {
    let mut entries = sign_numbers(2);
    add_to_response(&mut entries[0].2, Scalar::ONE);
    add_to_response(&mut entries[1].2, -Scalar::ONE);
    assert!(!is_valid(&entries));
}

/// Only the holder of the secret scalar can build these signatures.
#[test]
fn commitment_with_torsion_has_one_result_in_every_batch() {
    let secret = Scalar::from(7_u8);
    let key = PublicKey((ED25519_BASEPOINT_POINT * secret).compress().0);
    for (count, torsion) in EIGHT_TORSION.into_iter().enumerate() {
        let commitment = (ED25519_BASEPOINT_POINT + torsion).compress().0;
        let hash = Sha512::digest([&commitment, &key.0, &Number(0).to_message()[..]].concat());
        let response = Scalar::ONE + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        let signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
        assert!(is_valid(&[sign_numbers(count), vec![(key, Number(0), signature)]].concat()));
    }
}
