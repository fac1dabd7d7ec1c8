//! Times two-block SHA-256 hashes, serial and interleaved, and a dependent memory load.
//! Needs x86-64 with SHA-NI. `journal/state-tree-tuning.md` has the results.

use std::arch::x86_64::*;
use std::hint::black_box;
use std::mem::transmute;
use std::time::Instant;

use sha2::block_api::compress256;

type State = [u32; 8];
type Block = [u8; 64];

const HASH_COUNT: usize = 400_000;

/// The first 32 fractional bits of the cube roots of the first 64 primes.
fn compute_round_constants() -> [__m128i; 16] {
    let mut primes = (2_u32..).filter(|&number| (2..number).all(|divisor| number % divisor != 0));
    let words: [u32; 64] = std::array::from_fn(|_| {
        (f64::from(primes.next().unwrap()).cbrt().fract() * 2_f64.powi(32)) as u32
    });
    unsafe { transmute(words) }
}

#[target_feature(enable = "sha,sse4.1,ssse3")]
fn compress_interleaved<const N: usize>(
    states: &mut [State; N],
    blocks: &[Block; N],
    constants: &[__m128i; 16],
) {
    let byte_swap = _mm_set_epi8(12, 13, 14, 15, 8, 9, 10, 11, 4, 5, 6, 7, 0, 1, 2, 3);
    let mut halves = [[byte_swap; 2]; N];
    let mut words = [[byte_swap; 4]; N];
    for lane in 0..N {
        let [a, b, c, d, e, f, g, h]: [i32; 8] = unsafe { transmute(states[lane]) };
        halves[lane] = [_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)];
        words[lane] = unsafe { transmute::<Block, [__m128i; 4]>(blocks[lane]) };
        for word in &mut words[lane] {
            *word = _mm_shuffle_epi8(*word, byte_swap);
        }
    }
    macro_rules! run_steps {
        ($($step:literal)*) => {$(for lane in 0..N {
            let ([abef, cdgh], [w0, w1, w2, w3]) = (halves[lane], words[lane]);
            let input = _mm_add_epi32(w0, constants[$step]);
            let cdgh = _mm_sha256rnds2_epu32(cdgh, abef, input);
            halves[lane] = [_mm_sha256rnds2_epu32(abef, cdgh, _mm_srli_si128(input, 8)), cdgh];
            let sum = _mm_add_epi32(_mm_sha256msg1_epu32(w0, w1), _mm_alignr_epi8(w3, w2, 4));
            words[lane] = [w1, w2, w3, _mm_sha256msg2_epu32(sum, w3)];
        })*};
    }
    run_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for lane in 0..N {
        let [f, e, b, a, h, g, d, c]: State = unsafe { transmute(halves[lane]) };
        for (word, addend) in states[lane].iter_mut().zip([a, b, c, d, e, f, g, h]) {
            *word = word.wrapping_add(addend);
        }
    }
}

/// Runs `N` independent chains, as the paths of one proof are, and returns the first one's state.
fn measure<const N: usize>(name: &str, compress: impl Fn(&mut [State; N], &[Block; N])) -> State {
    let mut states = [[1; 8]; N];
    let durations = (0..20).map(|_| {
        let start = Instant::now();
        (0..2 * HASH_COUNT / 20).for_each(|_| compress(&mut states, black_box(&[[7; 64]; N])));
        start.elapsed().as_nanos() as usize * 20 / (N * HASH_COUNT)
    });
    println!("{name}, {N} chains: {} ns a hash", durations.min().unwrap());
    states[0]
}

fn compress_alternately<const N: usize>(states: &mut [State; N], blocks: &[Block; N]) {
    for (state, block) in states.iter_mut().zip(blocks) {
        compress256(state, std::slice::from_ref(block));
    }
}

fn measure_memory_latency() {
    // A full-period linear congruential generator visits every element of 1 GiB once.
    const LENGTH: usize = 1 << 27;
    let next = Vec::from_iter((0..LENGTH).map(|index| (index * 1_664_525 + 12_345) % LENGTH));
    let start = Instant::now();
    black_box((0..1_000_000).fold(0, |index, _| next[index]));
    println!("dependent load: {} ns", start.elapsed().as_millis());
}

fn main() {
    assert!(is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1"));
    let constants = compute_round_constants();
    let expected = measure::<1>("sha2", compress_alternately);
    let results = [
        measure::<2>("sha2", compress_alternately),
        measure::<4>("sha2", compress_alternately),
        measure::<2>("intrinsics", |s, b| unsafe { compress_interleaved(s, b, &constants) }),
        measure::<4>("intrinsics", |s, b| unsafe { compress_interleaved(s, b, &constants) }),
    ];
    assert_eq!(results, [expected; 4]);
    measure_memory_latency();
}
