//! The memory that the results of a check's reads take.

use freshledger_protocol::limits::{ACCESS_RECORD_LIMIT, IDENTIFIER_BYTES_MAX};
use freshledger_protocol::{Entry, Principal};
use freshledger_verifier::ReadResult;

/// The largest document's header and grants, each in a response and decoded. A client reserves this for
/// a check at a gateway, so a gateway supplies no larger chain.
pub const ACCESS_READ_BYTES: usize =
    2 * ACCESS_RECORD_LIMIT as usize * (size_of::<Entry>() + IDENTIFIER_BYTES_MAX);

/// Counts the heap bytes of `record`.
pub fn count_record_bytes<Proof>(record: &ReadResult<Proof>) -> usize {
    let id_bytes = record.entries().iter().map(|entry| match &entry.principal {
        Principal::User(id) | Principal::Service(id) | Principal::Group(id) => id.as_str().len(),
        Principal::Anyone | Principal::Link(_) => 0,
    });
    let parent_bytes = record.parent().map_or(0, |parent| parent.document.as_str().len());
    let reverse_bytes =
        record.reverse_records().iter().map(|it| size_of_val(it) + it.target.as_str().len());
    size_of_val(record.entries()) + id_bytes.chain(reverse_bytes).sum::<usize>() + parent_bytes
}
