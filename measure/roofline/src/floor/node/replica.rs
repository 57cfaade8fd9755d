//! A node's loop: it leads some shards and follows the rest.
//!
//! An entry is a header, the effects of its votes and of its opens, and then the evidence, which nobody parses.

use super::{Links, Meter, Part, Totals, meter::Count};
use crate::book::{Book, Index, OPEN_EFFECT};
use crate::front::{Answer, Batch, Front};
use crate::log::Log;
use crate::options::{NODES, OPTIONS};
use crate::system::{Bell, now, poll_until, readable, sleep_until, u32_at};
use crate::wire::Pipe;
use crate::world::{World, tag};
use quorate_crypto::BulkVerifier;
use quorate_roofline::{prefetch, wake_on_time};
use std::{collections::VecDeque, sync::mpsc};

const HEADER: usize = 32;
const ENTRY: u32 = 0;
const ACK: u32 = 1;
/// A leader with so many unanswered requests reads no more.
const MOST_UNANSWERED: usize = 200_000;
/// Followers apply once in so many beats.
const STRIDE: usize = 8;

struct Header {
    kind: u32,
    shard: usize,
    index: u32,
    commit: u32,
    votes: usize,
    opens: usize,
    evidence: usize,
}

impl Header {
    fn bytes(&self) -> [[u8; 4]; 8] {
        let [shard, votes, opens, evidence] =
            [self.shard, self.votes, self.opens, self.evidence].map(|it| it as u32);
        [self.kind, shard, self.index, self.commit, votes, opens, evidence, 0].map(u32::to_le_bytes)
    }

    fn read(bytes: &[u8]) -> Self {
        let [shard, votes, opens, evidence] = [4, 16, 20, 24].map(|at| u32_at(bytes, at) as usize);
        Self {
            kind: u32_at(bytes, 0),
            shard,
            index: u32_at(bytes, 8),
            commit: u32_at(bytes, 12),
            votes,
            opens,
            evidence,
        }
    }
}

struct Shard {
    book: Book,
    /// The last entry that is staged, being written, and synced.
    staged: u32,
    writing: u32,
    synced: [u32; NODES],
    commit: u32,
    /// A follower's: headers and effects.
    unapplied: Vec<u8>,
    /// A leader's, as are the rest.
    answers: VecDeque<Answer>,
    sealed_at: VecDeque<(u32, i64)>,
    votes: Vec<u8>,
    opens: Vec<u8>,
    evidence: Vec<u8>,
}

/// What a loop knows, apart from its sockets and its log.
struct State {
    me: usize,
    shards: Vec<Shard>,
    led: Vec<usize>,
    /// The other nodes that lead something, and those whose entries wait for a write, as bits.
    leaders: u32,
    heard: u32,
    write_by: i64,
    /// Acknowledgements for each node.
    outboxes: [Vec<u8>; NODES],
}

struct Loop<'a> {
    world: &'a World,
    state: State,
    index: Index,
    peers: Vec<usize>,
    pipes: Vec<Pipe>,
    log: Log,
    meter: Meter,
    /// Its own front, or the ways to its fronts' threads.
    front: Option<Front<'a>>,
    fronts: Vec<(mpsc::Sender<Vec<Answer>>, Bell)>,
    entries: Vec<u8>,
    archive: Vec<u8>,
    answers: Vec<Answer>,
    commits: Vec<u32>,
}

pub fn run(me: usize, world: &World, verifier: &BulkVerifier, links: Links) -> Totals {
    let in_use = 0..if OPTIONS.hot { 1 } else { OPTIONS.shards };
    let shard = |_| Shard {
        book: Book::new(),
        staged: 0,
        writing: 0,
        synced: [0; NODES],
        commit: 0,
        unapplied: vec![],
        answers: VecDeque::new(),
        sealed_at: VecDeque::new(),
        votes: vec![],
        opens: vec![],
        evidence: vec![],
    };
    let state = State {
        me,
        shards: (0..OPTIONS.shards).map(shard).collect(),
        led: in_use.clone().filter(|shard| shard % NODES == me).collect(),
        leaders: in_use.fold(0, |bits, shard| bits | 1 << (shard % NODES)) & !(1 << me),
        heard: 0,
        write_by: i64::MAX,
        outboxes: Default::default(),
    };
    let (peers, pipes) = links.peers.into_iter().unzip();
    let mut dealt = Vec::from_iter((0..OPTIONS.fronts.max(1)).map(|_| vec![]));
    links
        .clients
        .into_iter()
        .zip((0..dealt.len()).cycle())
        .for_each(|(pipe, n)| dealt[n].push(pipe));
    let mut fronts =
        dealt.into_iter().enumerate().map(|(n, pipes)| Front::new(world, verifier, n, pipes));
    let share = if OPTIONS.hot || OPTIONS.shards < NODES { 1.0 } else { 0.4 };
    let mut this = Loop {
        world,
        index: Index::new((OPTIONS.rate * share * 5.0) as usize + 4096),
        state,
        peers,
        pipes,
        log: Log::new(),
        meter: Meter::new(),
        front: if OPTIONS.fronts == 0 { fronts.next() } else { None },
        fronts: vec![],
        entries: vec![],
        archive: vec![],
        answers: vec![],
        commits: vec![],
    };
    std::thread::scope(|scope| {
        let ((batches, arrived), loop_bell) = (mpsc::sync_channel(OPTIONS.fronts), Bell::new());
        // A node that leads nothing starts no fronts, but keeps their connections open.
        let wanted = if this.state.led.is_empty() { 0 } else { OPTIONS.fronts };
        let threads = Vec::from_iter(fronts.by_ref().take(wanted).map(|front| {
            let ((answers, queue), bell, batches) = (mpsc::channel(), Bell::new(), batches.clone());
            this.fronts.push((answers, bell));
            scope.spawn(move || front.run(batches, loop_bell, queue, bell))
        }));
        wake_on_time();
        sleep_until(0);
        if OPTIONS.wake_once {
            this.run_by_beat()
        } else {
            this.run_by_packet(arrived, loop_bell)
        }
        let mut totals = this.meter.finish();
        (totals.syncs, totals.commits) = (this.log.times, this.commits);
        threads.into_iter().for_each(|it| totals.add(it.join().unwrap()));
        // Closing sooner would wake peers that are still measured.
        sleep_until(OPTIONS.window().end + 300_000);
        totals
    })
}

impl Loop<'_> {
    fn run_by_beat(&mut self) {
        let (mut beat, mut batch) = (0, Batch::default());
        while self.goes_on() {
            // After a turn that ran over, the next starts at once.
            beat = (beat + 1).max(now() / OPTIONS.beat);
            sleep_until(beat * OPTIONS.beat);
            self.meter.charge(Part::Wake);
            self.receive(|_| true);
            self.finish_write(0);
            if self.state.write_by < i64::MAX {
                self.start_write()
            }
            self.answer();
            self.take_requests(&mut batch);
            self.follow(beat);
            // The frames wait a while for the write, to take its acknowledgement along.
            self.finish_write(beat * OPTIONS.beat + OPTIONS.beat / 2);
            self.send();
        }
    }

    fn run_by_packet(&mut self, arrived: mpsc::Receiver<Batch>, bell: Bell) {
        let (mut beat, mut batch, mut batches) = (0, Batch::default(), vec![]);
        let reads_clients = self.front.is_some() && !self.state.led.is_empty();
        while self.goes_on() {
            let seal = if reads_clients { (beat + 1) * OPTIONS.beat } else { i64::MAX };
            let write = if self.log.is_writing() { i64::MAX } else { self.state.write_by };
            let ready = {
                let mut fds = Vec::from_iter(self.pipes.iter().map(Pipe::poll_fd));
                fds.extend([&self.log.bell.0, &bell.0].map(readable));
                let bits = poll_until(&mut fds, seal.min(write));
                move |n: usize| bits >> n & 1 == 1
            };
            let peers = self.pipes.len();
            for (n, bell) in (peers..).zip([self.log.bell, bell]) {
                if ready(n) {
                    bell.silence()
                }
            }
            self.meter.charge(Part::Wake);
            if (0..peers).any(ready) {
                self.receive(ready)
            }
            self.serve_peers();
            let is_new_beat = now() / OPTIONS.beat > beat;
            beat += if is_new_beat { now() / OPTIONS.beat - beat } else { 0 };
            if is_new_beat && reads_clients {
                self.take_requests(&mut batch)
            }
            if self.unanswered() < MOST_UNANSWERED {
                batches.extend(arrived.try_iter())
            }
            if batches.len() >= OPTIONS.fronts.max(1) {
                self.seal(&batches);
                batches.clear();
            }
            self.send();
            if is_new_beat {
                self.follow(beat)
            }
        }
    }

    fn serve_peers(&mut self) {
        self.finish_write(0);
        let State { leaders, heard, write_by, .. } = self.state;
        // One sync for a beat: it waits for every leader's entries, but not for long.
        if heard != 0 && heard == leaders || now() >= write_by {
            self.start_write();
            self.finish_write(0);
        }
        self.send();
        self.answer();
    }

    fn goes_on(&mut self) -> bool {
        self.meter.goes_on(|totals| {
            totals.set(Count::Decisions, self.state.shards.iter().map(|it| it.book.ended).sum());
            totals.set(Count::DiskBytes, self.log.written);
            totals.set(Count::PeerBytes, self.pipes.iter().map(|it| it.sent).sum());
            totals.set(Count::PeerWrites, self.pipes.iter().map(|it| it.writes).sum());
            totals.set_writer_cpu(self.log.writer_cpu);
            self.front.iter().for_each(|front| totals.count_clients(&front.pipes));
        })
    }

    fn unanswered(&self) -> usize {
        self.state.led.iter().map(|it| self.state.shards[*it].answers.len()).sum()
    }

    fn take_requests(&mut self, batch: &mut Batch) {
        if !self.state.led.is_empty() && self.unanswered() < MOST_UNANSWERED {
            let front = self.front.as_mut().unwrap();
            front.read(batch, &mut self.meter);
            front.check(&batch.requests, &mut self.meter);
            self.seal(std::slice::from_ref(batch));
        }
    }

    /// Executes the requests, and makes an entry for each shard that had any.
    fn seal(&mut self, batches: &[Batch]) {
        let (shards, epochs) = (&mut self.state.shards, &self.world.epochs);
        let requests =
            || batches.iter().flat_map(|batch| batch.requests.iter().map(move |it| (batch, it)));
        let votes = || requests().map(|it| it.1).filter(|it| it.body.is_none());
        // Three passes, so that the misses of each overlap.
        for (_, it) in requests() {
            self.index.prefetch(&it.id);
            prefetch(&epochs[it.committee as usize].hash);
            prefetch(&epochs[it.committee as usize].shard);
        }
        let seat_of = |committee: u16, key| {
            let epoch = &epochs[committee as usize];
            let wanted = tag(key);
            (0..epoch.keys.len()).filter(move |seat| epoch.tags[*seat] == wanted)
        };
        for it in votes() {
            let epoch = &epochs[it.committee as usize];
            self.index
                .candidates(&it.id)
                .take(1)
                .for_each(|(_, place)| shards[epoch.shard as usize].book.prefetch(place));
            seat_of(it.committee, &it.key).take(1).for_each(|seat| prefetch(&epoch.keys[seat]));
        }
        let opens = requests().filter_map(|(batch, it)| {
            Some((
                it,
                Some(&batch.bodies[it.body.clone().map(|at| at.start as usize..at.end as usize)?]),
            ))
        });
        for (it, body) in votes().map(|it| (it, None)).chain(opens) {
            let epoch = &epochs[it.committee as usize];
            let shard = &mut shards[epoch.shard as usize];
            let seat =
                seat_of(it.committee, &it.key).find(|seat| epoch.keys[*seat] == it.key).unwrap();
            let is_this = |place: u32| {
                shard.book.decisions.get(place as usize).is_some_and(|known| known.id == it.id)
            };
            let (known, index) =
                (self.index.candidates(&it.id).find(|it| is_this(it.1)), shard.staged + 1);
            let approvals = if let Some(body) = body {
                assert!(known.is_none());
                shard.opens.extend_from_slice(&it.id);
                shard.opens.extend_from_slice(&[
                    it.committee as u8,
                    (it.committee >> 8) as u8,
                    epoch.threshold,
                    seat as u8,
                ]);
                self.index.insert(
                    &it.id,
                    shard.book.open(index, &shard.opens[shard.opens.len() - OPEN_EFFECT..]),
                );
                shard.evidence.extend_from_slice(body);
                0
            } else {
                let (cell, place) = known.unwrap();
                assert!(
                    shard.book.decisions[place as usize].committee == it.committee
                        && it.message[16..48] == epoch.hash
                );
                let effect = place << 8 | seat as u32;
                shard.votes.extend_from_slice(&effect.to_le_bytes());
                let approvals = shard.book.vote(index, effect, &mut self.archive);
                if approvals == epoch.threshold {
                    self.index.remove(cell)
                }
                approvals
            };
            shard.evidence.extend_from_slice(it.signature.bare());
            shard.answers.push_back(Answer { index, tag: it.tag, client: it.client, approvals });
        }
        let (at, from) = (now(), self.entries.len());
        for &number in &self.state.led {
            let shard = &mut shards[number];
            if shard.evidence.is_empty() {
                continue;
            }
            shard.staged += 1;
            shard.sealed_at.push_back((shard.staged, at));
            let (votes, opens, evidence) =
                (shard.votes.len(), shard.opens.len(), shard.evidence.len());
            let header = Header {
                kind: ENTRY,
                shard: number,
                index: shard.staged,
                commit: shard.commit,
                votes,
                opens,
                evidence,
            };
            self.entries.extend_from_slice(header.bytes().as_flattened());
            [&mut shard.votes, &mut shard.opens, &mut shard.evidence]
                .into_iter()
                .for_each(|it| self.entries.append(it));
            // Its own copy can wait for the next write, since the followers' take a round trip.
            self.state.write_by = self
                .state
                .write_by
                .min(at + if self.state.leaders == 0 { 0 } else { OPTIONS.beat * 5 / 4 });
        }
        self.log.append(&self.entries[from..]);
        self.meter.charge(Part::Execute);
    }

    fn send(&mut self) {
        let outboxes = &mut self.state.outboxes;
        for (peer, pipe) in self.peers.iter().zip(&mut self.pipes) {
            pipe.seal(&[&outboxes[*peer], &self.entries]);
            outboxes[*peer].clear();
        }
        self.entries.clear();
        if !self.pipes.iter().all(Pipe::is_flushed) {
            self.pipes.iter_mut().for_each(Pipe::flush);
            self.meter.charge(Part::PeerSend);
        }
    }

    fn receive(&mut self, wanted: impl Fn(usize) -> bool) {
        let pipes = self.peers.iter().zip(&mut self.pipes).enumerate();
        for (_, (peer, pipe)) in pipes.filter(|(n, _)| wanted(*n)) {
            pipe.fill(8 << 20);
            pipe.frames(|frame| self.state.take(*peer, frame, &mut self.log));
        }
        self.meter.charge(Part::PeerRead);
    }

    fn start_write(&mut self) {
        if self.log.is_writing() {
            return;
        }
        self.log.append(&self.archive);
        self.archive.clear();
        self.state.shards.iter_mut().for_each(|it| it.writing = it.staged);
        (self.state.heard, self.state.write_by) = (0, i64::MAX);
        self.log.start_write();
        self.meter.charge(Part::Log);
    }

    fn finish_write(&mut self, patience: i64) {
        let waits = patience > 0 && self.log.is_writing();
        if self.log.finishes_by(patience) {
            let State { me, shards, outboxes, .. } = &mut self.state;
            for (number, shard) in
                shards.iter_mut().enumerate().filter(|it| it.1.writing > it.1.synced[*me])
            {
                shard.synced[*me] = shard.writing;
                if number % NODES != *me {
                    let ack = Header {
                        kind: ACK,
                        shard: number,
                        index: shard.writing,
                        commit: 0,
                        votes: 0,
                        opens: 0,
                        evidence: 0,
                    };
                    outboxes[number % NODES].extend_from_slice(ack.bytes().as_flattened());
                }
            }
        }
        if waits {
            self.meter.charge(Part::Wake)
        }
    }

    fn answer(&mut self) {
        for &number in &self.state.led {
            let shard = &mut self.state.shards[number];
            // An entry is stable after one round only if all five have it.
            shard.commit = shard.synced.into_iter().min().unwrap();
            while let Some((_, at)) = shard.sealed_at.pop_front_if(|it| it.0 <= shard.commit) {
                self.commits.extend(OPTIONS.window().contains(&at).then(|| (now() - at) as u32));
            }
            while let Some(answer) = shard.answers.pop_front_if(|it| it.index <= shard.commit) {
                self.answers.push(answer)
            }
        }
        if self.answers.is_empty() {
            return;
        }
        self.front.iter_mut().for_each(|front| front.answer(&self.answers));
        for (number, (queue, bell)) in self.fronts.iter().enumerate() {
            _ = queue.send(
                self.answers
                    .iter()
                    .copied()
                    .filter(|it| it.client as usize % OPTIONS.fronts == number)
                    .collect(),
            );
            bell.ring();
        }
        self.answers.clear();
        self.meter.charge(Part::Answer);
    }

    /// The shards take turns, so that no beat has all of this work.
    fn follow(&mut self, beat: i64) {
        for shard in self.state.shards.iter_mut().skip(beat as usize % STRIDE).step_by(STRIDE) {
            let mut rest = &shard.unapplied[..];
            while !rest.is_empty()
                && let header = Header::read(rest)
                && header.index <= shard.commit
            {
                let effects =
                    &rest.split_off(..HEADER + header.votes + header.opens).unwrap()[HEADER..];
                shard.book.apply(
                    header.index,
                    &effects[..header.votes],
                    &effects[header.votes..],
                    &mut self.archive,
                );
            }
            let applied = shard.unapplied.len() - rest.len();
            shard.unapplied.drain(..applied);
        }
        self.meter.charge(Part::Follow);
    }
}

impl State {
    fn take(&mut self, peer: usize, mut frame: &[u8], log: &mut Log) {
        while !frame.is_empty() {
            let header = Header::read(frame);
            let (shard, leader) = (&mut self.shards[header.shard], header.shard % NODES);
            let entry =
                frame.split_off(..HEADER + header.votes + header.opens + header.evidence).unwrap();
            if header.kind == ACK {
                shard.synced[peer] = header.index;
                continue;
            }
            assert_eq!(header.index, shard.staged + 1);
            (shard.staged, shard.commit) = (header.index, header.commit);
            shard.unapplied.extend_from_slice(&entry[..entry.len() - header.evidence]);
            log.append(entry);
            if self.heard == 0 {
                self.write_by = self.write_by.min(now() + OPTIONS.beat / 2)
            }
            self.heard |= 1 << leader;
        }
    }
}
