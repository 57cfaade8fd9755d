//! Points of edwards25519, eight at a time, by the formulas of Hisil, Wong, Carter and Dawson.
//!
//! The formulas are complete: they hold for any two points of the curve, equal, opposite or of
//! small order, and never make Z zero.

use super::field::{Loose, Tight};
use super::lanes::{self, LANES, Mask, splat};
use crate::bulk::Bytes;
use std::arch::x86_64::_mm512_mask_or_epi64;

/// x = E/G and y = H/F: the result of an addition or a doubling before its last products, of which
/// the next step computes only those it needs.
#[derive(Clone, Copy)]
pub struct Point {
    e: Tight,
    f: Tight,
    g: Tight,
    h: Tight,
}

/// x = X/Z, y = Y/Z and xy = T/Z, in the form that the left side of an addition wants.
struct Extended {
    y_plus_x: Tight,
    y_minus_x: Tight,
    t: Tight,
    z: Loose,
}

/// One point as a table holds it: (y + x)/2, (y - x)/2 and dxy. The halves spare a doubling of Z.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Row(pub [Bytes; 3]);

impl Point {
    pub const IDENTITY: Self = Self { e: Tight::ZERO, f: Tight::ONE, g: Tight::ONE, h: Tight::ONE };

    /// Decodes by RFC 8032 section 5.1.3, and says which lanes are on the curve. The caller has
    /// ruled out y >= p and x = 0.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn decode(encodings: [&Bytes; LANES]) -> (Self, Mask) {
        let words = lanes::load(encodings);
        let (y, one) = (Tight::from_words(&words), Tight::ONE.loose());
        let yy = y.square();
        let (u, v) = (yy.minus(&one), yy.tight().mul(&Tight::D).plus(&one));
        // Either x or x sqrt(-1) is a root of u/v, if it has one.
        let x = u.times(&v).pow_p58().times(&u);
        let vxx = x.square().tight().mul(&v);
        let (direct, turned) = (vxx.minus(&u.loose()).is_zero(), vxx.plus(&u.loose()).is_zero());
        let x = x.unless(turned, &x.times(&Tight::SQRT_MINUS_ONE));
        let x = x.unless(x.is_odd() ^ lanes::has_bit(words[3], 63), &x.negate());
        (Self { e: x, f: Tight::ONE, g: Tight::ONE, h: y }, direct | turned)
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn encode_all(points: &[Self]) -> Vec<[Bytes; LANES]> {
        let mut encodings = Vec::with_capacity(points.len());
        Self::for_each_affine(points, &Tight::ONE, |x, y| {
            let mut words = y.tight().to_words();
            words[3] = _mm512_mask_or_epi64(words[3], x.tight().is_odd(), words[3], splat(1 << 63));
            encodings.push(lanes::store(words));
        });
        encodings
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn to_rows(points: &[Self]) -> Vec<[Row; LANES]> {
        let mut rows = Vec::with_capacity(points.len());
        let two_d = Tight::D.loose().plus(&Tight::D.loose()).loose();
        let four_d = two_d.plus(&two_d);
        Self::for_each_affine(points, &Tight::HALF, |x, y| {
            let plus = lanes::store(y.plus(&x).to_words());
            let minus = lanes::store(y.minus(&x).to_words());
            let dxy = lanes::store(x.tight().times(&y.tight()).times(&four_d).to_words());
            rows.push(std::array::from_fn(|lane| Row([plus[lane], minus[lane], dxy[lane]])));
        });
        rows
    }

    /// Hands `each` the x and y of one point after another, both times `scale`.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    fn for_each_affine(points: &[Self], scale: &Tight, mut each: impl FnMut(Loose, Loose)) {
        let mut inverses = Vec::with_capacity(points.len());
        for point in points {
            inverses.push(point.f.times(&point.g));
        }
        Tight::invert_all(&mut inverses, scale);
        for (Self { e, f, g, h }, inverse) in points.iter().zip(&inverses) {
            each(e.times(f).mul(inverse), g.times(h).mul(inverse));
        }
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn negate(&self) -> Self {
        Self { e: self.e.negate(), ..*self }
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn unless(&self, mask: Mask, other: &Self) -> Self {
        Self {
            e: self.e.unless(mask, &other.e),
            f: self.f.unless(mask, &other.f),
            g: self.g.unless(mask, &other.g),
            h: self.h.unless(mask, &other.h),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn double(&mut self) {
        let (x, y, z) = (self.e.mul(&self.f), self.g.mul(&self.h), self.f.times(&self.g));
        let (xx, yy, zz) = (x.tight().square(), y.tight().square(), z.square());
        let sum_squared = x.plus(&y).square();
        (self.h, self.g) = (yy.plus(&xx), yy.minus(&xx));
        (self.e, self.f) = (sum_squared.minus(&self.h.loose()), zz.twice_minus(&self.g.loose()));
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    fn extend(&self) -> Extended {
        let (x, y) = (self.e.mul(&self.f), self.g.mul(&self.h));
        let (t, z) = (self.e.times(&self.h), self.f.mul(&self.g));
        Extended { y_plus_x: y.plus(&x), y_minus_x: y.minus(&x), t, z }
    }

    /// Adds each lane's row, or subtracts it in the lanes of `negative`.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn add_rows(&mut self, rows: [&Row; LANES], negative: Mask) {
        let field = |i: usize| Tight::load(rows.map(|row| &row.0[i]));
        let (plus, minus, left) = (field(0), field(1), self.extend());
        // Negating x swaps the row's first two fields, and negates the third.
        let a = left.y_minus_x.mul(&minus.unless(negative, &plus));
        let b = left.y_plus_x.mul(&plus.unless(negative, &minus));
        let Self { e, f, g, h } = Self::sum(&a, &b, &left.t.mul(&field(2)), &left.z);
        *self = Self { e, f: f.unless(negative, &g), g: g.unless(negative, &f), h };
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn plus(&self, right: &Addend) -> Self {
        let left = self.extend();
        let (a, b) = (left.y_minus_x.mul(&right.y_minus_x), left.y_plus_x.mul(&right.y_plus_x));
        Self::sum(&a, &b, &left.t.mul(&right.two_d_t), &left.z.tight().mul(&right.two_z))
    }

    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    pub fn addend(&self) -> Addend {
        let Extended { y_plus_x, y_minus_x, t, z } = self.extend();
        let dt = t.mul(&Tight::D);
        Addend { y_plus_x, y_minus_x, two_d_t: dt.plus(&dt), two_z: z.plus(&z) }
    }

    /// The end of an addition, from the paper's A, B, C and D.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512ifma")]
    fn sum(a: &Loose, b: &Loose, c: &Loose, d: &Loose) -> Self {
        Self { e: b.minus(a), f: d.minus(c), g: d.plus(c), h: b.plus(a) }
    }
}

/// A point in the form that the right side of an addition wants.
pub struct Addend {
    y_plus_x: Tight,
    y_minus_x: Tight,
    two_d_t: Tight,
    two_z: Tight,
}
