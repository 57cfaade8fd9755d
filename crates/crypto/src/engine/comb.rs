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

use super::field::Field;
use super::lanes::{Lanes, MAX_LANES, Mask, Word, bits_from, in_lane};
use super::point::{Point, Row};
use crate::bulk::{Bytes, Equation};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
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
    row: [u16; MAX_LANES],
    negative: Mask,
}

/// A scalar in each lane, as the picks that multiply by it.
struct Recoded<const COMBS: usize> {
    columns: [[Pick; COMBS]; COLUMNS],
    even: Mask,
}

pub fn prepare<F: Field>(cpu: F, keys: &[Bytes]) -> Vec<Option<Box<KeyTable>>> {
    keys.chunks(F::LANES).flat_map(|keys| tabulate(cpu, keys, KEY_TEETH)).collect()
}

/// Tables for at most one point in each lane.
fn tabulate<F: Field, const ROWS: usize>(
    cpu: F,
    encodings: &[Bytes],
    teeth_per_comb: usize,
) -> Vec<Option<Box<[Row; ROWS]>>> {
    let (point, on_curve) = Point::decode(cpu, encodings);
    let mut teeth = [point; TEETH];
    for i in 1..TEETH {
        teeth[i] = teeth[i - 1];
        for _ in 0..COLUMNS {
            teeth[i].double();
        }
    }

    let blank = || vec![Row::default(); ROWS].try_into().ok().expect("ROWS rows");
    let mut tables: Vec<Box<[Row; ROWS]>> = encodings.iter().map(|_| blank()).collect();
    let (mut places, mut points) = (Vec::new(), Vec::with_capacity(ROWS_PER_INVERSION));
    let mut write = |place: usize, point: Point<F>| {
        places.push(place);
        points.push(point);
        if points.len() == ROWS_PER_INVERSION || place == ROWS - 1 {
            Point::to_rows(cpu, &points, |index, lane, row| {
                if let Some(table) = tables.get_mut(lane) {
                    table[places[index]] = row;
                }
            });
            places.clear();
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
fn for_each_sum<F: Field>(teeth: &[Point<F>], mut visit: impl FnMut(usize, Point<F>)) {
    let (top, lower) = teeth.split_last().expect("a comb has teeth");
    let mut sum = lower.iter().fold(*top, |sum, tooth| sum.plus(&tooth.negate().addend()));
    // Turning a tooth's plus into a minus takes it off twice, and the reverse adds it twice.
    let flip = |&(mut tooth): &Point<F>| {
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

pub fn evaluate<F: Field>(cpu: F, equations: &[Equation<'_>]) -> Vec<Bytes> {
    static BASE: OnceLock<Box<BaseTable>> = OnceLock::new();
    if equations.is_empty() {
        return Vec::new();
    }
    let base = BASE.get_or_init(|| {
        tabulate(cpu, &[ED25519_BASEPOINT_COMPRESSED.0], TEETH)
            .remove(0)
            .expect("B is on the curve")
    });
    let points: Vec<_> = equations
        .chunks(F::LANES)
        .map(|group| compiled_for!(cpu, multiply(cpu, base, group)))
        .collect();
    let mut encodings = Point::encode_all(cpu, &points);
    encodings.truncate(equations.len());
    encodings
}

/// `[s]B - [k]A` in each lane.
#[inline(always)]
fn multiply<F: Field>(cpu: F, base: &BaseTable, equations: &[Equation<'_>]) -> Point<F> {
    let bases = [base; MAX_LANES];
    let keys = std::array::from_fn(|lane| in_lane(equations, lane).key);
    let k = recode::<F, KEY_COMBS>(cpu, cpu.load(|lane| &in_lane(equations, lane).k));
    let prefetch_column = |column: usize| {
        k.columns[column].iter().for_each(|pick| prefetch::<F>(rows::<F, _>(&keys, pick)));
    };
    (COLUMNS - PREFETCH_COLUMNS..COLUMNS).rev().for_each(prefetch_column);
    let s = recode::<F, 1>(cpu, cpu.load(|lane| &in_lane(equations, lane).s));

    let mut sum = Point::identity(cpu);
    for column in (0..COLUMNS).rev() {
        match column.checked_sub(PREFETCH_COLUMNS) {
            Some(ahead) => prefetch_column(ahead),
            None => prefetch::<F>(own_rows(keys)),
        }
        let [pick] = &s.columns[column];
        sum.add_rows(&rows::<F, _>(&bases, pick), pick.negative);
        for pick in &k.columns[column] {
            sum.add_rows(&rows::<F, _>(&keys, pick), !pick.negative);
        }
        if column > 0 {
            sum.double();
        }
    }

    for (rows, even, negative) in [(own_rows(bases), s.even, !0), (own_rows(keys), k.even, 0)] {
        let mut corrected = sum;
        corrected.add_rows(&rows, negative);
        sum = sum.unless(even, &corrected);
    }
    sum
}

/// With n = 2m + 1, the sign of 2^i is plus where m + 2^251 has bit i set.
#[inline(always)]
fn recode<L: Lanes, const COMBS: usize>(cpu: L, mut scalar: [L::Word; 4]) -> Recoded<COMBS> {
    let one = cpu.splat(1);
    scalar[3] = scalar[3] | one << (252 - 192);
    let mut teeth = [one; TEETH];
    for (tooth, signs) in teeth.iter_mut().enumerate() {
        *signs = bits_from(&scalar, 1 + tooth * COLUMNS);
    }

    let mut columns = [[Pick::default(); COMBS]; COLUMNS];
    for (column, picks) in columns.iter_mut().enumerate() {
        for (comb, teeth) in teeth.chunks_exact(TEETH / COMBS).enumerate() {
            let (&top, lower) = teeth.split_last().expect("a comb has teeth");
            // A row's number is its comb's, then a bit for each sign that is like the top one.
            let mut row = cpu.splat((((comb as u64) + 1) << lower.len()) - 1);
            for (i, &tooth) in lower.iter().enumerate() {
                row = row ^ ((tooth ^ top) >> column & one) << i;
            }
            picks[comb] = Pick { row: row.narrow(), negative: !top.has_bit(column) };
        }
    }
    Recoded { columns, even: !scalar[0].has_bit(0) }
}

/// A row is 96 bytes aligned to 32, so it lies in two cache lines.
#[inline(always)]
fn prefetch<L: Lanes>(rows: [&Row; MAX_LANES]) {
    for Row([first, _, last]) in &rows[..L::LANES] {
        super::prefetch(first);
        super::prefetch(last);
    }
}

#[inline(always)]
fn rows<'a, L: Lanes, const ROWS: usize>(
    tables: &[&'a [Row; ROWS]; MAX_LANES],
    pick: &Pick,
) -> [&'a Row; MAX_LANES] {
    let mut rows = [&tables[0][0]; MAX_LANES];
    for lane in 0..L::LANES {
        rows[lane] = &tables[lane][usize::from(pick.row[lane])];
    }
    rows
}

#[inline(always)]
fn own_rows<const ROWS: usize>(tables: [&[Row; ROWS]; MAX_LANES]) -> [&Row; MAX_LANES] {
    tables.map(|table| &table[ROWS - 1])
}
