//! Tests of the private items of `src/curve.rs`.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use sha2::{Digest, Sha512};

use super::*;

#[test]
fn multiples_equal_those_of_curve25519_dalek() {
    let hash = |seed: u8| Scalar::from_bytes_mod_order_wide(&Sha512::digest([seed]).into());
    let repeated = [0x7f, 0x80, 0x81, 0xff].map(|byte| {
        Scalar::from_bytes_mod_order(std::array::from_fn(|it| if it < 31 { byte } else { 0 }))
    });
    let special = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE].into_iter().chain(repeated);
    let scalars = Vec::from_iter(special.chain((0..=255).map(hash)));
    for point in (0..8).map(|seed| ED25519_BASEPOINT_POINT * hash(seed)) {
        let table = PointTable::new(point);
        let sums = Vec::from_iter(scalars.iter().map(|it| table.add_multiple(Point::IDENTITY, it)));
        assert!(compress_points(&sums).eq(scalars.iter().map(|it| (point * it).compress().0)));
    }
}

/// Covers the identity, doublings, inverses and torsion, where an incomplete addition law fails.
#[test]
fn sums_of_small_and_mixed_order_points_equal_those_of_curve25519_dalek() {
    let scalars = [0_u16, 1, 2, 128, 129, 255, 256, 0x80ff, 0xffff].map(Scalar::from);
    let scalars = Vec::from_iter(scalars.into_iter().flat_map(|it| [it, -it]));
    let mixed = EIGHT_TORSION.map(|torsion| torsion + ED25519_BASEPOINT_POINT);
    for point in EIGHT_TORSION.into_iter().chain(mixed) {
        let table = PointTable::new(point);
        for left in &scalars {
            let (sum, expected) = (table.add_multiple(Point::IDENTITY, left), point * left);
            let sums = Vec::from_iter(scalars.iter().map(|it| table.add_multiple(sum, it)));
            let expected = scalars.iter().map(|it| (expected + point * it).compress().0);
            assert!(compress_points(&sums).eq(expected), "{point:?} times {left:?}");
        }
    }
}
