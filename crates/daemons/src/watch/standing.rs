//! Finds the reports of stolen keys that a watch has had no event of.
//!
//! The history from which a watch catches up holds no reports. So a watch that is new, or has lost its
//! cursor, reads those that stand. It does so beside its events, which must not wait for thousands of reads.

use super::Audience;
use crate::retry;
use anyhow::{Result, ensure};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use quorate_client::Client;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Change, Event};
use quorate_protocol::{Cursor, Failure, Name, Refusal, Reports};
use std::collections::BTreeSet;
use std::time::Duration;

const FAN_OUT: usize = 4;

/// What a watch follows.
#[derive(Clone, Copy)]
pub enum Watched {
    /// One committee.
    Committee(Name),
    /// Every committee in which this key has a say.
    Key(PublicKey),
}

pub struct Standing {
    client: Client,
    watched: Watched,
    search: Option<BoxFuture<'static, Found>>,
    /// Zero unless the search is a retry.
    pause: Duration,
}

struct Found {
    events: Vec<Event>,
    /// The committees that are left, if it is known which.
    left: Result<BTreeSet<Name>>,
}

impl Standing {
    pub fn new(client: &Client, watched: Watched) -> Self {
        Self { client: client.clone(), watched, search: None, pause: Duration::ZERO }
    }

    /// Begins anew.
    pub fn search(&mut self) {
        self.search_after(Duration::ZERO, None);
    }

    fn search_after(&mut self, pause: Duration, among: Option<BTreeSet<Name>>) {
        let (client, watched) = (self.client.clone(), self.watched);
        let search = tokio::time::sleep(pause).then(move |()| find(client, watched, among));
        (self.search, self.pause) = (Some(search.boxed()), pause);
    }

    pub fn is_due(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_untried(&self) -> bool {
        self.is_due() && self.pause.is_zero()
    }

    /// What one try has found. Dropping the future loses nothing.
    pub async fn next(&mut self, audience: &dyn Audience) -> Vec<Event> {
        let Some(search) = &mut self.search else { return std::future::pending().await };
        let Found { events, left } = search.await;
        let pause = (self.pause * 2).clamp(retry::FIRST_PAUSE, retry::LONGEST_PAUSE);
        match left {
            Ok(left) if left.is_empty() => self.search = None,
            Ok(left) => self.search_after(pause, Some(left)),
            Err(why) => {
                audience.note(&format!("still looking for reports of stolen keys: {why:#}"));
                self.search_after(pause, None);
            }
        }
        events
    }
}

async fn find(client: Client, watched: Watched, among: Option<BTreeSet<Name>>) -> Found {
    let (names, listed) = match (among, watched) {
        (Some(names), _) => (names, Ok(())),
        (None, Watched::Committee(name)) => (BTreeSet::from([name]), Ok(())),
        (None, Watched::Key(key)) => {
            let mut names = BTreeSet::new();
            let listed = list(&client, key, &mut names).await;
            (names, listed)
        }
    };
    let read = |name| {
        let client = client.clone();
        async move { (name, client.reports(name).await) }
    };
    let mut reads = stream::iter(names).map(read).buffer_unordered(FAN_OUT);
    let (mut events, mut left) = (Vec::new(), BTreeSet::new());
    while let Some((name, read)) = reads.next().await {
        match read {
            Ok(reports) => events.extend(events_of(&reports)),
            Err(Failure::Refused(Refusal::NoSuchCommittee)) => {}
            Err(_) => _ = left.insert(name),
        }
    }
    Found { events, left: listed.map(|()| left) }
}

async fn list(client: &Client, key: PublicKey, names: &mut BTreeSet<Name>) -> Result<()> {
    let found = client.committees(Some(key)).await?;
    names.extend(found.epochs.iter().map(|it| it.committee()));
    ensure!(found.unreachable.is_empty(), "a shard is away");
    Ok(())
}

/// They name the live epoch, and no place among the shard's events.
fn events_of(Reports { epoch, keys, .. }: &Reports) -> impl Iterator<Item = Event> {
    let signed = keys.iter().filter_map(|it| Some((*it.key.key()?, &it.by)));
    signed.flat_map(move |(stolen, by)| {
        by.iter().map(move |&reporter| Event {
            cursor: Cursor { generation: 0, sequence: 0 },
            committee: epoch.committee(),
            epoch: epoch.number(),
            epoch_hash: epoch.hash(),
            change: Change::Reported { stolen, reporter },
            alarm: None,
        })
    })
}
