//! Every constant of a client's load control and failover. None affects safety.
//!
//! `journal/load-control.md` and `journal/failover.md` have the measurements.

use std::time::Duration;

use freshledger_protocol::limits::{CALL_CHECKS_MAX, REQUEST_BYTES_MAX};
use freshledger_wire::schedule::{ITEM_COST, SILENCE_MAX};

use crate::backoff::Backoff;

/// The cost of one request. More goes into further ones, so that the node proves one while the client
/// verifies another. A restore with 512 checks fits.
pub(super) const BATCH_COST_MAX: usize = 1_152 << 10;
/// A request of the restore class up to this cost, about 32 checks, begins no restore by its size.
pub(super) const UNADMITTED_COST_MAX: usize = 64 << 10;
/// The credit of each class until a node states one.
pub(super) const INITIAL_CREDIT: usize = 4 * BATCH_COST_MAX;
/// The same for bulk work, so that the first requests of a herd of reconciliations fit in a node's memory.
pub(super) const INITIAL_BULK_CREDIT: usize = 256 << 10;
/// While two requests of a class are unanswered, calls accumulate this long to share the next one.
pub(super) const BATCH_DELAY: Duration = Duration::from_millis(2);
/// The jobs that may wait for credit, and those that may wait for each cell.
pub(super) const QUEUED_JOBS_MAX: usize = 262_144;

/// The first retry is immediate. This delays the later ones.
pub(super) const RETRY_BACKOFF: Backoff = Backoff::from_millis(2, 200);
/// Retries on a node that asks for a later attempt, before the job moves to another node.
pub(super) const SAME_NODE_RETRIES_MAX: u32 = 5;

/// A cell's connections: one in use, and its spare.
pub(super) const CONNECTION_COUNT_MAX: usize = 2;
/// A node that has sent nothing for this long after a request may have failed. The client then opens
/// its spare connection at once, whose node knows.
pub(super) const SUSPICION_DELAY: Duration = Duration::from_millis(100);
/// After this silence the client closes the connection. It doubles until a request is answered.
pub(super) const SILENCE_BACKOFF: Backoff = Backoff::from_millis(1_000, 8_000);
/// A wait for a node grows by this multiple of its connect time, which measures its distance and load.
pub(super) const CONNECT_TIME_FACTOR: u32 = 6;

/// After this many consecutive answers that took twice the suspicion delay, a connection becomes the spare.
pub(super) const LATE_ANSWER_COUNT_MAX: u32 = 8;
/// A connection whose node is reported as slow for about this long is replaced.
pub(super) const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);

/// A read, or the acknowledgement on an idle connection, is not late before this time.
pub(super) const HEDGE_DELAY_MIN: Duration = Duration::from_millis(8);
/// The same for a write. A slow fsync delays the writes of every node.
pub(super) const WRITE_HEDGE_DELAY_MIN: Duration = Duration::from_millis(200);
/// A request is not late before this multiple of its class's longest recent latency.
pub(super) const HEDGE_LATENCY_FACTOR: u32 = 4;
/// The further delay for each KiB of unanswered cost, so that no request is late by its size alone.
pub(super) const HEDGE_DELAY_PER_KIB: Duration = Duration::from_micros(5);
/// The answers that pay for one hedge, and a new client's budget.
pub(super) const HEDGE_COST: u32 = 100;
/// The budget that a hedge must leave, unless an acknowledgement is missing.
pub(super) const HEDGE_RESERVE: u32 = 50;
/// A read may spend the reserve after the suspicion delay, if a request this much newer has its answer.
pub(super) const OVERTAKING_REQUEST_COUNT: u64 = 16;
/// A budget above [`HEDGE_COST`] loses one answer in this time. Otherwise a large fleet of light clients
/// saves up, and all of them hedge at once.
pub(super) const HEDGE_DECAY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds a burst of hedges.
pub(super) const HEDGE_BUDGET_MAX: u32 = 2 * HEDGE_COST;

/// A node's kernel acknowledges a request after at most this time.
pub(super) const TCP_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
/// Pings wait this long for the runtime's report of that acknowledgement.
pub(super) const DELIVERY_CHECK_TIMEOUT: Duration = Duration::from_millis(1);

/// The read requests between two pairs of probes, which therefore add 0.5%.
pub(super) const PROBE_REQUEST_COUNT: u64 = 400;
/// The shortest time between two pairs, and the timeout of a probe.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A client whose pairs would be further apart sends none, because their results would be outdated.
pub(super) const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(60);
/// The consecutive pairs that the spare must win to become the preferred connection.
pub(super) const PROBE_WIN_COUNT: u32 = 3;
/// A probe wins if the other takes a quarter longer, and longer by this much. With less, the distance
/// between zones would gather a fleet on the nodes of its own zone.
pub(super) const PROBE_MARGIN_MIN: Duration = Duration::from_millis(2);

/// The time until further members get a TCP connect, and between a cell's replaced connections.
pub(super) const CONNECT_BACKOFF: Backoff = Backoff::from_millis(150, 600);
/// A faster connect may be within the client's zone, so it does not measure the round trip to the others.
pub(super) const LOCAL_CONNECT_TIME_MAX: Duration = Duration::from_micros(1_500);
/// The rest of a slower connect counts as time in a queue.
pub(super) const IDLE_CONNECT_TIME_MAX: Duration = Duration::from_millis(3);
/// A paused process still completes TCP connects, so a late handshake is followed by another.
pub(super) const HANDSHAKE_DELAY: Duration = Duration::from_millis(5);
/// The same for a restore. A herd delays a node's first answer, and must not double its handshakes.
pub(super) const CALL_HANDSHAKE_DELAY: Duration = Duration::from_millis(30);
/// A node's notice for a queued handshake may be this late, so that TCP can send it again.
pub(super) const NOTICE_DELAY_MAX: Duration = Duration::from_millis(500);
/// The longest wait after a refusal of a handshake, which is not authenticated. It is the default timeout
/// of a call, so a node can refuse a restore for good.
pub(super) const REFUSAL_DELAY_MAX: Duration = Duration::from_secs(10);
/// A restore's connected cells wait for the handshakes of its other cells for its remaining time
/// divided by this. The call ends with its slowest cell anyway.
pub(super) const GREETING_TIME_DIVISOR: u32 = 8;

/// A client that is still in use this long after its first connection opens a spare.
pub(super) const MAINTENANCE_DELAY_MIN: Duration = Duration::from_secs(1);
/// A client in use replaces a connection at a random time up to this long after a change.
pub(super) const MAINTENANCE_DELAY_MAX: Duration = Duration::from_secs(5);
/// A connection of about this age is replaced, so that clients spread again over nodes that have returned.
pub(super) const CONNECTION_LIFETIME: Duration = Duration::from_secs(600);
/// The limit on work that no caller's timeout bounds: a link between heads, and a connection attempt.
pub(super) const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(10);

/// The time between two switches of a client's gateways.
pub(super) const GATEWAY_SWITCH_BACKOFF: Backoff = Backoff::from_millis(500, 8_000);
/// The failures of a job after which each refusal suggests another gateway, and no delay does.
pub(super) const GATEWAY_REFUSAL_COUNT_MAX: u32 = 2;
/// The delay of items that a gateway has refused. It has already repeated what a further round may cure.
pub(super) const GATEWAY_RETRY_BACKOFF: Backoff = Backoff::from_millis(25, 400);
/// The same in an overload, which a retry prolongs.
pub(super) const GATEWAY_OVERLOAD_BACKOFF: Backoff = Backoff::from_millis(200, 3_200);
/// A pong that arrives after its timeout multiplies that timeout by this, up to the silence timeout.
pub(super) const PING_TIMEOUT_FACTOR: u32 = 4;
/// A gateway reports a cell as unreachable after it has tried to connect for this long. By then it has
/// tried every member, and its rounds have not yet failed for the cell's silence.
pub(super) const UNREACHABLE_DELAY: Duration = Duration::from_millis(800);
/// The interval at which a client asks its gateway whether that reaches a bypassed cell again.
pub(super) const BYPASS_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// Items that a later call has overtaken stop using credit after this time, because their cell has stalled.
pub(super) const STALLED_ITEM_DELAY: Duration = Duration::from_millis(100);
/// A client of a gateway closes its connections to a cell that has had no job for this long.
pub(super) const DIRECT_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

const _: () = {
    assert!(BATCH_COST_MAX / (2 * ITEM_COST) <= CALL_CHECKS_MAX);
    // A write costs twice its bytes.
    assert!(BATCH_COST_MAX / 2 < REQUEST_BYTES_MAX);
    // A notice that TCP must send again, after 200 ms, still arrives in time.
    assert!(SILENCE_BACKOFF.initial.as_millis() > SILENCE_MAX.as_millis() + 200);
};
/// Retries after which a refusal for a fenced shard ends a job. A single member may be fenced alone.
pub(super) const FENCED_RETRIES_MAX: u32 = 3;
