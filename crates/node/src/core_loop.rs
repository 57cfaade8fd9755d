//! The thread that owns the replica.

use crate::backend::Node;
use crate::inbox::Input;
use crate::known_peers::{Admitted, PeerList};
use crate::lanes::Lanes;
use crate::readiness::{Moment, Sample};
use crate::transport::Transport;
use anyhow::Result;
use quorate_core::{Core, Metrics, Now, Output, Settings, Stop};
use quorate_store::Disk;
use rand::{RngCore, TryRngCore, rngs::OsRng};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tracing::{info, warn};

/// `/readyz` and `/metrics` are refreshed on this beat.
const REPORT_EVERY_MS: u64 = 100;

pub struct EventLoop {
    pub node: Arc<Node>,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub transport: Transport<Node>,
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

    fn until(&self, monotonic_ms: u64) -> Duration {
        Duration::from_millis(monotonic_ms).saturating_sub(self.0.elapsed())
    }
}

impl EventLoop {
    /// Returns after [`Input::Exit`], or with the reason why the node cannot go on.
    pub fn run(&self) -> Result<()> {
        loop {
            // Dropping the lanes waits for the writes that are under way.
            let ended = self.serve(&Lanes::start(&self.node.inbox)?);
            self.node.inbox.drop_finished_jobs();
            self.node.report().replica = None;
            self.node.responder.abandon();
            let Err(rewound @ Stop::Rewound { .. }) = ended else { return Ok(ended?) };
            warn!("{rewound}; starting anew");
        }
    }

    fn serve(&self, lanes: &Lanes) -> Result<(), Stop> {
        let Self { node, clock, .. } = self;
        // A generator in memory would repeat a start id, if the machine were restored twice.
        let seed = OsRng.unwrap_err().next_u64();
        let (settings, began) = (Settings { seed, ..self.settings.clone() }, Instant::now());
        let mut replica =
            Core::open(settings, self.disk.clone(), node.verifier.clone(), clock.now())?;
        info!(took = ?began.elapsed(), "opened the data directory");
        let (mut inputs, mut next_report_ms) = (Vec::new(), 0);
        loop {
            let (now, woke) = (clock.now(), Instant::now());
            for input in inputs.drain(..) {
                match input {
                    Input::Requests(batch) => {
                        for (ticket, request) in batch {
                            replica.handle_request(now, ticket, request);
                        }
                    }
                    Input::Frames { from, frames, .. } => {
                        frames.into_iter().for_each(|frame| replica.handle_frame(now, from, frame));
                    }
                    Input::PeerDown(peer) => replica.handle_peer_down(now, peer),
                    Input::Done(done) => replica.handle_done(now, done),
                    Input::HandOver => replica.hand_over(),
                    Input::Exit => return Ok(()),
                }
            }
            self.hand_out(replica.step(now)?, &replica, lanes);

            let mut report = node.report();
            report.steps += 1;
            report.busy_seconds += woke.elapsed().as_secs_f64();
            if now.monotonic_ms >= next_report_ms || report.stopping {
                let (metrics, last) = (replica.metrics(), report.replica.as_ref());
                if last.is_none_or(|last| last.metrics.ready != metrics.ready) {
                    self.transport.use_contacts(!metrics.ready);
                }
                report.replica = Some(Sample::new(metrics, Moment::now(), last));
                next_report_ms = (now.monotonic_ms + 1).next_multiple_of(REPORT_EVERY_MS);
            }
            drop(report);

            // Inputs pile up during a rest without waking this thread.
            std::thread::sleep(clock.until(replica.rests_until()));
            node.inbox.take(&mut inputs, clock.until(replica.next_deadline()));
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
