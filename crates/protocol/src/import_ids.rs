//! The request ids by which an import's leaves are recognized.

use sha2::{Digest, Sha256};

use crate::{RequestId, Write, encode};

/// Marks a temporary value. Imports ignore such a leaf, so that a repetition writes the file's.
pub const TEMPORARY_ID_PREFIX: &[u8] = b"import\0\x02";

/// Returns whether an import has built `write` with `id_prefix`.
pub fn has_id_prefix(write: &Write, id_prefix: &[u8]) -> bool {
    let start = &write.request_id.0[..id_prefix.len()];
    start == id_prefix || compute_reissue_id(write, id_prefix).0.starts_with(start)
}

/// Returns the id of the reissue of `write`. An expiry replaces its last 8 bytes, so the first 8
/// must both be unique and mark the write as an import's.
pub fn compute_reissue_id(write: &Write, id_prefix: &[u8]) -> RequestId {
    let digest = Sha256::digest(encode(&(id_prefix, write.base_size, &write.body)));
    RequestId(*digest.first_chunk().expect("a digest has 32 bytes"))
}
