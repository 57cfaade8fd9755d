//! The portable curve: `curve25519-dalek`, with half the doublings done in advance.

use super::{Bytes, Curve, Equation};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{HalfWidthScalar, Scalar};

pub(super) struct SplitKey;

impl Curve for SplitKey {
    const NAME: &str = "portable";
    /// `-A` and `-[2^128]A`.
    type Table = [EdwardsPoint; 2];

    fn prepare(&self, keys: &[Bytes]) -> Vec<Option<Box<Self::Table>>> {
        let shift = Scalar::from(u128::MAX) + Scalar::ONE;
        let prepare = |key: &Bytes| {
            let low = -CompressedEdwardsY(*key).decompress()?;
            let high =
                EdwardsPoint::vartime_double_scalar_mul_basepoint(&shift, &low, &Scalar::ZERO);
            Some(Box::new([low, high]))
        };
        keys.iter().map(prepare).collect()
    }

    fn evaluate(&self, equations: &[Equation<'_, Self::Table>]) -> Vec<Bytes> {
        let evaluate = |Equation { s, k, key: [low, high] }: &Equation<'_, Self::Table>| {
            let half = |i: usize| HalfWidthScalar::from_bytes(k.as_chunks().0[i]);
            let s = Scalar::from_bytes_mod_order(*s);
            EdwardsPoint::vartime_triple_scalar_mul_basepoint(&half(0), low, &half(1), high, &s)
        };
        let points: Vec<_> = equations.iter().map(evaluate).collect();
        EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|point| point.0).collect()
    }
}
