//! The operations that read from a network. The host knows a committee or a feed by a number.

use super::feeds::{Feed, FeedArguments};
use super::http::{Host, Task};
use super::{VERIFIER, operations, parse};
use crate::error::invalid;
use crate::{Committee, Error, Reader, Roster, lock};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Epoch, EpochNumber, Id, Millis, Name, Open, Proposal, ShardId, Signed};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

pub(super) type Handle = u64;

/// What one client knows of one network. Clones share it, and tasks may run on any threads.
#[derive(Clone)]
pub struct Session {
    roster: Arc<Roster>,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    last: Handle,
    committees: BTreeMap<Handle, Committee>,
    feeds: BTreeMap<Handle, Arc<Feed>>,
}

impl Session {
    /// `trust` is `{"network", "nodes", "fleet_genesis", "distrusted"}`, from the cluster file.
    pub fn new(trust: &[u8]) -> Result<Self, Error> {
        Ok(Self { roster: Roster::new(parse(trust)?).into(), held: Arc::default() })
    }

    /// The operation `name` on an object of arguments. Nothing happens before its first step.
    pub fn start(&self, name: &str, arguments: &[u8]) -> Task {
        let host = Host::default();
        let reader = Reader::new(host.clone(), self.roster.clone(), VERIFIER.clone());
        let work = self.clone().run(reader, name.into(), arguments.into());
        Task { host, work: Some(Box::pin(work)) }
    }

    async fn run(
        self,
        reader: Reader<Host>,
        name: String,
        json: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let pin = |handle: Handle| self.committee(handle);
        operations! { name.as_str(), &json;
            // These read nothing. Release each handle once its owner is gone.
            "trust"() => self.roster.learned().trust,
            "trusting"(epoch: Arc<Epoch>) => self.hold(Committee::trusting(epoch)),
            "release"(handles: Vec<Handle>) => {
                let mut held = lock(&self.held);
                for handle in &handles {
                    held.committees.remove(handle);
                    held.feeds.remove(handle);
                }
                handles.len()
            },
            // The last verified epoch, or null if that has the hash `unless`.
            "head"(committee: Handle, unless: Option<Hash>) =>
                Some(pin(committee)?.head()).filter(|it| Some(it.hash()) != unless),

            // The methods of `Reader`.
            "committee"(name: Name, genesis: Option<Hash>, trusted: Option<Arc<Epoch>>) =>
                self.hold(reader.committee(name, genesis, trusted).await?),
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
                let proof = reader.certificate(&pin(committee)?, id).await?;
                let roster = if portable { reader.history_for(&proof.receipt).await? } else { None };
                json!({"proof": proof, "roster": roster})
            },
            "verify"(committee: Handle, certificate: Certificate) =>
                reader.verify(vec![(pin(committee)?, certificate)]).await?[0].outcome,
            "check_next"(committee: Handle, next: Epoch) =>
                reader.check_next(&pin(committee)?, &next).await.map(|()| true)?,
            "check_proposal"(committee: Handle, proposal: Signed<Proposal>) =>
                reader.check_proposal(&pin(committee)?, &proposal).await.map(|()| true)?,
            // Gives the hash of the epoch, which votes must name.
            "check_open"(committee: Handle, epoch: EpochNumber, open: Signed<Open>) =>
                reader.check_open(&pin(committee)?, epoch, &open).await?.hash(),
            "objection"(committee: Handle, epoch: EpochNumber, id: Id, voter: PublicKey) =>
                reader.objection(&pin(committee)?, epoch, id, &voter).await?,

            // A feed. `feeds.rs` says how to drive it.
            "feed"(options: FeedArguments, pinned: Option<Vec<Handle>>) => {
                let pinned = pinned.map(|all| all.into_iter().map(pin).collect()).transpose()?;
                let feed = Arc::new(Feed::new(options, pinned)?);
                let mut held = lock(&self.held);
                let handle = held.next();
                held.feeds.insert(handle, feed.clone());
                json!({"feed": handle, "shards": feed.shards(), "unmarked": feed.unmarked()})
            },
            "fetch_page"(feed: Handle, shard: ShardId) =>
                self.feed(feed)?.fetch(&reader, shard).await.map(|()| true)?,
            "next_page"(feed: Handle, now_ms: Millis, take: Option<ShardId>) =>
                self.feed(feed)?.next(&reader, now_ms, take).await?,
        }
    }

    fn hold(&self, committee: Committee) -> Handle {
        let mut held = lock(&self.held);
        let handle = held.next();
        held.committees.insert(handle, committee);
        handle
    }

    fn committee(&self, handle: Handle) -> Result<Committee, Error> {
        lock(&self.held)
            .committees
            .get(&handle)
            .cloned()
            .ok_or(invalid("no such committee is held"))
    }

    fn feed(&self, handle: Handle) -> Result<Arc<Feed>, Error> {
        lock(&self.held).feeds.get(&handle).cloned().ok_or(invalid("the feed is closed"))
    }
}

impl Held {
    fn next(&mut self) -> Handle {
        self.last += 1;
        self.last
    }
}
