//! Policy documents on disk. They are found by their hashes, so their names and origins do not matter.

use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_policy::{MAX_POLICY_BYTES, Policy};
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

/// Reads and checks the document in one file.
pub fn read(path: &Path) -> Result<Policy> {
    let parse = || anyhow::Ok(Policy::parse(&text_of(path)?)?);
    parse().with_context(|| quorate_keys::shown(&path.to_string_lossy()))
}

/// The document with this hash, if any file in these folders is that. It fails for a folder
/// that cannot be read.
pub fn find(folders: &[PathBuf], hash: Hash) -> Result<Option<Policy>> {
    for folder in folders {
        for entry in fs::read_dir(folder).with_context(|| folder.display().to_string())? {
            let path = entry?.path();
            if path.is_file() && text_of(&path).is_ok_and(|text| Policy::hash_of(&text) == hash) {
                return read(&path).map(|it| Some(it).filter(|it| it.hash() == hash));
            }
        }
    }
    Ok(None)
}

/// The exact text, since the hash covers every byte. One byte past the limit shows that it is too long.
fn text_of(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_POLICY_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    anyhow::ensure!(
        bytes.len() <= MAX_POLICY_BYTES,
        "a policy has at most {MAX_POLICY_BYTES} bytes"
    );
    String::from_utf8(bytes).context("a policy must be text in UTF-8")
}
