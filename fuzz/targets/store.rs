//! Overwrites parts of a store's segments, checkpoints and archive, then opens, reads and writes it.
//! Any error is fine. A panic, a hang or a huge allocation is a finding.

#![no_main]

use quorate_store::{Disk, Error, KEY_BYTES, Options, Run, SimDisk, SimImage, Store, key};
use std::sync::{Arc, LazyLock};

fn open(disk: &SimDisk) -> Result<Store, Error> {
    let options = Options {
        segment_bytes: 400,
        segment_entries: 6,
        retention_ms: Some(16),
        ..Options::default()
    };
    Ok(Store::open(Arc::new(disk.clone()), "store", options)?.0)
}

fn advance(store: &mut Store, group: u64, time: u64) {
    let index = store.last_index(group) + 1;
    store.append(group, index, b"replaced");
    store.append(group, index, b"entry");
    let mut run = Run::new();
    run.push(&key(1, time, &[7; 32]), b"value");
    store.checkpoint(group, index, time, index.saturating_sub(2), &b"state"[..], run);
}

/// A store whose tail holds every kind of change.
static TEMPLATE: LazyLock<SimImage> = LazyLock::new(|| {
    let disk = SimDisk::new(0);
    let mut store = open(&disk).unwrap();
    for time in 1..=9 {
        advance(&mut store, time % 3 / 2, time);
        store.flush().unwrap();
    }
    let options = Options { retention_ms: Some(16), ..Options::default() };
    let (mut store, _) = Store::open(Arc::new(disk.clone()), "store", options).unwrap();
    advance(&mut store, 0, 10);
    store.set_state(1, b"term");
    store.install_base(2, 5, &b"base"[..]);
    store.drop_group(3);
    store.trim(0, 7).unwrap();
    store.flush().unwrap();
    disk.snapshot()
});

fn exercise(disk: &SimDisk) -> Result<(), Error> {
    let mut store = open(disk)?;
    for group in store.groups().collect::<Vec<_>>() {
        let _ = store.read(group, store.first_index(group), 1000);
        let _ = store.entry(group, store.last_index(group));
        let _ = store.get(group, &key(1, 9, &[7; 32]));
        let _ = store.scan(group, &[0; KEY_BYTES], &[0xff; KEY_BYTES], 100);
        let _ = store.checkpoint_up_to(group, 0);
        advance(&mut store, group, 11);
        store.flush()?;
        store.trim(group, 10)?;
    }
    store.drop_group(0);
    store.flush()?;
    open(disk).map(drop)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let disk = SimDisk::new(0);
    disk.restore(&TEMPLATE);
    // A twin's record that is given a good checksum can ask for a write at any offset.
    disk.set_capacity(1 << 20);
    let files = disk.files();
    let mut rest = input;
    while let Some((&[file, low, high, len], after)) = rest.split_first_chunk() {
        let bytes;
        (bytes, rest) = after.split_at(after.len().min(len.into()));
        let (path, size) = &files[usize::from(file) % files.len()];
        let offset = u64::from(u16::from_le_bytes([low, high])) % (size + 1);
        disk.open(path).unwrap().write_at(offset, bytes).unwrap();
    }
    let _ = exercise(&disk);
});
