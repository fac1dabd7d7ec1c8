//! The random choice of a call's client, coordinators and timeout.

use std::time::Duration;

use rand::RngExt;

use crate::random::Random;
use crate::{Call, CallId, World};

/// Most are short, so that many writes are abandoned while copies of them are still in the system.
/// The long one outlasts the silence after which a client closes a connection.
const CALL_TIMEOUTS_MS: [u64; 3] = [400, 400, 3_000];

pub(crate) fn choose_timeout(random: &mut Random) -> Duration {
    Duration::from_millis(random.choose_from(&CALL_TIMEOUTS_MS))
}

pub(crate) fn start_on_random_client(world: &mut World, call: Call, random: &mut Random) -> CallId {
    let client = random.random_range(0..world.clients.len());
    let mut coordinators = world.shuffle_nodes();
    // An unpinned client leaves a faulty node, whose answers are the likeliest to be wrong.
    if random.random_ratio(1, 4) {
        coordinators.truncate(1);
    }
    world.start_call(client, &coordinators, call, choose_timeout(random))
}
