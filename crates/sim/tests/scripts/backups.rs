//! Whether a copy of a node holds all that an earlier copy did.

use crate::refills::with_history;
use crate::script::Script;
use quorate_core::{BackedUp, Cut, Extent, LOG_DIR};
use quorate_protocol::NodeId;
use quorate_store::{Options, SimDisk, Store};
use std::sync::Arc;

/// What a node's files hold now.
fn stored(script: &mut Script, node: NodeId) -> Store {
    let disk = SimDisk::new(0);
    disk.restore(&script.world.machine(node).disk.snapshot());
    Store::open(Arc::new(disk), LOG_DIR, Options::default()).unwrap().0
}

/// The copy of an idle node's only shard, and why it may not replace `earlier`.
fn copy(
    script: &mut Script,
    node: NodeId,
    earlier: Option<&Extent>,
) -> (Extent, Option<&'static str>) {
    script.world.sleep(5000);
    let (store, charter) = (stored(script, node), script.world.charter.clone());
    let cut = Cut { shard: 0, lineage: 0, index: store.last_index(0) };
    let shard = BackedUp::read(&store, &charter, &charter.roster(), cut).unwrap();
    (shard.extent(), earlier.and_then(|it| shard.lack_of(it, &store).unwrap()))
}

#[test]
fn a_ready_node_that_has_given_its_history_up_replaces_no_backup() {
    let (mut script, _) = with_history(3, 3, 600);
    let (before, _) = copy(&mut script, 0, None);
    script.approved(0);
    assert_eq!(copy(&mut script, 1, Some(&before)).1, None);

    script.leave_the_history_on_a_dead_node();
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    let (after, lack) = copy(&mut script, 1, Some(&before));
    assert_eq!(lack, Some("no node has its older history"));
    script.approved(1);
    assert_eq!(copy(&mut script, 2, Some(&after)).1, None, "a new directory takes later backups");
}

#[test]
fn a_stand_in_offers_no_shard_to_a_backup_until_it_has_the_history() {
    let (mut script, _) = with_history(4, 3, 5);
    let voters = script.replicas(0);
    let stand_in = script.others(&voters)[0];
    let offered = |it: &mut Script| it.world.core(stand_in).unwrap().pin_files().cuts.len();
    script.world.lost_pieces = 1.0;
    script.world.kill(voters[2]);
    script.world.sleep(20_000);
    assert!(script.world.metrics(stand_in).unwrap().entries_to_copy > 0);
    assert_eq!(offered(&mut script), 0);
    script.world.lost_pieces = 0.0;
    script.await_that("it offered the shard", |it| offered(it) == 1);
}

#[test]
fn a_refilled_node_offers_no_shard_to_a_backup_until_its_files_hold_the_history() {
    let (mut script, _) = with_history(3, 3, 5);
    script.replace_disk(2);
    // The history is whole in memory for one write before it is on the disk.
    let give_up_at = script.world.now() + 60_000;
    while script.world.core(2).unwrap().pin_files().cuts.is_empty() {
        assert!(script.world.now() < give_up_at, "it never offered the shard");
        script.world.sleep(1);
    }
    assert!(stored(&mut script, 2).is_whole(0));
}
