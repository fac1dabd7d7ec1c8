//! What a client's calls need from their environment.

use std::time::{Instant, SystemTime};

use freshledger_protocol::UnixTime;
use futures_util::future::BoxFuture;

use crate::job::Step;

/// The clock, the randomness and the engine of a [`Client`](crate::Client).
///
/// [`Client::open`](crate::Client::open) uses Tokio. A simulator supplies its own.
pub trait Runtime: Send + Sync {
    /// Returns the monotonic time.
    fn get_time(&self) -> Instant;
    /// Returns the wall clock, which can only make a grant or a membership count as expired.
    fn get_unix_time(&self) -> UnixTime {
        SystemTime::now().into()
    }
    /// Returns the wall clock, against which writes check [`Self::get_time`] for stops and jumps.
    /// With `None`, they trust that clock alone.
    fn get_wall_time(&self) -> Option<SystemTime> {
        None
    }
    /// Returns a future that ends at `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    /// Returns 32 unpredictable bytes. Freshness rests on them.
    fn generate_seed(&self) -> [u8; 32];
    /// Passes `step` to [`Engine::handle_step`](crate::engine::Engine::handle_step), in order.
    fn submit_step(&self, step: Step);
}
