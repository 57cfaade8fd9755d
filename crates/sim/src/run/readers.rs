//! Readers that begin with `from_now` at any moment, and sleep through any faults.
//!
//! Unlike the [executors](crate::executor), they are owed all that the shard holds in the end, whatever
//! it has lost meanwhile and whatever its clocks did. None is given an approval from before its start,
//! and each is told if it has seen what is gone.
//!
//! There is one exception. Say that no replica has the history, so a page
//! passes over it and tells of a loss. If older disks then bring it back, promise O has been kept all the same.

use super::{PATIENCE_MS, Run, TICK_MS};
use crate::{operator, pick};
use quorate_core::Ticket;
use quorate_observer::Upset;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes};
use quorate_protocol::{Id, Reply, Request, ShardId, Topic};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

const MOST_READERS: usize = 6;
const HIRE_EVERY_MS: u64 = 2500;

#[derive(Default)]
pub(super) struct Readers {
    all: Vec<Reader>,
    /// By shard, the approvals that its feed has shown since it last lost anything, and when first.
    approvals: BTreeMap<ShardId, BTreeMap<Id, u64>>,
    /// By shard, the last moment of its last loss.
    lost_at: BTreeMap<ShardId, u64>,
}

#[derive(Default)]
struct Reader {
    shard: ShardId,
    /// Each that it has had, and since when.
    bookmarks: Vec<(Bookmark, u64)>,
    /// Approvals that were surely in the feed as it began.
    too_old: BTreeSet<Id>,
    /// What it was given, or what was withheld from it.
    told: BTreeSet<(u64, Id)>,
    told_since_loss: BTreeSet<(u64, Id)>,
    /// The numbers that a page passed over with a loss while a history was given up, and when it was asked for.
    passed_over: BTreeMap<u64, u64>,
    /// What was signed by then may have been past the retention when it read.
    excused_until: u64,
    /// Its request, and when that was sent.
    asked: Option<(Ticket, u64)>,
    wakes_at: u64,
}

impl Readers {
    /// A fleet that has lost every disk is founded again, so what was signed for its first generation runs again.
    pub fn start_anew(&mut self) {
        self.approvals.clear();
        self.all.iter_mut().for_each(|it| it.too_old.clear());
    }
}

impl Reader {
    fn poll(&self, wait_ms: u32) -> Request {
        let (shard, after) = (self.shard, self.bookmarks.last().map(|(it, _)| *it));
        let query = FeedQuery { shard, after, from_now: true, wait_ms, ..FeedQuery::default() };
        Request::Outcomes(query.into())
    }

    /// `page` tells of a loss. It may have gone back over numbers that were given with other outcomes,
    /// but it excuses none that an earlier page left out in silence.
    fn pass_over(&mut self, page: &Outcomes, sent_at: u64) {
        let reached = self.bookmarks.last().map_or(u64::MAX, |(it, _)| it.number);
        let given = BTreeSet::from_iter(self.told.iter().map(|(number, _)| *number));
        let first = page.endings.first().map_or(page.bookmark.number + 1, |it| it.number);
        let passed = (1..first).filter(|number| *number > reached || given.contains(number));
        self.passed_over.extend(passed.map(|number| (number, sent_at)));
    }
}

impl Run {
    pub(super) fn tend_readers(&mut self) {
        let Self { world, load, readers, .. } = self;
        for shard in 0..world.scenario.shards {
            if load.client.upsets.holds(shard, Upset::Loss) {
                readers.lost_at.insert(shard, world.now());
                readers.approvals.remove(&shard);
            }
        }
        if !load.is_calm
            && readers.all.len() < MOST_READERS
            && world.rng.random_range(0..HIRE_EVERY_MS) < TICK_MS
        {
            let shard = load.any_committee(world).shard(world.scenario.shards);
            readers.all.push(Reader { shard, ..Reader::default() });
        }
        for at in 0..self.readers.all.len() {
            let Self { world, load, readers, .. } = self;
            let reader = &mut readers.all[at];
            let Some((ticket, sent_at)) = reader.asked else {
                if !load.is_calm && world.now() >= reader.wakes_at {
                    let request = reader.poll(pick(&mut world.rng, &[0, 500]));
                    reader.asked = Some((load.client.ask(world, request), world.now()));
                }
                continue;
            };
            let Some(answer) = load.client.take_answer(ticket) else { continue };
            (reader.asked, reader.wakes_at) = (None, world.now() + 300);
            if let Ok(Reply::Outcomes(page)) = answer {
                reader.wakes_at = world.now() + pick(&mut world.rng, &[0, 200, 200, 2000, 15_000]);
                self.read(at, *page, sent_at);
            }
        }
    }

    fn read(&mut self, at: usize, mut page: Outcomes, sent_at: u64) {
        let (now, client) = (self.world.now(), &mut self.load.client);
        let Readers { all, approvals, lost_at } = &mut self.readers;
        let (reader, approvals) = (&mut all[at], approvals.entry(page.shard).or_default());
        if reader.bookmarks.is_empty() {
            reader.too_old.extend(approvals.iter().filter(|it| *it.1 < sent_at).map(|it| it.0));
        }
        if let Some(old) =
            page.endings.iter().find(|it| is_approval(it) && reader.too_old.contains(&it.id))
        {
            panic!("at {now} ms, the feed goes behind from_now to {old:?}");
        }
        let is_told = page.gap == Some(GapCause::Loss);
        assert!(is_told || !page.withheld.iter().any(is_approval), "withheld in silence: {page:?}");
        client.summary.add("readers", "withheld", page.take_in_withheld().len() as u64);
        if page.gap == Some(GapCause::Loss) {
            client.summary.add("readers", "losses", 1);
            reader.told_since_loss.clear();
            let mut cores = self.world.ids().filter_map(|id| self.world.core(id));
            if cores.any(|core| core.metrics().lost_histories > 0) {
                reader.pass_over(&page, sent_at);
            }
        }
        if let Some(kept_ms) = client.retention_ms.filter(|_| page.gap.is_some()) {
            reader.excused_until = reader.excused_until.max(now.saturating_sub(kept_ms));
        }
        for ending in &page.endings {
            reader.told.insert((ending.number, ending.id));
            reader.told_since_loss.insert((ending.number, ending.id));
            if is_approval(ending) && lost_at.get(&page.shard).is_none_or(|at| *at < sent_at) {
                approvals.entry(ending.id).or_insert(now);
            }
        }
        reader.bookmarks.push((page.bookmark, now));
    }

    /// Each reader catches up, and is held against the whole feed.
    pub(super) fn prove_readers(&mut self) {
        let mut feeds = BTreeMap::new();
        for at in 0..self.readers.all.len() {
            let Reader { shard, ref bookmarks, .. } = self.readers.all[at];
            let Some(&(_, began_at)) = bookmarks.first() else { continue };
            let feed = &*feeds.entry(shard).or_insert_with(|| self.survey(shard));
            loop {
                let sent_at = self.world.now();
                let page = self.page(self.readers.all[at].poll(0));
                let is_caught_up = page.is_caught_up();
                self.read(at, page, sent_at);
                if is_caught_up {
                    break;
                }
            }
            let reader = &self.readers.all[at];
            for it in self.signed_after(reader.excused_until.max(began_at), feed) {
                let passed_at = reader.passed_over.get(&it.number);
                let came_back = passed_at.is_some() && passed_at < self.readers.lost_at.get(&shard);
                let is_told = reader.told.contains(&(it.number, it.id));
                assert!(is_told || came_back, "the feed skipped {it:?}");
            }
            let bookmark = reader.bookmarks.last().expect("it has read").0;
            for &(number, id) in &reader.told_since_loss {
                let rival = feed.iter().find(|it| it.number == number && it.id != id);
                let is_gone = rival.is_some() || number > bookmark.number;
                assert!(!is_gone, "no loss was told of outcome {number}, {id}");
            }
            let (bookmark, since) = pick(&mut self.world.rng, &reader.bookmarks);
            self.prove_located(shard, bookmark, since, feed);
        }
    }

    /// A watch or an export that goes on from `bookmark` lists all that was signed `since`.
    fn prove_located(&mut self, shard: ShardId, bookmark: Bookmark, since: u64, feed: &[Ending]) {
        let topic = Topic::Inbox { key: operator(1).1.key, shard };
        let reply = self.insist(Request::Locate { topic, bookmark: bookmark.into() });
        let Reply::Located(located) = reply else { panic!("{reply:?} locates nothing") };
        for it in self.signed_after(since, feed) {
            let is_listed = it.opened_ms >= located.from_ms && located.is_new(&it.id, it.opened_ms);
            assert!(is_listed, "{located:?} of {bookmark:?} leaves out {it:?}");
        }
    }

    fn signed_after<'a>(&self, time: u64, feed: &'a [Ending]) -> impl Iterator<Item = &'a Ending> {
        feed.iter().filter(move |it| self.load.signed_at.get(&it.id).is_some_and(|at| *at > time))
    }

    /// The shard's whole feed.
    fn survey(&mut self, shard: ShardId) -> Vec<Ending> {
        let (mut feed, mut after) = (Vec::new(), None);
        loop {
            let query = FeedQuery { shard, after, ..FeedQuery::default() };
            let mut page = self.page(Request::Outcomes(query.into()));
            feed.append(&mut page.endings);
            if page.is_caught_up() {
                return feed;
            }
            after = Some(page.bookmark);
        }
    }

    fn page(&mut self, request: Request) -> Outcomes {
        match self.insist(request) {
            Reply::Outcomes(page) => *page,
            other => panic!("{other:?} is no page of a feed"),
        }
    }

    fn insist(&mut self, request: Request) -> Reply {
        let deadline = self.world.now() + PATIENCE_MS;
        let mut ticket = self.load.client.ask(&mut self.world, request.clone());
        loop {
            self.tick();
            match self.load.client.take_answer(ticket) {
                Some(Ok(reply)) => return reply,
                Some(Err(failure)) => {
                    assert!(self.world.now() < deadline, "{request:?} still gets {failure:?}");
                    ticket = self.load.client.ask(&mut self.world, request.clone());
                }
                None => {}
            }
        }
    }
}

fn is_approval(ending: &Ending) -> bool {
    ending.tally.outcome == Outcome::Approved
}
