//! Tenants on running nodes: what one can see of another, and the limits that hold them.

use crate::harness::{Network, until};
use quorate_crypto::SecretKey;
use quorate_protocol::*;
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

const TOKEN: &str = "0123456789abcdef";

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

impl Network {
    /// Founds a committee of [`key`] and another, and leaves it with an open decision, a withdrawn one
    /// and a proposal. Returns its name, its hash and their ids.
    fn settle_in(&self, name: &str) -> Vec<String> {
        let keys = [key(), SecretKey::from_seed([2; 32])];
        let member = |(name, key): (&str, &SecretKey)| {
            Member::voter(name.parse().unwrap(), key.public_key())
        };
        let config = Config::new(["a", "b"].into_iter().zip(&keys).map(member).collect(), 2);
        self.with_client(async |client| {
            let epoch = client.first_epoch(name.parse().unwrap(), config.clone()).await;
            let view = client.found(Link::found(epoch.unwrap(), &keys)).await.unwrap();
            let (epoch, author, terms) =
                (&view.epoch, key().public_key(), || quorate_client::terms(&view, 600_000));
            let (committee, genesis, payload) =
                (epoch.committee(), epoch.genesis(), Payload("pay".into()));
            let opens = [(); 2].map(|()| Open {
                committee,
                genesis,
                opener: author,
                terms: terms(),
                payload: payload.clone(),
                reference: None,
                rule: None,
            });
            let next = epoch.successor(config).unwrap().into();
            let proposal = Proposal { next, proposer: author, terms: terms() };
            let ids = [opens[0].id(), opens[1].id(), proposal.id()];
            for open in opens {
                client.open_without_reference(open.sign(&keys[0])).await.unwrap();
            }
            client
                .vote(Vote::sign(Subject::Decision, epoch, ids[1], Choice::Withdraw, &keys[0]))
                .await
                .unwrap();
            client.propose(proposal.sign(&keys[0])).await.unwrap();
            [name.into(), genesis.to_string()]
                .into_iter()
                .chain(ids.map(|id| id.to_string()))
                .collect()
        })
    }

    fn ask(&self, node: NodeId, call: &str) -> TcpStream {
        let url = self.cluster.node(node).unwrap().http;
        let mut socket = TcpStream::connect(&url["http://".len()..]).unwrap();
        socket.set_read_timeout(Some(crate::harness::PATIENCE)).unwrap();
        write!(
            socket,
            "{call} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer tenant-{TOKEN}\r\n\r\n"
        )
        .unwrap();
        socket
    }

    fn as_tenant(&self, node: NodeId, call: &str) -> String {
        let mut response = String::new();
        until("the node knows", || {
            response.clear();
            self.ask(node, call).read_to_string(&mut response).unwrap();
            !response.starts_with("HTTP/1.0 503")
        });
        response.split_once("\r\n\r\n").unwrap().1.into()
    }

    /// A list in pages of one, so that every `next` shows.
    fn pages(&self, node: NodeId, path: &str) -> Vec<String> {
        let mut pages = vec![self.as_tenant(node, &format!("GET {path}limit=1"))];
        while let Value::String(next) =
            serde_json::from_str::<Value>(pages.last().unwrap()).unwrap()["next"].take()
        {
            pages.push(self.as_tenant(node, &format!("GET {path}limit=1&after={next}")));
        }
        pages
    }
}

fn proposals_in(pages: &[String]) -> Vec<String> {
    let pages = pages.iter().map(|page| serde_json::from_str::<Value>(page).unwrap());
    let views = pages
        .flat_map(|page| page["proposals"].as_array().unwrap_or_else(|| panic!("{page}")).clone());
    views.map(|view| view["id"].as_str().unwrap().into()).collect()
}

#[test]
fn every_page_of_the_networks_proposals_names_the_shards_that_are_down() {
    let network = Network::up(3, 1);
    let all = Vec::from_iter((0..8).map(|number| network.settle_in(&format!("c{number}"))));
    let shards = network.with_client(async |client| client.network().await.unwrap().shards);
    let down = Vec::from_iter((0..4).filter(|&shard| shards[shard as usize].replicas == [2]));
    let is_up = |it: &&Vec<String>| !down.contains(&it[0].parse::<Name>().unwrap().shard(4));
    let readable = Vec::from_iter(all.iter().filter(is_up).map(|it| it[4].clone()));
    assert!((2..all.len()).contains(&readable.len()), "some on each side");
    let everything = Vec::from_iter(all.iter().map(|it| it[4].clone()));
    assert_eq!(proposals_in(&network.pages(0, "/v1/proposals?")), everything);

    network.kill([2]);
    let mut pages = network.pages(0, "/v1/proposals?");
    pages.extend(network.pages(0, "/v1/proposals?alarming=true&"));
    assert_eq!(proposals_in(&pages), readable);
    for page in pages {
        assert_eq!(
            serde_json::from_str::<Value>(&page).unwrap()["unreachable"],
            Value::from(&*down)
        );
    }
}

#[test]
fn a_credential_for_some_prefixes_learns_nothing_of_other_committees() {
    // With one replica each, a node forwards half of these requests.
    let network = Network::up(2, 1);
    network.quorate("fleet limits open_per_member=2 --key fleet/operator.key --yes");
    let own = ["b-1", "b-2", "d-1"].map(|name| network.settle_in(name));
    let hidden =
        ["a-secret", "b.secret", "c-secret", "e-secret"].map(|name| network.settle_in(name));
    let credentials = format!(
        "[tenant]\ntokens = ['tenant-{TOKEN}']\nread = ['b-', 'd-', 'fleet']\n\
         [rest]\ntokens = ['rest-{TOKEN}']\nread = ['*']\nwrite = ['*']\nfound = ['*']\n"
    );
    for node in network.cluster.status() {
        fs::write(node.config.with_file_name("who.toml"), &credentials).unwrap();
        let rest = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, format!("credentials_file = 'who.toml'\n{rest}")).unwrap();
        crate::harness::run("kill", &["-HUP", &node.pid.unwrap().to_string()], network.dir.path());
        until("it reloads", || network.log(node.id).contains("reloaded"));
    }
    let file = network.cluster.cluster_file();
    fs::write(&file, format!("token = 'rest-{TOKEN}'\n{}", fs::read_to_string(&file).unwrap()))
        .unwrap();

    let key = key().public_key();
    for node in 0..2 {
        let mut seen = Vec::new();
        for query in [String::new(), format!("key={key}&")] {
            let pages = network.pages(node, &format!("/v1/committees?{query}"));
            assert_eq!(
                pages.len(),
                if query.is_empty() { 4 } else { 3 },
                "no page for a hidden one"
            );
            seen.extend(pages);
        }
        for query in [String::new(), format!("key={key}&")] {
            let pages = network.pages(node, &format!("/v1/proposals?{query}"));
            assert_eq!(proposals_in(&pages), own.each_ref().map(|it| it[4].clone()));
            assert_eq!(pages.len(), 3, "no page for a hidden one");
            seen.extend(pages);
        }
        for shard in 0..4 {
            seen.extend(network.pages(node, &format!("/v1/inbox/{key}/{shard}?")));
            let present = network.as_tenant(node, &format!("GET /v1/inbox/{key}/{shard}/events"));
            let cursor = &serde_json::from_str::<Value>(&present).unwrap()["cursor"];
            let (generation, last) = (&cursor["generation"], cursor["sequence"].as_u64().unwrap());
            for sequence in last.saturating_sub(40)..last {
                let from = format!("generation={generation}&sequence={sequence}");
                seen.push(
                    network.as_tenant(node, &format!("GET /v1/inbox/{key}/{shard}/events?{from}")),
                );
            }
            for query in ["", "proofs=true", "prefix=c"] {
                seen.push(network.as_tenant(node, &format!("GET /v1/outcomes/{shard}?{query}")));
            }
        }
        for call in [
            "GET /v1/network",
            "GET /v1/roster",
            "GET /v1/fleet",
            "GET /metrics",
            "POST /backup",
            "GET /",
        ] {
            seen.push(network.as_tenant(node, call));
        }
        let seen = seen.concat();
        assert!(own.iter().flatten().all(|word| seen.contains(word)));
        assert_eq!(hidden.iter().flatten().find(|word| seen.contains(*word)), None);

        let id = &hidden[2][2];
        let items = [
            format!("/decisions/{id}"),
            format!("/decisions/{id}/certificate"),
            format!("/proposals/{id}"),
        ];
        for rest in ["", "/chain", "/pending", "/history", "/events", "/proposals"]
            .into_iter()
            .chain(items.iter().map(|it| &**it))
        {
            let [real, absent] = ["c-secret", "c-absent"].map(|name| {
                network
                    .as_tenant(node, &format!("GET /v1/committees/{name}{rest}"))
                    .replace(name, "")
            });
            assert!(real == absent && real.contains("forbidden"), "{real}");
        }
        let read = network.as_tenant(node, "GET /v1/committees/b-1");
        let read = serde_json::from_str::<Value>(&read).unwrap();
        let named = read["generation_id"].as_str().unwrap();
        let call = format!("GET /v1/committees/b-1/decisions/{id}?generation_id={named}");
        let borrowed = network.as_tenant(node, &call);
        assert!(borrowed.contains("no_such_item"), "{borrowed}");
    }

    let mut inbox = BufReader::new(network.ask(0, &format!("GET /v1/inbox?keys={key}"))).lines();
    let mut seen = String::new();
    let mut read_until = |word: &str| {
        until("the inbox tells it", || {
            if !seen.contains(word) {
                seen += &inbox.next().expect("the stream goes on").unwrap();
            }
            seen.contains(word)
        });
    };
    own.iter().for_each(|words| read_until(&words[2]));
    // Events of one shard keep their order, so the later shows that the earlier was passed over.
    let shard_of = |name: &String| name.parse::<Name>().unwrap().shard(4);
    let neighbour = (0..)
        .map(|n| format!("d-late{n}"))
        .find(|it| shard_of(it) == shard_of(&"late-secret".into()));
    network.settle_in("late-secret");
    read_until(&network.settle_in(&neighbour.unwrap())[4]);
    assert!(!seen.contains("secret"), "{seen}");
}

#[test]
fn the_fleet_committee_changes_a_limit_and_the_status_shows_who_has_reached_it() {
    let network = Network::up(1, 1);
    let open = |name: &str| {
        network.with_client(async |client| {
            let view = client.committee(name.parse().unwrap()).await.unwrap();
            let (committee, genesis, terms) = (
                view.epoch.committee(),
                view.epoch.genesis(),
                quorate_client::terms(&view, 600_000),
            );
            let open = Open {
                committee,
                genesis,
                opener: key().public_key(),
                terms,
                payload: Payload("pay".into()),
                reference: None,
                rule: None,
            };
            client.open_without_reference(open.sign(&key())).await.map_err(|why| why.to_string())
        })
    };
    network.settle_in("vault");
    network.quorate("fleet limits Open-Per-Member=1 --key fleet/operator.key --yes");
    until("the limit holds", || open("vault").is_err());
    let whose = "member `a` of committee `vault`";
    assert_eq!(
        open("vault").unwrap_err(),
        format!("the limit `open_per_member` of 1 is reached by {whose}")
    );
    until("the status shows it", || network.quorate("fleet status").contains(whose));
    until("the metrics show it", || {
        network.get(0, "/metrics").contains(&format!("open_per_member of {whose}"))
    });

    network.cluster.grow(1).unwrap();
    assert!(network.get(1, "/v1/network").contains(r#""open_per_member":1,"#));
    network.quorate("fleet limits open_per_member=1000 --key fleet/operator.key --yes");
    until("it is lifted", || open("vault").is_ok());
    assert!(network.quorate("fleet limits --json").contains("1000"));
}

#[test]
fn a_credential_with_no_quota_cannot_found_so_much_that_another_cannot() {
    let network = Network::up(1, 1);
    let node = network.cluster.node(0).unwrap();
    let terms = |name| format!("[{name}]\ntokens = ['{name}-{TOKEN}']\nfound = ['*']\n");
    fs::write(node.config.with_file_name("who.toml"), ["greedy", "modest"].map(terms).concat())
        .unwrap();
    let rest = fs::read_to_string(&node.config).unwrap();
    fs::write(&node.config, format!("credentials_file = 'who.toml'\nmemory_mib = 128\n{rest}"))
        .unwrap();
    let keys = Vec::from_iter((0..100).map(|seed| SecretKey::from_seed([seed; 32])));
    let member = |(seat, key): (usize, &SecretKey)| {
        Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 1);
    let names = (0..).map(|number| format!("c{number}").parse::<Name>().unwrap());
    let mut names = names.filter(|name| name.shard(4) == 0);
    let (path, file) = (
        network.cluster.cluster_file(),
        fs::read_to_string(network.cluster.cluster_file()).unwrap(),
    );
    let mut found_all_as = |name: &str| {
        network.kill([0]);
        network.cluster.start(0).unwrap();
        // A founding that was sent too early would be in doubt, and its refusal would not count.
        until("it serves", || network.get(0, "/readyz").starts_with("HTTP/1.1 200"));
        fs::write(&path, format!("token = '{name}-{TOKEN}'\n{file}")).unwrap();
        network.with_client(async |client| {
            for count in 0.. {
                let epoch = client.first_epoch(names.next().unwrap(), config.clone()).await;
                if let Err(failure) = client.found(Link::found(epoch.unwrap(), &keys)).await {
                    return (count, failure.to_string());
                }
            }
            unreachable!("the pool is not endless")
        })
    };
    let [(greedy, why), (again, _), (modest, _)] =
        ["greedy", "greedy", "modest"].map(&mut found_all_as);
    assert!(again == 0 && modest > greedy / 4, "{greedy}, {again} and {modest}");
    assert!(why.contains("`committee_bytes`") && why.ends_with("credential `greedy`"), "{why}");
}
