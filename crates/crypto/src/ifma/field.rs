//! Integers modulo p = 2^255 - 19, eight at a time, as five limbs of weight 2^51.
//!
//! IFMA multiplies the low 52 bits of two words and silently drops the rest, so the types carry
//! the bounds. Only a [`Tight`] can be multiplied, which gives a [`Loose`]. Adding or subtracting
//! two of those carries once, which gives a [`Tight`] again. No sequence of calls can overflow.

use super::lanes::{self, LANES, Mask, Word, splat};
use crate::bulk::Bytes;
use std::arch::x86_64::{
    _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64 as add_high,
    _mm512_madd52lo_epu64 as add_low, _mm512_mask_blend_epi64 as blend, _mm512_mullo_epi64,
    _mm512_or_si512 as or, _mm512_slli_epi64 as shift_left, _mm512_srli_epi64 as shift_right,
    _mm512_sub_epi64 as sub, _mm512_testn_epi64_mask,
};

#[cfg(test)]
mod tests;

const LIMB: u64 = (1 << 51) - 1;

/// 2^10 p, limb by limb. Each is at least 2^61 - 19 * 2^10, so above any limb of a [`Loose`].
const BIAS: [u64; 5] = [(LIMB - 18) << 10, LIMB << 10, LIMB << 10, LIMB << 10, LIMB << 10];

/// Every limb is below 2^52.
#[derive(Clone, Copy)]
pub struct Tight([Word; 5]);

/// Every limb is below 267 * 2^52, a little over 2^60.
#[derive(Clone, Copy)]
pub struct Loose([Word; 5]);

/// `[f(0), ..., f(4)]`, unrolled at every level of optimisation.
macro_rules! limbs {
    (|$i:ident| $limb:expr) => {
        limbs!(@ $i, $limb, 0 1 2 3 4)
    };
    (@ $i:ident, $limb:expr, $($n:literal)*) => {
        [$({ let $i: usize = $n; $limb }),*]
    };
}

impl Tight {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);
    /// The curve's d, which is -121665/121666.
    pub const D: Self = Self::constant([
        0x34dca135978a3,
        0x1a8283b156ebd,
        0x5e7a26001c029,
        0x739c663a03cbb,
        0x52036cee2b6ff,
    ]);
    pub const HALF: Self = Self::constant([LIMB - 8, LIMB, LIMB, LIMB, LIMB >> 1]);
    pub const SQRT_MINUS_ONE: Self = Self::constant([
        0x61b274a0ea0b0,
        0x0d5a5fc8f189d,
        0x7ef5e9cbd0c60,
        0x78595a6804c9e,
        0x2b8324804fc1d,
    ]);

    const fn constant(limbs: [u64; 5]) -> Self {
        Self(limbs!(|i| splat(limbs[i])))
    }

    #[inline]
    pub const fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// The low 255 bits of `words`.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn from_words(words: &[Word; 4]) -> Self {
        Self(limbs!(|i| and(lanes::bits_from(words, 51 * i), splat(LIMB))))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn load(values: [&Bytes; LANES]) -> Self {
        Self::from_words(&lanes::load(values))
    }

    /// The one representative below p.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn to_words(self) -> [Word; 4] {
        // After a carry the value is below 2p. It is at least p if adding 19 reaches 2^255.
        let mut limbs = carry(self.0).0;
        let mut excess = splat(19);
        for limb in limbs {
            excess = shift_right::<51>(add(limb, excess));
        }
        // Subtract p: add 19, and let the last carry fall off.
        let mut carried = add_low(splat(0), excess, splat(19));
        for limb in &mut limbs {
            let sum = add(*limb, carried);
            (*limb, carried) = (and(sum, splat(LIMB)), shift_right::<51>(sum));
        }
        let [a, b, c, d, e] = limbs;
        [
            or(a, shift_left::<51>(b)),
            or(shift_right::<13>(b), shift_left::<38>(c)),
            or(shift_right::<26>(c), shift_left::<25>(d)),
            or(shift_right::<39>(d), shift_left::<12>(e)),
        ]
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn is_zero(&self) -> Mask {
        let [a, b, c, d] = self.to_words();
        _mm512_testn_epi64_mask(or(or(a, b), or(c, d)), splat(u64::MAX))
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn is_odd(&self) -> Mask {
        lanes::has_bit(self.to_words()[0], 0)
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn unless(&self, mask: Mask, other: &Self) -> Self {
        Self(limbs!(|i| blend(mask, self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn negate(&self) -> Self {
        Self::ZERO.loose().minus(&self.loose())
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn mul(&self, other: &Self) -> Loose {
        let (a, b) = (&self.0, &other.0);
        // A product splits at bit 52, so its high half counts double in the next column.
        let mut columns = [splat(0); 10];
        limbs!(|i| limbs!(|j| columns[i + j + 1] = add_high(columns[i + j + 1], a[i], b[j])));
        double(&mut columns);
        limbs!(|i| limbs!(|j| columns[i + j] = add_low(columns[i + j], a[i], b[j])));
        fold(&columns)
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn square(&self) -> Loose {
        // As `mul`, with each product of two different limbs taken once and doubled.
        let a = &self.0;
        let mut columns = [splat(0); 10];
        limbs!(|i| limbs!(|j| if i < j {
            columns[i + j + 1] = add_high(columns[i + j + 1], a[i], a[j]);
        }));
        double(&mut columns);
        limbs!(|i| columns[2 * i + 1] = add_high(columns[2 * i + 1], a[i], a[i]));
        limbs!(|i| limbs!(|j| if i < j {
            columns[i + j] = add_low(columns[i + j], a[i], a[j]);
        }));
        double(&mut columns);
        limbs!(|i| columns[2 * i] = add_low(columns[2 * i], a[i], a[i]));
        fold(&columns)
    }

    /// The product, ready for another multiplication.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn times(&self, other: &Self) -> Self {
        self.mul(other).tight()
    }

    /// `self` to the power 2^`squarings`, times `factor`.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    fn shift_in(&self, squarings: usize, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..squarings {
            power = power.square().tight();
        }
        power.times(factor)
    }

    /// `self` to the power (p - 5) / 8 = 2^252 - 3, which is 250 ones and then 01.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn pow_p58(&self) -> Self {
        let ones_2 = self.shift_in(1, self);
        let ones_5 = ones_2.shift_in(2, &ones_2).shift_in(1, self);
        let ones_10 = ones_5.shift_in(5, &ones_5);
        let ones_25 = ones_10.shift_in(10, &ones_10).shift_in(5, &ones_5);
        let ones_50 = ones_25.shift_in(25, &ones_25);
        let ones_125 = ones_50.shift_in(50, &ones_50).shift_in(25, &ones_25);
        ones_125.shift_in(125, &ones_125).shift_in(2, self)
    }

    /// `self` to the power p - 2 = 8 (2^252 - 3) + 3.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    fn invert(&self) -> Self {
        self.pow_p58().shift_in(3, &self.shift_in(1, self))
    }

    /// Replaces each value by `numerator` over it, at the price of one inversion for all.
    /// A zero spoils its lane in every value.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn invert_all(values: &mut [Self], numerator: &Self) {
        let mut before = Vec::with_capacity(values.len());
        let mut product = Self::ONE;
        for value in values.iter() {
            before.push(product);
            product = product.times(value);
        }
        let mut inverse = product.invert().times(numerator);
        for (value, before) in values.iter_mut().zip(&before).rev() {
            (*value, inverse) = (inverse.times(before), inverse.times(value));
        }
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn tight(&self) -> Tight {
        carry(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn plus(&self, other: &Self) -> Tight {
        carry(limbs!(|i| add(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn minus(&self, other: &Self) -> Tight {
        carry(limbs!(|i| sub(add(self.0[i], splat(BIAS[i])), other.0[i])))
    }

    /// `2 self - other`. The largest sum anywhere, and still below 2^63.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn twice_minus(&self, other: &Self) -> Tight {
        carry(limbs!(|i| sub(add(add(self.0[i], self.0[i]), splat(BIAS[i])), other.0[i])))
    }
}

/// Takes any limbs. Each keeps 51 bits and gains at most 19 * 2^13.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn carry(limbs: [Word; 5]) -> Tight {
    Tight(limbs!(|i| {
        let (kept, carried) = (and(limbs[i], splat(LIMB)), shift_right::<51>(limbs[(i + 4) % 5]));
        if i == 0 { add_low(kept, carried, splat(19)) } else { add(kept, carried) }
    }))
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn double(columns: &mut [Word; 10]) {
    limbs!(|i| [i, i + 5].map(|column| columns[column] = add(columns[column], columns[column])));
}

/// Uses 2^255 = 19. In units of 2^52 the columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2,
/// so the largest result is 1 + 19 * 14 = 267.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn fold(columns: &[Word; 10]) -> Loose {
    Loose(limbs!(|i| add(columns[i], _mm512_mullo_epi64(columns[i + 5], splat(19)))))
}
