//! The secrets that a watch shares with its receiver.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::hmac;
use std::{io::Read, ops::RangeInclusive, path::Path};

/// As the convention has it.
const BYTES: RangeInclusive<usize> = 24..=64;
const LONGEST_FILE: u64 = 4096;

/// There is one, or more while the receiver changes its own.
pub struct Secrets(Vec<hmac::Key>);

impl Secrets {
    /// Nothing, unless it can be read and each line is `whsec_` and 24 to 64 bytes in base64.
    pub fn read(path: &Path) -> Option<Self> {
        let (file, mut text) = (quorate_files::open_text(path).ok()?, String::new());
        file.take(LONGEST_FILE).read_to_string(&mut text).ok()?;
        let key = |word: &str| {
            let bytes = BASE64_STANDARD.decode(word.strip_prefix("whsec_")?).ok()?;
            BYTES.contains(&bytes.len()).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        };
        let keys: Option<Vec<_>> = text.split_whitespace().map(key).collect();
        let is_whole = (text.len() as u64) < LONGEST_FILE;
        keys.filter(|it| is_whole && !it.is_empty()).map(Self)
    }

    /// The value of the header `webhook-signature`.
    pub fn sign(&self, content: &str) -> String {
        let sign =
            |key| format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, content.as_bytes())));
        Vec::from_iter(self.0.iter().map(sign)).join(" ")
    }
}
