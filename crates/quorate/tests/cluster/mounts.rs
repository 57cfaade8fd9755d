//! A fleet waits for its disks, and an operator mounts them one machine after another.

use crate::harness::{BINARY, Committee, Network, run, until};
use quorate_protocol::{NodeId, Payload, checked};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

impl Network {
    /// The last thing that each shard has confirmed is an approval.
    fn cut_power_and_unmount(&self, unmounted: &[NodeId], committees: &mut [Committee]) {
        self.with_client(async |client| {
            for committee in committees {
                committee.decide_on(client, Payload("pay".into()), 2).await;
            }
        });
        self.cluster.ids().into_iter().for_each(|id| self.cluster.pause(id).unwrap());
        self.kill(self.cluster.ids());
        for dir in unmounted.iter().map(|id| self.data_dir(*id)) {
            fs::rename(&dir, dir.with_file_name("disk")).unwrap();
        }
        self.cluster.start_all().unwrap();
        until("it advises", || self.quorate("fleet status").contains("--accept-empty"));
    }

    /// The rest gives the fleet time to go on without this disk.
    fn mount_in_a_while(&self, id: NodeId) {
        std::thread::sleep(Duration::from_secs(3));
        self.kill([id]);
        let dir = self.data_dir(id);
        fs::remove_dir_all(&dir).unwrap();
        fs::rename(dir.with_file_name("disk"), dir).unwrap();
        self.cluster.start(id).unwrap();
    }
}

#[test]
fn a_shard_whose_disks_are_mounted_last_does_not_begin_again_without_them() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    let (charter, mut ids) = (network.cluster.charter(), network.cluster.ids());
    let shard = committees[0].name().shard(charter.shards);
    let replicas = charter.roster().founding_replicas(shard).to_vec();
    ids.sort_by_key(|id| replicas.contains(id));
    network.cut_power_and_unmount(&ids, &mut committees);
    ids.into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

/// Node 0 wins with two blank votes, and its own disk does not prove that its last entries were committed.
#[test]
fn an_election_by_blank_nodes_is_held_again_once_they_have_their_disks() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.cut_power_and_unmount(&[1, 2], &mut committees);
    [1, 2].into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

/// Under half the fleet is empty and no mount looks different, as in containers.
#[test]
fn a_shard_waits_for_disks_whose_missing_mounts_no_node_can_see() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    let charter = network.cluster.charter();
    let shard = committees[0].name().shard(charter.shards);
    let replicas = charter.roster().founding_replicas(shard).to_vec();
    network.cut_power_and_unmount(&replicas, &mut committees);
    replicas.into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

impl Network {
    fn beside_data(&self, id: NodeId, name: &str) -> PathBuf {
        self.data_dir(id).with_file_name(name)
    }

    /// Puts `copy` in place of a stopped node's data, with the token that a snapshot from its last run has.
    pub fn roll_back_unnoticed(&self, id: NodeId, copy: &str) {
        let script = format!(
            "d=nodes/{id}/data; cp $d/id-* {copy}; rm -rf $d nodes/{id}/*.progress; mv {copy} $d"
        );
        run("sh", &["-ec", &script], self.dir.path());
    }

    fn swap_data(&self, id: NodeId, from: &str, to: &str) {
        fs::rename(self.data_dir(id), self.beside_data(id, to)).unwrap();
        fs::rename(self.beside_data(id, from), self.data_dir(id)).unwrap();
    }

    /// Three stopped nodes, each on a copy that it left under its mount point before the committees were founded.
    fn on_old_copies() -> (Self, Vec<Committee>) {
        let network = Self::up(3, 3);
        for id in 0..3 {
            fs::create_dir(network.beside_data(id, "mount-point")).unwrap();
            for (from, to) in [("mount-point", "disk"), ("disk", "mount-point")] {
                network.kill([id]);
                network.swap_data(id, from, to);
                network.heal();
            }
        }
        let mut committees = network.found_committees();
        network.work(&mut committees);
        network.kill(0..3);
        (0..3).for_each(|id| network.swap_data(id, "mount-point", "disk"));
        (network, committees)
    }

    fn drop_from_list(&self, id: NodeId, removed: &str) {
        let path = self.beside_data(id, "node.peers.json");
        let text = fs::read_to_string(&path).unwrap();
        let mut list: serde_json::Map<_, _> = checked::open(&text).unwrap().value;
        list.remove(removed).unwrap();
        fs::write(path, checked::seal(&list)).unwrap();
    }

    /// What `quorate node` says as it fails.
    fn refusal(&self, id: NodeId, option: &str) -> String {
        let line = format!("! timeout 60 \"$0\" node --config nodes/{id}/node.toml {option} 2>&1");
        run("sh", &["-c", &line, BINARY], self.dir.path())
    }

    fn trust_disk(&self, id: NodeId) {
        self.quorate(&format!("node --config nodes/{id}/node.toml --trust-disk"));
    }

    /// The second start finds the lists that the first has written.
    fn wait_on_copies_and_go_on_with_disks(&self, committees: &[Committee]) {
        for _ in 0..2 {
            self.start_and_wait_for_an_operator(committees);
            self.kill(0..3);
        }
        (0..3).for_each(|id| self.swap_data(id, "disk", "mount-point"));
        self.start_and_wait_for_an_operator(committees);
        assert!(self.quorate("fleet status").contains("--trust-disk"));
        for id in 0..3 {
            self.trust_disk(id);
            self.kill([id]);
            self.cluster.start(id).unwrap();
        }
        self.heal();
        self.check(committees);
        // It would fail if a shard had recorded a loss.
        self.quorate("audit export c0 --out c0.jsonl");
    }

    /// What `quorate disk inspect` makes of a directory beside the node's.
    fn inspect(&self, id: NodeId, dir: &str) -> serde_json::Value {
        let line = format!(
            "\"$0\" disk inspect --config nodes/{id}/node.toml --data-dir nodes/{id}/{dir} --json; echo $?"
        );
        let said = run("sh", &["-c", &line, BINARY], self.dir.path());
        let (report, code) = said.trim().rsplit_once('\n').unwrap();
        let report: serde_json::Value = serde_json::from_str(report).unwrap();
        assert_eq!(code, if report["counts"] == true { "0" } else { "1" });
        report
    }
}

/// Only a node's list of peers names its directory.
#[test]
fn copies_under_mount_points_do_not_count_once_the_lists_of_peers_are_gone() {
    let (network, committees) = Network::on_old_copies();
    (0..3).for_each(|id| fs::remove_file(network.beside_data(id, "node.peers.json")).unwrap());
    // The second start finds the lists that the first has written.
    for _ in 0..2 {
        network.start_and_wait_for_an_operator(&committees);
        network.kill(0..3);
    }
    for id in 0..3 {
        network.swap_data(id, "disk", "mount-point");
        network.accept_empty(id);
    }
    network.heal();
    network.check(&committees);
}

/// The lists are as 0.8.0 wrote them once they had been replaced. The copies are dated after the last start.
#[test]
fn nor_do_they_count_if_the_last_release_had_also_lost_its_lists() {
    let (network, committees) = Network::on_old_copies();
    for id in 0..3 {
        ["own_directory", "has_lost_data"].iter().for_each(|it| network.drop_from_list(id, it));
        run("find", &[".", "-exec", "touch", "-d", "1 hour", "{}", "+"], &network.data_dir(id));
    }
    network.wait_on_copies_and_go_on_with_disks(&committees);
}

#[test]
fn no_word_makes_a_disk_of_a_known_copy_or_an_empty_directory() {
    let (network, _) = Network::on_old_copies();
    fs::remove_file(network.beside_data(1, "node.peers.json")).unwrap();
    fs::remove_dir_all(network.data_dir(1).join("witness")).unwrap();
    for id in [0, 1] {
        let said = network.refusal(id, "--trust-disk");
        assert!(said.contains("did not last catch up on"), "{said}");
    }
}

/// Node 1's disk alone does not prove that the last approval was committed.
#[test]
fn a_dead_disk_may_be_accepted_before_the_others_are_mounted() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.cut_power_and_unmount(&[0, 1, 2], &mut committees);
    network.kill([0]);
    network.accept_empty(0);
    network.cluster.start(0).unwrap();
    network.mount_in_a_while(1);
    until("it waits", || network.quorate("fleet status").contains("for node 2 to be mounted"));
    network.mount_in_a_while(2);
    network.heal();
    network.check(&committees);
}

#[test]
fn a_rebuild_waits_for_a_survivor_whose_disk_is_not_mounted() {
    let network = Network::up(9, 3);
    let mut committees = network.found_committees();
    committees.truncate(1);
    network.work(&mut committees);
    let charter = network.cluster.charter();
    let shard = committees[0].name().shard(charter.shards);
    let [a, b, survivor] = *charter.roster().founding_replicas(shard) else { panic!() };
    network.cut_power_and_unmount(&[a, b, survivor], &mut []);
    network.kill([a, b]);
    let order = |it: &str| {
        let line = format!("\"$0\" fleet {it} --key fleet/operator.key --yes 2>&1 || true");
        let settings = ["QUORATE_HOME=home", "QUORATE_CLUSTER=cluster.toml"];
        run("env", &[&settings[..], &["sh", "-c", &line, BINARY]].concat(), network.dir.path())
    };
    until("they are written off", || order(&format!("write-off {a},{b}")).contains("accepted: "));
    until("the order names the survivor", || {
        let said = order("rebuild --lost --timeout 3s");
        assert!(!said.contains(&format!("accepted: rebuild shard {shard} ")), "{said}");
        said.contains(&format!("node {survivor} may hold the history"))
    });
}

impl Network {
    /// As when a node cannot write its list of peers, or gets the founding's again at each start.
    fn reset_lists_of_peers(&self) {
        for id in self.cluster.ids() {
            let config = self.cluster.node(id).unwrap().config;
            quorate_node::introduce_founder(&config, self.cluster.charter().network(), id).unwrap();
        }
    }
}

#[test]
fn nodes_that_keep_no_list_of_peers_come_back_from_a_power_cut_by_a_word_that_holds_once() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    for _ in 0..2 {
        network.kill(0..3);
        network.reset_lists_of_peers();
        assert!(network.refusal(0, "").contains("has never run"));
        (0..3).for_each(|id| network.trust_disk(id));
        network.heal();
        network.check(&committees);
    }
}

#[test]
fn nodes_that_keep_no_list_of_peers_do_not_take_old_copies() {
    let (network, committees) = Network::on_old_copies();
    network.reset_lists_of_peers();
    for id in 0..3 {
        let said = network.refusal(id, "");
        assert!(said.contains("delete this copy"), "{said}");
        fs::remove_file(network.beside_data(id, "node.peers.json")).unwrap();
    }
    network.wait_on_copies_and_go_on_with_disks(&committees);
}

#[test]
fn the_originals_that_a_move_to_new_disks_left_under_mount_points_do_not_count() {
    let network = Network::up(3, 3);
    for id in 0..3 {
        network.kill([id]);
        run("cp", &["-a", "data", "disk"], &network.beside_data(id, ""));
        network.swap_data(id, "disk", "mount-point");
    }
    network.heal();
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill(0..3);
    (0..3).for_each(|id| network.swap_data(id, "mount-point", "disk"));
    // Where no births are recorded, this once made the originals pass for new copies.
    (0..3).for_each(|id| _ = run("chmod", &["-R", "u+rw", "."], &network.data_dir(id)));
    network.start_and_wait_for_an_operator(&committees);
    network.kill(0..3);
    (0..3).for_each(|id| network.swap_data(id, "disk", "mount-point"));
    network.heal();
    network.check(&committees);

    network.kill(0..3);
    (0..3).for_each(|id| network.swap_data(id, "mount-point", "disk"));
    assert!(network.refusal(0, "--trust-disk").contains("did not last catch up on"));
    (0..3).for_each(|id| network.accept_empty(id));
    network.heal();
}

/// Those notes are not synced, so a power cut may take them. Only the tokens then tell the disks apart.
#[test]
fn nor_do_those_originals_count_once_the_notes_of_progress_are_lost() {
    let network = Network::up(3, 3);
    for id in 0..3 {
        network.kill([id]);
        run("cp", &["-a", "data", "disk"], &network.beside_data(id, ""));
        network.swap_data(id, "disk", "mount-point");
    }
    network.heal();
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill(0..3);
    run("sh", &["-ec", "rm -f nodes/*/*.progress"], network.dir.path());
    (0..3).for_each(|id| network.swap_data(id, "mount-point", "disk"));
    (0..3).for_each(|id| assert_eq!(network.inspect(id, "data")["verdict"], "older"));
    network.start_and_wait_for_an_operator(&committees);
}

/// Like `rsync` without `--delete`, this leaves a disk's old token beside the new one.
#[test]
fn data_that_is_synced_back_onto_its_first_disk_counts_and_what_it_leaves_does_not() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    let sync = "mkdir -p $0 && find $0 -mindepth 1 ! -name 'id-*' -delete && cp -a data/. $0";
    for (to, from) in [("spare", "first"), ("first", "spare"), ("spare", "first")] {
        network.kill(0..3);
        for id in 0..3 {
            run("sh", &["-c", sync, to], &network.beside_data(id, ""));
            network.swap_data(id, to, from);
        }
        network.cluster.start_all().unwrap();
        until("it serves", || {
            assert!(!network.log(0).contains("counts as an empty disk"), "on the {to} disk");
            network.cluster.wait_until_serving(Duration::from_secs(1)).is_ok()
        });
        network.heal();
        network.work(&mut committees);
    }
    network.check(&committees);
    // It would fail if a shard had recorded a loss.
    network.quorate("audit export c0 --out c0.jsonl");

    network.kill(0..3);
    (0..3).for_each(|id| network.swap_data(id, "first", "spare"));
    // The second start finds the lists that the first has written.
    for _ in 0..2 {
        network.start_and_wait_for_an_operator(&committees);
        network.kill(0..3);
    }
    assert!(network.refusal(0, "--trust-disk").contains("did not last catch up on"));
}

/// Each copy is new to its node, as after a restore from a backup of its files.
#[test]
fn copies_from_before_the_last_start_wait_and_no_word_makes_them_count() {
    let network = Network::up(3, 3);
    network.kill(0..3);
    (0..3).for_each(|id| _ = run("cp", &["-a", "data", "old"], &network.beside_data(id, "")));
    network.heal();
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill(0..3);
    (0..3).for_each(|id| network.swap_data(id, "old", "disk"));
    network.start_and_wait_for_an_operator(&committees);
    assert!(network.refusal(0, "--trust-disk").contains("newer copy"));

    // One old disk of three catches up by itself.
    network.kill(0..3);
    (1..3).for_each(|id| network.swap_data(id, "disk", "old"));
    network.heal();
    network.check(&committees);
    assert_eq!(["data", "disk"].map(|it| network.inspect(0, it)["counts"] == true), [true, false]);
}

/// `tar x` does the same, and so does `rsync` without `--delete`.
#[test]
fn an_old_copy_that_is_unpacked_over_the_disk_undoes_no_rotation() {
    unpack_old_copies(false);
}

/// As from an archive of the node's whole folder.
#[test]
fn nor_does_one_that_brings_its_list_of_peers_along() {
    unpack_old_copies(true);
}

fn unpack_old_copies(with_lists: bool) {
    let network = Network::up(3, 3);
    let copy = |id, from, to| run("cp", &["-a", from, to], &network.beside_data(id, ""));
    let mut committees = network.found_committees();
    network.kill(0..3);
    for id in 0..3 {
        copy(id, "data", "old");
        copy(id, "node.peers.json", "old-list");
    }
    network.heal();
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    network.work(&mut committees);
    network.kill(0..3);
    for id in 0..3 {
        copy(id, "data", "disk");
        copy(id, "old/.", "data");
        if with_lists {
            copy(id, "node.peers.json", "list");
            copy(id, "old-list", "node.peers.json");
        }
        assert_eq!(network.inspect(id, "data")["verdict"], "mixed");
    }
    network.start_and_wait_for_an_operator(&committees);
    assert!(network.refusal(0, "--trust-disk").contains("mixed with an old copy"));

    // One mixed disk of three catches up by itself.
    network.kill(0..3);
    for id in 1..3 {
        network.swap_data(id, "disk", "mixed");
        if with_lists {
            copy(id, "list", "node.peers.json");
        }
    }
    network.heal();
    network.check(&committees);
    assert_eq!(network.inspect(0, "data")["verdict"], "own");
}

/// The two executions of a false `--trust-disk` in `docs/promises.md`.
#[test]
fn with_no_list_a_true_word_and_a_false_one_leave_the_nodes_the_same_files() {
    let network = Network::up(3, 3);
    let sh = |script: &str| run("sh", &["-ec", script], network.dir.path());
    let give_word = || {
        sh("rm nodes/*/node.peers.*");
        (0..3).for_each(|id| network.trust_disk(id));
    };
    let epoch = || network.quorate("committee show c0");
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill(0..3);
    sh("for n in 0 1 2; do cp -a nodes/$n/data nodes/$n/copy; done");

    // The word is true, and the fleet must go on with what it has.
    give_word();
    sh("cp -a nodes true");
    network.heal();
    network.check(&committees);
    let first = epoch();

    // The fleet rotates. Then the word is given for the copies, and the rotation is undone.
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    network.work(&mut committees);
    assert_ne!(epoch(), first);
    network.kill(0..3);
    sh(
        "rm -r home; for n in 0 1 2; do rm -r nodes/$n/data; cp -a nodes/$n/copy nodes/$n/data; done",
    );
    give_word();
    sh("diff -r -x node.log -x node.pid nodes true");
    network.heal();
    assert_eq!(epoch(), first);
}

#[test]
fn inspect_gives_the_verdict_of_a_start_and_its_next_step_and_writes_nothing() {
    let network = Network::up(1, 1);
    let sh = |script: &str| run("sh", &["-ec", script], &network.beside_data(0, ""));
    let expect = |dir: &str, verdict: &str, step: &str| {
        let report = network.inspect(0, dir);
        assert_eq!(report["verdict"], verdict);
        assert!(report["next_step"].as_str().unwrap().contains(step), "{report}");
    };
    let said = network.quorate("disk inspect --config nodes/0/node.toml");
    assert!(said.starts_with("own: The node last ran on this directory."), "{said}");
    network.kill([0]);
    sh("cp -a data old; cp node.peers.json old-list");
    network.heal();
    network.kill([0]);
    let files = || sh("find . -printf '%p %T@\\n'");
    let before = files();
    expect("old", "older", "--accept-empty");
    expect("missing", "empty", "mount it");
    assert_eq!(files(), before);

    for (edit, reason) in
        [("s/node 0/node 1/", "not of node 0"), ("s,/[0-9]*,/6,", "cluster migrate")]
    {
        sh(&format!("rm -rf other; cp -a data other; sed -i '{edit}' other/owner*"));
        let said =
            sh(&format!("! '{BINARY}' disk inspect --config node.toml --data-dir other 2>&1"));
        assert!(said.contains(reason), "{said}");
    }

    sh("cp old-list node.peers.json");
    expect("data", "list_is_older", "--trust-disk");
    network.reset_lists_of_peers();
    expect("data", "list_is_unused", "delete this copy");
    sh("rm node.peers.json");
    expect("data", "unlisted", "--trust-disk");
    network.trust_disk(0);
    expect("data", "trusted", "Start the node");
    network.heal();
    expect("data", "own", "Start the node");
}

#[test]
fn root_writes_nothing_for_another_users_node() {
    let network = Network::up(1, 1);
    network.kill([0]);
    if let Err(why) = std::os::unix::fs::chown(network.data_dir(0).join("owner"), Some(7400), None)
    {
        return eprintln!("only root can try this: {why}");
    }
    for option in ["--trust-disk", "--accept-empty", "--give-up-timeline"] {
        assert!(network.refusal(0, option).contains("belong to user 7400"));
    }
}
