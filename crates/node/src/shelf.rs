//! Opens the shelf that a node's configuration names.

use crate::durable::make_durable;
use anyhow::Result;
use quorate_buckets::ShelfFile;
use quorate_crypto::Hash;
use quorate_shelf::Shelf;
use std::path::Path;
use std::sync::Arc;

/// It asks no store anything, so a node starts while they are down.
pub fn open(path: &Path, network: Hash) -> Result<Arc<Shelf>> {
    let file = ShelfFile::load(path)?;
    for secret in file.secrets() {
        if let Err(error) = crate::private::restrict(secret) {
            tracing::warn!("{error:#}");
        }
    }
    make_durable(file.secrets().map(|it| &**it));
    Ok(file.open(network)?.into())
}
