//! A single run, which must end, and yet must not give up on a link that is only slow.
//!
//! A list does not give the sizes of its decisions, so some fetches can always time out behind others. The run
//! therefore goes in passes. Each takes what got no answer in the last, and begins again with few fetches.

use super::places::Places;
use super::turns::Turns;
use super::{Daemon, Found, Policy, Verdict};
use anyhow::Result;
use futures_util::future::join_all;
use quorate_client::VerifiedCertificate;
use quorate_protocol::{Failure, ShardId, Unknown};
use quorate_session::IN_FLIGHT;
use quorate_session::error::{all_reached, failure};
use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

/// A pass fetches so many decisions at once, until it has seen what its link carries.
const FIRST_FETCHES: usize = 7;
/// A fetch is one of a decision's four or more round trips, so more would only crowd a slow link.
const MOST_FETCHES: usize = IN_FLIGHT / 4;
/// And so many more, of which a shard has at most one. A silent shard can fill the other places.
const SPARE_FETCHES: usize = 4;
/// A run that has settled something ends after so many in a row. The answers to abandoned fetches may fill one.
const FRUITLESS_PASSES: u32 = 2;

/// The places for one pass's fetches.
pub(super) struct Fetches {
    shared: Places,
    spare: Rc<Turns>,
    shards: Vec<Shard>,
}

struct Shard {
    spare_turn: Rc<Turns>,
    /// A fetch has got no answer, so the rest are left for the next pass.
    silence: OnceCell<Unknown>,
}

impl<P: Policy> Daemon<'_, P> {
    /// Judges each decision that waits now. One that gets no answer from the service is tried again for as long
    /// as others get through. It fails if a shard did not say what waits.
    pub async fn run_once(&self) -> Result<Vec<Result<Verdict>>> {
        let client = self.session.client()?;
        let inbox = client.inbox(self.signer.public_key()).await?;
        let shards = client.network().await?.shards;
        let listed = inbox.decisions.iter().filter(|view| self.covers(view.committee));
        let (mut left, mut results) = (Vec::from_iter(listed.map(Found::listed)), Vec::new());
        let mut passes_left = 1;
        while !left.is_empty() {
            let shard = |_| Shard { spare_turn: Turns::new(1), silence: OnceCell::new() };
            self.fetches.replace(Some(Rc::new(Fetches {
                shared: Places::new(FIRST_FETCHES, MOST_FETCHES.max(self.options.jobs.into())),
                spare: Turns::new(SPARE_FETCHES),
                shards: shards.iter().map(shard).collect(),
            })));
            let judge = async |found: Found| match self.judge_any_way(&found).await {
                Err(why) if matches!(why.downcast_ref(), Some(Failure::Unknown(_))) => {
                    Err((found, why))
                }
                result => Ok(self.logged(&found, result)),
            };
            let (before, mut unanswered) = (results.len(), Vec::new());
            for tried in join_all(left.drain(..).map(judge)).await {
                match tried {
                    Ok(result) => results.push(result),
                    Err(it) => unanswered.push(it),
                }
            }
            passes_left = if results.len() > before { FRUITLESS_PASSES } else { passes_left - 1 };
            if passes_left == 0 {
                results.extend(unanswered.into_iter().map(|(it, why)| self.logged(&it, Err(why))));
            } else {
                // The first of them may be what keeps its shard silent.
                left.extend(unanswered.into_iter().rev().map(|(found, _)| found));
            }
        }
        self.fetches.take();
        all_reached(&inbox.unreachable)?;
        Ok(results)
    }

    /// Each fetch earns a place for a few seconds, so no more are sent than a slow link carries in that time.
    pub(super) async fn fetch(&self, found: &Found) -> Result<VerifiedCertificate> {
        let fetch = self.session.decision(found.committee, found.id);
        let Some(pass) = self.fetches.borrow().clone() else { return fetch.await };
        let shard = &pass.shards[found.committee.shard(pass.shards.len() as ShardId) as usize];
        let spare = async {
            (shard.spare_turn.take(found.urgency).await, pass.spare.take(found.urgency).await)
        };
        let _place = tokio::select! {
            biased;
            place = pass.shared.take(found.urgency) => (place, None),
            (turn, place) = spare => (place, Some(turn)),
        };
        if let Some(why) = shard.silence.get() {
            return Err(failure(why.clone()));
        }
        let fetched = fetch.await;
        match fetched.as_ref().err().and_then(|it| it.downcast_ref()) {
            Some(Failure::Unknown(Unknown::Unsettled { .. })) => {}
            Some(Failure::Unknown(why)) => _ = shard.silence.set(why.clone()),
            _ => pass.shared.earn(Duration::ZERO),
        }
        fetched
    }
}
