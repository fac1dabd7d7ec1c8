//! Checks, in true time, that no widening write follows a narrowing that began after its deadline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshledger_protocol::limits::CLOCK_ERROR_MAX;
use freshledger_protocol::{FormatVersion, Leaf, ObjectKey, RequestId, Write};

use super::reference::Effect;
use crate::Violation;
use crate::violation::check_property;

#[derive(Default)]
pub(crate) struct Deadlines {
    /// The start and the deadline of each write's call, and whether its expiry is relative.
    calls: BTreeMap<RequestId, (Range<Duration>, bool)>,
    /// The latest start of a logged narrowing of each object.
    narrowing_starts: BTreeMap<ObjectKey, Duration>,
    /// Whether a clock was set back by more than the property assumes.
    has_slow_clock: bool,
    /// Whether a clock may be ahead of another by more than that. It extends only a relative expiry.
    pub(crate) has_fast_clock: bool,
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

    /// Notes that a clock was set to `unix_ms` at the true time `now`.
    pub(crate) fn record_clock(&mut self, now: Duration, unix_ms: u64) {
        self.has_slow_clock |= now.saturating_sub(Duration::from_millis(unix_ms)) > CLOCK_ERROR_MAX;
        self.has_fast_clock |= Duration::from_millis(unix_ms) > now;
    }

    /// Checks the next `write` that takes effect in its shard's log.
    pub(super) fn check_write(
        &mut self,
        write: &Write,
        effect: &Effect,
        leaf: &Leaf,
    ) -> Result<(), Violation> {
        let (call, is_expiry_relative) = &self.calls[&write.request_id];
        let narrowing_start = self.narrowing_starts.entry(effect.object_key).or_default();
        let is_extended = *is_expiry_relative
            && self.has_fast_clock
            && write.request_id.is_unexpired_at(leaf.timestamp_ms);
        let is_covered =
            effect.is_widening && leaf.format_version >= FormatVersion::V2 && !self.has_slow_clock;
        check_property!(
            WriteDeadline,
            !is_covered || is_extended || *narrowing_start <= call.end,
            "{write:?} of the call at {call:?} follows a narrowing that began at {narrowing_start:?}"
        );
        if effect.is_narrowing {
            *narrowing_start = call.start.max(*narrowing_start);
        }
        Ok(())
    }
}
