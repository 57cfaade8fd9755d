//! What the lanes have in common.

use super::ahead::Ahead;
use super::ledger::Ledger;
use super::places::Places;
use super::{Census, Effect, Probes, Rules, Stay};
use crate::record::{Approval, Hold, Obstacle, Record};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Outcomes};
use quorate_protocol::{Id, Millis, Name, ShardId};
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::rc::Rc;

/// Counts its own clones, so that no path can forget to count one down.
#[derive(Clone, Default)]
pub struct Counter(Rc<()>);

impl Counter {
    pub fn count(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }
}

/// Whether the program would take a line at once.
#[derive(Clone, Copy, PartialEq)]
pub enum Intake {
    Unknown,
    Probed { since: Millis, is_noted: bool },
    Ready,
}

pub struct Context {
    pub rules: Rules,
    pub now: Millis,
    pub shards: u32,
    pub effects: VecDeque<Effect>,
    pub ledger: Ledger,
    pub places: Places,
    pub ahead: Ahead,
    pub intake: Intake,
    pub census: Census,
    /// The lanes that wait for the next save.
    pub marking: Vec<Name>,
    pub endings: Counter,
    pub lines: Counter,
    pub running: usize,
    pub parked: usize,
    pub timers: BTreeSet<(Millis, Name)>,
    /// Shards that were late with a live epoch. Their committees get no place until one has come.
    pub silent: BTreeSet<ShardId>,
    /// Where each shard's feed ended when this run first read it.
    first_ends: BTreeMap<ShardId, Bookmark>,
    /// The shards whose feed has told of a loss that may not be passed. Nothing of theirs starts any more.
    pub gone_back: BTreeSet<ShardId>,
    pub stays: Vec<Stay>,
    pub gap: Option<String>,
    pub is_closing: bool,
    pub is_stopping: bool,
}

impl Context {
    pub fn new(rules: Rules) -> Self {
        Self {
            rules,
            now: 0,
            shards: 1,
            effects: VecDeque::new(),
            ledger: Ledger::default(),
            places: Places::new(rules.places),
            ahead: Ahead::default(),
            intake: if rules.probes == Probes::Never { Intake::Ready } else { Intake::Unknown },
            census: Census::default(),
            marking: Vec::new(),
            endings: Counter::default(),
            lines: Counter::default(),
            running: 0,
            parked: 0,
            timers: BTreeSet::new(),
            silent: BTreeSet::new(),
            first_ends: BTreeMap::new(),
            gone_back: BTreeSet::new(),
            stays: Vec::new(),
            gap: None,
            is_closing: false,
            is_stopping: false,
        }
    }

    /// Whether a payment waits for the program to read.
    pub fn wants_program(&self) -> bool {
        self.places.is_wanted() || !self.ahead.cleared.is_empty()
    }

    pub fn next_due(&self) -> Option<Millis> {
        self.timers.first().map(|(due, _)| *due)
    }

    pub fn pop_due(&mut self) -> Option<Name> {
        self.next_due().filter(|due| *due <= self.now)?;
        self.timers.pop_first().map(|(_, committee)| committee)
    }

    /// Puts what the page withholds among its endings. Returns those that no operator has released.
    pub fn take_in_withheld(&self, page: &mut Outcomes) -> HashSet<Id> {
        let mut withheld = page.take_in_withheld();
        withheld.retain(|id| !self.ledger.excuses(*id, &Hold::withheld()));
        withheld
    }

    /// An operator's leave is for what was missing when the run began. A newer gap ends it.
    pub fn check_leave(&mut self, page: &Outcomes) {
        let end = Bookmark { number: page.newest, ..page.bookmark };
        let is_first = !self.first_ends.contains_key(&page.shard);
        let first_end = *self.first_ends.entry(page.shard).or_insert(end);
        let skipped =
            page.endings.first().map_or(page.bookmark.number, |it| it.number.saturating_sub(1));
        let skipped = page.gap.filter(|it| *it != GapCause::Restart).map(|_| skipped);
        let approvals = page.endings.iter().filter(|it| it.tally.outcome == Outcome::Approved);
        let unproven = approvals.filter(|it| it.proof.is_none()).map(|it| it.number);
        let is_new = |last| last > first_end.number || end.trail.tag != first_end.trail.tag;
        // A fleet that resumes with its memory keeps its generation, and takes the reader back.
        let reached = self.ledger.bookmarks().get(&page.shard).filter(|_| !is_first);
        let goes_back = skipped.zip(reached).is_some_and(|(last, reached)| last < reached.number);
        if unproven.chain(skipped).any(is_new) || goes_back {
            self.rules.allow_gaps = false;
        }
    }

    /// Drops the other outcomes. Returns false at a gap that may not be passed.
    pub fn keep_approvals(&mut self, page: &mut Outcomes, wants_proofs: bool) -> bool {
        let shard = page.shard;
        let is_due = |id| !self.ledger.skips(id) && !self.ledger.has_paid(id);
        page.endings.retain(|it| it.tally.outcome == Outcome::Approved && is_due(it.id));
        let unproven = page.endings.extract_if(.., |it| wants_proofs && it.proof.is_none()).count();
        let what = match page.gap {
            Some(GapCause::Loss) => "has lost outcomes, which may include approvals",
            None if unproven == 0 => return true,
            Some(GapCause::Restart) if unproven == 0 => {
                let unless = "nothing is missing unless its disks were rolled back";
                self.note(format!("shard {shard} has restarted; {unless}"));
                return true;
            }
            _ => "has dropped outcomes that this executor had not reached",
        };
        let may_pass = self.pass_gap(format!("shard {shard} {what}"));
        match page.gap {
            Some(GapCause::Loss) if may_pass => self.ledger.note_loss(shard),
            Some(GapCause::Loss) if wants_proofs => _ = self.gone_back.insert(shard),
            _ => {}
        }
        may_pass
    }

    pub fn pass_gone(&mut self, committee: Name, id: Id) -> bool {
        self.pass_gap(format!("{committee} no longer holds the approval {id}"))
    }

    fn pass_gap(&mut self, what: String) -> bool {
        if self.rules.allow_gaps {
            self.note(format!("GAP: {what}"));
        } else {
            self.gap.get_or_insert(what);
        }
        self.rules.allow_gaps
    }

    pub fn is_stayed(&self, committee: Name, id: Id) -> bool {
        self.stays
            .iter()
            .any(|it| it.committee == committee && id.to_string().starts_with(&it.digits))
    }

    pub fn hold(&mut self, approval: Approval, hold: Hold) {
        let Approval { committee, id, .. } = approval;
        self.note(format!("HELD: {committee} {:.12}, {}", id.to_string(), hold.why));
        self.ledger.put(Record::Held(approval, hold));
    }

    pub fn note(&mut self, text: String) {
        self.effects.push_back(Effect::Note(text));
    }

    /// The count of the committees that have such an obstacle.
    pub fn alike(&mut self, obstacle: &Option<Obstacle>) -> Option<&mut usize> {
        match obstacle.as_ref()? {
            Obstacle::Unpinned => Some(&mut self.census.unpinned),
            Obstacle::Frozen(_) | Obstacle::Revoking | Obstacle::Restored => {
                Some(&mut self.census.frozen)
            }
            Obstacle::Failing(_) => Some(&mut self.census.failing),
            Obstacle::Slow => None,
        }
    }
}
