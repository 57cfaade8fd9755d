//! Works off one committee's queue, in turns.
//!
//! Each turn reads the live epoch just before the program is given anything. So once a freeze has been
//! reported, only a turn that had already read the epoch can still start a payment.

use super::Executor;
use super::prover::Proven;
use super::state::{Approval, Census, Held, Obstacle};
use crate::coprocess::Bystander;
use crate::daemon::{FIRST_PAUSE, LONGEST_PAUSE, pauses};
use crate::describe::short;
use crate::{exit, terminal};
use anyhow::{Context, Error, Result};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use quorate_protocol::{Failure, Id, Name, Refusal};
use std::{collections::HashSet, pin::pin, time::Duration};
use tokio::time::{Instant, timeout};

/// A turn mostly waits: for the cluster, for a job, or for a long-lived program's answers.
pub const TURNS_AT_ONCE: usize = 256;
/// A live epoch that was read longer ago than this is read once more.
const FRESH: Duration = Duration::from_millis(20);
/// How often a lane looks whether a freeze has ended or a pin has come. Many lanes share this rate.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_PER_SECOND: usize = 500;

impl Executor<'_> {
    /// Returns once the queue is empty or, if the executor is about to exit, stuck.
    pub(super) async fn serve(&self, committee: Name) -> Result<()> {
        let mut pauses_left = pauses();
        while self.state.view(committee, |it| it.is_waiting()) {
            // Made first, so that an order which comes during the turn is not slept through.
            let (woken, was_closing) = (self.wake.notified(), self.is_closing.get());
            let (obstacle, pause) = match self.take_turn(committee).await {
                Ok(None) => {
                    pauses_left = pauses();
                    continue;
                }
                Ok(Some(obstacle)) => {
                    let Census { frozen, unpinned, .. } = self.monitor.census();
                    let alike = if obstacle == Obstacle::Unpinned { unpinned } else { frozen };
                    (Ok(obstacle), LOOK_EVERY * (1 + alike / LOOKS_PER_SECOND) as u32)
                }
                Err(why) if exit::is_unanswered(&why) => (Err(why), FIRST_PAUSE),
                Err(why) => (Err(why), pauses_left.next().unwrap_or(LONGEST_PAUSE)),
            };
            // With `--once`, only the cluster gets a second try: the lane may be waiting for the reader.
            let is_unanswered = obstacle.as_ref().is_err_and(exit::is_unanswered);
            let is_last = was_closing || self.args.once && !is_unanswered;
            self.meet(committee, &obstacle, is_last);
            if is_last {
                return obstacle.map(drop).context(committee);
            }
            _ = timeout(pause, woken).await;
        }
        self.lanes.borrow_mut().remove(&committee);
        Ok(())
    }

    fn meet(&self, committee: Name, obstacle: &Result<Obstacle>, is_last: bool) {
        let failing = |why: &Error| Obstacle::Failing(format!("{why:#}"));
        let met = Some(obstacle.as_ref().map_or_else(failing, Clone::clone));
        let is_new = self.state.view(committee, |it| it.obstacle != met);
        match obstacle {
            Ok(frozen @ Obstacle::Frozen(_)) if is_new || is_last => {
                terminal::note(format!("HELD: every approval of {committee}, which is {frozen}"));
            }
            // The reader says when the cluster is away, and once is enough.
            Err(why) if !exit::is_unanswered(why) => {
                self.monitor.fail();
                if !is_last {
                    terminal::note(format!("{committee}: {why:#}; trying again"));
                }
            }
            _ => {}
        }
        if is_new {
            self.state.change(committee, |backlog| {
                backlog.obstacle = met;
                backlog.queue.iter_mut().for_each(|it| it.ending = None);
            });
        }
    }

    /// Returns no obstacle if the next turn can follow at once.
    async fn take_turn(&self, committee: Name) -> Result<Option<Obstacle>> {
        if !self.acts_for(committee)? {
            return Ok(Some(Obstacle::Unpinned));
        }
        let (is_stuck, is_retry) = self.state.view(committee, |it| {
            (it.obstacle.is_some(), matches!(it.obstacle, Some(Obstacle::Failing(_))))
        });
        let _turn = if is_stuck { &self.stuck_turns } else { &self.turns }.acquire().await?;
        let obstacle = Box::pin(self.hand_over(committee, is_retry)).await?;
        if obstacle.is_none() && self.state.view(committee, |it| it.obstacle.is_some()) {
            self.state.change(committee, |it| it.obstacle = None);
        }
        Ok(obstacle)
    }

    async fn hand_over(&self, committee: Name, is_retry: bool) -> Result<Option<Obstacle>> {
        if let Some(after) =
            self.state.view(committee, |it| it.more_after.filter(|_| it.queue.is_empty()))
        {
            self.read_again(committee, after).await?;
        }
        // After a loss the feed may repeat an approval, and the program must not have it twice at once.
        let (most, mut ids) = (if is_retry { 1 } else { self.program.appetite() }, HashSet::new());
        let batch: Vec<Approval> = self.state.view(committee, |backlog| {
            backlog.queue.iter().take(most).take_while(|it| ids.insert(it.id)).cloned().collect()
        });
        if batch.is_empty() {
            return Ok(None);
        }
        let live = self.prover.live(committee).await?;
        if live.config().frozen {
            return Ok(Some(Obstacle::Frozen(live.number())));
        }
        let read_at = Instant::now();
        let proofs = self.prover.prove(&live, &batch).await;
        let job = self.program.await_job(is_retry).await?;
        if read_at.elapsed() > FRESH && self.prover.live(committee).await? != live {
            return Ok(None);
        }
        self.take_orders()?;
        let (lines, unproven) = self.sort_out(committee, batch.iter().map(|it| it.id).zip(proofs));
        let given = self.give(committee, lines).await;
        drop(job);
        if !self.program.is_long_lived() && !self.state.is_large() {
            self.state.save().await?;
        }
        given.and(unproven).map(|()| None)
    }

    /// Sets aside what must not be paid. Returns the lines up to the first approval that has no proof.
    fn sort_out(
        &self,
        committee: Name,
        proofs: impl Iterator<Item = (Id, Result<Proven>)>,
    ) -> (Vec<(Id, String)>, Result<()>) {
        let (orders, mut lines) = (self.orders.get(), Vec::new());
        for (id, proof) in proofs.filter(|(id, _)| !orders.skips(*id)) {
            match proof {
                Ok(Proven { suspicion: Some((removed_in, why)), .. })
                    if orders.released_in(id) < removed_in =>
                {
                    terminal::note(format!("HELD: {committee} {}, {why}", short(id)));
                    self.state.change(committee, |backlog| {
                        backlog.remove(id);
                        backlog.held.retain(|it| it.id != id);
                        backlog.held.push(Held { id, removed_in, why });
                    });
                }
                Ok(Proven { line, .. }) => lines.push((id, line)),
                Err(why) if is_gone(&why) => {
                    match self.pass_gap(format!("{committee} no longer holds the approval {id}")) {
                        Ok(()) => self.state.change(committee, |backlog| backlog.remove(id)),
                        gap => return (lines, gap),
                    }
                }
                Err(why) => return (lines, Err(why.context(format!("decision {id}")))),
            }
        }
        (lines, Ok(()))
    }

    /// Takes off the queue whatever the program has done. The error is that of the earliest line.
    async fn give(&self, committee: Name, lines: Vec<(Id, String)>) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(lines.iter().map(|(id, _)| *id));
        let answers = self.program.give(lines)?.into_iter().enumerate();
        let mut answers =
            FuturesUnordered::from_iter(answers.map(|(place, it)| it.map(move |it| (place, it))));
        let (mut failures, mut busy) = (Vec::new(), self.monitor.await_program(committee));
        let (mut owed, mut woken) =
            (HashSet::<_>::from_iter(ids.clone()), pin!(self.wake.notified()));
        // Skipping a payment on which the program hangs must free its committee.
        while !owed.iter().all(|id| self.orders.get().skips(*id)) {
            let (place, answer) = tokio::select! {
                Some(answer) = answers.next() => answer,
                () = &mut woken => {
                    woken.set(self.wake.notified());
                    continue;
                }
            };
            owed.remove(&ids[place]);
            match answer {
                Ok(()) => {
                    self.state.change(committee, |backlog| backlog.remove(ids[place]));
                    busy.finish_one();
                }
                Err(why) if why.is::<Bystander>() => {}
                Err(why) => failures.push((place, why)),
            }
        }
        let first = failures.into_iter().min_by_key(|(place, _)| *place);
        first.map_or(Ok(()), |(place, why)| Err(why.context(format!("decision {}", ids[place]))))
    }
}

fn is_gone(why: &Error) -> bool {
    use Refusal::{Interrupted, NoSuchItem, PastRetention};
    matches!(why.downcast_ref(), Some(Failure::Refused(Interrupted | PastRetention | NoSuchItem)))
}
