//! The messages and the service of `proto/quorate/v1/quorate.proto`.
//!
//! Two messages are declared by hand, with the same encoding as in that file but other Rust types.

#![allow(clippy::large_enum_variant, reason = "the cases that matter are boxed in build.rs")]
#![allow(missing_docs, reason = "that file documents what is generated from it")]

use bytes::Bytes;

tonic::include_proto!("quorate.v1");

/// The protocol's description, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Leaves the request encoded, so that one that cannot be decoded fails without its batch.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct TaggedRequest {
    #[prost(uint32, tag = "1")]
    pub tag: u32,
    #[prost(bytes = "bytes", tag = "2")]
    pub request: Bytes,
}

/// Leaves each notice encoded, so that a node encodes it once for all its streams.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct NoticeBatch {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub notices: Vec<Bytes>,
}
