//! gRPC's messages in a body: each is a flag, a length in four bytes, and that many.
//!
//! tonic would keep, for each stream, buffers as large as its largest message in and out, where they cannot be charged.

use crate::meter::{Held, Meter};
use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, BufMut, Bytes};
use futures_util::{Stream, StreamExt, stream};
use hyper::body::Frame;
use prost::Message;
use quorate_api::MAX_MESSAGE_BYTES;
use std::task::{Context, Poll, ready};
use std::{convert::Infallible, mem, pin::Pin, sync::Arc};
use tonic::{Status, metadata::GRPC_CONTENT_TYPE, metadata::MetadataValue};

pub(super) const HEAD_BYTES: usize = 5;
/// Spare room is charged too, so doubling would close a connection that has sent half of what it may.
const MOST_SPARE_BYTES: usize = 256 << 10;

/// The length of the message that `bytes` start with, its head included. It is that of a head until one is there.
fn length(mut bytes: &[u8]) -> Result<usize, Status> {
    if bytes.len() < HEAD_BYTES {
        return Ok(HEAD_BYTES);
    }
    match (bytes.get_u8(), bytes.get_u32() as usize) {
        (0, length @ ..=MAX_MESSAGE_BYTES) => Ok(HEAD_BYTES + length),
        (0, length) => Err(Status::out_of_range(format!(
            "the message has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}"
        ))),
        _ => {
            let mut refusal = Status::unimplemented("a node takes no compressed message");
            let accepted = MetadataValue::from_static("identity");
            refusal.metadata_mut().insert("grpc-accept-encoding", accepted);
            Err(refusal)
        }
    }
}

/// The one message of a whole body.
pub(super) fn only(body: Bytes) -> Result<Bytes, Status> {
    if length(&body)? != body.len() {
        return Err(Status::internal("the call must be one whole message"));
    }
    Ok(body.slice(HEAD_BYTES..))
}

/// The messages of a body that goes on.
pub(super) struct Messages {
    body: Body,
    /// The rest of the last piece of the body.
    piece: Bytes,
    /// A message that began in an earlier piece. It grows as it arrives, so announcing it costs nothing.
    begun: Vec<u8>,
    held: Held,
}

impl Messages {
    pub fn new(body: Body, meter: &Arc<Meter>) -> Self {
        Self { body, piece: Bytes::new(), begun: Vec::new(), held: meter.hold(0) }
    }

    pub fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Status>> {
        let Self { body, piece, begun, held } = self;
        loop {
            let whole = length(if begun.is_empty() { piece } else { begun })?;
            if begun.len() == whole {
                let message = held.take().with(mem::take(begun));
                return Poll::Ready(Ok(Some(message.slice(HEAD_BYTES..))));
            } else if begun.is_empty() && piece.len() >= whole {
                return Poll::Ready(Ok(Some(piece.split_to(whole).slice(HEAD_BYTES..))));
            } else if !piece.is_empty() {
                let more = piece.split_to(piece.len().min(whole - begun.len()));
                if begun.len() + more.len() > begun.capacity() {
                    let needed = begun.len() + more.len();
                    let room = whole.min(needed + needed.min(MOST_SPARE_BYTES));
                    held.set(room);
                    begun.reserve_exact(room - begun.len());
                }
                begun.extend_from_slice(&more);
                continue;
            }
            *piece = Bytes::new();
            match ready!(Pin::new(&mut *body).poll_frame(cx)) {
                Some(Ok(frame)) => *piece = frame.into_data().unwrap_or_default(),
                Some(Err(why)) => Err(Status::unavailable(why.to_string()))?,
                None if begun.is_empty() => return Poll::Ready(Ok(None)),
                None => Err(Status::internal("the stream ends inside a message"))?,
            }
        }
    }
}

pub(super) fn encode(message: &impl Message) -> Bytes {
    write(message.encoded_len(), |to| message.encode_raw(to))
}

/// `message` appends exactly `length` bytes.
pub(super) fn write(length: usize, message: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = Vec::with_capacity(HEAD_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message(&mut bytes);
    debug_assert_eq!(bytes.len(), HEAD_BYTES + length);
    bytes.into()
}

/// The messages, and then the status with which they ended.
pub(super) fn respond(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response {
    let frames = messages
        .chain(stream::once(async { Err(Status::ok("")) }))
        .map(|message| Ok::<_, Infallible>(message.map_or_else(trailers, Frame::data)));
    let body = Body::new(http_body_util::StreamBody::new(frames));
    ([(CONTENT_TYPE, GRPC_CONTENT_TYPE)], body).into_response()
}

fn trailers(status: Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("its message is percent-encoded");
    Frame::trailers(trailers)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{account::Pool, room::Room, room::Yields};
    use std::future::poll_fn;

    #[test]
    fn the_refusal_of_compression_says_what_is_accepted() {
        let refusal = only(Bytes::from_static(&[1, 0, 0, 0, 0])).unwrap_err();
        assert_eq!(trailers(refusal).trailers_ref().unwrap()["grpc-accept-encoding"], "identity");
    }

    #[tokio::test]
    async fn messages_are_found_however_the_body_is_cut_and_their_charge_ends_with_them() {
        let sent = [3, 0, 70_000, 0, 0, 256, 1].map(|length| vec![9_u8; length]);
        let frame = |it: &Vec<u8>| [&[0][..], &(it.len() as u32).to_be_bytes(), it].concat();
        let bytes = sent.each_ref().map(frame).concat();
        let room = Room::new(Pool::Buffers, Yields::Largest, u32::MAX);
        let meter = Meter::new(room.enter(None), &room);
        for cut in [1, 2, 5, 7, 300, 100_000] {
            let pieces = Vec::from_iter(bytes.chunks(cut).map(|it| Ok::<_, Status>(it.to_vec())));
            let mut messages = Messages::new(Body::from_stream(stream::iter(pieces)), &meter);
            for expected in &sent {
                let message = poll_fn(|cx| messages.poll_next(cx)).await.unwrap().unwrap();
                assert_eq!(message, expected, "{cut}");
                assert_eq!(room.used() > 0, message.len() > cut.max(256), "{cut}");
            }
            assert_eq!(poll_fn(|cx| messages.poll_next(cx)).await.unwrap(), None);
        }
    }
}
