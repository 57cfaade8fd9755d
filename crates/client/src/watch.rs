//! Following events, on one shard or on all, from a position that can be saved.

use crate::Client;
use crate::client::ask;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream::FuturesUnordered};
use quorate_rules::reply::{Event, Events};
use quorate_rules::{Cursor, Failure, MAX_WAIT_MS, Name, Refusal, Reply, Request, Topic};
use serde::{Deserialize, Serialize};

/// How far a watch has come in each of its topics.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position(Vec<(Topic, Start)>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Start {
    Now,
    After(Cursor),
    /// The topic could not be listed, so no cursor covers what is pending in it.
    Unlisted,
}

impl Position {
    /// With no cursor, the watch starts at its first call of [`Watch::next`].
    pub fn committee(committee: Name, after: Option<Cursor>) -> Self {
        Self(vec![(Topic::Committee(committee), after.map_or(Start::Now, Start::After))])
    }

    pub(crate) fn push_listed(&mut self, topic: Topic, cursor: Option<Cursor>) {
        self.0.push((topic, cursor.map_or(Start::Unlisted, Start::After)));
    }
}

pub struct Watch {
    client: Client,
    position: Position,
    /// One for each topic, with its place in `position`.
    polls: FuturesUnordered<BoxFuture<'static, (usize, Result<Events, Failure>)>>,
}

impl Client {
    pub fn watch(&self, position: Position) -> Watch {
        let watch = Watch { client: self.clone(), position, polls: FuturesUnordered::new() };
        (0..watch.position.0.len()).for_each(|place| watch.poll(place));
        watch
    }
}

impl Watch {
    /// Just after the last events that [`Watch::next`] returned.
    pub fn position(&self) -> &Position {
        &self.position
    }

    /// Waits for events. Those of one shard come in order, each once. Dropping the future loses none.
    ///
    /// After `Unknown`, call it again. After `CursorExpired`, list again and start a new watch.
    pub async fn next(&mut self) -> Result<Vec<Event>, Failure> {
        loop {
            let Some((place, result)) = self.polls.next().await else {
                return Err(Refusal::invalid("the position has no topic to watch").into());
            };
            if let Ok(Events { cursor, .. }) = result {
                self.position.0[place].1 = Start::After(cursor);
            }
            self.poll(place);
            let events = result?.events;
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    fn poll(&self, place: usize) {
        let (client, (topic, start)) = (self.client.clone(), self.position.0[place]);
        let events = async move {
            let request = match start {
                Start::After(cursor) => {
                    Request::Events { topic, after: Some(cursor), wait_ms: MAX_WAIT_MS }
                }
                Start::Now | Start::Unlisted => Request::Events { topic, after: None, wait_ms: 0 },
            };
            let events = ask!(client, request, Reply::Events(events) => *events)?;
            if start == Start::Unlisted { Err(Refusal::CursorExpired.into()) } else { Ok(events) }
        };
        self.polls.push(Box::pin(async move { (place, events.await) }));
    }
}
