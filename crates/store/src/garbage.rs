//! Files that the store has let go, and when each may be deleted.
//!
//! The change that let a file go must be durable, and no reader on another thread may still need it.

use crate::files::FileName;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// While a clone of this lives, no file is deleted that the store had when it was made.
#[derive(Clone, Debug, Default)]
pub struct Pin(Arc<()>);

/// A set of files that are not to be deleted. Unlike a pin it keeps only those, so a slow backup holds up nothing that
/// was written later.
pub type Hold = Arc<Mutex<BTreeSet<FileName>>>;

/// A point that is passed once a batch is durable, and the readers that began before it have gone.
pub struct Fence(Weak<()>);

impl Fence {
    pub fn is_passed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

#[derive(Default)]
pub struct Garbage {
    /// Files that no record names, or ever did.
    unnamed: Vec<FileName>,
    /// The files that changes have let go, oldest first.
    released: Vec<Release>,
    current: Pin,
    holds: Mutex<Vec<Weak<Mutex<BTreeSet<FileName>>>>>,
    /// Files that wait for nothing but a hold.
    overdue: Vec<FileName>,
}

struct Release {
    names: Vec<FileName>,
    batch: u64,
    /// Shared by the readers that began since the release before.
    pin: Pin,
}

impl Garbage {
    pub fn pin(&self) -> Pin {
        self.current.clone()
    }

    pub fn discard(&mut self, unnamed: impl IntoIterator<Item = FileName>) {
        self.unnamed.extend(unnamed);
    }

    /// Takes the files that a change in `batch` lets go.
    pub fn release(&mut self, batch: u64, names: Vec<FileName>) {
        if !names.is_empty() {
            self.released.push(Release { names, batch, pin: std::mem::take(&mut self.current) });
        }
    }

    pub fn fence(&mut self, batch: u64) -> Fence {
        let pin = std::mem::take(&mut self.current);
        let fence = Fence(Arc::downgrade(&pin.0));
        self.released.push(Release { names: Vec::new(), batch, pin });
        fence
    }

    /// The files that the log, as far as it is durable, may still name.
    pub fn still_named(&self, durable: u64) -> impl Iterator<Item = FileName> {
        let later = &self.released[self.released.partition_point(|it| it.batch <= durable)..];
        later.iter().flat_map(|it| &it.names).copied()
    }

    pub fn hold(&self, names: BTreeSet<FileName>) -> Hold {
        let (hold, mut holds) = (Arc::new(Mutex::new(names)), locked(&self.holds));
        holds.retain(|it| it.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        hold
    }

    pub fn is_held(&self, name: FileName) -> bool {
        locked(&self.holds).iter().filter_map(Weak::upgrade).any(|it| locked(&it).contains(&name))
    }

    /// Empties each hold that keeps a file from being deleted.
    pub fn break_holds(&self) {
        for hold in locked(&self.holds).iter().filter_map(Weak::upgrade) {
            let mut names = locked(&hold);
            if self.overdue.iter().any(|name| names.contains(name)) {
                names.clear();
            }
        }
    }

    pub fn take_due(&mut self, durable: u64) -> Vec<FileName> {
        if self.released.is_empty() && self.overdue.is_empty() {
            return std::mem::take(&mut self.unnamed);
        }
        // A reader holds back later releases too, since it began before them.
        let is_due = |it: &&Release| it.batch <= durable && Arc::strong_count(&it.pin.0) == 1;
        let due = self.released.iter().take_while(is_due).count();
        let mut names = std::mem::take(&mut self.overdue);
        names.extend(self.released.drain(..due).flat_map(|it| it.names));
        self.overdue = names.extract_if(.., |name| self.is_held(*name)).collect();
        self.unnamed.drain(..).chain(names).collect()
    }
}

pub fn locked<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder of this lock panics")
}
