//! Takes each request to the leader of its shard.
//!
//! The node where a request entered keeps it until it has an answer, and sends it again when the
//! leader changes or stays silent. Other nodes only answer or decline, so retries never multiply.
//! A request that was sent again may still arrive the first way, so it is never told of a refusal
//! that could clear meanwhile.

use crate::frame::Call;
use crate::host::{Host, Origin, Pending};
use crate::shard::Shard;
use foldhash::fast::FixedState;
use quorate_protocol::{Answer, Name, NodeId, Request, Route, ShardId, Unknown};
use std::collections::{BTreeMap, HashMap};

/// Requests that wait for a leader or for its answer. Past this, only governance is taken.
const MAX_ROUTED: usize = 200_000;
/// How long a forwarded request may go unanswered before it is sent again.
const RESEND_MS: u64 = 700;
/// How long to wait before trying another replica of a shard that has no known leader.
const GUESS_EVERY_MS: u64 = 25;
/// How long a shard may fail to answer before its epochs are read from the witnesses. It is longer
/// than an election, because a read of the witnesses costs a message to every node.
const FALLBACK_AFTER_MS: u64 = 900;

/// How long a shard may have no leader in reach before the reads that wait for its news are told so.
/// This node may be cut off, and silence looks like no news to their clients.
const GIVE_UP_WAITS_MS: u64 = 200;

/// Few enough to stay in the CPU's cache, and for names that were made to collide to cost little.
const MAX_REMEMBERED_NAMES: usize = 1792;

pub(crate) type Shards = BTreeMap<ShardId, Shard>;

pub(crate) struct Router {
    ways: BTreeMap<ShardId, Way>,
    sent: HashMap<u64, Routed, FixedState>,
    waiting: usize,
    /// Saves hashing the names of busy committees for each vote.
    shards_of: HashMap<Name, ShardId, FixedState>,
    /// Starts at random, so that an answer meant for an earlier start matches nothing.
    next_id: u64,
    /// Reads of epochs whose shard does not answer, for the witnesses to serve.
    pub stranded: Vec<(ShardId, Pending)>,
}

struct Routed {
    pending: Pending,
    shard: ShardId,
    /// The same for every try, so that the answer to any of them counts.
    id: u64,
    to: NodeId,
    resend_at: u64,
}

/// What is known of the way to one shard.
#[derive(Default)]
struct Way {
    /// For a shard that is not placed here, the node to try.
    guess: Option<NodeId>,
    not_before: u64,
    /// Since when requests have waited without any being answered.
    silent_since: Option<u64>,
    why: Option<Unknown>,
    waiting: Vec<Routed>,
}

impl Router {
    pub fn new(first_id: u64) -> Self {
        Self {
            ways: BTreeMap::new(),
            sent: HashMap::default(),
            waiting: 0,
            shards_of: HashMap::default(),
            next_id: first_id,
            stranded: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.sent.len() + self.waiting
    }

    pub fn route(&mut self, request: &Request, shards: u32) -> Route {
        let Request::Vote(vote) = request else { return request.route(shards) };
        if let Some(shard) = self.shards_of.get(&vote.committee) {
            return Route::Shard(*shard);
        }
        if self.shards_of.len() == MAX_REMEMBERED_NAMES {
            self.shards_of.clear();
        }
        Route::Shard(*self.shards_of.entry(vote.committee).or_insert(vote.committee.shard(shards)))
    }

    pub fn dispatch(
        &mut self,
        host: &mut Host,
        shards: &mut Shards,
        shard: ShardId,
        pending: Pending,
    ) {
        let pending = match shards.get_mut(&shard) {
            Some(local) => local.offer(pending),
            None => Some(pending),
        };
        let Some(pending) = pending else { return };
        if let Origin::Peer { node, id } = pending.caller.origin {
            let local = shards.get(&shard);
            let leader =
                local.and_then(|local| local.raft().leader()).filter(|leader| *leader != host.id());
            let why = local
                .filter(|_| leader.is_none())
                .map_or(Unknown::NoLeader { shard }, |local| local.hindrance());
            return host.call(
                node,
                id,
                Call::Declined { leader, why, in_doubt: pending.caller.in_doubt },
            );
        }
        // Its peers may have cut a removed node off. The client had better try another at once.
        if host.witness.roster().node(host.id()).is_none() {
            return host.reply(pending.caller, Err(Unknown::NoLeader { shard }.into()));
        }
        if self.len() >= MAX_ROUTED * (1 + usize::from(pending.request.is_governance())) {
            return host.reply(pending.caller, Err(Unknown::Busy.into()));
        }
        self.next_id = self.next_id.wrapping_add(1);
        self.wait(Routed { pending, shard, id: self.next_id, to: host.id(), resend_at: 0 });
    }

    fn wait(&mut self, routed: Routed) {
        self.waiting += 1;
        self.ways.entry(routed.shard).or_default().waiting.push(routed);
    }

    /// Sends on whatever has somewhere to go.
    pub fn advance(&mut self, host: &mut Host, shards: &mut Shards) {
        if self.waiting == 0 {
            return;
        }
        let now = host.clock();
        for (&shard, way) in self.ways.iter_mut().filter(|(_, way)| !way.waiting.is_empty()) {
            if let Some(local) = shards.get_mut(&shard).filter(|local| local.accepts()) {
                self.waiting -= way.waiting.len();
                way.silent_since = None;
                way.waiting
                    .drain(..)
                    .for_each(|routed| assert!(local.offer(routed.pending).is_none()));
                continue;
            }
            way.silent_since.get_or_insert(now);
            let Some(to) = way.target(host, shard, shards.get(&shard)) else { continue };
            self.waiting -= way.waiting.len();
            for routed in way.waiting.drain(..) {
                host.call(to, routed.id, Call::Request(routed.pending.request.clone()));
                let resend_at = now + RESEND_MS + u64::from(routed.pending.request.wait_ms());
                self.sent.insert(routed.id, Routed { to, resend_at, ..routed });
            }
        }
    }

    pub fn handle_answer(&mut self, host: &mut Host, from: NodeId, id: u64, answer: Answer) {
        let Some(routed) = self.sent.remove(&id) else { return };
        let way = self.ways.entry(routed.shard).or_default();
        (way.guess, way.silent_since, way.why) = (Some(from), None, None);
        host.pass_on(routed.pending.caller, routed.pending.settle(answer), from);
    }

    pub fn handle_declined(
        &mut self,
        host: &Host,
        from: NodeId,
        id: u64,
        leader: Option<NodeId>,
        why: Unknown,
        in_doubt: bool,
    ) {
        if self.sent.get(&id).is_none_or(|routed| routed.to != from) {
            return;
        }
        let mut routed = self.sent.remove(&id).expect("it was just found");
        routed.pending.caller.in_doubt |= in_doubt;
        let way = self.ways.entry(routed.shard).or_default();
        way.guess = leader.or_else(|| replica_after(host, routed.shard, from));
        // A first redirection is followed at once; replicas that point at each other are not.
        if leader.is_none() || way.why.is_some() {
            way.not_before = host.clock() + GUESS_EVERY_MS;
        }
        way.why = Some(why);
        self.wait(routed);
    }

    /// Takes back the sent requests that `is_lost`, to send them another way.
    fn recall(&mut self, host: &Host, is_lost: impl Fn(&Routed) -> bool) {
        let mut lost: Vec<_> =
            self.sent.extract_if(|_, routed| is_lost(routed)).map(|(_, routed)| routed).collect();
        lost.sort_unstable_by_key(|routed| routed.id);
        for mut routed in lost {
            routed.pending.caller.in_doubt = true;
            let way = self.ways.entry(routed.shard).or_default();
            if way.guess == Some(routed.to) {
                way.guess = replica_after(host, routed.shard, routed.to);
            }
            self.wait(routed);
        }
    }

    pub fn handle_peer_down(&mut self, host: &Host, node: NodeId) {
        self.recall(host, |routed| routed.to == node);
    }

    /// Resends, gives up, and hands reads to the witnesses.
    pub fn tick(&mut self, host: &mut Host, shards: &Shards) {
        let now = host.clock();
        let leader = |shard| shards.get(&shard).and_then(|local: &Shard| local.raft().leader());
        self.recall(host, |routed| {
            now >= routed.resend_at.min(routed.pending.caller.until)
                || leader(routed.shard).is_some_and(|it| it != routed.to)
        });
        for (&shard, way) in self.ways.iter_mut().filter(|(_, way)| !way.waiting.is_empty()) {
            let before = way.waiting.len();
            if way.silent_since.is_some_and(|since| now >= since + FALLBACK_AFTER_MS) {
                let reads =
                    way.waiting.extract_if(.., |routed| reads_epochs(&routed.pending.request));
                self.stranded.extend(reads.map(|routed| (shard, routed.pending)));
            }
            let local =
                shards.get(&shard).filter(|local| local.leads() || local.raft().leader().is_none());
            let why = local
                .map(|local| local.hindrance())
                .or_else(|| way.why.clone())
                .unwrap_or(Unknown::NoLeader { shard });
            let is_silent = way.silent_since.is_some_and(|since| now >= since + GIVE_UP_WAITS_MS);
            let is_late = |Routed { pending, .. }: &mut Routed| {
                now >= pending.caller.until || is_silent && pending.request.wait_ms() > 0
            };
            for late in way.waiting.extract_if(.., is_late) {
                host.reply(late.pending.caller, Err(why.clone().into()));
            }
            self.waiting -= before - way.waiting.len();
        }
    }

    pub fn next_deadline(&self, now: u64) -> u64 {
        let resting =
            self.ways.values().filter(|way| !way.waiting.is_empty() && way.not_before > now);
        if self.waiting == 0 {
            u64::MAX
        } else {
            resting.map(|way| way.not_before).min().unwrap_or(u64::MAX)
        }
    }
}

impl Way {
    fn target(&mut self, host: &Host, shard: ShardId, local: Option<&Shard>) -> Option<NodeId> {
        let (now, own) = (host.clock(), host.id());
        if now < self.not_before {
            return None;
        }
        let is_usable = |node: &NodeId| *node != own && !host.peers.is_down(now, *node);
        if let Some(leader) = local.and_then(|local| local.raft().leader()) {
            return Some(leader).filter(is_usable);
        }
        if let Some(guess) = self.guess.filter(is_usable).filter(|_| local.is_none()) {
            return Some(guess);
        }
        // A replica that is placed here will hear of the next leader; any other has to ask around.
        let placement = host.witness.placement(shard);
        if local.is_some() && placement.nodes().any(|node| node == own) {
            return None;
        }
        let preferred = host
            .witness
            .roster()
            .planned(shard)
            .first()
            .filter(|node| placement.voters.contains(node));
        self.guess = self
            .guess
            .into_iter()
            .chain(preferred.copied())
            .chain(placement.nodes())
            .find(is_usable);
        self.guess
    }
}

fn replica_after(host: &Host, shard: ShardId, node: NodeId) -> Option<NodeId> {
    let placement = host.witness.placement(shard);
    let usable = || {
        placement.nodes().filter(|it| *it != host.id() && !host.peers.is_down(host.clock(), *it))
    };
    usable().filter(|it| *it > node).min().or_else(|| usable().min())
}

fn reads_epochs(request: &Request) -> bool {
    matches!(request, Request::Committee { .. } | Request::Chain { .. })
}
