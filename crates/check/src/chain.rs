//! What a lane knows of one committee's epochs, and since when.

use crate::record::{Digest, Epoch, Micros};
use crate::violation::{Checked, require};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Chain {
    /// Every epoch that has been seen whole.
    pub epochs: BTreeMap<u64, Arc<Epoch>>,
    /// Each rise of the highest number reported, with its time. Both columns ascend.
    pub reported: Vec<(u64, Micros)>,
    /// For each number, when the last read that showed it as live, or open that captured it, was sent.
    pub read_live: BTreeMap<u64, Micros>,
    is_void: bool,
}

impl Chain {
    /// The fleet has lost its witnesses. From now on nothing is known, and nothing is learnt.
    pub fn void(&mut self) -> impl Iterator<Item = Arc<Epoch>> + use<> {
        std::mem::replace(self, Self { is_void: true, ..Self::default() }).epochs.into_values()
    }

    pub fn is_void(&self) -> bool {
        self.is_void
    }

    /// The highest epoch that any answer had revealed by `time`.
    pub fn reported_by(&self, time: Micros) -> u64 {
        let known = self.reported.partition_point(|&(_, at)| at <= time);
        self.reported[..known].last().map_or(0, |&(number, _)| number)
    }

    pub fn report(&mut self, number: u64, at: Micros) {
        if !self.is_void && self.reported.last().is_none_or(|&(highest, _)| number > highest) {
            self.reported.push((number, at));
        }
    }

    /// An answer that arrived `at` says that `number` was live at some time after `sent`.
    pub fn show_live(&mut self, number: u64, sent: Micros, at: Micros) -> Checked {
        let floor = self.reported_by(sent);
        require!(number >= floor, P1, "shows epoch {number} after epoch {floor} was reported");
        self.report(number, at);
        self.note_live(number, sent);
        Ok(())
    }

    /// `number` was live at some time after `sent`, which other lanes must agree with.
    pub fn note_live(&mut self, number: u64, sent: Micros) {
        let last_sent = self.read_live.entry(number).or_default();
        *last_sent = sent.max(*last_sent);
    }

    /// The epoch at `number`, if it is known; it must have this hash.
    pub fn find(&self, number: u64, hash: Digest) -> Checked<Option<Arc<Epoch>>> {
        let Some(known) = self.epochs.get(&number) else { return Ok(None) };
        require!(known.hash == hash, P3, "two epochs have the number {number}");
        Ok(Some(known.clone()))
    }

    /// Adds an epoch, which must fit whatever is known at its place and on both sides.
    pub fn link(&mut self, epoch: &Arc<Epoch>) -> Checked {
        let number = epoch.number;
        if self.is_void {
            return Ok(());
        }
        if let Some(known) = self.find(number, epoch.hash)? {
            require!(known == *epoch, P2, "epoch {number} is {epoch:?}, and also {known:?}");
        }
        let before = self.epochs.get(&number.wrapping_sub(1));
        let after = self.epochs.get(&number.wrapping_add(1));
        require!(
            before.is_none_or(|before| before.hash == epoch.parent)
                && after.is_none_or(|after| after.parent == epoch.hash),
            P3,
            "the chain forks at epoch {number}"
        );
        self.epochs.insert(number, epoch.clone());
        Ok(())
    }
}
