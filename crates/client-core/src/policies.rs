//! The policy documents that a client has at hand, and what a review says with their help.
//!
//! An epoch holds only a policy's hash. A document is found by that hash, so it may come from anywhere.
//! Nobody may back a change of that hash without the document, or, if no guardians could need it, a change of the
//! member with which a rule ends. All else works without one, so a lost document never stands in the way of a freeze, a revocation or a recovery.

use crate::error::invalid;
use crate::words::Row;
use crate::{Error, visible};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_policy::{Movement, Policy, Transfer};
use quorate_protocol::{Config, Epoch, Name, Open, Payload, Rule};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const UNLESS_SIGNED: &str = "so the gate will not pay it unless it has signed it already";

/// Documents by their hashes. In JSON it is a list of their texts.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Policies(BTreeMap<Hash, Arc<Policy>>);

/// What a decision would pay, for a person who is about to vote on it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, JsonSchema)]
pub struct Payment {
    /// Such as `20 ETH to Acme`, unless the payload is no valid transfer. It has the bare address unless the
    /// policy that it captured and the live one give that the same name.
    pub words: Option<String>,
    /// Why the gate would not pay it, or why nobody here can tell.
    pub warning: Option<String>,
}

impl Policies {
    /// Keeps a document, and returns its hash.
    pub fn add(&mut self, policy: impl Into<Arc<Policy>>) -> Hash {
        let policy = policy.into();
        let hash = policy.hash();
        self.0.insert(hash, policy);
        hash
    }

    /// The document with this hash, if it is here.
    pub fn get(&self, hash: Hash) -> Option<&Arc<Policy>> {
        self.0.get(&hash)
    }

    /// In the order of their hashes.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Policy>> {
        self.0.values()
    }

    /// Those of the `wanted` that are not here.
    pub fn lacking(&self, wanted: impl IntoIterator<Item = Hash>) -> Vec<Hash> {
        wanted.into_iter().filter(|it| self.get(*it).is_none()).collect()
    }

    /// Whether it has no document.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The documents that the review of a change reads, with that of `new` last. `old` is absent for a founding.
    pub fn wanted_for(old: Option<&Config>, new: &Config) -> Vec<Hash> {
        let (was, Some(is)) = (old.and_then(|it| it.policy), new.policy) else { return Vec::new() };
        match old.filter(|_| was == Some(is)) {
            Some(old) if may_unfit(old, new) && !is_urgent(old, new) => vec![is],
            Some(_) => Vec::new(),
            None => was.into_iter().chain([is]).collect(),
        }
    }

    /// Fails if `new` brings a policy that is not here or does not fit it, or if it may drop the gate from a tier.
    pub fn check_change(&self, old: Option<&Config>, new: &Config) -> Result<(), Error> {
        let Some(hash) = new.policy else { return Ok(()) };
        let deed = match old.filter(|it| it.policy == new.policy) {
            None => format!("it brings the policy {hash}"),
            Some(old) => match self.gate_at_risk(hash, old, new) {
                Some(it) if !is_urgent(old, new) && !planted!("rotation-drops-the-gate") => {
                    format!("{it}, who may be the gate under the policy {hash}")
                }
                _ => return Ok(()),
            },
        };
        match self.get(hash) {
            Some(policy) => policy.check_against(new).map_err(invalid),
            None if planted!("policy-is-signed-unread") => Ok(()),
            None => Err(invalid(format!(
                "{deed}, and that document is not here, so nobody can tell what it allows"
            ))),
        }
    }

    /// The rule from which a rotation that keeps the policy `hash` may drop the gate, if that is to stop it.
    fn gate_at_risk(&self, hash: Hash, old: &Config, new: &Config) -> Option<String> {
        match self.get(hash) {
            Some(policy) if policy.gate_in(new).is_some() => None,
            Some(policy) => {
                displaced(old, new, |it| policy.gate_in(old).is_none_or(|gate| gate == it))
            }
            // It may be a recovery, which must not wait for a document.
            None if old.recovery().is_some() => None,
            None => displaced(old, new, |_| true),
        }
    }

    /// What a change of policy means, as rows that have only a detail.
    pub fn changes(&self, old: Option<&Config>, new: &Config) -> Vec<Row> {
        if old.is_some_and(|it| it.policy == new.policy) {
            let misfit = old.and_then(|old| self.misfit(old, new));
            return Vec::from_iter(misfit.into_iter().chain(self.new_gate(old, new)));
        }
        let wanted = Self::wanted_for(old, new);
        let lines = match Vec::from_iter(wanted.into_iter().map(|hash| self.get(hash)))[..] {
            [Some(was), Some(is)] => Policy::difference(was, is),
            [None, Some(is)] => {
                let lead = "The document that it replaces is not here. This is all of the new one:";
                [lead.into()].into_iter().chain(is.describe()).collect()
            }
            [Some(is)] => is.describe(),
            [.., None] => vec!["WARNING: its document is not here, so it cannot be shown.".into()],
            _ => Vec::new(),
        };
        lines.iter().map(|line| detail(line)).chain(self.new_gate(old, new)).collect()
    }

    /// No epoch says which key is in a gate's token. So this warns when the tiers come to end with another member
    /// than before, or with one who looks like a person.
    fn new_gate(&self, old: Option<&Config>, new: &Config) -> Option<Row> {
        let gate_of = |config: &Config| self.get(config.policy?)?.gate_in(config);
        let gate = gate_of(new).filter(|it| Some(*it) != old.and_then(gate_of))?;
        let member = new.members.iter().find(|it| it.name == gate)?;
        let enders = old.filter(|it| it.policy.is_some()).map(|it| &it.rules);
        let why = match enders {
            Some(rules) if old.and_then(gate_of).is_some() || !ends_one_of(rules, gate) => {
                "who was not the gate before"
            }
            _ if member.weight > 0 || member.may_open => "who may also open or rotate",
            _ => return None,
        };
        Some(detail(&format!(
            "WARNING: every tier ends with {gate}, {why}. Nothing is paid unless that key is a gate's."
        )))
    }

    /// The warning for a rotation that keeps its policy, and may no longer fit it.
    fn misfit(&self, old: &Config, new: &Config) -> Option<Row> {
        let why = match self.get(new.policy.filter(|_| may_unfit(old, new))?) {
            Some(policy) => policy.check_against(new).err()?.to_string(),
            None => displaced(old, new, |_| true).or_else(|| {
                let rule = added_without_gate(old, new)?;
                Some(format!("the new rule {rule} may be a tier, and ends unlike the others"))
            })?,
        };
        Some(detail(&format!("WARNING: the gate may refuse transfers under it, since {why}.")))
    }

    /// Fails for a payload that claims to be a transfer and is none, if `judge` has a policy.
    pub fn check_payload(judge: &Config, payload: &Payload) -> Result<(), Error> {
        let transfer = judge.policy.and_then(|_| Transfer::parse(&payload.0));
        transfer.transpose().map(drop).map_err(|why| invalid(shown(&why.to_string())))
    }

    /// The [payment](Self::payment) of a decision that has captured `epoch`.
    pub fn payment_of(&self, epoch: &Epoch, later: &[&Epoch], open: &Open) -> Option<Payment> {
        self.payment(epoch.config(), later, &open.payload, open.rule, epoch.name_of(&open.opener))
    }

    /// Nothing unless `judge` has a policy. Without an `opener`, it warns only of what nobody may open.
    ///
    /// `later` has what may be the live epoch. One that is forged can add a warning or take a name away, and no more.
    pub fn payment(
        &self,
        judge: &Config,
        later: &[&Epoch],
        payload: &Payload,
        rule: Option<Name>,
        opener: Option<Name>,
    ) -> Option<Payment> {
        let hash = judge.policy?;
        let (words, warning) = match (Transfer::parse(&payload.0), self.get(hash)) {
            (None, _) => (None, Some("it is no transfer, so the gate will not pay it".into())),
            (Some(Err(why)), _) => (None, Some(why.to_string())),
            (Some(Ok(transfer)), None) => (Some(transfer.to_string()), Some(lack(hash))),
            (Some(Ok(transfer)), Some(policy)) => {
                let case = Case { policy, transfer: &transfer, rule };
                let (words, warning) = self.weigh(&case, judge, later, opener);
                (Some(words), warning)
            }
        };
        Some(Payment { words: words.as_deref().map(shown), warning: warning.as_deref().map(shown) })
    }

    /// The words for a transfer, and any warning.
    fn weigh(
        &self,
        case: &Case,
        judge: &Config,
        later: &[&Epoch],
        opener: Option<Name>,
    ) -> (String, Option<String>) {
        let (named, bare) = (case.policy.words(case.transfer), case.transfer.to_string());
        let allowed = case.allowed(judge, opener);
        let mut warnings = Vec::from_iter(
            allowed.as_ref().err().map(|why| format!("the gate will not pay it, since {why}")),
        );
        let mut is_named = true;
        let changed = later.iter().map(|it| it.config().policy).filter(|it| *it != judge.policy);
        for hash in BTreeSet::from_iter(changed.filter(|_| !planted!("review-ignores-live-policy")))
        {
            let Some(hash) = hash else {
                warnings.push(format!("the committee has no policy now, {UNLESS_SIGNED}"));
                continue;
            };
            let Some(live) = self.get(hash) else {
                is_named = false;
                warnings.push(format!("the policy has changed since it opened; {}", lack(hash)));
                continue;
            };
            // Nothing vouches for that policy, so none of its words is ever shown.
            if live.words(case.transfer) != named {
                is_named = false;
                warnings.push(format!(
                    "it read as {named} when it opened, and the live policy calls it otherwise"
                ));
            }
            let Ok((movement, opener)) = allowed else { continue };
            if live.allows(movement, case.rule, opener).is_err() {
                warnings.push(format!("the live policy refuses it, {UNLESS_SIGNED}"));
            } else if live.judge(case.transfer, case.rule, opener).ok().map(|it| it.movement)
                != Some(movement)
            {
                let symbol = &case.transfer.amount;
                warnings
                    .push(format!("{symbol} means another asset or amount under the live policy"));
            }
        }
        (if is_named { named } else { bare }, (!warnings.is_empty()).then(|| warnings.join("; ")))
    }
}

/// A transfer, and the policy that its decision has captured.
struct Case<'a> {
    policy: &'a Policy,
    transfer: &'a Transfer,
    rule: Option<Name>,
}

impl Case<'_> {
    /// What it moves, and an opener for whom it is allowed.
    fn allowed(&self, judge: &Config, opener: Option<Name>) -> Result<(Movement, Name), String> {
        let all = judge.members.iter().filter(|it| it.may_open).map(|it| it.name);
        let verdicts = all.filter(|it| opener.is_none_or(|own| own == *it)).map(|opener| {
            let allowed = self.policy.judge(self.transfer, self.rule, opener);
            allowed.map(|it| (it.movement, opener)).map_err(|why| why.to_string())
        });
        let found = verdicts.min_by_key(Result::is_err).ok_or("its opener may not open")??;
        match judge
            .rules
            .iter()
            .find(|it| Some(it.name) == self.rule)
            .and_then(Rule::lone_last_member)
        {
            Some(_) => Ok(found),
            None => Err("its rule does not end with the gate".into()),
        }
    }
}

fn lack(hash: Hash) -> String {
    format!("the policy {hash} is not here, so the address has no name")
}

/// In words, the first rule that stays, and no longer ends with the same lone member, if that is one who `matters`.
fn displaced(old: &Config, new: &Config, matters: impl Fn(Name) -> bool) -> Option<String> {
    old.rules.iter().find_map(|was| {
        let (member, is) =
            (was.lone_last_member()?, new.rules.iter().find(|it| it.name == was.name)?);
        (is.lone_last_member() != Some(member) && matters(member))
            .then(|| format!("the rule {} no longer ends with {member} alone", was.name))
    })
}

fn ends_one_of(rules: &[Rule], member: Name) -> bool {
    rules.iter().any(|it| it.lone_last_member() == Some(member))
}

/// The first new rule that does not end with a lone member with whom all the old ones did.
fn added_without_gate(old: &Config, new: &Config) -> Option<Name> {
    let is_like = |it: &Rule| {
        let last = it.lone_last_member();
        last.is_some()
            && !old.rules.is_empty()
            && old.rules.iter().all(|was| was.lone_last_member() == last)
    };
    let mut added = new.rules.iter().filter(|it| old.rules.iter().all(|was| was.name != it.name));
    added.find(|it| !is_like(it)).map(|it| it.name)
}

/// Whether a rotation takes away anything that a policy may need, or adds a rule that may be a tier without the gate.
fn may_unfit(old: &Config, new: &Config) -> bool {
    let stays = |was: &Rule| new.rules.iter().any(|it| it.name == was.name);
    let opens = |name| new.members.iter().any(|it| it.name == name && it.may_open);
    displaced(old, new, |_| true).is_some()
        || added_without_gate(old, new).is_some()
        || !old.rules.iter().all(stays)
        || old.members.iter().any(|it| it.may_open && !opens(it.name))
        || new.max_life_ms < old.max_life_ms
}

/// Whether a rotation freezes or revokes, so that it must not wait for a document.
fn is_urgent(old: &Config, new: &Config) -> bool {
    new.frozen && !old.frozen || !new.revoked.is_subset(&old.revoked)
}

fn detail(line: &str) -> Row {
    [String::new(), String::new(), shown(line)]
}

fn shown(text: &str) -> String {
    visible::escape(text, |_| false)
}

impl Serialize for Policies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.all().map(|it| it.text()))
    }
}

impl<'de> Deserialize<'de> for Policies {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        for text in Vec::<String>::deserialize(from)? {
            all.add(Policy::parse(&text).map_err(de::Error::custom)?);
        }
        Ok(all)
    }
}
