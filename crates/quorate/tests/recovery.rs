//! Follows `docs/recovery.md` through a lost disk and two disasters, on fifteen node processes.

mod desk;

use anyhow::Result;
use desk::Desk;
use futures_util::future::try_join_all;
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{Health, ShardHealth};
use quorate_crypto::SecretKey;
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::{
    Choice, Config, Failure, Id, Link, Member, Name, NodeId, Open, Payload, Proposal, Refusal,
    Subject, Vote,
};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::timeout};

const RUNBOOK: &str = include_str!("../../../docs/recovery.md");
const SHARDS: u32 = 20;
const LIFE_MS: u64 = 600_000;
/// How soon after the loss every survivor must serve every epoch.
const PROMISED: Duration = Duration::from_secs(10);

/// A committee of one, which remembers what it was told.
struct Witnessed {
    key: SecretKey,
    live: CommitteeView,
    approved: Option<Id>,
}

impl Witnessed {
    fn name(&self) -> Name {
        self.live.epoch.committee()
    }

    fn is_on(&self, shards: &BTreeSet<u32>) -> bool {
        shards.contains(&self.name().shard(SHARDS))
    }

    async fn decide_and_rotate(&mut self, client: &Client) -> Result<()> {
        let live = client.committee(self.name()).await?;
        assert!(live.epoch.number() >= self.live.epoch.number());
        let (epoch, me) = (&live.epoch, self.key.public_key());
        let terms = quorate_client::terms(&live, LIFE_MS);
        let payload = Payload::default();
        let open = Open {
            committee: self.name(),
            genesis: epoch.genesis(),
            opener: me,
            terms,
            payload,
            reference: None,
            rule: None,
        };
        let proposal =
            Proposal { next: epoch.successor(epoch.config().clone())?.into(), proposer: me, terms };
        let approve = |subject, id| Vote::sign(subject, epoch, id, Choice::Approve, &self.key);
        let (decision, next) = (open.id(), proposal.next.clone());
        client.open_without_reference(open.sign(&self.key)).await?;
        assert_eq!(
            client.vote(approve(Subject::Decision, decision)).await?.outcome,
            Outcome::Approved
        );
        self.approved = Some(decision);
        let id = client.propose(proposal.sign(&self.key)).await?.id;
        assert_eq!(
            client.vote_on_proposal(approve(Subject::Proposal, id)).await?.outcome,
            Outcome::Executed
        );
        self.live = CommitteeView { epoch: next, ..live };
        Ok(())
    }
}

fn connect(desk: &Desk) -> Result<Client> {
    let file = ClusterFile::load(desk.path("net/cluster.toml"))?;
    Ok(Client::new(&file, Options { deadline: Duration::from_secs(30), ..Options::default() })?)
}

/// Over plain HTTP, since the client would turn to another node. Asks again while the node cannot know.
async fn epoch_served_by(url: &str, committee: Name) -> Result<u64> {
    loop {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
        let request = format!(
            "GET /v1/committees/{committee} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await?;
        if !response.starts_with("HTTP/1.1 503") {
            let body: serde_json::Value =
                serde_json::from_str(response.split("\r\n\r\n").last().unwrap())?;
            return Ok(body["epoch"].as_u64().expect(&response));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// One committee on each shard, each of which has decided and rotated.
async fn found_committees(client: &Client) -> Result<Vec<Witnessed>> {
    let found = async |shard| {
        let names = (0..).map(|number| format!("c{number}").parse::<Name>().unwrap());
        let name = names.into_iter().find(|name| name.shard(SHARDS) == shard).unwrap();
        let key = SecretKey::from_seed([shard as u8; 32]);
        let config = Config::new(vec![Member::voter(name, key.public_key())], 1);
        let live =
            client.found(Link::found(client.first_epoch(name, config).await?, [&key])).await?;
        let mut committee = Witnessed { key, live, approved: None };
        committee.decide_and_rotate(client).await.map(|()| committee)
    };
    try_join_all((0..SHARDS).map(found)).await
}

/// Every committee goes on, and its whole chain verifies through the last epoch reported before.
async fn carry_on<'a>(
    client: &Client,
    committees: impl Iterator<Item = &'a mut Witnessed>,
) -> Result<()> {
    let one = async |committee: &mut Witnessed| {
        let reported = committee.live.epoch.clone();
        committee.decide_and_rotate(client).await?;
        let chain = client.chain(committee.name(), None).await?;
        // A revived node signs with a key that only the roster's history shows.
        let trust = client.trust_for(&chain.receipt).await?;
        assert_eq!(chain.verify_after(&trust, &reported)?, committee.live.epoch);
        anyhow::Ok(())
    };
    try_join_all(committees.map(one)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn seven_of_fifteen_are_lost_with_the_fleet_committees_shard() {
    lose_disks(&Desk::new()).await.unwrap();
}

async fn lose_disks(desk: &Desk) -> Result<()> {
    const DOOMED: [NodeId; 7] = [0, 1, 5, 6, 7, 8, 9];
    desk.follow(RUNBOOK, "Before a bad day");
    let (cluster, client) = (desk.cluster(), connect(desk)?);
    let mut committees = found_committees(&client).await?;
    let shards = (0..).zip(client.network().await?.shards);
    let lost: BTreeSet<u32> = shards
        .filter(|(_, it)| it.replicas.iter().all(|node| DOOMED.contains(node)))
        .map(|(shard, _)| shard)
        .collect();
    assert!(lost.contains(&Name::fleet().shard(SHARDS)));

    // The nodes die while every committee is deciding and rotating.
    let load = try_join_all(committees.iter_mut().map(async |committee| -> Result<()> {
        loop {
            committee.decide_and_rotate(&client).await?;
        }
    }));
    let doomed = desk.cluster();
    let disaster = tokio::task::spawn_blocking(move || {
        std::thread::sleep(Duration::from_millis(300));
        DOOMED.into_iter().try_for_each(|node| doomed.kill(node))
    });
    tokio::select! {
        failed = load => panic!("the load stopped: {failed:?}"),
        killed = disaster => killed??,
    }
    for node in DOOMED {
        std::fs::remove_dir_all(cluster.node(node)?.data_dir)?;
    }

    let survivors = cluster.ids().into_iter().filter(|node| !DOOMED.contains(node));
    let reads =
        survivors.flat_map(|node| committees.iter().map(move |committee| (node, committee)));
    let read = async |(node, committee): (NodeId, &Witnessed)| {
        let shown = epoch_served_by(&cluster.node(node)?.http, committee.name()).await?;
        assert!(shown >= committee.live.epoch.number(), "node {node} went back");
        anyhow::Ok(())
    };
    timeout(PROMISED, try_join_all(reads.map(read))).await??;

    // The operators work from machines that have never seen the cluster.
    std::fs::remove_dir_all(desk.path("home"))?;
    desk.follow(RUNBOOK, "After losing disks");
    let client = connect(desk)?;
    for committee in &committees {
        let recalled = client.decision(committee.name(), committee.approved.unwrap()).await;
        let expected = if committee.is_on(&lost) {
            Err(Failure::from(Refusal::Interrupted))
        } else {
            Ok(Outcome::Approved)
        };
        assert_eq!(recalled.map(|view| view.tally.outcome), expected, "{}", committee.name());
    }
    carry_on(&client, committees.iter_mut()).await?;
    let rotated = desk.json("quorate rotation propose fleet --drill --approve -k ann.key -k ben.key -c net/cluster.toml");
    assert_eq!((&rotated["outcome"], &rotated["epoch"]), (&"executed".into(), &3.into()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn all_fifteen_lose_power_and_one_is_revived() {
    lose_power(&Desk::new(), "After a power cut").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn all_fifteen_lose_power_and_one_stays_down() {
    lose_power(&Desk::new(), "Writing a node off").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn all_fifteen_lose_power_and_one_command_does_the_rest() {
    lose_power(&Desk::new(), "Letting the command choose").await.unwrap();
}

async fn lose_power(desk: &Desk, remedy: &str) -> Result<()> {
    const DEAD: NodeId = 7;
    desk.follow(RUNBOOK, "Before a bad day");
    let (cluster, client) = (desk.cluster(), connect(desk)?);
    let mut committees = found_committees(&client).await?;
    let mut shards = (0..).zip(client.network().await?.shards);
    let elsewhere = shards.find(|(_, it)| !it.replicas.contains(&DEAD)).unwrap().0;
    let approved: Vec<_> = committees.iter().map(|it| (it.name(), it.approved.unwrap())).collect();
    desk.follow(RUNBOOK, "Replacing a disk");
    let power_cut = || {
        cluster.ids().into_iter().try_for_each(|node| cluster.kill(node))?;
        cluster
            .ids()
            .into_iter()
            .filter(|node| *node != DEAD)
            .try_for_each(|node| cluster.start(node))
    };

    power_cut()?;
    let stuck = committees.iter().find(|it| it.is_on(&[elsewhere].into())).unwrap().name();
    desk.exits(6, &format!("quorate decision list {stuck} -c net/cluster.toml --timeout 3s"), "");
    cluster.start(DEAD)?;
    carry_on(&client, committees.iter_mut()).await?;

    power_cut()?;
    let is_waiting = |it: &ShardHealth| it.waiting_for == [DEAD];
    let settled = async {
        while !Health::of(&client.fleet().await?).shards.iter().all(is_waiting) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    timeout(Duration::from_secs(30), settled).await??;
    std::fs::remove_dir_all(desk.path("home"))?;
    desk.follow(RUNBOOK, remedy);
    carry_on(&client, committees.iter_mut()).await?;
    for (committee, id) in approved {
        assert_eq!(client.decision(committee, id).await?.tally.outcome, Outcome::Approved);
    }
    Ok(())
}
