//! Every constant of a node's load control. None affects safety.
//!
//! `journal/load-control.md` has the measurements.

use std::time::Duration;

use freshledger_wire::schedule::{PerClass, SILENCE_MAX};

/// The part of each budget that a class keeps whatever the others do, in the order of `Class::ALL`.
pub(crate) const CLASS_WEIGHTS: PerClass<usize> = PerClass([6, 6, 12, 7, 1]);
/// While restores wait for their admission, their weight in the window is this: a whole one beside the
/// other classes' parts, so that a herd displaces the fleet's checks.
pub(crate) const HERD_WEIGHT: usize = 32;

/// The cost in progress that a congested node still admits.
pub(crate) const WINDOW_MIN: usize = 256 << 10;
/// The duration of a round for which the window's sizes are chosen.
pub(crate) const NOMINAL_ROUND_DURATION: Duration = Duration::from_millis(10);
/// The window with which an overload begins: 400 MB/s at [`NOMINAL_ROUND_DURATION`].
pub(crate) const WINDOW_INITIAL: usize = 4 << 20;
/// The largest window, unless the node's configuration sets another.
pub const WINDOW_MAX_DEFAULT: usize = 32 << 20;
/// The window grows by its size divided by this, and shrinks by twice as much.
pub(crate) const WINDOW_STEP_DIVISOR: usize = 8;
/// The delay that admitted requests may add to each other and to the peers' traffic.
pub(crate) const QUEUE_DELAY_MAX: Duration = Duration::from_millis(50);
/// A delay counts as a standing queue once it has exceeded its limit in this many consecutive ticks.
pub(crate) const STANDING_QUEUE_TICK_COUNT: u32 = 5;
/// A link with a short queue loses packets before [`QUEUE_DELAY_MAX`]. A loss below this delay has
/// another cause.
pub(crate) const QUEUE_DELAY_WITH_LOSS_MAX: Duration = Duration::from_millis(20);
/// The wait for a disk reader above which a class is limited. It is below the 40 ms after which an
/// answer can be overtaken, and must then be certified again.
pub(crate) const DISK_QUEUE_DELAY_MAX: Duration = Duration::from_millis(30);
/// Bulk work may raise the 90th percentile of the reads' latency by half, and by this much more.
pub(crate) const BULK_LATENCY_MARGIN: Duration = Duration::from_millis(2);
/// With fewer reads in a tick, only the node's window limits bulk work.
pub(crate) const BULK_SAMPLE_COUNT_MIN: usize = 10;
/// The reads' latency without bulk work is averaged over about this many ticks.
pub(crate) const BULK_BASELINE_TICK_COUNT: u32 = 32;
/// While their rounds and proofs take [`DISK_QUEUE_DELAY_MAX`], this wait for a thread limits reads and bulk work.
/// Their misses also cost CPU time, of which classes have no shares.
pub(crate) const DEFERRABLE_QUEUE_DELAY_MAX: Duration = Duration::from_millis(5);
/// The misses of a class count if at least one in this many of its responses has one.
pub(crate) const RESPONSES_PER_MISS_MAX: usize = 16;
/// A link counts as losing packets if more than one segment in this many is a retransmission.
pub(crate) const LOSS_SEGMENT_COUNT: u64 = 100;
/// The estimate of the latency without a queue rises by at most this in one tick.
pub(crate) const BASE_LATENCY_STEP: Duration = Duration::from_millis(1);
/// The interval of [`Service::handle_tick`](crate::Service::handle_tick).
pub const SERVICE_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The credits of a class add up to this many windows, about a second of work. A short
/// overload then waits in order in the node, and only a lasting one in the clients.
pub(crate) const CREDIT_WINDOW_COUNT: usize = 8;
/// A connection with twice this waiting ignores its credit, and is refused.
pub(crate) const CREDIT_MAX: usize = WINDOW_MAX_DEFAULT / 2;

/// A restore begins while the claims of those in progress are below this many windows.
pub(crate) const CLAIM_WINDOW_COUNT: usize = 3;
/// This many restores of any size may be in progress, so that one's pauses and size delay no other.
pub(crate) const CALL_COUNT_MIN: usize = 4;
/// A connection that has not yet presented a credential claims at most this.
pub(crate) const HANDSHAKE_CLAIM_MAX: usize = 4 << 20;
/// A client without an unanswered request keeps its announced cost for this long.
pub(crate) const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(200);
/// A node whose sockets wait longer for a thread has no idle capacity for further restores.
pub(crate) const IDLE_WAKEUP_DELAY_MAX: Duration = Duration::from_millis(20);
/// In a lasting overload, the queue holds the calls that can begin before they expire, and this many times that.
pub(crate) const QUEUE_SLACK_FACTOR: f64 = 1.25;
/// The most by which its rank postpones a call. It far exceeds the differences between a call's
/// arrivals in its cells.
pub(crate) const RANK_SPREAD: Duration = Duration::from_secs(2);
/// An overload counts as lasting for this long after a call was refused.
pub(crate) const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// A queue of calls is short if it takes at most this many ticks.
pub(crate) const SHORT_QUEUE_TICK_COUNT: usize = 6;
/// A call does not begin in the last of this many parts of its timeout, or within [`CALL_MARGIN_MAX`].
pub(crate) const CALL_MARGIN_DIVISOR: u32 = 5;
/// Several times what an admitted restore takes.
pub(crate) const CALL_MARGIN_MAX: Duration = Duration::from_millis(1_500);
/// A longer timeout counts as this. Its client returns after the refusal.
pub(crate) const CALL_TIMEOUT_MAX: Duration = Duration::from_secs(60);
/// The least time between two notices for a waiting call, and until a refused one returns.
pub(crate) const NOTICE_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Calls move to a peer only if they wait half as long again here, and this much more.
pub(crate) const REDIRECT_WAIT_MARGIN: Duration = Duration::from_millis(200);
/// A peer with a longer wait has no capacity to spare.
pub(crate) const REDIRECT_PEER_WAIT_MAX: Duration = Duration::from_secs(1);
/// Calls move after this many such heartbeats. A herd shows in the members' waits at different times.
pub(crate) const IMBALANCE_COUNT_MIN: u32 = 8;
/// One in this many of the excess calls moves in a heartbeat, because the waits are 300 ms old.
pub(crate) const REDIRECT_DIVISOR: usize = 10;

/// The least window of a gateway's calls, about 4,000 checks. With fewer, each costs the cells more.
pub(crate) const CALL_WINDOW_MIN: usize = 8 << 20;
/// The same for each worker of a larger gateway, which ends about this much in 300 ms.
pub(crate) const CALL_WINDOW_MIN_PER_WORKER: usize = 3 << 20;
/// Calls may be delayed by this many times [`QUEUE_DELAY_MAX`]. Each takes several trips to the cells,
/// which a smaller window does not shorten; see `journal/gateways-and-healing-at-full-size.md`.
pub(crate) const CALL_DELAY_FACTOR: u32 = 6;
/// The memory of one item that waits in a gateway.
pub(crate) const CALL_ITEM_BYTES: usize = 512;

/// A request behind more waiting cost of its own connection yields to the other connections.
pub(crate) const ELIGIBLE_BACKLOG_MAX: u64 = 16 << 10;
/// One in this many admissions goes to the oldest request, whatever its timeout. With one in two, the
/// median restore of a simulated instant herd takes a quarter longer.
pub(crate) const ARRIVAL_ORDER_INTERVAL: u64 = 8;
/// A request waits at most this long, whatever its timeout.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for bulk work, of which one turn of all connections takes 10 s in a herd of reconciliations.
pub(crate) const BULK_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A client thread proves a shard's bulk reads itself up to this cost, which takes about 0.2 ms.
pub(crate) const BULK_INLINE_COST_MAX: usize = 32 << 10;
/// A request without a schedule, such as an operator's query, waits at most this long.
pub(crate) const UNSTATED_WAIT_TIMEOUT: Duration = Duration::from_millis(1_800);
/// Bounds the memory of unanswered requests, and separately that of unsent responses.
pub(crate) const MEMORY_BYTES_MAX: usize = 256 << 20;
/// A request or response that has taken this long waits for a quorum, a disk or its client. It then
/// leaves the window to others.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(400);
/// How often a session with unanswered requests looks for stalls.
pub(crate) const SESSION_TICK_INTERVAL: Duration = SILENCE_MAX.saturating_sub(STALL_TIMEOUT);
/// A client that does not read its responses for this long is disconnected.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a restore's certified versions stay available after their certificate, and after each
/// answered follow-up. The time is renewed while a follow-up is expected.
pub(crate) const RETENTION_DURATION: Duration = Duration::from_millis(250);
/// The retention is not renewed once this many leaves follow the versions. They share all pages with
/// the current state, except those that later leaves have replaced.
pub(crate) const RETENTION_LEAF_COUNT_MAX: u64 = 32_768;
/// The certificates whose versions one connection retains. Further ones displace the oldest.
pub(crate) const RETAINED_CERTIFICATES_MAX: usize = 64;
/// The same for a gateway, which starts some hundred rounds in a second.
pub(crate) const GATEWAY_RETAINED_CERTIFICATES_MAX: usize = 256;
/// A member counts as down for this long after its silence, in which time it catches up.
pub(crate) const MEMBER_RECOVERY_DELAY: Duration = Duration::from_secs(1);
/// What a lost segment costs a client, whose connection is too idle for a fast retransmit.
pub(crate) const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

const _: () = {
    assert!(WINDOW_MIN <= WINDOW_INITIAL && WINDOW_INITIAL <= WINDOW_MAX_DEFAULT);
    // The window shrinks well before congestion could be taken for a stall.
    assert!(6 * QUEUE_DELAY_MAX.as_millis() < STALL_TIMEOUT.as_millis());
    assert!(!SESSION_TICK_INTERVAL.is_zero());
};
