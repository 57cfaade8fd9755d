//! A field against big integers, with limbs at the very bounds that the types allow.

use super::*;
use num_bigint::BigUint;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// `tight` and `loose` are the bounds that limbs stay below.
pub fn check<F: Field>(cpu: F, widths: &[usize], tight: &[u64], loose: u64) {
    assert!(F::BIAS.iter().all(|bias| (loose..=1 << 61).contains(bias)));
    let checker = Checker { cpu, widths, tight, loose: &vec![loose; widths.len()] };
    for seed in crate::bulk::tests::seeds() {
        let mut rng = StdRng::seed_from_u64(seed);
        (0..2_000).for_each(|_| checker.round(&mut rng));
    }
}

fn modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

struct Checker<'a, F> {
    cpu: F,
    widths: &'a [usize],
    tight: &'a [u64],
    loose: &'a [u64],
}

impl<F: Field> Checker<'_, F> {
    fn round(&self, rng: &mut StdRng) {
        let ((x, a), (y, b)) = (self.draw(rng, self.tight), self.draw(rng, self.tight));
        let (x, y) = (Tight(self.cpu, x), Tight(self.cpu, y));
        self.expect(x, a.clone());
        self.expect(x.times(&y), &a * b);
        self.expect(x.square().tight(), &a * &a);
        assert!(self.within(x.mul(&y).1, self.loose) && self.within(x.square().1, self.loose));
        assert_eq!(x.is_zero() & 1 == 1, a % modulus() == BigUint::ZERO);

        let ((x, a), (y, b)) = (self.draw(rng, self.loose), self.draw(rng, self.loose));
        let (x, y) = (Loose(self.cpu, x), Loose(self.cpu, y));
        let minus_b = modulus() - &b % modulus();
        self.expect(x.tight(), a.clone());
        self.expect(x.plus(&y), &a + b);
        self.expect(x.minus(&y), &a + &minus_b);
        self.expect(x.twice_minus(&y), a * 2u8 + minus_b);
    }

    /// Limbs, and their value.
    fn draw(&self, rng: &mut StdRng, bounds: &[u64]) -> (F::Limbs, BigUint) {
        let (style, shared_edge) = (rng.random_range(0..4), rng.random_range(0..11));
        let mut limbs = Tight::constant(self.cpu, ZERO).1;
        let mut value = BigUint::ZERO;
        for (i, (&bound, width)) in bounds.iter().zip(self.widths).enumerate().rev() {
            let (full, max) = ((1 << width) - 1, bound - 1);
            let edges =
                [0, 1, 18, 19, full - 19, full - 18, full - 17, full, full + 1, max - 1, max];
            let limb = match style {
                0 => rng.random_range(0..bound),
                // Around p, around 2p, and the largest of all.
                1 | 2 if i > 0 => edges[shared_edge],
                _ => *edges.choose(rng).unwrap(),
            };
            limbs.as_mut()[i] = self.cpu.splat(limb.min(max));
            value = (value << width) + limb.min(max);
        }
        (limbs, value)
    }

    fn first_lane(&self, words: [F::Word; 4]) -> BigUint {
        BigUint::from_bytes_le(&self.cpu.store(words)[0])
    }

    fn expect(&self, got: Tight<F>, wanted: BigUint) {
        assert!(self.within(got.1, self.tight));
        assert_eq!(self.first_lane(got.to_words()), wanted % modulus());
    }

    fn within(&self, limbs: F::Limbs, bounds: &[u64]) -> bool {
        let zero = self.cpu.splat(0);
        let mut pairs = limbs.as_ref().iter().zip(bounds);
        pairs.all(|(&limb, &bound)| self.first_lane([limb, zero, zero, zero]) < bound.into())
    }
}
