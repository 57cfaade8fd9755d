//! The hashes that lead back from a pin, so that a chain which ends before it can be checked offline.
//!
//! Each line names an epoch's hash and its parent's. That holds on any fork, so no line goes stale,
//! and writers need no order. A line that fails its checksum is as good as none.

use super::Pins;
use crate::verified::last_epoch;
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_protocol::{Epoch, EpochNumber, Name, proof::Chain};
use std::{collections::HashMap, fs::File, io::Write, path::PathBuf};

impl Pins {
    pub(super) fn lineage_path(&self, network: Hash, committee: Name) -> PathBuf {
        self.folder.join(format!("{network}/_lineage-{committee}"))
    }

    /// Pins the end of a verified chain, and records the way there from the old pin.
    pub fn pin_chain(&self, chain: &Chain) -> Result<()> {
        let last = last_epoch(chain)?;
        let (network, committee) = (last.network(), last.committee());
        let old = self.get(network, committee)?.and_then(|pin| pin.verified);
        self.pin_verified(&last)?;
        // The parent of epoch 2 is the genesis, which every epoch names.
        let recorded = old.map_or(0, |it| it.number()).max(2);
        let new = chain.links.iter().map(|link| link.epoch()).filter(|it| it.number() > recorded);
        let text =
            String::from_iter(new.flat_map(|it| ["\n".into(), line(it.hash(), it.parent())]));
        if text.is_empty() {
            return Ok(());
        }
        let path = self.lineage_path(network, committee);
        let file = File::options().create(true).append(true).open(&path);
        let written = file.and_then(|mut file| file.write_all(text.as_bytes()));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// The hash of an earlier epoch that `known` descends from, if the way back was recorded.
    pub fn ancestor_of(&self, known: &Epoch, number: EpochNumber) -> Option<Hash> {
        if number == 1 {
            return Some(known.genesis());
        }
        let path = self.lineage_path(known.network(), known.committee());
        let bytes = std::fs::read(path).unwrap_or_default();
        let parents: HashMap<_, _> =
            String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect();
        (number + 1..known.number()).try_fold(known.parent(), |hash, _| parents.get(&hash).copied())
    }
}

fn line(hash: Hash, parent: Hash) -> String {
    let text = format!("{hash} {parent}");
    format!("{text} {:.12}", Hash::of(text.as_bytes()))
}

fn parse(text: &str) -> Option<(Hash, Hash)> {
    let mut hashes = text.split(' ').map(|word| word.parse().ok());
    let (hash, parent) = (hashes.next()??, hashes.next()??);
    (line(hash, parent) == text).then_some((hash, parent))
}
