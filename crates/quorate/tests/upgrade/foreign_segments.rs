//! Before the upgrade, one node's sealed segment is overwritten by a peer's of the same name.

use super::{Fleet, OpenItems};
use quorate_protocol::NodeId;
use quorate_store::Disk;

fn sealed(fleet: &Fleet, id: NodeId) -> Vec<String> {
    let is_own = |path: &String| path.starts_with("log/0") && path.ends_with(".log");
    let mut paths =
        Vec::from_iter(fleet.disks[&id].files().into_iter().map(|it| it.0).filter(is_own));
    paths.sort();
    paths.pop();
    paths
}

/// The node that gets the file, the one that gives it, and its path.
fn swaps(fleet: &Fleet) -> Vec<(NodeId, NodeId, String)> {
    let mut swaps = Vec::new();
    for to in fleet.ids() {
        for from in fleet.ids().into_iter().filter(|from| *from != to) {
            let theirs = sealed(fleet, from);
            let shared = sealed(fleet, to).into_iter().filter(|path| theirs.contains(path));
            swaps.extend(shared.map(|path| (to, from, path)));
        }
    }
    swaps
}

fn upgrade_after(version: u32, (to, from, path): (NodeId, NodeId, String)) {
    let mut fleet = Fleet::unpack(version);
    let theirs = fleet.disks[&from].open(&path).unwrap();
    let mut bytes = vec![0; theirs.size().unwrap() as usize];
    theirs.read_at(0, &mut bytes).unwrap();
    let file = fleet.disks[&to].create(&path).unwrap();
    file.write_at(0, &bytes).unwrap();
    file.sync().unwrap();
    fleet.disks[&to].sync_dir("log").unwrap();
    fleet.foreign = Some(to);
    fleet.restart_all();
    fleet.check_everything(OpenItems::Untouched);
    fleet.scrub();
    fleet.restart_all();
    fleet.check_everything(OpenItems::Untouched);
}

#[test]
fn every_answer_is_as_before_and_no_other_node_sets_anything_aside() {
    for version in [1, 2, 3] {
        let all = swaps(&Fleet::unpack(version));
        // Each takes a second or two, and there are nearly 200.
        for at in [all.len() / 3, 2 * all.len() / 3] {
            upgrade_after(version, all[at].clone());
        }
    }
}
