//! The kinds of signature on which Ed25519 verifiers are known to differ, or have gone wrong.
//!
//! Each is built here with the verdict that the strict rule gives it, so the reference is tested too.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::traits::{Identity, IsIdentity};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use num_bigint::BigUint;
use quorate_crypto::{BulkVerifier, Claim, Engine, PublicKey, Signature};
use sha2::{Digest, Sha512};

type Bytes = [u8; 32];

/// A key or a nonce: a multiple of the base point, a point of small order, and their sum as sent.
#[derive(Clone, Copy)]
struct Point {
    logarithm: Scalar,
    torsion: EdwardsPoint,
    bytes: Bytes,
}

impl Point {
    fn mixed(logarithm: u64, torsion: EdwardsPoint) -> Self {
        let logarithm = Scalar::from(logarithm);
        let bytes = (EdwardsPoint::mul_base(&logarithm) + torsion).compress().0;
        Self { logarithm, torsion, bytes }
    }

    fn prime(logarithm: u64) -> Self {
        Self::mixed(logarithm, EdwardsPoint::identity())
    }

    /// Every spelling of every point of small order: also with y above the modulus, or x as minus zero.
    fn all_of_small_order() -> Vec<Self> {
        let canonical = EIGHT_TORSION.map(|point| point.compress().0);
        let unreduced = [0u8, 1].map(|y| bytes(modulus() + y));
        let mut all = Vec::from_iter(canonical.into_iter().chain(unreduced));
        all.extend(all.clone().into_iter().map(|it| flipped(it, 255)));
        all.sort_unstable();
        all.dedup();
        assert_eq!(all.len(), 14);
        let point = |bytes| {
            let torsion = CompressedEdwardsY(bytes).decompress().unwrap();
            Self { logarithm: Scalar::ZERO, torsion, bytes }
        };
        all.into_iter().map(point).collect()
    }

    fn respelled(self) -> Self {
        Self::mixed(0, self.torsion)
    }
}

fn modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn order() -> BigUint {
    BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8
}

fn bytes(number: BigUint) -> Bytes {
    let mut bytes = number.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

fn flipped(mut bytes: Bytes, bit: usize) -> Bytes {
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes
}

#[derive(Clone, Debug)]
struct Case {
    key: Bytes,
    r: Bytes,
    s: Bytes,
    message: Vec<u8>,
}

/// A signature that passes the equation with the cofactor, and whether it passes without.
fn sign(key: Point, nonce: Point, message: Vec<u8>) -> (Case, bool) {
    let digest = Sha512::digest([&nonce.bytes[..], &key.bytes, &message].concat());
    let k = Scalar::from_bytes_mod_order_wide(&digest.into());
    let s = (nonce.logarithm + k * key.logarithm).to_bytes();
    let is_exact = (nonce.torsion + k * key.torsion).is_identity();
    (Case { key: key.bytes, r: nonce.bytes, s, message }, is_exact)
}

/// Tries messages until the torsion cancels, or until it does not. Some pairs allow only one of these.
fn grind(key: Point, nonce: Point, exact: bool) -> Option<Case> {
    let mut signed = (0..=u8::MAX).map(|message| sign(key, nonce, vec![message]));
    signed.find(|(_, is_exact)| *is_exact == exact).map(|(case, _)| case)
}

fn honest(message: Vec<u8>) -> Case {
    sign(Point::prime(7), Point::prime(11), message).0
}

/// Judges each case alone and in one batch with honest ones, whose key earns a table meanwhile.
#[track_caller]
fn assert_verdict(expected: bool, cases: impl IntoIterator<Item = Case>) {
    let cases = cases.into_iter().flat_map(|case| [(case, expected), (honest(vec![1]), true)]);
    let parse = |(case, expected): (Case, bool)| {
        let signature = Signature::try_from([case.r, case.s].as_flattened()).unwrap();
        (PublicKey::from_bytes(&case.key).unwrap(), signature, case, expected)
    };
    let cases: Vec<_> = cases.map(parse).collect();
    assert!(!cases.is_empty());
    let claims: Vec<_> = (cases.iter())
        .map(|(key, signature, case, _)| Claim { key, message: &case.message, signature })
        .collect();
    for (key, signature, case, expected) in &cases {
        assert_eq!(key.verify(&case.message, signature), *expected, "the reference, on {case:?}");
    }
    for verifier in Engine::available().map(|engine| BulkVerifier::on(engine, usize::MAX)) {
        for batch in [claims.len(), 1] {
            let verdicts = claims.chunks(batch).flat_map(|claims| verifier.verify(claims));
            for (verdict, (.., case, expected)) in verdicts.zip(&cases) {
                assert_eq!(verdict, *expected, "{}, on {case:?}", verifier.engine());
            }
        }
    }
}

fn mixed_points(logarithm: u64) -> impl Iterator<Item = Point> + Clone {
    EIGHT_TORSION[1..].iter().map(move |torsion| Point::mixed(logarithm, *torsion))
}

fn grind_all(
    keys: impl IntoIterator<Item = Point>,
    nonces: impl Iterator<Item = Point> + Clone,
    exact: bool,
) -> impl Iterator<Item = Case> {
    let pairs = keys.into_iter().flat_map(move |key| nonces.clone().map(move |nonce| (key, nonce)));
    pairs.filter_map(move |(key, nonce)| grind(key, nonce, exact))
}

#[test]
fn a_key_of_small_order_signs_nothing() {
    let small = Point::all_of_small_order();
    let nonces = mixed_points(11).chain([Point::prime(11)]).chain(small.clone());
    assert_verdict(false, grind_all(small, nonces, true));
}

#[test]
fn a_nonce_of_small_order_is_refused_though_the_equation_holds() {
    let keys = mixed_points(7).chain([Point::prime(7)]);
    assert_verdict(false, grind_all(keys, Point::all_of_small_order().into_iter(), true));
}

/// Some verifiers hash a point as they would have encoded it, and not as it was sent.
#[test]
fn another_spelling_of_a_point_is_refused_whichever_was_hashed() {
    let (key, nonce) = (Point::mixed(7, EIGHT_TORSION[1]), Point::prime(11));
    let cases = Point::all_of_small_order().into_iter().flat_map(|odd| {
        let as_nonce = Case { r: odd.bytes, ..grind(key, odd.respelled(), true).unwrap() };
        [as_nonce, Case { key: odd.bytes, ..grind(odd.respelled(), nonce, true).unwrap() }]
    });
    assert_verdict(false, cases);
}

#[test]
fn torsion_is_accepted_exactly_when_it_cancels() {
    let keys = || mixed_points(7).chain([Point::prime(7)]);
    let nonces = || mixed_points(11).chain([Point::prime(11)]);
    assert_verdict(true, grind_all(keys(), nonces(), true));
    assert_verdict(false, grind_all(keys(), nonces(), false));
}

#[test]
fn s_must_be_reduced() {
    let aliases = |case: Case| {
        let s = BigUint::from_bytes_le(&case.s);
        (1..=14u8).map(move |times| Case { s: bytes(&s + order() * times), ..case.clone() })
    };
    assert_verdict(false, (0..16).map(|message| honest(vec![message])).flat_map(aliases));
}

#[test]
fn no_bit_of_the_signature_the_key_or_the_message_may_change() {
    let case = honest(vec![0; 32]);
    let changes = |bit| {
        [
            Case { r: flipped(case.r, bit), ..case.clone() },
            Case { s: flipped(case.s, bit), ..case.clone() },
            Case { key: flipped(case.key, bit), ..case.clone() },
            Case { message: flipped([0; 32], bit).into(), ..case.clone() },
        ]
    };
    assert_verdict(false, (0..256).flat_map(changes));
}

#[test]
fn special_numbers_are_no_signature() {
    let around = |number: BigUint| [&number - 1u8, &number + 1u8, number].map(bytes);
    let numbers = [1u8.into(), order(), modulus(), BigUint::from(1u8) << 252].map(around);
    let numbers = [numbers.as_flattened(), &[[0xff; 32]]].concat();
    let pairs = numbers.iter().flat_map(|r| numbers.iter().map(move |s| (*r, *s)));
    assert_verdict(false, pairs.map(|(r, s)| Case { r, s, ..honest(vec![1]) }));
}

/// SHA-512 pads differently at 112 and 128 bytes of each block, and lanes differ in their lengths.
#[test]
fn a_message_may_have_any_length() {
    let messages = || (0..=400).chain([1023, 1024, 65_537]).map(|length| vec![0x80; length]);
    assert_verdict(true, messages().map(honest));
    let longer =
        |message: Vec<u8>| Case { message: [&message[..], &[0]].concat(), ..honest(message) };
    assert_verdict(false, messages().map(longer));
}
