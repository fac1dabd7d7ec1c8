//! The reads that a gateway has chosen. Each digest in them is nearly always that of a check of the call,
//! or of an id in the frame's records, so it is sent as a reference.

use std::mem::take;

use freshledger_proof::Hash;
use freshledger_protocol::call::CheckItem;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::CheckDigests;
use freshledger_protocol::{DecodeError, Identifier, ObjectKey, Principal, Read, decode};
use hashbrown::HashMap;

use super::primitives::{Reader, Writer};

const HASH_BYTES: usize = size_of::<Hash>();
/// Each read's encoding has its variant and a kind, and then its object's digest. In a longer one, a
/// section and a second digest follow. The bytes that remain are its *shape*.
const DIGEST_OFFSETS: [usize; 2] = [2, 3 + HASH_BYTES];
/// A listing reads one principal's grant index on many shards, whose digests differ only in this byte.
const SHARD_OFFSET: usize = DIGEST_OFFSETS[0] + HASH_BYTES - size_of::<u64>();
/// Ends a shape that holds that byte. Any other ends with whether it has a second digest.
const SHARD_SUFFIX: u8 = 2;
/// As many reads as a frame could hold without references.
const FRAME_READ_COUNT_MAX: usize = RESPONSE_BYTES_MAX / (DIGEST_OFFSETS[0] + HASH_BYTES);

/// The low bits of a reference select its table, and the others are an index into that.
const TABLE_BITS: u32 = 2;
/// The digest itself follows, and is appended to the literals.
const NEW_LITERAL: u64 = 0;
const LITERAL_TABLE: u64 = 1;
/// It has the three [`CheckDigests`] of each check of the call.
const CHECK_TABLE: u64 = 2;
/// It has the digests of the object and of the principal of each [`RecordId`] of the frame.
const RECORD_TABLE: u64 = 3;

/// An id that a record in a short form names.
pub(super) enum RecordId {
    Parent(Identifier),
    Group(Identifier),
}

impl RecordId {
    fn compute_object_digest(&self) -> Hash {
        match self {
            Self::Parent(id) => ObjectKey::for_document(id).digest,
            Self::Group(id) => ObjectKey::for_group(id).digest,
        }
    }

    fn compute_principal_digest(&self) -> Option<Hash> {
        let Self::Group(id) = self else { return None };
        Some(Principal::Group(id.clone()).compute_digest())
    }
}

/// The reference of each digest, and the index of each shape, that a frame can use.
pub(super) struct ReadWriter {
    references: HashMap<Hash, u64>,
    literal_count: u64,
    shapes: HashMap<Vec<u8>, u32>,
    buffer: Writer,
}

impl ReadWriter {
    pub(super) fn new(checks: &[(u32, CheckDigests)], ids: &[RecordId]) -> Self {
        let mut references = HashMap::with_capacity(3 * checks.len() + 2 * ids.len());
        for (index, id) in (0..).step_by(2).zip(ids) {
            let digests = [Some(id.compute_object_digest()), id.compute_principal_digest()];
            for (index, digest) in (index..).zip(digests.into_iter().flatten()) {
                references.entry(digest).or_insert(index << TABLE_BITS | RECORD_TABLE);
            }
        }
        for &(check_index, digests) in checks {
            let indexes = (3 * u64::from(check_index)..).map(|it| it << TABLE_BITS | CHECK_TABLE);
            references.extend(digests.into_iter().zip(indexes));
        }
        Self { references, literal_count: 0, shapes: HashMap::new(), buffer: Writer(Vec::new()) }
    }

    pub(super) fn write_reads(&mut self, writer: &mut Writer, reads: &[Read]) {
        writer.write_varint(reads.len() as u64);
        for read in reads {
            self.buffer.0.clear();
            self.buffer.write_value(read);
            let shape = &mut self.buffer.0;
            let shard = matches!(read, Read::Grants { .. }).then(|| take(&mut shape[SHARD_OFFSET]));
            let [position, object] = [DIGEST_OFFSETS[1], DIGEST_OFFSETS[0]].map(|offset| {
                let digest: Hash = *shape.get(offset..)?.first_chunk()?;
                shape.drain(offset..offset + HASH_BYTES);
                Some(digest)
            });
            shape.extend(shard);
            shape.push(if shard.is_some() { SHARD_SUFFIX } else { position.is_some().into() });
            let next_index = self.shapes.len() as u32;
            let index = *self.shapes.entry_ref(&shape[..]).or_insert(next_index);
            writer.write_varint(index);
            if index == next_index {
                writer.write_sized_bytes(shape);
            }
            object.into_iter().chain(position).for_each(|it| self.write_digest(writer, it));
        }
    }

    fn write_digest(&mut self, writer: &mut Writer, digest: Hash) {
        if let Some(&reference) = self.references.get(&digest) {
            return writer.write_varint(reference);
        }
        self.references.insert(digest, self.literal_count << TABLE_BITS | LITERAL_TABLE);
        self.literal_count += 1;
        writer.write_varint(NEW_LITERAL);
        writer.write_value(&digest);
    }
}

/// The tables that the references of a frame index.
pub(super) struct ReadReader<'a> {
    /// `None` if the client has abandoned the call.
    checks: Option<&'a [CheckItem]>,
    check_digests: HashMap<usize, CheckDigests>,
    ids: Vec<RecordId>,
    literals: Vec<Hash>,
    shapes: Vec<&'a [u8]>,
    read_count: usize,
    /// Whether a reference has needed `checks` in vain, so that the reads are wrong.
    pub(super) lacks_checks: bool,
}

impl<'a> ReadReader<'a> {
    pub(super) fn new(checks: Option<&'a [CheckItem]>, ids: Vec<RecordId>) -> Self {
        let (check_digests, literals, shapes) = Default::default();
        Self { checks, check_digests, ids, literals, shapes, read_count: 0, lacks_checks: false }
    }

    pub(super) fn read_reads(&mut self, reader: &mut Reader<'a>) -> Result<Vec<Read>, DecodeError> {
        let (count, mut bytes) = (reader.read_varint::<u32>()?, Vec::new());
        self.read_count += count as usize;
        if self.read_count > FRAME_READ_COUNT_MAX {
            return Err(DecodeError::new(format!("a part exceeds {FRAME_READ_COUNT_MAX} reads")));
        }
        let read_one = |_| {
            let index = reader.read_varint::<usize>()?;
            if index == self.shapes.len() {
                self.shapes.push(reader.read_sized_bytes()?);
            }
            let build_error = || DecodeError::new(format!("shape {index} is invalid"));
            let shape = self.shapes.get(index).and_then(|shape| shape.split_last());
            let (has_position, shard, shape) = match shape.ok_or_else(build_error)? {
                (&SHARD_SUFFIX, [shape @ .., shard]) => (1, Some(*shard), shape),
                (&has_position, shape) => (has_position, None, shape),
            };
            bytes.clear();
            bytes.extend_from_slice(shape);
            for &offset in
                DIGEST_OFFSETS.get(..=usize::from(has_position)).ok_or_else(build_error)?
            {
                bytes.get(..offset).ok_or_else(build_error)?;
                bytes.splice(offset..offset, self.read_digest(reader)?);
            }
            shard.inspect(|shard| bytes[SHARD_OFFSET] = *shard);
            decode(&bytes)
        };
        (0..count).map(read_one).collect()
    }

    fn read_digest(&mut self, reader: &mut Reader) -> Result<Hash, DecodeError> {
        let reference: u32 = reader.read_varint()?;
        let index = (reference >> TABLE_BITS) as usize;
        let digest = match (u64::from(reference) % (1 << TABLE_BITS), self.checks) {
            (NEW_LITERAL, _) => {
                self.literals.push(reader.read_value()?);
                self.literals.last().copied()
            }
            (LITERAL_TABLE, _) => self.literals.get(index).copied(),
            (CHECK_TABLE, Some(checks)) => checks.get(index / 3).map(|check| {
                self.check_digests.entry(index / 3).or_insert_with(|| check.compute_digests())
                    [index % 3]
            }),
            (CHECK_TABLE, None) => {
                self.lacks_checks = true;
                Some(Hash::default())
            }
            _ => self.ids.get(index / 2).and_then(|id| match index % 2 {
                0 => Some(id.compute_object_digest()),
                _ => id.compute_principal_digest(),
            }),
        };
        digest.ok_or_else(|| DecodeError::new(format!("digest reference {reference} is unknown")))
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{EntryPosition, ShardId};

    use super::*;

    fn parse_id(text: &str) -> Identifier {
        Identifier::parse("id", text).unwrap()
    }

    fn list_ids() -> Vec<RecordId> {
        vec![RecordId::Parent(parse_id("folder")), RecordId::Group(parse_id("team"))]
    }

    /// Returns a check, reads with every kind of reference, and their encoding.
    fn encode_reads() -> (CheckItem, Vec<Read>, Vec<u8>) {
        let (object, principal) =
            (ObjectKey::for_document(&parse_id("page")), Principal::User(parse_id("ann")));
        let (position, team) = (EntryPosition::for_principal(&principal), parse_id("team"));
        let unnamed = ObjectKey::for_group(&parse_id("unnamed"));
        let reads = vec![
            Read::Access { object, position },
            Read::Access { object: ObjectKey::for_document(&parse_id("folder")), position },
            Read::Header { object: ObjectKey::for_account(&principal) },
            Read::Entry { object: ObjectKey::for_group(&team), position },
            Read::Entry {
                object: unnamed,
                position: EntryPosition::for_principal(&Principal::Group(team)),
            },
            Read::Time { object: unnamed },
            Read::for_memberships(&principal, 256),
        ];
        let (is_version_required, is_trashed_role_required, sufficient_role) = Default::default();
        let check = CheckItem {
            object,
            principal,
            is_version_required,
            is_trashed_role_required,
            sufficient_role,
        };
        let mut writer = Writer(Vec::new());
        ReadWriter::new(&[(0, check.compute_digests())], &list_ids())
            .write_reads(&mut writer, &reads);
        (check, reads, writer.0)
    }

    #[test]
    fn only_digests_without_a_source_are_sent_and_each_once() {
        let (check, reads, bytes) = encode_reads();
        let mut read_reader = ReadReader::new(Some(std::slice::from_ref(&check)), list_ids());
        assert_eq!(read_reader.read_reads(&mut Reader(&bytes)), Ok(reads));
        assert!(!read_reader.lacks_checks);
        assert!(bytes.len() < 4 * HASH_BYTES, "{} bytes", bytes.len());
    }

    #[test]
    fn reads_of_one_grant_index_on_all_shards_share_a_digest() {
        let build_read =
            |shard| Read::for_grants(&Principal::Anyone, ShardId(shard), EntryPosition::FIRST, 8);
        let (reads, mut writer) = (Vec::from_iter((0..64).map(build_read)), Writer(Vec::new()));
        ReadWriter::new(&[], &[]).write_reads(&mut writer, &reads);
        assert_eq!(ReadReader::new(None, Vec::new()).read_reads(&mut Reader(&writer.0)), Ok(reads));
        assert!(writer.0.len() < 64 * HASH_BYTES / 2, "{} bytes", writer.0.len());
    }

    #[test]
    fn abandoned_call_is_reported_and_an_unknown_reference_is_an_error() {
        let (_, _, bytes) = encode_reads();
        let mut read_reader = ReadReader::new(None, list_ids());
        assert!(read_reader.read_reads(&mut Reader(&bytes)).is_ok() && read_reader.lacks_checks);
        assert!(ReadReader::new(Some(&[]), list_ids()).read_reads(&mut Reader(&bytes)).is_err());
        assert!(ReadReader::new(None, Vec::new()).read_reads(&mut Reader(&bytes)).is_err());
    }

    #[test]
    fn corrupt_byte_never_causes_a_panic_or_the_original_reads() {
        let (check, reads, bytes) = encode_reads();
        for (index, mask) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0xff)]) {
            let mut corrupt = bytes.clone();
            corrupt[index] ^= mask;
            let mut read_reader = ReadReader::new(Some(std::slice::from_ref(&check)), list_ids());
            assert_ne!(
                read_reader.read_reads(&mut Reader(&corrupt)).as_ref(),
                Ok(&reads),
                "{index}"
            );
        }
    }
}
