//! A flipped bit in each small file of a node. Those of its stores are flipped in `upgrade/`.

use crate::harness::{Network, until};
use std::fs;

#[test]
fn a_flipped_bit_in_any_small_file_of_a_node_is_named_and_harms_no_other() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    let mut committees = network.found_committees();
    // Each flip leaves the file well formed, so that only a check of its content can notice.
    for (file, after, name) in [
        ("nodes/3/data/owner", "of network ", "`owner`"),
        ("nodes/3/node.peers.json", r#""roster_version":"#, "node.peers.json"),
        ("nodes/3/node.key", "BCIEI", "node.key"),
        ("charter.json", "127.0.0.", "charter.json"),
        ("contacts.json", "127.0.0.", "contacts.json"),
    ] {
        network.kill([3]);
        let path = network.dir.path().join(file);
        let sound = fs::read_to_string(&path).unwrap();
        let start = sound.find(after).unwrap() + after.len();
        let stays_text = |byte: u8| (byte ^ 1).is_ascii_alphanumeric();
        let at = start + sound[start..].bytes().position(stays_text).unwrap();
        let mut damaged = sound.clone().into_bytes();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        let seen = network.log(3).len();
        drop(network.cluster.start(3));
        until(file, || network.log(3)[seen..].contains(name));
        network.work(&mut committees);
        fs::write(&path, sound).unwrap();
    }
    network.kill([3]);
    network.heal();
    network.check(&committees);
}
