//! The field's product and square, exact though they are done in floating point.
//!
//! **One product of limbs.** A column is summed in two registers. `high` starts at [`HIGH`], where
//! an `f64` counts in steps of 2^43, so a fused multiply-add rounds the product to such a step. The
//! old `high` less the new is exact, since they have one exponent. A second multiply-add of that and
//! the product gives what was rounded off, an integer within 2^42, which goes to `low`. All this holds
//! while the column stays within 248 * 2^86.
//!
//! **The columns.** The even limbs of a make a polynomial a0 in x = 2^85, where x^3 is 19, and the odd
//! ones a1. As a = a0 + 2^43 a1, the even part of ab is a0 b0 + 2x a1 b1, and the odd part a0 b1 + a1 b0.
//! Both start from (a0 + a1) b0. One goes on with a1 (2x b1 - b0), and the other with a0 (b1 - b0).
//! A square takes each pair of limbs once, which is 21 products in place of 27.
//!
//! **Bounds,** in units of 2^86, if each limb of width w were within 2^w. The first column is the
//! largest, since two of its three terms wrap. The second step completes a term at a time, so no
//! running sum passes the larger of its bounds before and after.
//!
//! | Part | The three columns |
//! |---|---|
//! | (a0 + a1) b0 | 58.5, 31.5, 4.5 |
//! | The even part | 67.5, 40.5, 13.5 |
//! | The odd part | 39, 21, 3 |
//!
//! A tight limb is a hair over 1.5 times that, so no column passes 152 of the 248 that it may hold.
//! No factor passes 58 * 2^43, even wrapped, so each is exact.
//!
//! **The carry.** An odd column's `high` joins the next even `low`, which is then within 175 * 2^43.
//! Adding that to its own `high` rounds it as a product would, and leaves at most 2^42. That `high`
//! joins the odd `low`, within 155 * 2^43, which is rounded to leave at most 2^41. Its carry is
//! within 311, or 19 * 67 from the last, and goes to the even limb above.
//!
//! A `high` is passed on with [`HIGH`] still in it, or a part of that, so every `low` starts as far
//! below zero as it will gain by this: 760 * 2^43, which leaves it within 2^53.
//!
//! This is assembly because the compiler puts off the second half of every product, and spills what
//! they need to memory, which loses all the gain. It is called and not inlined, so that a point's
//! arithmetic stays in the CPU's cache of decoded instructions.

use super::Ymm;
use crate::engine::avx2::two_to;
use std::arch::{asm, naked_asm};

/// Near the middle of the numbers with the exponent 95, and a multiple of 19 for the wrap.
const HIGH: f64 = 760.0 * two_to(86);

#[repr(C, align(32))]
struct Constants([[f64; 4]; 11]);

/// In the order of their names in the assembly.
static CONSTANTS: Constants = Constants([
    [HIGH; 4],
    [HIGH - HIGH / two_to(43); 4],
    [19.0; 4],
    [1.0 / two_to(42); 4],
    [1.0 / two_to(43); 4],
    [1.5 * two_to(94); 4],
    [HIGH - HIGH / 2.0; 4],
    [2.0; 4],
    [38.0; 4],
    [HIGH - HIGH / 38.0; 4],
    [19.0 / two_to(42); 4],
]);

/// The body of a routine that sums columns by `$lines`, and carries them.
///
/// It reads the limbs of a at rdi, those of b at rsi, and [`CONSTANTS`] at rdx. Column i has its `high`
/// in ymm(i), and its `low` in ymm(i + 6), where limb i of the result ends. One factor is in ymm12.
macro_rules! routine {
    ($($lines:literal),* $(,)?) => {
        naked_asm!(
            r"
            .set .Lhigh, 0; .set .Lfirst, 32; .set .L19, 64; .set .Lover42, 96; .set .Lover43, 128
            .set .Lround42, 160; .set .Lrest, 192; .set .L2, 224; .set .L38, 256
            .set .Lrest_wrapped, 288; .set .Lover42_wrapped, 320
            ",
            // Starts a column with ymm12 times `by`.
            r"
            .macro start high, low, by
              vmovapd ymm\high, [rdx + .Lhigh]
              vfmadd231pd ymm\high, ymm12, \by
              vsubpd ymm\low, ymm\high, [rdx + .Lfirst]
              vfmsub231pd ymm\low, ymm12, \by
            .endm
            ",
            // Makes a column of another and that product.
            r"
            .macro fork high, low, old_high, old_low, by
              vmovapd ymm\high, ymm\old_high
              vfmadd231pd ymm\high, ymm12, \by
              vsubpd ymm\low, ymm\old_high, ymm\high
              vfmadd231pd ymm\low, ymm12, \by
              vaddpd ymm\low, ymm\low, ymm\old_low
            .endm
            ",
            // Adds that product to a column.
            r"
            .macro gain high, low, by
              vmovapd ymm13, ymm\high
              vfmadd231pd ymm\high, ymm12, \by
              vsubpd ymm13, ymm13, ymm\high
              vfmadd231pd ymm13, ymm12, \by
              vaddpd ymm\low, ymm\low, ymm13
            .endm
            .macro times constant
              vmulpd ymm12, ymm12, [rdx + .L\constant]
            .endm
            .macro from_odd high, low, wrapped
              vsubpd ymm\high, ymm\high, [rdx + .Lrest\wrapped]
              vfmadd231pd ymm\low, ymm\high, [rdx + .Lover42\wrapped]
            .endm
            .macro round_even high, low, spare, odd_low
              vaddpd ymm\spare, ymm\low, ymm\high
              vfmadd231pd ymm\odd_low, ymm\spare, [rdx + .Lover43]
              vsubpd ymm\high, ymm\high, ymm\spare
              vaddpd ymm\low, ymm\low, ymm\high
            .endm
            .macro round_odd spare, low, even_low, wrapped
              vaddpd ymm\spare, ymm\low, [rdx + .Lround42]
              vsubpd ymm\spare, ymm\spare, [rdx + .Lround42]
              vsubpd ymm\low, ymm\low, ymm\spare
              vfmadd231pd ymm\even_low, ymm\spare, [rdx + .Lover42\wrapped]
            .endm
            ",
            $($lines,)*
            r"
            from_odd 1, 8; from_odd 3, 10; from_odd 5, 6, _wrapped
            round_even 2, 8, 3, 9; round_even 4, 10, 5, 11; round_even 0, 6, 1, 7
            round_odd 3, 9, 10; round_odd 5, 11, 6, _wrapped; round_odd 1, 7, 8
            .irp name, start, fork, gain, times, from_odd, round_even, round_odd
              .purgem \name
            .endr
            ret
            ",
        )
    };
}

#[unsafe(naked)]
unsafe extern "C" fn product_routine() {
    routine! {
        // A coefficient of 2x b1 - b0.
        r".macro for_even odd, factor, even",
        r"  vmovapd ymm12, [rsi + 32 * \odd]",
        r"  vmovapd ymm13, [rdx + .L\factor]",
        r"  vfmsub213pd ymm12, ymm13, [rsi + 32 * \even]",
        r".endm",
        // A coefficient of b1 - b0.
        r".macro for_odd even",
        r"  vmovapd ymm12, [rsi + 32 * \even + 32]",
        r"  vsubpd ymm12, ymm12, [rsi + 32 * \even]",
        r".endm",
        // (a0 + a1) b0
        "vmovapd ymm14, [rdi+32];  vaddpd ymm0, ymm14, [rdi]",
        "vmovapd ymm15, [rdi+96];  vaddpd ymm2, ymm15, [rdi+64]",
        "vmovapd ymm4, [rdi+160];  vaddpd ymm4, ymm4, [rdi+128]",
        "vmovapd ymm12, [rsi];     start 1, 7, ymm0; start 3, 9, ymm2; start 5, 11, ymm4",
        "vmovapd ymm12, [rsi+64];  gain 3, 9, ymm0; gain 5, 11, ymm2; times 19; gain 1, 7, ymm4",
        "vmovapd ymm12, [rsi+128]; gain 5, 11, ymm0; times 19; gain 1, 7, ymm2; gain 3, 9, ymm4",
        // The even columns, from a1.
        "for_even 5, 38, 0; fork 0, 6, 1, 7, ymm14; fork 2, 8, 3, 9, ymm15; fork 4, 10, 5, 11, [rdi+160]",
        "for_even 1, 2, 2; gain 2, 8, ymm14; gain 4, 10, ymm15; times 19; gain 0, 6, [rdi+160]",
        "for_even 3, 2, 4; gain 4, 10, ymm14; times 19; gain 0, 6, ymm15; gain 2, 8, [rdi+160]",
        // The odd columns, from a0.
        "vmovapd ymm14, [rdi]; vmovapd ymm15, [rdi+64]",
        "for_odd 0; gain 1, 7, ymm14; gain 3, 9, ymm15; gain 5, 11, [rdi+128]",
        "for_odd 2; gain 3, 9, ymm14; gain 5, 11, ymm15; times 19; gain 1, 7, [rdi+128]",
        "for_odd 4; gain 5, 11, ymm14; times 19; gain 1, 7, ymm15; gain 3, 9, [rdi+128]",
        ".purgem for_even; .purgem for_odd",
    }
}

#[unsafe(naked)]
unsafe extern "C" fn square_routine() {
    routine! {
        "vmovapd ymm14, [rdi+96]; vmovapd ymm15, [rdi+128]",
        "vmovapd ymm12, [rdi]; start 0, 6, ymm12",
        "times 2; start 1, 7, [rdi+32]; start 2, 8, [rdi+64]; start 3, 9, ymm14",
        "start 4, 10, ymm15; start 5, 11, [rdi+160]",
        "vmovapd ymm12, [rdi+160]; times 38; gain 1, 7, [rdi+64]; gain 3, 9, ymm15; gain 4, 10, [rdi+160]",
        "times 2; gain 0, 6, [rdi+32]; gain 2, 8, ymm14",
        "vmovapd ymm12, [rdi+32]; times 2; gain 5, 11, ymm15; gain 3, 9, [rdi+64]; gain 2, 8, [rdi+32]",
        "times 2; gain 4, 10, ymm14",
        "vmulpd ymm12, ymm14, [rdx + .L38]; gain 0, 6, ymm14; gain 1, 7, ymm15",
        "vmulpd ymm12, ymm15, [rdx + .L19]; gain 2, 8, ymm15; times 2; gain 0, 6, [rdi+64]",
        "vmovapd ymm12, [rdi+64]; gain 4, 10, ymm12; times 2; gain 5, 11, ymm14",
    }
}

/// Defines a function that calls one of the routines.
macro_rules! caller {
    ($name:ident, $routine:ident, $($input:ident in $register:tt),*) => {
        #[inline(always)]
        pub fn $name($($input: &[Ymm; 6]),*) -> [Ymm; 6] {
            #[inline]
            #[target_feature(enable = "avx2,fma")]
            fn enabled($($input: &[Ymm; 6]),*) -> [Ymm; 6] {
                let (l0, l1, l2, l3, l4, l5);
                // SAFETY: the routine reads within its arrays, and writes only to these registers.
                unsafe {
                    asm!(
                        "call {}",
                        sym $routine,
                        $(in($register) $input,)*
                        in("rdx") &CONSTANTS,
                        out("ymm0") _, out("ymm1") _, out("ymm2") _, out("ymm3") _,
                        out("ymm4") _, out("ymm5") _, out("ymm6") l0, out("ymm7") l1,
                        out("ymm8") l2, out("ymm9") l3, out("ymm10") l4, out("ymm11") l5,
                        out("ymm12") _, out("ymm13") _, out("ymm14") _, out("ymm15") _,
                        // Not `pure`, so that products stay in the order that the formulas chose.
                        options(readonly),
                    );
                }
                [Ymm(l0), Ymm(l1), Ymm(l2), Ymm(l3), Ymm(l4), Ymm(l5)]
            }
            // SAFETY: the arguments are the proof that the CPU has the instructions.
            unsafe { enabled($($input),*) }
        }
    };
}

caller!(product, product_routine, a in "rdi", b in "rsi");
caller!(square, square_routine, a in "rdi");
