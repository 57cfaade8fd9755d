//! An operator's orders to an executor, which may be running meanwhile.

use anyhow::{Result, ensure};
use quorate_client::{Client, now_ms};
use quorate_executor::Past;
use quorate_executor::machine::Stay;
use quorate_executor::record::{Approval, Order, Record, ReferenceHash, Ruling};
use quorate_executor::store::{Location, Overview, Store};
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Epoch, Failure, Id, Name, Refusal, Subject};
use quorate_session::Session;
use quorate_session::error::{Stop, usage};
use quorate_session::verified::IdPrefix;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a skip waits for the executor to end a payment that has started.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long it waits for the service to give a reference that the state may lack.
const GLANCE: Duration = Duration::from_millis(500);

/// Releases and skips the approvals in one executor's state.
pub struct Operator<'a> {
    session: &'a Session,
    state: Location,
    overview: Overview,
}

impl<'a> Operator<'a> {
    /// Reads what waits in the state at `path`.
    pub fn open(session: &'a Session, path: &Path) -> Result<Self> {
        let state = Location::of(path)?;
        Ok(Self { session, overview: Overview::of(&state)?, state })
    }

    /// The one approval whose id starts with `prefix`, or else all that are held.
    ///
    /// The state is asked first, since the service may have lost what the executor still holds. An opener
    /// can make two ids with the digits that are shown, so those must fit nothing else in the history.
    pub async fn resolve(&self, committee: Name, prefix: Option<&IdPrefix>) -> Result<Vec<Id>> {
        let Self { session, overview, .. } = self;
        let network = session.cluster()?.network;
        let follows = overview.follows.filter(|it| it.network == network);
        let follows = follows.ok_or_else(|| usage("that state file is of another network"))?;
        let own = overview.committees.get(&committee);
        let held = Vec::from_iter(own.iter().flat_map(|it| &it.held).map(|(it, _)| it.id));
        let Some(prefix) = prefix else {
            ensure!(!held.is_empty(), usage(format!("no approval of {committee} is held")));
            return Ok(held);
        };
        let known = held.into_iter().chain(own.iter().flat_map(|it| &it.waiting).map(|it| it.id));
        let known =
            known.chain(overview.blind_skips().filter(|it| it.0 == committee).map(|it| it.1));
        match Vec::from_iter(known.filter(|id| prefix.starts(*id)))[..] {
            [id] => {
                let whole = || format!("to mean the one in this state, give its whole id, {id}");
                match session.resolve_among(committee, Subject::Decision, prefix, true).await {
                    Ok(found) if found != id => {
                        Err(usage(format!("another id starts so too; {}", whole())))
                    }
                    Err(why) if !is_absent(&why) => Err(why.context(whole())),
                    _ => Ok(vec![id]),
                }
            }
            _ => {
                // A wrong state or a mistyped id must not look like a payment that was stopped.
                let shard = committee.shard(session.client()?.network().await?.shards.len() as u32);
                let other = format!(
                    "that state's executor does not pay for {committee}, of shard {shard}; see its --committee, --prefix and --part"
                );
                ensure!(
                    follows.selection().covers(&committee) && follows.takes(shard),
                    usage(other)
                );
                let id = session.resolve_among(committee, Subject::Decision, prefix, true).await?;
                session.client()?.decision(committee, id).await?;
                Ok(vec![id])
            }
        }
    }

    /// Orders that have these approvals paid although they are held.
    /// `show` is given each verified decision, and the live epoch whose revocations its order excuses.
    pub async fn draft_releases(
        &self,
        committee: Name,
        ids: Vec<Id>,
        mut show: impl FnMut(&Certificate, &Arc<Epoch>),
    ) -> Result<Vec<Order>> {
        let Self { session, overview, .. } = self;
        let live = session.live(committee).await?.epoch;
        let (ruling, at_ms) =
            (Ruling::ReleasedIn(live.number()), session.shard_time(committee).await?);
        let held = overview.committees.get(&committee).into_iter().flat_map(|it| &it.held);
        let held = BTreeMap::from_iter(held.map(|(it, hold)| (it.id, hold)));
        let (mut orders, mut past) = (Vec::new(), Past(vec![live.clone()]));
        for id in ids {
            ensure!(
                !overview.skips(id),
                usage(format!("{id} has been skipped, and that is final"))
            );
            let certificate = session.decision(committee, id).await?;
            show(&certificate, &live);
            let excused = Some(Vec::from_iter(certificate.revoked_keys(&live)));
            let (oldest, captured) = (past.oldest().clone(), certificate.epoch.number());
            past.0.extend(session.ancestors(oldest, captured).await?);
            let answered = Some(past.grounds_for_holding(&certificate));
            let order = Order {
                committee,
                id,
                ruling,
                at_ms,
                excused,
                answered,
                reference: None,
                excuses_reference: false,
            };
            orders.push(held.get(&id).into_iter().fold(order, |order, hold| order.answering(hold)));
        }
        Ok(orders)
    }

    /// Orders that keep these approvals from the program for good, and hold any others with their references.
    pub async fn draft_skips(&self, committee: Name, ids: Vec<Id>) -> Result<Vec<Order>> {
        let own = self.overview.committees.get(&committee).into_iter();
        let known = own.flat_map(|it| it.held.iter().map(|(it, _)| it).chain(&it.waiting));
        let blind = self.overview.blind_skips().map(|(_, id)| (id, None));
        let known = BTreeMap::from_iter(known.map(|it| (it.id, it.reference)).chain(blind));
        let (at_ms, mut orders) = (now_ms(), Vec::new());
        let client = self.session.client()?;
        let mut is_away = false;
        for id in ids {
            let ask = async |client: &Client| {
                let view = client.decision(committee, id).await?;
                Ok::<_, Failure>(ReferenceHash::of(committee, &view.reference))
            };
            let reference = match known.get(&id) {
                None => Some(ask(client).await?),
                // An earlier release may have stored it, but a skip must work without the service.
                Some(None) if !is_away => {
                    let asked = ask(&client.with_deadline(GLANCE)).await;
                    is_away = asked.as_ref().is_err_and(Failure::is_transient);
                    asked.ok()
                }
                Some(stored) => *stored,
            };
            orders.push(Order::skip(committee, id, reference, at_ms));
        }
        Ok(orders)
    }

    /// No payment whose id starts with `digits` begins until the result is dropped.
    /// Take it before a skip is [resolved](Self::resolve), which may take longer than a payment.
    pub fn stay(&self, committee: Name, digits: &str) -> Result<impl Sized + use<>> {
        self.state.stay(&Stay { committee, digits: digits.into() })
    }

    /// Stores the orders, for the executor to follow.
    pub fn order<'b>(&'b self, orders: &'b [Order]) -> Result<Stored<'b>> {
        let (mut store, began) = (self.state.open()?, Instant::now());
        let found = store.order(orders)?;
        let is_new = |order: &&Order| self.overview.blind_skips().all(|(_, id)| id != order.id);
        let may_be_paid =
            orders.iter().any(|it| it.ruling == Ruling::Skipped) && has_started(&found);
        Ok(Stored {
            all_wait: found.len() >= orders.iter().filter(is_new).count(),
            may_be_paid,
            state: &self.state,
            store,
            orders,
            began,
        })
    }

    /// Lets a stopped executor's state suit a credential with another scope. What either scope hides is
    /// never paid, so `confirm` is asked first, while the state is locked.
    pub fn rescope(path: &Path, confirm: impl FnOnce() -> Result<()>) -> Result<()> {
        let state = Location::of(path)?;
        let (mut store, _lock, mut changes) = (state.open()?, state.lock()?, Vec::new());
        confirm()?;
        store.read(|record| {
            if let Record::Bookmark(shard, bookmark) = record {
                let record = Record::Bookmark(shard, bookmark.unnamed().starting_here().into());
                changes.push((record.key(), Some(record)));
            }
        })?;
        store.save(changes)?;
        Ok(())
    }
}

/// Orders that are on disk, and what they found there.
pub struct Stored<'a> {
    /// Each approval waits in this executor. Otherwise one is yet to come, or was already paid.
    pub all_wait: bool,
    /// The program may have been given an approval that is now skipped.
    pub may_be_paid: bool,
    state: &'a Location,
    store: Store,
    orders: &'a [Order],
    began: Instant,
}

impl Stored<'_> {
    /// Blocks until the executor has ended the skipped payments that had started.
    pub fn await_payments(self) -> Result<()> {
        let Self { state, store, orders, began, .. } = self;
        while has_started(&store.find(orders)?)
            && let Err(why) = state.try_lock()?
        {
            let late =
                format!("the skip is stored, but the executor has yet to end that payment: {why}");
            ensure!(began.elapsed() < PATIENCE, Stop::Undecided(late));
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

fn has_started(found: &[Approval]) -> bool {
    found.iter().any(|it| it.may_have_started)
}

fn is_absent(why: &anyhow::Error) -> bool {
    use Refusal::{Interrupted, NoSuchCommittee, NoSuchItem, PastRetention};
    matches!(
        why.downcast_ref(),
        Some(Failure::Refused(Interrupted | NoSuchCommittee | NoSuchItem | PastRetention))
    )
}
