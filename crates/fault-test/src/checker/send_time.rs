//! Converts a write's send time into log sizes, by the rules of `docs/reference/write-rules.md`.

use freshledger_protocol::Write;

const CLOCK_ERROR_MS: u64 = 250;
const LIFETIME_MS: u64 = 400;
const CONTENTION_INTERVAL_MS: u64 = 1_000;

/// Which leaves a write's send time concerns.
#[derive(Debug, Clone, Copy)]
pub(super) struct SendSizes {
    /// The leaves below this size precede the send.
    pub(super) sent_size: u64,
    /// A removal from this index on, and below `sent_size`, makes the object contended.
    pub(super) contention_index: u64,
}

/// `timestamps_ms` has the timestamp of each leaf up to that of `write`. Returns `None` if the write
/// has no send time that counts.
pub(super) fn find_send_sizes(write: &Write, timestamps_ms: &[u64]) -> Option<SendSizes> {
    let (&leaf_ms, earlier_ms) = timestamps_ms.split_last()?;
    let send_ms = ((u128::from_le_bytes(write.request_id.0) >> 64) as u64).checked_sub(1 << 63)?;
    if send_ms > leaf_ms.saturating_add(CLOCK_ERROR_MS) || leaf_ms >= send_ms + LIFETIME_MS {
        return None;
    }
    let find_size = |time_ms: u64, distance_ms| {
        let is_before = |other_ms: &u64| other_ms.saturating_add(distance_ms) <= time_ms;
        earlier_ms.iter().rposition(is_before).map_or(0, |index| index as u64 + 1)
    };
    Some(SendSizes {
        sent_size: write.base_size.max(find_size(send_ms, CLOCK_ERROR_MS)),
        contention_index: find_size(leaf_ms, CONTENTION_INTERVAL_MS),
    })
}
