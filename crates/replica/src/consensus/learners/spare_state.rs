//! What a [spare](super::spare) keeps beyond a follower's state.

use std::time::Duration;

use freshledger_protocol::{Identity, Signed};

use crate::Output;
use crate::consensus::Startup;

pub(super) struct Spare {
    pub(super) identity: Signed<Identity>,
    /// The template for the voter. It holds no checkpoint.
    pub(super) startup: Startup,
    pub(super) ready_since: Option<Duration>,
    /// The moving averages of the round trip to the fastest voter, of a probe's sync, and of the wait for
    /// a CPU in one heartbeat interval.
    pub(super) round_trip: Duration,
    pub(super) sync_delay: Duration,
    pub(super) cpu_wait: Duration,
    pub(super) probed_at: Duration,
    /// The sequence number of the unsynced probe, and its tick.
    pub(super) disk_probe: Option<(u64, u64)>,
    /// The sequence number of a synced probe, which makes all earlier records obsolete.
    pub(super) truncation_sequence: Option<u64>,
    /// The tick from which checkpoints may be requested again.
    pub(super) checkpoint_tick: u64,
}

impl Spare {
    pub(super) fn poll_truncation(&mut self) -> Option<Output> {
        self.truncation_sequence.take().map(|sequence| Output::TruncateWal { sequence })
    }
}
