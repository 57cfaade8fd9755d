//! Many Ed25519 signatures by one key, the same bytes as `ed25519-dalek` gives.
//!
//! Only the nonces' points are computed here, several at a time and in constant time, by
//! `engine::blind`. The hashes and the arithmetic on secret scalars are the libraries'.
//!
//! Nonces are deterministic. So a wrong point or challenge, beside the right signature of the same
//! message, would give the key away. Therefore each signature is verified before it is returned. The
//! verifier hashes and reduces with code of its own, so it cannot repeat a mistake in the challenge.

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
#[allow(unsafe_code)]
mod steps;

use crate::challenge::L;
use crate::engine::{Bytes, Row, Shape, Transcript};
use crate::key::Encoded;
use crate::{BulkVerifier, Claim, Engine, PublicKey, Signature};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use ed25519_dalek::SigningKey;
use sha2::{Digest, Sha512};
use std::{hint::black_box, sync::LazyLock};
use zeroize::Zeroizing;

/// A call costs two inversions and full sets of lanes, so dalek is quicker for fewer.
const LEAST_MESSAGES: usize = 3;

static BASE: LazyLock<Vec<Row>> = LazyLock::new(|| {
    let mut tables =
        Engine::chosen().0.tabulate(Shape::BLIND_BASE, &[ED25519_BASEPOINT_COMPRESSED.0]);
    tables.pop().flatten().expect("the base point is on the curve")
});

/// `None` leaves the messages to dalek.
pub(crate) fn sign_all(
    engine: Engine,
    key: &SigningKey,
    messages: &[&[u8]],
    checker: &BulkVerifier,
) -> Option<Vec<Signature>> {
    if engine.0.lanes() == 1 || messages.len() < LEAST_MESSAGES {
        return None;
    }
    let signatures = sign_unchecked(engine, key, messages);
    let key = &PublicKey(Encoded::Ed25519(key.verifying_key().to_bytes()));
    let claims = signatures.iter().zip(messages);
    let claims = claims.map(|(signature, message)| Claim { key, message, signature });
    let is_right = !checker.verify(&Vec::from_iter(claims)).contains(&false);
    assert!(is_right, "a signature came out wrong, and would give the key away");
    Some(signatures)
}

/// All that sees a secret. `steps` tests that its compiled code takes one path, whatever the key.
fn sign_unchecked(engine: Engine, key: &SigningKey, messages: &[&[u8]]) -> Vec<Signature> {
    let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(key.as_bytes())));
    let (secret, public) = (Zeroizing::new(key.to_scalar()), key.verifying_key().to_bytes());
    let nonce = |message: &&[u8]| {
        let digest = Sha512::new().chain_update(&expanded[32..]).chain_update(message).finalize();
        Scalar::from_bytes_mod_order_wide(&Zeroizing::new(digest.into()))
    };
    let nonces = Zeroizing::new(Vec::from_iter(messages.iter().map(nonce)));
    let odd_nonces = Zeroizing::new(Vec::from_iter(nonces.iter().map(made_odd)));
    let points = engine.0.multiply_blindly(&BASE, &odd_nonces);

    let signatures = points.iter().zip(messages).zip(&*nonces).map(|((r, message), nonce)| {
        let digest = Transcript { r, key: &public, message }.digest();
        let s = Scalar::from_bytes_mod_order_wide(&digest) * *secret + nonce;
        Signature::from(bytemuck::cast::<_, [u8; 64]>([*r, s.to_bytes()]))
    });
    signatures.collect()
}

/// The scalar, plus L if it is even. The base point's order is L, so both give the same point.
fn made_odd(scalar: &Scalar) -> Bytes {
    let words = scalar.as_bytes().as_chunks().0;
    let is_even = black_box(u64::from(words[0][0] & 1).wrapping_sub(1));
    let mut carry = false;
    let sum: [[u8; 8]; 4] = std::array::from_fn(|i| {
        let word;
        (word, carry) = u64::from_le_bytes(words[i]).carrying_add(L[i] & is_even, carry);
        word.to_le_bytes()
    });
    bytemuck::cast(sum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::EdwardsPoint;
    use ed25519_dalek::Signer;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn every_count_of_messages_is_signed_as_dalek_signs_it() {
        let mut rng = StdRng::seed_from_u64(0);
        let bytes: Vec<u8> = (0..400).map(|_| rng.random()).collect();
        for engine in Engine::available() {
            let checker = BulkVerifier::on(engine, 1 << 20);
            for count in (0..40).chain([300]) {
                let key = SigningKey::from_bytes(&rng.random());
                let messages = (0..count).map(|_| &bytes[..rng.random_range(0..400)]);
                let messages = Vec::from_iter(messages);
                let expected = messages.iter().map(|it| Signature::from(key.sign(it).to_bytes()));
                let is_ours = engine.name() != "portable" && count >= LEAST_MESSAGES;
                assert_eq!(
                    sign_all(engine, &key, &messages, &checker),
                    is_ours.then(|| expected.collect())
                );
            }
        }
    }

    #[test]
    fn extreme_nonces_give_the_points_that_dalek_gives() {
        let powers = std::iter::successors(Some(Scalar::ONE), |it| Some(it + it)).take(253);
        let nonces = Vec::from_iter(powers.flat_map(|it| [it, -it, it - Scalar::ONE]));
        let odd = Vec::from_iter(nonces.iter().map(made_odd));
        let points = nonces.iter().map(|it| EdwardsPoint::mul_base(it).compress().0);
        let points = Vec::from_iter(points);
        for Engine(engine) in Engine::available().filter(|it| it.0.lanes() > 1) {
            assert!(engine.multiply_blindly(&BASE, &odd) == points, "{}", engine.name());
        }
    }
}
