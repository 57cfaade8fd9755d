//! A real server in front of a scripted backend, and bare clients for it.

use crate::fixtures::{NETWORK, TALLY, key};
use bytes::{Bytes, BytesMut};
use futures_util::stream;
use quorate_api::pb::{self, quorate_client::QuorateClient};
use quorate_api::{Wire, encode_request};
use quorate_client::{ClusterFile, NodeEntry};
use quorate_crypto::Hash;
use quorate_protocol::fleet::Charter;
use quorate_protocol::*;
use quorate_server::*;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tonic::transport::{Channel, Endpoint};

/// `None` holds the request until [`Mock::release`].
type Script = Box<dyn Fn(&Request) -> Option<Response> + Send>;

pub struct Mock {
    pub responder: Responder,
    script: Mutex<Script>,
    held: Mutex<Vec<Ticket>>,
    seen: watch::Sender<Vec<Request>>,
    /// Of each request that it has seen.
    pub scopes: Mutex<Vec<Prefixes>>,
    pub last_step: Mutex<Option<std::time::Instant>>,
}

pub fn counted(served_by: NodeId) -> Response {
    Response { answer: Ok(Reply::Voted(TALLY)), served_by }
}

impl Mock {
    pub fn script(&self, script: impl Fn(&Request) -> Option<Response> + Send + 'static) {
        *self.script.lock().unwrap() = Box::new(script);
    }

    pub fn always(&self, answer: Answer) {
        self.script(move |_| Some(Response { answer: answer.clone(), served_by: 0 }));
    }

    pub fn hold(&self) {
        self.script(|_| None);
    }

    pub fn release(&self) {
        self.release_with(counted(0).answer);
    }

    pub fn release_with(&self, answer: Answer) {
        let response = Response { answer, served_by: 0 };
        let held = std::mem::take(&mut *self.held.lock().unwrap());
        self.responder.respond(held.into_iter().map(|ticket| (ticket, response.clone())).collect());
    }

    /// Every request that reached the backend, but those for the map.
    pub fn seen(&self) -> Vec<Request> {
        self.seen.borrow().clone()
    }

    pub async fn until_seen(&self, count: usize) {
        self.seen.subscribe().wait_for(|seen| seen.len() >= count).await.unwrap();
    }
}

impl Backend for Mock {
    fn submit(&self, batch: Vec<(Ticket, Verified)>) {
        for (ticket, request) in batch {
            let response = self.script.lock().unwrap()(&request);
            if response.is_none() {
                self.held.lock().unwrap().push(ticket);
            }
            if *request != Request::Network {
                self.scopes.lock().unwrap().push(request.scope().clone());
                self.seen.send_modify(|seen| seen.push(request.into_request()));
            }
            self.responder.respond(response.map(|it| (ticket, it)).into_iter().collect());
        }
    }

    fn last_step(&self) -> Option<std::time::Instant> {
        *self.last_step.lock().unwrap()
    }

    fn is_ready(&self) -> bool {
        self.held.lock().unwrap().is_empty()
    }

    fn metrics(&self) -> Vec<Metric> {
        let leads =
            |shard| Metric::new("quorate_leads", "Leaderships.", 1.0).labelled("shard", shard);
        vec![leads("0"), leads("a\"b")]
    }
}

pub struct Setup {
    pub ip: Ipv4Addr,
    pub network: Hash,
    pub security: Security,
    pub limits: ServerLimits,
    /// With none, the server runs on the test's thread.
    pub fronts: usize,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            ip: Ipv4Addr::LOCALHOST,
            network: NETWORK,
            security: Security::default(),
            limits: ServerLimits::default(),
            fronts: 0,
        }
    }
}

pub struct TestNode {
    pub mock: Arc<Mock>,
    /// Always on loopback.
    pub address: SocketAddr,
    /// Dropping it stops the server.
    pub stop: oneshot::Sender<()>,
    pub stopped: JoinHandle<()>,
    pub credentials: Credentials,
    pub pressure: quorate_server::Pressure,
}

/// Most of these tests await an answer with no deadline, so a bug would hang them. Together they take seconds.
fn start_watchdog() {
    static STARTED: Once = Once::new();
    let watch = || {
        std::thread::sleep(Duration::from_secs(300));
        // The harness has captured `eprintln!`, and has named each test that is still running.
        let _ = std::io::Write::write_all(&mut std::io::stderr(), b"a test hangs\n");
        std::process::exit(1);
    };
    STARTED.call_once(|| drop(std::thread::spawn(watch)));
}

impl TestNode {
    pub async fn start() -> Self {
        Self::with(Setup::default()).await.unwrap()
    }

    pub async fn limited(limits: ServerLimits) -> Self {
        Self::with(Setup { limits, ..Setup::default() }).await.unwrap()
    }

    pub async fn with(setup: Setup) -> Result<Self, SetupError> {
        let Setup { ip, network, security, limits, fronts } = setup;
        start_watchdog();
        let listener = TcpListener::bind((ip, 0)).await?;
        let address = (Ipv4Addr::LOCALHOST, listener.local_addr()?.port()).into();
        let responder = Responder::new(Fronts::start(fronts, &Default::default())?);
        let mock = Arc::new(Mock {
            responder: responder.clone(),
            script: Mutex::new(Box::new(|_| Some(counted(0)))),
            held: Mutex::default(),
            seen: watch::Sender::default(),
            scopes: Mutex::default(),
            last_step: Mutex::default(),
        });
        let (verifier, pressure, waits) = Default::default();
        let options =
            Options { node: 0, network, security, limits, verifier, responder, pressure, waits };
        let pressure = options.pressure.clone();
        let server = Server::new(listener, options, mock.clone())?;
        let credentials = server.credentials();
        let (stop, told) = oneshot::channel();
        let stopped = tokio::spawn(server.run(async { drop(told.await) }));
        Ok(Self { mock, address, stop, stopped, credentials, pressure })
    }

    pub async fn channel(&self) -> Channel {
        Endpoint::from_shared(format!("http://{}", self.address)).unwrap().connect().await.unwrap()
    }

    pub async fn exchange(&self) -> Result<Exchange, tonic::Status> {
        self.exchange_as("nobody").await
    }

    pub async fn exchange_as(&self, token: &str) -> Result<Exchange, tonic::Status> {
        Self::exchange_on(self.channel().await, token).await
    }

    pub async fn exchange_on(channel: Channel, token: &str) -> Result<Exchange, tonic::Status> {
        let (batches, mut outgoing) = mpsc::unbounded_channel();
        let mut outgoing = tonic::Request::new(stream::poll_fn(move |cx| outgoing.poll_recv(cx)));
        outgoing.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        let responses = QuorateClient::new(channel).exchange(outgoing).await?.into_inner();
        Ok(Exchange { batches, responses })
    }

    pub async fn get(&self, path: &str) -> Page {
        self.http(&format!("GET {path}"), &["Host: localhost"], "").await
    }

    pub async fn post(&self, path: &str, body: impl ToString) -> Page {
        let headers = ["Host: localhost", "Content-Type: application/json"];
        self.http(&format!("POST {path}"), &headers, &body.to_string()).await
    }

    pub async fn http(&self, method_and_path: &str, headers: &[&str], body: &str) -> Page {
        let (headers, length) = (headers.join("\r\n"), body.len());
        let head = format!("{method_and_path} HTTP/1.1\r\n{headers}\r\nContent-Length: {length}");
        self.raw(&format!("{head}\r\nConnection: close\r\n\r\n{body}")).await
    }

    pub async fn raw(&self, request: &str) -> Page {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut text = String::new();
        socket.read_to_string(&mut text).await.unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        Page { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }
}

#[derive(Debug)]
pub struct Page {
    pub status: u16,
    pub head: String,
    pub body: String,
}

impl Page {
    pub fn json(&self) -> serde_json::Value {
        serde_json::from_str(&self.body).unwrap()
    }

    pub fn failure(&self) -> (u16, String) {
        (self.status, self.json()["code"].as_str().unwrap().into())
    }
}

pub struct Exchange {
    pub batches: mpsc::UnboundedSender<pb::RequestBatch>,
    pub responses: tonic::Streaming<pb::ResponseBatch>,
}

pub fn encoded(request: &Request) -> Bytes {
    encode_request(request, &mut BytesMut::new()).unwrap()
}

impl Exchange {
    /// One batch, tagged from `first_tag` up.
    pub fn send(&self, first_tag: u32, requests: impl IntoIterator<Item = Bytes>) {
        let tagged =
            (first_tag..).zip(requests).map(|(tag, request)| pb::TaggedRequest { tag, request });
        self.batches.send(pb::RequestBatch { requests: tagged.collect() }).unwrap();
    }

    /// The code of each of the next `count` answers by its tag, or `done`.
    pub async fn codes(&mut self, count: usize) -> BTreeMap<u32, &'static str> {
        let mut codes = BTreeMap::new();
        while codes.len() < count {
            for wire in self.responses.message().await.unwrap().unwrap().responses {
                let (tag, answer) = (wire.tag, Response::from_wire(wire).unwrap().answer);
                let code = answer.as_ref().map_or_else(quorate_api::code, |_| "done");
                assert_eq!(codes.insert(tag, code), None, "tag {tag} is answered twice");
            }
        }
        codes
    }
}

/// Not that of [`NETWORK`].
pub fn charter() -> Charter {
    let fleet = crate::fixtures::genesis().config().clone();
    Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce::ZERO,
        shards: 1,
        replicas: 1,
        limits: Limits::default(),
        fleet,
        nodes: Vec::new(),
    }
}

/// The nodes are numbered from 0, and node `n` has `key(100 + n)`.
pub fn cluster_file(addresses: impl IntoIterator<Item = SocketAddr>) -> ClusterFile {
    let mut file = ClusterFile::new(&charter());
    file.network = NETWORK;
    let entry = |(id, address): (u8, SocketAddr)| NodeEntry {
        id: id.into(),
        key: key(100 + id).public_key(),
        address: address.to_string(),
    };
    file.nodes = (0..).zip(addresses).map(entry).collect();
    file
}
