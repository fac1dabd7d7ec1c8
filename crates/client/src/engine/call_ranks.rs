//! The random rank by which all cells order a restore among those that wait.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

/// Derives a call's random rank from its deadline, which all of its jobs share.
pub(super) struct CallRanks {
    seed: [u8; 32],
    origin: Instant,
    /// Whether a cell has refused the restore. Its other parts then get only spare capacity.
    pub(super) is_refused: bool,
}

impl CallRanks {
    pub(super) fn new(seed: [u8; 32], origin: Instant) -> Self {
        Self { seed, origin, is_refused: false }
    }

    pub(super) fn compute_rank(&self, deadline: Instant) -> u32 {
        let mut hasher = DefaultHasher::new();
        (self.seed, deadline - self.origin).hash(&mut hasher);
        hasher.finish() as u32
    }
}
