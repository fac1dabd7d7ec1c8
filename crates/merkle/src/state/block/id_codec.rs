//! Packs an id into as few bits for each character as its alphabet allows.

use std::ops::Range;

use super::varint::{read_varint, write_varint};

/// Marks a byte that an alphabet lacks.
const NO_CODE: u8 = 0xff;

struct Alphabet {
    /// Their count is a power of two.
    symbols: &'static [u8],
    codes: [u8; 256],
}

impl Alphabet {
    const fn new(symbols: &'static [u8]) -> Self {
        assert!(symbols.len().is_power_of_two());
        let (mut codes, mut index) = ([NO_CODE; 256], 0);
        while index < symbols.len() {
            codes[symbols[index] as usize] = index as u8;
            index += 1;
        }
        Self { symbols, codes }
    }

    fn contains_all(&self, text: &[u8]) -> bool {
        text.iter().all(|&byte| self.codes[usize::from(byte)] != NO_CODE)
    }

    fn pack_text(&self, text: &[u8], output: &mut Vec<u8>) {
        let (mut bits, mut bit_count) = (0_u32, 0);
        for &byte in text {
            bits |= u32::from(self.codes[usize::from(byte)]) << bit_count;
            bit_count += self.symbols.len().ilog2();
            if bit_count >= 8 {
                output.push(bits as u8);
                (bits, bit_count) = (bits >> 8, bit_count - 8);
            }
        }
        output.extend((bit_count > 0).then_some(bits as u8));
    }

    fn unpack_text(&self, length: usize, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
        let width = self.symbols.len().ilog2() as usize;
        let packed = input.split_off(..length.checked_mul(width)?.div_ceil(8))?;
        output.extend((0..length).map(|index| {
            let (offset, shift) = (index * width / 8, index * width % 8);
            let bits = u16::from_le_bytes([packed[offset], *packed.get(offset + 1).unwrap_or(&0)]);
            self.symbols[usize::from(bits >> shift) & (self.symbols.len() - 1)]
        }));
        Some(())
    }
}

/// In ascending order of size. An index is stored, so the order is part of the format.
static ALPHABETS: [Alphabet; 5] = [
    Alphabet::new(b"0123456789abcdef"),
    Alphabet::new(b"0123456789ABCDEF"),
    Alphabet::new(b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"),
    Alphabet::new(b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_"),
    Alphabet::new(b"0123456789abcdefghijklmnopqrstuvwxyz !\"#$%&'()*+,-./:;<=>?@[]_|~"),
];

/// Forms below this one are indexes of `ALPHABETS`. It and the next are UUIDs in the first two.
const UUID_FORM: u8 = 5;
const BYTES_FORM: u8 = 7;

const UUID_LENGTH: usize = 36;
const UUID_GROUPS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];
/// The offset in a UUID's text of each pair of digits.
const UUID_PAIR_OFFSETS: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];

/// Appends `id` to `output`, and returns its form, which is below 8.
pub(super) fn pack_id(id: &[u8], output: &mut Vec<u8>) -> u8 {
    if let Some((form, packed)) = (0..2).find_map(|form| Some((form, pack_uuid(id, form)?))) {
        output.extend_from_slice(&packed);
        return UUID_FORM + form as u8;
    }
    write_varint(id.len() as u64, output);
    let Some(form) = ALPHABETS.iter().position(|alphabet| alphabet.contains_all(id)) else {
        output.extend_from_slice(id);
        return BYTES_FORM;
    };
    ALPHABETS[form].pack_text(id, output);
    form as u8
}

fn pack_uuid(id: &[u8], alphabet_index: usize) -> Option<[u8; 16]> {
    let id: &[u8; UUID_LENGTH] = id.try_into().ok()?;
    let (codes, mut packed, mut all_codes) = (&ALPHABETS[alphabet_index].codes, [0; 16], 0);
    for (byte, offset) in packed.iter_mut().zip(UUID_PAIR_OFFSETS) {
        let (high, low) = (codes[usize::from(id[offset])], codes[usize::from(id[offset + 1])]);
        (*byte, all_codes) = (high << 4 | low, all_codes | high | low);
    }
    let has_hyphens = UUID_GROUPS[1..].iter().all(|group| id[group.start - 1] == b'-');
    (has_hyphens && all_codes != NO_CODE).then_some(packed)
}

/// Moves one id of `form` from `input` to `output`. Returns `None` if `input` is malformed.
#[inline]
pub(super) fn unpack_id(form: u8, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
    if (UUID_FORM..BYTES_FORM).contains(&form) {
        let digits: &[u8; 16] = ALPHABETS[usize::from(form - UUID_FORM)].symbols.first_chunk()?;
        let packed: &[u8; 16] = input.split_off(..16)?.first_chunk()?;
        let mut text = [b'-'; UUID_LENGTH];
        for (byte, offset) in packed.iter().zip(UUID_PAIR_OFFSETS) {
            text[offset] = digits[usize::from(byte >> 4)];
            text[offset + 1] = digits[usize::from(byte & 0xf)];
        }
        output.extend_from_slice(&text);
        return Some(());
    }
    let length = usize::try_from(read_varint(input)?).ok()?;
    match ALPHABETS.get(usize::from(form)) {
        Some(alphabet) => alphabet.unpack_text(length, input, output),
        None => input.split_off(..length).map(|id| output.extend_from_slice(id)),
    }
}
