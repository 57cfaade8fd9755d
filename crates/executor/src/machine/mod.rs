//! The executor's rules, with no I/O and no clock: `handle_*` feeds it, and `poll_effect` drains it.
//!
//! The feed's approvals are dealt into one [`lane`] for each committee. A lane takes each through
//! these steps, and asks for one thing at a time:
//!
//! 1. **Prove** it against the committee's chain. One that rests on a revoked key is held.
//! 2. **Mark** it as started, on disk. That save also fetches new orders. So a skip either finds the
//!    mark and says so, or is seen before the payment starts.
//! 3. Wait for one of the [`places`], where a payment can start at once. A long-lived program must
//!    have shown that it is reading.
//! 4. **Ask** for the live epoch. This comes last, so that nothing waits between the answer and the
//!    start but the few lines that were asked for [`ahead`] of it. If the committee has rotated since
//!    step 1, it begins again.
//! 5. **Start** it, and forget it once the program has said that it is done. The caller may have been
//!    held up since step 4, so it looks at the clock last, and gives back a line whose read is too old.
//!
//! So a crash can repeat a payment, and never skips one.

mod ahead;
mod context;
mod lane;
mod ledger;
mod places;

use crate::record::{Changes, Floor, Hold, Key, Obstacle, Order, Record, ReferenceHash};
use context::{Context, Intake};
use lane::Lane;
use quorate_client::Bookmarks;
pub use quorate_client_core::feed::Word;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Ending, Outcomes};
use quorate_protocol::{Id, Millis, Name, ShardId};
use std::collections::{BTreeSet, HashMap};

/// How long anything may keep others waiting, and the age at which a live epoch is read again.
pub const PATIENCE: Millis = quorate_client_core::PERMIT_MS;
/// A save that no payment waits for comes this often. It is also how soon an order is seen.
const SAVE_EVERY: Millis = 100;
/// The operator is told of a program that has kept a payment waiting for so long, and has no other.
const IDLE_PROGRAM: Millis = 5 * PATIENCE;

/// How a program takes its payments, and what the executor keeps ready for it.
#[derive(Debug, Clone, Copy)]
pub struct Rules {
    /// Committees whose payments may start together.
    pub places: usize,
    /// What the program is given of one committee, for one read of its live epoch.
    pub lines_at_once: usize,
    pub probes: Probes,
    /// How many of a committee's approvals share one save.
    pub marked_ahead: usize,
    /// How many share one proof. It is at least `marked_ahead`.
    pub proven_ahead: usize,
    /// The feed's proofs that are kept in all, and as many lines.
    pub window: usize,
    /// A committee that is stuck keeps so many ids. The rest stay in the feed.
    pub long_queue: usize,
    /// A lane that meets an obstacle does not try again.
    pub once: bool,
    /// It passes what was already missing when it began.
    pub allow_gaps: bool,
}

/// When a program must show that it is reading. Otherwise its line could wait in the pipe through a freeze.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Probes {
    Never,
    AtEachStart,
    BeforeEachLine,
}

/// The machine's caller does these, and answers each as its comment says.
#[derive(Debug)]
pub enum Effect {
    /// Write these in a transaction that also reads the new orders: [`Machine::handle_saved`].
    Save(Changes),
    /// Read the committee's live epoch, now: [`Machine::handle_word`].
    Ask(Name),
    /// Read one page of the committee's own feed: [`Machine::handle_reread`].
    Reread(Name, Box<Bookmark>),
    /// Verify these, and fetch each that has no ending: [`Machine::handle_proofs`].
    Prove(Name, Vec<(Id, Option<Box<Ending>>)>),
    /// Give the program these lines while the permit of the committee's last [`Effect::Ask`] is good:
    /// [`Machine::handle_answer`] for each.
    Start(Name, Vec<(Id, String)>),
    /// End whatever works on this payment. Its answer comes once nothing does.
    Kill(Id),
    /// [`Machine::handle_reading`], once the program wants a line after those that it has, or has ended.
    Probe,
    /// Tell the operator.
    Note(String),
}

/// The approvals that a skip may mean, while it finds out which. None of them runs meanwhile.
#[derive(Debug, Clone, PartialEq)]
pub struct Stay {
    pub committee: Name,
    /// The first of their ids.
    pub digits: String,
}

/// Why a request has no result.
#[derive(Debug, Clone, PartialEq)]
pub enum Trouble {
    /// Nobody gave the committee's genesis.
    Unpinned,
    Unanswered(String),
    Failed(String),
    /// The service no longer holds the approval, through a loss or the retention.
    Gone(GapCause),
}

/// A verified approval, as one epoch sees it.
#[derive(Debug, Clone)]
pub struct Proven {
    pub line: String,
    pub hold: Option<Hold>,
    pub reference: Option<ReferenceHash>,
}

/// One result for each approval, in order, and the epoch that they were judged by.
pub type Proofs = (Word, Vec<Result<Proven, Trouble>>);

/// How a payment ended. Nothing works on it any more.
#[derive(Debug, Clone, PartialEq)]
pub enum Answer {
    Done,
    Failed(String),
    /// The program ended for another reason than this payment.
    Cut,
    /// Its read had grown too old, so the program has had none of this line, nor of its committee's later ones.
    Unsent(String),
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Census {
    pub done: u64,
    pub failures: u64,
    pub queued: usize,
    pub held: usize,
    /// These three count committees.
    pub unpinned: usize,
    pub frozen: usize,
    pub failing: usize,
    /// The longest that the program has owed an answer, or has not read while a payment waits.
    pub longest_wait: Millis,
}

pub struct Machine {
    lanes: HashMap<Name, Lane>,
    cx: Context,
    /// The lanes that wait for the save which is under way, if one is.
    saving: Option<Vec<Name>>,
    next_save: Millis,
    /// Since when the feed has waited for room.
    full_since: Option<Millis>,
    stored_orders: Vec<Order>,
    stored_floors: Vec<(ShardId, Floor)>,
}

impl Machine {
    /// [`Self::load`] each stored record in the order of their keys, and then [`Self::handle_origin`] and [`Self::start`].
    pub fn new(rules: Rules) -> Self {
        let (lanes, stored_orders, stored_floors) = Default::default();
        let cx = Context::new(rules);
        Self {
            lanes,
            cx,
            saving: None,
            next_save: 0,
            full_since: None,
            stored_orders,
            stored_floors,
        }
    }

    pub fn load(&mut self, record: Record) {
        self.cx.ledger.load(&record);
        match record {
            Record::Backlog(committee, backlog) => {
                lane(&mut self.lanes, committee).load_backlog(*backlog, &mut self.cx);
            }
            Record::Waiting(approval) => lane(&mut self.lanes, approval.committee).load(approval),
            Record::Order(_, order) => self.stored_orders.push(order),
            Record::Floor(shard, floor) => self.stored_floors.push((shard, floor)),
            Record::Origin(_)
            | Record::Bookmark(..)
            | Record::Horizon(..)
            | Record::Held(..)
            | Record::Served(_)
            | Record::Rewound(..)
            | Record::Paid(..) => {}
        }
    }

    /// Before the start: the service has lost an approval that is held, so no release could pay it.
    pub fn handle_lost_hold(&mut self, committee: Name, id: Id) {
        if self.cx.pass_gone(committee, id) {
            self.cx.ledger.drop_hold(id);
        }
    }

    /// Before the feed is opened. The network has so many `shards`.
    ///
    /// With `from_now`, no loss may have it pay what it has passed over. The nodes see to that, by a start in
    /// each bookmark. A state of format 6 has kept that apart, and an older one has not kept it at all.
    pub fn handle_origin(&mut self, shards: u32, from_now: bool) {
        self.cx.shards = shards;
        for (shard, Floor { number }) in std::mem::take(&mut self.stored_floors) {
            let has_met_loss = self.cx.ledger.has_met_loss(shard);
            self.amend(
                |of, it| if of == shard { it.with_old_start(number, has_met_loss) } else { it },
            );
            self.cx.ledger.delete(Key::Floor(shard));
        }
        if from_now {
            self.amend(|_, it| it.with_start());
        }
    }

    fn amend(&mut self, change: impl Fn(ShardId, Bookmark) -> Bookmark) {
        let changed = self.bookmarks().iter().filter_map(|(&shard, old)| {
            Some((shard, change(shard, *old))).filter(|(_, new)| new != old)
        });
        for (shard, bookmark) in Vec::from_iter(changed) {
            self.cx.ledger.advance(shard, bookmark);
        }
        self.each_lane(|lane, cx| lane.amend(&change, cx));
    }

    pub fn start(&mut self, now: Millis) {
        self.cx.now = now;
        let orders = std::mem::take(&mut self.stored_orders);
        self.obey(orders);
        self.each_lane(Lane::wake);
    }

    /// Call it before any other `handle_*`, and at the [`Self::deadline`].
    pub fn handle_time(&mut self, now: Millis) {
        self.cx.now = now;
        while let Some(committee) = self.cx.pop_due() {
            self.in_lane(committee, Lane::time_out);
        }
        if self.full_since.is_some_and(|since| now >= since + PATIENCE) {
            self.each_lane(Lane::shed);
        }
    }

    /// Whether to read another page of the feed.
    pub fn wants_page(&self) -> bool {
        self.full_since.is_none() && !self.cx.is_closing
    }

    /// `is_chosen` says whether somebody gave the executor a committee's genesis.
    pub fn handle_page(&mut self, mut page: Outcomes, is_chosen: impl Fn(Name) -> bool) {
        let withheld = self.cx.take_in_withheld(&mut page);
        self.cx.check_leave(&page);
        if self.cx.is_closing || !self.cx.keep_approvals(&mut page, true) {
            return self.close();
        }
        let mut committees = BTreeSet::new();
        for ending in page.endings {
            let (committee, place) = (ending.committee, page.bookmark.after(&ending));
            let is_known =
                self.lanes.contains_key(&committee) || self.cx.ledger.has_served(committee);
            let is_stranger = !is_known && !is_chosen(committee);
            let is_withheld = withheld.contains(&ending.id);
            lane(&mut self.lanes, committee).admit(
                ending,
                place,
                is_withheld,
                is_stranger,
                &mut self.cx,
            );
            committees.insert(committee);
        }
        self.cx.ledger.advance(page.shard, page.bookmark);
        committees.into_iter().for_each(|it| self.in_lane(it, Lane::begin));
    }

    /// All that there are. Read them before the orders, since one ends once its skip is stored.
    pub fn handle_stays(&mut self, stays: Vec<Stay>) {
        if stays != self.cx.stays {
            self.cx.stays = stays;
            self.each_lane(Lane::end_stayed);
        }
    }

    /// `orders` are those that no earlier save, nor the loaded records, had.
    pub fn handle_saved(&mut self, orders: Vec<Order>) {
        self.obey(orders);
        for committee in self.saving.take().expect("a save was asked for") {
            self.in_lane(committee, Lane::go_on);
        }
    }

    pub fn handle_word(&mut self, committee: Name, word: Result<Word, Trouble>) {
        self.in_lane(committee, |lane, cx| lane.hear(word, cx));
    }

    pub fn handle_reread(&mut self, committee: Name, page: Result<Outcomes, Trouble>) {
        self.in_lane(committee, |lane, cx| lane.catch_up(page, cx));
        self.close_at_gap();
    }

    pub fn handle_proofs(&mut self, committee: Name, proofs: Result<Proofs, Trouble>) {
        self.in_lane(committee, |lane, cx| lane.sort_out(proofs, cx));
        self.close_at_gap();
    }

    pub fn handle_answer(&mut self, committee: Name, id: Id, answer: Answer) {
        self.in_lane(committee, |lane, cx| lane.settle(id, answer, cx));
    }

    /// The answer to a probe. Also call it with false if an [`Effect::Start`] finds that the program has ended.
    pub fn handle_reading(&mut self, is_reading: bool) {
        if let Intake::Probed { since, .. } = self.cx.intake {
            self.cx.ahead.line = self.cx.now - since;
        }
        self.cx.intake = if is_reading { Intake::Ready } else { Intake::Unknown };
    }

    /// No more pages come. Each lane goes on until it is empty, or has met an obstacle once more.
    pub fn close(&mut self) {
        if !std::mem::replace(&mut self.cx.is_closing, true) {
            self.each_lane(Lane::hurry);
        }
    }

    /// No payment starts any more. Answers still count.
    pub fn stop(&mut self) {
        (self.cx.is_closing, self.cx.is_stopping) = (true, true);
        self.each_lane(Lane::unmark);
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        if self.cx.effects.is_empty() {
            self.arrange();
        }
        self.cx.effects.pop_front()
    }

    pub fn deadline(&self) -> Option<Millis> {
        let save = self.saving.is_none().then_some(self.next_save);
        let shed = self.full_since.map(|since| since + PATIENCE);
        [save, shed, self.cx.next_due()].into_iter().flatten().min()
    }

    /// Whether it was closed or stopped, and has done all that it will. Then [`Self::take_changes`].
    pub fn is_finished(&self) -> bool {
        let is_idle = self.cx.is_stopping && self.cx.running == 0;
        is_idle || self.cx.is_closing && self.cx.parked == self.lanes.len()
    }

    /// What no [`Effect::Save`] has held yet.
    pub fn take_changes(&mut self) -> Changes {
        self.cx.ledger.take_changes()
    }

    /// What is missing, if it has closed for that.
    pub fn gap(&self) -> Option<&str> {
        self.cx.gap.as_deref()
    }

    pub fn bookmarks(&self) -> &Bookmarks {
        self.cx.ledger.bookmarks()
    }

    /// Every approval with a lower number was read at or before the present bookmarks.
    pub fn next_number(&self) -> u64 {
        self.cx.ledger.next_number()
    }

    /// The number of the last approval that can start on the committee's next word.
    pub fn last_ready(&self, committee: Name) -> Option<u64> {
        self.lanes.get(&committee)?.last_ready(&self.cx.rules)
    }

    /// The skipped decisions whose references it does not know.
    pub fn blind_skips(&self) -> impl Iterator<Item = (Name, Id)> {
        self.cx.ledger.blind_skips()
    }

    /// For orders that the executor has stored itself. A save gives them again, which does no harm.
    pub fn handle_orders(&mut self, orders: Vec<Order>) {
        self.obey(orders);
    }

    pub fn is_failing(&self, committee: Name) -> bool {
        let obstacle = self.lanes.get(&committee).and_then(Lane::obstacle);
        matches!(obstacle, Some(Obstacle::Failing(_)))
    }

    /// It visits every lane.
    pub fn census(&self) -> Census {
        let paying = self.lanes.values().filter_map(Lane::paying_since);
        let probed = match self.cx.intake {
            Intake::Probed { since, .. } if self.cx.wants_program() => Some(since),
            _ => None,
        };
        Census {
            queued: self.lanes.values().map(Lane::length).sum(),
            held: self.cx.ledger.held(),
            longest_wait: paying.chain(probed).min().map_or(0, |since| self.cx.now - since),
            ..self.cx.census
        }
    }

    /// Shares out what the lanes have in common: the places, the disk and the window.
    fn arrange(&mut self) {
        if self.cx.rules.probes == Probes::BeforeEachLine {
            self.cx.places.resize(self.cx.ahead.places());
        }
        while !self.cx.is_stopping && self.cx.intake == Intake::Ready {
            if let Some(committee) = self.cx.places.grant(self.cx.now) {
                self.in_lane(committee, Lane::take_turn);
            } else if let Some(&committee) = self.cx.ahead.cleared.front() {
                self.in_lane(committee, Lane::use_word);
            } else {
                break;
            }
        }
        self.probe();
        if self.saving.is_none() && (!self.cx.marking.is_empty() || self.cx.now >= self.next_save) {
            self.saving = Some(std::mem::take(&mut self.cx.marking));
            self.next_save = self.cx.now + SAVE_EVERY;
            self.cx.effects.push_back(Effect::Save(self.cx.ledger.take_changes()));
        }
        let (kept, window) = (self.cx.endings.count(), self.cx.rules.window);
        if kept >= window {
            self.full_since.get_or_insert(self.cx.now);
        } else if kept <= window / 2 {
            self.full_since = None;
        }
    }

    fn probe(&mut self) {
        let cx = &mut self.cx;
        match cx.intake {
            // No payment has used that answer, and it would be stale for the next.
            Intake::Ready if cx.rules.probes == Probes::BeforeEachLine && cx.places.is_unused() => {
                cx.intake = Intake::Unknown;
            }
            Intake::Unknown if cx.wants_program() && !cx.is_stopping => {
                cx.intake = Intake::Probed { since: cx.now, is_noted: false };
                cx.effects.push_back(Effect::Probe);
            }
            Intake::Probed { since, is_noted: false }
                if cx.running == 0 && cx.now >= since + IDLE_PROGRAM =>
            {
                cx.intake = Intake::Probed { since, is_noted: true };
                cx.note("the program is not reading its input, so payments wait".into());
            }
            _ => {}
        }
    }

    fn obey(&mut self, orders: Vec<Order>) {
        let committees = BTreeSet::from_iter(orders.iter().map(|it| it.committee));
        for order in orders {
            if let Some(released) = self.cx.ledger.obey(order) {
                lane(&mut self.lanes, released.committee).take_back(released, &mut self.cx);
            }
        }
        committees.into_iter().for_each(|it| self.in_lane(it, Lane::obey));
    }

    fn close_at_gap(&mut self) {
        if self.cx.gap.is_some() {
            self.close();
        }
    }

    fn in_lane(&mut self, committee: Name, act: impl FnOnce(&mut Lane, &mut Context)) {
        if let Some(lane) = self.lanes.get_mut(&committee) {
            act(lane, &mut self.cx);
            if lane.has_ended() {
                self.lanes.remove(&committee);
            }
        }
    }

    /// In the order of their names, so that a seed replays.
    fn each_lane(&mut self, act: impl Fn(&mut Lane, &mut Context)) {
        let committees = BTreeSet::from_iter(self.lanes.keys().copied());
        committees.into_iter().for_each(|it| self.in_lane(it, &act));
    }
}

fn lane(lanes: &mut HashMap<Name, Lane>, committee: Name) -> &mut Lane {
    lanes.entry(committee).or_insert_with(|| Lane::new(committee))
}

impl Rules {
    /// For a program that is started for each payment, `jobs` of them at a time.
    pub fn per_payment(jobs: usize) -> Self {
        Self {
            places: jobs,
            lines_at_once: 1,
            probes: Probes::Never,
            marked_ahead: 1,
            proven_ahead: 64,
            window: 16_384,
            long_queue: 256,
            once: false,
            allow_gaps: false,
        }
    }

    /// For one that is started once, and is given a line only when it wants one.
    pub fn long_lived() -> Self {
        Self { probes: Probes::BeforeEachLine, marked_ahead: 16, ..Self::per_payment(1) }
    }

    /// For one that is started once, and starts all its lines as they come.
    pub fn batches() -> Self {
        let lines = 1024;
        let rules = Self { probes: Probes::AtEachStart, ..Self::per_payment(256) };
        Self { lines_at_once: lines, marked_ahead: lines, proven_ahead: lines, ..rules }
    }
}
