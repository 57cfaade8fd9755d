//! Tells the alarms that a key may act on from those of committees that merely invite it.
//!
//! A seat takes the key's consent. An invitation takes none, so a stranger can raise any number.

use futures_util::{StreamExt, stream};
use quorate_client::Client;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::Event;
use quorate_protocol::{EpochNumber, Name};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::timeout;

const FAN_OUT: usize = 32;
const PATIENCE: Duration = Duration::from_secs(5);

/// The epochs under which `events` raise an alarm, and which are known not to hold `key`.
pub async fn without(
    client: &Client,
    key: &PublicKey,
    events: &[Event],
) -> BTreeSet<(Name, EpochNumber)> {
    let alarms = events.iter().filter(|event| event.alarm.is_some());
    let epochs = BTreeSet::from_iter(alarms.map(|it| (it.committee, it.epoch)));
    let reads = stream::iter(epochs).map(|(committee, number)| async move {
        let holds = timeout(PATIENCE, holds(client, committee, number, key)).await;
        (holds == Ok(Some(false))).then_some((committee, number))
    });
    reads.buffer_unordered(FAN_OUT).filter_map(std::future::ready).collect().await
}

async fn holds(client: &Client, name: Name, number: EpochNumber, key: &PublicKey) -> Option<bool> {
    // The live epoch can be read even from a leader that lacks the history.
    let live = client.committee(name).await.ok()?.epoch;
    if live.number() == number {
        return Some(live.holds(key));
    }
    Some(client.chain_page(name, number, 1).await.ok()?.links.first()?.epoch().holds(key))
}
