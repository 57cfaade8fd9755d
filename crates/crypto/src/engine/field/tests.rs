//! A field against big integers, with limbs at the very bounds that the types allow.

use super::*;
use num_bigint::BigInt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

#[derive(Clone, Copy)]
pub struct Limbs<'a> {
    pub widths: &'a [usize],
    /// The bounds that magnitudes stay below.
    pub tight: &'a [i64],
    pub loose: &'a [i64],
    /// Then they are signed too.
    pub are_floats: bool,
}

impl<'a> Limbs<'a> {
    pub fn of_51_bits(loose: &'a [i64; 5]) -> Self {
        const TIGHT: [i64; 5] = unrolled!(5, |i| 2 * P[i] as i64 + 1);
        Self { widths: &[51; 5], tight: &TIGHT, loose, are_floats: false }
    }
}

pub fn check<F: Field>(cpu: F, Limbs { widths, tight, loose, are_floats }: Limbs<'_>) {
    let checker = Checker { cpu, widths, tight, loose, are_floats };
    for seed in crate::bulk::tests::seeds() {
        let mut rng = StdRng::seed_from_u64(seed);
        (0..2_000).for_each(|_| checker.round(&mut rng));
    }
}

fn modulus() -> BigInt {
    (BigInt::from(1u8) << 255) - 19u8
}

struct Checker<'a, F> {
    cpu: F,
    widths: &'a [usize],
    tight: &'a [i64],
    loose: &'a [i64],
    are_floats: bool,
}

impl<F: Field> Checker<'_, F> {
    fn round(&self, rng: &mut StdRng) {
        let ((x, a), (y, b)) = (self.draw(rng, self.tight), self.draw(rng, self.tight));
        let (x, y) = (Tight(self.cpu, x), Tight(self.cpu, y));
        self.expect(x, a.clone());
        self.expect(x.loose().tight(), a.clone());
        assert!(self.within(x.loose().1, self.loose));
        self.expect(x.negate(0), a.clone());
        self.expect(x.negate(1), -&a);
        self.expect(x.times(&y), &a * b);
        self.expect(x.square().tight(), &a * &a);
        assert!(self.within(x.mul(&y).1, self.loose) && self.within(x.square().1, self.loose));
        assert_eq!(x.is_zero() & 1 == 1, a % modulus() == BigInt::ZERO);

        let ((x, a), (y, b)) = (self.draw(rng, self.loose), self.draw(rng, self.loose));
        let (x, y) = (Loose(self.cpu, x), Loose(self.cpu, y));
        self.expect(x.tight(), a.clone());
        self.expect(x.plus(&y), &a + &b);
        self.expect(x.minus(&y), &a - &b);
        self.expect(x.twice_minus(&y), a * 2u8 - b);
    }

    /// Limbs, and their value.
    fn draw(&self, rng: &mut StdRng, bounds: &[i64]) -> (F::Limbs, BigInt) {
        let (style, shared_edge) = (rng.random_range(0..4), rng.random_range(0..13));
        let mut limbs = Tight::constant(self.cpu, ONE).1;
        let mut value = BigInt::ZERO;
        // All alike and alternating signs make the largest columns.
        let signs = *[0, !0, 0x55, 0xaa, rng.random::<u8>()].choose(rng).unwrap();
        for (i, (&bound, width)) in bounds.iter().zip(self.widths).enumerate().rev() {
            let (full, max) = ((1 << width) - 1, bound - 1);
            let edges = [
                0,
                1,
                18,
                19,
                full / 2,
                full / 2 + 1,
                full - 19,
                full - 18,
                full - 17,
                full,
                full + 1,
                max - 1,
                max,
            ];
            let limb = match style {
                0 => rng.random_range(0..bound),
                // Around p, around 2p, and the largest of all.
                1 | 2 if i > 0 => edges[shared_edge],
                _ => *edges.choose(rng).unwrap(),
            };
            let limb = limb.min(max) * if self.are_floats && signs >> i & 1 == 1 { -1 } else { 1 };
            let bits = if self.are_floats { (limb as f64).to_bits() } else { limb as u64 };
            limbs.as_mut()[i] = self.cpu.splat(bits);
            value = (value << width) + limb;
        }
        (limbs, value)
    }

    fn first_lane(&self, words: [F::Word; 4]) -> BigInt {
        BigInt::from_bytes_le(num_bigint::Sign::Plus, &self.cpu.store(words)[0])
    }

    fn expect(&self, got: Tight<F>, wanted: BigInt) {
        assert!(self.within(got.1, self.tight));
        assert_eq!(self.first_lane(got.to_words()), (wanted % modulus() + modulus()) % modulus());
    }

    fn within(&self, limbs: F::Limbs, bounds: &[i64]) -> bool {
        let zero = self.cpu.splat(0);
        let mut pairs = limbs.as_ref().iter().zip(bounds);
        pairs.all(|(&limb, &bound)| {
            let bits = u64::try_from(self.first_lane([limb, zero, zero, zero])).unwrap();
            let float = f64::from_bits(bits).abs();
            if self.are_floats {
                float.fract() == 0.0 && float < bound as f64
            } else {
                bits < bound as u64
            }
        })
    }
}
