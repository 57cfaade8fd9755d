//! Secrets that were given in place of a path or a public key. Errors end up in logs, so none repeats one.

use crate::pem;
use std::path::Path;

/// Enough base64 to tell a key's form by, and less than the shortest key takes.
const TELLING_DIGITS: usize = 48;
pub(crate) const NOT_SHOWN: &str = "(not shown, since it may be a secret)";

/// Whether `text` holds a private key: in PEM, as that block's base64, or as the whole file in base64.
pub fn holds_secret_key(text: &str) -> bool {
    secret_key_at(text).is_some()
}

/// A message, cut off at any private key in it.
pub fn conceal(message: String) -> String {
    match secret_key_at(&message) {
        Some(at) => format!("{}(a private key, which is not shown)", &message[..at]),
        None => message,
    }
}

/// What somebody typed, as an error may quote it.
pub fn shown(typed: &str) -> String {
    let folder = Path::new(typed).ancestors().find(|it| it.exists());
    let unfound = &typed[folder.map_or(0, |it| it.as_os_str().len())..];
    if typed.contains(pem::BEGIN)
        || holds_secret_key(typed)
        || looks_random(unfound.trim_start_matches('/').trim())
    {
        NOT_SHOWN.into()
    } else {
        redact(typed)
    }
}

/// `spec` as it may be shown: without a signer command's arguments, which may hold a PIN.
pub fn redact(spec: &str) -> String {
    let mut words = spec.split_whitespace();
    match words.next() {
        Some(kind @ ("command:" | "kept-command:")) => {
            format!("{kind}{} ...", words.next().unwrap_or_default())
        }
        Some(first)
            if first.trim_start_matches("kept-").starts_with("command:")
                && words.next().is_some() =>
        {
            format!("{first} ...")
        }
        _ => spec.into(),
    }
}

fn secret_key_at(text: &str) -> Option<usize> {
    // In base64, every form starts with one of these.
    text.match_indices(['M', 'L', 'b']).map(|(at, _)| at).find(|at| {
        let digits = text.get(*at..at + TELLING_DIGITS);
        digits.and_then(pem::base64).is_some_and(|bytes| starts_secret_key(&bytes))
    })
}

fn starts_secret_key(bytes: &[u8]) -> bool {
    match bytes {
        // After the length come a version, and the algorithm in PKCS#8 or the scalar in SEC1.
        [0x30, 0..=0x7f, rest @ ..]
        | [0x30, 0x81, _, rest @ ..]
        | [0x30, 0x82, _, _, rest @ ..] => {
            const ENCRYPTED: &[u8] = b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x05\x0d";
            matches!(
                rest,
                [2, 1, 0 | 1, 0x30, _, 6, ..]
                    | [2, 1, 0, 0x30, 0x82, _, _, 6, ..]
                    | [2, 1, 0, 0x30, 0x81, _, 6, ..]
                    | [2, 1, 1, 4, 31..=33, ..]
            ) || matches!(rest, [0x30, _, cipher @ ..] if cipher.starts_with(ENCRYPTED))
        }
        _ if bytes.starts_with(pem::BEGIN.as_bytes()) => {
            String::from_utf8_lossy(bytes).contains("PRIVATE KEY")
        }
        _ => bytes.starts_with(b"openssh-key-v1\0"),
    }
}

/// As a token or a bare seed does, in hex or base64.
fn looks_random(text: &str) -> bool {
    let text = text.strip_prefix("0x").unwrap_or(text);
    let is_hex = text.chars().all(|c| c.is_ascii_hexdigit() || c == '-');
    let is_base64 = text.chars().all(|c| c.is_ascii_alphanumeric() || "+/=_-".contains(c))
        && text.contains(char::is_lowercase)
        && text.matches(char::is_uppercase).count() >= 4;
    text.len() >= 16 && text.contains(char::is_alphabetic) && (is_hex || is_base64)
}
