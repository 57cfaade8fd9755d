//! What a client keeps would survive a power cut by the time that it is relied on.

use crate::desk::{Desk, ONE_NODE};
use std::os::unix::fs::MetadataExt;

/// Runs `command` under a new home. By the time that it prints `report`, `file` must have been synced,
/// then its name, and the names of so many `folders` above it.
#[track_caller]
fn assert_synced(desk: &Desk, command: &str, report: &str, file: &str, folders: usize) {
    let settings = "QUORATE_HOME=new QUORATE_CLUSTER=net/cluster.toml LD_PRELOAD=./log_syncs.so";
    let output = desk.ok(&format!("{settings} quorate {command}"));
    let before = output.split_once(report).expect("it reports").0;
    let file = desk.path(desk.ok(&format!("ls {file}")).trim());
    let synced_at = |what: String, inode: u64| {
        let line = format!("synced {what} of {inode}\n");
        before.rfind(&line).unwrap_or_else(|| panic!("it lacks: {line}{output}"))
    };
    let name_at = |path: &std::path::Path| {
        let name = path.file_name().unwrap().display();
        synced_at(format!("name {name}"), path.metadata().unwrap().ino())
    };
    let found = file.metadata().unwrap();
    assert!(synced_at(format!("{} bytes", found.len()), found.ino()) < name_at(&file), "{output}");
    file.ancestors().skip(1).take(folders).for_each(|folder| _ = name_at(folder));
}

fn desk_that_logs_syncs() -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &["alice"]);
    desk.write("log_syncs.c", include_str!("log_syncs.c"));
    desk.ok("cc -shared -fPIC -o log_syncs.so log_syncs.c");
    desk
}

#[test]
fn a_pin_and_a_watchs_state_are_synced_before_they_are_relied_on() {
    let desk = desk_that_logs_syncs();
    let pin = "new/pins/*/vault.pin";
    let found = "committee found vault alice.pub --threshold 1 -k alice.key -y";
    assert_synced(&desk, found, "founded vault", pin, 3);
    let freeze = "rotation propose vault --freeze --approve -k alice.key -y";
    assert_synced(&desk, freeze, "is executed", pin, 3);
    assert_synced(&desk, "watch vault --state state --count 0", "watching vault", "state", 0);
}

#[test]
fn a_first_backup_syncs_the_folders_that_it_makes() {
    let desk = desk_that_logs_syncs();
    assert_synced(
        &desk,
        "fleet backup --out vault/first",
        "backed up",
        "vault/first/backup.json",
        2,
    );
}

#[test]
fn a_file_that_is_said_to_be_written_is_synced_with_its_name() {
    let desk = desk_that_logs_syncs();
    desk.json("quorate committee found vault alice.pub --threshold 1");
    assert_synced(&desk, "audit export vault --out a/audit", "a/audit", "a/audit", 1);
    assert_synced(&desk, "committee history vault --out b/chain", "b/chain", "b/chain", 1);
    assert_synced(&desk, "decision open vault pay --out c/open", "wrote", "c/open", 1);
    assert_synced(&desk, "sign c/open -k alice.key -y", "is signed by", "c/open", 0);
}
