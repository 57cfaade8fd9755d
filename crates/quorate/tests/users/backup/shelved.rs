//! A backup may hold the last copy of what has moved to the shelf.

use super::{RESTORED, Stopper, approve};
use crate::backup_files::approve_many;
use crate::desk::{Desk, roll_back, treasury};
use quorate_protocol::checked;
use serde_json::Value;

const BACK_UP: &str = "quorate fleet backup --timeout 60s --out";

fn extent(desk: &Desk, backup: &str) -> Value {
    let manifest = checked::open::<Value>(&desk.read(&format!("{backup}/backup.json")));
    manifest.unwrap().value["extents"][0].take()
}

/// One node that has the file of a shelf, which has yet to be ordered.
fn beside_a_shelf() -> Desk {
    let desk = treasury("--nodes 1 --shards 1");
    let store = |name| format!("[stores.{name}]\nkind = 'directory'\npath = '{name}'\n");
    desk.write("shelf.toml", format!("key_file = 'shelf.key'\n{}{}", store("a"), store("b")));
    desk.ok("mkdir a b && quorate fleet shelf new-key --out shelf.key");
    desk.ok("sed -i \"1i shelf_file = '../../../shelf.toml'\" net/nodes/0/node.toml");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk
}

#[test]
fn a_backup_lets_entries_go_only_once_their_packs_have_been_read_whole() {
    let desk = beside_a_shelf();
    let old = approve(&desk, "--timeout 60s");
    desk.ok(&format!("{BACK_UP} backup && cp -a backup first"));
    desk.ok("quorate fleet shelf order --window 2s -k net/fleet/operator.key --yes --timeout 60s");
    let cut = extent(&desk, "backup")["cut"]["index"].as_u64();
    let has_left = |_| {
        approve_many(&desk, 20, 120_000);
        desk.ok(&format!("sleep 0.5 && rm -rf probe && {BACK_UP} probe"));
        extent(&desk, "probe")["first_index"].as_u64() > cut
    };
    assert!((0..200).any(has_left), "the entries have not left the node");

    let again = format!("{BACK_UP} backup");
    desk.ok("quorate cluster down --dir net && mv a a.kept && mv b b.kept");
    desk.ok("quorate cluster up --dir net");
    desk.exits(1, &again, "cannot read the shelf");
    desk.ok("quorate cluster down --dir net && rm -rf a b && cp -a a.kept a && cp -a b.kept b");
    desk.ok("rm [ab]/*/0/* && quorate cluster up --dir net");
    desk.exits(1, &again, "no store has the pack of entries 1 to");
    desk.ok("diff -r first backup");
    {
        let _stopper = Stopper(&desk, "restored");
        desk.ok("quorate cluster restore --from backup --dir restored --shelf shelf.toml");
        desk.ok("quorate cluster up --dir restored");
        desk.ok(&format!("quorate decision certificate treasury {old} --timeout 60s {RESTORED}"));
    }

    desk.ok(&format!("cp -a b.kept/. b && {again}"));
    assert!(extent(&desk, "backup")["first_index"].as_u64() > cut);

    desk.ok("quorate fleet shelf new-key --out wrong.key && sed s/shelf.key/wrong.key/ shelf.toml > wrong.toml");
    desk.exits(
        1,
        "quorate cluster restore --from backup --dir wrong --shelf wrong.toml",
        "another key",
    );
}

#[test]
fn a_backup_from_a_time_that_was_rolled_back_prunes_nothing_that_the_fleet_keeps() {
    const AS_FLEET: &str = "-k net/fleet/operator.key --yes --timeout 60s";
    const PRUNE: &str = "quorate fleet shelf prune --backup abandoned --timeout 60s";
    let desk = beside_a_shelf();
    desk.ok(&format!("quorate fleet shelf order --window 2s {AS_FLEET}"));
    // Both orders come before the snapshot, so the rollback undoes none.
    desk.ok(&format!("quorate fleet retention 10s {AS_FLEET}"));
    desk.ok("quorate cluster down --dir net && cp -a net/nodes/0/data snapshot && quorate cluster up --dir net");
    let has_expired = |_| {
        approve_many(&desk, 10, 120_000);
        desk.ok(&format!("sleep 0.5 && {BACK_UP} abandoned"));
        desk.json(PRUNE)["packs"] != 0
    };
    assert!((0..400).any(has_expired), "no pack has expired");
    desk.ok(&format!("quorate cluster down --dir net && {}", roll_back(0, "snapshot")));
    desk.ok("quorate cluster up --dir net");
    let expired = desk.json(PRUNE);
    desk.exits(1, &format!("{PRUNE} --delete"), "still keeps entries");
    assert_eq!(desk.json(PRUNE), expired);
}
