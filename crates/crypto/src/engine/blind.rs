//! Multiplication of the base point by secret scalars, with the combs of `comb`.
//!
//! No branch and no address depends on a scalar. Each addition reads every row of its comb and keeps
//! one by masking, a sign is a blend of registers, and the inversion is a fixed power. That holds for
//! vector registers only: a compiler may turn the masks of the `portable` engine into branches.

use super::comb::recode;
use super::field::Field;
use super::lanes::{MAX_LANES, Mask, in_lane};
use super::point::{Point, Row};
use super::{Bytes, Shape};
use std::hint::black_box;

const SHAPE: Shape = Shape::BLIND_BASE;
const ROWS_PER_COMB: usize = 1 << (SHAPE.teeth - 1);

/// The encoding of `[n]B` for each odd n below 2^255. `base` is B's table.
pub fn multiply<F: Field>(cpu: F, base: &[Row], scalars: &[Bytes]) -> Vec<Bytes> {
    let group = |scalars| compiled_for!(cpu, multiply_group(cpu, base, scalars));
    let points = Vec::from_iter(scalars.chunks(F::LANES).map(group));
    let mut encodings = Point::encode_all(cpu, &points);
    encodings.truncate(scalars.len());
    encodings
}

#[inline(always)]
fn multiply_group<F: Field>(cpu: F, base: &[Row], scalars: &[Bytes]) -> Point<F> {
    let mut digits = [[(cpu.splat(0), 0); SHAPE.combs]; SHAPE.columns];
    let mut written = 0;
    recode(
        cpu,
        SHAPE,
        cpu.load(|lane| in_lane(scalars, lane)),
        #[inline(always)]
        |column, row, negative| {
            digits[column][written / SHAPE.columns] = (row, negative);
            written += 1;
        },
    );
    // As in `comb`, the sum is held negated in the lanes where the last row was.
    let mut sum = Point::from_rows(cpu, &[&Row::IDENTITY; MAX_LANES]);
    let mut is_negated: Mask = 0;
    for (nth, column) in digits.iter().rev().enumerate() {
        if nth > 0 {
            sum.double();
        }
        for (&(row, negative), comb) in column.iter().zip(base.as_chunks().0) {
            sum.add_words(is_negated ^ negative, &select(cpu, comb, row));
            is_negated = negative;
        }
    }
    sum.negate(is_negated)
}

/// In each lane, the row of `comb` that the low bits of `row` name.
#[inline(always)]
fn select<F: Field>(cpu: F, comb: &[Row; ROWS_PER_COMB], row: F::Word) -> [[F::Word; 4]; 3] {
    let (zero, one) = (cpu.splat(0), cpu.splat(1));
    let wanted = row & cpu.splat(ROWS_PER_COMB as u64 - 1);
    let mut chosen = [[zero; 4]; 3];
    for (number, Row(fields)) in comb.iter().enumerate() {
        // Hidden from the compiler, which could otherwise make the reads below depend on it.
        let mask = black_box(zero - (((wanted ^ cpu.splat(number as u64)) - one) >> 63));
        unrolled!(3, |field| unrolled!(4, |word| {
            let value = u64::from_le_bytes(fields[field].as_chunks().0[word]);
            chosen[field][word] = chosen[field][word] | cpu.splat(value) & mask;
        }));
    }
    chosen
}
