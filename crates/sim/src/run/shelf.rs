//! Runs with a shelf. Either store may be down, and one of them also forgets and lies.
//!
//! The checker allows nothing for any of that. In the end the sound store is emptied too, once the nodes have
//! mended the other, and every certificate is asked for again.
//!
//! In some seeds both stores also lose young packs, while the nodes rot. Each record then still has a good copy
//! somewhere, so a certificate that the checker misses shows that the last one was deleted.

use super::{PATIENCE_MS, Run};
use crate::faults::{inspect, smash};
use crate::{Stores, World, pick};
use bytes::Bytes;
use quorate_core::LOG_DIR;
use quorate_protocol::ShardId;
use quorate_store::Scrub;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use strum::VariantArray;

#[derive(Debug, Clone, Copy, VariantArray)]
enum Mishap {
    Down,
    Emptied,
    Altered,
    Swapped,
    DropsPuts,
    Mended,
}

/// How long each shard's longest log was at recent moments.
pub(super) type Growth = BTreeMap<ShardId, VecDeque<(u64, u64)>>;

impl Run {
    /// Only a pack that is well within the window is lost, since no node can have begun to drop that.
    fn lose_young_packs(&mut self) {
        let (Some(growth), world) = (&mut self.growth, &mut self.world) else { return };
        let (now, window_ms) = (world.now(), world.scenario.shelf_window_ms.unwrap_or(0));
        for shard in 0..world.scenario.shards {
            let replicas = world.ids().filter_map(|id| world.core(id)).flat_map(|it| it.replicas());
            let last = replicas.filter(|it| it.0 == shard).map(|it| it.1.last_index()).max();
            let lengths = growth.entry(shard).or_default();
            lengths.push_back((now, last.unwrap_or(0).max(lengths.back().map_or(0, |it| it.1))));
            while lengths.pop_front_if(|(at, _)| *at + window_ms / 2 < now).is_some() {}
            if world.rng.random_bool(0.02) {
                let lost = world.stores.lose_leaves(world, shard, lengths[0].1 + 1);
                self.load.client.summary.add("shelf", "lost_in_both", lost as u64);
            }
        }
    }

    /// While the stores are down, every node's oldest checkpoints are damaged, and so is an entry that has a pack.
    pub(super) fn prove_last_copies(&mut self) {
        self.await_health();
        // A replica that its shard has left need not finish its copy, and lingers for a while.
        let to_copy = |world: &World, id| world.metrics(id).map_or(0, |it| it.entries_to_copy);
        let before = Vec::from_iter(self.world.ids().map(|id| (id, to_copy(&self.world, id))));
        let (world, summary) = (&mut self.world, &mut self.load.client.summary);
        world.stores.both.iter().for_each(|it| it.is_down.store(true, Relaxed));
        let led = world.ids().filter_map(|id| world.core(id)).flat_map(|it| it.shelves_led());
        let packed = BTreeMap::from_iter(led.map(|(shard, it)| (u64::from(shard), it.needed())));
        for id in world.ids().filter(|id| world.is_up(*id)) {
            let disk = &world.machines[id as usize].disk;
            let Some(store) = inspect(disk, LOG_DIR) else { continue };
            for (&group, packed) in &packed {
                let newest = store.stored_checkpoint_index(group).unwrap_or(0);
                let base = store.checkpoint_up_to(group, 0).ok().flatten();
                let base = base.filter(|it| it.index < newest);
                let has_base = base.is_some_and(|it| smash(disk, ".checkpoint", &it.bytes));
                let last = packed.clone().next_back().filter(|index| *index <= newest);
                let entry = last.and_then(|index| store.entry(group, index).ok());
                let has_entry = entry.is_some_and(|it| smash(disk, ".log", &it));
                summary.add("shelf", "smashed_bases", has_base.into());
                summary.add("shelf", "smashed_entries", has_entry.into());
            }
        }
        let until = world.now() + Scrub::default().every_ms + 20_000;
        while world.now() < until {
            world.sleep(200);
            assert!(
                before.iter().all(|&(id, entries)| to_copy(world, id) <= entries),
                "damage has cost a node its history"
            );
        }
        self.mend_shelf();
        self.await_health();
        // Nothing was asked meanwhile.
        self.load.client.served_at.values_mut().for_each(|at| *at = self.world.now());
        self.prove_memory();
        self.await_repairs();
    }

    pub(super) fn order_shelf(&mut self) {
        if let Some(window_ms) = self.world.scenario.shelf_window_ms {
            let order = Stores::order(self.load.orders.roster.version(), window_ms);
            self.load.orders.give_alone(&mut self.world, &mut self.load.client, order);
        }
    }

    pub(super) fn tend_shelf(&mut self) {
        self.lose_young_packs();
        let world = &mut self.world;
        if world.scenario.shelf_window_ms.is_none() || !world.rng.random_bool(0.02) {
            return;
        }
        let mishap = if world.rng.random() {
            Mishap::Mended
        } else {
            pick(&mut world.rng, Mishap::VARIANTS)
        };
        self.load.client.summary.note("shelf", mishap);
        let liar = world.stores.both[world.scenario.shards as usize % 2].clone();
        let packs = liar.objects().clone().into_iter().filter(|it| !it.0.ends_with("label"));
        match (mishap, &packs.choose_multiple(&mut world.rng, 2)[..]) {
            (Mishap::Down, _) => {
                world.stores.both[world.rng.random_range(0..2)].is_down.store(true, Relaxed)
            }
            (Mishap::Emptied, _) => liar.objects().clear(),
            (Mishap::Altered, [(name, object), ..]) => {
                let mut altered = object.to_vec();
                let at = world.rng.random_range(0..object.len());
                altered[at] ^= 1;
                // A store with checksums of its own fails the read.
                if at % 2 == 0 {
                    liar.unreadable().insert(name.clone());
                    self.load.client.summary.add("shelf", "unreadable", 1);
                }
                liar.objects().insert(name.clone(), Bytes::from(altered));
            }
            (Mishap::Swapped, [(name, _), (_, other)]) => {
                _ = liar.objects().insert(name.clone(), other.clone())
            }
            (Mishap::Altered | Mishap::Swapped, _) => {}
            (Mishap::DropsPuts, _) => liar.drops_puts.store(true, Relaxed),
            (Mishap::Mended, _) => self.mend_shelf(),
        }
    }

    pub(super) fn mend_shelf(&mut self) {
        for store in &self.world.stores.both {
            store.is_down.store(false, Relaxed);
            store.drops_puts.store(false, Relaxed);
        }
        self.world.stores.label();
    }

    pub(super) fn prove_shelf(&mut self) {
        let Some(window_ms) = self.world.scenario.shelf_window_ms else { return };
        let (began_at, shards) = (self.world.now(), self.world.scenario.shards as usize);
        let [liar, sound] = [shards, shards + 1].map(|it| self.world.stores.both[it % 2].clone());
        let is_mended = |run: &Self| {
            let listed =
                run.world.ids().filter_map(|id| run.world.core(id)).flat_map(|it| it.shelves_led());
            let shelf = run.world.stores.shelf(&Default::default());
            listed.into_iter().all(|(shard, shelving)| {
                let find =
                    |from| shelf.find(shard, &shelving.list, from).expect("one store is sound");
                let mut packs =
                    std::iter::successors(find(shelving.kept_from), |it| find(it.last + 1));
                packs.all(|pack| shelf.scrub(shard, pack).bad.is_empty())
            })
        };
        while self.world.now() < began_at + 2 * window_ms || !is_mended(self) {
            assert!(self.world.now() < began_at + 2 * PATIENCE_MS, "the store was not mended");
            (0..50).for_each(|_| self.tick());
        }
        let metrics = Vec::from_iter(self.world.ids().filter_map(|id| self.world.metrics(id)));
        let summary = &mut self.load.client.summary;
        summary.add("shelf", "packs", liar.objects().len() as u64 - 1);
        summary.add("shelf", "mended", metrics.iter().map(|it| it.shelf_mended).sum());
        sound.lose_packs();
        self.prove_memory();
        let fetches =
            self.world.ids().filter_map(|id| self.world.metrics(id)).map(|it| it.shelf_fetches);
        self.load.client.summary.add("shelf", "fetches", fetches.sum());
    }
}
