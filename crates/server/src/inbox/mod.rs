//! Inbox streams. For each credential, the node subscribes once to each shard, and hands the notices
//! on to that credential's streams. So the shard applies the scope, and all work has one payer.
//!
//! A stream has no cursor. It begins with what is waiting for its keys, so one that breaks is simply
//! opened again, on any node.

mod letter;
mod mailbox;
mod mailboxes;
mod pace;
mod subscriber;
mod tenant;
#[cfg(test)]
mod tests;
mod turn;

pub(crate) use letter::{Batch, Form};

use crate::account::Account;
use crate::credential::Grant;
use crate::intake::Intake;
use crate::meter::Connection;
use crate::room::Room;
use foldhash::HashMap;
use futures_util::{Stream, StreamExt};
use quorate_crypto::PublicKey;
use quorate_protocol::stream::MAX_INBOX_KEYS;
use quorate_protocol::{Failure, Name, Refusal, Reply, Request, ShardId, Unknown};
use std::sync::{Arc, Mutex, atomic::AtomicUsize};
use tenant::Tenant;
use turn::Turn;

/// A stream takes one more of the node's places for each so many keys.
const KEYS_PER_PLACE: usize = 128;
/// What a key that is followed takes here and in the shards' subscriptions, and what a shard takes.
const KEY_BYTES: usize = 384;
const SHARD_BYTES: usize = 128;

pub(crate) struct Inboxes {
    shared: Arc<Shared>,
    places: Arc<Room>,
    /// By credential.
    tenants: Mutex<HashMap<Name, Arc<Tenant>>>,
}

struct Shared {
    intake: Arc<Intake>,
    /// The node's own, so that no subscription waits behind a credential's signatures.
    account: Arc<Account>,
    /// The tenants that have streams share this evenly.
    unsent_bytes: usize,
    running: AtomicUsize,
    turn: Turn,
}

impl Inboxes {
    pub fn new(intake: Arc<Intake>, places: Arc<Room>, unsent_bytes: usize) -> Arc<Self> {
        let account = Account::new("inboxes".parse().expect("a valid name"), Arc::default());
        let (running, turn) = Default::default();
        let shared = Arc::new(Shared { intake, account, unsent_bytes, running, turn });
        Arc::new(Self { shared, places, tenants: Mutex::default() })
    }

    /// Batches of encoded notices. A failure is the last.
    /// No `shards` means all. Unless it `may_rejoin` a shard whose news the node has missed, it then ends.
    pub async fn follow(
        &self,
        grant: &Arc<Grant>,
        mut keys: Vec<PublicKey>,
        mut shards: Vec<ShardId>,
        form: Form,
        may_rejoin: bool,
    ) -> Result<impl Stream<Item = Result<Batch, Unknown>> + use<>, Failure> {
        if !(1..=MAX_INBOX_KEYS).contains(&keys.len()) {
            return Err(Refusal::invalid(format!("give from 1 to {MAX_INBOX_KEYS} keys")).into());
        }
        let bytes = KEY_BYTES * keys.len() + size_of::<ShardId>() * shards.capacity();
        let for_query = Connection::current().hold(bytes);
        keys.sort_unstable();
        keys.dedup();
        let Reply::Network(map) =
            self.shared.intake.call(grant, Ok(Request::Network)).await.answer?
        else {
            unreachable!("that is the reply to this request");
        };
        let count = map.shards.len() as ShardId;
        if let Some(shard) = shards.iter().find(|shard| **shard >= count) {
            return Err(Refusal::invalid(format!("there is no shard {shard}")).into());
        }
        shards.sort_unstable();
        shards.dedup();
        let followed = if shards.is_empty() { count as usize } else { shards.len() };
        let held = (for_query, Connection::current().hold(SHARD_BYTES * followed));
        let places = 1 + keys.len() / KEYS_PER_PLACE;
        let evicted = self.places.take_for(&grant.account, places).ok_or(Unknown::SHED)?;
        let batches = self.tenant(grant).open(keys, (shards, count), form, may_rejoin);
        Ok(batches.take_until(async move { (evicted.await, held).0 }))
    }

    fn tenant(&self, grant: &Grant) -> Arc<Tenant> {
        let mut tenants = self.tenants.lock().expect("no holder of this lock panics");
        let known = tenants.get(&grant.account.name).filter(|it| it.serves(grant)).cloned();
        known.unwrap_or_else(|| {
            let tenant = Tenant::new(self.shared.clone(), grant);
            tenants.insert(grant.account.name, tenant.clone());
            tenant
        })
    }
}
