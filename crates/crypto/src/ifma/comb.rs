//! Multiplication by a known point, with the signed combs of Hamburg's "Fast and compact
//! elliptic-curve cryptography".
//!
//! An odd n below 2^252 is the sum of ±2^i over all i below 252. Lay those signs out as 12 *teeth*
//! of 21 *columns*. One column then stands for ±P ± [2^21]P ± ... ± [2^231]P, and Horner's rule over
//! the columns needs only 20 doublings. A *comb* tabulates that sum for a run of teeth; it keeps the
//! half where the top sign is plus, since the other half is its negation.
//!
//! The base point has one comb of all 12 teeth (192 KiB, shared). A key has two of 6 (6 KiB). An
//! even scalar is treated as the odd one above it, and P is taken off at the end. So a signature
//! costs 65 additions and 20 doublings.

use super::lanes::{self, LANES, Mask, Word, splat};
use super::point::{Point, Row};
use crate::bulk::{Bytes, Equation};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::arch::x86_64::*;
use std::array::from_fn;
use std::sync::OnceLock;

const TEETH: usize = 12;
const COLUMNS: usize = 21;
const KEY_COMBS: usize = 2;
const KEY_TEETH: usize = TEETH / KEY_COMBS;
const _: () = assert!(TEETH * COLUMNS == 252 && KEY_COMBS * KEY_TEETH == TEETH);

/// How many columns ahead rows are fetched from memory.
const PREFETCH_COLUMNS: usize = 2;

/// A key's table takes one inversion, and the base point's needs no more scratch memory than that.
const ROWS_PER_INVERSION: usize = table_rows(KEY_TEETH);

/// The rows of each comb in turn, and last the point itself.
pub type KeyTable = [Row; table_rows(KEY_TEETH)];
type BaseTable = [Row; table_rows(TEETH)];

const fn table_rows(teeth_per_comb: usize) -> usize {
    ((TEETH / teeth_per_comb) << (teeth_per_comb - 1)) + 1
}

/// What one column of one comb asks for, in each lane.
#[derive(Clone, Copy, Default)]
struct Pick {
    row: [u16; LANES],
    negative: Mask,
}

/// A scalar in each lane, as the picks that multiply by it.
struct Recoded<const COMBS: usize> {
    columns: [[Pick; COMBS]; COLUMNS],
    even: Mask,
}

#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn prepare(keys: &[Bytes]) -> Vec<Option<Box<KeyTable>>> {
    keys.chunks(LANES).flat_map(|keys| tabulate(keys, KEY_TEETH)).collect()
}

/// Tables for up to eight points.
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn tabulate<const ROWS: usize>(
    encodings: &[Bytes],
    teeth_per_comb: usize,
) -> Vec<Option<Box<[Row; ROWS]>>> {
    let (point, on_curve) = Point::decode(lanes::fill(encodings));
    let mut teeth = vec![point; TEETH];
    for i in 1..TEETH {
        teeth[i] = teeth[i - 1];
        for _ in 0..COLUMNS {
            teeth[i].double();
        }
    }

    let blank = || vec![Row::default(); ROWS].try_into().ok().expect("ROWS rows");
    let mut tables: Vec<Box<[Row; ROWS]>> = encodings.iter().map(|_| blank()).collect();
    let (mut places, mut points) = (Vec::new(), Vec::with_capacity(ROWS_PER_INVERSION));
    let mut write = |place: usize, point: Point| {
        places.push(place);
        points.push(point);
        if points.len() == ROWS_PER_INVERSION || place == ROWS - 1 {
            for (place, rows) in places.drain(..).zip(Point::to_rows(&points)) {
                tables.iter_mut().zip(rows).for_each(|(table, row)| table[place] = row);
            }
            points.clear();
        }
    };
    for (comb, teeth) in teeth.chunks(teeth_per_comb).enumerate() {
        for_each_sum(teeth, |row, sum| write(comb << (teeth_per_comb - 1) | row, sum));
    }
    write(ROWS - 1, point);
    (0..).zip(tables).map(|(lane, table)| (on_curve >> lane & 1 == 1).then_some(table)).collect()
}

/// Visits the rows of one comb in Gray-code order, where each differs from the last in one sign.
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn for_each_sum(teeth: &[Point], mut visit: impl FnMut(usize, Point)) {
    let (top, lower) = teeth.split_last().expect("a comb has teeth");
    let mut sum = lower.iter().fold(*top, |sum, tooth| sum.plus(&tooth.negate().addend()));
    // Turning a tooth's plus into a minus takes it off twice, and the reverse adds it twice.
    let flip = |&(mut tooth): &Point| {
        tooth.double();
        [tooth.negate().addend(), tooth.addend()]
    };
    let flips: Vec<_> = lower.iter().map(flip).collect();
    visit(0, sum);
    for step in 1..1usize << lower.len() {
        let (row, tooth) = (step ^ step >> 1, step.trailing_zeros() as usize);
        sum = sum.plus(&flips[tooth][row >> tooth & 1]);
        visit(row, sum);
    }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
pub fn evaluate(equations: &[Equation<'_, KeyTable>]) -> Vec<Bytes> {
    static BASE: OnceLock<Box<BaseTable>> = OnceLock::new();
    if equations.is_empty() {
        return Vec::new();
    }
    let base = BASE.get_or_init(|| {
        tabulate(&[ED25519_BASEPOINT_COMPRESSED.0], TEETH).remove(0).expect("B is on the curve")
    });
    let points: Vec<_> =
        equations.chunks(LANES).map(|group| multiply(base, lanes::fill(group))).collect();
    let mut encodings = Point::encode_all(&points).into_flattened();
    encodings.truncate(equations.len());
    encodings
}

/// `[s]B - [k]A` in each lane.
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn multiply(base: &BaseTable, equations: [&Equation<'_, KeyTable>; LANES]) -> Point {
    let (bases, keys) = ([base; LANES], equations.map(|equation| equation.key));
    let k = recode::<KEY_COMBS>(equations.map(|equation| &equation.k));
    let prefetch_column = |column: usize| {
        k.columns[column].iter().for_each(|pick| prefetch(rows(keys, pick)));
    };
    (COLUMNS - PREFETCH_COLUMNS..COLUMNS).rev().for_each(prefetch_column);
    let s = recode::<1>(equations.map(|equation| &equation.s));

    let mut sum = Point::IDENTITY;
    for column in (0..COLUMNS).rev() {
        match column.checked_sub(PREFETCH_COLUMNS) {
            Some(ahead) => prefetch_column(ahead),
            None => prefetch(own_rows(keys)),
        }
        let [pick] = &s.columns[column];
        sum.add_rows(rows(bases, pick), pick.negative);
        for pick in &k.columns[column] {
            sum.add_rows(rows(keys, pick), !pick.negative);
        }
        if column > 0 {
            sum.double();
        }
    }

    for (rows, even, negative) in [(own_rows(bases), s.even, !0), (own_rows(keys), k.even, 0)] {
        let mut corrected = sum;
        corrected.add_rows(rows, negative);
        sum = sum.unless(even, &corrected);
    }
    sum
}

/// With n = 2m + 1, the sign of 2^i is plus where m + 2^251 has bit i set.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn recode<const COMBS: usize>(scalars: [&Bytes; LANES]) -> Recoded<COMBS> {
    let mut words = lanes::load(scalars);
    words[3] = _mm512_or_si512(words[3], splat(1 << (252 - 192)));
    let teeth: [Word; TEETH] = from_fn(|tooth| lanes::bits_from(&words, 1 + tooth * COLUMNS));

    let mut columns = [[Pick::default(); COMBS]; COLUMNS];
    for (column, picks) in columns.iter_mut().enumerate() {
        for (comb, teeth) in teeth.chunks_exact(TEETH / COMBS).enumerate() {
            let (&top, lower) = teeth.split_last().expect("a comb has teeth");
            let mut row = splat((comb as u64) << lower.len());
            for (i, &tooth) in lower.iter().enumerate() {
                let unlike_top = lanes::has_bit(_mm512_xor_si512(tooth, top), column);
                row = _mm512_mask_or_epi64(row, !unlike_top, row, splat(1 << i));
            }
            picks[comb] = Pick { row: lanes::narrow(row), negative: !lanes::has_bit(top, column) };
        }
    }
    Recoded { columns, even: !lanes::has_bit(words[0], 0) }
}

/// A row is 96 bytes aligned to 32, so it lies in two cache lines.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
fn prefetch(rows: [&Row; LANES]) {
    for Row([first, _, last]) in rows {
        for field in [first, last] {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(field).cast());
        }
    }
}

#[inline]
fn rows<'a, const ROWS: usize>(tables: [&'a [Row; ROWS]; LANES], pick: &Pick) -> [&'a Row; LANES] {
    from_fn(|lane| &tables[lane][usize::from(pick.row[lane])])
}

#[inline]
fn own_rows<const ROWS: usize>(tables: [&[Row; ROWS]; LANES]) -> [&Row; LANES] {
    tables.map(|table| &table[ROWS - 1])
}
