//! Named rules, which say what weights cannot: "two from risk, and one from compliance".
//!
//! An epoch has either a threshold or rules. With rules, each decision names one as it opens, its
//! [`Jury`](crate::Jury) is the members of that rule's clauses, and weights govern only rotations.
//! `journal/rules/named-rules.md` says why.

use crate::canonical::Canonical;
use crate::{
    Config, Epoch, MAX_CLAUSES, MAX_RULE_PLACES, MAX_RULES, Member, Name, NameError, Seat, Weight,
};
use foldhash::{HashMap, HashSet};
use quorate_crypto::PublicKey;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, collections::BTreeSet, fmt, num::NonZeroU8, str::FromStr};

/// One way to approve a decision. As text it is `large=2 of a,b; 1 of c,d except opener`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// Distinct among the epoch's rules.
    pub name: Name,
    /// From 1 to 16. Every one must hold, and no member is in two.
    pub clauses: Vec<Clause>,
}

/// So many of these members. Each counts once, whatever its weight.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Clause {
    /// How many must approve.
    pub need: u16,
    /// Their names, so a member who gets a new key keeps the place.
    pub members: Vec<Name>,
    /// Whether a member has no vote on a decision that it has opened.
    #[serde(default)]
    pub except_opener: bool,
}

/// A rule's place among those of its epoch, from 1.
pub type RuleNumber = NonZeroU8;

/// Why a text is no rule, or why rules do not fit their epoch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum RuleError {
    #[error("write a rule as `NAME=2 of a,b,c; 1 of d,e`. A clause may end with `except opener`")]
    Syntax,
    #[error(transparent)]
    Name(#[from] NameError),
    #[error(
        "a committee has at most {MAX_RULES} rules, of 1 to {MAX_CLAUSES} clauses each, and they list at most {MAX_RULE_PLACES} names in all"
    )]
    Size,
    #[error("two rules are named {0}")]
    Repeated(Name),
    #[error("a rule lists {0}, who is not a member")]
    Stranger(Name),
    #[error("a rule lists {0} twice, but one approval counts for only one clause")]
    Twice(Name),
    #[error(
        "a clause of the rule {rule} needs {need} approvals, but must need from 1 to the {most} members who can always give one"
    )]
    Need { rule: Name, need: u16, most: usize },
    #[error("a committee with rules has no threshold, so that must be 0")]
    Threshold,
    #[error("the fleet committee can have no rules, since its orders name none")]
    Fleet,
}

/// For each seat of an epoch, the clause that it has in one rule.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Seating(Box<[Option<u8>]>);

impl Seating {
    pub fn clause_of(&self, seat: Seat) -> Option<usize> {
        self.0[usize::from(seat)].map(usize::from)
    }
}

impl Rule {
    fn seat(&self, members: &[Member], seats: &HashMap<Name, usize>) -> Result<Seating, RuleError> {
        if !(1..=MAX_CLAUSES).contains(&self.clauses.len()) {
            return Err(RuleError::Size);
        }
        let mut seating = vec![None; members.len()];
        for (nth, clause) in (0..).zip(&self.clauses) {
            let mut may_lose_one = false;
            for name in &clause.members {
                let seat = *seats.get(name).ok_or(RuleError::Stranger(*name))?;
                if seating[seat].replace(nth).is_some() {
                    return Err(RuleError::Twice(*name));
                }
                may_lose_one |= clause.except_opener && members[seat].may_open;
            }
            let (need, most) = (clause.need, clause.members.len() - usize::from(may_lose_one));
            if !(1..=most).contains(&need.into()) {
                return Err(RuleError::Need { rule: self.name, need, most });
            }
        }
        Ok(Seating(seating.into()))
    }

    /// Its text after the `=`.
    pub fn condition(&self) -> String {
        Vec::from_iter(self.clauses.iter().map(Clause::to_string)).join("; ")
    }
}

impl Config {
    /// Those of all its rules.
    pub fn clauses(&self) -> impl Iterator<Item = &Clause> {
        self.rules.iter().flat_map(|rule| &rule.clauses)
    }

    /// How many names its rules list.
    pub(crate) fn size_of_rules(&self) -> usize {
        self.clauses().map(|clause| clause.members.len()).sum()
    }

    pub(crate) fn write_rules(&self, to: Canonical) -> Canonical {
        if self.rules.is_empty() {
            return to;
        }
        to.list(&self.rules, |to, rule| {
            to.text(rule.name.as_str()).list(&rule.clauses, |to, clause| {
                let to = to.number(clause.need);
                to.list(&clause.members, |to, it| to.text(it.as_str())).number(clause.except_opener)
            })
        })
    }

    /// Whether its rules fit its members.
    pub fn check_rules(&self) -> Result<(), RuleError> {
        self.seat_rules().map(drop)
    }

    /// Checks its rules, and finds the seats of their members. Its members' names are distinct.
    pub(crate) fn seat_rules(&self) -> Result<Box<[Seating]>, RuleError> {
        if self.rules.is_empty() {
            return Ok(Box::default());
        }
        if self.rules.len() > MAX_RULES || self.size_of_rules() > MAX_RULE_PLACES {
            return Err(RuleError::Size);
        }
        if self.threshold != 0 {
            return Err(RuleError::Threshold);
        }
        let mut names = BTreeSet::new();
        if let Some(again) = self.rules.iter().find(|rule| !names.insert(rule.name)) {
            return Err(RuleError::Repeated(again.name));
        }
        let seats = HashMap::from_iter(self.members.iter().map(|it| it.name).zip(0..));
        self.rules.iter().map(|rule| rule.seat(&self.members, &seats)).collect()
    }

    /// Without rules, the [least](Self::least_rotation_threshold) allowed. A rotation can replace every
    /// rule, so with rules it is also:
    ///
    /// - above the weight of each clause whose members cannot meet every rule by themselves;
    /// - at least the lightest approval of each rule, as far as no one member can then block a rotation.
    ///
    /// There is none if the first would let one member block its own removal. In `2 of a,b; 1 of c`,
    /// either `a` and `b` can remove `c`, or all three must agree to any removal.
    pub fn default_rotation_threshold(&self) -> Option<Weight> {
        let least = self.least_rotation_threshold();
        if self.rules.is_empty() {
            return Some(least);
        }
        let hardest = self.rules.iter().map(|it| self.lightest_approval(it)).max().unwrap_or(0);
        let heaviest = self.members.iter().map(|it| Weight::from(it.weight)).max().unwrap_or(0);
        let most = least.max(self.total_weight() - heaviest);
        let floor = least.max(self.weight_of_a_faction().saturating_add(1));
        (floor <= most).then(|| hardest.clamp(floor, most))
    }

    /// The weight of the heaviest clause whose members cannot meet every rule by themselves.
    ///
    /// `a,b,c` cannot meet `3 of a,b,c,d,e except opener`, since whichever of them opens has no vote.
    pub fn weight_of_a_faction(&self) -> Weight {
        let openers = self.openers();
        let needs_others = |clause: &&Clause| {
            let own = HashSet::from_iter(&clause.members);
            let own_openers = own.iter().filter(|it| openers.contains(*it)).count();
            self.rules.iter().any(|rule| {
                // No member is in two clauses of a rule, so none is counted twice.
                let mut needed_openers = 0;
                for other in &rule.clauses {
                    let shared = other.members.iter().filter(|it| own.contains(it));
                    match shared.clone().count().cmp(&other.need.into()) {
                        Ordering::Less => return true,
                        Ordering::Equal if other.except_opener => {
                            needed_openers += shared.filter(|it| openers.contains(it)).count();
                        }
                        _ => {}
                    }
                }
                own_openers > 0 && needed_openers == own_openers
            })
        };
        let factions = self.clauses().filter(needs_others);
        factions.map(|it| self.lightest_of(it, it.members.len())).max().unwrap_or(0)
    }

    /// The least weight that meets `rule`. If every opener loses its vote there, that takes one more member.
    fn lightest_approval(&self, rule: &Rule) -> Weight {
        let mut openers = self.openers();
        let (mut voters, mut opener) = (0, None::<Weight>);
        for clause in &rule.clauses {
            let (need, before) = (usize::from(clause.need), openers.len());
            let least = self.lightest_of(clause, need);
            voters = least.saturating_add(voters);
            openers.retain(|it| !clause.except_opener || !clause.members.contains(it));
            if openers.len() < before {
                let more = self.lightest_of(clause, need + 1) - least;
                opener = Some(opener.map_or(more, |it| it.min(more)));
            }
        }
        voters.saturating_add(opener.filter(|_| openers.is_empty()).unwrap_or(0))
    }

    fn openers(&self) -> HashSet<&Name> {
        self.members.iter().filter(|it| it.may_open).map(|it| &it.name).collect()
    }

    /// The weight of the `count` lightest members of `clause`.
    fn lightest_of(&self, clause: &Clause, count: usize) -> Weight {
        let own = self.members.iter().filter(|it| clause.members.contains(&it.name));
        let mut weights = Vec::from_iter(own.map(|it| Weight::from(it.weight)));
        weights.sort_unstable();
        weights.into_iter().take(count).fold(0, Weight::saturating_add)
    }
}

impl Epoch {
    /// Whether `key` has weight, or a place in any rule.
    pub fn is_voter(&self, key: &PublicKey) -> bool {
        self.seat_of(key).is_some_and(|seat| {
            self.members()[usize::from(seat)].weight > 0 || self.sits_in_a_rule(seat)
        })
    }

    /// Whether `key` has a vote on any decision. With rules, weight alone gives none.
    pub fn decides(&self, key: &PublicKey) -> bool {
        match self.seatings() {
            [] => self.weight_of(key) > 0,
            _ => self.seat_of(key).is_some_and(|seat| self.sits_in_a_rule(seat)),
        }
    }

    fn sits_in_a_rule(&self, seat: Seat) -> bool {
        self.seatings().iter().any(|rule| rule.clause_of(seat).is_some())
    }

    /// Whether it has rules, and none of them can be met without these keys, whoever opens.
    pub fn is_blocked_by(&self, keys: &BTreeSet<&PublicKey>) -> bool {
        let seats = Vec::from_iter(keys.iter().filter_map(|key| self.seat_of(key)));
        let is_blocked = |(rule, seating): (&Rule, &Seating)| {
            rule.clauses.iter().enumerate().any(|(nth, clause)| {
                let gone = seats.iter().filter(|it| seating.clause_of(**it) == Some(nth)).count();
                clause.members.len() - gone < clause.need.into()
            })
        };
        let rules = &self.config().rules;
        !rules.is_empty() && rules.iter().zip(self.seatings()).all(is_blocked)
    }
}

const EXCEPT_OPENER: &str = " except opener";

impl FromStr for Rule {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        let (name, clauses) = text.split_once('=').ok_or(RuleError::Syntax)?;
        let clauses = clauses.trim().trim_end_matches(';').split(';').map(str::parse);
        Ok(Self { name: name.trim().parse()?, clauses: clauses.collect::<Result<_, _>>()? })
    }
}

impl FromStr for Clause {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        let text = Vec::from_iter(text.split_whitespace()).join(" ");
        let (need, rest) = text.split_once(" of ").ok_or(RuleError::Syntax)?;
        let names = rest.strip_suffix(EXCEPT_OPENER);
        let members = names.unwrap_or(rest).split(',').map(|name| name.trim().parse());
        Ok(Self {
            need: need.parse().map_err(|_| RuleError::Syntax)?,
            members: members.collect::<Result<_, _>>()?,
            except_opener: names.is_some(),
        })
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.condition())
    }
}

impl fmt::Display for Clause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.members.iter().map(Name::as_str)).join(",");
        write!(f, "{} of {names}{}", self.need, if self.except_opener { EXCEPT_OPENER } else { "" })
    }
}

#[cfg(test)]
mod tests;
