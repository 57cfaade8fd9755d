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
//!
//! A busy key may have a *wide* table, laid out as 28 teeth of 9 columns: four combs of 7 (24 KiB),
//! beside two of 14 for the base point (1.5 MiB). That costs 56 additions and 8 doublings.

use super::field::Field;
use super::lanes::{Lanes, MAX_LANES, Mask, Word, bits_from, in_lane};
use super::point::{Point, Row};
use crate::bulk::{Bytes, Equation};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::sync::OnceLock;

/// Columns, then the combs of a key, then those of the base point.
struct Shape<const COLUMNS: usize, const KEY_COMBS: usize, const BASE_COMBS: usize>;
type Narrow = Shape<21, 2, 1>;
type Wide = Shape<9, 4, 2>;

const BITS: usize = 252;
const MAX_TEETH: usize = Wide::TEETH;

/// How many columns ahead rows are fetched from memory.
const PREFETCH_COLUMNS: usize = 2;

/// A narrow table takes one inversion, and larger ones need no more scratch memory than that.
const ROWS_PER_INVERSION: usize = Narrow::KEY_ROWS;

/// The rows of each comb in turn, and last the point itself.
pub type KeyTable = [Row; Narrow::KEY_ROWS];
pub type WideTable = [Row; Wide::KEY_ROWS];

#[derive(Clone, Copy)]
pub enum Table<'a> {
    Narrow(&'a KeyTable),
    Wide(&'a WideTable),
}

impl<'a> Table<'a> {
    fn rows(self) -> &'a [Row] {
        match self {
            Self::Narrow(rows) => rows,
            Self::Wide(rows) => rows,
        }
    }
}

const fn table_rows(teeth: usize, combs: usize) -> usize {
    (combs << (teeth / combs - 1)) + 1
}

/// What one column of one comb asks for, in each lane.
#[derive(Clone, Copy, Default)]
struct Pick {
    row: [u16; MAX_LANES],
    negative: Mask,
}

/// A scalar in each lane, as the picks that multiply by it.
struct Recoded<const COLUMNS: usize, const COMBS: usize> {
    columns: [[Pick; COMBS]; COLUMNS],
    even: Mask,
}

pub fn prepare<F: Field>(cpu: F, keys: &[Bytes]) -> Vec<Option<Box<KeyTable>>> {
    Narrow::prepare(cpu, keys)
}

pub fn prepare_wide<F: Field>(cpu: F, keys: &[Bytes]) -> Vec<Option<Box<WideTable>>> {
    Wide::prepare(cpu, keys)
}

/// Tables for at most one point in each lane.
fn tabulate<F: Field>(
    cpu: F,
    encodings: &[Bytes],
    columns: usize,
    combs: usize,
) -> Vec<Option<Box<[Row]>>> {
    let (point, on_curve) = Point::decode(cpu, encodings);
    let mut teeth = vec![point; BITS / columns];
    for i in 1..teeth.len() {
        teeth[i] = teeth[i - 1];
        for _ in 0..columns {
            teeth[i].double();
        }
    }

    let (rows, teeth_per_comb) = (table_rows(teeth.len(), combs), teeth.len() / combs);
    let mut tables = vec![vec![Row::default(); rows].into_boxed_slice(); encodings.len()];
    let (mut places, mut points) = (Vec::new(), Vec::with_capacity(ROWS_PER_INVERSION));
    let mut write = |place: usize, point: Point<F>| {
        places.push(place);
        points.push(point);
        if points.len() == ROWS_PER_INVERSION || place == rows - 1 {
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
    write(rows - 1, point);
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
    static BASES: [OnceLock<Box<[Row]>>; 2] = [const { OnceLock::new() }; 2];
    if equations.is_empty() {
        return Vec::new();
    }
    let is_wide = |equation: &&Equation<'_>| matches!(equation.key, Table::Wide(_));
    let (wide, narrow): (Vec<_>, Vec<_>) = equations.iter().partition(is_wide);
    let mut points = Vec::with_capacity(equations.len() / F::LANES + 2);
    Narrow::multiply_all(cpu, &BASES[0], &narrow, &mut points);
    let first_wide = points.len() * F::LANES;
    Wide::multiply_all(cpu, &BASES[1], &wide, &mut points);
    let encodings = Point::encode_all(cpu, &points);
    let mut places = [0..first_wide, first_wide..encodings.len()];
    let place = |equation| places[usize::from(is_wide(&equation))].next().expect("one for each");
    equations.iter().map(place).map(|place| encodings[place]).collect()
}

impl<const COLUMNS: usize, const KEY_COMBS: usize, const BASE_COMBS: usize>
    Shape<COLUMNS, KEY_COMBS, BASE_COMBS>
{
    const TEETH: usize = {
        assert!(
            BITS.is_multiple_of(COLUMNS * KEY_COMBS) && BITS.is_multiple_of(COLUMNS * BASE_COMBS)
        );
        BITS / COLUMNS
    };
    const KEY_ROWS: usize = table_rows(Self::TEETH, KEY_COMBS);

    fn prepare<F: Field, const ROWS: usize>(
        cpu: F,
        keys: &[Bytes],
    ) -> Vec<Option<Box<[Row; ROWS]>>> {
        let tables = keys.chunks(F::LANES).flat_map(|keys| tabulate(cpu, keys, COLUMNS, KEY_COMBS));
        tables.map(|table| Some(table?.try_into().ok().expect("a table of this shape"))).collect()
    }

    fn multiply_all<F: Field>(
        cpu: F,
        base: &OnceLock<Box<[Row]>>,
        equations: &[&Equation<'_>],
        points: &mut Vec<Point<F>>,
    ) {
        let tabulate_base = || {
            let mut tables = tabulate(cpu, &[ED25519_BASEPOINT_COMPRESSED.0], COLUMNS, BASE_COMBS);
            tables.remove(0).expect("B is on the curve")
        };
        for group in equations.chunks(F::LANES) {
            let base = base.get_or_init(tabulate_base);
            points.push(compiled_for!(cpu, Self::multiply(cpu, base, group)));
        }
    }

    /// `[s]B - [k]A` in each lane.
    #[inline(always)]
    fn multiply<F: Field>(cpu: F, base: &[Row], equations: &[&Equation<'_>]) -> Point<F> {
        let bases = [base; MAX_LANES];
        let keys = std::array::from_fn(|lane| in_lane(equations, lane).key.rows());
        let k = recode::<F, COLUMNS, KEY_COMBS>(cpu, cpu.load(|lane| &in_lane(equations, lane).k));
        let prefetch_column = |column: usize| {
            k.columns[column].iter().for_each(|pick| prefetch::<F>(rows::<F>(&keys, pick)));
        };
        (COLUMNS - PREFETCH_COLUMNS..COLUMNS).rev().for_each(prefetch_column);
        let s = recode::<F, COLUMNS, BASE_COMBS>(cpu, cpu.load(|lane| &in_lane(equations, lane).s));

        let mut sum = Point::identity(cpu);
        for column in (0..COLUMNS).rev() {
            match column.checked_sub(PREFETCH_COLUMNS) {
                Some(ahead) => prefetch_column(ahead),
                None => prefetch::<F>(own_rows(keys)),
            }
            // A single comb is small enough to stay near.
            if BASE_COMBS > 1 {
                s.columns[column].iter().for_each(|pick| prefetch::<F>(rows::<F>(&bases, pick)));
            }
            for pick in &k.columns[column] {
                sum.add_rows(&rows::<F>(&keys, pick), !pick.negative);
            }
            for pick in &s.columns[column] {
                sum.add_rows(&rows::<F>(&bases, pick), pick.negative);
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
}

/// With n = 2m + 1, the sign of 2^i is plus where m + 2^251 has bit i set.
#[inline(always)]
fn recode<L: Lanes, const COLUMNS: usize, const COMBS: usize>(
    cpu: L,
    mut scalar: [L::Word; 4],
) -> Recoded<COLUMNS, COMBS> {
    let one = cpu.splat(1);
    scalar[3] = scalar[3] | one << (252 - 192);
    let teeth = &mut [one; MAX_TEETH][..BITS / COLUMNS];
    for (tooth, signs) in teeth.iter_mut().enumerate() {
        *signs = bits_from(&scalar, 1 + tooth * COLUMNS);
    }

    let mut columns = [[Pick::default(); COMBS]; COLUMNS];
    for (column, picks) in columns.iter_mut().enumerate() {
        for (comb, teeth) in teeth.chunks_exact(BITS / COLUMNS / COMBS).enumerate() {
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
fn rows<'a, L: Lanes>(tables: &[&'a [Row]; MAX_LANES], pick: &Pick) -> [&'a Row; MAX_LANES] {
    let mut rows = [&tables[0][0]; MAX_LANES];
    for lane in 0..L::LANES {
        rows[lane] = &tables[lane][usize::from(pick.row[lane])];
    }
    rows
}

#[inline(always)]
fn own_rows(tables: [&[Row]; MAX_LANES]) -> [&Row; MAX_LANES] {
    tables.map(|table| &table[table.len() - 1])
}
