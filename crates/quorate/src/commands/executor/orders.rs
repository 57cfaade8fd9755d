//! What operators have released and skipped, in a file beside the state.
//!
//! Only their commands write it, and the executor only reads it, so an order works the same whether
//! the executor runs or not. Orders are kept for good, since a restore can bring an approval again.

use crate::files::{self, Version};
use anyhow::{Context, Result};
use quorate_protocol::{EpochNumber, Id, Millis, Name};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    version: Version,
    orders: BTreeMap<Id, Order>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub committee: Name,
    pub verdict: Verdict,
    pub at_ms: Millis,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Skipped,
    /// It excuses the keys that were removed up to this epoch, and no later ones.
    ReleasedIn(EpochNumber),
}

impl Orders {
    pub fn skips(&self, id: Id) -> bool {
        self.orders.get(&id).is_some_and(|it| it.verdict == Verdict::Skipped)
    }

    /// Zero if it was not released.
    pub fn released_in(&self, id: Id) -> EpochNumber {
        match self.orders.get(&id) {
            Some(Order { verdict: Verdict::ReleasedIn(epoch), .. }) => *epoch,
            _ => 0,
        }
    }
}

pub struct OrderBook {
    path: PathBuf,
    orders: RefCell<Orders>,
    /// The length and time of the file that they were read from.
    read_from: Cell<Option<(u64, SystemTime)>>,
}

impl OrderBook {
    pub fn beside(state: &Path) -> Self {
        let path = state.with_added_extension("orders");
        Self { path, orders: RefCell::default(), read_from: Cell::new(None) }
    }

    pub fn get(&self) -> Ref<'_, Orders> {
        self.orders.borrow()
    }

    /// Reads the file if it has changed, and says whether it had.
    pub fn refresh(&self) -> Result<bool> {
        let file = match fs::metadata(&self.path) {
            Err(why) if why.kind() == ErrorKind::NotFound => return Ok(false),
            file => file.with_context(|| format!("cannot read {}", self.path.display()))?,
        };
        let stamp = Some((file.len(), file.modified()?));
        if self.read_from.get() == stamp {
            return Ok(false);
        }
        self.orders.replace(files::read_checked(&self.path)?);
        self.read_from.set(stamp);
        Ok(true)
    }

    /// Holds a lock from the read to the write, so that two operators lose neither's order.
    pub fn add(&self, ids: &[Id], order: Order) -> Result<()> {
        let lock = File::create(self.path.with_added_extension("lock"));
        let lock = lock.with_context(|| format!("cannot write beside {}", self.path.display()))?;
        lock.lock()?;
        self.refresh()?;
        let mut orders = self.orders.borrow_mut();
        // The executor may have dropped it already, and then a release would do nothing.
        if let Some(id) =
            ids.iter().find(|id| orders.skips(**id) && order.verdict != Verdict::Skipped)
        {
            return Err(crate::exit::usage(format!("{id} has been skipped, and that is final")));
        }
        orders.orders.extend(ids.iter().map(|id| (*id, order)));
        files::write_checked(&self.path, &*orders)
    }
}
