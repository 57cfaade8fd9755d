//! Inbox streams whose readers are slow, beside a committee that floods them.

use crate::harness::{BINARY, Network, PATIENCE, until};
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_crypto::SecretKey;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::*;
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

impl Network {
    /// Three nodes, of which one holds the only shard.
    fn of_one_replica() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = LocalOptions { nodes: 3, replicas: 1, shards: Some(1), ..<_>::default() };
        let cluster = LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap();
        let network = Network::of(cluster, dir);
        network.heal();
        network
    }

    /// Casts the last vote of a rotation while only `node` is up.
    fn stall(&self, node: NodeId, vote: &Vote) {
        self.kill((0..3).filter(|id| *id != node));
        let file = ClusterFile::load(self.cluster.cluster_file()).unwrap();
        until("the rotation waits for the fleet", || {
            let options = Options { deadline: Duration::from_secs(5), ..Options::default() };
            let send =
                async { Client::new(&file, options).unwrap().vote_on_proposal(vote.clone()).await };
            let failure = self.runtime.block_on(send).unwrap_err();
            matches!(failure, Failure::Unknown(Unknown::WaitingForWitnesses { .. }))
        });
    }

    fn found_alone(&self, name: &str) -> CommitteeView {
        let config = Config::new(vec![Member::voter("a".parse().unwrap(), key().public_key())], 1);
        self.with_client(async |client| {
            let epoch = client.first_epoch(name.parse().unwrap(), config).await;
            client.found(Link::found(epoch.unwrap(), [&key()])).await.unwrap()
        })
    }

    /// Their ids, in the order in which they opened.
    fn open_many(&self, view: &CommitteeView, count: usize, payload_bytes: usize) -> Vec<String> {
        self.with_client(async |client| {
            let mut ids = Vec::new();
            for _ in 0..count {
                let open = Open {
                    committee: view.epoch.committee(),
                    genesis: view.epoch.genesis(),
                    opener: key().public_key(),
                    terms: quorate_client::terms(view, 3_600_000),
                    payload: Payload(vec![7; payload_bytes].into()),
                    reference: None,
                    rule: None,
                };
                ids.push(open.id().to_string());
                client.open_without_reference(open.sign(&key())).await.unwrap();
            }
            ids
        })
    }

    /// The id of each decision, and `caught_up`.
    fn follow(&self, node: NodeId) -> impl Iterator<Item = String> + use<> {
        self.notices(node, PATIENCE).filter(|it| !it.starts_with("epoch"))
    }

    /// With the epochs, and for long enough to outlast a stall and a healing.
    fn follow_all(&self, node: NodeId) -> impl Iterator<Item = String> + use<> {
        self.notices(node, 3 * PATIENCE)
    }

    /// Nothing is read until it is asked for.
    fn notices(&self, node: NodeId, patience: Duration) -> impl Iterator<Item = String> + use<> {
        let url = self.cluster.node(node).unwrap().http;
        let mut socket = TcpStream::connect(&url["http://".len()..]).unwrap();
        let call = format!("GET /v1/inbox?keys={}", key().public_key());
        write!(socket, "{call} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        // Signs of life come each second, so this bounds the test.
        let mut beats = 0..patience.as_secs();
        BufReader::new(socket).lines().map(Result::unwrap).filter_map(move |line| {
            assert!(line != ":" || beats.next().is_some(), "a notice is missing");
            let notice: Value = serde_json::from_str(line.strip_prefix("data: ")?).unwrap();
            assert!(notice.get("error").is_none(), "{notice}");
            if let Some(epoch) = notice.get("epoch") {
                let committee = epoch["committee"].as_str().unwrap();
                return Some(format!("epoch {} of {committee}", epoch["number"]));
            }
            let id = notice["decision"]["id"].as_str();
            id.or(notice.get("caught_up").map(|_| "caught_up")).map(String::from)
        })
    }
}

#[test]
fn a_slow_stream_is_told_everything_once_and_a_flood_holds_up_no_other_committee() {
    const FLOOD: usize = 320;
    let network = Network::up(2, 1);
    let [noisy, quiet] = ["noisy", "quiet"].map(|name| network.found_alone(name));
    let mut early = network.follow(0);
    assert_eq!(early.next().unwrap(), "caught_up");
    // As events these take 80 MiB, which is more than a node keeps for all its streams.
    let flood = network.open_many(&noisy, FLOOD, MAX_PAYLOAD_BYTES);
    let urgent = network.open_many(&quiet, 1, 10).remove(0);

    let mut late = network.follow(1);
    let told =
        [early.by_ref().take(FLOOD + 1).collect(), Vec::from_iter(late.by_ref().take(FLOOD + 1))];
    for mut told in told {
        let place = told.iter().position(|id| *id == urgent).unwrap();
        assert!(place < FLOOD / 2, "it came after {place} others, more than the sockets hold");
        told.remove(place);
        assert_eq!(told, flood);
    }
    assert_eq!(late.next().unwrap(), "caught_up");
    let news = network.open_many(&noisy, 1, 10).pop();
    assert_eq!([early.next(), late.next()], [news.clone(), news]);
}

#[test]
fn a_rotation_that_waits_for_the_fleet_holds_up_only_its_own_committee_in_old_and_new_streams() {
    let network = Network::of_one_replica();
    let [rotating, other] = ["rotating", "other"].map(|name| network.found_alone(name));
    let (live, terms) = (&rotating.epoch, quorate_client::terms(&rotating, 3_600_000));
    let next = live.successor(live.config().clone()).unwrap().into();
    let proposal = Proposal { next, proposer: key().public_key(), terms };
    let vote = Vote::sign(Subject::Proposal, live, proposal.id(), Choice::Approve, &key());
    let node = network.with_client(async |client| {
        client.propose(proposal.sign(&key())).await.unwrap();
        client.fleet().await.unwrap().network.shards[0].replicas[0]
    });
    let mut early = network.follow_all(node);
    early.find(|it| it == "caught_up").unwrap();
    let before = network.open_many(&other, 1, 10).pop();
    assert_eq!(early.next(), before);

    network.stall(node, &vote);
    let during = network.open_many(&other, 1, 10).pop();
    assert_eq!(early.next(), during);
    let mut late = network.follow_all(node);
    let listed = [Some("epoch 1 of other".into()), before, during];
    assert_eq!([late.next(), late.next(), late.next()], listed);

    network.heal();
    assert_eq!(early.next().unwrap(), "epoch 2 of rotating");
    assert_eq!([late.next().unwrap(), late.next().unwrap()], ["epoch 2 of rotating", "caught_up"]);
    let after = network.open_many(&rotating, 1, 10).pop();
    assert_eq!([early.next(), late.next()], [after.clone(), after]);
}

#[test]
fn a_nodes_first_stream_is_told_of_its_keys_removal_that_waited_for_the_fleet() {
    let network = Network::of_one_replica();
    let other = network.found_alone("other");
    let keys = [SecretKey::from_seed([2; 32]), key()];
    let member =
        |name: &str, at: usize| Member::voter(name.parse().unwrap(), keys[at].public_key());
    let (node, last) = network.with_client(async |client| {
        let both = Config::new(vec![member("a", 0), member("b", 1)], 2);
        let live = client.first_epoch("rotating".parse().unwrap(), both).await.unwrap();
        let view = client.found(Link::found(live.clone(), &keys)).await.unwrap();
        let next = live.successor(Config::new(vec![member("a", 0)], 1)).unwrap().into();
        let terms = quorate_client::terms(&view, 3_600_000);
        let proposal = Proposal { next, proposer: keys[0].public_key(), terms };
        let approve =
            |key| Vote::sign(Subject::Proposal, &live, proposal.id(), Choice::Approve, key);
        let [first, last] = keys.each_ref().map(approve);
        client.propose(proposal.sign(&keys[0])).await.unwrap();
        client.vote_on_proposal(first).await.unwrap();
        (client.fleet().await.unwrap().network.shards[0].replicas[0], last)
    });
    network.stall(node, &last);
    let mut stream = network.follow_all(node);
    assert_eq!(stream.next().unwrap(), "epoch 1 of other");
    let during = network.open_many(&other, 1, 10).pop();
    assert_eq!(stream.next(), during);

    network.heal();
    assert_eq!(Vec::from_iter(stream.take(2)), ["epoch 2 of rotating", "caught_up"]);
}

#[test]
fn committees_take_turns_at_a_signers_policy() {
    let network = Network::up(1, 1);
    let [noisy, quiet] = ["noisy", "quiet"].map(|name| network.found_alone(name));
    let dir = network.dir.path();
    quorate_keys::write_secret_key(dir.join("a.key"), &key(), None).unwrap();
    network.open_many(&noisy, 200, 10);
    let policy = "cat >> asked; until [ -e go ]; do sleep 0.01; done; sleep 0.02; echo abstain";
    let mut signer = Command::new(BINARY)
        .args("signer -c cluster.toml -k a.key --jobs 1 -- sh -c".split(' ').chain([policy]))
        .env("QUORATE_HOME", "home")
        .current_dir(dir)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let asked = || std::fs::read_to_string(dir.join("asked")).unwrap_or_default();
    until("the policy is asked", || !asked().is_empty());
    let urgent = network.open_many(&quiet, 1, 10).remove(0);
    std::fs::write(dir.join("go"), "").unwrap();
    until("it is asked about the other committee", || asked().contains(&urgent));
    signer.kill().and_then(|()| signer.wait()).unwrap();
    let place = asked().lines().position(|line| line.contains(&urgent)).unwrap();
    assert!(place < 100, "it came after {place} others");
}

#[test]
fn a_signer_whose_streams_end_before_they_catch_up_says_so_and_is_not_healthy() {
    let network = Network::of_one_replica();
    let (dir, port) = (network.dir.path(), quorate_cluster::reserve_ports(1).unwrap()[0]);
    let map = network.with_client(async |client| client.fleet().await.unwrap().network);
    network.kill([map.shards[0].replicas[0]]);
    quorate_keys::write_secret_key(dir.join("a.key"), &key(), None).unwrap();
    let line = format!("signer -c cluster.toml -k a.key --listen 127.0.0.1:{port} -- echo approve");
    let mut signer = Command::new(BINARY)
        .args(line.split(' '))
        .env("QUORATE_HOME", "home")
        .current_dir(dir)
        .stderr(std::fs::File::create(dir.join("said")).unwrap())
        .spawn()
        .unwrap();
    let has_said = |what| std::fs::read_to_string(dir.join("said")).unwrap().contains(what);
    let is_healthy = || {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        write!(socket, "GET /healthz HTTP/1.0\r\n\r\n").unwrap();
        BufReader::new(socket).lines().next().unwrap().unwrap().contains("200")
    };
    let checked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        until("it says why", || has_said("ended before it had caught up") && has_said(" shard"));
        assert!(!is_healthy());
        network.heal();
        until("it says that this is over", || has_said("its inbox has caught up") && is_healthy());
    }));
    signer.kill().and_then(|()| signer.wait()).unwrap();
    checked.unwrap();
}

#[test]
fn the_largest_requests_and_pages_get_through_under_the_least_limits_that_a_node_accepts() {
    let dir = tempfile::tempdir().unwrap();
    let options = LocalOptions { nodes: 1, replicas: 1, shards: Some(1), ..<_>::default() };
    let cluster = LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap();
    let path = dir.path().join("nodes/0/node.toml");
    let limits = "[limits]\nbody_bytes = 65536\nreply_bytes = 65536\nbuffer_bytes = 65536";
    let sound = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("{sound}\n{limits}\n")).unwrap();
    let network = Network::of(cluster, dir);
    network.heal();
    let view = network.found_alone("pay");
    let ids = network.open_many(&view, 10, MAX_PAYLOAD_BYTES);
    network.with_client(async |client| {
        for id in ids.iter().map(|id| id.parse().unwrap()) {
            let vote = Vote::sign(Subject::Decision, &view.epoch, id, Choice::Approve, &key());
            client.vote(vote).await.unwrap();
        }
    });
    let page = network.get(0, "/v1/outcomes/0?proofs=true");
    assert!(page.starts_with("HTTP/1.1 200") && page.len() > 1 << 20, "{page:.300}");
    let genesis = view.epoch.genesis();
    network.quorate(&format!(
        "executor --committee pay --genesis {genesis} --state x.db --once --from-start -- dd of=paid oflag=append conv=notrunc"
    ));
    let paid = std::fs::read_to_string(network.dir.path().join("paid")).unwrap();
    assert!(ids.iter().all(|id| paid.contains(id)));
}
