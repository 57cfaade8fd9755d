//! Writes valid inputs for every target into `corpus/`.

use prost::Message;
use quorate_api::{Wire, json::BatchRequest, pb};
use quorate_crypto::Hash;
use quorate_fuzz::recording::{Input, RECORDINGS};
use quorate_fuzz::{STORY, Shard};
use quorate_protocol::{Reply, Request};
use serde::Serialize;
use std::fs;

fn save(target: &str, bytes: &[u8]) {
    let dir = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&dir).unwrap();
    fs::write(format!("{dir}/{}", Hash::of(bytes)), bytes).unwrap();
}

fn save_postcard(target: &str, value: &impl Serialize) {
    save(target, &postcard::to_stdvec(value).unwrap());
}

fn save_request(request: &Request) {
    let wire: pb::Request = request.to_wire();
    save("protobuf", &wire.encode_to_vec());
    let tagged = |tag| pb::TaggedRequest { tag, request: wire.encode_to_vec().into() };
    save("batch", &pb::RequestBatch { requests: [0, 300].map(tagged).into() }.encode_to_vec());
    let signed = match request.clone() {
        Request::Vote(vote) => BatchRequest::Vote(Box::new(vote)),
        Request::Open(open) => BatchRequest::Open(open),
        Request::Propose(proposal) => BatchRequest::Propose(proposal),
        Request::Found(link) => BatchRequest::Found(link),
        Request::Order(order) => BatchRequest::Order(order),
        Request::Report(report) => BatchRequest::Report(report),
        Request::Enact(approved) => BatchRequest::Enact(approved),
        _ => return,
    };
    save("json", &serde_json::to_vec(&signed).unwrap());
}

/// In the four shapes that the target `envelope` reads.
fn save_envelopes() {
    let save = |kind: u8, fields: [&[u8]; 3]| save_postcard("envelope", &(kind, fields));
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../vectors/envelopes.json")).unwrap();
    for case in vectors["signatures"].as_array().unwrap() {
        let bytes = |field: &str| {
            hex::decode(case[field].as_str().unwrap().rsplit(':').next().unwrap()).unwrap()
        };
        let (message, signature) = (bytes("message"), bytes("signature"));
        save(0, [&message, &bytes("key"), &signature]);
        match &signature[64..] {
            [1, assertion @ ..] => save(1, [&message, &assertion[8..45], &assertion[53..]]),
            [2, open @ ..] => save(2, [&[], &open[8..], &[]]),
            _ => {
                save(3, [&[], case["key"].as_str().unwrap().as_bytes(), b"http://a.localhost:80/"])
            }
        }
    }
}

fn save_shard() {
    let mut shard = Shard::after_story();
    for request in &STORY.next {
        save_request(request);
        let Some(Ok(reply)) = shard.serve(request) else { continue };
        let wire: pb::Reply = reply.to_wire();
        save("protobuf", &wire.encode_to_vec());
        match reply {
            Reply::Chain(chain) => save_postcard("proof", &chain),
            Reply::Certificate(certificate) => save_postcard("proof", &certificate),
            _ => {}
        }
    }
    save("shard", &[vec![2], shard.checkpoint()].concat());
    shard.witness();
    save("shard", &[vec![2], shard.checkpoint()].concat());
    for (_, _, record) in &shard.archive {
        save("archive", &[&[0], &record[..]].concat());
    }
    for (place, entry) in (1..).zip(&shard.log) {
        save("archive", &[&[place], &entry[..]].concat());
    }
    for entry in &shard.log {
        save("shard", &[&[3], &entry[..]].concat());
    }
}

fn save_frames() {
    for input in RECORDINGS.iter().flatten() {
        if let (_, Input::Frame(_, bytes)) = input {
            save("frame", bytes);
        }
    }
    for (node, inputs) in (0..).zip(&*RECORDINGS) {
        let frames = inputs.iter().filter(|it| matches!(it.1, Input::Frame(..))).count() as u16;
        for frame in 0..frames {
            save("core", &[&[node][..], &frame.to_le_bytes(), &[30, 0, 1, 1]].concat());
        }
    }
}

fn main() {
    save_envelopes();
    save_shard();
    save_frames();
}
