//! Files that survive a power cut.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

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
