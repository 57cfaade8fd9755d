//! What the arithmetic asks of a CPU's registers: a 64-bit word in each of several lanes.

use crate::engine::Bytes;
use std::ops::{Add, BitAnd, BitOr, BitXor, Shl, Shr, Sub};

pub const MAX_LANES: usize = 8;

/// One bit for each lane. Bits beyond the last lane mean nothing.
pub type Mask = u8;

/// A set of instructions. A value of the type is proof that this CPU has them.
pub trait Lanes: Copy + Send + Sync + 'static {
    const NAME: &str;
    const LANES: usize;
    type Word: Word;

    /// Calls `work` from a function that is compiled with these instructions: see [`compiled_for`].
    fn enable<T>(self, work: impl FnOnce() -> T) -> T;

    fn splat(self, value: u64) -> Self::Word;

    /// Each lane's 256-bit number as four words, least significant first.
    fn load<'a>(self, value: impl Fn(usize) -> &'a Bytes) -> [Self::Word; 4];

    /// The inverse of [`Self::load`].
    fn store(self, words: [Self::Word; 4]) -> [Bytes; MAX_LANES];
}

/// Every operation works lane by lane. Shifts are by less than 64.
pub trait Word:
    Copy
    + Add<Output = Self>
    + Sub<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + BitXor<Output = Self>
    + Shl<usize, Output = Self>
    + Shr<usize, Output = Self>
{
    /// `other` in the lanes of `mask`, and `self` in the rest.
    fn unless(self, mask: Mask, other: Self) -> Self;

    fn swap_bytes(self) -> Self;

    fn to_array(self) -> [u64; MAX_LANES];

    /// The lanes where bit `bit` is set.
    fn has_bit(self, bit: usize) -> Mask;
}

/// Compiles `$work` with the instructions of `$cpu`. Generic code can name no `target_feature`, so
/// it is either inside one of these or `#[inline(always)]`. Anywhere else it is right, but slow.
macro_rules! compiled_for {
    ($cpu:expr, $work:expr) => {
        $cpu.enable(
            #[inline(always)]
            || $work,
        )
    };
}

/// `[f(0), f(1), ...]`, unrolled at every level of optimisation.
macro_rules! unrolled {
    (3, |$i:ident| $item:expr) => { unrolled!(@ $i, $item, 0 1 2) };
    (4, |$i:ident| $item:expr) => { unrolled!(@ $i, $item, 0 1 2 3) };
    (5, |$i:ident| $item:expr) => { unrolled!(@ $i, $item, 0 1 2 3 4) };
    (6, |$i:ident| $item:expr) => { unrolled!(@ $i, $item, 0 1 2 3 4 5) };
    (10, |$i:ident| $item:expr) => { unrolled!(@ $i, $item, 0 1 2 3 4 5 6 7 8 9) };
    (@ $i:ident, $item:expr, $($n:literal)*) => { [$({ let $i: usize = $n; $item }),*] };
}

/// Gives `$word`, a wrapped register, the operators of a [`Word`] from the named instructions.
#[cfg(target_arch = "x86_64")]
macro_rules! operators {
    ($word:ident: $($trait:ident $method:ident $instruction:ident),*; $splat:ident:
     $($shift_trait:ident $shift_method:ident $shift:ident),*) => {
        $(impl std::ops::$trait for $word {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                // SAFETY: a word is made only by the proof that the CPU has its instructions.
                Self(unsafe { $instruction(self.0, other.0) })
            }
        })*
        $(impl std::ops::$shift_trait<usize> for $word {
            type Output = Self;
            #[inline(always)]
            fn $shift_method(self, bits: usize) -> Self {
                // SAFETY: as above.
                Self(unsafe { $shift(self.0, $splat(bits as i64)) })
            }
        })*
    };
}

/// The item for a lane. Spare lanes repeat the last, and their results are dropped.
#[inline(always)]
pub fn in_lane<T>(items: &[T], lane: usize) -> &T {
    &items[lane.min(items.len() - 1)]
}

/// The 64 bits of a 256-bit number from bit `start` upward.
#[inline(always)]
pub fn bits_from<W: Word>(words: &[W; 4], start: usize) -> W {
    let (word, shift) = (start / 64, start % 64);
    match words.get(word + 1) {
        Some(&above) if shift > 0 => words[word] >> shift | above << (64 - shift),
        _ => words[word] >> shift,
    }
}
