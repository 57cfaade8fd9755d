//! Playing decisions on a committee that another lane rotates.
//!
//! A guest hears of a new epoch from an answer that names only its number and hash. Neither the
//! lane nor its checker can use that, so the answer is put aside until the chain has been read.

use super::committee::Seating;
use super::{Lane, Task};
use crate::Micros;
use anyhow::Result;
use quorate_client::Finished;
use quorate_protocol::{Epoch, EpochNumber, Reply};
use std::{mem, rc::Rc, sync::Arc};

#[derive(Default)]
pub struct Guest {
    /// With the time at which each came.
    put_aside: Vec<(Micros, Finished)>,
    is_catching_up: bool,
}

impl Lane<'_> {
    /// Returns the answer, unless it names an epoch that this lane has yet to read.
    pub(super) fn screen(&mut self, finished: Finished) -> Option<Finished> {
        let Some((committee, _)) = self.unknown_epoch(&finished) else { return Some(finished) };
        self.end_wait(finished.tag as usize);
        let now = self.now;
        self.guest(committee).put_aside.push((now, finished));
        self.catch_up(committee);
        None
    }

    fn unknown_epoch(&self, finished: &Finished) -> Option<(u32, EpochNumber)> {
        let named = match &finished.answer {
            Ok(Reply::Opened(opened)) => opened.tally.epoch,
            Ok(Reply::Decision(view)) => view.tally.epoch,
            _ => return None,
        };
        let number = self.items[self.flights[finished.tag as usize].task.slot()?].committee;
        let committee = &self.committees[&number];
        let is_unknown = committee.guest.is_some() && named > committee.known().epoch.number();
        is_unknown.then_some((number, named))
    }

    fn guest(&mut self, committee: u32) -> &mut Guest {
        self.committee(committee).guest.as_mut().expect("this lane is its guest")
    }

    fn catch_up(&mut self, committee: u32) {
        if !mem::replace(&mut self.guest(committee).is_catching_up, true) {
            self.send(Task::CatchUp(committee), self.now, None);
        }
    }

    /// An answer shows a whole epoch.
    pub(super) fn follow(&mut self, committee: u32, epoch: &Arc<Epoch>) {
        let next = self.committee(committee).known().epoch.number() + 1;
        if epoch.number() == next {
            let seating = Seating::of(&self.plan.layout, epoch.clone());
            self.committee(committee).chain.push(Rc::new(seating));
        } else if epoch.number() > next {
            self.catch_up(committee);
        }
    }

    /// `reply` is to a read of the chain that was `sent` then.
    pub(super) fn handle_catch_up(
        &mut self,
        committee: u32,
        sent: Micros,
        reply: Option<&Reply>,
    ) -> Result<()> {
        let mut live = 0;
        if let Some(Reply::Chain(page)) = reply {
            page.links.iter().for_each(|link| self.follow(committee, link.epoch()));
            live = page.live;
        }
        for (came, finished) in mem::take(self.guest(committee)).put_aside {
            let named = self.unknown_epoch(&finished).map(|(_, named)| named);
            // An epoch that a later read does not reach is for the checker to report.
            if named.is_some_and(|named| came > sent || named <= live) {
                self.guest(committee).put_aside.push((came, finished));
                self.catch_up(committee);
            } else {
                self.handle_answer(finished)?;
            }
        }
        Ok(())
    }
}
