//! A cluster of real processes, and a record of everything that it acknowledged.

use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::{
    Choice, Config, Failure, Id, Link, Member, Name, NodeId, Open, Payload, Proposal, Refusal,
    Subject, Vote,
};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorate");
/// Far longer than anything takes. No test here is about speed.
pub const PATIENCE: Duration = Duration::from_secs(90);
const LIFE_MS: u64 = 3_600_000;
const COMMITTEES: usize = 6;

/// Stops its nodes when dropped, and keeps its directory if the test failed.
pub struct Network {
    pub cluster: LocalCluster,
    pub dir: TempDir,
    pub runtime: Runtime,
}

impl Network {
    pub fn up(nodes: u32, replicas: u32) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = LocalOptions { nodes, replicas, shards: Some(4), ..LocalOptions::default() };
        let network =
            Self::of(LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap(), dir);
        network.heal();
        network
    }

    pub fn of(cluster: LocalCluster, dir: TempDir) -> Self {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        Self { cluster, dir, runtime: runtime.enable_all().build().unwrap() }
    }

    /// Starts whatever is down, and waits until it has caught up.
    pub fn heal(&self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_serving(PATIENCE).unwrap();
    }

    pub fn kill(&self, ids: impl IntoIterator<Item = NodeId>) {
        ids.into_iter().for_each(|id| self.cluster.kill(id).unwrap());
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.cluster.node(id).unwrap().data_dir
    }

    pub fn log(&self, id: NodeId) -> String {
        std::fs::read_to_string(self.cluster.node(id).unwrap().log).unwrap()
    }

    pub fn with_client<T>(&self, work: impl AsyncFnOnce(&Client) -> T) -> T {
        let file = ClusterFile::load(self.cluster.cluster_file()).unwrap();
        let options = Options { deadline: PATIENCE, ..Options::default() };
        self.runtime.block_on(async { work(&Client::new(&file, options).unwrap()).await })
    }

    pub fn found_committees(&self) -> Vec<Committee> {
        self.with_client(async |client| {
            let mut committees = Vec::new();
            for number in 0..COMMITTEES {
                let name = format!("c{number}").parse().unwrap();
                committees.push(Committee::found(client, name).await);
            }
            committees
        })
    }

    /// Has every committee decide, leave a decision half voted, and rotate.
    pub fn work(&self, committees: &mut [Committee]) {
        self.with_client(async |client| {
            for committee in committees {
                committee.work(client).await;
            }
        });
    }

    /// Works for as long as `disturb` runs, and at least once.
    pub fn work_during(&self, committees: &mut [Committee], disturb: impl FnOnce() + Send) {
        std::thread::scope(|scope| {
            let disturbing = scope.spawn(disturb);
            loop {
                self.work(committees);
                if disturbing.is_finished() {
                    break;
                }
            }
        });
    }

    /// The whole HTTP response of one node. A [`Client`] would turn to another if this one failed.
    pub fn get(&self, id: NodeId, path: &str) -> String {
        let url = self.cluster.node(id).unwrap().http;
        let mut response = String::new();
        until("the node listens", || {
            let Ok(mut socket) = TcpStream::connect(&url["http://".len()..]) else { return false };
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            write!(socket, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                .unwrap();
            socket.read_to_string(&mut response).is_ok()
        });
        response
    }

    /// One sample of a node's `/metrics`, named with its labels.
    pub fn metric(&self, id: NodeId, sample: &str) -> Option<f64> {
        let page = self.get(id, "/metrics");
        page.lines().find_map(|line| line.strip_prefix(sample)?.strip_prefix(' ')?.parse().ok())
    }

    /// Runs a client's command in the cluster's directory, and returns what it printed.
    pub fn quorate(&self, line: &str) -> String {
        let settings = ["QUORATE_HOME=home", "QUORATE_CLUSTER=cluster.toml", BINARY];
        run("env", &Vec::from_iter(settings.into_iter().chain(line.split(' '))), self.dir.path())
    }

    /// The first answer of each running node must be current.
    pub fn check_epochs(&self, committees: &[Committee]) {
        for node in self.cluster.status().into_iter().filter(|node| node.up) {
            for committee in committees {
                let mut response = String::new();
                until("the node knows", || {
                    response = self.get(node.id, &format!("/v1/committees/{}", committee.name()));
                    !response.starts_with("HTTP/1.1 503")
                });
                let live = format!(r#""hash":"{}""#, committee.live.epoch.hash());
                assert!(response.contains(&live), "node {}: {response}", node.id);
            }
        }
    }

    /// Looks for all that was acknowledged.
    pub fn check(&self, committees: &[Committee]) {
        self.check_epochs(committees);
        self.with_client(async |client| {
            for committee in committees {
                committee.check_decisions(client).await;
            }
        });
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.cluster.down().unwrap();
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's files are kept in {}", self.dir.path().display());
        }
    }
}

/// A 2-of-3 committee whose rotations replace its first member.
pub struct Committee {
    live: CommitteeView,
    keys: [SecretKey; 3],
    /// Each with the epoch that it captured, and its approvals.
    decisions: Vec<(Id, u64, u32)>,
    /// Set by a test that restarts most of a shard. In any other, a new generation is a failure.
    pub may_sign_anew: bool,
}

fn config(keys: &[SecretKey; 3]) -> Config {
    let member =
        |(name, key): (&str, &SecretKey)| Member::voter(name.parse().unwrap(), key.public_key());
    Config::new(["a", "b", "c"].into_iter().zip(keys).map(member).collect(), 2)
}

impl Committee {
    async fn found(client: &Client, name: Name) -> Self {
        let keys = [(); 3].map(|()| SecretKey::generate(Algorithm::Ed25519));
        let epoch = client.first_epoch(name, config(&keys)).await.unwrap();
        let live = client.found(Link::found(epoch, &keys)).await.unwrap();
        Self { live, keys, decisions: Vec::new(), may_sign_anew: false }
    }

    pub fn name(&self) -> Name {
        self.live.epoch.committee()
    }

    async fn work(&mut self, client: &Client) {
        self.decide(client, 2).await;
        self.decide(client, 1).await;
        self.rotate(client).await;
    }

    async fn decide(&mut self, client: &Client, approvals: u32) {
        self.decide_on(client, Payload("pay".into()), approvals).await;
    }

    pub async fn decide_on(&mut self, client: &Client, payload: Payload, approvals: u32) {
        let epoch = &self.live.epoch.clone();
        let (id, opened) = loop {
            let open = Open {
                committee: self.name(),
                genesis: epoch.genesis(),
                opener: self.keys[0].public_key(),
                terms: quorate_client::terms(&self.live, LIFE_MS),
                payload: payload.clone(),
                reference: None,
                rule: None,
            };
            let (id, answer) =
                (open.id(), client.open_without_reference(open.sign(&self.keys[0])).await);
            if let Some(opened) = self.unless_interrupted(client, answer).await {
                break (id, opened);
            }
        };
        assert_eq!(opened.epoch_hash, epoch.hash());
        for key in &self.keys[..approvals as usize] {
            client
                .vote(Vote::sign(Subject::Decision, epoch, id, Choice::Approve, key))
                .await
                .unwrap();
        }
        self.decisions.push((id, epoch.number(), approvals));
    }

    async fn rotate(&mut self, client: &Client) {
        self.keys[0] = SecretKey::generate(Algorithm::Ed25519);
        let mut view = loop {
            let next = self.live.epoch.successor(config(&self.keys)).unwrap().into();
            let (proposer, terms) = (&self.keys[1], quorate_client::terms(&self.live, LIFE_MS));
            let proposal = Proposal { next, proposer: proposer.public_key(), terms };
            let answer = client.propose(proposal.sign(proposer)).await;
            if let Some(view) = self.unless_interrupted(client, answer).await {
                break view;
            }
        };
        for key in &self.keys {
            let vote =
                Vote::sign(Subject::Proposal, &self.live.epoch, view.id, Choice::Approve, key);
            view = client.vote_on_proposal(vote).await.unwrap();
        }
        assert_eq!(view.outcome, Outcome::Executed);
        self.live.epoch = view.proposal.body.next;
    }

    /// Gives nothing if the request must be signed for the shard's new generation.
    async fn unless_interrupted<T>(
        &mut self,
        client: &Client,
        answer: Result<T, Failure>,
    ) -> Option<T> {
        if !(self.may_sign_anew && matches!(answer, Err(Failure::Refused(Refusal::Interrupted)))) {
            return Some(answer.unwrap());
        }
        let read = client.committee(self.name()).await.unwrap();
        assert_ne!(self.live.generation, read.generation);
        (self.live.generation, self.live.generation_id) = (read.generation, read.generation_id);
        None
    }

    async fn check_decisions(&self, client: &Client) {
        for &(id, epoch, approvals) in &self.decisions {
            let tally = client.decision(self.name(), id).await.unwrap().tally;
            let outcome = if approvals == 2 { Outcome::Approved } else { Outcome::Open };
            assert_eq!((tally.epoch, tally.approvals, tally.outcome), (epoch, approvals, outcome));
        }
    }
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A fleet file whose one machine is this one, with its nodes on free ports.
pub fn fleet_file(head: &str, nodes: usize) -> String {
    let machine = |_| {
        let mut pairs = std::iter::repeat_with(|| quorate_cluster::reserve_ports(2).unwrap());
        let port = pairs.find(|pair| pair[0] + 1 == pair[1]).unwrap()[0];
        format!("[[machine]]\nhost = '127.0.0.1'\nzone = 'a'\nbase_port = {port}\n")
    };
    format!("{head}\n{}", (0..nodes).map(machine).collect::<String>())
}

/// Runs a program, and returns what it printed.
pub fn run(program: &str, args: &[&str], dir: &Path) -> String {
    let output = std::process::Command::new(program).args(args).current_dir(dir).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{args:?}: {complaint}{printed}");
    printed
}
