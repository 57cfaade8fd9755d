//! An open loop, as in the bench: a wait runs from when its request was due, and requests leave once a millisecond.

use crate::front::{IMPLIED, OPEN_REPLY, VOTE_REPLY};
use crate::options::{NODES, OPTIONS};
use crate::system::{now, poll_until, quantiles, sleep_until, thread_cpu, u32_at};
use crate::wire::{CLIENT, Pipe, dial};
use crate::world::{HOT_STEP, Id, World, message, open_id};
use quorate_crypto::loadgen::sign_many;
use quorate_roofline::wake_on_time;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use serde_json::{Value, json};

/// Milliseconds ahead for which votes can be planned.
const WHEEL: usize = 8192;

#[derive(Default)]
pub struct Played {
    pub decisions: i64,
    pub cpu: i64,
    pub waits: Vec<u32>,
}

impl Played {
    pub fn report(self) -> Value {
        let [p50_ms, p99_ms, _] = quantiles(self.waits);
        let decisions_per_s = self.decisions as f64 / OPTIONS.seconds();
        json!({ "decisions_per_s": decisions_per_s, "p50_ms": p50_ms, "p99_ms": p99_ms })
    }

    pub fn sum(parts: impl Iterator<Item = Self>) -> Self {
        parts.fold(Self::default(), |mut sum, it| {
            sum.waits.extend(it.waits);
            Self {
                decisions: sum.decisions + it.decisions,
                cpu: sum.cpu + it.cpu,
                waits: sum.waits,
            }
        })
    }
}

#[derive(Clone, Copy)]
struct Job {
    due: i64,
    id: Id,
    committee: u16,
    seat: Option<u8>,
}

pub fn play(me: usize, world: &World) -> Played {
    std::thread::scope(|scope| {
        let lanes =
            (0..OPTIONS.lanes).map(|n| scope.spawn(move || lane(me * OPTIONS.lanes + n, world)));
        Played::sum(Vec::from_iter(lanes).into_iter().map(|it| it.join().unwrap()))
    })
}

fn put(to: &mut Vec<u8>, value: &[u8]) {
    to.extend([2, value.len() as u8]);
    to.extend_from_slice(value);
}

fn lane(number: usize, world: &World) -> Played {
    let connect = |node| Pipe::new(dial(node, [CLIENT, number as u8]));
    let mut pipes = Vec::from_iter((0..NODES).map(connect));
    let mut rng = SmallRng::seed_from_u64(number as u64);
    let gap = 1e6 * (OPTIONS.clients * OPTIONS.lanes) as f64 / OPTIONS.rate;
    let weights = (1..=world.epochs.len()).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-0.99);
        Some(*sum)
    });
    let weights = Vec::from_iter(weights);
    let signer = |job: &Job| {
        &world.keys[world.members[job.committee as usize][job.seat.unwrap_or(0) as usize]]
    };
    let (mut wheel, mut out) = (vec![Vec::<Job>::new(); WHEEL], vec![Vec::new(); pipes.len()]);
    let (mut flights, mut free, mut played) = (Vec::<Job>::new(), vec![], Played::default());
    // A lane that starts late leaves out what it missed.
    let mut tick = now().max(0) / 1000;
    let (mut next_open, mut cpu) = (tick as f64 * 1000.0, None);
    wake_on_time();
    sleep_until(0);
    while now() < OPTIONS.window().end {
        if now() >= OPTIONS.window().start {
            cpu.get_or_insert_with(thread_cpu);
        }
        let due_ticks = tick..now() / 1000 + 1;
        for at in due_ticks.clone().take(8) {
            let mut jobs = std::mem::take(&mut wheel[at as usize % WHEEL]);
            while next_open <= (at * 1000) as f64 {
                let draw = rng.random::<f64>() * weights[weights.len() - 1];
                let rank = weights.partition_point(|sum| *sum < draw);
                let committee = ((rank + at as usize / 10_000 * HOT_STEP) % weights.len()) as u16;
                jobs.push(Job { due: next_open as i64, id: [0; 40], committee, seat: None });
                next_open -= gap * (1.0 - rng.random::<f64>()).ln();
            }
            let (mut messages, mut gaps) = (vec![], vec![]);
            for job in &mut jobs {
                let epoch = &world.epochs[job.committee as usize];
                let (pipe, tag) =
                    (usize::from(epoch.shard) % NODES, free.pop().unwrap_or(flights.len()));
                let payload =
                    || if rng.random_ratio(7, 10) { 32 } else { rng.random_range(100..=500) };
                let length =
                    job.seat.is_none().then(payload).map_or(0, |payload| IMPLIED + 24 + payload);
                let to = &mut out[pipe];
                to.extend_from_slice(
                    [tag as u32, length as u32].map(u32::to_le_bytes).as_flattened(),
                );
                let from = to.len();
                put(to, &world.names[job.committee as usize]);
                put(to, epoch.keys[job.seat.unwrap_or(0) as usize].as_bytes());
                if job.seat.is_some() {
                    put(to, &job.id);
                    put(to, &epoch.hash);
                    to.extend([16, 1, 40, 1]);
                } else {
                    let body = to.len();
                    to.resize(body + length, 0);
                    rng.fill(&mut to[body..]);
                    job.id = open_id(&to[from..]);
                }
                put(to, &[0; 64]);
                gaps.push((pipe, to.len() - 64));
                messages.push(message(job.seat.map(|_| &epoch.hash[..]), &job.id));
                if tag == flights.len() { flights.push(*job) } else { flights[tag] = *job }
            }
            let signatures = sign_many(&Vec::from_iter(
                jobs.iter().zip(&messages).map(|(job, it)| (signer(job), &it[..])),
            ));
            for ((pipe, at), signature) in gaps.into_iter().zip(signatures) {
                out[pipe][at..at + 64].copy_from_slice(signature.bare());
            }
            for (pipe, bytes) in pipes.iter_mut().zip(&mut out) {
                pipe.seal(&[bytes]);
                bytes.clear();
            }
            tick += 1;
        }
        pipes.iter_mut().for_each(Pipe::flush);
        let ready = poll_until(&mut Vec::from_iter(pipes.iter().map(Pipe::poll_fd)), tick * 1000);
        let at = now();
        let counts = OPTIONS.window().contains(&at);
        for (_, pipe) in pipes.iter_mut().enumerate().filter(|(n, _)| ready >> n & 1 == 1) {
            pipe.fill(1 << 20);
            pipe.frames(|mut rest| {
                while !rest.is_empty() {
                    let (tag, approvals) = (u32_at(rest, 0) as usize, rest[4]);
                    let (job, epoch) =
                        (flights[tag], &world.epochs[flights[tag].committee as usize]);
                    rest = &rest[if approvals == 0 { OPEN_REPLY } else { VOTE_REPLY }..];
                    free.push(tag);
                    played.waits.extend(counts.then_some((at - job.due) as u32));
                    played.decisions += i64::from(counts && approvals == epoch.threshold);
                    if approvals == 0 {
                        // The first two thirds of delays that run from 50 to 3,000 ms.
                        for seat in sample(&mut rng, epoch.keys.len(), epoch.threshold.into()) {
                            let due = at + rng.random_range(50_000..2_100_000);
                            wheel[(due as usize).div_ceil(1000) % WHEEL].push(Job {
                                due,
                                seat: Some(seat as u8),
                                ..job
                            });
                        }
                    }
                }
            });
        }
    }
    played.cpu = thread_cpu() - cpu.unwrap_or(0);
    // Closing sooner would wake the nodes while they are still measured.
    sleep_until(OPTIONS.window().end + 300_000);
    played
}
