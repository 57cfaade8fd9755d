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

/// A fleet that has been backed up, with a checkpoint and an archive.
fn backed_up() -> Desk {
    let desk = treasury(ONE_NODE);
    let is_archived = |_| {
        crate::backup_files::approve_many(&desk, 10, 131_072);
        !desk.ok("find net/nodes/0/data/log -name '*.archive' -size +0").is_empty()
    };
    assert!((0..100).any(is_archived), "nothing was archived");
    // The checkpoint that wrote it is durable before a later one begins.
    crate::backup_files::approve_many(&desk, 80, 131_072);
    desk.json(BACK_UP);
    desk
}

#[test]
fn a_backup_may_hold_more_files_than_one_request_can_name() {
    let desk = backed_up();
    age(&desk, 70_000, 0);
    let summary = desk.json(BACK_UP);
    // The last page named the node's real files, so not all of them were sent again.
    assert!(summary["new_bytes"].as_u64() < summary["bytes"].as_u64(), "{summary}");
    desk.ok("quorate fleet backup --verify backup");
}

#[test]
fn a_repeated_backup_of_any_size_replaces_a_rotten_file() {
    let desk = backed_up();
    // Opening the copy reads a checkpoint, and not the middle of an archive file.
    for kind in [".archive", ".checkpoint"] {
        let files = manifest(&desk)["logs"][0]["files"].as_array().unwrap().clone();
        let of_kind = files.iter().filter(|it| it["path"].as_str().unwrap().ends_with(kind));
        let largest = of_kind.max_by_key(|it| it["size"].as_u64()).unwrap();
        let path = desk.path(&format!("backup/files/{}", largest["stamp"].as_str().unwrap()));
        let (file, bytes) =
            (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
        file.write_all_at(&[!bytes[bytes.len() / 2]], bytes.len() as u64 / 2).unwrap();
        // The manifest is now newer than that file, as after rot, which leaves no trace in a file's time.
        age(&desk, 3, GIB);
        desk.json(BACK_UP);
        desk.ok("quorate fleet backup --verify backup");
    }
}
