//! Times the verification of three Ed25519 signatures. Run with `cargo run --release`.

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::signature::{ED25519, ParsedPublicKey, UnparsedPublicKey};
use ed25519_dalek::{Signer, SigningKey, Verifier, VerifyingKey, verify_batch};

const SAMPLE_COUNT: usize = 501;
const CERTIFICATE_COUNT: usize = 16;
/// The length of a signed round statement.
const MESSAGE_BYTES: usize = 125;

fn main() {
    let signers = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let dalek_keys = signers.each_ref().map(SigningKey::verifying_key);
    let key_bytes = dalek_keys.map(|key| key.to_bytes());
    let aws_keys = key_bytes.map(|key| ParsedPublicKey::new(&ED25519, key).unwrap());
    let parse_keys = || black_box(key_bytes).map(|key| VerifyingKey::from_bytes(&key).unwrap());
    let certificates: [_; CERTIFICATE_COUNT] = std::array::from_fn(|index| {
        let message = [index as u8; MESSAGE_BYTES];
        (message, signers.each_ref().map(|signer| signer.sign(&message)))
    });

    type Variant<'a> = (&'a str, &'a dyn Fn(&[u8], &[ed25519_dalek::Signature; 3]) -> bool);
    let variants: [Variant; 6] = [
        ("aws-lc-rs, new keys", &|message, signatures| {
            key_bytes.iter().zip(signatures).all(|(key, signature)| {
                UnparsedPublicKey::new(&ED25519, key).verify(message, &signature.to_bytes()).is_ok()
            })
        }),
        ("aws-lc-rs, parsed keys", &|message, signatures| {
            let mut pairs = aws_keys.iter().zip(signatures);
            pairs.all(|(key, signature)| key.verify_sig(message, &signature.to_bytes()).is_ok())
        }),
        ("dalek single, new keys", &|message, signatures| {
            let mut pairs = parse_keys().into_iter().zip(signatures);
            pairs.all(|(key, signature)| key.verify(message, signature).is_ok())
        }),
        ("dalek single, parsed keys", &|message, signatures| {
            let mut pairs = dalek_keys.iter().zip(signatures);
            pairs.all(|(key, signature)| key.verify(message, signature).is_ok())
        }),
        ("dalek batch, new keys", &|message, signatures| {
            verify_batch(&[message; 3], signatures, &parse_keys()).is_ok()
        }),
        ("dalek batch, parsed keys", &|message, signatures| {
            verify_batch(&[message; 3], signatures, &dalek_keys).is_ok()
        }),
    ];
    let mut samples = variants.map(|_| Vec::new());
    for _ in 0..SAMPLE_COUNT {
        for ((_, verify), samples) in variants.iter().zip(&mut samples) {
            let start = Instant::now();
            assert!(certificates.iter().all(|(message, signatures)| verify(message, signatures)));
            samples.push(start.elapsed() / CERTIFICATE_COUNT as u32);
        }
    }
    for ((name, _), mut samples) in variants.into_iter().zip(samples) {
        samples.sort();
        let [min, median, p90] = [0, 50, 90].map(|percent| samples[SAMPLE_COUNT * percent / 100]);
        println!("{name:26} min {min:.0?}  median {median:.0?}  p90 {p90:.0?}");
    }
}
