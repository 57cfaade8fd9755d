//! When, and under which names, clients will take the node's TLS certificate.

use anyhow::{Result, ensure};
use quorate_server::Security;
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use rustls::server::ParsedCertificate;
use std::net::IpAddr;
use std::path::Path;
use std::time::SystemTime;
use x509_parser::extensions::{GeneralName, ParsedExtension};

/// In seconds since 1970.
#[derive(Clone, Copy, PartialEq)]
pub struct Validity {
    /// The span of the node's own certificate. Clients may not need the others.
    own: [i64; 2],
    /// The earliest end of any in the chain.
    pub until: i64,
}

impl Validity {
    /// None with no TLS, or if the node's own certificate cannot be read. It reads PEM as the server does.
    pub fn of(security: &Security) -> Option<Self> {
        let chain =
            CertificateDer::pem_slice_iter(security.tls.as_ref()?.certificate_pem.as_bytes());
        let span = |der: CertificateDer<'_>| {
            let valid = x509_parser::parse_x509_certificate(&der).ok()?.1.validity().clone();
            Some([valid.not_before.timestamp(), valid.not_after.timestamp()])
        };
        let mut spans = chain.map_while(Result::ok).map(span);
        let own = spans.next()??;
        Some(Self { own, until: spans.flatten().map(|[_, end]| end).fold(own[1], i64::min) })
    }

    pub fn check(self) -> Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        ensure!(now <= self.own[1], "the TLS certificate has expired");
        ensure!(self.own[0] <= now, "the TLS certificate is not valid yet");
        Ok(())
    }
}

/// Empty with no TLS.
pub fn pem_of(security: &Security) -> String {
    security.tls.as_ref().map(|it| it.certificate_pem.clone()).unwrap_or_default()
}

/// The hosts that the node's own certificate is for, in lower case. Clients ignore its subject.
#[derive(Default)]
pub struct Hosts(Vec<String>);

impl Hosts {
    pub fn of(pem: &str) -> Self {
        Self::read(pem).unwrap_or_default()
    }

    fn read(pem: &str) -> Option<Self> {
        let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&der).ok()?;
        let names = &certificate.subject_alternative_name().ok()??.value.general_names;
        let host = |name: &GeneralName<'_>| match *name {
            // No client matches an address against a name.
            GeneralName::DNSName(name) if name.parse::<IpAddr>().is_ok() => None,
            GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
            GeneralName::IPAddress(bytes) => {
                let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
            }
            _ => None,
        };
        Some(Self(names.iter().filter_map(host).collect()))
    }

    fn cover(&self, host: &str) -> bool {
        let wildcard = host.split_once('.').map(|(_, domain)| format!("*.{domain}"));
        self.0.iter().any(|it| it == host || Some(it) == wildcard.as_ref())
    }

    /// Refuses a successor that would lock out the clients of a node that is listed at `address`.
    /// If that host is not among these, they come through a gateway, under one of the others.
    pub fn check_successor(&self, new: &Self, address: &str) -> Result<()> {
        let host =
            address.rsplit_once(':').map_or(address, |it| it.0).trim_matches(['[', ']', '.']);
        let listed = host.parse::<IpAddr>().map_or(host.to_ascii_lowercase(), |it| it.to_string());
        let in_use = if self.cover(&listed) { std::slice::from_ref(&listed) } else { &self.0 };
        let is_kept = in_use.iter().any(|it| new.cover(it))
            || !self.cover(&listed) && new.0.iter().any(|it| self.cover(it));
        ensure!(
            is_kept || in_use.is_empty() || new.cover(&listed),
            "the TLS certificate is not for {}; to change the node's name, restart it",
            in_use.join(" or ")
        );
        Ok(())
    }
}

/// Refuses a certificate whose uses leave out a server's.
pub fn check_use(pem: &str) -> Result<()> {
    let der = CertificateDer::from_pem_slice(pem.as_bytes())?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
    let is_for_servers = certificate.extended_key_usage()?.is_none_or(|it| it.value.server_auth);
    ensure!(is_for_servers, "the TLS certificate's extended key usage lacks serverAuth");
    Ok(())
}

/// The authorities above a chain's first certificate, each by its name and, if that is given, its key.
fn issuers(pem: &str) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    let mut issuers = Vec::<(Vec<u8>, _)>::new();
    for der in CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok) {
        let Ok((_, it)) = x509_parser::parse_x509_certificate(&der) else { break };
        if issuers.last().is_some_and(|(name, _)| name != it.subject().as_raw()) {
            continue;
        }
        let named = it.extensions().iter().find_map(|it| match it.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(id) => {
                id.key_identifier.as_ref().map(|it| it.0)
            }
            _ => None,
        });
        let own = it.extensions().iter().find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
            _ => None,
        });
        // A leaf may bear its root's name.
        let is_self_signed = it.issuer() == it.subject() && (named.is_none() || named == own);
        let key = if is_self_signed { Some(it.public_key().raw) } else { named };
        issuers.push((it.issuer().as_raw().to_vec(), key.map(<[u8]>::to_vec)));
    }
    issuers
}

/// Refuses a successor that the authorities in `ca.pem` do not vouch for. That file lies beside the certificate, and is
/// the machine's copy of what its clients trust. If it vouches for neither certificate, the two must have an authority
/// in common. A root will do, since public authorities change their intermediates.
pub fn check_authority(running: &str, new: &str, certificate: &Path) -> Result<()> {
    let (path, mut roots) = (certificate.with_file_name("ca.pem"), RootCertStore::empty());
    let listed = CertificateDer::pem_file_iter(&path).into_iter().flatten();
    roots.add_parsable_certificates(listed.map_while(Result::ok));
    #[allow(deprecated, reason = "ring is the provider that builds with only a C compiler")]
    let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms;
    let is_vouched_for = |pem: &str| {
        let chain =
            Vec::from_iter(CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok));
        let Some(Ok(own)) = chain.first().map(ParsedCertificate::try_from) else { return false };
        verify_server_cert_signed_by_trust_anchor(
            &own,
            &roots,
            &chain[1..],
            UnixTime::now(),
            algorithms.all,
        )
        .is_ok()
    };
    let (before, after) = (issuers(running), issuers(new));
    // Some tools name no key, so only two keys that differ tell namesakes apart.
    let is_akin = before.is_empty()
        || before.iter().any(|(name, key)| {
            after
                .iter()
                .any(|it| it.0 == *name && (key.is_none() || it.1.is_none() || it.1 == *key))
        });
    ensure!(
        is_vouched_for(new) || is_akin && !is_vouched_for(running),
        "the TLS certificate is from no authority in {}; add its authority there once the clients trust it",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::{Hosts, check_authority};
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    #[test]
    fn a_successor_keeps_the_name_that_clients_use() {
        let hosts = |names: &str| Hosts(names.split_whitespace().map(Into::into).collect());
        for (address, old, new, is_taken) in [
            ("A.example:1", "a.example localhost", "b.example localhost", false),
            ("a.example:1", "a.example gate.test", "*.example", true),
            ("a.example:1", "*.example", "b.example", false),
            ("a.b.example:1", "a.b.example", "*.example", false),
            ("[2001:DB8:0::1]:1", "2001:db8::1 localhost", "localhost", false),
            ("a.example:1", "a.example", "", false),
            ("a.example:1", "wrong.test", "a.example", true),
            ("a.example:1", "gate.test", "gate.test other.test", true),
            ("a.example:1", "*.test", "gate.test", true),
            ("a.example:1", "gate.test", "other.test", false),
            ("a.example:1", "", "gate.test", true),
        ] {
            let checked = hosts(old).check_successor(&hosts(new), address);
            assert_eq!(checked.is_ok(), is_taken, "{address}: {old} to {new}");
        }
    }

    /// Returns its chain, less the root, and what it signs with.
    fn issued(name: &str, by: Option<&Signer>) -> Signer {
        let (mut terms, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        terms.distinguished_name.push(DnType::CommonName, name);
        terms.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        terms.use_authority_key_identifier_extension = true;
        let chain = by.map(|(above, it)| terms.signed_by(&key, it).unwrap().pem() + above);
        (chain.unwrap_or_default(), Issuer::new(terms, key))
    }

    type Signer = (String, Issuer<'static, KeyPair>);

    #[test]
    fn with_no_list_of_authorities_a_successor_must_have_one_in_common() {
        let (root, namesake) = (issued("root", None), issued("root", None));
        let [old, new] = ["R10", "R11"].map(|it| issued(it, Some(&root)));
        let leaf = |by| issued("node", Some(by)).0;
        let bare = |by: &Signer| {
            let key = KeyPair::generate().unwrap();
            CertificateParams::default().signed_by(&key, &by.1).unwrap().pem()
        };
        let like_root = || issued("root", Some(&root)).0;
        let own = || rcgen::generate_simple_self_signed(["a.test".into()]).unwrap().cert.pem();
        let dir = tempfile::tempdir().unwrap();
        for (case, running, next, is_taken) in [
            ("a renewal", leaf(&root), leaf(&root), true),
            ("only the new one names a key", bare(&root), leaf(&root), true),
            ("only the old one names a key", leaf(&root), bare(&root), true),
            ("another authority and no key", leaf(&root), bare(&old), false),
            ("a leaf with its root's name", like_root(), like_root(), true),
            ("another intermediate", leaf(&old), leaf(&new), true),
            ("another root of that name", leaf(&root), leaf(&namesake), false),
            ("a stray intermediate", leaf(&old), leaf(&namesake) + &old.0, false),
            ("another self-signed one", own(), own(), false),
        ] {
            let checked = check_authority(&running, &next, &dir.path().join("server.pem"));
            assert_eq!(checked.is_ok(), is_taken, "{case}");
        }
    }

    #[test]
    #[should_panic(expected = "open bug Y385: ")]
    fn with_no_list_of_authorities_a_successor_must_bring_its_intermediate() {
        let intermediate = issued("R10", Some(&issued("root", None)));
        let [running, whole] = [(); 2].map(|()| issued("node", Some(&intermediate)).0);
        let dir = tempfile::tempdir().unwrap();
        let is_taken =
            |next| check_authority(&running, next, &dir.path().join("server.pem")).is_ok();
        assert!(is_taken(&whole));
        let bare = whole.strip_suffix(&intermediate.0).unwrap();
        assert!(!is_taken(bare), "open bug Y385: no client can verify what it takes");
    }
}
