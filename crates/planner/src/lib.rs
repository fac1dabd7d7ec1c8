//! Selects the reads of each step of a check, and predicts those of later steps.
//!
//! The verifier's [`CheckDriver`](freshledger_verifier::CheckDriver) decides from whatever proven results
//! it gets, so a wrong plan costs only bytes and steps. Safety depends on [`PlannedCheck`] only to give
//! the driver the caller's query and time, to record no result of an earlier call, and to return the
//! decision unchanged. Like the verifier, the crate performs no I/O and reads no clock.

#![forbid(unsafe_code)]

mod explanation;
mod next_reads;
mod parent_hints;
mod planned_check;
mod proof_reads;
mod record_bytes;
mod sequencer;

pub use explanation::Explanation;
pub use parent_hints::{HintTable, ParentHints};
pub use planned_check::PlannedCheck;
pub use proof_reads::list_proof_reads;
pub use record_bytes::{ACCESS_READ_BYTES, count_record_bytes};
pub use sequencer::{AnswerSequencer, LinkId, Sequenced};
