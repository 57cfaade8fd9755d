//! Notices that readers keep being turned away by this node's own files, whatever the scrubber thinks of them.

/// A read may fail for this long without anything being wrong: a repair or a trim has overtaken it.
const PATIENCE_MS: u64 = 5000;
/// Longer than a client rests between its tries.
const LULL_MS: u64 = 10_000;
/// A repair replaces the file that could not be read, and the drive then seems sound until the next read.
const DISTRUST_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct FailedReads {
    /// The first and the last of the failures that have come with no lull between them.
    spell: Option<(u64, u64)>,
    /// Whether a store had blocks that the drive does not read, at the last tick.
    pub drive_fails: bool,
    /// Whether a store lacked records that are worth waiting for, at the last tick.
    pub awaits_repair: bool,
    distrusted_until: Option<u64>,
}

impl FailedReads {
    pub fn note(&mut self, now: u64) {
        self.spell = Some((self.recent(now).map_or(now, |(first, _)| first), now));
    }

    pub fn tick(&mut self, now: u64) {
        // Repairs can come so fast that no tick finds the drive failing, while every read still fails.
        let fails = self.drive_fails || self.awaits_repair && self.are_lasting(now);
        let anew = fails.then_some(now + DISTRUST_MS);
        self.distrusted_until = anew.or(self.distrusted_until.filter(|until| now < *until));
    }

    pub fn are_lasting(&self, now: u64) -> bool {
        self.recent(now).is_some_and(|(first, last)| last >= first + PATIENCE_MS)
    }

    /// Whether its readers would be better off with another leader.
    pub fn hinder(&self, now: u64) -> bool {
        self.drive_fails || self.may_hinder() && self.recent(now).is_some()
    }

    /// Whether they might be no better off here. Otherwise a record that all lack would chase its shard round.
    pub fn may_hinder(&self) -> bool {
        self.distrusted_until.is_some() || self.awaits_repair
    }

    fn recent(&self, now: u64) -> Option<(u64, u64)> {
        self.spell.filter(|(_, last)| now < last + LULL_MS)
    }
}
