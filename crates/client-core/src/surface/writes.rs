//! Sends signed requests, and never reports a refusal that may not hold. [`Doubts`] says why.
//!
//! The host answers each POST with `{"has_doubt", "connections", "reply"}`, or with a `"failure"` in place of the
//! reply. It has doubt if any of its attempts may yet take effect. Before each POST that follows an attempt it
//! pauses, or answers `null` if its time is up. It answers with neither if the ask's permit lapsed before any attempt.

mod looks;

use super::task::{Ask, ErrorBody, Host};
use super::{newer, parse};
use crate::error::require;
use crate::{Doubts, Error, Live, Permit, Permits, Reader, lock};
use looks::{Guard, Look};
use quorate_protocol::reply::{Opened, ProposalView, Tally};
use quorate_protocol::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use std::sync::{Arc, LazyLock, Mutex};

/// Those of the whole process, since a write may be signed again and sent through another client.
static DOUBTS: LazyLock<Mutex<Doubts>> = LazyLock::new(|| Doubts::new(1 << 20).into());

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Outgoing {
    write: Write,
    /// The host has just signed it, or has had each copy answered. Of one from a file, nobody knows.
    is_only_copy: bool,
    guard: Option<Guard>,
}

/// An element of a batch.
#[derive(Clone, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is the `Request` of that name")]
pub enum Write {
    Vote(Box<Vote>),
    Open(Box<Signed<Open>>),
    Propose(Box<Signed<Proposal>>),
    Found(Arc<Link>),
    Report(Box<Report>),
    Enact(Box<Approved>),
}

impl From<Write> for Request {
    fn from(write: Write) -> Self {
        match write {
            Write::Vote(it) => Self::Vote(*it),
            Write::Open(it) => Self::Open(it),
            Write::Propose(it) => Self::Propose(it),
            Write::Found(it) => Self::Found(it),
            Write::Report(it) => Self::Report(it),
            Write::Enact(it) => Self::Enact(it),
        }
    }
}

type Told = Result<Box<RawValue>, ErrorBody>;

impl Write {
    /// Its own route, and its body there.
    fn alone(&self) -> (&'static str, String) {
        match self {
            Self::Vote(it) => ("/votes", text(it)),
            Self::Open(it) => ("/decisions", text(it)),
            Self::Propose(it) => ("/proposals", text(it)),
            Self::Found(it) => ("/committees", text(it)),
            Self::Report(it) => ("/reports", text(it)),
            Self::Enact(it) => ("/rotations", text(it)),
        }
    }

    /// What is not its reply may be a proxy's page, and the write may have run all the same.
    fn read(&self, reply: &str) -> Told {
        fn like<T: DeserializeOwned>(reply: &str) -> serde_json::Result<Box<RawValue>> {
            if serde_json::from_str::<T>(reply).is_ok() {
                return RawValue::from_string(reply.into());
            }
            let softened = newer::softened(reply.as_bytes())?;
            T::deserialize(&softened).and_then(|_| to_raw_value(&softened))
        }
        let read = match self {
            Self::Vote(it) if it.subject == Subject::Decision => like::<Tally>,
            Self::Vote(_) | Self::Propose(_) | Self::Enact(_) => like::<ProposalView>,
            Self::Open(_) => like::<Opened>,
            Self::Found(_) => like::<Live>,
            Self::Report(_) => like::<Reports>,
        };
        read(reply).map_err(|why| bad_answer(newer::unreadable(why)))
    }
}

fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("requests serialise")
}

fn own_failure(error: &str, code: &str, why: impl ToString) -> ErrorBody {
    let (message, details) = (why.to_string(), Default::default());
    ErrorBody { error: error.into(), code: code.into(), message, details }
}

fn bad_answer(why: impl ToString) -> ErrorBody {
    own_failure("unknown", "bad_answer", why)
}

/// What has become of a write. It has a reply or a failure.
#[derive(Serialize)]
pub(super) struct Sending {
    #[serde(skip)]
    write: Write,
    #[serde(skip)]
    request: Request,
    #[serde(skip)]
    guard: Option<Guard>,
    /// Some copy has had no answer. Otherwise the host may send it again as the only one.
    in_doubt: bool,
    /// It was refused, and only a balancer can have made another copy. To send more would settle nothing.
    #[serde(skip)]
    is_refused_behind_proxy: bool,
    reply: Option<Box<RawValue>>,
    failure: Option<ErrorBody>,
}

impl Sending {
    fn begin(Outgoing { write, is_only_copy, guard }: Outgoing) -> Self {
        let (request, mut doubts) = (write.clone().into(), lock(&DOUBTS));
        let in_doubt = !is_only_copy || doubts.holds(&request);
        // The task may be dropped while a copy is on its way.
        doubts.add(&request);
        Self {
            write,
            request,
            guard,
            in_doubt,
            is_refused_behind_proxy: false,
            reply: None,
            failure: None,
        }
    }

    fn is_settled(&self) -> bool {
        self.reply.is_some() || self.failure.as_ref().is_some_and(ErrorBody::is_refusal)
    }

    /// A browser has doubt from its first attempt on. If that is forbidden, more would only keep a person waiting.
    fn is_forbidden(&self) -> bool {
        self.failure
            .as_ref()
            .is_some_and(|it| it.details.get("refusal").is_some_and(|it| it == "forbidden"))
    }

    fn record(&mut self, told: Told) {
        let mut failure = match told {
            Ok(reply) => return (self.reply, self.failure) = (Some(reply), None),
            Err(failure) => failure,
        };
        self.in_doubt |= failure.leaves_doubt();
        let doubted = failure.failure().with_copy_in_flight(&self.request);
        if self.in_doubt && doubted != failure.failure() {
            let refusal = std::mem::replace(&mut failure, (&doubted).into()).code;
            failure.details.insert("refusal".into(), refusal.into());
        }
        // A node's own account of the trouble says more than a later timeout.
        let earlier = self.failure.take().filter(|it| it.code != "not_admitted");
        self.failure = earlier.filter(|_| failure.code == "disconnected").or(Some(failure));
    }
}

#[derive(Deserialize)]
struct Posted {
    has_doubt: bool,
    /// The header `Connection` of each answer that it had.
    connections: Vec<String>,
    /// The body as text, since it need not be JSON.
    reply: Option<String>,
    failure: Option<ErrorBody>,
}

/// Sends again whatever is still unknown, for as long as the host has time.
pub(super) async fn submit(
    reader: &Reader<Host>,
    writes: Vec<Outgoing>,
) -> Result<Vec<Sending>, Error> {
    let is_sound = |it: &Outgoing| it.guard.is_none() || matches!(it.write, Write::Vote(_));
    require!(writes.iter().all(is_sound), "only a vote has a guard");
    let mut all = Vec::from_iter(writes.into_iter().map(Sending::begin));
    let (mut waiting, mut permits) = (Vec::from_iter(&mut all), Permits::default());
    let (mut elsewhere, mut has_posted) = (false, false);
    while !waiting.is_empty() {
        let guards = Vec::from_iter(waiting.iter().flat_map(|it| it.guard));
        let look = Look::take(reader, &guards, &mut permits).await;
        let mut unsettled =
            Vec::from_iter(waiting.extract_if(.., |it| it.guard.is_none_or(|it| look.covers(&it))));
        for it in std::mem::take(&mut unsettled) {
            let objection = match (&mut it.guard, &it.write) {
                (Some(guard), Write::Vote(vote)) => look.objection(reader, guard, vote).await,
                _ => Ok(None),
            };
            match objection {
                Ok(None) => unsettled.push(it),
                Ok(Some(objection)) => it.record(Err(objection)),
                // The caller must not lose the answers to what has been sent.
                Err(why) if has_posted => it.record(Err(bad_answer(why))),
                Err(why) => return Err(why),
            }
        }
        if unsettled.is_empty() {
            permits = Permits::default();
            continue;
        }
        let writes = Vec::from_iter(unsettled.iter().map(|it| &it.write));
        let (path, body) =
            if let [only] = writes[..] { only.alone() } else { ("/batch", text(&writes)) };
        let permit = look.permit.filter(|_| unsettled.iter().any(|it| it.guard.is_some()));
        // The host's time for the whole batch begins with the first attempt that it is asked for.
        if permit.is_some_and(|it| !it.is_good()) {
            waiting.splice(..0, unsettled);
            continue;
        }
        let ask = Ask { path: path.into(), body: Some(body), elsewhere, permit, ..Ask::default() };
        let Some(posted) = parse::<Option<Posted>>(&reader.service.fetch(ask).await?)? else {
            let unsent = waiting.into_iter().chain(unsettled).filter(|it| it.failure.is_none());
            unsent.for_each(|it| it.record(Err((&Failure::from(Unknown::TimedOut)).into())));
            break;
        };
        if posted.reply.is_none() && posted.failure.is_none() {
            waiting.splice(..0, unsettled);
            elsewhere = false;
            continue;
        }
        let is_first = !has_posted;
        (permits, has_posted) = (Permits::default(), true);
        let is_batch_refused = writes.len() > 1 && posted.failure.is_some();
        // A balancer may have tried another node first, which still has its copy.
        let is_proxied = posted.connections.iter().any(|it| it != DIRECT_CONNECTION);
        let (has_doubt, answers) = (posted.has_doubt, answers(&writes, posted));
        for (it, mut told) in unsettled.iter_mut().zip(answers) {
            it.in_doubt |= has_doubt;
            it.is_refused_behind_proxy =
                is_proxied && !it.in_doubt && told.as_ref().is_err_and(ErrorBody::is_refusal);
            it.in_doubt |= is_proxied;
            // That is about the batch as a whole, and says nothing of a copy that was sent before.
            if let Err(why) = &mut told
                && is_batch_refused
                && it.in_doubt
                && why.is_refusal()
            {
                *why = (&Failure::from(Unknown::after_refusal(&why.message))).into();
            }
            it.record(told);
        }
        unsettled.retain(|it| {
            !(it.is_settled() || it.is_refused_behind_proxy || is_first && it.is_forbidden())
        });
        // A host that has stopped at the permit has already left the node that failed.
        elsewhere = !unsettled.is_empty() && permit.is_none_or(Permit::is_good);
        waiting.extend(unsettled);
    }
    let mut doubts = lock(&DOUBTS);
    all.iter()
        .filter(|it| it.is_settled() || !it.in_doubt)
        .for_each(|it| doubts.remove(&it.request));
    Ok(all)
}

fn answers(writes: &[&Write], Posted { reply, failure, .. }: Posted) -> Vec<Told> {
    #[derive(Deserialize)]
    struct Done<'a> {
        #[serde(borrow)]
        reply: &'a RawValue,
    }
    let for_all = |failure: ErrorBody| vec![Err(failure); writes.len()];
    let Some(reply) = reply else {
        return for_all(failure.expect("it has one or the other"));
    };
    if let [only] = writes {
        return vec![only.read(&reply)];
    }
    let each = serde_json::from_str::<Vec<&RawValue>>(&reply).unwrap_or_default();
    if each.len() != writes.len() {
        return for_all(bad_answer("the batch has the wrong number of answers"));
    }
    let read = |(write, answer): (&&Write, &RawValue)| match serde_json::from_str(answer.get()) {
        Ok(Done { reply }) => write.read(reply.get()),
        Err(_) => Err(serde_json::from_str(answer.get()).unwrap_or_else(bad_answer)),
    };
    writes.iter().zip(each).map(read).collect()
}
