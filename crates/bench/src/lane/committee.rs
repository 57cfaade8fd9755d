//! What a lane knows of each of its committees, how it founds them, and how it watches a few.

use super::guest::Guest;
use super::item::Slot;
use super::lists::Walks;
use super::{Lane, Stage, Task};
use crate::Micros;
use crate::draw::Rule;
use crate::layout::{Layout, Operator};
use crate::measures::Count;
use anyhow::{Context, Result, bail, ensure};
use quorate_client::Client;
use quorate_crypto::Hash;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{Answer, Cursor, Epoch, Failure, Member, Refusal, Reply, ShardId};
use rand::{Rng, seq::IndexedRandom};
use std::{rc::Rc, sync::Arc};

/// The committees with these places in the first ranking are watched: whole, or through the inbox
/// of one member. Those that lanes share cannot be watched, and take no place.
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
    pub shard: ShardId,
    /// Until then, a round to end its freeze may be under way.
    pub thawing_until: Micros,
    pub walks: Walks,
    /// The decision acknowledged last.
    pub latest: Option<Slot>,
    /// Where its watch goes on.
    pub cursor: Option<Cursor>,
    /// The member whose inbox its watch follows.
    pub inbox: Option<Operator>,
    /// Present unless this lane is its home.
    pub guest: Option<Guest>,
}

impl Seating {
    /// For an epoch that this lane did not propose.
    pub fn of(layout: &Layout, epoch: Arc<Epoch>) -> Self {
        let members = epoch.members().iter().map(|it| layout.operator(&it.name, &it.key)).collect();
        Self { epoch, members, rule: layout.workload.threshold }
    }

    /// Any of the members that `fit`, as the first seat always does.
    pub fn draw(&self, rng: &mut impl Rng, fit: impl Fn(&Member) -> bool) -> Operator {
        let members = self.epoch.members();
        let mut drawn =
            std::iter::repeat_with(|| members.choose(rng).expect("an epoch has members"));
        let member = drawn.find(|member| fit(member)).expect("it is endless");
        self.members[members.element_offset(member).expect("it is one of them")]
    }

    pub fn seats(&self) -> impl Iterator<Item = (Operator, &Member)> {
        self.members.iter().copied().zip(self.epoch.members())
    }

    pub fn weight_of(&self, operator: Operator) -> u32 {
        self.seats().find(|(each, _)| *each == operator).map_or(0, |(_, it)| it.weight.into())
    }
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
    pub fn learn(&mut self, number: u64, hash: Hash) -> Option<Rc<Seating>> {
        if let Some(winner) = self.candidates.iter().find(|it| it.epoch.hash() == hash) {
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

    /// The answer to a founding, to the read before it, or to the one that follows it: an earlier run may have rotated it.
    pub(super) fn handle_founding(&mut self, task: Task, done: Answer) -> Result<()> {
        match (task, done) {
            (Task::ReadToFound(committee), done) => {
                let generation_id = Client::generation_to_found_in(done);
                self.founded_in
                    .insert(committee, generation_id.context("cannot found the committees")?);
                self.backlog.push_back((Task::Found(committee), None))
            }
            (Task::Found(committee), Err(Failure::Refused(Refusal::Interrupted))) => {
                self.backlog.push_back((Task::ReadToFound(committee), None))
            }
            (Task::Found(committee), Ok(_)) => {
                self.backlog.push_back((Task::Begin(committee), None))
            }
            (Task::Begin(committee), Ok(Reply::Committee(view))) => self.begin(committee, view)?,
            (Task::Found(committee), Err(Failure::Refused(Refusal::NameTaken { .. }))) => bail!(
                "{} already exists, founded from another workload or seed; choose other names \
                 with --prefix",
                self.plan.layout.name(committee)
            ),
            (_, Err(why)) => bail!("cannot found the committees: {why}"),
            (_, Ok(reply)) => bail!("cannot found the committees: the answer is {reply:?}"),
        }
        Ok(())
    }

    fn begin(&mut self, number: u32, CommitteeView { epoch, .. }: CommitteeView) -> Result<()> {
        let layout = &self.plan.layout;
        let seating = Seating::of(layout, epoch);
        let Seating { epoch, members, .. } = &seating;
        ensure!(
            !members.contains(&Operator::MAX)
                && members.len() <= layout.workload.size.most() as usize,
            "{} has members that this workload did not seat; choose other names with --prefix",
            epoch.committee()
        );
        let is_home = self.owned[number as usize];
        if is_home {
            self.observer.begin(self.now, epoch);
        }
        let shard = epoch.committee().shard(self.plan.network.shards);
        let unshared =
            self.schedule.ranking().iter().filter(|&&it| self.turns[it as usize].is_none());
        let is_at = |place| unshared.clone().nth(place) == Some(&number);
        let watched = WATCHED_PLACES.iter().find(|(place, _)| is_at(*place));
        if watched.is_some() && !self.plan.shed && self.knows_every_item(number) {
            self.backlog.push_back((Task::StartWatch(number), None));
        }
        let inbox = watched.is_some_and(|&(_, inbox)| inbox).then(|| members[0]);
        let committee = Committee {
            chain: vec![Rc::new(seating)],
            candidates: Vec::new(),
            shard,
            thawing_until: 0,
            walks: Walks::default(),
            latest: None,
            cursor: None,
            inbox,
            guest: (!is_home).then(Guest::default),
        };
        self.committees.insert(number, committee);
        Ok(())
    }

    /// A read that was `sent` then shows the live epoch and the shard's generation.
    pub(super) fn learn_from(&mut self, number: u32, view: &CommitteeView, sent: Micros) {
        if let Some(committee) = self.committees.get_mut(&number) {
            committee.learn(view.epoch.number(), view.epoch.hash());
            if committee.guest.is_some() {
                self.follow(number, &view.epoch);
            }
        }
        let shard = view.epoch.committee().shard(self.plan.network.shards);
        // Generations have no order, so only the later read can be believed.
        let (known, _, since) = self.generations[shard as usize];
        if sent > since {
            self.generations[shard as usize] = (view.generation, view.generation_id, sent);
            self.measures
                .count(Count::Generations, u64::from(since > 0 && known != view.generation));
        }
    }

    /// Goes on with a watch, and starts it anew if its cursor has expired.
    pub(super) fn handle_watch(&mut self, number: u32, last: bool, done: &Answer) {
        let is_over = match done {
            // What an earlier run left pending would show as stray events, so it is not watched.
            Ok(Reply::Items(page)) => page.decisions.len() + page.proposals.len() > 0,
            Ok(Reply::Events(page)) => {
                self.committee(number).cursor = Some(page.cursor);
                self.measures.count(Count::Events, page.events.len() as u64);
                last && page.events.is_empty()
            }
            _ => {
                self.measures.count(Count::WatchesLost, 1);
                self.committee(number).cursor.take().is_none()
            }
        };
        if !is_over {
            let (via, last) = (self.any_node(), self.stage == Stage::ReadingBack);
            self.send(Task::Poll { committee: number, last }, self.now, None).via = via;
        }
    }
}
