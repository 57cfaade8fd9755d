//! Reading the files that people edit, and writing files whole or not at all.
//!
//! What we create is its owner's alone: it may hold a PIN or a payload, or decide what is trusted.

use anyhow::{Context, Result, anyhow};
use quorate_files::For;
use quorate_protocol::checked;
use serde::{Serialize, de};
use std::path::{Path, PathBuf};

pub use quorate_files::{Draft, Version, lock, open_text};
pub use quorate_node::config::read_toml;

pub fn read_json<T: de::DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json(&quorate_keys::read_text(path)?).with_context(|| path.display().to_string())
}

/// Reads a file with a checksum, or one from before release 0.3.0 that has none.
pub fn read_checked<T: de::DeserializeOwned>(path: &Path) -> Result<T> {
    parse_checked(path, &quorate_keys::read_text(path)?)
}

/// The same, for a caller that has the file's text.
pub fn parse_checked<T: de::DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    // Straight to a value, so that an error can still name the field at fault.
    let read = || {
        let json: serde_json::Value = checked::open(text)?.value;
        serde_path_to_error::deserialize(json).map_err(|why| anyhow!("{why}"))
    };
    read().with_context(|| path.display().to_string())
}

pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, checked::seal(value))
}

/// A path that somebody typed, as an error may quote it.
pub fn shown(path: &Path) -> String {
    quorate_keys::shown(&path.to_string_lossy())
}

/// An error names the field at fault.
pub fn parse_json<T: de::DeserializeOwned>(text: &str) -> Result<T> {
    let mut json = serde_json::Deserializer::from_str(text);
    let value = serde_path_to_error::deserialize(&mut json).map_err(|why| anyhow!("{why}"))?;
    json.end()?;
    Ok(value)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n")
}

/// A file that exists keeps its owner and its mode, since it may be shared.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fill(Draft::new(path)?, contents.as_ref())
}

/// For a file under `QUORATE_HOME`, which stays its user's even if root writes there.
pub fn write_at_home(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fill(draft_at_home(path)?, contents.as_ref())
}

pub fn draft_at_home(path: &Path) -> Result<Draft> {
    create_at_home(&path.with_file_name("."))?;
    Draft::beside(path, For::Household)
}

pub fn create_at_home(folder: &Path) -> Result<()> {
    let created = quorate_files::create_folders(folder, For::Household);
    created.with_context(|| format!("cannot write {}", folder.display()))
}

fn fill(mut draft: Draft, contents: &[u8]) -> Result<()> {
    draft.append(contents)?;
    draft.publish()
}

/// Guards a path given for output, which might name a key or a file full of signatures by mistake.
pub fn new_path(text: &str) -> Result<PathBuf, String> {
    let path = PathBuf::from(text);
    if path.exists() { Err("the file exists, and is not overwritten".into()) } else { Ok(path) }
}
