//! Following what some keys can vote on, over one stream to any node.

use crate::{Client, NodeEntry};
use quorate_api::{Wire, pb, read_notice};
use quorate_client_core::watch::{Outage, Outages, Sign};
use quorate_crypto::PublicKey;
use quorate_protocol::stream::Notice;
use quorate_protocol::{Failure, Millis, NodeId, Refusal, ShardId, Unknown};
use rand::seq::SliceRandom;
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};
use tower::BoxError;

/// A node sends something each second.
const SILENCE: Duration = Duration::from_millis(2500);

/// It begins with what is waiting, and does so again whenever it has to move to another node. So a
/// notice may come twice, and none is missed while its item is open.
pub struct InboxStream {
    client: Client,
    query: pb::InboxQuery,
    /// The nodes to try next, the last first.
    nodes: Vec<(NodeId, String)>,
    has_asked_map: bool,
    open: Option<Streaming<pb::NoticeBatch>>,
    heard: Arc<Notify>,
    connections: u64,
    last_break: Option<String>,
    outages: Outages,
}

impl Client {
    /// Connects when it is first read.
    pub fn follow_inbox(&self, keys: &[PublicKey]) -> InboxStream {
        let query = pb::InboxQuery {
            keys: keys.iter().map(Wire::to_wire).collect(),
            shards: Vec::new(),
            references: true,
            rejoin: false,
        };
        // The chosen node needs no map, which is large, and thousands of streams may begin at once.
        let chosen = self.dialer.listed().iter().filter(|it| Some(it.id) == self.via);
        let nodes = chosen.map(|it| (it.id, it.address.clone())).collect();
        InboxStream {
            client: self.clone(),
            query,
            nodes,
            has_asked_map: false,
            open: None,
            heard: Arc::default(),
            connections: 0,
            last_break: None,
            outages: Outages::default(),
        }
    }
}

impl InboxStream {
    /// Follows only these shards. With none it follows all.
    pub fn on_shards(mut self, shards: Vec<ShardId>) -> Self {
        self.query.shards = shards;
        self
    }

    /// If its node misses some of a shard's news, only that shard begins anew. The stream then gives
    /// [`Notice::Missed`], and [`Self::connections`] does not rise.
    ///
    /// That spares it a new list from every shard. It is off by default, since a reader that knows only
    /// that count would keep an old epoch. See `journal/serving/missed-notices.md`.
    pub fn rejoining(mut self) -> Self {
        self.query.rejoin = true;
        self
    }

    /// How many times it has begun. Epochs that it told of before the last may be out of date.
    pub fn connections(&self) -> u64 {
        self.connections
    }

    /// Why the connection before this one ended.
    pub fn last_break(&self) -> Option<&str> {
        self.last_break.as_deref()
    }

    /// The next notices. At least once a second, a node that has none says so with an empty batch.
    ///
    /// It fails each time that it has waited for the client's deadline without catching up, as while a
    /// shard is away. It can then be read again, has lost nothing, and gives the other shards' notices.
    pub async fn next(&mut self) -> Result<Vec<Notice>, Failure> {
        let mut since = Instant::now();
        loop {
            // On a slow link one batch may take longer than that, so it is the bytes that count.
            let heard = self.heard.clone();
            let silence = async { while timeout(SILENCE, heard.notified()).await.is_ok() {} };
            let why = tokio::select! {
                biased;
                read = self.read() => match read {
                    Ok(notices) => return match self.note(sign_of(&notices), &mut since) {
                        None => Ok(notices),
                        Some(_) => Err(Unknown::Disconnected { reason: Outage::BEHIND.into() }.into()),
                    },
                    Err(why) => why,
                },
                () = silence => "the node is silent".into(),
            };
            let reason =
                why.downcast_ref::<Status>().map_or(why.to_string(), |it| it.message().into());
            if self.open.take().is_some() {
                self.last_break = Some(reason.clone());
            }
            let outage = self.note(Sign::End, &mut since);
            match why.downcast_ref::<Status>().map(Status::code) {
                Some(Code::InvalidArgument) => return Err(Refusal::Invalid { reason }.into()),
                // While a token is being changed, other nodes may take it.
                Some(Code::Unauthenticated | Code::PermissionDenied)
                    if self.nodes.is_empty() && self.has_asked_map =>
                {
                    return Err(Refusal::Unauthenticated { reason }.into());
                }
                _ if outage.is_some() => return Err(Unknown::Disconnected { reason }.into()),
                _ => sleep(Duration::from_millis(self.outages.pause_ms())).await,
            }
        }
    }

    fn note(&mut self, sign: Sign, since: &mut Instant) -> Option<Outage> {
        let ms = |time: Duration| time.as_millis().try_into().unwrap_or(Millis::MAX);
        let waited = std::mem::replace(since, Instant::now()).elapsed();
        self.outages.handle(sign, ms(waited), ms(self.client.deadline))
    }

    async fn read(&mut self) -> Result<Vec<Notice>, BoxError> {
        if self.open.is_none() {
            if self.nodes.is_empty() {
                (self.nodes, self.has_asked_map) = (self.candidates().await, true);
            }
            let (_, address) = self.nodes.pop().ok_or("no node is known")?;
            let (query, heard) = (self.query.clone(), self.heard.clone());
            self.open = Some(self.client.dialer.inbox(&address, query, heard).await?);
            self.connections += 1;
        }
        let batch = self.open.as_mut().expect("it was just opened").message().await?;
        let decode = |notice| Ok(read_notice(notice)?);
        batch.ok_or("the node ended the stream")?.notices.into_iter().map(decode).collect()
    }

    /// The roster in random order, or the cluster file's nodes if no map comes.
    async fn candidates(&self) -> Vec<(NodeId, String)> {
        let listed = self.client.dialer.listed();
        let map = self.client.with_deadline(SILENCE / 2).network().await;
        let (roster, mut nodes) = (map.map_or(Vec::new(), |it| it.nodes), Vec::new());
        let common = NodeEntry::common(listed)
            .filter(|it| roster.iter().all(|node| node.client_address != it.address));
        for node in roster {
            // The file may reach a node by a tunnel, or all by a balancer.
            let known = listed.iter().find(|it| it.id == node.id);
            let known = known.or(common.filter(|_| listed.len() > 1));
            nodes.push((node.id, known.map_or(node.client_address, |it| it.address.clone())));
        }
        let is_lost = |it: &NodeEntry| nodes.iter().all(|(_, address)| *address != it.address);
        if nodes.is_empty() || common.is_some_and(is_lost) {
            nodes.extend(listed.iter().map(|it| (it.id, it.address.clone())));
        }
        nodes.shuffle(&mut rand::rng());
        // The chosen node is first, unless it has just been tried.
        let is_fresh = self.has_asked_map || listed.iter().all(|it| Some(it.id) != self.client.via);
        nodes.sort_by_key(|(id, _)| (Some(*id) == self.client.via) == is_fresh);
        nodes
    }
}

fn sign_of(batch: &[Notice]) -> Sign {
    Sign::of_batch(batch.iter().map(|notice| match notice {
        Notice::CaughtUp {} => Sign::CaughtUp,
        Notice::Missed { .. } => Sign::Missed,
        _ => Sign::News,
    }))
}
