//! The certificate authority by which clients recognise a fleet's machines.

use crate::files::{self, AUTHORITY, AUTHORITY_KEY, CERTIFICATE, CERTIFICATE_KEY};
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_keys::read_text;
use quorate_node::private;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use std::path::Path;

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    pub fn create(dir: &Path, network: Hash) -> Result<Self> {
        let (key, own) = (new_key()?, description(network));
        private::write(&dir.join(AUTHORITY_KEY), &key.serialize_pem())?;
        files::write(&dir.join(AUTHORITY), &own.self_signed(&key)?.pem())?;
        Ok(Self(Issuer::new(own, key)))
    }

    /// The authority that the founding made, provided that clients who trust the certificates in
    /// the file `trusted` would still accept what it signs.
    pub fn open(dir: &Path, network: Hash, trusted: &Path) -> Result<Self> {
        let path = dir.join(AUTHORITY_KEY);
        let key =
            KeyPair::from_pem(&read_text(&path)?).with_context(|| path.display().to_string())?;
        let authority = Self(Issuer::new(description(network), key));

        let mut roots = RootCertStore::empty();
        let pem = read_text(trusted)?;
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
        #[allow(deprecated, reason = "ring is the provider that clients use")]
        let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms;
        let (sample, _) = authority.issue("localhost")?;
        let sample = sample.der().try_into()?;
        verify_server_cert_signed_by_trust_anchor(
            &sample,
            &roots,
            &[],
            UnixTime::now(),
            algorithms.all,
        )
        .with_context(|| format!("{} is not the founding's authority", trusted.display()))?;
        Ok(authority)
    }

    /// Writes a certificate for `host`, and its key, into `dir`.
    pub fn certify(&self, host: &str, dir: &Path) -> Result<()> {
        let (certificate, key) = self.issue(host)?;
        private::write(&dir.join(CERTIFICATE_KEY), &key.serialize_pem())?;
        files::write(&dir.join(CERTIFICATE), &certificate.pem())
    }

    fn issue(&self, host: &str) -> Result<(Certificate, KeyPair)> {
        let key = new_key()?;
        let mut server = CertificateParams::new([host.into()])?;
        server.distinguished_name.push(DnType::CommonName, "Quorate node");
        server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        server.use_authority_key_identifier_extension = true;
        Ok((server.signed_by(&key, &self.0)?, key))
    }
}

/// The library's default is P-384, which costs each handshake twice as much.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// It follows from the network alone, so that the key is all there is to read back.
fn description(network: Hash) -> CertificateParams {
    let mut own = CertificateParams::default();
    let name = format!("Quorate network {}", hex::encode(&network.0[..8]));
    own.distinguished_name.push(DnType::CommonName, name);
    own.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    own.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    own
}
