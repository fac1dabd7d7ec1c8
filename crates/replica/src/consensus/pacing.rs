//! Spacing of appends and deferrable frames under load.
//!
//! A frame, a WAL sync and a hand-off to the state machine each cost far more than a command does.
//! The spacing grows with the command rate, so an idle node delays nothing. See
//! `journal/write-path.md`.

use std::time::Duration;

use freshledger_protocol::{ShardId, ShardMask};

use super::Tuning;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// Commands queued since the last tick.
    command_count: u32,
    spacing: Duration,
    /// When the node last appended. All shards append at that instant, and share its frames.
    appended_at: Duration,
    /// The shards whose commands wait for the next append.
    held_shards: ShardMask,
}

impl Pacer {
    pub(super) fn spacing(&self) -> Duration {
        self.spacing
    }

    pub(super) fn count_command(&mut self) {
        self.command_count = self.command_count.saturating_add(1);
    }

    pub(super) fn handle_tick(&mut self, tuning: &Tuning) {
        let excess_count =
            std::mem::take(&mut self.command_count).saturating_sub(tuning.unpaced_command_count);
        let spacing = tuning.batch_spacing_unit * excess_count.isqrt();
        self.spacing = spacing.min(tuning.batch_spacing_max);
    }

    /// Returns whether `shard` may append now. Otherwise [`Self::take_due_shards`] returns it later.
    pub(super) fn admit_append(&mut self, shard: ShardId, now: Duration) -> bool {
        let is_admitted = now == self.appended_at || now >= self.appended_at + self.spacing;
        if is_admitted {
            self.appended_at = now;
        } else {
            self.held_shards.insert(shard);
        }
        is_admitted
    }

    pub(super) fn take_due_shards(&mut self, now: Duration) -> ShardMask {
        match self.next_deadline().is_some_and(|deadline| deadline <= now) {
            true => std::mem::take(&mut self.held_shards),
            false => ShardMask::EMPTY,
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        (!self.held_shards.is_empty()).then(|| self.appended_at + self.spacing)
    }
}
