//! JSON files, with or without a checksum. They are written as [private](crate::private) files.

use crate::private::write;
use anyhow::{Context, Result, anyhow};
use quorate_protocol::checked;
use serde::{Serialize, de};
use std::path::Path;

/// An error names the file, and the field at fault.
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

/// Writes what [`read_checked`] reads.
pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, checked::seal(value))
}

/// An error names the field at fault.
pub fn parse_json<T: de::DeserializeOwned>(text: &str) -> Result<T> {
    let mut json = serde_json::Deserializer::from_str(text);
    let value = serde_path_to_error::deserialize(&mut json).map_err(|why| anyhow!("{why}"))?;
    json.end()?;
    Ok(value)
}

/// Writes it indented, for people to read.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n")
}
