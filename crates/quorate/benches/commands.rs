//! Times each command against 4,000 committees and a chain of 10,000 epochs, on five nodes.
//!
//! `cargo bench -p quorate --bench commands`. With `QUORATE_KEEP=1` it then waits for Enter, so
//! that other clients can be timed against the same cluster.

#[path = "../tests/desk/mod.rs"]
mod desk;

use anyhow::Result;
use desk::Desk;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_crypto::SecretKey;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{
    Choice, Config, Epoch, Id, Limits, Link, Member, Open, Payload, Proposal, Subject, Vote,
};
use std::time::{Duration, Instant};

const COMMITTEES: usize = 4000;
const EPOCHS: usize = 10_000;
const MEMBERS: [&str; 7] = ["alice", "bob", "carol", "dana", "erin", "frank", "grace"];
const QUORUM: usize = 4;
const LIFE_MS: u64 = 3_600_000;

struct Fixture {
    client: Client,
    keys: Vec<SecretKey>,
}

impl Fixture {
    async fn found(&self, name: &str) -> Result<CommitteeView> {
        let member =
            |(name, key): (&str, &SecretKey)| Ok(Member::voter(name.parse()?, key.public_key()));
        let members = MEMBERS.into_iter().zip(&self.keys).map(member).collect::<Result<_>>()?;
        let epoch =
            self.client.first_epoch(name.parse()?, Config::new(members, QUORUM as u32)).await?;
        Ok(self.client.found(Link::found(epoch, &self.keys)).await?)
    }

    async fn open(&self, live: &CommitteeView) -> Result<Id> {
        let open = Open {
            committee: live.epoch.committee(),
            genesis: live.epoch.genesis(),
            opener: self.keys[0].public_key(),
            terms: quorate_client::terms(live, LIFE_MS),
            payload: Payload("pay Acme 40,000".into()),
            reference: None,
            rule: None,
        };
        let id = open.id();
        self.client.open_without_reference(open.sign(&self.keys[0])).await?;
        Ok(id)
    }

    async fn pass(&self, subject: Subject, epoch: &Epoch, id: Id) -> Result<()> {
        let vote = async |key| {
            let vote = Vote::sign(subject, epoch, id, Choice::Approve, key);
            self.client.call(quorate_protocol::Request::Vote(vote)).await.answer
        };
        futures_util::future::try_join_all(self.keys[..QUORUM].iter().map(vote)).await?;
        Ok(())
    }

    /// A committee with one approved decision in each epoch. Returns the first of them.
    async fn long_chain(&self) -> Result<Id> {
        let mut live = self.found("long").await?;
        let mut first = None;
        for _ in 1..EPOCHS {
            let next = live.epoch.successor(live.epoch.config().clone())?;
            let terms = quorate_client::terms(&live, LIFE_MS);
            let proposal =
                Proposal { next: next.into(), proposer: self.keys[0].public_key(), terms };
            let propose = async { Ok(self.client.propose(proposal.sign(&self.keys[0])).await?) };
            let (decision, proposed) = tokio::try_join!(self.open(&live), propose)?;
            tokio::try_join!(
                self.pass(Subject::Decision, &live.epoch, decision),
                self.pass(Subject::Proposal, &live.epoch, proposed.id)
            )?;
            live.epoch = proposed.proposal.body.next;
            first.get_or_insert(decision);
        }
        Ok(first.expect("the chain is long"))
    }

    /// Each has the same members and one open decision.
    async fn many_committees(&self) -> Result<()> {
        let one =
            async |number| self.open(&self.found(&format!("c{number}")).await?).await.map(drop);
        stream::iter(0..COMMITTEES).map(one).buffer_unordered(256).try_collect().await
    }
}

/// Prints the median of `runs`, and returns the last output. `$RUN` tells the runs apart.
fn time(desk: &Desk, runs: usize, command: &str) -> String {
    let mut output = String::new();
    let mut run = |run| {
        let started = Instant::now();
        output = desk.ok(&format!("RUN={run}; {command}"));
        started.elapsed()
    };
    let mut times: Vec<_> = (0..runs).map(&mut run).collect();
    times.sort();
    println!("{:>7} ms  {command:.100}", times[runs / 2].as_millis());
    output
}

fn main() -> Result<()> {
    let desk = Desk::new();
    let limits = Limits { rotations_per_min: u32::MAX, ..Limits::default() };
    let cluster = LocalCluster::up(
        desk::BINARY.as_ref(),
        &desk.path("net"),
        &LocalOptions { limits, ..<_>::default() },
    )?;
    let mut keys = Vec::new();
    for who in MEMBERS {
        desk.ok(&format!("quorate key generate {who}.key"));
        keys.push(quorate_keys::read_secret_key(
            desk.path(&format!("{who}.key")),
            quorate_keys::no_passphrase,
        )?);
    }
    desk.ok(
        "quorate key generate new.key; quorate profile add alice -c net/cluster.toml -k alice.key",
    );
    let oldest = tokio::runtime::Runtime::new()?.block_on(async {
        let options = Options { deadline: Duration::from_secs(60), ..Options::default() };
        let fixture = Fixture {
            client: Client::new(&ClusterFile::load(cluster.cluster_file())?, options)?,
            keys,
        };
        fixture.many_committees().await?;
        fixture.long_chain().await
    })?;
    if std::env::var_os("QUORATE_KEEP").is_some() {
        println!("ready in {}; press Enter to go on", desk.path("").display());
        std::io::stdin().read_line(&mut String::new())?;
    }

    time(&desk, 3, "rm -rf home/pins; quorate committee show long");
    let decision = desk.id("quorate decision open long hello");
    let proposal = desk.id("quorate rotation propose long --remove grace");
    for command in [
        "committee show long",
        "committee show long --epoch 1",
        "committee history long",
        "committee list",
        "committee list --key bob.pub",
        "committee found new$RUN alice.pub --threshold 1 --yes",
        "inbox",
        "inbox --json",
        "watch --count 0",
        "decision open long hello --yes",
        &format!("decision approve long {decision:.12} --yes"),
        &format!("decision show long {oldest:.12}"),
        &format!("decision wait long {oldest}"),
        "decision list long --all",
        "rotation propose long --remove frank --yes",
        &format!("rotation approve long {proposal:.12} --yes"),
        "rotation list long --all",
        "audit export long --out audit$RUN.jsonl",
        "verify audit0.jsonl",
        "fleet status",
    ] {
        time(&desk, 3, &format!("quorate {command}"));
    }
    time(&desk, 1, "quorate key replace bob.pub new.pub --yes");
    time(&desk, 1, "quorate key replace bob.pub new.pub --yes -k new.key");
    let replaced = time(
        &desk,
        1,
        "quorate key replace bob.pub new.pub --yes -k carol.key -k dana.key -k erin.key",
    );
    assert_eq!(replaced.matches("is executed").count(), COMMITTEES + 1);
    let signed = time(&desk, 1, "quorate signer --once -- echo approve");
    assert!(signed.matches(" approve").count() >= COMMITTEES);
    // It exits with 10 until the reports are enough.
    let revoke =
        |who| format!("quorate key revoke grace.pub --freeze --yes -k {who}.key || test $? = 10");
    let revoked = ["alice", "carol", "dana", "erin"].map(|who| {
        desk.ok("rm -rf home/pins");
        time(&desk, 1, &revoke(who))
    });
    assert_eq!(revoked[QUORUM - 1].matches("is FROZEN, in").count(), COMMITTEES + 1);
    time(&desk, 1, "quorate key signed grace.pub");
    Ok(())
}
