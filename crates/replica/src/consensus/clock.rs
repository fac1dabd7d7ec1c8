//! The cell's time: the median of the members' clocks, which each node bounds by round trips.
//!
//! A leaf's timestamp is at most [`STAMP_ERROR_MS`] above a time that three clocks have reached. A
//! leader orders a write that relies on its expiry only if three clocks are at most that far above
//! the timestamp. Two majorities share a member, so that member's clock measures the time between
//! the two leaves to within [`CLOCK_ERROR_MAX`], whatever the two leaders' own clocks read.
//!
//! Delay only widens the bounds. It can suspend expiries, and never makes a clock count as skewed.
//!
//! The node's own clocks extrapolate each sample, and may have stopped. So an upper bound holds only
//! for the instant of its request, and an entry needs a [confirmation](super::clock_confirmation).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::limits::{CELL_SIZE, CLOCK_ERROR_MAX, QUORUM, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::{Cell, NodeId};
use freshledger_wire::ClockStatus;

use super::Tuning;
use super::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::{BrokenVariant, Time};

const SKEW_MS_MAX: u64 = CLOCK_ERROR_MAX.as_millis() as u64;
const STAMP_ERROR_MS: u64 = SKEW_MS_MAX / 2;

/// Orders the requests for clocks that one process has created.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClockRequestId(pub(super) u64);

impl ClockRequestId {
    /// Stands for a reading of the node's own clock, which follows every command that has arrived.
    pub(super) const MAX: Self = Self(u64::MAX);
}

/// A reading of one node's two clocks. As a request for a peer's clock, it is opaque to that peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ClockReading {
    /// In a request, it also serves as the id.
    monotonic_ns: u64,
    unix_ms: u64,
}

impl From<Time> for ClockReading {
    fn from(time: Time) -> Self {
        Self { monotonic_ns: time.monotonic.as_nanos() as u64, unix_ms: time.unix_ms }
    }
}

impl ClockReading {
    pub(super) fn with_id_at_least(self, id: ClockRequestId) -> Self {
        Self { monotonic_ns: self.monotonic_ns.max(id.0), ..self }
    }

    pub(super) fn to_request_id(self) -> ClockRequestId {
        ClockRequestId(self.monotonic_ns)
    }

    fn to_monotonic_ms(self) -> u64 {
        self.monotonic_ns / 1_000_000
    }

    /// Bounds the time since `earlier`. The two clocks differ about it if either was stepped.
    fn bound_elapsed(self, earlier: Self) -> Bounds {
        let monotonic_ms = self.to_monotonic_ms().saturating_sub(earlier.to_monotonic_ms());
        let wall_ms = self.unix_ms.saturating_sub(earlier.unix_ms);
        Bounds { lower_ms: monotonic_ms.min(wall_ms), upper_ms: monotonic_ms.max(wall_ms) }
    }
}

#[derive(Debug, Clone, Copy)]
struct Bounds {
    lower_ms: u64,
    /// `u64::MAX` without a recent sample.
    upper_ms: u64,
}

impl Bounds {
    /// Returns the timestamps that are within [`STAMP_ERROR_MS`] of every time in the bounds.
    fn to_timestamp_range(self) -> RangeInclusive<u64> {
        self.upper_ms.saturating_sub(STAMP_ERROR_MS)..=self.lower_ms.saturating_add(STAMP_ERROR_MS)
    }
}

/// A peer read `peer_unix_ms` at some instant between `requested_at` and `received_at`.
#[derive(Debug, Clone, Copy)]
struct Sample {
    requested_at: ClockReading,
    received_at: ClockReading,
    peer_unix_ms: u64,
}

impl Sample {
    /// Bounds the peer's clock at `now`. The node's own clocks extrapolate only for a short time,
    /// or a wrong one would count once more for each peer that is down.
    fn bound_clock(self, now: ClockReading, tuning: &Tuning) -> Bounds {
        let tick_ms = tuning.tick_interval().as_millis() as u64;
        let age_ms = now.bound_elapsed(self.received_at).lower_ms;
        let is_recent =
            now.to_monotonic_ms() - self.received_at.to_monotonic_ms() <= ELECTION_TICKS * tick_ms;
        let elapsed_ms = now.bound_elapsed(self.requested_at).upper_ms;
        Bounds {
            lower_ms: self.peer_unix_ms.saturating_add(age_ms.min(2 * HEARTBEAT_TICKS * tick_ms)),
            upper_ms: self.peer_unix_ms.saturating_add(if is_recent {
                elapsed_ms
            } else {
                u64::MAX
            }),
        }
    }
}

/// What a node knows of its cell's time.
#[derive(Debug, Default)]
pub(super) struct CellClock {
    samples: BTreeMap<NodeId, Sample>,
    /// The highest time that a majority of the clocks has reached.
    highest_ms: u64,
    /// After the cell's time was set back, the last expiry that may have been issued before that.
    suspended_until_ms: u64,
    median: Option<Bounds>,
    /// The last reading of each member's clock, and the request that it follows.
    readings: [Option<(u64, ClockRequestId)>; CELL_SIZE],
    timestamp_ms: Option<u64>,
    status: ClockStatus,
}

impl CellClock {
    /// Returns the clock of a process whose WAL ends with an entry of `timestamp_ms`.
    ///
    /// It takes the newest timestamp and not the highest, or a corrected forward jump would suspend
    /// expiries for its whole length, across every restart.
    pub(super) fn resume_after(timestamp_ms: u64) -> Self {
        Self { highest_ms: timestamp_ms.saturating_sub(STAMP_ERROR_MS), ..Self::default() }
    }

    /// Records that `peer` answered the request of `requested_at` with `peer_unix_ms`.
    pub(super) fn record_sample(
        &mut self,
        peer: NodeId,
        requested_at: ClockReading,
        peer_unix_ms: u64,
        now: Time,
    ) {
        let received_at = ClockReading::from(now);
        let previous_id = self.samples.get(&peer).map(|it| it.requested_at.to_request_id());
        // Any other request was overtaken, or is from an earlier process.
        if previous_id <= Some(requested_at.to_request_id())
            && requested_at.to_monotonic_ms() <= received_at.to_monotonic_ms()
        {
            self.samples.insert(peer, Sample { requested_at, received_at, peer_unix_ms });
        }
    }

    /// Recomputes the timestamp and the status of `node` for `now`.
    pub(super) fn update_estimate(
        &mut self,
        node: NodeId,
        cell: &Cell,
        tuning: &Tuning,
        now: Time,
    ) {
        let own_ms = now.unix_ms;
        let own =
            Sample { requested_at: now.into(), received_at: now.into(), peer_unix_ms: own_ms };
        let samples: [Option<(Sample, ClockRequestId)>; CELL_SIZE] = std::array::from_fn(|index| {
            let member = cell.members[index].id;
            match member == node || BrokenVariant::UncomparedClocks.is_enabled() {
                true => Some((own, ClockRequestId::MAX)),
                false => self.samples.get(&member).map(|it| (*it, it.requested_at.to_request_id())),
            }
        });
        let clocks = samples.map(|it| it.map(|(sample, _)| sample.bound_clock(now.into(), tuning)));
        self.readings = samples.map(|it| it.map(|(sample, id)| (sample.peer_unix_ms, id)));
        self.median = bound_median(clocks);
        let Some(median @ Bounds { lower_ms, upper_ms }) = self.median else {
            (self.timestamp_ms, self.status) = (None, ClockStatus::default());
            return;
        };
        self.highest_ms = self.highest_ms.max(lower_ms);
        if self.highest_ms.saturating_sub(upper_ms) > STAMP_ERROR_MS
            && !BrokenVariant::UncomparedClocks.is_enabled()
        {
            self.suspended_until_ms = self.highest_ms.saturating_add(WRITE_LIFETIME_MS_MAX);
        }
        let offset_ms = compute_offset(own_ms, clocks);
        let is_skewed = offset_ms.unsigned_abs() > SKEW_MS_MAX;
        let (earliest_ms, latest_ms) = median.to_timestamp_range().into_inner();
        let accepts_expiries =
            !is_skewed && earliest_ms <= latest_ms && lower_ms >= self.suspended_until_ms;
        // A timestamp that is too low only shortens the expiries that clients derive from it.
        self.timestamp_ms =
            Some(if accepts_expiries { own_ms.clamp(earliest_ms, latest_ms) } else { lower_ms });
        self.status = ClockStatus { offset_ms, is_skewed, accepts_expiries };
    }

    /// Returns the timestamp for an entry, once a majority of the clocks has been read.
    pub(super) fn get_timestamp(&self) -> Option<u64> {
        self.timestamp_ms
    }

    /// Returns the newest request after which three clocks were at most [`STAMP_ERROR_MS`] above
    /// `timestamp_ms`.
    pub(super) fn find_confirmed_request(&self, timestamp_ms: u64) -> ClockRequestId {
        let limit_ms = timestamp_ms.saturating_add(STAMP_ERROR_MS);
        let mut ids = self.readings.map(|reading| {
            reading
                .filter(|(unix_ms, _)| *unix_ms <= limit_ms)
                .map(|(_, id)| id)
                .unwrap_or_default()
        });
        ids.sort_unstable();
        ids[CELL_SIZE - QUORUM]
    }

    /// Returns whether a leader of this cell could check an expiry with the timestamp of `other`.
    pub(super) fn accepts_timestamp_of(&self, other: &Self) -> bool {
        let range = self.median.map(Bounds::to_timestamp_range);
        self.status.accepts_expiries
            && range.zip(other.timestamp_ms).is_some_and(|(range, it)| range.contains(&it))
    }

    /// Returns whether both cells' times are known, and not provably further apart than a step
    /// that one cell would not notice.
    pub(super) fn may_agree_with(&self, other: &Self) -> bool {
        self.median.zip(other.median).is_some_and(|(own, other)| {
            let upper_ms = own.upper_ms.min(other.upper_ms);
            own.upper_ms.max(other.upper_ms) < u64::MAX
                && own.lower_ms.max(other.lower_ms).saturating_sub(upper_ms) <= STAMP_ERROR_MS
        })
    }

    pub(super) fn get_status(&self) -> ClockStatus {
        self.status
    }
}

/// Bounds the median of the members' clocks, if a majority of them has been read.
fn bound_median(clocks: [Option<Bounds>; CELL_SIZE]) -> Option<Bounds> {
    let mut lower_bounds = clocks.map(|clock| Some(clock?.lower_ms));
    let mut upper_bounds = clocks.map(|clock| clock.map_or(u64::MAX, |clock| clock.upper_ms));
    lower_bounds.sort_unstable();
    upper_bounds.sort_unstable();
    Some(Bounds { lower_ms: lower_bounds[CELL_SIZE - QUORUM]?, upper_ms: upper_bounds[QUORUM - 1] })
}

/// Returns by how much `own_ms` is provably ahead of more than half of the recently read `clocks`,
/// or the negative amount by which it is behind them. The node's own clock is one of them.
fn compute_offset(own_ms: u64, clocks: [Option<Bounds>; CELL_SIZE]) -> i64 {
    let mut offsets = clocks.map(|clock| {
        let Bounds { lower_ms, upper_ms } = clock.filter(|clock| clock.upper_ms < u64::MAX)?;
        let nearest_ms = own_ms.max(lower_ms).min(upper_ms);
        Some(own_ms.wrapping_sub(nearest_ms).cast_signed())
    });
    offsets.sort_unstable();
    let recent = &offsets[offsets.partition_point(Option::is_none)..];
    let middle = recent.iter().flatten().take(recent.len() / 2 + 1);
    let middle = middle.skip(recent.len().saturating_sub(1) / 2);
    middle.copied().min_by_key(|offset| offset.unsigned_abs()).unwrap_or(0)
}
