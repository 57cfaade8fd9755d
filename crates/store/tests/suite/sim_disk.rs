//! The simulated disk is as unkind as it claims; every fault test rests on that.

use quorate_store::{Disk, SimDisk, Unsynced};
use std::collections::BTreeSet;

fn contents(disk: &SimDisk) -> Option<Vec<u8>> {
    let file = disk.open("d/f").ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    Some(bytes)
}

#[test]
fn a_power_loss_can_leave_any_mix_of_unsynced_changes() {
    let outcomes: BTreeSet<_> = (0..200)
        .map(|seed| {
            let disk = SimDisk::new(seed);
            disk.create("d/f").unwrap().write_at(0, &[1; 1024]).unwrap();
            disk.power_loss();
            contents(&disk).map(|bytes| bytes.into_iter().step_by(512).collect::<Vec<_>>())
        })
        .collect();
    let sectors = [vec![], vec![0, 0], vec![0, 1], vec![1, 0], vec![1, 1]];
    assert_eq!(outcomes, sectors.into_iter().map(Some).chain([None]).collect());
}

#[test]
fn a_failed_sync_keeps_its_pages_readable_but_never_writes_them() {
    let disk = SimDisk::new(1);
    let file = disk.create("d/f").unwrap();
    disk.sync_dir("d").unwrap();
    file.write_at(0, &[1; 512]).unwrap();
    disk.fail_next_sync();
    file.sync().unwrap_err();
    file.sync().unwrap();
    assert_eq!(contents(&disk), Some(vec![1; 512]));
    disk.power_loss_with(Unsynced::Keep);
    assert_eq!(contents(&disk), Some(vec![0; 512]));
}
