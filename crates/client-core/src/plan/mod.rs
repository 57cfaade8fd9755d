//! Foundings and rotations of many committees, for which each person signs once.
//!
//! A key signs the root of a [`Batch`] over its own part of the plan, which it computes from the steps
//! that it has been shown. So a plan holds one signature for each person, and the paths are made as it is sent.
//! Each committee gets an ordinary request, and fails alone. `journal/clients/plans.md` says why.

mod review;

pub use review::{Group, Review};

use crate::error::{invalid, require};
use crate::{Error, Policies};
use quorate_crypto::{Batch, PublicKey, Signature};
use quorate_protocol::{
    Approved, Choice, Config, Endorsement, Epoch, Link, Name, Proposal, Request, Rule, Signed,
    Subject, Succession, Terms, Vote,
};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::value::{RawValue, to_raw_value};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A proposer signs two messages for a step, and all of one key's make one batch.
pub const MAX_STEPS: usize = Batch::MAX_MESSAGES / 2;

/// What a plan does to one committee.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// Every key of this first epoch signs.
    Found(Arc<Epoch>),
    /// Approvals name a proposal, and so its proposer, who is therefore chosen beforehand and must sign.
    #[allow(missing_docs, reason = "the names say it")]
    Rotate { parent: Arc<Epoch>, proposal: Proposal },
}

/// Steps, with the signatures that they have so far.
#[derive(Debug)]
pub struct Plan {
    steps: Vec<Step>,
    /// The same as JSON. Hundreds of copies are merged by comparing this.
    text: Box<RawValue>,
    /// The steps in which each key has a say.
    parts: BTreeMap<PublicKey, Vec<usize>>,
    /// Every policy that a step brings, and those of the replaced ones that its author had.
    policies: Policies,
    /// Each is valid.
    signatures: BTreeMap<PublicKey, Signature>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File<'a> {
    signatures: Vec<Endorsement>,
    #[serde(borrow)]
    plan: &'a RawValue,
    #[serde(default, skip_serializing_if = "Policies::is_empty")]
    policies: Policies,
}

/// Whether `wanted` differs from `live` in nothing but the order of its names.
pub fn is_unchanged(live: &Config, wanted: &Config) -> bool {
    let sort = |rule: &mut Rule| {
        rule.clauses.iter_mut().for_each(|clause| clause.members.sort());
        rule.clauses.sort_by_key(|clause| clause.members.first().copied());
    };
    let in_order = |config: &Config| {
        let mut config = Config { reported: None, pardon: None, ..config.clone() };
        config.members.sort_by_key(|it| it.name);
        let recovery = config.safeguards.iter_mut().flat_map(|it| &mut it.recovery);
        recovery.for_each(|it| it.guardians.sort_by_key(|it| it.name));
        config.stoppers.sort();
        config.rules.sort_by_key(|it| it.name);
        config.rules.iter_mut().for_each(sort);
        config
    };
    in_order(live) == in_order(wanted)
}

impl Step {
    /// Its proposer is the first member of `next` who may propose and is not `away`, or else one who leaves.
    pub fn rotation(
        parent: Arc<Epoch>,
        next: Epoch,
        terms: Terms,
        away: &[Name],
    ) -> Result<Self, Error> {
        let mut members = next.members().iter().chain(parent.members());
        let proposer = members.find(|it| {
            parent.weight_of(&it.key) > 0 && !away.contains(&it.name) && !next.has_revoked(&it.key)
        });
        let proposer = proposer.ok_or_else(|| invalid("no voter is left to propose it"))?.key;
        Ok(Self::Rotate { parent, proposal: Proposal { next: next.into(), proposer, terms } })
    }

    /// The epoch that it brings.
    pub fn next(&self) -> &Arc<Epoch> {
        match self {
            Self::Found(next) | Self::Rotate { proposal: Proposal { next, .. }, .. } => next,
        }
    }

    /// The epoch that it replaces, unless it founds.
    pub fn parent(&self) -> Option<&Epoch> {
        if let Self::Rotate { parent, .. } = self { Some(parent) } else { None }
    }

    /// The configuration that it replaces, unless it founds, and the one that it brings.
    pub fn configs(&self) -> (Option<&Config>, &Config) {
        (self.parent().map(Epoch::config), self.next().config())
    }

    /// The keys that it unseats, with their names.
    pub fn leavers(&self) -> impl Iterator<Item = (Name, &PublicKey)> {
        let holders = self.parent().into_iter().flat_map(|it| it.config().holders());
        holders.filter(|(_, key)| !self.next().holds(key))
    }

    /// Those who have a say in it.
    fn signers(&self) -> impl Iterator<Item = (Name, &PublicKey)> {
        let (next, parent) = (self.next(), self.parent());
        let all = next.config().holders().chain(self.leavers());
        all.filter(move |(_, key)| {
            parent.is_none_or(|it| Succession::by_vote(it, next).has_a_say(key))
        })
    }

    /// What one of its signers signs. A proposer's approval comes after the proposal.
    fn messages(&self, key: &PublicKey) -> Vec<Vec<u8>> {
        let Self::Rotate { parent, proposal } = self else {
            return vec![self.next().founding_message()];
        };
        let approval =
            Vote::message_for(Subject::Proposal, &parent.hash(), &proposal.id(), Choice::Approve);
        let own = (proposal.proposer == *key).then(|| proposal.message());
        own.into_iter().chain([approval.into()]).collect()
    }

    /// Whether it does no more than its review shows.
    fn is_sound(&self) -> bool {
        let Self::Rotate { parent, proposal } = self else { return self.next().number() == 1 };
        proposal.next.follows(parent)
            && parent.weight_of(&proposal.proposer) > 0
            && proposal.terms.accused().is_none()
    }

    /// `signed` has the signatures over its [messages](Self::messages).
    fn request(&self, mut signed: Vec<Endorsement>) -> Request {
        let Self::Rotate { proposal, .. } = self else {
            return Request::Found(Link::genesis(self.next().clone(), signed).into());
        };
        let own = signed.iter().position(|by| by.key == proposal.proposer);
        let signature = signed.remove(own.expect("it lacks no signature")).signature;
        let proposal = Signed { body: proposal.clone(), signature };
        Request::Enact(Approved { proposal, approvals: signed }.into())
    }
}

impl Plan {
    /// One that nobody has signed. It carries `policies`, which must have each one that a step brings.
    pub fn new(steps: Vec<Step>, policies: Policies) -> Result<Self, Error> {
        let text = to_raw_value(&steps).map_err(invalid)?;
        Self::checked(steps, text, policies)
    }

    fn checked(steps: Vec<Step>, text: Box<RawValue>, policies: Policies) -> Result<Self, Error> {
        require!((1..=MAX_STEPS).contains(&steps.len()), "a plan has 1 to {MAX_STEPS} committees");
        let (mut names, mut parts) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for (nth, step) in steps.iter().enumerate() {
            let committee = step.next().committee();
            let fits =
                step.next().network() == steps[0].next().network() && names.insert(committee);
            require!(fits && step.is_sound(), "the plan for {committee} was altered");
            let (old, new) = step.configs();
            policies
                .check_change(old, new)
                .map_err(|why| invalid(format!("{committee}: {why}")))?;
            step.signers().for_each(|(_, key)| parts.entry(*key).or_default().push(nth));
        }
        Ok(Self { steps, text, parts, policies, signatures: BTreeMap::new() })
    }

    /// Reads what [`Self::to_json`] wrote, and checks its signatures. Any other kind of text gives nothing.
    pub fn from_json(json: &str) -> Result<Option<Self>, Error> {
        let fields = serde_json::from_str::<BTreeMap<String, IgnoredAny>>(json);
        if !fields.is_ok_and(|it| it.contains_key("plan")) {
            return Ok(None);
        }
        let File { signatures, plan: text, policies } =
            serde_json::from_str(json).map_err(invalid)?;
        let mut plan = Self::checked(
            serde_json::from_str(text.get()).map_err(invalid)?,
            text.to_owned(),
            policies,
        )?;
        signatures.into_iter().try_for_each(|by| plan.add(by))?;
        Ok(Some(plan))
    }

    /// The file that is passed around.
    pub fn to_json(&self) -> String {
        let signatures = self.signatures.clone().into_iter();
        let signatures =
            signatures.map(|(key, signature)| Endorsement { key, signature }).collect();
        let file = File { signatures, plan: &self.text, policies: self.policies.clone() };
        serde_json::to_string(&file).expect("it has no map")
    }

    /// Takes the signatures of a copy that was signed elsewhere.
    pub fn merge(&mut self, json: &str) -> Result<(), Error> {
        let File { signatures, plan, .. } = serde_json::from_str(json).map_err(invalid)?;
        let is_same = plan.get() == self.text.get()
            || serde_json::from_str::<Vec<Step>>(plan.get()).is_ok_and(|it| it == self.steps);
        require!(is_same, "it is no copy of the same plan");
        signatures.into_iter().try_for_each(|by| self.add(by))
    }

    /// One for each committee.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// The documents that it carries.
    pub fn policies(&self) -> &Policies {
        &self.policies
    }

    /// Those in which any of `keys` has a say.
    pub fn steps_of(&self, keys: &[PublicKey]) -> Vec<&Step> {
        let own = BTreeSet::from_iter(keys.iter().filter_map(|key| self.parts.get(key)).flatten());
        own.into_iter().map(|nth| &self.steps[*nth]).collect()
    }

    /// Whether `key` has signed `step`, which is one of its own.
    pub fn is_signed_by(&self, step: &Step, key: &PublicKey) -> bool {
        self.signatures.contains_key(key) && step.signers().any(|it| it.1 == key)
    }

    /// With the step of each of its messages.
    fn batch_of(&self, key: &PublicKey) -> Option<(Batch, Vec<usize>)> {
        let of_step =
            |&nth: &usize| self.steps[nth].messages(key).into_iter().map(move |it| (it, nth));
        let (messages, steps): (Vec<_>, _) = self.parts.get(key)?.iter().flat_map(of_step).unzip();
        Some((Batch::new(messages).expect("they are acts of governance, and few enough"), steps))
    }

    /// The one message that `key` signs, if it has a say in any step.
    pub fn message(&self, key: &PublicKey) -> Option<Vec<u8>> {
        self.batch_of(key).map(|(batch, _)| batch.message())
    }

    /// Adds a signature over that [message](Self::message).
    pub fn add(&mut self, Endorsement { key, signature }: Endorsement) -> Result<(), Error> {
        if self.signatures.get(&key) != Some(&signature) {
            let is_valid = self.message(&key).is_some_and(|it| key.verify(&it, &signature));
            require!(is_valid, "the signature of {key} is not for this plan");
            self.signatures.insert(key, signature);
        }
        Ok(())
    }

    /// Those of whom some or all must still sign before `step` can be sent.
    pub fn awaited(&self, step: &Step) -> Vec<Name> {
        let (signed, mut absent): (Vec<_>, Vec<_>) =
            step.signers().partition(|(_, key)| self.signatures.contains_key(key));
        if let Step::Rotate { parent, proposal } = step
            && Succession::of(parent, proposal).tally(signed.iter().map(|it| it.1)).passes()
        {
            absent.retain(|(_, key)| **key == proposal.proposer);
        }
        absent.into_iter().map(|(name, _)| name).collect()
    }

    /// For each step, what to send, or who is [awaited](Self::awaited). Sending it again does nothing twice.
    pub fn requests(&self) -> Vec<Result<Request, Vec<Name>>> {
        let mut signed = vec![Vec::new(); self.steps.len()];
        for (&key, over_root) in &self.signatures {
            let (batch, steps) = self.batch_of(&key).expect("its signature was checked");
            for (leaf, step) in steps.into_iter().enumerate() {
                signed[step]
                    .push(Endorsement { key, signature: batch.signature_for(leaf, over_root) });
            }
        }
        let request = |(step, signed): (&Step, _)| match self.awaited(step) {
            nobody if nobody.is_empty() => Ok(step.request(signed)),
            awaited => Err(awaited),
        };
        self.steps.iter().zip(signed).map(request).collect()
    }
}
