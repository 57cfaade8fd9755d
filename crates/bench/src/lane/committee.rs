//! What a lane knows of each of its committees, how it founds them, and how it watches a few.

use super::item::{Role, Slot};
use super::{Lane, Stage, Task, translate};
use crate::draw::Rule;
use crate::layout::digest;
use crate::measures::Count;
use anyhow::{Result, bail, ensure};
use foldhash::HashMap;
use quorate_check::record::{Digest, Fact, Operator};
use quorate_rules::reply::{Change, CommitteeView, Outcome};
use quorate_rules::{Cursor, Epoch, Generation, Id, Refusal, Reply};
use std::{rc::Rc, sync::Arc};

/// The committees with these places in the first ranking are watched: whole, or through the inbox
/// of one member.
const WATCHED_PLACES: [(usize, bool); 4] = [(0, false), (3, true), (15, false), (63, true)];

/// An epoch, with the operators in its seats and the rule that set its threshold.
pub struct Seating {
    pub epoch: Arc<Epoch>,
    pub members: Vec<Operator>,
    pub rule: Rule,
}

pub struct Committee {
    /// Consecutive epochs, from the one live at the start to the newest that an answer has shown.
    pub chain: Vec<Rc<Seating>>,
    /// What was proposed to follow the last of them.
    pub candidates: Vec<Rc<Seating>>,
    pub generation: Generation,
    /// The decision acknowledged last.
    pub latest: Option<Slot>,
    pub watch: Option<Watch>,
    /// The member whose inbox its watch follows.
    pub inbox: Option<Operator>,
}

pub struct Watch {
    pub cursor: Cursor,
    /// Items whose end it has yet to tell.
    pub owed: HashMap<Id, Slot>,
}

impl Committee {
    pub fn known(&self) -> &Rc<Seating> {
        self.chain.last().expect("a chain is never empty")
    }

    pub fn place_of(&self, number: u64) -> Option<usize> {
        let place = number.checked_sub(self.chain[0].epoch.number())? as usize;
        (place < self.chain.len()).then_some(place)
    }

    /// The epoch that an answer names. None if this lane never proposed it, which the checker reports.
    pub fn learn(&mut self, number: u64, hash: Digest) -> Option<Rc<Seating>> {
        if let Some(winner) = self.candidates.iter().find(|it| digest(&it.epoch.hash()) == hash) {
            self.chain.push(winner.clone());
            self.candidates.clear();
        }
        Some(self.chain[self.place_of(number)?].clone())
    }
}

impl Lane<'_> {
    pub(super) fn committee(&mut self, committee: u32) -> &mut Committee {
        self.committees.get_mut(&committee).expect("a lane founds its committees first")
    }

    /// The answer to a founding, or to the read that follows it: an earlier run may have rotated it.
    pub(super) fn handle_founding(
        &mut self,
        task: Task,
        done: Result<Reply, Refusal>,
    ) -> Result<()> {
        match (task, done) {
            (Task::Found(committee), Ok(_)) => {
                self.backlog.push_back((Task::Begin(committee), None))
            }
            (Task::Begin(committee), Ok(Reply::Committee(view))) => self.begin(committee, view)?,
            (Task::Found(committee), Err(Refusal::NameTaken { .. })) => bail!(
                "{} already exists, founded from another workload or seed; choose other names \
                 with --prefix",
                self.plan.layout.name(committee)
            ),
            (_, Err(why)) => bail!("cannot found the committees: {why}"),
            (_, Ok(reply)) => bail!("cannot found the committees: the answer is {reply:?}"),
        }
        Ok(())
    }

    fn begin(
        &mut self,
        number: u32,
        CommitteeView { epoch, generation }: CommitteeView,
    ) -> Result<()> {
        let layout = &self.plan.layout;
        let first = translate::epoch(layout, &epoch);
        let members = first.members.clone();
        ensure!(
            !members.contains(&Operator::MAX)
                && members.len() <= layout.workload.size.most() as usize,
            "{} has members that this workload did not seat; choose other names with --prefix",
            epoch.committee()
        );
        self.recorder.record(self.now, number, Fact::Began(first));
        let ranking = self.schedule.ranking();
        let watched = WATCHED_PLACES.iter().find(|(place, _)| ranking.get(*place) == Some(&number));
        if watched.is_some() && !self.plan.shed {
            self.backlog.push_back((Task::StartWatch(number), None));
        }
        let inbox = watched.is_some_and(|&(_, inbox)| inbox).then(|| members[0]);
        let chain = vec![Rc::new(Seating { epoch, members, rule: layout.workload.threshold })];
        let candidates = Vec::new();
        let committee =
            Committee { chain, candidates, generation, latest: None, watch: None, inbox };
        self.committees.insert(number, committee);
        Ok(())
    }

    /// An inbox owes nothing about an accepted item in which its owner has no say.
    pub(super) fn narrow_watch(&mut self, slot: Slot) {
        let item = &self.items[slot];
        let committee = self.committees.get_mut(&item.committee);
        if let Some(Committee { watch: Some(watch), inbox: Some(owner), .. }) = committee {
            let joins =
                matches!(&item.role, Role::Proposal { next, .. } if next.members.contains(owner));
            if !joins && !item.epoch.members.contains(owner) {
                watch.owed.remove(&item.id);
            }
        }
    }

    /// Goes on with a watch, or lets go of what it was owed if it cannot.
    pub(super) fn handle_watch(&mut self, number: u32, last: bool, done: &Result<Reply, Refusal>) {
        let reading_back = self.stage == Stage::ReadingBack;
        let watch = &mut self.committee(number).watch;
        let (mut told, mut goes_on) = (Vec::new(), true);
        match (done, watch.as_mut()) {
            (Ok(Reply::Items(page)), None) => {
                *watch = Some(Watch { cursor: page.cursor, owed: HashMap::default() });
            }
            (Ok(Reply::Events(page)), Some(watch)) => {
                watch.cursor = page.cursor;
                goes_on = !(last && page.events.is_empty());
                told.extend(page.events.iter().filter_map(|event| match event.change {
                    Change::Item { id, outcome, .. } if outcome != Outcome::Open => {
                        watch.owed.remove(&id)
                    }
                    _ => None,
                }));
                self.measures.count(Count::Events, page.events.len() as u64);
            }
            _ => {
                goes_on = false;
                told.extend(watch.take().into_iter().flat_map(|watch| watch.owed.into_values()));
                self.measures.count(Count::WatchesLost, 1);
            }
        }
        told.into_iter().for_each(|slot| self.retire_if_unused(slot));
        if goes_on {
            let via = self.any_node();
            self.send(Task::Poll { committee: number, last: reading_back }, self.now, None).via =
                via;
        }
    }
}
