//! Shows the gate the decisions of a vault when it may have something to do, and casts its votes.

use crate::lane::Lane;
use crate::offering::{Offers, offers};
use crate::relay::{Event, Pace};
use crate::sending::Books;
use crate::stops::is_gone;
use anyhow::Result;
use futures_util::future::join_all;
use quorate_gate_api::{Fate, MAX_BATCH, Offer, Owed, Verdict};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::{Choice, Failure, Id, Name, Reference, Refusal, Topic, Vote};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

/// How soon a decision that the gate holds is shown again.
const HELD: Duration = Duration::from_secs(1);
/// The same at most for one that waits. A gate that has restarted begins the wait only when it is shown.
const WAITING: Duration = Duration::from_secs(5);
/// The same for one that is not the gate's, or whose certificate the cluster has lost.
const HOPELESS: Duration = Duration::from_secs(60);
/// How long a round waits for offers.
const OFFER_PATIENCE: Duration = Duration::from_millis(400);
/// An offer that has lain unused for longer has old prices.
const OFFER_LIFE: Duration = Duration::from_secs(10);
/// The certificates of one request, in JSON. The gate must read them within the second that a read is good for.
const BATCH_BYTES: usize = 1 << 20;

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
    /// Whether the gate has sealed its reference while it is still listed as open.
    is_sealed: bool,
    /// Whether the cluster has no certificate for it, so that nobody can get it paid.
    is_lost: bool,
    opener: Option<Name>,
    /// When it was first seen, or last tried.
    queued: Instant,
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

/// What the task that shows a vault's decisions remembers. It never awaits the Ethereum node for long.
pub(crate) struct Decider {
    lane: Arc<Lane>,
    pub tracked: BTreeMap<Id, Tracked>,
    /// Offers that are being made, and when they were ready. No others are made until these are used or dropped,
    /// so no funds are offered twice.
    asking: JoinSet<(Offers, Instant)>,
}

impl Decider {
    pub fn new(lane: Arc<Lane>) -> Self {
        Self { lane, tracked: BTreeMap::new(), asking: JoinSet::new() }
    }

    /// One round of showing.
    pub async fn round(&mut self) -> Result<Pace> {
        let lane = self.lane.clone();
        let owed = lane.relay.standing(lane.account.vault, lane.chain).await?.owed;
        self.track(&owed).await?;
        let late = self.asking.try_join_next().transpose()?;
        let mut offers =
            late.filter(|(_, at)| at.elapsed() < OFFER_LIFE).map(|it| it.0).unwrap_or_default();
        let mut due = self.due(&offers);
        let mut pace = match (due.len() > MAX_BATCH, self.tracked.is_empty()) {
            (true, _) => Pace::AtOnce,
            (_, false) => Pace::Busy,
            (_, true) => Pace::Idle,
        };
        due.truncate(MAX_BATCH);
        let (certificates, mut outcome) = self.fetch(&due).await;
        if certificates.is_empty() {
            if let Some((id, _)) = self.tracked.iter().find(|(_, it)| it.waits) {
                lane.courier.read_for_waits(*id).await?;
            } else if due.iter().any(|id| self.tracked.get(id).is_some_and(|it| it.is_lost)) {
                // The read shows the gate the shard's generation, which frees what a lost approval has reserved.
                lane.courier.act(Vec::new(), Vec::new()).await?;
            }
        }
        if offers.is_empty() && self.asking.is_empty() {
            offers = self.ask_for_offers(&certificates, &owed).await?;
        }
        for batch in by_bytes(certificates)? {
            match self.show(batch, &mut offers).await {
                Ok(true) => pace = Pace::AtOnce,
                Ok(false) => {}
                Err(why) => outcome = Err(why),
            }
        }
        outcome.map(|()| pace)
    }

    /// The decisions to show, in order. The gate's promises and each opener take turns, and within each the one
    /// that has stood longest comes first. So no opener's flood delays a promise or another opener by much.
    fn due(&self, offers: &Offers) -> Vec<Id> {
        let now = Instant::now();
        let due = self.tracked.iter().filter(|(id, it)| it.is_due(now) || offers.contains_key(id));
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|(id, it)| (!offers.contains_key(id), it.queued, id.stamp()));
        let mut turns = BTreeMap::<_, usize>::new();
        let place = |(id, it): (&Id, &Tracked)| {
            let opener = it.opener.filter(|_| !it.is_owed);
            let turn = turns.entry(opener).and_modify(|it| *it += 1).or_default();
            (*turn, opener.is_some(), it.queued, *id)
        };
        BTreeSet::from_iter(due.into_iter().map(place)).into_iter().map(|it| it.3).collect()
    }

    /// Shows the gate some decisions, and casts its votes. Returns whether one was counted.
    async fn show(&mut self, certificates: Vec<Certificate>, offers: &mut Offers) -> Result<bool> {
        let lane = self.lane.clone();
        let facts = Vec::from_iter(certificates.iter().map(|it| (it.open.body.id(), it.outcome)));
        let offer = |(id, _): &(Id, _)| offers.get(id).and_then(|it| it.as_ref().ok().copied());
        let shown = certificates.into_iter().zip(facts.iter().map(offer)).collect();
        let verdicts = lane.courier.act(shown, Vec::new()).await;
        if facts.iter().any(|it| offer(it).is_some()) {
            // The gate may have signed, even if its answer was lost.
            lane.payments.notify_one();
        }
        let (mut votes, mut has_voted) = (Vec::new(), false);
        for ((id, outcome), verdict) in facts.into_iter().zip(verdicts?) {
            if let Verdict::Sealed(fate) = &verdict
                && let Fate::Signed(payment) = &**fate
                && offers.get(&payment.id).is_some_and(Result::is_ok)
            {
                offers.values_mut().flatten().for_each(|it| it.count(payment));
            }
            votes.extend(self.take(id, outcome, verdict, offers.get(&id)));
        }
        let cast = join_all(votes.iter().map(|vote| lane.relay.client.vote(vote.clone()))).await;
        for (vote, answer) in votes.iter().zip(cast) {
            match answer {
                Err(why) => {
                    self.hold(vote.id, format!("the gate's vote was not counted: {why}"), HELD)
                }
                Ok(_) => {
                    let action = if vote.choice == Choice::Approve { "approve" } else { "reject" };
                    self.log(vote.id, action, vote.signature.reason().map(String::from));
                    has_voted = true;
                }
            }
        }
        Ok(has_voted)
    }

    /// Brings the list of decisions up to date with the cluster's open ones and the gate's promises.
    async fn track(&mut self, owed: &[Owed]) -> Result<()> {
        let pending = self
            .lane
            .relay
            .client
            .pending(Topic::Committee(self.lane.account.vault))
            .await?
            .decisions;
        let open = BTreeMap::from_iter(pending.iter().map(|it| (it.id, it)));
        let owed = BTreeSet::from_iter(owed.iter().map(|it| it.id));
        let now = Instant::now();
        for id in open.keys().chain(&owed) {
            let reference = open.get(id).and_then(|it| it.reference.clone());
            let new = Tracked {
                reference,
                ripe_since: None,
                why: None,
                waits: false,
                open: None,
                is_owed: false,
                is_sealed: false,
                is_lost: false,
                opener: open.get(id).map(|it| it.opener),
                queued: now,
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
            let is_held_up = it.is_ripe() && !it.is_sealed && !it.is_lost;
            it.ripe_since = is_held_up.then(|| it.ripe_since.unwrap_or_else(Instant::now));
        }
        Ok(())
    }

    /// Each of them goes to the back of the queue, whatever comes of it. One that fails holds up no other.
    async fn fetch(&mut self, ids: &[Id]) -> (Vec<Certificate>, Result<()>) {
        let (client, vault) = (&self.lane.relay.client, self.lane.account.vault);
        let fetched = join_all(ids.iter().map(|id| client.certificate(vault, *id))).await;
        let (mut certificates, mut outcome, now) = (Vec::new(), Ok(()), Instant::now());
        for (&id, answer) in ids.iter().zip(fetched) {
            let tracked = self.tracked.get_mut(&id).expect("only what is tracked is due");
            // An open decision's lost certificate reads `on_hold`.
            let is_lost = |why: &Failure| {
                is_gone(why) || matches!(why, Failure::Refused(Refusal::OnHold { .. }))
            };
            (tracked.queued, tracked.is_lost) = (now, answer.as_ref().is_err_and(is_lost));
            match answer {
                Ok(certificate) => {
                    tracked.reference.clone_from(&certificate.open.body.reference);
                    certificates.push(certificate);
                }
                Err(why) if is_lost(&why) => {
                    self.hold(id, format!("its certificate cannot be read: {why}"), HOPELESS)
                }
                Err(why) => outcome = Err(why.into()),
            }
        }
        (certificates, outcome)
    }

    /// Has the approvals among `certificates` offered. If the Ethereum node is slow, a later round gets the answer.
    async fn ask_for_offers(
        &mut self,
        certificates: &[Certificate],
        owed: &[Owed],
    ) -> Result<Offers> {
        let approved = certificates.iter().filter(|it| it.outcome == Outcome::Approved);
        let promise = |id| owed.iter().find(|it| it.id == id);
        let approvals =
            Vec::from_iter(approved.filter_map(|it| promise(it.open.body.id())).cloned());
        if approvals.is_empty() {
            return Ok(Offers::new());
        }
        let (lane, until) = (self.lane.clone(), Instant::now() + OFFER_PATIENCE);
        self.asking.spawn(async move {
            let offers = offers(&lane.relay.ethereum, &*lane, approvals).await;
            if Instant::now() >= until {
                lane.decisions.notify_one();
            }
            (offers, Instant::now())
        });
        let prompt = timeout_at(until, self.asking.join_next()).await.ok().flatten();
        Ok(prompt.transpose()?.map(|it| it.0).unwrap_or_default())
    }

    /// Acts on the gate's verdict. Returns its vote, if it gave one.
    fn take(
        &mut self,
        id: Id,
        outcome: Outcome,
        verdict: Verdict,
        offer: Option<&Result<Offer, String>>,
    ) -> Option<Vote> {
        let (relay, vault) = (self.lane.relay.clone(), self.lane.account.vault);
        let tracked = self.tracked.get_mut(&id)?;
        let (waited, is_owed) = (std::mem::take(&mut tracked.waits), tracked.is_owed);
        let is_news = !tracked.is_sealed;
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
            }
            Verdict::Held(_) if outcome == Outcome::Approved && is_owed && offer.is_none() => {
                tracked.next_look = Some(Instant::now() + HELD);
                tracked.why.get_or_insert("the Ethereum node has not answered yet".into());
            }
            Verdict::Held(why) => {
                self.hold(id, offer.cloned().and_then(Result::err).unwrap_or(why), HELD)
            }
            Verdict::Dropped if outcome == Outcome::Open => {
                self.hold(id, "the gate is not the last clause of its rule".into(), HOPELESS);
            }
            Verdict::Dropped => _ = self.tracked.remove(&id),
            Verdict::Sealed(fate) => {
                match *fate {
                    Fate::Signed(payment) if payment.id == id && is_owed => {
                        relay.counts.signed.fetch_add(1, Relaxed);
                        self.lane.tell(&payment, "signed", Some(payment.newest().hash), None);
                    }
                    Fate::Never { why, voucher } if voucher.id == id => {
                        if outcome == Outcome::Approved {
                            relay.alarm(
                                vault,
                                &format!("the approved decision {id} is never paid, since {why}"),
                            );
                        }
                        if is_news {
                            self.log(id, "never", Some(why));
                        }
                    }
                    Fate::Unknown { why } if is_news => {
                        // It may no longer be owed, since a backend's question seals it too.
                        if outcome == Outcome::Approved {
                            let text =
                                format!("the approved decision {id} is given up, since {why}");
                            relay.alarm(vault, &text);
                        }
                        self.log(id, "unknown", Some(why));
                    }
                    _ => {}
                }
                match self.tracked.get_mut(&id).filter(|it| it.open.is_some()) {
                    // It would otherwise be tracked anew in each round, until it expires.
                    Some(it) => {
                        (it.next_look, it.is_sealed) = (Some(Instant::now() + HOPELESS), true)
                    }
                    None => _ = self.tracked.remove(&id),
                }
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
        self.lane.relay.host.event(&Event {
            committee: self.lane.account.vault,
            id,
            reference,
            action,
            why,
            transaction: None,
        });
    }
}

/// Cuts certificates into requests, in their order. One that is too large by itself goes alone.
fn by_bytes(certificates: Vec<Certificate>) -> Result<Vec<Vec<Certificate>>> {
    let (mut batches, mut room) = (Vec::<Vec<_>>::new(), 0);
    for certificate in certificates {
        let size = serde_json::to_vec(&certificate)?.len();
        match batches.last_mut().filter(|_| size <= room) {
            Some(batch) => batch.push(certificate),
            None => {
                batches.push(vec![certificate]);
                room = BATCH_BYTES;
            }
        }
        room = room.saturating_sub(size);
    }
    Ok(batches)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ethereum::Ethereum;
    use crate::node::{Node, Trouble};
    use crate::{GateSocket, Host, Options, Relay};
    use futures_util::future::BoxFuture;
    use quorate_client::Client;
    use quorate_crypto::{Hash, SecretKey};
    use quorate_gate_api::Account;
    use quorate_policy::Address;
    use serde_json::{Value, json};

    struct Silent;

    impl Host for Silent {
        fn document(&self, _: Hash) -> Result<Option<String>> {
            Ok(None)
        }

        fn event(&self, _: &Event) {}

        fn note(&self, _: &str) {}
    }

    impl Node for Silent {
        fn request<'a>(&self, _: &'a str, _: &'a Value) -> BoxFuture<'a, Result<Value, Trouble>> {
            Box::pin(std::future::pending())
        }
    }

    /// The alarms for an approval that the gate gives up. Nothing is awaited, so nothing is contacted.
    fn alarms(is_owed: bool) -> u64 {
        let (hash, key) = (Hash::ZERO, SecretKey::from_seed([1; 32]).public_key());
        let nodes = json!([{ "id": 0, "key": key, "address": "127.0.0.1:0" }]);
        let file = json!({ "version": 1, "network": hash, "fleet_genesis": hash, "nodes": nodes });
        let client = Client::new(&serde_json::from_value(file).unwrap(), <_>::default()).unwrap();
        let (gate, options) = (GateSocket("".into()), Options { raise_after: HOPELESS });
        let relay = Relay::new(client, gate, Ethereum::of(Silent), options, Silent);
        let (vault, address) = ("vault".parse().unwrap(), Address([0; 20]));
        let lane = Lane::new(relay.clone(), Account { vault, genesis: hash, address }, 1);
        let mut decider = Decider::new(lane.into());
        let tracked = Tracked {
            reference: None,
            ripe_since: None,
            why: None,
            waits: false,
            open: None,
            is_owed,
            is_sealed: false,
            is_lost: false,
            opener: None,
            queued: Instant::now(),
            next_look: None,
        };
        decider.tracked.insert(Id::ZERO, tracked);
        let fate = Fate::Unknown { why: "it has lapsed".into() };
        decider.take(Id::ZERO, Outcome::Approved, Verdict::Sealed(fate.into()), None);
        relay.counts.alarms.load(Relaxed)
    }

    /// Y373. A backend's question seals the reference, and the gate then no longer lists its promise.
    #[tokio::test]
    async fn an_approval_that_is_given_up_raises_an_alarm_though_a_backend_has_asked_first() {
        assert_eq!(alarms(true), 1);
        assert_eq!(alarms(false), 1, "there is no alarm");
    }
}
