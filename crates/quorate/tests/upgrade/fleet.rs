//! The nodes of a fleet's fixture in one thread, on simulated disks and a clock of their own.

use crate::desk::Desk;
use quorate_core::{Now, Opened, Settings, Stop, Tuning};
use quorate_crypto::{Algorithm, BulkVerifier, Hash, SecretKey};
use quorate_node::config::{read_charter, read_json};
use quorate_protocol::fleet::Charter;
use quorate_protocol::{Answer, Failure, Millis, Name, NodeId, Reply, Request, admit};
use quorate_store::{Disk, SimDisk};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const STEP_MS: u64 = 10;
const DOWNTIME_MS: Millis = 60_000;
const PATIENCE_MS: u64 = 120_000;

pub fn key_of(owner: &str, algorithm: Algorithm) -> SecretKey {
    SecretKey::from_bytes(algorithm, &Hash::of(owner.as_bytes()).0).unwrap()
}

/// What the nodes answered just before they stopped.
#[derive(Deserialize)]
pub struct Recorded {
    pub network: Value,
    pub committees: Vec<Value>,
    /// Each shard's outcomes. Version 1 has none.
    #[serde(default)]
    pub feeds: Vec<Vec<Value>>,
    /// The committees whose references were held. Versions before 4 have none.
    #[serde(default)]
    pub held: Vec<Name>,
    /// Committees with rules and the newer kinds of key. Versions before 6 have none.
    #[serde(default)]
    pub ruled: Vec<Value>,
    /// Committees that reports have frozen. The same.
    #[serde(default)]
    pub reporting: Vec<Value>,
    /// Committees that an unfinished revocation holds. Versions before 7 have none.
    #[serde(default)]
    pub revoking: Vec<Value>,
    /// Committees with a policy and stoppers. Versions before 8 have none.
    #[serde(default)]
    pub paying: Vec<Value>,
    pub key_owners: BTreeMap<NodeId, String>,
    stopped_ms: Millis,
}

pub struct Fleet {
    pub version: u32,
    pub charter: Arc<Charter>,
    pub recorded: Arc<Recorded>,
    pub disks: BTreeMap<NodeId, SimDisk>,
    running: BTreeMap<NodeId, Opened>,
    /// The nodes that a failed write has stopped.
    pub crashed: Vec<NodeId>,
    /// So a node may have to mend its ledgers, and then start anew.
    pub is_damaged: bool,
    /// The node that has a peer's segment. It may set that aside, or the one before it.
    pub foreign: Option<NodeId>,
    elapsed_ms: u64,
    starts: u64,
}

impl Fleet {
    /// With every node stopped.
    pub fn unpack(version: u32) -> Self {
        let desk = Desk::new();
        desk.ok(&format!("tar xJf '{FIXTURES}/v{version}-fleet/fleet.tar.xz'"));
        let recorded: Recorded = read_json(&desk.path("answers.json")).unwrap();
        let load = |&id: &NodeId| {
            let disk = SimDisk::new(id.into());
            for store in ["log", "witness"] {
                for entry in fs::read_dir(desk.path(&format!("nodes/{id}/{store}"))).unwrap() {
                    let entry = entry.unwrap();
                    let file = disk.create(&format!("{store}/{}", entry.file_name().display()));
                    let file = file.unwrap();
                    file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
                    file.sync().unwrap();
                }
                disk.sync_dir(store).unwrap();
            }
            (id, disk)
        };
        Self {
            version,
            charter: Arc::new(read_charter(&desk.path("charter.json")).unwrap()),
            disks: recorded.key_owners.keys().map(load).collect(),
            recorded: Arc::new(recorded),
            running: BTreeMap::new(),
            crashed: Vec::new(),
            is_damaged: false,
            foreign: None,
            elapsed_ms: 0,
            starts: 0,
        }
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.disks.keys().copied().collect()
    }

    pub fn now(&self) -> Now {
        let wall_ms = self.recorded.stopped_ms + DOWNTIME_MS + self.elapsed_ms;
        Now { monotonic_ms: self.elapsed_ms, wall_ms, micros: 0 }
    }

    pub fn start(&mut self, id: NodeId) {
        self.starts += 1;
        let settings = Settings {
            data: Default::default(),
            stand_ins: Default::default(),
            id,
            key: key_of(&self.recorded.key_owners[&id], Algorithm::Ed25519),
            charter: self.charter.clone(),
            contacts: self.ids().into_iter().filter(|other| *other != id).collect(),
            seed: self.starts,
            // Replicas compare their states at each checkpoint.
            tuning: Tuning { checkpoint_ms: 1000, ..Tuning::default() },
        };
        let disk = Arc::new(self.disks[&id].clone());
        match Opened::open(settings, disk, Arc::default(), self.now()) {
            Ok(core) => drop(self.running.insert(id, core)),
            Err(stop) => self.note_crash(id, stop),
        }
    }

    pub fn start_all(&mut self) {
        self.ids().into_iter().for_each(|id| self.start(id));
    }

    pub fn cut_power(&mut self, id: NodeId) {
        self.running.remove(&id);
        self.crashed.retain(|other| *other != id);
        self.disks[&id].power_loss();
    }

    fn note_crash(&mut self, id: NodeId, stop: Stop) {
        assert!(matches!(stop, Stop::Disk(_)), "node {id} stopped: {stop}");
        self.running.remove(&id);
        self.crashed.push(id);
    }

    fn step(&mut self) -> Option<Answer> {
        self.elapsed_ms += STEP_MS;
        let (now, mut answer) = (self.now(), None);
        for id in self.ids() {
            let Some(mut core) = self.running.remove(&id) else { continue };
            let output = match core.step(now) {
                Ok(output) => output,
                Err(Stop::Mended) if self.is_damaged => {
                    self.start(id);
                    continue;
                }
                Err(stop) => {
                    self.note_crash(id, stop);
                    continue;
                }
            };
            output.jobs.into_iter().for_each(|job| core.handle_done(now, job.run()));
            for (to, frame) in output.frames {
                match self.running.get_mut(&to) {
                    Some(peer) => peer.handle_frame(now, id, frame),
                    None => core.with_core(|it| it.handle_peer_down(now, to)),
                }
            }
            answer = output.responses.into_iter().map(|(_, it)| it.answer).next().or(answer);
            self.running.insert(id, core);
        }
        answer
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| drop(self.step()));
    }

    /// Runs until every node holds the shards that it held before, and has caught up.
    pub fn settle(&mut self) {
        let give_up_at = self.elapsed_ms + PATIENCE_MS;
        let replicas = (self.charter.shards * self.charter.replicas) as usize;
        loop {
            self.run(500);
            assert_eq!(self.crashed, [0; 0], "a node stopped");
            let all: Vec<_> = self.running.values().map(Opened::metrics).collect();
            let held: usize = all.iter().map(|it| it.shards).sum();
            if held >= replicas && all.iter().all(|it| it.ready && it.witness_sure) {
                break;
            }
            assert!(self.elapsed_ms < give_up_at, "the fleet does not settle: {all:#?}");
        }
        // Peers would refill a store that was set aside, and hide that it could not be read.
        for (&id, disk) in &self.disks {
            for (path, _) in disk.files().into_iter().filter(|it| it.0.contains(".aside")) {
                let is_excused = self.foreign == Some(id) && path.ends_with(".log.aside");
                assert!(is_excused, "{path} of node {id} was set aside");
            }
        }
    }

    /// Lets each node's scrubber read all its files, and counts what was repaired since it started.
    pub fn scrub(&mut self) -> u64 {
        self.run(60_000);
        let all: Vec<_> = self.running.values().map(|core| core.metrics().health).collect();
        assert!(all.iter().all(|it| it.scrub_passes > 0 && it.damaged == 0), "{all:#?}");
        all.iter().map(|it| it.repaired).sum()
    }

    /// Asks again for as long as the outcome is unknown.
    pub fn answer(&mut self, request: &Request) -> Answer {
        let give_up_at = self.elapsed_ms + PATIENCE_MS;
        loop {
            let verified = admit(vec![request.clone()], &BulkVerifier::default()).next().unwrap();
            let now = self.now();
            self.running.values_mut().next().unwrap().handle_request(now, 0, verified.unwrap());
            let answer = (0..PATIENCE_MS / STEP_MS).find_map(|_| self.step());
            match answer.expect("every request is answered") {
                Err(Failure::Unknown(_)) if self.elapsed_ms < give_up_at => self.run(100),
                answer => return answer,
            }
        }
    }

    #[track_caller]
    pub fn ask(&mut self, request: Request) -> Reply {
        self.answer(&request).unwrap_or_else(|why| panic!("{why}: {request:?}"))
    }
}
