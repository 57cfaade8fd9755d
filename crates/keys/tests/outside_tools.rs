//! Keys made by the real OpenSSL, OpenSSH and SoftHSM.

mod common;

use common::{Scratch, assert_signs_for, problem};
use quorate_crypto::{Algorithm, KeyError, SecretKey};
use quorate_keys::*;
use std::{fs, io};

fn passphrase() -> io::Result<String> {
    Ok("sesame".into())
}

/// Checks that the files `secret` and `public` are a pair, and stay one when a text file is mangled.
fn assert_pair(dir: &Scratch, secret: &str, public: &str) {
    let (secret, public) = (dir.path(secret), dir.path(public));
    for _ in 0..2 {
        let key = read_public_key(&public).unwrap();
        assert_signs_for(&*open_signer(&secret, passphrase).unwrap(), key);
        if let Ok(text) = read_text(&public) {
            assert_eq!(read_public_key(&text).unwrap(), key);
        }
        for path in [&secret, &public] {
            if let Ok(text) = read_text(path) {
                fs::write(path, format!("\u{feff} {}", text.replace('\n', " \r\n "))).unwrap();
            }
        }
    }
}

#[test]
fn openssl_keys() {
    let makers = [
        "genpkey -algorithm ed25519",
        "ecparam -name prime256v1 -genkey",
        "ecparam -name prime256v1 -genkey -param_enc explicit",
    ];
    let forms = [
        "cat original",
        "openssl pkey -in original",
        "openssl pkey -in original -text",
        "openssl pkcs8 -topk8 -nocrypt -in original -outform der",
        "openssl pkey -in original -outform der",
        "openssl pkey -in original -aes256 -passout pass:sesame",
        "openssl pkcs8 -topk8 -in original -passout pass:sesame -outform der",
        "openssl pkcs8 -topk8 -in original -passout pass:sesame -scrypt",
        "openssl pkcs8 -topk8 -in original -passout pass:sesame -v2 aes128 -v2prf hmacWithSHA1",
        "openssl pkcs8 -topk8 -in original -passout pass:sesame -v2 des3",
    ];
    for maker in makers {
        let dir = Scratch::new();
        dir.run(&format!("openssl {maker} -out original"));
        for (form, public) in forms.iter().zip(["pem", "der"].iter().cycle()) {
            dir.run(&format!(
                "{form} > key; openssl pkey -in original -pubout -outform {public} > pub"
            ));
            assert_pair(&dir, "key", "pub");
        }
    }
}

#[test]
fn openssh_keys() {
    let ciphers =
        ["chacha20-poly1305@openssh.com", "3des-cbc", "aes128-cbc", "aes256-gcm@openssh.com"];
    let ciphers = ciphers.map(|cipher| format!("ed25519 -Z {cipher}"));
    for kind in ["ed25519", "ecdsa", "ecdsa -m pkcs8"].map(String::from).iter().chain(&ciphers) {
        for phrase in ["", "sesame"] {
            let dir = Scratch::new();
            dir.run(&format!("ssh-keygen -q -t {kind} -N '{phrase}' -C 'Alice at work' -f key"));
            assert_pair(&dir, "key", "key.pub");
            let guess = read_secret_key(dir.path("key"), || Ok("guess".into()));
            assert!(phrase.is_empty() || matches!(problem(guess), Problem::WrongPassphrase));
        }
    }
}

#[test]
fn openssl_reads_our_keys_and_signs_as_a_command() {
    let ed25519 = "cat > message; openssl pkeyutl -sign -rawin -in message -inkey plain";
    for (algorithm, sign) in
        [(Algorithm::Ed25519, ed25519), (Algorithm::P256, "openssl dgst -sha256 -sign plain")]
    {
        let (dir, key) = (Scratch::new(), SecretKey::generate(algorithm));
        write_secret_key(dir.path("key"), &key, Some("sesame")).unwrap();
        dir.run("openssl pkey -in key -passin pass:sesame -out plain");
        let script = format!(
            "cd {}; if [ $1 = sign ]; then {sign}; else openssl pkey -in plain -pubout; fi",
            dir.path("")
        );
        fs::write(dir.path("signer"), script).unwrap();
        let signer = open_signer(&format!("command:sh {}", dir.path("signer")), no_passphrase);
        assert_signs_for(&*signer.unwrap(), key.public_key());
    }
}

#[test]
fn other_algorithms_and_ciphers_are_refused_by_name() {
    for script in [
        "openssl genpkey -algorithm ed448 -out key; openssl pkey -in key -pubout -out key.pub",
        "openssl ecparam -name secp256k1 -genkey -out key; openssl pkey -in key -pubout -out key.pub",
        "openssl ecparam -name secp256k1 -genkey -param_enc explicit -out key; openssl pkey -in key -pubout -out key.pub",
        "openssl genrsa | openssl rsa -traditional -outform der -out key; openssl pkey -in key -pubout -outform der -out key.pub",
        "ssh-keygen -q -t ecdsa -b 384 -N '' -f key",
        "ssh-keygen -q -t rsa -b 2048 -N '' -f key",
    ] {
        let dir = Scratch::new();
        dir.run(script);
        let secret = problem(read_secret_key(dir.path("key"), no_passphrase));
        for problem in [secret, problem(read_public_key(&dir.path("key.pub")))] {
            assert!(
                matches!(problem, Problem::Key(KeyError::UnknownAlgorithm)),
                "{script}: {problem}"
            );
        }
    }
    let dir = Scratch::new();
    dir.run("ssh-keygen -q -t ecdsa -m pem -N sesame -f key");
    assert!(matches!(
        problem(read_secret_key(dir.path("key"), passphrase)),
        Problem::UnsupportedCipher
    ));
    dir.run("openssl pkcs8 -topk8 -in key -out new -passin pass:sesame -passout pass:sesame");
    assert_pair(&dir, "new", "key.pub");
}

#[test]
fn a_sound_key_that_cannot_be_used_is_not_called_damaged() {
    let dir = Scratch::new();
    dir.run(
        "openssl ecparam -name prime256v1 -genkey -param_enc explicit | openssl ec -no_public -out bare
         openssl genpkey -algorithm ed25519 | openssl pkcs8 -topk8 -v2 camellia256 -passout pass:sesame -outform der -out rare
         ssh-keygen -q -t ed25519 -N '' -f key; ssh-keygen -q -s key -I alice key.pub",
    );
    let secret = |name| problem(read_secret_key(dir.path(name), passphrase));
    assert!(matches!(secret("bare"), Problem::UnnamedCurve));
    assert!(matches!(secret("rare"), Problem::UnsupportedCipher));
    let certificate = problem(read_public_key(&dir.path("key-cert.pub")));
    assert!(matches!(certificate, Problem::CertificateForKey));
    dir.run("openssl ec -param_enc named_curve -in bare -out named; openssl pkey -in named -pubout -out named.pub");
    assert_pair(&dir, "named", "named.pub");
}

#[test]
fn softhsm_signs_through_the_example_command() {
    const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
    const SIGNER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/examples/pkcs11-signer");
    let dir = Scratch::new();
    fs::write(dir.path("conf"), format!("directories.tokendir = {}\n", dir.path("tokens")))
        .unwrap();
    let env = format!("env SOFTHSM2_CONF={}", dir.path("conf"));
    dir.run(&format!(
        "mkdir tokens; {env} softhsm2-util --init-token --free --label vault --pin 1234 --so-pin 5678"
    ));
    for (id, algorithm, curve) in
        [("01", Algorithm::P256, "prime256v1"), ("02", Algorithm::Ed25519, "edwards25519")]
    {
        dir.run(&format!(
            "{env} pkcs11-tool --module {MODULE} --token-label vault --login --pin 1234 \
             --keypairgen --key-type EC:{curve} --id {id}"
        ));
        let open = |pin| {
            let spec = format!(
                "command:{env} PKCS11_PIN={pin} '{SIGNER}' {MODULE} vault {id} {algorithm}"
            );
            open_signer(&spec, no_passphrase).unwrap()
        };
        let signer = open("1234");
        assert_eq!(signer.public_key().algorithm(), algorithm);
        assert_signs_for(&*signer, signer.public_key());
        assert!(matches!(problem(open("0000").sign(b"yes")), Problem::CommandFailed(_)));
    }
}
