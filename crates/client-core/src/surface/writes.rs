//! Sends signed requests, and never reports a refusal that may not hold. [`Doubts`] says why.
//!
//! The host answers each POST with `{"has_doubt", "reply"}` or `{"has_doubt", "failure"}`. It has doubt
//! if any of its attempts may yet take effect. Before each later POST of a task it pauses, or answers
//! `null` if its time is up.

use super::inboxes::Inbox;
use super::session::{Handle, held, pin};
use super::task::{Ask, ErrorBody, Host};
use super::{READS_AT_ONCE, newer, parse};
use crate::error::invalid;
use crate::{Doubts, Error, Live, Reader, lock};
use futures_util::{FutureExt, StreamExt, stream};
use quorate_protocol::reply::{Opened, ProposalView, Tally};
use quorate_protocol::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use std::collections::{BTreeMap, BTreeSet};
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

/// That of an approval of what an inbox gave. What the stream last told may be seconds old, and a
/// policy takes time. So the committee is read just before the vote is sent.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Guard {
    inbox: Handle,
    committee: Handle,
    /// The one that the decision captured.
    epoch: EpochNumber,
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
    /// Some copy has had no answer. Otherwise the host may send it again as the only one.
    in_doubt: bool,
    reply: Option<Box<RawValue>>,
    failure: Option<ErrorBody>,
}

impl Sending {
    fn begin(Outgoing { write, is_only_copy, .. }: Outgoing) -> Self {
        let (request, mut doubts) = (write.clone().into(), lock(&DOUBTS));
        let in_doubt = !is_only_copy || doubts.holds(&request);
        // The task may be dropped while a copy is on its way.
        doubts.add(&request);
        Self { write, request, in_doubt, reply: None, failure: None }
    }

    fn is_settled(&self) -> bool {
        self.reply.is_some() || self.failure.as_ref().is_some_and(ErrorBody::is_refusal)
    }

    fn record(&mut self, told: Told) {
        let mut failure = match told {
            Ok(reply) => return (self.reply, self.failure) = (Some(reply), None),
            Err(failure) => failure,
        };
        self.in_doubt |= failure.leaves_doubt();
        let doubted = failure.failure().with_copy_in_flight(&self.request);
        if self.in_doubt && doubted != failure.failure() {
            failure = (&doubted).into();
        }
        // A node's own account of the trouble says more than a later timeout.
        let earlier = self.failure.take().filter(|it| it.code != "not_admitted");
        self.failure = earlier.filter(|_| failure.code == "disconnected").or(Some(failure));
    }
}

#[derive(Deserialize)]
struct Posted {
    has_doubt: bool,
    /// The body as text, since it need not be JSON.
    reply: Option<String>,
    failure: Option<ErrorBody>,
}

/// Sends again whatever is still unknown, for as long as the host has time.
pub(super) async fn submit(
    reader: &Reader<Host>,
    writes: Vec<Outgoing>,
) -> Result<Vec<Sending>, Error> {
    let objections = objections(reader, &writes).await?;
    let mut all = Vec::from_iter(writes.into_iter().map(Sending::begin));
    let (mut unsettled, mut elsewhere) = (Vec::new(), false);
    for (it, objection) in all.iter_mut().zip(objections) {
        match objection {
            Some(objection) => it.record(Err(objection)),
            None => unsettled.push(it),
        }
    }
    while !unsettled.is_empty() {
        let writes = Vec::from_iter(unsettled.iter().map(|it| &it.write));
        let (path, body) =
            if let [only] = writes[..] { only.alone() } else { ("/batch", text(&writes)) };
        let ask = Ask { path: path.into(), body: Some(body), elsewhere, ..Ask::default() };
        let Some(posted) = parse::<Option<Posted>>(&reader.service.fetch(ask).await?)? else {
            break;
        };
        let is_batch_refused = writes.len() > 1 && posted.failure.is_some();
        let (has_doubt, answers) = (posted.has_doubt, answers(&writes, posted));
        for (it, mut told) in unsettled.iter_mut().zip(answers) {
            it.in_doubt |= has_doubt;
            // That is about the batch as a whole, and says nothing of a copy that was sent before.
            if let Err(why) = &mut told
                && is_batch_refused
                && it.in_doubt
                && why.is_refusal()
            {
                *why = (&Failure::from(Unknown::Unsettled { reason: why.message.clone() })).into();
            }
            it.record(told);
        }
        unsettled.retain(|it| !it.is_settled());
        elsewhere = true;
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
        return for_all(failure.unwrap_or_else(|| bad_answer("the answer is empty")));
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

/// For each write, why it must not be sent now. Each committee is read once.
async fn objections(
    reader: &Reader<Host>,
    writes: &[Outgoing],
) -> Result<Vec<Option<ErrorBody>>, Error> {
    let handles = BTreeSet::from_iter(writes.iter().flat_map(|it| it.guard).map(|it| it.committee));
    let read = |handle| async move { reader.live(&pin(handle)?).await };
    let reads = Vec::from_iter(handles.into_iter().map(|it| read(it).map(move |live| (it, live))));
    let lives: BTreeMap<_, _> = stream::iter(reads).buffer_unordered(READS_AT_ONCE).collect().await;
    let mut all = Vec::new();
    for Outgoing { write, guard, .. } in writes {
        let Some(Guard { inbox, committee, epoch }) = *guard else {
            all.push(None);
            continue;
        };
        let Write::Vote(vote) = write else { return Err(invalid("only a vote has a guard")) };
        let judge = async {
            lives[&committee].clone()?;
            reader.objection(&pin(committee)?, epoch, vote.id, &vote.voter).await
        };
        all.push(match judge.await {
            Ok(None) => None,
            Ok(Some(objection)) => {
                held::<Inbox>(inbox)?.hold_back(vote.committee, vote.id, &objection);
                Some(own_failure("refused", "held_back", objection.doubts.join("; ")))
            }
            Err(Error::Failure(why)) => Some((&why).into()),
            Err(why) => return Err(why),
        });
    }
    Ok(all)
}
