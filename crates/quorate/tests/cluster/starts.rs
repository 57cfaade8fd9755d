//! Nodes that must not be believed: copies, earlier starts, and founders that begin again.

use crate::harness::{BINARY, Committee, Network, run, until};
use quorate_cluster::LocalCluster;
use quorate_protocol::NodeId;
use std::fs::{self, File};
use std::process::{Child, Command};

impl Network {
    pub fn accept_empty(&self, id: NodeId) {
        self.quorate(&format!("node --config nodes/{id}/node.toml --accept-empty"));
    }

    /// Starts every node, and does what the status says once a shard waits for the disks of these.
    pub fn accept_when_advised(&self, wiped: &[NodeId]) {
        self.cluster.start_all().unwrap();
        until("it advises", || self.quorate("fleet status").contains("--accept-empty"));
        self.kill(wiped.iter().copied());
        wiped.iter().for_each(|id| self.accept_empty(*id));
    }

    /// Starts all three nodes, which must serve nothing and say why.
    pub fn start_and_wait_for_an_operator(&self, committees: &[Committee]) {
        self.start_without(&[0, 1, 2], &[], committees);
        until("it advises", || self.quorate("fleet status").contains("--accept-empty"));
        assert!(self.log(0).contains("If its disk is not mounted"));
    }

    /// They lose their data and their lists of peers, and the contacts name no later node.
    fn make_blank(&self, ids: &[NodeId]) {
        self.wipe(ids);
        let list = |id: &NodeId| self.data_dir(*id).with_file_name("node.peers.json");
        ids.iter().for_each(|id| fs::remove_file(list(id)).unwrap());
        fs::write(self.contacts(), "[]").unwrap();
    }
}

#[test]
fn founders_that_have_lost_all_they_knew_do_not_begin_again() {
    let network = Network::up(3, 3);
    let later = network.cluster.grow(4).unwrap();
    let committees = network.found_committees();
    network.make_blank(&[0, 1, 2]);
    network.start_without(&[0, 1, 2], &later, &committees);
    network.accept_when_advised(&[0, 1, 2]);
    network.heal();
    network.check_epochs(&committees);
}

/// Neither a restart nor another empty disk makes them any wiser.
#[test]
fn a_founder_that_missed_the_growth_does_not_recover_with_two_that_have_lost_all_they_knew() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.kill([2]);
    let later = network.cluster.grow(4).unwrap();
    network.work(&mut committees);
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    network.make_blank(&[0, 1]);
    for id in [0, 1] {
        network.cluster.start(id).unwrap();
        until("it runs", || network.metric(id, "quorate_replicas").is_some());
    }
    network.kill([0]);
    network.wipe(&[1]);
    network.start_without(&[0, 1, 2], &later, &committees);
    network.accept_when_advised(&[0, 1]);
    network.heal();
    network.check_epochs(&committees);
}

#[test]
fn nodes_that_have_lost_all_they_knew_count_again_once_they_have_caught_up() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    for id in 0..3 {
        network.make_blank(&[id]);
        network.heal();
        until("it is noted", || !network.data_dir(id).join("blank").exists());
    }
    network.kill(0..3);
    network.heal();
    network.check(&committees);
}

#[test]
fn a_network_whose_nodes_are_all_blank_starts_only_on_an_operators_word() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    network.make_blank(&[0, 1, 2]);
    network.start_and_wait_for_an_operator(&committees);
    assert!(network.quorate("fleet status").contains("nodes 0-2"));
    network.kill(0..3);
    (0..3).for_each(|id| network.accept_empty(id));
    network.heal();
}

/// The second time, two of the mount points hold what the nodes wrote there while they waited.
#[test]
fn a_fleet_waits_while_all_or_most_of_its_disks_are_not_mounted_and_then_has_lost_nothing() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    let beside = |id, name| network.data_dir(id).with_file_name(name);
    let swap = |id, from, to| {
        fs::rename(network.data_dir(id), beside(id, to)).unwrap();
        fs::rename(beside(id, from), network.data_dir(id)).unwrap();
    };
    (0..3).for_each(|id| fs::create_dir(beside(id, "mount-point")).unwrap());
    for unmounted in [0..3, 0..2] {
        network.kill(0..3);
        unmounted.clone().for_each(|id| swap(id, "mount-point", "disk"));
        network.start_and_wait_for_an_operator(&committees);
        network.kill(0..3);
        unmounted.for_each(|id| swap(id, "disk", "mount-point"));
        network.heal();
        network.check(&committees);
    }
}

/// Each node has once started without its disk, and refilled into the bare mount point.
#[test]
fn the_copies_that_refills_left_under_mount_points_never_pass_for_the_disks() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let beside = |id, name| network.data_dir(id).with_file_name(name);
    let swap = |id, from, to| {
        fs::rename(network.data_dir(id), beside(id, to)).unwrap();
        fs::rename(beside(id, from), network.data_dir(id)).unwrap();
    };
    for id in 0..3 {
        fs::create_dir(beside(id, "mount-point")).unwrap();
        for (from, to) in [("mount-point", "disk"), ("disk", "mount-point")] {
            network.kill([id]);
            swap(id, from, to);
            network.heal();
            let noted = || fs::read_to_string(beside(id, "node.peers.json")).unwrap();
            until("it has caught up", || noted().replace(' ', "").contains("\"is_blank\":false"));
            until("it is noted", || !network.data_dir(id).join("blank").exists());
        }
    }
    network.work(&mut committees);

    network.kill(0..3);
    (0..3).for_each(|id| swap(id, "mount-point", "disk"));
    network.start_and_wait_for_an_operator(&committees);
    network.kill(0..3);
    (0..3).for_each(|id| swap(id, "disk", "mount-point"));
    network.heal();
    network.check(&committees);

    network.kill(0..3);
    (0..3).for_each(|id| swap(id, "mount-point", "disk"));
    (0..3).for_each(|id| network.accept_empty(id));
    network.heal();
}

/// As in containers, whose files outside the data directory are the image's at each start.
#[test]
fn empty_disks_beside_the_foundings_own_lists_of_peers_do_not_found_the_fleet_again() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    network.reinstall(&[0, 1, 2]);
    network.wipe(&[0, 1, 2]);
    network.start_and_wait_for_an_operator(&committees);
}

/// The founders have stopped. Also returns the committees of the later nodes' side, and those of theirs.
///
/// The stop is past the bounds. Founders that began again by mistake and founders that went back on purpose
/// have these same files, and hear the same call. The tests that go on from here keep one side or the other.
fn after_a_split() -> (Network, [Vec<Committee>; 2]) {
    let network = Network::up(3, 3);
    let later = network.cluster.grow(4).unwrap();
    let committees = network.found_committees();
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    network.reinstall(&[0, 1, 2]);
    fs::write(network.contacts(), "[]").unwrap();
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    network.quorate("fleet status --wait 90s --via 0");
    network.quorate("fleet retention 30d --key fleet/operator.key --yes --via 0");
    for id in 0..3 {
        until("it has the order", || network.metric(id, "quorate_roster_version") == Some(1.0));
    }
    let mut founders_own = network.found_committees();
    network.work(&mut founders_own);
    later.iter().for_each(|id| network.cluster.resume(*id).unwrap());
    until("all have stopped", || (0..3).all(|id| network.cluster.pid(id).is_none()));
    assert!(later.iter().all(|id| network.cluster.pid(*id).is_some()));

    let has_split = || network.log(0).matches("the fleet has split").count();
    assert_eq!(has_split(), 1);
    drop(network.cluster.start(0));
    until("it stops again", || has_split() == 2);
    until("it has exited", || network.cluster.pid(0).is_none());
    (network, [committees, founders_own])
}

#[test]
fn founders_that_began_again_and_changed_their_roster_stop_once_a_later_node_calls() {
    let (network, [committees, _]) = after_a_split();
    for id in 0..3 {
        network.quorate(&format!("node --config nodes/{id}/node.toml --give-up-timeline"));
    }
    network.heal();
    network.check_epochs(&committees);
}

#[test]
fn founders_can_also_end_a_split_by_losing_all_they_knew() {
    let (network, [committees, _]) = after_a_split();
    network.make_blank(&[0, 1, 2]);
    network.accept_when_advised(&[0, 1, 2]);
    network.heal();
    network.check_epochs(&committees);
}

/// Four stopped nodes, of which `yielding` are of a timeline in which `change` has left so many nodes.
fn after_an_abandoned(change: impl Fn(&Network), count: usize, yielding: &[u32]) -> Network {
    let mut network = Network::up(4, 3);
    let home = network.dir.path().to_owned();
    let sh = |script: &str| run("sh", &["-ec", script], &home);
    network.kill(0..4);
    sh("mkdir first; cp -a nodes cluster.toml contacts.json first");
    network.heal();
    change(&network);
    for id in 0..3 {
        until("it has the new roster", || count_admitted(&network, id) == count);
    }
    network.kill(network.cluster.ids());
    sh("mv nodes abandoned; rm -rf home; mv first/* .");
    network.cluster = LocalCluster::open(BINARY.as_ref(), &home).unwrap();
    network.heal();
    network.kill(0..4);
    yielding.iter().for_each(|id| drop(sh(&format!("rm -r nodes/{id}; mv abandoned/{id} nodes"))));
    network
}

fn after_an_abandoned_removal(yielding: &[u32]) -> Network {
    let remove = |it: &Network| drop(it.quorate("fleet remove 3 --key fleet/operator.key --yes"));
    after_an_abandoned(remove, 3, yielding)
}

impl Network {
    /// Node 3 is of the timeline that is kept.
    fn give_up_and_await_health(&self, yielding: &[u32]) {
        for id in yielding {
            self.quorate(&format!(
                "node --config nodes/{id}/node.toml --give-up-timeline --roster-from nodes/3/node.peers.json"
            ));
            // A list leaves out what the charter says.
            assert_eq!(count_admitted(self, *id), 0);
        }
        self.cluster.start_all().unwrap();
        until("all are ready", || self.quorate("fleet status").starts_with("healthy"));
    }
}

fn count_admitted(network: &Network, id: u32) -> usize {
    let list = fs::read(network.data_dir(id).with_file_name("node.peers.json")).unwrap();
    let list: serde_json::Value = serde_json::from_slice(&list).unwrap();
    list["admitted"]["peers"].as_array().unwrap().len()
}

#[test]
fn a_node_that_gives_up_its_timeline_forgets_the_removals_in_it() {
    for yielding in [&[0][..], &[0, 1]] {
        after_an_abandoned_removal(yielding).give_up_and_await_health(yielding);
    }
}

#[test]
fn so_it_does_if_the_kept_timeline_is_only_on_a_removed_node() {
    after_an_abandoned_removal(&[0, 1, 2]).give_up_and_await_health(&[0, 1, 2]);
}

/// Nodes 1 to 3 hold the fleet committee's shard.
#[test]
fn so_it_does_if_only_a_removed_node_has_the_kept_log_of_the_fleet_committee() {
    after_an_abandoned_removal(&[1, 2]).give_up_and_await_health(&[1, 2]);
}

#[test]
fn it_also_forgets_the_nodes_that_joined_in_that_timeline() {
    let grow = |it: &Network| drop(it.cluster.grow(2).unwrap());
    after_an_abandoned(grow, 6, &[0, 1]).give_up_and_await_health(&[0, 1]);
}

/// The command cannot tell, since a list does not say of which timeline it is.
#[test]
fn it_forgets_them_even_if_it_is_given_a_list_of_the_abandoned_side() {
    let network = after_an_abandoned_removal(&[0]);
    network.quorate(
        "node --config nodes/0/node.toml --give-up-timeline --roster-from abandoned/1/node.peers.json",
    );
    assert_eq!(count_admitted(&network, 0), 3);
    network.cluster.start_all().unwrap();
    until("all are ready", || network.quorate("fleet status").starts_with("healthy"));
    until("it admits the founders again", || count_admitted(&network, 0) == 0);
}

#[test]
fn it_gives_up_nothing_until_it_has_a_sound_list_of_another_node() {
    let network = after_an_abandoned_removal(&[0]);
    let home = network.dir.path();
    let own = fs::read(home.join("nodes/0/node.peers.json")).unwrap();
    fs::write(home.join("cut.json"), &own[..own.len() / 2]).unwrap();
    for (options, said) in [
        ("", "add `--roster-from"),
        ("--roster-from nodes/0/node.peers.json", "this node's own"),
        ("--roster-from cut.json", "cannot take the roster from cut.json"),
        ("--roster-from missing.json", "cannot take the roster from missing.json"),
    ] {
        let command = format!("node --config nodes/0/node.toml --give-up-timeline {options}");
        let output =
            Command::new(BINARY).args(command.split_whitespace()).current_dir(home).output();
        let output = output.unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(said), "{options}: {stderr}");
    }
    assert_eq!(fs::read(home.join("nodes/0/node.peers.json")).unwrap(), own);
    assert!(!run("ls", &["nodes/0/data"], home).contains("aside"));
}

#[test]
fn the_side_that_went_back_can_be_kept_after_a_split_and_loses_nothing() {
    let (network, [_, mut committees]) = after_a_split();
    network.kill(3..7);
    for id in 0..3 {
        assert!(
            network.log(id).contains("delete node.peers.json and run `quorate node --trust-disk`")
        );
        fs::remove_file(network.data_dir(id).with_file_name("node.peers.json")).unwrap();
        network.quorate(&format!("node --config nodes/{id}/node.toml --trust-disk"));
        network.cluster.start(id).unwrap();
    }
    network.quorate("fleet status --wait 90s --via 0");
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.work(&mut committees);
    network.check(&committees);
}

pub struct Copy(pub Child);

impl Drop for Copy {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The committees sign for the generation of their founding throughout.
#[test]
fn restarts_in_turn_begin_no_generation_though_nobody_waits_for_readiness() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    for id in (0..5).cycle().take(15) {
        network.cluster.stop(id).unwrap();
        network.cluster.start(id).unwrap();
    }
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
fn of_two_copies_of_a_node_one_exits() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    let home = network.dir.path();
    network.cluster.stop(1).unwrap();
    fs::create_dir(home.join("copies")).unwrap();
    run("cp", &["-R", "nodes/1", "copies/1"], home);
    network.heal();
    let (config, log) = (home.join("copies/1/node.toml"), home.join("copies/1/node.log"));
    let listen = "peer_listen = '127.0.0.1:0'\nclient_listen = '127.0.0.1:0'\n";
    fs::write(&config, listen.to_owned() + &fs::read_to_string(&config).unwrap()).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["node", "--config"]).arg(config).stderr(File::create(&log).unwrap());
    let copy = Copy(command.spawn().unwrap());
    until("one has exited", || {
        let logs = network.log(1) + &fs::read_to_string(&log).unwrap();
        logs.contains("another process runs as node 1")
    });
    drop(copy);
    network.kill([1]);
    network.heal();
    network.check(&committees);
}

#[test]
fn a_node_syncs_a_directory_that_was_copied_in_before_it_answers() {
    let network = Network::up(3, 3);
    network.work(&mut network.found_committees());
    let home = network.dir.path();
    network.cluster.stop(1).unwrap();
    run("mv", &["nodes/1/data", "original"], home);
    run("cp", &["-R", "original", "nodes/1/data"], home);
    let copied = run("find", &["nodes/1/data", "-type", "f", "-printf", "%i %P\n"], home);
    fs::write(home.join("log_syncs.c"), include_str!("../users/log_syncs.c")).unwrap();
    run("cc", &["-shared", "-fPIC", "-o", "log_syncs.so", "log_syncs.c"], home);

    let log = home.join("syncs.log");
    let mut command = Command::new(BINARY);
    command.args(["node", "--config", "nodes/1/node.toml"]).current_dir(home);
    command.env("LD_PRELOAD", "./log_syncs.so").stderr(File::create(&log).unwrap());
    let _node = Copy(command.spawn().unwrap());
    until("it answers", || network.metric(1, "quorate_replicas").is_some());
    let syncs = fs::read_to_string(log).unwrap();
    assert!(copied.contains("witness/") && copied.contains("log/"), "{copied}");
    for (inode, name) in copied.lines().map(|line| line.split_once(' ').unwrap()) {
        assert!(syncs.contains(&format!(" bytes of {inode}\n")), "{name} was not synced");
    }
}

#[test]
fn a_node_whose_syncs_hang_stops_when_it_is_told_to() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let home = network.dir.path();
    network.cluster.stop(1).unwrap();
    fs::write(home.join("hang_syncs.c"), include_str!("hang_syncs.c")).unwrap();
    run("cc", &["-shared", "-fPIC", "-o", "hang_syncs.so", "hang_syncs.c"], home);

    let log = home.join("hung.log");
    let says = |words| fs::read_to_string(&log).unwrap().contains(words);
    let mut command = Command::new(BINARY);
    command.args(["node", "--config", "nodes/1/node.toml"]).current_dir(home);
    command.env("LD_PRELOAD", "./hang_syncs.so").stderr(File::create(&log).unwrap());
    let mut node = Copy(command.spawn().unwrap());
    network.quorate("fleet status --healthy --wait 120s");
    fs::write(home.join("hang"), "").unwrap();
    network.work(&mut committees);
    until("a sync hangs", || says("a sync hangs"));

    run("sh", &["-c", &format!("kill -TERM {}", node.0.id())], home);
    until("it has exited", || node.0.try_wait().unwrap().is_some());
    assert!(says("the disk has not finished its work"));
    network.heal();
    network.check(&committees);
}
