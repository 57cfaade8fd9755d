//! What one inbox stream has yet to be sent.
//!
//! While the stream keeps up, that is one queue. Once it is a batch behind, each committee gets a
//! *lane*, and the lanes take turns. A notice for which there is no room is not kept: its lane notes
//! what is [`Owed`], and asks the shard for it as the stream is read. Only an alarm is always
//! kept, since its proposal may have ended by then.
//!
//! A shard may *put off* a decision, which later ones then pass. The lane *probes* for it now and then, and
//! `caught_up` waits.

use super::letter::{Batch, Draft, Form, Label, Letter};
use foldhash::HashMap;
use quorate_planted::planted;
use quorate_protocol::stream::{Notice, Owed, Stretch};
use quorate_protocol::{Name, ShardId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A batch ends with the notice that takes it past this size.
const BATCH_BYTES: usize = 64 << 10;
/// What a lane may send in its turn. One that overdraws this sits out turns.
const TURN_BYTES: isize = 8 << 10;
/// Past this, a committee's decisions stop piling up. Past twice this, everything does.
pub(super) const WINDOW_BYTES: usize = 2 << 20;
/// A lane, and its places in the queues.
const LANE_BYTES: usize = 384;
/// The most lanes that one request asks about.
const LANES_PER_QUERY: usize = 64;

pub(super) struct Mailbox {
    form: Form,
    /// Empty unless `lanes` is.
    in_order: VecDeque<Arc<Letter>>,
    lanes: HashMap<Name, Lane>,
    /// The lanes that hold letters.
    turns: VecDeque<Name>,
    /// The shards that it is joining, or that owe it anything.
    arrears: HashMap<ShardId, Arrears>,
    letter_bytes: usize,
    /// The part of those that is alarms.
    alarm_bytes: usize,
    start: Start,
    /// The shards that it has rejoined since the last batch. The next says so first.
    missed: BTreeSet<ShardId>,
    /// The first decision that each lane has had put off, until it probes for that.
    put_off: BTreeMap<Name, Label>,
}

/// How far it is from `caught_up`.
#[derive(PartialEq)]
enum Start {
    Joining,
    /// So many lanes have yet to send what was waiting.
    Lanes(usize),
    Told,
}

#[derive(Default)]
struct Arrears {
    /// The shard has yet to say which committees owe it what.
    is_joining: bool,
    /// The lanes that are owed anything, in the order of their turns.
    owed: VecDeque<Name>,
    is_asking: bool,
    has_alarmed: bool,
    follows_miss: bool,
}

#[derive(Default)]
struct Lane {
    letters: VecDeque<Arc<Letter>>,
    owed: Owed,
    /// It is owed nothing but what was put off, and has had all later decisions.
    is_probing: bool,
    credit: isize,
    /// While `caught_up` waits for this lane: the first decision that it need not wait for.
    start_ends_at: Option<u64>,
}

impl Mailbox {
    pub fn new(form: Form, shards: &[ShardId]) -> Self {
        let joining =
            |shard: &ShardId| (*shard, Arrears { is_joining: true, ..Arrears::default() });
        let (in_order, lanes, turns, letter_bytes, alarm_bytes, missed) = Default::default();
        let (arrears, start) = (shards.iter().map(joining).collect(), Start::Joining);
        let put_off = BTreeMap::new();
        Self {
            form,
            in_order,
            lanes,
            turns,
            arrears,
            letter_bytes,
            alarm_bytes,
            start,
            missed,
            put_off,
        }
    }

    pub fn letter_bytes(&self) -> usize {
        self.letter_bytes
    }

    pub fn bytes(&self) -> usize {
        self.letter_bytes + LANE_BYTES * self.lanes.len()
    }

    /// What cannot be dropped: its alarms, and which committees it is behind in.
    pub fn debt_bytes(&self) -> usize {
        self.alarm_bytes + LANE_BYTES * self.lanes.len()
    }

    pub fn is_caught_up(&self) -> bool {
        self.start == Start::Told
    }

    pub fn has_mail(&self) -> bool {
        self.letter_bytes > 0 || self.start == Start::Lanes(0) || !self.missed.is_empty()
    }

    pub fn post(&mut self, draft: &mut Draft) {
        let Label { shard, committee, owed } = draft.label;
        let is_decision = owed.decisions.is_some();
        // Its first list will hold this item in its right place, and the epoch as it is by then.
        // News that comes meanwhile may be older than the stream.
        let mut must_wait = self.arrears.get(&shard).is_some_and(|it| it.is_joining);
        must_wait |= self.letter_bytes >= 2 * WINDOW_BYTES;
        if let Some(lane) = self.lanes.get_mut(&committee) {
            let is_piling_up = self.letter_bytes >= WINDOW_BYTES && !lane.letters.is_empty();
            let is_behind = lane.owed.decisions.is_some() && !lane.is_probing;
            must_wait |= lane.owed.epoch || is_decision && (is_behind || is_piling_up);
            if let (Some(end), Some(serial)) = (&mut lane.start_ends_at, owed.decisions) {
                *end = serial.min(*end);
            }
        }
        match if must_wait { None } else { draft.letter(self.form) } {
            Some(letter) => self.put(letter),
            None => self.owe(draft.label),
        }
    }

    /// Says whether it could keep the alarm. If not, the stream must end.
    #[must_use]
    pub fn post_alarm(&mut self, draft: &mut Draft) -> bool {
        let Some(letter) = draft.letter(self.form).filter(|_| self.alarm_bytes < WINDOW_BYTES)
        else {
            return false;
        };
        self.alarm_bytes += letter.bytes.len();
        self.arrears.entry(draft.label.shard).and_modify(|it| it.has_alarmed = true);
        self.put(letter);
        true
    }

    fn put(&mut self, letter: Arc<Letter>) {
        self.letter_bytes += letter.bytes.len();
        self.in_order.push_back(letter);
        if !self.lanes.is_empty() || self.letter_bytes > BATCH_BYTES {
            self.sort_into_lanes();
        }
    }

    fn sort_into_lanes(&mut self) {
        while let Some(letter) = self.in_order.pop_front() {
            let committee = letter.label.committee;
            let lane = self.lanes.entry(committee).or_default();
            self.turns.extend(lane.letters.is_empty().then_some(committee));
            lane.letters.push_back(letter);
        }
    }

    fn owe(&mut self, Label { shard, committee, owed }: Label) {
        self.sort_into_lanes();
        let lane = self.lanes.entry(committee).or_default();
        if lane.owed == Owed::NOTHING {
            self.arrears.entry(shard).or_default().owed.push_back(committee);
        }
        (lane.owed, lane.is_probing) = (lane.owed.and(owed), false);
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// Each lane that has had a decision put off asks for it again, unless it is still behind.
    pub fn probe(&mut self) {
        let is_idle = |name: &Name, _: &mut Label| self.lanes[name].owed == Owed::NOTHING;
        for (committee, label) in Vec::from_iter(self.put_off.extract_if(.., is_idle)) {
            self.owe(label);
            self.lanes.entry(committee).and_modify(|lane| lane.is_probing = true);
        }
    }

    /// Turns its letters back into debts, but for the alarms.
    pub fn drop_letters(&mut self) {
        self.drop_letters_of(|_| true);
    }

    fn drop_letters_of(&mut self, is_dropped: impl Fn(ShardId) -> bool) {
        self.sort_into_lanes();
        for committee in std::mem::take(&mut self.turns) {
            let lane = self.lanes.get_mut(&committee).expect("it has a turn");
            for letter in std::mem::take(&mut lane.letters) {
                self.letter_bytes -= letter.bytes.len();
                match letter.is_alarm || !is_dropped(letter.label.shard) {
                    true => self.put(letter),
                    false => self.owe(letter.label),
                }
            }
        }
    }

    /// Whether, as far as this shard goes, it might as well have been opened just now.
    pub fn has_had_nothing_from(&self, shard: ShardId) -> bool {
        let arrears = self.arrears.get(&shard);
        arrears.is_some_and(|it| it.is_joining && it.owed.is_empty() && !it.has_alarmed)
    }

    /// Forgets all that the shard has told it but the alarms, and waits for a new list.
    ///
    /// An epoch that was left would be sent after [`Notice::Missed`], and so pass for the live one.
    pub fn rejoin(&mut self, shard: ShardId) {
        self.start = Start::Joining;
        if !planted!("old-epoch-follows-a-miss") {
            self.drop_letters_of(|it| it == shard);
        }
        let anew = Arrears { is_joining: true, follows_miss: true, ..Arrears::default() };
        for committee in self.arrears.insert(shard, anew).unwrap_or_default().owed {
            let lane = self.lanes.get_mut(&committee).expect("it is owed something");
            (lane.owed, lane.is_probing) = (Owed::NOTHING, false);
            self.close_if_done(committee);
        }
        for (committee, _) in Vec::from_iter(self.put_off.extract_if(.., |_, it| it.shard == shard))
        {
            self.close_if_done(committee);
        }
        self.missed.insert(shard);
    }

    pub fn is_rejoining(&self, shard: ShardId) -> bool {
        self.arrears.get(&shard).is_some_and(|it| it.follows_miss)
    }

    /// The shard has said what it owes.
    pub fn note_joined(&mut self, shard: ShardId) {
        self.arrears.entry(shard).or_default().is_joining = false;
        self.forget_if_settled(shard);
        if self.start == Start::Joining && !self.arrears.values().any(|it| it.is_joining) {
            self.arrears.shrink_to_fit();
            self.lanes.values_mut().for_each(|lane| lane.start_ends_at = Some(u64::MAX));
            self.start = Start::Lanes(self.lanes.len());
        }
    }

    fn forget_if_settled(&mut self, shard: ShardId) {
        if self.arrears.get(&shard).is_some_and(|it| !it.is_joining && it.owed.is_empty()) {
            self.arrears.remove(&shard);
        }
    }

    pub fn shards_in_arrears(&self) -> usize {
        self.arrears.len()
    }

    /// Calls `ask` with each shard that owes it anything, once until [`Self::fill`] has the answer.
    pub fn begin_asking(&mut self, mut ask: impl FnMut(ShardId)) {
        for (shard, arrears) in self.arrears.iter_mut().filter(|(_, it)| !it.is_joining) {
            if !std::mem::replace(&mut arrears.is_asking, true) {
                ask(*shard);
            }
        }
    }

    /// No answer will come from this shard.
    pub fn stop_asking(&mut self, shard: ShardId) {
        self.arrears.entry(shard).and_modify(|it| it.is_asking = false);
    }

    pub fn owed_by(&self, shard: ShardId) -> Vec<(Name, Owed)> {
        let names = self.arrears.get(&shard).into_iter().flat_map(|it| &it.owed);
        names.take(LANES_PER_QUERY).map(|name| (*name, self.lanes[name].owed)).collect()
    }

    /// `asked` is what [`Self::owed_by`] gave.
    pub fn fill(&mut self, shard: ShardId, asked: &[(Name, Owed)], stretches: Vec<Stretch>) {
        let is_put_off = |notice: &Notice| matches!(notice, Notice::Missed { .. });
        for (&(committee, was_owed), Stretch { mut notices, mut rest }) in
            asked.iter().zip(stretches)
        {
            let arrears = self.arrears.get_mut(&shard).expect("only an answer settles a debt");
            arrears.is_asking = false;
            arrears.owed.pop_front();
            let lane = self.lanes.get_mut(&committee).expect("it is owed something");
            // If more has become owed meanwhile, this stretch does not begin where the lane ends.
            let is_next = lane.owed == was_owed || planted!("stale-backlog");
            if std::mem::take(&mut lane.is_probing)
                && notices.first().is_some_and(|it| is_put_off(&it.1))
            {
                notices.truncate(1);
                rest = Owed::NOTHING;
            }
            if is_next {
                lane.owed = rest;
            }
            arrears.owed.extend((lane.owed != Owed::NOTHING).then_some(committee));
            for (owed, notice) in notices.iter().filter(|_| is_next) {
                let label = Label { shard, committee, owed: *owed };
                if is_put_off(notice) {
                    let first = self.put_off.entry(committee).or_insert(label);
                    first.owed = first.owed.and(*owed);
                    continue;
                }
                let bytes = self.form.encode(notice);
                self.put(Arc::new(Letter { label, bytes, is_alarm: false }));
            }
            self.close_if_done(committee);
        }
        self.forget_if_settled(shard);
    }

    pub fn take_batch(&mut self) -> Batch {
        let mut letters = Vec::from_iter(self.in_order.drain(..));
        // If any were in order, all were.
        let (mut bytes, mut alarm_bytes) =
            if letters.is_empty() { (0, 0) } else { (self.letter_bytes, self.alarm_bytes) };
        while let Some(committee) = self.turns.pop_front_if(|_| bytes < BATCH_BYTES) {
            let lane = self.lanes.get_mut(&committee).expect("it has a turn");
            lane.credit = TURN_BYTES.min(lane.credit + TURN_BYTES);
            while let Some(letter) = lane.letters.pop_front_if(|_| lane.credit > 0) {
                lane.credit -= letter.bytes.len() as isize;
                bytes += letter.bytes.len();
                alarm_bytes += if letter.is_alarm { letter.bytes.len() } else { 0 };
                let serial = letter.label.owed.decisions;
                letters.push(letter);
                let is_past = |end: &mut u64| {
                    // What was put off comes after later decisions.
                    let is_later = |owed: Owed| owed.decisions.is_none_or(|it| it >= *end);
                    serial >= Some(*end)
                        && !self.put_off.contains_key(&committee)
                        && is_later(lane.owed)
                        && lane.letters.iter().all(|it| is_later(it.label.owed))
                };
                if lane.start_ends_at.take_if(is_past).is_some() {
                    self.start.count_lane();
                }
            }
            self.turns.extend((!lane.letters.is_empty()).then_some(committee));
            self.close_if_done(committee);
        }
        self.letter_bytes -= bytes;
        self.alarm_bytes -= alarm_bytes;
        let missed = std::mem::take(&mut self.missed).into_iter();
        let missed = missed.map(|shard| self.form.encode(&Notice::Missed { shard })).collect();
        let caught_up = (self.start == Start::Lanes(0)).then(|| {
            self.start = Start::Told;
            self.form.encode(&Notice::CaughtUp {})
        });
        Batch { missed, letters, caught_up }
    }

    fn close_if_done(&mut self, committee: Name) {
        let lane = &self.lanes[&committee];
        if lane.letters.is_empty()
            && lane.owed == Owed::NOTHING
            && !self.put_off.contains_key(&committee)
        {
            if lane.start_ends_at.is_some() {
                self.start.count_lane();
            }
            self.lanes.remove(&committee);
            // Only the lanes that it has are counted, so it must not keep the room for all that it had.
            if self.lanes.capacity() > 4 * self.lanes.len().max(LANES_PER_QUERY) {
                self.lanes.shrink_to_fit();
                self.turns.shrink_to_fit();
                self.arrears.values_mut().for_each(|it| it.owed.shrink_to_fit());
            }
        }
    }
}

impl Start {
    fn count_lane(&mut self) {
        if let Self::Lanes(left) = self {
            *left -= 1;
        }
    }
}
