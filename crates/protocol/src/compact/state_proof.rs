//! A state proof as segments: literal bytes, each run followed by a hash or a record in a short form.

use freshledger_proof::Hash;
use freshledger_proof::state::ProofPart;

use super::primitives::{Reader, Writer};
use super::record::{read_entry, read_header, write_entry, write_header};
use crate::{DecodeError, Entry, decode};

const KIND_BITS: u32 = 3;
const KIND_END: u64 = 0;
const KIND_NEW_HASH: u64 = 1;
const KIND_CACHED_HASH: u64 = 2;
const KIND_HEADER: u64 = 3;
const KIND_ENTRY: u64 = 4;

/// The length of a header with a version. It spares longer values a failed decoding.
const HEADER_BYTES_MAX: usize = 18;
/// Holds the proof of one check.
const PROOF_CAPACITY_BYTES: usize = 1_024;
const CACHE_SLOT_COUNT: usize = 1_024;

/// A direct-mapped cache of the hashes that a connection has carried. Its first insertion allocates it.
#[derive(Debug, Clone, Default)]
pub(super) struct HashCache(Vec<Hash>);

impl HashCache {
    fn compute_slot(hash: &Hash) -> usize {
        usize::from(u16::from_le_bytes([hash[0], hash[1]])) % CACHE_SLOT_COUNT
    }

    /// Returns whether `hash` was cached already.
    fn insert_hash(&mut self, hash: &Hash) -> bool {
        let was_allocated = !self.0.is_empty();
        self.0.resize(CACHE_SLOT_COUNT, Hash::default());
        std::mem::replace(&mut self.0[Self::compute_slot(hash)], *hash) == *hash && was_allocated
    }
}

fn write_literal(writer: &mut Writer, literal: &[u8], kind: u64) {
    writer.write_varint((literal.len() as u64) << KIND_BITS | kind);
    writer.0.extend_from_slice(literal);
}

/// Writes `proof`. Any of `parts` that does not match it is ignored.
pub(super) fn write_state_proof(
    writer: &mut Writer,
    proof: &[u8],
    parts: &[ProofPart],
    mut cache: Option<&mut HashCache>,
) {
    let mut start = 0;
    for part in parts {
        let (ProofPart::Hash { offset } | ProofPart::Value { offset }) = *part;
        let Some(literal) = proof.get(start..offset) else { continue };
        let part_bytes = match (part, &mut cache) {
            (ProofPart::Value { .. }, _) => write_record(writer, literal, &proof[offset..]),
            (_, Some(cache)) => write_hash(writer, literal, &proof[offset..], cache),
            (_, None) => None,
        };
        start = part_bytes.map_or(start, |part_bytes| offset + part_bytes);
    }
    write_literal(writer, &proof[start..], KIND_END);
}

/// Writes `literal` and the hash at the start of `input`. Returns the bytes of `input` that it covers.
fn write_hash(
    writer: &mut Writer,
    literal: &[u8],
    input: &[u8],
    cache: &mut HashCache,
) -> Option<usize> {
    let hash: &Hash = input.first_chunk()?;
    if cache.insert_hash(hash) {
        write_literal(writer, literal, KIND_CACHED_HASH);
        writer.write_varint(HashCache::compute_slot(hash) as u64);
    } else {
        write_literal(writer, literal, KIND_NEW_HASH);
        writer.write_value(hash);
    }
    Some(hash.len())
}

/// Like [`write_hash`] for a value with its length. Writes nothing unless it is a header or an entry.
fn write_record(writer: &mut Writer, literal: &[u8], input: &[u8]) -> Option<usize> {
    let (length, input) = input.split_first_chunk()?;
    let value = input.get(..u16::from_le_bytes(*length).into())?;
    if value.len() <= HEADER_BYTES_MAX
        && let Ok(header) = decode(value)
    {
        write_literal(writer, literal, KIND_HEADER);
        write_header(writer, &header);
    } else {
        let entry: Entry = decode(value).ok()?;
        // A key that the queries do not predict precedes its value, and ends with this digest.
        let digest = entry.principal.compute_digest();
        let pairs = literal.iter().rev().zip(digest.iter().rev());
        let digest_bytes = pairs.take_while(|(left, right)| left == right).count();
        write_literal(writer, &literal[..literal.len() - digest_bytes], KIND_ENTRY);
        write_entry(writer, &entry, digest_bytes);
    }
    Some(length.len() + value.len())
}

/// Reads a proof, and fails if it expands to more than `bytes_max`.
pub(super) fn read_state_proof(
    reader: &mut Reader,
    cache: &mut HashCache,
    bytes_max: usize,
) -> Result<Vec<u8>, DecodeError> {
    let mut proof = Vec::with_capacity(PROOF_CAPACITY_BYTES);
    while proof.len() <= bytes_max {
        let descriptor: u64 = reader.read_varint()?;
        proof.extend_from_slice(reader.read_bytes(descriptor >> KIND_BITS)?);
        match descriptor % (1 << KIND_BITS) {
            KIND_END => return Ok(proof),
            KIND_NEW_HASH => {
                let hash = reader.read_value()?;
                cache.insert_hash(&hash);
                proof.extend_from_slice(&hash);
            }
            KIND_CACHED_HASH => {
                let hash = cache.0.get(reader.read_varint::<usize>()?);
                proof.extend_from_slice(
                    hash.ok_or_else(|| DecodeError::new("slot exceeds the hash cache"))?,
                );
            }
            KIND_HEADER => append_value(&mut proof, &read_header(reader)?),
            KIND_ENTRY => {
                let (entry, digest_bytes) = read_entry(reader)?;
                if digest_bytes > 0 {
                    let digest = entry.principal.compute_digest();
                    proof.extend_from_slice(&digest[digest.len() - digest_bytes..]);
                }
                append_value(&mut proof, &entry);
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
