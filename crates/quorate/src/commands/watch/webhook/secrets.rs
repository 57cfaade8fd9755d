//! The secrets that a watch shares with its receiver.

use crate::exit::usage;
use crate::files;
use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use ring::hmac;
use std::{io::Read, ops::RangeInclusive, path::Path};

/// As the convention has it.
const BYTES: RangeInclusive<usize> = 24..=64;
const LONGEST_FILE: u64 = 4096;

/// There is one, or more while the receiver changes its own.
pub struct Secrets(Vec<hmac::Key>);

impl Secrets {
    pub fn read(path: &Path) -> Result<Self> {
        let wrong = || {
            usage(
                "--webhook-secret takes a file with `whsec_` and 24 to 64 bytes in base64 on each line; \
                 `echo whsec_$(openssl rand -base64 32)` prints such a line",
            )
        };
        // The secret itself may have been given, so the path is not repeated.
        let (file, mut text) = (files::open_text(path).map_err(|_| wrong())?, String::new());
        file.take(LONGEST_FILE).read_to_string(&mut text).map_err(|_| wrong())?;
        let key = |word: &str| {
            let bytes = BASE64_STANDARD.decode(word.strip_prefix("whsec_")?).ok()?;
            BYTES.contains(&bytes.len()).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        };
        let keys: Option<Vec<_>> = text.split_whitespace().map(key).collect();
        let is_whole = (text.len() as u64) < LONGEST_FILE;
        keys.filter(|it| is_whole && !it.is_empty()).map(Self).ok_or_else(wrong)
    }

    /// The value of the header `webhook-signature`.
    pub fn sign(&self, content: &str) -> String {
        let sign =
            |key| format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, content.as_bytes())));
        Vec::from_iter(self.0.iter().map(sign)).join(" ")
    }
}
