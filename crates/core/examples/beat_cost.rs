//! Measures what the peak costs one node's core, without its sockets, its disk or its signatures.
//!
//! Five cores share one thread and a virtual clock, so every run does the same work however busy the
//! machine is. The other four keep the first one's caches as cold as a real node's are.
//!
//!     MIMALLOC_ALLOW_THP=0 cargo run --release --example beat_cost -- [DECISIONS_PER_S] [BEAT_MS] [SHARDS]

use quorate_core::{Core, Frame, Job, Now, Settings, Tuning};
use quorate_crypto::{BulkVerifier, SecretKey, Signature};
use quorate_protocol::fleet::{Charter, Node};
use quorate_protocol::sheaf::{Judged, Sheaf};
use quorate_protocol::{
    Admitted, Choice, Config, Epoch, Id, Link, Member, NodeId, Nonce, Open, Payload, Request,
    Sender, Signed, Subject, Terms, Verified, Vote, admit_bound,
};
use quorate_store::SimDisk;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: NodeId = 5;
const COMMITTEES: usize = 1000;
const MEMBERS: usize = 19;
const THRESHOLD: usize = 13;
// Times are in microseconds.
const TICK: u64 = 100;
const JOURNEY: u64 = 1300;
const SYNC: u64 = 1100;
const VOTES_WITHIN: u64 = 1_000_000;
const FOUND_AT: u64 = 4_000_000;
const LOAD_AT: u64 = FOUND_AT + 2_000_000;
const MEASURE_AT: u64 = LOAD_AT + VOTES_WITHIN;
const END_AT: u64 = MEASURE_AT + 2_000_000;

enum Input {
    Frame(NodeId, Vec<u8>),
    Job(Job),
    Requests(Vec<Verified>, Vec<Sheaf>),
}

/// One node's CPU time, steps, and answers that were no failure.
#[derive(Default)]
struct Tally(Duration, u32, u32);

fn main() {
    let argument = |nth, or| std::env::args().nth(nth).map_or(or, |it| it.parse().unwrap());
    let (rate, beat_ms, shards) = (argument(1, 50_000), argument(2, 2), argument(3, 20) as u32);
    let keys = Vec::from_iter((0..=255).map(|seed| SecretKey::from_seed([seed; 32])));
    let (charter, verifier) = (Arc::new(charter(&keys, shards)), Arc::<BulkVerifier>::default());
    let open = |id: NodeId| {
        let settings = Settings {
            data: Default::default(),
            id,
            key: keys[id as usize].clone(),
            charter: charter.clone(),
            contacts: Vec::new(),
            stand_ins: Arc::default(),
            seed: id.into(),
            tuning: Tuning { pace_ms: beat_ms, heavy_pace_ms: beat_ms, ..Tuning::default() },
        };
        Core::open(settings, Arc::new(SimDisk::new(0)), verifier.clone(), now(0)).unwrap()
    };
    let mut cores = Vec::from_iter((0..NODES).map(open));
    let mut clients = Clients::new(&charter, keys);
    let mut due: BTreeMap<(u64, NodeId), Vec<Input>> = BTreeMap::new();
    let mut tally = Tally::default();
    for time in (0..END_AT).step_by(TICK as usize) {
        if time == MEASURE_AT {
            tally = Tally::default();
        }
        if time % (beat_ms * 1000) == 0 {
            let opens = if time >= LOAD_AT { rate * beat_ms / 1000 } else { 0 };
            for (id, requests) in (0..).zip(clients.send(time, opens, &cores, shards)) {
                due.entry((time, id)).or_default().extend(verify(id, requests, shards, &verifier));
            }
        }
        for (id, core) in (0..).zip(&mut cores) {
            let inputs = due.remove(&(time, id)).unwrap_or_default();
            let mut later = |span, to, input| due.entry((time + span, to)).or_default().push(input);
            if !inputs.is_empty() || core.next_deadline_us() <= time {
                let step = |tally: &mut Tally| step(id, core, now(time), inputs, &mut later, tally);
                if id == 0 { measured(|| step(&mut tally)) } else { step(&mut Tally::default()) }
            }
        }
    }
    let (Tally(cpu, steps, answers), seconds) = (tally, (END_AT - MEASURE_AT) as f64 / 1e6);
    let [cores, steps, answers] =
        [cpu.as_secs_f64(), steps.into(), answers.into()].map(|total| total / seconds);
    println!("{cores:.3} cores for {answers:.0} answers and {steps:.0} steps a second");
}

/// Marks the first node's work in a profile.
#[inline(never)]
fn measured(work: impl FnOnce()) {
    work();
    std::hint::black_box(());
}

fn step(
    id: NodeId,
    core: &mut Core,
    now: Now,
    inputs: Vec<Input>,
    later: &mut impl FnMut(u64, NodeId, Input),
    Tally(cpu, steps, answers): &mut Tally,
) {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (mut frames, mut done, mut requests) = (Vec::new(), Vec::new(), Vec::new());
    for input in inputs {
        match input {
            Input::Frame(from, bytes) => frames.push((from, bytes)),
            Input::Job(job) => done.push(job.run()),
            Input::Requests(alone, sheaves) => requests.push((alone, sheaves)),
        }
    }
    let (began, mut buffer) = (cpu_time(), Vec::with_capacity(64 << 10));
    for (from, bytes) in &frames {
        core.handle_frame(now, *from, Frame::decode(bytes).unwrap());
    }
    done.into_iter().for_each(|done| core.handle_done(now, done));
    for (alone, sheaves) in requests {
        alone.into_iter().for_each(|request| core.handle_request(now, 0, request));
        sheaves.into_iter().for_each(|sheaf| core.handle_sheaf(now, sheaf.into()));
    }
    let output = core.step(now).unwrap();
    for (to, frame) in output.frames {
        buffer.clear();
        frame.encode(&mut buffer);
        later(JOURNEY + TICK * u64::from(id), to, Input::Frame(id, buffer.clone()));
    }
    core.next_deadline_us();
    *cpu += cpu_time() - began;
    *steps += 1;
    let judged = output.judged.into_iter().flat_map(Judged::into_responses);
    *answers += judged.chain(output.responses).filter(|(_, it)| it.answer.is_ok()).count() as u32;
    output.jobs.into_iter().for_each(|job| later(SYNC, id, Input::Job(job)));
}

fn now(time: u64) -> Now {
    let (monotonic_ms, micros) = (time / 1000, (time % 1000) as u16);
    Now { monotonic_ms, wall_ms: 1_800_000_000_000 + monotonic_ms, micros }
}

fn member(number: usize, key: &SecretKey) -> Member {
    Member::voter(format!("m{number}").parse().unwrap(), key.public_key())
}

fn charter(keys: &[SecretKey], shards: u32) -> Charter {
    let node = |id: NodeId| Node {
        id,
        key: keys[id as usize].public_key(),
        peer_address: format!("node{id}:1"),
        client_address: format!("node{id}:2"),
        zone: String::new(),
    };
    Charter {
        nonce: Nonce::ZERO,
        shards,
        replicas: NODES,
        limits: Default::default(),
        fleet: Config::new(vec![member(0, &keys[0])], 1),
        nodes: (0..NODES).map(node).collect(),
        retention_ms: None,
        leading_zones: Vec::new(),
    }
}

/// Only the first node's requests are signed. The others take theirs as from a peer, unchecked.
fn verify(id: NodeId, requests: Vec<Request>, shards: u32, verifier: &BulkVerifier) -> Vec<Input> {
    /// As many as a front checks together.
    const SLICE: usize = 128;
    let as_forwarded = |request| postcard::to_stdvec(&(request, None::<Sender>)).unwrap();
    let admit = |slice: &[Request]| {
        if id > 0 {
            let alone =
                slice.iter().map(|it| postcard::from_bytes(&as_forwarded(it.clone())).unwrap());
            return Input::Requests(alone.collect(), Vec::new());
        }
        let Admitted { sheaves, rest } = admit_bound(slice.to_vec(), shards, |_| Some(0), verifier);
        Input::Requests(rest.into_iter().map(|it| it.1.unwrap()).collect(), sheaves)
    };
    requests.chunks(SLICE).map(admit).collect()
}

struct Clients {
    rng: SmallRng,
    keys: Vec<SecretKey>,
    /// Each with its leader. Committee `n` has the keys from `n % 200` on.
    committees: Vec<(Epoch, NodeId)>,
    /// By when each is due: its committee, its key and its decision.
    votes: BTreeMap<u64, Vec<(usize, usize, Id)>>,
}

impl Clients {
    fn new(charter: &Charter, keys: Vec<SecretKey>) -> Self {
        let (network, roster) = (charter.network(), charter.roster());
        let committee = |number: usize| {
            let members = (number % 200..).take(MEMBERS).map(|at| member(at, &keys[at])).collect();
            let (name, config) =
                (format!("c{number}").parse().unwrap(), Config::new(members, THRESHOLD as u32));
            let leader =
                roster.preferred_leader(quorate_protocol::Name::shard(&name, charter.shards));
            (Epoch::first(network, name, config).unwrap(), leader)
        };
        let committees = (0..COMMITTEES).map(committee).collect();
        Self { rng: SmallRng::seed_from_u64(1), keys, committees, votes: BTreeMap::new() }
    }

    /// What goes to each node at `time`.
    fn send(
        &mut self,
        time: u64,
        opens: u64,
        cores: &[Core],
        shards: u32,
    ) -> [Vec<Request>; NODES as usize] {
        let Self { rng, keys, committees, votes } = self;
        let mut sent: [Vec<_>; _] = Default::default();
        let sign = |leader, key: usize, message: &[u8]| match leader {
            0 => keys[key].sign(message),
            _ => Signature::ZERO,
        };
        for (number, (epoch, leader)) in
            committees.iter_mut().enumerate().filter(|_| time == FOUND_AT)
        {
            let (name, config) = (epoch.committee(), epoch.config().clone());
            let generation_id = cores[*leader as usize].generation_id(name.shard(shards));
            *epoch = Epoch::first_in(generation_id, epoch.network(), name, config).unwrap();
            let genesis = Link::found(epoch.clone(), &keys[number % 200..][..MEMBERS]);
            sent[*leader as usize].push(Request::Found(genesis.into()));
        }
        for _ in 0..opens {
            let number = rng.random_range(0..COMMITTEES);
            let ((epoch, leader), first) = (&committees[number], number % 200);
            let deadline_ms = now(time).wall_ms + 10_000;
            let nonce = Nonce(rng.random());
            let body = Open {
                committee: epoch.committee(),
                genesis: epoch.genesis(),
                opener: keys[first].public_key(),
                terms: Terms {
                    generation: 0,
                    generation_id: cores[*leader as usize]
                        .generation_id(epoch.committee().shard(shards)),
                    nonce,
                    submit_by_ms: deadline_ms,
                    deadline_ms,
                },
                payload: Payload(vec![0; rng.random_range(32..200)].into()),
                reference: None,
                rule: None,
            };
            let (id, signature) = (body.id(), sign(*leader, first, &body.message()));
            for key in (first..).take(THRESHOLD) {
                let at = time + rng.random_range(50..VOTES_WITHIN / 1000) * 1000;
                votes.entry(at).or_default().push((number, key, id));
            }
            sent[*leader as usize].push(Request::Open(Signed { body, signature }.into()));
        }
        for (number, key, id) in votes.extract_if(..=time, |_, _| true).flat_map(|(_, due)| due) {
            let ((epoch, leader), subject) = (&committees[number], Subject::Decision);
            let (epoch_hash, choice) = (epoch.hash(), Choice::Approve);
            let signature =
                sign(*leader, key, &Vote::message_for(subject, &epoch_hash, &id, choice));
            let (committee, voter) = (epoch.committee(), keys[key].public_key());
            let vote = Vote { committee, subject, id, epoch_hash, choice, voter, signature };
            sent[*leader as usize].push(Request::Vote(vote));
        }
        sent
    }
}
