//! The encoding of one group commit.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use sha2::{Digest, Sha256};

use super::WalPosition;
use crate::StorageError;
use crate::file::{BLOCK_BYTES, FileFormat, HEADER_BYTES};

const FORMAT: FileFormat = FileFormat { magic: *b"FLDG_WAL", version: 1 };

/// A reader looks for frames at multiples of this, because version 1 aligned them no further.
pub(super) const SECTOR_BYTES: usize = 512;

/// A random identifier in every frame of one WAL. It keeps a record's payload, or a segment of
/// another WAL, from being taken for a frame.
pub(super) type WalId = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHeader {
    pub(super) wal_id: WalId,
    pub(super) previous: WalPosition,
    pub(super) record_count: u64,
    pub(super) body_bytes: u64,
}

/// A frame whose hash has been verified.
pub(super) struct Frame<'a> {
    pub(super) header: FrameHeader,
    /// The records, each with a `u32` length prefix.
    pub(super) body: &'a [u8],
    pub(super) position: WalPosition,
    /// The length, rounded up to [`SECTOR_BYTES`].
    pub(super) padded_bytes: usize,
}

/// Replaces `output` with a frame, and returns the position after that frame.
pub(super) fn encode_frame(header: &FrameHeader, body: &[u8], output: &mut Vec<u8>) -> WalPosition {
    output.clear();
    output.extend_from_slice(&FORMAT.encode_header());
    header.serialize(output).expect("writing to a Vec cannot fail");
    output.extend_from_slice(body);
    // The header holds the previous chain value, so one hash is both checksum and chain.
    let chain: Hash = Sha256::digest(&output).into();
    output.extend_from_slice(&chain);
    // No two frames share a block, so a torn write cannot damage the previous frame.
    output.resize(output.len().next_multiple_of(BLOCK_BYTES), 0);
    WalPosition { sequence: header.previous.sequence + header.record_count, chain }
}

/// Fails if `segment` starts with a frame of another format version. Only the start is checked,
/// because the bytes at any other offset could belong to a payload.
pub(super) fn check_version(segment: &[u8], path: &Path) -> Result<(), StorageError> {
    match FORMAT.strip_header(segment, path) {
        Err(error @ StorageError::UnsupportedVersion { .. }) => Err(error),
        _ => Ok(()),
    }
}

/// Decodes the frame at the start of `bytes`, or returns `None` if no intact frame is there.
pub(super) fn decode_frame(bytes: &[u8]) -> Option<Frame<'_>> {
    if !bytes.starts_with(&FORMAT.magic) {
        return None;
    }
    let mut remaining = bytes.get(HEADER_BYTES..)?;
    let header = FrameHeader::deserialize(&mut remaining).ok()?;
    let (body, trailer) = remaining.split_at_checked(header.body_bytes.try_into().ok()?)?;
    let hashed_bytes = bytes.len() - trailer.len();
    let chain: Hash = Sha256::digest(&bytes[..hashed_bytes]).into();
    let sequence = header.previous.sequence.checked_add(header.record_count)?;
    let padded_bytes = (hashed_bytes + chain.len()).next_multiple_of(SECTOR_BYTES);
    let position = WalPosition { sequence, chain };
    trailer.starts_with(&chain).then_some(Frame { header, body, position, padded_bytes })
}
