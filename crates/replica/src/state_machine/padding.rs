//! Decides how many [padding leaves](freshledger_protocol::LeafContent::Padding) follow a write.
//!
//! A node must keep the duplicate window and the active segment, which are counts of leaves. Padding
//! makes those counts a bound in bytes. Up to its last large leaf without padding, a window holds at
//! most [`UNPADDED_BYTES_MAX`] of large leaves. All other leaves average under 494 stored bytes.
//! So the 196,608 leaves that a node keeps take at most 128 MiB. See `journal/local-leaves-bound.md`.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::FormatVersion;

/// A leaf of this length is *large*, and can get one padding leaf for each multiple of it. The logs
/// of replicas depend on this constant and the next, so only a new format version may change them.
const PADDING_INTERVAL_BYTES: u64 = 480;
/// No write is padded while the window's large leaves have at most this total length.
const UNPADDED_BYTES_MAX: u64 = 16 << 20;

/// The large leaves of version 5 or later in the duplicate window.
#[derive(Default)]
pub(super) struct LargeLeaves {
    /// The index and the length of each, oldest first.
    leaves: VecDeque<(u64, u64)>,
    total_bytes: u64,
}

impl LargeLeaves {
    pub(super) fn record_leaf(&mut self, leaf_index: u64, version: FormatVersion, byte_count: u64) {
        if byte_count >= PADDING_INTERVAL_BYTES && version >= FormatVersion::V5 {
            self.leaves.push_back((leaf_index, byte_count));
            self.total_bytes += byte_count;
        }
    }

    pub(super) fn remove_below(&mut self, start_index: u64) {
        while let Some((_, byte_count)) = self.leaves.pop_front_if(|it| it.0 < start_index) {
            self.total_bytes -= byte_count;
        }
    }

    /// Returns the number of padding leaves that must follow the newest leaf of a log of `size` leaves.
    pub(super) fn count_due_padding(&self, size: u64) -> u64 {
        let is_due = self.total_bytes > UNPADDED_BYTES_MAX;
        let newest = self.leaves.back().filter(|(index, _)| is_due && index + 1 == size);
        newest.map_or(0, |(_, byte_count)| byte_count / PADDING_INTERVAL_BYTES)
    }
}

/// It ends a stored window, and takes no bytes if it is empty. So a window below version 5 has the
/// encoding of release 0.3.0.
impl BorshSerialize for LargeLeaves {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.leaves.iter().try_for_each(|leaf| leaf.serialize(writer))
    }
}

impl BorshDeserialize for LargeLeaves {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut bytes, mut result) = (Vec::new(), Self::default());
        reader.read_to_end(&mut bytes)?;
        for encoded in bytes.chunks(size_of::<(u64, u64)>()) {
            let (leaf_index, byte_count) = borsh::from_slice(encoded)?;
            result.record_leaf(leaf_index, FormatVersion::V5, byte_count);
        }
        Ok(result)
    }
}
