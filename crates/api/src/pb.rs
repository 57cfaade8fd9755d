//! The messages and the service of `proto/quorate/v1/quorate.proto`.
//!
//! Two messages are declared by hand, with the same encoding as in that file but other Rust types.

#![allow(clippy::large_enum_variant, reason = "the cases that matter are boxed in build.rs")]
#![allow(missing_docs, reason = "that file documents what is generated from it")]

use bytes::{Buf, BufMut, Bytes};
use prost::DecodeError;
use prost::encoding::{self, DecodeContext, WireType};

tonic::include_proto!("quorate.v1");

/// The protocol's description, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Leaves the request encoded, so that one that cannot be decoded fails without its batch.
#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
pub struct TaggedRequest {
    pub tag: u32,
    pub request: Bytes,
}

impl prost::Message for TaggedRequest {
    /// Protobuf merges the pieces of a message, which is to join their bytes. Of `bytes` it keeps the last.
    fn merge_field(
        &mut self,
        field: u32,
        wire_type: WireType,
        from: &mut impl Buf,
        cx: DecodeContext,
    ) -> Result<(), DecodeError> {
        match field {
            1 => encoding::uint32::merge(wire_type, &mut self.tag, from, cx),
            2 => {
                let earlier = std::mem::take(&mut self.request);
                encoding::bytes::merge(wire_type, &mut self.request, from, cx)?;
                if !earlier.is_empty() {
                    let mut joined = Vec::from(earlier);
                    joined.extend_from_slice(&self.request);
                    self.request = joined.into();
                }
                Ok(())
            }
            _ => encoding::skip_field(wire_type, field, from, cx),
        }
    }

    fn encode_raw(&self, to: &mut impl BufMut) {
        encoding::uint32::encode(1, &self.tag, to);
        encoding::bytes::encode(2, &self.request, to);
    }

    fn encoded_len(&self) -> usize {
        encoding::uint32::encoded_len(1, &self.tag) + encoding::bytes::encoded_len(2, &self.request)
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

/// Leaves each notice encoded, so that a node encodes it once for all its streams.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct NoticeBatch {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub notices: Vec<Bytes>,
}
