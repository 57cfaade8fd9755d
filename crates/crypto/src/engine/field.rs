//! Integers modulo p = 2^255 - 19, one in each lane, as limbs in 64-bit words.
//!
//! Multipliers take fewer than 64 bits and silently drop the rest, so the types carry the bounds.
//! Only a [`Tight`] can be multiplied, which gives a [`Loose`]. Adding or subtracting two of those
//! carries once, which gives a [`Tight`] again. No sequence of calls can overflow.

use super::lanes::{Lanes, Mask, Word, bits_from};

#[cfg(test)]
pub mod tests;

/// A limb of weight 2^51, which is the form in which every [`Field`] takes and gives values.
pub const LIMB: u64 = (1 << 51) - 1;

/// 2^10 p in five limbs. Each is at least 2^61 - 19 * 2^10.
pub const BIAS_51: [u64; 5] = [(LIMB - 18) << 10, LIMB << 10, LIMB << 10, LIMB << 10, LIMB << 10];

pub const ZERO: [u64; 5] = [0; 5];
pub const ONE: [u64; 5] = [1, 0, 0, 0, 0];
pub const HALF: [u64; 5] = [LIMB - 8, LIMB, LIMB, LIMB, LIMB >> 1];
/// The curve's d, which is -121665/121666.
pub const D: [u64; 5] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
pub const SQRT_MINUS_ONE: [u64; 5] =
    [0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The limbs that suit a CPU's multiplier. Each implementation says what is tight and what loose.
pub trait Field: Lanes {
    type Limbs: Copy + AsRef<[Self::Word]> + AsMut<[Self::Word]>;

    /// A multiple of p. Each limb is above any loose one, and at most 2^61.
    const BIAS: &[u64];

    /// Tight limbs from five below 2^51.
    fn split(self, limbs: [Self::Word; 5]) -> Self::Limbs;

    /// Five limbs of weight 2^51 from tight ones.
    fn join(self, limbs: Self::Limbs) -> [Self::Word; 5];

    /// Tight limbs from any below 2^63.
    fn carry(self, limbs: Self::Limbs) -> Self::Limbs;

    /// Loose limbs from tight ones.
    fn mul(self, a: &Self::Limbs, b: &Self::Limbs) -> Self::Limbs;

    /// Loose limbs from tight ones.
    fn square(self, a: &Self::Limbs) -> Self::Limbs;
}

/// Small enough to multiply.
#[derive(Clone, Copy)]
pub struct Tight<F: Field>(F, F::Limbs);

/// No larger than a product.
#[derive(Clone, Copy)]
pub struct Loose<F: Field>(F, F::Limbs);

impl<F: Field> Tight<F> {
    #[inline(always)]
    pub fn constant(cpu: F, limbs: [u64; 5]) -> Self {
        Self(cpu, cpu.split(unrolled!(5, |i| cpu.splat(limbs[i]))))
    }

    /// The low 255 bits of `words`.
    #[inline(always)]
    pub fn from_words(cpu: F, words: &[F::Word; 4]) -> Self {
        Self(cpu, cpu.split(unrolled!(5, |i| bits_from(words, 51 * i) & cpu.splat(LIMB))))
    }

    #[inline(always)]
    pub fn cpu(&self) -> F {
        self.0
    }

    #[inline(always)]
    pub fn loose(&self) -> Loose<F> {
        Loose(self.0, self.1)
    }

    /// The one representative below p.
    #[inline(always)]
    pub fn to_words(self) -> [F::Word; 4] {
        let Self(cpu, limbs) = self;
        // After a carry the value is below 2p. It is at least p if adding 19 reaches 2^255.
        let mut limbs = carry_51(cpu, cpu.join(limbs));
        let mut excess = cpu.splat(19);
        for limb in limbs {
            excess = (limb + excess) >> 51;
        }
        // Subtract p: add 19, and let the last carry fall off.
        let mut carried = times_19(excess);
        for limb in &mut limbs {
            let sum = *limb + carried;
            (*limb, carried) = (sum & cpu.splat(LIMB), sum >> 51);
        }
        let [a, b, c, d, e] = limbs;
        [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12]
    }

    #[inline(always)]
    pub fn is_zero(&self) -> Mask {
        let [a, b, c, d] = self.to_words();
        let (any, one) = (a | b | c | d, self.0.splat(1));
        // With the top bit folded down, only zero fails to carry into it.
        ((any >> 1 | any & one) + self.0.splat(u64::MAX >> 1)).has_bit(63) ^ Mask::MAX
    }

    #[inline(always)]
    pub fn is_odd(&self) -> Mask {
        self.to_words()[0].has_bit(0)
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline(always)]
    pub fn unless(&self, mask: Mask, other: &Self) -> Self {
        let mut limbs = self.1;
        for i in 0..F::BIAS.len() {
            limbs.as_mut()[i] = limbs.as_ref()[i].unless(mask, other.1.as_ref()[i]);
        }
        Self(self.0, limbs)
    }

    #[inline(always)]
    pub fn negate(&self) -> Self {
        Self::constant(self.0, ZERO).loose().minus(&self.loose())
    }

    #[inline(always)]
    pub fn mul(&self, other: &Self) -> Loose<F> {
        Loose(self.0, self.0.mul(&self.1, &other.1))
    }

    #[inline(always)]
    pub fn square(&self) -> Loose<F> {
        Loose(self.0, self.0.square(&self.1))
    }

    /// The product, ready for another multiplication.
    #[inline(always)]
    pub fn times(&self, other: &Self) -> Self {
        self.mul(other).tight()
    }

    /// `self` to the power 2^`squarings`, times `factor`.
    #[inline(never)]
    fn shift_in(&self, squarings: usize, factor: &Self) -> Self {
        compiled_for!(self.0, {
            let mut power = *self;
            for _ in 0..squarings {
                power = power.square().tight();
            }
            power.times(factor)
        })
    }

    /// `self` to the power (p - 5) / 8 = 2^252 - 3, which is 250 ones and then 01.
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
    fn invert(&self) -> Self {
        self.pow_p58().shift_in(3, &self.shift_in(1, self))
    }

    /// Replaces each value by `numerator` over it, at the price of one inversion for all.
    /// A zero spoils its lane in every value.
    #[inline(always)]
    pub fn invert_all(values: &mut [Self], numerator: &Self) {
        let mut before = Vec::with_capacity(values.len());
        let mut product = Self::constant(numerator.0, ONE);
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

impl<F: Field> Loose<F> {
    #[inline(always)]
    pub fn tight(&self) -> Tight<F> {
        Tight(self.0, self.0.carry(self.1))
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Tight<F> {
        Tight(self.0, self.0.carry(self.sum(other)))
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Tight<F> {
        other.taken_from(self.1)
    }

    /// `2 self - other`. The largest sum anywhere, and still below 2^63.
    #[inline(always)]
    pub fn twice_minus(&self, other: &Self) -> Tight<F> {
        other.taken_from(self.sum(self))
    }

    #[inline(always)]
    fn sum(&self, other: &Self) -> F::Limbs {
        let mut limbs = self.1;
        for i in 0..F::BIAS.len() {
            limbs.as_mut()[i] = limbs.as_ref()[i] + other.1.as_ref()[i];
        }
        limbs
    }

    #[inline(always)]
    fn taken_from(&self, mut limbs: F::Limbs) -> Tight<F> {
        for i in 0..F::BIAS.len() {
            limbs.as_mut()[i] = limbs.as_ref()[i] + self.0.splat(F::BIAS[i]) - self.1.as_ref()[i];
        }
        Tight(self.0, self.0.carry(limbs))
    }
}

/// Takes any five limbs of weight 2^51. Each keeps 51 bits and gains at most 19 * 2^13.
#[inline(always)]
pub fn carry_51<L: Lanes>(cpu: L, limbs: [L::Word; 5]) -> [L::Word; 5] {
    unrolled!(5, |i| {
        let carried = limbs[(i + 4) % 5] >> 51;
        (limbs[i] & cpu.splat(LIMB)) + if i == 0 { times_19(carried) } else { carried }
    })
}

/// What passes 2^255 comes back at the bottom, 19 times over.
#[inline(always)]
pub fn times_19<W: Word>(word: W) -> W {
    (word << 4) + (word << 1) + word
}
