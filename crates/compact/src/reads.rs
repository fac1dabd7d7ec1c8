//! The reads that a gateway has chosen. Those of one check repeat its principal's position.

use hashbrown::HashMap;

use super::primitives::{Reader, Writer};
use freshledger_protocol::{DecodeError, ObjectKey, Read, decode};

/// Each read's encoding begins with its variant and its object. The rest is its *suffix*.
const PREFIX_BYTES: usize = 1 + size_of::<ObjectKey>();

/// The index of each suffix that a frame has had.
#[derive(Default)]
pub(super) struct ReadWriter(HashMap<Vec<u8>, u32>);

impl ReadWriter {
    pub(super) fn write_reads(&mut self, writer: &mut Writer, reads: &[Read]) {
        writer.write_varint(reads.len() as u64);
        let mut bytes = Writer(Vec::new());
        for read in reads {
            bytes.0.clear();
            bytes.write_value(read);
            let (prefix, suffix) = bytes.0.split_at(PREFIX_BYTES);
            writer.0.extend_from_slice(prefix);
            let next_index = self.0.len() as u32;
            let index = *self.0.entry_ref(suffix).or_insert(next_index);
            writer.write_varint(index);
            if index == next_index {
                writer.write_sized_bytes(suffix);
            }
        }
    }
}

/// The suffixes that a frame has had.
#[derive(Default)]
pub(super) struct ReadReader<'a>(Vec<&'a [u8]>);

impl<'a> ReadReader<'a> {
    pub(super) fn read_reads(&mut self, reader: &mut Reader<'a>) -> Result<Vec<Read>, DecodeError> {
        let (count, mut bytes) = (reader.read_varint::<u32>()?, Vec::new());
        let read_one = |_| {
            let (prefix, index) =
                (reader.read_bytes(PREFIX_BYTES as u64)?, reader.read_varint::<usize>()?);
            if index == self.0.len() {
                self.0.push(reader.read_sized_bytes()?);
            }
            let suffix = self
                .0
                .get(index)
                .ok_or_else(|| DecodeError::new(format!("suffix {index} is unknown")))?;
            bytes.clear();
            bytes.extend_from_slice(prefix);
            bytes.extend_from_slice(suffix);
            decode(&bytes)
        };
        (0..count).map(read_one).collect()
    }
}
