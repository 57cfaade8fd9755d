//! A token that is withdrawn while its calls run, on a connection that a proxy shares.

use crate::cluster::Cluster;
use crate::credentials::{all_with, security, start, stop_time, token};
use crate::fixtures::*;
use crate::mock::*;
use quorate_api::Wire;
use quorate_api::pb::{InboxQuery, NoticeBatch, quorate_client::QuorateClient};
use quorate_protocol::*;
use quorate_server::ServerLimits;
use serde_json::{Value, json};
use std::iter::repeat_n;
use tonic::{Streaming, transport::Channel};

fn tenants(names: &[&str]) -> Value {
    Value::from_iter(names.iter().map(|name| (*name, all_with(json!({})))))
}

/// Its shard says nothing, so all that comes is a sign of life each second.
async fn follow(channel: &Channel, name: &str) -> Streaming<NoticeBatch> {
    let keys = vec![key(1).public_key()].to_wire();
    let mut query = tonic::Request::new(InboxQuery { keys, ..Default::default() });
    let bearer = format!("Bearer {}", token(name)).parse().unwrap();
    query.metadata_mut().insert("authorization", bearer);
    QuorateClient::new(channel.clone()).inbox(query).await.unwrap().into_inner()
}

/// A few beats may have been on their way.
async fn goes_on(stream: &mut Streaming<NoticeBatch>) -> bool {
    for _ in 0..4 {
        if !stream.message().await.is_ok_and(|batch| batch.is_some()) {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn a_withdrawn_token_loses_its_stream_and_its_neighbour_does_not() {
    for [first, last] in [["acme", "zeta"], ["zeta", "acme"]] {
        let node = start(tenants(&["acme", "zeta"]), ServerLimits::default()).await;
        let map = Cluster::of(1).await.map;
        node.mock.script(move |request| {
            let answer = Ok(Reply::Network(map.clone().into()));
            (*request == Request::Network).then_some(Response { answer, served_by: 0 })
        });
        let shared = node.channel().await;
        let streams = [(first, follow(&shared, first).await), (last, follow(&shared, last).await)];
        node.credentials.replace(&security(tenants(&["zeta"]))).unwrap();
        for (name, mut stream) in streams {
            assert_eq!(goes_on(&mut stream).await, name == "zeta", "{name}, after {last}'s call");
        }
    }
}

#[tokio::test]
async fn requests_that_were_held_back_do_not_run_once_their_token_is_withdrawn() {
    let node = start(tenants(&["acme", "zeta", "other"]), ServerLimits::default()).await;
    let mut acme = node.exchange_as(&token("acme")).await.unwrap();
    let mut zeta = node.exchange_as(&token("zeta")).await.unwrap();
    let large = |bytes| Request::Open(open(bytes).into());
    let ticking = stop_time();
    acme.send(0, repeat_n(encoded(&large(MAX_PAYLOAD_BYTES)), 10).chain([encoded(&read())]));
    assert!(acme.codes(3).await.into_keys().eq([0, 1, 10]));
    node.credentials.replace(&security(tenants(&["zeta", "other"]))).unwrap();
    ticking.abort();
    tokio::time::resume();

    // These are held back at the same rate, so they outlast the eight.
    zeta.send(0, repeat_n(encoded(&large(MAX_PAYLOAD_BYTES - 1)), 20));
    zeta.codes(20).await;
    let ran = node.mock.seen().into_iter().filter(|it| *it == large(MAX_PAYLOAD_BYTES));
    assert_eq!(ran.count(), 2);
}
