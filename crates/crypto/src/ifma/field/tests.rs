//! The field against big integers, with limbs at the very bounds that the types allow.

use super::*;
use num_bigint::BigUint;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const TIGHT_MAX: u64 = (1 << 52) - 1;
const LOOSE_MAX: u64 = (267 << 52) - 1;

fn modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn value(limbs: [u64; 5]) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |sum, &limb| (sum << 51) + limb)
}

fn draw(rng: &mut StdRng, max: u64) -> [u64; 5] {
    let edges = [0, 1, 18, 19, LIMB - 19, LIMB - 18, LIMB - 17, LIMB, LIMB + 1, max - 1, max];
    let edge = |rng: &mut StdRng| *edges.choose(rng).unwrap();
    match rng.random_range(0..4) {
        0 => std::array::from_fn(|_| rng.random_range(0..=max)),
        1 => std::array::from_fn(|_| edge(rng)),
        // Around p, around 2p, and the largest of all.
        _ => {
            let (first, rest) = (edge(rng), edge(rng));
            [first, rest, rest, rest, rest]
        }
    }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn expect(got: Tight, wanted: BigUint) {
    assert!(within(got.0, TIGHT_MAX));
    assert_eq!(BigUint::from_bytes_le(&lanes::store(got.to_words())[0]), wanted % modulus());
}

#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn within(limbs: [Word; 5], max: u64) -> bool {
    limbs.iter().all(|&limb| std::arch::x86_64::_mm512_cmpgt_epu64_mask(limb, splat(max)) == 0)
}

#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn check(rng: &mut StdRng) {
    let (a, b) = (draw(rng, TIGHT_MAX), draw(rng, TIGHT_MAX));
    let (x, y) = (Tight::constant(a), Tight::constant(b));
    expect(x, value(a));
    expect(x.times(&y), value(a) * value(b));
    expect(x.square().tight(), value(a) * value(a));
    assert!(within(x.mul(&y).0, LOOSE_MAX) && within(x.square().0, LOOSE_MAX));
    assert_eq!(x.is_zero() != 0, value(a) % modulus() == BigUint::ZERO);

    let (a, b) = (draw(rng, LOOSE_MAX), draw(rng, LOOSE_MAX));
    let (x, y) = (Loose(a.map(splat)), Loose(b.map(splat)));
    let minus_b = modulus() - value(b) % modulus();
    expect(x.tight(), value(a));
    expect(x.plus(&y), value(a) + value(b));
    expect(x.minus(&y), value(a) + &minus_b);
    expect(x.twice_minus(&y), value(a) * 2u8 + minus_b);
}

#[test]
#[allow(unsafe_code)]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    if crate::ifma::Ifma::detect().is_none() {
        return eprintln!("skipped: this CPU has no AVX-512 IFMA");
    }
    for seed in crate::bulk::tests::seeds() {
        let mut rng = StdRng::seed_from_u64(seed);
        for _ in 0..2_000 {
            // SAFETY: the features were detected above.
            unsafe { check(&mut rng) }
        }
    }
}
