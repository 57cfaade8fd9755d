//! A [`Service`] whose reads leave the core as values, for the host to send over HTTP.

use super::{parse, without_place, write};
use crate::error::{invalid, require};
use crate::{Error, Learned, Live, Roster, Service, lock};
use futures_util::future::BoxFuture;
use quorate_crypto::PublicKey;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{FeedQuery, Outcomes, Proof};
use quorate_protocol::{Clearance, EpochNumber, Failure, Id, Name, Refusal, Unknown};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

/// Nodes that are asked for the roster's history. One may lag, or have no receipt that counts here.
const OPINIONS: usize = 5;

/// What the host gives to a task.
#[derive(Debug, Clone, Copy)]
pub enum Resume<'a> {
    /// Nothing, at the first step.
    Start,
    /// The body of a successful answer.
    Body(&'a [u8]),
    /// `{"error", "code", "message", "details"}`, once the host has given up retrying.
    Failure(&'a [u8]),
}

/// What a task has come to.
#[derive(Debug)]
pub enum Step {
    /// `{"path", "query", "wait_ms", "elsewhere", "is_glance"}`: the host is to GET `/v1` and the path.
    ///
    /// It adds `wait_ms` to the query and to its timeout. With `elsewhere`, it first moves to another
    /// node. With `is_glance`, it may give up early.
    Get(Vec<u8>),
    /// The operation's result.
    Done(Vec<u8>),
}

/// An operation under way. Dropping it loses nothing.
pub struct Task {
    pub(super) host: Host,
    pub(super) work: Option<BoxFuture<'static, Result<Vec<u8>, Error>>>,
}

impl Task {
    /// Runs until it needs a read, or ends.
    pub fn step(&mut self, resume: Resume<'_>) -> Result<Step, Error> {
        let mut work = self.work.take().ok_or(invalid("the task has ended"))?;
        lock(&self.host.0).answer = match resume {
            Resume::Start => None,
            Resume::Body(body) => Some(Ok(body.to_vec())),
            Resume::Failure(body) => Some(Err(parse::<ErrorBody>(body)?.into())),
        };
        if let Poll::Ready(result) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return result.map(Step::Done);
        }
        self.work = Some(work);
        lock(&self.host.0).asked.take().map(Step::Get).ok_or(invalid("the task awaits an answer"))
    }
}

#[derive(Deserialize)]
pub(super) struct ErrorBody {
    error: String,
    code: String,
    message: String,
    details: Map<String, Value>,
}

/// A refusal that this release cannot read is taken for one that may clear.
impl From<ErrorBody> for Failure {
    fn from(ErrorBody { error, code, message: reason, details }: ErrorBody) -> Self {
        let forms = [json!({&error: {&code: details}}), json!({&error: code})];
        forms.iter().find_map(|it| Self::deserialize(it).ok()).unwrap_or(match error.as_str() {
            "refused" => Refusal::Forbidden { reason }.into(),
            _ => Unknown::Disconnected { reason }.into(),
        })
    }
}

#[derive(Default, Serialize)]
struct Get {
    path: String,
    query: Map<String, Value>,
    wait_ms: u32,
    elsewhere: bool,
    is_glance: bool,
}

impl Get {
    fn new(path: String, query: Value) -> Self {
        let mut query = query.as_object().cloned().unwrap_or_default();
        query.retain(|_, value| !value.is_null() && *value != false);
        for value in query.values_mut().filter(|it| !it.is_string()) {
            *value = value.to_string().into();
        }
        Self { path, query, ..Self::default() }
    }
}

#[derive(Default)]
struct Exchange {
    asked: Option<Vec<u8>>,
    answer: Option<Result<Vec<u8>, Failure>>,
}

/// One task's way to the nodes. It has one read under way at a time.
#[derive(Clone, Default)]
pub(super) struct Host(Arc<Mutex<Exchange>>);

impl Host {
    async fn fetch(&self, get: Get) -> Result<Vec<u8>, Failure> {
        *lock(&self.0) = Exchange { asked: Some(write(get)), answer: None };
        std::future::poll_fn(|_| lock(&self.0).answer.take().map_or(Poll::Pending, Poll::Ready))
            .await
    }

    async fn get<T: DeserializeOwned>(&self, get: Get) -> Result<T, Error> {
        serde_json::from_slice(&self.fetch(get).await?).map_err(unreadable)
    }

    /// A page, and the decisions whose proofs only a newer release can read.
    pub async fn outcomes(&self, asked: FeedQuery) -> Result<(Outcomes, Vec<Id>), Error> {
        let FeedQuery { shard, selection, after, from_now, wait_ms, .. } = asked;
        let query = json!({
            "committee": selection.committee,
            "prefix": selection.prefix,
            "proofs": selection.proofs,
            "references": true,
            "after": after,
            "from_now": from_now && after.is_none(),
        });
        let body =
            self.fetch(Get { wait_ms, ..Get::new(format!("/outcomes/{shard}"), query) }).await?;
        let read = serde_json::from_slice(&body).map(|page| (page, Vec::new()));
        let (page, too_new): (Outcomes, _) =
            read.or_else(|_| salvage(&body)).map_err(unreadable)?;
        require!(page.shard == shard, "the page is not one of shard {shard}");
        Ok((page, too_new))
    }
}

/// What a member would sign is never read in part.
fn unreadable(why: serde_json::Error) -> Error {
    let why = without_place(&why);
    if !["unknown field", "unknown variant", "a key is `"].iter().any(|it| why.starts_with(it)) {
        return invalid(format!("the answer is malformed: {why}"));
    }
    let reason = format!("this needs a newer release of the client: {why}");
    Error::Failure(Refusal::Unrecognized { reason }.into())
}

/// Each value of a newer release becomes the most cautious one that this release has.
fn salvage(body: &[u8]) -> serde_json::Result<(Outcomes, Vec<Id>)> {
    fn soften<T: DeserializeOwned + Serialize>(
        within: &mut Value,
        at: &str,
        cautious: Option<T>,
    ) -> bool {
        let novel = within.pointer_mut(at).filter(|it| Option::<T>::deserialize(&**it).is_err());
        novel.map(|it| *it = json!(cautious)).is_some()
    }
    let (mut page, mut too_new): (Value, _) = (serde_json::from_slice(body)?, Vec::new());
    for gap in ["/gap", "/other_gap"] {
        soften(&mut page, gap, Some(GapCause::Loss));
    }
    for list in ["endings", "withheld"] {
        for ending in page.get_mut(list).and_then(Value::as_array_mut).into_iter().flatten() {
            soften(ending, "/tally/outcome", Some(Outcome::Unrecognized));
            soften(ending, "/tally/clearance", Some(Clearance::Frozen));
            if soften::<Proof>(ending, "/proof", None) {
                too_new.push(Id::deserialize(&ending["id"])?);
            }
        }
    }
    Ok((Outcomes::deserialize(page)?, too_new))
}

impl Service for Host {
    async fn live(&self, committee: Name) -> Result<Live, Error> {
        self.get(Get::new(format!("/committees/{committee}"), Value::Null)).await
    }

    async fn glance(&self, committee: Name) -> Result<Live, Error> {
        self.get(Get {
            is_glance: true,
            ..Get::new(format!("/committees/{committee}"), Value::Null)
        })
        .await
    }

    async fn links(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
        times: bool,
    ) -> Result<Chain, Error> {
        let query = json!({"from": from, "limit": limit, "times": times});
        self.get(Get::new(format!("/committees/{committee}/chain"), query)).await
    }

    async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Error> {
        let path = format!("/committees/{committee}/decisions/{id}/certificate");
        let mut fields: Map<String, Value> = self.get(Get::new(path, Value::Null)).await?;
        // That is the node's word. The core judges by the chain.
        fields.remove("clearance");
        Certificate::deserialize(Value::from(fields)).map_err(unreadable)
    }

    async fn gap(&self, query: FeedQuery) -> Result<Option<GapCause>, Error> {
        Ok(self.outcomes(query).await?.0.gap)
    }

    async fn learn_roster(
        &self,
        roster: &Roster,
        key: &PublicKey,
        is_enough: fn(&Learned, &PublicKey) -> bool,
    ) -> Result<(), Error> {
        let mut flaw = Ok(());
        for opinion in 0..OPINIONS {
            let page = |links, orders| {
                let get = Get::new("/roster".into(), json!({"links": links, "orders": orders}));
                self.get(Get { elsewhere: opinion > 0 && (links, orders) == (0, 0), ..get })
            };
            match roster.fetch(page).await {
                Err(why @ (Error::Proof(_) | Error::Invalid(_))) => flaw = Err(why),
                fetched => fetched?,
            }
            if is_enough(&roster.learned(), key) {
                return Ok(());
            }
        }
        flaw
    }
}
