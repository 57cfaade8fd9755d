//! Shows the gate the decisions of a vault when it may have something to do, and casts its votes.

use crate::ethereum::Market;
use crate::gate::ask;
use crate::relay::{Event, Lane, Pace};
use crate::status::BEFORE_THE_RECORD;
use anyhow::Result;
use futures_util::future::join_all;
use quorate_gate_api::{Cost, Fate, MAX_BATCH, Offer, Owed, Request, Verdict};
use quorate_policy::{Address, Units};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::{Choice, Failure, Id, Reference, Topic, Vote};
use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How soon a decision that the gate holds is shown again.
const HELD: Duration = Duration::from_secs(1);
/// The same at most for one that waits. A gate that has restarted begins the wait only when it is shown.
const WAITING: Duration = Duration::from_secs(5);
/// The same for one that is not the gate's, or whose certificate the cluster has lost.
const HOPELESS: Duration = Duration::from_secs(60);

/// A certificate, with an offer if its transfer can be sent now.
pub(crate) type Shown = (Certificate, Option<Offer>);

/// A decision that is open, or that the gate has approved and not yet paid.
pub(crate) struct Tracked {
    pub reference: Option<Reference>,
    /// Since when only the gate has been missing.
    pub ripe_since: Option<Instant>,
    /// Why the gate does nothing with it for now.
    pub why: Option<String>,
    /// Whether that is its tier's wait.
    pub waits: bool,
    /// Its count, while it is open.
    open: Option<Tally>,
    is_owed: bool,
    /// Nothing, until it has been shown as it stands now.
    next_look: Option<Instant>,
}

impl Tracked {
    /// Whether the people and programs before the gate have all approved.
    fn is_ripe(&self) -> bool {
        self.open.is_none_or(|it| it.approvals + 1 >= it.threshold)
    }

    /// One that is not ripe is shown once, so that the gate can reject it before anyone spends time on it.
    fn is_due(&self, now: Instant) -> bool {
        self.next_look.is_none_or(|at| self.is_ripe() && at <= now)
    }
}

/// What an account can still spend, once the transactions that are on their way are mined.
struct Purse {
    market: Market,
    nonce: u64,
    committed: Vec<Cost>,
    balances: BTreeMap<Option<Address>, Units>,
}

impl Lane {
    /// One round of showing.
    pub(crate) async fn decide(&mut self) -> Result<Pace> {
        let (relay, vault) = (self.relay.clone(), self.account.vault);
        let owed = relay.standing(vault, self.chain).await?.owed;
        self.track(&owed).await?;
        let now = Instant::now();
        let mut due = Vec::from_iter(self.tracked.iter().filter(|(_, it)| it.is_due(now)));
        // Approvals come first, and then whatever has been due for longest.
        due.sort_by_key(|(id, it)| (it.open.is_some(), it.next_look, id.stamp()));
        let has_more = due.len() > MAX_BATCH;
        let due = Vec::from_iter(due.into_iter().take(MAX_BATCH).map(|(id, _)| *id));
        let certificates = self.fetch(due).await?;
        let mut pace = if self.tracked.is_empty() { Pace::Idle } else { Pace::Busy };
        if certificates.is_empty() && !self.tracked.values().any(|it| it.waits) {
            return Ok(pace);
        }
        let (shown, obstacles) = self.offer(certificates, &owed).await;
        let facts = Vec::from_iter(shown.iter().map(|(it, _)| (it.open.body.id(), it.outcome)));
        let mut votes = Vec::new();
        for ((id, outcome), verdict) in facts.into_iter().zip(self.act(shown, Vec::new()).await?) {
            votes.extend(self.take(id, outcome, verdict, obstacles.get(&id)));
        }
        let cast = join_all(votes.iter().map(|vote| relay.client.vote(vote.clone()))).await;
        for (vote, answer) in votes.iter().zip(cast) {
            match answer {
                Err(why) => {
                    self.hold(vote.id, format!("the gate's vote was not counted: {why}"), HELD)
                }
                Ok(_) => {
                    let action = if vote.choice == Choice::Approve { "approve" } else { "reject" };
                    self.log(vote.id, action, vote.signature.reason().map(String::from));
                    pace = Pace::AtOnce;
                }
            }
        }
        Ok(if has_more { Pace::AtOnce } else { pace })
    }

    /// Brings the list of decisions up to date with the cluster's open ones and the gate's promises.
    async fn track(&mut self, owed: &[Owed]) -> Result<()> {
        let pending =
            self.relay.client.pending(Topic::Committee(self.account.vault)).await?.decisions;
        let open = BTreeMap::from_iter(pending.iter().map(|it| (it.id, it)));
        let owed = std::collections::BTreeSet::from_iter(owed.iter().map(|it| it.id));
        for id in open.keys().chain(&owed) {
            let reference = open.get(id).and_then(|it| it.reference.clone());
            let new = Tracked {
                reference,
                ripe_since: None,
                why: None,
                waits: false,
                open: None,
                is_owed: false,
                next_look: None,
            };
            self.tracked.entry(*id).or_insert(new);
        }
        for (id, it) in &mut self.tracked {
            let (before, tally) =
                ((it.open.is_some(), it.is_ripe()), open.get(id).map(|it| it.tally));
            (it.open, it.is_owed) = (tally, owed.contains(id));
            if before != (it.open.is_some(), it.is_ripe()) {
                // A reason from before it was ripe has not been logged.
                (it.next_look, it.why) = (None, None);
            }
            it.ripe_since = it.is_ripe().then(|| it.ripe_since.unwrap_or_else(Instant::now));
        }
        Ok(())
    }

    async fn fetch(&mut self, ids: Vec<Id>) -> Result<Vec<Certificate>> {
        let (client, vault) = (&self.relay.client, self.account.vault);
        let fetched = join_all(ids.iter().map(|id| client.certificate(vault, *id))).await;
        let mut certificates = Vec::new();
        for (id, answer) in ids.into_iter().zip(fetched) {
            match answer {
                Ok(certificate) => {
                    self.tracked
                        .entry(id)
                        .and_modify(|it| it.reference.clone_from(&certificate.open.body.reference));
                    certificates.push(certificate);
                }
                Err(Failure::Refused(why)) => {
                    self.hold(id, format!("its certificate cannot be read: {why}"), HOPELESS)
                }
                Err(unknown) => return Err(unknown.into()),
            }
        }
        Ok(certificates)
    }

    /// Adds an offer to each approval that can be mined now, and says why each other cannot. A transaction that
    /// cannot be mined would hold up all the vault's later ones, and nothing can recall it.
    async fn offer(
        &self,
        certificates: Vec<Certificate>,
        owed: &[Owed],
    ) -> (Vec<Shown>, BTreeMap<Id, String>) {
        let (mut shown, mut obstacles, mut purse) = (Vec::new(), BTreeMap::new(), None);
        for certificate in certificates {
            let (id, mut offer) = (certificate.open.body.id(), None);
            let promise =
                owed.iter().find(|it| it.id == id && it.cost.movement.chain == self.chain);
            if let Some(Owed { cost, .. }) =
                promise.filter(|_| certificate.outcome == Outcome::Approved)
            {
                if purse.is_none() {
                    purse = Some(self.purse().await);
                }
                let made = match purse.as_mut().expect("it was just read") {
                    Ok(purse) => self.spend(purse, *cost).await.map_err(|why| format!("{why:#}")),
                    Err(why) => Err(format!("{why:#}")),
                };
                offer = made.map_err(|why| obstacles.insert(id, why)).ok();
            }
            shown.push((certificate, offer));
        }
        (shown, obstacles)
    }

    async fn purse(&self) -> Result<Purse> {
        let (ethereum, gate, vault) = (&self.relay.ethereum, &self.relay.gate, self.account.vault);
        // The nonce is read before any balance, so a transaction that is mined meanwhile counts twice, and not never.
        let nonce = ethereum.nonce(self.account.address, None).await?;
        let (mut committed, mut from) = (Vec::new(), nonce);
        while let page = ask!(gate, Request::Payments { vault, chain: self.chain, from }, Payments)
            && let Some(last) = page.last()
        {
            from = last.nonce + 1;
            committed.extend(page.iter().map(|it| it.cost));
        }
        Ok(Purse { market: ethereum.market().await?, nonce, committed, balances: BTreeMap::new() })
    }

    async fn spend(&self, purse: &mut Purse, cost: Cost) -> Result<Offer> {
        let is_cheap = purse.market.base <= cost.max_fee / Units::from(cost.gas);
        anyhow::ensure!(is_cheap, "gas costs more than the policy's `max_fee` allows");
        for token in [None, cost.movement.token] {
            if let Entry::Vacant(unknown) = purse.balances.entry(token) {
                unknown.insert(self.relay.ethereum.balance(self.account.address, token).await?);
            }
            let takes = |it: &Cost| {
                let fee = if token.is_none() { it.max_fee } else { 0 };
                fee + if it.movement.token == token { it.movement.units } else { 0 }
            };
            let needed =
                purse.committed.iter().chain([&cost]).map(takes).fold(0, Units::saturating_add);
            let asset = token.map_or("the chain's coin".into(), |it| format!("the token {it}"));
            anyhow::ensure!(
                needed <= purse.balances[&token],
                "the account {} has too little of {asset}",
                self.account.address
            );
        }
        purse.committed.push(cost);
        Ok(Offer { chain: self.chain, fees: purse.market.fees(), nonce: purse.nonce })
    }

    /// Acts on the gate's verdict. Returns its vote, if it gave one.
    fn take(
        &mut self,
        id: Id,
        outcome: Outcome,
        verdict: Verdict,
        obstacle: Option<&String>,
    ) -> Option<Vote> {
        let (relay, vault) = (self.relay.clone(), self.account.vault);
        let tracked = self.tracked.get_mut(&id)?;
        let (waited, is_owed) = (std::mem::take(&mut tracked.waits), tracked.is_owed);
        match verdict {
            Verdict::Vote(vote) => {
                // It is shown again at once when it is no longer listed as open.
                tracked.next_look = Some(Instant::now() + HELD);
                return Some(*vote);
            }
            Verdict::Waiting { left_ms } => {
                let left = Duration::from_millis(left_ms);
                (tracked.waits, tracked.next_look) =
                    (true, Some(Instant::now() + left.min(WAITING)));
                let why = format!("its tier's wait has {} s to go", left_ms.div_ceil(1000));
                tracked.why = Some(why.clone());
                if !waited {
                    self.log(id, "waiting", Some(why));
                }
                if !waited && outcome == Outcome::Approved {
                    relay.alarm(vault, &format!("the approved decision {id} waits anew, since its shard may have lost a stop or its wait has grown. Freeze the vault if it must not be paid"));
                }
            }
            Verdict::Held(why) => self.hold(id, obstacle.cloned().unwrap_or(why), HELD),
            Verdict::Unknown => self.hold(id, BEFORE_THE_RECORD.into(), HOPELESS),
            Verdict::Dropped if outcome == Outcome::Open => {
                self.hold(id, "the gate is not the last clause of its rule".into(), HOPELESS);
            }
            Verdict::Dropped => _ = self.tracked.remove(&id),
            Verdict::Sealed(fate) => {
                match *fate {
                    Fate::Signed(payment) if payment.id == id && is_owed => {
                        relay.counts.signed.fetch_add(1, Relaxed);
                        self.log_payment(&payment, "signed", payment.newest().hash);
                    }
                    Fate::Never { why, voucher } if voucher.id == id => {
                        if outcome == Outcome::Approved {
                            relay.alarm(
                                vault,
                                &format!("the approved decision {id} is never paid, since {why}"),
                            );
                        }
                        self.log(id, "never", Some(why));
                    }
                    _ => {}
                }
                self.tracked.remove(&id);
            }
        }
        None
    }

    /// Notes why nothing happens. A decision that has ended is forgotten unless the gate owes it.
    fn hold(&mut self, id: Id, why: String, pause: Duration) {
        let Some(tracked) = self.tracked.get_mut(&id) else { return };
        (tracked.next_look, tracked.waits) = (Some(Instant::now() + pause), false);
        let is_over = tracked.open.is_none() && !tracked.is_owed;
        if tracked.why.replace(why.clone()).as_ref() != Some(&why) && tracked.is_ripe() {
            self.log(id, "held", Some(why));
        }
        if is_over {
            self.tracked.remove(&id);
        }
    }

    fn log(&self, id: Id, action: &'static str, why: Option<String>) {
        let reference = self.tracked.get(&id).and_then(|it| it.reference.clone());
        self.relay.host.event(&Event {
            committee: self.account.vault,
            id,
            reference,
            action,
            why,
            transaction: None,
        });
    }
}
