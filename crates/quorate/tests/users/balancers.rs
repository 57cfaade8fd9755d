//! A client that reaches the fleet only through a load balancer, which its `cluster.toml` names.

use crate::backup::connect;
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::executor::until;
use crate::new_values::{Rpc, serve_before_node};
use futures_util::{StreamExt, stream, stream::BoxStream};
use quorate_api::pb::{self, quorate_client::QuorateClient, quorate_server::Quorate};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::{Failure, Open, Payload, Refusal};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};
use tonic::{Request, Response, Status, Streaming, transport::Channel};

const OUTSIDE: &str = "-c net/outside.toml";

/// Gives each connection to the next of these addresses.
fn balance(nodes: Vec<String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for (near, node) in listener.incoming().flatten().zip(nodes.iter().cycle()) {
            let Ok(far) = TcpStream::connect(node) else { continue };
            let ways = [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)];
            for (mut from, mut to) in ways {
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            }
        }
    });
    address
}

fn addresses(desk: &Desk, file: &str) -> Vec<String> {
    ClusterFile::load(desk.path(file)).unwrap().nodes.into_iter().map(|it| it.address).collect()
}

/// Writes `net/outside.toml`, with only its first so many nodes.
fn send_through(desk: &Desk, balancer: &str, entries: usize) {
    let mut file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    file.nodes.truncate(entries);
    file.nodes.iter_mut().for_each(|node| node.address = balancer.into());
    desk.write("net/outside.toml", file.to_toml());
}

/// Moves each node away from its address in the roster, and returns where they are.
fn hide_nodes(desk: &Desk) -> Vec<String> {
    desk.ok("quorate cluster down --dir net");
    let hide = |(id, listed): (usize, String)| {
        let (path, own) = (format!("net/nodes/{id}/node.toml"), listed.replace(".1:", ".2:"));
        desk.write(&path, format!("client_listen = {own:?}\n{}", desk.read(&path)));
        own
    };
    let own = addresses(desk, "net/cluster.toml").into_iter().enumerate().map(hide).collect();
    desk.ok("quorate cluster start --dir net");
    own
}

#[test]
fn a_backup_is_made_through_a_balancer() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2");
    let nodes = hide_nodes(&desk);
    // The others keep a client to one node, as one that hashes its address does.
    for (nth, nodes) in [&nodes[..], &nodes[..1], &nodes[2..]].into_iter().enumerate() {
        send_through(&desk, &balance(nodes.into()), 3);
        desk.ok(&format!("quorate fleet status --healthy --wait 120s {OUTSIDE}"));
        desk.ok(&format!("quorate fleet backup --out backup{nth} {OUTSIDE}"));
        desk.exits(0, &format!("quorate fleet backup --verify backup{nth}"), "whole");
    }
}

#[test]
fn the_cluster_file_keeps_its_balancer_as_the_roster_changes() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2");
    let balancer = balance(addresses(&desk, "net/cluster.toml"));
    for entries in [1, 3] {
        send_through(&desk, &balancer, entries);
        desk.json(&format!("quorate fleet trust --prune --timeout 60s {OUTSIDE}"));
        assert_eq!(addresses(&desk, "net/outside.toml"), [&*balancer; 3]);
    }
    desk.json(&format!("quorate fleet rekey 2 dana.pub -k net/fleet/operator.key {OUTSIDE}"));
    assert!(desk.read("net/outside.toml").contains(desk.read("dana.pub").trim()));
    assert_eq!(addresses(&desk, "net/outside.toml"), [&*balancer; 3]);
}

/// Gives each stream to a silent node first, and then all that it has carried to a second.
struct Repeating {
    node: QuorateClient<Channel>,
    /// What the silent node has been given.
    copies: Arc<Mutex<Vec<pb::RequestBatch>>>,
}

#[tonic::async_trait]
impl Quorate for Repeating {
    type ExchangeStream = BoxStream<'static, Result<pb::ResponseBatch, Status>>;
    type InboxStream = BoxStream<'static, Result<pb::NoticeBatch, Status>>;

    async fn call(&self, _: Request<pb::Request>) -> Result<Response<pb::Response>, Status> {
        Err(Status::unimplemented("the client sends only batches"))
    }

    async fn exchange(&self, call: Request<Streaming<pb::RequestBatch>>) -> Rpc<pb::ResponseBatch> {
        let (headers, _, batches) = call.into_parts();
        let mut batches = batches.filter_map(|batch| std::future::ready(batch.ok()));
        let silence = tokio::time::sleep(Duration::from_secs(1));
        let early: Vec<_> = batches.by_ref().take_until(silence).collect().await;
        self.copies.lock().unwrap().extend(early.clone());
        let all = stream::iter(early).chain(batches);
        let call = Request::from_parts(headers, Default::default(), all);
        Ok(self.node.clone().exchange(call).await?.into_inner().boxed().into())
    }

    async fn inbox(&self, _: Request<pb::InboxQuery>) -> Rpc<pb::NoticeBatch> {
        Err(Status::unimplemented("nobody follows one"))
    }
}

#[test]
fn an_open_that_was_called_refused_never_runs_though_a_balancer_repeated_its_stream() {
    const QUORUM: &str = "--approve -k alice.key -k bob.key";
    let (desk, copies) = (treasury(ONE_NODE), Arc::<Mutex<Vec<_>>>::default());
    let kept = copies.clone();
    let runtime =
        serve_before_node(&desk, "balancer.toml", |node| Repeating { node, copies: kept });
    let key =
        quorate_keys::read_secret_key(desk.path("alice.key"), quorate_keys::no_passphrase).unwrap();
    let committee = "treasury".parse().unwrap();
    desk.json(&format!("quorate rotation propose treasury --freeze {QUORUM}"));
    let told = runtime.block_on(async {
        let live = connect(&desk, "net").committee(committee).await.unwrap();
        let open = Open {
            committee,
            genesis: live.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&live, 600_000),
            payload: Payload::default(),
            reference: None,
            rule: None,
        };
        let file = ClusterFile::load(desk.path("balancer.toml")).unwrap();
        let minute = Duration::from_secs(60);
        let patient = Options { deadline: minute, patience: minute, ..Options::default() };
        Client::new(&file, patient).unwrap().open_without_reference(open.sign(&key)).await
    });
    assert!(matches!(told, Err(Failure::Refused(Refusal::Frozen { .. }))), "{told:?}");

    desk.json(&format!("quorate rotation propose treasury --unfreeze {QUORUM}"));
    let late = Vec::from_iter(copies.lock().unwrap().drain(..).flat_map(|it| it.requests));
    let history = runtime.block_on(async {
        let client = connect(&desk, "net");
        for copy in late {
            client.call(quorate_api::decode_request(copy.request).unwrap()).await;
        }
        client.history(committee, None, 100).await.unwrap()
    });
    assert_eq!(history.decisions, [], "it opened after it was refused");
}

/// Puts a token that may read only `vault` in place of its client's.
struct Narrowing(QuorateClient<Channel>);

#[tonic::async_trait]
impl Quorate for Narrowing {
    type ExchangeStream = BoxStream<'static, Result<pb::ResponseBatch, Status>>;
    type InboxStream = BoxStream<'static, Result<pb::NoticeBatch, Status>>;

    async fn call(&self, _: Request<pb::Request>) -> Result<Response<pb::Response>, Status> {
        Err(Status::unimplemented("the client sends only batches"))
    }

    async fn exchange(&self, call: Request<Streaming<pb::RequestBatch>>) -> Rpc<pb::ResponseBatch> {
        let mut call = call.map(|it| it.filter_map(|batch| std::future::ready(batch.ok())));
        call.metadata_mut().insert("authorization", "Bearer few-0123456789abcdef".parse().unwrap());
        Ok(self.0.clone().exchange(call).await?.into_inner().boxed().into())
    }

    async fn inbox(&self, _: Request<pb::InboxQuery>) -> Rpc<pb::NoticeBatch> {
        Err(Status::unimplemented("nobody follows one"))
    }
}

#[test]
fn a_balancer_hides_no_committee_from_the_feed_with_a_narrower_token() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found vault alice.pub --threshold 1");
    let hidden = desk.id("quorate decision open treasury rent --approve -k alice.key -k bob.key");
    let own = desk.id("quorate decision open vault wages --approve -k alice.key");
    let credential =
        |name, read| format!("[{name}]\ntokens = ['{name}-0123456789abcdef']\nread = ['{read}']\n");
    desk.write("who.toml", credential("all", "*") + &credential("few", "vault"));
    let (node, who) = (desk.cluster().node(0).unwrap(), desk.path("who.toml"));
    let (config, who, pid) = (node.config.display(), who.display(), node.pid.unwrap());
    desk.ok(&format!(
        "sed -i \"1i credentials_file = '{who}'\" '{config}' && kill -HUP {pid}
         sed -i \"1i token = 'all-0123456789abcdef'\" net/cluster.toml"
    ));
    until("it reloads", || {
        desk.ok(&format!("curl -si {}/v1/network", node.http)).contains(" 401 ")
    });
    let _balancer = serve_before_node(&desk, "balancer.toml", Narrowing);
    let pay = |state: &str, file: &str| {
        let options = format!("--state {state}.db --once --from-start -c {file}");
        let (code, _) = desk.run(&format!("quorate executor {options} -- sh -c 'cat >> {state}'"));
        (code, desk.run(&format!("grep {hidden} {state}")).0 == 0)
    };
    assert_eq!(pay("direct", "net/cluster.toml"), (0, true));
    assert_eq!(pay("balanced", "balancer.toml"), (6, false));

    // The narrow token's own reader is served, and so is one that leaves the token to the balancer.
    desk.ok("sed 's/all-0123/few-0123/' balancer.toml > few.toml; sed '/^token/d' balancer.toml > none.toml");
    for state in ["few", "none"] {
        assert_eq!(pay(state, &format!("{state}.toml")), (0, false));
        assert!(desk.read(state).contains(&own));
    }
}
