//! Ed25519 eight signatures at a time, one in each 64-bit lane of AVX-512 with IFMA.
//!
//! Lanes never mix, so a verdict cannot depend on its neighbours. Nothing here is constant-time;
//! it only ever sees public values.
//!
//! From the bottom up: `lanes` moves bytes in and out of registers, `field` and `point` are the
//! arithmetic, `comb` is the table of a key and the multiplication by it, and `sha512` the hash.
//!
//! The only `unsafe` is here and in `lanes`. Here it says that the CPU has the instructions, and
//! the compiler checks that no other way leads in. There it is one load and two casts.

mod comb;
mod field;
#[allow(unsafe_code)]
mod lanes;
mod point;
mod sha512;

use crate::bulk::{Bytes, Curve, Equation};
use crate::challenge::Transcript;

/// Proof that this CPU runs the code in this module.
#[derive(Clone, Copy)]
pub(crate) struct Ifma(());

#[allow(unsafe_code)]
impl Ifma {
    pub fn detect() -> Option<Self> {
        let able = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        able.then_some(Self(()))
    }

    pub fn digests(self, transcripts: &[Transcript<'_>]) -> Vec<[u8; 64]> {
        // SAFETY: `self` exists only if the CPU has every feature that this module enables.
        unsafe { sha512::digests(transcripts) }
    }
}

#[allow(unsafe_code)]
impl Curve for Ifma {
    const NAME: &str = "avx512-ifma";
    type Table = comb::KeyTable;

    fn prepare(&self, keys: &[Bytes]) -> Vec<Option<Box<Self::Table>>> {
        // SAFETY: as for `digests`.
        unsafe { comb::prepare(keys) }
    }

    fn evaluate(&self, equations: &[Equation<'_, Self::Table>]) -> Vec<Bytes> {
        // SAFETY: as for `digests`.
        unsafe { comb::evaluate(equations) }
    }
}
