//! Fixed sizes of the protocol, and the limits on one request.

use crate::Epoch;

use std::time::Duration;

/// Replicas of a shard, which is also the number of nodes in a cell.
pub const CELL_SIZE: usize = 5;
/// Distinct members whose signatures certify a head.
pub const QUORUM: usize = 3;
/// Shards in a cluster: one bit each in a [`ShardMask`](crate::ShardMask).
pub const SHARD_COUNT_MAX: u8 = 64;
/// Epoch of every cell when a cluster is created.
pub const FIRST_EPOCH: Epoch = Epoch(1);
/// Default duplicate window in leaves: 13 seconds on a shard that takes 10,000 writes/s.
pub const WINDOW_DEFAULT: u64 = 131_072;
/// Largest duplicate window in leaves. It takes at least 900 MB for each shard.
pub const WINDOW_MAX: u64 = 1 << 24;

/// The assumed bound on the error between nodes' clocks: the time between two leaves exceeds the
/// difference of their timestamps by at most this. Only a write's expiry and send time depend
/// on it, and so do the outcomes of writes with a send time.
pub const CLOCK_ERROR_MAX: Duration = Duration::from_millis(250);
/// How far a write's expiry may be after its leaf's timestamp. Outcomes depend on it.
pub const WRITE_LIFETIME_MS_MAX: u64 = 8_192;
/// How far a client sets an attempt's expiry after the attempt's start, in ledger time. A grant to
/// an object that is narrowed during every attempt needs a latency below this. A send time counts for
/// this long, so outcomes depend on it.
pub const ATTEMPT_LIFETIME_MAX: Duration = Duration::from_millis(400);
/// An object that had a removal this shortly before a write's leaf is contended. Outcomes depend on it.
pub const CONTENTION_INTERVAL_MS: u64 = 1_000;
/// How long after its call was canceled or killed a widening write can follow a new narrowing.
pub const CANCELED_WRITE_VALIDITY_MAX: Duration =
    ATTEMPT_LIFETIME_MAX.saturating_add(CLOCK_ERROR_MAX);

/// Bytes of UTF-8 in an identifier.
pub const IDENTIFIER_BYTES_MAX: usize = 256;
/// Bytes in the token of a new link grant.
pub const LINK_TOKEN_BYTES_MIN: usize = 16;
/// Changes in one atomic write.
pub const WRITE_CHANGES_MAX: usize = 1_000;
/// Ancestors of one document. A check of a document with more denies.
pub const ANCESTORS_MAX: usize = 100;
/// The limit before format version 5. It holds unless the header of the document, or of one of this
/// many ancestors, proves that version.
pub const OLD_ANCESTORS_MAX: usize = 16;
/// Groups above an account that a check visits. Beyond that it goes down from the grants.
pub const CLOSURE_GROUPS_MAX: usize = 4_096;
/// Subgroups that a check visits on its way down from the grants of one role. Beyond that it fails.
pub const DESCENT_GROUPS_MAX: usize = 1_024;
/// Documents of the new chain that one move names, with its parent. Outcomes depend on it.
pub const HINTED_ANCESTORS_MAX: usize = 16;
/// Edges from an account to a group that it is a member of. A longer path gives no access.
pub const GROUP_LEVELS_MAX: usize = 16;
/// A document rejects departure records for this long after they have prevented its deletion or its
/// move. Outcomes depend on it.
pub const DEPARTURE_PAUSE_MS: u64 = 1_000;
/// Groups in the hints of one move.
pub const HINTED_GROUPS_MAX: usize = 4;
/// Group grants on one document. Every check of the document proves all of them.
pub const DOCUMENT_GROUPS_MAX: usize = 256;
/// Grants to `anyone` and to groups on one document. A document that has this many has no untrash
/// record, which would make its result reach [`ACCESS_RECORD_LIMIT`].
pub const INDIRECT_GRANTS_MAX: usize = DOCUMENT_GROUPS_MAX + 1;
/// The limit of the range query of a [`Read::Access`](crate::Read::Access). It is one more than the
/// header, `anyone` and the groups, so a valid result is below it and proves the whole range.
pub const ACCESS_RECORD_LIMIT: u32 = DOCUMENT_GROUPS_MAX as u32 + 3;

/// Checks in one [`Call`](crate::call::Call).
pub const CALL_CHECKS_MAX: usize = 8_192;
/// Reads that a client takes from one [`CallPart`](crate::call::CallPart): those of one full request.
pub const PART_READS_MAX: usize = SHARD_COUNT_MAX as usize * SHARD_READS_MAX;
/// The largest page of reverse records, of subgroups or of the grant index that counts as a point read.
pub const CHECK_PAGE_MAX: u32 = 256;

/// Reads of one shard in one request.
pub const SHARD_READS_MAX: usize = 512;
/// Reads in one `Response::GroupHints`.
pub const GROUP_HINTS_MAX: usize = 512;
/// Writes to one shard in one request.
pub const SHARD_WRITES_MAX: usize = 1_024;
/// Sum of the `limit` of all listings of one shard in one request.
pub const SHARD_LIST_ENTRIES_MAX: usize = 10_000;
/// Leaves in one [`LeafRead`](crate::LeafRead).
pub const LEAF_READ_COUNT_MAX: u32 = 16_384;
/// A node ends the answer to a [`LeafRead`](crate::LeafRead) once it holds this many bytes.
pub const LEAF_READ_BYTES_MAX: usize = 2 << 20;

/// Bytes in a frame from a client.
pub const REQUEST_BYTES_MAX: usize = 1 << 20;
/// Bytes in a frame to a client. The limits above keep one shard's answer below it.
pub const RESPONSE_BYTES_MAX: usize = 64 << 20;
