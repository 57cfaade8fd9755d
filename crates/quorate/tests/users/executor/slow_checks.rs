//! Before it pays, the executor checks with the feed that its place still stands. Here each check outlasts a permit.

use super::{EXECUTOR, until, within};
use crate::desk::{Desk, Running, treasury};
use crate::new_values::{Rpc, serve_before_node};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use quorate_api::pb::{self, quorate_client::QuorateClient, quorate_server::Quorate};
use quorate_api::pb::{reply::Kind, response::Answer};
use quorate_client::ClusterFile;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Runtime;
use tonic::{Request, Response, Status, Streaming, transport::Channel};

#[derive(Default)]
struct Checks {
    are_dropped: AtomicBool,
    one_was_dropped: AtomicBool,
    drops_attestations: AtomicBool,
    /// The relay's. It replaces the node's in every map, so that the executor cannot go around the relay.
    address: OnceLock<String>,
}

/// Holds up the checks, and no other request.
struct Delaying(QuorateClient<Channel>, Arc<Checks>);

async fn forward(request: pb::TaggedRequest, checks: Arc<Checks>) -> Option<pb::RequestBatch> {
    let decoded = quorate_api::decode_request(request.request.clone()).unwrap();
    if matches!(decoded, quorate_protocol::Request::Attest { .. })
        && checks.drops_attestations.load(SeqCst)
    {
        return None;
    }
    if matches!(decoded, quorate_protocol::Request::Outcomes(it) if !it.selection.proofs) {
        if checks.are_dropped.load(SeqCst) {
            checks.one_was_dropped.store(true, SeqCst);
            return None;
        }
        tokio::time::sleep(Duration::from_millis(1500)).await;
    }
    Some(pb::RequestBatch { requests: vec![request] })
}

#[tonic::async_trait]
impl Quorate for Delaying {
    type ExchangeStream = BoxStream<'static, Result<pb::ResponseBatch, Status>>;
    type InboxStream = BoxStream<'static, Result<pb::NoticeBatch, Status>>;

    async fn call(&self, _: Request<pb::Request>) -> Result<Response<pb::Response>, Status> {
        Err(Status::unimplemented("the client sends only batches"))
    }

    async fn exchange(&self, call: Request<Streaming<pb::RequestBatch>>) -> Rpc<pb::ResponseBatch> {
        let checks = self.1.clone();
        let call = call.map(|batches| {
            batches
                .flat_map(|batch| stream::iter(batch.unwrap_or_default().requests))
                .map(move |request| forward(request, checks.clone()))
                .buffer_unordered(usize::MAX)
                .filter_map(std::future::ready)
        });
        let address = self.1.address.get().unwrap().clone();
        let batches = self.0.clone().exchange(call).await?.into_inner().map_ok(move |mut batch| {
            for response in &mut batch.responses {
                if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Network(map)) })) =
                    &mut response.answer
                {
                    map.nodes[0].client_address.clone_from(&address);
                }
            }
            batch
        });
        Ok(batches.boxed().into())
    }

    async fn inbox(&self, _: Request<pb::InboxQuery>) -> Rpc<pb::NoticeBatch> {
        Err(Status::unimplemented("nobody follows one"))
    }
}

fn follow(desk: &Desk, checks: Arc<Checks>) -> (Running, Runtime) {
    let shared = checks.clone();
    let relay = serve_before_node(desk, "slow.toml", |node| Delaying(node, shared));
    let address = ClusterFile::load(desk.path("slow.toml")).unwrap().nodes.remove(0).address;
    checks.address.set(address).unwrap();
    desk.execute(0, "", "");
    (Running::start(desk, &format!("{EXECUTOR} -c slow.toml -- sh pay 2> notes")), relay)
}

#[test]
fn it_pays_while_approvals_keep_coming() {
    let desk = treasury("--nodes 1 --shards 1");
    let _running = follow(&desk, Arc::default());
    let mut payloads = 0..;
    within(Duration::from_secs(40), "it pays", || {
        desk.approve("treasury", &format!("n{}", payloads.next().unwrap()), "alice bob");
        desk.paid().len() >= 10
    });
}

#[test]
fn a_check_counts_for_no_approval_that_was_read_after_it() {
    let (desk, checks) = (treasury("--nodes 1 --shards 1"), Arc::<Checks>::default());
    let _running = follow(&desk, checks.clone());
    desk.approve("treasury", "first", "alice bob");
    until("it pays", || desk.paid() == ["first"]);
    checks.are_dropped.store(true, SeqCst);
    desk.approve("treasury", "second", "alice bob");
    until("it pays, or checks", || checks.one_was_dropped.load(SeqCst) || desk.paid().len() > 1);
    assert_eq!(desk.paid(), ["first"], "{}", desk.read("notes"));
}

/// Otherwise a payment would take two round trips, and a slow link's permits would lapse.
#[test]
fn a_check_does_not_wait_for_the_attestation() {
    let (desk, checks) = (treasury("--nodes 1 --shards 1"), Arc::<Checks>::default());
    let _running = follow(&desk, checks.clone());
    desk.approve("treasury", "first", "alice bob");
    until("it pays", || desk.paid() == ["first"]);
    checks.drops_attestations.store(true, SeqCst);
    checks.are_dropped.store(true, SeqCst);
    desk.approve("treasury", "second", "alice bob");
    until("it checks", || checks.one_was_dropped.load(SeqCst));
    assert_eq!(desk.paid(), ["first"], "{}", desk.read("notes"));
}
