//! The task that owns the core. It shares its thread with the sockets.

use crate::alarm::Alarm;
use crate::backend::Node;
use crate::inbox::Input;
use crate::known_peers::{Admitted, PeerList};
use crate::lanes::Lanes;
use crate::readiness::{Moment, Sample};
use crate::transport::Transport;
use anyhow::Result;
use quorate_core::{Core, Metrics, Now, Output, Settings, Stop};
use quorate_server::Crew;
use quorate_store::Disk;
use rand::{RngCore, TryRngCore, rngs::OsRng};
use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::task::{spawn_blocking, yield_now};
use tracing::{info, warn};

/// `/readyz` and `/metrics` are refreshed on this beat.
const REPORT_EVERY_MS: u64 = 100;

pub struct EventLoop {
    pub node: Arc<Node>,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub transport: Transport<Node>,
    pub crew: Crew,
    pub alarm: Alarm,
    pub clock: Clock,
}

pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic_ms: self.0.elapsed().as_millis() as u64, wall_ms: wall.as_millis() as u64 }
    }

    fn instant(&self, monotonic_ms: u64) -> Instant {
        self.0 + Duration::from_millis(monotonic_ms)
    }
}

impl EventLoop {
    /// Returns after [`Input::Exit`], or with the reason why the node cannot go on.
    pub async fn run(mut self) -> Result<()> {
        loop {
            let lanes = Lanes::start(&self.node.inbox)?;
            let ended = self.serve(&lanes).await;
            self.crew.hold(false);
            self.node.report().replica = None;
            // Dropping the lanes waits for the writes that are under way.
            spawn_blocking(|| drop(lanes)).await?;
            self.node.inbox.drop_finished_jobs();
            self.node.responder.abandon();
            let Err(rewound @ Stop::Rewound { .. }) = ended else { return Ok(ended?) };
            warn!("{rewound}; starting anew");
        }
    }

    /// Off the loop, which meanwhile tells clients that the node is starting.
    async fn open(&self) -> Result<Core, Stop> {
        // A generator in memory would repeat a start id, if the machine were restored twice.
        let seed = OsRng.unwrap_err().next_u64();
        let (settings, began) = (Settings { seed, ..self.settings.clone() }, Instant::now());
        let (disk, verifier, now) =
            (self.disk.clone(), self.node.verifier.clone(), self.clock.now());
        let opened = spawn_blocking(move || Core::open(settings, disk, verifier, now));
        let core = opened.await.expect("opening does not panic")?;
        info!(took = ?began.elapsed(), "opened the data directory");
        Ok(core)
    }

    async fn serve(&mut self, lanes: &Lanes) -> Result<(), Stop> {
        let mut core = self.open().await?;
        if self.node.has_lost_data() {
            core.admit_loss_of_data();
        }
        let (mut inputs, mut next_report_ms) = (Vec::new(), 0);
        loop {
            let (now, woke) = (self.clock.now(), Instant::now());
            for input in inputs.drain(..) {
                match input {
                    Input::Requests(batch) => {
                        for (ticket, request) in batch {
                            core.handle_request(now, ticket, request);
                        }
                    }
                    Input::Frames { from, frames, .. } => {
                        frames.into_iter().for_each(|frame| core.handle_frame(now, from, frame));
                    }
                    Input::PeerDown(peer) => core.handle_peer_down(now, peer),
                    Input::Done(done) => core.handle_done(now, done),
                    Input::Pin(to) => drop(to.send(core.pin_files())),
                    Input::HandOver => core.hand_over(),
                    Input::Exit => return Ok(()),
                }
            }
            self.hand_out(core.step(now)?, &core, lanes);
            self.report(&core, now, woke, &mut next_report_ms);
            self.wait(core.rests_until(), core.next_deadline()).await;
            self.node.inbox.take(&mut inputs);
        }
    }

    async fn wait(&mut self, rests_until: u64, deadline: u64) {
        let Self { node, crew, alarm, clock, .. } = self;
        let rests_until = clock.instant(rests_until);
        let rests = Instant::now() < rests_until;
        crew.hold(rests);
        crew.give_turn();
        yield_now().await;
        if rests {
            alarm.wait_until(rests_until).await;
            crew.hold(false);
            yield_now().await;
        }
        tokio::select! {
            biased;
            () = poll_fn(|cx| node.inbox.poll_filled(cx)) => {}
            () = alarm.wait_until(clock.instant(deadline)) => {}
        }
    }

    fn report(&self, core: &Core, now: Now, woke: Instant, next_report_ms: &mut u64) {
        let mut report = self.node.report();
        report.steps += 1;
        report.busy_seconds += woke.elapsed().as_secs_f64();
        if now.monotonic_ms >= *next_report_ms || report.stopping {
            let (metrics, last) = (core.metrics(), report.replica.as_ref());
            if last.is_none_or(|last| last.metrics.ready != metrics.ready) {
                self.transport.use_contacts(!metrics.ready);
            }
            report.replica = Some(Sample::new(metrics, Moment::now(), last));
            *next_report_ms = (now.monotonic_ms + 1).next_multiple_of(REPORT_EVERY_MS);
            self.crew.review();
        }
    }

    fn hand_out(&self, output: Output, replica: &Core, lanes: &Lanes) {
        let Output { responses, frames, jobs, peers } = output;
        jobs.into_iter().for_each(|job| lanes.run(job));
        if let Some(peers) = peers {
            let (Metrics { roster_version, next_node, .. }, peers) =
                (replica.metrics(), PeerList::new(peers));
            self.transport.set_peers(Admitted { roster_version, next_node, peers });
        }
        self.transport.send(frames);
        if !responses.is_empty() {
            self.node.responder.respond(responses);
        }
    }
}
