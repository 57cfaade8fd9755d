//! A committee, and soundly signed requests about it.

use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::*;

pub const NETWORK: Hash = Hash([7; 32]);
pub const TALLY: Tally = Tally {
    epoch: 1,
    outcome: Outcome::Open,
    approvals: 1,
    rejections: 0,
    threshold: 2,
    clearance: None,
};
const TERMS: Terms = Terms {
    generation: 0,
    generation_id: None,
    nonce: Nonce::ZERO,
    submit_by_ms: 1,
    deadline_ms: 2,
};

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn treasury() -> Name {
    "treasury".parse().unwrap()
}

pub fn genesis() -> Epoch {
    let alice = Member::voter("alice".parse().unwrap(), key(1).public_key());
    Epoch::first(NETWORK, treasury(), Config::new(vec![alice], 1)).unwrap()
}

pub fn first_epoch(name: &str, members: u8) -> Epoch {
    let member = |seed| Member::voter(format!("m{seed}").parse().unwrap(), key(seed).public_key());
    let config = Config::new((1..=members).map(member).collect(), 1);
    Epoch::first(NETWORK, name.parse().unwrap(), config).unwrap()
}

pub fn found(name: &str) -> Request {
    Request::Found(Link::found(first_epoch(name, 1), [&key(1)]).into())
}

pub fn vote() -> Vote {
    Vote::sign(Subject::Decision, &genesis(), Id::ZERO, Choice::Approve, &key(1))
}

pub fn forged_vote() -> Vote {
    Vote { choice: Choice::Reject, ..vote() }
}

pub fn open(payload_bytes: usize) -> Signed<Open> {
    let (opener, payload) = (key(1).public_key(), Payload(vec![0; payload_bytes].into()));
    Open {
        committee: treasury(),
        genesis: genesis().hash(),
        opener,
        terms: TERMS,
        payload,
        reference: None,
        rule: None,
    }
    .sign(&key(1))
}

pub fn proposal(parent: &Epoch) -> Signed<Proposal> {
    let next = parent.successor(parent.config().clone()).unwrap().into();
    Proposal { next, proposer: key(1).public_key(), terms: TERMS }.sign(&key(1))
}

pub fn rotation(parent: &Epoch) -> Link {
    let proposal = proposal(parent);
    let vote = Vote::sign(Subject::Proposal, parent, proposal.body.id(), Choice::Approve, &key(1));
    let approvals = vec![Endorsement { key: vote.voter, signature: vote.signature }];
    Link::rotation(proposal, approvals)
}

pub fn read() -> Request {
    Request::Committee { committee: treasury() }
}

pub fn wait() -> Request {
    let (subject, wait_ms) = (Subject::Decision, MAX_WAIT_MS);
    Request::Item { committee: treasury(), subject, id: Id::ZERO, wait_ms, generation_id: None }
}
