//! Checks, in true time, that no widening write follows a narrowing that began after its deadline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshledger_protocol::limits::WRITE_LIFETIME_MS_MAX;
use freshledger_protocol::{FormatVersion, Leaf, ObjectKey, RequestId, Write};

use super::clock_errors::ClockErrors;
use super::reference::Effect;
use crate::Violation;
use crate::violation::check_property;

/// The documented second, and the clock error.
const CONTENTION_AGE_MAX: Duration = Duration::from_millis(1_250);

#[derive(Default)]
pub(crate) struct Deadlines {
    /// The start and the deadline of each write's call, and whether its expiry is relative.
    calls: BTreeMap<RequestId, (Range<Duration>, bool)>,
    /// The latest start of a logged narrowing of each object.
    narrowing_starts: BTreeMap<ObjectKey, Duration>,
    /// The start of each narrowing of each object, and when it was first applied.
    narrowings: BTreeMap<ObjectKey, Vec<Range<Duration>>>,
    /// When the newest leaf was first applied.
    leaf_time: Duration,
    pub(crate) clock_errors: ClockErrors,
}

impl Deadlines {
    pub(super) fn record_call(
        &mut self,
        request_id: RequestId,
        call: Range<Duration>,
        is_expiry_relative: bool,
    ) {
        self.calls.insert(request_id, (call, is_expiry_relative));
    }

    /// Notes that `leaf` exists at the true time `now`. Clients may derive expiries from it.
    pub(super) fn record_leaf(&mut self, now: Duration, leaf: &Leaf) {
        self.leaf_time = now;
        // A simulated cell upgrades from version 1 directly to a version that compares clocks.
        if leaf.format_version == FormatVersion::V1 {
            self.clock_errors.record_uncompared_leaf(now);
        }
    }

    /// Returns whether the format version and the clocks let R7 cover the `leaf` of `write`.
    pub(super) fn is_covered(&self, write: &Write, leaf: &Leaf) -> bool {
        let (call, is_expiry_relative) = &self.calls[&write.request_id];
        // The leaf from which a relative expiry derives is at most a lifetime older than the call.
        let sample_age_ms = if *is_expiry_relative { WRITE_LIFETIME_MS_MAX } else { 0 };
        let sampled_at = call.start.saturating_sub(Duration::from_millis(sample_age_ms));
        let narrowing_start = self.get_narrowing_start(&write.body.compute_object_key());
        let is_extended = self.clock_errors.may_extend_expiry(sampled_at, narrowing_start)
            && (write.request_id.is_unexpired_at(leaf.timestamp_ms)
                || write.request_id.get_send_time_at(leaf.timestamp_ms).is_some());
        leaf.format_version >= FormatVersion::V2 && !is_extended
    }

    /// Returns the latest start of a logged narrowing of `object_key`, or zero.
    pub(super) fn get_narrowing_start(&self, object_key: &ObjectKey) -> Duration {
        self.narrowing_starts.get(object_key).copied().unwrap_or_default()
    }

    /// Returns whether `object_key` had a narrowing between the contention interval before the call
    /// of `write` and `end_time`.
    pub(super) fn was_contended(
        &self,
        write: &Write,
        object_key: &ObjectKey,
        end_time: Duration,
    ) -> bool {
        let start = self.calls[&write.request_id].0.start.saturating_sub(CONTENTION_AGE_MAX);
        let mut narrowings = self.narrowings.get(object_key).into_iter().flatten();
        narrowings.any(|narrowing| start <= narrowing.end && narrowing.start <= end_time)
    }

    /// Checks the next `write` that takes effect in its shard's log.
    pub(super) fn check_write(
        &mut self,
        write: &Write,
        effect: &Effect,
        leaf: &Leaf,
    ) -> Result<(), Violation> {
        let is_covered = effect.is_widening && self.is_covered(write, leaf);
        let (call, _) = &self.calls[&write.request_id];
        let narrowing_start = self.narrowing_starts.entry(effect.object_key).or_default();
        check_property!(
            WriteDeadline,
            !is_covered || *narrowing_start <= call.end,
            "{write:?} of the call at {call:?} follows a narrowing that began at {narrowing_start:?}"
        );
        if effect.is_narrowing {
            *narrowing_start = call.start.max(*narrowing_start);
            self.narrowings.entry(effect.object_key).or_default().push(call.start..self.leaf_time);
        }
        Ok(())
    }
}
