//! The hash helpers agree with `sha2`.

use freshledger_proof::{Hash, append_padding, hash_concatenation, hash_padded};
use sha2::{Digest, Sha256};

#[test]
fn concatenation_of_every_length_agrees_with_sha2() {
    let input: Vec<u8> = (0..=255).collect();
    for length in 0..input.len() {
        let (first, second) = input[..length].split_at(length / 3);
        let expected = Hash::from(Sha256::digest(&input[..length]));
        assert_eq!(hash_concatenation([first, second]), expected, "length {length}");
        let mut buffer = [b"earlier", &input[..length]].concat();
        append_padding(&mut buffer, 7);
        assert_eq!(hash_padded(&buffer[7..]), expected, "length {length}");
    }
}
