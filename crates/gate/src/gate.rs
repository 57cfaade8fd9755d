//! Answers the relay's requests. Those that come together share one commit, and no answer leaves before it.

use crate::clock::Clock;
use crate::vault::{Sight, Vault};
use crate::{Record, Stop, Token, address_of, refused, require};
use anyhow::{Result, ensure};
use quorate_client_core::{Challenge, Fleet, Moment, Roster};
use quorate_crypto::{BulkVerifier, PublicKey};
use quorate_gate_api::{
    Account, Act, Answer, Birth, Fate, MAX_BATCH, Offer, Overview, Owed, Reply, Request, Standing,
    Verdict,
};
use quorate_planted::planted;
use quorate_protocol::Name;
use quorate_protocol::proof::Trust;
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;

/// How many challenges may await their answers. The oldest makes way for a new one.
const MAX_CHALLENGES: usize = 4096;

/// What a gate is made from.
pub struct Setup {
    /// Its record, which [`Record::create`] has made.
    pub record: PathBuf,
    /// The holder of its keys.
    pub token: Box<dyn Token>,
    /// Whose receipts count, from a cluster file.
    pub trust: Trust,
    /// Whose attestations count, from the same file.
    pub fleet: Fleet,
    /// Reads the machine's clocks.
    pub clock: Box<dyn Fn() -> Moment>,
}

/// What the rules of every vault share.
pub(crate) struct Context {
    pub record: Record,
    pub birth: Birth,
    pub clock: Clock,
    pub roster: Roster,
    pub verifier: BulkVerifier,
}

/// The gate's rules over its record.
pub struct Gate {
    pub(crate) context: Context,
    pub(crate) token: Box<dyn Token>,
    /// Its token's, of which there is at least one.
    pub(crate) member_keys: Vec<PublicKey>,
    pub(crate) vaults: BTreeMap<Name, Vault>,
    challenges: VecDeque<Challenge>,
}

impl Gate {
    /// Fails if the record is not the newest of this token.
    pub fn open(Setup { record, token, trust, fleet, clock }: Setup) -> Result<Self> {
        let member_keys = token.member_keys();
        ensure!(
            !member_keys.is_empty(),
            "the token has no key as a member. `quorate-gate key` makes one"
        );
        let record = Record::open(&record, &*token)?;
        let roster = Roster::new(trust, fleet);
        if let Some(history) = record.roster()? {
            // It may be that of a fleet which has since been lost. The relay then brings another.
            _ = roster.learn_from_present(history);
        }
        let vault = |key: crate::AssetKey| Ok((key.vault, Vault::new(key, &record)?));
        let vaults = token.keys().into_iter().map(vault).collect::<Result<_>>()?;
        let (birth, clock) = (record.birth()?, Clock::new(clock, &record)?);
        let context = Context { record, birth, clock, roster, verifier: BulkVerifier::default() };
        Ok(Self { context, token, member_keys, vaults, challenges: VecDeque::new() })
    }

    /// Answers each request in turn. If this fails, the gate must be dropped, and nobody gets an answer.
    pub fn handle(&mut self, requests: Vec<Request>) -> Result<Vec<Answer>> {
        self.context.record.begin()?;
        let answers = requests.into_iter().map(|request| survivable(self.answer(request)));
        let answers = answers.collect::<Result<_>>()?;
        self.context.clock.save(&self.context.record)?;
        self.context.record.commit(&*self.token)?;
        Ok(answers)
    }

    /// The key whose vouchers count for a vault, if that is one of the gate's.
    pub(crate) fn present_key(&self, vault: Name) -> Option<PublicKey> {
        self.vaults[&vault].gate_key.filter(|it| self.member_keys.contains(it))
    }

    /// Signs a fate's vouchers again, if the vault has replaced the key that made them.
    pub(crate) fn renewed(&self, vault: Name, fate: Fate) -> Result<Fate> {
        let mut fate = self.as_far_as_known(fate);
        let Some(key) = self.present_key(vault) else { return Ok(fate) };
        let vouchers = match &mut fate {
            Fate::Never { voucher, .. } => vec![voucher],
            Fate::Unknown { .. } => Vec::new(),
            Fate::Signed(payment) => {
                payment.transactions.iter_mut().map(|it| &mut it.voucher).collect()
            }
        };
        for it in vouchers.into_iter().filter(|it| it.gate.key != key) {
            *it = self.vouch(vault, &it.reference, it.id, it.transaction)?;
        }
        Ok(fate)
    }

    fn answer(&mut self, request: Request) -> Result<Reply, Stop> {
        let (context, vaults) = (&self.context, &mut self.vaults);
        Ok(match request {
            Request::Overview => Reply::Overview(self.overview()),
            Request::Standing { vault, chain } => {
                Reply::Standing(standing(find(vaults, vault)?, chain, context)?)
            }
            Request::Links { vault, page } => {
                find(vaults, vault)?.extend(&page, context)?;
                Reply::Learned
            }
            Request::Policy { vault, text } => {
                find(vaults, vault)?.add_policy(&text, &context.record)?;
                Reply::Learned
            }
            Request::Roster(history) => {
                context.roster.learn_from_present(*history).map_err(refused)?;
                let known = context.roster.learned().history;
                known.iter().try_for_each(|it| context.record.set_roster(it))?;
                Reply::Learned
            }
            Request::Challenge => {
                self.challenges.truncate(MAX_CHALLENGES - 1);
                self.challenges.push_front(Challenge::new(context.clock.now()));
                Reply::Challenge(self.challenges[0].nonce())
            }
            Request::Act(act) => Reply::Verdicts(self.act(*act)?),
            Request::Document(hash) => {
                Reply::Document(context.record.document(hash)?.map(|it| it.text().into()))
            }
            Request::Payments { vault, chain, from } => Reply::Payments(context.record.payments(
                find(vaults, vault)?.key.genesis,
                chain,
                from,
            )?),
            Request::Find { vault, reference } => {
                find(vaults, vault)?;
                Reply::Found(self.fate(vault, &reference)?.map(Box::new))
            }
        })
    }

    fn act(
        &mut self,
        Act { vault: name, attestation, decisions, raises }: Act,
    ) -> Result<Vec<Verdict>, Stop> {
        require!(
            decisions.len() + raises.len() <= MAX_BATCH,
            "one request holds at most {MAX_BATCH} items"
        );
        let (context, vault) = (&self.context, find(&mut self.vaults, name)?);
        let place = self.challenges.iter().position(|it| it.nonce() == attestation.nonce);
        let challenge = place.and_then(|it| self.challenges.remove(it));
        let challenge = challenge
            .ok_or_else(|| refused("the attestation answers no open challenge of the gate"))?;
        let attested = challenge.check(attestation, &context.roster.learned(), &context.verifier);
        let attested =
            attested.map_err(|why| refused(format!("the attestation does not count: {why}")))?;
        vault.note_generation(&attested);
        let clear = survivable(vault.read(&attested, context))?;
        let sight = Sight::of(&attested, &vault.key, &clear);
        sight.iter().try_for_each(|it| vault.note(*it, context))?;
        let mut verdicts = Vec::new();
        // The offers of one request are made together, so none of them makes another stale.
        let current = |(certificate, offer)| {
            Ok((certificate, survivable(unless_stale(offer, vault, context))?))
        };
        for (certificate, offer) in
            decisions.into_iter().map(current).collect::<Result<Vec<_>>>()?
        {
            let verdict =
                sight.map_err(refused).and_then(|it| self.decide(name, certificate, offer, it));
            verdicts.push(survivable(verdict)?);
        }
        for (reference, fees) in raises {
            verdicts.push(survivable(self.raise(name, &reference, fees, &clear))?);
        }
        Ok(verdicts.into_iter().map(|it| it.unwrap_or_else(Verdict::Held)).collect())
    }

    fn overview(&self) -> Overview {
        let account = |Vault { key, .. }: &Vault| Account {
            vault: key.vault,
            genesis: key.genesis,
            address: address_of(&key.public),
        };
        Overview {
            network: self.context.roster.learned().trust.network,
            keys: self.member_keys.clone(),
            accounts: self.vaults.values().map(account).collect(),
            birth: self.context.birth,
        }
    }
}

fn find(vaults: &mut BTreeMap<Name, Vault>, name: Name) -> Result<&mut Vault, Stop> {
    vaults.get_mut(&name).ok_or_else(|| refused(format!("the gate has no asset key for {name}")))
}

fn unless_stale(
    offer: Option<Offer>,
    vault: &Vault,
    context: &Context,
) -> Result<Option<Offer>, Stop> {
    if let Some(Offer { chain, next_nonce, .. }) = offer {
        require!(
            context.record.next_nonce(vault.key.genesis, chain)? <= Some(next_nonce)
                || planted!("gate-takes-a-stale-offer"),
            "the gate has signed another payment since the relay counted the funds"
        );
    }
    Ok(offer)
}

fn standing(vault: &Vault, chain: u64, context: &Context) -> Result<Standing> {
    Ok(Standing {
        epoch: vault.head().map_or(0, |it| it.number()),
        policy: vault.head().and_then(|it| it.config().policy),
        documents: vault.policies.keys().copied().collect(),
        roster_version: context.roster.learned().history.map_or(0, |it| it.version()),
        owed: vault.promises.values().map(|it| Owed { id: it.id, cost: it.cost }).collect(),
        birth: context.birth,
        next_nonce: context.record.next_nonce(vault.key.genesis, chain)?,
    })
}

/// Parts a refusal, which the gate survives, from a fault.
pub(crate) fn survivable<T>(result: Result<T, Stop>) -> Result<Result<T, String>> {
    match result {
        Ok(done) => Ok(Ok(done)),
        Err(Stop::Refused(why)) => Ok(Err(why)),
        Err(Stop::Fault(fault)) => Err(fault),
    }
}
