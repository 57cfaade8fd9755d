//! A data directory belongs to one node of one network, and says so.

use crate::private;
use anyhow::{Context, Result, ensure};
use quorate_crypto::Hash;
use quorate_rules::NodeId;
use quorate_store::RealDisk;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

const OWNER: &str = "owner";

/// Creates and locks the directory, and makes it private. Another node's state would make two replicas of one.
pub fn open(dir: &Path, network: Hash, id: NodeId) -> Result<RealDisk> {
    let attempt = || {
        let disk = RealDisk::open(dir)?;
        let ours = format!("quorate/1 node {id} of network {network}\n");
        match fs::read(dir.join(OWNER)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                private::write(&dir.join(OWNER), &ours)?
            }
            found => {
                let found = String::from_utf8_lossy(&found?).into_owned();
                let (ours, found) = (ours.trim(), found.trim());
                ensure!(found == ours, "its file `{OWNER}` says {found:?}, and this is {ours:?}");
            }
        }
        private::restrict_all(dir)?;
        Ok(disk)
    };
    attempt().with_context(|| format!("cannot use the data directory {}", dir.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_owner_may_open_a_directory_and_only_once() {
        let dir = tempfile::tempdir().unwrap();
        let open = |network, id| open(&dir.path().join("data"), Hash([network; 32]), id);
        let refusal = |network, id| format!("{:#}", open(network, id).err().unwrap());
        let first = open(1, 7).unwrap();
        assert!(refusal(1, 7).contains("in use"));
        drop(first);
        assert!(refusal(1, 8).contains("node 7"));
        assert!(refusal(2, 7).contains("network 0101"));
        assert!(open(1, 7).is_ok());
    }
}
