//! What the gate knows of one vault: its verified chain, its policies, and how long its decisions have waited.

use crate::gate::Context;
use crate::rules::Promise;
use crate::{AssetKey, Record, Stop, refused, require};
use anyhow::Result;
use quorate_client_core::leavers::Leavers;
use quorate_client_core::{Attested, Held, PERMIT_MS, Permit, VerifiedCertificate};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_policy::Policy;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::{Epoch, Generation, GenerationId, Id, Millis};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A shard's generation, with its id.
pub(crate) type Life = (Generation, Option<GenerationId>);

/// A node's fresh word that nothing holds the vault.
#[derive(Clone, Copy)]
pub(crate) struct Clear {
    pub life: Life,
    pub permit: Permit,
}

pub(crate) struct Vault {
    pub key: AssetKey,
    /// From the genesis on. They are verified anew after each start.
    epochs: Vec<Arc<Epoch>>,
    leavers: Leavers,
    pub policies: BTreeMap<Hash, Arc<Policy>>,
    pub promises: BTreeMap<Id, Promise>,
    /// It is not in the record, so every wait starts again with the gate.
    calm: Option<Calm>,
}

/// A stretch of time in which a stopper could act: the vault was clear, and its shard lost nothing.
struct Calm {
    life: Life,
    /// The uptime of the last read.
    read_at_ms: Millis,
    /// How much of the stretch fresh reads have covered.
    covered_ms: Millis,
    /// For each decision that waits, what was covered when it began to, and its deadline.
    waits: BTreeMap<Id, (Millis, Millis)>,
}

impl Vault {
    pub fn new(key: AssetKey, record: &Record) -> Result<Self> {
        let promises = record.promises(key.genesis)?.into_iter().map(|it| (it.id, it)).collect();
        let (epochs, leavers, policies) = Default::default();
        Ok(Self { key, epochs, leavers, policies, promises, calm: None })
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
        let (trust, head) = (context.roster.learned().trust, self.head().map(|it| &**it));
        let last = page.verify_page(&trust, head, &context.verifier).map_err(refused)?;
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
            if epoch.config().frozen {
                self.calm = None;
            }
            if let Some(hash) = epoch.config().policy.filter(|it| !self.policies.contains_key(it)) {
                self.policies.extend(context.record.document(hash)?.map(|it| (hash, it.into())));
            }
        }
        Ok(())
    }

    /// Takes a document whose hash is in its chain.
    pub fn add_policy(&mut self, text: &str, record: &Record) -> Result<(), Stop> {
        let hash = Policy::hash_of(text);
        let is_known = self.epochs.iter().any(|it| it.config().policy == Some(hash));
        require!(is_known, "no epoch of {} has the policy {hash}", self.key.vault);
        let policy = Policy::parse(text).map_err(refused)?;
        record.add_document(&policy)?;
        self.policies.insert(hash, policy.into());
        Ok(())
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

    /// Verifies a certificate against the epoch that its chain has at that place.
    pub fn verify(
        &self,
        certificate: Certificate,
        context: &Context,
    ) -> Result<VerifiedCertificate, Stop> {
        let number = certificate.epoch.number();
        let captured = self.epochs.iter().rfind(|it| it.number() == number);
        let captured =
            captured.ok_or_else(|| refused(format!("the gate has not verified epoch {number}")))?;
        let names_voters = certificate.approvals.is_empty() || certificate.names_voters();
        require!(names_voters, "the certificate's receipt does not say who voted");
        let trust = context.roster.learned().trust;
        let claim = vec![(certificate, &*trust, &**captured)];
        VerifiedCertificate::check_each(claim, &context.verifier).remove(0).map_err(refused)
    }

    /// What holds an approval for good, if it rests on a key that was revoked or that left in a freeze.
    pub fn held_for_good(&self, approval: &Certificate) -> Option<Held> {
        Held::of_keys(approval, self.head()?, &self.leavers)
            .filter(|_| !planted!("gate-ignores-revoked-keys"))
    }

    /// Takes in a node's fresh word for the vault, and refuses unless that clears it.
    pub fn read(&mut self, attested: &Attested, context: &Context) -> Result<Clear, Stop> {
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
            self.calm = None;
            return Err(refused(held));
        }
        let life = (live.generation, live.generation_id);
        let anew = Calm { life, read_at_ms: now.uptime_ms, covered_ms: 0, waits: BTreeMap::new() };
        let goes_on = |it: &Calm| it.life == life || planted!("gate-waits-through-a-loss");
        let calm = self.calm.take().filter(goes_on).unwrap_or(anew);
        let calm = self.calm.insert(calm);
        let gap_ms = now.uptime_ms - std::mem::replace(&mut calm.read_at_ms, now.uptime_ms);
        calm.covered_ms +=
            if planted!("gate-waits-blind") { gap_ms } else { gap_ms.min(PERMIT_MS) };
        calm.waits.retain(|_, (_, deadline_ms)| !context.clock.is_past(*deadline_ms));
        Ok(Clear { life, permit })
    }

    /// How long a decision has waited in the present calm. Its wait begins with the first call.
    pub fn waited_ms(&mut self, id: Id, deadline_ms: Millis) -> Millis {
        self.calm.as_mut().map_or(0, |calm| {
            calm.covered_ms - calm.waits.entry(id).or_insert((calm.covered_ms, deadline_ms)).0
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
