//! The instructions of AVX2 and FMA as safe functions.
//!
//! Only [`Avx2::detect`] makes an [`Avx2`], and only an [`Avx2`] makes a [`Ymm`]. So a function that
//! holds either runs on a CPU that has the instructions. Their fields are private, so no code but this
//! module and its child can make one in another way.

mod product;

pub use product::{product, square};

use crate::engine::Bytes;
use crate::engine::lanes::{Lanes, MAX_LANES, Mask, Word};
use std::arch::x86_64::*;
use std::mem::transmute;

#[derive(Clone, Copy)]
pub struct Avx2(());

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Ymm(__m256i);

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }
}

impl Lanes for Avx2 {
    const NAME: &str = "avx2";
    const LANES: usize = 4;
    type Word = Ymm;

    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline]
        #[target_feature(enable = "avx2,fma")]
        fn enabled<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` is the proof.
        unsafe { enabled(work) }
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Ymm {
        // SAFETY: `self` is the proof.
        Ymm(unsafe { _mm256_set1_epi64x(value as i64) })
    }

    #[inline(always)]
    fn load<'a>(self, value: impl Fn(usize) -> &'a Bytes) -> [Ymm; 4] {
        // SAFETY: `self` is the proof. Each reference covers the 32 bytes read, at any alignment.
        transpose(unrolled!(4, |i| Ymm(unsafe { _mm256_loadu_si256(value(i).as_ptr().cast()) })))
    }

    #[inline(always)]
    fn store(self, words: [Ymm; 4]) -> [Bytes; MAX_LANES] {
        let [a, b, c, d] = transpose(words);
        // SAFETY: the sizes are equal, and any bits are valid bytes.
        unsafe { transmute([a.0, b.0, c.0, d.0, a.0, b.0, c.0, d.0]) }
    }
}

operators! {
    Ymm: Add add _mm256_add_epi64, Sub sub _mm256_sub_epi64,
        BitAnd bitand _mm256_and_si256, BitOr bitor _mm256_or_si256, BitXor bitxor _mm256_xor_si256;
    _mm256_set1_epi64x: Shl shl _mm256_sllv_epi64, Shr shr _mm256_srlv_epi64
}

impl Word for Ymm {
    #[inline(always)]
    fn unless(self, mask: Mask, other: Self) -> Self {
        // SAFETY: `self` is the proof.
        Self(unsafe {
            let bits = _mm256_setr_epi64x(1, 2, 4, 8);
            let set = _mm256_and_si256(_mm256_set1_epi64x(mask.into()), bits);
            _mm256_blendv_epi8(self.0, other.0, _mm256_cmpeq_epi64(set, bits))
        })
    }

    #[inline(always)]
    fn swap_bytes(self) -> Self {
        let (low, high) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm256_shuffle_epi8(self.0, _mm256_set_epi64x(high, low, high, low)) })
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        // SAFETY: the sizes are equal, and any bits are valid integers.
        let [a, b, c, d]: [u64; 4] = unsafe { transmute(self.0) };
        [a, b, c, d, 0, 0, 0, 0]
    }

    #[inline(always)]
    fn has_bit(self, bit: usize) -> Mask {
        // SAFETY: `self` is the proof.
        unsafe { _mm256_movemask_pd(_mm256_castsi256_pd((self << (63 - bit)).0)) as Mask }
    }
}

/// Methods that read each lane as an `f64`.
macro_rules! float_methods {
    ($($method:ident($($other:ident),*) $instruction:ident),*) => {
        impl Ymm {$(
            #[inline(always)]
            pub fn $method(self, $($other: Self),*) -> Self {
                // SAFETY: `self` is the proof.
                Self(unsafe {
                    let first = _mm256_castsi256_pd(self.0);
                    _mm256_castpd_si256($instruction(first, $(_mm256_castsi256_pd($other.0)),*))
                })
            }
        )*}
    };
}

float_methods! {
    plus(b) _mm256_add_pd, minus(b) _mm256_sub_pd,
    mul_add(b, c) _mm256_fmadd_pd
}

#[inline(always)]
fn transpose([Ymm(a), Ymm(b), Ymm(c), Ymm(d)]: [Ymm; 4]) -> [Ymm; 4] {
    // SAFETY: the arguments are the proof.
    unsafe {
        let (ab_even, ab_odd) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (cd_even, cd_odd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            Ymm(_mm256_permute2x128_si256::<0x20>(ab_even, cd_even)),
            Ymm(_mm256_permute2x128_si256::<0x20>(ab_odd, cd_odd)),
            Ymm(_mm256_permute2x128_si256::<0x31>(ab_even, cd_even)),
            Ymm(_mm256_permute2x128_si256::<0x31>(ab_odd, cd_odd)),
        ]
    }
}
