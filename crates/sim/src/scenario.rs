//! What a seed chooses before the run begins.

use quorate_crypto::{BulkVerifier, SecretKey};
use quorate_replica::Tuning;
use quorate_rules::fleet::{Charter, Node};
use quorate_rules::{Config, Limits, Member, NodeId, Nonce};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::sync::{Arc, LazyLock, OnceLock};

pub(crate) const OPERATORS: usize = 64;

/// Deriving keys and their tables would otherwise be most of a run, so all runs share them.
static KEYS: [OnceLock<SecretKey>; 1024] = [const { OnceLock::new() }; 1024];
pub(crate) static VERIFIER: LazyLock<Arc<BulkVerifier>> = LazyLock::new(Arc::default);

fn key(number: usize) -> &'static SecretKey {
    KEYS[number].get_or_init(|| {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&(number as u64).to_le_bytes());
        SecretKey::from_seed(seed)
    })
}

/// An operator's key, and their entry as a member. Operator 0 is the whole fleet committee.
pub fn operator(number: usize) -> (&'static SecretKey, Member) {
    assert!(number < OPERATORS, "there are {OPERATORS} operators");
    let key = key(number);
    (key, Member::voter(format!("op{number}").parse().expect("a valid name"), key.public_key()))
}

pub fn node_key(id: NodeId) -> &'static SecretKey {
    key(OPERATORS + id as usize)
}

pub(crate) fn node(id: NodeId) -> Node {
    let (key, zone) = (node_key(id).public_key(), format!("zone{}", id % 3));
    Node {
        id,
        key,
        peer_address: format!("host{id}:1"),
        client_address: format!("host{id}:2"),
        zone,
    }
}

/// How many disks may be lost at once, and so which promises hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Losses {
    /// A minority of any shard, while any number of nodes crash. Everything acknowledged survives.
    OfAShard,
    /// A minority of the fleet, crashed nodes included. Epochs survive; decisions may not.
    OfTheFleet,
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub nodes: u32,
    pub replicas: u32,
    pub shards: u32,
    pub losses: Losses,
    pub changes_roster: bool,
    pub retention_ms: Option<u64>,
    pub tuning: Tuning,
    pub limits: Limits,
    /// The longest that a frame or a sync usually takes.
    pub latency_ms: u64,
    pub sync_ms: u64,
    /// The share of frames that are lost, and as many again that are repeated late.
    pub loss: f64,
    /// Whether a connection to a dead node is refused, rather than met with silence.
    pub refusals: bool,
    pub committees: usize,
    pub duration_ms: u64,
    pub fault_every_ms: u64,
}

impl Scenario {
    /// A quiet network with default settings.
    pub fn calm(nodes: u32, replicas: u32, shards: u32) -> Self {
        Self {
            nodes,
            replicas,
            shards,
            losses: Losses::OfAShard,
            changes_roster: false,
            retention_ms: None,
            tuning: Tuning { disk_reserve_bytes: 16 << 10, ..Tuning::default() },
            limits: Limits::default(),
            latency_ms: 1,
            sync_ms: 1,
            loss: 0.0,
            refusals: true,
            committees: 1,
            duration_ms: 0,
            fault_every_ms: 1000,
        }
    }

    pub fn draw(rng: &mut impl Rng) -> Self {
        fn pick<T: Copy>(rng: &mut impl Rng, options: &[T]) -> T {
            *options.choose(rng).expect("there are options")
        }
        let losses = pick(rng, &[Losses::OfAShard, Losses::OfAShard, Losses::OfTheFleet]);
        let (nodes, replicas) = match losses {
            Losses::OfAShard => {
                pick(rng, &[(3, 3), (4, 3), (5, 5), (5, 5), (6, 3), (7, 5), (10, 5)])
            }
            Losses::OfTheFleet => pick(rng, &[(5, 3), (7, 3), (7, 3), (9, 3), (11, 5)]),
        };
        let mut calm = Self::calm(nodes, replicas, rng.random_range(1..=3));
        calm.tuning.pace_ms = pick(rng, &[0, 1, 3, 10]);
        calm.tuning.checkpoint_bytes = pick(rng, &[500, 5000, 2 << 20]);
        calm.tuning.checkpoint_ms = pick(rng, &[300, 2000, 30_000]);
        calm.tuning.heal_after_ms = pick(rng, &[1500, 60_000]);
        calm.tuning.segment_bytes = pick(rng, &[8 << 10, 64 << 10, 64 << 20]);
        calm.tuning.consensus.append_bytes = pick(rng, &[2 << 10, 256 << 10]);
        calm.tuning.consensus.tail_bytes = pick(rng, &[0, 256 << 10]);
        calm.tuning.consensus.apply_bytes = pick(rng, &[1, 256 << 10]);
        calm.limits.open_per_member = pick(rng, &[2, 100_000, 100_000]);
        Self {
            losses,
            changes_roster: losses == Losses::OfAShard && rng.random_bool(0.3),
            retention_ms: pick(rng, &[None, None, None, Some(2000)]),
            latency_ms: pick(rng, &[1, 1, 5, 40]),
            sync_ms: pick(rng, &[1, 1, 10, 50]),
            loss: pick(rng, &[0.0, 0.0, 0.01, 0.05]),
            refusals: rng.random(),
            committees: rng.random_range(1..=3),
            duration_ms: rng.random_range(5000..15_000),
            fault_every_ms: pick(rng, &[200, 600, 1500]),
            ..calm
        }
    }

    pub(crate) fn charter(&self) -> Charter {
        Charter {
            retention_ms: self.retention_ms,
            nonce: Nonce::ZERO,
            shards: self.shards,
            replicas: self.replicas,
            limits: self.limits,
            fleet: Config::new(vec![operator(0).1], 1),
            nodes: (0..self.nodes).map(node).collect(),
        }
    }
}
