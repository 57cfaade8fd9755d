//! Promise R: a copy of a request that was refused for good changes nothing, however late it comes.

use crate::reports::{DELAY_MS, locked, public};
use crate::shard::{Item, LIFE_MS, Shard, VERIFIER, config, key};
use quorate_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const KEYS: [char; 6] = ['a', 'b', 'c', 'd', 'e', 'f'];

struct Run {
    shard: Shard,
    rng: StdRng,
    items: Vec<Item>,
    proposals: Vec<Signed<Proposal>>,
    epochs: Vec<std::sync::Arc<Epoch>>,
}

impl Run {
    fn anyone(&mut self) -> char {
        *KEYS.choose(&mut self.rng).unwrap()
    }

    fn some(&mut self, share: f64) -> String {
        KEYS.iter().filter(|_| self.rng.random_bool(share)).collect()
    }

    /// Mostly the live one.
    fn epoch(&mut self) -> std::sync::Arc<Epoch> {
        let live = self.shard.live();
        self.epochs.push(live.clone());
        if self.rng.random_bool(0.9) {
            live
        } else {
            self.epochs.choose(&mut self.rng).unwrap().clone()
        }
    }

    fn proposal(&mut self) -> Option<Signed<Proposal>> {
        let (parent, by, pardoned) = (self.epoch(), self.anyone(), self.some(0.4));
        let mut members = self.some(0.9);
        members.retain(|it| !parent.has_revoked(&public(it)));
        let mut next = Config { frozen: self.rng.random_bool(0.3), ..config(&members, 2) };
        let leavers = KEYS.into_iter().filter(|it| !members.contains(*it));
        next.revoked.extend(leavers.filter(|_| self.rng.random_bool(0.2)).map(public));
        let next = if self.rng.random_bool(0.3) { locked(next) } else { next };
        let terms = self.shard.terms();
        let size = if self.rng.random_bool(0.1) { MAX_PARDONED } else { pardoned.len() };
        let filling = (1..u64::MAX).map(|it| Suspect::Fingerprint(Fingerprint(it.to_be_bytes())));
        let pardoned = pardoned.chars().map(|it| public(it).into()).chain(filling).take(size);
        let pardon = Pardon::after(&parent, pardoned, terms.nonce);
        let next = parent.settling(next, pardon.filter(|_| self.rng.random())).ok()?.into();
        let signed = Proposal { next, proposer: public(by), terms }.sign(key(by));
        self.items.push(Item { subject: Subject::Proposal, id: signed.body.id(), epoch: parent });
        self.proposals.push(signed.clone());
        Some(signed)
    }

    fn request(&mut self) -> Option<Request> {
        let by = self.anyone();
        Some(match self.rng.random_range(0..20) {
            0 | 1 => {
                let reference = ["", "w-1", "w-2"].choose(&mut self.rng)?.parse().ok();
                // This harness screens no reference against the archive.
                let reference = reference.filter(|_| self.shard.disk.parts.is_empty());
                let payload = Payload(vec![self.rng.random_range(0..2)].into());
                let open = Open { reference, payload, ..self.shard.opening(by).body }.sign(key(by));
                let epoch = self.epoch();
                self.items.push(Item { subject: Subject::Decision, id: open.body.id(), epoch });
                Request::Open(open.into())
            }
            2..=4 => Request::Propose(self.proposal()?.into()),
            5..=7 => {
                let proposal = match self.rng.random_bool(0.2) {
                    true => self.proposal()?,
                    false => self.proposals.last()?.clone(),
                };
                Request::Enact(Approved::by(proposal, self.some(0.65).chars().map(key)).into())
            }
            8 => {
                Request::Report(Report::sign(&self.epoch(), public(self.anyone()), key(by)).into())
            }
            _ => {
                use Choice::*;
                let choice = [Approve, Approve, Approve, Reject, Reject, Veto, Withdraw];
                let recent = &self.items[self.items.len().saturating_sub(2)..];
                recent.choose(&mut self.rng)?.vote(by, *choice.choose(&mut self.rng)?)
            }
        })
    }

    /// Everything that a request can change.
    fn view(&mut self) -> [Result<Reply, Refusal>; 3] {
        let (committee, limit) = (self.shard.name, MAX_PAGE);
        let pending = Request::Pending { topic: Topic::Committee(committee), after: None, limit };
        let events =
            Request::Events { topic: Topic::Committee(committee), after: None, wait_ms: 0 };
        [pending, events, Request::Reports { committee }].map(|it| self.shard.run(it))
    }
}

#[test]
fn no_copy_of_a_request_that_was_refused_for_good_takes_effect_after_any_later_step() {
    let mut seen = BTreeSet::new();
    for seed in 0..60 {
        let (shard, rng) = (Shard::new("abcde", 3), StdRng::seed_from_u64(seed));
        let (items, proposals, epochs) = Default::default();
        let (mut run, mut refused) = (Run { shard, rng, items, proposals, epochs }, Vec::new());
        for _ in 0..150 {
            match run.rng.random_range(0..60) {
                0 => run.shard.serve(DELAY_MS + LIFE_MS),
                1 if seed % 2 == 0 => run.shard.restart(),
                _ => {}
            }
            let Some(request) = run.request() else { continue };
            let before = run.view();
            let answer = run.shard.answer_together(vec![request.clone()]).remove(0);
            if let Err(Failure::Unknown(why)) = &answer {
                assert!(why.to_string().contains("kept until the deadline"), "seed {seed}: {why}");
            }
            let Err(Failure::Refused(refusal)) = answer else {
                let before = run.view();
                for (request, refusal) in &refused {
                    run.shard.run_unchecked(request);
                    assert!(
                        run.view() == before,
                        "seed {seed}: after `{refusal}`, {request:?} ran"
                    );
                }
                continue;
            };
            assert!(run.view() == before, "seed {seed}: `{refusal}`, yet {request:?} ran");
            let failure = Failure::from(refusal.clone());
            let is_admitted = admit(vec![request.clone()], &VERIFIER).all(|it| it.is_ok());
            if is_admitted && failure.clone().with_copy_in_flight(&request) == failure {
                let name = |it: String| it.split(['(', ' ']).next().unwrap().to_owned();
                seen.insert([format!("{request:?}"), format!("{refusal:?}")].map(name).join(" "));
                refused.push((request, refusal));
            }
        }
    }
    for pair in [
        "Enact AlreadyVoted",
        "Enact Invalid",
        "Enact Reported",
        "Enact Stale",
        "Open ReferenceTaken",
        "Propose NotAVoter",
        "Propose Reported",
        "Propose Stale",
        "Vote AlreadyApproved",
        "Vote AlreadyVoted",
        "Vote DecisionEnded",
        "Vote NotAVoter",
        "Vote NotTheAuthor",
        "Vote ProposalEnded",
    ] {
        assert!(seen.contains(pair), "no run has met {pair}: {seen:?}");
    }
}
