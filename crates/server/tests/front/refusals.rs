//! "Refused" means that the request never takes effect, whatever copies of it the network holds.

use crate::cluster::*;
use crate::fixtures::*;
use crate::mock::*;
use quorate_client::{Client, Options};
use quorate_protocol::reply::Opened;
use quorate_protocol::*;
use quorate_server::Security;
use tokio::task::JoinHandle;

const FROZEN: Refusal = Refusal::Frozen { epoch: 1 };
const OPENED: Opened = Opened { epoch_hash: NETWORK, tally: TALLY, id: None };

type Call = JoinHandle<Result<Opened, Failure>>;

fn send_open(client: &Client) -> Call {
    let client = client.clone();
    tokio::spawn(async move { client.open_without_reference(open(0)).await })
}

fn answer_all(cluster: &Cluster, answer: Answer) {
    for served_by in 0..cluster.nodes.len() as NodeId {
        let response = Response { answer: answer.clone(), served_by };
        cluster.script(served_by, move |_| Some(response.clone()));
    }
}

/// An open whose first copy is held up on its way to node 0, and which node 1 has refused as frozen.
async fn delayed_and_frozen() -> (Cluster, Client, Call) {
    let cluster = Cluster::of(2).await;
    let client = cluster.client().await;
    client.via(0).vote(vote()).await.unwrap();
    answer_all(&cluster, Err(FROZEN.into()));
    cluster.paths[0].send_replace(Path::Delaying);
    // The node would close the held connection after a whole `DEADLINE`.
    let call = send_open(&client.via(0).with_deadline(DEADLINE / 2));
    cluster.nodes[1].mock.until_seen(1).await;
    (cluster, client, call)
}

/// Lets the deadline pass, once the node has had its say again.
async fn outcome_at_deadline(call: Call, node: &TestNode) -> Result<Opened, Failure> {
    let mut call = std::pin::pin!(call);
    tokio::select! {
        ended = &mut call => return ended.unwrap(),
        () = node.mock.until_seen(node.mock.seen().len() + 2) => {}
    }
    tokio::time::pause();
    let ended = call.await.unwrap();
    tokio::time::resume();
    ended
}

#[track_caller]
fn assert_unsettled(outcome: Result<Opened, Failure>) {
    let Err(failure) = outcome else { panic!("it was done") };
    assert_eq!(quorate_api::code(&failure), "unsettled", "{failure}");
}

#[tokio::test]
async fn a_refusal_that_a_delayed_copy_overtakes_is_not_reported() {
    let (cluster, _client, call) = delayed_and_frozen().await;
    let outcome = outcome_at_deadline(call, &cluster.nodes[1]).await;

    answer_all(&cluster, Ok(Reply::Opened(OPENED)));
    cluster.paths[0].send_replace(Path::Clear);
    cluster.nodes[0].mock.until_seen(2).await;
    assert_eq!(cluster.nodes[0].mock.seen()[1], Request::Open(open(0).into()));
    assert_unsettled(outcome);
}

#[tokio::test]
async fn an_unsettled_request_ends_when_it_is_done_or_finally_refused() {
    let too_late = Failure::from(Refusal::TooLate { now_ms: 1 });
    for end in [Ok(OPENED), Err(too_late)] {
        let (cluster, _client, call) = delayed_and_frozen().await;
        answer_all(&cluster, end.clone().map(Reply::Opened));
        assert_eq!(call.await.unwrap(), end);
    }
}

#[tokio::test]
async fn the_doubt_outlasts_the_call_and_touches_no_other_request() {
    let (cluster, client, call) = delayed_and_frozen().await;
    let (node, client) = (&cluster.nodes[1], client.via(1));
    call.abort();
    assert_eq!(client.open_without_reference(open(1)).await, Err(FROZEN.into()));
    assert_unsettled(outcome_at_deadline(send_open(&client), node).await);
}

#[tokio::test]
async fn any_unknown_reply_leaves_a_write_in_doubt() {
    let unsettled = Unknown::Unsettled { reason: FROZEN.to_string() };
    for unknown in [Unknown::Busy, Unknown::TimedOut, Unknown::NoLeader { shard: 0 }, unsettled] {
        let cluster = Cluster::of(1).await;
        let first = std::sync::Mutex::new(Some(Failure::from(unknown)));
        cluster.answer(move |_| Some(Err(first.lock().unwrap().take().unwrap_or(FROZEN.into()))));
        let call = send_open(&cluster.client().await);
        cluster.nodes[0].mock.until_seen(1).await;
        assert_unsettled(outcome_at_deadline(call, &cluster.nodes[0]).await);
    }
}

#[tokio::test]
async fn a_request_that_another_process_sent_is_in_doubt_from_the_start() {
    let cluster = Cluster::of(1).await;
    answer_all(&cluster, Err(FROZEN.into()));
    let client = cluster.client().await.resending();
    assert_eq!(client.committee(treasury()).await, Err(FROZEN.into()), "a read has no effect");
    assert_unsettled(outcome_at_deadline(send_open(&client), &cluster.nodes[0]).await);
}

#[tokio::test]
async fn a_connection_that_never_opened_leaves_no_doubt() {
    let mut cluster = Cluster::of(2).await;
    answer_all(&cluster, Err(FROZEN.into()));
    // Bound, so that nobody else takes the port, but not listening.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    cluster.file.nodes[0].address = dead.local_addr().unwrap().to_string();
    let client = Client::new(&cluster.file, Options { via: Some(0), ..patient() }).unwrap();
    assert_eq!(client.open_without_reference(open(0)).await, Err(FROZEN.into()));
}

#[tokio::test]
async fn a_refused_token_says_nothing_of_an_earlier_copy() {
    let security = Security { tls: None, token: Some("0123456789abcdef".into()), named: None };
    let (first, guarded) =
        (TestNode::start().await, TestNode::with(Setup { security, ..Setup::default() }).await);
    first.mock.hold();
    let file = cluster_file([first.address, guarded.as_ref().unwrap().address]);
    let call = send_open(&Client::new(&file, Options { via: Some(0), ..patient() }).unwrap());
    first.mock.until_seen(1).await;
    first.mock.responder.abandon();
    drop(first.stop);
    assert_unsettled(call.await.unwrap());
}
