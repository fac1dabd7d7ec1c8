//! An answer's leaves, without the writes that its request holds.

use super::primitives::{Reader, Writer};
use freshledger_protocol::wire::{ShardAnswer, WriteLocation};
use freshledger_protocol::{DecodeError, Write, encode};

/// Returns, for each of the sorted `leaves`, the one of `writes` that it holds.
pub fn locate_writes(
    writes: &[Write],
    write_leaf_indexes: &[Option<u64>],
    leaves: &[(u64, Vec<u8>)],
) -> Vec<Option<WriteLocation>> {
    let mut locations = vec![None; leaves.len()];
    for (write_index, (write, leaf_index)) in writes.iter().zip(write_leaf_indexes).enumerate() {
        if let Ok(index) = leaves.binary_search_by_key(leaf_index, |(index, _)| Some(*index)) {
            let bytes = encode(write);
            let offset = leaves[index].1.windows(bytes.len()).position(|window| window == bytes);
            locations[index] = offset.map(|offset| (write_index, offset..offset + bytes.len()));
        }
    }
    locations
}

/// Writes `write_leaf_indexes` and `leaves`, with each index as its distance from the head's size.
pub(super) fn write_leaves(writer: &mut Writer, answer: &ShardAnswer) {
    let ShardAnswer { head, write_leaf_indexes, leaves, hints, .. } = answer;
    writer.write_varint(write_leaf_indexes.len() as u64);
    for leaf_index in write_leaf_indexes {
        writer.write_optional_varint(leaf_index.map(|index| head.size.wrapping_sub(index)));
    }
    writer.write_varint(leaves.len() as u64);
    for (index, (leaf_index, leaf)) in leaves.iter().enumerate() {
        let location = hints.write_locations.get(index).and_then(Option::as_ref);
        writer.write_varint(head.size.wrapping_sub(*leaf_index));
        writer.write_sized_bytes(&leaf[..location.map_or(leaf.len(), |(_, range)| range.start)]);
        writer.write_optional_varint(location.map(|(write_index, _)| *write_index as u64));
        if let Some((_, range)) = location {
            writer.write_sized_bytes(&leaf[range.end..]);
        }
    }
}

/// The inverse of [`write_leaves`]. Without the request's `writes`, the leaves lack their bytes.
pub(super) fn read_leaves(
    reader: &mut Reader,
    answer: &mut ShardAnswer,
    writes: Option<&[Write]>,
) -> Result<(), DecodeError> {
    let size = answer.head.size;
    for _ in 0..reader.read_varint::<u16>()? {
        let distance = reader.read_optional_varint()?;
        answer.write_leaf_indexes.push(distance.map(|distance| size.wrapping_sub(distance)));
    }
    // Each write is used once, so the leaves are no larger than the frame and its request.
    let mut unused_writes = writes.map(|writes| Vec::from_iter(writes.iter().map(Some)));
    for _ in 0..reader.read_varint::<u16>()? {
        let leaf_index = size.wrapping_sub(reader.read_varint()?);
        let mut leaf = Writer(reader.read_sized_bytes()?.to_vec());
        if let Some(write_index) = reader.read_optional_varint()? {
            if let Some(writes) = &mut unused_writes {
                let write = writes.get_mut(write_index as usize).and_then(Option::take);
                leaf.write_value(write.ok_or_else(|| {
                    DecodeError::new(format!("write_index {write_index} is unknown or repeated"))
                })?);
            }
            leaf.0.extend_from_slice(reader.read_sized_bytes()?);
        }
        answer.leaves.push((leaf_index, leaf.0));
    }
    Ok(())
}
