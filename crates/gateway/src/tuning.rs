//! Every constant of a gateway. None affects safety. `journal/design-gateways.md` has the measurements.

use std::time::Duration;

/// The checks in one round. Merging more saves nothing, so a queue this long starts a round at once.
pub(crate) const ROUND_ITEM_COUNT_MAX: usize = 1_024;
/// The rounds of a lane that may be in their first [`PACED_STEP_COUNT`] steps. Later calls wait, and
/// share the next round.
pub(crate) const ACTIVE_ROUND_COUNT_MAX: usize = 2;
/// Most checks end within this many steps, so a round's further ones delay no other round.
pub(crate) const PACED_STEP_COUNT: u32 = 3;
/// A round starts this long after an active one, for each cell that the active one has opened.
pub(crate) const ROUND_INTERVAL_PER_CELL: Duration = Duration::from_micros(250);
/// A lane has queues in its cells if its mean latency exceeds twice its fastest certification by more
/// than this. Its rounds are then spaced by [`SPACING_FACTOR`] times the excess, because a cell's cost
/// depends on their number. A long round trip alone spaces nothing.
pub(crate) const QUEUEING_MARGIN: Duration = Duration::from_millis(1);
/// That fastest certification is one of about this many.
pub(crate) const MINIMUM_SAMPLE_COUNT: u32 = 1_024;
/// About twice the steps of a round, so that the calls which it has answered can join the next.
pub(crate) const SPACING_FACTOR: u32 = 6;
/// The longest such spacing.
pub(crate) const SPACING_MAX: Duration = Duration::from_millis(120);
/// Each request of a round with several calls delays its lane's next round by this long. A request costs
/// its two ends as much CPU time as several checks, and a round in a hierarchy sends about 80.
pub(crate) const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// The longest such delay.
pub(crate) const REQUEST_DELAY_MAX: Duration = Duration::from_millis(40);
/// Only a round of this many calls suggests that a wait would gather more.
pub(crate) const SPACED_CALL_COUNT_MIN: usize = 4;
/// With this many checks for each cell, the requests are a small part of a round's cost, and it does not wait.
pub(crate) const UNSPACED_ITEM_COUNT_PER_CELL: usize = 96;
/// The steps of restores precede those of other checks for at most this long.
pub(crate) const DEFERRAL_MAX: Duration = Duration::from_millis(40);
/// The requests of a lane to one cell that may await their first response, unless they are late.
pub(crate) const CELL_REQUEST_COUNT_MAX: usize = 2;
/// Rounds skip a shard that this many late requests of their lane wait for.
pub(crate) const LATE_REQUEST_COUNT_MAX: usize = 2;
/// The reads in one request, which then fits in a frame.
pub(crate) const REQUEST_READ_COUNT_MAX: usize = 4_096;
/// The cost of one request of reads and writes, unless a single item has more. A write costs twice its bytes.
pub(crate) const REQUEST_COST_MAX: usize = 1 << 20;

/// A request is late after [`LATENCY_FACTOR`] times its lane's mean latency, and this much more.
pub(crate) const LATENESS_MARGIN: Duration = Duration::from_millis(5);
/// See [`LATENESS_MARGIN`].
pub(crate) const LATENCY_FACTOR: u32 = 6;
/// A round takes its next step without a request that is older than this share of that mean, and
/// [`STEP_MARGIN`] more. Otherwise each of about ten steps would take as long as the slowest cell.
pub(crate) const STEP_LATENCY_PERCENT: u32 = 150;
/// See [`STEP_LATENCY_PERCENT`].
pub(crate) const STEP_MARGIN: Duration = Duration::from_millis(2);
/// That mean covers about this many requests.
pub(crate) const LATENCY_SAMPLE_COUNT: u32 = 32;
/// A cell that has requests and sends nothing for this long fails them. Another gateway may reach it.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which deadlines and waiting items are examined.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// The rounds that one item may take.
pub(crate) const ATTEMPT_COUNT_MAX: u8 = 8;
/// An item's first retries are immediate, and the later ones wait for a tick.
pub(crate) const IMMEDIATE_ATTEMPT_COUNT: u8 = 3;
/// The signatures of one in this many certificates are verified, and those of each node's first.
pub(crate) const VERIFICATION_INTERVAL: u64 = 64;

/// The log nodes that are kept of each shard.
pub(crate) const LOG_NODE_BYTES_MAX: usize = 1 << 20;
/// A connection with this many unsent bytes gets no further part until it has read some.
pub(crate) const UNSENT_BYTES_MAX: usize = 4 << 20;
/// The items of such a connection leave their round after this long, which frees its trees.
pub(crate) const UNSENT_TIMEOUT: Duration = Duration::from_millis(250);
/// The checks in one part.
pub(crate) const PART_ITEM_COUNT_MAX: usize = 512;
/// A call gets this many decided checks without waiting for its others, and verifies them meanwhile.
pub(crate) const EARLY_ITEM_COUNT_MIN: usize = 384;
/// What a read reserves until its proof has arrived.
pub(crate) const READ_BYTES: usize = 1 << 10;
/// The bytes that all rounds may hold of one cell. Items that need more are refused.
pub(crate) const CELL_BYTES_MAX: usize = 64 << 20;
/// The same for all cells together.
pub(crate) const ROUND_BYTES_MAX: usize = 1 << 30;
/// At those limits, a check with more reads or grants goes back to its client undecided, instead of being refused.
pub(crate) const NARROW_READ_COUNT_MAX: usize = 64;
/// The same applies in a round that has read more grants. Evaluating them in each step would block the
/// worker, and the client must evaluate them anyway.
pub(crate) const ROUND_GRANT_COUNT_MAX: usize = 64 << 10;
/// The time after which a client may repeat an item that was refused for those limits.
pub(crate) const OVERLOAD_RETRY_MS: u32 = 100;
/// The ended rounds whose allocations are kept for later ones.
pub(crate) const REUSED_ROUND_COUNT_MAX: usize = 4;
/// A round whose trees and results took more bytes frees them.
pub(crate) const REUSED_BYTES_MAX: usize = 16 << 20;

/// The reads that a gateway finds for one page of a listing. Its client finds any others.
pub(crate) const LISTING_READ_COUNT_MAX: usize = 8_192;
/// The same for its steps, each of which evaluates the page from its start.
pub(crate) const LISTING_STEP_COUNT_MAX: u32 = 128;
