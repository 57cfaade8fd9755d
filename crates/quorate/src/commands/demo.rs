//! `quorate demo`: five real nodes and one committee. Every line of the story is read from an answer.

mod vault;

use crate::describe::{self, list, short};
use crate::terminal::print;
use anyhow::{Context, Result, bail, ensure};
use quorate_client::{Client, ClusterFile};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_crypto::{Algorithm, BulkVerifier, SecretKey};
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::{
    Choice, Config, Epoch, Failure, Id, Link, Member, Millis, Name, NodeId, Open, Payload,
    Proposal, Request, Subject, Vote,
};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};

const NODES: u32 = 5;
const LIFE_MS: Millis = 10 * 60 * 1000;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Pause this long before each step, to read along
    #[arg(long, value_name = "DURATION", value_parser = crate::edits::duration)]
    pause: Option<Duration>,
    /// Show a vault instead, which pays on a local chain. It needs SoftHSM and `anvil`
    #[arg(long)]
    vault: bool,
    /// Where SoftHSM's library is
    #[arg(
        long,
        requires = "vault",
        default_value = "/usr/lib/softhsm/libsofthsm2.so",
        value_name = "FILE"
    )]
    module: PathBuf,
}

/// Stops the nodes and deletes their files, however the story ends.
struct Stage {
    cluster: LocalCluster,
    folder: tempfile::TempDir,
}

impl Drop for Stage {
    fn drop(&mut self) {
        for node in self.cluster.ids() {
            if let Err(why) = self.cluster.kill(node) {
                crate::terminal::note(format!("node {node} may still be running: {why:#}"));
            }
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    // Caught before any node starts, so that no signal can leave one behind.
    let stops = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let [mut interrupt, mut terminate, mut hangup] =
        stops.map(|kind| signal(kind).expect("a catchable signal"));
    let folder = tempfile::Builder::new().prefix("quorate-demo-").tempdir()?;
    let options = LocalOptions { nodes: NODES, ..LocalOptions::default() };
    let cluster = LocalCluster::found(&std::env::current_exe()?, folder.path(), &options)?;
    let stage = Stage { cluster, folder };
    let (cluster, pause) = (&stage.cluster, args.pause.unwrap_or_default());
    let story = async {
        match args.vault {
            true => vault::tell(cluster, stage.folder.path(), &args.module, pause).await,
            false => tell(cluster, pause).await,
        }
    };
    tokio::select! {
        biased;
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
        _ = hangup.recv() => bail!("hung up"),
        told = story => told?,
    }
    drop(stage);
    let page = if args.vault { "payments" } else { "guide" };
    print(format!(
        "\nThe nodes are stopped and their files deleted. To try it yourself, see docs/{page}.md."
    ))
}

struct Person {
    name: Name,
    key: SecretKey,
}

impl Person {
    fn new(name: &str, algorithm: Algorithm) -> Self {
        Self { name: name.parse().expect("a valid name"), key: SecretKey::generate(algorithm) }
    }
}

fn committee_of(people: &[&Person], threshold: u32) -> Config {
    let member = |person: &&Person| Member::voter(person.name, person.key.public_key());
    Config::new(people.iter().map(member).collect(), threshold)
}

fn summary(epoch: &Epoch) -> String {
    let names = list(epoch.members().iter().map(|member| member.name));
    format!("epoch {}: any {} of {names}", epoch.number(), epoch.config().threshold)
}

/// What somebody did, and what the cluster answered.
fn say(act: impl AsRef<str>, answer: impl AsRef<str>) -> Result<()> {
    print(format!("   {:<34} {}", act.as_ref(), answer.as_ref()))
}

/// Turns a refusal that the story counts on into its text.
fn refused<T>(answer: Result<T, Failure>) -> Result<String> {
    match answer {
        Err(Failure::Refused(why)) => Ok(format!("REFUSED: {why}")),
        Err(unknown) => Err(unknown.into()),
        Ok(_) => bail!("the cluster accepted what it should have refused"),
    }
}

async fn tell(cluster: &LocalCluster, pause: Duration) -> Result<()> {
    let mut steps = 1..;
    let mut step = async |title: &str| {
        tokio::time::sleep(pause).await;
        print(format!("\n{}. {title}", steps.next().unwrap_or_default()))
    };
    let [alice, bob, dana, erin] =
        &["alice", "bob", "dana", "erin"].map(|name| Person::new(name, Algorithm::Ed25519));
    let carol = &Person::new("carol", Algorithm::P256);
    let treasury: Name = "treasury".parse()?;

    print("Quorate: signing committees that change their own members by vote.")?;
    step("Five node processes start. None of them is in charge.").await?;
    let started = Instant::now();
    cluster.start_all()?;
    let file = ClusterFile::load(cluster.cluster_file())?;
    let options = quorate_client::Options { deadline: PATIENCE, ..Default::default() };
    let client = &Client::new(&file, options)?;
    let cast = Cast { client };
    client.committee(Name::fleet()).await.context("the cluster did not start")?;
    let pids = list(cluster.status().iter().filter_map(|node| node.pid));
    say(format!("serving after {} ms", started.elapsed().as_millis()), format!("pids {pids}"))?;

    step("Alice, Bob and Carol found the treasury committee.").await?;
    let genesis = client.first_epoch(treasury, committee_of(&[alice, bob, carol], 2)).await?;
    let first = client.found(Link::found(genesis, [&alice.key, &bob.key, &carol.key])).await?;
    say("all three sign", summary(&first.epoch))?;

    step("A payment opens. It captures the live epoch, and only that epoch will judge it.").await?;
    let payment = cast.open(alice, &first, "pay Acme 40,000", "invoice-7").await?;
    say(
        "alice approves",
        describe::tally(&client.vote(approval(alice, Subject::Decision, &first, payment)).await?),
    )?;

    step("While it is open, two rival rotations are proposed.").await?;
    let swap = cast.propose(alice, &first, committee_of(&[alice, carol, dana], 3)).await?;
    let rival = cast.propose(bob, &first, committee_of(&[alice, bob, carol, erin], 2)).await?;

    step("Alice's passes: it needs the old quorum, the new quorum and the newcomer's consent.")
        .await?;
    for (person, verb) in [(alice, "approves"), (carol, "approves"), (dana, "consents")] {
        let view =
            client.vote_on_proposal(approval(person, Subject::Proposal, &first, swap)).await?;
        say(format!("{} {verb}", person.name), describe::standing(&view))?;
    }
    let second = client.committee(treasury).await?;
    say("members and threshold move as one", summary(&second.epoch))?;

    step("Bob's proposal named epoch 1, so it can never run.").await?;
    let late = client.vote_on_proposal(approval(erin, Subject::Proposal, &first, rival)).await;
    say("erin consents to it", refused(late)?)?;
    let again = proposal(bob, &first, committee_of(&[alice, bob, carol, erin], 2))?;
    say("bob proposes it afresh", refused(client.propose(again.sign(&bob.key)).await)?)?;

    step("The committee's leader is killed. Nothing that was reported is lost.").await?;
    let leader = cast.leader(treasury).await?;
    let pid = cluster.pid(leader).context("the leader is not running")?;
    cluster.kill(leader)?;
    let killed = Instant::now();
    let kept = client.decision(treasury, payment).await?;
    let (took, heir) = (killed.elapsed().as_millis(), cast.leader(treasury).await?);
    say(format!("kill -9 {pid} (node {leader})"), format!("node {heir} leads {took} ms later"))?;
    let mut epochs = Vec::new();
    for node in cluster.ids().into_iter().filter(|node| *node != leader) {
        let epoch = client.via(node).committee(treasury).await?.epoch;
        ensure!(epoch == second.epoch, "node {node} shows epoch {}", epoch.number());
        epochs.push(format!("node {node}: {}", epoch.number()));
    }
    say("each survivor's epoch", list(epochs))?;
    say("the payment", describe::tally(&kept.tally))?;

    step("The payment still belongs to epoch 1: Bob counts on it, and Dana does not.").await?;
    say(
        "dana approves",
        refused(client.vote(approval(dana, Subject::Decision, &first, payment)).await)?,
    )?;
    say(
        "bob approves",
        describe::tally(&client.vote(approval(bob, Subject::Decision, &first, payment)).await?),
    )?;

    step("A new decision captures epoch 2: Bob is out, and it takes three.").await?;
    let refund = cast.open(dana, &second, "refund Zenith 900", "refund-2").await?;
    say(
        "bob approves",
        refused(client.vote(approval(bob, Subject::Decision, &second, refund)).await)?,
    )?;
    for person in [alice, carol, dana] {
        let tally = client.vote(approval(person, Subject::Decision, &second, refund)).await?;
        say(format!("{} approves", person.name), describe::tally(&tally))?;
    }

    step("Anyone can check all this offline, from the members' own signatures.").await?;
    let (chain, trust) = (client.chain(treasury, None).await?, file.trust());
    say(
        "the chain",
        format!("verified up to epoch {}", chain.verify(&trust, first.epoch.genesis())?.number()),
    )?;
    let mut certificate = client.certificate(treasury, payment).await?;
    let verifier = BulkVerifier::default();
    let outcome = certificate.verify(&trust, chain.links[0].epoch(), &verifier)?;
    ensure!(outcome == Outcome::Approved, "the payment is {outcome}");
    let signers =
        list(certificate.approvals.iter().map(|by| describe::holder(&by.key, [&*first.epoch])));
    say("the payment's certificate", format!("verified: {outcome} by {signers}"))?;
    certificate.open.body.payload = Payload("pay Acme 90,000".into());
    let forged = certificate.verify(&trust, chain.links[0].epoch(), &verifier);
    ensure!(forged.is_err(), "a forged certificate verified");
    say("the same, altered to 90,000", "REFUSED: its signatures do not match")
}

fn approval(by: &Person, subject: Subject, judge: &CommitteeView, id: Id) -> Vote {
    Vote::sign(subject, &judge.epoch, id, Choice::Approve, &by.key)
}

fn proposal(by: &Person, parent: &CommitteeView, config: Config) -> Result<Proposal> {
    let (next, terms) =
        (parent.epoch.successor(config)?.into(), quorate_client::terms(parent, LIFE_MS));
    Ok(Proposal { next, proposer: by.key.public_key(), terms })
}

/// Acts that narrate themselves.
struct Cast<'a> {
    client: &'a Client,
}

impl Cast<'_> {
    async fn open(
        &self,
        by: &Person,
        live: &CommitteeView,
        text: &'static str,
        reference: &str,
    ) -> Result<Id> {
        let open = Open {
            committee: live.epoch.committee(),
            genesis: live.epoch.genesis(),
            opener: by.key.public_key(),
            terms: quorate_client::terms(live, LIFE_MS),
            payload: Payload(text.into()),
            reference: Some(reference.parse()?),
            rule: None,
        };
        let id = open.id();
        let opened = self.client.open(open.sign(&by.key)).await?;
        say(format!("{} opens \"{text}\"", by.name), describe::tally(&opened.tally))?;
        Ok(id)
    }

    async fn propose(&self, by: &Person, live: &CommitteeView, config: Config) -> Result<Id> {
        let view = self.client.propose(proposal(by, live, config)?.sign(&by.key)).await?;
        let change =
            describe::change_summary(live.epoch.config(), view.proposal.body.next.config());
        say(format!("{} proposes {}", by.name, short(view.id)), change)?;
        Ok(view.id)
    }

    /// Only a leader answers about what is pending.
    async fn leader(&self, committee: Name) -> Result<NodeId> {
        let topic = quorate_protocol::Topic::Committee(committee);
        let response = self.client.call(Request::Pending { topic, after: None, limit: 1 }).await;
        Ok(response.answer.map(|_| response.served_by)?)
    }
}
