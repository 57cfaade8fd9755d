//! Tells a store from a place that only looks like it.
//!
//! A wrong bucket, a share that is not mounted and an emptied store all say that they have no such pack. So an
//! operator gives each store a *label*, which has its name and the key's hash. A place without the right label
//! counts as down: nothing is put there, and its word that a pack is missing is not believed.

use crate::stores::PATIENCE;
use crate::{Error, Objects, Shelf};
use bytes::Bytes;
use quorate_planted::planted;
use quorate_protocol::Name;
use std::time::Duration;

const MOST_LABEL_BYTES: u64 = 1024;

impl Shelf {
    /// Labels each store that has no label, and fails if one has another. No node calls this.
    pub fn label_stores(&self) -> Result<(), Error> {
        self.stores.iter().try_for_each(|(name, store)| {
            if self.read_label(*name, &**store, PATIENCE)?.is_none() {
                let put = store.put(&self.name_of_label(), self.label_of(*name), PATIENCE);
                put.map_err(|why| Error::Failed(*name, why))?;
            }
            self.check_label(*name, &**store, PATIENCE)
        })
    }

    /// Fails unless each store has its own label.
    pub fn check_labels(&self) -> Result<(), Error> {
        self.check_labels_within(PATIENCE)
    }

    /// Like [`Self::check_labels`], but each store has only so long.
    pub fn check_labels_within(&self, patience: Duration) -> Result<(), Error> {
        self.stores.iter().try_for_each(|(name, store)| self.check_label(*name, &**store, patience))
    }

    pub(crate) fn check_label(
        &self,
        name: Name,
        store: &dyn Objects,
        patience: Duration,
    ) -> Result<(), Error> {
        match self.read_label(name, store, patience)? {
            Some(label) if label == self.label_of(name) => Ok(()),
            _ if planted!("any-place-is-a-store") => Ok(()),
            Some(_) => Err(Error::Mislabelled(name)),
            None => Err(Error::Unlabelled(name)),
        }
    }

    fn read_label(
        &self,
        name: Name,
        store: &dyn Objects,
        patience: Duration,
    ) -> Result<Option<Bytes>, Error> {
        let read = store.get(&self.name_of_label(), 0..MOST_LABEL_BYTES, patience);
        read.map_err(|why| Error::Failed(name, why))
    }

    fn label_of(&self, name: Name) -> Bytes {
        format!("store {name}\nkey {}\n", self.key_hash()).into()
    }

    fn name_of_label(&self) -> String {
        format!("{}/label", self.network)
    }
}
