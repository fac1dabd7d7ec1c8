//! A state proof as segments: literal bytes, each run followed by a hash or a record in a short form.

use freshledger_proof::Hash;
use freshledger_proof::log::hash_leaf;
use freshledger_proof::state::ProofPart;

use super::cache::{ReceivedCache, SentCache};
use super::primitives::{Reader, Writer};
use super::reads::RecordId;
use super::record::{read_entry, read_header, write_entry, write_header};
use super::upper_cache::{UpperCache, UpperSlots};
use freshledger_protocol::{DecodeError, Entry, Header, Principal, ShardId, decode};
use freshledger_protocol::{EXTENSION_BIT, PARENT_FLAG};

const KIND_BITS: u32 = 3;
const KIND_END: u64 = 0;
/// Like [`KIND_CACHED`] without literal bytes, whose length the slot replaces.
const KIND_SLOT: u64 = 1;
const KIND_CACHED: u64 = 2;
const KIND_HEADER: u64 = 3;
const KIND_ENTRY: u64 = 4;
const KIND_NEW: u64 = 5;
const KIND_NEW_HASH: u64 = 6;
const KIND_UPPER_HASH: u64 = 7;

/// The length of a header with a version and no parent.
const HEADER_BYTES: usize = 18;
/// The offset of the id in an entry, and of the fifth byte of a header's `last_leaf_index`.
const ID_OFFSET: usize = 5;
/// The longest entry whose principal has no id: a link with a role, an index and an expiry.
const FIXED_ENTRY_BYTES_MAX: usize = 33 + 2 + 9 + 8;
/// Holds the proof of one check.
const PROOF_CAPACITY_BYTES: usize = 1_024;
/// A shorter value is cheaper than a reference to it.
const CACHED_VALUE_BYTES_MIN: usize = 4;

fn write_literal(writer: &mut Writer, literal: &[u8], kind: u64) {
    writer.write_varint((literal.len() as u64) << KIND_BITS | kind);
    writer.0.extend_from_slice(literal);
}

/// Returns the group that `entry` names.
fn extract_group(entry: Entry) -> Option<RecordId> {
    let Principal::Group(group) = entry.principal else { return None };
    Some(RecordId::Group(group))
}

fn extract_parent(header: Header) -> Option<RecordId> {
    Some(RecordId::Parent(header.parent?.document))
}

/// Writes `proof`, and passes the ids of its records to `visit_id`. Any of `parts` that does not match it
/// is ignored.
pub(super) fn write_state_proof(
    writer: &mut Writer,
    proof: &[u8],
    parts: &[ProofPart],
    mut cache: Option<&mut SentCache>,
    mut upper_slots: Option<&mut UpperSlots>,
    mut visit_id: impl FnMut(RecordId),
) {
    let mut start = 0;
    for part in parts {
        let (ProofPart::Hash { offset }
        | ProofPart::UpperHash { offset, .. }
        | ProofPart::Value { offset, .. }) = *part;
        let Some(literal) = proof.get(start..offset) else { continue };
        let part_bytes = match (part, &mut cache) {
            (&ProofPart::Value { has_literal_key, .. }, cache) => write_value(
                writer,
                literal,
                has_literal_key,
                &proof[offset..],
                cache.as_deref_mut(),
                &mut visit_id,
            ),
            (&ProofPart::UpperHash { position, .. }, _) => {
                proof[offset..].first_chunk().zip(upper_slots.as_mut()).map(|(hash, slots)| {
                    write_literal(writer, literal, KIND_UPPER_HASH);
                    slots.write_hash(writer, position, hash);
                    hash.len()
                })
            }
            (_, Some(cache)) => (proof[offset..].first_chunk())
                .map(|hash| write_cached(writer, literal, hash, hash, cache)),
            (_, None) => None,
        };
        start = part_bytes.map_or(start, |part_bytes| offset + part_bytes);
    }
    write_literal(writer, &proof[start..], KIND_END);
}

/// Writes `literal`, and then `bytes` or the slot that holds them. `digest` identifies `bytes`.
fn write_cached(
    writer: &mut Writer,
    literal: &[u8],
    bytes: &[u8],
    digest: &Hash,
    cache: &mut SentCache,
) -> usize {
    match cache.find_or_insert(digest) {
        Some(slot) if literal.is_empty() => {
            writer.write_varint(u64::from(slot) << KIND_BITS | KIND_SLOT)
        }
        Some(slot) => {
            write_literal(writer, literal, KIND_CACHED);
            writer.write_varint(slot);
        }
        None if bytes.len() == size_of::<Hash>() => {
            write_literal(writer, literal, KIND_NEW_HASH);
            writer.0.extend_from_slice(bytes);
        }
        None => {
            write_literal(writer, literal, KIND_NEW);
            writer.write_sized_bytes(bytes);
        }
    }
    bytes.len()
}

/// Writes `literal` and the value at the start of `input`, if that has a short form. Returns the bytes
/// of `input` that it covers.
fn write_value(
    writer: &mut Writer,
    literal: &[u8],
    has_literal_key: bool,
    input: &[u8],
    cache: Option<&mut SentCache>,
    visit_id: impl FnMut(RecordId),
) -> Option<usize> {
    let value = parse_value(input)?;
    let bytes = &input[..size_of::<u16>() + value.len()];
    if value.len() < CACHED_VALUE_BYTES_MIN {
        return None;
    }
    match write_record(writer, literal, has_literal_key, value, visit_id) {
        Some(()) => Some(bytes.len()),
        None => cache.map(|cache| write_cached(writer, literal, bytes, &hash_leaf(bytes), cache)),
    }
}

/// Returns the value that follows its length at the start of `input`.
fn parse_value(input: &[u8]) -> Option<&[u8]> {
    let (length, rest) = input.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*length).into())
}

/// Returns `false` if no value among the `parts` of `proof` is a header with a parent. It decodes none.
pub(super) fn may_prove_parent(proof: &[u8], parts: &[ProofPart]) -> bool {
    let has_parent = |value: &[u8]| {
        value
            .get(HEADER_BYTES)
            .is_some_and(|flags| value[0] & EXTENSION_BIT == 0 || flags & PARENT_FLAG != 0)
    };
    parts.iter().any(|part| {
        let ProofPart::Value { offset, .. } = *part else { return false };
        let value = proof.get(offset..).and_then(parse_value);
        value.is_some_and(|value| has_parent(value) && may_be_header(value))
    })
}

/// Compares the length of `value` with that of any parent's id, which spares entries a failed decoding.
fn may_be_header(value: &[u8]) -> bool {
    if value.first().is_some_and(|tag| tag & !3 == EXTENSION_BIT) {
        // A group's entry has the same tag, and a short one decodes as such a header, which a client of
        // release 0.3.0 cannot read. Its id has no control character.
        return value.get(ID_OFFSET).is_some_and(u8::is_ascii_control);
    }
    match value.get(HEADER_BYTES..).and_then(|parent| parent.split_first_chunk()) {
        Some((length, rest)) => {
            u32::from_le_bytes(*length) as usize + size_of::<u64>() == rest.len()
        }
        None => value.len() <= HEADER_BYTES,
    }
}

/// Compares the length of `value` with that of any principal's id, which spares the buckets of the
/// account filter a failed decoding.
fn may_be_entry(value: &[u8]) -> bool {
    let id_length = value.get(1..).and_then(<[u8]>::first_chunk).copied().map(u32::from_le_bytes);
    value.len() <= FIXED_ENTRY_BYTES_MAX || id_length.is_some_and(|it| (it as usize) < value.len())
}

/// Writes nothing unless `value` is a header or an entry.
fn write_record(
    writer: &mut Writer,
    literal: &[u8],
    has_literal_key: bool,
    value: &[u8],
    visit_id: impl FnMut(RecordId),
) -> Option<()> {
    if may_be_header(value)
        && let Ok(header) = decode::<Header>(value)
    {
        write_literal(writer, literal, KIND_HEADER);
        write_header(writer, &header);
        extract_parent(header).into_iter().for_each(visit_id);
    } else {
        let entry = may_be_entry(value).then(|| decode::<Entry>(value).ok())??;
        // A literal key ends with this digest.
        let digest = has_literal_key.then(|| entry.principal.compute_digest());
        let pairs = literal.iter().rev().zip(digest.iter().flatten().rev());
        let digest_bytes = pairs.take_while(|(left, right)| left == right).count();
        write_literal(writer, &literal[..literal.len() - digest_bytes], KIND_ENTRY);
        write_entry(writer, &entry, digest_bytes);
        extract_group(entry).into_iter().for_each(visit_id);
    }
    Some(())
}

/// Reads a proof of `shard`, and fails if it expands to more than `bytes_max`.
pub(super) fn read_state_proof(
    reader: &mut Reader,
    (cache, upper_cache): (&mut ReceivedCache, &mut UpperCache),
    shard: ShardId,
    bytes_max: usize,
    mut visit_id: impl FnMut(RecordId),
) -> Result<Vec<u8>, DecodeError> {
    let mut proof = Vec::with_capacity(PROOF_CAPACITY_BYTES);
    while proof.len() <= bytes_max {
        let descriptor: u64 = reader.read_varint()?;
        let (length, kind) = (descriptor >> KIND_BITS, descriptor % (1 << KIND_BITS));
        if kind == KIND_SLOT {
            proof.extend_from_slice(cache.get_bytes(length as usize)?);
            continue;
        }
        proof.extend_from_slice(reader.read_bytes(length)?);
        match kind {
            KIND_END => return Ok(proof),
            KIND_NEW | KIND_NEW_HASH => {
                let bytes = match kind {
                    KIND_NEW => reader.read_sized_bytes()?,
                    _ => reader.read_bytes(size_of::<Hash>() as u64)?,
                };
                cache.insert_bytes(bytes)?;
                proof.extend_from_slice(bytes);
            }
            KIND_CACHED => proof.extend_from_slice(cache.get_bytes(reader.read_varint()?)?),
            KIND_UPPER_HASH => proof.extend_from_slice(upper_cache.read_hash(reader, shard)?),
            KIND_HEADER => {
                let header = read_header(reader)?;
                append_value(&mut proof, &header);
                extract_parent(header).into_iter().for_each(&mut visit_id);
            }
            KIND_ENTRY => {
                let (entry, digest_bytes) = read_entry(reader)?;
                if digest_bytes > 0 {
                    let digest = entry.principal.compute_digest();
                    proof.extend_from_slice(&digest[digest.len() - digest_bytes..]);
                }
                append_value(&mut proof, &entry);
                extract_group(entry).into_iter().for_each(&mut visit_id);
            }
            kind => return Err(DecodeError::new(format!("unknown segment kind {kind}"))),
        }
    }
    Err(DecodeError::new(format!("state proof exceeds {bytes_max} bytes")))
}

fn append_value(proof: &mut Vec<u8>, value: &impl borsh::BorshSerialize) {
    let length = borsh::object_length(value).expect("a record's length fits in a u16") as u16;
    borsh::to_writer(proof, &(length, value)).expect("writing to a Vec cannot fail");
}
