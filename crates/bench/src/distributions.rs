//! Maps indexes to pseudorandom numbers, so that a data set needs no memory.

/// Gives the truncated Pareto distribution a mean of 3.9; group grants add 0.1 to that.
const TAIL_SHAPE: f64 = 1.245;
/// Upper limit of the long tail. A whole ACL or group then fits in one write.
pub(crate) const TAIL_COUNT_MAX: u64 = 900;

/// The finalizer of SplitMix64, a bijection.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Maps pseudorandom `bits` to a number from 0 up to but excluding 1.
pub(crate) fn to_fraction(bits: u64) -> f64 {
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

/// Maps pseudorandom `bits` to the Pareto distribution from 1 to [`TAIL_COUNT_MAX`].
pub(crate) fn sample_tail_count(bits: u64) -> u64 {
    let uniform = to_fraction(bits) + to_fraction(1 << 11);
    (uniform.powf(-1.0 / TAIL_SHAPE) as u64).min(TAIL_COUNT_MAX)
}
