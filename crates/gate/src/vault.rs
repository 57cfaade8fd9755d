//! What the gate knows of one vault: its verified chain, its policies, and how long its decisions have waited.

use crate::gate::Context;
use crate::rules::Promise;
use crate::{AssetKey, Record, Stop, refused, require};
use anyhow::Result;
use quorate_client_core::leavers::{self, Deed, Leavers};
use quorate_client_core::{Attested, Held, PERMIT_MS, Permit, VerifiedCertificate};
use quorate_crypto::{Hash, PublicKey};
use quorate_planted::planted;
use quorate_policy::Policy;
use quorate_protocol::attestation::{AttestedDecision, AttestedDecisions};
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::{Epoch, Generation, GenerationId, Id, Millis, Suspect, Terms};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How long after its deadline a promise is kept, if the gate is never shown how its decision ended.
const PROMISE_KEPT_MS: Millis = 7 * 86_400_000;

/// A node's fresh word that nothing holds the vault.
#[derive(Clone, Copy)]
pub(crate) struct Clear {
    /// The hash of the live epoch.
    pub epoch: Hash,
    pub permit: Permit,
}

/// What a node has read of some decisions and of their shard, under the gate's nonce.
#[derive(Clone, Copy)]
pub(crate) struct Sight<'a> {
    generation: (Generation, Option<GenerationId>),
    /// The shard's time.
    pub now_ms: Millis,
    decisions: &'a [AttestedDecision],
    reported: &'a [Suspect],
    /// Or why the gate may neither vote nor sign on this read.
    pub clear: &'a Result<Clear, String>,
}

pub(crate) struct Vault {
    pub key: AssetKey,
    /// From the genesis on. They are verified anew after each start.
    epochs: Vec<Arc<Epoch>>,
    leavers: Leavers,
    pub policies: BTreeMap<Hash, Arc<Policy>>,
    /// The key whose vouchers count.
    pub gate_key: Option<PublicKey>,
    pub promises: BTreeMap<Id, Promise>,
    /// Its shard's, by the last read.
    pub generation: Option<(Generation, Option<GenerationId>)>,
    /// It is not in the record, so every wait starts again with the gate.
    calm: Option<Calm>,
}

/// A stretch of time in which a stopper could act: the vault was clear in one epoch, and its shard answered.
struct Calm {
    /// Every freeze, revocation, policy and end of a hold makes another epoch.
    epoch: Hash,
    /// The uptime of the last read.
    read_at_ms: Millis,
    /// How much of the stretch fresh reads have covered.
    covered_ms: Millis,
    waits: BTreeMap<Id, Wait>,
}

/// How a decision stood when it began to wait.
struct Wait {
    /// What the calm had covered.
    covered_ms: Millis,
    deadline_ms: Millis,
    approvers: Vec<PublicKey>,
}

impl<'a> Sight<'a> {
    pub fn of(
        attested: &'a Attested,
        key: &AssetKey,
        clear: &'a Result<Clear, String>,
    ) -> Result<Self, &'static str> {
        let live = attested.of(key.vault).filter(|it| it.genesis == key.genesis);
        let live = live.ok_or("the node has not read the vault to which the asset key is bound")?;
        let &AttestedDecisions { now_ms, ref each, ref reported } = attested.decisions().ok_or(
            "the node has attested no decision, so its shard is down or its release is older than 0.11.0",
        )?;
        Ok(Self {
            generation: (live.generation, live.generation_id),
            now_ms,
            decisions: each,
            reported,
            clear,
        })
    }

    /// Whether the shard is in the generation that an open names. Only then can it have lost nothing of the decision.
    pub fn is_in_generation_of(&self, terms: &Terms) -> bool {
        self.generation == (terms.generation, terms.generation_id)
            || planted!("gate-acts-in-a-later-generation")
    }

    /// Whether the decision stands as the certificate says. Its receipt may be old, or by a key that has left.
    fn shows(&self, certificate: &Certificate) -> bool {
        self.decisions.contains(&certificate.into()) || planted!("gate-takes-an-old-certificate")
    }
}

impl Clear {
    /// How long ago its nonce was drawn, if that is under a second.
    pub fn age_ms(&self, context: &Context) -> Millis {
        PERMIT_MS - self.permit.left_ms(context.clock.now())
    }
}

impl Vault {
    pub fn new(key: AssetKey, record: &Record) -> Result<Self> {
        let promises = record.promises(key.genesis)?.into_iter().map(|it| (it.id, it)).collect();
        let (gate_key, (epochs, leavers, policies)) =
            (record.gate_key(key.genesis)?, Default::default());
        Ok(Self {
            key,
            epochs,
            leavers,
            policies,
            gate_key,
            promises,
            generation: None,
            calm: None,
        })
    }

    pub fn head(&self) -> Option<&Arc<Epoch>> {
        self.epochs.last()
    }

    /// Adds the links that follow its head.
    pub fn extend(&mut self, page: &Chain, context: &Context) -> Result<(), Stop> {
        let AssetKey { vault, genesis, .. } = self.key;
        let first = page.links.first().map(|it| it.epoch().number());
        let next = self.epochs.len() as u64 + 1;
        require!(first == Some(next), "the gate needs the chain of {vault} from epoch {next}");
        let (known, giver) = (context.roster.learned(), &page.receipt.key);
        require!(
            !known.has_left(giver),
            "the chain's receipt is by {giver}, which has left the fleet"
        );
        let head = self.head().map(|it| &**it);
        let last = page.verify_page(&known.trust, head, &context.verifier).map_err(refused)?;
        require!(
            last.genesis() == genesis || planted!("gate-takes-any-genesis"),
            "{vault} has the genesis {}, but its asset key is bound to {genesis}",
            last.genesis()
        );
        let pin = context.record.pin(genesis)?;
        if let Some((number, hash)) = pin {
            let at_pin = page.links.iter().map(|it| it.epoch()).find(|it| it.number() == number);
            let is_ours =
                at_pin.is_none_or(|it| it.hash() == hash) || planted!("gate-follows-a-rollback");
            require!(is_ours, "{}", self.rolled_back(number));
        }
        if pin.is_none_or(|(number, _)| number < last.number()) {
            context.record.set_pin(genesis, (last.number(), last.hash()))?;
        }
        for epoch in page.links.iter().map(|it| it.epoch()) {
            self.epochs.last().inspect(|parent| self.leavers.note(parent, epoch));
            self.epochs.push(epoch.clone());
            if let Some(hash) = epoch.config().policy.filter(|it| !self.policies.contains_key(it)) {
                self.policies.extend(context.record.document(hash)?.map(|it| (hash, it.into())));
            }
        }
        Ok(self.note_gate_key(&context.record)?)
    }

    /// The record keeps it, so that a gate which has just started vouches with the right key.
    fn note_gate_key(&mut self, record: &Record) -> Result<()> {
        let is_whole =
            record.pin(self.key.genesis)?.is_some_and(|it| it.0 <= self.epochs.len() as u64);
        let chain = Vec::from_iter(self.epochs.iter().map(|it| &**it));
        let present = quorate_gate_api::gates(&chain, |it| self.policies.get(&it).cloned()).next();
        match present.and_then(Result::ok).filter(|it| is_whole && Some(*it) != self.gate_key) {
            Some(key) => record.set_gate_key(self.key.genesis, *self.gate_key.insert(key)),
            None => Ok(()),
        }
    }

    /// Takes a document whose hash is in its chain.
    pub fn add_policy(&mut self, text: &str, record: &Record) -> Result<(), Stop> {
        let hash = Policy::hash_of(text);
        let is_known = self.epochs.iter().any(|it| it.config().policy == Some(hash));
        require!(is_known, "no epoch of {} has the policy {hash}", self.key.vault);
        let policy = Policy::parse(text).map_err(refused)?;
        record.add_document(&policy)?;
        self.policies.insert(hash, policy.into());
        Ok(self.note_gate_key(record)?)
    }

    pub fn policy_of(&self, epoch: &Epoch) -> Result<Arc<Policy>, Stop> {
        let (number, hash) = (epoch.number(), epoch.config().policy);
        let hash = hash.ok_or_else(|| refused(format!("epoch {number} has no policy")))?;
        let lacking =
            || refused(format!("the gate has not been given the policy {hash} of epoch {number}"));
        self.policies.get(&hash).cloned().ok_or_else(lacking)
    }

    pub fn live_policy(&self) -> Result<Arc<Policy>, Stop> {
        self.policy_of(self.head().ok_or_else(|| refused("the gate has verified no epoch"))?)
    }

    /// Verifies a certificate against the epoch that its chain has at that place, and against a fresh read.
    pub fn verify(
        &self,
        certificate: Certificate,
        sight: Sight,
        context: &Context,
    ) -> Result<VerifiedCertificate, Stop> {
        let number = certificate.epoch.number();
        let captured = self.epochs.iter().rfind(|it| it.number() == number);
        let captured =
            captured.ok_or_else(|| refused(format!("the gate has not verified epoch {number}")))?;
        require!(
            sight.shows(&certificate),
            "the node's read does not show it as its certificate does"
        );
        let trust = context.roster.learned().trust;
        let claim = vec![(certificate, &*trust, &**captured)];
        VerifiedCertificate::check_each(claim, &context.verifier).remove(0).map_err(refused)
    }

    /// What holds an approval for good, if it rests on a key that was revoked or that left in a freeze.
    pub fn held_for_good(&self, approval: &Certificate) -> Option<Held> {
        Held::of_keys(approval, self.head()?, &self.leavers)
            .filter(|_| !planted!("gate-ignores-revoked-keys"))
    }

    /// Refuses while a reported key has opened or approved a decision, and has since lost that power. No freeze or
    /// hold follows from such a report, as it would from one that came before the key's removal.
    pub fn check_reports(&self, certificate: &Certificate, sight: Sight) -> Result<(), Stop> {
        let head = self.head().ok_or_else(|| refused("the gate has verified no epoch"))?;
        for key in leavers::retired_among(Deed::all_in(certificate), head) {
            require!(
                !sight.reported.iter().any(|it| it.is(&key)) || planted!("gate-ignores-reports"),
                "it rests on {key}, which has left and is reported as stolen; revoke or pardon that key"
            );
        }
        Ok(())
    }

    /// Whether a key has been revoked, or has left in a freeze, since a decision opened.
    pub fn has_disowned(&self, certificate: &Certificate, key: PublicKey) -> bool {
        self.head().is_some_and(|it| it.has_revoked(&key))
            || self.leavers.keys().get(&key).is_some_and(|it| *it > certificate.epoch.number())
    }

    /// Takes in a node's fresh word for the vault, and refuses unless that clears it.
    pub fn read(&self, attested: &Attested, context: &Context) -> Result<Clear, Stop> {
        let AssetKey { vault, genesis, .. } = self.key;
        let live = attested
            .of(vault)
            .ok_or_else(|| refused(format!("the node could not read {vault}")))?;
        let (now, permit) = (context.clock.now(), attested.permit());
        let is_fresh = permit.left_ms(now) > 0 || planted!("gate-takes-a-late-read");
        require!(is_fresh, "the read of {vault} took over a second");
        let pinned = context.record.pin(genesis)?.map_or(0, |(number, _)| number);
        let is_newest = live.epoch >= pinned || planted!("gate-follows-a-rollback");
        require!(is_newest, "{}", self.rolled_back(pinned));
        let head =
            self.head().filter(|it| it.hash() == live.hash || planted!("gate-takes-an-old-chain"));
        let head = head.ok_or_else(|| {
            match live.epoch > pinned || live.epoch > self.epochs.len() as u64 {
                true => {
                    refused(format!("the gate has not verified epoch {} of {vault}", live.epoch))
                }
                false => refused(self.rolled_back(pinned)),
            }
        })?;

        if let Some(held) = Held::of_committee(head, live.revocation)
            && !planted!("gate-ignores-a-hold")
        {
            return Err(refused(held));
        }
        Ok(Clear { epoch: head.hash(), permit })
    }

    pub fn note_generation(&mut self, attested: &Attested) {
        let live = attested.of(self.key.vault).filter(|it| it.genesis == self.key.genesis);
        self.generation = live.map(|it| (it.generation, it.generation_id)).or(self.generation);
    }

    /// Counts a read that the shard has answered towards the waits, and drops what is long over by both clocks.
    pub fn note(&mut self, sight: Sight, context: &Context) -> Result<()> {
        if let Ok(Clear { epoch, .. }) = *sight.clear {
            let now_ms = context.clock.now().uptime_ms;
            let anew = Calm { epoch, read_at_ms: now_ms, covered_ms: 0, waits: BTreeMap::new() };
            let goes_on =
                |it: &Calm| it.epoch == epoch || planted!("gate-waits-through-a-rotation");
            let calm = self.calm.take().filter(goes_on).unwrap_or(anew);
            let calm = self.calm.insert(calm);
            let gap_ms = now_ms - std::mem::replace(&mut calm.read_at_ms, now_ms);
            calm.covered_ms +=
                if planted!("gate-waits-blind") { gap_ms } else { gap_ms.min(PERMIT_MS) };
            calm.waits.retain(|_, it| sight.now_ms < it.deadline_ms);
        }
        self.drop_promises(&context.record, |it| {
            let until_ms = it.deadline_ms + PROMISE_KEPT_MS;
            sight.now_ms >= until_ms
                && (context.clock.is_past(until_ms)
                    || planted!("gate-drops-a-promise-by-one-clock"))
        })
    }

    /// How long a decision has waited in the present calm, and on whose approvals. Its wait begins with the first
    /// call, whose read must show it open, with only the gate missing.
    pub fn wait(
        &mut self,
        id: Id,
        deadline_ms: Millis,
        approvers: &[PublicKey],
    ) -> (Millis, Vec<PublicKey>) {
        self.calm.as_mut().map_or_else(Default::default, |Calm { covered_ms, waits, .. }| {
            let new = || Wait { covered_ms: *covered_ms, deadline_ms, approvers: approvers.into() };
            let wait = waits.entry(id).or_insert_with(new);
            (*covered_ms - wait.covered_ms, wait.approvers.clone())
        })
    }

    pub fn drop_promises(
        &mut self,
        record: &Record,
        is_over: impl Fn(&Promise) -> bool,
    ) -> Result<()> {
        for (id, _) in self.promises.extract_if(.., |_, it| is_over(it)) {
            self.calm.as_mut().map(|it| it.waits.remove(&id));
            record.drop_promise(id)?;
        }
        Ok(())
    }

    fn rolled_back(&self, pinned: u64) -> String {
        let vault = self.key.vault;
        format!(
            "the gate has seen an epoch {pinned} of {vault} that this read lacks. If that lasts, the fleet was \
             rolled back: prove the lost epochs, or make their changes again and run `quorate-gate rewind {vault}`"
        )
    }
}
