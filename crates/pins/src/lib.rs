//! What this user has already accepted about each committee, one small file apiece.
//!
//! The genesis stops a server from passing off another committee under the same name. The last
//! verified epoch saves checking a long chain again, and exposes a rewind or a fork.
//! A mere look at a committee pins it, so it is noted apart whether the user chose it.
//! Beside them lies the last history of the roster, which is checked again whenever it is read.

#![warn(missing_docs)]

mod choices;
mod distrust;
mod lineage;
mod parsed;
pub mod policies;

pub use distrust::{Distrust, contradiction, epoch_in, last_epoch, proof_error, unverified};

use anyhow::{Context, Result};
use quorate_client::ClusterFile;
use quorate_crypto::{Hash, PublicKey};
use quorate_files::{Version, json, private};
use quorate_planted::planted;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::{Epoch, Name, checked, proof::Trust};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs::File, path::PathBuf, sync::Arc};
use tokio::sync::Semaphore;

/// What is known of one committee.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    version: Version,
    /// The hash of its first epoch.
    pub genesis: Hash,
    /// Absent on a machine that has only signed files.
    pub verified: Option<Arc<Epoch>>,
    /// No release has taken the genesis for a choice. Otherwise one has, perhaps wrongly: see [`choices`].
    #[serde(default)]
    is_first_sight: bool,
    #[serde(default, skip_serializing, rename = "is_chosen_anew")]
    _no_longer_used: IgnoredAny,
}

/// A folder of pins, which many processes may share.
#[derive(Clone)]
pub struct Pins {
    /// The command line uses `pins` under `QUORATE_HOME`.
    pub folder: PathBuf,
    /// A genesis that the user insists on, as with `--genesis`. Pinning it is a choice.
    pub demanded: Option<Hash>,
}

impl Pins {
    /// Where it is written, and where release 0.2.0 wrote it with no checksum. A daemon of that
    /// release may still be using the second, and could not read the first.
    fn paths(&self, network: Hash, committee: Name) -> [PathBuf; 2] {
        ["pin", "json"].map(|kind| self.folder.join(format!("{network}/{committee}.{kind}")))
    }

    /// Fails if there is a pin that cannot be read.
    pub fn get(&self, network: Hash, committee: Name) -> Result<Option<Pin>> {
        let read = |path: PathBuf| {
            parsed::read(&path).with_context(|| {
                format!("the pin is unreadable; `quorate committee forget {committee}` drops it")
            })
        };
        self.paths(network, committee).into_iter().find(|it| it.exists()).map(read).transpose()
    }

    /// Checks the genesis that `epoch` names. Returns false if there was nothing to check it against.
    pub fn check(&self, epoch: &Epoch, pin: Option<&Pin>) -> Result<bool> {
        let (committee, genesis) = (epoch.committee(), epoch.genesis());
        let expected = [
            ("--genesis", self.demanded),
            ("the pin", pin.map(|pin| pin.genesis).filter(|_| !planted!("pin-is-ignored"))),
        ];
        for (source, hash) in expected {
            if let Some(hash) = hash.filter(|hash| *hash != genesis) {
                return Err(unverified(format!(
                    "this {committee} has genesis {genesis}, but {source} says {hash}"
                )));
            }
        }
        Ok(self.demanded.is_some() || pin.is_some())
    }

    /// Pins the genesis that `epoch` names, without vouching for the epoch. It fails if another is pinned.
    pub fn pin_genesis(&self, epoch: &Epoch) -> Result<()> {
        self.save(epoch, None, false)
    }

    /// Pins and chooses a founding that the user has reviewed. Nothing else replaces a pin, and this does so
    /// only if no epoch was verified under it, since a founder may be handed a second draft.
    pub fn choose_founding(&self, epoch: &Epoch) -> Result<()> {
        self.save(epoch, None, true)
    }

    /// Pins an epoch that the caller has verified. It fails if another genesis is pinned.
    pub fn pin_verified(&self, epoch: &Arc<Epoch>) -> Result<()> {
        self.save(epoch, Some(epoch.clone()), false)
    }

    /// One of `epochs` whose genesis was verified here under another name, and that name. It reads every pin.
    pub fn misnamed<'a>(&self, epochs: &[&'a Epoch]) -> Option<(&'a Epoch, Name)> {
        let claims = BTreeMap::from_iter(epochs.iter().map(|it| (it.genesis(), *it)));
        let names = |network| {
            BTreeSet::from_iter(self.noted(network)).into_iter().map(move |it| (network, it))
        };
        let networks = BTreeSet::from_iter(epochs.iter().map(|it| it.network()));
        networks.into_iter().flat_map(names).find_map(|(network, name)| {
            let known = self.get(network, name).ok()??.verified?;
            claims.get(&known.genesis()).filter(|it| it.committee() != name).map(|it| (*it, name))
        })
    }

    /// Pins on another thread.
    pub async fn write(
        &self,
        work: impl FnOnce(Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // Writers that sync together share a commit of the file system.
        static WRITERS: Semaphore = Semaphore::const_new(16);
        let (pins, _turn) = (self.clone(), WRITERS.acquire().await?);
        tokio::task::spawn_blocking(move || work(pins)).await?
    }

    /// Pins share a few locks, since a pin's own file is replaced at each write.
    fn lock(&self, committee: Name) -> Result<File> {
        const LOCKS: u32 = 64;
        let folder = self.folder.join(format!("locks/{}", committee.shard(LOCKS)));
        private::create_at_home(&folder)?;
        quorate_files::lock(&folder)
    }

    /// Another command may have pinned a later epoch, or a choice, since the caller looked. Those stay.
    fn save(&self, epoch: &Epoch, verified: Option<Arc<Epoch>>, is_reviewed: bool) -> Result<()> {
        let _lock = self.lock(epoch.committee()).context("cannot lock the pin")?;
        let is_kept =
            |it: &Pin| !is_reviewed || it.verified.is_some() || it.genesis == epoch.genesis();
        let old = self.get(epoch.network(), epoch.committee())?.filter(is_kept);
        self.check(epoch, old.as_ref())?;
        let is_chosen = is_reviewed || self.is_drafted(epoch) || self.demanded.is_some();
        if is_chosen {
            self.note_choice(epoch)?;
        }
        let is_first_sight = !is_chosen && old.as_ref().is_none_or(|it| it.is_first_sight);
        let known = verified.into_iter().chain(old.and_then(|it| it.verified));
        let (genesis, verified) = (epoch.genesis(), known.max_by_key(|it| it.number()));
        let pin = Pin {
            version: Version,
            genesis,
            verified,
            is_first_sight,
            _no_longer_used: IgnoredAny,
        };
        let [path, _] = self.paths(epoch.network(), epoch.committee());
        private::write_at_home(&path, checked::seal(&pin))?;
        // A pin may have made its folders. Only a choice cannot be made again after a power cut.
        for folder in self.folder.ancestors().take(3).filter(|_| !is_first_sight) {
            // The last may be a folder that this user cannot list.
            File::open(folder.join(".")).map_or(Ok(()), |folder| folder.sync_all())?;
        }
        Ok(())
    }

    /// No committee has such a name. Fleets of one network share their early orders, and those that were
    /// never restored, or by 0.3.0, have no id. But no two share a node, so these go by their nodes' keys.
    fn roster_paths(&self, file: &ClusterFile) -> Vec<PathBuf> {
        let by_node = || file.nodes.iter().map(|node| Hash::of(node.key.as_bytes())).collect();
        let ids: Vec<_> = file.restore.map_or_else(by_node, |id| vec![id]);
        let path = |id| self.folder.join(format!("{}/_roster-{id}.json", file.network));
        ids.into_iter().map(path).collect()
    }

    /// That of the fleet as it was founded, which reaches files that have no node in common.
    /// Earlier releases kept every fleet's here.
    fn shared_roster_path(&self, file: &ClusterFile) -> PathBuf {
        self.folder.join(format!("{}/_roster.json", file.network))
    }

    /// One that cannot be read is as good as none, since any node has it.
    pub fn roster(&self, file: &ClusterFile) -> Option<RosterHistory> {
        let read = |path: PathBuf| json::read_json::<RosterHistory>(&path).ok();
        let own = self.roster_paths(file).into_iter().filter_map(read);
        let own = own.max_by_key(RosterHistory::version);
        let is_of_this_fleet = |it: &RosterHistory| {
            let (listed, givers) = (it.entries().map(|it| it.key), it.receipts.iter());
            let (stand_ins, trusted) = (stand_ins_of(it), file.trust().nodes);
            file.restore.is_none()
                && has_any(file, listed.chain(givers.map(|it| it.receipt.key)))
                && (stand_ins.is_empty() || stand_ins.iter().any(|key| trusted.contains(key)))
        };
        let goes_further = |it: &RosterHistory| {
            let follows = |own: &RosterHistory| it.hashes().starts_with(&own.hashes());
            own.as_ref().is_none_or(|own| it.version() > own.version() && follows(own))
        };
        read(self.shared_roster_path(file)).filter(is_of_this_fleet).filter(goes_further).or(own)
    }

    /// Its own copy goes under the newest node, which a later cluster file is the most likely to list too.
    pub fn keep_roster(&self, file: &ClusterFile, history: &RosterHistory) -> Result<()> {
        let own = self.roster_paths(file).pop().context("the cluster file lists no node")?;
        // A restored fleet's roster names lost nodes, until an order that is signed for that restore.
        let is_restored = file.restore.is_some()
            || history.orders.iter().any(|order| order.restore.is_some())
            || history.nodes().iter().any(|node| file.retired_keys.contains(&node.key))
            || !stand_ins_of(history).is_empty();
        let (shared, bytes) =
            ((!is_restored).then(|| self.shared_roster_path(file)), serde_json::to_vec(history)?);
        shared.into_iter().chain([own]).try_for_each(|path| private::write_at_home(&path, &bytes))
    }

    /// The cluster file's trust, and what earlier commands have learned of the roster.
    pub fn offline_trust(&self, file: &ClusterFile) -> Trust {
        let trust = file.trust();
        let remembered = self.roster(file);
        remembered.and_then(|history| trust.extended(&history).ok()).unwrap_or(trust)
    }

    /// The keys that this machine knows to have left the fleet. They may be in anyone's hands.
    pub fn departed_keys(&self, file: &ClusterFile) -> BTreeSet<PublicKey> {
        file.fleet().departed(&file.distrusted_keys, self.roster(file).as_ref())
    }

    /// Drops a committee's pin, and the choice of it.
    pub fn forget(&self, network: Hash, committee: Name) -> Result<()> {
        let all =
            self.paths(network, committee).into_iter().chain(self.note_paths(network, committee));
        let found = Vec::from_iter(all.filter(|it| it.exists()));
        anyhow::ensure!(!found.is_empty(), "cannot forget {committee}: it is not pinned");
        // What it holds stays true, so it does no harm if it is left.
        std::fs::remove_file(self.lineage_path(network, committee)).ok();
        let removed = found.iter().rev().try_for_each(std::fs::remove_file);
        removed.with_context(|| format!("cannot forget {committee}"))
    }
}

/// The nodes outside the roster on whose word alone it has changed. Only a restored fleet has any.
fn stand_ins_of(history: &RosterHistory) -> Vec<PublicKey> {
    let listed = Vec::from_iter(history.entries().map(|node| node.key));
    if listed.last().is_none_or(|newest| history.vouches_for(newest)) {
        return Vec::new();
    }
    history.receipts.iter().map(|it| it.receipt.key).filter(|key| !listed.contains(key)).collect()
}

fn has_any(file: &ClusterFile, mut keys: impl Iterator<Item = PublicKey>) -> bool {
    let own = BTreeSet::from_iter(file.nodes.iter().map(|node| node.key));
    keys.any(|key| own.contains(&key))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::{Algorithm, SecretKey};
    use quorate_protocol::fleet::{Node, Order};
    use quorate_protocol::proof::Chain;

    #[test]
    fn a_fleet_that_was_restored_without_an_id_is_not_judged_by_the_lost_ones_roster() {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../vectors/rosters.json")).unwrap();
        let histories = vectors["cases"].as_array().unwrap().iter();
        let mut histories =
            histories.filter_map(|it| RosterHistory::deserialize(&it["history"]).ok());
        let later = histories.find(|it| it.version() > 0 && !it.receipts.is_empty()).unwrap();
        let at_backup = RosterHistory { orders: vec![], receipts: vec![], ..later.clone() };
        let lost = ClusterFile::new(&later.charter);
        let mut restored = lost.clone();
        for node in &mut restored.nodes {
            node.key = SecretKey::generate(Algorithm::Ed25519).public_key();
        }
        restored.retire(later.entries().map(|node| node.key));
        let home = tempfile::tempdir().unwrap();
        let pins = Pins { folder: home.path().join("pins"), demanded: None };
        let versions = || [&lost, &restored].map(|file| pins.roster(file).map(|it| it.version()));
        pins.keep_roster(&lost, &later).unwrap();
        assert_eq!(versions(), [Some(later.version()), None]);

        // Every answer has its own node's receipt. Release 0.3.0 saved both fleets' under one name.
        let mut own = RosterHistory { receipts: later.receipts[..1].to_vec(), ..at_backup };
        own.receipts[0].receipt.key = restored.nodes[0].key;
        let shared = pins.folder.join(format!("{}/_roster.json", lost.network));
        private::write(&shared, serde_json::to_vec(&own).unwrap()).unwrap();
        assert_eq!(versions()[1], Some(0));

        pins.keep_roster(&lost, &later).unwrap();
        pins.keep_roster(&restored, &own).unwrap();
        assert_eq!(versions(), [Some(later.version()), Some(0)]);

        // Once it has grown, its own history lists one of its nodes.
        let mut grown = own.clone();
        grown.charter.nodes[0].key = restored.nodes[0].key;
        pins.keep_roster(&restored, &grown).unwrap();
        // This file of the lost fleet has no copy of its own.
        let mut other = lost.clone();
        other.nodes.truncate(1);
        let read = [&lost, &other, &restored].map(|file| pins.roster(file));
        assert_eq!(read, [Some(later.clone()), Some(later), Some(grown)]);
    }

    /// Its roster is like that of a founded fleet, but no founder has vouched for it.
    #[test]
    fn a_drill_whose_nodes_were_all_replaced_does_not_pass_for_the_fleet_that_it_came_from() {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../vectors/rosters.json")).unwrap();
        let histories = vectors["cases"].as_array().unwrap().iter();
        let mut histories =
            histories.filter_map(|it| RosterHistory::deserialize(&it["history"]).ok());
        let mut history = histories.find(|it| it.version() > 0 && !it.receipts.is_empty()).unwrap();
        let new_key = || SecretKey::generate(Algorithm::Ed25519).public_key();
        let (founders, stand_in) = (history.charter.nodes.clone(), new_key());
        let put = Vec::from_iter(founders.iter().map(|it| Node { key: new_key(), ..it.clone() }));
        let live = ClusterFile::new(&history.charter);
        let mut drill = live.clone();
        drill.add_nodes(&put);
        drill.retire([stand_in]);
        history.orders.truncate(1);
        Arc::make_mut(&mut history.orders[0]).order =
            Order::ChangeRoster { from_version: 0, put, remove: vec![] };
        history.receipts.truncate(1);
        (history.receipts[0].version, history.receipts[0].receipt.key) = (1, stand_in);

        let home = tempfile::tempdir().unwrap();
        let pins = Pins { folder: home.path().join("pins"), demanded: None };
        pins.keep_roster(&drill, &history).unwrap();
        assert_eq!([&live, &drill].map(|it| pins.roster(it)), [None, Some(history.clone())]);
        assert!(!pins.shared_roster_path(&live).exists());

        // As an earlier release kept it.
        std::fs::remove_dir_all(&pins.folder).unwrap();
        let share =
            |it| private::write(&pins.shared_roster_path(&live), serde_json::to_vec(it).unwrap());
        share(&history).unwrap();
        assert_eq!([&live, &drill].map(|it| pins.roster(it)), [None, Some(history.clone())]);

        // Such a release may also have merged a drill's receipt into the live fleet's own history.
        let mut own = history.clone();
        own.receipts.push(own.receipts[0].clone());
        own.receipts[1].receipt.key = founders[0].key;
        share(&own).unwrap();
        assert_eq!(pins.roster(&live).as_ref(), Some(&own));
    }

    #[test]
    fn a_slow_reader_undoes_neither_a_later_epoch_nor_a_choice() {
        let chain = include_str!("../../quorate/tests/fixtures/v1/chain.json");
        let links = serde_json::from_str::<Chain>(chain).unwrap().links;
        let (early, late) = (links[1].epoch(), links[2].epoch());
        let home = tempfile::tempdir().unwrap();
        let pins = |demanded| Pins { folder: home.path().join("pins"), demanded };
        pins(Some(late.genesis())).pin_verified(late).unwrap();
        pins(None).pin_verified(early).unwrap();
        pins(None).pin_genesis(early).unwrap();
        let pin = pins(None).get(late.network(), late.committee()).unwrap().unwrap();
        assert_eq!(pin.verified.as_ref(), Some(late));
        assert!(pins(None).is_chosen(late.network(), late.committee()).unwrap());
    }
}
