//! What a worker records about one call.

use freshledger_client::{CallTrace, TraceRecord};
use freshledger_protocol::ShardMask;
use serde::{Deserialize, Serialize};

use crate::system::CallError;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CallType {
    Restore,
    Check,
    CheckBatch,
    Write,
    Listing,
}

/// The outcome of one call: a restore, a batch of checks, a write or a page of a listing.
#[derive(Debug, Default)]
pub(crate) struct CallOutcome {
    /// Checks or writes with the expected answer.
    pub(crate) operation_count: u64,
    pub(crate) probe_count: u64,
    pub(crate) is_revocation: bool,
    /// The shards that answered.
    pub(crate) shards: ShardMask,
    pub(crate) errors: Vec<CallError>,
    /// `None` for a call that was never made.
    pub(crate) trace: Option<(CallType, TraceRecord)>,
}

impl CallOutcome {
    pub(crate) fn with_trace(self, call_type: CallType, trace: &CallTrace) -> Self {
        Self { trace: Some((call_type, trace.take_record())), ..self }
    }
}

impl From<CallError> for CallOutcome {
    fn from(error: CallError) -> Self {
        Self { errors: vec![error], ..Self::default() }
    }
}
