//! The records that hold the marks of an [account filter](freshledger_protocol::account_filter).

use freshledger_compact::{Reader, Writer};
use freshledger_merkle::state::Key;
use freshledger_protocol::DecodeError;
use freshledger_protocol::account_filter::Fingerprint;

const FINGERPRINT_BITS: u8 = 8 * size_of::<Fingerprint>() as u8;
/// A larger bucket is split. State roots depend on it.
const BUCKET_LENGTH_MAX: usize = 128;

/// The marked fingerprints that start with one prefix. The buckets of a shard cover all prefixes.
///
/// They depend only on the set of marks, so all shards have the same subtree, and a connection
/// carries its hashes once.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Bucket {
    /// The length of the prefix in bits.
    depth: u8,
    /// The prefix, followed by zeros.
    first: u32,
    /// In strictly ascending order.
    marks: Vec<u32>,
}

impl Bucket {
    /// Decodes the `value` that the bucket query of `fingerprint` has returned.
    pub fn from_record(fingerprint: Fingerprint, value: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader(value);
        let depth = reader.read_value::<u8>()?.min(FINGERPRINT_BITS);
        let mut bucket = Self { depth, first: 0, marks: Vec::with_capacity(value.len()) };
        bucket.first = fingerprint.to_number() & !bucket.compute_suffix_mask();
        let mut mark = bucket.first;
        while !reader.0.is_empty() {
            mark = mark.saturating_add(reader.read_varint()?);
            bucket.marks.push(mark);
        }
        Ok(bucket)
    }

    fn compute_suffix_mask(&self) -> u32 {
        (1 << (FINGERPRINT_BITS - self.depth)) - 1
    }

    /// Moves the leading `fingerprints` that have this bucket's prefix into it.
    pub fn take_marks(&mut self, fingerprints: &mut &[Fingerprint]) {
        let suffix_mask = self.compute_suffix_mask();
        while let Some((fingerprint, rest)) = fingerprints.split_first()
            && fingerprint.to_number() & !suffix_mask == self.first
        {
            self.marks.push(fingerprint.to_number());
            *fingerprints = rest;
        }
        self.marks.sort_unstable();
        self.marks.dedup();
    }

    /// Returns the records of this bucket, after any splits. The last has the key that it had before.
    pub fn into_records(mut self) -> Vec<(Key, Vec<u8>)> {
        if self.marks.len() > BUCKET_LENGTH_MAX {
            self.depth += 1;
            let first = self.first + self.compute_suffix_mask() + 1;
            let marks = self.marks.split_off(self.marks.partition_point(|mark| *mark < first));
            let upper_half = Self { depth: self.depth, first, marks };
            return [self, upper_half].into_iter().flat_map(Self::into_records).collect();
        }
        let (mut writer, mut previous) = (Writer(vec![self.depth]), self.first);
        for &mark in &self.marks {
            writer.write_varint(mark - std::mem::replace(&mut previous, mark));
        }
        vec![(Fingerprint::from_number(self.first | self.compute_suffix_mask()).to_key(), writer.0)]
    }
}
