//! The request ids by which an import recognizes the leaves of earlier imports.

use freshledger_protocol::RequestId;
pub(super) use freshledger_protocol::import_ids::{
    TEMPORARY_ID_PREFIX, compute_reissue_id, has_id_prefix,
};

/// Marks the request ids of all imports. Their other 8 bytes are random.
pub(super) const REQUEST_ID_PREFIX: &[u8] = b"import\0\x01";

pub(super) fn generate_request_id(id_prefix: &[u8]) -> RequestId {
    let mut request_id = RequestId(rand::random());
    request_id.0[..id_prefix.len()].copy_from_slice(id_prefix);
    request_id
}
