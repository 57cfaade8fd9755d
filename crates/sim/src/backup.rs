//! `fleet backup` and `cluster restore`, on simulated disks.
//!
//! Cutting the logs and the ledgers is the shipped code. Only the copying of files is done here.

use crate::World;
use quorate_core::{BackedUp, Cut, LOG_DIR};
use quorate_protocol::proof::Chain;
use quorate_protocol::{Millis, NodeId};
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
    /// The members of each of those shards, one after the other.
    members: Vec<NodeId>,
}

impl Backup {
    /// Nothing, unless every node is ready and one of them has witnessed all that the logs hold.
    pub fn take(world: &World) -> Option<Self> {
        let ready = |id| world.core(id).filter(|core| core.metrics().ready);
        let cores: Vec<_> = world.ids().map(ready).collect::<Option<_>>()?;
        let cuts = (0..)
            .zip(cores)
            .flat_map(|(id, it)| it.pin_files().cuts.into_iter().map(move |cut| (id, cut)));
        let cuts: Vec<(NodeId, Cut)> = cuts.collect();
        let (mut logs, mut heads) = (BTreeMap::new(), Vec::new());
        for shard in 0..world.scenario.shards {
            let own = cuts.iter().filter(|(_, cut)| cut.shard == shard);
            let &(id, cut) = own.max_by_key(|(_, cut)| cut.index)?;
            let source = &world.machines[id as usize].disk;
            let log = logs.entry(id).or_insert_with(|| Log {
                disk: copy(source, LOG_DIR),
                shards: Vec::new(),
                members: Vec::new(),
            });
            log.members.extend(world.replica(id, shard)?.membership()?.members());
            let read = BackedUp::read(&log.open(), &world.charter, &world.first_roster, cut);
            let read = read.expect("a ready node's files hold its cut");
            // The command waits until every shard has served.
            heads.push(Some(read.ledger_head()).filter(|head| head.length > 0)?);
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
        Some(Self { taken_ms: world.time_of_day(), logs, ledgers })
    }

    /// Fills the empty disks of a new fleet. Returns those of `chains` that were taken whole.
    pub fn restore(mut self, world: &mut World, chains: &[Arc<Chain>]) -> Vec<Arc<Chain>> {
        world.appoint_stand_ins();
        let (mut heads, mut taken) = (BTreeMap::new(), Vec::new());
        for log in self.logs.values_mut() {
            let mut store = log.open();
            let is_kept = |group| log.shards.iter().any(|(cut, _)| cut.group() == group);
            let others = Vec::from_iter(store.groups().filter(|group| !is_kept(*group)));
            others.into_iter().for_each(|group| store.drop_group(group));
            for (cut, shard) in &mut log.shards {
                heads.insert(cut.shard, shard.ledger_head());
                shard
                    .declare_restored(&mut store, self.taken_ms..world.time_of_day())
                    .expect(SOUND);
                for chain in chains {
                    let name = chain.links[0].epoch().committee();
                    let held = shard.epoch(name).map_or(0, |epoch| epoch.number() as usize);
                    let proves = |link: &Arc<_>| {
                        shard.prove(&mut store, Arc::clone(link)).expect(SOUND).is_ok()
                    };
                    if name.shard(world.scenario.shards) == cut.shard
                        && chain.links.iter().skip(held).all(proves)
                    {
                        taken.push(chain.clone());
                    }
                }
            }
            store.flush().expect(SOUND);
        }
        let heads = Vec::from_iter(heads.into_values());
        for (id, machine) in (0..).zip(&world.machines) {
            machine.disk.set_capacity(u64::MAX);
            let shared = |log: &Log| log.members.iter().filter(|it| **it == id).count();
            let closest =
                self.logs.values().filter(|log| shared(log) > 0).max_by_key(|log| shared(log));
            if let Some(log) = self.logs.get(&id).or(closest) {
                machine.disk.restore(&copy(&log.disk, LOG_DIR).snapshot());
            }
            self.ledgers.copy_to(Arc::new(machine.disk.clone()), &heads).expect(SOUND);
        }
        taken
    }
}

const SOUND: &str = "a backup's disks do not fail";

impl Log {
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
