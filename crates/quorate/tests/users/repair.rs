//! Flipped bits in the files of five node processes.

use crate::desk::{Desk, treasury};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Several passes of the scrubber, so that a slow machine does not fail the test.
const PATIENCE: Duration = Duration::from_secs(180);

struct Flip {
    path: PathBuf,
    offset: u64,
    original: u8,
}

impl Flip {
    /// Flips a bit where `text` first stands in the oldest segment of a node's store.
    fn new(desk: &Desk, node: u32, store: &str, text: &str) -> Self {
        let files = fs::read_dir(desk.cluster().node(node).unwrap().data_dir.join(store)).unwrap();
        let paths = files.map(|file| file.unwrap().path());
        let path =
            paths.filter(|path| path.extension().is_some_and(|it| it == "log")).min().unwrap();
        let bytes = fs::read(&path).unwrap();
        let offset = bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
        let (offset, original) = (offset as u64, bytes[offset]);
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[original ^ 1], offset).unwrap();
        file.sync_all().unwrap();
        Self { path, offset, original }
    }

    fn is_repaired(&self) -> bool {
        fs::read(&self.path).unwrap()[self.offset as usize] == self.original
    }
}

fn approve(desk: &Desk, payload: &str) -> String {
    let id = desk.id(&format!("quorate decision open treasury {payload}"));
    desk.json(&format!("quorate decision approve treasury {id} -k alice.key -k bob.key"));
    id
}

#[test]
fn a_flipped_bit_in_both_stores_of_every_node_loses_nothing() {
    let desk = treasury("--nodes 5 --shards 2");
    let (payment, vault) = (|n: u32| format!("payment-number-{n}"), |n: u32| format!("vault-{n}"));
    let mut ids = Vec::new();
    for node in 0..5 {
        ids.push(approve(&desk, &payment(node)));
        desk.json(&format!(
            "quorate committee found {} dana.pub --threshold 1 -k dana.key",
            vault(node)
        ));
    }
    // These push the earlier records out of the block that appends still rewrite.
    (0..5).for_each(|n| drop(approve(&desk, &format!("{n:05000}"))));
    for n in 5..20 {
        desk.json(&format!(
            "quorate committee found {} dana.pub --threshold 1 -k dana.key",
            vault(n * 10)
        ));
    }

    for restarts in [false, true] {
        if restarts {
            desk.cluster().down().unwrap();
        }
        let flip = |node| {
            [
                Flip::new(&desk, node, "log", &payment(node)),
                Flip::new(&desk, node, "witness", &vault(node)),
            ]
        };
        let flips: Vec<_> = (0..5).flat_map(flip).collect();
        desk.ok("quorate cluster up --dir net");
        let deadline = Instant::now() + PATIENCE;
        while !flips.iter().all(Flip::is_repaired) {
            assert!(Instant::now() < deadline, "the scrubber has left some damage");
            approve(&desk, "load");
            std::thread::sleep(Duration::from_millis(200));
        }
        for (node, id) in (0..).zip(&ids) {
            desk.ok(&format!("quorate decision certificate treasury {id} > certificate.json"));
            assert_eq!(
                desk.json(&format!("quorate decision show treasury {id}"))["outcome"],
                "approved"
            );
            desk.ok(&format!("quorate committee show {}", vault(node)));
        }
        assert_eq!(desk.ok("find net -name '*.aside-*'"), "");
    }
}
