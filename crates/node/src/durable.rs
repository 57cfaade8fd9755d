//! Files that survive a power cut.

use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// A reader meanwhile, or after a power cut, finds the old text or the new.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let attempt = || {
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(path.with_file_name("."))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

/// Syncs files that somebody else wrote, perhaps a moment ago with a plain copy, and the directories
/// that lead to them. A node that had its data but an empty key file would be lost all the same.
///
/// A failure is only logged: read-only mounts, a usual home for keys, may not support it.
pub fn make_durable<'a>(paths: impl IntoIterator<Item = &'a Path>) {
    let real: Vec<_> = paths.into_iter().filter_map(|path| path.canonicalize().ok()).collect();
    for path in real.iter().flat_map(|path| path.ancestors()).collect::<BTreeSet<_>>() {
        // Opening a pipe would wait for a writer.
        if (path.is_file() || path.is_dir())
            && let Err(error) = File::open(path).and_then(|file| file.sync_all())
        {
            tracing::debug!(path = %path.display(), %error, "cannot sync");
        }
    }
}
