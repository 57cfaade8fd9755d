//! Runs with a shelf. Either store may be down, and one of them also forgets and lies.
//!
//! The checker allows nothing for any of that. In the end the sound store is emptied too, once the nodes have
//! mended the other, and every certificate is asked for again.

use super::{PATIENCE_MS, Run};
use crate::{Stores, pick};
use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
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

impl Run {
    pub(super) fn order_shelf(&mut self) {
        if let Some(window_ms) = self.world.scenario.shelf_window_ms {
            let order = Stores::order(self.load.orders.roster.version(), window_ms);
            self.load.orders.give_alone(&mut self.world, &mut self.load.client, order);
        }
    }

    pub(super) fn tend_shelf(&mut self) {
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
                altered[world.rng.random_range(0..object.len())] ^= 1;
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
