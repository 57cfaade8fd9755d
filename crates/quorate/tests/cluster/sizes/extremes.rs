//! Each kind of request, with every list in it at its limit, against nodes with little memory.
//!
//! `QUORATE_SEED` picks the order of the floods, and the node and the way in for each.

use super::{is_reply, key};
use crate::harness::Network;
use futures_util::future::{FutureExt, join_all, try_join_all};
use quorate_api::json::BatchRequest;
use quorate_api::pb::{self, quorate_client::QuorateClient};
use quorate_api::{MAX_BATCH_REQUESTS, MAX_MESSAGE_BYTES, Wire, encode_request};
use quorate_client::{Client, terms};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::fleet::{MAX_NODES, Node, Order, SignedOrder};
use quorate_protocol::proof::{Chain, TimeReceipt};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::{FeedQuery, MAX_INBOX_KEYS, Selection};
use quorate_protocol::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{fs, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Half as much again as the nodes' budget.
const CAP_KIB: u64 = 384 << 10;
/// A node slows down a credential that floods it, so each flood has its own. The first is the bystander's.
const CREDENTIALS: usize = 40;
/// A flood that is still held back by then is abandoned.
const FLOOD: Duration = Duration::from_secs(5);
/// Each flood comes over this many connections at once.
const CONNECTIONS: usize = 4;
const ANSWERS_READ: usize = 32;

fn token(credential: usize) -> String {
    format!("{credential:032}")
}

fn keys(first: usize, count: usize) -> Vec<SecretKey> {
    (first..first + count).map(key).collect()
}

/// Half of `holders` are members and half guardians, each with the longest name.
fn largest(holders: &[SecretKey], revoked: &[SecretKey]) -> Config {
    let named = |(nth, key): (usize, &SecretKey)| {
        (format!("n{nth:062}").parse().unwrap(), key.public_key())
    };
    let mut holders = holders.iter().enumerate().map(named);
    let members = holders.by_ref().take(MAX_MEMBERS).map(|(name, key)| Member::voter(name, key));
    let members = members.collect();
    let guardians = holders.map(|(name, key)| Guardian { name, key }).collect();
    let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: 600_000 });
    Config {
        safeguards: Some(Safeguards { rotation_delay_ms: 0, veto_threshold: 1, recovery }),
        revoked: revoked.iter().map(SecretKey::public_key).collect(),
        ..Config::new(members, MAX_MEMBERS as Weight)
    }
}

/// Makes the largest committee, rotation and decision. Returns those requests, and reads of it all.
async fn valid_requests(client: &Client) -> Vec<Request> {
    let (old, new) = (keys(0, 2 * MAX_MEMBERS), keys(10_000, 2 * MAX_MEMBERS));
    // The stamp of the founding takes the last place.
    let revoked = keys(20_000, MAX_REVOKED - 1);
    let committee: Name = format!("x{:062}", 0).parse().unwrap();
    let first = client.first_epoch(committee, largest(&old, &revoked)).await.unwrap();
    let genesis = Link::found(first.clone(), &old);
    let mut live = client.found(genesis.clone()).await.unwrap();

    let next = Arc::new(first.successor(largest(&new, &revoked)).unwrap());
    let (proposer, life_ms) = (old[0].public_key(), 3_600_000);
    let proposal = Proposal { next, proposer, terms: terms(&live, life_ms) }.sign(&old[0]);
    let id = client.propose(proposal.clone()).await.unwrap().id;
    let approve = |key| Vote::sign(Subject::Proposal, &first, id, Choice::Approve, key);
    let approvals = Vec::from_iter(old[..MAX_MEMBERS].iter().chain(&new).map(approve));
    for some in approvals.chunks(20) {
        try_join_all(some.iter().map(|it| client.vote_on_proposal(it.clone()))).await.unwrap();
    }
    live = client.committee(committee).await.unwrap();
    assert_eq!(live.epoch.number(), 2);

    let reference: Reference = "r".repeat(MAX_REFERENCE_BYTES).parse().unwrap();
    let open = Open {
        committee,
        genesis: first.genesis(),
        opener: new[0].public_key(),
        terms: terms(&live, life_ms),
        payload: Payload(vec![0xff; MAX_PAYLOAD_BYTES].into()),
        reference: Some(reference.clone()),
        rule: None,
    };
    let (decision, open) = (open.id(), open.sign(&new[0]));
    client.open_without_reference(open.clone()).await.unwrap();
    let vote = |key| Vote::sign(Subject::Decision, &live.epoch, decision, Choice::Approve, key);
    try_join_all(new[..MAX_MEMBERS].iter().map(|key| client.vote(vote(key)))).await.unwrap();
    let tally = client.decision(committee, decision).await.unwrap().tally;
    assert_eq!(tally.outcome, Outcome::Approved);

    let next = live.epoch.successor(live.epoch.config().clone()).unwrap().into();
    let pending = Proposal { next, proposer: new[0].public_key(), terms: terms(&live, life_ms) };
    let pending = pending.sign(&new[0]);
    client.propose(pending.clone()).await.unwrap();

    let (after, limit, wait_ms, shard) = (None, MAX_PAGE, MAX_WAIT_MS, committee.shard(4));
    let inbox = Topic::Inbox { key: new[1].public_key(), shard };
    let feed = FeedQuery {
        shard,
        selection: Selection { committee: Some(committee), proofs: true, ..Selection::default() },
        after: None,
        from_now: false,
        wait_ms: 0,
        may_lag: false,
        nonce: None,
        missed: None,
        cut_for: None,
    };
    let since_founding = Some(Cursor::unhashed(live.generation, 0));
    vec![
        Request::Found(genesis.into()),
        Request::Propose(proposal.into()),
        Request::Propose(pending.into()),
        Request::Vote(approve(&old[0])),
        Request::Open(open.into()),
        Request::Vote(vote(&new[0])),
        Request::Prove(client.chain_page(committee, 2, 1).await.unwrap().into()),
        Request::Committee { committee },
        Request::Chain { committee, from: 1, limit, times: true },
        Request::Chain { committee, from: 2, limit: 1, times: true },
        Request::Item { committee, subject: Subject::Proposal, id, wait_ms, generation_id: None },
        Request::Item {
            committee,
            subject: Subject::Decision,
            id: decision,
            wait_ms,
            generation_id: None,
        },
        Request::Certificate { committee, id: decision, generation_id: None, times: false },
        Request::Referenced { committee, reference },
        Request::Pending { topic: Topic::Committee(committee), after, limit },
        Request::Pending { topic: inbox, after, limit: 1 },
        Request::History { committee, after, limit },
        Request::Events { topic: inbox, after: since_founding, wait_ms: 0 },
        Request::Committees { key: None, after: None, limit },
        Request::Proposals { shard, committee: None, key: None, alarming: false, after, limit },
        Request::Outcomes(feed.into()),
        Request::Network,
        Request::Fleet,
        Request::ROSTER,
    ]
}

/// Orders that only strangers have signed, and proofs that are padded with repeats.
fn padded_requests(network: &Network, proof: &Chain) -> Vec<Request> {
    let charter = network.cluster.charter();
    let ids = || 100..100 + MAX_NODES as NodeId;
    let node = |id| Node { id, key: key(id as usize).public_key(), ..charter.nodes[0].clone() };
    let strangers = keys(30_000, MAX_MEMBERS);
    let order = |order| {
        let epoch_hash = charter.fleet_genesis().hash();
        let mut signed = SignedOrder::unsigned(order, epoch_hash, MAX_EXACT_NUMBER);
        let message = signed.message();
        signed.approvals = strangers.iter().map(|key| Endorsement::new(key, &message)).collect();
        Request::Order(signed.into())
    };
    let Link::Rotation { proposal, approvals, .. } = &*proof.links[0] else { panic!("a genesis") };
    let most = Vec::from_iter(approvals.iter().cloned().cycle().take(4 * MAX_MEMBERS));
    let padded = Link::Rotation {
        proposal: proposal.clone(),
        approvals: most.clone(),
        wait: Some(Wait { approved_ms: 1, vetoes: most }),
        activated_ms: None,
    };
    let tiny = Epoch::first(Hash::ZERO, proposal.body.next.committee(), super::alone(&key(0)));
    let tiny = Arc::new(Link::found(tiny.unwrap(), [&key(0)]));
    let receipt = TimeReceipt { first: 1, last: 1, receipt: proof.receipt.clone() };
    let prove = |chain: Chain| Request::Prove(chain.into());
    vec![
        order(Order::ChangeRoster {
            from_version: 0,
            put: ids().map(node).collect(),
            remove: vec![],
        }),
        order(Order::ChangeRoster { from_version: 0, put: vec![], remove: ids().collect() }),
        order(Order::WriteOff { nodes: ids().collect() }),
        order(Order::Rebuild { shard: 0, lineage: 1, replicas: ids().collect() }),
        prove(Chain { links: vec![padded.into()], ..proof.clone() }),
        prove(Chain { links: vec![tiny; 5000], ..proof.clone() }),
        prove(Chain { time_receipts: vec![receipt; 10_000], ..proof.clone() }),
    ]
}

/// One way in to one node.
struct Door {
    url: String,
    token: Option<String>,
}

impl Door {
    fn grpc(&self) -> QuorateClient<tonic::transport::Channel> {
        let channel = tonic::transport::Endpoint::new(self.url.clone()).unwrap();
        let channel = channel.user_agent("extremes").unwrap().connect_lazy();
        QuorateClient::new(channel).max_decoding_message_size(usize::MAX)
    }

    fn with_token<T>(&self, body: T) -> tonic::Request<T> {
        let mut call = tonic::Request::new(body);
        if let Some(token) = &self.token {
            call.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        }
        call
    }

    /// Each of these says whether it was given any reply.
    async fn call(&self, request: &Request) -> bool {
        let call = self.with_token(Wire::<pb::Request>::to_wire(request));
        self.grpc().call(call).await.is_ok_and(|it| is_reply(it.get_ref()))
    }

    /// Sends as many copies as one message holds.
    async fn exchange(&self, request: &Request) -> bool {
        let encoded = encode_request(request, &mut Default::default()).unwrap();
        let mut left = MAX_BATCH_REQUESTS.min(MAX_MESSAGE_BYTES / (encoded.len() + 16));
        let tagged = |tag| pb::TaggedRequest { tag, request: encoded.clone() };
        let batch = pb::RequestBatch { requests: (0..left as u32).map(tagged).collect() };
        let call = self.with_token(futures_util::stream::iter([batch]));
        let Ok(mut answers) = self.grpc().exchange(call).await else { return false };
        let mut has_reply = false;
        // A node serves them for as long as they are read. It must cope with the rest being dropped.
        left = left.min(ANSWERS_READ);
        while left > 0
            && let Ok(Some(batch)) = answers.get_mut().message().await
        {
            left = left.saturating_sub(batch.responses.len());
            has_reply |= batch.responses.iter().any(is_reply);
        }
        has_reply
    }

    /// The same in JSON, if a batch can hold such a request.
    async fn post(&self, request: &Request) -> bool {
        let (path, body) = match request.clone() {
            Request::Vote(it) => batch_of(BatchRequest::Vote(it.into())),
            Request::Open(it) => batch_of(BatchRequest::Open(it)),
            Request::Propose(it) => batch_of(BatchRequest::Propose(it)),
            Request::Found(it) => batch_of(BatchRequest::Found(it)),
            Request::Order(it) => batch_of(BatchRequest::Order(it)),
            Request::Prove(it) => ("chains", serde_json::to_string(&it).unwrap()),
            _ => return false,
        };
        let token = self
            .token
            .as_ref()
            .map_or(String::new(), |it| format!("Authorization: Bearer {it}\r\n"));
        let call = format!(
            "POST /v1/{path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{token}\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let mut socket =
            tokio::net::TcpStream::connect(&self.url["http://".len()..]).await.unwrap();
        let mut response = Vec::new();
        // A node may close the connection at any point.
        _ = socket.write_all(call.as_bytes()).await;
        _ = socket.read_to_end(&mut response).await;
        response.starts_with(b"HTTP/1.1 200")
    }

    async fn follow_inbox(&self, query: pb::InboxQuery) -> bool {
        let Ok(mut stream) = self.grpc().inbox(self.with_token(query)).await else {
            return false;
        };
        stream.get_mut().message().await.is_ok()
    }
}

fn batch_of(request: BatchRequest) -> (&'static str, String) {
    let one = serde_json::to_string(&request).unwrap();
    let copies = MAX_BATCH_REQUESTS.min((MAX_MESSAGE_BYTES - 2) / (one.len() + 1)).max(1);
    ("batch", format!("[{}]", vec![one; copies].join(",")))
}

fn write_credentials(network: &Network) {
    let scopes = "read = ['*']\nwrite = ['*']\nfound = ['*']\n";
    let credential = |nth| format!("[t{nth}]\ntokens = ['{}']\n{scopes}", token(nth));
    let credentials = String::from_iter((0..CREDENTIALS).map(credential));
    for node in network.cluster.status() {
        fs::write(node.config.with_file_name("who.toml"), &credentials).unwrap();
    }
}

fn describe(request: &Request) -> String {
    format!("{:.60}", format!("{request:?}"))
}

fn peak_kib(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn no_request_at_its_limits_stops_a_node_or_a_bystander_or_the_next_start() {
    let seed = std::env::var("QUORATE_SEED").map_or(42, |it| it.parse().unwrap());
    let (mut random, network) = (StdRng::seed_from_u64(seed), Network::up(3, 3));
    let usual = fs::read_to_string(network.cluster.cluster_file()).unwrap();
    let act_as = |credential| {
        let file = format!("token = '{}'\n{usual}", token(credential));
        fs::write(network.cluster.cluster_file(), file).unwrap()
    };
    write_credentials(&network);
    act_as(1);
    network.restart_with("credentials_file = 'who.toml'\nmemory_mib = 256");
    let valid = network.with_client(valid_requests);
    let Some(Request::Prove(proof)) = valid.iter().find(|it| matches!(it, Request::Prove(_)))
    else {
        unreachable!("there is one")
    };
    let mut requests = [padded_requests(&network, proof), valid.clone()].concat();
    requests.shuffle(&mut random);
    let inbox = pb::InboxQuery {
        keys: (10_000..10_000 + MAX_INBOX_KEYS).map(|it| key(it).public_key().to_wire()).collect(),
        shards: (0..4).collect(),
        references: true,
        rejoin: true,
    };

    act_as(0);
    let (mut committees, nodes) = (network.found_committees(), network.cluster.status());
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    let check_nodes = |what: &str| {
        for node in &nodes {
            let pid = network.cluster.pid(node.id);
            let peak = peak_kib(pid.unwrap_or_else(|| panic!("{what} stops node {}", node.id)));
            assert!(peak < CAP_KIB, "{what} brings node {} to {peak} KiB", node.id);
        }
    };
    let mut door = |token| Door { url: nodes[random.random_range(0..3)].http.clone(), token };
    let mut flood = async |has_token: bool| {
        let replies = std::cell::Cell::new(0);
        let count = |is_reply: bool| replies.update(|it| it + usize::from(is_reply));
        let mut tokens = (2..CREDENTIALS).map(|it| has_token.then(|| token(it)));
        for request in &requests {
            let token = tokens.next().unwrap();
            let [first, second, third] = &[(); 3].map(|()| door(token.clone()));
            let all_ways = async |_| {
                tokio::join!(
                    first.call(request).map(count),
                    second.exchange(request).map(count),
                    third.post(request).map(count),
                )
            };
            _ = tokio::time::timeout(FLOOD, join_all((0..CONNECTIONS).map(all_ways))).await;
            check_nodes(&describe(request));
        }
        let door = door(tokens.next().unwrap());
        let streams = (0..CONNECTIONS).map(|_| door.follow_inbox(inbox.clone()).map(count));
        _ = tokio::time::timeout(FLOOD, join_all(streams)).await;
        check_nodes("an inbox");
        replies.get()
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    network.work_during(&mut committees, || {
        assert_eq!(runtime().block_on(flood(false)), 0, "a stranger is answered");
        assert_ne!(runtime().block_on(flood(true)), 0);
    });
    check_nodes("the bystander");

    network.kill(0..3);
    network.heal();
    network.work(&mut committees);
    // The cursor has expired, and only a restored fleet takes a proof.
    let is_lasting = |it: &Request| !matches!(it, Request::Events { .. } | Request::Prove(_));
    network.with_client(async |client| {
        for request in valid.into_iter().filter(is_lasting) {
            let what = describe(&request);
            client.call(request).await.answer.expect(&what);
        }
    });
    check_nodes("the restart");
}
