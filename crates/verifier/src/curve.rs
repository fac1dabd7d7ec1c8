//! Sums of Ed25519 points from tables of affine multiples, over fiat-crypto's verified field arithmetic.
//!
//! curve25519-dalek exposes neither its mixed addition, which takes 7 multiplications instead of 9, nor
//! a field. All inputs are public, so the time may vary.

use std::hint::black_box;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use fiat_crypto::curve25519_64::{
    self as fiat, fiat_25519_loose_field_element as Loose, fiat_25519_tight_field_element as Tight,
};

const ONE: Tight = Tight([1, 0, 0, 0, 0]);
/// A square root of -1, and twice the curve's parameter `d`, in little-endian order.
const SQRT_MINUS_ONE: &str = "b0a00e4a271beec478e42fad0618432fa7d7fb3d99004d2b0bdfc14f8024832b";
const TWO_D: &str = "59f1b226949bd6eb56b183829a14e00030d1f3eef2808e19e7fcdf56dcd90624";
/// A table has a row for each byte of a scalar, with an element for each magnitude of a signed byte.
const ROW_COUNT: usize = 32;
const ROW_LENGTH: usize = 129;

/// Returns what a function of fiat-crypto writes to its first argument.
macro_rules! call {
    ($function:ident, $output:ident, $($input:expr),+) => {{
        let mut output = $output([0; _]);
        fiat::$function(&mut output, $(&$input),+);
        output
    }};
}

fn add(left: Tight, right: Tight) -> Loose {
    call!(fiat_25519_add, Loose, left, right)
}

fn subtract(left: Tight, right: Tight) -> Loose {
    call!(fiat_25519_sub, Loose, left, right)
}

fn multiply(left: Tight, right: Tight) -> Tight {
    call!(fiat_25519_carry_mul, Tight, Loose(left.0), Loose(right.0))
}

/// Returns `value^(p - 2)`. That exponent is 250 ones, followed by 01011.
fn invert(value: Tight) -> Tight {
    let square = |it: Tight, _| call!(fiat_25519_carry_square, Tight, Loose(it.0));
    let append_bits = |power, count: u32, low| multiply((0..count).fold(power, square), low);
    let (mut power, mut one_count) = (value, 1);
    for has_bit in (0..7).rev().map(|index| 250 >> index & 1 == 1) {
        (power, one_count) = (append_bits(power, one_count, power), 2 * one_count);
        if has_bit {
            (power, one_count) = (append_bits(power, 1, value), one_count + 1);
        }
    }
    [2, 2, 1].into_iter().fold(power, |power, count| append_bits(power, count, value))
}

fn encode_element(value: Tight) -> [u8; 32] {
    let mut bytes = [0; _];
    fiat::fiat_25519_to_bytes(&mut bytes, &value);
    bytes
}

/// Ignores the highest bit, which holds the sign of a compressed point.
fn decode_element(mut bytes: [u8; 32]) -> Tight {
    bytes[31] &= 0x7f;
    call!(fiat_25519_from_bytes, Tight, bytes)
}

fn parse_constant(digits: &str) -> Tight {
    decode_element(hex::FromHex::from_hex(digits).expect("a constant has 64 digits"))
}

/// The extended coordinates `[X, Y, Z, T]`. `Z` is never zero, because the addition law is complete.
#[derive(Clone, Copy)]
pub(crate) struct Point([Tight; 4]);

/// The affine point `[y + x, y - x, 2dxy]`, in two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Term([Loose; 3]);

impl Point {
    pub(crate) const IDENTITY: Self = Self([Tight([0; _]), ONE, ONE, Tight([0; _])]);

    /// Adds or subtracts `term`, by section 4.2 of "Twisted Edwards Curves Revisited".
    #[inline(always)]
    fn add_term(self, Term(term): &Term, is_negative: bool) -> Self {
        let ([x, y, z, t], sign) = (self.0, usize::from(is_negative));
        let a = call!(fiat_25519_carry_mul, Tight, subtract(y, x), term[1 - sign]);
        let b = call!(fiat_25519_carry_mul, Tight, add(y, x), term[sign]);
        let c = call!(fiat_25519_carry_mul, Tight, Loose(t.0), term[2]);
        let d = call!(fiat_25519_carry, Tight, add(z, z));
        let (e, h, pair) = (subtract(b, a), add(b, a), [subtract(d, c), add(d, c)]);
        let (f, g) = (&pair[sign], &pair[1 - sign]);
        Self([
            call!(fiat_25519_carry_mul, Tight, e, f),
            call!(fiat_25519_carry_mul, Tight, g, h),
            call!(fiat_25519_carry_mul, Tight, f, g),
            call!(fiat_25519_carry_mul, Tight, e, h),
        ])
    }
}

/// Returns `[x, y]` of each of `points`, with one inversion for all.
fn normalize_points(points: &[Point]) -> Vec<[Tight; 2]> {
    let (mut product, mut results) = (ONE, Vec::with_capacity(points.len()));
    for Point([_, _, z, _]) in points {
        results.push([product; 2]);
        product = multiply(product, *z);
    }
    let mut inverse = if points.is_empty() { ONE } else { invert(product) };
    for (Point([x, y, z, _]), result) in points.iter().zip(&mut results).rev() {
        let z_inverse = multiply(inverse, result[0]);
        (*result, inverse) =
            ([multiply(*x, z_inverse), multiply(*y, z_inverse)], multiply(inverse, *z));
    }
    results
}

/// Lists the canonical encoding of each of `points`.
pub(crate) fn compress_points(points: &[Point]) -> impl Iterator<Item = [u8; 32]> {
    normalize_points(points).into_iter().map(|[x, y]| {
        let mut bytes = encode_element(y);
        bytes[31] |= encode_element(x)[0] << 7;
        bytes
    })
}

/// Element `magnitude` of row `index` is `[magnitude * 256^index]P`.
pub(crate) struct PointTable(Vec<Term>);

impl PointTable {
    pub(crate) fn new(point: EdwardsPoint) -> Self {
        let two_d = parse_constant(TWO_D);
        let to_term = |[x, y]: [Tight; 2]| {
            Term([add(y, x), subtract(y, x), Loose(multiply(multiply(x, y), two_d).0)])
        };
        // Adding a point of order 4 turns `y` into `x` times a square root of -1.
        let [bytes, rotated] = [point, point + EIGHT_TORSION[2]].map(|it| it.compress().0);
        let mut x = multiply(decode_element(rotated), parse_constant(SQRT_MINUS_ONE));
        if encode_element(x)[0] & 1 != bytes[31] >> 7 {
            x = call!(fiat_25519_carry, Tight, call!(fiat_25519_opp, Loose, x));
        }
        let mut base = to_term([x, decode_element(bytes)]);
        let mut terms = Vec::with_capacity(ROW_COUNT * ROW_LENGTH);
        for _ in 0..ROW_COUNT {
            let row =
                std::iter::successors(Some(Point::IDENTITY), |it| Some(it.add_term(&base, false)));
            let row = Vec::from_iter(row.take(ROW_LENGTH));
            terms.extend(normalize_points(&row).into_iter().map(to_term));
            let next_base = row[ROW_LENGTH - 1].add_term(&terms[terms.len() - 1], false);
            base = to_term(normalize_points(&[next_base])[0]);
        }
        Self(terms)
    }

    /// Returns `sum + [scalar]P`.
    pub(crate) fn add_multiple(&self, sum: Point, scalar: &Scalar) -> Point {
        let mut carry = 0;
        let terms: [_; ROW_COUNT] = std::array::from_fn(|index| {
            let unsigned = i16::from(scalar.as_bytes()[index]) + carry;
            carry = i16::from(unsigned > 128);
            let digit = unsigned - 256 * carry;
            let term = &self.0[index * ROW_LENGTH + usize::from(digit.unsigned_abs())];
            // Loading all terms before the first addition overlaps their cache misses.
            black_box(term.0[0].0[0] ^ term.0[2].0[0]);
            (term, digit < 0)
        });
        assert_eq!(carry, 0, "a scalar is below 2^253");
        terms.iter().fold(sum, |sum, (term, is_negative)| sum.add_term(term, *is_negative))
    }
}

#[cfg(test)]
#[path = "../tests/unit/curve.rs"]
mod tests;
