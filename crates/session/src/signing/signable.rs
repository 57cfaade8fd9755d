//! Something to sign, held as its parts so that the signed bytes are always recomputed here.
//!
//! A signature over a false payload is of no use for the true one, and the same goes for an epoch whose hash
//! it binds. A report and an open bind only the genesis, so their reviews take names and rules from a
//! [known epoch](super::SigningFile::known_epochs).

use super::foreseen;
use crate::error::{unverified, usage};
use anyhow::Result;
use quorate_client::guards::Hindsight;
use quorate_client::{Policies, words};
use quorate_crypto::{Algorithm, Hash, PublicKey, Reason};
use quorate_keys::Signer;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::reply::ProposalView;
use quorate_protocol::{
    Approved, Choice, Endorsement, Epoch, Id, Link, Millis, Name, Open, Payload, Proposal,
    Reference, Refusal, Report, Request, Signed, Subject, Succession, Terms, Vote,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The start of a nonce. A field would make the file unreadable on a signer's machine with an earlier release.
const ANY_PROPOSER: &[u8] = b"anyone:";
/// The same, for a removal in a revocation's file. It is signed, so no carrier can take it out.
const EVERYWHERE: &[u8] = b"revoke:";

/// An act, the epoch that it belongs to, and its signatures so far.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signable {
    /// What is signed.
    pub act: Act,
    /// The epoch that is founded, that judges the act, or that was live when an open was prepared.
    pub epoch: Arc<Epoch>,
    /// At most one by each key.
    pub signatures: Vec<Endorsement>,
    /// For a vote on a decision, if the committee has rotated since it opened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hindsight: Option<Hindsight>,
    /// For a proposal: whoever signs it in a file also approves it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub approve: bool,
    /// For a vote on a proposal that waits: since when, on the server's word.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved_ms: Option<Millis>,
    /// For approvals that pass a proposal: they are sent with it, in one request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole: bool,
    /// The stolen key against which it is, in a revocation's file that has no report to say so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub against: Option<PublicKey>,
    /// For an approval of a decision in a file: the reports of theft that stood when it was drafted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reported: Vec<quorate_protocol::ReportedKey>,
    /// The documents that its review reads. Their hashes vouch for them.
    #[serde(default, skip_serializing_if = "Policies::is_empty")]
    pub policies: Policies,
    /// For a withdrawal of a decision: a stopper may sign it, as well as the opener.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stop: bool,
    /// For a vote on a decision: keys that have voted already, and are not to sign it here.
    #[serde(skip)]
    pub(crate) voted: Vec<PublicKey>,
    /// For a rejection of a decision: why. Each key signs that with its vote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// What a signature does.
#[allow(missing_docs, reason = "the fields are those of the protocol's requests")]
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(clippy::large_enum_variant, reason = "the epoch beside each is far larger")]
pub enum Act {
    /// The signers found the committee.
    Found,
    /// The signer becomes the opener.
    Open {
        terms: Terms,
        payload: Payload,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reference: Option<Reference>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rule: Option<Name>,
    },
    /// The signer becomes the proposer.
    Propose { terms: Terms, next: Arc<Epoch> },
    /// The signers vote on the decision that `open` began.
    VoteOnDecision { choice: Choice, open: Signed<Open> },
    /// The signers reject, withdraw or stop a decision whose request cannot be read. Its opener is the server's word.
    VoteUnseen { choice: Choice, id: Id, opener: PublicKey },
    /// The signers vote on a rotation, or consent to join by it.
    VoteOnProposal { choice: Choice, proposal: Signed<Proposal> },
    /// The signers say that this key is stolen.
    Report { stolen: PublicKey },
    /// The signers, who are of the fleet committee, give the nodes an order.
    Order {
        order: Order,
        deadline_ms: Millis,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        restore: Option<Hash>,
    },
}

impl Signable {
    /// With no signature yet.
    pub fn new(epoch: Arc<Epoch>, act: Act) -> Self {
        Self {
            act,
            epoch,
            signatures: Vec::new(),
            hindsight: None,
            voted: Vec::new(),
            approve: false,
            approved_ms: None,
            whole: false,
            against: None,
            reported: Vec::new(),
            policies: Policies::default(),
            stop: false,
            reason: None,
        }
    }

    /// A vote on a proposal that would replace `parent`.
    pub fn vote_on(parent: Arc<Epoch>, view: &ProposalView, choice: Choice) -> Self {
        let act = Act::VoteOnProposal { choice, proposal: view.proposal.clone() };
        Self { approved_ms: view.lock.and_then(|lock| lock.approved_ms), ..Self::new(parent, act) }
    }

    /// Takes `live` for the committee's live epoch, unless a later one is known.
    pub fn learn(&mut self, live: &Arc<Epoch>, approvals: &[PublicKey]) {
        let known = self.hindsight.as_ref().map_or(&self.epoch, |it| &it.live);
        if matches!(self.act, Act::VoteOnDecision { .. }) && live.number() > known.number() {
            let known = self.hindsight.take().into_iter().flat_map(|it| it.approvals);
            let approvals = known.chain(approvals.iter().copied()).collect();
            self.hindsight = Some(Hindsight { live: live.clone(), approvals });
        }
    }

    /// The epoch that a proposal would bring.
    pub fn next(&self) -> Option<&Epoch> {
        match &self.act {
            Act::Propose { next, .. } => Some(next),
            Act::VoteOnProposal { proposal, .. } => Some(&proposal.body.next),
            _ => None,
        }
    }

    /// The epoch that it proposes or approves.
    pub(super) fn backed(&self) -> Option<&Epoch> {
        let backs = matches!(
            self.act,
            Act::Propose { .. } | Act::VoteOnProposal { choice: Choice::Approve, .. }
        );
        self.next().filter(|_| backs)
    }

    /// The key that it says is stolen, or was drafted to stop.
    pub fn stolen(&self) -> Option<PublicKey> {
        let terms = match &self.act {
            Act::Report { stolen } => return Some(*stolen),
            Act::Propose { terms, .. } => Some(terms),
            Act::VoteOnProposal { proposal, .. } => Some(&proposal.body.terms),
            _ => None,
        };
        let is_marked = terms.is_some_and(|it| it.nonce.0.starts_with(EVERYWHERE));
        self.newly_revoked().next().filter(|_| is_marked).or(self.against)
    }

    /// The keys that it would revoke.
    pub(super) fn newly_revoked(&self) -> impl Iterator<Item = PublicKey> {
        self.backed().into_iter().flat_map(|next| {
            let keys = self.epoch.keys().chain(&next.config().revoked);
            keys.filter(|key| next.has_revoked(key) && !self.epoch.has_revoked(key)).copied()
        })
    }

    /// Has this proposal say that its revocation is one of a job which spans all committees.
    pub(crate) fn mark_as_part_of_revocation(&mut self) {
        if let Act::Propose { terms, .. } = &mut self.act {
            terms.nonce.0[..EVERYWHERE.len()].copy_from_slice(EVERYWHERE);
        }
    }

    /// Where the names of its signers are found.
    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        std::iter::once(&*self.epoch).chain(self.next())
    }

    /// Checks that the parts belong together, and the signatures to them.
    pub fn check(&self) -> Result<()> {
        let epoch = &*self.epoch;
        let sound = match &self.act {
            Act::Found => epoch.number() == 1,
            Act::Open { .. } => self.signatures.len() <= 1,
            Act::Propose { next, .. } => next.follows(epoch) && self.signatures.len() <= 1,
            Act::VoteOnDecision { open: Signed { body, signature }, .. } => {
                (body.committee, body.genesis) == (epoch.committee(), epoch.genesis())
                    && body.opener.verify(&body.message(), signature)
            }
            Act::VoteOnProposal { proposal: Signed { body, signature }, .. } => {
                body.next.follows(epoch) && body.proposer.verify(&body.message(), signature)
            }
            Act::VoteUnseen { choice, .. } => matches!(choice, Choice::Reject | Choice::Withdraw),
            Act::Report { .. } => true,
            Act::Order { .. } => epoch.committee() == Name::fleet(),
        };
        let has_its_reason =
            |by: &Endorsement| by.signature.reason() == self.reason.as_ref().map(Reason::as_str);
        let may_say_why = matches!(
            self.act,
            Act::VoteOnDecision { choice: Choice::Reject, .. }
                | Act::VoteUnseen { choice: Choice::Reject, .. }
        );
        if !sound
            || self.reason.is_some() && !may_say_why
            || !self.signatures.iter().all(has_its_reason)
        {
            return Err(unverified("the request was altered, or belongs to another epoch"));
        }
        match self.signatures.iter().find(|by| !by.key.verify(&self.message(by.key), &by.signature))
        {
            Some(by) => Err(unverified(format!(
                "the signature of {} is not for this request",
                words::holder(&by.key, self.epochs())
            ))),
            None => Ok(()),
        }
    }

    /// Whether the service would count a signature by `key`.
    pub fn may_sign(&self, key: &PublicKey) -> Result<(), Refusal> {
        let (member, epoch) = (self.epoch.member(key), self.epoch.number());
        let (allowed, refusal) = match &self.act {
            Act::Found => (self.epoch.holds(key), Refusal::invalid("this key is not a founder's")),
            Act::Report { .. } => (self.epoch.holds(key), Refusal::NotAVoter { epoch }),
            Act::Open { .. } => {
                (member.is_some_and(|it| it.may_open), Refusal::NotAnOpener { epoch })
            }
            Act::VoteOnDecision { choice: Choice::Withdraw, open } => {
                let may_stop = self.stop && self.epoch.is_stopper(key);
                (may_stop || open.body.opener == *key, Refusal::NotTheAuthor)
            }
            Act::VoteUnseen { .. } if key.algorithm() == Algorithm::Ethereum => {
                (false, Refusal::invalid("a wallet signs a vote only with the decision's payload"))
            }
            Act::VoteUnseen { choice: Choice::Withdraw, opener, .. } => {
                (self.stop && self.epoch.is_stopper(key) || opener == key, Refusal::NotTheAuthor)
            }
            Act::VoteUnseen { .. } => (self.epoch.decides(key), Refusal::NotAVoter { epoch }),
            Act::VoteOnProposal { choice: Choice::Withdraw, proposal } => {
                (proposal.body.proposer == *key, Refusal::NotTheAuthor)
            }
            Act::Propose { .. } if self.may_be_recovery() => {
                (self.epoch.may_propose(key), Refusal::NotAVoter { epoch })
            }
            Act::VoteOnProposal { choice: Choice::Approve | Choice::Reject, proposal } => (
                Succession::of(&self.epoch, &proposal.body).has_a_say(key),
                Refusal::NotAVoter { epoch },
            ),
            Act::VoteOnDecision { open, .. } => (
                self.epoch.jury(&open.body).is_ok_and(|it| it.has(key)),
                Refusal::NotAVoter { epoch },
            ),
            _ => (self.epoch.weight_of(key) > 0, Refusal::NotAVoter { epoch }),
        };
        if allowed { Ok(()) } else { Err(refusal) }
    }

    /// Has whoever signs this proposal in a file approve it too, and lets that be a guardian
    /// unless it freezes or revokes.
    pub fn ask_any_proposer_to_approve(&mut self) {
        if let Act::Propose { terms, next } = &mut self.act {
            let (old, new) = (self.epoch.config(), next.config());
            let is_urgent = new.frozen && !old.frozen
                || new.revoked != old.revoked
                || self.epoch.keys().any(|key| next.has_revoked(key));
            if !is_urgent {
                terms.nonce.0[..ANY_PROPOSER.len()].copy_from_slice(ANY_PROPOSER);
            }
            self.approve = true;
        }
    }

    /// Whether a guardian may be its proposer. Not in a file that retires a key, where that would
    /// turn an urgent change into one that waits.
    pub fn may_be_recovery(&self) -> bool {
        let is_marked = |terms: &Terms| terms.nonce.0.starts_with(ANY_PROPOSER);
        matches!(&self.act, Act::Propose { terms, .. } if !self.approve || is_marked(terms))
    }

    /// Whether any of `keys` could approve this open or proposal, once the first that may has made it.
    pub fn may_be_approved_by(&self, keys: &[PublicKey]) -> bool {
        if !matches!(self.act, Act::Open { .. }) {
            return keys.iter().any(|key| self.epoch.may_propose(key));
        }
        match keys.iter().find_map(|opener| self.epoch.jury(&self.open(*opener)).ok()) {
            Some(jury) => keys.iter().any(|key| jury.has(key)),
            None => keys.iter().any(|key| self.epoch.decides(key)),
        }
    }

    fn has_one_author(&self) -> bool {
        matches!(self.act, Act::Open { .. } | Act::Propose { .. })
    }

    /// Of several keys, the first that may is the author. Anything else takes them all.
    pub fn check_signers(&self, keys: &[PublicKey]) -> Result<()> {
        if self.has_one_author() && keys.iter().any(|key| self.may_sign(key).is_ok()) {
            return Ok(());
        }
        keys.iter().try_for_each(|key| self.may_sign(key)).map_err(|why| foreseen(why, self))
    }

    /// Whether the signatures of `keys` are enough to submit.
    pub fn check_complete(&self, keys: &[PublicKey]) -> Result<()> {
        let config = self.epoch.config();
        let absent = || {
            let is_absent = |key| !keys.contains(key) && self.may_sign(key).is_ok();
            Vec::from_iter(config.holders().filter(|(_, key)| is_absent(key)).map(|(name, _)| name))
        };
        let weight = self.epoch.weight_among(keys);
        Err(usage(match self.act {
            Act::Found if !absent().is_empty() => {
                format!("every founder must sign; missing: {}", words::list(absent()))
            }
            Act::Order { .. } if weight < config.threshold => format!(
                "the order has {weight} of the {} approvals that it needs; not yet signed: {}",
                config.threshold,
                words::list(absent())
            ),
            _ if keys.is_empty() => "it is not signed".into(),
            _ => return Ok(()),
        }))
    }

    /// The keys that have signed.
    pub fn signed_by(&self) -> Vec<PublicKey> {
        self.signatures.iter().map(|by| by.key).collect()
    }

    /// Adds a signature, unless it has this key's, or has its one author.
    pub fn sign(&mut self, signer: &dyn Signer) -> Result<()> {
        let key = signer.public_key();
        if self.takes(&key) {
            self.check_policies()?;
            let open = match &self.act {
                Act::Open { .. } => Some(self.open(key).canonical_bytes()),
                Act::VoteOnDecision { open, .. } => Some(open.body.canonical_bytes()),
                _ => None,
            };
            let sign = |message: &[u8]| signer.sign_about(message, open.as_deref());
            let signature = match &self.reason {
                None => sign(&self.message(key))?,
                Some(why) => sign(&why.message(&self.message(key))?)?.with_reason(why)?,
            };
            self.signatures.push(Endorsement { key, signature });
        }
        Ok(())
    }

    fn takes(&self, key: &PublicKey) -> bool {
        self.signatures.iter().all(|by| by.key != *key && !self.has_one_author())
    }

    /// Takes the signatures of `other` if it is a copy of this, signed elsewhere.
    pub fn merge(&mut self, other: &Self) -> bool {
        let same = self.epoch.hash() == other.epoch.hash()
            && self.act == other.act
            && self.reason == other.reason;
        // Each copy has brought approvals of its own proposal.
        if self.approve && !self.signatures.is_empty() && !other.signatures.is_empty() {
            return same && self.signatures == other.signatures;
        }
        for by in other.signatures.iter().filter(|_| same) {
            if self.takes(&by.key) {
                self.signatures.push(by.clone());
            }
        }
        same
    }

    /// The decision or proposal that this is about, once it has an author.
    pub fn item(&self) -> Option<(Subject, Id)> {
        let author = self.signatures.first().map(|by| by.key);
        Some(match &self.act {
            Act::Open { .. } => (Subject::Decision, self.open(author?).id()),
            Act::Propose { terms, next } => {
                (Subject::Proposal, proposal(author?, terms, next).id())
            }
            Act::VoteOnDecision { open, .. } => (Subject::Decision, open.body.id()),
            Act::VoteUnseen { id, .. } => (Subject::Decision, *id),
            Act::VoteOnProposal { proposal, .. } => (Subject::Proposal, proposal.body.id()),
            Act::Found | Act::Report { .. } | Act::Order { .. } => return None,
        })
    }

    /// The bytes that `key` signs, unless it gives a reason.
    pub(super) fn message(&self, key: PublicKey) -> Vec<u8> {
        let vote = |subject, id, choice| {
            Vote::message_for(subject, &self.epoch.hash(), &id, choice).into()
        };
        match &self.act {
            Act::Found => self.epoch.founding_message(),
            Act::Report { stolen } => Report::message_for(&self.epoch, stolen),
            Act::Open { .. } => self.open(key).message(),
            Act::Propose { terms, next } => proposal(key, terms, next).message(),
            Act::VoteOnDecision { choice, open } => {
                vote(Subject::Decision, open.body.id(), *choice)
            }
            Act::VoteUnseen { choice, id, .. } => vote(Subject::Decision, *id, *choice),
            Act::VoteOnProposal { choice, proposal } => {
                vote(Subject::Proposal, proposal.body.id(), *choice)
            }
            Act::Order { order, deadline_ms, restore } => {
                self.order(order, *deadline_ms, *restore).message()
            }
        }
    }

    /// What to send, in order.
    pub fn requests(&self) -> Vec<Request> {
        let each = |request: &dyn Fn(&Endorsement) -> Request| {
            self.signatures.iter().map(request).collect()
        };
        let votes = |subject, id, choice| {
            each(&|by| {
                Request::Vote(Vote {
                    committee: self.epoch.committee(),
                    subject,
                    id,
                    epoch_hash: self.epoch.hash(),
                    choice,
                    voter: by.key,
                    signature: by.signature.clone(),
                })
            })
        };
        match &self.act {
            Act::Found => {
                let (epoch, founders) = (self.epoch.clone(), self.signatures.clone());
                vec![Request::Found(Link::genesis(epoch, founders).into())]
            }
            Act::Open { .. } => each(&|by| {
                let body = self.open(by.key);
                Request::Open(Signed { body, signature: by.signature.clone() }.into())
            }),
            Act::Propose { terms, next } => each(&|by| {
                let body = proposal(by.key, terms, next);
                Request::Propose(Signed { body, signature: by.signature.clone() }.into())
            }),
            Act::VoteOnDecision { choice, open } => {
                votes(Subject::Decision, open.body.id(), *choice)
            }
            Act::VoteUnseen { choice, id, .. } => votes(Subject::Decision, *id, *choice),
            Act::Report { stolen } => {
                each(&|by| Request::Report(Report::new(&self.epoch, *stolen, by.clone()).into()))
            }
            Act::VoteOnProposal { choice: Choice::Approve, proposal } if self.whole => {
                let (proposal, approvals) = (proposal.clone(), self.signatures.clone());
                vec![Request::Enact(Approved { proposal, approvals }.into())]
            }
            Act::VoteOnProposal { choice, proposal } => {
                votes(Subject::Proposal, proposal.body.id(), *choice)
            }
            Act::Order { order, deadline_ms, restore } => {
                vec![Request::Order(self.order(order, *deadline_ms, *restore).into())]
            }
        }
    }

    /// The approval of this open or proposal, once it is signed. `judge` is the epoch that counts it.
    pub fn approval(&self, judge: Arc<Epoch>) -> Option<Self> {
        let choice = Choice::Approve;
        let act = match self.requests().pop()? {
            Request::Open(open) => Act::VoteOnDecision { choice, open: *open },
            Request::Propose(proposal) => Act::VoteOnProposal { choice, proposal: *proposal },
            _ => return None,
        };
        Some(Self { policies: self.policies.clone(), ..Self::new(judge, act) })
    }

    /// Whether this approves a proposal, and needs no signature but those of `keys` to pass it.
    pub fn passes_with(&self, keys: &[PublicKey]) -> bool {
        matches!(&self.act, Act::VoteOnProposal { choice: Choice::Approve, proposal }
            if Succession::of(&self.epoch, &proposal.body).tally(keys).passes())
    }

    fn open(&self, opener: PublicKey) -> Open {
        let Act::Open { terms, payload, reference, rule } = self.act.clone() else {
            unreachable!("it is asked only of an open")
        };
        let (committee, genesis) = (self.epoch.committee(), self.epoch.genesis());
        Open { committee, genesis, opener, terms, payload, reference, rule }
    }

    fn order(&self, order: &Order, deadline_ms: Millis, restore: Option<Hash>) -> SignedOrder {
        let (epoch_hash, approvals) = (self.epoch.hash(), self.signatures.clone());
        SignedOrder { order: order.clone(), epoch_hash, deadline_ms, approvals, restore }
    }
}

fn proposal(proposer: PublicKey, terms: &Terms, next: &Arc<Epoch>) -> Proposal {
    Proposal { next: next.clone(), proposer, terms: *terms }
}
