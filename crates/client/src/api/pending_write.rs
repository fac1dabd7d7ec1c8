//! One write across its attempts: the identity and expiry of each, and whether another follows.
//!
//! A first attempt has no expiry, so any narrowing of its object since its base rejects it, whatever
//! the clocks read. Only a reissue may follow such a narrowing, and only for a short time.

use std::ops::Range;
use std::time::Duration;

use freshledger_protocol::limits::{CLOCK_ERROR_MAX, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::{Outcome, Rejection, RequestId, ShardId, Write, compute_expiry};
use std::time::Instant;

use super::{Receipt, TargetStatus, WriteRequest};
use crate::Error;

/// A reissue lives this long plus twice the time since the previous attempt started. It does not
/// live until the deadline, because its caller may be canceled or killed before that.
const LIFETIME_MIN: Duration = Duration::from_millis(100);
const LIFETIME_MAX: Duration = Duration::from_millis(WRITE_LIFETIME_MS_MAX);

/// A write's proven leaf.
#[derive(Clone, Copy)]
pub(super) struct Decided {
    pub(super) leaf_index: u64,
    pub(super) outcome: Outcome,
    pub(super) timestamp_ms: u64,
    pub(super) size: u64,
    pub(super) is_first_write: bool,
}

pub(super) struct PendingWrite {
    /// The write's index in the caller's batch.
    pub(super) index: usize,
    pub(super) request: WriteRequest,
    /// When the newest attempt's expiry has passed on every node, if it has one.
    pub(super) expired_at: Option<Instant>,
    /// The timestamp of the leaf that rejected the previous attempt, and that attempt's interval.
    rejection: Option<(u64, Range<Instant>)>,
}

impl PendingWrite {
    pub(super) fn new(index: usize, request: WriteRequest) -> Self {
        Self { index, request, expired_at: None, rejection: None }
    }

    /// Returns the next attempt's id and base: the caller's, or else `random_id` and `base_size`.
    pub(super) fn begin_attempt(
        &mut self,
        random_id: RequestId,
        base_size: u64,
        now: Instant,
        deadline: Instant,
    ) -> (RequestId, u64) {
        let (request_id, base_size) = self.request.identity.unwrap_or((random_id, base_size));
        let expiry = self.rejection.take().and_then(|(timestamp_ms, attempt)| {
            let lifetime = (LIFETIME_MIN + 2 * (now - attempt.start)).min(LIFETIME_MAX);
            let expired_at = deadline.min(attempt.end + lifetime + CLOCK_ERROR_MAX);
            let timeout = expired_at.saturating_duration_since(attempt.end);
            Some((compute_expiry(timestamp_ms, timeout)?, expired_at))
        });
        self.expired_at = expiry.map(|(_, expired_at)| expired_at);
        (expiry.map_or(request_id, |(expiry_ms, _)| request_id.with_expiry(expiry_ms)), base_size)
    }

    pub(super) fn build_write(&self, (request_id, base_size): (RequestId, u64)) -> Write {
        let WriteRequest { body, if_version, .. } = self.request.clone();
        Write { request_id, base_size, if_version, body }
    }

    /// Returns the caller's result for the `decision` of `attempt`, or `None` for a reissue.
    pub(super) fn handle_decision(
        &mut self,
        shard: ShardId,
        decision: Result<Option<Decided>, Error>,
        attempt: &Range<Instant>,
    ) -> Option<Result<Receipt, Error>> {
        let is_base_fixed = self.request.identity.is_some();
        let Decided { leaf_index, outcome, timestamp_ms, size, is_first_write } = match decision {
            Ok(Some(decided)) => decided,
            Ok(None) => return is_base_fixed.then_some(Err(Error::Rejected(Rejection::StaleBase))),
            Err(error) => return Some(Err(error)),
        };
        match outcome {
            Outcome::Rejected(Rejection::StaleBase) if self.request.advance_identity() => {
                self.rejection = Some((timestamp_ms, attempt.clone()));
                None
            }
            Outcome::Rejected(rejection) => Some(Err(Error::Rejected(rejection))),
            _ => Some(Ok(Receipt {
                shard,
                leaf_index,
                size,
                is_changed: outcome == Outcome::Changed,
                target: TargetStatus::new(&self.request.body, outcome, is_first_write),
            })),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{Principal, WriteBody};

    use super::*;

    #[test]
    fn expiry_precedes_the_deadline_by_the_clock_error() {
        let (start, id) = (Instant::now(), RequestId([0xff; 16]));
        let to_instant = |ms| start + Duration::from_millis(ms);
        for (deadline_ms, expected) in
            [(60_000, id.with_expiry(5_120)), (300, id.with_expiry(5_040)), (259, id)]
        {
            let mut pending =
                PendingWrite::new(0, WriteBody::DeleteAccount(Principal::Anyone).into());
            assert_eq!(pending.begin_attempt(id, 0, start, to_instant(deadline_ms)).0, id);
            pending.rejection = Some((5_000, start..to_instant(10)));
            assert_eq!(
                pending.begin_attempt(id, 0, to_instant(10), to_instant(deadline_ms)).0,
                expected
            );
        }
    }
}
