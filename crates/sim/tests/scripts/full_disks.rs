//! A disk that fills under a retention frees itself.

use crate::items::Item;
use crate::refills::with_history;
use crate::script::Script;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::{Disk, SimDisk};

const MIB: u64 = 1 << 20;

fn keeping(retention_ms: u64) -> (Script, [NodeId; 3]) {
    keeping_in(Scenario::calm(3, 3, 1), retention_ms)
}

fn keeping_in(scenario: Scenario, retention_ms: u64) -> (Script, [NodeId; 3]) {
    let mut scenario = Scenario { retention_ms: Some(retention_ms), ..scenario };
    (scenario.tuning.checkpoint_ms, scenario.tuning.disk_reserve_bytes) = (1000, 2 * MIB);
    scenario.tuning.segment_bytes = 16 * MIB;
    let mut script = Script::new(scenario);
    let replicas = script.replicas(0).try_into().unwrap();
    (script, replicas)
}

impl Script {
    /// Adds a megabyte a second.
    fn load_for(&mut self, node: NodeId, seconds: u64) {
        for _ in 0..seconds {
            self.add_history(node, 10);
            self.world.sleep(900);
        }
    }

    pub fn used_bytes(&mut self, node: NodeId) -> u64 {
        self.world.machine(node).disk.used_bytes()
    }
}

#[test]
fn a_disk_that_a_burst_has_filled_frees_itself() {
    // Less than a segment, and more.
    for capacity in [10 * MIB, 24 * MIB] {
        let (mut script, [leader, _, small]) = keeping(10_000);
        script.world.machine(small).disk.set_capacity(capacity);
        script.add_history(leader, 400);
        script.world.sleep(4000);
        assert!(!script.world.metrics(small).unwrap().ready);
        script.world.sleep(30_000);
        let metrics = script.world.metrics(small).unwrap();
        assert_eq!((metrics.unready, metrics.disk_low), (None, false));
    }
}

#[test]
fn a_node_that_returns_drops_what_has_expired_to_make_room_for_what_it_missed() {
    let mut scenario = Scenario { retention_ms: Some(60_000), ..Scenario::calm(3, 3, 2) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.disk_reserve_bytes) = (1000, 2 * MIB);
    scenario.tuning.segment_bytes = 4 * MIB;
    let mut script = Script::new(scenario);
    script.load_for(0, 70);
    script.world.kill(2);
    script.load_for(0, 50);
    // It cannot write as far as the first entry that would let it trim.
    let capacity = script.used_bytes(2) + MIB;
    script.world.machine(2).disk.set_capacity(capacity);
    script.world.start(2);
    let took_ms = script.await_standing(2, None);
    assert!(took_ms < 10_000 && script.used_bytes(2) > 40 * MIB, "{took_ms} ms");
}

/// Two of five drop their logs, and so many others are wiped before those two have a new one.
/// Returns whether the shard then tells of a loss.
fn tells_of_a_loss_beside_expired_logs(wiped: usize, power_fails: bool) -> bool {
    let mut scenario = Scenario { retention_ms: Some(10_000), ..Scenario::calm(9, 5, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.disk_reserve_bytes) = (1000, 2 * MIB);
    let mut script = Script::new(scenario);
    let replicas = script.replicas(0);
    let (others, full) = replicas.split_at(3);
    full.iter().for_each(|node| script.set_room(*node, 3 * MIB));
    script.load_for(others[0], 1);
    full.iter().for_each(|node| script.set_room(*node, MIB / 8));
    let is_empty = |script: &Script, node| {
        script.world.core(node).unwrap().replicas().all(|(_, raft)| raft.last_index() == 0)
    };
    let deadline = script.world.now() + 60_000;
    while !full.iter().all(|node| is_empty(&script, *node)) {
        assert!(script.world.now() < deadline, "they never dropped their logs");
        // Another program takes what their trims free.
        full.iter().for_each(|node| script.set_room(*node, MIB / 8));
        script.world.sleep(1);
    }
    script.cut_power(&others[..wiped]);
    full.iter().for_each(|node| script.set_room(*node, 1000 * MIB));
    script.world.sleep(300);
    assert!(full.iter().all(|node| is_empty(&script, *node)));
    if power_fails {
        script.cut_power(&replicas[wiped..]);
        script.start(&replicas[wiped..]);
    }
    script.wipe_disks(&others[..wiped]);
    script.start(&others[..wiped]);
    script.gaps(others[0]).iter().any(|gap| gap.cause == GapCause::Loss)
}

#[test]
fn a_log_that_was_dropped_because_it_had_expired_is_no_lost_disk() {
    for power_fails in [false, true] {
        let told = [1, 2, 3].map(|wiped| tells_of_a_loss_beside_expired_logs(wiped, power_fails));
        assert_eq!(told, [false, false, true], "the power fails: {power_fails}");
    }
}

#[test]
fn decisions_are_refused_before_a_disk_fills_that_the_quorum_needs() {
    let (mut script, [leader, dead, small]) = keeping(10_000);
    script.world.machine(small).disk.set_capacity(12 * MIB);
    let open = script.open(leader, 60_000);
    script.world.kill(dead);
    script.world.sleep(2000);
    let failure = loop {
        let item = script.sign_open_of(leader, 2000, Payload(vec![7; 100_000].into()));
        if let Err(failure) = script.world.call(leader, item.request.clone()) {
            break failure;
        }
        script.send(leader, item.vote(Choice::Approve)).unwrap();
        script.world.sleep(20);
    };
    assert_eq!(failure, Unknown::DiskFull { node: small }.into());
    assert_eq!(script.send(leader, open.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.world.sleep(20_000);
    script.approved(leader);
}

impl Script {
    /// Leaves three times the headroom, as when a node has given back the room that it held.
    fn take_their_room(&mut self, nodes: [NodeId; 3]) {
        self.load_for(nodes[0], 10);
        self.world.sleep(2000);
        for node in nodes {
            let capacity = self.used_bytes(node) + 3 * MIB / 4;
            self.world.machine(node).disk.set_capacity(capacity);
        }
        self.world.sleep(2000);
    }
}

#[test]
fn votes_leave_the_room_in_which_full_disks_free_themselves() {
    let (mut script, nodes @ [leader, ..]) = keeping(40_000);
    let item = script.open(leader, 60_000);
    script.take_their_room(nodes);
    let answer = script.world.call(leader, item.vote(Choice::Approve));
    assert!(matches!(answer, Err(Failure::Unknown(Unknown::DiskFull { .. }))), "{answer:?}");
    let rotation = script.propose(leader, |_| ());
    assert_eq!(script.send(leader, rotation.vote(Choice::Approve)), Ok(Outcome::Executed));
    script.world.sleep(200_000);
    script.open(leader, 2000);
}

/// The disks are only just below their reserve, and every decision gets a vote while the shard takes any.
#[test]
fn so_they_do_for_a_large_checkpoint() {
    let mut scenario = Scenario { retention_ms: Some(40_000), ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (150_000, 100 * MIB);
    scenario.tuning.disk_reserve_bytes = 2 * MIB;
    let mut script = Script::new(scenario);
    let nodes @ [leader, _, _] = script.replicas(0).try_into().unwrap();
    let items = Vec::from_iter((0..8000).map(|_| script.open(leader, 100_000)));
    script.load_for(leader, 10);
    script.world.sleep(2000);
    nodes.into_iter().for_each(|node| script.set_room(node, 15 * MIB / 8));
    script.world.sleep(2000);
    let is_taken = |item: &&Item| script.world.call(leader, item.vote(Choice::Approve)).is_ok();
    items.iter().take_while(is_taken).for_each(drop);
    script.world.sleep(600_000);
    assert!(script.takes(leader, 10), "the disks stay full");
}

#[test]
fn full_disks_free_themselves_however_many_decisions_are_open() {
    let (mut script, nodes @ [leader, ..]) = keeping(40_000);
    (0..4000).for_each(|_| drop(script.open(leader, 200_000)));
    script.take_their_room(nodes);
    script.world.sleep(400_000);
    let is_free = nodes.iter().all(|it| !script.world.metrics(*it).unwrap().disk_low);
    assert!(is_free, "the disks stay full");
    script.approved(leader);
}

#[test]
fn disks_that_are_just_above_their_headroom_take_the_small_checkpoint_that_frees_them() {
    let (mut script, nodes @ [leader, ..]) = keeping(20_000);
    script.open(leader, 25_000);
    script.load_for(leader, 3);
    script.world.sleep(2000);
    nodes.into_iter().for_each(|node| script.set_room(node, MIB / 4 + MIB / 16));
    script.world.sleep(100_000);
    assert!(script.takes(leader, 10));
}

#[test]
fn a_leader_with_no_room_for_votes_hands_over_to_a_low_disk_that_has_some() {
    let (mut script, nodes @ [leader, ..]) = keeping(40_000);
    let item = script.open(leader, 60_000);
    nodes[1..].iter().for_each(|node| script.set_room(*node, 7 * MIB / 4));
    script.world.sleep(1000);
    script.set_room(leader, 3 * MIB / 4);
    script.world.sleep(2000);
    assert_eq!(script.send(leader, item.vote(Choice::Approve)), Ok(Outcome::Approved));
}

#[test]
fn a_leader_with_room_leaves_its_followers_the_last_of_theirs() {
    let (mut script, nodes @ [leader, ..]) = keeping(40_000);
    let items = Vec::from_iter((0..4000).map(|_| script.open(leader, 200_000)));
    script.load_for(leader, 10);
    nodes[1..].iter().for_each(|node| script.set_room(*node, 3 * MIB / 4));
    script.world.sleep(10_000);
    let answer = script.world.call(leader, items[0].vote(Choice::Approve));
    assert!(matches!(answer, Err(Failure::Unknown(Unknown::DiskFull { .. }))), "{answer:?}");
    assert_eq!(script.outcome(leader, &items[0]), Ok(Outcome::Open));
    let rotation = script.propose(leader, |_| ());
    assert_eq!(script.send(leader, rotation.vote(Choice::Approve)), Ok(Outcome::Executed));
    script.world.sleep(400_000);
    script.open(leader, 2000);
}

#[test]
fn full_disks_free_themselves_with_no_room_to_archive_the_decisions_that_keep_their_log() {
    let (mut script, nodes @ [leader, ..]) = keeping(40_000);
    (0..8000).for_each(|_| drop(script.open(leader, 200_000)));
    script.take_their_room(nodes);
    script.world.sleep(400_000);
    script.rotate(leader);
    assert!(script.takes(leader, 10), "the disks stay full");
}

/// Disks are filled so often, while 8,000 decisions are open. Returns whether they have freed themselves.
fn fill_with_no_old_checkpoints(times: usize) -> (Script, [NodeId; 3], bool) {
    let mut scenario = Scenario { retention_ms: Some(40_000), ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (150_000, 100 * MIB);
    scenario.tuning.disk_reserve_bytes = 2 * MIB;
    let mut script = Script::new(scenario);
    let nodes @ [leader, _, _] = script.replicas(0).try_into().unwrap();
    (0..8000).for_each(|_| drop(script.open(leader, 200_000)));
    script.take_their_room(nodes);
    for _ in 1..times {
        nodes.into_iter().for_each(|node| script.set_room(node, MIB / 2));
        script.world.sleep(2000);
    }
    script.world.sleep(600_000);
    script.rotate(leader);
    let is_free = script.takes(leader, 10);
    (script, nodes, is_free)
}

#[test]
fn so_do_those_that_have_no_old_checkpoints_to_drop() {
    assert!(fill_with_no_old_checkpoints(1).2, "the disks stay full");
}

/// A simulated node holds no spare room, like one whose file system cannot allocate room ahead.
#[test]
#[should_panic(expected = "open bug M63: ")]
fn so_do_those_that_are_left_less_than_a_checkpoint() {
    let (mut script, nodes @ [leader, ..], is_free) = fill_with_no_old_checkpoints(4);
    // That is room for the checkpoint, but less than the reserve.
    nodes.into_iter().filter(|_| !is_free).for_each(|node| script.set_room(node, 3 * MIB / 2));
    script.world.sleep(200_000);
    assert!(script.takes(leader, 10));
    assert!(is_free, "open bug M63: the disks stay full");
}

impl Script {
    /// The node that trimmed then has the best log that is left, and that log knows nothing of the trim.
    fn trim_and_roll_back(&mut self, [leader, other, small]: [NodeId; 3], clock_error_ms: i64) {
        self.load_for(leader, 8);
        let backups = self.back_up(&[leader, other]);
        self.load_for(leader, 4);
        let used = self.used_bytes(small);
        self.world.machine(small).disk.set_capacity(used + MIB / 2);
        self.add_history(leader, 20);
        let files = |it: &mut Self| it.world.machine(small).disk.files();
        let oldest = files(self).into_iter().find(|it| it.0.ends_with(".archive")).unwrap().0;
        let deadline = self.world.now() + 30_000;
        while files(self).iter().any(|it| it.0 == oldest) {
            assert!(self.world.now() < deadline, "it never trimmed");
            self.world.sleep(10);
        }
        self.cut_power(&[small]);
        self.world.machine(small).disk.set_capacity(1000 * MIB);
        self.skew(&[leader, other, small], clock_error_ms);
        self.restore(&backups);
        self.start(&[small]);
    }
}

#[test]
fn what_was_trimmed_on_a_leaders_word_is_not_denied_after_most_of_the_shard_is_rolled_back() {
    let (mut script, [leader, other, small]) = keeping(20_000);
    let feed = |after| Request::Outcomes(FeedQuery { after, ..FeedQuery::default() }.into());
    let Ok(Reply::Outcomes(start)) = script.insist(leader, feed(None)) else { panic!() };
    let first = script.approved(leader);
    script.trim_and_roll_back([leader, other, small], 0);
    assert_eq!(script.outcome(small, &first), Err(Refusal::Interrupted));
    let page = script.insist(small, feed(Some(start.bookmark)));
    assert!(matches!(page, Ok(Reply::Outcomes(it)) if it.gap == Some(GapCause::Retention)));
}

/// Whether a decision that such a trim has taken is listed, or has a gap.
fn history_owns_up(
    mut script: Script,
    [leader, other, small]: [NodeId; 3],
    clock_error_ms: i64,
) -> bool {
    let first = script.ended(leader, "first", Choice::Approve);
    let history = Request::History { committee: script.name, after: None, limit: MAX_PAGE };
    let Ok(Reply::Items(page)) = script.insist(leader, history.clone()) else { panic!() };
    let opened_ms = page.decisions.iter().find(|it| it.id == first.id).unwrap().opened_ms;
    script.trim_and_roll_back([leader, other, small], clock_error_ms);
    let Ok(Reply::Items(page)) = script.insist(small, history) else { panic!() };
    let page = page.received_at(script.world.time_of_day());
    let is_listed = page.decisions.iter().any(|it| it.id == first.id);
    let is_told = page.gaps.iter().any(|it| (it.from_ms..=it.until_ms).contains(&opened_ms));
    is_listed || is_told
}

#[test]
fn a_history_owns_up_to_a_trim_that_the_log_has_lost() {
    let (script, replicas) = keeping(20_000);
    assert!(history_owns_up(script, replicas, 0));
}

/// That the log no longer begins at its first entry does not show this one.
#[test]
fn a_history_owns_up_to_a_second_trim_that_the_log_has_lost() {
    let (mut script, replicas) = keeping(20_000);
    script.load_for(replicas[0], 3);
    script.world.sleep(60_000);
    assert!(!script.gaps(replicas[0]).is_empty());
    assert!(history_owns_up(script, replicas, 0));
}

#[test]
fn a_history_owns_up_to_a_lost_trim_though_an_open_decision_has_kept_the_log_whole() {
    let (mut script, replicas) = keeping(20_000);
    script.open(replicas[0], 3_600_000);
    assert!(history_owns_up(script, replicas, 0));
}

#[test]
fn a_history_owns_up_to_a_lost_trim_though_the_clocks_go_back() {
    let (script, replicas) = keeping(20_000);
    assert!(history_owns_up(script, replicas, -60_000));
}

#[test]
fn a_history_owns_up_to_a_lost_trim_though_the_log_is_whole_and_the_clocks_go_back() {
    let (mut script, replicas) = keeping(20_000);
    script.open(replicas[0], 3_600_000);
    let owns_up = history_owns_up(script, replicas, -60_000);
    assert!(owns_up, "a history omits a decision, with no gap for it");
}

#[test]
fn a_power_cut_puts_nothing_young_past_the_retention() {
    let (mut script, replicas) = keeping(600_000);
    script.world.sleep(90_000);
    script.approved(replicas[0]);
    script.world.sleep(90_000);
    script.restart(&replicas);
    let gaps = script.gaps(replicas[0]);
    assert!(gaps.iter().all(|gap| gap.cause == GapCause::Restart), "{gaps:?}");
}

#[test]
fn a_follower_with_no_room_for_the_next_entry_says_that_its_disk_is_low() {
    let mut scenario = quorate_sim::Scenario::calm(3, 3, 1);
    scenario.tuning.disk_reserve_bytes = 16 << 10;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    let disk = script.world.machine(shard[2]).disk.clone();
    disk.set_capacity(disk.files().iter().map(|(_, size)| size).sum::<u64>() + 60_000);
    script.world.sleep(1000);
    assert!(!script.world.metrics(shard[2]).unwrap().disk_low);
    script.add_history(shard[0], 1);
    script.world.sleep(1000);
    assert!(script.world.metrics(shard[2]).unwrap().disk_low);
}

impl Script {
    /// Adds history until an open is refused.
    fn fill_disks(&mut self, node: NodeId) {
        while self.takes(node, 100_000) {
            self.world.sleep(20);
        }
    }

    fn takes(&mut self, node: NodeId, bytes: usize) -> bool {
        let item = self.sign_open_of(node, 2000, Payload(vec![7; bytes].into()));
        let is_taken = self.world.call(node, item.request.clone()).is_ok();
        is_taken && self.send(node, item.vote(Choice::Approve)).is_ok()
    }

    fn set_room(&mut self, node: NodeId, bytes: u64) {
        let capacity = self.used_bytes(node) + bytes;
        self.world.machine(node).disk.set_capacity(capacity);
    }
}

#[test]
fn disks_with_less_room_than_their_reserve_free_themselves() {
    let (mut script, nodes) = keeping(10_000);
    nodes.into_iter().for_each(|node| script.set_room(node, 3 * MIB));
    script.fill_disks(nodes[0]);
    script.world.sleep(60_000);
    assert!(script.takes(nodes[0], 10), "what has expired lies in the open segment");
}

#[test]
fn low_disks_free_what_has_expired_in_a_short_open_segment() {
    let (mut script, nodes) = keeping(10_000);
    script.add_history(nodes[0], 2);
    nodes.into_iter().for_each(|node| script.set_room(node, 2 * MIB - 50_000));
    script.world.sleep(1000);
    assert!(!script.takes(nodes[0], 10));
    script.world.sleep(40_000);
    assert!(script.takes(nodes[0], 10), "what has expired lies in the open segment");
}

#[test]
fn full_disks_free_themselves_though_one_has_no_room_for_its_refill() {
    let (mut script, [first, second, small]) = keeping(20_000);
    script.add_history(first, 150);
    script.world.sleep(1500);
    [first, second].into_iter().for_each(|node| script.set_room(node, 3 * MIB / 2));
    script.replace_disk(small);
    script.set_room(small, 12 * MIB);
    script.world.sleep(5000);
    assert!(!script.takes(first, 10));
    script.world.sleep(90_000);
    assert!(script.takes(first, 10), "a leader without the history lets nothing expire");
}

#[test]
fn full_disks_free_themselves_without_an_index() {
    let mut scenario = Scenario { retention_ms: Some(20_000), ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (1000, 200);
    (scenario.tuning.segment_bytes, scenario.tuning.disk_reserve_bytes) = (16 << 10, 2 * MIB);
    let mut script = Script::new(scenario);
    (0..300).for_each(|at| drop(script.ended(0, &at.to_string(), Choice::Approve)));
    script.world.sleep(2000);
    script.cut_power(&[0, 1, 2]);
    for node in 0..3 {
        let disk = script.world.machine(node).disk.clone();
        let tables = disk.files().into_iter().filter(|(path, _)| path.contains(".index/"));
        tables.for_each(|(path, _)| disk.remove(&path).unwrap());
        // The twins of sealed segments would make room.
        let twins = files(&disk, ".twin").into_iter().filter(|(path, _)| path.starts_with("log/"));
        twins.rev().skip(1).for_each(|(path, _)| disk.remove(&path).unwrap());
        script.set_room(node, 2 * MIB - (16 << 10));
    }
    script.start(&[0, 1, 2]);
    script.world.sleep(2000);
    assert!(!script.takes(0, 10));
    script.world.sleep(120_000);
    assert!(script.takes(0, 10), "no leader lets anything expire until it has an index");
}

#[test]
fn a_witness_keeps_nothing_of_decisions_that_are_past_the_retention() {
    let (mut script, nodes) = keeping(5000);
    // On a new disk, which has only what it needs.
    let witness_bytes = |script: &mut Script| {
        script.world.sleep(90_000);
        script.world.kill(nodes[2]);
        script.world.machine(nodes[2]).disk.wipe();
        script.start(&nodes[2..]);
        script.world.sleep(5000);
        let files = script.world.machine(nodes[2]).disk.files().into_iter();
        files.filter(|it| it.0.starts_with("witness/")).map(|it| it.1).sum::<u64>()
    };
    let before = witness_bytes(&mut script);
    for _ in 0..500 {
        let item = script.open(nodes[0], 2000);
        assert_eq!(script.send(nodes[0], item.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
    }
    let grown = witness_bytes(&mut script).saturating_sub(before);
    assert!(grown < 8 << 10, "the witness has {grown} bytes more");
}

/// A rotation in each of its segments keeps them all from being deleted.
#[test]
fn nor_does_a_witness_that_keeps_its_disk() {
    let mut scenario = Scenario::calm(3, 3, 1);
    scenario.tuning.witness_segment_bytes = 32 << 10;
    let mut script = Script::new(scenario);
    let leader = script.replicas(0)[0];
    for _ in 0..25 {
        script.rotate(leader);
        for _ in 0..120 {
            let item = script.open(leader, 2000);
            assert_eq!(script.send(leader, item.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
        }
    }
    script.world.sleep(90_000);
    let files = script.world.machine(leader).disk.files().into_iter();
    let held: u64 = files.filter(|it| it.0.starts_with("witness/")).map(|it| it.1).sum();
    // The last two segments are never rewritten, and each has a twin.
    assert!(held < (4 * 32 + 25 * 2) << 10, "the witness holds {held} bytes");
    script.cut_power(&[0, 1, 2]);
    script.world.machine(leader).disk.wipe();
    script.start(&[0, 1, 2]);
    script.rotate(leader);
    assert_eq!(script.read(leader).0, 27);
}

const RESERVE: u64 = 16 << 10;

fn files(disk: &SimDisk, kind: &str) -> Vec<(String, u64)> {
    Vec::from_iter(disk.files().into_iter().filter(|(path, _)| path.ends_with(kind)))
}

/// As after an upgrade from a release that had none, or a restore. It has run for a while since.
fn started_without_twins(room: u64) -> (Script, [SimDisk; 3]) {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.segment_bytes, scenario.tuning.disk_reserve_bytes) = (32 << 10, RESERVE);
    let mut script = Script::new(scenario);
    (0..400).for_each(|_| _ = script.approved(0));
    let disks = [0, 1, 2].map(|node| script.world.machine(node).disk.clone());
    (0..3).for_each(|node| script.world.kill(node));
    for disk in &disks {
        let twins = files(disk, ".twin");
        assert!(twins.iter().map(|(_, size)| size).sum::<u64>() > 4 * RESERVE);
        twins.iter().for_each(|(path, _)| disk.remove(path).unwrap());
        disk.set_capacity(disk.used_bytes() + room);
    }
    (0..3).for_each(|node| script.world.start(node));
    script.world.sleep(40_000);
    (script, disks)
}

#[test]
fn twins_give_back_the_room_that_a_node_needs() {
    let (mut script, disks) = started_without_twins(7 * RESERVE);
    let open = script.sign_open(0, 600_000).request;
    for disk in &disks {
        // Without its twins it would still have twice the reserve.
        let twins: u64 = files(disk, ".twin").iter().map(|(_, size)| size).sum();
        assert!(twins > 2 * RESERVE);
        disk.set_capacity(disk.used_bytes());
    }
    script.world.sleep(40_000);
    let answer = script.world.call(0, open);
    assert!(answer.is_ok(), "twins keep a disk full: {answer:?}");
}

#[test]
fn missing_twins_wait_until_there_is_room_for_them() {
    let (mut script, disks) = started_without_twins(4 * RESERVE);
    for disk in &disks {
        assert!(disk.free_bytes().unwrap() >= RESERVE, "twins took the reserve");
    }
    script.approved(0);

    disks.iter().for_each(|disk| disk.set_capacity(u64::MAX));
    script.world.sleep(40_000);
    for disk in &disks {
        assert_eq!(files(disk, ".twin").len(), files(disk, ".log").len());
    }
}

#[test]
fn a_leader_with_a_low_disk_keeps_its_shard_from_a_replica_that_lacks_the_history() {
    let (mut script, oldest) = with_history(5, 5, 300);
    let [ref old @ .., new] = script.replicas(0)[..] else { unreachable!() };
    let old = old.to_vec();
    script.world.scenario.tuning.disk_reserve_bytes = 64 * MIB;
    for &node in &old {
        script.restart(&[node]);
        script.world.sleep(3000);
    }
    for &node in &old {
        let used = script.used_bytes(node);
        script.world.machine(node).disk.set_capacity(used + 32 * MIB);
    }
    script.world.sleep(3000);
    script.replace_disk(new);
    script.await_standing(new, Some("copying_history"));
    while script.world.metrics(new).unwrap().unready == Some("copying_history") {
        assert_eq!(script.world.metrics(new).unwrap().leading, 0);
        script.world.sleep(5);
    }
    script.world.sleep(5000);
    assert_eq!(script.winner(), new, "it has room, and now the history");
    assert_eq!(script.certify(new, &oldest), Ok(Outcome::Approved));
}
