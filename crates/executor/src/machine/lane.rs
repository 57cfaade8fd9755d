//! One committee's approvals, and the step at which the first of them is.

use super::context::{Context, Counter, Intake};
use super::{Answer, Effect, PATIENCE, Probes, Proofs, Proven, Rules, Trouble, Word};
use crate::record::{Approval, Backlog, Hold, Key, Obstacle, Record, ReferenceHash};
use quorate_client_core::Held;
use quorate_client_core::feed::{LOOK_EVERY_MS, Wait};
use quorate_planted::planted;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Ending, Outcomes};
use quorate_protocol::{Generation, Id, Millis, Name, ShardId};
use std::collections::{HashSet, VecDeque};
use std::mem;

/// A payment that keeps failing is tried after the first, and then after twice as long each time.
const FIRST_PAUSE: Millis = 500;
const LONGEST_PAUSE: Millis = 60_000;
/// The lanes that look whether a freeze has ended or a pin has come share this rate.
const LOOKS_PER_SECOND: usize = 500;
/// Strangers can found more committees than a log should name.
const STRANGERS_NAMED: usize = 20;

pub struct Lane {
    committee: Name,
    /// In the order of their numbers. Only the first `proven_ahead` can have a line or a mark.
    queue: VecDeque<Entry>,
    backlog: Backlog,
    step: Step,
    /// The epoch that its lines were judged by.
    judge: Option<Word>,
    /// When [`Self::time_out`] is due.
    due: Option<Millis>,
    pause: Millis,
    /// It woke after the executor had begun to close.
    is_last_try: bool,
    /// The service still had one of its approvals in this run.
    has_proven: bool,
}

struct Entry {
    number: u64,
    id: Id,
    reference: Option<ReferenceHash>,
    stage: Stage,
    /// The program has been given it, or may have been before a crash.
    was_given: bool,
    /// It is stored as started, by a save that its lane has waited for or is waiting for.
    is_marked: bool,
}

#[expect(dead_code, reason = "a counter is counted, and not read")]
enum Stage {
    Bare,
    Read(Box<Ending>, Counter),
    Proving(Counter),
    Proven(String, Counter),
    Running {
        /// Before this start.
        was_given: bool,
    },
}

enum Step {
    /// It is new, or has nothing left.
    Idle,
    Paused,
    /// It is stuck, and the executor is about to exit.
    Parked,
    /// It has asked for the live epoch without a place, so the answer starts nothing.
    Looking,
    Rereading,
    /// The numbers of the approvals.
    Proving(Vec<u64>),
    Marking,
    InLine,
    Asking {
        since: Millis,
    },
    /// The answer has come, and may wait a moment for a program that takes one line at a time.
    Cleared(Word),
    Paying {
        since: Millis,
        owed: usize,
        /// Of the earliest approval that has failed.
        failure: Option<(u64, String)>,
    },
}

impl Entry {
    fn new(Approval { number, id, may_have_started, reference, .. }: Approval) -> Self {
        Self {
            number,
            id,
            reference,
            stage: Stage::Bare,
            was_given: may_have_started,
            is_marked: false,
        }
    }

    fn approval(&self, committee: Name) -> Approval {
        let may_have_started = self.was_given || self.is_marked;
        let Self { number, id, reference, .. } = *self;
        Approval { number, committee, id, may_have_started, reference }
    }

    /// It is as it was before the start, and the program must show again that it is reading.
    fn undo_start(&mut self, line: String, committee: Name, cx: &mut Context) {
        let proven = Stage::Proven(line, cx.lines.clone());
        let Stage::Running { was_given } = mem::replace(&mut self.stage, proven) else {
            unreachable!("it was started")
        };
        self.was_given = was_given;
        // A stop has passed over its mark.
        if !self.is_marked {
            cx.ledger.put(Record::Waiting(self.approval(committee)));
        }
        if cx.rules.probes == Probes::AtEachStart && cx.intake == Intake::Ready {
            cx.intake = Intake::Unknown;
        }
    }

    fn is_proven(&self) -> bool {
        matches!(self.stage, Stage::Proven(..))
    }

    fn is_ready(&self) -> bool {
        self.is_proven() && self.is_marked
    }

    fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running { .. })
    }
}

impl Lane {
    pub fn new(committee: Name) -> Self {
        Self {
            committee,
            queue: VecDeque::new(),
            backlog: Backlog::default(),
            step: Step::Idle,
            judge: None,
            due: None,
            pause: FIRST_PAUSE,
            is_last_try: false,
            has_proven: false,
        }
    }

    pub fn load(&mut self, approval: Approval) {
        self.queue.push_back(Entry::new(approval));
    }

    pub fn load_backlog(&mut self, backlog: Backlog, cx: &mut Context) {
        cx.alike(&self.backlog.obstacle).into_iter().for_each(|count| *count -= 1);
        cx.alike(&backlog.obstacle).into_iter().for_each(|count| *count += 1);
        self.backlog = backlog;
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.step, Step::Idle) && self.is_empty()
    }

    pub fn obstacle(&self) -> Option<&Obstacle> {
        self.backlog.obstacle.as_ref()
    }

    pub fn length(&self) -> usize {
        self.queue.len()
    }

    /// The number of the last approval that its next start can take.
    pub fn last_ready(&self, rules: &Rules) -> Option<u64> {
        let first = self.queue.iter().take(rules.proven_ahead);
        first.filter(|it| it.is_ready()).map(|it| it.number).max()
    }

    pub fn paying_since(&self) -> Option<Millis> {
        if let Step::Paying { since, .. } = self.step { Some(since) } else { None }
    }

    /// Takes an approval from the feed. `place` lies just after it.
    pub fn admit(
        &mut self,
        ending: Ending,
        place: Bookmark,
        is_withheld: bool,
        is_stranger: bool,
        cx: &mut Context,
    ) {
        if self.backlog.more_after.is_some() {
            return;
        }
        if is_stranger {
            if cx.census.unpinned < STRANGERS_NAMED {
                let committee = self.committee;
                cx.note(format!("{committee} is not pinned, so its approvals are left alone"));
            }
            self.set_obstacle(Some(Obstacle::Unpinned), cx);
            // No operator need rule on it, unless its committee is chosen.
            if let Some(number) = ending.number.checked_sub(1)
                && is_withheld
            {
                return self.set_more_after(Some(Bookmark { number, ..place }), cx);
            }
        }
        let is_stuck = self.obstacle().is_some();
        self.push(ending, place.generation, is_withheld, !is_stuck, cx);
        if is_stranger || is_stuck && self.queue.len() >= cx.rules.long_queue {
            self.set_more_after(Some(place), cx);
        }
    }

    /// Changes the bookmark of what it has left in the feed.
    pub fn amend(&mut self, change: impl Fn(ShardId, Bookmark) -> Bookmark, cx: &mut Context) {
        self.set_more_after(self.backlog.more_after.map(|it| change(self.shard(cx), it)), cx);
    }

    /// Queues an approval that was held.
    pub fn take_back(&mut self, approval: Approval, cx: &mut Context) {
        cx.ledger.put(Record::Waiting(approval));
        self.load(approval);
    }

    /// Gives up its share of the window, so that the feed is read on.
    pub fn shed(&mut self, cx: &mut Context) {
        self.drop_stages(|stage| matches!(stage, Stage::Read(..)));
        if self.queue.len() >= cx.rules.long_queue && self.backlog.more_after.is_none() {
            self.set_more_after(cx.ledger.bookmarks().get(&self.shard(cx)).copied(), cx);
        }
    }

    /// Drops what has been skipped. A payment that runs stays until it has been ended.
    pub fn obey(&mut self, cx: &mut Context) {
        self.queue.retain(|entry| {
            if cx.ledger.skips(entry.id) && entry.is_running() {
                cx.effects.push_back(Effect::Kill(entry.id));
            } else if cx.ledger.skips(entry.id) {
                cx.ledger.delete(Key::Waiting(entry.number));
                return false;
            }
            true
        });
        if self.queue.iter().any(|it| cx.ledger.hold_by_reference(it.id, it.reference).is_some()) {
            self.judge = None;
        }
        self.pause = FIRST_PAUSE;
        self.wake(cx);
    }

    pub fn end_stayed(&mut self, cx: &mut Context) {
        for entry in self.queue.iter().filter(|it| it.is_running()) {
            if cx.is_stayed(self.committee, entry.id) {
                cx.effects.push_back(Effect::Kill(entry.id));
            }
        }
    }

    /// Starts a lane that is new.
    pub fn begin(&mut self, cx: &mut Context) {
        if matches!(self.step, Step::Idle) {
            self.wake(cx);
        }
    }

    /// Ends its pause.
    pub fn hurry(&mut self, cx: &mut Context) {
        if matches!(self.step, Step::Paused) {
            self.wake(cx);
        }
    }

    /// Has it try again now, unless it is at work.
    pub fn wake(&mut self, cx: &mut Context) {
        if matches!(self.step, Step::Idle | Step::Paused | Step::Parked) {
            self.is_last_try = cx.is_closing;
            if self.obstacle().is_some() && !self.is_empty() {
                self.look(cx);
            } else {
                self.go_on(cx);
            }
        }
    }

    /// Takes the next step for its first approval.
    pub fn go_on(&mut self, cx: &mut Context) {
        self.drop_paid(cx);
        match (self.queue.front(), self.backlog.more_after) {
            (None, None) => {
                self.set_obstacle(None, cx);
                self.enter(Step::Idle, None, cx);
            }
            _ if cx.is_stopping => self.enter(Step::Parked, None, cx),
            (None, Some(after)) => {
                self.enter(Step::Rereading, None, cx);
                cx.effects.push_back(Effect::Reread(self.committee, after.into()));
            }
            (Some(first), _) if !first.is_proven() => self.prove(cx),
            (Some(first), _) if !first.is_marked => self.mark(cx),
            (Some(_), _) => {
                self.enter(Step::InLine, None, cx);
                cx.places.join(self.committee, self.obstacle().is_some(), cx.now);
            }
        }
    }

    pub fn catch_up(&mut self, page: Result<Outcomes, Trouble>, cx: &mut Context) {
        let mut page = match page {
            Ok(page) => page,
            Err(trouble) => return self.fail(trouble, cx),
        };
        // The two bookmarks can be compared only in one history. Across a rollback, the feed's reader
        // may have passed other outcomes under the same numbers.
        let reader = cx.ledger.bookmarks().get(&self.shard(cx)).copied();
        let Some(reader) =
            reader.filter(|it| it.trail.tag == page.bookmark.trail.tag && it.inherited.is_none())
        else {
            return self.wait_for_reader(cx);
        };
        let withheld = cx.take_in_withheld(&mut page);
        page.endings.retain(|it| it.number <= reader.number);
        page.gap.take_if(|gap| *gap == GapCause::Restart);
        page.gap.into_iter().for_each(|cause| self.check_leave(cause, cx));
        if !cx.keep_approvals(&mut page, false) {
            return self.fail(Trouble::Gone(page.gap.unwrap_or(GapCause::Retention)), cx);
        }
        for ending in page.endings {
            let is_withheld = withheld.contains(&ending.id);
            // A program that takes a line at a time would keep the proofs of many lanes long.
            self.push(ending, reader.generation, is_withheld, cx.rules.lines_at_once > 1, cx);
        }
        self.set_more_after(Some(page.bookmark).filter(|it| !it.has_passed(reader.number)), cx);
        self.go_on(cx);
    }

    fn prove(&mut self, cx: &mut Context) {
        let Rules { proven_ahead, window, .. } = cx.rules;
        // All its lines must have one judge.
        for entry in self.queue.iter_mut().take(proven_ahead).filter(|it| it.is_proven()) {
            entry.stage = Stage::Bare;
        }
        let count = window.saturating_sub(cx.lines.count()).clamp(1, proven_ahead);
        let claim = |entry: &mut Entry| {
            let ending = match mem::replace(&mut entry.stage, Stage::Proving(cx.lines.clone())) {
                Stage::Read(ending, _) => Some(ending),
                _ => None,
            };
            (entry.number, (entry.id, ending))
        };
        let (numbers, claims) = self.queue.iter_mut().take(count).map(claim).unzip();
        self.enter(Step::Proving(numbers), None, cx);
        cx.effects.push_back(Effect::Prove(self.committee, claims));
    }

    /// Holds what rests on a revoked key, and keeps the lines up to the first that has no proof.
    pub fn sort_out(&mut self, proofs: Result<Proofs, Trouble>, cx: &mut Context) {
        let Step::Proving(numbers) = &mut self.step else { unreachable!("it asked for proofs") };
        let (numbers, committee) = (mem::take(numbers), self.committee);
        let proofs = match proofs {
            Ok((word, _)) if word.holds_all() => return self.hold_all(word, cx),
            Ok((word, proofs)) => {
                self.judge = Some(word);
                proofs
            }
            Err(trouble) => return self.fail(trouble, cx),
        };
        if !cx.ledger.has_served(committee) {
            cx.ledger.put(Record::Served(committee));
        }
        for (number, proof) in numbers.into_iter().zip(proofs) {
            let Ok(at) = self.queue.binary_search_by_key(&number, |it| it.number) else { continue };
            let id = self.queue[at].id;
            if let (0, Err(Trouble::Gone(cause))) = (at, &proof) {
                self.check_leave(*cause, cx);
            }
            let proof = proof.map(|it| {
                self.queue[at].reference = it.reference;
                let hold = it.hold.filter(|hold| !cx.ledger.excuses(id, hold));
                Proven {
                    hold: hold.or_else(|| cx.ledger.hold_by_reference(id, it.reference)),
                    ..it
                }
            });
            match proof {
                Ok(Proven { hold: Some(hold), .. }) if !cx.ledger.has_paid(id) => {
                    let entry = Entry { is_marked: false, ..self.remove(at, cx) };
                    cx.hold(entry.approval(committee), hold);
                }
                // A restore has brought it again, and lost what it is held for.
                Ok(_) if cx.ledger.is_held(id) => drop(self.remove(at, cx)),
                Ok(Proven { line, .. }) => {
                    self.has_proven = true;
                    self.queue[at].stage = Stage::Proven(line, cx.lines.clone());
                }
                // It comes up again once those before it are paid.
                Err(_) if at > 0 => {
                    self.drop_stages(|stage| matches!(stage, Stage::Proving(_)));
                    break;
                }
                Err(Trouble::Gone(_)) if cx.pass_gone(committee, id) => {
                    self.remove(at, cx);
                }
                Err(trouble) => return self.fail(trouble, cx),
            }
        }
        self.go_on(cx);
    }

    /// An operator's leave is for what was missing when the run began. The retention takes the oldest
    /// first, so what follows an approval that was still there may have gone since. So may anything, in a
    /// generation that began after the feed was read.
    fn check_leave(&self, cause: GapCause, cx: &mut Context) {
        let is_unread = |word: Word| word.is_beyond(cx.ledger.bookmarks().get(&self.shard(cx)));
        if cause == GapCause::Retention && self.has_proven
            || cx.is_closing && self.judge.is_some_and(is_unread)
        {
            cx.rules.allow_gaps = false;
        }
    }

    fn wait_for_reader(&mut self, cx: &mut Context) {
        let why = "the feed has yet to reach this committee's place";
        self.fail(Trouble::Unanswered(why.into()), cx);
    }

    fn mark(&mut self, cx: &mut Context) {
        let proven = self.queue.iter_mut().take_while(|it| it.is_proven());
        for entry in proven.take(cx.rules.marked_ahead) {
            entry.is_marked = true;
            cx.ledger.put(Record::Waiting(entry.approval(self.committee)));
        }
        if planted!("executor-starts-before-its-mark-is-saved") {
            return self.go_on(cx);
        }
        self.enter(Step::Marking, None, cx);
        cx.marking.push(self.committee);
    }

    /// Takes back the marks of what has not started, so that a skip can say so.
    pub fn unmark(&mut self, cx: &mut Context) {
        for entry in self.queue.iter_mut().take(cx.rules.proven_ahead) {
            if mem::take(&mut entry.is_marked) && !entry.was_given {
                cx.ledger.put(Record::Waiting(entry.approval(self.committee)));
            }
        }
    }

    /// It has been granted a place.
    pub fn take_turn(&mut self, cx: &mut Context) {
        if cx.silent.contains(&self.shard(cx)) {
            return self.look(cx);
        }
        let patience =
            if planted!("executor-starts-on-a-late-read") { 2 * PATIENCE } else { PATIENCE };
        self.enter(Step::Asking { since: cx.now }, Some(patience), cx);
        cx.effects.push_back(Effect::Ask(self.committee));
    }

    fn look(&mut self, cx: &mut Context) {
        self.enter(Step::Looking, None, cx);
        cx.effects.push_back(Effect::Ask(self.committee));
    }

    pub fn hear(&mut self, word: Result<Word, Trouble>, cx: &mut Context) {
        let word = match word {
            Ok(word) => word,
            Err(trouble) => return self.fail(trouble, cx),
        };
        cx.silent.remove(&self.shard(cx));
        if let Step::Asking { since } = self.step {
            cx.ahead.read = cx.now - since;
        }
        self.act_on(word, cx);
    }

    /// The program wants a line, and this lane was cleared first. An order or a loss may have come since.
    pub fn use_word(&mut self, cx: &mut Context) {
        let Step::Cleared(word) = self.step else { unreachable!("only such a lane is listed") };
        self.act_on(word, cx);
    }

    fn act_on(&mut self, word: Word, cx: &mut Context) {
        match word.wait(cx.ledger.bookmarks().get(&self.shard(cx))) {
            Some(Wait::Thaw) => return self.hold_all(word, cx),
            Some(Wait::Feed) => return self.wait_for_reader(cx),
            None if cx.gone_back.contains(&self.shard(cx)) => return self.wait_for_reader(cx),
            None => {}
        }
        if matches!(
            self.obstacle(),
            Some(
                Obstacle::Unpinned | Obstacle::Frozen(_) | Obstacle::Revoking | Obstacle::Restored
            )
        ) {
            self.set_obstacle(None, cx);
        }
        if self.judge != Some(word) {
            self.drop_stages(|stage| matches!(stage, Stage::Proven(..)));
        }
        self.drop_paid(cx);
        if self.queue.front().is_some_and(|it| cx.is_stayed(self.committee, it.id)) {
            self.unmark(cx);
            return self.enter(Step::Paused, Some(FIRST_PAUSE), cx);
        }
        match self.step {
            _ if !self.queue.front().is_some_and(Entry::is_ready) => self.go_on(cx),
            Step::Asking { since } if cx.rules.probes == Probes::BeforeEachLine => {
                let life = cx.ahead.shelf_life().min((since + PATIENCE).saturating_sub(cx.now));
                self.enter(Step::Cleared(word), Some(life), cx);
                cx.ahead.cleared.push_back(self.committee);
            }
            Step::Asking { .. } | Step::Cleared(_) if cx.intake == Intake::Ready => self.start(cx),
            _ => self.go_on(cx),
        }
    }

    fn start(&mut self, cx: &mut Context) {
        let most = if self.obstacle().is_some() { 1 } else { cx.rules.lines_at_once };
        // After a loss the feed may repeat an approval, and the program must not have it twice at once.
        let mut ids = HashSet::new();
        let mut is_due =
            |id| !cx.ledger.has_paid(id) && !cx.is_stayed(self.committee, id) && ids.insert(id);
        let ready =
            self.queue.iter_mut().take(most).take_while(|it| it.is_ready() && is_due(it.id));
        let lines = Vec::from_iter(ready.map(|entry| {
            let was_given = mem::replace(&mut entry.was_given, true);
            match mem::replace(&mut entry.stage, Stage::Running { was_given }) {
                Stage::Proven(line, _) => (entry.id, line),
                _ => unreachable!("it is ready"),
            }
        }));
        cx.running += lines.len();
        let paying = Step::Paying { since: cx.now, owed: lines.len(), failure: None };
        self.enter(paying, Some(PATIENCE), cx);
        if cx.rules.probes == Probes::BeforeEachLine {
            cx.intake = Intake::Unknown;
            cx.places.free(self.committee);
        }
        cx.effects.push_back(Effect::Start(self.committee, lines));
    }

    pub fn settle(&mut self, id: Id, answer: Answer, cx: &mut Context) {
        let at = self.queue.iter().position(|it| it.id == id && it.is_running());
        let (Some(at), Step::Paying { owed, failure, .. }) = (at, &mut self.step) else {
            unreachable!("only a payment that runs is answered")
        };
        (*owed, cx.running) = (*owed - 1, cx.running - 1);
        let is_over = answer == Answer::Done || cx.ledger.skips(id);
        let (number, is_last) = (self.queue[at].number, *owed == 0);
        if answer == Answer::Done {
            cx.census.done += 1;
            cx.ledger.note_paid(id);
        }
        if let Answer::Failed(why) = &answer
            && !is_over
            && failure.as_ref().is_none_or(|(earliest, _)| number < *earliest)
        {
            *failure = Some((number, why.clone()));
        }
        let failure = failure.take_if(|_| is_last);
        match answer {
            Answer::Unsent(line) => self.queue[at].undo_start(line, self.committee, cx),
            _ => self.queue[at].stage = Stage::Bare,
        }
        if is_over {
            self.remove(at, cx);
        }
        match failure {
            Some((_, why)) => self.fail(Trouble::Failed(why), cx),
            None if is_last => {
                if is_over {
                    cx.places.remember(self.committee, self.due.is_some());
                    self.pause = FIRST_PAUSE;
                    self.set_obstacle(None, cx);
                }
                self.go_on(cx);
            }
            None => {}
        }
    }

    pub fn time_out(&mut self, cx: &mut Context) {
        self.due = None;
        match self.step {
            // By the time that the answer comes, a freeze may have been reported long since.
            Step::Asking { .. } => {
                self.enter(Step::Looking, None, cx);
                let shard = self.shard(cx);
                if cx.silent.insert(shard) {
                    cx.note(format!("shard {shard} is slow to answer, so its payments wait"));
                }
            }
            Step::Cleared(_) => self.go_on(cx),
            Step::Paying { .. } => {
                cx.places.free(self.committee);
                if self.obstacle().is_none() {
                    self.set_obstacle(Some(Obstacle::Slow), cx);
                }
            }
            _ => self.wake(cx),
        }
    }

    fn fail(&mut self, trouble: Trouble, cx: &mut Context) {
        let why = match trouble {
            Trouble::Unpinned if cx.ledger.has_served(self.committee) => {
                format!("its pin is lost, so it is {}", Obstacle::Unpinned)
            }
            Trouble::Unpinned => return self.meet(Obstacle::Unpinned, cx),
            // The feed's reader says when the cluster is away. Even `once` tries again, since the
            // lane may be waiting for that reader.
            Trouble::Unanswered(why) => {
                let pause = (!self.is_last_try).then_some(FIRST_PAUSE);
                return self.rest(Obstacle::Failing(why), pause, cx);
            }
            Trouble::Gone(_) => {
                let why = "the service no longer holds its next approval".into();
                return self.rest(Obstacle::Failing(why), None, cx);
            }
            Trouble::Failed(why) => why,
        };
        cx.census.failures += 1;
        let pause = self.tries_again(cx).then_some(self.pause);
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        if pause.is_some() {
            cx.note(format!("{}: {why}; trying again", self.committee));
        }
        self.rest(Obstacle::Failing(why), pause, cx);
    }

    /// For a word that holds every approval.
    fn hold_all(&mut self, word: Word, cx: &mut Context) {
        let obstacle = obstacle_in(word);
        let is_news = self.obstacle() != Some(&obstacle) || !self.tries_again(cx);
        if is_news && let Some(Held { why, remedy, .. }) = word.held(self.committee) {
            cx.note(format!("HELD: every approval of {}, since {why}. {remedy}", self.committee));
        }
        self.meet(obstacle, cx);
    }

    /// For an obstacle that ends by itself, as far as the executor is concerned.
    fn meet(&mut self, obstacle: Obstacle, cx: &mut Context) {
        let alike = cx.alike(&Some(obstacle.clone())).map_or(0, |count| *count);
        let pause = LOOK_EVERY_MS * (1 + alike / LOOKS_PER_SECOND) as Millis;
        self.rest(obstacle, self.tries_again(cx).then_some(pause), cx);
    }

    fn tries_again(&self, cx: &Context) -> bool {
        !self.is_last_try && !cx.rules.once
    }

    /// Keeps only its ids, until the pause is over. With none, it rests until an order comes.
    fn rest(&mut self, obstacle: Obstacle, pause: Option<Millis>, cx: &mut Context) {
        self.unmark(cx);
        self.drop_stages(|_| true);
        if self.is_empty() {
            return self.go_on(cx);
        }
        self.set_obstacle(Some(obstacle), cx);
        match pause {
            Some(pause) => {
                self.enter(Step::Paused, Some(if cx.is_closing { 0 } else { pause }), cx)
            }
            None => self.enter(Step::Parked, None, cx),
        }
    }

    fn enter(&mut self, step: Step, time_out: Option<Millis>, cx: &mut Context) {
        if !matches!(step, Step::Asking { .. } | Step::Cleared(_) | Step::Paying { .. }) {
            cx.places.free(self.committee);
        }
        if matches!(self.step, Step::Cleared(_)) {
            cx.ahead.cleared.retain(|it| *it != self.committee);
        }
        cx.parked += usize::from(matches!(step, Step::Parked));
        cx.parked -= usize::from(matches!(mem::replace(&mut self.step, step), Step::Parked));
        if let Some(due) = mem::replace(&mut self.due, time_out.map(|it| cx.now + it)) {
            cx.timers.remove(&(due, self.committee));
        }
        cx.timers.extend(self.due.map(|due| (due, self.committee)));
    }

    fn push(
        &mut self,
        ending: Ending,
        present: Generation,
        is_withheld: bool,
        keeps_proof: bool,
        cx: &mut Context,
    ) {
        let (number, committee) = (cx.ledger.next_number(), self.committee);
        let may_have_started = cx.ledger.may_repeat(self.shard(cx), ending.id, present);
        let open = ending.proof.as_ref().map(|it| &it.open.body);
        let reference = open.map(|it| ReferenceHash::of(committee, &it.reference));
        let approval = Approval { number, committee, id: ending.id, may_have_started, reference };
        if is_withheld {
            // One that has a record was not passed over, and is only repeated.
            if !cx.ledger.is_held(ending.id) && self.queue.iter().all(|it| it.id != ending.id) {
                cx.hold(approval, Hold::withheld());
            }
            return;
        }
        self.take_back(approval, cx);
        if let Some(entry) = self.queue.back_mut().filter(|_| keeps_proof && ending.proof.is_some())
        {
            entry.stage = Stage::Read(ending.into(), cx.endings.clone());
        }
    }

    fn remove(&mut self, at: usize, cx: &mut Context) -> Entry {
        let entry = self.queue.remove(at).expect("it was found there");
        cx.ledger.delete(Key::Waiting(entry.number));
        entry
    }

    /// After a loss, the feed may have repeated an approval that was still waiting.
    fn drop_paid(&mut self, cx: &mut Context) {
        while self.queue.front().is_some_and(|it| cx.ledger.has_paid(it.id)) {
            self.remove(0, cx);
        }
    }

    fn drop_stages(&mut self, which: impl Fn(&Stage) -> bool) {
        self.queue.iter_mut().filter(|it| which(&it.stage)).for_each(|it| it.stage = Stage::Bare);
    }

    fn set_obstacle(&mut self, obstacle: Option<Obstacle>, cx: &mut Context) {
        self.set_backlog(Backlog { obstacle, more_after: self.backlog.more_after }, cx);
    }

    fn set_more_after(&mut self, more_after: Option<Bookmark>, cx: &mut Context) {
        self.set_backlog(Backlog { more_after, ..self.backlog.clone() }, cx);
    }

    fn set_backlog(&mut self, backlog: Backlog, cx: &mut Context) {
        if backlog == self.backlog {
            return;
        }
        if backlog == Backlog::default() {
            cx.ledger.delete(Key::Backlog(self.committee));
        } else {
            cx.ledger.put(Record::Backlog(self.committee, backlog.clone().into()));
        }
        self.load_backlog(backlog, cx);
    }

    fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.backlog.more_after.is_none()
    }

    fn shard(&self, cx: &Context) -> ShardId {
        self.committee.shard(cx.shards)
    }
}

/// For a word that holds every approval. A freeze comes last, since no thaw passes before the others end.
fn obstacle_in(word: Word) -> Obstacle {
    if word.is_restored {
        Obstacle::Restored
    } else if word.is_revoking {
        Obstacle::Revoking
    } else {
        Obstacle::Frozen(word.number)
    }
}
