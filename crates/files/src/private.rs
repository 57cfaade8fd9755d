//! Files that are their owner's alone: they may hold a PIN or a payload, or decide what is trusted.

use crate::{Draft, For, create_folders};
use anyhow::{Context, Result};
use std::path::Path;

/// A file that exists keeps its owner and its mode, since it may be shared.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fill(Draft::new(path)?, contents.as_ref())
}

/// For a file under `QUORATE_HOME`, which stays its user's even if root writes there.
pub fn write_at_home(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fill(draft_at_home(path)?, contents.as_ref())
}

/// The same, for a caller that publishes the file itself.
pub fn draft_at_home(path: &Path) -> Result<Draft> {
    create_at_home(&path.with_file_name("."))?;
    Draft::beside(path, For::Household)
}

/// The same, for a folder.
pub fn create_at_home(folder: &Path) -> Result<()> {
    let created = create_folders(folder, For::Household);
    created.with_context(|| format!("cannot write {}", folder.display()))
}

fn fill(mut draft: Draft, contents: &[u8]) -> Result<()> {
    draft.append(contents)?;
    draft.publish()
}
