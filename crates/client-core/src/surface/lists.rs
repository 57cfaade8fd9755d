//! A watch's [`Source`] over HTTP.

use super::newer;
use super::task::{Ask, Host};
use crate::watch::{LeftOut, Source};
use crate::{Error, Live, lock};
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{Answer, CommitteeView, Committees};
use quorate_protocol::*;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The host has itself tried for its timeout, which is usually 10 s.
const TRIES_AT_A_LIMIT: usize = 6;
const LIMIT_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Lists {
    host: Host,
    shard_count: u32,
    left_out: Arc<Mutex<BTreeSet<LeftOut>>>,
}

fn path_of(topic: Topic, route: &str) -> String {
    match topic {
        Topic::Committee(name) => format!("/committees/{name}/{route}"),
        Topic::Inbox { key, shard } if route == "pending" => format!("/inbox/{key}/{shard}"),
        Topic::Inbox { key, shard } => format!("/inbox/{key}/{shard}/{route}"),
    }
}

fn malformed(why: impl ToString) -> Failure {
    Unknown::Disconnected { reason: why.to_string() }.into()
}

impl Lists {
    pub fn new(host: Host, shard_count: u32) -> Self {
        Self { host, shard_count, left_out: Arc::default() }
    }

    /// Every live epoch, or those that hold `key`.
    pub async fn committees(&self, key: Option<PublicKey>) -> Result<Committees, Failure> {
        let mut all = Committees { epochs: Vec::new(), next: None, unreachable: Vec::new() };
        loop {
            let query = json!({"key": key, "after": all.next, "limit": MAX_PAGE});
            let page: Committees = self.get(Ask::get("/committees".into(), query)).await?;
            all.epochs.extend(page.epochs);
            all.unreachable.extend(page.unreachable);
            all.next = page.next;
            if all.next.is_none() {
                return Ok(all);
            }
        }
    }

    async fn get<T: DeserializeOwned>(&self, ask: Ask) -> Result<T, Failure> {
        let body = self.fetch(ask).await?;
        newer::read_list(&body, &mut lock(&self.left_out)).map_err(|why| match why {
            Error::Failure(why) => why,
            other => malformed(other),
        })
    }

    async fn fetch(&self, ask: Ask) -> Result<Vec<u8>, Failure> {
        for _ in 1..TRIES_AT_A_LIMIT {
            match self.host.fetch(ask.clone()).await {
                Err(Failure::Refused(Refusal::LimitReached { .. })) => {
                    self.pause(LIMIT_PAUSE).await
                }
                answer => return answer,
            }
        }
        self.host.fetch(ask).await
    }
}

impl Source for Lists {
    async fn read(&self, request: Request) -> Answer {
        let ask = |topic, route: &str, query| Ask::get(path_of(topic, route), query);
        let of = |committee, route: &str, query| ask(Topic::Committee(committee), route, query);
        Ok(match request {
            Request::Events { topic, after, wait_ms } => Reply::Events(
                self.get(Ask { wait_ms, ..ask(topic, "events", json!(after)) }).await?,
            ),
            Request::Locate { topic, bookmark } => {
                Reply::Located(self.get(ask(topic, "locate", json!({"bookmark": bookmark}))).await?)
            }
            Request::Pending { topic, after, limit } => {
                let query = json!({"after": after, "limit": limit});
                Reply::Items(self.get(ask(topic, "pending", query)).await?)
            }
            Request::History { committee, after, limit } => {
                let query = json!({"after": after, "limit": limit});
                Reply::Items(self.get(of(committee, "history", query)).await?)
            }
            Request::Proposals { shard, committee, key, alarming, after, limit } => {
                let inbox = key.map(|key| Topic::Inbox { key, shard });
                let topic = committee.map(Topic::Committee).or(inbox).expect("a watch has a topic");
                let query = json!({"alarming": alarming, "after": after, "limit": limit});
                Reply::Items(self.get(ask(topic, "proposals", query)).await?)
            }
            Request::Item { committee, subject: Subject::Decision, id, .. } => Reply::Decision(
                self.get(of(committee, &format!("decisions/{id}"), Value::Null)).await?,
            ),
            Request::Item { committee, id, .. } => Reply::Proposal(
                self.get(of(committee, &format!("proposals/{id}"), Value::Null)).await?,
            ),
            Request::Chain { committee, from, limit, .. } => {
                let query = json!({"from": from, "limit": limit});
                Reply::Chain(self.get(of(committee, "chain", query)).await?)
            }
            Request::Reports { committee } => {
                Reply::Reports(self.get(of(committee, "reports", Value::Null)).await?)
            }
            // That route flattens the epoch, so a field of a newer release would go unnoticed there.
            Request::Committee { committee } => {
                let Live { epoch, generation, generation_id, revocation, .. } =
                    self.get(Ask::get(format!("/committees/{committee}"), Value::Null)).await?;
                let query = json!({"from": epoch, "limit": 1});
                let page: Chain = self.get(of(committee, "chain", query)).await?;
                let epoch =
                    page.links.first().ok_or(malformed("the chain is empty"))?.epoch().clone();
                Reply::Committee(CommitteeView { epoch, generation, generation_id, revocation })
            }
            _ => unreachable!("a watch asks for nothing else"),
        })
    }

    async fn all_committees(&self) -> Result<(u32, Committees), Failure> {
        Ok((self.shard_count, self.committees(None).await?))
    }

    fn left_out(&self) -> BTreeSet<LeftOut> {
        lock(&self.left_out).clone()
    }

    async fn pause(&self, length: Duration) {
        _ = self.host.fetch(Ask { wait_ms: length.as_millis() as u32, ..Ask::default() }).await;
    }
}
