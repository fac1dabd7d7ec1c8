//! SHA-256 of 16 messages, one in each 32-bit lane of AVX-512. The names follow FIPS 180-4.

#![expect(unsafe_code, reason = "the CPU's features are detected at run time")]

use std::arch::x86_64::{
    __m512i, _mm512_add_epi32 as add, _mm512_mask_add_epi32 as add_masked,
    _mm512_permutex2var_epi32 as select_words, _mm512_ror_epi32 as rotate_right,
    _mm512_set1_epi32 as broadcast, _mm512_set4_epi32 as repeat_words,
    _mm512_shuffle_epi8 as select_bytes, _mm512_srli_epi32 as shift_right,
    _mm512_ternarylogic_epi32 as combine_bits,
};
use std::mem::transmute;

use freshledger_proof::{Hash, INITIAL_STATE};

use super::{BLOCK_BYTES, LANE_COUNT};

static ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

// The truth tables of functions of three bits.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Writes the hash of each of `messages`, of which the longest has `pass_count` blocks. Returns false
/// if the CPU lacks AVX-512.
#[inline]
pub(super) fn try_hash_lanes(
    messages: &[&[u8]],
    pass_count: usize,
    hashes: &mut [Hash; LANE_COUNT],
) -> bool {
    // VBMI2 is not used. It excludes the first CPUs with AVX-512, which lower their clock rate for it.
    let is_supported = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi2");
    if is_supported {
        // SAFETY: the CPU has the features that the function enables.
        unsafe { hash_lanes(messages, pass_count, hashes) };
    }
    is_supported
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_lanes(messages: &[&[u8]], pass_count: usize, hashes: &mut [Hash; LANE_COUNT]) {
    let mut state = INITIAL_STATE.map(|word| pack_words([word; LANE_COUNT]));
    for block_index in 0..pass_count {
        let (mut rows, mut active_mask) = ([broadcast(0); LANE_COUNT], 0);
        for (lane, row) in rows.iter_mut().enumerate() {
            let block = messages.get(lane).and_then(|it| it.as_chunks().0.get(block_index));
            active_mask |= u16::from(block.is_some()) << lane;
            *row = swap_bytes(pack_bytes(*block.unwrap_or(&[0; BLOCK_BYTES])));
        }
        // Four perfect shuffles transpose 16 rows.
        let words = shuffle_rows(shuffle_rows(shuffle_rows(shuffle_rows(rows))));
        compress_block(&mut state, words, active_mask);
    }
    let mut rows = shuffle_rows(shuffle_rows(shuffle_rows(state)));
    for row in &mut rows {
        *row = swap_bytes(*row);
    }
    // SAFETY: the types have one size, and all bit patterns are valid in both.
    *hashes = unsafe { transmute::<[__m512i; 8], [Hash; LANE_COUNT]>(rows) };
}

#[inline(always)]
fn pack_words(words: [u32; LANE_COUNT]) -> __m512i {
    // SAFETY: the types have one size, and all bit patterns are valid in both.
    unsafe { transmute(words) }
}

#[inline(always)]
fn pack_bytes(bytes: [u8; BLOCK_BYTES]) -> __m512i {
    // SAFETY: the types have one size, and all bit patterns are valid in both.
    unsafe { transmute(bytes) }
}

/// Reverses the bytes of each word.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(row: __m512i) -> __m512i {
    select_bytes(row, repeat_words(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
}

/// Interleaves the words of the first half of `rows` with those of the second half.
#[inline]
#[target_feature(enable = "avx512f")]
fn shuffle_rows<const N: usize>(rows: [__m512i; N]) -> [__m512i; N] {
    let low = pack_words([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let (high, mut result) = (add(low, broadcast(8)), rows);
    for index in 0..N / 2 {
        result[2 * index] = select_words(rows[index], low, rows[index + N / 2]);
        result[2 * index + 1] = select_words(rows[index], high, rows[index + N / 2]);
    }
    result
}

/// Changes only the lanes of `active_mask`.
#[inline]
#[target_feature(enable = "avx512f")]
fn compress_block(state: &mut [__m512i; 8], mut words: [__m512i; 16], active_mask: u16) {
    let mut variables = *state;
    // Unrolling keeps the message schedule in registers.
    macro_rules! run_rounds {
        ($($first:literal)*) => {$(
            run_round::<$first>(&mut variables, &mut words);
            run_round::<{ $first + 1 }>(&mut variables, &mut words);
            run_round::<{ $first + 2 }>(&mut variables, &mut words);
            run_round::<{ $first + 3 }>(&mut variables, &mut words);
        )*};
    }
    run_rounds!(0 4 8 12 16 20 24 28 32 36 40 44 48 52 56 60);
    for (word, variable) in state.iter_mut().zip(variables) {
        *word = add_masked(*word, active_mask, *word, variable);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round<const ROUND: usize>(variables: &mut [__m512i; 8], words: &mut [__m512i; 16]) {
    if ROUND >= 16 {
        let (x, y) = (words[(ROUND + 1) % 16], words[(ROUND + 14) % 16]);
        let sigma0 =
            combine_bits::<XOR>(rotate_right::<7>(x), rotate_right::<18>(x), shift_right::<3>(x));
        let sigma1 =
            combine_bits::<XOR>(rotate_right::<17>(y), rotate_right::<19>(y), shift_right::<10>(y));
        words[ROUND % 16] =
            add(add(words[ROUND % 16], sigma0), add(words[(ROUND + 9) % 16], sigma1));
    }
    let [a, b, c, d, e, f, g, h] = *variables;
    let sum0 =
        combine_bits::<XOR>(rotate_right::<2>(a), rotate_right::<13>(a), rotate_right::<22>(a));
    let sum1 =
        combine_bits::<XOR>(rotate_right::<6>(e), rotate_right::<11>(e), rotate_right::<25>(e));
    let input = add(h, add(words[ROUND % 16], broadcast(ROUND_CONSTANTS[ROUND].cast_signed())));
    let t1 = add(add(input, combine_bits::<CHOICE>(e, f, g)), sum1);
    let t2 = add(sum0, combine_bits::<MAJORITY>(a, b, c));
    *variables = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
}
