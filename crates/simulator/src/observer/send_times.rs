//! The rule for a write's send time, computed by scanning the true log.

use freshledger_protocol::{Command, FormatVersion, Leaf, Write, decode};
use freshledger_replica::{CommittedEntry, EntryData};

use super::true_leaf::{LoggedWrite, TrueLeaf};

const CLOCK_ERROR_MS: u64 = 250;
const CONTENTION_INTERVAL_MS: u64 = 1_000;

/// Returns the index from which narrowings reject the widening `write`, or `None` if none does.
/// Its `leaf` comes from `entry`, and follows `leaves`.
pub(super) fn find_conflict_start(
    leaves: &[TrueLeaf],
    window: u64,
    entry: &CommittedEntry,
    leaf: &Leaf,
    write: &Write,
) -> Option<u64> {
    if leaf.format_version < FormatVersion::V2
        || write.request_id.is_unexpired_at(leaf.timestamp_ms)
    {
        return None;
    }
    let send_time_ms = write.request_id.get_send_time_at(leaf.timestamp_ms);
    let Some(send_time_ms) =
        send_time_ms.filter(|_| leaf.format_version >= FormatVersion::V3 && has_send_times(entry))
    else {
        return Some(write.base_size);
    };
    let first_index = (1..=leaves.len())
        .filter_map(|size| {
            let timestamp_ms = leaves[size - 1].timestamp_ms;
            find_last_before(&leaves[..size], timestamp_ms, CONTENTION_INTERVAL_MS)
        })
        .fold(leaves.len().saturating_sub(window as usize), usize::max);
    let find_size = |timestamp_ms, distance_ms| {
        let index = find_last_before(leaves, timestamp_ms, distance_ms);
        index.filter(|index| *index >= first_index).map_or(0, |index| index + 1)
    };
    let sent_size = find_size(send_time_ms, CLOCK_ERROR_MS).max(write.base_size as usize);
    let start_index = find_size(leaf.timestamp_ms, CONTENTION_INTERVAL_MS).max(first_index);
    let is_contended = (start_index..sent_size).any(|index| has_removal(&leaves[index], write));
    (!is_contended).then_some(sent_size as u64)
}

fn has_send_times(entry: &CommittedEntry) -> bool {
    let EntryData { commands, .. } = decode(&entry.data).expect("the entry has added a leaf");
    !commands.iter().any(|command| matches!(decode(command), Ok(Command::IgnoreSendTimes)))
}

fn find_last_before(leaves: &[TrueLeaf], timestamp_ms: u64, distance_ms: u64) -> Option<usize> {
    leaves.iter().rposition(|leaf| leaf.timestamp_ms.saturating_add(distance_ms) <= timestamp_ms)
}

/// Returns whether `leaf` narrows the object of `write` other than by replacing an entry.
fn has_removal(leaf: &TrueLeaf, write: &Write) -> bool {
    let Some(LoggedWrite { effect: Some(effect), .. }) = &leaf.logged else { return false };
    leaf.format_version >= FormatVersion::V2
        && effect.object_key == write.body.compute_object_key()
        && effect.is_removal
}
