//! A fleet that release 0.9.0 runs at level 6: no new node raises it, and the migration does.

use crate::OLDEST;
use crate::harness::{BINARY, Committee, Network, until};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_protocol::checked;
use serde_json::{Map, Value};
use std::path::Path;
use std::time::Duration;

const REFUSAL: &str = "runs release 0.9.0 at level 6";

/// That release founds or restores a network at level 7, but runs at the level that a node's list of peers names.
pub fn lower_to_level_6(cluster: &Path, id: u32) {
    edit_list(cluster, id, |list| _ = list.insert("data_format".into(), 6.into()));
}

fn edit_list(cluster: &Path, id: u32, edit: impl FnOnce(&mut Map<String, Value>)) {
    let path = cluster.join(format!("nodes/{id}/node.peers.json"));
    let text = std::fs::read_to_string(&path).unwrap();
    let mut list = checked::open(&text).unwrap().value;
    edit(&mut list);
    std::fs::write(&path, checked::seal(&list)).unwrap();
}

pub fn fleet_at_level_6(nodes: u32) -> (Network, impl Fn(&str) -> String + use<>) {
    let dir = tempfile::tempdir().unwrap();
    let options = LocalOptions { nodes, replicas: 3, shards: Some(2), ..LocalOptions::default() };
    let cluster = LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap();
    (0..nodes).for_each(|id| lower_to_level_6(dir.path(), id));
    let sh = OLDEST.shell_in(dir.path());
    let network = Network::of(cluster, dir);
    sh(r#""$old" cluster up --dir ."#);
    (network, sh)
}

impl Network {
    fn is_at_level_6(&self, id: u32) -> bool {
        let owner = std::fs::read_to_string(self.data_dir(id).join("owner")).unwrap();
        owner.starts_with("quorate/6 ")
    }
}

/// Of two nodes, either may be the one that calls. So the new node is tried as the first and as the last.
#[test]
fn a_new_node_raises_no_fleet_at_level_6_and_nor_does_release_0_9_on_its_files() {
    let (network, sh) = fleet_at_level_6(3);
    for id in [0, 2] {
        sh(&format!(r#""$old" fleet can-stop {id} --wipe --wait 5min"#));
        network.cluster.stop(id).unwrap();
        sh(&format!("rm -r nodes/{id}/data nodes/{id}/node.peers.json"));
        network.cluster.start(id).unwrap();
        for peer in (0..3).filter(|peer| *peer != id) {
            let is_refusal =
                |line: &str| line.contains(REFUSAL) && line.contains(&format!("peer={peer}"));
            until("it refuses that peer", || network.log(id).lines().any(is_refusal));
        }
        network.cluster.stop(id).unwrap();
        sh(&format!(
            r#""$old" cluster start --dir . {id}; "$old" fleet status --healthy --wait 5min"#
        ));
        assert!((0..3).all(|id| network.is_at_level_6(id)));
    }
}

/// Y321. That release notes level 6 until it has met its fleet.
#[test]
fn a_node_that_has_run_release_0_9_and_never_met_its_fleet_needs_no_migration() {
    let (network, sh) = OLDEST.fleet("--nodes 3 --shards 2");
    sh(r#""$old" cluster prepare --dir . --nodes 1; "$old" cluster down --dir .
        rm -r nodes/2/data nodes/2/node.peers.json"#);
    for id in [2, 3] {
        sh(&format!(r#""$old" cluster start --dir . {id}"#));
        let list = network.dir.path().join(format!("nodes/{id}/node.peers.json"));
        let is_noted = |text: String| text.contains(r#""data_format":6"#);
        until("it notes its level", || std::fs::read_to_string(&list).is_ok_and(is_noted));
        sh(r#""$old" cluster down --dir ."#);
    }
    sh(r#""$new" cluster start --dir . 0 1 2 3; "$new" fleet status --wait 5min
        "$new" fleet add joining.json -k fleet/operator.key -y
        "$new" fleet status --healthy --wait 5min; "$new" cluster down --dir ."#);
}

/// The list names another directory, which may hold data of level 6.
#[test]
fn a_node_of_level_6_does_not_start_on_a_bare_mount_point() {
    let (_network, sh) = fleet_at_level_6(3);
    let said = sh(r#""$old" cluster down --dir .; mv nodes/0/data nodes/0/disk
        ! timeout 120 "$new" node --config nodes/0/node.toml 2>&1"#);
    assert!(said.contains("last ran at level 6"), "{said}");
}

#[test]
fn one_migrated_node_raises_no_other_and_all_go_on_once_the_rest_are_migrated() {
    let (network, sh) = fleet_at_level_6(3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    let said = sh(r#"! "$new" cluster migrate --dir . --yes 2>&1"#);
    assert!(said.contains("stop node 0 before you migrate it"), "{said}");

    sh(r#""$old" fleet can-stop 1 --wait 5min"#);
    network.cluster.stop(1).unwrap();
    sh(r#""$new" cluster migrate --config nodes/1/node.toml --yes"#);
    network.cluster.start(1).unwrap();
    until("it refuses both peers", || network.log(1).matches(REFUSAL).count() >= 2);
    network.work(&mut committees);
    assert!(network.is_at_level_6(0) && network.is_at_level_6(2));

    network.kill(0..3);
    let said = sh(r#"! "$new" cluster up --dir . 2>&1"#);
    assert!(said.contains("quorate cluster migrate --dir"), "{said}");
    network.kill(0..3);
    let said = sh(r#""$new" cluster migrate --dir . --yes"#);
    assert!(said.contains("holds no committee's approvals") && !said.contains("node 1:"), "{said}");
    network.heal();
    network.check(&committees);
    network.quorate("fleet status --healthy --wait 5min");
    network.quorate("fleet finish-upgrade --key fleet/operator.key --yes");
    network.check(&committees);
}

#[test]
fn the_review_names_the_committees_that_the_migration_holds() {
    let (network, sh) = fleet_at_level_6(3);
    sh(r#"for who in a b g; do "$old" key generate $who.key; done
        for name in quiet stray reported settled; do
            "$old" committee found $name a.pub b.pub --threshold 1 --guardian g.pub -k g.key -k a.key -k b.key -y
        done
        "$old" rotation propose stray --revoke b.pub --approve -k a.key -y
        "$old" rotation propose reported --revoke b.pub -k g.key -y
        "$old" rotation propose settled --revoke b.pub -k g.key -y
        "$old" rotation propose settled --pardon b.pub --approve -k a.key -k b.key -y"#);
    network.kill(0..3);
    let said = sh(r#""$new" cluster migrate --dir . --yes"#);
    assert!(said.contains("that are reported there: reported\n"), "{said}");
    network.heal();
    for name in ["quiet", "stray", "reported", "settled"] {
        let open = format!("decision open {name} rent --reference rent --approve -k a.key -y");
        let said = sh(&format!(r#""$new" {open} 2>&1 || true"#));
        assert!(
            said.contains("approved") && said.contains("HELD") == (name == "reported"),
            "{said}"
        );
    }
}

#[test]
fn both_reviews_name_a_committee_whose_reporters_were_a_quorum_under_an_earlier_epoch() {
    let (network, sh) = fleet_at_level_6(3);
    sh(r#"for who in a b g; do "$old" key generate $who.key; done
        for name in stray reported; do
            "$old" committee found $name a.pub b.pub --threshold 1 --guardian g.pub -k g.key -k a.key -k b.key -y
        done
        "$old" rotation propose stray --revoke b.pub --approve -k a.key -y
        "$old" rotation propose reported --revoke b.pub -k g.key -y
        for name in stray reported; do
            "$old" rotation propose $name --remove g --approve -k a.key -k b.key -y
        done"#);
    network.kill(0..3);
    let said = sh(r#""$new" cluster migrate --dir . --yes"#);
    assert!(said.contains("under an earlier epoch: reported\n"), "{said}");
    network.heal();
    network.quorate("fleet status --healthy --wait 5min");
    let said = sh(r#""$new" fleet finish-upgrade -k fleet/operator.key -y 2>&1"#);
    assert!(said.contains("under an earlier epoch: reported\n"), "{said}");
    let hold = |name: &str| sh(&format!(r#""$new" committee show {name} --json"#));
    until("it is held", || hold("reported").contains("unfinished"));
    assert!(!hold("stray").contains("unfinished"));
}

#[test]
fn the_review_names_a_committee_whose_pardon_came_before_a_second_restore() {
    let (first, sh) = fleet_at_level_6(3);
    sh(r#""$old" key generate a.key
        for name in once twice; do "$old" committee found $name a.pub --threshold 1 -k a.key -y; done"#);
    let (mut fleets, mut last) = (Vec::new(), ".");
    for (next, pardoning) in [("two", "once twice"), ("three", "twice")] {
        sh(&format!(
            r#""$old" fleet backup --out {next}.backup -c {last}/cluster.toml
            "$old" cluster down --dir {last}; "$old" cluster restore --from {next}.backup --dir {next}"#
        ));
        let dir = first.dir.path().join(next);
        (0..3).for_each(|id| lower_to_level_6(&dir, id));
        let cluster = LocalCluster::open(BINARY.as_ref(), &dir).unwrap();
        fleets.push(Network::of(cluster, tempfile::tempdir().unwrap()));
        sh(&format!(
            r#"export QUORATE_CLUSTER={next}/cluster.toml; "$old" cluster up --dir {next}
            "$old" fleet close-proving -k fleet/operator.key -y --timeout 60s
            for name in {pardoning}; do "$old" rotation propose $name --pardon lost --approve -k a.key -y; done"#
        ));
        last = next;
    }
    let said = sh(r#""$old" cluster down --dir three; "$new" cluster migrate --dir three --yes"#);
    assert!(said.contains("or was founded after it: once\n"), "{said}");
    fleets[1].heal();
    for name in ["once", "twice"] {
        let open = format!("decision open {name} rent --reference rent --approve -k a.key -y");
        let said = sh(&format!(r#""$new" {open} -c three/cluster.toml 2>&1 || true"#));
        assert!(said.contains("approved") && said.contains("HELD") == (name == "once"), "{said}");
    }
}

impl Network {
    /// Three stopped nodes of level 6, with lists of peers as 0.8.0 wrote them. Each is on an old copy, which
    /// has none of the committees, and its true directory lies beside that as `disk`.
    fn on_old_copies_at_level_6() -> (Self, impl Fn(&str) -> String + use<>, Vec<Committee>) {
        let (network, sh) = fleet_at_level_6(3);
        sh(r#""$old" cluster down --dir .
            for n in nodes/*; do cp -a $n/data $n/copy; find $n/copy -exec touch -d '1 hour ago' {} +; done
            "$old" cluster up --dir ."#);
        let mut committees = network.found_committees();
        network.work(&mut committees);
        network.kill(0..3);
        sh("for n in nodes/*; do rm $n/*/id-*; mv $n/data $n/disk; mv $n/copy $n/data; done");
        for id in 0..3 {
            edit_list(network.dir.path(), id, |list| {
                list.retain(|field, _| !["own_directory", "births", "moves"].contains(&&**field))
            });
        }
        (network, sh, committees)
    }

    fn start_and_wait_for_disks(&self) {
        self.cluster.start_all().unwrap();
        until("it advises", || self.quorate("fleet status").contains("--accept-empty"));
        assert!(self.cluster.wait_until_serving(Duration::from_secs(1)).is_err());
    }
}

/// E8. The second start finds the lists that the first has written.
#[test]
fn old_copies_under_mount_points_do_not_count_after_a_migration() {
    let (network, sh, committees) = Network::on_old_copies_at_level_6();
    let said = sh(r#""$new" cluster migrate --dir . --yes"#);
    assert_eq!(said.matches("counts as an empty disk").count(), 3, "{said}");
    for _ in 0..2 {
        network.start_and_wait_for_disks();
        network.kill(0..3);
    }
    let said = sh(r#"for n in nodes/*; do mv $n/data $n/copy; mv $n/disk $n/data; done
        "$new" cluster migrate --dir . --yes"#);
    assert!(!said.contains("WARNING"), "{said}");
    network.heal();
    network.check(&committees);
    // It would fail if a shard had recorded a loss.
    network.quorate("audit export c0 --out c0.jsonl");
}

/// Nodes 0 and 1 are first migrated and started on bare mount points, which gives their lists a later start.
#[test]
fn no_word_makes_a_directory_count_that_missed_the_last_start_before_the_migration() {
    let (network, sh, _) = Network::on_old_copies_at_level_6();
    let review = sh(r#"! "$new" cluster migrate --dir . 2>&1"#);
    assert_eq!(review.matches("older than its last start").count(), 3, "{review}");
    sh(r#""$new" node --config nodes/2/node.toml --trust-disk
        for n in nodes/0 nodes/1; do mv $n/data $n/copy; done
        "$new" cluster migrate --dir . --yes"#);
    network.start_and_wait_for_disks();
    network.kill(0..3);
    sh(r#"for n in nodes/0 nodes/1; do rm -r $n/data; mv $n/copy $n/data; done
        "$new" cluster migrate --dir . --yes"#);
    for _ in 0..2 {
        for id in 0..3 {
            let said =
                sh(&format!(r#"! "$new" node --config nodes/{id}/node.toml --trust-disk 2>&1"#));
            assert!(said.contains("did not last catch up on"), "{said}");
        }
        network.start_and_wait_for_disks();
        network.kill(0..3);
    }
}
