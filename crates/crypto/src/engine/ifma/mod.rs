//! Eight lanes of AVX-512 with IFMA, which multiplies 52 bits: five limbs of weight 2^51.
//!
//! A tight limb is below 2^52, and a loose one below 267 * 2^52, a little over 2^60.

#[allow(unsafe_code)]
mod registers;

use super::field::{Field, LIMB, limbs_of_51_bits};
use super::lanes::Lanes;
pub use registers::Ifma;
use registers::Zmm;

impl Field for Ifma {
    limbs_of_51_bits!();

    /// As `carry_51`, with one instruction for the carry that wraps around.
    #[inline(always)]
    fn carry(self, limbs: [Zmm; 5]) -> [Zmm; 5] {
        unrolled!(5, |i| {
            let (kept, carried) = (limbs[i] & self.splat(LIMB), limbs[(i + 4) % 5] >> 51);
            if i == 0 { kept.add_low(carried, self.splat(19)) } else { kept + carried }
        })
    }

    #[inline(always)]
    fn mul(self, a: &[Zmm; 5], b: &[Zmm; 5]) -> [Zmm; 5] {
        // A product splits at bit 52, so its high half counts double in the next column.
        let mut columns = [self.splat(0); 10];
        unrolled!(5, |i| unrolled!(5, |j| {
            columns[i + j + 1] = columns[i + j + 1].add_high(a[i], b[j]);
        }));
        double(&mut columns);
        unrolled!(5, |i| unrolled!(5, |j| columns[i + j] = columns[i + j].add_low(a[i], b[j])));
        fold(self, &columns)
    }

    #[inline(always)]
    fn square(self, a: &[Zmm; 5]) -> [Zmm; 5] {
        // As `mul`, with each product of two different limbs taken once and doubled.
        let mut columns = [self.splat(0); 10];
        unrolled!(5, |i| unrolled!(5, |j| if i < j {
            columns[i + j + 1] = columns[i + j + 1].add_high(a[i], a[j]);
        }));
        double(&mut columns);
        unrolled!(5, |i| columns[2 * i + 1] = columns[2 * i + 1].add_high(a[i], a[i]));
        unrolled!(5, |i| unrolled!(5, |j| if i < j {
            columns[i + j] = columns[i + j].add_low(a[i], a[j]);
        }));
        double(&mut columns);
        unrolled!(5, |i| columns[2 * i] = columns[2 * i].add_low(a[i], a[i]));
        fold(self, &columns)
    }
}

#[inline(always)]
fn double(columns: &mut [Zmm; 10]) {
    *columns = unrolled!(10, |i| columns[i] + columns[i]);
}

/// Uses 2^255 = 19. In units of 2^52 the columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2,
/// so the largest result is 1 + 19 * 14 = 267.
#[inline(always)]
fn fold(cpu: Ifma, columns: &[Zmm; 10]) -> [Zmm; 5] {
    unrolled!(5, |i| columns[i] + columns[i + 5] * cpu.splat(19))
}

#[test]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    use super::field::tests::{Limbs, check};
    match Ifma::detect() {
        Some(cpu) => check(cpu, Limbs::of_51_bits(&[267 << 52; 5])),
        None => eprintln!("skipped: this CPU has no AVX-512 IFMA"),
    }
}
