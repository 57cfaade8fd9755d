//! Tells the alarms that a key may act on from those of committees that merely invite it.
//!
//! A seat takes the key's consent. An invitation takes none, so a stranger can raise any number.

use crate::retry;
use futures_util::{StreamExt, stream};
use quorate_client::Client;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Change, Event};
use quorate_protocol::{EpochNumber, Name};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

const FAN_OUT: usize = 32;
/// In one batch, so many reads may wait out a rate limit. More would hold up the watch's own.
const PATIENT_READS: usize = 4;
/// Between two batches in which any may.
const HASTE: Duration = Duration::from_secs(60);
/// For all the reads of one batch.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub enum Seatless {
    /// The alarm's epoch does not hold the key.
    Invited,
    /// That epoch could not be read, and the key has had no seat there since the watch started.
    Unlisted,
}

pub struct Seats {
    client: Client,
    key: PublicKey,
    /// The key's seats at the start, once a list has come.
    listed: watch::Receiver<Option<BTreeSet<Name>>>,
    /// No alarm waits for that list beyond this.
    listed_by: Instant,
    /// A watch by key is told of an epoch only if that or its parent holds the key.
    told: BTreeSet<Name>,
    hasty_until: Instant,
}

impl Seats {
    pub fn new(client: &Client, key: PublicKey) -> Self {
        let (sender, listed) = watch::channel(None);
        tokio::spawn(list(client.clone(), key, sender));
        let (listed_by, hasty_until) = (Instant::now() + 2 * PATIENCE, Instant::now());
        Self { client: client.clone(), key, listed, listed_by, told: BTreeSet::new(), hasty_until }
    }

    /// For the reads that a stranger's part of `events` may cause.
    pub fn reader_for(&mut self, events: &[Event]) -> Client {
        if Instant::now() < self.hasty_until || events.iter().all(|it| it.alarm.is_none()) {
            return self.client.stopping_at_limits();
        }
        self.hasty_until = Instant::now() + HASTE;
        self.client.clone()
    }

    /// The epochs under which `events` raise an alarm, but for those that count as the key's own.
    pub async fn without(
        &mut self,
        reader: &Client,
        events: &[Event],
    ) -> BTreeMap<(Name, EpochNumber), Seatless> {
        let activations = events.iter().filter(|it| it.change == Change::EpochActivated);
        self.told.extend(activations.map(|it| it.committee));
        let alarms = events.iter().filter(|event| event.alarm.is_some());
        let epochs = BTreeSet::from_iter(alarms.map(|it| (it.committee, it.epoch)));
        let known = self.read(reader, &epochs).await;
        if known.len() < epochs.len() {
            let _ = timeout_at(self.listed_by, self.listed.wait_for(Option::is_some)).await;
        }
        let listed = self.listed.borrow();
        let is_unlisted = |name| {
            !self.told.contains(&name) && listed.as_ref().is_some_and(|all| !all.contains(&name))
        };
        let seatless = |epoch: (Name, EpochNumber)| match known.get(&epoch) {
            Some(holds) => (!holds).then_some((epoch, Seatless::Invited)),
            None => is_unlisted(epoch.0).then_some((epoch, Seatless::Unlisted)),
        };
        epochs.into_iter().filter_map(seatless).collect()
    }

    /// Whether each holds the key, as far as that can be read in time.
    async fn read(
        &self,
        reader: &Client,
        epochs: &BTreeSet<(Name, EpochNumber)>,
    ) -> BTreeMap<(Name, EpochNumber), bool> {
        let hasty = &reader.stopping_at_limits();
        let reads = stream::iter(epochs).enumerate().map(|(nth, &(name, number))| async move {
            let client = if nth < PATIENT_READS { reader } else { hasty };
            Some(((name, number), holds(client, name, number, &self.key).await?))
        });
        let reads = reads.buffer_unordered(FAN_OUT).take_until(sleep(PATIENCE));
        reads.filter_map(std::future::ready).collect().await
    }
}

/// Goes on until every shard has answered, or the watch has ended.
async fn list(client: Client, key: PublicKey, seats: watch::Sender<Option<BTreeSet<Name>>>) {
    for pause in retry::pauses().take_while(|_| !seats.is_closed()) {
        if let Ok(found) = client.committees(Some(key)).await {
            let names = found.epochs.iter().map(|it| it.committee());
            seats.send_modify(|all| all.get_or_insert_default().extend(names));
            if found.unreachable.is_empty() {
                return;
            }
        }
        sleep(pause).await;
    }
}

async fn holds(client: &Client, name: Name, number: EpochNumber, key: &PublicKey) -> Option<bool> {
    // The live epoch can be read even from a leader that lacks the history.
    let live = client.committee(name).await.ok()?.epoch;
    if live.number() == number {
        return Some(live.holds(key));
    }
    Some(client.chain_page(name, number, 1).await.ok()?.links.first()?.epoch().holds(key))
}
