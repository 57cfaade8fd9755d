//! A fleet that may have lost data waits for the nodes that it has not heard.

use crate::harness::{Committee, Network, until};
use quorate_protocol::NodeId;
use std::fs;
use std::time::{Duration, Instant};

impl Network {
    /// Starts `founders` while `later` are paused. None may answer a read until those go on.
    pub fn start_without(&self, founders: &[NodeId], later: &[NodeId], committees: &[Committee]) {
        self.start_wiped_without(founders, &[], later, committees);
    }

    /// The same, and again once the `wiped` are accepted as empty. Until then their shards would wait anyway.
    fn start_wiped_without(
        &self,
        founders: &[NodeId],
        wiped: &[NodeId],
        later: &[NodeId],
        committees: &[Committee],
    ) {
        later.iter().for_each(|id| self.cluster.pause(*id).unwrap());
        founders.iter().for_each(|id| self.cluster.start(*id).unwrap());
        let mut answer = self.first_answer(founders, committees);
        if answer.is_none() && !wiped.is_empty() {
            self.restart_as_empty(wiped);
            answer = self.first_answer(founders, committees);
        }
        later.iter().for_each(|id| self.cluster.resume(*id).unwrap());
        assert_eq!(answer, None);
    }

    fn restart_as_empty(&self, wiped: &[NodeId]) {
        self.kill(wiped.iter().copied());
        wiped.iter().for_each(|id| self.accept_empty(*id));
        wiped.iter().for_each(|id| self.cluster.start(*id).unwrap());
    }

    /// Reads each committee on each node for a while.
    fn first_answer(&self, founders: &[NodeId], committees: &[Committee]) -> Option<String> {
        let started = Instant::now();
        let answers = |id: NodeId, it: &Committee| {
            let read = || self.get(id, &format!("/v1/committees/{}", it.name()));
            let responses = std::iter::repeat_with(read);
            let mut timely = responses.take_while(|_| started.elapsed() < Duration::from_secs(8));
            timely.find(|response| !response.starts_with("HTTP/1.1 503"))
        };
        std::thread::scope(|scope| {
            let pairs = founders.iter().flat_map(|id| committees.iter().map(move |it| (*id, it)));
            let readers =
                Vec::from_iter(pairs.map(|(id, it)| scope.spawn(move || answers(id, it))));
            readers.into_iter().find_map(|reader| reader.join().unwrap())
        })
    }

    pub fn contacts(&self) -> std::path::PathBuf {
        self.dir.path().join("contacts.json")
    }

    pub fn wipe(&self, ids: &[NodeId]) {
        self.kill(ids.iter().copied());
        ids.iter().for_each(|id| fs::remove_dir_all(self.data_dir(*id)).unwrap());
    }

    /// Puts the founders' directories back as they were before their first start.
    pub fn reinstall(&self, ids: &[NodeId]) {
        self.wipe(ids);
        for &id in ids {
            quorate_node::make_data_dir(&self.data_dir(id)).unwrap();
            let config = self.cluster.node(id).unwrap().config;
            quorate_node::introduce_founder(&config, self.cluster.charter().network(), id).unwrap();
        }
    }
}

/// Founder 2 has the best log of the three, and has never heard of a later node.
#[test]
fn a_founder_that_missed_the_growth_waits_for_the_nodes_that_wiped_founders_recall() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.kill([2]);
    let first_contacts = fs::read(network.contacts()).unwrap();
    let later = network.cluster.grow(4).unwrap();
    network.work(&mut committees);
    network.wipe(&[0, 1]);
    fs::write(network.contacts(), first_contacts).unwrap();
    network.start_wiped_without(&[0, 1, 2], &[0, 1], &later, &committees);
    network.heal();
    network.check_epochs(&committees);
}

/// The later nodes refuse the founders, so nothing has to be paused.
#[test]
fn founders_that_were_removed_do_not_begin_again() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.kill([2]);
    let first_contacts = fs::read(network.contacts()).unwrap();
    network.cluster.grow(4).unwrap();
    // They miss their removal, as far as their lists of peers go.
    let list = |id| network.data_dir(id).with_file_name("node.peers.json");
    let lists = [0, 1].map(|id| (list(id), fs::read(list(id)).unwrap()));
    network.quorate("fleet remove 0-2 --key fleet/operator.key --yes");
    until("the shards have left them", || {
        let status = network.quorate("fleet status");
        status.starts_with("healthy") && status.contains("roster version 2")
    });
    network.work(&mut committees);
    network.wipe(&[0, 1]);
    fs::write(network.contacts(), first_contacts).unwrap();
    lists.into_iter().for_each(|(path, old)| fs::write(path, old).unwrap());
    network.start_wiped_without(&[0, 1, 2], &[0, 1], &[], &committees);
    network.kill(0..3);
    network.check(&committees);
}

#[test]
fn a_wiped_founder_that_has_lost_its_list_of_peers_waits_for_the_nodes_that_others_recall() {
    let network = Network::up(3, 3);
    let first_contacts = fs::read(network.contacts()).unwrap();
    let later = network.cluster.grow(4).unwrap();
    let committees = network.found_committees();
    network.wipe(&[2]);
    network.reinstall(&[0, 1]);
    fs::write(network.contacts(), first_contacts).unwrap();
    network.start_wiped_without(&[0, 1, 2], &[2], &later, &committees);
    network.heal();
    network.check_epochs(&committees);
}

/// Three founders of seven go back to before their first start.
fn reinstall_the_founders() -> (Network, Vec<NodeId>, Vec<Committee>, Vec<u8>) {
    let network = Network::up(3, 3);
    let first_contacts = fs::read(network.contacts()).unwrap();
    let later = network.cluster.grow(4).unwrap();
    let committees = network.found_committees();
    network.reinstall(&[0, 1, 2]);
    (network, later, committees, first_contacts)
}

#[test]
fn after_a_power_cut_a_node_that_is_only_prepared_is_named_until_it_runs() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    network.cluster.prepare(1).unwrap();
    network.kill(0..3);
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    until("it is named", || network.quorate("fleet status").contains("may have joined: node 3"));
    network.cluster.start(3).unwrap();
    network.quorate("fleet status --wait 60s");
    network.kill([3]);
    network.check(&committees);
}

#[test]
fn reinstalled_founders_wait_for_the_later_nodes_among_their_contacts() {
    let (network, later, committees, _) = reinstall_the_founders();
    network.start_without(&[0, 1, 2], &later, &committees);
    network.heal();
    network.check_epochs(&committees);
}

/// Until a later node calls, this is just like the network's first start.
#[test]
fn founders_that_have_begun_again_stop_once_a_later_node_calls() {
    let (network, later, committees, first_contacts) = reinstall_the_founders();
    let contacts = fs::read(network.contacts()).unwrap();
    fs::write(network.contacts(), first_contacts).unwrap();
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    for id in 0..3 {
        until("it is ready", || network.get(id, "/readyz").starts_with("HTTP/1.1 200"));
    }
    later.iter().for_each(|id| network.cluster.resume(*id).unwrap());
    // One that has yet to hear that their new record was witnessed may take the true ledger instead.
    let has_stopped = |id| network.cluster.pid(id).is_none();
    let peers = |id| fs::read_to_string(network.data_dir(id).with_file_name("node.peers.json"));
    let knows_all = |id| peers(id).unwrap().contains(r#""next_node":7"#);
    until("no founder goes on as it was", || (0..3).all(|id| has_stopped(id) || knows_all(id)));
    until("one has stopped", || (0..3).any(has_stopped));
    for (id, it) in (0..3).flat_map(|id| committees.iter().map(move |it| (id, it))) {
        // The committees are later than all that the founders knew, so a stale read finds none.
        if knows_all(id) && !has_stopped(id) {
            let answer = network.get(id, &format!("/v1/committees/{}", it.name()));
            assert!(["503", "200"].contains(&&answer["HTTP/1.1 ".len()..][..3]), "{answer}");
        }
    }
    assert!(later.iter().all(|id| network.cluster.pid(*id).is_some()));

    // They remember the call, although their contacts name no later node.
    network.wipe(&[0, 1, 2]);
    network.start_wiped_without(&[0, 1, 2], &[0, 1, 2], &later, &committees);
    fs::write(network.contacts(), contacts).unwrap();
    network.heal();
    network.check_epochs(&committees);
}

#[test]
fn a_wiped_later_node_that_starts_beside_founders_that_began_again_needs_no_restart() {
    let network = Network::up(3, 3);
    let first_contacts = fs::read(network.contacts()).unwrap();
    let later = network.cluster.grow(6).unwrap();
    let (committees, contacts) =
        (network.found_committees(), fs::read(network.contacts()).unwrap());
    later[1..].iter().for_each(|id| network.cluster.pause(*id).unwrap());
    network.wipe(&later[..1]);
    network.accept_empty(later[0]);
    network.reinstall(&[0, 1, 2]);
    fs::write(network.contacts(), first_contacts).unwrap();
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    let is_ready = |id| network.get(id, "/readyz").starts_with("HTTP/1.1 200");
    (0..3).for_each(|id| until("it is ready", || is_ready(id)));
    fs::write(network.contacts(), contacts).unwrap();
    network.cluster.start(later[0]).unwrap();
    assert_eq!(network.first_answer(&later[..1], &committees), None);

    network.wipe(&[0, 1, 2]);
    later[1..].iter().for_each(|id| network.cluster.resume(*id).unwrap());
    (0..3).for_each(|id| network.accept_empty(id));
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    until("it has caught up", || is_ready(later[0]));
    network.check_epochs(&committees);
}

#[test]
fn a_founder_that_was_called_answers_nothing_beside_those_that_were_not() {
    let (network, later, committees, first_contacts) = reinstall_the_founders();
    fs::write(network.contacts(), first_contacts).unwrap();
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    (0..3).for_each(|id| {
        until("it is ready", || network.get(id, "/readyz").starts_with("HTTP/1.1 200"))
    });
    [1, 2].into_iter().for_each(|id| network.cluster.pause(id).unwrap());
    later.iter().for_each(|id| network.cluster.resume(*id).unwrap());
    let peers = network.data_dir(0).with_file_name("node.peers.json");
    // One that goes on to take the true ledger lists the later nodes as admitted instead.
    let names_them = |list: String| list.contains("later") || list.contains(r#""next_node":7"#);
    until("it is called", || names_them(fs::read_to_string(&peers).unwrap()));
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    network.wipe(&[0]);
    [1, 2].into_iter().for_each(|id| network.cluster.resume(id).unwrap());
    network.start_wiped_without(&[0], &[0], &later, &committees);
}

/// Its list of peers is as after a call that has brought it the whole roster.
#[test]
fn a_founder_that_has_known_the_later_roster_answers_nothing_beside_those_that_began_again() {
    let network = Network::up(3, 3);
    let first_contacts = fs::read(network.contacts()).unwrap();
    let later = network.cluster.grow(4).unwrap();
    let committees = network.found_committees();
    let list = |id| network.data_dir(id).with_file_name("node.peers.json");
    until("it lists them", || fs::read_to_string(list(0)).unwrap().contains(r#""next_node":7"#));
    let true_list = fs::read(list(0)).unwrap();
    later.iter().for_each(|id| network.cluster.pause(*id).unwrap());
    network.reinstall(&[0, 1, 2]);
    fs::write(network.contacts(), first_contacts).unwrap();
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    (0..3).for_each(|id| {
        until("it is ready", || network.get(id, "/readyz").starts_with("HTTP/1.1 200"))
    });
    network.wipe(&[0]);
    fs::write(list(0), true_list).unwrap();
    network.start_wiped_without(&[0], &[0], &later, &committees);
}

#[test]
fn a_fleet_comes_back_from_a_power_cut_with_a_broken_link() {
    let network = Network::up(11, 3);
    let committees = network.found_committees();
    network.kill(network.cluster.ids());
    // It takes connections, and never answers.
    let void = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for (from, to) in [(2, 4), (4, 2)] {
        let dial = [(to, void.local_addr().unwrap().to_string())];
        network.cluster.set_dial(from, dial.into()).unwrap();
    }
    network.cluster.ids().into_iter().for_each(|id| network.cluster.start(id).unwrap());
    network.quorate("fleet status --wait 60s");
    network.check(&committees);
}

#[test]
fn after_a_power_cut_status_names_the_missing_nodes_and_one_order_writes_them_off() {
    let network = Network::up(9, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.work(&mut committees);
    let missing = [0, 4, 8];
    network.kill(network.cluster.ids());
    for id in network.cluster.ids().into_iter().filter(|id| !missing.contains(id)) {
        network.cluster.start(id).unwrap();
    }

    let advice = "run `quorate fleet write-off 0,4,8`";
    let mut status = String::new();
    until("status names the missing nodes", || {
        status = network.quorate("fleet status");
        status.contains(advice)
    });
    assert!(status.contains("0 of 4 shards serving"), "{status}");
    network.quorate("fleet write-off 0,4,8 --key fleet/operator.key --yes");
    network.quorate("fleet status --wait 60s");
    network.check(&committees);
    network.work(&mut committees);
}

/// The three are all of the roster that their charter knows, and a minority of today's.
#[test]
fn founders_that_are_wiped_after_the_fleet_has_grown_wait_for_the_later_nodes() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    network.cluster.grow(4).unwrap();
    network.kill(network.cluster.ids());
    for id in 0..3 {
        fs::remove_dir_all(network.data_dir(id)).unwrap();
        network.cluster.start(id).unwrap();
    }
    assert_eq!(network.first_answer(&[0, 1, 2], &committees), None);
    network.restart_as_empty(&[0, 1, 2]);
    assert_eq!(network.first_answer(&[0, 1, 2], &committees), None);
    network.heal();
    network.check(&committees);
}

#[test]
fn a_grown_fleet_with_every_disk_empty_begins_again_once_all_its_nodes_have_said_so() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    network.kill(0..4);
    for id in 0..4 {
        fs::remove_dir_all(network.data_dir(id)).unwrap();
        network.accept_empty(id);
        network.cluster.start(id).unwrap();
    }
    until("a founder serves", || network.get(0, "/v1/committees/c0").starts_with("HTTP/1.1 404"));
}
