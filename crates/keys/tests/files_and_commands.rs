//! Key files that we write ourselves, and signer commands played by the shell.

mod common;

use base64ct::{Base64, Encoding};
use common::{Scratch, assert_signs_for, problem};
use quorate_crypto::{Algorithm, KeyError, SecretKey};
use quorate_keys::*;
use std::{fs, os::unix::fs::PermissionsExt};

const ALGORITHMS: [Algorithm; 2] = [Algorithm::Ed25519, Algorithm::P256];

fn key(algorithm: Algorithm) -> SecretKey {
    SecretKey::from_bytes(algorithm, &[7; 32]).unwrap()
}

#[test]
fn a_written_key_is_private_and_reads_back() {
    for algorithm in ALGORITHMS {
        let (dir, key) = (Scratch::new(), SecretKey::generate(algorithm));
        let path = dir.path("alice.key");
        assert_eq!(
            write_secret_key(&path, &key, None).unwrap().to_str(),
            Some(&*dir.path("alice.pub"))
        );
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
        let public = read_public_key(&dir.path("alice.pub")).unwrap();
        assert_eq!(read_public_key(&key.public_key().to_string()).unwrap(), public);
        assert_signs_for(&*open_signer(&path, no_passphrase).unwrap(), public);
    }
}

#[test]
fn an_encrypted_key_opens_only_with_its_passphrase() {
    let (dir, key) = (Scratch::new(), key(Algorithm::Ed25519));
    let path = dir.path("alice");
    write_secret_key(&path, &key, Some("open sésame")).unwrap();
    assert_signs_for(
        &read_secret_key(&path, || Ok("open sésame".into())).unwrap(),
        key.public_key(),
    );
    assert!(matches!(problem(read_secret_key(&path, || Ok("".into()))), Problem::WrongPassphrase));
    assert!(matches!(problem(read_secret_key(&path, no_passphrase)), Problem::NoPassphrase(_)));
}

#[test]
fn nothing_is_overwritten_or_left_half_made() {
    let dir = Scratch::new();
    dir.run("echo old > a.key; echo old > b.pub; ln -s elsewhere c.key");
    for name in ["a.key", "b.key", "c.key"] {
        let written = write_secret_key(dir.path(name), &key(Algorithm::P256), None);
        assert!(matches!(problem(written), Problem::Exists));
    }
    dir.run(r#"test "$(echo *) $(cat a.key) $(cat b.pub)" = "a.key b.pub c.key old old""#);
}

#[test]
fn files_survive_editors_and_pasting() {
    for key in ALGORITHMS.map(key) {
        let dir = Scratch::new();
        write_secret_key(dir.path("a"), &key, None).unwrap();
        for path in [dir.path("a"), dir.path("a.pub")] {
            let text = read_text(&path).unwrap().replace('\n', " \t\r\n   ");
            fs::write(path, format!("\u{feff}\r\n# Alice\r\n  {text}")).unwrap();
        }
        let signer = open_signer(&format!(" {} ", dir.path("a")), no_passphrase).unwrap();
        assert_signs_for(&*signer, read_public_key(&dir.path("a.pub")).unwrap());
    }
}

#[test]
fn a_public_key_may_be_bare_base64_as_key_services_print_it() {
    let dir = Scratch::new();
    let key = key(Algorithm::Ed25519).public_key();
    let spki = key.to_string().replace("ed25519:", "302a300506032b6570032100");
    let base64 = Base64::encode_string(&hex::decode(spki).unwrap());
    fs::write(dir.path("wrapped"), format!("{}\r\n{}\r\n", &base64[..40], &base64[40..])).unwrap();
    for source in [base64, dir.path("wrapped")] {
        assert_eq!(read_public_key(&source).unwrap(), key);
    }
}

#[test]
fn a_p256_scalar_may_be_short_of_its_leading_zero() {
    let (dir, scalar) = (Scratch::new(), "07".repeat(31));
    let sec1 = format!("3030020101041f{scalar}a00a06082a8648ce3d030107");
    fs::write(dir.path("key"), hex::decode(sec1).unwrap()).unwrap();
    let key = SecretKey::from_bytes(Algorithm::P256, &hex::decode(format!("00{scalar}")).unwrap());
    assert_signs_for(
        &read_secret_key(dir.path("key"), no_passphrase).unwrap(),
        key.unwrap().public_key(),
    );
}

#[test]
fn text_that_is_not_utf8_is_named_as_such() {
    let dir = Scratch::new();
    let read = |bytes: &[u8]| {
        fs::write(dir.path("text"), bytes).unwrap();
        read_text(dir.path("text"))
    };
    assert_eq!(read(b"\xef\xbb\xbfa = 1").unwrap(), "a = 1");
    for utf16 in [b"\xff\xfea\0", b"\xfe\xff\0a", b"a\0b\0", b"\0a\0b"] {
        assert!(matches!(problem(read(utf16)), Problem::Utf16));
    }
    let error = read(b"one\ncaf\xe9\n").unwrap_err().to_string();
    assert_eq!(error, format!("{}: line 2 is not valid UTF-8", dir.path("text")));
}

#[test]
fn the_wrong_kind_of_file_is_named_as_such() {
    let dir = Scratch::new();
    write_secret_key(dir.path("a"), &key(Algorithm::Ed25519), None).unwrap();
    dir.run("cat a a > two; cat a.pub a.pub > two.pub; head -n 2 a > cut; : > empty");
    fs::write(dir.path("huge"), [b' '; 70_000]).unwrap();
    let secret = |name| problem(read_secret_key(dir.path(name), no_passphrase));
    assert!(matches!(secret("a.pub"), Problem::PublicForSecret));
    assert!(matches!(secret("two"), Problem::SeveralKeys));
    assert!(matches!(secret("cut"), Problem::Damaged(_)));
    assert!(matches!(secret("empty"), Problem::NoSecretKey));
    assert!(matches!(secret("huge"), Problem::TooLarge { .. }));
    let public = |source: &str| problem(read_public_key(source));
    assert!(matches!(public(&dir.path("a")), Problem::SecretForPublic));
    assert!(matches!(public(&dir.path("two.pub")), Problem::SeveralKeys));
    assert!(matches!(public(&dir.path("empty")), Problem::NoPublicKey));
    assert!(matches!(public("ed25519:12"), Problem::Key(KeyError::Malformed)));
    assert!(matches!(public(&format!("ed25519:{:064}", 0)), Problem::Key(KeyError::Weak)));
}

#[test]
fn a_private_key_pasted_for_a_path_is_not_echoed() {
    let dir = Scratch::new();
    write_secret_key(dir.path("a"), &key(Algorithm::Ed25519), None).unwrap();
    let pem = read_text(dir.path("a")).unwrap();
    for error in
        [read_public_key(&pem).unwrap_err(), open_signer(&pem, no_passphrase).err().unwrap()]
    {
        assert!(!error.to_string().contains(pem.lines().nth(1).unwrap()), "{error}");
    }
}

/// A command that prints one file for each verb.
fn canned(dir: &Scratch, key: &SecretKey, signature: &[u8]) -> Box<dyn Signer> {
    fs::write(dir.path("public-key"), key.public_key().to_string()).unwrap();
    fs::write(dir.path("sign"), signature).unwrap();
    open_signer(&format!("command:sh -c 'cat \"{}$0\"'", dir.path("")), no_passphrase).unwrap()
}

#[test]
fn a_command_may_spell_its_signature_in_any_usual_way() {
    let (dir, key) = (Scratch::new(), key(Algorithm::P256));
    let signature = key.sign(b"yes");
    let der = p256::ecdsa::Signature::from_slice(signature.bare()).unwrap().to_der();
    for bytes in [signature.bare(), der.as_bytes()] {
        let (hex, base64) = (hex::encode(bytes) + "\r\n", Base64::encode_string(bytes) + "\n");
        for output in [bytes, hex.as_bytes(), base64.as_bytes()] {
            assert_eq!(canned(&dir, &key, output).sign(b"yes").unwrap(), signature);
        }
    }
}

#[test]
fn a_command_is_not_taken_at_its_word() {
    let (dir, key) = (Scratch::new(), key(Algorithm::Ed25519));
    let sign = |output: &[u8]| problem(canned(&dir, &key, output).sign(&[1; 1 << 20]));
    assert!(matches!(sign(key.sign(b"another message").bare()), Problem::WrongSignature(_)));
    assert!(matches!(sign(b"Enter PIN:"), Problem::NoSignature));
    let open = |spec: &str| problem(open_signer(spec, no_passphrase));
    assert!(matches!(open("command:false"), Problem::CommandFailed(_)));
    assert!(matches!(open("command:yes"), Problem::TooLarge { .. }));
    assert!(matches!(open("command:"), Problem::BadCommandLine));
    assert!(matches!(open("command:sh -c 'exit"), Problem::BadCommandLine));
    assert!(matches!(open(&format!("command:{}", dir.path("absent"))), Problem::Io(_)));
}

/// A program that runs `script` when it is given `serve`, and notes each start. The function `answer`
/// prints the line for a number and a message, which is `yes` or `no`.
fn kept(dir: &Scratch, key: &SecretKey, script: &str) -> Box<dyn Signer> {
    for message in ["yes", "no"] {
        let signature = key.sign(message.as_bytes()).to_string();
        fs::write(dir.path(&hex::encode(message)), signature).unwrap();
    }
    let (folder, public) = (dir.path(""), key.public_key());
    let program = format!(
        "cd {folder}; answer() {{ echo \"$1 $(cat $2)\"; }}
         case $1 in public-key) echo {public};; serve) echo >> starts; {script};; esac"
    );
    fs::write(dir.path("program"), program).unwrap();
    open_signer(&format!("kept-command:sh {}", dir.path("program")), no_passphrase).unwrap()
}

#[test]
fn a_kept_command_starts_once_and_may_answer_in_any_order() {
    let (dir, key) = (Scratch::new(), key(Algorithm::Ed25519));
    let signer = kept(&dir, &key, "while read a; read b; do answer $b; answer $a; done");
    std::thread::scope(|scope| {
        for message in [&b"yes"[..], b"no"] {
            let (signer, expected) = (&signer, key.sign(message));
            scope.spawn(move || {
                (0..20).for_each(|_| assert_eq!(signer.sign(message).unwrap(), expected))
            });
        }
    });
    assert_eq!(fs::read_to_string(dir.path("starts")).unwrap(), "\n");
}

#[test]
fn a_kept_command_that_fails_is_started_again_and_is_not_taken_at_its_word() {
    let (dir, key) = (Scratch::new(), key(Algorithm::P256));
    let script =
        "read n m; case $(wc -l < starts) in 1) exit;; 2) echo Enter PIN; cat > unread;; esac
                  answer $n 6e6f; while read a; do answer $a; done";
    let signer = kept(&dir, &key, script);
    assert!(matches!(problem(signer.sign(b"yes")), Problem::StoppedServing));
    assert!(matches!(problem(signer.sign(b"yes")), Problem::StoppedServing));
    assert!(matches!(problem(signer.sign(b"yes")), Problem::WrongSignature(_)));
    assert_eq!(signer.sign(b"yes").unwrap(), key.sign(b"yes"));
    assert_eq!(redact("kept-command:hsm --pin 1234"), "kept-command:hsm ...");
}

#[test]
fn a_no_break_space_in_toml_is_named() {
    let parse =
        |text| parse_toml::<std::collections::BTreeMap<String, u8>>("a.toml".as_ref(), text);
    for text in ["a = 1\nb\u{a0}= 2", "a = 1\nb =\u{a0}2", "a = 1\nb = 2\u{a0}"] {
        let said = parse(text).unwrap_err().to_string();
        assert!(said.contains("line 2") && said.contains("U+00A0"), "{said}");
    }
}
