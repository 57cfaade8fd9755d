//! A plain copy of a node's files is no backup. What is older than the node's last stop never counts as its disk.

use super::remove_carol;
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::executor::until;

const INSPECT: &str = "quorate disk inspect --config net/nodes/0/node.toml";
const DOWN: &str = "quorate cluster down --dir net";

fn signal(desk: &Desk, name: &str) {
    desk.ok(&format!("kill -{name} {}", desk.cluster().status()[0].pid.unwrap()));
}

/// A node that runs, and in `old` a snapshot of its data from before a removal.
fn snapshot_and_rotate() -> Desk {
    let desk = treasury(ONE_NODE);
    signal(&desk, "STOP");
    // A call that was under way may still remove a file.
    desk.ok("cp -a net/nodes/0/data old || (rm -r old && cp -a net/nodes/0/data old)");
    signal(&desk, "CONT");
    remove_carol(&desk, "treasury");
    desk
}

#[test]
fn nothing_from_before_an_orderly_stop_counts_as_the_disk_in_whole_or_in_part() {
    let desk = snapshot_and_rotate();
    desk.ok(&format!("{DOWN} && cp -a net/nodes/0/data newest"));
    let by_size = "cd old && find . -type f | while read file; do \
        [ \"$(stat -c %s $file)\" = \"$(stat -c %s $data/$file)\" ] || cp $file $data/$file; done";
    for (put_back, code, verdict) in [
        ("rm -r $data && cp -a old $data", 1, "older: "),
        ("rm -r $data/log $data/witness && cp -a old/log old/witness $data", 1, "mixed: "),
        ("cp -a old/witness $data", 1, "mixed: "),
        ("rm -r $data/log", 1, "mixed: "),
        (by_size, 1, "mixed: "),
        ("rm -r $data && cp -a old $data && cp -a newest/. $data", 0, "own: "),
    ] {
        desk.ok(&format!(
            "data=$PWD/net/nodes/0/data && rm -r $data && cp -a newest $data && {put_back}"
        ));
        desk.exits(code, INSPECT, verdict);
    }
}

#[test]
fn nor_does_a_snapshot_from_a_run_that_ended_in_a_crash() {
    let desk = snapshot_and_rotate();
    crash_once_the_rotation_is_noted(&desk);
    desk.exits(0, INSPECT, "own: ");
    desk.ok("mv net/nodes/0/data newest && mv old net/nodes/0/data");
    desk.exits(1, INSPECT, "older: ");

    // A start on the snapshot takes nothing from the true disk.
    desk.ok("quorate cluster start --dir net 0");
    until("it has judged the snapshot", || desk.path("net/nodes/0/data/blank").exists());
    desk.ok(&format!("{DOWN} && rm -r net/nodes/0/data && mv newest net/nodes/0/data"));
    desk.exits(0, INSPECT, "own: ");
}

/// The note follows the disk by up to a tenth of a second.
fn crash_once_the_rotation_is_noted(desk: &Desk) {
    let note = || desk.read("net/nodes/0/node.peers.progress");
    let before = note();
    let rotate = "quorate rotation propose treasury --approve -k alice.key -k bob.key";
    desk.json(&format!("{rotate} --max-life 1h"));
    // The note that was on its way may be from before the snapshot, but the next one is not.
    until("a note is written", || note() != before);
    let before = note();
    desk.json(&format!("{rotate} --max-life 2h"));
    until("another note is written", || note() != before);
    signal(desk, "KILL");
    desk.ok(DOWN);
}

/// With no power the note may lose what it got in the last half minute.
#[test]
#[should_panic(expected = "open bug Z35")]
fn nor_does_a_snapshot_from_just_before_a_power_cut() {
    let desk = snapshot_and_rotate();
    signal(&desk, "KILL");
    desk.ok(&format!("{DOWN} && rm -r net/nodes/0/data && mv old net/nodes/0/data"));
    desk.write("net/nodes/0/node.peers.progress", "");
    assert_ne!(desk.run(INSPECT).0, 0, "open bug Z35");
}
