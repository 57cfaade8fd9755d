//! Which committee may start a payment next.
//!
//! Nothing tells a payment that will hang from one that will not, so each gets a place, and loses it
//! if it is slow. It then runs on, and holds up only its own committee. Three rules keep a crowd of
//! such committees from making the others queue:
//!
//! - A committee that has just come for its first payment gets the next place. Of the others, every
//!   second goes to whoever came last, so that it need not wait until the crowd has been tried.
//! - One place is kept for those that have just come: any whose last payment was prompt, and the
//!   newest that has yet to be tried.
//! - Committees in trouble have a line of their own. While others wait, it gets one place at most,
//!   and one turn in three.

use super::PATIENCE;
use quorate_protocol::{Millis, Name};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A claim to the kept place outlasts two payments that hang there. A crowd's claims end together.
const NEW_FOR: Millis = 5 * PATIENCE / 2;

#[derive(Default)]
pub struct Places {
    /// Without the one that is kept, if there are two or more.
    ordinary: usize,
    has_kept: bool,
    /// The committees that wait, by their tickets, each with the time at which it came.
    sound: BTreeMap<u64, (Name, Millis)>,
    troubled: BTreeMap<u64, (Name, Millis)>,
    /// The tickets in `sound` that may have a claim to the kept place.
    untried: BTreeSet<u64>,
    prompt: BTreeSet<u64>,
    /// The first ticket and time of each that has yet to be tried. One whose payment was cut is no newcomer.
    first_came: HashMap<Name, (u64, Millis)>,
    /// For each committee that has been paid.
    was_prompt: HashMap<Name, bool>,
    taken: HashMap<Name, Kind>,
    /// How many of each [`Kind`] are taken.
    counts: [usize; 3],
    /// Whose turn it is for an ordinary place: the newest, the oldest, or one in trouble.
    turn: u8,
    last_ticket: u64,
}

#[derive(Clone, Copy)]
enum Kind {
    Sound,
    Troubled,
    Kept,
}

impl Places {
    pub fn new(places: usize) -> Self {
        Self { ordinary: (places - 1).max(1), has_kept: places > 1, ..Self::default() }
    }

    /// Places that are taken stay so.
    pub fn resize(&mut self, ordinary: usize) {
        self.ordinary = ordinary;
    }

    pub fn join(&mut self, committee: Name, has_obstacle: bool, now: Millis) {
        let is_prompt = if has_obstacle { Some(&false) } else { self.was_prompt.get(&committee) };
        self.last_ticket += 1;
        let (ticket, came) = match is_prompt {
            None => *self.first_came.entry(committee).or_insert((self.last_ticket, now)),
            Some(_) => (self.last_ticket, now),
        };
        self.untried.extend(is_prompt.is_none().then_some(ticket));
        self.prompt.extend((is_prompt == Some(&true)).then_some(ticket));
        let line = if is_prompt == Some(&false) { &mut self.troubled } else { &mut self.sound };
        line.insert(ticket, (committee, came));
    }

    pub fn remember(&mut self, committee: Name, was_prompt: bool) {
        self.first_came.remove(&committee);
        self.was_prompt.insert(committee, was_prompt);
    }

    /// Gives a free place to a committee that waits.
    pub fn grant(&mut self, now: Millis) -> Option<Name> {
        let (kind, ticket) = self.choose_kept(now).or_else(|| self.choose_ordinary(now))?;
        let (committee, _) =
            self.sound.remove(&ticket).or_else(|| self.troubled.remove(&ticket))?;
        self.untried.remove(&ticket);
        self.prompt.remove(&ticket);
        self.counts[kind as usize] += 1;
        self.taken.insert(committee, kind);
        Some(committee)
    }

    fn is_full(&self) -> bool {
        self.counts[Kind::Sound as usize] + self.counts[Kind::Troubled as usize] >= self.ordinary
    }

    fn choose_kept(&mut self, now: Millis) -> Option<(Kind, u64)> {
        let is_new = |ticket: &u64| now < self.sound[ticket].1 + NEW_FOR;
        while self.prompt.first().is_some_and(|it| !is_new(it)) {
            self.prompt.pop_first();
        }
        let is_free = self.has_kept && self.is_full() && self.counts[Kind::Kept as usize] == 0;
        let claims = self.newcomer(now).into_iter().chain(self.prompt.first().copied());
        claims.min().filter(|_| is_free).map(|ticket| (Kind::Kept, ticket))
    }

    /// The newest that has yet to be tried, if it has just come.
    fn newcomer(&self, now: Millis) -> Option<u64> {
        self.untried.last().copied().filter(|it| now < self.sound[it].1 + NEW_FOR)
    }

    fn choose_ordinary(&mut self, now: Millis) -> Option<(Kind, u64)> {
        if let Some(ticket) = self.newcomer(now).filter(|_| !self.is_full()) {
            return Some((Kind::Sound, ticket));
        }
        let may_trouble = self.counts[Kind::Troubled as usize] == 0 || self.sound.is_empty();
        let choices = [
            self.sound.keys().next_back().map(|it| (Kind::Sound, *it)),
            self.sound.keys().next().map(|it| (Kind::Sound, *it)),
            self.troubled.keys().next().filter(|_| may_trouble).map(|it| (Kind::Troubled, *it)),
        ];
        let mut turns = (self.turn..self.turn + 3).map(|it| it % 3).filter(|_| !self.is_full());
        let (turn, choice) = turns.find_map(|it| Some((it, choices[usize::from(it)]?)))?;
        self.turn = turn + 1;
        Some(choice)
    }

    pub fn free(&mut self, committee: Name) {
        if let Some(kind) = self.taken.remove(&committee) {
            self.counts[kind as usize] -= 1;
        }
    }

    /// Whether a committee waits for a place.
    pub fn is_wanted(&self) -> bool {
        !self.sound.is_empty() || !self.troubled.is_empty()
    }

    pub fn is_unused(&self) -> bool {
        self.taken.is_empty()
    }
}

#[test]
fn a_committee_whose_first_payment_was_cut_does_not_pass_one_that_came_later() {
    let ([cut, later], mut places) =
        (["cut", "later"].map(|it| it.parse().unwrap()), Places::new(1));
    places.join(cut, false, 0);
    assert_eq!(places.grant(0), Some(cut));
    places.join(later, false, 10);
    places.free(cut);
    places.join(cut, false, 11);
    assert_eq!(places.grant(11), Some(later));
}

#[test]
fn a_newcomer_gets_the_next_place_whoever_has_the_turn() {
    let name = |nth: u64| format!("c{nth}").parse::<Name>().unwrap();
    for turns in 0..3 {
        let mut places = Places::new(1);
        (0..8).for_each(|nth| places.join(name(nth), nth < 2, 0));
        for _ in 0..turns {
            let granted = places.grant(NEW_FOR).unwrap();
            places.free(granted);
        }
        places.join(name(8), false, NEW_FOR);
        assert_eq!(places.grant(NEW_FOR), Some(name(8)), "after {turns} turns");
    }
}

/// Nothing tells it from the others, whose first payments all hang.
#[test]
#[should_panic(expected = "open bug T12: ")]
fn a_first_payment_does_not_wait_for_a_crowd_that_came_with_it() {
    let names = Vec::from_iter((0..500).map(|nth| format!("c{nth}").parse::<Name>().unwrap()));
    let mut places = Places::new(8);
    names.iter().for_each(|name| places.join(*name, false, 0));
    let granted_at = (0..1000).map(|round| round * PATIENCE).find(|now| {
        let granted = Vec::from_iter(std::iter::from_fn(|| places.grant(*now)));
        granted.iter().for_each(|name| places.free(*name));
        granted.contains(&names[250])
    });
    let wait_ms = granted_at.expect("it is tried in the end");
    assert!(wait_ms <= NEW_FOR, "open bug T12: it waited {wait_ms} ms");
}
