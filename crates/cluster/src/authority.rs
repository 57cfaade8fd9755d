//! The certificate authority by which clients recognise a fleet's machines.

use crate::files::{self, AUTHORITY, AUTHORITY_KEY, CERTIFICATE, CERTIFICATE_KEY};
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_keys::{read_pem, read_text};
use quorate_node::private;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use std::path::Path;
use x509_parser::{parse_x509_certificate, time::ASN1Time};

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
        let pem = read_pem(trusted)?;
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

/// What is wrong with the certificates in a file of authorities. Our own client passes over a damaged
/// one, and takes one that is out of date. OpenSSL refuses the whole file, or what that one has signed.
pub fn authority_faults(path: &Path) -> Vec<String> {
    match read_text(path) {
        Ok(pem) => Vec::from_iter(faults(&pem).map(|it| format!("{}: {it}", path.display()))),
        Err(why) => vec![why.to_string()],
    }
}

fn faults(pem: &str) -> impl Iterator<Item = String> {
    // Each part is read alone, so that one which is cut short cannot hide in the next.
    let (mut parts, mut has_ended) = (Vec::<(usize, String)>::new(), true);
    for (line, number) in pem.lines().zip(1..) {
        if std::mem::replace(&mut has_ended, line.contains("-----END"))
            || line.contains("-----BEGIN")
        {
            parts.push((number, String::new()));
        }
        parts.last_mut().expect("the first line begins one").1.extend([line, "\n"]);
    }
    parts.into_iter().filter(|(_, text)| text.contains("CERTIFICATE-----")).filter_map(
        |(line, text)| {
            let der = CertificateDer::from_pem_slice(text.as_bytes()).ok();
            let der = der.filter(|it| RootCertStore::empty().add(it.clone()).is_ok());
            let dates =
                der.and_then(|it| Some(parse_x509_certificate(&it).ok()?.1.validity().clone()));
            let fault = match dates {
                None => "cannot be read",
                Some(dates) if dates.is_valid() => return None,
                Some(dates) if dates.not_after < ASN1Time::now() => "has expired",
                Some(_) => "is not valid yet",
            };
            Some(format!("the certificate at line {line} {fault}"))
        },
    )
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

#[test]
fn every_damaged_part_of_a_file_of_authorities_is_named() {
    let key = new_key().unwrap();
    let sound = description(Hash::ZERO).self_signed(&key).unwrap().pem();
    let bundle = format!("# Ours\n{sound}\nAnd a key:\n{}{sound}", key.serialize_pem());
    assert_eq!(faults(&bundle.replace('\n', "\r\n")).next(), None);

    let lines = Vec::from_iter(sound.split_inclusive('\n'));
    let without = |nth| [&lines[..nth], &lines[nth + 1..]].concat().concat();
    let damaged = (0..lines.len()).map(without).chain([sound.replace("MII", "M!I")]);
    for part in damaged.chain([sound.replace("CERTIFICATE", "TRUSTED CERTIFICATE")]) {
        let expected = format!("the certificate at line {} cannot be read", lines.len() + 1);
        assert_eq!(Vec::from_iter(faults(&format!("{sound}{part}{sound}"))), [expected], "{part}");
    }
}
