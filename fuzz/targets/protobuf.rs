//! A gRPC request, through admission and into a shard; and a reply, as a client reads it.

#![no_main]

use bytes::{Bytes, BytesMut};
use prost::Message;
use quorate_api::{Wire, decode_request, encode_request, pb};
use quorate_protocol::Reply;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = decode_request(Bytes::copy_from_slice(input)) {
        let encoded = encode_request(&request, &mut BytesMut::new()).unwrap();
        assert_eq!(decode_request(encoded).unwrap(), request);
        quorate_fuzz::submit(request);
    }
    // What a client does not recognize has no wire form.
    if let Ok(Ok(reply)) = pb::Reply::decode(input).map(Reply::from_wire)
        && !format!("{reply:?}").contains("Unrecognized")
    {
        let wire: pb::Reply = reply.to_wire();
        assert_eq!(Reply::from_wire(wire).unwrap(), reply);
    }
});
