//! Activations of the newest format version at random steps of a run that starts below it.

use freshledger_protocol::FormatVersion;
use rand::RngExt;

use crate::random::Random;
use crate::random_call::start_on_random_client;
use crate::{Call, CallId, CallResult, Counter, World};

/// Separates these random numbers from those of the run.
const SEED_MASK: u64 = 1 << 61;

pub(crate) struct FormatActivations {
    random: Random,
    calls: Vec<CallId>,
}

impl FormatActivations {
    pub(crate) fn new(seed: u64) -> Self {
        Self { random: Random::new(seed ^ SEED_MASK), calls: Vec::new() }
    }

    /// Calls may overlap, time out, and follow a complete one.
    pub(crate) fn run_step(&mut self, world: &mut World) {
        let is_proven = |call: &mut CallId| world.get_result(*call) == Some(&CallResult::Proven);
        for _ in 0..self.calls.extract_if(.., is_proven).count() {
            world.environment.increment_counter(Counter::FormatActivation);
        }
        if world.environment.config.format_version < FormatVersion::NEWEST
            && self.random.random_ratio(1, 30)
        {
            self.calls.push(start_on_random_client(world, Call::UpgradeCluster, &mut self.random));
        }
    }
}
