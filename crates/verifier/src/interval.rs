//! Proves that records from different reads all held at one instant.
//!
//! Each shard is linearizable: its leaves take effect one at a time, and a read returns a head that
//! was current at some instant between the sending of its nonce and its delivery. Call that the
//! read's instant. It lies within the call. Parallel reads have different instants in an unknown
//! order, even under one nonce and one certificate.
//!
//! A proven record held without interruption in the interval from its start leaf to its read's
//! instant. The start leaf is a member's `added_index`, and otherwise the object's version. An
//! object without a version has never changed.
//!
//! A record's interval starts before another read's instant if its start leaf is
//!
//! - below a head that the client had accepted before it sent that read's nonce, or
//! - on that read's shard, and below that read's head.
//!
//! If this is true of every ordered pair in a set of records, then the latest start precedes the
//! earliest of the reads' instants. All the records held at that instant.
//!
//! Otherwise, repeat each read whose instant may precede a start. The client has by then accepted a
//! head above every start leaf, so the set passes unless a repeated read returns a new start leaf.

use freshledger_protocol::Read;

use crate::ProvenRead;

/// Returns whether all `records` are proven to have held at one instant.
pub(crate) fn are_simultaneous<'a>(records: impl Iterator<Item = &'a ProvenRead> + Clone) -> bool {
    list_reads_to_repeat(records).next().is_none()
}

/// Lists the reads of those `records` whose interval may end before another's starts.
pub(crate) fn list_reads_to_repeat<'a>(
    records: impl Iterator<Item = &'a ProvenRead> + Clone,
) -> impl Iterator<Item = &'a Read> {
    let others = records.clone();
    records
        .filter(move |record| !others.clone().all(|other| starts_before(other, record)))
        .map(ProvenRead::read)
}

/// Returns whether the interval of `record` is proven to start before the instant of `read`.
fn starts_before(record: &ProvenRead, read: &ProvenRead) -> bool {
    let shard = record.shard();
    let size = if shard == read.shard() { read.size() } else { read.get_known_size(shard) };
    find_start_index(record).is_none_or(|start_index| start_index < size)
}

fn find_start_index(record: &ProvenRead) -> Option<u64> {
    match (record.read(), record.entries()) {
        (Read::Entry { .. }, [entry]) => entry.added_index.or(record.version()),
        _ => record.version(),
    }
}
