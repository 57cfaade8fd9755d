//! Public keys: our own text form, OpenSSH lines, and SubjectPublicKeyInfo in PEM, DER or base64.

use crate::error::{Problem, Result, about};
use crate::{pem, text, unnamed_curve};
use pkcs8::der::{Decode, asn1::AnyRef};
use pkcs8::{AssociatedOid, ObjectIdentifier, SubjectPublicKeyInfoRef};
use quorate_crypto::{Algorithm, KeyError, PublicKey};
use ssh_key::public::{EcdsaPublicKey, KeyData};
use std::{fs::File, path::Path};

const ED25519_OID: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.112");

/// Reads a public key from `source`, which is either the key itself or the path of a file.
pub fn read_public_key(source: &str) -> Result<PublicKey> {
    let source = source.trim();
    if is_literal(source) {
        // Not quoted in the error, in case a private key was pasted by mistake.
        about("the public key given", || parse_public_key(source.as_bytes()))
    } else {
        read_public_key_file(source)
    }
}

/// Reads a public key from a file.
pub fn read_public_key_file(path: impl AsRef<Path>) -> Result<PublicKey> {
    let path = path.as_ref();
    about(path.display(), || parse_public_key(&text::read_key_bytes(File::open(path)?)?))
}

fn is_literal(source: &str) -> bool {
    is_native(source)
        || source.contains(pem::BEGIN)
        || openssh_blob(source).is_some()
        || pem::base64(source).is_some_and(|bytes| is_der(&bytes))
}

/// Whether `bytes` are one sequence, as every key in DER is.
pub(crate) fn is_der(bytes: &[u8]) -> bool {
    Vec::<AnyRef>::from_der(bytes).is_ok_and(|fields| fields.len() > 1)
}

fn is_native(text: &str) -> bool {
    text.split_once(':').is_some_and(|(name, _)| Algorithm::named(name).is_some())
}

/// Parses the contents of a public key file. A key that could not be enrolled is refused.
pub fn parse_public_key(contents: &[u8]) -> Result<PublicKey, Problem> {
    let key =
        if is_der(contents) { from_der(contents)? } else { from_text(text::decode(contents)?)? };
    key.check_enrollable()?;
    Ok(key)
}

fn from_der(der: &[u8]) -> Result<PublicKey, Problem> {
    from_spki(&der.try_into().map_err(|_| Problem::NoPublicKey)?)
}

fn from_text(text: &str) -> Result<PublicKey, Problem> {
    if let Some(block) = pem::key_block(text)? {
        return match block.label {
            "PUBLIC KEY" => from_spki(
                &block
                    .bytes()?
                    .as_slice()
                    .try_into()
                    .map_err(|_| Problem::Damaged("public key"))?,
            ),
            label if label.ends_with("PRIVATE KEY") => Err(Problem::SecretForPublic),
            _ => Err(KeyError::UnknownAlgorithm.into()),
        };
    }
    if let Some(der) = pem::base64(text).filter(|bytes| is_der(bytes)) {
        return from_der(&der);
    }
    let mut lines = text.lines().map(str::trim).filter(|l| !l.is_empty() && !l.starts_with('#'));
    let line = lines.next().ok_or(Problem::NoPublicKey)?;
    let key = if is_native(line) {
        line.parse()?
    } else {
        let blob = openssh_blob(line).ok_or(Problem::NoPublicKey)?;
        if line.split_whitespace().next().is_some_and(|kind| kind.contains("-cert-")) {
            return Err(Problem::CertificateForKey);
        }
        let damaged = || Problem::Damaged("OpenSSH public key");
        let key = ssh_key::PublicKey::from_bytes(&pem::base64(blob).ok_or_else(damaged)?);
        from_openssh(key.map_err(|why| unsupported(&why).unwrap_or_else(damaged))?.key_data())?
    };
    lines.next().map_or(Ok(key), |_| Err(Problem::SeveralKeys))
}

/// The middle of `TYPE BASE64 COMMENT`. It opens with a small 32-bit length, hence `AAAA`.
fn openssh_blob(line: &str) -> Option<&str> {
    line.split_whitespace().nth(1).filter(|blob| blob.starts_with("AAAA"))
}

fn from_spki(info: &SubjectPublicKeyInfoRef<'_>) -> Result<PublicKey, Problem> {
    let point = info.subject_public_key.raw_bytes();
    if info.algorithm.oid == ED25519_OID && point.len() == 32 {
        Ok(PublicKey::from_bytes(point)?)
    } else if info.algorithm.parameters_oid() == Ok(p256::NistP256::OID) {
        Ok(PublicKey::from_sec1(point)?)
    } else if unnamed_curve::is_used_by(&info.algorithm) {
        unnamed_curve::public_key(point)
    } else {
        Err(KeyError::UnknownAlgorithm.into())
    }
}

/// The true cause, if the library failed on a sound key of a kind that it does not handle.
pub(crate) fn unsupported(error: &ssh_key::Error) -> Option<Problem> {
    use ssh_key::Error::{AlgorithmUnknown, AlgorithmUnsupported};
    matches!(error, AlgorithmUnknown | AlgorithmUnsupported { .. })
        .then(|| KeyError::UnknownAlgorithm.into())
}

pub(crate) fn from_openssh(key: &KeyData) -> Result<PublicKey, KeyError> {
    match key {
        KeyData::Ed25519(point) => PublicKey::from_bytes(&point.0),
        KeyData::Ecdsa(EcdsaPublicKey::NistP256(point)) => PublicKey::from_sec1(point.as_bytes()),
        _ => Err(KeyError::UnknownAlgorithm),
    }
}
