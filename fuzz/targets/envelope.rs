//! A key, a message and a signature. Half of the inputs are signed again by a passkey or a wallet,
//! so that what the fuzzer made of an assertion or an open reaches every check.

#![no_main]

use quorate_crypto::{
    Algorithm, Assertion, Claim, Hash, Origin, PublicKey, SecretKey, Signature, TypedData,
};
use quorate_fuzz::VERIFIER;
use std::sync::LazyLock;

static KEYS: LazyLock<[SecretKey; 4]> =
    LazyLock::new(|| Algorithm::ALL.map(|it| SecretKey::from_bytes(it, &[7; 32]).unwrap()));

fn judge(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let is_valid = key.verify(message, signature);
    assert_eq!(VERIFIER.verify(&[Claim { key, message, signature }]), [is_valid]);
    assert_eq!(signature.to_string().parse().as_ref(), Ok(signature));
    is_valid
}

fn as_a_passkey(message: &[u8], authenticator: &[u8], client: &[u8]) {
    let [_, plain, passkey, _] = &*KEYS;
    let Ok(assertion) = Assertion::new(authenticator, client) else { return };
    let sized = |it: &[u8]| [&(it.len() as u64).to_be_bytes(), it].concat();
    let bare = plain.sign(&assertion.message());
    let whole = [bare.as_bytes(), &[1], &sized(authenticator), &sized(client)].concat();
    if judge(&passkey.public_key(), message, &whole[..].try_into().unwrap()) {
        assert_eq!(authenticator[32] & 5, 5);
        // This is stricter about the fields that are ignored, such as a number out of range.
        if let Ok(fields) = serde_json::from_slice::<serde_json::Value>(client) {
            assert!(fields["origin"] == SecretKey::ORIGIN && fields["crossOrigin"] != true);
        }
    }
}

fn as_a_wallet(open: &[u8]) {
    let message = [&b"quorate/1/open\0"[..], &Hash::of(open).0, &[0; 8]].concat();
    if let Ok(signature) = KEYS[3].sign_about(&message, Some(open)) {
        assert!(judge(&KEYS[3].public_key(), &message, &signature));
        let shown = TypedData::new(&message, Some(open)).unwrap().to_json();
        assert!(!shown["message"]["payload"].as_str().unwrap().contains(['\0', '\u{202e}']));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((kind, [message, first, second])) = postcard::from_bytes::<(u8, [&[u8]; 3])>(input)
    else {
        return;
    };
    match (kind % 4, PublicKey::from_bytes(first), Signature::try_from(second)) {
        (0, Ok(key), Ok(signature)) => _ = judge(&key, message, &signature),
        (1, ..) => as_a_passkey(message, first, second),
        (2, ..) => as_a_wallet(first),
        _ => {
            if let Ok(key) = String::from_utf8_lossy(first).parse::<PublicKey>() {
                assert_eq!(key.to_string().parse(), Ok(key));
            }
            if let Ok(origin) = String::from_utf8_lossy(second).parse::<Origin>() {
                assert_eq!(origin.to_string().parse(), Ok(origin));
            }
        }
    }
});
