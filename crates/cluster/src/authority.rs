//! The certificate authority by which clients recognise a fleet's machines.

use crate::files::{self, AUTHORITY, AUTHORITY_KEY, CERTIFICATE, CERTIFICATE_KEY};
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use std::path::Path;

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    pub fn create(dir: &Path, network: Hash) -> Result<Self> {
        let (key, own) = (KeyPair::generate()?, description(network));
        files::write_private(&dir.join(AUTHORITY_KEY), &key.serialize_pem())?;
        files::write(&dir.join(AUTHORITY), &own.self_signed(&key)?.pem())?;
        Ok(Self(Issuer::new(own, key)))
    }

    pub fn open(dir: &Path, network: Hash) -> Result<Self> {
        let path = dir.join(AUTHORITY_KEY);
        let key = KeyPair::from_pem(&quorate_keys::read_text(&path)?)
            .with_context(|| path.display().to_string())?;
        Ok(Self(Issuer::new(description(network), key)))
    }

    /// Writes a certificate for `host`, and its key, into `dir`.
    pub fn certify(&self, host: &str, dir: &Path) -> Result<()> {
        let key = KeyPair::generate()?;
        let mut server = CertificateParams::new([host.into()])?;
        server.distinguished_name.push(DnType::CommonName, "Quorate node");
        server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        server.use_authority_key_identifier_extension = true;
        files::write_private(&dir.join(CERTIFICATE_KEY), &key.serialize_pem())?;
        files::write(&dir.join(CERTIFICATE), &server.signed_by(&key, &self.0)?.pem())
    }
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
