//! The operations that read from a network. The host knows what it keeps by a number.

use super::feeds::{Feed, FeedArguments};
use super::inboxes::Inbox;
use super::items::{Item, Sought, Timing};
use super::positions::Saved;
use super::saved::{HostsTrust, check_presence};
use super::task::{Host, Task};
use super::vetoes::Vetoes;
use super::watches::{self, Watching};
use super::writes::{self, Outgoing};
use super::{VERIFIER, operations, parse};
use crate::error::{invalid, require};
use crate::{Committee, Committees, Error, Permit, Policies, Reader, Roster, lock};
use futures_util::FutureExt;
use quorate_crypto::{Hash, PublicKey};
use quorate_policy::Policy;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{self, Opened};
use quorate_protocol::{
    Config, Epoch, EpochNumber, Id, Millis, Name, Open, Proposal, Proposals, Reference, ShardId,
    Signed, Subject,
};
use serde_json::{Value, json};
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};

pub(super) type Handle = u64;

/// What one client knows of one network. Clones share it, and tasks may run on any threads.
#[derive(Clone)]
pub struct Session {
    roster: Arc<Roster>,
    /// The documents that the host has handed in.
    policies: Arc<Mutex<Policies>>,
}

/// Those of all sessions, so that a handle means the same to each.
static HELD: LazyLock<Mutex<Held>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Held {
    last: Handle,
    values: BTreeMap<Handle, Arc<dyn Any + Send + Sync>>,
}

impl Session {
    /// `known` is a pair of a [`Trust`](quorate_protocol::proof::Trust) and a [`Fleet`](crate::Fleet), from the cluster file.
    pub fn new(known: &[u8]) -> Result<Self, Error> {
        let (trust, fleet) = parse(known)?;
        Ok(Self { roster: Roster::new(trust, fleet).into(), policies: Arc::default() })
    }

    /// The operation `name` on an object of arguments. Nothing happens before its first step.
    pub fn start(&self, name: &str, arguments: &[u8]) -> Task {
        let host = Host::default();
        let reader = Reader::new(host.clone(), self.roster.clone(), VERIFIER.clone());
        let work = self.clone().run(reader, name.into(), arguments.into());
        Task::new(host, Box::pin(work))
    }

    async fn run(
        self,
        reader: Reader<Host>,
        name: String,
        json: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let vetoes = || Vetoes {
            host: reader.service.clone(),
            network: self.roster.learned().trust.network,
        };
        operations! { name.as_str(), &json;
            // These read nothing. Release each handle once its owner is gone.
            "trust"() => {
                let known = self.roster.learned();
                let departed = known.departed.iter().copied().collect();
                HostsTrust { trust: (*known.trust).clone(), departed }
            },
            "trusting"(epoch: Arc<Epoch>) => hold(Committee::trusting(epoch)),
            "add_policy"(text: String) => lock(&self.policies).add(Policy::parse(&text).map_err(invalid)?),
            "is_good"(permit: Permit) => permit.is_good(),
            "release"(handle: Handle) => lock(&HELD).values.remove(&handle).is_some(),
            // The last verified epoch, or null if that has the hash `unless`.
            "head"(committee: Handle, unless: Option<Hash>) =>
                Some(pin(committee)?.head()).filter(|it| Some(it.hash()) != unless),

            // For its founders to sign. It names the generation that its shard is in.
            "first_epoch"(name: Name, config: Config) => {
                lock(&self.policies).check_change(None, &config)?;
                let generation_id = reader.service.generation_to_found_in(name).await?;
                let network = self.roster.learned().trust.network;
                Epoch::first_in(generation_id, network, name, config).map_err(invalid)?
            },

            // The methods of `Reader`.
            "committee"(name: Name, genesis: Option<Hash>, trusted: Option<Arc<Epoch>>) =>
                hold(reader.committee(name, genesis, trusted).await?),
            "live"(committee: Handle) => reader.live(&pin(committee)?).await?,
            "epoch"(committee: Handle, number: EpochNumber) =>
                reader.epoch(&pin(committee)?, number).await?,
            "check_activated"(committee: Handle, number: EpochNumber, hash: Hash) =>
                reader.check_activated(&pin(committee)?, number, hash).await.map(|()| true)?,
            "chain"(committee: Handle, times: bool) => {
                let chain = reader.chain(&pin(committee)?, times).await?;
                // Each page may have come from another node.
                let mut roster = reader.history_for(&chain.receipt).await?;
                for page in &chain.time_receipts {
                    roster = reader.history_for(&page.receipt).await?.or(roster);
                }
                json!({"proof": chain, "roster": roster})
            },
            // With `portable`, it adds the roster's history if an offline verifier would need that.
            "certificate"(committee: Handle, id: Id, portable: bool) => {
                let of = pin(committee)?;
                let proof = reader.certificate(&of, id).await?;
                let roster = if portable { reader.history_for(&proof.receipt).await? } else { None };
                if proof.clearance(&of.head()).is_some() {
                    reader.live(&of).await?;
                }
                // Only a hold that lasts for ever is marked.
                let clearance = of.clearance(&proof, false);
                json!({"proof": proof.marked(clearance), "roster": roster})
            },
            "verify"(committee: Handle, certificate: Certificate) => {
                let verified = reader.verify(vec![(pin(committee)?, certificate)]).await?.remove(0);
                check_presence(&verified, &Vec::from_iter(reader.learned().departed.iter().copied()))?;
                verified.outcome
            },
            "check_next"(committee: Handle, next: Epoch) =>
                reader.check_next(&pin(committee)?, &next).await.map(|()| true)?,
            "check_added_keys"(committee: Handle, next: Epoch) =>
                reader.check_added_keys(&pin(committee)?, &next).await.map(|()| true)?,
            // Run it before anyone proposes or approves `next`.
            "check_policy"(committee: Handle, next: Epoch) => {
                if next.config().policy.is_some() {
                    let parent = reader.epoch(&pin(committee)?, next.number() - 1).await?;
                    lock(&self.policies).check_change(Some(parent.config()), next.config())?;
                }
                true
            },
            "check_proposal"(committee: Handle, proposal: Signed<Proposal>) =>
                reader.check_proposal(&pin(committee)?, &proposal).await.map(|()| true)?,

            // Decisions and proposals, as `items.rs` gives them.
            "terms"(committee: Handle, timing: Timing) =>
                timing.terms(&reader, &pin(committee)?).await?,
            "opened"(committee: Handle, open: Open, reply: Opened) =>
                reader.opened(&pin(committee)?, open, reply).await?,
            "decision"(committee: Handle, id: Id) => reader.decision(&pin(committee)?, id).await?,
            "find"(committee: Handle, reference: Reference) =>
                reader.find(&pin(committee)?, reference).await?,
            "rotation"(committee: Handle, item: Sought) =>
                Item::Proposal { seen: reader.rotation(&pin(committee)?, item).await? },
            "status"(committee: Handle, subject: Subject, item: Sought) =>
                reader.status(&pin(committee)?, subject, item).await?,
            "reports"(committee: Handle) => reader.standing_reports(&pin(committee)?).await?,
            // It gives null if the decision is still open after the wait.
            "ending"(committee: Handle, item: Sought) =>
                reader.ending(&pin(committee)?, item).await?,
            "review"(committee: Handle, subject: Subject, item: Sought, voter: PublicKey) =>
                reader.review(&pin(committee)?, subject, item, &voter, &self.policies).await?,
            // These read no chain, and give only what may be vetoed.
            "vetoable"(name: Name, genesis: Hash) => vetoes().of(name, genesis).await?,
            "waiting_proposals"(geneses: Geneses, key: PublicKey) => vetoes().waiting(&geneses, key).await?,
            "review_veto"(name: Name, genesis: Hash, id: Id, voter: PublicKey) =>
                vetoes().review((name, genesis), id, &voter, &self.policies).await?,
            // At most one batch. `writes.rs` says how to answer its asks.
            "submit"(writes: Vec<Outgoing>) => writes::submit(&reader, writes).await?,

            // A page of a list, as `pages.rs` gives it. The query is that of the HTTP API.
            "committees"(query: Value) =>
                reader.service.page::<reply::Committees>("/committees", query).await?,
            "proposals"(query: Value) => reader.service.page::<Proposals>("/proposals", query).await?,
            "history"(name: Name, query: Option<Value>) => reader.service.history(name, query).await?,

            // The host follows `/inbox`, and passes on the data of its events.
            "inbox"(pinned: Option<Vec<Handle>>, geneses: Option<Geneses>) => hold(Inbox::new(pins(pinned, geneses, false)?)),
            "notices"(inbox: Handle, events: Vec<String>) =>
                held::<Inbox>(inbox)?.hear(&reader, &events).await?,
            "inbox_committee"(inbox: Handle, name: Name) =>
                hold(held::<Inbox>(inbox)?.committees.get(&reader, name).await?),

            // A watch. `watches.rs` says how to drive it.
            "pending"(committee: Option<Name>, key: Option<PublicKey>, shards: u32, partial: bool) => {
                let of = Saved::of(committee, key, self.roster.learned().trust.network);
                watches::pending(reader.service, of, shards, partial).await?
            },
            "watch"(position: Saved) =>
                hold(Watching::new(position, self.roster.learned().trust.network)?),
            "follow"(watch: Handle) => held::<Watching>(watch)?.follow(reader.service).map(|()| true).await,
            "next_event"(watch: Handle, now_ms: Millis) => held::<Watching>(watch)?.next(now_ms)?,
            "position"(watch: Handle) => held::<Watching>(watch)?.position(),
            "restarts"(watch: Handle) => held::<Watching>(watch)?.restarts(),

            // A feed. `feeds.rs` says how to drive it.
            "feed"(options: FeedArguments, pinned: Option<Vec<Handle>>, geneses: Option<Geneses>) => {
                let feed = Feed::new(options, pins(pinned, geneses, true)?.into())?;
                json!({"shards": feed.shards(), "unmarked": feed.unmarked(), "feed": hold(feed)})
            },
            "fetch_page"(feed: Handle, shard: ShardId) =>
                held::<Feed>(feed)?.fetch(&reader, shard).await?,
            "next_page"(feed: Handle, now_ms: Millis, take: Option<ShardId>) =>
                held::<Feed>(feed)?.next(&reader, now_ms, take).await?,
        }
    }
}

fn hold(value: impl Any + Send + Sync) -> Handle {
    let Held { last, values } = &mut *lock(&HELD);
    *last += 1;
    values.insert(*last, Arc::new(value));
    *last
}

pub(super) fn held<T: Any + Send + Sync>(handle: Handle) -> Result<Arc<T>, Error> {
    let value = lock(&HELD).values.get(&handle).cloned();
    value.and_then(|it| it.downcast().ok()).ok_or_else(|| invalid("no such value is held"))
}

pub(super) fn pin(handle: Handle) -> Result<Committee, Error> {
    held(handle).map(Arc::unwrap_or_clone)
}

type Geneses = BTreeMap<Name, Hash>;

/// With neither, a stream gives the items of any committee.
fn pins(
    handles: Option<Vec<Handle>>,
    geneses: Option<Geneses>,
    is_for_paying: bool,
) -> Result<Committees, Error> {
    let Some(handles) = handles else {
        return Ok(geneses.map_or_else(Committees::any, Committees::by_genesis));
    };
    require!(!handles.is_empty(), "`pinned` has no committee, so it would give nothing");
    let pinned = handles.into_iter().map(pin).collect::<Result<Vec<_>, _>>()?;
    if is_for_paying { Committees::to_pay(pinned) } else { Ok(Committees::only(pinned)) }
}
