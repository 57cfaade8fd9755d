//! The file of items that is passed around to be signed.

use crate::error::unverified;
use crate::signing::{Act, Signable};
use anyhow::{Context, Result};
use quorate_files::Version;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The file that is passed around to be signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bundle {
    version: Version,
    items: Vec<Signable>,
}

impl Bundle {
    /// Its items, each of which is [checked](Signable::check). There is at least one.
    pub fn read(path: &Path) -> Result<Vec<Signable>> {
        Self::parse(path, &quorate_keys::read_text(path)?)
    }

    pub(crate) fn parse(path: &Path, text: &str) -> Result<Vec<Signable>> {
        let Self { items, .. } = quorate_files::json::parse_checked(path, text)?;
        anyhow::ensure!(!items.is_empty(), "{} holds nothing to sign", path.display());
        items.iter().try_for_each(Signable::check).with_context(|| path.display().to_string())?;
        // The review shows this of a proposal alone.
        let hides_a_vote = |it: &Signable| it.approve && !matches!(it.act, Act::Propose { .. });
        anyhow::ensure!(
            !items.iter().any(hides_a_vote),
            unverified(format!("{} was altered to ask for an approval too", path.display()))
        );
        Ok(items)
    }

    /// Replaces the file whole.
    pub fn write(path: &Path, items: &[Signable]) -> Result<()> {
        quorate_files::json::write_json(path, &Self { version: Version, items: items.to_vec() })
    }

    /// Saves a request that is about to be sent. Retiring a key sends thousands, and may safely be
    /// run again, so those are not worth an fsync each.
    pub(super) fn keep(path: &Path, item: &Signable) -> Result<()> {
        let mut file = quorate_files::private::draft_at_home(path)?;
        let bundle = Self { version: Version, items: vec![item.clone()] };
        file.append(quorate_protocol::checked::seal(&bundle).as_bytes())?;
        if item.approve || item.whole { file.publish_unsynced() } else { file.publish() }
    }
}
