//! Timeouts and memory limits. No safety rule depends on them.

use std::time::Duration;

/// Ticks between heartbeats.
pub(super) const HEARTBEAT_TICKS: u64 = 2;
/// Ticks in [`Tuning::election_timeout`].
pub(super) const ELECTION_TICKS: u64 = 12;
/// Ticks for which a lease lasts: 1 s by default. A replica that lags by half of that has gaps in it.
pub(super) const LEASE_TICKS: u64 = 40;
/// Ticks between attempts of a recovery request, a ReadIndex or a snapshot fetch.
pub(super) const RETRY_TICKS: u64 = 4;

/// Settings of the Raft driver.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tuning {
    /// Time without a message from the leader after which its first successor campaigns. Every
    /// other interval is proportional to it; heartbeats are six times as frequent.
    pub election_timeout: Duration,
    /// Time after which a silent member, or one with a hung disk, is replaced. The healing policy's
    /// other durations are proportional to it.
    pub replacement_timeout: Duration,
    /// Memory for applied entries that a lagging peer still needs, over all shards. The default
    /// covers 5 s at 200,000 writes/s. A peer that is further behind fetches a snapshot.
    pub retained_bytes_max: u64,
    /// Unsynced WAL bytes above which the node accepts no entries. Also limits queued proposals.
    pub unsynced_bytes_max: u64,
    /// Committed but unapplied bytes of one shard above which its replica accepts no entries.
    pub unapplied_bytes_max: u64,
    /// Commands in one tick that a node handles without any delay. The default is 1,280 a second,
    /// which one sequential writer rarely exceeds.
    pub unpaced_command_count: u32,
    /// After a tick with `n` further commands, a node's appends are `sqrt(n)` times this apart.
    pub batch_spacing_unit: Duration,
    /// Upper bound of that spacing, which a burst multiplies. Zero turns pacing off.
    pub batch_spacing_max: Duration,
    /// The nodes of different cells on this node's host. More of them each send fewer frames into a queue.
    pub host_node_count: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(300),
            replacement_timeout: Duration::from_secs(8),
            retained_bytes_max: 256 << 20,
            unsynced_bytes_max: 32 << 20,
            unapplied_bytes_max: 4 << 20,
            unpaced_command_count: 32,
            batch_spacing_unit: Duration::from_micros(200),
            batch_spacing_max: Duration::from_millis(4),
            host_node_count: 1,
        }
    }
}

impl Tuning {
    pub(super) fn tick_interval(&self) -> Duration {
        self.election_timeout / ELECTION_TICKS as u32
    }
}
