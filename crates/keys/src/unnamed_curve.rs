//! Elliptic-curve keys that spell their curve out by its numbers, as LibreSSL writes them.
//!
//! The numbers are not read. A private key is P-256 if its scalar gives, on that curve, the public
//! point that is stored beside it, and a public key if both its coordinates lie on that curve.

use crate::error::Problem;
use p256::elliptic_curve::ALGORITHM_OID;
use pkcs8::AlgorithmIdentifierRef;
use pkcs8::der::asn1::{AnyRef, BitStringRef};
use pkcs8::der::{Decode, Tag, Tagged};
use quorate_crypto::{Algorithm, KeyError, PublicKey, SecretKey};

const UNCOMPRESSED: u8 = 4;

pub(crate) fn is_used_by(algorithm: &AlgorithmIdentifierRef<'_>) -> bool {
    algorithm.oid == ALGORITHM_OID && algorithm.parameters_oid().is_err()
}

pub(crate) fn public_key(point: &[u8]) -> Result<PublicKey, Problem> {
    // Half of all numbers are the x of some point, so a compressed one shows nothing.
    if point.first() != Some(&UNCOMPRESSED) {
        return Err(Problem::UnnamedCurve);
    }
    PublicKey::from_sec1(point).map_err(|_| KeyError::UnknownAlgorithm.into())
}

/// The scalar of an `ECPrivateKey`, and its public point if it has one.
fn split(der: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let fields = Vec::<AnyRef>::from_der(der).ok()?;
    let scalar = fields.get(1).filter(|field| field.tag() == Tag::OctetString)?.value();
    let point = fields[2..].iter().find_map(|field| BitStringRef::from_der(field.value()).ok());
    Some((scalar, point.map(|point| point.raw_bytes())))
}

pub(crate) fn secret_key(der: &[u8]) -> Result<SecretKey, Problem> {
    let (scalar, point) = split(der).ok_or(KeyError::DamagedSecret)?;
    let public = PublicKey::from_sec1(point.ok_or(Problem::UnnamedCurve)?).ok();
    let key = SecretKey::from_bytes(Algorithm::P256, scalar).ok();
    Ok(key.filter(|key| Some(key.public_key()) == public).ok_or(KeyError::UnknownAlgorithm)?)
}
