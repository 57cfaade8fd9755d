//! The hashes that lead back from a pin, so that a chain which ends before it can be checked offline.
//!
//! Each line names an epoch's hash and its parent's. That holds on any fork, so no line goes stale,
//! and writers need no order. A line that fails its checksum is as good as none.

use crate::{Distrust, Pins, contradiction, last_epoch};
use anyhow::{Context, Result, bail};
use quorate_crypto::Hash;
use quorate_files::private;
use quorate_protocol::{Epoch, EpochNumber, Name, proof::Chain};
use std::path::{Path, PathBuf};
use std::{collections::HashMap, fs::File, io::Write};

impl Pins {
    pub(super) fn lineage_path(&self, network: Hash, committee: Name) -> PathBuf {
        self.folder.join(format!("{network}/_lineage-{committee}"))
    }

    /// Pins the end of a verified chain, and first records the way there.
    pub fn pin_chain(&self, chain: &Chain) -> Result<()> {
        let last = last_epoch(chain)?;
        self.record_lineage(chain, &last)?;
        self.pin_verified(&last)
    }

    fn record_lineage(&self, chain: &Chain, last: &Epoch) -> Result<()> {
        let path = self.lineage_path(last.network(), last.committee());
        // A whole chain fills any gap. Any other starts after the pin, so all of it is new.
        let is_whole = chain.links[0].epoch().number() == 1;
        let recorded = if is_whole { parents(&path) } else { HashMap::new() };
        // The parent of epoch 2 is the genesis, which every epoch names.
        let epochs = chain.links.iter().map(|link| link.epoch());
        let new = epochs.filter(|it| it.number() > 2 && !recorded.contains_key(&it.hash()));
        let text =
            String::from_iter(new.flat_map(|it| ["\n".into(), line(it.hash(), it.parent())]));
        if text.is_empty() {
            return Ok(());
        }
        let _lock = self.lock(last.committee())?;
        if !path.exists() {
            return private::write_at_home(&path, text);
        }
        let file = File::options().append(true).open(&path);
        let written = file.and_then(|mut it| it.write_all(text.as_bytes()).and(it.sync_data()));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Fails if `last` lies before the pin, unless the pin is known to descend from it.
    pub fn check_descent(&self, last: &Epoch) -> Result<()> {
        let (committee, number) = (last.committee(), last.number());
        let known = self.get(last.network(), committee)?.and_then(|pin| pin.verified);
        let Some(known) = known.filter(|it| it.number() > number) else { return Ok(()) };
        match self.ancestor_of(&known, number) {
            Some(hash) if hash == last.hash() => Ok(()),
            Some(_) => Err(contradiction(last, &known)),
            None => bail!(Distrust::Undecided(format!(
                "this chain may be a fork: it ends at epoch {number}, and this machine has no record of the way from there to its pin; \
                 run `quorate committee history {committee}` here once, or add a chain that reaches epoch {}",
                known.number()
            ))),
        }
    }

    /// The hash of an earlier epoch that `known` descends from, if the way back was recorded.
    fn ancestor_of(&self, known: &Epoch, number: EpochNumber) -> Option<Hash> {
        if number == 1 {
            return Some(known.genesis());
        }
        let parents = parents(&self.lineage_path(known.network(), known.committee()));
        (number + 1..known.number()).try_fold(known.parent(), |hash, _| parents.get(&hash).copied())
    }
}

fn parents(path: &Path) -> HashMap<Hash, Hash> {
    let bytes = std::fs::read(path).unwrap_or_default();
    String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect()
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
