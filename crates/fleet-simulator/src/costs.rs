//! The measured unit costs of the reference machines. `journal/machine-limits.md` has their
//! sources.

use std::ops::Range;
use std::time::Duration;

/// The costs in which the two models differ.
pub(crate) struct ModelCosts {
    /// The time from one machine's link to another's. Machines run independently for its minimum.
    pub(crate) propagation_delay: Range<Duration>,
    /// The CPU time of each run of a session, a client or the core thread, apart from its work.
    pub(crate) wakeup_cpu_time: Duration,
    /// A new client's setup and page faults, before its first connect.
    pub(crate) client_setup: Duration,
}

pub(crate) const DEFAULT_COSTS: ModelCosts = ModelCosts {
    propagation_delay: Duration::from_micros(1_000)..Duration::from_micros(1_400),
    wakeup_cpu_time: Duration::ZERO,
    client_setup: Duration::ZERO,
};

pub(crate) const CALIBRATED_COSTS: ModelCosts = ModelCosts {
    propagation_delay: Duration::from_micros(400)..Duration::from_micros(800),
    wakeup_cpu_time: THREAD_WAKEUP,
    client_setup: Duration::from_millis(6),
};

/// The durations of a machine's stalls have a truncated Pareto distribution.
pub(crate) const STALL_DURATION_MIN: Duration = Duration::from_micros(500);
pub(crate) const STALL_DURATION_MAX: Duration = Duration::from_millis(60);
pub(crate) const STALL_SHAPE: f64 = 1.5;
/// The stalls in each second of running that take half of all time.
pub(crate) const STEAL_STALL_RATE: u32 = 700;

/// Waking a thread on an idle virtual CPU.
pub(crate) const THREAD_WAKEUP: Duration = Duration::from_micros(50);
pub(crate) const WAL_SYNC: Duration = Duration::from_micros(1_500);

/// The parameters of a [`Slowdown`](crate::Slowdown).
pub(crate) const STOP_DURATION: Duration = Duration::from_millis(30);
pub(crate) const SLOW_DISK_OPERATION: Duration = Duration::from_millis(100);
pub(crate) const COLD_ANSWER_INTERVAL: u64 = 20;
pub(crate) const SLOW_LINK_DELAY: Duration = Duration::from_millis(300);
pub(crate) const LOSS_PROBABILITY: f64 = 0.05;

/// Reading or writing one frame, with its system call and its encryption.
pub(crate) const FRAME: Duration = Duration::from_micros(13);
/// One side of a TLS handshake.
pub(crate) const TLS_HANDSHAKE: Duration = Duration::from_micros(220);
/// Accepting and closing a connection, and reading its `ClientHello`.
pub(crate) const QUEUED_HANDSHAKE: Duration = Duration::from_micros(40);
pub(crate) const SIGNING: Duration = Duration::from_micros(9);
pub(crate) const SIGNATURE_VERIFICATION: Duration = Duration::from_micros(38);
/// Proving one head, read or write.
pub(crate) const PROOF: Duration = Duration::from_nanos(2_100);
/// Verifying 1,024 bytes of proofs.
pub(crate) const PROOF_VERIFICATION_PER_KIB: Duration = Duration::from_micros(5);
/// A gateway's evaluation and splitting of one read, apart from the verification of its proof.
pub(crate) const GATEWAY_READ: Duration = Duration::from_micros(6);
/// The core thread's work for one request.
pub(crate) const CORE_REQUEST: Duration = Duration::from_micros(4);
/// Applying one write on one replica.
pub(crate) const APPLY: Duration = Duration::from_micros(14);
