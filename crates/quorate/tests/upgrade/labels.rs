//! The segments that release 0.8.0 copied to a node get their labels, however often the power fails meanwhile.

use crate::FIXTURE;
use crate::desk::Desk;
use quorate_store::{Disk, Error, Options, SimDisk, Store};
use std::sync::Arc;

/// Node 3 of that fleet was refilled, and its copied segments have numbers from 2^40.
fn refilled_node() -> (SimDisk, Vec<String>) {
    let (desk, disk) = (Desk::new(), SimDisk::new(1));
    desk.ok(&format!("tar xJf '{FIXTURE}/../v6-fleet/fleet.tar.xz'"));
    for entry in std::fs::read_dir(desk.path("nodes/3/log")).unwrap().map(Result::unwrap) {
        let file = disk.create(&format!("log/{}", entry.file_name().display())).unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).and_then(|()| file.sync()).unwrap();
    }
    disk.sync_dir("log").unwrap();
    let paths = disk.files().into_iter().map(|(path, _)| path);
    let copied = paths.filter(|it| it.starts_with("log/1099") && it.ends_with(".log")).collect();
    (disk, copied)
}

fn open(disk: &SimDisk) -> (Store, Vec<Vec<u8>>) {
    let (store, found) = Store::open(Arc::new(disk.clone()), "log", Options::default()).unwrap();
    let places = found.groups.iter().flat_map(|(id, group)| {
        (group.first_index..=group.last_index).map(move |index| (*id, index))
    });
    let entries = places.map(|(id, index)| store.entry(id, index).unwrap().to_vec()).collect();
    (store, entries)
}

fn run(store: &mut Store) -> Result<(), Error> {
    (0..100_000).step_by(100).try_for_each(|now| {
        store.tick(now);
        store.flush()
    })
}

#[test]
fn a_refilled_node_of_version_6_gets_its_labels_and_keeps_every_entry() {
    let (disk, copied) = refilled_node();
    assert!(!copied.is_empty() && !copied.iter().any(|path| disk.has_labels(path)));
    let (_, before) = open(&disk);
    let mut power_cuts = 0;
    loop {
        let (mut store, entries) = open(&disk);
        assert!(entries == before, "after {power_cuts} power cuts");
        disk.crash_after(power_cuts);
        if run(&mut store).is_ok() {
            assert_eq!(store.health().damaged, 0);
            break;
        }
        drop(store);
        disk.power_loss();
        power_cuts += 1;
    }
    disk.power_loss();
    assert!(power_cuts > 10 && open(&disk).1 == before);
    assert!(copied.iter().all(|path| disk.has_labels(path)));
}
