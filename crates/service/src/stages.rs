//! Where a certified request's time in the node goes. Nothing but metrics and logs depends on it.

use std::time::{Duration, Instant};

use freshledger_replica::CoreTimes;

/// The consecutive stages from a request's arrival to its last response.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageTimes {
    /// The wait for the window.
    pub queue: Duration,
    /// From the admission until the core's thread took the request.
    pub dispatch: Duration,
    /// The stages in the core.
    pub core: CoreTimes,
    /// From the certificate until the response was built, with any disk reads.
    pub proof: Duration,
}

impl StageTimes {
    /// The name of each element of [`Self::to_array`].
    pub const NAMES: [&str; 7] =
        ["queue", "dispatch", "commit", "batch", "first_trip", "second_trip", "proof"];

    /// Divides the time between the four instants of a request into stages.
    pub(crate) fn new(
        [received_at, admitted_at, certified_at, answered_at]: [Instant; 4],
        core: CoreTimes,
    ) -> Self {
        Self {
            queue: admitted_at - received_at,
            dispatch: (certified_at - admitted_at).saturating_sub(core.compute_total()),
            core,
            proof: answered_at - certified_at,
        }
    }

    /// Returns the stages in order.
    pub fn to_array(self) -> [Duration; Self::NAMES.len()] {
        let CoreTimes { commit, batch, first_trip, second_trip } = self.core;
        [self.queue, self.dispatch, commit, batch, first_trip, second_trip, self.proof]
    }
}
