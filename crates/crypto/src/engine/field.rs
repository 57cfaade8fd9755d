//! Integers modulo p = 2^255 - 19, one in each lane, as limbs in 64-bit words.
//!
//! Multipliers silently drop or round what does not fit, so the types carry the bounds.
//! Only a [`Tight`] can be multiplied, which gives a [`Loose`]. Adding or subtracting two of those
//! gives a [`Tight`] again, with a carry if the engine needs one. No sequence of calls can overflow.

use super::lanes::{Lanes, Mask, Word};

#[cfg(test)]
pub mod tests;

/// A limb of weight 2^51.
pub const LIMB: u64 = (1 << 51) - 1;

/// The modulus in such limbs.
pub const P: [u64; 5] = [LIMB - 18, LIMB, LIMB, LIMB, LIMB];

/// Least significant first.
pub type Words = [u64; 4];

pub const ONE: Words = [1, 0, 0, 0];
pub const HALF: Words = [u64::MAX - 8, u64::MAX, u64::MAX, u64::MAX >> 2];
/// The curve's d, which is -121665/121666.
pub const D: Words = [0x75eb4dca135978a3, 0x700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
pub const SQRT_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// The limbs that suit a CPU's multiplier. Each implementation says what is tight and what loose.
pub trait Field: Lanes {
    type Limbs: Copy + AsRef<[Self::Word]> + AsMut<[Self::Word]>;

    /// Tight limbs from the low 255 bits.
    fn split(self, words: &[Self::Word; 4]) -> Self::Limbs;

    /// Five unsigned limbs of weight 2^51 from tight ones.
    fn join(self, limbs: Self::Limbs) -> [Self::Word; 5];

    fn sum(self, a: &Self::Limbs, b: &Self::Limbs) -> Self::Limbs;

    /// `b` is loose.
    fn difference(self, a: &Self::Limbs, b: &Self::Limbs) -> Self::Limbs;

    /// Tight limbs from tight ones, negated in the lanes of `mask`.
    fn negate(self, a: &Self::Limbs, mask: Mask) -> Self::Limbs;

    /// Tight limbs from a sum or difference of up to three loose ones.
    fn carry(self, limbs: Self::Limbs) -> Self::Limbs;

    /// Loose limbs from tight ones. That is work only where a product is the smaller.
    #[inline(always)]
    fn loosen(self, limbs: Self::Limbs) -> Self::Limbs {
        limbs
    }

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
    pub fn constant(cpu: F, words: Words) -> Self {
        Self::from_words(cpu, &unrolled!(4, |i| cpu.splat(words[i])))
    }

    /// The low 255 bits of `words`.
    #[inline(always)]
    pub fn from_words(cpu: F, words: &[F::Word; 4]) -> Self {
        Self(cpu, cpu.split(words))
    }

    #[inline(always)]
    pub fn cpu(&self) -> F {
        self.0
    }

    #[inline(always)]
    pub fn loose(&self) -> Loose<F> {
        Loose(self.0, self.0.loosen(self.1))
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
        for i in 0..limbs.as_ref().len() {
            limbs.as_mut()[i] = limbs.as_ref()[i].unless(mask, other.1.as_ref()[i]);
        }
        Self(self.0, limbs)
    }

    /// Negated in the lanes of `mask`.
    #[inline(always)]
    pub fn negate(&self, mask: Mask) -> Self {
        Self(self.0, self.0.negate(&self.1, mask))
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
        Loose(self.0, self.0.sum(&self.1, &other.1)).tight()
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Tight<F> {
        Loose(self.0, self.0.difference(&self.1, &other.1)).tight()
    }

    /// `2 self - other`, the largest sum anywhere.
    #[inline(always)]
    pub fn twice_minus(&self, other: &Self) -> Tight<F> {
        Loose(self.0, self.0.sum(&self.1, &self.1)).minus(other)
    }
}

/// The part of a [`Field`] that follows from five unsigned limbs of weight 2^51. Tight ones are
/// at most those of 2p, and loose ones at most those of 2^10 p.
macro_rules! limbs_of_51_bits {
    () => {
        type Limbs = [Self::Word; 5];

        #[inline(always)]
        fn split(self, words: &[Self::Word; 4]) -> Self::Limbs {
            unrolled!(5, |i| super::lanes::bits_from(words, 51 * i) & self.splat(LIMB))
        }

        #[inline(always)]
        fn join(self, limbs: Self::Limbs) -> Self::Limbs {
            limbs
        }

        #[inline(always)]
        fn sum(self, a: &Self::Limbs, b: &Self::Limbs) -> Self::Limbs {
            unrolled!(5, |i| a[i] + b[i])
        }

        #[inline(always)]
        fn difference(self, a: &Self::Limbs, b: &Self::Limbs) -> Self::Limbs {
            unrolled!(5, |i| a[i] + self.splat(super::field::P[i] << 10) - b[i])
        }

        #[inline(always)]
        fn negate(self, a: &Self::Limbs, mask: super::lanes::Mask) -> Self::Limbs {
            use super::lanes::Word;
            unrolled!(5, |i| a[i].unless(mask, self.splat(2 * super::field::P[i]) - a[i]))
        }
    };
}
pub(super) use limbs_of_51_bits;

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
fn times_19<W: Word>(word: W) -> W {
    (word << 4) + (word << 1) + word
}
