//! Does what the machine asks, as the real shell does, with delays that the seed chooses.

use crate::checks::Account;
use crate::service::{Service, Temper};
use quorate_executor::machine::{Answer, Effect, Machine, Proofs, Rules, Trouble, Word};
use quorate_executor::record::{Changes, Key, Order, Record};
use quorate_protocol::stream::{Bookmark, Outcomes};
use quorate_protocol::{Id, Millis, Name, ShardId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};
use std::{env, ffi::OsString, sync::LazyLock};

/// A request to a shard that is away fails after so long.
pub const TIMEOUT: Millis = 3000;

/// With `EXECUTOR_TRACE` set, it prints what the machine does.
static TRACE: LazyLock<Option<OsString>> = LazyLock::new(|| env::var_os("EXECUTOR_TRACE"));

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Kind {
    PerPayment,
    /// A long-lived program that reads its next line only once it has paid the last.
    Sequential,
    Threaded,
    Batches,
}

/// Each request takes effect at one moment, and is answered at a later one.
enum Event {
    Commit(Changes),
    Saved(Vec<Order>),
    ServeWord(Name),
    Word(Name, Result<Word, Trouble>),
    ServeReread(Name, Box<Bookmark>),
    Reread(Name, Result<Box<Outcomes>, Trouble>),
    ServeProofs(Name, Vec<(Id, bool)>),
    Proofs(Name, Result<Proofs, Trouble>),
    /// Of the payment with this id and number.
    Answer(Id, u64, Answer),
    Unsent(Name, Id, String),
    Reading,
    ServePage(ShardId),
    Page(Box<Outcomes>),
}

/// One life of the executor's process. A crash drops it, and all that it had asked for.
pub struct Life {
    pub machine: Machine,
    pub is_stopping: bool,
    events: BTreeMap<(Millis, u64), Event>,
    pub running: BTreeMap<Id, u64>,
    /// Lines that the shell has kept back, and has yet to answer for.
    unsent: usize,
    /// Read ahead, and not yet wanted.
    pages: Vec<Outcomes>,
    /// The shards that have nothing new.
    idle: BTreeSet<ShardId>,
    behind: BTreeSet<ShardId>,
    words: BTreeMap<Name, Word>,
    /// A long-lived program reads nothing until then.
    pub reads_from: Millis,
    is_probed: bool,
    last_order: u64,
    is_saving: bool,
}

pub struct World {
    pub rng: StdRng,
    /// Draws the starts for which the shell comes too late.
    stalls: StdRng,
    pub now: Millis,
    pub kind: Kind,
    pub rules: Rules,
    pub service: Service,
    pub disk: BTreeMap<Key, Record>,
    pub records_written: u64,
    pub life: Option<Life>,
    /// An answer may now and then take seconds.
    pub is_stormy: bool,
    /// What each live epoch takes on top, as from a distant fleet.
    pub lag: Millis,
    pub reads: usize,
    pub page_span: usize,
    pub account: Account,
    pub marks: BTreeSet<&'static str>,
    serial: u64,
}

impl World {
    pub fn new(seed: u64, shards: usize, kind: Kind, rules: Rules) -> Self {
        let shards = (0..shards).map(|_| Default::default()).collect();
        Self {
            rng: StdRng::seed_from_u64(seed),
            stalls: StdRng::seed_from_u64(!seed),
            now: 1,
            kind,
            rules,
            service: Service { shards, ..Service::default() },
            disk: BTreeMap::new(),
            records_written: 0,
            life: None,
            is_stormy: false,
            lag: 0,
            reads: 0,
            page_span: 256,
            account: Account::default(),
            marks: BTreeSet::new(),
            serial: 0,
        }
    }

    pub fn approve(&mut self, committee: Name, key: u8) {
        self.service.approve(committee, key);
    }

    pub fn start(&mut self) {
        let (mut machine, shards) = (Machine::new(self.rules), self.service.shards.len() as u32);
        self.disk.values().for_each(|record| machine.load(record.clone()));
        machine.handle_origin(shards, false);
        machine.start(self.now);
        let reads_from = self.now + self.pause_of_program();
        self.life = Some(Life {
            machine,
            is_stopping: false,
            events: BTreeMap::new(),
            running: BTreeMap::new(),
            unsent: 0,
            pages: Vec::new(),
            idle: BTreeSet::new(),
            behind: (0..shards).collect(),
            words: BTreeMap::new(),
            reads_from,
            is_probed: false,
            last_order: self.last_order(),
            is_saving: false,
        });
        (0..shards).for_each(|shard| self.soon(Event::ServePage(shard)));
    }

    /// As it starts, or after an answer.
    fn pause_of_program(&mut self) -> Millis {
        let pauses =
            self.is_stormy && self.kind != Kind::PerPayment && self.rng.random_ratio(1, 10);
        if pauses { self.rng.random_range(1..3000) } else { 0 }
    }

    pub fn last_order(&self) -> u64 {
        let last = self.disk.keys().next_back();
        if let Some(Key::Order(number)) = last { *number } else { 0 }
    }

    /// The guard ends its programs with it.
    pub fn crash(&mut self) {
        if self.life.take().is_some_and(|life| !life.running.is_empty()) {
            self.marks.insert("a crash cut a payment");
        }
    }

    pub fn run_for(&mut self, duration: Millis) {
        let end = self.now + duration;
        for _ in 0..10_000_000 {
            self.perform();
            let Some(life) = &mut self.life else { return self.now = end };
            let next = life.events.first_key_value().map(|((at, _), _)| *at);
            let due = [next, life.machine.deadline()].into_iter().flatten().min();
            let Some(due) = due.filter(|it| *it <= end) else { return self.now = end };
            self.now = self.now.max(due);
            life.machine.handle_time(self.now);
            if next.is_some_and(|at| at <= self.now) {
                let (_, event) = life.events.pop_first().unwrap();
                self.handle(event);
            }
        }
        panic!("it spins");
    }

    fn life(&mut self) -> &mut Life {
        self.life.as_mut().unwrap()
    }

    fn after(&mut self, delay: Millis, event: Event) {
        self.serial += 1;
        let key = (self.now + delay, self.serial);
        self.life().events.insert(key, event);
    }

    fn soon(&mut self, event: Event) {
        let is_slow = self.is_stormy && self.rng.random_ratio(1, 150);
        let delay = self.rng.random_range(1..=if is_slow { 2500 } else { 3 });
        self.after(delay, event);
    }

    fn perform(&mut self) {
        let now = self.now;
        let Some(life) = &mut self.life else { return };
        life.machine.handle_time(now);
        for shard in life.idle.clone() {
            let life = self.life.as_mut().unwrap();
            if self.service.has_more(shard, &life.machine.bookmarks()[&shard]) {
                life.idle.remove(&shard);
                self.soon(Event::ServePage(shard));
            }
        }
        loop {
            while let Some(effect) = self.life().machine.poll_effect() {
                self.obey(effect);
            }
            let life = self.life.as_mut().unwrap();
            if life.pages.is_empty() {
                break;
            }
            if !life.machine.wants_page() {
                self.marks.insert("the feed waited for room");
                break;
            }
            let page = life.pages.remove(0);
            let (shard, is_caught_up) = (page.shard, page.is_caught_up());
            life.machine.handle_page(page, |it| self.service.committees[&it].is_pinned);
            if life.machine.gap().is_none() {
                life.idle.insert(shard);
            }
            life.behind.retain(|it| *it != shard || !is_caught_up);
            if life.behind.is_empty() && self.rules.once {
                life.machine.close();
            }
        }
        let life = self.life.as_mut().unwrap();
        if life.machine.is_finished() && !life.is_saving {
            assert!(life.running.is_empty(), "it has finished while a payment runs");
            assert_eq!(life.unsent, 0, "it has finished before it has had a line back");
            let (changes, is_gap) = (life.machine.take_changes(), life.machine.gap().is_some());
            self.marks.insert(match (is_gap, life.is_stopping) {
                (true, _) => "a gap stopped it",
                (_, true) => "a stop was clean",
                _ => "a run with --once ended",
            });
            self.commit(changes);
            self.life = None;
        }
    }

    fn obey(&mut self, effect: Effect) {
        if TRACE.is_some() && !matches!(effect, Effect::Save(_) | Effect::Prove(..)) {
            println!("{} {effect:?}", self.now);
        }
        match effect {
            Effect::Save(changes) => {
                assert!(!std::mem::replace(&mut self.life().is_saving, true), "two saves at once");
                self.soon(Event::Commit(changes));
            }
            Effect::Ask(committee) => {
                self.account.asked_at.insert(committee, self.now);
                self.reads += 1;
                self.soon(Event::ServeWord(committee));
            }
            Effect::Reread(committee, after) => {
                self.marks.insert("the feed was read again");
                self.soon(Event::ServeReread(committee, after));
            }
            Effect::Prove(committee, claims) => {
                let claims = claims.into_iter().map(|(id, ending)| (id, ending.is_some()));
                self.soon(Event::ServeProofs(committee, claims.collect()));
            }
            Effect::Start(committee, lines)
                if self.is_stormy && self.stalls.random_ratio(1, 20) =>
            {
                self.marks.insert("a line's permit lapsed");
                self.life().unsent += lines.len();
                for (id, line) in lines {
                    self.after(1, Event::Unsent(committee, id, line));
                }
            }
            Effect::Start(committee, lines) => {
                self.check_start(committee, &Vec::from_iter(lines.iter().map(|it| it.0)));
                lines.into_iter().for_each(|(id, _)| self.pay(committee, id));
            }
            Effect::Kill(id) => {
                self.marks.insert("a skip ended a payment");
                let is_alone = self.kind == Kind::PerPayment;
                for (other, serial) in self.life().running.clone() {
                    if other == id || !is_alone {
                        self.soon(Event::Answer(other, serial, Answer::Cut));
                    }
                }
            }
            Effect::Probe => {
                assert!(!std::mem::replace(&mut self.life().is_probed, true), "two probes at once");
                self.soon(Event::Reading);
            }
            Effect::Note(text) => self.hear_note(&text),
        }
    }

    fn pay(&mut self, committee: Name, id: Id) {
        self.serial += 1;
        let (serial, failed) = (self.serial, Answer::Failed("declined".into()));
        self.life().running.insert(id, serial);
        let (delay, answer) = match self.service.committees[&committee].temper {
            Temper::Sound => (self.rng.random_range(1..5), Answer::Done),
            Temper::Hangs => return,
            Temper::Fails => (self.rng.random_range(1..1200), failed),
            Temper::Fickle => {
                let answer = if self.rng.random_ratio(1, 3) { failed } else { Answer::Done };
                (self.rng.random_range(1..1500), answer)
            }
        };
        self.after(delay, Event::Answer(id, serial, answer));
    }

    /// The bank answers all that it has left hanging.
    pub fn end_hangs(&mut self) {
        for (id, serial) in self.life.iter().flat_map(|it| it.running.clone()).collect::<Vec<_>>() {
            self.soon(Event::Answer(id, serial, Answer::Done));
        }
    }

    fn commit(&mut self, changes: Changes) {
        self.records_written += BTreeSet::from_iter(changes.iter().map(|it| it.0)).len() as u64;
        for (key, record) in changes {
            match record {
                Some(record) => self.disk.insert(key, record),
                None => self.disk.remove(&key),
            };
        }
    }

    /// Answers with what the committee's shard says now, or fails later if that is away.
    fn serve<T>(
        &mut self,
        committee: Name,
        result: Result<T, Trouble>,
        event: impl FnOnce(Name, Result<T, Trouble>) -> Event,
    ) {
        if self.is_away(self.service.shard_of(committee)) {
            self.after(TIMEOUT, event(committee, Err(Trouble::Unanswered("away".into()))));
        } else {
            self.soon(event(committee, result));
        }
    }

    pub fn is_away(&self, shard: ShardId) -> bool {
        self.now < self.service.shards[shard as usize].away_until
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Commit(changes) => {
                self.commit(changes);
                let last = self.last_order();
                let first = std::mem::replace(&mut self.life().last_order, last) + 1;
                let orders = self.disk.range(Key::Order(first)..).map(|(_, record)| match record {
                    Record::Order(_, order) => order.clone(),
                    _ => unreachable!("orders come last"),
                });
                self.soon(Event::Saved(orders.collect()));
            }
            Event::Saved(orders) => {
                self.life().is_saving = false;
                self.life().machine.handle_saved(orders);
            }
            Event::ServeWord(committee)
                if self.lag > 0 && !self.is_away(self.service.shard_of(committee)) =>
            {
                self.after(self.lag, Event::Word(committee, self.service.word(committee)));
            }
            Event::ServeWord(committee) => {
                self.serve(committee, self.service.word(committee), Event::Word)
            }
            Event::Word(committee, word) => {
                self.life().words.extend(word.clone().map(|it| (committee, it)));
                self.life().machine.handle_word(committee, word);
            }
            Event::ServeReread(committee, after) => {
                let shard = self.service.shard_of(committee);
                let page =
                    self.service.page(shard, Some(committee), Some(*after), 4 * self.page_span);
                self.serve(committee, Ok(page.into()), Event::Reread);
            }
            Event::Reread(committee, page) => {
                self.life().machine.handle_reread(committee, page.map(|it| *it));
            }
            Event::ServeProofs(committee, claims) => {
                let known = self.life().words.get(&committee).copied().filter(|it| !it.is_frozen);
                let word = known.map_or_else(|| self.service.word(committee), Ok);
                self.serve(
                    committee,
                    word.map(|it| self.service.prove(it, &claims)),
                    Event::Proofs,
                );
            }
            Event::Proofs(committee, proofs) => {
                self.life().machine.handle_proofs(committee, proofs)
            }
            Event::Answer(id, serial, answer) => {
                if self.life().running.get(&id) == Some(&serial) {
                    self.life().running.remove(&id);
                    self.note_answer(id, &answer);
                    if self.kind == Kind::Sequential {
                        self.life().reads_from = self.now + self.pause_of_program();
                    }
                    let committee = self.service.approvals[&id].committee;
                    self.life().machine.handle_answer(committee, id, answer);
                }
            }
            Event::Unsent(committee, id, line) => {
                self.life().unsent -= 1;
                self.life().machine.handle_answer(committee, id, Answer::Unsent(line));
            }
            Event::Reading => {
                let life = self.life.as_mut().unwrap();
                let is_busy = self.kind == Kind::Sequential && !life.running.is_empty();
                if is_busy || self.now < life.reads_from {
                    return self.after(10, Event::Reading);
                }
                self.marks.insert("a probe was answered");
                life.is_probed = false;
                life.machine.handle_reading(true);
            }
            Event::ServePage(shard) if self.is_away(shard) => {
                self.after(100, Event::ServePage(shard))
            }
            Event::ServePage(shard) => {
                let after = self.life().machine.bookmarks().get(&shard).copied();
                let page = self.service.page(shard, None, after, self.page_span);
                self.soon(Event::Page(page.into()));
            }
            Event::Page(page) => self.life().pages.push(*page),
        }
    }
}
