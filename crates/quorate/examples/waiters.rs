//! Times reads that wait for an outcome, beside a bench that loads the cluster.
//!
//! `cargo run --release --example waiters -- CLUSTER.toml START_UNIX_SECONDS SECONDS`
//!
//! One client opens decisions and approves each a second later. Another does nothing but wait for
//! them, so it has no other traffic to tell it of a failure. A wait runs from the time at which the
//! vote was due. The output is a JSON list of the longest wait of each second, in milliseconds.

use anyhow::{Result, bail, ensure};
use quorate_client::{Client, ClusterFile, Options, terms};
use quorate_crypto::SecretKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Config, Link, Member, Name, Open, Payload, Subject, Vote};
use std::time::{Duration, SystemTime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const COMMITTEES: usize = 100;
const OPEN_EVERY: Duration = Duration::from_millis(5);
const VOTE_AFTER: Duration = Duration::from_secs(1);

fn key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

async fn time_one(voter: Client, waiter: Client, committee: Name, due: Instant) -> Result<u128> {
    let view = voter.committee(committee).await?;
    let (genesis, opener, terms) = (view.epoch.genesis(), key().public_key(), terms(&view, 30_000));
    let open = Open {
        committee,
        genesis,
        opener,
        terms,
        payload: Payload::default(),
        reference: None,
        rule: None,
    }
    .sign(&key());
    let id = open.body.id();
    voter.open_without_reference(open).await?;
    let vote = async {
        sleep_until(due).await;
        voter.vote(Vote::sign(Subject::Decision, &view.epoch, id, Choice::Approve, &key())).await
    };
    let wait = async { anyhow::Ok((waiter.wait_decision(committee, id).await?, due.elapsed())) };
    let (ended, waited) = tokio::join!(vote, wait).1?;
    ensure!(ended.tally.outcome == Outcome::Approved, "{id} is {:?}", ended.tally.outcome);
    Ok(waited.as_millis())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [file, start, seconds] = &args[..] else {
        bail!("usage: waiters CLUSTER.toml START_UNIX_SECONDS SECONDS");
    };
    let (file, seconds) = (ClusterFile::load(file)?, Duration::from_secs(seconds.parse()?));
    let lead =
        Duration::from_secs(start.parse()?).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?);
    let start = Instant::now() + lead;
    let voter = Client::new(&file, Options::default())?;
    let waiter = Client::new(&file, Options::default())?;
    let mut names = Vec::new();
    for nth in 0..COMMITTEES {
        let name: Name = format!("waiters-{nth}").parse()?;
        let config = Config::new(vec![Member::voter("alice".parse()?, key().public_key())], 1);
        voter.found(Link::found(voter.first_epoch(name, config).await?, [&key()])).await?;
        names.push(name);
    }

    let mut timings = JoinSet::new();
    let times = (0..).map(|nth| VOTE_AFTER + OPEN_EVERY * nth).take_while(|at| *at < seconds);
    for (at, name) in times.zip(names.iter().cycle()) {
        sleep_until(start + at - VOTE_AFTER).await;
        let timing = time_one(voter.clone(), waiter.clone(), *name, start + at);
        timings.spawn(async move { (at.as_secs() as usize, timing.await) });
    }
    let mut longest = vec![0; seconds.as_secs() as usize];
    for (second, waited) in timings.join_all().await {
        match waited {
            Ok(ms) => longest[second] = ms.max(longest[second]),
            Err(why) => eprintln!("second {second}: {why}"),
        }
    }
    println!("{longest:?}");
    Ok(())
}
