//! The columns of a product, for WebAssembly, where each 128-bit product is a call into a library.
//!
//! Every limb is cut into two halves of 26 bits. Karatsuba's identity then gives the very same columns
//! from three products of halves. A sum of two halves is below 2^27, and a column has 77 terms at most
//! by weight, so nothing reaches 2^61.
//!
//! It gains only if the product stays a function of its own: see `journal/clients/speed.md`.

const HALF: u64 = (1 << 26) - 1;

/// Those of tight limbs. `narrow` gives the columns of limbs below 2^27.
#[inline(always)]
pub fn columns(
    a: &[u64; 5],
    b: &[u64; 5],
    narrow: impl Fn(&[u64; 5], &[u64; 5]) -> [u64; 5],
) -> [u128; 5] {
    let low = narrow(&unrolled!(5, |i| a[i] & HALF), &unrolled!(5, |i| b[i] & HALF));
    let high = narrow(&unrolled!(5, |i| a[i] >> 26), &unrolled!(5, |i| b[i] >> 26));
    let sum = |limb: u64| (limb & HALF) + (limb >> 26);
    let both = narrow(&unrolled!(5, |i| sum(a[i])), &unrolled!(5, |i| sum(b[i])));
    unrolled!(5, |k| {
        let middle = both[k] - low[k] - high[k] + (low[k] >> 26);
        u128::from(high[k] + (middle >> 26)) << 52
            | u128::from((middle & HALF) << 26 | low[k] & HALF)
    })
}

#[test]
fn they_equal_those_of_wide_products() {
    use super::portable::{of_product, of_square};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let (mut rng, most) = (StdRng::seed_from_u64(1), (1 << 52) - 1);
    let mut limb = |_| [0, HALF, HALF + 1, most, rng.random_range(0..most)][rng.random_range(0..5)];
    let drawn = std::iter::repeat_with(|| [0; 2].map(|_| [0; 5].map(&mut limb)));
    for [a, b] in drawn.take(20_000).chain([[[most; 5]; 2]]) {
        assert_eq!(columns(&a, &b, of_product), of_product(&a, &b));
        assert_eq!(columns(&a, &a, |a, _| of_square(a)), of_square(&a));
    }
}
