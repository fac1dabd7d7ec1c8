//! The memory that a verified read takes.

use freshledger_planner::count_record_bytes;
use freshledger_verifier::{Certified, ProvenRead, ReadResult};

/// A result without its entries.
pub(crate) const RESULT_BYTES: usize = size_of::<ReadResult<Certified>>();

/// Estimates the memory of `record`.
pub(crate) fn estimate_record_bytes(record: &ProvenRead) -> usize {
    RESULT_BYTES + count_record_bytes(record)
}
