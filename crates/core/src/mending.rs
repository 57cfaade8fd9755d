//! A node whose ledgers do not all load. It borrows and lends their records, and does nothing else.
//!
//! Say A, B and C of five nodes witness epoch 4. B and C lose their disks, and A restarts with a
//! damaged record at epoch 2. If A took part with the prefix that it can read, everyone would say
//! "epoch 1 or 2", and a sweep would end there. If A cut its ledger because nobody lends the record just
//! now, epoch 4 would be gone for good. So A has no witness and no replica until it is mended. To every
//! protocol it is down, which they all allow for.

use crate::disk::Finished;
use crate::frame::Message;
use crate::node_core::HOUSEKEEPING_MS;
use crate::outbox::Outbox;
use crate::repair::ledgers::LedgerRepairs;
use crate::rewind::Rewinds;
use crate::stop::unless_damaged;
use crate::{Done, Frame, Job, Lane, Metrics, Now, Output, Settings, Stop, Ticket};
use quorate_protocol::{NodeId, Response, ShardId, Unknown};
use quorate_store::{Error, Store};
use quorate_witness::files;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

/// How often the log says what the node waits for.
const COMPLAIN_EVERY_MS: u64 = 10_000;

/// What a start gives in place of a [`Core`](crate::Core). It ends with [`Stop::Mended`].
pub struct Mending {
    settings: Settings,
    store: Store,
    repairs: LedgerRepairs,
    lenders: BTreeSet<NodeId>,
    rng: SmallRng,
    outbox: Outbox,
    pub(crate) rewinds: Rewinds,
    /// Each ledger that does not load, and the record at which it stops.
    obstacles: Vec<(ShardId, u64)>,
    tend_at: u64,
    complain_at: u64,
    /// No job is handed out until the store is next tended.
    is_full: bool,
    jobs_out: usize,
    stop: Option<Stop>,
}

impl Mending {
    pub(crate) fn new(settings: Settings, store: Store) -> Self {
        let mut rng = SmallRng::seed_from_u64(settings.seed);
        let founders = settings.charter.nodes.iter();
        let founders = Vec::from_iter(founders.map(|it| settings.stand_ins.resolve(it).clone()));
        let lenders = founders.iter().map(|it| it.id).chain(settings.contacts.iter().copied());
        let mut outbox = Outbox::default();
        let lenders = lenders.collect();
        outbox.output.peers = Some(founders);
        Self {
            obstacles: Vec::from_iter((0..settings.charter.shards).map(|shard| (shard, 0))),
            settings,
            store,
            repairs: LedgerRepairs::default(),
            lenders,
            rewinds: Rewinds::new(rng.random()),
            rng,
            outbox,
            tend_at: 0,
            complain_at: 0,
            is_full: false,
            jobs_out: 0,
            stop: None,
        }
    }

    pub(crate) fn recall_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.lenders.extend(nodes);
    }

    pub(crate) fn handle_request(&mut self, ticket: Ticket) {
        let served_by = self.settings.id;
        let answer = Err(Unknown::mending(served_by).into());
        self.outbox.output.responses.push((ticket, Response { answer, served_by }));
    }

    pub(crate) fn handle_frame(&mut self, from: NodeId, frame: Frame) {
        // This node cannot read its roster, and every node that it recalls may have been replaced.
        self.lenders.insert(from);
        // Records are good whichever start lends them, but nobody hears this one if it is outranked.
        self.attempt(|it| it.rewinds.check(from, &frame.numbering).map(drop));
        for message in frame.messages {
            if let Message::Ledger(message) = message {
                self.attempt(|it| it.repairs.handle(&mut it.store, from, *message, &mut it.outbox));
            }
        }
    }

    pub(crate) fn handle_done(&mut self, Done { finished, .. }: Done) {
        self.jobs_out -= 1;
        self.attempt(|this| {
            match finished {
                Finished::Witness(done) => match this.store.finish(done) {
                    Err(Error::Full) => this.is_full = true,
                    result => result?,
                },
                Finished::LedgerLoan(to, shard, want, supply) => {
                    this.repairs.handle_loan(to, shard, want, supply, &mut this.outbox)
                }
                _ => unreachable!("it hands out no other job"),
            }
            Ok(())
        });
    }

    fn attempt(&mut self, work: impl FnOnce(&mut Self) -> Result<(), Stop>) {
        if self.stop.is_none() {
            self.stop = unless_damaged(work(self)).err();
        }
    }

    pub(crate) fn step(&mut self, now: Now) -> Result<Output, Stop> {
        self.attempt(|this| this.work(now.monotonic_ms));
        let (vitals, pulse) = Default::default();
        let output = self.outbox.take(
            quorate_protocol::fleet::OLDEST_LEVEL,
            vitals,
            pulse,
            |_| Default::default(),
            &mut self.rewinds,
            |_, _, _| None,
        );
        self.jobs_out += output.jobs.len();
        let is_done = self.jobs_out == 0 && output.responses.is_empty();
        self.stop.take_if(|_| is_done).map_or(Ok(output), Err)
    }

    fn work(&mut self, now: u64) -> Result<(), Stop> {
        let shards = self.settings.charter.shards;
        if now >= self.tend_at {
            (self.tend_at, self.is_full) = (now + HOUSEKEEPING_MS, false);
            files::tend(&mut self.store, shards, now)?;
            self.look_again(now)?;
        }
        if self.repairs.note_wants(&self.store, shards) {
            let others = self.lenders.iter().copied().filter(|it| *it != self.settings.id);
            let mut lenders = Vec::from_iter(others);
            lenders.shuffle(&mut self.rng);
            self.repairs.ask(now, &self.store, &lenders, &mut self.outbox)?;
        }
        if !self.is_full {
            let jobs = [self.store.take_write(), self.store.take_background()];
            let jobs = jobs.into_iter().flatten().map(|job| Job::of_store(Lane::Witness, job));
            self.outbox.output.jobs.extend(jobs);
        }
        Ok(())
    }

    fn look_again(&mut self, now: u64) -> Result<(), Stop> {
        let mut left = Vec::new();
        for &(shard, _) in &self.obstacles {
            left.extend(files::obstacle(&mut self.store, shard)?.map(|record| (shard, record)));
        }
        self.obstacles = left;
        let wanting = self.wanting();
        let loads = self.obstacles.is_empty() && !files::orders(&self.store)?.contains(&None);
        match self.obstacles.iter().find(|(shard, _)| wanting.contains(shard)) {
            None if loads && self.store.durable() == self.store.staged() => {
                return Err(Stop::Mended);
            }
            Some((shard, record)) if now >= self.complain_at && !self.store.has_failed_reads() => {
                self.complain_at = now + COMPLAIN_EVERY_MS;
                tracing::warn!(
                    shard,
                    record,
                    "a ledger is damaged, so this node serves nothing until another lends the record. \
                     If none can, see `quorate node --give-up-ledger {shard}`"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// The shards for which it asks. One lost segment stops others too, until these have their part of it.
    pub fn wanting(&self) -> Vec<ShardId> {
        self.store.wants().into_iter().filter_map(|(group, _)| group.try_into().ok()).collect()
    }

    pub(crate) fn next_deadline_us(&self) -> u64 {
        1000 * self.tend_at
    }

    pub(crate) fn metrics(&self) -> Metrics {
        let charter = &self.settings.charter;
        Metrics {
            unready: Some("damaged"),
            health: self.store.health(),
            next_node: charter.nodes.len() as NodeId,
            network_shards: charter.shards,
            ..Metrics::default()
        }
    }
}
