//! One run: the lanes, the faults, the meter and the history file, kept in step.

use crate::clock::Clock;
use crate::deal::Hand;
use crate::driver::drive;
use crate::faults::{FaultLog, Injector};
use crate::lane::{Lane, Plan, Recorder};
use crate::measures::Measures;
use crate::target::Target;
use crate::usage::{Meter, Usage};
use crate::{MILLISECOND, Micros, SECOND, micros, seconds};
use anyhow::{Context, Result, bail, ensure};
use quorate_check::file::{Chunk, Writer};
use quorate_check::record::Header;
use quorate_check::{Verdict, judge};
use quorate_protocol::ShardId;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;
use std::{fs::File, io::BufWriter, io::IsTerminal};

/// Chunks of history that may wait for the disk before the lanes do.
const HISTORY_BACKLOG: usize = 8192;
const SURVEY_PATIENCE: Duration = Duration::from_secs(5);

pub struct Session<'a> {
    pub plan: &'a Plan,
    pub target: &'a Target,
    pub clock: &'a Clock,
    pub header: Header,
    pub lanes: Vec<Hand>,
    pub start_unix_us: Option<u64>,
    /// How long the nodes rest before the last sample.
    pub settle: Micros,
}

pub struct Results {
    pub measures: Measures,
    pub verdict: Verdict,
    pub usage: Usage,
    pub faults: FaultLog,
    /// None if the fleet was not asked, or did not answer.
    pub elections: Option<u64>,
}

impl Session<'_> {
    pub fn run(&self, injector: Option<&mut Injector>, history: Option<File>) -> Result<Results> {
        let cues = &self.plan.cues;
        let (chunks, backlog) = sync_channel(HISTORY_BACKLOG);
        let chunks = history.is_some().then_some(chunks);
        let recorder =
            |lane, chunks: &Option<_>| Recorder::new(lane, self.header.clone(), chunks.clone());
        thread::scope(|scope| {
            let writer = history.map(|file| scope.spawn(|| self.guard(self.write(file, backlog))));
            let lanes: Vec<_> = (0..)
                .zip(&self.lanes)
                .map(|(number, hand)| {
                    let recorder = recorder(number, &chunks);
                    scope.spawn(move || {
                        let mut lane = Lane::new(self.plan, number, hand, recorder);
                        self.guard(drive(&mut lane, self.plan, &self.target.file, self.clock))?;
                        cues.done.fetch_add(1, SeqCst);
                        anyhow::Ok(lane.finish())
                    })
                })
                .collect();

            let workload = &self.plan.layout.workload;
            tell_terminal(format!("founding {} committees", workload.committees));
            self.await_founding();
            let followers = self.plan.followers.as_ref().map(|followers| {
                let recorder = recorder(lanes.len() as u16, &chunks);
                let is_over =
                    || cues.done.load(SeqCst) == self.lanes.len() || cues.abort.load(SeqCst);
                let running = scope.spawn(move || {
                    self.guard(followers.run(
                        self.plan,
                        &self.target.file,
                        self.clock,
                        recorder,
                        is_over,
                    ))
                });
                while !followers.have_caught_up() && !cues.abort.load(SeqCst) {
                    self.clock.nap(Micros::MAX);
                }
                running
            });
            drop(chunks);
            let terms_before = self.terms();
            let start = self.guard(self.set_start())?;
            tell_terminal(format!("playing for {} s, then reading back", workload.duration_s));
            let faults = scope.spawn(move || {
                let log = injector.map(|it| self.guard(it.run(self.plan, self.clock, start)));
                cues.healed.get_or_init(|| self.clock.now());
                log.transpose()
            });
            let usage = self.meter(start, || lanes.iter().all(|lane| lane.is_finished()));

            let (mut measures, mut findings) = (Measures::new(workload), vec![]);
            for lane in lanes {
                let (measured, found) = join(lane)?;
                measures.merge(measured);
                findings.push(found);
            }
            let faults = join(faults)?.unwrap_or_default();
            findings.extend(followers.map(join).transpose()?);
            writer.map(join).transpose()?;
            ensure!(!cues.abort.load(SeqCst), "interrupted");
            let elections = terms_before.zip(self.terms()).map(|(before, after)| {
                // The upper half of a term counts elections.
                let rise = |(shard, term): (&ShardId, &u64)| {
                    Some((term >> u32::BITS).saturating_sub(before.get(shard)? >> u32::BITS))
                };
                after.iter().filter_map(rise).sum()
            });
            let verdict = judge(findings, 0);
            Ok(Results { measures, verdict, usage, faults, elections })
        })
    }

    /// A thread that fails stops the others.
    fn guard<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.plan.cues.abort.store(true, SeqCst))
    }

    fn write(&self, file: File, chunks: Receiver<(u16, Chunk)>) -> Result<()> {
        let write = || {
            let mut writer = Writer::new(BufWriter::new(file), &self.header)?;
            chunks.into_iter().try_for_each(|(lane, chunk)| writer.write(lane, &chunk))?;
            writer.finish()
        };
        write().context("cannot write the history")
    }

    /// The highest term of each shard. One machine asks for all.
    fn terms(&self) -> Option<BTreeMap<ShardId, u64>> {
        let asks = self.plan.part.0 == 0 && !self.plan.cues.abort.load(SeqCst);
        let fleet = asks.then(|| self.target.fleet(SURVEY_PATIENCE))?.ok()?;
        let mut terms = BTreeMap::new();
        for replica in fleet.reports.iter().flat_map(|report| &report.replicas) {
            let term = terms.entry(replica.shard).or_default();
            *term = replica.term.max(*term);
        }
        Some(terms)
    }

    fn await_founding(&self) {
        let cues = &self.plan.cues;
        while cues.ready.load(SeqCst) < self.lanes.len() && !cues.abort.load(SeqCst) {
            self.clock.nap(Micros::MAX);
        }
    }

    /// Sets time 0 of the workload.
    fn set_start(&self) -> Result<Micros> {
        let (cues, now) = (&self.plan.cues, self.clock.now());
        let start = match self.start_unix_us.map(|it| it.saturating_sub(self.clock.origin_unix_us))
        {
            None => (now + 50 * MILLISECOND).next_multiple_of(MILLISECOND),
            Some(start) if start >= now || cues.abort.load(SeqCst) => start,
            Some(_) => bail!("--start-at passed during the {:.1} s of setting up", seconds(now)),
        };
        Ok(*cues.start.get_or_init(|| start))
    }

    /// Samples until `done`, and exactly at both ends of the measured window.
    fn meter(&self, start: Micros, done: impl Fn() -> bool) -> Usage {
        let (workload, local) = (&self.plan.layout.workload, self.target.local.as_ref());
        let (from, to) = (start + micros(workload.warmup_s), start + micros(workload.duration_s));
        let nodes = local.map_or(0, |local| local.ids().len() as u64);
        let period = SECOND / 10 + nodes * MILLISECOND;
        let (mut meter, mut last, mut next) = (Meter::default(), 0, 0);
        while !done() {
            if self.clock.now() >= next {
                meter.sample(local, last >= from && next <= to);
                last = next;
                let edge = [from, to].into_iter().find(|&edge| edge > last);
                next = (self.clock.now() + period).min(edge.unwrap_or(Micros::MAX));
            }
            self.clock.nap(next);
        }
        let rested = self.clock.now() + self.settle;
        while self.clock.now() < rested && !self.plan.cues.abort.load(SeqCst) {
            self.clock.nap(rested);
        }
        meter.sample(local, false);
        meter.usage
    }
}

fn tell_terminal(progress: String) {
    if std::io::stderr().is_terminal() {
        _ = writeln!(std::io::stderr(), "{progress}");
    }
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
