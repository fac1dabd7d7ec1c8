//! Decides whether a widening write may follow its object's narrowings since its base.
//!
//! A revocation, a removal, a trash or a move is evident from its leaf, so the window remembers it. A
//! leaf does not show whether it lowered a role or an expiry, so the state holds the last such index.
//!
//! # Why a send time is safe
//!
//! `docs/reference/write-rules.md` states the rules.
//!
//! 1. A send time counts only until its expiry, and only under a leader that bounds the cell's
//!    time. So the write follows no narrowing that began after its deadline, or over 650 ms after
//!    it was sent. The limit by the deadline treats the receipt's age as zero, so R7 holds even if
//!    the client's clock has jumped.
//! 2. Within those 650 ms, every entry since the send was stamped by this leader, and three clocks
//!    have confirmed its timestamp for the writes of this object. The receipt's leaf is at least its age
//!    old at the send, and the time between two leaves exceeds the difference of their timestamps by at
//!    most 250 ms. So a narrowing that began after the send, and each leaf after it, is stamped later
//!    than 250 ms before the send time. Every earlier narrowing had therefore begun at the send, when
//!    the caller still waited.
//! 3. A write that follows any other narrowing has an earlier one within 1 s plus the clock error,
//!    so its object was contended. **A canceled write follows no later narrowing of any other
//!    object.**
//!
//! Steps 2 and 3, and the 650 ms, assume that the client's monotonic clock has not gained time
//! since its receipt. If it has gained `d`, and the attempt is also canceled and delayed, the
//! attempt counts as sent up to `d` later, but never after its deadline. A clock that loses time,
//! as in a restored machine, only causes rejections.

use freshledger_merkle::state::PageError;
use freshledger_protocol::limits::CLOCK_ERROR_MAX;
use freshledger_protocol::{FormatVersion, ObjectKey, ObjectStatus, Write};

use super::plan::{NARROWING_POSITION, Plan, read_record, write_record};
use super::{Batch, StateMachine};
use crate::BrokenVariant;

impl StateMachine {
    /// Returns whether a narrowing of `object`, which has a leaf at or after the base of `write`,
    /// rejects that widening write in a leaf with `timestamp_ms`.
    pub(super) fn has_conflicting_narrowing(
        &self,
        batch: &Batch,
        object: &ObjectKey,
        write: &Write,
        timestamp_ms: u64,
    ) -> Result<bool, PageError> {
        if batch.format_version < FormatVersion::V2
            || write.request_id.is_unexpired_at(timestamp_ms)
            || BrokenVariant::WritesNeverExpire.is_enabled()
        {
            return Ok(false);
        }
        let has_send_times = batch.format_version >= FormatVersion::V3 && !batch.ignores_send_times;
        let send_time_ms = write.request_id.get_send_time_at(timestamp_ms);
        let Some(send_time_ms) = send_time_ms.filter(|_| has_send_times) else {
            return self.is_narrowed_since(batch, object, write.base_size);
        };
        // The leaves below this size existed when the write was sent, even with the clock error.
        let timeline = self.window.get_timeline();
        let error_ms = match BrokenVariant::ExactSendTimes.is_enabled() {
            true => 0,
            false => CLOCK_ERROR_MAX.as_millis() as u64,
        };
        let sent_size = write.base_size.max(timeline.find_size_before(send_time_ms, error_ms));
        let is_contended = timeline.is_contended(*object, sent_size, timestamp_ms)
            || BrokenVariant::AllObjectsContended.is_enabled();
        Ok(!is_contended && self.is_narrowed_since(batch, object, sent_size)?)
    }

    fn is_narrowed_since(
        &self,
        batch: &Batch,
        object: &ObjectKey,
        base_size: u64,
    ) -> Result<bool, PageError> {
        // Version 1 records no narrowings, so after a base of that version any leaf counts as one.
        if self.window.has_version_1_since(base_size)
            || self.window.may_be_written(object, &NARROWING_POSITION, base_size)
        {
            return Ok(true);
        }
        let lowering_index = read_record(&batch.editor, &object.to_entry_key(&NARROWING_POSITION))?;
        Ok(lowering_index >= Some(base_size))
    }
}

impl Batch {
    /// Updates the record of the object's last lowered access for `plan`, the write at `leaf_index`.
    pub(super) fn store_lowering(&mut self, plan: &Plan, leaf_index: u64) -> Result<(), PageError> {
        let key = plan.object.to_entry_key(&NARROWING_POSITION);
        if plan.new_status == ObjectStatus::Deleted {
            self.editor.remove(&key)?;
        } else if self.format_version >= FormatVersion::V2 && plan.lowers_access() {
            write_record(&mut self.editor, key, &leaf_index)?;
        }
        Ok(())
    }
}
