//! What this user has already accepted about each committee, one small file apiece.
//!
//! The genesis stops a server from passing off another committee under the same name. The last
//! verified epoch saves checking a long chain again, and exposes a rewind or a fork.
//! Beside them lies the last history of the roster, which is checked again whenever it is read.

use crate::exit::unverified;
use crate::files::{self, Draft, Version};
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::{Epoch, Name};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    version: Version,
    pub genesis: Hash,
    /// Absent on a machine that has only signed files.
    pub verified: Option<Arc<Epoch>>,
}

pub struct Pins {
    pub folder: PathBuf,
    /// The value of `--genesis`.
    pub demanded: Option<Hash>,
}

impl Pins {
    fn path(&self, network: Hash, committee: Name) -> PathBuf {
        self.folder.join(format!("{network}/{committee}.json"))
    }

    pub fn get(&self, network: Hash, committee: Name) -> Result<Option<Pin>> {
        let path = self.path(network, committee);
        let read = || {
            files::read_json(&path).with_context(|| {
                format!("the pin is unreadable; `quorate committee forget {committee}` drops it")
            })
        };
        path.exists().then(read).transpose()
    }

    /// Checks the genesis that `epoch` names. Returns false if there was nothing to check it against.
    pub fn check(&self, epoch: &Epoch, pin: Option<&Pin>) -> Result<bool> {
        let (committee, genesis) = (epoch.committee(), epoch.genesis());
        let expected = [("--genesis", self.demanded), ("the pin", pin.map(|pin| pin.genesis))];
        for (source, hash) in expected {
            if let Some(hash) = hash.filter(|hash| *hash != genesis) {
                return Err(unverified(format!(
                    "this {committee} has genesis {genesis}, but {source} says {hash}"
                )));
            }
        }
        Ok(self.demanded.is_some() || pin.is_some())
    }

    /// Pins the genesis that `epoch` names, without vouching for the epoch.
    pub fn pin_genesis(&self, epoch: &Epoch) -> Result<()> {
        self.save(epoch, None)
    }

    pub fn pin_verified(&self, epoch: &Arc<Epoch>) -> Result<()> {
        self.save(epoch, Some(epoch.clone()))
    }

    fn save(&self, epoch: &Epoch, verified: Option<Arc<Epoch>>) -> Result<()> {
        let pin = Pin { version: Version, genesis: epoch.genesis(), verified };
        let mut file = Draft::new(&self.path(epoch.network(), epoch.committee()))?;
        file.append(&serde_json::to_vec(&pin)?)?;
        file.publish_unsynced()
    }

    /// No committee has this name.
    fn roster_path(&self, network: Hash) -> PathBuf {
        self.folder.join(format!("{network}/_roster.json"))
    }

    /// One that cannot be read is as good as none, since any node has it.
    pub fn roster(&self, network: Hash) -> Option<RosterHistory> {
        files::read_json(&self.roster_path(network)).ok()
    }

    pub fn keep_roster(&self, history: &RosterHistory) -> Result<()> {
        files::write(&self.roster_path(history.charter.network()), serde_json::to_vec(history)?)
    }

    pub fn forget(&self, network: Hash, committee: Name) -> Result<()> {
        std::fs::remove_file(self.path(network, committee))
            .with_context(|| format!("cannot forget {committee}"))
    }
}
