//! The request ids by which an import recognizes the leaves of earlier imports.

use freshledger_protocol::{RequestId, Write, encode};
use sha2::{Digest, Sha256};

/// Marks the request ids of all imports. Their other 8 bytes are random.
pub(super) const REQUEST_ID_PREFIX: &[u8] = b"import\0\x01";
/// Marks a temporary value instead. Imports ignore such a leaf, so that a repetition writes the file's.
pub(super) const TEMPORARY_ID_PREFIX: &[u8] = b"import\0\x02";

pub(super) fn generate_request_id(id_prefix: &[u8]) -> RequestId {
    let mut request_id = RequestId(rand::random());
    request_id.0[..id_prefix.len()].copy_from_slice(id_prefix);
    request_id
}

/// Returns whether an import has built `write` with `id_prefix`.
pub(super) fn has_id_prefix(write: &Write, id_prefix: &[u8]) -> bool {
    let start = &write.request_id.0[..id_prefix.len()];
    start == id_prefix || compute_reissue_id(write, id_prefix).0.starts_with(start)
}

/// Returns the id of the reissue of `write`. An expiry replaces its last 8 bytes, so the first 8
/// must both be unique and mark the write as an import's.
pub(super) fn compute_reissue_id(write: &Write, id_prefix: &[u8]) -> RequestId {
    let digest = Sha256::digest(encode(&(id_prefix, write.base_size, &write.body)));
    RequestId(*digest.first_chunk().expect("a digest has 32 bytes"))
}
