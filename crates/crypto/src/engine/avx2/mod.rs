//! Four lanes of AVX2, which multiplies 32 bits: ten limbs of 26 and 25 bits in turn.
//!
//! A tight limb is below 2^26, or 2^25 + 2^18 at an odd place. A loose one is below 2^59.

#[allow(unsafe_code)]
mod registers;

use super::field::{Field, times_19};
use super::lanes::Lanes;
pub use registers::Avx2;
use registers::Ymm;

const fn width(limb: usize) -> usize {
    26 - limb % 2
}

const fn full(limb: usize) -> u64 {
    (1 << width(limb)) - 1
}

impl Field for Avx2 {
    type Limbs = [Ymm; 10];
    /// 2^35 p.
    const BIAS: &[u64] = &unrolled!(10, |i| (full(i) - if i == 0 { 18 } else { 0 }) << 35);

    #[inline(always)]
    fn split(self, limbs: [Ymm; 5]) -> [Ymm; 10] {
        let low = self.splat(full(0));
        unrolled!(10, |i| if i.is_multiple_of(2) { limbs[i / 2] & low } else { limbs[i / 2] >> 26 })
    }

    #[inline(always)]
    fn join(self, limbs: [Ymm; 10]) -> [Ymm; 5] {
        unrolled!(5, |i| limbs[2 * i] + (limbs[2 * i + 1] << 26))
    }

    /// Two chains side by side, from limbs 0 and 4. Each runs on through the start of the other, so
    /// limbs 1 and 5 end with a little extra, at most 19 * 2^12.
    #[inline(always)]
    fn carry(self, mut limbs: [Ymm; 10]) -> [Ymm; 10] {
        unrolled!(@ i, {
            let (carried, next) = (limbs[i] >> width(i), (i + 1) % 10);
            limbs[i] = limbs[i] & self.splat(full(i));
            limbs[next] = limbs[next] + if next == 0 { times_19(carried) } else { carried };
        }, 0 4 1 5 2 6 3 7 4 8 9 0);
        limbs
    }

    /// The first column is the largest: 1 + 19 * 4 + 19 * 5 * 0.51, in units of 2^52.
    #[inline(always)]
    fn mul(self, a: &[Ymm; 10], b: &[Ymm; 10]) -> [Ymm; 10] {
        // Two odd limbs each start half a bit late, so their product counts double.
        registers::columns(a, b, &unrolled!(10, |j| b[j].mul_32(self.splat(19))))
    }

    /// As `mul`, with each product of two different limbs taken once and doubled.
    #[inline(always)]
    fn square(self, a: &[Ymm; 10]) -> [Ymm; 10] {
        let wrapped = unrolled!(10, |j| a[j].mul_32(self.splat(19)));
        let mut columns = [self.splat(0); 10];
        unrolled!(10, |i| unrolled!(10, |j| if i <= j {
            let left = a[i] << ((i & j & 1) + usize::from(i < j));
            let right = if i + j < 10 { a[j] } else { wrapped[j] };
            columns[(i + j) % 10] = columns[(i + j) % 10] + left.mul_32(right);
        }));
        columns
    }
}

#[test]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    let tight = [[1 << 26, (1 << 25) + (1 << 18)]; 5].concat();
    match Avx2::detect() {
        Some(cpu) => super::field::tests::check(cpu, &unrolled!(10, |i| width(i)), &tight, 1 << 59),
        None => eprintln!("skipped: this CPU has no AVX2"),
    }
}
