//! What `shelf.toml` holds.

use crate::bucket::Bucket;
use anyhow::{Context, Result, ensure};
use quorate_crypto::Hash;
use quorate_keys::{read_text, read_toml};
use quorate_protocol::Name;
use quorate_shelf::{Key, Objects, Shelf, Sizes};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

/// The fleet's key and stores. Relative paths start at the file's own directory.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShelfFile {
    /// A file with the key, as 64 hexadecimal digits.
    pub key_file: PathBuf,
    /// By the names that the fleet committee's order gives them.
    pub stores: BTreeMap<Name, Store>,
}

/// Where one store is.
#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Store {
    /// A directory that every node has mounted.
    Directory {
        /// It must exist.
        path: PathBuf,
    },
    /// A bucket of an S3-compatible service.
    S3 {
        /// Such as `https://s3.example.com`.
        endpoint: String,
        /// It must exist.
        bucket: String,
        /// The region for which requests are signed.
        region: String,
        /// Names the credentials.
        access_key_id: String,
        /// A file with their secret.
        secret_file: PathBuf,
    },
}

impl ShelfFile {
    /// Reads and checks the file, and makes its paths usable from any directory.
    pub fn load(path: &Path) -> Result<Self> {
        let (mut file, shown) = (read_toml::<Self>(path)?, path.display());
        let paths = file.stores.values_mut().map(|store| match store {
            Store::Directory { path } | Store::S3 { secret_file: path, .. } => path,
        });
        for named in paths.chain([&mut file.key_file]) {
            ensure!(!named.as_os_str().is_empty(), "{shown}: a path is empty");
            *named = absolute(path.with_file_name("").join(&named))?;
        }
        ensure!((1..=2).contains(&file.stores.len()), "{shown}: a shelf has one store or two");
        Ok(file)
    }

    /// The files that nobody else may read.
    pub fn secrets(&self) -> impl Iterator<Item = &PathBuf> {
        let of_stores = self.stores.values().filter_map(|store| match store {
            Store::S3 { secret_file, .. } => Some(secret_file),
            Store::Directory { .. } => None,
        });
        of_stores.chain([&self.key_file])
    }

    /// Reads the key.
    pub fn key(&self) -> Result<Key> {
        let mut bytes = [0; 32];
        let is_key = hex::decode_to_slice(read_text(&self.key_file)?.trim(), &mut bytes).is_ok();
        ensure!(is_key, "{}: a shelf's key is 64 hexadecimal digits", self.key_file.display());
        Ok(Key::new(&bytes))
    }

    /// Reads the key and the credentials. It asks no store anything, so it works while they are down.
    pub fn open(&self, network: Hash) -> Result<Shelf> {
        let stores = self.stores.iter().map(|(name, store)| {
            let bucket = Bucket::new(store).with_context(|| format!("the store `{name}`"))?;
            Ok((*name, Arc::new(bucket) as Arc<dyn Objects>))
        });
        Ok(Shelf::new(network, self.key()?, stores.collect::<Result<_>>()?, Sizes::default()))
    }
}

/// Draws a key, and writes it to a new file that only its owner can read. Returns its hash.
pub fn write_new_key(path: &Path) -> Result<Hash> {
    let bytes: [u8; 32] = rand::random();
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(bytes))?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().with_context(|| path.display().to_string())?;
    Ok(Key::new(&bytes).hash())
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_shelf::{Cached, Error, List};

    const S3: [&str; 5] = [
        "endpoint = 'http://127.0.0.1:9'",
        "bucket = 'b'",
        "region = 'r'",
        "access_key_id = 'i'",
        "secret_file = 'key'",
    ];

    fn open(dir: &Path, stores: &str) -> Result<Shelf> {
        std::fs::write(dir.join("key"), "07".repeat(32))?;
        std::fs::write(dir.join("shelf.toml"), format!("key_file = 'key'\n{stores}"))?;
        ShelfFile::load(&dir.join("shelf.toml"))?.open(Hash::ZERO)
    }

    fn directory(name: &str, path: &str) -> String {
        format!("[stores.{name}]\nkind = 'directory'\npath = '{path}'\n")
    }

    /// Opening sends nothing, so none of these reaches any address.
    #[test]
    fn a_bucket_has_no_default_endpoint_or_credentials() {
        let dir = tempfile::tempdir().unwrap();
        let bucket = |lines: &[&str]| {
            open(dir.path(), &format!("[stores.a]\nkind = 's3'\n{}", lines.join("\n")))
        };
        bucket(&S3).unwrap();
        for at in 0..S3.len() {
            let (field, mut lines) = (S3[at].split(' ').next().unwrap(), S3);
            lines[at] = "";
            assert!(format!("{:#}", bucket(&lines).unwrap_err()).contains(field));
            let empty = format!("{field} = ''");
            lines[at] = &empty;
            assert!(bucket(&lines).is_err(), "{field}");
        }
    }

    #[test]
    fn a_directory_that_is_not_there_has_failed_and_lost_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (shelf, mut list) = (open(dir.path(), &directory("a", "x")).unwrap(), List::default());
        let pack = shelf.pack(&list, 1, &["entry".into()]);
        list.push(pack.reference);
        assert!(matches!(shelf.put(0, &pack), Err(Error::Failed(..))));
        assert!(matches!(shelf.fetch(0, &list, 1), Err(Error::Failed(..))));
        std::fs::create_dir(dir.path().join("x")).unwrap();
        assert!(matches!(shelf.put(0, &pack), Err(Error::Unlabelled(_))));
        shelf.label_stores().unwrap();
        assert!(matches!(shelf.fetch(0, &list, 1), Err(Error::Lost(_))));
        shelf.put(0, &pack).and_then(|()| shelf.read_back(0, &pack)).unwrap();
        shelf.fetch(0, &list, 1).unwrap();
        assert_eq!(shelf.cached(&list, 1), Cached::Entry("entry".into()));
        (0..2).for_each(|_| shelf.delete(0, &pack.reference).unwrap());
        assert_eq!(shelf.scrub(0, pack.reference).bad.len(), 1);
    }
}
