//! An object that its store cannot read holds up no other.

use super::{SHELVED_MS, WINDOW_MS, ordered};
use crate::script::Script;
use quorate_sim::Stores;
use std::sync::atomic::Ordering::Relaxed;

const LONG_WINDOW_MS: u64 = 86_400_000;

/// All its packs are young, and the scrubber is in no hurry.
fn with_packs() -> Script {
    let mut script = ordered(3, None);
    script.add_history(0, 12);
    script.world.sleep(SHELVED_MS);
    script.order(0, Stores::order(1, LONG_WINDOW_MS)).unwrap();
    script.world.sleep(2000);
    script
}

fn packs(script: &Script, store: usize) -> Vec<String> {
    let objects = script.world.stores.both[store].objects();
    objects.keys().filter(|it| it.contains("/0/")).cloned().collect()
}

#[test]
fn unreadable_copies_are_put_again_and_the_nodes_go_on_dropping_entries() {
    let mut script = with_packs();
    let old = packs(&script, 0);
    script.add_history(0, 3);
    script.await_that("they are packed", |it| packs(it, 0).len() > old.len() + 1);
    script.world.sleep(2000);
    let (packed, store) = (script.last_packed(), script.world.stores.both[0].clone());
    assert!(script.stored(0).first_index(0) <= packed);
    let young = packs(&script, 0).into_iter().filter(|it| !old.contains(it));
    store.unreadable().extend(young);
    script.order(0, Stores::order(2, WINDOW_MS)).unwrap();
    script.add_history(0, 3);
    script.world.sleep(3 * SHELVED_MS);
    assert!((0..3).all(|node| script.stored(node).first_index(0) > packed));
}

#[test]
fn an_emptied_store_is_filled_past_a_pack_that_the_other_cannot_read() {
    // With three packs to a table, the third lists the two before it.
    for (rotten, unreachable) in [(0, 1), (2, 3)] {
        let mut script = with_packs();
        let (all, [emptied, other]) = (packs(&script, 1), script.world.stores.both.clone());
        assert!(all.len() > 9);
        script.cut_power(&[0, 1, 2]);
        emptied.lose_packs();
        other.unreadable().insert(all[rotten].clone());
        script.start(&[0, 1, 2]);
        script.world.sleep(60_000);
        let filled = packs(&script, 0);
        let lacking = Vec::from_iter(all.iter().filter(|it| !filled.contains(it)));
        assert!(lacking.len() <= unreachable, "{} of {} are lacking", lacking.len(), all.len());
        assert!(script.has_history_at_risk());

        other.unreadable().clear();
        script.await_that("the store is filled", |it| !it.has_history_at_risk());
        assert!(all.iter().all(|it| emptied.objects().contains_key(it)));
    }
}

#[test]
fn an_unreadable_flag_is_put_again() {
    let mut script = with_packs();
    let store = script.world.stores.both[0].clone();
    let flag = packs(&script, 0)[0].split_once("/0/").unwrap().0.to_owned() + "/0.flag";
    store.objects().insert(flag.clone(), "rot".into());
    store.unreadable().insert(flag);
    script.await_that("it is put again", |_| store.unreadable().is_empty());
    script.await_that("all is well", |it| !it.has_history_at_risk());
}

#[test]
fn a_store_that_denies_every_pack_gets_few_puts_and_is_soon_trusted_again() {
    let mut script = with_packs();
    let store = script.world.stores.both[0].clone();
    let before = store.puts.load(Relaxed);
    store.denies_packs.store(true, Relaxed);
    script.add_history(0, 1);
    script.world.sleep(1_200_000);
    let puts = store.puts.load(Relaxed) - before;
    // Three old packs, each with the flag, and the new one from each follower, after each of eight rests.
    assert!(puts <= 80 && script.has_history_at_risk(), "{puts} puts");
    store.denies_packs.store(false, Relaxed);
    script.world.sleep(30_000);
    assert!(!script.has_history_at_risk());
}
