//! The clock by which hashes leave the backup horizon. A jump of the system clock does not move it.
//!
//! It advances with the node's monotonic uptime, and is stored. It follows a difference to the system
//! clock, such as after downtime, only once that has lasted for a whole horizon. By then every segment
//! that was sealed before the difference arose has left the horizon anyway.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_storage::StorageError;
use freshledger_storage::file::FileFormat;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;
use parking_lot::Mutex;

use super::shard::Shard;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGRCLK", version: 3 };
const FILE_NAME: &str = "retention-clock";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ClockState {
    unix_seconds: u64,
    /// The uptime since the last correction.
    period_seconds: u64,
    /// The lowest and the highest lead of the system clock in that period.
    lead_seconds: Option<(i64, i64)>,
}

impl ClockState {
    fn new(unix_seconds: u64) -> Self {
        Self { unix_seconds, period_seconds: 0, lead_seconds: None }
    }

    fn advance_time(&mut self, elapsed_seconds: u64, system_seconds: u64, horizon_seconds: u64) {
        self.unix_seconds += elapsed_seconds;
        self.period_seconds += elapsed_seconds;
        let lead = system_seconds as i64 - self.unix_seconds as i64;
        let (low, high) = self.lead_seconds.unwrap_or((lead, lead));
        let (low, high) = (low.min(lead), high.max(lead));
        self.lead_seconds = Some((low, high));
        if self.period_seconds >= horizon_seconds {
            *self = Self::new(self.unix_seconds.saturating_add_signed(0.clamp(low, high)));
        }
    }
}

pub(super) struct RetentionClock {
    path: PathBuf,
    state: Mutex<ClockState>,
}

impl RetentionClock {
    /// Without an intact file it starts at the newest seal, in case the system clock is ahead now.
    pub(super) fn open(data_directory: &Path, shards: &[Shard]) -> Result<Self, StorageError> {
        let path = data_directory.join(FILE_NAME);
        let stored = match FORMAT.read_record(&path) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let state = stored.unwrap_or_else(|| {
            let newest_seal = shards.iter().filter_map(find_newest_seal).max();
            ClockState::new(read_system_seconds().min(newest_seal.unwrap_or(u64::MAX)))
        });
        shards.iter().for_each(|shard| shard.log.set_seal_time_min(state.unix_seconds));
        Ok(Self { path, state: Mutex::new(state) })
    }

    /// Adds `elapsed_seconds` of uptime, and returns the new Unix time.
    pub(super) fn advance_time(&self, elapsed_seconds: u64, horizon_seconds: u64) -> u64 {
        let mut state = self.state.lock();
        state.advance_time(elapsed_seconds, read_system_seconds(), horizon_seconds);
        state.unix_seconds
    }

    pub(super) fn save_state(&self) -> Result<(), StorageError> {
        // A copy, so that no reader waits for the disk.
        let state = *self.state.lock();
        FORMAT.write_record(&self.path, &state)
    }

    /// Returns a Unix time that is right or early, unless both clocks are ahead.
    pub(super) fn read_earliest_seconds(&self) -> u64 {
        self.state.lock().unix_seconds.min(read_system_seconds())
    }
}

pub(super) fn read_system_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn find_newest_seal(shard: &Shard) -> Option<u64> {
    let segment = (shard.log.size() / SEGMENT_LEAF_COUNT).checked_sub(1)?;
    Some(shard.log.list_sealed_segments(segment..segment + 1).pop()?.sealed_unix_seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HORIZON: u64 = 35;
    const START: u64 = 1000;

    /// Returns the clock's lead after each of 200 ticks, in which the system clock has `get_lead`.
    fn list_leads(get_lead: impl Fn(u64) -> i64) -> Vec<i64> {
        let mut state = ClockState::new(START);
        let run_tick = |tick: u64| {
            state.advance_time(1, (START + tick).saturating_add_signed(get_lead(tick)), HORIZON);
            state.unix_seconds as i64 - (START + tick) as i64
        };
        (1..=200).map(run_tick).collect()
    }

    #[test]
    fn jump_that_is_shorter_than_the_horizon_never_moves_the_clock() {
        for (lead, start) in
            [400, -400].into_iter().flat_map(|lead| (1..80).map(move |it| (lead, it)))
        {
            let jump = start..start + HORIZON - 1;
            assert_eq!(list_leads(|tick| if jump.contains(&tick) { lead } else { 0 }), [0; 200]);
        }
    }

    #[test]
    fn lasting_difference_is_followed_after_one_or_two_horizons() {
        for lead in [400, -400] {
            let leads = list_leads(|tick| if tick > 10 { lead } else { 0 });
            assert!(leads[..10 + HORIZON as usize].iter().all(|actual| *actual == 0));
            assert!(leads[10 + 2 * HORIZON as usize..].iter().all(|actual| *actual == lead));
        }
    }
}
