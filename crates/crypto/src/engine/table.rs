//! The multiples of a point that `comb` adds up: their shapes, and how they are computed.

use super::field::Field;
use super::lanes::Mask;
use super::point::{Point, Row};
use crate::engine::Bytes;

/// A multiplication costs an addition for each column of each comb, and a doubling between columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Shape {
    pub combs: usize,
    /// Of each comb.
    pub teeth: usize,
    pub columns: usize,
}

impl Shape {
    /// Every key: 6 KiB, 42 additions.
    pub const NARROW: Self = Self::new(2, 6, 21);
    /// A busy key: 48 KiB, 32 additions.
    pub const WIDE: Self = Self::new(4, 8, 8);
    /// The base point: 192 KiB, 21 additions.
    pub const SMALL_BASE: Self = Self::new(1, 12, 21);
    /// The base point under load: 6 MiB, 16 additions.
    pub const LARGE_BASE: Self = Self::new(2, 16, 8);
    /// The base point for secret scalars, where each addition reads a whole comb: 26 KiB, 51 additions.
    pub const BLIND_BASE: Self = Self::new(17, 5, 3);

    pub const MAX_COLUMNS: usize = 21;
    pub const MAX_TEETH: usize = 18;

    const fn new(combs: usize, teeth: usize, columns: usize) -> Self {
        let shape = Self { combs, teeth, columns };
        assert!(matches!(shape.signs(), 252..=256));
        assert!(teeth <= Self::MAX_TEETH && columns <= Self::MAX_COLUMNS);
        shape
    }

    pub const fn signs(self) -> usize {
        self.combs * self.teeth * self.columns
    }

    pub const fn rows(self) -> usize {
        (self.combs << (self.teeth - 1)) + 1
    }

    pub const fn bytes(self) -> usize {
        self.rows() * size_of::<Row>()
    }
}

#[derive(Clone, Copy)]
pub struct Table<'a> {
    pub shape: Shape,
    /// Those of each comb in turn, and last the point itself.
    pub rows: &'a [Row],
}

impl<'a> Table<'a> {
    pub fn point(self) -> &'a Row {
        &self.rows[self.rows.len() - 1]
    }
}

/// A narrow table takes one inversion, and larger ones need little more scratch memory than that.
const ROWS_PER_INVERSION: usize = 129;

/// Tables for at most one point in each lane, or `None` for a point off the curve.
pub fn tabulate<F: Field>(cpu: F, shape: Shape, encodings: &[Bytes]) -> Vec<Option<Vec<Row>>> {
    let (point, on_curve) = Point::decode(cpu, encodings);
    let teeth = teeth(point, shape, shape.combs);
    let rows = shape.rows();
    let mut tables = vec![vec![Row::IDENTITY; rows]; encodings.len()];
    let (mut places, mut points) = (Vec::new(), Vec::with_capacity(ROWS_PER_INVERSION.min(rows)));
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
    for (comb, teeth) in teeth.chunks(shape.teeth).enumerate() {
        for_each_sum(teeth, |row, sum| write(comb << (shape.teeth - 1) | row, sum));
    }
    write(rows - 1, point);
    (0..).zip(tables).map(|(lane, table)| (on_curve >> lane & 1 == 1).then_some(table)).collect()
}

/// The rows of one point's table from `start` on, as many in each lane as share an inversion.
/// `start` is where another piece ended. The last row is a piece of its own.
pub fn tabulate_piece<F: Field>(cpu: F, shape: Shape, encoding: &Bytes, start: usize) -> Vec<Row> {
    const LOW_TEETH: usize = ROWS_PER_INVERSION.ilog2() as usize;
    let (point, comb) = (Point::decode(cpu, &[*encoding]).0, start >> (shape.teeth - 1));
    if comb == shape.combs {
        let mut last = Row::IDENTITY;
        Point::to_rows(cpu, &[point], |_, _, row| last = row);
        return vec![last];
    }
    let teeth = teeth(point, shape, comb + 1);
    let (top, lower) = teeth[comb * shape.teeth..].split_last().expect("a comb has teeth");
    // A lane's rows differ only in their low teeth, so the others add up to one top tooth.
    let mut top = *top;
    for (bit, tooth) in lower.iter().enumerate().skip(LOW_TEETH) {
        let is_minus = |lane: &usize| (start + (lane << LOW_TEETH)) >> bit & 1 == 0;
        let minus = (0..F::LANES).filter(is_minus).fold(0, |mask, lane| mask | 1 << lane);
        top = top.plus(&tooth.negate(minus).addend());
    }
    let mut points = vec![top; 1 << LOW_TEETH];
    for_each_sum(&[&lower[..LOW_TEETH], &[top]].concat(), |row, sum| points[row] = sum);
    let mut rows = vec![Row::IDENTITY; F::LANES << LOW_TEETH];
    Point::to_rows(cpu, &points, |index, lane, row| rows[lane << LOW_TEETH | index] = row);
    rows
}

/// Those of the first so many combs.
fn teeth<F: Field>(point: Point<F>, shape: Shape, combs: usize) -> Vec<Point<F>> {
    let mut teeth = vec![point; combs * shape.teeth];
    for i in 1..teeth.len() {
        teeth[i] = teeth[i - 1];
        for _ in 0..shape.columns {
            teeth[i].double();
        }
    }
    teeth
}

/// Visits the rows of one comb in Gray-code order, where each differs from the last in one sign.
fn for_each_sum<F: Field>(teeth: &[Point<F>], mut visit: impl FnMut(usize, Point<F>)) {
    let (top, lower) = teeth.split_last().expect("a comb has teeth");
    let mut sum = lower.iter().fold(*top, |sum, tooth| sum.plus(&tooth.negate(Mask::MAX).addend()));
    // Turning a tooth's plus into a minus takes it off twice, and the reverse adds it twice.
    let flip = |&(mut tooth): &Point<F>| {
        tooth.double();
        [tooth.negate(Mask::MAX).addend(), tooth.addend()]
    };
    let flips: Vec<_> = lower.iter().map(flip).collect();
    visit(0, sum);
    for step in 1..1usize << lower.len() {
        let (row, tooth) = (step ^ step >> 1, step.trailing_zeros() as usize);
        sum = sum.plus(&flips[tooth][row >> tooth & 1]);
        visit(row, sum);
    }
}
