//! Where a thread's CPU time goes, within the measured window.

use crate::options::OPTIONS;
use crate::system::{now, quantiles, queued, sleeps, thread_cpu};
use crate::wire::Pipe;
use serde_json::{Map, Value, json};

#[derive(Clone, Copy)]
pub enum Part {
    Wake,
    ClientRead,
    Parse,
    Verify,
    Execute,
    PeerSend,
    PeerRead,
    Log,
    Follow,
    Answer,
    Writer,
}

const NAMES: [&str; 11] = [
    "wake",
    "client-read",
    "parse",
    "verify",
    "execute",
    "peer-send",
    "peer-read",
    "log",
    "follow",
    "answer",
    "writer",
];

#[derive(Clone, Copy)]
pub enum Count {
    Decisions,
    Signatures,
    Sleeps,
    Queued,
    DiskBytes,
    PeerBytes,
    PeerWrites,
    ClientBytesIn,
    ClientBytesOut,
}

#[derive(Default, Clone)]
pub struct Totals {
    cpu: [i64; NAMES.len()],
    counts: [i64; 9],
    /// The CPU time of the busiest loop or front.
    busiest: i64,
    /// Of all threads, with those that no part counts.
    pub process_cpu: i64,
    pub syncs: Vec<u32>,
    pub commits: Vec<u32>,
}

impl Totals {
    pub fn set(&mut self, count: Count, value: i64) {
        self.counts[count as usize] = value
    }

    pub fn set_writer_cpu(&mut self, cpu: i64) {
        self.cpu[Part::Writer as usize] = cpu
    }

    pub fn count_clients(&mut self, pipes: &[Pipe]) {
        self.set(Count::ClientBytesIn, pipes.iter().map(|it| it.got).sum());
        self.set(Count::ClientBytesOut, pipes.iter().map(|it| it.sent).sum());
    }

    /// Every node applies every decision, so the five nodes' µs add up.
    pub fn report(&self) -> Value {
        let decisions = self.counts[Count::Decisions as usize] as f64;
        let us = |cpu: i64| Value::from(cpu as f64 / 1e3 / decisions);
        let parts = Map::from_iter(NAMES.map(String::from).into_iter().zip(self.cpu.map(us)));
        json!({ "us": us(self.process_cpu), "parts": parts, "detail": self.describe(decisions, 1) })
    }

    fn cpu(&self) -> i64 {
        self.cpu.iter().sum()
    }

    fn numbers(&mut self) -> impl Iterator<Item = &mut i64> {
        self.cpu.iter_mut().chain(&mut self.counts)
    }

    pub fn add(&mut self, mut other: Self) {
        self.numbers().zip(other.numbers()).for_each(|(sum, it)| *sum += *it);
        self.busiest = self.busiest.max(other.busiest);
        self.syncs.extend(other.syncs);
        self.commits.extend(other.commits);
    }

    /// CPU in µs and bytes are for a decision. Sleeps, waits for a core, writes and syncs are for one node's beat.
    pub fn describe(&self, decisions: f64, nodes: usize) -> String {
        let count = |count: Count| self.counts[count as usize] as f64;
        let beats = OPTIONS.seconds() * 1e6 / OPTIONS.beat as f64 * nodes as f64;
        let parts = NAMES
            .iter()
            .zip(self.cpu)
            .map(|(name, cpu)| format!("{name} {:.2},", cpu as f64 / 1e3 / decisions));
        format!(
            "{} loop {:.2} busy; {:.2} us a sig, {:.1} sigs; a beat: {:.1} sleeps, {:.0} us queued, {:.1} peer writes, {:.2} syncs; \
             bytes: disk {:.0}, peers {:.0}, clients {:.0} in {:.0} out; sync ms {:.2?}; commit ms {:.2?}",
            Vec::from_iter(parts).join(" "),
            self.busiest as f64 / 1e9 / OPTIONS.seconds(),
            self.cpu[Part::Verify as usize] as f64 / 1e3 / count(Count::Signatures).max(1.0),
            count(Count::Signatures) / decisions,
            count(Count::Sleeps) / beats,
            count(Count::Queued) / 1e3 / beats,
            count(Count::PeerWrites) / beats,
            self.syncs.len() as f64 / beats,
            count(Count::DiskBytes) / decisions,
            count(Count::PeerBytes) / decisions,
            count(Count::ClientBytesIn) / decisions,
            count(Count::ClientBytesOut) / decisions,
            quantiles(self.syncs.clone()),
            quantiles(self.commits.clone()),
        )
    }
}

pub struct Meter {
    totals: Totals,
    at_start: Option<Totals>,
    mark: i64,
}

impl Meter {
    pub fn new() -> Self {
        Self { totals: Totals::default(), at_start: None, mark: thread_cpu() }
    }

    /// Books the time since the last call. It is a system call, of about 0.2 µs.
    pub fn charge(&mut self, part: Part) {
        let at = thread_cpu();
        self.totals.cpu[part as usize] += at - std::mem::replace(&mut self.mark, at);
    }

    pub fn count_signatures(&mut self, more: usize) {
        self.totals.counts[Count::Signatures as usize] += more as i64
    }

    /// False once the window has ended. `count` is called at both of its ends.
    pub fn goes_on(&mut self, count: impl FnOnce(&mut Totals)) -> bool {
        let edge =
            if self.at_start.is_none() { OPTIONS.window().start } else { OPTIONS.window().end };
        if now() < edge {
            return true;
        }
        count(&mut self.totals);
        self.totals.set(Count::Sleeps, sleeps());
        self.totals.set(Count::Queued, queued());
        let starts = self.at_start.is_none();
        self.at_start.get_or_insert_with(|| self.totals.clone());
        starts
    }

    pub fn finish(mut self) -> Totals {
        self.totals
            .numbers()
            .zip(self.at_start.unwrap().numbers())
            .for_each(|(end, start)| *end -= *start);
        self.totals.busiest = self.totals.cpu() - self.totals.cpu[Part::Writer as usize];
        self.totals
    }
}
