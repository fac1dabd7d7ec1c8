//! Packs an id into as few bits for each character as its alphabet allows, without the start and
//! the end that it shares with the previous id.

use super::uuid_codec::{pack_uuid, unpack_uuid};
use super::varint::{read_varint, write_varint};

/// Marks a byte that an alphabet lacks.
const NO_CODE: u8 = 0xff;

struct Alphabet {
    symbols: &'static [u8],
    codes: [u8; 256],
}

impl Alphabet {
    const fn new(symbols: &'static [u8]) -> Self {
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

    fn get_code(&self, byte: u8) -> u32 {
        self.codes[usize::from(byte)].into()
    }

    fn pack_text(&self, text: &[u8], output: &mut Vec<u8>) {
        let radix = self.symbols.len() as u32;
        if radix.is_power_of_two() {
            return write_fields(text.iter().map(|&it| self.get_code(it)), radix.ilog2(), output);
        }
        let pack_triple =
            |triple: &[u8]| triple.iter().rfold(0, |sum, &it| sum * radix + self.get_code(it));
        write_fields(text.chunks(3).map(pack_triple), TRIPLE_BITS, output);
    }

    fn unpack_text(&self, length: usize, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
        if self.symbols.len().is_power_of_two() {
            let codes = read_fields(length, self.symbols.len().ilog2(), input)?;
            output.extend(codes.map(|code| self.symbols[code]));
            return Some(());
        }
        const RADIX: usize = PRINTABLE.len();
        let end = output.len().checked_add(length)?;
        for triple in read_fields(length.div_ceil(3), TRIPLE_BITS, input)? {
            output.extend([1, RADIX, RADIX * RADIX].map(|unit| PRINTABLE[triple / unit % RADIX]));
        }
        output.truncate(end);
        Some(())
    }
}

/// Appends `fields` of `width` bits each, least significant bit first. `width` is at most 24.
fn write_fields(fields: impl Iterator<Item = u32>, width: u32, output: &mut Vec<u8>) {
    let (mut bits, mut bit_count) = (0, 0);
    for field in fields {
        (bits, bit_count) = (bits | field << bit_count, bit_count + width);
        while bit_count >= 8 {
            output.push(bits as u8);
            (bits, bit_count) = (bits >> 8, bit_count - 8);
        }
    }
    output.extend((bit_count > 0).then_some(bits as u8));
}

#[inline]
fn read_fields<'a>(
    count: usize,
    width: u32,
    input: &mut &'a [u8],
) -> Option<impl Iterator<Item = usize> + use<'a>> {
    let packed = input.split_off(..count.checked_mul(width as usize)?.div_ceil(8))?;
    let (mut offset, mut bits, mut bit_count) = (0, 0, 0);
    Some((0..count).map(move |_| {
        while bit_count < width {
            bits |= usize::from(packed[offset]) << bit_count;
            (offset, bit_count) = (offset + 1, bit_count + 8);
        }
        let field = bits & ((1 << width) - 1);
        (bits, bit_count) = (bits >> width, bit_count - width);
        field
    }))
}

const LOWER_DIGITS: &[u8] = b"0123456789abcdef";
/// All printable ASCII characters. It is the only alphabet whose size is not a power of two.
const PRINTABLE: &[u8] = br##" !"#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[\]^_`abcdefghijklmnopqrstuvwxyz{|}~"##;
/// Holds three of those characters.
const TRIPLE_BITS: u32 = 20;

/// An index is stored, so the order is part of the format.
static ALPHABETS: [Alphabet; 5] = [
    Alphabet::new(LOWER_DIGITS),
    Alphabet::new(PRINTABLE),
    Alphabet::new(b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"),
    Alphabet::new(b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_"),
    Alphabet::new(b"0123456789abcdefghijklmnopqrstuvwxyz !\"#$%&'()*+,-./:;<=>?@[]_|~"),
];
const FORMS_BY_SIZE: [usize; 5] = [0, 2, 3, 4, 1];

/// Forms below this one are indexes of `ALPHABETS`. It and the next are UUIDs.
const UUID_FORM: u8 = 5;
const BYTES_FORM: u8 = 7;
const UUID_BYTES: usize = 16;

/// Added to the form of an id that is stored without the start and the end of the previous one.
const HAS_AFFIXES: u8 = 0x80;
/// The bits that a form uses.
pub(super) const FORM_MASK: u8 = HAS_AFFIXES | 7;
/// Shorter affixes save less than their two lengths cost.
const AFFIX_BYTES_MIN: usize = 5;

/// The previous id of a sequence. UUIDs and ids of over 255 bytes are skipped.
pub(super) struct IdCodec {
    bytes: [u8; u8::MAX as usize],
    length: usize,
}

impl IdCodec {
    #[inline]
    pub(super) fn new() -> Self {
        Self { bytes: [0; _], length: 0 }
    }

    /// Appends `id` to `output`, and returns its form.
    pub(super) fn write_id(&mut self, id: &[u8], output: &mut Vec<u8>) -> u8 {
        let (previous, is_equal) = (&self.bytes[..self.length], |(a, b): &(&u8, &u8)| a == b);
        let prefix_length = id.iter().zip(previous).take_while(is_equal).count();
        let ends = id[prefix_length..].iter().rev().zip(previous.iter().rev());
        let suffix_length = ends.take_while(is_equal).count();
        let form = if prefix_length + suffix_length < AFFIX_BYTES_MIN {
            pack_id(id, output)
        } else {
            output.extend_from_slice(&[prefix_length as u8, suffix_length as u8]);
            HAS_AFFIXES | pack_id(&id[prefix_length..id.len() - suffix_length], output)
        };
        self.remember_id(form, id);
        form
    }

    /// Moves one id of `form` from `input` to `output`. Returns `None` if `input` is malformed.
    #[inline(always)]
    pub(super) fn read_id(
        &mut self,
        form: u8,
        input: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Option<()> {
        if !is_uuid(form) {
            return self.read_text(form, input, output);
        }
        unpack_uuid(input.split_off(..UUID_BYTES)?.first_chunk()?, form > UUID_FORM, output);
        Some(())
    }

    /// Like [`Self::read_id`], and leaves arbitrary bytes in `buffer`.
    #[inline(always)]
    pub(super) fn skip_id(
        &mut self,
        form: u8,
        input: &mut &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<()> {
        match is_uuid(form) {
            true => input.split_off(..UUID_BYTES).map(drop),
            false => self.read_text(form, input, buffer),
        }
    }

    fn read_text(&mut self, form: u8, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
        let (start, previous) = (output.len(), &self.bytes[..self.length]);
        if form & HAS_AFFIXES == 0 {
            unpack_id(form, input, output)?;
        } else {
            let lengths = input.split_off(..2)?;
            output.extend_from_slice(previous.get(..lengths[0].into())?);
            unpack_id(form & !HAS_AFFIXES, input, output)?;
            output.extend_from_slice(&previous[self.length.checked_sub(lengths[1].into())?..]);
        }
        self.remember_id(form, &output[start..]);
        Some(())
    }

    #[inline]
    fn remember_id(&mut self, form: u8, id: &[u8]) {
        if let Some(bytes) = self.bytes.get_mut(..id.len()).filter(|_| !is_uuid(form)) {
            bytes.copy_from_slice(id);
            self.length = id.len();
        }
    }
}

#[inline]
fn is_uuid(form: u8) -> bool {
    (UUID_FORM..BYTES_FORM).contains(&form)
}

/// Appends `id` to `output`, and returns its form, which is below 8.
fn pack_id(id: &[u8], output: &mut Vec<u8>) -> u8 {
    if let Some((form, packed)) = (0..2).find_map(|form| Some((form, pack_uuid(id, form == 1)?))) {
        output.extend_from_slice(&packed);
        return UUID_FORM + form;
    }
    write_varint(id.len() as u64, output);
    let Some(form) = FORMS_BY_SIZE.into_iter().find(|&form| ALPHABETS[form].contains_all(id))
    else {
        output.extend_from_slice(id);
        return BYTES_FORM;
    };
    ALPHABETS[form].pack_text(id, output);
    form as u8
}

/// The inverse of [`pack_id`].
#[inline]
fn unpack_id(form: u8, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
    if is_uuid(form) {
        unpack_uuid(input.split_off(..UUID_BYTES)?.first_chunk()?, form > UUID_FORM, output);
        return Some(());
    }
    let length = usize::try_from(read_varint(input)?).ok()?;
    match ALPHABETS.get(usize::from(form)) {
        Some(alphabet) => alphabet.unpack_text(length, input, output),
        None => input.split_off(..length).map(|id| output.extend_from_slice(id)),
    }
}
