//! `cluster.toml` as people write it.

use quorate_client::{Client, ClusterFile, ConfigError, Options};
use quorate_crypto::{Hash, SecretKey};
use tempfile::TempDir;

const AUTHORITY: &str = "-----BEGIN CERTIFICATE-----
MIIBMjCB5aADAgECAhQkmLfO0nJQFpZF41RRDAHbRq4wPzAFBgMrZXAwDzENMAsG
A1UEAwwEdGVzdDAeFw0yNzAxMDkwMzI5MjBaFw0yNzAxMTAwMzI5MjBaMA8xDTAL
BgNVBAMMBHRlc3QwKjAFBgMrZXADIQD6h/fVTfb42yG45/hnOoPbW+qc0RE2fuiT
Rq62X5ShTKNTMFEwHQYDVR0OBBYEFGx8ht7TrHq236jSPDzvuRYX3mFoMB8GA1Ud
IwQYMBaAFGx8ht7TrHq236jSPDzvuRYX3mFoMA8GA1UdEwEB/wQFMAMBAf8wBQYD
K2VwA0EAAfJntGteOKTW1Zb614o7/rEE7jAl2yNKtnYP2OqEaC75HyMMrOlPMGbl
4OtcZ7oL4RCfczn/M9VCNCx8rAqvCA==
-----END CERTIFICATE-----";

fn text(extra: &str) -> String {
    let (hash, key) = (Hash::ZERO, SecretKey::from_seed([1; 32]).public_key());
    let head =
        format!("version = 1\nnetwork = \"{hash}\"\nfleet_genesis = \" {hash} \"\n{extra}\n");
    format!("{head}[[nodes]]\nid = 0\nkey = \"{key}\"\naddress = \" node0.example:7400\"\n")
}

fn load(directory: &TempDir, text: &str) -> Result<ClusterFile, ConfigError> {
    let path = directory.path().join("cluster.toml");
    std::fs::write(&path, text).unwrap();
    ClusterFile::load(path)
}

#[tokio::test]
async fn a_file_from_another_system_loads_and_keeps_its_relative_paths() {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("token"), "\u{feff}0123456789abcdef\r\n").unwrap();
    let edited = format!("\u{feff}{}", text("token_file = \"token\"").replace('\n', " \r\n"));
    let file = load(&directory, &edited).unwrap();
    assert_eq!(file.nodes[0].address, "node0.example:7400");
    assert!(file.to_toml().contains("token_file = \"token\""));
    assert_eq!(load(&directory, &file.to_toml()).unwrap(), file);
    assert!(Client::new(&file, Options::default()).is_ok());
}

#[tokio::test]
async fn errors_name_the_cause_and_never_the_token() {
    let directory = TempDir::new().unwrap();
    for (text, cause) in [
        (text("tokn = \"secret\""), "line 4: unknown field `tokn`"),
        (text("").replace("version = 1", "version = 2"), "has version 2"),
        (text("").replace(":7400", ""), "node 0 is not host:port"),
        (text("token = \"secret\"\ntoken_file = \"token\""), "both `token` and `token_file`"),
        (text("token_file = \"absent\""), "absent"),
        (text("ca_file = \"cluster.toml\""), "holds no PEM certificate"),
    ] {
        let client =
            load(&directory, &text).and_then(|file| Client::new(&file, Options::default()));
        let message = client.err().unwrap().to_string();
        assert!(message.contains(cause) && !message.contains("secret"), "{message}");
    }
}

#[test]
fn only_loopback_is_spoken_to_in_clear_text() {
    let directory = TempDir::new().unwrap();
    let [silent, strict] = ["", "tls = true"].map(|it| load(&directory, &text(it)).unwrap());
    for address in ["127.0.0.2:1", "LocalHost:1", "[::1]:1"] {
        assert!(!silent.uses_tls(address) && strict.uses_tls(address), "{address}");
    }
    for address in ["192.0.2.1:1", "127.0.0.1.example:1", "localhost:1@node.example:1"] {
        assert!(silent.uses_tls(address), "{address}");
    }
}

#[test]
fn a_handshake_offers_p384_last() {
    let config = quorate_client::tls_trusting(rustls::RootCertStore::empty());
    let groups = config.crypto_provider().kx_groups.iter().map(|it| it.name());
    use rustls::NamedGroup::{X25519, secp256r1, secp384r1};
    assert_eq!(Vec::from_iter(groups), [X25519, secp256r1, secp384r1]);
}

#[test]
fn an_appended_authority_counts_after_a_missing_newline_or_a_byte_order_mark() {
    let directory = TempDir::new().unwrap();
    let file = load(&directory, &text("ca_file = \"ca.pem\"")).unwrap();
    for joint in ["", "\u{feff}", "\n\u{feff}", "\r\n"] {
        let joined = [AUTHORITY, AUTHORITY].join(joint);
        std::fs::write(directory.path().join("ca.pem"), joined).unwrap();
        assert_eq!(file.read_authorities().unwrap().len(), 2, "{joint:?}");
    }
}
