//! One lane, for any CPU: five limbs of weight 2^51, and 128-bit products.
//!
//! A tight limb is below 2^52, and a loose one below 191 * 2^52.

use super::field::{Field, LIMB, carry_51, limbs_of_51_bits};
use super::lanes::{Lanes, MAX_LANES, Mask, Word};
use crate::engine::Bytes;
use std::ops::{AddAssign, Mul};

#[derive(Clone, Copy)]
pub struct Portable;

impl Lanes for Portable {
    const NAME: &str = "portable";
    const LANES: usize = 1;
    type Word = u64;

    #[inline]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn splat(self, value: u64) -> u64 {
        value
    }

    #[inline(always)]
    fn load<'a>(self, value: impl Fn(usize) -> &'a Bytes) -> [u64; 4] {
        unrolled!(4, |i| u64::from_le_bytes(value(0).as_chunks().0[i]))
    }

    #[inline(always)]
    fn store(self, words: [u64; 4]) -> [Bytes; MAX_LANES] {
        let mut values = [Bytes::default(); MAX_LANES];
        values[0].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        values
    }
}

impl Word for u64 {
    #[inline(always)]
    fn unless(self, mask: Mask, other: Self) -> Self {
        std::hint::select_unpredictable(mask & 1 == 1, other, self)
    }

    #[inline(always)]
    fn swap_bytes(self) -> Self {
        u64::swap_bytes(self)
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        [self; MAX_LANES]
    }

    #[inline(always)]
    fn has_bit(self, bit: usize) -> Mask {
        (self >> bit & 1) as Mask
    }
}

impl Field for Portable {
    limbs_of_51_bits!();

    #[inline(always)]
    fn carry(self, limbs: [u64; 5]) -> [u64; 5] {
        carry_51(self, limbs)
    }

    #[cfg_attr(target_family = "wasm", inline(never))]
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    fn mul(self, a: &[u64; 5], b: &[u64; 5]) -> [u64; 5] {
        fold(cfg_select! {
            target_family = "wasm" => super::halves::columns(a, b, #[inline(always)] |a, b| of_product(a, b)),
            _ => of_product(a, b),
        })
    }

    #[cfg_attr(target_family = "wasm", inline(never))]
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    fn square(self, a: &[u64; 5]) -> [u64; 5] {
        fold(cfg_select! {
            target_family = "wasm" => super::halves::columns(a, a, #[inline(always)] |a, _| of_square(a)),
            _ => of_square(a),
        })
    }
}

#[inline(always)]
pub(super) fn of_product<T: Copy + From<u64> + Mul<Output = T> + AddAssign>(
    a: &[u64; 5],
    b: &[u64; 5],
) -> [T; 5] {
    let mut columns = [T::from(0); 5];
    unrolled!(5, |k| unrolled!(5, |i| {
        let j = (k + 5 - i) % 5;
        columns[k] += product(a[i], if i > k { 19 * b[j] } else { b[j] });
    }));
    columns
}

#[inline(always)]
pub(super) fn of_square<T: Copy + From<u64> + Mul<Output = T> + AddAssign>(a: &[u64; 5]) -> [T; 5] {
    // As a product, with each product of two different limbs taken once and doubled.
    let mut columns = [T::from(0); 5];
    unrolled!(5, |k| unrolled!(5, |i| {
        let j = (k + 5 - i) % 5;
        if i <= j {
            columns[k] += product(a[i] << u8::from(i < j), if i > k { 19 * a[j] } else { a[j] });
        }
    }));
    columns
}

#[inline(always)]
fn product<T: From<u64> + Mul<Output = T>>(a: u64, b: u64) -> T {
    T::from(a) * T::from(b)
}

/// In units of 2^104 the columns are below 77, 59, 41, 23 and 5. The last carries 19 times, so the
/// largest result is below 2^51 + 95 * 2^53.
#[inline(always)]
fn fold(columns: [u128; 5]) -> [u64; 5] {
    unrolled!(5, |i| {
        let carried = (columns[(i + 4) % 5] >> 51) as u64;
        (columns[i] as u64 & LIMB) + if i == 0 { 19 * carried } else { carried }
    })
}

#[test]
fn arithmetic_matches_big_integers_at_the_limb_bounds() {
    use super::field::tests::{Limbs, check};
    check(Portable, Limbs::of_51_bits(&[191 << 52; 5]));
}
