//! An inbox and the feed as server-sent events, which `curl` and a browser's `EventSource` can follow.

use super::body::parse_parameters;
use super::problem::Problem;
use super::{App, Caller};
use crate::credential::Grant;
use crate::inbox::{Batch, Form};
use crate::intake::Intake;
use crate::limits::footprint;
use crate::unaware::Awareness;
use axum::extract::{RawQuery, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName};
use axum::response::{IntoResponse, Response};
use axum::{Extension, body::Body};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use quorate_api::ErrorBody;
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Failure, Name, Refusal, Reply, Request, ShardId, Unknown};
use schemars::JsonSchema;
use serde::Deserialize;
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::timeout;

pub(super) const EVENT_STREAM: &str = "text/event-stream";
const SIGN_OF_LIFE: &[u8] = b":\n\n";
const BEAT: Duration = Duration::from_secs(1);
/// How long an `EventSource` waits before it reconnects.
const RETRY_MS: u32 = 1000;
const WAIT_MS: u32 = 20_000;
/// Their bookmarks must fit in the head of the request that resumes the stream.
const MOST_SHARDS: usize = 128;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct InboxParameters {
    /// With commas between them.
    keys: String,
    /// If the node misses some of a shard's news, send `missed` and do not end the stream.
    #[serde(default)]
    rejoin: bool,
    /// It has no effect: a decision that has a reference comes like any other.
    #[serde(default, rename = "references")]
    _references: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedParameters {
    committee: Option<Name>,
    /// Only committees whose names start with this.
    prefix: Option<Name>,
    /// Only these, with commas between them.
    shards: Option<String>,
    #[serde(default)]
    proofs: bool,
    /// Each proof says when its votes were logged, and its receipt then names the voters.
    #[serde(default)]
    times: bool,
    /// It has no effect: a decision that has a reference comes like any other.
    #[serde(default, rename = "references")]
    _references: bool,
    /// The id of the last event that was dealt with. The header `Last-Event-ID` replaces it.
    after: Option<String>,
    /// With no id, start after the newest outcomes, and not with the oldest.
    #[serde(default)]
    from_now: bool,
}

fn parse_list<T, All: FromIterator<T>>(
    name: &str,
    list: &str,
    parse: impl Fn(&str) -> Result<T, Box<dyn std::error::Error>>,
) -> Result<All, Problem> {
    let all = list.split(',').map(|item| parse(item.trim())).collect::<Result<_, _>>();
    all.map_err(|why| Problem::of(Refusal::invalid(format!("{name}: {why}"))))
}

type Bookmarks = BTreeMap<ShardId, Bookmark>;

fn id_of(bookmarks: &Bookmarks) -> String {
    URL_SAFE_NO_PAD.encode(Bookmark::pack(bookmarks))
}

fn resumed_at(headers: &HeaderMap, after: Option<String>) -> Result<Bookmarks, Problem> {
    let last = headers.get("last-event-id").filter(|id| !id.is_empty());
    let last = last.map(|id| String::from_utf8_lossy(id.as_bytes()).into());
    last.or(after).map_or(Ok(Bookmarks::new()), |id| parse_id(&id))
}

fn parse_id(id: &str) -> Result<Bookmarks, Problem> {
    const DAMAGED: &str = "it is not an event's id, or is damaged";
    if !id.contains(':') {
        let packed = URL_SAFE_NO_PAD.decode(id.trim()).ok();
        let bookmarks = packed.and_then(|bytes| Bookmark::unpack(&bytes));
        return bookmarks.ok_or_else(|| Problem::of(Refusal::invalid(format!("after: {DAMAGED}"))));
    }
    // Until 0.3.0 it was a list such as `0:BOOKMARK,1:BOOKMARK`, which readers have saved.
    parse_list("after", id, |place| {
        let (shard, bookmark) = place.split_once(':').ok_or(DAMAGED)?;
        let (shard, bookmark): (_, Bookmark) = (shard.parse()?, bookmark.parse()?);
        Ok(bookmark.is_of(shard).then_some((shard, bookmark)).ok_or(DAMAGED)?)
    })
}

/// The last event of a stream. A reader's last id starts empty on each connection, and every event
/// sets it. So one that has no `id` line, and follows none, would make the reader forget its place.
fn failure_event(why: &Failure, id: Option<&str>) -> Vec<u8> {
    let id = id.map_or(String::new(), |id| format!("id: {id}\n"));
    let json = serde_json::to_string(&ErrorBody::from(why)).expect("it serialises");
    format!("{id}retry: {RETRY_MS}\nevent: failure\ndata: {json}\n\n").into_bytes()
}

/// No bytes are a sign of life.
fn respond(chunks: impl Stream<Item = Vec<u8>> + Send + 'static) -> Response {
    let chunks = chunks.map(|events| {
        Ok::<_, Infallible>(if events.is_empty() { SIGN_OF_LIFE.to_vec() } else { events })
    });
    // Without the last, nginx holds events back until they fill a buffer.
    let unbuffered = (HeaderName::from_static("x-accel-buffering"), "no");
    let headers = [(CONTENT_TYPE, EVENT_STREAM), (CACHE_CONTROL, "no-store"), unbuffered];
    (headers, Body::from_stream(chunks)).into_response()
}

/// An `EventSource` reconnects when a stream ends, but closes for good on any status other than 200.
/// So it is told of a failure that may pass by a stream with that one event.
pub(crate) fn turn_away(headers: &HeaderMap, query: Option<&str>, failure: Failure) -> Response {
    let asked = parse_parameters([], query.unwrap_or_default());
    let place = resumed_at(headers, asked.ok().and_then(|it: FeedParameters| it.after)).ok();
    turn_away_at(headers, place.filter(|it| !it.is_empty()).as_ref().map(id_of).as_deref(), failure)
}

fn turn_away_at(headers: &HeaderMap, id: Option<&str>, failure: Failure) -> Response {
    let mut accepted = headers.get_all(ACCEPT).iter().filter_map(|it| it.to_str().ok());
    let may_pass =
        matches!(failure, Failure::Unknown(_) | Failure::Refused(Refusal::LimitReached { .. }));
    if may_pass && accepted.any(|types| types.trim().starts_with(EVENT_STREAM)) {
        respond(stream::iter([failure_event(&failure, id)]))
    } else {
        Problem::of(failure).into_response()
    }
}

pub(super) async fn inbox(
    State(app): App,
    Extension(grant): Caller,
    headers: HeaderMap,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let InboxParameters { keys, rejoin, .. } =
        parse_parameters([], &query.unwrap_or_default()).map_err(Problem::of)?;
    let keys = parse_list("keys", &keys, |key| Ok(key.parse()?))?;
    Ok(match app.inboxes.follow(&grant, keys, Vec::new(), Form::Events, rejoin).await {
        Ok(batches) => respond(batches.map(|batch| {
            let events = |it: Batch| Vec::from_iter(it.notices().map(|it| &it[..])).concat();
            batch.map_or_else(|why| failure_event(&why.into(), None), events)
        })),
        Err(failure) => turn_away_at(&headers, None, failure),
    })
}

pub(super) async fn feed(
    State(app): App,
    Extension(grant): Caller,
    headers: HeaderMap,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let FeedParameters { committee, prefix, shards, proofs, times, _references, after, from_now } =
        parse_parameters([], &query.unwrap_or_default()).map_err(Problem::of)?;
    let bookmarks = resumed_at(&headers, after)?;
    let only = shards.map(|list| parse_list("shards", &list, |shard| Ok(shard.parse()?)));
    let (intake, selection) = (app.intake.clone(), Selection { committee, prefix, proofs, times });
    let Some(evicted) = app.gauges.streams.take_for(&grant.account, 1) else {
        return Ok(turn_away_at(&headers, Some(&id_of(&bookmarks)), Unknown::Busy.into()));
    };
    let awareness = Awareness::of(&headers);
    let mut feed =
        Feed { intake, grant, awareness, selection, bookmarks, asked: FuturesUnordered::new() };
    let first = match feed.start(only.transpose()?, from_now).await {
        Ok(first) => first,
        Err(failure) => return Ok(turn_away_at(&headers, Some(&feed.id()), failure)),
    };
    let rest = stream::unfold(Some(feed), async |feed| {
        let mut feed = feed?;
        Some(match feed.next_event().await {
            Ok(event) => (event, Some(feed)),
            Err(why) => (failure_event(&why, None), None),
        })
    });
    Ok(respond(stream::iter([first]).chain(rest).take_until(evicted)))
}

/// With its size in memory.
type Page = (Box<Outcomes>, usize);

/// It has one request at each shard, and asks again only as it is read.
struct Feed {
    intake: Arc<Intake>,
    grant: Arc<Grant>,
    awareness: Awareness,
    selection: Selection,
    bookmarks: Bookmarks,
    asked: FuturesUnordered<BoxFuture<'static, Result<Page, Failure>>>,
}

impl Feed {
    /// Gives the first event too, since a refusal comes with the first page and deserves a status.
    async fn start(
        &mut self,
        only: Option<Vec<ShardId>>,
        from_now: bool,
    ) -> Result<Vec<u8>, Failure> {
        let Reply::Network(map) =
            self.intake.call(&self.grant, Ok(Request::Network)).await.answer?
        else {
            unreachable!("that is the reply to this request");
        };
        self.grant = self.grant.prepaid();
        let count = map.shards.len() as ShardId;
        if let Some(shard) =
            only.iter().flatten().chain(self.bookmarks.keys()).find(|it| **it >= count)
        {
            return Err(Refusal::invalid(format!("there is no shard {shard}")).into());
        }
        let is_chosen = |shard: &ShardId| only.as_ref().is_none_or(|only| only.contains(shard));
        let shards = Vec::from_iter(self.selection.shards(count).filter(is_chosen));
        if !(1..=MOST_SHARDS).contains(&shards.len()) {
            let reason = format!(
                "a stream follows from 1 to {MOST_SHARDS} shards; choose them with `shards`"
            );
            return Err(Refusal::invalid(reason).into());
        }
        let is_resumed = !self.bookmarks.is_empty();
        let unmarked = shards.iter().find(|it| !self.bookmarks.contains_key(it));
        if let Some(shard) = unmarked.filter(|_| from_now && is_resumed) {
            let reason = format!(
                "the id is of another stream: it has no place in shard {shard}, so with `from_now` outcomes would be skipped"
            );
            return Err(Refusal::invalid(reason).into());
        }
        self.bookmarks.retain(|shard, _| shards.contains(shard));
        if from_now {
            self.bookmarks.values_mut().for_each(|it| *it = it.with_start());
        }
        // Every id must hold these, or a stream that is resumed would start from a later now.
        let unmarked = shards.iter().filter(|it| from_now && !self.bookmarks.contains_key(it));
        let nows = try_join_all(unmarked.map(|shard| self.ask(*shard, true, 0))).await?;
        self.bookmarks.extend(nows.iter().map(|(page, _)| (page.shard, page.bookmark)));
        self.asked = shards.into_iter().map(|shard| self.ask(shard, false, 0)).collect();
        let first = self.next_event().await?;
        // If the stream breaks before its first page, it must still resume from here.
        Ok(if first.is_empty() { format!("id: {}\n\n", self.id()).into_bytes() } else { first })
    }

    fn id(&self) -> String {
        id_of(&self.bookmarks)
    }

    fn ask(
        &self,
        shard: ShardId,
        from_now: bool,
        wait_ms: u32,
    ) -> BoxFuture<'static, Result<Page, Failure>> {
        let (selection, after) = (self.selection.clone(), self.bookmarks.get(&shard).copied());
        // A page that may lag would give no clearances.
        let query =
            FeedQuery { shard, selection, after, from_now, wait_ms, ..FeedQuery::default() };
        let (intake, grant, awareness) = (self.intake.clone(), self.grant.clone(), self.awareness);
        let page = async move {
            let mut answer = intake.call(&grant, Ok(Request::Outcomes(query.into()))).await.answer;
            awareness.adapt(&intake, &grant, &mut answer).await;
            let bytes = footprint(&answer);
            match answer? {
                Reply::Outcomes(page) => Ok((page, bytes)),
                _ => unreachable!("that is the reply to this request"),
            }
        };
        page.boxed()
    }

    async fn next_event(&mut self) -> Result<Vec<u8>, Failure> {
        let Ok(page) = timeout(BEAT, self.asked.next()).await else { return Ok(Vec::new()) };
        let (page, bytes) = page.expect("each shard has a request out")?;
        self.bookmarks.insert(page.shard, page.bookmark);
        self.asked.push(self.ask(page.shard, false, WAIT_MS));
        let mut event = format!("id: {}\ndata: ", self.id()).into_bytes();
        let encode = move || {
            serde_json::to_writer(&mut event, &page).expect("pages have string keys only");
            event.extend(b"\n\n");
            event
        };
        Ok(self.grant.account.work_on(bytes, encode).await?)
    }
}

#[tokio::test]
async fn a_reader_that_is_turned_away_at_the_door_keeps_its_place() {
    let id = id_of(&[(3, "900.2.7.1800000000000".parse().unwrap())].into());
    for (header, query) in [(&*id, String::new()), ("", format!("from_now=true&after={id}"))] {
        let headers = [(ACCEPT, EVENT_STREAM), (HeaderName::from_static("last-event-id"), header)];
        let headers = HeaderMap::from_iter(headers.map(|(name, it)| (name, it.parse().unwrap())));
        let busy = Unknown::Busy.into();
        let body = turn_away(&headers, Some(&query), busy).into_body();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert!(body.starts_with(format!("id: {id}\n").as_bytes()), "{body:?}");
    }
}
