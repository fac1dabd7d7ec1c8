//! The seeded random number generator.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// The only source of randomness. The algorithm is named, so a seed is portable.
pub(crate) struct Random(Xoshiro256PlusPlus);

impl Random {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub(crate) fn choose_from<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random_range(0..values.len())]
    }

    /// Returns between half and one and a half times `mean`.
    pub(crate) fn add_jitter(&mut self, mean: Duration) -> Duration {
        mean * self.random_range(512..1_536) / 1_024
    }

    /// Returns between 100 microseconds and `max`, log-uniformly, since races occur at every scale.
    pub(crate) fn draw_duration(&mut self, max: Duration) -> Duration {
        let halving_count = self.random_range(0..(max.as_micros() / 100).ilog2());
        max / (1 << halving_count) * self.random_range(512..=1_024) / 1_024
    }
}

impl Deref for Random {
    type Target = Xoshiro256PlusPlus;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Random {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
