//! Watches of a committee, and of its part of an inbox.
//!
//! A watch must tell one story in order: each epoch after the last, and each item's opening, under
//! the epoch then live, before its end. That shows a repeat or reordering at once. A gap that no
//! later event exposes shows when the watch claims to have told all.

use super::Committee;
use crate::chain::Chain;
use crate::item::Item;
use crate::moment::Moment;
use crate::record::{
    Answer, Change, Cursor, Epoch, Event, ItemId, Key, Micros, Outcome, Refusal, Upset,
};
use crate::violation::{Checked, breach, require};
use foldhash::{HashMap, HashSet};
use std::collections::VecDeque;
use std::sync::Arc;

/// How many of the latest lists a watch may start from, and still be followed.
const KEPT_STARTS: usize = 8;

#[derive(Default)]
pub(super) struct Watches {
    /// At most one for each inbox, and one for the whole committee.
    running: Vec<Watch>,
    starts: VecDeque<Start>,
    /// Items that the lane has let go of, but whose end a watch has yet to tell.
    lingering: HashSet<ItemId>,
}

/// A cursor that was the present one at some time from `sent` until `at`.
#[derive(Clone, Copy)]
struct Start {
    cursor: Cursor,
    sent: Micros,
    at: Micros,
    /// The least and the most that the number of the live epoch was then.
    live: (u64, u64),
}

struct Watch {
    inbox: Option<Key>,
    start: Start,
    cursor: Cursor,
    /// The bounds on the epoch that was live at its last event.
    live: (u64, u64),
    /// Whatever it can tell of is in the history, so an unknown item is a repeat or an invention.
    knows_all: bool,
    /// The last thing that it said of each item.
    told: HashMap<ItemId, Outcome>,
}

impl Committee {
    fn start(&self, cursor: Cursor, moment: &Moment) -> Start {
        let most = if self.began.is_some() { self.highest_possible() } else { u64::MAX };
        let live = (self.chain.reported_by(moment.sent), most);
        Start { cursor, sent: moment.sent, at: moment.at, live }
    }

    /// A list gave this cursor.
    pub(super) fn offer_start(&mut self, cursor: Cursor, moment: &Moment) {
        let start = self.start(cursor, moment);
        self.watches.starts.truncate(KEPT_STARTS - 1);
        self.watches.starts.push_front(start);
    }

    pub(super) fn handle_poll(
        &mut self,
        inbox: Option<Key>,
        after: Option<Cursor>,
        answer: &Answer,
        moment: &Moment,
    ) -> Checked {
        let running = &mut self.watches.running;
        let is_it = |it: &Watch| it.inbox == inbox && after.is_none_or(|after| after == it.cursor);
        let old = running.iter().position(is_it).map(|place| running.swap_remove(place));
        let checked = match *answer {
            Answer::Events { ref events, cursor, is_complete } => {
                let from_list = self.watches.starts.iter().find(|it| Some(it.cursor) == after);
                let from_list = from_list.map(|&it| Watch::new(inbox, it, moment.header.is_whole));
                let watch =
                    old.filter(|_| after.is_some()).or(from_list).filter(|_| !self.chain.is_void());
                self.handle_events(watch, (inbox, after), events, (cursor, is_complete), moment)
            }
            // A replica that lagged or restarted holds no old events, and no answer shows which did.
            Answer::Refused(Refusal::CursorExpired) if after.is_some() => Ok(()),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        };
        std::mem::take(&mut self.watches.lingering).into_iter().for_each(|item| self.forget(item));
        checked
    }

    /// A watch that has gone wrong is dropped, as it would fail at every later event.
    fn handle_events(
        &mut self,
        mut watch: Option<Watch>,
        (inbox, after): (Option<Key>, Option<Cursor>),
        events: &[Event],
        (cursor, is_complete): (Cursor, bool),
        moment: &Moment,
    ) -> Checked {
        let mut last = after.unwrap_or(cursor);
        for event in events {
            let follows = event.cursor.0 == last.0 && event.cursor > last;
            require!(follows, Watch, "{event:?} follows {last:?}");
            last = event.cursor;
            self.handle_event(watch.as_mut(), event, moment)?;
        }
        require!(
            cursor.0 == last.0 && cursor >= last,
            Watch,
            "the cursor moves back from {last:?}"
        );
        let mut watch = match watch {
            Some(watch) => watch,
            None if is_complete && self.watches.running.iter().all(|it| it.inbox != inbox) => {
                let is_new = !self.has_forgotten && self.items().next().is_none();
                Watch::new(inbox, self.start(cursor, moment), moment.header.is_whole || is_new)
            }
            None => return Ok(()),
        };
        watch.cursor = cursor;
        if is_complete && !self.chain.is_void() {
            self.check_complete(&mut watch, moment)?;
        }
        self.watches.running.retain(|other| other.inbox != inbox);
        self.watches.running.push(watch);
        Ok(())
    }

    fn handle_event(
        &mut self,
        watch: Option<&mut Watch>,
        event: &Event,
        moment: &Moment,
    ) -> Checked {
        // An event gives only the hash of a freeze that reports have made.
        if event.change == Change::Activated
            && self.has_reports()
            && self.sent(event.epoch, event.epoch_hash).is_none()
            && (self.chain.is_void() || self.unseen_stops().any(|it| it.number == event.epoch))
        {
            self.chain.report(event.epoch, moment.at);
            return watch.map_or(Ok(()), |watch| watch.tell_epoch(event.epoch, &self.chain));
        }
        let epoch = self.resolve(event.epoch, event.epoch_hash, moment.at)?;
        let Change::Item(id, outcome) = event.change else {
            return watch.map_or(Ok(()), |watch| watch.tell_epoch(event.epoch, &self.chain));
        };
        if self.item(id).is_none() {
            let knows_all = watch.map_or(moment.header.is_whole, |watch| watch.knows_all);
            require!(!knows_all, Watch, "{event:?} repeats, or was never sent");
            return Ok(());
        }
        self.on_item(id, moment, |this| {
            // An event tells the past, so later news does not contradict it.
            let past = Moment { sent: 0, ..*moment };
            if let Some(decision) = this.decisions.get_mut(&id) {
                decision.capture(epoch.clone(), &mut this.chain, &past)?;
            }
            if let Some(watch) = watch {
                require!(this.concerns(id, watch), Watch, "{event:?} is not in this inbox");
                let item = this.item(id).expect("it is known");
                watch.tell_item(id, item, outcome, event, &this.chain)?;
            }
            let Some(proposal) = this.proposals.get_mut(&id) else {
                return this
                    .decisions
                    .get_mut(&id)
                    .expect("it is known")
                    .show_outcome(outcome, &past);
            };
            require!(proposal.next.parent == epoch.hash, Watch, "{event:?} names another epoch");
            proposal.show(outcome, &past, &mut this.chain)?;
            this.check_rivals(id, moment.at)
        })
    }

    fn concerns(&self, id: ItemId, watch: &Watch) -> bool {
        match self.decisions.get(&id) {
            Some(decision) => watch.covers(&decision.captured),
            None => self.proposals.get(&id).is_some_and(|proposal| watch.covers(proposal.sides())),
        }
    }

    /// It must have told whatever was known when it was asked.
    fn check_complete(&self, watch: &mut Watch, moment: &Moment) -> Checked {
        let reported = self.chain.reported_by(moment.sent);
        watch.skip_to(reported, &self.chain)?;
        watch.live = (watch.live.0.max(reported), watch.live.1.max(reported));
        if moment.upset_since(Upset::Loss, watch.start.sent) {
            return Ok(());
        }
        for (id, item) in self.items().filter(|&(id, _)| self.concerns(id, watch)) {
            let (told, is_new) = (watch.told.get(&id).copied(), item.first_sent > watch.start.at);
            let skipped = is_new && item.accepted_by(moment.sent) && told.is_none();
            require!(!skipped, Watch, "the watch skipped the opening of {id:x}");
            if let Some(end) = item.ended_by(moment.sent) {
                let is_owed = is_new || told.is_some() || item.held.open_after > watch.start.at;
                require!(!is_owed || told == Some(end), Watch, "the watch skipped {id:x}: {end:?}");
            }
        }
        Ok(())
    }

    /// Frees an item, as soon as no watch that began before it has its end to tell.
    pub(super) fn forget(&mut self, id: ItemId) {
        let Some(item) = self.item(id) else { return };
        let is_owed = |watch: &Watch| {
            item.first_sent > watch.start.at
                && watch.told.get(&id).is_none_or(|&told| told == Outcome::Open)
                && (item.accepted_at.is_none() || self.concerns(id, watch))
        };
        if item.may_exist() && self.watches.running.iter().any(is_owed) {
            self.watches.lingering.insert(id);
            return;
        }
        self.has_forgotten = true;
        self.watches.running.iter_mut().for_each(|watch| _ = watch.told.remove(&id));
        self.forget_reference(id);
        if self.decisions.remove(&id).is_none() {
            self.proposals.remove(&id);
        }
    }
}

impl Watch {
    fn new(inbox: Option<Key>, start: Start, knows_all: bool) -> Self {
        let Start { cursor, live, .. } = start;
        Self { inbox, start, cursor, live, knows_all, told: HashMap::default() }
    }

    /// Whether it must tell of something that concerns the members of `epochs`.
    fn covers<'a>(&self, epochs: impl IntoIterator<Item = &'a Arc<Epoch>>) -> bool {
        self.inbox.is_none_or(|owner| epochs.into_iter().any(|it| it.holds(owner)))
    }

    fn covers_rotation(&self, number: u64, chain: &Chain) -> bool {
        self.covers(chain.epochs.range(number.saturating_sub(1)..=number).map(|(_, epoch)| epoch))
    }

    /// Epoch `number` is live by now, so any rotation since the last one told must be none of its
    /// business.
    fn skip_to(&self, number: u64, chain: &Chain) -> Checked {
        for skipped in (self.live.1..number).map(|before| before + 1) {
            let is_foreign = !self.covers_rotation(skipped, chain);
            require!(is_foreign, Watch, "the watch skipped epoch {skipped}");
        }
        Ok(())
    }

    /// An event happened while epoch `number` was live.
    fn tell_live(&mut self, number: u64, chain: &Chain) -> Checked {
        require!(
            number >= self.live.0,
            Watch,
            "epoch {number} is live again after {}",
            self.live.0
        );
        self.skip_to(number, chain)?;
        self.live = (number, number);
        Ok(())
    }

    fn tell_epoch(&mut self, number: u64, chain: &Chain) -> Checked {
        require!(self.covers_rotation(number, chain), Watch, "epoch {number} is not in this inbox");
        self.tell_live(number.saturating_sub(1), chain)?;
        self.live = (number, number);
        Ok(())
    }

    fn tell_item(
        &mut self,
        id: ItemId,
        item: &Item,
        outcome: Outcome,
        event: &Event,
        chain: &Chain,
    ) -> Checked {
        let told = self.told.insert(id, outcome);
        let follows = match (told, outcome) {
            (None, Outcome::Open) => !item.held_by(self.start.sent),
            (None, _) => {
                item.first_sent <= self.start.at && item.ended_by(self.start.sent).is_none()
            }
            (Some(told), _) => told == Outcome::Open && outcome != Outcome::Open,
        };
        require!(follows, Watch, "{event:?} follows {told:?}");
        if outcome == Outcome::Open { self.tell_live(event.epoch, chain) } else { Ok(()) }
    }
}
