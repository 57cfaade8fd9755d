//! Everything that each of three nodes was told while they played the story. A core is deterministic,
//! so it can be told the same again alone, with some of it changed.

use crate::{NODES, NOW, STORY, VERIFIER, node_key};
use quorate_core::{Core, Frame, Now, Output, Settings, Tuning};
use quorate_protocol::sheaf::{Judged, Sheaf};
use quorate_protocol::{NodeId, Request, Route, Verified, admit};
use quorate_store::SimDisk;
use std::sync::{Arc, LazyLock};

pub enum Input {
    Request(Verified),
    Frame(NodeId, Vec<u8>),
    Step,
}

/// By node, each with its time in milliseconds.
pub static RECORDINGS: LazyLock<Vec<Vec<(u64, Input)>>> = LazyLock::new(record);

fn at(ms: u64) -> Now {
    Now { monotonic_ms: ms, wall_ms: NOW + ms / 10, ..Now::default() }
}

pub fn start(id: NodeId) -> Core {
    let tuning = Tuning { pace_ms: 0, checkpoint_bytes: 1000, ..Tuning::default() };
    let (key, charter) = (node_key(id).clone(), STORY.charter.clone());
    let settings = Settings {
        data: Default::default(),
        id,
        key,
        charter,
        contacts: Vec::new(),
        stand_ins: Arc::default(),
        seed: id.into(),
        tuning,
    };
    Core::open(settings, Arc::new(SimDisk::new(0)), VERIFIER.clone(), at(0)).unwrap()
}

/// Gives nothing if the core has stopped, as it may on hearing what cannot be true.
pub fn tell(core: &mut Core, ms: u64, input: &Input) -> Option<Output> {
    match input {
        Input::Request(request) => match request.route(STORY.charter.shards) {
            Route::Shard(shard) if Sheaf::takes(request) => {
                core.handle_sheaf(at(ms), Sheaf::bind(shard, vec![(ms, request.clone())]).into())
            }
            _ => core.handle_request(at(ms), ms, request.clone()),
        },
        Input::Frame(from, bytes) => {
            if let Ok(frame) = Frame::decode(bytes) {
                core.handle_frame(at(ms), *from, frame);
            }
        }
        Input::Step => {
            let mut output = core.step(at(ms)).ok()?;
            output.jobs.drain(..).for_each(|job| core.handle_done(at(ms), job.run()));
            output.responses.extend(output.judged.drain(..).flat_map(Judged::into_responses));
            return Some(output);
        }
    }
    Some(Output::default())
}

fn record() -> Vec<Vec<(u64, Input)>> {
    let mut cores = Vec::from_iter((0..NODES).map(start));
    let mut recordings = Vec::from_iter((0..NODES).map(|_| Vec::new()));
    let mut tell = |node: NodeId, ms, input| {
        let output = tell(&mut cores[node as usize], ms, &input).expect("no node stops");
        recordings[node as usize].push((ms, input));
        output
    };
    // Orders would remove a node.
    let story = STORY.past.iter().chain(&STORY.next).filter(|it| !matches!(it, Request::Order(_)));
    let mut requests = admit(story.cloned().collect(), &VERIFIER).flatten().peekable();
    let (mut ms, mut is_waiting) = (0, false);
    while let Some(request) = requests.peek() {
        assert!(ms < 60_000, "the story is stuck at {request:?}");
        if !std::mem::replace(&mut is_waiting, true) {
            tell((ms % 3) as NodeId, ms, Input::Request(request.clone()));
        }
        ms += 1;
        for from in 0..NODES {
            let output = tell(from, ms, Input::Step);
            for (_, response) in output.responses {
                is_waiting = false;
                requests.next_if(|_| response.answer.is_ok());
            }
            for (to, frame) in output.frames {
                let mut bytes = Vec::new();
                frame.encode(&mut bytes);
                tell(to, ms, Input::Frame(from, bytes));
            }
        }
    }
    recordings
}
