//! Four lanes of AVX2 with FMA: six signed limbs of 43 and 42 bits in turn, each a whole `f64`.
//!
//! A fused multiply-add rounds once, so two of them give the high and the low part of a product
//! exactly. That takes 27 products where the 32-bit multiplier takes 100. Every rounding here is
//! deliberate, and what it drops is recovered: see `registers::product`. It is rounding to nearest, the
//! only mode in which Rust code may run. No value is subnormal, and -0 acts as 0 throughout.
//!
//! A product comes out carried, so sums need no carry. In magnitude, a loose limb of width w is below
//! 2^(w - 1) + 2^11, and a tight one below three times that.

#[allow(unsafe_code)]
mod registers;

use super::field::{Field, LIMB};
use super::lanes::{Lanes, Mask, Word, bits_from};
pub use registers::Avx2;
use registers::Ymm;

const fn width(limb: usize) -> usize {
    43 - limb % 2
}

const fn start(limb: usize) -> usize {
    (85 * limb).div_ceil(2)
}

const fn two_to(power: usize) -> f64 {
    (1u128 << power) as f64
}

/// Adding this rounds anything within 2^51 to an integer, which the low bits of the sum then hold.
const ROUNDER: f64 = 1.5 * two_to(52);

impl Avx2 {
    #[inline(always)]
    fn float(self, value: f64) -> Ymm {
        self.splat(value.to_bits())
    }
}

impl Field for Avx2 {
    type Limbs = [Ymm; 6];

    #[inline(always)]
    fn split(self, words: &[Ymm; 4]) -> [Ymm; 6] {
        let offset = self.float(two_to(52));
        unrolled!(6, |i| {
            (bits_from(words, start(i)) & self.splat((1 << width(i)) - 1) | offset).minus(offset)
        })
    }

    #[inline(always)]
    fn join(self, limbs: [Ymm; 6]) -> [Ymm; 5] {
        let mut joined = [self.splat(0); 5];
        unrolled!(6, |i| {
            // The limbs of 2p make it positive, and it stays below 4 * 2^w. Shifted, the last is
            // below 2^53. Of the others only the low 51 bits are kept, so none is lost past bit 63.
            let bias = (2 << width(i)) - if i == 0 { 38 } else { 2 };
            let limb = limbs[i].plus(self.float(ROUNDER)) - self.splat(ROUNDER.to_bits() - bias);
            let (place, shift) = (start(i) / 51, start(i) % 51);
            if place < 4 {
                joined[place] = joined[place] + (limb << shift & self.splat(LIMB));
                joined[place + 1] = joined[place + 1] + (limb >> (51 - shift));
            } else {
                joined[place] = joined[place] + (limb << shift);
            }
        });
        joined
    }

    #[inline(always)]
    fn sum(self, a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
        unrolled!(6, |i| a[i].plus(b[i]))
    }

    #[inline(always)]
    fn difference(self, a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
        unrolled!(6, |i| a[i].minus(b[i]))
    }

    #[inline(always)]
    fn negate(self, a: &[Ymm; 6], mask: Mask) -> [Ymm; 6] {
        let sign = self.splat(0).unless(mask, self.float(-0.0));
        unrolled!(6, |i| a[i] ^ sign)
    }

    #[inline(always)]
    fn carry(self, limbs: [Ymm; 6]) -> [Ymm; 6] {
        limbs
    }

    /// A limb's carry is the nearest multiple of 2^w, and taking that off is exact. It keeps at most
    /// half of 2^w, and gains at most 19 * 2.
    #[inline(always)]
    fn loosen(self, limbs: [Ymm; 6]) -> [Ymm; 6] {
        let carries = unrolled!(6, |i| {
            let rounder = self.float(ROUNDER * two_to(width(i)));
            limbs[i].plus(rounder).minus(rounder)
        });
        unrolled!(6, |i| {
            let below = (i + 5) % 6;
            let scale = if i == 0 { 19.0 } else { 1.0 } / two_to(width(below));
            carries[below].mul_add(self.float(scale), limbs[i].minus(carries[i]))
        })
    }

    #[inline(always)]
    fn mul(self, a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
        registers::product(a, b)
    }

    #[inline(always)]
    fn square(self, a: &[Ymm; 6]) -> [Ymm; 6] {
        registers::square(a)
    }
}

#[test]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    use super::field::tests::{Limbs, check};
    let loose = unrolled!(6, |i| (1 << (width(i) - 1)) + (1 << 11));
    let limbs = Limbs {
        widths: &unrolled!(6, |i| width(i)),
        tight: &loose.map(|bound| 3 * bound),
        loose: &loose,
        are_floats: true,
    };
    match Avx2::detect() {
        Some(cpu) => check(cpu, limbs),
        None => eprintln!("skipped: this CPU has no AVX2 with FMA"),
    }
}
