//! An operation under way, whose requests leave the core as values for the host to send.

use super::{parse, write};
use crate::error::invalid;
use crate::{Error, Permit, lock};
use futures_channel::oneshot;
use futures_util::future::BoxFuture;
use quorate_protocol::{Failure, Refusal, Unknown};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

/// The body of a 200, or else the API's error body.
type Answer<'a> = Result<&'a [u8], &'a [u8]>;

/// What a task has come to. Each holds JSON.
#[derive(Debug)]
pub enum Step {
    /// It waits for these new requests, each an id and an `Ask`, and for those that it made before.
    Asks(Vec<u8>),
    /// The operation's result.
    Done(Vec<u8>),
    /// The API's error body, of the failure that ended it.
    Failed(Vec<u8>),
}

impl Step {
    /// The variant's name in lower case, and its JSON.
    pub fn into_parts(self) -> (&'static str, Vec<u8>) {
        match self {
            Self::Asks(json) => ("asks", json),
            Self::Done(json) => ("done", json),
            Self::Failed(json) => ("failed", json),
        }
    }
}

/// A request for `/v1` and the path, which the host retries from node to node until its timeout.
#[derive(Clone, Default, Serialize)]
pub(super) struct Ask {
    /// If it is empty, the host only sleeps for `wait_ms`.
    pub path: String,
    pub query: Map<String, Value>,
    /// With no path: the host answers with its token, or with nothing if it has none.
    pub wants_token: bool,
    /// The host adds this to the query and to its timeout.
    pub wait_ms: u32,
    /// The host first moves to another node.
    pub elsewhere: bool,
    /// The host may give up early.
    pub is_glance: bool,
    /// It makes the request a POST, which is answered as `writes.rs` says.
    pub body: Option<String>,
    /// The host begins no attempt at a POST unless `is_good` says so of this.
    pub permit: Option<Permit>,
}

/// An operation under way. Dropping it loses nothing.
pub struct Task {
    host: Host,
    work: Option<BoxFuture<'static, Result<Vec<u8>, Error>>>,
    last_failure: Option<ErrorBody>,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Task {
    pub(super) fn new(host: Host, work: BoxFuture<'static, Result<Vec<u8>, Error>>) -> Self {
        Self { host, work: Some(work), last_failure: None }
    }

    /// Takes the answer to one of its requests, except at first, and runs until it must wait or ends.
    pub fn step(&mut self, answer: Option<(u32, Answer<'_>)>) -> Result<Step, Error> {
        let mut work = self.work.take().ok_or(invalid("the task has ended"))?;
        if let Some((id, answer)) = answer {
            self.deliver(id, answer)?;
        }
        let woken = Arc::new(Woken(true.into()));
        let waker = Waker::from(woken.clone());
        while woken.0.swap(false, Ordering::Relaxed) {
            if let Poll::Ready(result) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
                return result.map(Step::Done).or_else(|why| self.failed(why));
            }
        }
        self.work = Some(work);
        Ok(Step::Asks(write(std::mem::take(&mut lock(&self.host.0).asks))))
    }

    fn deliver(&mut self, id: u32, answer: Answer<'_>) -> Result<(), Error> {
        let asker = lock(&self.host.0).askers.remove(&id).ok_or(invalid("it did not ask that"))?;
        match answer {
            _ if asker.is_canceled() => {}
            Ok(body) => _ = asker.send(Ok(body.to_vec())),
            Err(body) => _ = asker.send(Err(self.last_failure.insert(parse(body)?).failure())),
        }
        Ok(())
    }

    /// The host's own words are kept, since a `Failure` cannot say all that HTTP can.
    fn failed(&mut self, why: Error) -> Result<Step, Error> {
        match why {
            Error::Failure(Failure::Refused(Refusal::Unrecognized { .. })) => Err(why),
            Error::Failure(why) => {
                let given = self.last_failure.take().filter(|it| it.failure() == why);
                Ok(Step::Failed(write(given.unwrap_or_else(|| (&why).into()))))
            }
            _ => Err(why),
        }
    }
}

#[derive(Default)]
struct Exchange {
    last_id: u32,
    /// Those that the host has yet to be given.
    asks: Vec<(u32, Ask)>,
    askers: BTreeMap<u32, oneshot::Sender<Result<Vec<u8>, Failure>>>,
}

/// One task's way to the nodes.
#[derive(Clone, Default)]
pub(super) struct Host(Arc<Mutex<Exchange>>);

impl Host {
    pub async fn fetch(&self, ask: Ask) -> Result<Vec<u8>, Failure> {
        let (asker, answer) = oneshot::channel();
        {
            let it = &mut *lock(&self.0);
            it.last_id = it.last_id.wrapping_add(1);
            it.asks.push((it.last_id, ask));
            it.askers.insert(it.last_id, asker);
        }
        answer.await.unwrap_or(Err(Unknown::TimedOut.into()))
    }
}

/// A failure as the HTTP API writes it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ErrorBody {
    pub error: String,
    pub code: String,
    pub message: String,
    pub details: Map<String, Value>,
}

impl ErrorBody {
    /// A refusal that this release cannot read is taken for one that may clear.
    pub fn failure(&self) -> Failure {
        let (Self { error, code, details, .. }, reason) = (self, self.message.clone());
        let forms = [json!({error: {code: details}}), json!({error: code})];
        forms.iter().find_map(|it| Failure::deserialize(it).ok()).unwrap_or(match error.as_str() {
            "refused" => Refusal::Forbidden { reason }.into(),
            _ => Unknown::Disconnected { reason }.into(),
        })
    }
}

impl From<&Failure> for ErrorBody {
    fn from(failure: &Failure) -> Self {
        let (error, tagged) = match failure {
            Failure::Refused(refusal) => ("refused", json!(refusal)),
            Failure::Unknown(unknown) => ("unknown", json!(unknown)),
        };
        let (code, details) = match tagged.as_object().and_then(|it| it.iter().next()) {
            Some((code, details)) => (code.as_str(), details.as_object().cloned()),
            None => (tagged.as_str().unwrap_or_default(), None),
        };
        let (message, details) = (failure.to_string(), details.unwrap_or_default());
        Self { error: error.into(), code: code.into(), message, details }
    }
}
