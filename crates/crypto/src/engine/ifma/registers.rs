//! The instructions of AVX-512 as safe functions.
//!
//! Only [`Ifma::detect`] makes an [`Ifma`], and only an [`Ifma`] makes a [`Zmm`]. So a function that
//! holds either runs on a CPU that has the instructions.

use crate::engine::Bytes;
use crate::engine::lanes::{Lanes, MAX_LANES, Mask, Word};
use std::arch::x86_64::*;
use std::mem::transmute;

#[derive(Clone, Copy)]
pub struct Ifma(());

#[derive(Clone, Copy)]
pub struct Zmm(__m512i);

impl Ifma {
    pub fn detect() -> Option<Self> {
        let able = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        able.then_some(Self(()))
    }
}

impl Lanes for Ifma {
    const NAME: &str = "avx512-ifma";
    const LANES: usize = 8;
    type Word = Zmm;

    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline]
        #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
        fn enabled<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` is the proof.
        unsafe { enabled(work) }
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Zmm {
        // SAFETY: `self` is the proof.
        Zmm(unsafe { _mm512_set1_epi64(value as i64) })
    }

    #[inline(always)]
    fn load<'a>(self, value: impl Fn(usize) -> &'a Bytes) -> [Zmm; 4] {
        // SAFETY: `self` is the proof. Each reference covers the 32 bytes read, at any alignment.
        transpose(unrolled!(4, |lane| unsafe {
            let low = _mm256_loadu_si256(value(lane).as_ptr().cast());
            let high = _mm256_loadu_si256(value(lane + 4).as_ptr().cast());
            Zmm(_mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high))
        }))
    }

    #[inline(always)]
    fn store(self, words: [Zmm; 4]) -> [Bytes; MAX_LANES] {
        let [a, b, c, d] = transpose(words);
        // SAFETY: the sizes are equal, and any bits are valid bytes.
        let [a, e, b, f, c, g, d, h]: [Bytes; 8] = unsafe { transmute([a.0, b.0, c.0, d.0]) };
        [a, b, c, d, e, f, g, h]
    }
}

operators! {
    Zmm: Add add _mm512_add_epi64, Sub sub _mm512_sub_epi64, Mul mul _mm512_mullo_epi64,
        BitAnd bitand _mm512_and_si512, BitOr bitor _mm512_or_si512, BitXor bitxor _mm512_xor_si512;
    _mm512_set1_epi64: Shl shl _mm512_sllv_epi64, Shr shr _mm512_srlv_epi64
}

impl Word for Zmm {
    #[inline(always)]
    fn unless(self, mask: Mask, other: Self) -> Self {
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    #[inline(always)]
    fn swap_bytes(self) -> Self {
        let (low, high) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm512_shuffle_epi8(self.0, _mm512_set4_epi64(high, low, high, low)) })
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        // SAFETY: the sizes are equal, and any bits are valid integers.
        unsafe { transmute(self.0) }
    }

    #[inline(always)]
    fn has_bit(self, bit: usize) -> Mask {
        // SAFETY: `self` is the proof.
        unsafe { _mm512_test_epi64_mask(self.0, _mm512_set1_epi64(1 << bit)) }
    }
}

impl Zmm {
    /// Adds the low 52 bits of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_low(self, a: Self, b: Self) -> Self {
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    /// Adds the rest of that product.
    #[inline(always)]
    pub fn add_high(self, a: Self, b: Self) -> Self {
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm512_madd52hi_epu64(self.0, a.0, b.0) })
    }
}

/// Transposes the 4 by 4 words in the low halves, and those in the high halves.
#[inline(always)]
fn transpose([Zmm(a), Zmm(b), Zmm(c), Zmm(d)]: [Zmm; 4]) -> [Zmm; 4] {
    // SAFETY: the arguments are the proof.
    unsafe {
        let (ab_even, ab_odd) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
        let (cd_even, cd_odd) = (_mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d));
        let first = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
        let second = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
        [
            Zmm(_mm512_permutex2var_epi64(ab_even, first, cd_even)),
            Zmm(_mm512_permutex2var_epi64(ab_odd, first, cd_odd)),
            Zmm(_mm512_permutex2var_epi64(ab_even, second, cd_even)),
            Zmm(_mm512_permutex2var_epi64(ab_odd, second, cd_odd)),
        ]
    }
}
