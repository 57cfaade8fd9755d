//! Passkeys, which sign a WebAuthn assertion whose challenge is the hash of the message.
//!
//! A passkey displays nothing, so whoever serves the page chooses what it signs. The key therefore
//! names the one origin where it counts, by eight bytes of that origin's hash. So few are enough,
//! because the relying party must be the origin's very host. An authenticator signs for one relying
//! party only, which leaves a hostile page 65,535 ports to try, and not 2^64 names.
//!
//! The signature counter is ignored, since a proof is checked with no state.

use crate::key::{Encoded, verify_p256};
use crate::reader::put_bytes;
use crate::signature::Envelope;
use crate::{Hash, KeyError, PublicKey, Signature, SignatureError};
use base64ct::{Base64UrlUnpadded, Encoding};
use p256::ecdsa::{SigningKey, VerifyingKey, signature::Signer};
use pkcs8::DecodePublicKey;
use quorate_planted::planted;
use serde::Deserialize;
use std::{fmt, str::FromStr};

pub(crate) const POINT_BYTES: usize = 33;
/// The point, and then the start of the origin's hash.
pub(crate) const KEY_BYTES: usize = POINT_BYTES + 8;
const MAX_ASSERTION_BYTES: usize = 1024;

// The flags of authenticator data.
const PRESENT: u8 = 1;
const VERIFIED: u8 = 1 << 2;
const MAY_BACK_UP: u8 = 1 << 3;
const BACKED_UP: u8 = 1 << 4;
const HAS_CREDENTIAL: u8 = 1 << 6;
const HAS_EXTENSIONS: u8 = 1 << 7;

/// Where a page can use passkeys, spelt as browsers do: `https://approve.example.com`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Origin {
    text: String,
    host: String,
}

impl FromStr for Origin {
    type Err = KeyError;

    /// Also takes capitals, the scheme's own port and a last slash, which browsers leave out.
    fn from_str(given: &str) -> Result<Self, KeyError> {
        let given = given.trim().trim_end_matches('/').to_ascii_lowercase();
        let (scheme, place) = given.split_once("://").ok_or(KeyError::Origin)?;
        let usual_port = if scheme == "https" { "443" } else { "80" };
        let (host, port) = place.split_once(':').unwrap_or((place, usual_port));
        let port = port.parse::<u16>().map_err(|_| KeyError::Origin)?.to_string();
        let is_label = |it: &str| {
            !it.is_empty() && it.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c))
        };
        let top = host.rsplit_once('.').map_or(host, |(_, top)| top);
        let is_name = host.split('.').all(is_label) && !top.bytes().all(|c| c.is_ascii_digit());
        let is_secure = scheme == "https" || (scheme, top) == ("http", "localhost");
        let port = if port == usual_port { String::new() } else { format!(":{port}") };
        let origin = Self { text: format!("{scheme}://{host}{port}"), host: host.into() };
        (is_name && host.len() <= 253 && is_secure).then_some(origin).ok_or(KeyError::Origin)
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.text)
    }
}

impl PublicKey {
    /// The passkey with this P-256 key that counts at `origin`. The key is a SEC1 point, or the SPKI
    /// that a browser's `getPublicKey()` returns.
    pub fn passkey(key: &[u8], origin: &Origin) -> Result<Self, KeyError> {
        let point = VerifyingKey::from_sec1_bytes(key);
        let key = point.or_else(|_| VerifyingKey::from_public_key_der(key));
        Ok(at_origin(&key.map_err(|_| KeyError::PasskeyAlgorithm)?, origin))
    }

    /// Whether it is a passkey that counts at `origin`.
    pub fn is_passkey_at(&self, origin: &Origin) -> bool {
        let hash = Hash::of(origin.text.as_bytes());
        matches!(&self.0, Encoded::Passkey(bytes) if hash.0.starts_with(&bytes[POINT_BYTES..]))
    }
}

pub(crate) fn at_origin(key: &VerifyingKey, origin: &Origin) -> PublicKey {
    let bytes = [key.to_sec1_point(true).as_bytes(), &Hash::of(origin.text.as_bytes()).0].concat();
    PublicKey::from_bytes(&bytes[..KEY_BYTES]).expect("it starts with a compressed point")
}

/// What `navigator.credentials.get` returns beside the signature.
#[derive(Clone, Copy)]
pub struct Assertion<'a> {
    authenticator_data: &'a [u8],
    client_data: &'a [u8],
}

/// Browsers add other fields at will. None of these may appear twice.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ClientData {
    r#type: String,
    challenge: String,
    origin: String,
    #[serde(default)]
    cross_origin: bool,
    top_origin: Option<String>,
}

impl<'a> Assertion<'a> {
    /// Takes `authenticatorData` and `clientDataJSON` as the browser gave them.
    pub fn new(
        authenticator_data: &'a [u8],
        client_data: &'a [u8],
    ) -> Result<Self, SignatureError> {
        let fits = authenticator_data.len() + client_data.len() <= MAX_ASSERTION_BYTES;
        require(fits, SignatureError::LongAssertion)?;
        Ok(Self { authenticator_data, client_data })
    }

    /// Joins it to the browser's signature, which is DER. [`PublicKey::check`] judges the result.
    pub fn signed(self, der: &[u8]) -> Result<Signature, SignatureError> {
        self.around(&p256::ecdsa::Signature::from_der(der).map_err(|_| SignatureError::Forged)?)
    }

    fn around(self, ecdsa: &p256::ecdsa::Signature) -> Result<Signature, SignatureError> {
        Envelope { assertion: Some(self), ..Envelope::default() }.around(&ecdsa.to_bytes().into())
    }

    /// What the authenticator signs.
    pub fn message(self) -> Vec<u8> {
        [self.authenticator_data, &Hash::of(self.client_data).0].concat()
    }

    pub(crate) fn write(self, to: &mut Vec<u8>) {
        put_bytes(self.authenticator_data, to);
        put_bytes(self.client_data, to);
    }

    pub(crate) fn check(
        self,
        key: &PublicKey,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let client = self.parse_client_data().map_err(SignatureError::ClientData)?;
        require(
            client.challenge == challenge(message) || planted!("passkey-signs-any-challenge"),
            SignatureError::Challenge,
        )?;
        let is_enrolled = |it: &Origin| it.text == client.origin && key.is_passkey_at(it);
        let origin =
            client.origin.parse().ok().filter(is_enrolled).ok_or(SignatureError::Origin)?;
        require(!client.cross_origin && client.top_origin.is_none(), SignatureError::Framed)?;
        self.check_authenticator_data(&origin)?;
        let is_signed = verify_p256(&key.as_bytes()[..POINT_BYTES], &self.message(), signature);
        require(is_signed, SignatureError::Forged)
    }

    fn parse_client_data(self) -> Result<ClientData, String> {
        // serde would also read a struct from an array, and skip bad UTF-8 in a field that it ignores.
        let text = str::from_utf8(self.client_data).ok().filter(|it| it.starts_with('{'));
        let text = text.ok_or("it is no JSON object")?;
        let client: ClientData = serde_json::from_str(text).map_err(|why| why.to_string())?;
        let is_assertion = client.r#type == "webauthn.get";
        is_assertion.then_some(client).ok_or_else(|| "its type is not webauthn.get".into())
    }

    fn check_authenticator_data(self, origin: &Origin) -> Result<(), SignatureError> {
        let Some((party, [flags, _, _, _, _, extensions @ ..])) =
            self.authenticator_data.split_first_chunk()
        else {
            return Err(SignatureError::AuthenticatorData);
        };
        let has = |flag: u8| flags & flag != 0;
        require(Hash(*party) == Hash::of(origin.host.as_bytes()), SignatureError::RelyingParty)?;
        require(has(PRESENT) && has(VERIFIED), SignatureError::UserNotVerified)?;
        let is_coherent = (has(MAY_BACK_UP) || !has(BACKED_UP))
            && !has(HAS_CREDENTIAL)
            && has(HAS_EXTENSIONS) != extensions.is_empty();
        require(is_coherent, SignatureError::AuthenticatorData)
    }
}

fn require(holds: bool, otherwise: SignatureError) -> Result<(), SignatureError> {
    holds.then_some(()).ok_or(otherwise)
}

fn challenge(message: &[u8]) -> String {
    Base64UrlUnpadded::encode_string(&Hash::of(message).0)
}

/// Does what a browser and an authenticator would.
pub(crate) fn sign(key: &SigningKey, origin: &Origin, message: &[u8]) -> Signature {
    let party = Hash::of(origin.host.as_bytes());
    let authenticator_data = &[&party.0[..], &[PRESENT | VERIFIED, 0, 0, 0, 0]].concat();
    let challenge = challenge(message);
    let client_data = format!(
        r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":"{origin}","crossOrigin":false}}"#
    );
    let assertion = Assertion { authenticator_data, client_data: client_data.as_bytes() };
    assertion.around(&key.sign(&assertion.message())).expect("no origin is too long for that")
}
