//! What members show a restored fleet, truly or not, and what a restore must keep.
//!
//! A forged epoch needs no judge here. Nobody proposed it, so the checker objects once it is read.

use crate::client::Client;
use crate::keys::secret;
use crate::{World, configs, operator, pick};
use quorate_crypto::SecretKey;
use quorate_observer::Upset;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Answer, Choice, Endorsement, Epoch, Failure, Id, Link, Name, Nonce, Pardon, Proposal, Refusal,
    Reply, Request, Subject, Succession, Terms, Vote, Wait,
};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use strum::VariantArray;

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(crate) enum Forgery {
    /// A true chain, whose last link has one more approval: a stranger's, or the same one again.
    Padded,
    /// Every member signs a takeover, and someone who never ran a node of a lost fleet vouches for it.
    Unvouched,
    /// A lost node's key vouches for a takeover that no member has approved.
    Unapproved,
    /// The same key and every member, against an epoch that the restored fleet has made.
    TooLate,
}

#[derive(Default)]
pub(crate) struct Proofs {
    /// The longest chain that members have read of each committee.
    latest: BTreeMap<Name, Arc<Chain>>,
    /// The same at the last restore.
    saved: BTreeMap<Name, Arc<Chain>>,
    /// Committees that nobody has tried to found or rotate since, so that their proofs must be taken.
    untouched: BTreeSet<Name>,
    /// No such try can succeed.
    pub is_on_hold: bool,
    /// What had been reported when the last backup began, and the last that was restored.
    backed_up: BTreeMap<Id, Outcome>,
    restored: BTreeMap<Id, Outcome>,
    /// What an earlier restore may have lost, so that no later backup need hold it.
    lost: BTreeSet<Id>,
    forged: Vec<Arc<Chain>>,
}

impl Proofs {
    pub fn note_backup(&mut self, outcomes: &BTreeMap<Id, Outcome>) {
        self.backed_up = outcomes.clone();
        self.backed_up.retain(|id, _| !self.lost.contains(id));
    }

    /// Returns the chains that members hold.
    pub fn note_restore<'a>(&mut self, items: impl Iterator<Item = &'a Id>) -> Vec<Arc<Chain>> {
        self.restored = std::mem::take(&mut self.backed_up);
        self.lost.extend(items.filter(|id| !self.restored.contains_key(id)));
        self.saved = std::mem::take(&mut self.latest);
        self.untouched = self.saved.keys().copied().collect();
        self.saved.values().cloned().collect()
    }

    pub fn note_sent(&mut self, request: &Request) {
        if let (
            Request::Found(_) | Request::Propose(_) | Request::Enact(_) | Request::Report(_),
            Some(name),
        ) = (request, request.committee())
            && !self.is_on_hold
        {
            self.untouched.remove(&name);
        }
    }

    pub fn note_closing(&mut self) {
        (self.is_on_hold, self.untouched) = (false, BTreeSet::new());
    }

    pub fn prove(&self, world: &mut World, client: &mut Client, committee: Name) {
        if let Some(chain) = self.saved.get(&committee) {
            client.send(world, 300, Request::Prove(chain.clone()));
        }
    }

    /// `parent` `is_new` if the fleet has activated it by a vote since its last restore.
    pub fn forge(&mut self, world: &mut World, client: &mut Client, parent: &Epoch, is_new: bool) {
        let (committee, forgery) = (parent.committee(), pick(&mut world.rng, Forgery::VARIANTS));
        let chain = match (forgery, world.lost_key()) {
            (Forgery::Padded, _) => self.saved.get(&committee).and_then(|it| padded(world, it)),
            (Forgery::Unvouched, _) => {
                let vouchers = [operator(1).0, world.key(0)];
                let voucher = pick(&mut world.rng, &vouchers);
                Some(takeover(world, parent, true, voucher))
            }
            (Forgery::Unapproved, Some(key)) => Some(takeover(world, parent, false, key)),
            (Forgery::TooLate, Some(key)) if is_new => Some(takeover(world, parent, true, key)),
            (Forgery::Unapproved | Forgery::TooLate, _) => None,
        };
        if let Some(chain) = chain {
            client.summary.note("forgeries", forgery);
            let chain = Arc::new(chain);
            self.forged.push(chain.clone());
            client.send(world, 0, Request::Prove(chain));
        }
    }

    /// Whether a forgery is on its way.
    pub fn is_forging(&self, client: &Client) -> bool {
        client.awaits(|it| matches!(it, Request::Prove(chain) if self.forged.contains(chain)))
    }

    /// # Panics
    /// If a true proof is refused without cause, or the restore has lost what its backup held.
    pub fn handle_answer(
        &mut self,
        world: &mut World,
        client: &mut Client,
        request: &Request,
        answer: &Answer,
    ) {
        match (request, answer) {
            (Request::Chain { committee, .. }, Ok(Reply::Chain(chain)))
                if world.has_signed(&chain.receipt) =>
            {
                let latest = self.latest.get(committee).filter(|it| it.live > chain.live);
                self.latest.insert(
                    *committee,
                    latest.cloned().unwrap_or_else(|| Chain::clone(chain).into()),
                );
            }
            (Request::Prove(chain), Ok(_) | Err(Failure::Refused(_))) => {
                self.follow_up(world, client, chain, answer)
            }
            (Request::Certificate { id, .. }, Ok(_) | Err(Failure::Refused(_))) => {
                let kept = self.restored.get(id).filter(|it| **it != Outcome::Interrupted);
                let is_kept = |outcome: &Outcome| match answer {
                    Ok(
                        Reply::Certificate(certificate)
                        | Reply::HeldCertificate { certificate, .. },
                    ) => certificate.outcome == *outcome,
                    _ => *answer == Err(Refusal::PastRetention.into()),
                };
                assert!(kept.is_none_or(is_kept), "{id} was {kept:?} in the backup: {answer:?}");
            }
            _ => {}
        }
    }

    fn follow_up(&self, world: &mut World, client: &mut Client, chain: &Chain, answer: &Answer) {
        let last = chain.links.last().expect("a chain has a link");
        let committee = last.epoch().committee();
        if self.saved.get(&committee).is_some_and(|saved| **saved == *chain) {
            client.summary.add("proofs", if answer.is_ok() { "taken" } else { "refused" }, 1);
            let shard = committee.shard(world.scenario.shards);
            let is_due = self.untouched.contains(&committee)
                && !client.upsets.has_befallen(shard, Upset::Clocks);
            let is_live = matches!(answer, Ok(Reply::Committee(it)) if it.epoch.number() >= last.epoch().number());
            assert!(is_live || !is_due, "the true chain of {committee} got {answer:?}");
        }
        client.send(world, 0, Request::Committee { committee });
        client.send(world, 0, Request::Chain { committee, from: 1, limit: 1000, times: false });
        if let Link::Rotation { proposal, .. } = &**last {
            let (subject, id) = (Subject::Proposal, proposal.body.id());
            client.send(
                world,
                0,
                Request::Item { committee, subject, id, wait_ms: 0, generation_id: None },
            );
        }
    }
}

fn approval(proposal: &Proposal, key: &SecretKey) -> Endorsement {
    let (parent, id) = (proposal.next.parent(), proposal.id());
    Endorsement::new(key, &Vote::message_for(Subject::Proposal, &parent, &id, Choice::Approve))
}

fn padded(world: &mut World, chain: &Chain) -> Option<Chain> {
    let mut chain = chain.clone();
    let Link::Rotation { proposal, approvals, .. } = Arc::make_mut(chain.links.last_mut()?) else {
        return None;
    };
    let stranger = approval(&proposal.body, world.key(0));
    approvals.push(pick(&mut world.rng, &[stranger, approvals[0].clone()]));
    Some(chain)
}

/// A successor that was never proposed, and that would have run if it had been.
fn takeover(world: &mut World, parent: &Epoch, is_approved: bool, voucher: &SecretKey) -> Chain {
    let (now, mut config) = (world.time_of_day(), configs::plain());
    config.max_life_ms -= 1;
    let nonce = Nonce(world.rng.random());
    let reported = parent.config().reported.as_ref().map(|it| it.key.into());
    let pardon = Pardon::after(parent, reported, nonce);
    let next = Arc::new(parent.settling(config, pardon).expect("a valid epoch"));
    let terms = Terms {
        generation: 12_345,
        generation_id: None,
        nonce,
        submit_by_ms: now,
        deadline_ms: now,
    };
    let proposer = parent.members().iter().find(|it| it.weight > 0).expect("a voter").key;
    let proposal = Proposal { next: next.clone(), proposer, terms };
    let signers = BTreeSet::from_iter(
        parent.members().iter().filter(|it| it.weight > 0).map(|it| &it.key).chain(next.keys()),
    );
    let approvals =
        signers.into_iter().filter(|_| is_approved).map(|key| approval(&proposal, secret(key)));
    let (approvals, delay_ms) = (approvals.collect(), Succession::of(parent, &proposal).delay_ms());
    let link = Arc::new(Link::Rotation {
        proposal: proposal.sign(secret(&proposer)),
        approvals,
        wait: delay_ms.map(|delay_ms| Wait { approved_ms: now - delay_ms, vetoes: Vec::new() }),
        activated_ms: Some(now),
    });
    let sign = |message: &[u8]| Endorsement::new(voucher, message);
    Chain::page(next.number(), 1, true, next.number(), |_| Ok(link.clone()), sign)
        .expect("one link")
}
