//! `quorate signer`: follows one key's inbox and votes on each decision as a policy program says.
//!
//! It keeps nothing on disk, because the service already knows what this key has yet to vote on.
//! Each shard is listed and then watched from the list's cursor, which leaves no gap; any trouble
//! starts that shard again from a new list. Seeing a decision twice is harmless: votes are final
//! and counted once, so two signers may even share a key. It never votes on a rotation.
//!
//! A policy that knows members by name would finish what a thief began with a key that has since
//! been replaced. So an approval is held back while [`Hindsight`] has any doubt about the decision.

mod policy;

use super::decision;
use crate::describe::{self, short};
use crate::exit::{self, usage};
use crate::hindsight::Hindsight;
use crate::session::{IN_FLIGHT, Session, now_ms};
use crate::signing::{Act, Signable};
use crate::{edits, terminal};
use anyhow::Result;
use futures_util::future::{self, LocalBoxFuture};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use policy::Policy;
use quorate_keys::Signer;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::{
    Choice, EpochNumber, Failure, Id, Millis, Name, Refusal, Reply, Request, ShardId, Subject,
    Topic,
};
use serde_json::json;
use std::collections::HashSet;
use std::convert::Infallible;
use std::{sync::Arc, time::Duration};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

/// Decisions in hand, which are mostly those waiting to be tried again. Past this, shards wait.
const MAX_IN_HAND: usize = 100_000;
const WATCH_WAIT_MS: u32 = 20_000;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Vote only in this committee; may be repeated [default: all]
    #[arg(long = "committee", value_name = "NAME", value_parser = edits::name)]
    committees: Vec<Name>,
    /// Policy programs run at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Judge what is waiting now, and exit
    #[arg(long)]
    once: bool,
    /// Approve as the policy says, even if a retired key opened or approved, or the committee is frozen
    #[arg(long)]
    trust_policy: bool,
    #[command(flatten)]
    policy: Policy,
}

type Found = (Name, Id);

enum Verdict {
    /// It has ended, or has this key's vote.
    Needless,
    Abstained,
    Voted(Choice),
    /// The policy would approve. Another epoch may end the doubts.
    HeldBack {
        doubts: Vec<String>,
        live: EpochNumber,
        deadline_ms: Millis,
    },
}

struct Daemon<'a> {
    session: &'a Session,
    signer: Arc<dyn Signer>,
    args: Args,
    /// Decisions being fetched, judged or voted on.
    active: Semaphore,
    /// Of those, the ones with the policy or the key.
    jobs: Semaphore,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let [signer] = session.signers()? else { return Err(usage("a signer takes one --key")) };
    let jobs = Semaphore::new(args.jobs.into());
    let active = Semaphore::new(IN_FLIGHT.max(args.jobs.into()));
    let daemon = Daemon { session, signer: signer.clone(), args, active, jobs };
    if daemon.args.once {
        return daemon.run_once().await;
    }
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        stopped = daemon.run_for_ever() => stopped.map(|never| match never {}),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

impl Daemon<'_> {
    fn covers(&self, committee: Name) -> bool {
        self.args.committees.is_empty() || self.args.committees.contains(&committee)
    }

    async fn run_once(&self) -> Result<()> {
        let inbox = self.session.client()?.inbox(self.signer.public_key()).await?;
        let found = inbox.decisions.iter().filter(|view| self.covers(view.committee));
        let results =
            future::join_all(found.map(|view| self.judge_and_log((view.committee, view.id)))).await;
        super::all_reached(&inbox.unreachable)?;
        let acted = |result: &&Result<Verdict>| matches!(result, Ok(Verdict::Voted(_)) | Err(_));
        exit::conclude(results.iter().filter(acted).map(exit::code_of))
    }

    async fn run_for_ever(&self) -> Result<Infallible> {
        let client = self.session.client()?;
        let shards = loop {
            match client.network().await {
                Err(Failure::Unknown(why)) => {
                    terminal::note(format!("waiting for the cluster: {why}"))
                }
                network => break network?.shards.len() as ShardId,
            }
            sleep(FIRST_PAUSE).await;
        };
        terminal::note(format!("following the inbox of {}", self.signer.public_key()));
        let (sender, mut found) = mpsc::channel(1024);
        let followed = |shard: &ShardId| {
            let committees = &self.args.committees;
            committees.is_empty() || committees.iter().any(|name| name.shard(shards) == *shard)
        };
        let mut followers: FuturesUnordered<_> =
            (0..shards).filter(followed).map(|shard| self.follow(shard, &sender)).collect();
        let mut in_hand = HashSet::new();
        let mut work = FuturesUnordered::<LocalBoxFuture<Id>>::new();
        loop {
            tokio::select! {
                Some(why) = followers.next() => return Err(why),
                Some(id) = work.next() => drop(in_hand.remove(&id)),
                Some(decision @ (committee, id)) = found.recv(), if in_hand.len() < MAX_IN_HAND => {
                    if self.covers(committee) && in_hand.insert(id) {
                        work.push(self.settle(decision).map(move |()| id).boxed_local());
                    }
                }
            }
        }
    }

    /// Returns only if this signer is turned away, as for a wrong token. Running on would look like work.
    async fn follow(&self, shard: ShardId, found: &mpsc::Sender<Found>) -> anyhow::Error {
        loop {
            let Err(why) = self.list_and_watch(shard, found).await;
            if is_turned_away(&why) {
                return why.context("the signer cannot read its inbox, and stops");
            }
            terminal::note(format!("shard {shard}: {why:#}; listing it again"));
            sleep(FIRST_PAUSE).await;
        }
    }

    async fn list_and_watch(
        &self,
        shard: ShardId,
        found: &mpsc::Sender<Found>,
    ) -> Result<Infallible> {
        let client = self.session.client()?;
        let topic = Topic::Inbox { key: self.signer.public_key(), shard };
        let listed = client.pending(topic).await?;
        for view in listed.decisions {
            found.send((view.committee, view.id)).await?;
        }
        let mut cursor = listed.cursor;
        loop {
            let request = Request::Events { topic, after: Some(cursor), wait_ms: WATCH_WAIT_MS };
            let Reply::Events(batch) = client.call(request).await.answer? else {
                anyhow::bail!("the server answered a watch with something else");
            };
            for event in batch.events {
                if let Change::Item { subject: Subject::Decision, id, outcome: Outcome::Open } =
                    event.change
                {
                    found.send((event.committee, id)).await?;
                }
            }
            cursor = batch.cursor;
        }
    }

    /// Tries until the decision is judged or has ended. A broken policy is never taken for a vote.
    async fn settle(&self, decision @ (committee, _): Found) {
        let mut pauses = pauses();
        loop {
            match self.judge_and_log(decision).await {
                Ok(Verdict::HeldBack { live, deadline_ms, .. }) => {
                    self.await_rotation(committee, live, deadline_ms).await;
                }
                Err(why) if !is_final(&why) => {}
                _ => return,
            }
            sleep(pauses.next().unwrap_or(LONGEST_PAUSE)).await;
        }
    }

    /// Returns once `live` is no longer live, or at `deadline_ms`.
    async fn await_rotation(&self, committee: Name, live: EpochNumber, deadline_ms: Millis) {
        for pause in pauses().take_while(|_| now_ms() < deadline_ms) {
            sleep(pause).await;
            if self.session.live(committee).await.is_ok_and(|view| view.epoch.number() != live) {
                return;
            }
        }
    }

    async fn judge_and_log(&self, (committee, id): Found) -> Result<Verdict> {
        let _active = self.active.acquire().await?;
        let result = self.judge(committee, id).await;
        let mut json = json!({"time_ms": now_ms(), "committee": committee, "id": id});
        let mut act = |action: &str| {
            json["action"] = action.into();
            action.to_string()
        };
        let text = match &result {
            Ok(Verdict::Needless) => return result,
            Ok(Verdict::Abstained) => act("abstain"),
            Ok(Verdict::Voted(choice)) => act(describe::verb(*choice)),
            Ok(Verdict::HeldBack { doubts, .. }) => {
                let text = format!("{}: {}", act("abstain"), doubts.join("; "));
                json["warnings"] = json!(doubts);
                text
            }
            Err(why) => {
                json["failure"] = exit::to_json(why);
                let unknown = exit::code(why) == exit::UNKNOWN;
                format!("{}: {why:#}", if unknown { "no answer" } else { "no vote" })
            }
        };
        self.session.print(&json, || {
            format!("{} {committee} {} {text}", describe::time(now_ms()), short(id))
        })?;
        result
    }

    async fn judge(&self, committee: Name, id: Id) -> Result<Verdict> {
        let certificate = self.session.decision(committee, id).await?;
        let key = self.signer.public_key();
        let voted = decision::votes(&certificate).iter().any(|cast| cast.key == key);
        if certificate.outcome != Outcome::Open || voted || certificate.epoch.weight_of(&key) == 0 {
            return Ok(Verdict::Needless);
        }
        let input =
            decision::with_hindsight(&certificate, &self.session.live(committee).await?.epoch);
        let job = self.jobs.acquire().await?;
        let Some(choice) = self.args.policy.ask(&input).await? else {
            return Ok(Verdict::Abstained);
        };
        drop(job);
        if choice == Choice::Approve
            && let Some(held_back) = self.hold_back(&certificate).await?
        {
            return Ok(held_back);
        }
        let mut item = Signable::new(
            certificate.epoch,
            Act::VoteOnDecision { choice, open: certificate.open },
        );
        let (signer, job) = (self.signer.clone(), self.jobs.acquire().await?);
        let item =
            tokio::task::spawn_blocking(move || item.sign(&*signer).map(|()| item)).await??;
        drop(job);
        match self.session.submit_one(&item).await {
            Err(why) if matches!(refusal(&why), Some(Refusal::DecisionEnded { .. })) => {
                Ok(Verdict::Needless)
            }
            sent => sent.map(|_| Verdict::Voted(choice)),
        }
    }

    /// Reads the committee afresh, since a policy may take long.
    async fn hold_back(&self, certificate: &Certificate) -> Result<Option<Verdict>> {
        let (captured, open) = (&certificate.epoch, &certificate.open.body);
        if self.args.trust_policy {
            return Ok(None);
        }
        let live = self.session.live(open.committee).await?.epoch;
        if live == *captured {
            return Ok(None);
        }
        let certificate = self.session.decision(open.committee, open.id()).await?;
        let (number, deadline_ms) = (live.number(), open.terms.deadline_ms);
        let doubts = Hindsight::of(&certificate, live).doubts(captured, &open.opener);
        Ok((!doubts.is_empty()).then_some(Verdict::HeldBack { doubts, live: number, deadline_ms }))
    }
}

fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |pause| Some(LONGEST_PAUSE.min(*pause * 2)))
}

fn refusal(error: &anyhow::Error) -> Option<&Refusal> {
    match error.downcast_ref()? {
        Failure::Refused(refusal) => Some(refusal),
        Failure::Unknown(_) => None,
    }
}

/// Whether the fault is with this signer's cluster file, and not with one decision or cursor.
fn is_turned_away(error: &anyhow::Error) -> bool {
    matches!(refusal(error), Some(Refusal::Unauthenticated { .. } | Refusal::Invalid { .. }))
}

fn is_final(error: &anyhow::Error) -> bool {
    refusal(error).is_some_and(|why| !matches!(why, Refusal::LimitReached { .. }))
        && !is_turned_away(error)
}
