//! Nonces, and randomized delays that keep the clients of a herd from acting at the same instant.

use std::time::Duration;

/// Returns a delay between `minimum` and 1.5 times `minimum`.
pub(crate) fn add_jitter(minimum: Duration) -> Duration {
    minimum.mul_f64(rand::random_range(1.0..1.5))
}

/// Returns `initial` doubled `failure_count` times, limited to `maximum`, plus jitter.
pub(crate) fn compute_backoff(
    initial: Duration,
    failure_count: u32,
    maximum: Duration,
) -> Duration {
    add_jitter(initial.saturating_mul(2u32.saturating_pow(failure_count)).min(maximum))
}

/// Returns 32 bytes from the operating system, whose generator no backup or `fork` duplicates.
pub(crate) fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system provides randomness");
    seed
}
