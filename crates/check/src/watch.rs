//! One watch of a committee, or of its part of an inbox. It starts while nothing is pending.
//!
//! It must tell one story in order: each epoch after the last, and each item's opening, under the
//! epoch then live, before its end. That shows a repeat or reordering at once. A gap that no later
//! event exposes shows when the watch claims to have told all.

use crate::chain::Chain;
use crate::item::Item;
use crate::record::{Cursor, Epoch, Event, Micros, Operator, Outcome};
use crate::violation::{Checked, require};
use std::sync::Arc;

pub(crate) struct Watch {
    cursor: Cursor,
    /// The epoch that was live at its last event.
    pub live: u64,
    inbox: Option<Operator>,
}

impl Watch {
    pub fn new(cursor: Cursor, live: u64, inbox: Option<Operator>) -> Self {
        Self { cursor, live, inbox }
    }

    /// Whether it must tell of something in which the members of `epochs` have a say.
    fn covers<'a>(&self, epochs: impl IntoIterator<Item = &'a Arc<Epoch>>) -> bool {
        self.inbox.is_none_or(|owner| epochs.into_iter().any(|it| it.members.contains(&owner)))
    }

    fn covers_rotation(&self, number: u64, chain: &Chain) -> bool {
        self.covers(chain.epochs.range(number.saturating_sub(1)..=number).map(|(_, epoch)| epoch))
    }

    pub fn step(&mut self, event: &Event) -> Checked {
        require!(event.cursor > self.cursor, Watch, "{event:?} follows {:?}", self.cursor);
        self.cursor = event.cursor;
        Ok(())
    }

    pub fn resume_from(&mut self, cursor: Cursor) -> Checked {
        require!(cursor >= self.cursor, Watch, "the cursor moves back from {:?}", self.cursor);
        self.cursor = cursor;
        Ok(())
    }

    /// Epoch `number` is live by now, so any rotation since the last one told must be none of its
    /// business.
    pub fn pass_silently_to(&mut self, number: u64, chain: &Chain) -> Checked {
        require!(number >= self.live, Watch, "epoch {number} is live again after {}", self.live);
        while self.live < number {
            self.live += 1;
            let skipped = self.live;
            let is_foreign =
                chain.epochs.contains_key(&skipped) && !self.covers_rotation(skipped, chain);
            require!(is_foreign, Watch, "the watch skipped epoch {skipped}");
        }
        Ok(())
    }

    pub fn tell_epoch(&mut self, number: u64, chain: &Chain) -> Checked {
        require!(self.covers_rotation(number, chain), Watch, "epoch {number} is not in this inbox");
        self.pass_silently_to(number.saturating_sub(1), chain)?;
        self.live = number;
        Ok(())
    }

    pub fn tell_item(
        &mut self,
        item: &mut Item,
        epochs: &[Arc<Epoch>],
        event: &Event,
        outcome: Outcome,
        chain: &Chain,
    ) -> Checked {
        require!(self.covers(epochs), Watch, "{event:?} is not in this inbox");
        let (told, expected) =
            (item.told.replace(outcome), (outcome != Outcome::Open).then_some(Outcome::Open));
        require!(told == expected, Watch, "{event:?} follows {told:?}");
        if outcome == Outcome::Open { self.pass_silently_to(event.epoch, chain) } else { Ok(()) }
    }

    /// It must have told whatever was known of `item` by `time`.
    pub fn check_told(&self, item: &Item, epochs: &[Arc<Epoch>], time: Micros) -> Checked {
        if !self.covers(epochs) {
            return Ok(());
        }
        let opened = item.accepted_at.is_some_and(|at| at <= time);
        require!(!opened || item.told.is_some(), Watch, "the watch skipped an opening");
        let ended = item.end.filter(|&(_, at)| at <= time).map(|(outcome, _)| outcome);
        require!(
            ended.is_none() || item.told == ended,
            Watch,
            "the watch skipped an end: {ended:?}"
        );
        Ok(())
    }
}
