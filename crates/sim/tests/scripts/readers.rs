//! Readers cross rollbacks, salvages, restores and returns to abandoned branches, under wrong clocks.
//!
//! The judges know the true time and every branch. `READER_SEEDS=0..10000` runs more than the usual share.

mod epilogues;

use crate::items::Item;
use crate::script::Script;
use quorate_protocol::reply::{DecisionView, GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes};
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario};
use quorate_store::SimImage;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

/// What some seed of the usual share must have come to.
const MARKS: [&str; 5] = [
    "a fenced reader was given an approval",
    "a list went back before its own date",
    "a loss was told",
    "a reader lost what it had seen",
    "an approval from before from_now was withheld",
];

/// An outcome's number and id, and whether it is an approval.
type Fact = (u64, Id, bool);

fn fact(ending: &Ending) -> Fact {
    (ending.number, ending.id, ending.tally.outcome == Outcome::Approved)
}

/// What a reader keeps of each bookmark: all, what a stream of many shards does, or what 0.7.0 does.
const MEMORIES: [fn(Bookmark) -> Bookmark; 3] = [
    |it| it,
    |mut it| {
        it.trail.ancestors = Default::default();
        Bookmark::unpack(&Bookmark::pack(&[(0, it)].into())).unwrap()[&0]
    },
    Bookmark::without_trail,
];

struct Reader {
    keep: fn(Bookmark) -> Bookmark,
    bookmark: Bookmark,
    began: u64,
    /// With a start that the node keeps: what was open then.
    was_open: Option<BTreeSet<Id>>,
    /// All that it was given, or that was withheld from it.
    told: BTreeSet<Fact>,
    /// The feed up to its bookmark, as that was when it last read.
    view: Vec<Fact>,
    read_at: u64,
}

/// It lists the history, as a watch does when its cursor has expired.
struct Lister {
    bookmark: Bookmark,
    known: BTreeSet<Id>,
}

#[derive(Clone)]
struct Copy {
    disks: Vec<(NodeId, SimImage)>,
    taken_at: u64,
    restored_at: u64,
}

struct Play {
    script: Script,
    rng: SmallRng,
    items: Vec<Item>,
    copies: Vec<Copy>,
    backups: Vec<Backup>,
    /// The whole feed, as it is now.
    feed: Vec<Fact>,
    /// When each was first in the feed, on any branch.
    first_seen: BTreeMap<Fact, u64>,
    went_back_at: u64,
    /// The last restore on the present branch.
    restored_at: u64,
    marks: BTreeSet<&'static str>,
}

impl Play {
    fn page(&mut self, query: FeedQuery) -> Outcomes {
        let answer = self.script.insist(0, Request::Outcomes(query.into()));
        let Ok(Reply::Outcomes(page)) = answer else { panic!("{answer:?}") };
        *page
    }

    fn history(&mut self) -> Vec<DecisionView> {
        let all = Request::History { committee: self.script.name, after: None, limit: MAX_PAGE };
        let Ok(Reply::Items(page)) = self.script.insist(0, all) else { panic!("no history") };
        page.decisions
    }

    fn survey(&mut self) {
        let mut after = None;
        self.feed.clear();
        loop {
            let page = self.page(FeedQuery { after, ..FeedQuery::default() });
            self.feed.extend(page.endings.iter().map(fact));
            after = Some(page.bookmark);
            if page.is_caught_up() {
                break;
            }
        }
        for fact in &self.feed {
            self.first_seen.entry(*fact).or_insert(self.script.world.now());
        }
    }

    fn act(&mut self) {
        let (script, rng, all) = (&mut self.script, &mut self.rng, Vec::from_iter(0..NODES));
        let (now, shard) = (script.world.now(), script.replicas(0));
        match rng.random_range(0..20) {
            // A generation may end at any moment, so a refusal is no fault.
            0..5 => {
                let item = script.sign_open(0, 3_600_000);
                script.send(0, item.request.clone()).ok();
                self.items.push(item);
            }
            5..10 => {
                if let Some(item) = self.items[self.items.len().saturating_sub(4)..].choose(rng) {
                    // The witnesses hear of a withdrawal, so a shard that loses one is salvaged.
                    let choice =
                        if rng.random_ratio(1, 4) { Choice::Withdraw } else { Choice::Approve };
                    script.send(0, item.vote(choice)).ok();
                }
            }
            10..12 => script.skew(&all, *[0, 0, 40_000, -40_000].choose(rng).unwrap()),
            12 => script.restart(&all),
            13 => script.restart(&shard[..1]),
            14..16 => {
                let disks = script.back_up(&all);
                self.copies.push(Copy { disks, taken_at: now, restored_at: self.restored_at });
                self.backups.extend(Backup::take(&mut script.world, 0));
            }
            16..18 => {
                if let Some(copy) = self.copies.choose(rng) {
                    script.restore(&copy.disks);
                    script.world.drop_frames();
                    (self.went_back_at, self.restored_at) = (now, copy.restored_at);
                }
            }
            18 => {
                if let Some(copy) = self.copies.last().filter(|it| it.taken_at > self.went_back_at)
                {
                    let own = copy.disks.iter().filter(|(id, _)| shard.contains(id));
                    script.restore(&Vec::from_iter(own.cloned()));
                    self.went_back_at = now;
                }
            }
            _ if self.backups.is_empty() => {}
            _ => {
                script.cut_power(&all);
                script.world.drop_frames();
                all.iter().for_each(|id| script.world.machine(*id).disk.wipe());
                let backup = self.backups.swap_remove(rng.random_range(0..self.backups.len()));
                backup.restore(&mut script.world, &[]);
                script.start(&all);
                (self.went_back_at, self.restored_at) = (now, now);
            }
        }
        script.world.sleep(*[50, 500, 3000].choose(rng).unwrap());
        self.survey();
    }

    fn hire(&mut self, keep: fn(Bookmark) -> Bookmark) -> Reader {
        let bookmark =
            keep(self.page(FeedQuery { from_now: true, ..FeedQuery::default() }).bookmark);
        let open = self.history().into_iter().filter(|it| it.tally.outcome == Outcome::Open);
        let was_open = bookmark.trail.start.map(|_| open.map(|it| it.id).collect());
        let (began, view) = (self.script.world.now(), self.feed.clone());
        Reader { keep, bookmark, began, was_open, told: BTreeSet::new(), view, read_at: began }
    }

    /// Returns whether the reader has caught up.
    fn read(&mut self, reader: &mut Reader) -> bool {
        let (after, wait_ms) = (Some(reader.bookmark), *[0, 100].choose(&mut self.rng).unwrap());
        let mut page = self.page(FeedQuery { after, wait_ms, ..FeedQuery::default() });
        let withholds_approval = page.withheld.iter().any(|it| fact(it).2);
        assert!(!withholds_approval || page.gap == Some(GapCause::Loss), "withheld in silence");
        let withheld = page.take_in_withheld();

        let is_told = page.gap == Some(GapCause::Loss);
        let has_lost = reader.view.iter().any(|it| !self.feed.contains(it));
        assert!(is_told || !has_lost && self.restored_at < reader.read_at, "a loss was not told");
        assert!(!is_told || self.went_back_at > 0, "a loss was made up");
        assert!(withheld.is_empty() || self.went_back_at >= reader.began, "withheld for no loss");
        self.mark(is_told, "a loss was told");
        self.mark(has_lost, "a reader lost what it had seen");

        if page.endings.len() > 1 && self.rng.random_ratio(1, 3) {
            page.endings.truncate(1);
            page.bookmark = page.bookmark.after(&page.endings[0]);
        }
        for given @ (_, id, is_approval) in page.endings.iter().map(fact) {
            let is_news = reader.told.insert(given);
            assert!(is_news || self.went_back_at >= reader.began, "{given:?} came twice");
            let Some(was_open) = reader.was_open.as_ref().filter(|_| is_approval) else { continue };
            // One that was open again at the start cannot be told from one that had never ended.
            let is_old = !was_open.contains(&id)
                && self.first_seen.iter().any(|(it, at)| it.1 == id && it.2 && *at <= reader.began);
            let is_given = !withheld.contains(&id);
            assert!(!is_old || !is_given, "{given:?} is from before from_now");
            self.mark(is_old, "an approval from before from_now was withheld");
            self.mark(
                is_given && page.bookmark.trail.fence.is_some(),
                "a fenced reader was given an approval",
            );
        }

        let passed = self.feed.iter().filter(|it| it.0 <= page.bookmark.number);
        (reader.view, reader.read_at) = (passed.copied().collect(), self.script.world.now());
        let is_skipped =
            |it: &&Fact| self.first_seen[it] > reader.began && !reader.told.contains(it);
        assert_eq!(reader.view.iter().find(is_skipped), None, "the feed skipped an outcome");
        reader.bookmark = (reader.keep)(page.bookmark);
        // A rescope is a new start, which must not undo the old one.
        if reader.was_open.is_some() && self.rng.random_ratio(1, 6) {
            reader.bookmark = reader.bookmark.starting_here();
        }
        page.is_caught_up()
    }

    fn list(&mut self, last: Option<Lister>) -> Lister {
        let topic = Topic::Committee(self.script.name);
        let answer = self.script.insist(0, Request::Events { topic, after: None, wait_ms: 0 });
        let (Ok(Reply::Events(now)), all) = (answer, self.history()) else { panic!("no cursor") };
        if let Some(Lister { bookmark, known }) = last {
            let answer =
                self.script.insist(0, Request::Locate { topic, bookmark: bookmark.into() });
            let Ok(Reply::Located(since)) = answer else { panic!("{answer:?}") };
            for DecisionView { id, opened_ms, .. } in
                all.iter().filter(|it| !known.contains(&it.id))
            {
                let is_listed = *opened_ms >= since.from_ms && since.is_new(id, *opened_ms);
                assert!(is_listed, "{since:?} leaves out {id}, which opened at {opened_ms}");
                self.mark(*opened_ms < bookmark.time_ms, "a list went back before its own date");
            }
        }
        Lister { bookmark: now.bookmark, known: all.iter().map(|it| it.id).collect() }
    }

    fn mark(&mut self, is_so: bool, mark: &'static str) {
        self.marks.extend(is_so.then_some(mark));
    }
}

const NODES: NodeId = 7;

fn new_play(seed: u64) -> Play {
    let (mut rng, mut scenario) = (SmallRng::seed_from_u64(seed), Scenario::calm(NODES, 3, 1));
    scenario.tuning.checkpoint_ms = *[1000, 10_000, 600_000].choose(&mut rng).unwrap();
    let (items, copies, backups, feed, first_seen, went_back_at, restored_at, marks) =
        Default::default();
    let script = Script::seeded(scenario, seed);
    Play { script, rng, items, copies, backups, feed, first_seen, went_back_at, restored_at, marks }
}

fn play(seed: u64) -> BTreeSet<&'static str> {
    let mut play = new_play(seed);
    let (mut readers, mut lister) = (Vec::new(), None);
    for step in 0..50 {
        play.act();
        if step % 8 == 4 {
            readers.extend(MEMORIES.map(|keep| play.hire(keep)));
        }
        for reader in &mut readers {
            while (step == 49 || play.rng.random_ratio(1, 4)) && !play.read(reader) {}
        }
        if play.rng.random_ratio(1, 5) {
            lister = Some(play.list(lister));
        }
    }
    play.end();
    play.marks
}

#[test]
fn no_reader_skips_an_outcome_misses_a_loss_or_goes_behind_from_now() {
    let seeds = std::env::var("READER_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("READER_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let runs = Vec::from_iter(seeds.map(|seed| catch_unwind(|| play(seed)).map_err(|_| seed)));
    let failed = Vec::from_iter(runs.iter().filter_map(|it| it.as_ref().err()));
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    let marks = BTreeSet::from_iter(runs.iter().flatten().flatten().copied());
    assert!(runs.len() < 40 || marks == MARKS.into(), "{marks:?}");
}
