//! Sending what was signed, so that a refusal is reported only for what can never take effect.

use super::done::{self, Done};
use super::{Act, Signable};
use crate::Task;
use crate::error::{KeyVote, Stop, Votes, failure, unverified};
use crate::session::{IN_FLIGHT, Session};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_client::words::holder;
use quorate_protocol::fleet::Order;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Failure, Name, Refusal, Reply, Request};

impl Session {
    /// One result for each item, in order.
    pub async fn submit(&self, items: &[Signable]) -> Vec<Result<Done>> {
        let progress =
            (items.len() > 1).then(|| self.observer.begin(Task::Submitting, Some(items.len())));
        let goes_first = |item: &Signable| {
            matches!(
                item.act,
                Act::Order { order: Order::Revive { .. } | Order::AllowFatalZone { .. }, .. }
            )
        };
        let (mut results, mut items) = (Vec::new(), items);
        // The change of roster that follows such an order is sound only after it.
        while let Some((first, rest)) = items.split_first().filter(|(it, _)| goes_first(it)) {
            results.push(self.submit_one(first).await);
            if results.last().is_some_and(Result::is_err) {
                let unsent =
                    || Err(anyhow::anyhow!("it was not sent, since the order before it failed"));
                return results.into_iter().chain(rest.iter().map(|_| unsent())).collect();
            }
            items = rest;
        }
        stream::iter(results)
            .chain(stream::iter(items).map(|item| self.submit_one(item)).buffered(IN_FLIGHT))
            .inspect(|_| progress.iter().for_each(|it| it.advance()))
            .collect()
            .await
    }

    /// Fails only if no part of `item` is known to have taken effect.
    pub(crate) async fn deliver(&self, item: &Signable) -> Result<Done> {
        let committee = item.epoch.committee();
        item.check_complete(&item.signed_by()).context(committee)?;
        self.in_cluster_file(&item.epoch)?;
        if let Act::Order { order, .. } = &item.act
            && !order.gives_up().is_empty()
        {
            self.refuse_if_answering(&self.client()?.fleet().await?, order).await?;
        }
        if let Act::Order { order: Order::CloseProving {}, .. } = &item.act {
            self.refuse_if_old_fleet_answers().await?;
        }
        let (reply, votes) = match item.requests().as_slice() {
            [one @ (Request::Vote(_) | Request::Report(_))] => {
                self.send(one).await.map(|it| (it, Votes::default()))
            }
            [request] => self.send_and_keep(item, request).await.map(|it| (it, Votes::default())),
            votes => self.send_each(item, votes).await,
        }
        .context(committee)?;
        Ok(Done { item: item.clone(), reply, votes, setback: None })
    }

    /// Sends it, and then brings this machine up to date with what it did. It fails only if no part of it is
    /// known to have taken effect.
    pub async fn submit_one(&self, item: &Signable) -> Result<Done> {
        let mut done = self.deliver(item).await?;
        let afterwards = match &item.act {
            // To pass a genesis on is not to choose it: anyone can add theirs to a file.
            Act::Found => {
                let epoch = item.epoch.clone();
                self.pins.write(move |pins| pins.pin_verified(&epoch)).await
            }
            Act::Order { order: Order::ChangeRoster { put, .. }, .. } => self.trust_nodes(put),
            Act::Order { order: Order::SetLimits { from_version, .. }, .. } => {
                self.await_limits(from_version + 1).await
            }
            _ if done.outcome() == Some(Outcome::Executed) || done.has_stopped() == Some(true) => {
                self.pin_executed(item.epoch.committee()).await
            }
            _ => Ok(()),
        };
        done.setback = afterwards.err().or_else(|| done.stop_that_waits());
        let first = self.first_opened(&done).await;
        if let Err(why) = first {
            done.setback = Some(why.context("the decision that has the reference is not verified"));
        } else if let Some(stopper) = first.ok().flatten().and_then(|it| it.stopper()) {
            let why = format!(
                "{stopper} stopped it, so its reference stays taken; ask them before you open it under another"
            );
            done.setback = Some(Stop::NotApproved(why).into());
        } else if done.first_opened().is_some() && done.outcome() == Some(Outcome::Withdrawn) {
            let why =
                "its opener withdrew it; to pay it after all, open it under another reference";
            done.setback = Some(Stop::NotApproved(why.into()).into());
        } else if matches!(&done.reply, Reply::Opened(it) if it.tally.outcome == Outcome::Interrupted)
        {
            let why = "nothing can approve it now, and its reference stays taken; \
                       find out whether it was paid before you open it under another";
            done.setback = Some(Stop::Undecided(why.into()).into());
        }
        Ok(done)
    }

    /// The decision that an open has found under its reference. It is never taken on the server's word.
    pub(super) async fn first_opened(&self, done: &Done) -> Result<Option<Certificate>> {
        let (Some(id), Act::Open { payload, reference, rule, .. }) =
            (done.first_opened(), &done.item.act)
        else {
            return Ok(None);
        };
        let certificate = self.decision(done.item.epoch.committee(), id).await?;
        let first = &certificate.open.body;
        let is_same = (&first.payload, &first.reference, &first.rule) == (payload, reference, rule);
        ensure!(is_same, unverified("it has another payload, reference or rule"));
        Ok(Some(certificate.into_inner()))
    }

    async fn send(&self, request: &Request) -> Result<Reply> {
        self.client()?.call(request.clone()).await.answer.map_err(|why| match why {
            Failure::Refused(why @ Refusal::Interrupted)
                if matches!(request, Request::Found(_)) =>
            {
                anyhow::Error::from(Stop::Untraceable(why)).context(
                    "its shard has begun a new generation since it was drafted, so draft it again",
                )
            }
            Failure::Refused(why @ (Refusal::Interrupted | Refusal::PastRetention)) => {
                Stop::Untraceable(why).into()
            }
            why => failure(why),
        })
    }

    /// One key's failure does not keep the others from voting.
    async fn send_each(&self, item: &Signable, requests: &[Request]) -> Result<(Reply, Votes)> {
        let (mut last, mut votes) = (None, Votes::default());
        for (request, key) in requests.iter().zip(item.signed_by()) {
            let result = match last.as_ref().and_then(done::outcome) {
                None | Some(Outcome::Open) => {
                    Some(self.send(request).await.map(|reply| last = Some(reply)))
                }
                Some(_) => None,
            };
            votes.0.push(KeyVote { key, voter: holder(&key, item.epochs()), result });
        }
        match last {
            Some(reply) => Ok((reply, votes)),
            None => Err(Stop::NoVoteCounted(votes).into()),
        }
    }

    async fn send_and_keep(&self, item: &Signable, request: &Request) -> Result<Reply> {
        // A failure of this machine says nothing of a copy that an earlier run has sent.
        self.client()?;
        let unsettled = self.unsettled(item);
        let saved = unsettled.save(item);
        let result = self.send(request).await.map_err(|why| match why.downcast::<Failure>() {
            Ok(why) if unsettled.was_sent_before => failure(why.with_copy_in_flight(request)),
            Ok(why) => failure(why),
            Err(other) => other,
        });
        match &result {
            Ok(_) => unsettled.forget(),
            Err(why) if !is_unanswered(why) => unsettled.forget(),
            Err(_) => {
                let what = item.item().map_or("it".into(), |(_, id)| id.to_string());
                return result.context(match saved {
                    Ok(()) => format!(
                        "{what} may have gone through; to retry safely, run `quorate submit {}` for the same cluster",
                        unsettled.path.display()
                    ),
                    Err(why) => format!(
                        "{what} may have gone through, and was not saved for a retry ({why:#})"
                    ),
                });
            }
        }
        result
    }

    /// `verify` and `sign` judge by the pin, and so does this machine of a restored fleet.
    pub(crate) async fn pin_executed(&self, committee: Name) -> Result<()> {
        match self.live(committee).await {
            // A credential that may only write carries files, and can verify nothing.
            Err(why)
                if matches!(
                    why.downcast_ref(),
                    Some(Failure::Refused(Refusal::Forbidden { .. }))
                ) =>
            {
                Ok(())
            }
            live => {
                live.map(drop).context("this machine's pin is behind; run `quorate committee show`")
            }
        }
    }
}

fn is_unanswered(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(Failure::Unknown(_)))
}
