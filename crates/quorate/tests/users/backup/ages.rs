//! The backup of a fleet that has run for years. Files that the manifest alone names stand in for its history.

use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::checked;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

const BACK_UP: &str = "quorate fleet backup --out backup";
const GIB: u64 = 1 << 30;
/// XXH3-128 of no bytes.
const EMPTY_CHECKSUM: &str = "99aa06d3014798d86001c324468d497f";

fn manifest(desk: &Desk) -> Value {
    checked::open(&desk.read("backup/backup.json")).unwrap().value
}

/// Adds `count` files of zeros to the backup. Their stamps sort before those of its real files.
fn age(desk: &Desk, count: usize, size: u64) {
    let mut manifest = manifest(desk);
    for stamp in (0..count).map(|nth| format!("{nth:064x}")) {
        File::create(desk.path(&format!("backup/files/{stamp}"))).unwrap().set_len(size).unwrap();
        manifest["checksums"][&stamp] = EMPTY_CHECKSUM.into();
        let file = json!({"path": format!("log/{stamp}"), "size": size, "stamp": stamp});
        manifest["logs"][0]["files"].as_array_mut().unwrap().push(file);
    }
    desk.write("backup/backup.json", checked::seal(&manifest));
}

/// A fleet that has been backed up, and a checkpoint in that backup.
fn backed_up() -> (Desk, Value) {
    let desk = treasury(ONE_NODE);
    let is_archived = |_| {
        crate::backup_files::approve_many(&desk, 10, 131_072);
        !desk.ok("find net/nodes/0/data/log -name '*.archive' -size +0").is_empty()
    };
    assert!((0..100).any(is_archived), "nothing was archived");
    // The checkpoint that wrote it is durable before a later one begins.
    crate::backup_files::approve_many(&desk, 80, 131_072);
    desk.json(BACK_UP);
    let files = manifest(&desk)["logs"][0]["files"].as_array().unwrap().clone();
    let checkpoint = files.into_iter().find(|it| it["path"].to_string().contains(".checkpoint"));
    (desk, checkpoint.unwrap())
}

#[test]
fn a_backup_may_hold_more_files_than_one_request_can_name() {
    let (desk, _) = backed_up();
    age(&desk, 70_000, 0);
    let summary = desk.json(BACK_UP);
    // The last page named the node's real files, so not all of them were sent again.
    assert!(summary["new_bytes"].as_u64() < summary["bytes"].as_u64(), "{summary}");
    desk.ok("quorate fleet backup --verify backup");
}

#[test]
fn a_backup_reads_little_of_a_large_one_and_still_replaces_a_rotten_file_that_it_needs() {
    let (desk, checkpoint) = backed_up();
    let path = desk.path(&format!("backup/files/{}", checkpoint["stamp"].as_str().unwrap()));
    let (file, bytes) =
        (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    file.write_all_at(&[!bytes[40]], 40).unwrap();
    // The manifest is now newer than that file, as after rot, which leaves no trace in a file's time.
    age(&desk, 16_000, GIB / 16);
    let said = desk.ok(&format!("{BACK_UP} --json > summary.json && grep rchar /proc/$$/io"));
    let read: u64 = said.split_whitespace().next_back().unwrap().parse().unwrap();
    assert!((GIB..20 * GIB).contains(&read), "of 1,000 GiB it read {read} bytes");
    desk.ok("quorate fleet backup --verify backup");
}
