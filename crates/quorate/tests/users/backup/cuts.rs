//! A backup may be cut at any entry of a rotation.

use super::{Stopper, UNPINNED, remove_carol};
use crate::desk::{Desk, treasury};
use quorate_protocol::checked;
use serde_json::Value;

/// Makes a backup, and returns its manifest.
fn back_up(desk: &Desk) -> Value {
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    checked::open(&desk.read("backup/backup.json")).unwrap().value
}

#[test]
fn a_true_chain_is_taken_wherever_the_backup_has_cut_its_rotation() {
    const CUT: &str = "/logs/0/cuts/0/index";
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let cut_of = |manifest: &Value| manifest.pointer(CUT).unwrap().as_u64().unwrap();
    let first = cut_of(&back_up(&desk));
    remove_carol(&desk, "treasury");
    let mut manifest = back_up(&desk);
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    desk.ok("quorate committee history treasury --times --out later.json");
    desk.ok("quorate cluster down --dir net");

    for cut in first..=cut_of(&manifest) {
        *manifest.pointer_mut(CUT).unwrap() = cut.into();
        desk.write("backup/backup.json", checked::seal(&manifest));
        desk.ok("rm -rf restored elsewhere");
        desk.ok("quorate cluster restore --from backup --dir restored --chain later.json");
        let _stopper = Stopper(&desk, "restored");
        desk.ok("quorate cluster up --dir restored");
        desk.exits(
            0,
            &format!("{UNPINNED} committee show treasury --timeout 60s"),
            "epoch 3 (live)",
        );
    }
}
