//! The paths that people type, and the readers and writers of files that commands use.

use std::path::{Path, PathBuf};

pub use quorate_files::json::{read_json, write_json};
pub use quorate_files::private::{create_at_home, write, write_at_home};
pub use quorate_files::{Version, lock};
pub use quorate_node::config::read_toml;

/// A path that somebody typed, as an error may quote it.
pub fn shown(path: &Path) -> String {
    quorate_keys::shown(&path.to_string_lossy())
}

/// Guards a path given for output, which might name a key or a file full of signatures by mistake.
pub fn new_path(text: &str) -> Result<PathBuf, String> {
    let path = PathBuf::from(text);
    if path.exists() { Err("the file exists, and is not overwritten".into()) } else { Ok(path) }
}
