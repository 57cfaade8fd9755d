//! Passkeys, wallets and batches: what counts, and why the rest does not.

use base64ct::{Base64UrlUnpadded, Encoding};
use quorate_crypto::SignatureError::*;
use quorate_crypto::{
    Algorithm, Assertion, Batch, BatchError, BulkVerifier, Claim, Hash, KeyError, PublicKey,
    SecretKey, Signature, SignatureError, TypedData,
};
use std::collections::BTreeSet;

fn key(algorithm: Algorithm) -> SecretKey {
    SecretKey::from_bytes(algorithm, &[7; 32]).unwrap()
}

fn founding(number: usize) -> Vec<u8> {
    [&b"quorate/1/found\0"[..], &Hash::of(&number.to_le_bytes()).0].concat()
}

fn vote(subject: u8) -> Vec<u8> {
    [&b"quorate/1/vote\0"[..], &[subject], &[7; 72], &[1]].concat()
}

/// The reference's verdict, which the bulk verifier must share.
fn judge(key: &PublicKey, message: &[u8], signature: &Signature) -> Result<(), SignatureError> {
    let verdict = key.check(message, signature);
    let in_bulk = BulkVerifier::new(0).verify(&[Claim { key, message, signature }]);
    assert_eq!(in_bulk, [verdict.is_ok()]);
    verdict
}

/// The verdict on an assertion that the passkey really made, with `from` replaced in its client data.
fn asserted(party: &str, flags: &[u8], from: &str, to: &str) -> Result<(), SignatureError> {
    let challenge = Base64UrlUnpadded::encode_string(&Hash::of(&vote(1)).0);
    let origin = SecretKey::ORIGIN;
    let client =
        format!(r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":"{origin}"}}"#);
    let client = client.replace(from, to);
    let authenticator = [&Hash::of(party.as_bytes()).0, flags, &[0, 0, 0, 9]].concat();
    let assertion = Assertion::new(&authenticator, client.as_bytes())?;
    let bare = key(Algorithm::P256).sign(&assertion.message());
    let der = p256::ecdsa::Signature::from_slice(bare.bare()).unwrap().to_der();
    judge(&key(Algorithm::Passkey).public_key(), &vote(1), &assertion.signed(der.as_bytes())?)
}

#[test]
fn a_passkey_counts_only_for_its_challenge_at_its_origin() {
    let edited = |from, to| asserted("approve.example.com", &[5], from, to);
    assert_eq!(edited("}", r#","other_keys_can_be_added_here":[{"origin":1}]}"#), Ok(()));
    assert_eq!(edited("https://", r"https:\/\/"), Ok(()), "Android escapes slashes");
    assert_eq!(edited(r#""challenge":""#, r#""challenge":"A"#), Err(Challenge));
    for other in [".com:8443", ".com:443", ".com/", ".COM", ".com.evil.net"] {
        assert_eq!(edited(".com", other), Err(Origin), "{other}");
    }
    assert_eq!(edited("https", "http"), Err(Origin));
    assert_eq!(asserted("evil.example.com", &[5], "approve", "evil"), Err(Origin));
    assert_eq!(edited("}", r#","crossOrigin":true}"#), Err(Framed));
    assert_eq!(edited("}", r#","topOrigin":"https://evil.net"}"#), Err(Framed));
    for (from, to) in [(".get", ".create"), ("{", r#"{"origin":"x","#), ("}", "}}"), ("{", " {")] {
        assert!(matches!(edited(from, to), Err(ClientData(_))), "{to}");
    }
    let padded = format!("}}{}", " ".repeat(1000));
    assert_eq!(edited("}", &padded), Err(LongAssertion));
}

#[test]
fn a_passkey_must_verify_its_user_for_the_very_host() {
    let flagged = |flags| asserted("approve.example.com", flags, "}", "}");
    for sound in [&[0x05][..], &[0x0d], &[0x1d], &[0x85, 0]] {
        assert_eq!(flagged(sound), Ok(()));
    }
    assert_eq!([flagged(&[1]), flagged(&[4])], [Err(UserNotVerified), Err(UserNotVerified)]);
    for unsound in [&[0x15][..], &[0x45], &[0x85], &[0x05, 0], &[]] {
        assert_eq!(flagged(unsound), Err(AuthenticatorData));
    }
    assert_eq!(asserted("example.com", &[5], "}", "}"), Err(RelyingParty));
}

#[test]
fn an_origin_is_spelt_as_browsers_do() {
    let spelt = |text: &str| text.parse::<quorate_crypto::Origin>().map(|it| it.to_string());
    assert_eq!(spelt("HTTPS://Approve.Example.com:443/").unwrap(), SecretKey::ORIGIN);
    assert_eq!(spelt("http://localhost:8080").unwrap(), "http://localhost:8080");
    for bad in [
        "http://a.com",
        "a.com",
        "https://1.2.3.4",
        "https://[::1]",
        "https://a.com/x",
        "https://u@a.com",
        "https://é.com",
    ] {
        assert_eq!(spelt(bad), Err(KeyError::Origin), "{bad}");
    }
}

#[test]
fn a_point_has_one_identity_under_all_its_names_and_signs_under_one() {
    let (plain, passkey) = (key(Algorithm::P256), key(Algorithm::Passkey));
    let elsewhere = "http://localhost".parse().unwrap();
    let moved = PublicKey::passkey(plain.public_key().as_bytes(), &elsewhere).unwrap();
    let names = [plain.public_key(), passkey.public_key(), moved];
    let other = |it| (1..7).map(move |n| SecretKey::from_bytes(it, &[n; 32]).unwrap().public_key());
    let strangers = BTreeSet::from_iter(Algorithm::ALL.into_iter().flat_map(other));
    for name in names {
        assert!(!name.is_among(&strangers));
        assert!(names.iter().all(|it| it.is_among(&(&strangers | &[name].into()))));
    }
    let verdicts = |by: &SecretKey| names.map(|it| judge(&it, &vote(1), &by.sign(&vote(1))));
    assert_eq!(verdicts(&plain), [Ok(()), Err(WrongEnvelope), Err(WrongEnvelope)]);
    assert_eq!(verdicts(&passkey), [Err(WrongEnvelope), Ok(()), Err(Origin)]);
}

#[test]
fn an_address_is_read_as_wallets_print_it() {
    let one = SecretKey::from_bytes(Algorithm::Ethereum, &[&[0; 31][..], &[1]].concat()).unwrap();
    let read = |digits: &str| format!("ethereum:{digits}").parse::<PublicKey>();
    let summed = "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf";
    for spelling in [summed, &summed[2..], &summed.to_lowercase(), &summed[2..].to_uppercase()] {
        assert_eq!(read(spelling), Ok(one.public_key()));
    }
    assert_eq!(read(&summed.replace("4552", "4525")), Err(KeyError::Checksum));
}

#[test]
fn a_wallets_answer_is_taken_with_either_v_and_either_s() {
    let wallet = key(Algorithm::Ethereum);
    for message in (0..8).map(founding) {
        let (typed, signature) = (TypedData::new(&message, None).unwrap(), wallet.sign(&message));
        assert_eq!(judge(&wallet.public_key(), &message, &signature), Ok(()));
        let mut bytes = *signature.bare();
        let parity = bytes[32] >> 7;
        bytes[32] &= 0x7f;
        let (r, s) = k256::ecdsa::Signature::from_slice(&bytes).unwrap().split_scalars();
        let high = k256::ecdsa::Signature::from_scalars(r, -s).unwrap().to_bytes();
        for (ecdsa, v) in [(&bytes[..], parity), (&bytes, 27 + parity), (&high, 28 - parity)] {
            assert_eq!(typed.signed(&[ecdsa, &[v]].concat()).as_ref(), Ok(&signature));
        }
        assert_eq!(typed.signed(&[&bytes[..], &[29]].concat()), Err(Forged));
    }
    assert_eq!(wallet.sign_about(&vote(1), None), Err(OtherOpen));
    assert_eq!(wallet.sign_about(b"quorate/1/epoch-receipt\0", None), Err(NotAnAct));
}

/// As RFC 6962 defines it.
fn root(messages: &[Vec<u8>]) -> Hash {
    if let [message] = messages {
        return Hash::of(&[&[0], &message[..]].concat());
    }
    let (left, right) = messages.split_at(messages.len().next_power_of_two() / 2);
    Hash::of(&[&[1][..], &root(left).0, &root(right).0].concat())
}

fn over_root(messages: &[Vec<u8>]) -> Vec<u8> {
    let count = (messages.len() as u64).to_be_bytes();
    [&b"quorate/1/batch\0"[..], &count, &root(messages).0].concat()
}

#[test]
fn each_message_of_a_batch_verifies_alone_by_any_kind_of_key() {
    for (count, algorithm) in (1..=18).zip(Algorithm::ALL.into_iter().cycle()) {
        let messages = Vec::from_iter((0..count).map(founding));
        let (batch, key) = (Batch::new(&messages).unwrap(), key(algorithm));
        assert_eq!(batch.message(), over_root(&messages));
        let signed = key.sign(&batch.message());
        for (at, message) in messages.iter().enumerate() {
            let signature = batch.signature_for(at, &signed);
            assert_eq!(signature.to_string().parse().as_ref(), Ok(&signature));
            assert_eq!(judge(&key.public_key(), message, &signature), Ok(()));
            assert!(judge(&key.public_key(), &founding(at + 1), &signature).is_err());
        }
    }
}

#[test]
fn no_changed_or_missing_byte_of_an_envelope_passes() {
    let messages = Vec::from_iter((0..5).map(founding));
    let batch = Batch::new(&messages).unwrap();
    for key in Algorithm::ALL.map(key) {
        let sound = batch.signature_for(2, &key.sign(&batch.message())).as_bytes().to_vec();
        let passes = |bytes: &[u8]| {
            bytes.try_into().and_then(|it| judge(&key.public_key(), &messages[2], &it)).is_ok()
        };
        assert!(passes(&sound) && !passes(&[&sound[..], &[0]].concat()));
        for at in 0..sound.len() {
            let mut changed = sound.clone();
            changed[at] ^= 1;
            assert!(!passes(&changed) && !passes(&sound[..at]), "byte {at} by {key:?}");
        }
    }
}

#[test]
fn a_plain_key_takes_no_other_keys_envelope() {
    let (plain, wallet) = (key(Algorithm::Ed25519), key(Algorithm::Ethereum).public_key());
    let batch = Batch::new([vote(2)]).unwrap();
    let assertion = key(Algorithm::Passkey).sign(&vote(2));
    let padded =
        |it: Signature| Signature::try_from(&[it.bare(), assertion.envelope()].concat()[..]);
    for signature in [
        plain.sign(&vote(2)).with_open(&wallet, Vec::new),
        padded(plain.sign(&vote(2))).unwrap(),
        batch.signature_for(0, &padded(plain.sign(&batch.message())).unwrap()),
    ] {
        assert_eq!(judge(&plain.public_key(), &vote(2), &signature), Err(WrongEnvelope));
    }
}

#[test]
fn a_batch_cannot_hide_a_payment() {
    assert_eq!(Batch::new([vote(2), vote(1)]).err(), Some(BatchError::NotGovernance));
    assert_eq!(Batch::new([[0; 0]; 0]).err(), Some(BatchError::Size(0)));
    assert_eq!(Batch::new((0..65_537).map(founding)).err(), Some(BatchError::Size(65_537)));
    let key = key(Algorithm::Ed25519);
    let hidden = Batch::new([vote(2)]).unwrap().signature_for(0, &key.sign(&over_root(&[vote(1)])));
    assert_eq!(judge(&key.public_key(), &vote(1), &hidden), Err(NotGovernance));
}
