//! The table of the engine's timers.
//!
//! Each flush clears the table, and each part then sets the timers that its state requires. So no
//! timer outlives its cause, and an idle client has none.

use std::time::Instant;

/// A cause for a flush without any input.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Timer {
    /// Calls stop accumulating for a shared request.
    Batch,
    /// A backoff ends: that of failed jobs, of a cell that refuses, or between new connections.
    Backoff,
    /// Expired jobs and links between heads are dropped.
    Expiry,
    /// Jobs stop waiting for a cell without progress, for its greeting, or for a better connection.
    Wait,
    /// Late requests move to the other connection.
    Hedge,
    /// A node's silence opens a spare, or closes the connection.
    Silence,
    /// Further candidates get a TCP connect.
    Connect,
    /// A connected candidate gets a TLS handshake.
    Handshake,
}

/// The earliest expiration of each timer, over all cells.
#[derive(Default)]
pub(super) struct TimerTable([Option<(Timer, Instant)>; Timer::Handshake as usize + 1]);

impl TimerTable {
    pub(super) fn set_timer(&mut self, timer: Timer, time: Instant) {
        let (_, earliest) = self.0[timer as usize].get_or_insert((timer, time));
        *earliest = time.min(*earliest);
    }

    pub(super) fn list_timers(&self) -> impl Iterator<Item = (Timer, Instant)> {
        self.0.iter().flatten().copied()
    }
}
