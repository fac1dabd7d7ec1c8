//! Converts between a UUID's text and its 16 bytes, eight digits at a time.

const TEXT_LENGTH: usize = 36;
const HYPHEN_OFFSETS: [usize; 4] = [8, 13, 18, 23];
/// For each four bytes, the offsets in the text of their first four digits and their last four.
const DIGIT_OFFSETS: [[usize; 2]; 4] = [[0, 4], [9, 14], [19, 24], [28, 32]];

/// A word with 1 in each byte.
const ONES: u64 = u64::MAX / 0xff;

/// Replaces each byte of `nibbles`, which is below 16, by its hexadecimal digit.
#[inline]
fn encode_digits(nibbles: u64, is_upper_case: bool) -> u64 {
    let letter_distance = if is_upper_case { b'A' } else { b'a' } - b'0' - 10;
    let letter_flags = (nibbles + 6 * ONES) >> 4 & ONES;
    nibbles + u64::from(b'0') * ONES + letter_flags * u64::from(letter_distance)
}

/// Returns `None` unless `text` is a hyphenated UUID in the given letter case.
#[inline]
pub(super) fn pack_uuid(text: &[u8], is_upper_case: bool) -> Option<[u8; 16]> {
    let text: &[u8; TEXT_LENGTH] = text.try_into().ok()?;
    let mut is_valid = HYPHEN_OFFSETS.iter().all(|&offset| text[offset] == b'-');
    let mut packed = 0;
    for (index, [first, last]) in DIGIT_OFFSETS.into_iter().enumerate() {
        let digits = u64::from(u32::from_le_bytes(*text[first..].first_chunk()?))
            | u64::from(u32::from_le_bytes(*text[last..].first_chunk()?)) << 32;
        // Bit 6 is set in letters, whose low four bits are 9 below their value.
        let nibbles = ((digits & (0xf * ONES)) + 9 * (digits >> 6 & ONES)) & (0xf * ONES);
        is_valid &= encode_digits(nibbles, is_upper_case) == digits;
        let bytes = (nibbles << 4 | nibbles >> 8) & 0x00ff_00ff_00ff_00ff;
        let pairs = (bytes | bytes >> 8) & 0x0000_ffff_0000_ffff;
        packed |= u128::from((pairs | pairs >> 16) as u32) << (32 * index);
    }
    is_valid.then_some(packed.to_le_bytes())
}

/// The inverse of [`pack_uuid`]. Appends the text to `output`.
#[inline]
pub(super) fn unpack_uuid(packed: &[u8; 16], is_upper_case: bool, output: &mut Vec<u8>) {
    output.extend_from_slice(&[b'-'; TEXT_LENGTH]);
    let text: &mut [u8; TEXT_LENGTH] = output.last_chunk_mut().expect("the text was appended");
    for (bytes, [first, last]) in packed.as_chunks().0.iter().zip(DIGIT_OFFSETS) {
        let word = u64::from(u32::from_le_bytes(*bytes));
        let pairs = (word | word << 16) & 0x0000_ffff_0000_ffff;
        let bytes = (pairs | pairs << 8) & 0x00ff_00ff_00ff_00ff;
        let digits =
            encode_digits((bytes >> 4 | bytes << 8) & (0xf * ONES), is_upper_case).to_le_bytes();
        text[first..][..4].copy_from_slice(&digits[..4]);
        text[last..][..4].copy_from_slice(&digits[4..]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_uuid(text: &[u8], alphabet: &[u8; 16]) -> Option<[u8; 16]> {
        let groups = Vec::from_iter(text.split(|&byte| byte == b'-'));
        let number = groups.concat().iter().try_fold(0_u128, |number, byte| {
            Some(number << 4 | alphabet.iter().position(|digit| digit == byte)? as u128)
        })?;
        groups.iter().map(|group| group.len()).eq([8, 4, 4, 4, 12]).then(|| number.to_be_bytes())
    }

    #[test]
    fn every_byte_at_every_offset_agrees_with_a_simple_parser() {
        for (is_upper_case, alphabet, original) in [
            (false, b"0123456789abcdef", b"01234567-89ab-cdef-f0e1-d2c3b4a59687"),
            (true, b"0123456789ABCDEF", b"01234567-89AB-CDEF-F0E1-D2C3B4A59687"),
        ] {
            for index in 0..TEXT_LENGTH * 256 {
                let (mut text, mut output) = (*original, Vec::new());
                text[index / 256] = index as u8;
                let packed = pack_uuid(&text, is_upper_case);
                assert_eq!(packed, parse_uuid(&text, alphabet), "text {text:?}");
                if let Some(packed) = packed {
                    unpack_uuid(&packed, is_upper_case, &mut output);
                    assert_eq!(output, text);
                }
            }
        }
    }
}
