//! Keys and the reference verdict, through the public API.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use quorate_crypto::{Algorithm, KeyError, PublicKey, SecretKey, Signature};

fn key(algorithm: Algorithm) -> SecretKey {
    SecretKey::from_bytes(algorithm, &[7; 32]).unwrap()
}

#[test]
fn keys_survive_every_encoding() {
    for secret in [Algorithm::Ed25519, Algorithm::P256].map(key) {
        let public = secret.public_key();
        assert_eq!(public.check_enrollable(), Ok(()));
        assert_eq!(format!(" {public}\r\n").to_uppercase().parse(), Ok(public));
        assert_eq!(PublicKey::from_bytes(public.as_bytes()), Ok(public));
        let restored = SecretKey::from_pkcs8_der(&secret.to_pkcs8_der()).unwrap();
        assert!(public.verify(b"yes", &restored.sign(b"yes")));
        assert!(!public.verify(b"no", &restored.sign(b"yes")));
        assert!(!public.verify(b"yes", &Signature::ZERO));
    }
}

#[test]
fn a_key_must_be_of_the_algorithm_it_names() {
    let ed25519 = key(Algorithm::Ed25519).public_key().to_string();
    let p256 = key(Algorithm::P256).public_key().to_string();
    let uncompressed_tag = format!("p256:04{}", &p256[7..]);
    for text in
        [ed25519.replace("ed25519", "p256"), p256.replace("p256", "ed25519"), uncompressed_tag]
    {
        assert_eq!(text.parse::<PublicKey>(), Err(KeyError::Malformed), "{text}");
    }
}

#[test]
fn p256_accepts_both_forms_of_s() {
    let secret = key(Algorithm::P256);
    let (r, s) =
        p256::ecdsa::Signature::from_slice(secret.sign(b"yes").bare()).unwrap().split_scalars();
    for s in [s, -s] {
        let signature = p256::ecdsa::Signature::from_scalars(r, s).unwrap();
        assert!(secret.public_key().verify(b"yes", &signature.into()));
    }
}

#[test]
fn weak_keys_cannot_be_enrolled() {
    let mixed = EIGHT_TORSION[1..].iter().map(|torsion| torsion + ED25519_BASEPOINT_POINT);
    let ed25519 = mixed.chain(EIGHT_TORSION).map(|point| point.compress().0.to_vec());
    let x_above_modulus = [&[2][..], &[0xff; 32]].concat();
    let x_off_curve = [&[2][..], &[0; 31], &[1]].concat();
    for bytes in ed25519.chain([x_above_modulus, x_off_curve]) {
        assert_eq!(PublicKey::from_bytes(&bytes).unwrap().check_enrollable(), Err(KeyError::Weak));
    }
}
