//! A message of `Exchange` or `Inbox`, as a node reads it. prost alone must read the same from it.

#![no_main]

use bytes::Bytes;
use prost::Message;
use quorate_api::{MAX_BATCH_REQUESTS, Wire, batch::Requests, decode_inbox_query, pb};
use quorate_protocol::Request;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let input = Bytes::copy_from_slice(input);
    let by_node = Requests::decode(input.clone());
    if by_node.as_ref().is_ok_and(|batch| batch.count > MAX_BATCH_REQUESTS) {
        return;
    }
    let by_node = by_node.ok().map(|batch| {
        Vec::from_iter(batch.decoded.into_iter().map(|(tag, request)| (tag, request.ok())))
    });
    let read = |it: pb::TaggedRequest| {
        (it.tag, pb::Request::decode(it.request).ok().and_then(|it| Request::from_wire(it).ok()))
    };
    let by_prost = pb::RequestBatch::decode(input.clone()).ok();
    assert_eq!(by_node, by_prost.map(|batch| batch.requests.into_iter().map(read).collect()));

    if let Ok(query) = decode_inbox_query(input.clone()) {
        let lists = size_of_val(&*query.keys) + size_of_val(&*query.shards);
        assert!(lists <= 4096 + 4 * input.len());
    }
});
