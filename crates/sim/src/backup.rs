//! `fleet backup` and `cluster restore`, on simulated disks.
//!
//! The floors, and the cutting of the logs and the ledgers, are the shipped code. Only the copying
//! of files is done here.

use crate::World;
use quorate_core::{BackedUp, Cut, LOG_DIR};
use quorate_protocol::proof::Chain;
use quorate_protocol::{Millis, NodeId, Reply, Request};
use quorate_store::{Disk, Options, SimDisk, Store};
use quorate_witness::{STORE_DIR, StoredLedgers};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The logs and ledgers of a whole fleet.
pub struct Backup {
    taken_ms: Millis,
    /// By the node that they came from.
    logs: BTreeMap<NodeId, Log>,
    ledgers: StoredLedgers,
}

struct Log {
    disk: SimDisk,
    shards: Vec<(Cut, BackedUp)>,
}

impl Backup {
    /// Reads each shard's floor through `via`, and copies the shard from there, or else from another
    /// ready node that has come as far. Nothing, unless some node has witnessed all that those logs hold.
    pub fn take(world: &mut World, via: NodeId) -> Option<Self> {
        let (taken_ms, shards) = (world.time_of_day(), world.scenario.shards);
        let floor = |shard| match world.call(via, Request::Progress { shard }) {
            Ok(Reply::Progress(floor)) => Some(floor),
            _ => None,
        };
        let floors: Vec<_> = (0..shards).map(floor).collect::<Option<_>>()?;
        let (mut logs, mut heads) = (BTreeMap::new(), Vec::new());
        for (shard, floor) in (0..).zip(floors) {
            let (id, cut, read) = [via].into_iter().chain(world.ids()).find_map(|id| {
                let core = world.core(id).filter(|core| core.metrics().ready)?;
                let cut = core.pin_files().cuts.into_iter().find(|cut| cut.shard == shard)?;
                let store = Log::of(world, id).open();
                let read = BackedUp::read(&store, &world.charter, &world.first_roster, cut);
                let read = read.expect("a ready node's files hold its cut");
                read.reaches(floor).then_some((id, cut, read))
            })?;
            let log = logs.entry(id).or_insert_with(|| Log::of(world, id));
            heads.push(read.ledger_head());
            log.shards.push((cut, read));
        }
        let open =
            |disk| StoredLedgers::open(Arc::new(copy(disk, STORE_DIR)), world.scenario.shards);
        let ledgers =
            world.machines.iter().filter_map(|it| open(&it.disk).ok()).find(|ledgers| {
                (0..)
                    .zip(&heads)
                    .all(|(shard, head)| ledgers.holds(shard, *head).is_ok_and(|it| it))
            })?;
        Some(Self { taken_ms, logs, ledgers })
    }

    /// Fills the empty disks of a new fleet. Returns those of `chains` that were taken whole.
    pub fn restore(mut self, world: &mut World, chains: &[Arc<Chain>]) -> Vec<Arc<Chain>> {
        world.appoint_stand_ins();
        let (mut ends, mut taken) = (BTreeMap::new(), Vec::new());
        let mut shards = self.logs.values().flat_map(|log| &log.shards);
        let roster = shards.find_map(|(_, shard)| shard.roster()).expect(SOUND).clone();
        for log in self.logs.values_mut() {
            let mut store = log.open();
            let is_kept = |group| log.shards.iter().any(|(cut, _)| cut.group() == group);
            let others = Vec::from_iter(store.groups().filter(|group| !is_kept(*group)));
            others.into_iter().for_each(|group| store.drop_group(group));
            for (cut, shard) in &mut log.shards {
                shard
                    .declare_restored(&mut store, &roster, self.taken_ms..world.time_of_day())
                    .expect(SOUND);
                for chain in chains {
                    let name = chain.links[0].epoch().committee();
                    let held = shard.epoch(name).map_or(0, |epoch| epoch.number() as usize);
                    let proves = |link: &Arc<_>| {
                        shard.prove(&mut store, link, &chain.births).expect(SOUND).is_ok()
                    };
                    if name.shard(world.scenario.shards) == cut.shard
                        && chain.links.iter().skip(held).all(proves)
                    {
                        taken.push(chain.clone());
                    }
                }
                ends.insert(cut.shard, shard.ledger());
            }
            store.flush().expect(SOUND);
        }
        let ends = Vec::from_iter(ends.into_values());
        for (id, machine) in (0..).zip(&world.machines) {
            machine.disk.set_capacity(u64::MAX);
            let disk = Arc::new(machine.disk.clone());
            if let Some(own) = self.logs.get(&id) {
                disk.restore(&copy(&own.disk, LOG_DIR).snapshot());
            }
            let (mut store, _) = Store::open(disk, LOG_DIR, Options::default()).expect(SOUND);
            for (_, log) in self.logs.iter().filter(|(source, _)| **source != id) {
                for (cut, _) in
                    log.shards.iter().filter(|(cut, _)| roster.planned(cut.shard).contains(&id))
                {
                    store.copy_group(&log.open(), cut.group()).expect(SOUND);
                }
            }
            self.ledgers.copy_to(Arc::new(machine.disk.clone()), &ends).expect(SOUND);
        }
        taken
    }
}

const SOUND: &str = "a backup's disks do not fail";

impl Log {
    fn of(world: &World, id: NodeId) -> Self {
        let disk = copy(&world.machines[id as usize].disk, LOG_DIR);
        Self { disk, shards: Vec::new() }
    }

    fn open(&self) -> Store {
        Store::open(Arc::new(self.disk.clone()), LOG_DIR, Options::default()).expect(SOUND).0
    }
}

/// A new disk with one directory of another.
fn copy(from: &SimDisk, dir: &str) -> SimDisk {
    let (source, to) = (SimDisk::new(0), SimDisk::new(0));
    // The running disk may have been told to fail.
    source.restore(&from.snapshot());
    for name in source.list(dir).expect(SOUND) {
        let path = format!("{dir}/{name}");
        let copy_file = || {
            let (old, new) = (source.open(&path)?, to.create(&path)?);
            let mut bytes = vec![0; old.size()? as usize];
            old.read_at(0, &mut bytes)?;
            new.write_at(0, &bytes)?;
            new.sync()
        };
        copy_file().expect(SOUND);
    }
    to.sync_dir(dir).expect(SOUND);
    to
}
