//! Measures the CPU that a vote costs in the client and in the server, with no replica behind it.
//!
//! `cargo run --release -p quorate-server --example front_cost`

use quorate_client::{Client, ClusterFile, Submission};
use quorate_crypto::{BulkVerifier, SecretKey};
use quorate_protocol::fleet::{Charter, Node};
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::*;
use quorate_server::{Backend, Fronts, Metric, Options, Responder, Server, Ticket};
use rustix::time::{ClockId, clock_gettime};
use std::{error::Error, sync::Arc, thread};
use tokio::runtime::Builder;

/// As in the `quorate` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VOTES: usize = 400_000;
const BATCHES: [usize; 4] = [8, 32, 128, 1024];

/// Counts every vote at once.
struct Echo(Responder);

impl Backend for Echo {
    fn submit(&self, batch: Vec<(Ticket, Verified)>) {
        let tally = Tally {
            epoch: 9,
            outcome: Outcome::Open,
            approvals: 5,
            rejections: 0,
            threshold: 12,
            clearance: None,
        };
        let counted =
            |(ticket, _)| (ticket, Response { answer: Ok(Reply::Voted(tally)), served_by: 0 });
        self.0.respond(batch.into_iter().map(counted).collect());
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn metrics(&self) -> Vec<Metric> {
        Vec::new()
    }
}

/// Microseconds of CPU for each vote, since the process or thread began.
fn cpu(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    (time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3) / VOTES as f64
}

fn main() -> Result<(), Box<dyn Error>> {
    let key = SecretKey::from_seed([1; 32]);
    let serving = Builder::new_current_thread().enable_all().build()?;
    let listener = serving.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?.to_string();
    let node = Node {
        id: 0,
        key: key.public_key(),
        peer_address: address.clone(),
        client_address: address,
        zone: String::new(),
    };
    let fleet = Config::new(vec![Member::voter("alice".parse()?, key.public_key())], 1);
    let charter = Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce::ZERO,
        shards: 1,
        replicas: 1,
        limits: Limits::default(),
        fleet,
        nodes: vec![node],
    };
    let fronts = serving.block_on(async { Fronts::start(0, &Default::default()) })?;
    let (pressure, waits) = Default::default();
    let (responder, verifier) = (Responder::new(fronts), Arc::<BulkVerifier>::default());
    let backend = Arc::new(Echo(responder.clone()));
    let (network, security, limits) = (charter.network(), Default::default(), Default::default());
    let options = Options {
        node: 0,
        network,
        security,
        limits,
        verifier: verifier.clone(),
        responder,
        pressure,
        waits,
    };
    let server = Server::new(listener, options, backend)?;
    thread::spawn(move || serving.block_on(server.run(std::future::pending())));

    let vote =
        Vote::sign(Subject::Decision, &charter.fleet_genesis(), Id::ZERO, Choice::Approve, &key);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::new(&ClusterFile::new(&charter), Default::default())?;
        let (sender, mut answers) = client.bulk();
        println!("batch  client us  server us  of which admit");
        for batch in BATCHES {
            let votes = || std::iter::repeat_n(Request::Vote(vote.clone()), batch);
            let start = (cpu(ClockId::ThreadCPUTime), cpu(ClockId::ProcessCPUTime));
            for _ in 0..VOTES / batch {
                sender.submit(votes().map(|request| Submission { tag: 0, request, via: None }));
                let mut missing = batch;
                while missing > 0 {
                    for finished in answers.recv().await {
                        missing -= finished.answer.map(|_| 1)?;
                    }
                }
            }
            let client = cpu(ClockId::ThreadCPUTime) - start.0;
            let server = cpu(ClockId::ProcessCPUTime) - start.1 - client;
            let start = cpu(ClockId::ThreadCPUTime);
            for _ in 0..VOTES / batch {
                admit(votes().collect(), &verifier).try_for_each(|verdict| verdict.map(drop))?;
            }
            let admitting = cpu(ClockId::ThreadCPUTime) - start;
            println!("{batch:5}  {client:9.2}  {server:9.2}  {admitting:14.2}");
        }
        Ok(())
    })
}
