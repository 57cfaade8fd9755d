//! From unit costs to the limits of each job. Times are in µs and sizes in bytes, so rates are in millions a second.
//!
//! A roofline counts only work that no design can leave out, at its cost in a warm loop. It keeps the promises: every
//! signature is checked once, five whole copies are synced, and an answer waits for all five.

use crate::{
    arithmetic::Processor, disk::Disk, memory::Memory, network::Network, race::row,
    signatures::Work, sleep::Sleep,
};

pub struct Units {
    pub processor: Processor,
    pub memory: Memory,
    pub network: Network,
    pub sleep: Sleep,
    pub disk: Disk,
    pub trip: f64,
    pub wire: f64,
}

const NODES: f64 = 5.0;
const FOLLOWERS: f64 = 4.0;
const PEAK: f64 = 0.05;
/// The busiest committee takes 11%, so one of five nodes leads about this share of the peak.
const BUSIEST: f64 = 0.29;
/// To each node. `quorate bench` has 12 from three generators.
const CONNECTIONS: f64 = 12.0;
/// An open's mean payload, and its nonce and times.
const OPEN: f64 = 112.0 + 24.0;
/// Estimates of plain instructions' time: to parse, judge and answer a request, and to apply it on a follower.
const LEADER_CYCLES: f64 = 150.0;
const FOLLOWER_CYCLES: f64 = 15.0;

/// One decision.
#[derive(Clone, Copy)]
struct Decision {
    votes: f64,
    is_hot: bool,
}

const MEAN: Decision = Decision { votes: 12.5, is_hot: false };
const HOT: Decision = Decision { votes: 21.0, is_hot: true };

impl Decision {
    fn signatures(self) -> f64 {
        self.votes + 1.0
    }

    /// Signatures and the payload do not compress. A vote's effect is 4 bytes, and an open's 44.
    fn entry(self) -> f64 {
        64.0 * self.signatures() + OPEN + 4.0 * self.votes + 44.0
    }

    /// An ended decision is encoded once more, to find its votes.
    fn logged(self) -> f64 {
        self.entry() + 20.0 + 2.0 * self.votes
    }

    /// In the protobuf of 0.3.0.
    fn asked(self) -> f64 {
        198.0 * self.votes + 300.0
    }

    /// If a vote named its decision and seat in 8 bytes.
    fn asked_at_least(self) -> f64 {
        72.0 * self.signatures() + OPEN
    }

    fn answered(self) -> f64 {
        20.0 * self.votes + 96.0
    }
}

/// What a node does in a beat, whatever it carries.
#[derive(Clone, Copy)]
struct Beat {
    sleeps: f64,
    peer_packets: f64,
    connections: f64,
}

/// It wakes for the beat, and for its write. Acknowledgements ride on the entries.
const LEAN: Beat = Beat { sleeps: 2.0, peer_packets: FOLLOWERS, connections: CONNECTIONS };
/// Entries and acknowledgements travel apart, and each wakes the node. About half arrive while it is awake.
const EAGER: Beat = Beat { sleeps: 6.0, peer_packets: 2.0 * FOLLOWERS, connections: CONNECTIONS };

impl Units {
    /// The least, which is the multiplier's time or the memory's, and the shipped verifier's.
    fn signature(&self, it: Decision) -> (f64, f64) {
        match it.is_hot {
            true => (self.processor.least_hot_signature, self.processor.hot_signature),
            false => (
                self.processor.least_signature.max(Work::PEAK.lines() * self.memory.line),
                self.processor.signature,
            ),
        }
    }

    fn sent(&self, bytes: f64) -> f64 {
        bytes * (self.network.send_byte + self.processor.aes_byte)
    }

    fn received(&self, bytes: f64) -> f64 {
        bytes * (self.network.receive_byte + self.processor.aes_byte)
    }

    fn packet(&self) -> f64 {
        self.network.send + self.network.receive
    }

    fn clients(&self, it: Decision) -> f64 {
        self.received(it.asked()) + self.sent(it.answered())
    }

    /// A request touches three lines: the index's and the decision's two.
    fn leading(&self, it: Decision) -> f64 {
        it.signatures() * (3.0 * self.memory.line + LEADER_CYCLES * self.processor.cycle)
            + 260.0 * self.processor.sha256_byte
    }

    fn following(&self, it: Decision) -> f64 {
        it.signatures() * (2.0 * self.memory.line + FOLLOWER_CYCLES * self.processor.cycle)
    }

    fn logging(&self, it: Decision) -> f64 {
        it.logged() * (self.processor.copy_byte + self.processor.checksum_byte)
    }

    /// All that grows with the load, on all five nodes, apart from signatures.
    fn carrying(&self, it: Decision) -> f64 {
        let copy = self.sent(it.entry()) + self.received(it.entry()) + self.following(it);
        self.clients(it) + self.leading(it) + FOLLOWERS * copy + NODES * self.logging(it)
    }

    fn beat(&self, it: Beat) -> f64 {
        it.sleeps * self.sleep.cpu
            + (it.peer_packets + it.connections) * self.packet()
            + self.disk.cpu
    }

    /// A decision's whole cost: with signatures at their bound, and with the shipped verifier.
    fn cost(&self, it: Decision, rate: f64, beat: Beat, period: f64) -> (f64, f64) {
        let (rest, (least, shipped)) =
            (self.carrying(it) + NODES * self.beat(beat) / (rate * period), self.signature(it));
        (rest + it.signatures() * least, rest + it.signatures() * shipped)
    }

    pub fn print(&self) {
        self.peak();
        self.waits();
        self.ceiling();
        self.hot();
        self.rivals();
        self.streams();
        self.witnesses();
        memory();
    }

    /// A decision at the peak, by the rows of `measure/budget.py`.
    pub fn budget(&self) -> [(&'static str, f64); 7] {
        let (it, beats) = (MEAN, NODES / (PEAK * 2000.0));
        let copy = self.sent(it.entry()) + self.received(it.entry()) + beats * self.packet();
        [
            ("Signatures", it.signatures() * self.signature(it).0),
            ("Clients' sockets and TLS", self.clients(it) + beats * CONNECTIONS * self.packet()),
            ("Parse, route, judge, answer", self.leading(it)),
            ("Peers: sockets, TLS, consensus", FOLLOWERS * copy),
            ("Apply", FOLLOWERS * self.following(it)),
            ("Log, checkpoints, archive", NODES * self.logging(it) + beats * self.disk.cpu),
            ("Sleeping and waking", beats * LEAN.sleeps * self.sleep.cpu),
        ]
    }

    fn peak(&self) {
        println!(
            "\n(a) A decision at the peak, over five nodes, with a beat of 2 ms and {CONNECTIONS} client connections a node"
        );
        let (it, beats) = (MEAN, NODES / (PEAK * 2000.0));
        let us = |what, us: f64| row(what, format!("{us:.1}"), "µs");
        self.budget().into_iter().for_each(|(what, cost)| us(what, cost));
        let (least, shipped) = self.cost(it, PEAK, LEAN, 2000.0);
        row("the roofline", format!("{least:.1}"), &format!("µs, {:.0} a core", 1e6 / least));
        row(
            "with the shipped verifier, in a warm loop",
            format!("{shipped:.1}"),
            &format!("µs, {:.0} a core", 1e6 / shipped),
        );
        us(
            "not counted: refilling 256 KiB after each of those sleeps",
            beats * LEAN.sleeps * self.sleep.refill,
        );
        let bytes = [NODES * it.logged(), FOLLOWERS * it.entry(), it.asked(), it.asked_at_least()];
        row(
            "bytes: disks; peers; from clients; the least from clients",
            bytes.map(|it| format!("{it:.0}")).join("; "),
            "",
        );
    }

    /// A vote's wait is a trip to the leader, a part of a beat, the beat's signatures, a trip to the followers, and a sync.
    fn waits(&self) {
        let (sync, trip) = (self.disk.time, self.trip);
        println!(
            "\n(b) Waits in ms, with a round trip of {:.1} and a sync of {:.2} (p99 {:.2}); µs with the shipped verifier",
            trip / 1e3,
            sync.median / 1e3,
            sync.p99 / 1e3
        );
        println!(
            "  With no beat the median is {:.1}, or {:.1} over written blocks. A client that sends each millisecond adds 0.5.",
            (2.0 * trip + sync.median) / 1e3,
            (2.0 * trip + self.disk.overwrite) / 1e3
        );
        println!(
            "  {:>8} | {:^26} | {:^26}",
            "beat", "wakes for every packet", "wakes for the beat"
        );
        println!(
            "  {:>8} | {:>8}{:>9}{:>9} | {:>8}{:>9}{:>9}",
            "", "µs", "median", "p99", "µs", "median", "p99"
        );
        for period in [500.0, 1000.0, 2000.0, 3000.0, 4000.0, 8000.0, 16000.0] {
            let work = period
                * PEAK
                * BUSIEST
                * (MEAN.signatures() * self.processor.signature
                    + self.leading(MEAN)
                    + self.clients(MEAN));
            let eager = |sync: f64, late: f64| work + trip + sync + 3.0 * late;
            // An entry, and then its acknowledgement, each wait for the receiver's next beat.
            let hop = |busy: f64| ((busy + trip / 2.0) / period).ceil() * period;
            let lean = |sync: f64, late: f64| 2.0 * hop(work.max(sync) + late) + late;
            let cells = |beat, commit: &dyn Fn(f64, f64) -> f64| {
                let (median, p99) = (
                    period / 2.0 + commit(sync.median, self.sleep.late.median),
                    period + commit(sync.p99, self.sleep.late.median),
                );
                format!(
                    "{:>8.1}{:>9.1}{:>9.1}",
                    self.cost(MEAN, PEAK, beat, period).1,
                    (trip + median) / 1e3,
                    (trip + p99) / 1e3
                )
            };
            println!("  {:>8.1} | {} | {}", period / 1e3, cells(EAGER, &eager), cells(LEAN, &lean));
        }
    }

    fn limit(what: &str, rate: f64) {
        row(what, format!("{:.0},000", rate * 1e3), "a second")
    }

    fn ceiling(&self) {
        println!(
            "\n(c) The highest rate on five machines of 8 cores, whose busiest leads {:.0}%; the lowest row binds",
            BUSIEST * 100.0
        );
        let (it, own, rest) = (MEAN, BUSIEST, 1.0 - BUSIEST);
        let ordering = own * (self.leading(it) + FOLLOWERS * self.sent(it.entry()))
            + rest * (self.received(it.entry()) + self.following(it))
            + self.logging(it);
        let whole =
            ordering + own * (self.clients(it) + it.signatures() * self.processor.signature);
        let wire = |own: f64, asked: f64| {
            self.wire
                / (own * asked + (1.0 - own) * it.entry())
                    .max(own * (FOLLOWERS * it.entry() + it.answered()))
        };
        Self::limit("one thread that does everything", (1.0 - self.beat(LEAN) / 4000.0) / whole);
        Self::limit(
            "one thread that orders, while others have the clients",
            (1.0 - self.beat(EAGER) / 4000.0) / ordering,
        );
        Self::limit("all 8 cores", 8.0 / whole);
        Self::limit(
            &format!("the disk, at {:.0} MB/s", self.disk.bytes_per_us),
            self.disk.bytes_per_us / it.logged(),
        );
        Self::limit(&format!("the wire, at {:.0} MB/s", self.wire), wire(own, it.asked()));
        Self::limit("  with even leaders", wire(0.2, it.asked()));
        Self::limit("  and short votes", wire(0.2, it.asked_at_least()));
    }

    fn hot(&self) {
        println!("\n(d) One committee of 31");
        let (it, (least, shipped)) = (HOT, self.cost(HOT, 0.04, LEAN, 2000.0));
        let ordering = self.leading(it) + FOLLOWERS * self.sent(it.entry()) + self.logging(it);
        let out = |copies: f64| copies * it.entry() + it.answered();
        row(
            "a decision at 40,000 a second: roofline; shipped verifier",
            format!("{least:.1}; {shipped:.1}"),
            "µs",
        );
        Self::limit("the leader's ordering thread", 1.0 / ordering);
        Self::limit(
            "its 8 cores",
            8.0 / (ordering + self.clients(it) + it.signatures() * self.processor.hot_signature),
        );
        Self::limit("its wire, sending four copies", self.wire / out(FOLLOWERS).max(it.asked()));
        Self::limit(
            "  sending one or two, which followers pass on",
            self.wire / out(2.0).max(it.asked()),
        );
        Self::limit(
            "  sending one, and getting short votes",
            self.wire / out(1.0).max(it.asked_at_least()),
        );
    }

    /// 7,500 proposals of 18 members and 140,000 votes a second, of which 1,500 proposals pass.
    fn rivals(&self) {
        println!("\n(e) The rival storm, in cores over five nodes, with the shipped verifier");
        let (cpu, (proposals, votes, winners, members)) =
            (&self.processor, (0.0075, 0.14, 0.0015, 18.0));
        let calm = PEAK / 2.0 * self.cost(MEAN, PEAK / 2.0, LEAN, 2000.0).1;
        let bytes = members * 50.0 + 300.0;
        let copies = |bytes| FOLLOWERS * (self.sent(bytes) + self.received(bytes));
        let requests = (votes + proposals)
            * (cpu.signature + self.carrying(MEAN) / MEAN.signatures())
            + proposals * (copies(bytes) + self.received(bytes) + NODES * bytes * cpu.sha256_byte);
        // A committee is in the storm once, so its members are new to its followers, and mostly to its leader.
        let (tables, audits) = (
            winners * members * cpu.new_key,
            winners * FOLLOWERS * MEAN.signatures() * cpu.new_key,
        );
        let (added, all) = (proposals * cpu.enrol_key, proposals * members * cpu.enrol_key);
        let cores = |what, cores: f64| row(what, format!("{cores:.2}"), "cores");
        cores("half the peak", calm);
        cores("votes and proposals, carried as a decision's are", requests);
        cores("the leader's tables for new keys", tables);
        cores("checking the one key that each proposal adds", added);
        cores("four followers check each winner again", audits);
        cores("the roofline", calm + requests + tables + added + audits);
        cores("not counted: checking all of a proposal's keys", all - added);
    }

    /// Each of a decision's 18 members is on one of 200 streams, which are written every 5 ms. One executor takes every proof.
    fn streams(&self) {
        println!(
            "\n(f) The peak with 200 signers' streams and an executor, with the shipped verifier"
        );
        let (notices, notice, proof) = (17.0, 390.0, 470.0 + 102.0 * MEAN.votes);
        let plain = self.cost(MEAN, PEAK, LEAN, 2000.0).1;
        let sending = self.sent(notices * notice + proof)
            + (notices * notice + proof) * self.processor.copy_byte;
        let (writes, finding) = (
            200.0 / 5000.0 / PEAK * self.network.send,
            (notices + 2.0 * MEAN.signatures()) * self.memory.line,
        );
        // Signing in lanes is 64 additions with a table lookup that reads every row: about twice a signature's check.
        let (rest, in_lanes) =
            (plain + sending + writes + finding, 2.0 * self.processor.hot_signature);
        row(
            "notices and proofs: bytes; writes; lookups",
            format!("{sending:.1}; {writes:.1}; {finding:.1}"),
            "µs",
        );
        row(
            "a receipt: as shipped; signed in lanes, by estimate",
            format!("{:.1}; {in_lanes:.1}", self.processor.receipt),
            "µs",
        );
        row(
            "the roofline, with each",
            format!("{:.1}; {:.1}", rest + self.processor.receipt, rest + in_lanes),
            "µs",
        );
        let out = BUSIEST * (FOLLOWERS * MEAN.entry() + MEAN.answered() + proof)
            + notices * notice / NODES;
        row("the busiest node sends", format!("{:.0}", out * PEAK), "MB/s");
    }

    fn witnesses(&self) {
        println!(
            "\n(g) A node's share of a core: in a storm of 500 rotations a second it has a third of one"
        );
        let link = 18.0 * 50.0 + 300.0 + 102.0 * MEAN.votes;
        let bytes = 500.0
            * (self.sent(link)
                + self.received(link)
                + link * (self.processor.copy_byte + self.processor.checksum_byte));
        // A light node sleeps between any two events, so each finds its caches cold. 64 KiB of them is an estimate.
        let event = self.sleep.cpu + self.sleep.refill / 4.0;
        let share = |what, us: f64| row(what, format!("{:.1}", us / 1e4), "%");
        let load = |packets: f64, syncs: f64| {
            packets * (self.packet() + event) + syncs * (self.disk.cpu + event)
        };
        share(
            "a wave for each rotation: 632 packets and 126 syncs a second",
            bytes + load(632.0, 126.0),
        );
        share("one bundle every 25 ms: 80 packets and 40 syncs", bytes + load(80.0, 40.0));
        row(
            "the links that every node must get, and store",
            format!("{:.1}", 500.0 * link / 1e6),
            "MB/s",
        );
        // A follower gets a packet and sends one. Its leader does both four times, and once for a client.
        share(
            "a light cell with one leader, for each node: a beat of 4 ms",
            load(250.0 * 9.0 / 5.0, 250.0),
        );
        share("  a beat of 16 ms", load(62.5 * 9.0 / 5.0, 62.5));
    }
}

fn memory() {
    println!("\n(h) A node's memory at the peak");
    let parts = [
        (
            "100,000 open decisions of 128 bytes, and the leader's index",
            100_000.0 * (128.0 + BUSIEST * 16.0),
        ),
        ("4,000 epochs of 18 members", 4000.0 * (128.0 + 18.0 * 48.0)),
        ("100 ms of the log, and sockets' buffers", 100_000.0 * PEAK * MEAN.logged() + 4e6),
        ("tables for the 13,000 keys that it leads", 13_000.0 * 65.0 * 96.0),
        ("wide tables, and the base point's", f64::from(38 << 20)),
    ];
    let mib = |what, bytes: f64| row(what, format!("{:.0}", bytes / f64::from(1 << 20)), "MiB");
    parts.iter().for_each(|it| mib(it.0, it.1));
    mib("in all", parts.iter().map(|it| it.1).sum());
}
