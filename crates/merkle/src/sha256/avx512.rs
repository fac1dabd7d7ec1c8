//! SHA-256 (FIPS 180-4) of 16 messages at once, one in each 32-bit lane of AVX-512 vectors.
//!
//! No pointer is used. The only unsafe operation is the call that follows feature detection.

use std::arch::x86_64::*;

use bytemuck::must_cast;

use super::{INITIAL_STATE, LANE_COUNT, Message};
use crate::Hash;

/// Fewer messages are faster one at a time, with the SHA extensions.
pub(super) const MESSAGE_COUNT_MIN: usize = 6;

const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

// Truth tables for `_mm512_ternarylogic_epi32`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Returns the hash of each padded message, or `None` if the CPU lacks AVX-512.
#[inline]
pub(super) fn try_hash_messages(messages: &[&Message; LANE_COUNT]) -> Option<[Hash; LANE_COUNT]> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: the CPU has both features that `hash_messages` enables.
    #[expect(unsafe_code, reason = "the CPU features are detected at run time")]
    is_supported.then(|| unsafe { hash_messages(messages) })
}

/// Repeats `$body` for each `$index` below 16. Constant indexes keep the arrays in registers.
macro_rules! unroll_16 {
    ($index:ident => $body:block) => {
        unroll_16!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($index:ident, $body:block, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body
        })*
    }};
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_messages(messages: &[&Message; LANE_COUNT]) -> [Hash; LANE_COUNT] {
    let byte_swap = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let mut state = [_mm512_setzero_si512(); 8];
    for (vector, word) in state.iter_mut().zip(INITIAL_STATE) {
        *vector = _mm512_set1_epi32(word.cast_signed());
    }
    let mut rows = [_mm512_setzero_si512(); 16];
    for block_index in 0..2 {
        unroll_16!(lane => {
            rows[lane] = _mm512_shuffle_epi8(must_cast(messages[lane].0[block_index]), byte_swap);
        });
        compress_block(&mut state, transpose_words(rows));
    }
    unroll_16!(index => { rows[index] = _mm512_shuffle_epi8(state[index % 8], byte_swap) });
    let mut hashes = [Hash::default(); LANE_COUNT];
    for (hash, row) in hashes.iter_mut().zip(&transpose_words(rows)) {
        *hash = must_cast(_mm512_castsi512_si256(*row));
    }
    hashes
}

/// Transposes a 16 by 16 matrix of words. Each pass rotates the 8 bits of (row, column) by one.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let halves = [low, _mm512_add_epi32(low, _mm512_set1_epi32(8))];
    for _ in 0..4 {
        let source = rows;
        unroll_16!(row => {
            let (first, second) = (source[row / 2], source[row / 2 + 8]);
            rows[row] = _mm512_permutex2var_epi32(first, halves[row % 2], second);
        });
    }
    rows
}

#[inline]
#[target_feature(enable = "avx512f")]
fn compress_block(state: &mut [__m512i; 8], mut schedule: [__m512i; 16]) {
    let mut variables = *state;
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        unroll_16!(index => {
            let constant = _mm512_set1_epi32(constants[index].cast_signed());
            variables = run_round(variables, _mm512_add_epi32(schedule[index], constant));
            if pass < 3 {
                schedule[index] = compute_next_word(&schedule, index);
            }
        });
    }
    for (word, variable) in state.iter_mut().zip(variables) {
        *word = _mm512_add_epi32(*word, variable);
    }
}

/// Runs one round. `input` is the sum of its schedule word and its constant.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_round([a, b, c, d, e, f, g, h]: [__m512i; 8], input: __m512i) -> [__m512i; 8] {
    let choice = _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g);
    let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
    let sigma_1 = xor_rotations::<6, 11>(e, _mm512_ror_epi32::<25>(e));
    let sigma_0 = xor_rotations::<2, 13>(a, _mm512_ror_epi32::<22>(a));
    let first = _mm512_add_epi32(_mm512_add_epi32(_mm512_add_epi32(h, input), choice), sigma_1);
    let second = _mm512_add_epi32(sigma_0, majority);
    [_mm512_add_epi32(first, second), a, b, c, _mm512_add_epi32(d, first), e, f, g]
}

/// Returns the word for 16 rounds after that of `schedule[index]`. `schedule` is a ring buffer.
#[inline]
#[target_feature(enable = "avx512f")]
fn compute_next_word(schedule: &[__m512i; 16], index: usize) -> __m512i {
    let (older, newer) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let sigma_0 = xor_rotations::<7, 18>(older, _mm512_srli_epi32::<3>(older));
    let sigma_1 = xor_rotations::<17, 19>(newer, _mm512_srli_epi32::<10>(newer));
    let sum = _mm512_add_epi32(schedule[index], schedule[(index + 9) % 16]);
    _mm512_add_epi32(_mm512_add_epi32(sum, sigma_0), sigma_1)
}

/// Returns the XOR of `term` and of `word` rotated right by `FIRST` and by `SECOND` bits.
#[inline]
#[target_feature(enable = "avx512f")]
fn xor_rotations<const FIRST: i32, const SECOND: i32>(word: __m512i, term: __m512i) -> __m512i {
    let (first, second) = (_mm512_ror_epi32::<FIRST>(word), _mm512_ror_epi32::<SECOND>(word));
    _mm512_ternarylogic_epi32::<XOR>(first, second, term)
}
