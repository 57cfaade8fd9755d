//! Work on many committees, in which a shard that is away keeps no other waiting.

use crate::IN_FLIGHT;
use crate::error::failure;
use crate::session::Session;
use anyhow::Result;
use quorate_protocol::{Failure, Name, ShardId, Unknown};
use std::cell::Cell;
use tokio::sync::Semaphore;

const LEAST_PER_SHARD: usize = 8;

pub struct Lanes(Vec<Lane>);

struct Lane {
    turns: Semaphore,
    answers: Cell<u64>,
    /// It answered nothing for a whole `--timeout`. Its queue would otherwise take one for each turn.
    is_away: Cell<bool>,
}

impl Lanes {
    pub async fn new(session: &Session) -> Result<Self> {
        let shards = session.client()?.network().await?.shards.len();
        let lane = |_| Lane {
            turns: Semaphore::new((IN_FLIGHT / shards).max(LEAST_PER_SHARD)),
            answers: Cell::new(0),
            is_away: Cell::new(false),
        };
        Ok(Self((0..shards).map(lane).collect()))
    }

    /// A shard's work begins in the order in which it came.
    pub async fn run<T>(
        &self,
        committee: Name,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let shard = committee.shard(self.0.len() as ShardId);
        let lane = &self.0[shard as usize];
        let _turn = lane.turns.acquire().await?;
        if lane.is_away.get() {
            let why = format!("not sent, since shard {shard} does not answer");
            return Err(failure(Unknown::TimedOut).context(why));
        }
        let before = lane.answers.get();
        let result = work.await;
        let why = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
        if !matches!(why, Some(Failure::Unknown(_))) {
            lane.answers.update(|it| it + 1);
        }
        lane.is_away.set(lane.answers.get() == before);
        result
    }
}
