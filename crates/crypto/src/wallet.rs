//! Ethereum wallets, which sign EIP-712 typed data and display its fields.
//!
//! A verifier never takes those fields from the signer. It rebuilds them from the message, and from
//! the open that the message's id digests. Otherwise a page could display one payment beside the id
//! of another.

use crate::act::{Act, OpenFields};
use crate::key::Encoded;
use crate::signature::Envelope;
use crate::{KeyError, PublicKey, Signature, SignatureError};
use k256::ecdsa::{RecoveryId, SigningKey, VerifyingKey};
use serde_json::{Map, Value, json};
use sha3::{Digest, Keccak256};
use std::borrow::Cow;

pub(crate) const ADDRESS_BYTES: usize = 20;
/// It names no chain, and needs no salt, since every message binds its network.
const DOMAIN: [(&str, &str); 2] = [("name", "Quorate"), ("version", "1")];
/// EIP-2098 keeps the parity of R's y in this bit of the first byte of S.
const ODD_Y: u8 = 0x80;

/// What a wallet is asked to sign for one message.
pub struct TypedData<'a> {
    name: &'static str,
    /// Each is a `string`. The field `bytes message` follows them.
    shown: Vec<(&'static str, Cow<'a, str>)>,
    message: &'a [u8],
    open: Option<&'a [u8]>,
}

impl<'a> TypedData<'a> {
    /// An open, or a vote on a decision, needs the canonical bytes of that `open`. No other message takes them.
    pub fn new(message: &'a [u8], open: Option<&'a [u8]>) -> Result<Self, SignatureError> {
        let decision = |action: Cow<'a, str>, id| {
            let fields = open.and_then(|open| OpenFields::of(open, id));
            let fields = fields.ok_or(SignatureError::OtherOpen)?;
            let shown = vec![
                ("action", action),
                ("committee", legible(fields.committee)),
                ("reference", legible(fields.reference)),
                ("rule", legible(fields.rule)),
                ("payload", legible(fields.payload)),
            ];
            Ok(Self { name: "Decision", shown, message, open })
        };
        let (action, subject) = match Act::of(message).ok_or(SignatureError::NotAnAct)? {
            Act::Decide { action, id } => return decision(action.into(), id),
            Act::Object { id, reason } => {
                return decision(format!("reject: {}", legible(reason.as_bytes())).into(), id);
            }
            _ if open.is_some() => return Err(SignatureError::WrongEnvelope),
            Act::Rotate { action, id } => (action, hex::encode(id)),
            Act::Found { genesis } => ("found committee", hex::encode(genesis)),
            Act::Report { stolen } => ("report stolen key", stolen.to_string()),
            Act::Order { hash } => ("order fleet", hex::encode(hash)),
            Act::Batch { count, root } => ("sign batch", format!("{count} {}", hex::encode(root))),
        };
        let shown = vec![("action", action.into()), ("subject", subject.into())];
        Ok(Self { name: "Governance", shown, message, open })
    }

    /// The argument of `eth_signTypedData_v4`.
    pub fn to_json(&self) -> Value {
        let field = |name: &str, kind: &str| json!({"name": name, "type": kind});
        let strings = self.shown.iter().map(|(name, _)| field(name, "string"));
        let values = self.shown.iter().map(|(name, text)| (name.to_string(), json!(text)));
        json!({
            "types": {
                "EIP712Domain": DOMAIN.map(|(name, _)| field(name, "string")),
                self.name: Vec::from_iter(strings.chain([field("message", "bytes")])),
            },
            "primaryType": self.name,
            "domain": Value::from_iter(DOMAIN),
            "message": Map::from_iter(values.chain([("message".into(), json!(in_hex(self.message)))])),
        })
    }

    /// Makes a signature of a wallet's answer: `r`, `s` and `v`. [`PublicKey::check`] judges the result.
    pub fn signed(&self, answer: &[u8]) -> Result<Signature, SignatureError> {
        let (ecdsa, is_y_odd) = match answer {
            [ecdsa @ .., 0 | 27] => (ecdsa, false),
            [ecdsa @ .., 1 | 28] => (ecdsa, true),
            _ => return Err(SignatureError::Forged),
        };
        let ecdsa = k256::ecdsa::Signature::from_slice(ecdsa);
        self.around(&ecdsa.map_err(|_| SignatureError::Forged)?, is_y_odd)
    }

    fn around(
        &self,
        ecdsa: &k256::ecdsa::Signature,
        is_y_odd: bool,
    ) -> Result<Signature, SignatureError> {
        let low = ecdsa.normalize_s();
        let mut bare: [u8; Signature::BARE_BYTES] = low.to_bytes().into();
        // To negate S is to negate R.
        bare[32] |= if is_y_odd == (low == *ecdsa) { ODD_Y } else { 0 };
        Envelope { open: self.open, ..Envelope::default() }.around(&bare)
    }

    pub(crate) fn sign(&self, key: &SigningKey) -> Result<Signature, SignatureError> {
        let (ecdsa, recovery) = key.sign_prehash_recoverable(&self.digest());
        self.around(&ecdsa, recovery.is_y_odd())
    }

    /// The wallet that made `signature`. As in Ethereum, S must be the lower of its two forms.
    pub(crate) fn signer(&self, signature: &Signature) -> Option<PublicKey> {
        let mut bare = *signature.bare();
        let recovery = RecoveryId::new(bare[32] & ODD_Y != 0, false);
        bare[32] &= !ODD_Y;
        let ecdsa = k256::ecdsa::Signature::from_slice(&bare).ok();
        let ecdsa = ecdsa.filter(|it| it.normalize_s() == *it)?;
        Some(address(&VerifyingKey::recover_from_prehash(&self.digest(), &ecdsa, recovery).ok()?))
    }

    fn digest(&self) -> [u8; 32] {
        let domain = DOMAIN.map(|(name, text)| ("string", name, text.as_bytes()));
        let strings = self.shown.iter().map(|(name, text)| ("string", *name, text.as_bytes()));
        let fields = Vec::from_iter(strings.chain([("bytes", "message", self.message)]));
        let hashes = [hash_struct("EIP712Domain", &domain), hash_struct(self.name, &fields)];
        Keccak256::new_with_prefix([0x19, 1]).chain_update(hashes.as_flattened()).finalize().into()
    }
}

/// EIP-712's `hashStruct`, given each field's type, name and value. Each is a `string` or `bytes`.
fn hash_struct(name: &str, fields: &[(&str, &str, &[u8])]) -> [u8; 32] {
    let members = Vec::from_iter(fields.iter().map(|(kind, name, _)| format!("{kind} {name}")));
    let kind = Keccak256::digest(format!("{name}({})", members.join(",")));
    let values = fields.iter().map(|(.., value)| Keccak256::digest(value));
    values.fold(Keccak256::new_with_prefix(kind), Digest::chain_update).finalize().into()
}

impl TypedData<'_> {
    /// Those of the reference and the payload of this canonical `open` that a wallet is given as text.
    pub fn texts_of(open: &[u8]) -> impl Iterator<Item = &str> {
        let fields = OpenFields::read(open).into_iter().flat_map(|it| [it.reference, it.payload]);
        fields.filter_map(as_text)
    }
}

/// Text as it is, and anything else in hex. No two values give the same string, and nothing reorders text.
fn legible(bytes: &[u8]) -> Cow<'_, str> {
    as_text(bytes).map_or_else(|| in_hex(bytes).into(), Cow::from)
}

/// Stored signatures rest on this list, so it cannot grow. The service refuses what it lacks.
fn as_text(bytes: &[u8]) -> Option<&str> {
    let misleads = |c| {
        matches!(c, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\x7f'..='\u{9f}' | '\u{ad}'
            | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}'
            | '\u{2060}'..='\u{206f}' | '\u{feff}')
    };
    let text = str::from_utf8(bytes).ok();
    text.filter(|it| !it.starts_with("0x") && !it.contains(misleads))
}

fn in_hex(bytes: &[u8]) -> String {
    format!("0x{}", crate::fixed::to_hex(bytes))
}

pub(crate) fn address(key: &VerifyingKey) -> PublicKey {
    let hash = Keccak256::digest(&key.to_sec1_point(false).as_bytes()[1..]);
    PublicKey(Encoded::Ethereum(*hash.last_chunk().expect("a hash is longer")))
}

/// An address in mixed case carries the checksum of EIP-55, which catches a mistyped digit.
pub(crate) fn check_capitals(digits: &str) -> Result<(), KeyError> {
    let lower = digits.to_ascii_lowercase();
    let hash = hex::encode(Keccak256::digest(&lower));
    let spell = |(c, nibble): (char, char)| if nibble >= '8' { c.to_ascii_uppercase() } else { c };
    let summed = String::from_iter(lower.chars().zip(hash.chars()).map(spell));
    let spellings = [digits.to_ascii_uppercase(), lower, summed];
    spellings.iter().any(|it| it == digits).then_some(()).ok_or(KeyError::Checksum)
}
