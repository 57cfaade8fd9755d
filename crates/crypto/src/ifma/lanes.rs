//! Moves bytes between memory, where each value is contiguous, and registers, where each has a lane.

use crate::bulk::Bytes;
use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

pub const LANES: usize = 8;

/// One 64-bit word in each lane.
pub type Word = __m512i;

/// One bit for each lane.
pub type Mask = __mmask8;

pub const fn splat(value: u64) -> Word {
    // SAFETY: both types are 64 bytes, and every bit pattern is valid in each.
    unsafe { transmute([value; LANES]) }
}

fn to_bytes(word: Word) -> [Bytes; 2] {
    // SAFETY: as for `splat`.
    unsafe { transmute(word) }
}

/// One of `items` for each lane. Spare lanes repeat the last, and their results are dropped.
#[inline]
pub fn fill<T>(items: &[T]) -> [&T; LANES] {
    from_fn(|lane| &items[lane.min(items.len() - 1)])
}

/// Eight 256-bit numbers as their four words, least significant first.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn load(values: [&Bytes; LANES]) -> [Word; 4] {
    // SAFETY: the reference covers the 32 bytes read, and the load needs no alignment.
    let half = |lane: usize| unsafe { _mm256_loadu_si256(values[lane].as_ptr().cast()) };
    let pair = |lane| _mm512_inserti64x4::<1>(_mm512_castsi256_si512(half(lane)), half(lane + 4));
    transpose([pair(0), pair(1), pair(2), pair(3)])
}

/// The inverse of [`load`].
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn store(words: [Word; 4]) -> [Bytes; LANES] {
    let [a, b, c, d] = transpose(words);
    let ([a, e], [b, f], [c, g], [d, h]) = (to_bytes(a), to_bytes(b), to_bytes(c), to_bytes(d));
    [a, b, c, d, e, f, g, h]
}

/// Transposes the 4 by 4 words in the low halves, and those in the high halves.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn transpose([a, b, c, d]: [Word; 4]) -> [Word; 4] {
    let (ab_even, ab_odd) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
    let (cd_even, cd_odd) = (_mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d));
    let first = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
    let second = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
    [
        _mm512_permutex2var_epi64(ab_even, first, cd_even),
        _mm512_permutex2var_epi64(ab_odd, first, cd_odd),
        _mm512_permutex2var_epi64(ab_even, second, cd_even),
        _mm512_permutex2var_epi64(ab_odd, second, cd_odd),
    ]
}

/// The 64 bits of a 256-bit number from bit `start` upward.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn bits_from(words: &[Word; 4], start: usize) -> Word {
    let (word, shift) = (start / 64, start as u64 % 64);
    let above = words.get(word + 1).copied().unwrap_or(splat(0));
    // A shift by 64 gives zero.
    _mm512_or_si512(
        _mm512_srlv_epi64(words[word], splat(shift)),
        _mm512_sllv_epi64(above, splat(64 - shift)),
    )
}

/// The lanes where bit `bit` of `word` is set.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn has_bit(word: Word, bit: usize) -> Mask {
    _mm512_test_epi64_mask(word, splat(1 << bit))
}

/// The low 16 bits of each lane.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn narrow(word: Word) -> [u16; LANES] {
    let bytes = to_bytes(_mm512_zextsi128_si512(_mm512_cvtepi64_epi16(word)))[0];
    from_fn(|lane| u16::from_le_bytes(bytes.as_chunks().0[lane]))
}
