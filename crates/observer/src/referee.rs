//! An observer and a checker in one, for a caller that sends every request that a network gets.

use crate::{Network, Observer, Sent};
use quorate_check::record::{Header, Micros, Upset};
use quorate_check::{Checker, Violation};
use quorate_crypto::{BulkVerifier, PublicKey};
use quorate_protocol::fleet::Charter;
use quorate_protocol::proof::{Certificate, Trust};
use quorate_protocol::{Answer, Millis, Request, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The caller's clock counts whole milliseconds, and the history's may run a little ahead of it.
const CLOCK_ERROR: Micros = 1000;

/// Its times are the true time of day.
pub struct Referee {
    observer: Observer,
    checker: Checker,
    now: Micros,
    /// The upsets that are not over.
    upsets: Vec<(ShardId, Upset)>,
    /// Whether each signature holds. Most requests are sent many times.
    verdicts: BTreeMap<(PublicKey, Vec<u8>, quorate_crypto::Signature), bool>,
}

impl Referee {
    /// A referee of a whole network, which sees every request.
    pub fn new(
        charter: &Charter,
        trust: Trust,
        verifier: Arc<BulkVerifier>,
        first_level: u8,
    ) -> Self {
        let network = Network { trust, shards: charter.shards, limits: charter.limits, verifier };
        let checker =
            Checker::new(Header { is_whole: true, first_level, ..network.header(0, CLOCK_ERROR) });
        let mut observer = Observer::new(network, 0);
        observer.retention(charter.retention_ms);
        observer.begin(0, &charter.fleet_genesis());
        Self { observer, checker, now: 0, upsets: Vec::new(), verdicts: BTreeMap::new() }
    }

    /// Says whose receipts count from now on.
    pub fn trust(&mut self, trust: Trust) {
        self.observer.network.trust = trust;
    }

    /// Whether the certificate holds, under the epoch that it carries.
    pub fn verifies(&self, certificate: &Certificate) -> bool {
        let Network { trust, verifier, .. } = &self.observer.network;
        certificate.verify(trust, &certificate.epoch, verifier).is_ok()
    }

    /// The checker orders what happens by its time, so no two things may share one.
    fn tick(&mut self, now_ms: Millis) -> Micros {
        self.now = (now_ms * 1000).max(self.now + 1);
        self.now
    }

    /// Call this for every send, also of a request that was sent before.
    pub fn sending(&mut self, now_ms: Millis, request: &Request) -> Sent {
        let at = self.tick(now_ms);
        let is_forged = self.is_forged(request);
        self.observer.sending(at, request, is_forged)
    }

    /// See [`Observer::recall_stop`].
    pub fn recall_stop(&mut self, now_ms: Millis, epoch: &quorate_protocol::Epoch) {
        let at = self.tick(now_ms);
        self.observer.recall_stop(at, epoch);
    }

    /// Judges the answer to a send.
    pub fn answered(
        &mut self,
        now_ms: Millis,
        sent: &Sent,
        answer: &Answer,
    ) -> Result<(), Violation> {
        let at = self.tick(now_ms);
        self.observer.answered(at, sent, answer);
        self.judge()
    }

    /// The client tells its user that this write is refused, and so takes no effect, whatever
    /// became of each send. `interrupted` and `past_retention` do not say that.
    pub fn told(&mut self, now_ms: Millis, request: &Request) -> Result<(), Violation> {
        let at = self.tick(now_ms);
        if !self.is_forged(request) {
            self.observer.tell_refused(at, request);
        }
        self.judge()
    }

    /// An upset begins, unless it is in force.
    pub fn upset(&mut self, now_ms: Millis, shard: ShardId, kind: Upset) {
        if !self.upsets.contains(&(shard, kind)) {
            self.upsets.push((shard, kind));
            let at = self.tick(now_ms);
            self.observer.upset(at, Some(shard), kind, false);
        }
    }

    /// An upset is over, if it was in force.
    pub fn calm(&mut self, now_ms: Millis, shard: ShardId, kind: Upset) {
        if let Some(place) = self.upsets.iter().position(|each| *each == (shard, kind)) {
            self.upsets.swap_remove(place);
            let at = self.tick(now_ms);
            self.observer.upset(at, Some(shard), kind, true);
        }
    }

    fn judge(&mut self) -> Result<(), Violation> {
        let violations = self.observer.records.drain(..).filter_map(|it| self.checker.handle(&it));
        violations.reduce(|first, _| first).map_or(Ok(()), Err)
    }

    fn is_forged(&mut self, request: &Request) -> bool {
        let (key, message, signature) = match request {
            Request::Vote(vote) => (vote.voter, vote.message().to_vec(), &vote.signature),
            Request::Open(open) => (open.body.opener, open.body.message(), &open.signature),
            Request::Propose(it) => (it.body.proposer, it.body.message(), &it.signature),
            Request::Report(it) => (it.reporter, it.message(), &it.signature),
            _ => return false,
        };
        let verdict = self.verdicts.entry((key, message, signature.clone()));
        !*verdict.or_insert_with_key(|(key, message, _)| key.verify(message, signature))
    }
}
