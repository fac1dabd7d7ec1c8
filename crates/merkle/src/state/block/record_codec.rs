//! Packs a sequence of records. `docs/reference/storage-formats.md` defines the bytes.
//!
//! It recognizes the ledger's headers and entries by their bytes. Any other key and value is stored
//! literally, so a change to those types can cost space but never a record.

use std::ops::Range;

use freshledger_proof::{append_padding, hash_concatenation};

use super::id_codec::{FORM_MASK, IdCodec};
use super::varint::{read_varint, write_varint};
use crate::Hash;
use crate::state::prefix::count_common_bits;
use crate::state::proof_writer::trim_trailing_zeros;
use crate::state::{KEY_BYTES, Key, Prefix};

/// The offset in a key of its principal's digest.
pub(super) const DIGEST_OFFSET: usize = KEY_BYTES - size_of::<Hash>();

// A record starts with a tag: these flags, and its form in the high 4 bits.
const HAS_KEY: u8 = 1;
const HAS_REMAINDER: u8 = 2;
const HAS_INDEX: u8 = 4;
const HAS_INDEX_DELTA: u8 = 8;

/// Lower forms are entries: 0 without a role, or else the role plus 1.
const HEADER_FORM: u8 = 7;
/// The forms from `HEADER_FORM` up to this one are headers, by status.
const LITERAL_FORM: u8 = 15;

const ANYONE_TAG: u8 = 0;
const LINK_TAG: u8 = 3;
const PRINCIPAL_TAG_MAX: u8 = 15;

/// A value, divided into the fields that pack.
struct Fields<'a> {
    form: u8,
    /// An entry's principal: its tag and its id.
    principal: Option<(u8, &'a [u8])>,
    /// A header's newest leaf.
    last_leaf_index: Option<u64>,
    /// A header's version, or the leaf that added an entry.
    index: Option<u64>,
    remainder: &'a [u8],
}

impl<'a> Fields<'a> {
    fn parse(key: &Key, value: &'a [u8], is_known_entry: bool) -> Self {
        let literal = Self {
            form: LITERAL_FORM,
            principal: None,
            last_leaf_index: None,
            index: None,
            remainder: value,
        };
        let fields = match key[DIGEST_OFFSET..] == Hash::default() {
            true => Self::parse_header(value),
            false => Self::parse_entry(key, value, is_known_entry),
        };
        fields.unwrap_or(literal)
    }

    fn parse_header(mut value: &'a [u8]) -> Option<Self> {
        let form = value.split_off_first()?.checked_add(HEADER_FORM)?;
        let last_leaf_index = Some(u64::from_le_bytes(split_array(&mut value)?));
        let index = split_option(&mut value)?.map(u64::from_le_bytes);
        let fields = Self { form, principal: None, last_leaf_index, index, remainder: value };
        (form < LITERAL_FORM).then_some(fields)
    }

    fn parse_entry(key: &Key, mut value: &'a [u8], is_known_entry: bool) -> Option<Self> {
        let principal @ (tag, id) = split_principal(&mut value)?;
        let form = split_option(&mut value)?.map_or(0, |[role]| role.saturating_add(1));
        let index = split_option(&mut value)?.map(u64::from_le_bytes);
        let is_entry = form < HEADER_FORM
            && tag <= PRINCIPAL_TAG_MAX
            && (is_known_entry || key[DIGEST_OFFSET..] == hash_principal(tag, id));
        let principal = Some(principal);
        is_entry.then_some(Self { form, principal, last_leaf_index: None, index, remainder: value })
    }
}

#[inline]
fn split_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.first_chunk().copied()
}

/// Reads a Borsh `Option`. The outer `None` means that `input` does not start with one.
fn split_option<const N: usize>(input: &mut &[u8]) -> Option<Option<[u8; N]>> {
    match input.split_off_first()? {
        0 => Some(None),
        1 => split_array(input).map(Some),
        _ => None,
    }
}

/// Returns the length of the id of a principal whose encoding has no length field.
fn get_fixed_id_length(tag: u8) -> Option<usize> {
    match tag {
        ANYONE_TAG => Some(0),
        LINK_TAG => Some(size_of::<Hash>()),
        _ => None,
    }
}

#[inline]
fn split_principal<'a>(value: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let tag = *value.split_off_first()?;
    let read_length = || Some(u32::from_le_bytes(split_array(value)?) as usize);
    let length = get_fixed_id_length(tag).or_else(read_length)?;
    Some((tag, value.split_off(..length)?))
}

#[inline]
fn hash_principal(tag: u8, id: &[u8]) -> Hash {
    hash_concatenation([&[tag], id])
}

/// Writes the digest of the principal in an entry's `value` to its `key`.
#[inline]
pub(super) fn derive_digest(key: &mut Key, mut value: &[u8]) -> Option<()> {
    let (tag, id) = split_principal(&mut value)?;
    key[DIGEST_OFFSET..].copy_from_slice(&hash_principal(tag, id));
    Some(())
}

/// Appends the padded message of the digest of the entry whose value is `buffer[value]`.
#[inline]
pub(super) fn append_digest_message(buffer: &mut Vec<u8>, value: Range<usize>) -> Option<()> {
    let (mut rest, start) = (&buffer[value.clone()], buffer.len());
    let (tag, id) = split_principal(&mut rest)?;
    let id = value.end - rest.len() - id.len()..value.end - rest.len();
    buffer.push(tag);
    buffer.extend_from_within(id);
    append_padding(buffer, start);
    Some(())
}

/// The first byte of a packed record.
#[derive(Clone, Copy)]
pub(super) struct RecordTag(u8);

impl RecordTag {
    /// Returns whether the record's key needs [`derive_digest`].
    #[inline]
    pub(super) fn is_entry(self) -> bool {
        self.0 >> 4 < HEADER_FORM
    }
}

/// The state that one record passes to the next. A sequence is read from the state that wrote it.
pub(in crate::state) struct RecordCodec {
    /// The previous record's key. An entry's lacks its digest.
    pub(super) key: Key,
    index: u64,
    ids: IdCodec,
}

impl RecordCodec {
    pub(in crate::state) fn new(first_key: &Key) -> Self {
        Self { key: *first_key, index: 0, ids: IdCodec::new() }
    }

    /// `is_known_entry` states that this record was read as an entry, which saves checking its digest.
    pub(in crate::state) fn write_record(
        &mut self,
        key: &Key,
        value: &[u8],
        is_known_entry: bool,
        output: &mut Vec<u8>,
    ) {
        let (fields, tag_offset, mut key) =
            (Fields::parse(key, value, is_known_entry), output.len(), *key);
        let mut tag = fields.form << 4;
        output.push(0);
        if fields.principal.is_some() {
            key[DIGEST_OFFSET..].fill(0);
            self.key[DIGEST_OFFSET..].fill(0);
        }
        let shared_length = usize::from(count_common_bits(&key, &self.key) / 8);
        if shared_length < KEY_BYTES {
            let suffix = trim_trailing_zeros(&key[shared_length..]);
            output.extend_from_slice(&[shared_length as u8, suffix.len() as u8]);
            output.extend_from_slice(suffix);
            (self.key, tag) = (key, tag | HAS_KEY);
        }
        if let Some((principal_tag, id)) = fields.principal {
            let offset = output.len();
            output.push(0);
            output[offset] = principal_tag << 3 | self.ids.write_id(id, output);
        }
        if let Some(index) = fields.last_leaf_index {
            self.write_index_delta(index, output);
        }
        if let Some(index) = fields.index {
            tag |= HAS_INDEX;
            if index != self.index {
                tag |= HAS_INDEX_DELTA;
                self.write_index_delta(index, output);
            }
        }
        if !fields.remainder.is_empty() {
            tag |= HAS_REMAINDER;
            write_varint(fields.remainder.len() as u64, output);
            output.extend_from_slice(fields.remainder);
        }
        output[tag_offset] = tag;
    }

    fn write_index_delta(&mut self, index: u64, output: &mut Vec<u8>) {
        let delta = index.wrapping_sub(std::mem::replace(&mut self.index, index)).cast_signed();
        write_varint((delta << 1 ^ delta >> 63).cast_unsigned(), output);
    }

    #[inline]
    fn read_index_delta(&mut self, input: &mut &[u8]) -> Option<()> {
        let zigzag = read_varint(input)?;
        self.index = self.index.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        Some(())
    }

    /// Reads the next record into the empty `value`, and returns its key. Returns `None` if `input` is malformed.
    pub(in crate::state) fn read_record(
        &mut self,
        input: &mut &[u8],
        value: &mut Vec<u8>,
    ) -> Option<Key> {
        let tag = self.read_key(input)?;
        self.read_value(tag, input, value)?;
        let mut key = self.key;
        if tag.is_entry() {
            derive_digest(&mut key, value)?;
        }
        Some(key)
    }

    /// Reads the next record's key into `self.key`. Returns `None` if `input` is malformed.
    #[inline(always)]
    pub(super) fn read_key(&mut self, input: &mut &[u8]) -> Option<RecordTag> {
        let tag = RecordTag(*input.split_off_first()?);
        if tag.is_entry() {
            self.key[DIGEST_OFFSET..].fill(0);
        }
        if tag.0 & HAS_KEY != 0 {
            let [shared_length, suffix_length] = split_array(input)?;
            replace_suffix(&mut self.key, shared_length, input.split_off(..suffix_length.into())?)?;
        }
        Some(tag)
    }

    /// Appends the value of the record with `tag` to `values`. Returns `None` if `input` is malformed.
    #[inline(always)]
    pub(super) fn read_value(
        &mut self,
        tag: RecordTag,
        input: &mut &[u8],
        values: &mut Vec<u8>,
    ) -> Option<()> {
        let form = tag.0 >> 4;
        if tag.is_entry() {
            read_principal(&mut self.ids, input, values)?;
            append_option(form.checked_sub(1).map(|role| [role]), values);
        } else if form < LITERAL_FORM {
            self.read_index_delta(input)?;
            values.push(form - HEADER_FORM);
            values.extend_from_slice(&self.index.to_le_bytes());
        }
        let remainder = self.read_trailer(tag, input)?;
        if form < LITERAL_FORM {
            append_option((tag.0 & HAS_INDEX != 0).then_some(self.index.to_le_bytes()), values);
        }
        if !remainder.is_empty() {
            values.extend_from_slice(remainder);
        }
        Some(())
    }

    /// Like [`Self::read_value`], and leaves arbitrary bytes in `buffer`.
    #[inline(always)]
    pub(super) fn skip_value(
        &mut self,
        tag: RecordTag,
        input: &mut &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<()> {
        if tag.is_entry() {
            self.ids.skip_id(input.split_off_first()? & FORM_MASK, input, buffer)?;
        } else if tag.0 >> 4 < LITERAL_FORM {
            self.read_index_delta(input)?;
        }
        self.read_trailer(tag, input).map(drop)
    }

    /// Reads a value's last index into `self.index`, and returns its remainder.
    #[inline(always)]
    fn read_trailer<'a>(&mut self, tag: RecordTag, input: &mut &'a [u8]) -> Option<&'a [u8]> {
        if tag.0 & HAS_INDEX_DELTA != 0 {
            self.read_index_delta(input)?;
        }
        if tag.0 & HAS_REMAINDER == 0 {
            return Some(&[]);
        }
        let length = usize::try_from(read_varint(input)?).ok()?;
        input.split_off(..length)
    }
}

/// Appends a Borsh `Option`.
#[inline(always)]
fn append_option<const N: usize>(option: Option<[u8; N]>, output: &mut Vec<u8>) {
    output.push(u8::from(option.is_some()));
    if let Some(bytes) = option {
        output.extend_from_slice(&bytes);
    }
}

#[inline(always)]
fn read_principal(ids: &mut IdCodec, input: &mut &[u8], values: &mut Vec<u8>) -> Option<()> {
    let byte = *input.split_off_first()?;
    let (tag, id_form) = ((byte & !FORM_MASK) >> 3, byte & FORM_MASK);
    if get_fixed_id_length(tag).is_some() {
        values.push(tag);
        return ids.read_id(id_form, input, values);
    }
    values.extend_from_slice(&[tag, 0, 0, 0, 0]);
    let start = values.len();
    ids.read_id(id_form, input, values)?;
    let length = (values.len() - start) as u32;
    values[start - 4..start].copy_from_slice(&length.to_le_bytes());
    Some(())
}

/// Keeps the first `shared_length` bytes of `key`, followed by `suffix` and zeros.
#[inline]
pub(in crate::state) fn replace_suffix(
    key: &mut Key,
    shared_length: u8,
    suffix: &[u8],
) -> Option<()> {
    let shared_length = usize::from(shared_length);
    key.get(shared_length..)?.get(..suffix.len())?;
    *key = *Prefix::new(key, 8 * shared_length as u16).first_key();
    match suffix {
        // A change of section, which is the most common suffix, needs no call.
        [byte] => key[shared_length] = *byte,
        _ => key[shared_length..][..suffix.len()].copy_from_slice(suffix),
    }
    Some(())
}
