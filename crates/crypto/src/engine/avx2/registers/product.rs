//! The field product, exact though it is done in floating point.
//!
//! **One product of limbs.** A column is summed in two registers. `high` starts at 1.5 * 2^95, where
//! an `f64` counts in steps of 2^43, so a fused multiply-add rounds the product to such a step. The
//! old `high` less the new is exact, since they have one exponent. A second multiply-add of that and
//! the product gives what was rounded off, an integer within 2^42, which goes to `low`. All this holds
//! while the column stays within 2^94.
//!
//! **The columns.** The even limbs of a make a polynomial a0 in x = 2^85, where x^3 is 19, and the odd
//! ones a1. As a = a0 + 2^43 a1, the even part of ab is a0 b0 + 2x a1 b1, and the odd part a0 b1 + a1 b0.
//! Both start from (a0 + a1) b0. One goes on with a1 (2x b1 - b0), and the other with a0 (b1 - b0).
//!
//! **Bounds,** in units of 2^86, of which a column may hold 256. A tight even limb is within 2^43, and
//! an odd one within 2^42. The first column is the largest, since two of its three products wrap.
//!
//! | Part | Its factors, in units of 2^43 | The three columns |
//! |---|---|---|
//! | (a0 + a1) b0 | 1.5, and 1 | 58.5, 31.5, 4.5 |
//! | a1 (2x b1 - b0) | 0.5, and 20, 2, 2 | 48, 30, 12 |
//! | a0 (b1 - b0) | 1, and 1.5 | 58.5, 31.5, 4.5 |
//! | The even part, once terms have cancelled | | 67.5, 40.5, 13.5 |
//! | The odd part, likewise | | 39, 21, 3 |
//!
//! So no running sum passes 117. No factor passes 38 * 2^43, even wrapped, so each is exact. In the end a
//! limb is its own `low`, within 6 * 2^42, and the `high` of the column before. That is within 67.5 * 2^43
//! from an even column and 39 * 2^44 from an odd one, or 19 * 3 * 2^44 from the last. The most is
//! about 117 * 2^43, so a limb is below 2^50.
//!
//! This is assembly because the compiler puts off the second half of every product, and spills what
//! they need to memory, which loses all the gain.

use super::Ymm;
use crate::engine::avx2::{ROUNDER, two_to};
use std::arch::asm;

#[repr(C, align(32))]
struct Constants([[f64; 4]; 7]);

static CONSTANTS: Constants = Constants([
    [ROUNDER * two_to(43); 4],
    [19.0; 4],
    [38.0; 4],
    [2.0; 4],
    [1.0 / two_to(43); 4],
    [1.0 / two_to(42); 4],
    [19.0 / two_to(42); 4],
]);

#[inline(always)]
pub fn product(a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
    // SAFETY: the arguments are the proof that the CPU has the instructions.
    unsafe { enabled(a, b) }
}

/// The odd columns have their highs in ymm0 to 2, and their lows in 3 to 5. The even ones follow.
/// Polynomials are multiplied by one coefficient at a time, which is in ymm12.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn enabled(a: &[Ymm; 6], b: &[Ymm; 6]) -> [Ymm; 6] {
    let mut limbs = *a;
    // SAFETY: it reads within the three arrays, and writes only to its declared registers.
    unsafe {
        asm!(
            // Starts a column with ymm12 times `by`.
            r".macro start high, low, by",
            r"  vmovapd ymm\high, [{k}]",
            r"  vfmadd231pd ymm\high, ymm12, \by",
            r"  vsubpd ymm\low, ymm\high, [{k}]",
            r"  vfmsub231pd ymm\low, ymm12, \by",
            r".endm",
            // Makes a column of another and that product.
            r".macro fork high, low, old_high, old_low, by",
            r"  vmovapd ymm\high, ymm\old_high",
            r"  vfmadd231pd ymm\high, ymm12, \by",
            r"  vsubpd ymm\low, ymm\old_high, ymm\high",
            r"  vfmadd231pd ymm\low, ymm12, \by",
            r"  vaddpd ymm\low, ymm\low, ymm\old_low",
            r".endm",
            // Adds that product to a column.
            r".macro gain high, low, by",
            r"  vmovapd ymm13, ymm\high",
            r"  vfmadd231pd ymm\high, ymm12, \by",
            r"  vsubpd ymm13, ymm13, ymm\high",
            r"  vfmadd231pd ymm13, ymm12, \by",
            r"  vaddpd ymm\low, ymm\low, ymm13",
            r".endm",
            r".macro wrap",
            r"  vmulpd ymm12, ymm12, [{k} + 32]",
            r".endm",
            // A coefficient of 2x b1 - b0.
            r".macro for_even odd, factor, even",
            r"  vmovapd ymm12, [{b} + 32 * \odd]",
            r"  vmovapd ymm13, [{k} + 32 * \factor]",
            r"  vfmsub213pd ymm12, ymm13, [{b} + 32 * \even]",
            r".endm",
            // A coefficient of b1 - b0.
            r".macro for_odd even",
            r"  vmovapd ymm12, [{b} + 32 * \even + 32]",
            r"  vsubpd ymm12, ymm12, [{b} + 32 * \even]",
            r".endm",
            r".macro pass_on high, low, scale",
            r"  vsubpd ymm\high, ymm\high, [{k}]",
            r"  vfmadd231pd ymm\low, ymm\high, [{k} + 32 * \scale]",
            r".endm",

            // (a0 + a1) b0
            "vmovapd ymm14, [{a}+32];  vaddpd ymm6, ymm14, [{a}]",
            "vmovapd ymm15, [{a}+96];  vaddpd ymm7, ymm15, [{a}+64]",
            "vmovapd ymm8, [{a}+160];  vaddpd ymm8, ymm8, [{a}+128]",
            "vmovapd ymm12, [{b}];     start 0, 3, ymm6; start 1, 4, ymm7; start 2, 5, ymm8",
            "vmovapd ymm12, [{b}+64];  gain 1, 4, ymm6; gain 2, 5, ymm7; wrap; gain 0, 3, ymm8",
            "vmovapd ymm12, [{b}+128]; gain 2, 5, ymm6; wrap; gain 0, 3, ymm7; gain 1, 4, ymm8",
            // The even columns, from a1.
            "for_even 5, 2, 0; fork 6, 9, 0, 3, ymm14; fork 7, 10, 1, 4, ymm15; fork 8, 11, 2, 5, [{a}+160]",
            "for_even 1, 3, 2; gain 7, 10, ymm14; gain 8, 11, ymm15; wrap; gain 6, 9, [{a}+160]",
            "for_even 3, 3, 4; gain 8, 11, ymm14; wrap; gain 6, 9, ymm15; gain 7, 10, [{a}+160]",
            // The odd columns, from a0.
            "vmovapd ymm14, [{a}]; vmovapd ymm15, [{a}+64]",
            "for_odd 0; gain 0, 3, ymm14; gain 1, 4, ymm15; gain 2, 5, [{a}+128]",
            "for_odd 2; gain 1, 4, ymm14; gain 2, 5, ymm15; wrap; gain 0, 3, [{a}+128]",
            "for_odd 4; gain 2, 5, ymm14; wrap; gain 0, 3, ymm15; gain 1, 4, [{a}+128]",
            "pass_on 6, 3, 4; pass_on 0, 10, 5; pass_on 7, 4, 4",
            "pass_on 1, 11, 5; pass_on 8, 5, 4; pass_on 2, 9, 6",

            r".irp name, start, fork, gain, wrap, for_even, for_odd, pass_on",
            r"  .purgem \name",
            r".endr",
            a = in(reg) a,
            b = in(reg) b,
            k = in(reg) &CONSTANTS,
            out("ymm9") limbs[0].0, out("ymm3") limbs[1].0,
            out("ymm10") limbs[2].0, out("ymm4") limbs[3].0,
            out("ymm11") limbs[4].0, out("ymm5") limbs[5].0,
            out("ymm0") _, out("ymm1") _, out("ymm2") _, out("ymm6") _, out("ymm7") _,
            out("ymm8") _, out("ymm12") _, out("ymm13") _, out("ymm14") _, out("ymm15") _,
            // Not `preserves_flags`: rounding sets the inexact flag of MXCSR.
            options(pure, readonly, nostack),
        );
    }
    limbs
}
