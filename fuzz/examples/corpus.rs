//! Writes valid inputs for every target into `corpus/`.

use prost::Message;
use quorate_api::{Wire, json::BatchRequest, pb};
use quorate_crypto::Hash;
use quorate_fuzz::{NODES, NOW, STORY, Shard, VERIFIER, node_key};
use quorate_core::{Now, Core, Settings, Tuning};
use quorate_protocol::{Reply, Request, admit};
use quorate_store::SimDisk;
use serde::Serialize;
use std::{fs, sync::Arc};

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
    let signed = match request.clone() {
        Request::Vote(vote) => BatchRequest::Vote(Box::new(vote)),
        Request::Open(open) => BatchRequest::Open(open),
        Request::Propose(proposal) => BatchRequest::Propose(proposal),
        Request::Found(link) => BatchRequest::Found(link),
        Request::Order(order) => BatchRequest::Order(order),
        _ => return,
    };
    save("json", &serde_json::to_vec(&signed).unwrap());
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
    for entry in &shard.log {
        save("shard", &[&[3], &entry[..]].concat());
    }
}

/// Plays the story on three replicas, and saves what they say to each other.
fn save_frames() {
    let start = |id| {
        let (key, charter, tuning) =
            (node_key(id).clone(), STORY.charter.clone(), Tuning::default());
        let settings = Settings { id, key, charter, contacts: Vec::new(), seed: id.into(), tuning };
        let now = Now { monotonic_ms: 0, wall_ms: NOW };
        Core::open(settings, Arc::new(SimDisk::new(0)), VERIFIER.clone(), now).unwrap()
    };
    let mut replicas: Vec<_> = (0..NODES).map(start).collect();
    let mut requests = admit([&STORY.past[..], &STORY.next].concat(), &VERIFIER).flatten();
    for tick in 0..1000 {
        let now = Now { monotonic_ms: tick * 10, wall_ms: NOW };
        if tick >= 300
            && tick % 20 == 0
            && let Some(request) = requests.next()
        {
            replicas[1 + tick as usize / 20 % 2].handle_request(now, tick, request);
        }
        for from in 0..NODES {
            let Ok(output) = replicas[from as usize].step(now) else { continue };
            output
                .jobs
                .into_iter()
                .for_each(|job| replicas[from as usize].handle_done(now, job.run()));
            for (to, frame) in output.frames.into_iter().filter(|(to, _)| *to < NODES) {
                save_postcard("frame", &frame);
                replicas[to as usize].handle_frame(now, from, frame);
            }
        }
    }
}

fn main() {
    save_shard();
    save_frames();
}
