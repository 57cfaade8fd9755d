use quorate_crypto::SecretKey;
use quorate_protocol::fleet::{Charter, Node};
use quorate_protocol::{Config, Limits, Nonce};
use quorate_store::SimDisk;

use super::*;
use crate::fleet::Fleet;
use crate::ledger::Ledgers;
use crate::{SEGMENT_BYTES, files};

/// Node 0 of three, each of the others being a branch of its own.
struct Relay {
    waves: Waves,
    peers: Peers,
    ledgers: Ledgers,
    fleet: Fleet,
    /// What it has handed to each of them, and they have not answered.
    handed: Vec<(NodeId, Delegation)>,
    /// How many answers it last reported to each asker.
    reported: BTreeMap<NodeId, u32>,
}

impl Relay {
    fn new() -> Self {
        Self::on(0)
    }

    fn on(me: NodeId) -> Self {
        let node = |id| Node {
            id,
            key: SecretKey::from_seed([id as u8; 32]).public_key(),
            peer_address: format!("host{id}:1"),
            client_address: format!("host{id}:2"),
            zone: String::new(),
        };
        let charter = Charter {
            retention_ms: None,
            leading_zones: Vec::new(),
            nonce: Nonce::ZERO,
            shards: 1,
            replicas: 1,
            limits: Limits::default(),
            fleet: Config::new(Vec::new(), 1),
            nodes: (0..3).map(node).collect(),
        };
        let store = files::open_as(Arc::new(SimDisk::new(1)), SEGMENT_BYTES, 0, 1).unwrap();
        let fleet = Fleet::open(me, Arc::new(charter.roster()), &store).unwrap();
        let (ledgers, peers) = (Ledgers::load(store, 1).unwrap(), Peers::new(me, 1, 3));
        let (waves, handed, reported) = Default::default();
        Self { waves, peers, ledgers, fleet, handed, reported }
    }

    fn overlay(&self) -> Arc<Overlay> {
        self.fleet.newest_overlay().clone()
    }

    fn ask(&mut self, asker: NodeId, name: WaveName, ask: Ask) {
        let (ticket, overlay) = (Ticket { start: asker.into(), serial: 1 }, self.overlay());
        let (block, ask) = (overlay.everyone(), Arc::new(ask));
        let delegation =
            Delegation { ticket, name, roster: 0, block, lifetime: 1000, climbs: false, ask };
        self.waves.handle_delegation(0, &mut self.peers, asker, overlay, delegation);
    }

    /// Returns the nodes that it asks.
    fn advance(&mut self, now: u64) -> BTreeSet<NodeId> {
        let Self { ledgers, fleet, .. } = self;
        let (me, status) = (self.peers.me, &Default::default());
        let mut responder = Responder {
            me,
            start: 1,
            is_blank: false,
            is_replaced: false,
            ledgers,
            fleet,
            status,
            spare_logs: &Default::default(),
        };
        self.waves.advance(now, &mut self.peers, &mut responder);
        let before = self.handed.len();
        for (to, body) in self.peers.outbox.drain(..) {
            match body {
                Body::Delegation(delegation) => self.handed.push((to, delegation)),
                Body::Report { tally, .. } => _ = self.reported.insert(to, tally.answered.len()),
                other => panic!("{other:?}"),
            }
        }
        self.handed[before..].iter().map(|(to, _)| *to).collect()
    }

    fn hear(&mut self, node: NodeId) {
        let answered = Positions::from_iter(self.overlay().position(node));
        for (_, it) in self.handed.extract_if(.., |(to, _)| *to == node) {
            let tally = Tally { answered: answered.clone(), ..Tally::default() };
            self.waves.handle_report(it.ticket.serial, (node, it.block), tally, true);
        }
    }

    fn launch(&mut self, ask: Ask) -> WaveId {
        let overlay = self.overlay();
        self.waves.launch(0, &mut self.peers, (0, overlay), Arc::new(ask))
    }
}

#[test]
fn a_report_that_counts_a_node_beyond_the_roster_is_ignored() {
    let mut relay = Relay::new();
    let (wave, from) = (relay.launch(Ask::Meet), (1, relay.overlay().everyone()));
    for (position, counted) in [(3, 0), (700, 0), (2, 1)] {
        let tally = Tally { answered: Positions::of(position), ..Tally::default() };
        relay.waves.handle_report(wave, from, tally, false);
        assert_eq!(relay.waves.tally(wave).answered.len(), counted, "{position}");
    }
}

#[test]
fn meetings_that_wait_together_go_on_as_one_under_a_new_name() {
    let mut relay = Relay::new();
    relay.ask(7, 70, Ask::Meet);
    relay.ask(8, 80, Ask::Meet);
    relay.advance(0);
    assert_eq!(relay.handed.len(), 2);
    assert!(relay.handed.iter().all(|(_, it)| ![70, 80].contains(&it.name)));
    [1, 2].into_iter().for_each(|node| relay.hear(node));
    relay.advance(1);
    assert_eq!(relay.reported, [(7, 3), (8, 3)].into());
}

/// Nodes 1 and 2 answer frames that left before the relay had heard of the later start.
#[test]
fn a_meeting_that_has_set_out_is_not_shared() {
    let mut relay = Relay::new();
    relay.ask(7, 70, Ask::Meet);
    relay.advance(0);
    relay.ask(8, 80, Ask::Meet);
    [1, 2].into_iter().for_each(|node| relay.hear(node));
    relay.advance(100);
    relay.advance(200);
    assert_eq!(relay.reported, [(7, 3), (8, 1)].into());
}

#[test]
fn a_relay_that_is_handed_a_wave_again_asks_only_those_who_have_not_answered() {
    let mut relay = Relay::new();
    relay.ask(7, 70, Ask::Survey);
    assert_eq!(relay.advance(0), [1, 2].into());
    relay.hear(1);
    relay.ask(7, 70, Ask::Survey);
    relay.ask(8, 70, Ask::Survey);
    assert_eq!(relay.advance(1), [2].into());
    assert_eq!(relay.waves.running.len(), 1);
    relay.hear(2);
    relay.advance(2);
    assert_eq!(relay.reported, [(7, 3), (8, 3)].into());
    assert!(relay.waves.running.is_empty() && relay.waves.relayed.is_empty());
}

#[test]
fn another_try_keeps_its_name_and_its_answers_unless_they_go_stale() {
    for (ask, is_fresh) in [(Ask::Meet, false), (Ask::Roll([0].into()), true)] {
        let mut relay = Relay::new();
        relay.launch(ask);
        relay.advance(0);
        relay.hear(1);
        relay.advance(1);
        assert_eq!(relay.advance(relay.peers.backoff(0)).contains(&1), is_fresh);
        assert_eq!(relay.handed[0].1.name != relay.handed[1].1.name, is_fresh);
    }
}

/// Node 7 is not in the roster. Each node that it asks answers for itself, and reaches no other.
#[test]
fn an_outsider_tries_each_node_as_its_entrance() {
    let mut relay = Relay::on(7);
    let wave = relay.launch(Ask::Meet);
    for retries in 0..6 {
        let asked = relay.advance(60_000 * retries);
        assert!(asked.len() <= 1, "{asked:?}");
        asked.into_iter().for_each(|node| relay.hear(node));
    }
    assert_eq!(relay.waves.tally(wave).answered.len(), 3);
}

/// Y299. The next try would count that node as heard, and never ask it directly.
#[test]
fn a_roll_call_shows_the_answers_that_come_in_with_its_deadline() {
    let mut relay = Relay::new();
    let wave = relay.launch(Ask::Roll([0].into()));
    relay.advance(0);
    relay.hear(1);
    let position = relay.overlay().position(1).unwrap();
    assert_eq!(relay.advance(10_000), [].into());
    assert!(relay.waves.tally(wave).answered.contains(position));
    assert_eq!(relay.advance(10_001), [1, 2].into());
}
