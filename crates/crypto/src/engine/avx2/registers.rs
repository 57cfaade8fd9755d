//! The instructions of AVX2 as safe functions.
//!
//! Only [`Avx2::detect`] makes an [`Avx2`], and only an [`Avx2`] makes a [`Ymm`]. So a function that
//! holds either runs on a CPU that has the instructions.

use crate::bulk::Bytes;
use crate::engine::lanes::{Lanes, MAX_LANES, Mask, Word};
use std::arch::{asm, x86_64::*};
use std::mem::transmute;

#[derive(Clone, Copy)]
pub struct Avx2(());

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Ymm(__m256i);

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

impl Lanes for Avx2 {
    const NAME: &str = "avx2";
    const LANES: usize = 4;
    type Word = Ymm;

    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline]
        #[target_feature(enable = "avx2")]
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
    fn narrow(self) -> [u16; MAX_LANES] {
        // SAFETY: the sizes are equal, and any bits are valid integers.
        let [a, b, c, d]: [u64; 4] = unsafe { transmute(self.0) };
        [a as u16, b as u16, c as u16, d as u16, 0, 0, 0, 0]
    }

    #[inline(always)]
    fn has_bit(self, bit: usize) -> Mask {
        // SAFETY: `self` is the proof.
        unsafe { _mm256_movemask_pd(_mm256_castsi256_pd((self << (63 - bit)).0)) as Mask }
    }
}

impl Ymm {
    /// The product of the low 32 bits of each.
    #[inline(always)]
    pub fn mul_32(self, other: Self) -> Self {
        // SAFETY: `self` is the proof.
        Self(unsafe { _mm256_mul_epu32(self.0, other.0) })
    }
}

/// The columns of a product. In column k, limb i of `a` meets limb k - i of `b`, or of `wrapped` if
/// that is negative. Only the low 32 bits of each count, and `a` is doubled where both are odd.
///
/// This is assembly because the compiler does all the multiplications before the additions, and
/// spills the results to memory in between.
#[inline(always)]
pub fn columns(a: &[Ymm; 10], b: &[Ymm; 10], wrapped: &[Ymm; 10]) -> [Ymm; 10] {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn enabled(a: &[Ymm; 10], b: &[Ymm; 10], wrapped: &[Ymm; 10]) -> [Ymm; 10] {
        let mut columns = *a;
        // SAFETY: it reads within the three arrays, and writes only to its declared registers.
        unsafe {
            asm!(
                r".irp i, 0,1,2,3,4,5,6,7,8,9",
                r"  vmovdqa ymm10, [{a} + 32 * \i]",
                r"  .if \i & 1",
                r"    vpaddq ymm11, ymm10, ymm10",
                r"  .endif",
                r"  .irp k, 0,1,2,3,4,5,6,7,8,9",
                r"    .if \i == 0",
                r"      vpmuludq ymm\k, ymm10, [{b} + 32 * \k]",
                r"    .else",
                r"      .if \k >= \i && (\i & (\k - \i) & 1)",
                r"        vpmuludq ymm12, ymm11, [{b} + 32 * (\k - \i)]",
                r"      .elseif \k >= \i",
                r"        vpmuludq ymm12, ymm10, [{b} + 32 * (\k - \i)]",
                r"      .elseif \i & (\k - \i) & 1",
                r"        vpmuludq ymm12, ymm11, [{wrapped} + 32 * (10 + \k - \i)]",
                r"      .else",
                r"        vpmuludq ymm12, ymm10, [{wrapped} + 32 * (10 + \k - \i)]",
                r"      .endif",
                r"      vpaddq ymm\k, ymm\k, ymm12",
                r"    .endif",
                r"  .endr",
                r".endr",
                a = in(reg) a,
                b = in(reg) b,
                wrapped = in(reg) wrapped,
                out("ymm0") columns[0].0,
                out("ymm1") columns[1].0,
                out("ymm2") columns[2].0,
                out("ymm3") columns[3].0,
                out("ymm4") columns[4].0,
                out("ymm5") columns[5].0,
                out("ymm6") columns[6].0,
                out("ymm7") columns[7].0,
                out("ymm8") columns[8].0,
                out("ymm9") columns[9].0,
                out("ymm10") _,
                out("ymm11") _,
                out("ymm12") _,
                options(pure, readonly, nostack, preserves_flags),
            );
        }
        columns
    }
    // SAFETY: the arguments are the proof.
    unsafe { enabled(a, b, wrapped) }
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
