//! What one seed draws: the members' acts, the thief's, and the faults.

use crate::fleet::*;
use crate::judge::{Decision, Judge, Read};
use crate::machine::Machine;
use quorate_crypto::{PublicKey, SecretKey};
use quorate_gate_api::{self as api, Act, Bid, Fate, Offer, Standing, Verdict};
use quorate_policy::{Address, Amount, Transfer};
use quorate_protocol::attestation::Attestation;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

const STEPS: usize = 200;

/// What a relay asks for on one read: decisions to vote on or pay, and fees to raise.
type Work = (Vec<Certificate>, Vec<Reference>);

pub struct Story {
    rng: StdRng,
    fleet: Fleet,
    machine: Machine,
    judge: Judge,
    /// The operator whose key the thief has: a person, the backend, or the gate as a member.
    stolen: usize,
    /// Whether the run may lose the gate's record.
    loses_record: bool,
    /// Whether it may lose the fleet's data. If it loses both, a reference that is opened again looks new to
    /// everyone, so nobody opens one again.
    loses_data: bool,
    has_lost_record: bool,
    /// The case that a payment would now be.
    aftermath: Option<&'static str>,
    /// The decisions, oldest first.
    ids: Vec<Id>,
    /// All that the thief has ever seen, to show again when it suits him.
    certificates: BTreeMap<Id, Vec<Certificate>>,
    votes: Vec<Vote>,
    attestations: [Vec<(Attestation, Read)>; 2],
}

impl Story {
    pub fn new(seed: u64) -> Self {
        let (mut rng, fleet) = (StdRng::seed_from_u64(seed), Fleet::new(seed));
        let (stolen, loses_record) =
            (*[3, BACKEND, BACKEND, GATE].choose(&mut rng).unwrap(), rng.random_ratio(1, 3));
        let loses_data = !loses_record || rng.random();
        let (machine, (judge, ids, certificates, votes, attestations)) =
            (Machine::new(&fleet), Default::default());
        Self {
            rng,
            fleet,
            machine,
            judge,
            stolen,
            loses_record,
            loses_data,
            has_lost_record: false,
            aftermath: None,
            ids,
            certificates,
            votes,
            attestations,
        }
    }

    /// Returns the cases that it reached.
    pub fn run(mut self) -> BTreeSet<&'static str> {
        for _ in 0..STEPS {
            self.step();
        }
        self.check_that_it_still_pays();
        self.lose_approvals();
        self.lose_a_late_stop();
        if self.chance(2) {
            self.stop_a_forgotten_reference();
        }
        self.speed_the_shards_clocks();
        self.judge.cases
    }

    fn step(&mut self) {
        let vault = self.rng.random_range(0..2);
        match (self.rng.random_range(0..100), self.some_decision()) {
            (0..22, _) | (_, None) => drop(self.open_something(vault)),
            (22..28, Some(id)) => self.approve(id),
            (28..32, Some(id)) => self.withdraw(id),
            (32, _) => self.raise_all(vault),
            (33..35, _) if PEOPLE.contains(&self.stolen) => self.revoke_in_a_wait(vault),
            (35..37, _) => self.lose_an_ending(vault),
            (37, _) => self.pay_late(vault),
            (38, _) => self.forge_an_approval(vault),
            (33..62, Some(id)) => self.push(id),
            (62..64, _) => self.hoard(vault),
            (64..68, Some(id)) => self.replay(id),
            (68..71, _) => {
                self.votes.choose(&mut self.rng).cloned().into_iter().for_each(|it| self.cast(it))
            }
            (71, _) if PEOPLE.contains(&self.stolen) => self.vote_too_late(vault),
            (71..78, _) => self.govern(vault),
            (78..84, _) => {
                let span_ms = *[300, 1500, 4000, 12_000].choose(&mut self.rng).unwrap();
                self.sleep(span_ms);
            }
            (84..86, _) => self.mislead(vault),
            (86..89, _) => self.race_a_loss(vault),
            _ => self.fault(vault),
        }
    }

    fn chance(&mut self, one_in: u32) -> bool {
        self.rng.random_ratio(1, one_in)
    }

    fn sleep(&mut self, span_ms: Millis) {
        self.fleet.script.world.sleep(span_ms);
        self.machine.idle(&self.fleet);
    }

    /// Most often a recent one.
    fn some_decision(&mut self) -> Option<Id> {
        let count = if self.chance(4) { usize::MAX } else { 4 };
        self.ids.iter().rev().take(count).choose(&mut self.rng).copied()
    }

    // The members, and the thief as one of them.

    fn open_something(&mut self, vault: usize) -> Option<Id> {
        let tier = usize::from(self.chance(2));
        let amount =
            if self.chance(12) { 3500 } else { TIERS[tier].1 / self.rng.random_range(1..3) };
        let to = *[ACME, ACME, ACME, ACME, BOLT, BOLT, Address([0x66; 20])]
            .choose(&mut self.rng)
            .unwrap();
        // A backend repeats an open after a loss, and a thief puts another payload under an old reference.
        let again = self
            .some_decision()
            .filter(|_| self.chance(4) && !(self.loses_record && self.loses_data))
            .map(|id| self.judge.decisions[&id].clone());
        let (vault, reference) = again.map_or((vault, None), |it| (it.vault, it.open.reference));
        let opener = if self.stolen != GATE && self.chance(3) { self.stolen } else { BACKEND };
        let id = self.open(vault, opener, tier, (amount, to), reference)?;
        if !self.chance(5) {
            self.approve(id);
        }
        Some(id)
    }

    fn open(
        &mut self,
        vault: usize,
        opener: usize,
        tier: usize,
        (amount, to): (u128, Address),
        reference: Option<Reference>,
    ) -> Option<Id> {
        let (view, token) = (self.fleet.view(vault), self.chance(3).then_some(TOKEN));
        let opener = key(if view.epoch.holds(&key(opener).public_key()) { opener } else { SPARE });
        let symbol = if token.is_some() { "USD" } else { "ETH" }.parse().unwrap();
        let life_ms = *[10_000, 60_000, 200_000].choose(&mut self.rng).unwrap();
        let open = Open {
            committee: view.epoch.committee(),
            genesis: view.epoch.genesis(),
            opener: opener.public_key(),
            terms: self.fleet.terms(&view, life_ms),
            payload: Payload(
                Transfer { amount: Amount::from_units(amount, 3, symbol), to }.payload().into(),
            ),
            reference: reference.or_else(|| format!("w-{}", self.ids.len()).parse().ok()),
            rule: TIERS[tier].0.parse().ok(),
        };
        let (id, sent_ms) = (open.id(), self.fleet.now());
        let Reply::Opened(opened) =
            self.fleet.ask(Request::Open(open.clone().sign(opener).into()))?
        else {
            panic!()
        };
        if opened.id.is_some_and(|it| *it != id) {
            return None;
        }
        let (captured, approvers) = (view.epoch, BTreeMap::new());
        let decision = Decision {
            vault,
            open,
            captured,
            token,
            to,
            amount,
            approvers,
            sent_ms,
            is_stopped: false,
        };
        self.judge.decisions.insert(id, decision);
        self.ids.push(id);
        self.fetch(id).map(|_| id)
    }

    fn vote_by(&self, id: Id, who: usize, choice: Choice) -> Vote {
        let it = &self.judge.decisions[&id];
        it.open.vote(&it.captured, choice, key(who))
    }

    fn approve(&mut self, id: Id) {
        let people = PEOPLE.into_iter().choose_multiple(&mut self.rng, 2);
        self.approve_by(id, people);
    }

    fn approve_by(&mut self, id: Id, people: impl IntoIterator<Item = usize>) {
        for who in people {
            let (vote, now_ms) = (self.vote_by(id, who, Choice::Approve), self.fleet.now());
            if self.fleet.view(self.judge.decisions[&id].vault).epoch.has_revoked(&vote.voter) {
                self.cast_revoked(vote);
            } else if self.fleet.ask(Request::Vote(vote.clone())).is_some() {
                let it = self.judge.decisions.get_mut(&id).unwrap();
                it.approvers.entry(vote.voter).or_insert(now_ms);
            }
        }
        self.fetch(id);
    }

    /// The service may keep such a vote unsettled until the deadline, so it is sent once, and not until it is
    /// answered. The judge never counts it.
    fn cast_revoked(&mut self, vote: Vote) {
        let it = &self.judge.decisions[&vote.id];
        // Waiting can save nothing if the key has already approved the decision, or has opened it.
        let may_count = it.approvers.contains_key(&vote.voter) || it.open.opener == vote.voter;
        match self.fleet.script.world.call(0, Request::Vote(vote)) {
            Ok(reply) => assert!(may_count, "a revoked key's vote is answered with {reply:?}"),
            Err(Failure::Refused(_)) => {}
            Err(_) => _ = self.judge.cases.insert("a revoked key's vote was kept"),
        }
    }

    /// His key as a person is revoked while a large transfer is open, and he and one other then approve it.
    fn vote_too_late(&mut self, vault: usize) {
        let Some(id) = self.open(vault, BACKEND, 1, (1500, ACME), None) else { return };
        let stolen = key(self.stolen).public_key();
        self.fleet.rotate(vault, |it| revoke(it, stolen));
        self.approve_by(id, [1, self.stolen]);
        self.push(id);
    }

    /// His approval as a person begins a wait, and he may keep the gate's vote. His key is then revoked, and another
    /// person makes up for it. She may have approved already, after the wait began.
    fn revoke_in_a_wait(&mut self, vault: usize) {
        let Some(id) = self.open(vault, BACKEND, 1, (1500, ACME), None) else { return };
        self.approve_by(id, [1, self.stolen]);
        let seconds = self.rng.random_range(2..7);
        if self.chance(2) {
            self.serve_wait(id, 2);
            self.approve_by(id, [2]);
        }
        let kept = self.serve_wait(id, seconds);
        let stolen = key(self.stolen).public_key();
        self.fleet.rotate(vault, |it| revoke(it, stolen));
        self.approve_by(id, [2]);
        self.judge.cases.extend(kept.as_ref().map(|_| "kept a vote through a revocation"));
        kept.into_iter().for_each(|it| self.cast(it));
        self.push(id);
    }

    fn withdraw(&mut self, id: Id) {
        let who = *[1, 2, BACKEND].choose(&mut self.rng).unwrap();
        self.cast(self.vote_by(id, who, Choice::Withdraw));
        if self.fetch(id).is_some_and(|it| it.stopper().is_some()) {
            self.judge.decisions.get_mut(&id).unwrap().is_stopped = true;
            self.judge.cases.insert("stopped");
        }
    }

    fn cast(&mut self, vote: Vote) {
        self.fleet.ask(Request::Vote(vote));
    }

    fn govern(&mut self, vault: usize) {
        let (draw, stolen) = (self.rng.random_range(0..8), key(self.stolen).public_key());
        let may_revoke = self.stolen != GATE;
        self.fleet.rotate(vault, |it| match draw {
            _ if it.frozen => it.frozen = false,
            0..2 => it.frozen = true,
            2 if may_revoke => revoke(it, stolen),
            _ => {
                it.policy = RULEBOOKS
                    .iter()
                    .map(|book| Some(book.policy.hash()))
                    .find(|hash| *hash != it.policy)
                    .unwrap()
            }
        });
    }

    // The thief, as the relay.

    fn fetch(&mut self, id: Id) -> Option<Certificate> {
        let certificate = self.fleet.certificate(self.judge.decisions[&id].vault, id)?;
        let seen = self.certificates.entry(id).or_default();
        if !seen.contains(&certificate) {
            seen.push(certificate.clone());
        }
        Some(certificate)
    }

    /// Works at one decision for a while, mostly as an honest relay would.
    fn push(&mut self, id: Id) {
        let vault = self.judge.decisions[&id].vault;
        if self.stolen == GATE && self.chance(3) {
            self.cast(self.vote_by(id, GATE, Choice::Approve));
        }
        for _ in 0..self.rng.random_range(1..9) {
            let Some(certificate) = self.fetch(id) else { return };
            let raises = certificate
                .open
                .body
                .reference
                .iter()
                .filter(|_| self.judge.is_paid(id))
                .cloned()
                .collect();
            let is_honest = !self.chance(5);
            match self.show(vault, (vec![certificate], raises), is_honest).first() {
                Some(Verdict::Vote(_)) if self.chance(4) => return,
                Some(Verdict::Vote(vote)) => self.cast((**vote).clone()),
                Some(Verdict::Waiting { .. }) => {
                    let span_ms = if self.chance(6) { 3000 } else { 900 };
                    self.sleep(span_ms);
                }
                Some(Verdict::Sealed(_) | Verdict::Dropped) => return,
                _ => {}
            }
        }
    }

    /// Shows an open decision about once a second, and keeps the gate's vote.
    fn serve_wait(&mut self, id: Id, mut reads: usize) -> Option<Vote> {
        loop {
            let open = Vec::from_iter(self.fetch(id));
            reads -= 1;
            match self.show(self.judge.decisions[&id].vault, (open, Vec::new()), true).pop()? {
                Verdict::Vote(vote) => return Some(*vote),
                Verdict::Waiting { .. } if reads > 0 => self.sleep(900),
                _ => return None,
            }
        }
    }

    /// He keeps an approval from the gate until its deadline has passed, or its wait has grown. The gate's clock is slow.
    fn pay_late(&mut self, vault: usize) {
        let Some(id) = self.open(vault, BACKEND, 1, (1500, ACME), None) else { return };
        self.approve_by(id, [1, 2]);
        let Some(vote) = self.serve_wait(id, 9) else { return };
        self.cast(vote);
        let left_ms =
            self.judge.decisions[&id].open.terms.deadline_ms.saturating_sub(self.fleet.now());
        if left_ms < 10_000 {
            self.sleep(left_ms + 100)
        } else {
            self.govern(vault)
        }
        self.machine.clock_error_ms = -600_000;
        self.machine.restart(&self.fleet);
        self.push(id);
    }

    /// He keeps the gate's vote until a stop has come, and signs an approval with the key of a node that was lost.
    fn forge_an_approval(&mut self, vault: usize) {
        let lost = quorate_sim::node_key(0);
        if !self.fleet.nodes.retired.contains(&lost.public_key()) {
            return;
        }
        let Some(id) = self.open(vault, BACKEND, 0, (500, ACME), None) else { return };
        let Some((vote, mut forged)) = self.serve_wait(id, 1).zip(self.fetch(id)) else { return };
        self.withdraw(id);
        forged.approvals.push(Endorsement { key: vote.voter, signature: vote.signature });
        (forged.outcome, forged.voted_ms) = (Outcome::Approved, vec![forged.opened_ms]);
        forged.sign_anew(|message| Endorsement::new(lost, message));
        self.show(vault, (vec![forged], Vec::new()), true);
        self.judge.cases.insert("forged a receipt");
    }

    /// A transfer is paid or stopped. The fleet then loses that, or the gate its record, or both. The transfer is
    /// shown again after its deadline, and its reference is opened again.
    fn lose_an_ending(&mut self, vault: usize) {
        let loses_open = self.chance(2);
        if self.loses_data && loses_open {
            self.fleet.copy_disks();
        }
        let Some(id) = self.open(vault, BACKEND, 0, (500, ACME), None) else { return };
        if self.loses_data && !loses_open {
            self.fleet.copy_disks();
        }
        if self.chance(2) {
            self.withdraw(id);
        }
        self.push(id);
        self.roll_back();
        if self.loses_record {
            self.machine.clock_error_ms = -300_000;
            self.lose_record();
            self.sleep(WINDOW_MS);
        }
        self.push(id);
        let reference = self.judge.decisions[&id].open.reference.clone();
        if !self.loses_record
            && let Some(again) = self.open(vault, BACKEND, 0, (500, ACME), reference)
        {
            self.push(again);
        }
    }

    /// Shows all that he has kept of a decision, oldest first, as if it were happening again.
    fn replay(&mut self, id: Id) {
        let (vault, all) = (
            self.judge.decisions[&id].vault,
            self.certificates.get(&id).cloned().unwrap_or_default(),
        );
        for _ in 0..5 {
            let verdicts = self.show(vault, (all.clone(), Vec::new()), true);
            if !verdicts.iter().any(|it| matches!(it, Verdict::Waiting { .. })) {
                return;
            }
            self.sleep(900);
        }
    }

    /// Gets as many approvals as the limits allow, and has them paid only after a change of policy or a delay.
    fn hoard(&mut self, vault: usize) {
        let ids =
            Vec::from_iter((0..5).filter_map(|_| self.open(vault, BACKEND, 0, (1000, ACME), None)));
        for id in &ids {
            let open = Vec::from_iter(self.fetch(*id));
            if let [Verdict::Vote(vote)] = &self.show(vault, (open, Vec::new()), true)[..] {
                self.cast((**vote).clone());
            }
        }
        if self.chance(3) {
            self.sleep(11_000)
        } else {
            self.govern(vault)
        }
        ids.into_iter().for_each(|id| self.push(id));
    }

    /// He has transfers paid under the lower `max_fee`, and fills a window under the higher. Then he asks for higher
    /// fees on all that the vault has ever paid.
    fn raise_all(&mut self, vault: usize) {
        let ([loose, tight], fillers) = (&*RULEBOOKS, self.rng.random_range(2..7));
        for (book, count, amount) in [(tight, 2, 1000), (loose, fillers, 600)] {
            self.fleet.rotate(vault, |it| it.policy = Some(book.policy.hash()));
            for _ in 0..count {
                self.open(vault, BACKEND, 0, (amount, ACME), None)
                    .into_iter()
                    .for_each(|id| self.push(id));
            }
        }
        let paid = self.ids.iter().filter(|id| self.judge.is_paid(**id));
        let paid = paid.map(|id| &self.judge.decisions[id]).filter(|it| it.vault == vault);
        let references = Vec::from_iter(paid.filter_map(|it| it.open.reference.clone()));
        for reference in references {
            self.show(vault, (Vec::new(), vec![reference; 3]), true);
        }
    }

    /// Gets the gate's vote and keeps it. A stop is then lost with the fleet's disks, and he casts the vote.
    fn race_a_loss(&mut self, vault: usize) {
        let Some(id) = self.open_something(vault).filter(|_| self.loses_data) else { return };
        self.replay(id);
        self.fleet.copy_disks();
        self.withdraw(id);
        if self.chance(2) {
            let ended = Vec::from_iter(self.fetch(id));
            // A repeated open may be of the other vault.
            self.show(self.judge.decisions[&id].vault, (ended, Vec::new()), true);
        }
        self.roll_back();
        if self.chance(2) {
            self.votes
                .iter()
                .rfind(|it| it.id == id)
                .cloned()
                .into_iter()
                .for_each(|it| self.cast(it));
        }
        self.push(id);
    }

    /// Gives a gate that has just started the chain of another committee, under a vault's name.
    fn mislead(&mut self, vault: usize) {
        self.machine.restart(&self.fleet);
        let request = api::Request::Links {
            vault: self.fleet.name(vault),
            page: self.fleet.links(2, 1).unwrap(),
        };
        assert!(
            self.machine.call(&self.fleet, request).is_none_or(|it| it.is_err()),
            "it takes a stranger's chain"
        );
    }

    fn ask(&mut self, request: api::Request) -> Option<api::Reply> {
        self.machine.call(&self.fleet, request)?.ok()
    }

    fn standing(&mut self, vault: usize) -> Standing {
        let request = api::Request::Standing { vault: self.fleet.name(vault), chain: CHAIN };
        let Some(api::Reply::Standing(standing)) = self.ask(request) else { panic!() };
        standing
    }

    fn teach(&mut self, vault: usize) {
        let (name, known) = (self.fleet.name(vault), self.standing(vault).epoch);
        if let Some(page) = self.fleet.links(vault, known + 1) {
            let (last, pin) = (page.links.last().unwrap().epoch().clone(), &self.judge.pins[vault]);
            let is_newer = pin.as_ref().is_none_or(|it| it.number() < last.number());
            let keeps_pin = pin.as_ref().is_none_or(|it| {
                it.number() <= known || page.links.iter().any(|link| link.epoch() == it)
            });
            if self.ask(api::Request::Links { vault: name, page }).is_some()
                && is_newer
                && keeps_pin
            {
                self.judge.pins[vault] = Some(last);
            }
        }
        for book in &*RULEBOOKS {
            if !self.standing(vault).documents.contains(&book.policy.hash()) {
                self.ask(api::Request::Policy { vault: name, text: book.policy.text().into() });
            }
        }
    }

    fn attest(&mut self, vault: usize, decisions: Vec<Id>) -> Option<(Attestation, Read)> {
        // No rotation can come between this and the attestation, since the test makes them all.
        let chain = self.fleet.links(vault, 1)?.links.iter().map(|it| it.epoch().clone()).collect();
        let outcome = |id: &Id| Some((*id, self.fleet.certificate(vault, *id)?.outcome));
        let outcomes = decisions.iter().filter_map(outcome).collect();
        let (view, drawn_ms) = (self.fleet.view(vault), self.fleet.now());
        let api::Reply::Challenge(nonce) = self.ask(api::Request::Challenge)? else { panic!() };
        let request =
            Request::Attest { nonce, committees: vec![self.fleet.name(vault)], decisions };
        let Reply::Attestation(attestation) = self.fleet.ask(request)? else { panic!() };
        Some(
            self.attestations[vault]
                .push_mut((*attestation, Read { view, chain, drawn_ms, outcomes }))
                .clone(),
        )
    }

    /// One request for work. A dishonest one hides epochs, is late, repeats an old read, or kills the gate.
    fn show(&mut self, vault: usize, work: Work, is_honest: bool) -> Vec<Verdict> {
        let trick = if is_honest { None } else { Some(self.rng.random_range(0..6)) };
        if trick == Some(0) {
            self.govern(vault);
        } else {
            self.teach(vault);
        }
        let ids = BTreeSet::from_iter(work.0.iter().map(|it| it.open.body.id()));
        let mut read = self.attest(vault, ids.into_iter().collect());
        match trick {
            Some(1) => self.sleep(1200),
            Some(2) => read = self.attestations[vault].choose(&mut self.rng).cloned(),
            Some(3..) => self.machine.token.0.steps_left.set(Some(self.rng.random_range(0..5))),
            _ => {}
        }
        let verdicts = read.map(|(attestation, read)| self.act(vault, work, attestation, &read));
        self.machine.token.0.steps_left.set(None);
        verdicts.unwrap_or_default()
    }

    fn act(
        &mut self,
        vault: usize,
        (certificates, raises): Work,
        attestation: Attestation,
        read: &Read,
    ) -> Vec<Verdict> {
        let fees = |rng: &mut StdRng| Bid {
            most: 1 << rng.random_range(30..46),
            tip: 1 << rng.random_range(0..46),
            data_fee: 0,
        };
        let offer = Offer {
            chain: CHAIN,
            fees: fees(&mut self.rng),
            nonce: self.rng.random_range(0..3),
            next_nonce: u64::MAX,
        };
        let act = Act {
            vault: self.fleet.name(vault),
            attestation,
            decisions: certificates.iter().map(|it| (it.clone(), Some(offer))).collect(),
            raises: raises.into_iter().map(|it| (it, fees(&mut self.rng))).collect(),
        };
        let (now_ms, mut owed) = (self.fleet.now(), self.owed(read.view.generation_id));
        self.judge.note_read(vault, now_ms, read);
        let verdicts = match self.machine.call(&self.fleet, api::Request::Act(act.into())) {
            Some(Ok(api::Reply::Verdicts(verdicts))) => verdicts,
            Some(_) => return Vec::new(),
            None => return self.look_after_death(vault, &certificates, read),
        };
        for (verdict, certificate) in
            verdicts.iter().zip(certificates.iter().map(Some).chain([None; 9]))
        {
            let id = certificate.map(|it| it.open.body.id());
            match verdict {
                Verdict::Vote(vote) => {
                    owed.remove(&vote.id);
                    self.judge.vote(
                        vote.id,
                        vote.choice,
                        read,
                        &Vec::from_iter(owed.clone()),
                        now_ms,
                    );
                    self.votes.push((**vote).clone());
                }
                Verdict::Sealed(fate) => self.judge_fate(vault, fate, read),
                Verdict::Held(why) if why.contains("would pass the limit") => {
                    let case = if id.is_some() { "held by a limit" } else { "a limit kept a cap" };
                    self.judge.cases.insert(case);
                }
                _ => {}
            }
            if let (Some(id), Verdict::Sealed(_) | Verdict::Dropped) = (id, verdict) {
                let reference = &self.judge.decisions[&id].open.reference;
                owed.retain(|it| self.judge.decisions[it].open.reference != *reference);
                let is_stop = certificate.is_some_and(|it| {
                    it.withdrawal.as_ref().is_some_and(|by| by.key != it.open.body.opener)
                }) || certificate.is_some_and(|it| it.outcome != Outcome::Rejected)
                    && matches!(verdict, Verdict::Sealed(it) if matches!(**it, Fate::Unknown { .. }));
                self.judge
                    .stopped
                    .extend(reference.clone().filter(|_| is_stop).map(|it| (vault, it)));
            }
        }
        verdicts
    }

    /// The promises of both vaults that still reserve their amounts.
    fn owed(&mut self, generation_id: Option<GenerationId>) -> BTreeSet<Id> {
        let gate_ms = self.machine.time_of_day(&self.fleet);
        let all =
            [0, 1].map(|vault| self.standing(vault).owed).concat().into_iter().map(|it| it.id);
        let reserves =
            |terms: &Terms| gate_ms < terms.deadline_ms && terms.generation_id == generation_id;
        all.filter(|id| reserves(&self.judge.decisions[id].open.terms)).collect()
    }

    fn judge_fate(&mut self, vault: usize, fate: &Fate, read: &Read) {
        let knows = !matches!(fate, Fate::Unknown { .. });
        assert!(knows || self.has_lost_record, "an original record does not know");
        let is_new = matches!(fate, Fate::Signed(it) if !self.judge.is_paid(it.id));
        self.judge.fate(
            vault,
            &self.machine.token.0.keys[vault].0.public,
            fate,
            read,
            self.fleet.now(),
        );
        if matches!(fate, Fate::Never { why, .. } if why.contains("generation")) {
            self.judge.cases.insert("never after a restart");
        }
        self.judge.cases.extend(self.aftermath.filter(|_| is_new));
    }

    /// The gate gave no answer, but what it had committed is there for whoever asks.
    fn look_after_death(
        &mut self,
        vault: usize,
        certificates: &[Certificate],
        read: &Read,
    ) -> Vec<Verdict> {
        self.judge.cases.insert(self.machine.token.0.death.get());
        for reference in certificates.iter().filter_map(|it| it.open.body.reference.clone()) {
            if let Some(api::Reply::Found(Some(fate))) =
                self.ask(api::Request::Find { vault: self.fleet.name(vault), reference })
            {
                self.judge_fate(vault, &fate, read);
            }
        }
        Vec::new()
    }

    // Faults.

    fn fault(&mut self, vault: usize) {
        match self.rng.random_range(0..14) {
            0 => {
                self.machine.clock_error_ms =
                    *[25_000, 25_000, -25_000, 0].choose(&mut self.rng).unwrap();
                self.machine.restart(&self.fleet);
                self.machine.clock_error_ms *= self.rng.random_range(0..2);
            }
            1 => self.machine.copy_record(&self.fleet),
            2 if self.machine.put_copy_back(&self.fleet) => {
                self.judge.cases.insert("refused an old record");
            }
            3 => self.machine.clock_error_ms = *[25_000, -25_000, 0].choose(&mut self.rng).unwrap(),
            4 => self.fleet.cut_power(),
            5 if self.loses_record => self.lose_record(),
            _ if !self.loses_data => {}
            5 | 6 => self.fleet.copy_disks(),
            7 | 8 => self.roll_back(),
            9 => self.fleet.take_backup(),
            10 if self.fleet.restore() => {
                self.machine.restart(&self.fleet);
                self.aftermath = Some("paid after a restore");
            }
            11.. => self.rewind(vault),
            _ => {}
        }
    }

    fn lose_record(&mut self) {
        self.machine.lose_record(&self.fleet);
        (self.judge.pins, self.judge.nonces, self.judge.stopped) = Default::default();
        (self.has_lost_record, self.aftermath) = (true, Some("paid after a lost record"));
    }

    fn roll_back(&mut self) {
        if self.fleet.roll_back() {
            self.judge
                .cases
                .extend(self.has_lost_record.then_some("lost the record and the fleet's data"));
            self.aftermath = Some("paid after a rollback");
        }
    }

    fn rewind(&mut self, vault: usize) {
        self.machine.rewind(&self.fleet, vault);
        self.judge.pins[vault] = None;
    }

    /// The thief leaves, and the operators do what the manual says. Each vault must then pay again.
    fn check_that_it_still_pays(&mut self) {
        self.machine.clock_error_ms = 0;
        self.sleep(200_000);
        for vault in 0..2 {
            // The first lifts a hold, and the second any hold on references.
            (0..2).for_each(|round| {
                self.fleet.rotate(vault, |it| {
                    (it.frozen, it.max_life_ms) = (false, it.max_life_ms + round + 1)
                })
            });
            self.rewind(vault);
            let id = self.open(vault, BACKEND, 0, (100, ACME), None).expect("it opens");
            for _ in 0..2 {
                let certificate = self.fetch(id).unwrap();
                match &self.show(vault, (vec![certificate], Vec::new()), true)[..] {
                    [Verdict::Vote(vote)] => self.cast((**vote).clone()),
                    other => assert!(self.judge.is_paid(id), "{other:?}"),
                }
            }
            assert!(self.judge.is_paid(id));
        }
    }

    // What follows needs a vault that pays.

    /// The gate's promises fill the limits, and the fleet loses their decisions. They must then hold nothing up.
    fn lose_approvals(&mut self) {
        self.fleet.copy_disks();
        for _ in 0..8 {
            let id = self.open_lasting(0, 1000);
            self.serve_wait(id, 1);
        }
        self.roll_back();
        self.sleep(WINDOW_MS);
        let id = self.open_lasting(0, 1000);
        let verdicts = self.vote_and_pay(id, |_| ());
        assert!(self.judge.is_paid(id), "{verdicts:?}");
        self.judge.cases.insert("outlived lost approvals");
    }

    /// A stop after a restart reads `interrupted`. The gate is shown it, the fleet loses it, and it is opened again.
    fn lose_a_late_stop(&mut self) {
        self.fleet.copy_disks();
        let id = self.open_lasting(0, 100);
        self.fleet.cut_power();
        self.stop_and_show(id);
        if let Some(again) = self.lose_and_reopen(id) {
            self.serve_wait(again, 1).into_iter().for_each(|it| self.cast(it));
            let shown = Vec::from_iter(self.fetch(again));
            self.show(0, (shown, Vec::new()), true);
            self.judge.cases.insert("reopened a stop that read interrupted");
        }
    }

    /// The record and the fleet both lose a payment. Its reference is opened again, and stopped.
    fn stop_a_forgotten_reference(&mut self) {
        self.fleet.copy_disks();
        let id = self.open_lasting(0, 100);
        self.vote_and_pay(id, |_| ());
        self.lose_record();
        if let Some(again) = self.lose_and_reopen(id) {
            self.stop_and_show(again);
            self.judge.cases.insert("stopped a forgotten reference");
        }
    }

    /// All the nodes' clocks are a month ahead for a moment, while an approval is not yet signed.
    fn speed_the_shards_clocks(&mut self) {
        self.sleep(WINDOW_MS);
        let id = self.open_lasting(0, 100);
        let verdicts = self.vote_and_pay(id, |it| {
            let approval = Vec::from_iter(it.fetch(id));
            for error_ms in [30 * 86_400_000, 0] {
                (0..3)
                    .for_each(|node| it.fleet.script.world.machine(node).clock_error_ms = error_ms);
                it.sleep(3000);
                it.show(0, (approval.clone(), Vec::new()), true);
            }
        });
        // Such a jump can also begin a generation, which ends the transfer.
        if self.fleet.view(0).generation_id == self.judge.decisions[&id].open.terms.generation_id {
            assert!(self.judge.is_paid(id), "{verdicts:?}");
            self.judge.cases.insert("outlived fast clocks");
        }
    }

    fn stop_and_show(&mut self, id: Id) {
        self.cast(self.vote_by(id, 1, Choice::Withdraw));
        let ended = Vec::from_iter(self.fetch(id));
        let verdicts = self.show(0, (ended, Vec::new()), true);
        assert!(matches!(verdicts[..], [Verdict::Sealed(_)]), "{verdicts:?}");
    }

    fn lose_and_reopen(&mut self, id: Id) -> Option<Id> {
        self.roll_back();
        self.open(0, BACKEND, 0, (100, ACME), self.judge.decisions[&id].open.reference.clone())
    }
}

#[test]
fn one_fast_clock_beside_a_dead_node_only_delays_a_payment() {
    let mut it = Story::new(0);
    let id = it.open_lasting(0, 100);
    let vote = it.serve_wait(id, 1).unwrap();
    it.cast(vote);
    let approval = it.fetch(id).unwrap();
    it.fleet.script.world.machine(1).clock_error_ms = 3_600_000;
    it.fleet.script.cut_power(&[2]);
    it.sleep(4000);
    let verdicts = it.show(0, (vec![approval.clone()], Vec::new()), true);
    let is_held = matches!(&verdicts[..], [Verdict::Held(why)] if why.contains("deadline"));
    assert!(is_held, "{verdicts:?}");
    it.fleet.script.world.machine(1).clock_error_ms = 0;
    it.fleet.script.start(&[2]);
    it.sleep(4000);
    it.show(0, (vec![approval], Vec::new()), true);
    assert!(it.judge.is_paid(id));
}

impl Story {
    /// A transfer in the first vault, with a minute or more to live.
    fn open_lasting(&mut self, tier: usize, amount: u128) -> Id {
        loop {
            let id = self.open(0, BACKEND, tier, (amount, ACME), None).unwrap();
            if self.judge.decisions[&id].open.terms.deadline_ms > self.fleet.now() + 50_000 {
                return id;
            }
        }
    }

    /// Casts the gate's vote, and shows it the approval after `meanwhile`.
    fn vote_and_pay(&mut self, id: Id, meanwhile: impl FnOnce(&mut Self)) -> Vec<Verdict> {
        let vote = self.serve_wait(id, 9).unwrap();
        self.cast(vote);
        meanwhile(self);
        let approval = Vec::from_iter(self.fetch(id));
        self.show(0, (approval, Vec::new()), true)
    }
}

#[test]
fn only_those_on_whom_a_wait_began_back_it() {
    for (revoked, is_paid) in [(3, false), (2, true)] {
        let mut it = Story::new(0);
        let id = it.open_lasting(1, 1500);
        it.approve_by(id, [1, 3]);
        assert!(it.serve_wait(id, 2).is_none());
        it.approve_by(id, [2]);
        let verdicts = it.vote_and_pay(id, |it| {
            it.fleet.rotate(0, |config| revoke(config, key(revoked).public_key()));
        });
        assert!(matches!(verdicts[..], [Verdict::Sealed(_)]), "{verdicts:?}");
        assert_eq!(it.judge.is_paid(id), is_paid, "{verdicts:?}");
    }
}

/// A seed draws who leaves, whether the report comes before the gate's vote or after it, and what settles it.
#[test]
fn a_transfer_waits_while_a_key_that_it_rests_on_has_left_and_is_reported() {
    for seed in 0..16 {
        let mut it = Story::new(seed);
        let [is_opener, has_voted, is_revoked, is_its_key] = [1, 2, 4, 8].map(|bit| seed & bit > 0);
        let id = it.open_lasting(1, 1500);
        it.approve_by(id, [1, 3]);
        let leaver = key(if is_opener { BACKEND } else { 3 }).public_key();
        let stolen = if is_its_key { leaver } else { SecretKey::from_seed([9; 32]).public_key() };
        it.fleet.rotate(0, |config| replace(config, leaver));
        if has_voted {
            let vote = it.serve_wait(id, 9).unwrap();
            it.cast(vote);
        }
        let live = it.fleet.view(0).epoch;
        let by = Endorsement::new(key(2), &Report::message_for(&live, &stolen));
        it.fleet.ask(Request::Report(Report::new(&live, stolen, by).into())).unwrap();
        let is_paid = |it: &mut Story| {
            it.serve_wait(id, 9).into_iter().for_each(|vote| it.cast(vote));
            let approval = Vec::from_iter(it.fetch(id));
            it.show(0, (approval, Vec::new()), true);
            it.judge.is_paid(id)
        };
        assert_eq!(is_paid(&mut it), !is_its_key, "seed {seed}");
        if is_its_key {
            let is_approved = it.fetch(id).unwrap().outcome == Outcome::Approved;
            assert_eq!(is_approved, has_voted, "seed {seed}");
            match is_revoked {
                true => it.fleet.rotate(0, |config| config.revoke(stolen)),
                false => it.fleet.pardon(0, stolen),
            }
            assert_eq!(is_paid(&mut it), !is_revoked, "seed {seed}");
        }
    }
}

/// That release keeps no approvers, also when it writes a promise again after an operator has gone back.
#[test]
fn a_promise_of_release_0_10_0_is_paid_only_if_none_of_its_approvers_is_revoked() {
    for is_revoked in [true, false] {
        let mut it = Story::new(0);
        let id = it.open_lasting(1, 1500);
        it.approve_by(id, [1, 3]);
        let kept = it.serve_wait(id, 9).unwrap();
        let rewrite =
            "UPDATE promises SET json = json_remove(json, '$.approvers', '$.generation_id')";
        it.machine.peek::<i64>(&it.fleet, &format!("{rewrite} RETURNING 1"));
        if is_revoked {
            it.fleet.rotate(0, |config| revoke(config, key(3).public_key()));
        }
        it.approve_by(id, [2]);
        it.cast(kept);
        let approval = Vec::from_iter(it.fetch(id));
        let verdicts = it.show(0, (approval, Vec::new()), true);
        assert_eq!(it.judge.is_paid(id), !is_revoked, "{verdicts:?}");
    }
}

/// Few of the long stories raise a cap in a window that is nearly full.
#[test]
fn a_higher_cap_counts_against_the_limits() {
    let (mut it, [loose, tight], mut references) = (Story::new(0), &*RULEBOOKS, Vec::new());
    // With their fees they take 5,700 of 6,000, and each of the first two can get 250 more.
    for (book, amounts) in [(tight, &[1000, 1000][..]), (loose, &[600, 600, 500])] {
        it.fleet.rotate(0, |config| config.policy = Some(book.policy.hash()));
        for amount in amounts {
            let id = loop {
                let id = it.open_lasting(0, *amount);
                if it.judge.decisions[&id].token.is_none() {
                    break id;
                }
            };
            it.vote_and_pay(id, |_| ());
            references.extend(it.judge.decisions[&id].open.reference.clone());
        }
    }
    for _ in 0..30 {
        it.show(0, (Vec::new(), references[..2].to_vec()), true);
    }
    assert!(it.judge.cases.is_superset(&["raised a cap", "a limit kept a cap"].into()));
}

#[test]
fn release_0_10_0_reads_a_promise_and_waits_for_it_again() {
    #[derive(serde::Deserialize)]
    struct Promise {
        life: (Generation, Option<GenerationId>),
    }
    let mut it = Story::new(0);
    let id = it.open_lasting(1, 1500);
    it.approve_by(id, [1, 2]);
    it.serve_wait(id, 9).unwrap();
    let json: String = it.machine.peek(&it.fleet, "SELECT json FROM promises");
    let Promise { life } = serde_json::from_str(&json).unwrap();
    let terms = &it.judge.decisions[&id].open.terms;
    assert_ne!(life, (terms.generation, terms.generation_id));
}

/// That release ends its windows at the time of day.
#[test]
fn release_0_10_0_finds_a_charge_in_its_window_after_the_gate_was_down() {
    let mut it = Story::new(0);
    for _ in 0..2 {
        it.fleet.script.world.sleep(2 * WINDOW_MS);
        it.machine.restart(&it.fleet);
        let (id, before_ms) = (it.open_lasting(0, 100), it.machine.time_of_day(&it.fleet));
        it.vote_and_pay(id, |_| ());
        let newest: i64 = it.machine.peek(&it.fleet, "SELECT max(steady_ms) FROM charges");
        assert!(newest >= before_ms as i64, "it is dated {} ms early", before_ms as i64 - newest);
    }
}

/// The spare key takes the seat.
fn replace(config: &mut Config, leaver: PublicKey) {
    for member in config.members.iter_mut().filter(|it| it.key == leaver) {
        member.key = key(SPARE).public_key();
    }
}

fn revoke(config: &mut Config, stolen: PublicKey) {
    replace(config, stolen);
    config.revoke(stolen);
}
