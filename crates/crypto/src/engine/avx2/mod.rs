//! Four lanes of AVX2 with FMA: six signed limbs of 43 and 42 bits in turn, each a whole `f64`.
//!
//! A fused multiply-add rounds once, so two of them give the high and the low part of a product
//! exactly. That takes 27 products where the 32-bit multiplier takes 100. Every rounding here is
//! deliberate, and what it drops is recovered: see [`Column`].
//!
//! In magnitude, a tight limb of width w is at most 2^w, and a loose one is below 2^50.

#[allow(unsafe_code)]
mod registers;

use super::field::{Field, LIMB};
use super::lanes::{Lanes, bits_from};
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

/// The same for multiples of 2^43, and anything within 2^94.
const COLUMN_ROUNDER: f64 = ROUNDER * two_to(43);

/// A sum of products, which is `high - COLUMN_ROUNDER + low`. It must stay within 2^94 all along.
#[derive(Clone, Copy)]
struct Column {
    high: Ymm,
    low: Ymm,
}

impl Column {
    #[inline(always)]
    fn new(cpu: Avx2) -> Self {
        // Adding minus zero changes nothing, so the compiler leaves it out.
        Self { high: cpu.float(COLUMN_ROUNDER), low: cpu.float(-0.0) }
    }

    /// `high` takes the product to the nearest 2^43, and `low` the rest. The difference of two
    /// highs is exact, since they have one exponent, and so is the rest, an integer within 2^42.
    #[inline(always)]
    fn plus(self, a: Ymm, b: Ymm) -> Self {
        let (high, rest) = a.mul_add_exactly(b, self.high);
        Self { high, low: self.low.plus(rest) }
    }
}

/// A polynomial in x = 2^85, where x^3 is 19. The even limbs make one, and the odd limbs another.
type Poly = [Ymm; 3];

impl Avx2 {
    #[inline(always)]
    fn float(self, value: f64) -> Ymm {
        self.splat(value.to_bits())
    }

    #[inline(always)]
    fn add_product(self, mut sum: [Column; 3], a: Poly, b: Poly) -> [Column; 3] {
        unrolled!(3, |j| {
            let wrapped = b[j].times(self.float(19.0));
            unrolled!(3, |i| {
                let k = (i + j) % 3;
                sum[k] = sum[k].plus(a[i], if i + j < 3 { b[j] } else { wrapped });
            })
        });
        sum
    }

    /// Each limb is the low part of its column, and the high part of the one before.
    #[inline(always)]
    fn limbs(self, even: [Column; 3], odd: [Column; 3]) -> [Ymm; 6] {
        let columns = unrolled!(6, |i| if i.is_multiple_of(2) { even[i / 2] } else { odd[i / 2] });
        unrolled!(6, |i| {
            let before = (i + 5) % 6;
            let scale = if i == 0 { 19.0 } else { 1.0 } / two_to(width(before));
            let high = columns[before].high.minus(self.float(COLUMN_ROUNDER));
            high.mul_add(self.float(scale), columns[i].low)
        })
    }
}

#[inline(always)]
fn halves(limbs: &[Ymm; 6]) -> (Poly, Poly) {
    (unrolled!(3, |i| limbs[2 * i]), unrolled!(3, |i| limbs[2 * i + 1]))
}

/// What takes coefficient `i - 1` of a polynomial to coefficient `i` of 2x times it.
const fn twice_x(i: usize) -> f64 {
    if i == 0 { 38.0 } else { 2.0 }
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
            // The limbs of 2p make it positive.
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

    /// Each limb keeps at most half of 2^w, and gains at most 19 * 2^10.
    #[inline(always)]
    fn carry(self, limbs: [Ymm; 6]) -> [Ymm; 6] {
        let rounder = self.float(ROUNDER);
        let carries = unrolled!(6, |i| {
            limbs[i].mul_add(self.float(1.0 / two_to(width(i))), rounder).minus(rounder)
        });
        unrolled!(6, |i| {
            let kept = carries[i].mul_add(self.float(-two_to(width(i))), limbs[i]);
            let carried = carries[(i + 5) % 6];
            if i == 0 { carried.mul_add(self.float(19.0), kept) } else { kept.plus(carried) }
        })
    }

    /// With a = a0 + 2^43 a1, the even part is a0 b0 + 2x a1 b1, and the odd part a0 b1 + a1 b0.
    /// Both start from (a0 + a1) b0, so three products of polynomials do for four.
    ///
    /// In units of 2^86, that start is within 1.5 * 39, and the larger of the two rests within as
    /// much again: 117, where a column may reach 256. The results are within 67.5 and 39, which
    /// pass 67.5 * 2^43 and 39 * 2^44 on to the next limb. The last passes on the most, 19 * 3 * 2^44,
    /// to a limb whose own low part is within 1.5 * 2^44.
    #[inline(always)]
    fn mul(self, a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
        let ((a0, a1), (b0, b1)) = (halves(a), halves(b));
        let both =
            self.add_product([Column::new(self); 3], unrolled!(3, |i| a0[i].plus(a1[i])), b0);
        let for_even = unrolled!(3, |i| b1[(i + 2) % 3].mul_sub(self.float(twice_x(i)), b0[i]));
        let even = self.add_product(both, a1, for_even);
        self.limbs(even, self.add_product(both, a0, unrolled!(3, |i| b1[i].minus(b0[i]))))
    }

    /// Each product of two different limbs is taken once and doubled.
    #[inline(always)]
    fn square(self, a: &[Ymm; 6]) -> [Ymm; 6] {
        let mut columns = [Column::new(self); 6];
        unrolled!(6, |i| unrolled!(6, |j| if i <= j {
            // Two odd limbs each start half a bit late, so their product counts double.
            let left = if i < j { a[i].plus(a[i]) } else { a[i] };
            let factor = (1 + (i & j & 1)) * if i + j < 6 { 1 } else { 19 };
            let right = a[j].times(self.float(factor as f64));
            columns[(i + j) % 6] = columns[(i + j) % 6].plus(left, right);
        }));
        self.limbs(unrolled!(3, |i| columns[2 * i]), unrolled!(3, |i| columns[2 * i + 1]))
    }
}

#[test]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    use super::field::tests::{Limbs, check};
    let limbs = Limbs {
        widths: &unrolled!(6, |i| width(i)),
        tight: &unrolled!(6, |i| (1 << width(i)) + 1),
        loose: 1 << 50,
        are_floats: true,
    };
    match Avx2::detect() {
        Some(cpu) => check(cpu, limbs),
        None => eprintln!("skipped: this CPU has no AVX2 with FMA"),
    }
}
