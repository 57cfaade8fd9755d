//! Which pins the user chose, by founding the committee here or by giving its genesis. Only those are paid.
//!
//! A choice is a note beside the pin that holds the genesis. Earlier releases marked the pin itself, and
//! 0.4.0 did so for a stranger's founding that it had only passed on. So such a mark is no choice.

use super::Pins;
use anyhow::Result;
use quorate_crypto::Hash;
use quorate_files::private;
use quorate_protocol::{Epoch, Name};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

impl Pins {
    /// Those of the choice, and of the last draft.
    pub(super) fn note_paths(&self, network: Hash, committee: Name) -> [PathBuf; 2] {
        ["chosen", "draft"].map(|kind| self.folder.join(format!("{network}/{committee}.{kind}")))
    }

    /// Whether the user chose the genesis that is pinned.
    pub fn is_chosen(&self, network: Hash, committee: Name) -> Result<bool> {
        let [choice, _] = self.note_paths(network, committee);
        Ok(self.get(network, committee)?.is_some_and(|pin| holds(&choice, pin.genesis)))
    }

    /// Those of the `wanted` committees that only an earlier release calls chosen.
    pub fn doubted(&self, network: Hash, wanted: impl Fn(&Name) -> bool) -> BTreeSet<Name> {
        let mut names = BTreeSet::from_iter(self.noted(network).filter(wanted));
        names.retain(|name| {
            let [choice, _] = self.note_paths(network, *name);
            // A pin that cannot be read is reported where it is needed.
            let pin = self.get(network, *name).ok().flatten();
            pin.is_some_and(|it| !it.is_first_sight && !holds(&choice, it.genesis))
        });
        names
    }

    /// Whether any of the `wanted` committees is chosen. One whose pin cannot be read may be.
    pub fn has_choice(&self, network: Hash, wanted: impl Fn(&Name) -> bool) -> bool {
        self.noted(network).filter(wanted).any(|it| self.is_chosen(network, it).unwrap_or(true))
    }

    /// The committees of which this machine has a pin or a draft.
    pub fn names(&self, network: Hash) -> BTreeSet<Name> {
        self.noted(network).collect()
    }

    /// A name comes once for each of its files.
    pub(super) fn noted(&self, network: Hash) -> impl Iterator<Item = Name> {
        let files = fs::read_dir(self.folder.join(network.to_string())).into_iter().flatten();
        files.filter_map(|it| it.ok()?.path().file_stem()?.to_str()?.parse().ok())
    }

    pub(super) fn note_choice(&self, epoch: &Epoch) -> Result<()> {
        let [choice, _] = self.note_paths(epoch.network(), epoch.committee());
        note(&choice, epoch.genesis())
    }

    /// If the last draft of a name is ever pinned, it was chosen. Nobody has signed it, so it bars no other.
    pub fn note_draft(&self, epoch: &Epoch) -> Result<()> {
        let [_, draft] = self.note_paths(epoch.network(), epoch.committee());
        note(&draft, epoch.genesis())
    }

    /// Whether this founding is the last that was drafted here under its name.
    pub fn is_drafted(&self, epoch: &Epoch) -> bool {
        let [_, draft] = self.note_paths(epoch.network(), epoch.committee());
        holds(&draft, epoch.genesis())
    }
}

fn note(path: &Path, genesis: Hash) -> Result<()> {
    if holds(path, genesis) { Ok(()) } else { private::write_at_home(path, genesis.to_string()) }
}

fn holds(path: &Path, genesis: Hash) -> bool {
    fs::read_to_string(path).is_ok_and(|noted| noted == genesis.to_string())
}
