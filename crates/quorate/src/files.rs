//! Reading the files that people edit, and writing files whole or not at all.
//!
//! What we create is its owner's alone: it may hold a PIN or a payload, or decide what is trusted.

use anyhow::{Context, Result, anyhow};
use quorate_protocol::checked;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fs::{self, DirBuilder, Permissions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

pub use quorate_node::config::read_toml;

const OWNER_ONLY: u32 = 0o600;

/// The `version` field of each of our files. Reading any other version fails.
#[derive(Debug, Clone, Copy, Default)]
pub struct Version;

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u32(1)
    }
}

impl<'de> Deserialize<'de> for Version {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match u32::deserialize(from)? {
            1 => Ok(Self),
            other => Err(de::Error::custom(format!("this program reads version 1, not {other}"))),
        }
    }
}

pub fn read_json<T: de::DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json(&quorate_keys::read_text(path)?).with_context(|| path.display().to_string())
}

/// Reads a file with a checksum, or one from before release 0.3.0 that has none.
pub fn read_checked<T: de::DeserializeOwned>(path: &Path) -> Result<T> {
    // Straight to a value, so that an error can still name the field at fault.
    let read = |text: &str| {
        let json: serde_json::Value = checked::open(text)?.value;
        serde_path_to_error::deserialize(json).map_err(|why| anyhow!("{why}"))
    };
    read(&quorate_keys::read_text(path)?).with_context(|| path.display().to_string())
}

/// Returns once the file would survive a power cut.
pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, checked::seal(value))?;
    let folder = fs::canonicalize(path)?.with_file_name("");
    fs::File::open(folder)?.sync_all().with_context(|| cannot_write(path))
}

/// For a file too large to hold in memory.
pub fn open_text(path: &Path) -> Result<BufReader<fs::File>> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let mut file = BufReader::new(fs::File::open(path)?);
    if file.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        file.consume(BYTE_ORDER_MARK.len());
    }
    Ok(file)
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

/// A file that exists keeps its mode, since its owner may have chosen to share it.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let draft = Draft::new(path)?;
    if let Ok(old) = fs::metadata(path) {
        let file = draft.file.get_ref().as_file();
        file.set_permissions(old.permissions()).with_context(|| cannot_write(path))?;
    }
    draft.fill(contents.as_ref())
}

pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    Draft::new(path)?.fill(contents.as_ref())
}

/// A file that takes its name only once it is complete, and that only its owner can read.
pub struct Draft {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
}

impl Draft {
    pub fn new(path: &Path) -> Result<Self> {
        let create = || {
            let old = fs::metadata(path).ok();
            anyhow::ensure!(old.as_ref().is_none_or(|old| old.is_file()), "it is not a plain file");
            // Replacing a file keeps any link to it.
            let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
            let folder = path.parent().context("it names no file")?;
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let mode = Permissions::from_mode(OWNER_ONLY);
            let file = tempfile::Builder::new().permissions(mode).tempfile_in(folder)?;
            Ok(Self { path, file: BufWriter::new(file) })
        };
        create().with_context(|| cannot_write(path))
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| cannot_write(&self.path))
    }

    /// Starts to write out what a long file holds so far, and frees the memory of what has been.
    /// Otherwise all of it would wait for the sync at the end.
    pub fn write_behind(&self) {
        // The sync reports any failure.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(self.file.get_ref(), 0, None, rustix::fs::Advice::DontNeed);
    }

    fn fill(mut self, contents: &[u8]) -> Result<()> {
        self.append(contents)?;
        self.publish()
    }

    /// A crash leaves the old contents or the new.
    pub fn publish(mut self) -> Result<()> {
        let synced = self.file.flush().and_then(|()| self.file.get_ref().as_file().sync_data());
        synced.with_context(|| cannot_write(&self.path))?;
        self.publish_unsynced()
    }

    /// For a file that is written by the thousand, and whose reader reports damage.
    pub fn publish_unsynced(self) -> Result<()> {
        let publish = || anyhow::Ok(self.file.into_inner()?.persist(&self.path)?);
        publish().map(drop).with_context(|| cannot_write(&self.path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Guards a path given for output, which might name a key or a file full of signatures by mistake.
pub fn new_path(text: &str) -> Result<PathBuf, String> {
    let path = PathBuf::from(text);
    if path.exists() { Err("the file exists, and is not overwritten".into()) } else { Ok(path) }
}
