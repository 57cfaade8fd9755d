//! What a signer gives its policy, and what it does with the answer.

use super::OPEN;
use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::executor::until;
use crate::new_values::serve_relay;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_protocol::{Id, Request};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

const ID: &str = r#"id=${line#*'"id":"'}; id=${id%%'"'*}"#;

fn open_many(desk: &Desk, count: usize) {
    desk.ok(&format!(
        "seq {count} | xargs -P 4 -I @ quorate decision open treasury @ -y > /dev/null 2>&1"
    ));
}

/// The policy takes its lines in turn, and is held at its first until the signer has both committees in hand.
#[test]
fn one_committees_backlog_puts_only_a_few_lines_before_anothers() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found calm bob.pub --threshold 1 -p bob");
    open_many(&desk, 60);
    let judge =
        "echo $id >> judged; until [ -e gate ]; do sleep 0.05; done; sleep 0.2; echo $id abstain";
    desk.write("policy", format!("while read -r line; do {ID}; {judge}; done"));
    let signer = "quorate signer -p bob --long-lived --policy-timeout 1h -- sh policy > /dev/null";
    let _signer = Running::start(&desk, signer);
    until("it judges", || !desk.noted("judged").is_empty());
    let urgent = desk.id("quorate decision open calm urgent -p bob");
    desk.write("gate", "");
    until("it has come to that", || desk.noted("judged").contains(&urgent));
    let place = desk.noted("judged").iter().position(|it| *it == urgent).unwrap();
    assert!(place < 50, "{place} went first");
}

/// Each line takes from 3 to 7 s, so the policy is never silent for long.
#[test]
fn a_slow_policy_that_judges_many_lines_at_once_is_given_many() {
    let desk = treasury(ONE_NODE);
    open_many(&desk, 200);
    let judge = "echo in >> lines; (sleep $((3 + n % 5)); echo out >> lines; echo $id abstain) &";
    desk.write("policy", format!("while read -r line; do {ID}; n=$((n + 1)); {judge} done"));
    let _signer =
        Running::start(&desk, "quorate signer -p bob --long-lived -- sh policy > /dev/null");
    until("it has 50 at once", || {
        let lines = desk.noted("lines");
        let given = lines.iter().filter(|it| *it == "in").count();
        let at_once = lines.iter().scan(0, |now, it| {
            *now += if it == "in" { 1 } else { -1 };
            Some(*now)
        });
        let most = at_once.max().unwrap_or(0);
        assert!(given < 200 || most >= 50, "it never had more than {most}");
        most >= 50
    });
}

/// Eight lines take it longer in all than its time for one.
#[test]
fn a_long_lived_policy_is_stopped_for_a_line_that_it_passes_over_and_not_for_a_queue() {
    let desk = treasury(ONE_NODE);
    open_many(&desk, 8);
    let judge =
        "sleep 1; echo $id >> judged; case $line in *'\"never\"'*) ;; *) echo $id abstain;; esac";
    desk.write("policy", format!("echo >> starts; while read -r line; do {ID}; {judge}; done"));
    let signer = "quorate signer -p bob --long-lived --policy-timeout 6s -- sh policy > /dev/null";
    let _signer = Running::start(&desk, signer);
    until("it has judged them", || desk.noted("judged").len() >= 8);
    assert_eq!(desk.noted("starts").len(), 1);
    desk.id("quorate decision open treasury never");
    until("it is started again", || desk.noted("starts").len() > 1);
}

/// Fetches that are never answered stand for those that a slow link has yet to carry.
#[test]
fn a_single_run_fetches_only_a_few_decisions_until_its_link_has_carried_some() {
    static ASKED: Mutex<BTreeSet<Id>> = Mutex::new(BTreeSet::new());
    let desk = treasury(ONE_NODE);
    open_many(&desk, 40);
    let passes = |it: &Request| {
        let Request::Certificate { id, .. } = it else { return true };
        ASKED.lock().unwrap().insert(*id);
        false
    };
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    let signer = "quorate signer -p bob --once --timeout 1h";
    let held = Running::start(&desk, &format!("{signer} -c relay.toml -- echo abstain"));
    until("it fetches", || ASKED.lock().unwrap().len() >= 8);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(ASKED.lock().unwrap().len(), 8);
    drop(held);

    let log = desk.ok(&format!("{signer} -- echo approve"));
    assert_eq!(log.matches("approve").count(), 40, "{log}");
}

#[test]
fn nor_does_it_fetch_many_more_if_they_lie_in_many_shards() {
    static ASKED: Mutex<BTreeSet<Id>> = Mutex::new(BTreeSet::new());
    let desk = Desk::with_cluster("--nodes 1 --shards 32", &["bob"]);
    let one =
        "quorate committee found c@ bob.pub --threshold 1 -y && quorate decision open c@ rent -y";
    desk.ok(&format!("seq 30 | xargs -I @ sh -c '{one}'"));
    let passes = |it: &Request| {
        let Request::Certificate { id, .. } = it else { return true };
        ASKED.lock().unwrap().insert(*id);
        false
    };
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    let signer = "quorate signer --once --timeout 1h -c relay.toml -- echo abstain";
    let _held = Running::start(&desk, signer);
    until("it fetches", || ASKED.lock().unwrap().len() >= 11);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(ASKED.lock().unwrap().len(), 11);
}

#[test]
fn a_silent_shard_keeps_a_single_run_from_no_other_shards_decisions() {
    let desk = treasury(ONE_NODE);
    let shard_of = |name: &str| name.parse::<quorate_protocol::Name>().unwrap().shard(2);
    let mut names = (0..).map(|it| format!("calm{it}"));
    let calm = names.find(|it| shard_of(it) != shard_of("treasury")).unwrap();
    desk.json(&format!("quorate committee found {calm} bob.pub --threshold 1 -p bob"));
    open_many(&desk, 20);
    let id = desk.id(&format!("quorate decision open {calm} rent --life 1d -p bob"));
    let passes = |it: &Request| match it {
        Request::Certificate { committee, .. } => committee.to_string() != "treasury",
        _ => true,
    };
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    let signer = "quorate signer -p bob --once --timeout 1h -c relay.toml -- echo approve";
    let _signer = Running::start(&desk, signer);
    let show = format!("quorate decision show {calm} {id}");
    until("it is signed", || desk.json(&show)["outcome"] == "approved");
}

/// The signer's one job is taken until the desk's decision has waited for over half its life.
#[test]
fn a_late_decision_waits_for_no_backlog_of_another_committee() {
    let desk = treasury(ONE_NODE);
    for name in ["desk", "payroll"] {
        desk.json(&format!("quorate committee found {name} bob.pub --threshold 1 -p bob"));
    }
    desk.write("policy", "cat >> judged; until [ -e gate ]; do sleep 0.05; done; echo abstain");
    let signer = "quorate signer -p bob --jobs 1 --policy-timeout 1h -- sh policy > /dev/null";
    let _signer = Running::start(&desk, signer);
    desk.id("quorate decision open treasury first");
    until("it judges", || !desk.noted("judged").is_empty());
    let urgent = desk.id("quorate decision open desk urgent --life 24s -p bob");
    let backlog =
        ["a", "b"].map(|it| desk.id(&format!("quorate decision open payroll {it} -p bob")));
    std::thread::sleep(Duration::from_secs(14));
    desk.write("gate", "");
    until("the backlog is judged", || backlog.iter().all(|it| desk.read("judged").contains(it)));
    let place = |id: &str| desk.read("judged").find(id).unwrap_or(usize::MAX);
    let is_passed = backlog.iter().all(|it| place(it) < place(&urgent));
    assert!(!is_passed, "all of another committee's later decisions went first");
}

/// A fetch that gets no answer within the timeout stands for one behind too many others on a slow link.
#[test]
fn a_single_run_fetches_again_what_has_timed_out() {
    static CROWDED: OnceLock<(Id, Instant)> = OnceLock::new();
    let desk = treasury(ONE_NODE);
    let ids = ["a", "b", "c"]
        .map(|it| desk.id(&format!("quorate decision open treasury {it} --approve")));
    let passes = |it: &Request| {
        let Request::Certificate { id, .. } = it else { return true };
        let (crowded, since) = CROWDED.get_or_init(|| (*id, Instant::now()));
        id != crowded || since.elapsed() > Duration::from_secs(6)
    };
    let _link = serve_relay(&desk, "link.toml", passes, |_| ());
    let (_, said) =
        desk.run("quorate signer -p bob --once --timeout 5s -c link.toml -- echo approve");
    let is_open = |id: &String| {
        desk.json(&format!("quorate decision show treasury {id}"))["outcome"] == "open"
    };
    assert!(!ids.iter().any(is_open), "it leaves one unsigned: {said}");
}

#[test]
fn a_signer_rejects_nothing_in_a_freeze() {
    let desk = treasury(ONE_NODE);
    let id = desk.id(OPEN);
    let rejections_after = |change| {
        desk.json(&format!(
            "quorate rotation propose treasury {change} --approve -k alice.key -k bob.key"
        ));
        desk.ok("quorate signer -p bob --once -- echo reject");
        desk.json(&format!("quorate decision show treasury {id}"))["rejections"].take()
    };
    assert_eq!(["--freeze", "--unfreeze"].map(rejections_after), [0, 1]);
}

#[test]
fn a_signer_tries_again_what_one_node_has_forbidden_for_a_moment() {
    static TO_REFUSE: AtomicU32 = AtomicU32::new(1);
    let desk = treasury(ONE_NODE);
    let id = desk.id(OPEN);
    let forbid = |it: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Committee(_)) })) = &it.answer
            && TO_REFUSE.swap(0, SeqCst) > 0
        {
            let kind = Some(pb::refusal::Kind::Forbidden(<_>::default()));
            it.answer = Some(Answer::Refused(pb::Refusal { kind }));
        }
    };
    let _relay = serve_relay(&desk, "relay.toml", |_| true, forbid);
    let _signer = Running::start(&desk, "quorate signer -p bob -c relay.toml -- echo approve");
    let show = format!("quorate decision show treasury {id}");
    until("it has voted", || desk.json(&show)["approvals"] == 1);
    assert_eq!(TO_REFUSE.load(SeqCst), 0);
}

/// `tee` empties the pipe, so between two answers the policy looks like one that gathers lines.
fn lines_taken_by_a_slow_policy_that_reads_ahead(judged_before: usize) -> usize {
    let desk = treasury(ONE_NODE);
    let judge = "sleep 8; wc -l < taken >> counts; echo $id abstain";
    desk.write("policy", format!("tee taken | while read -r line; do {ID}; {judge}; done"));
    let signer = "echo $$ > pid; exec quorate signer -p bob --long-lived -- sh policy > /dev/null";
    let _signer = Running::start(&desk, &format!("sh -c '{signer}'"));
    open_many(&desk, judged_before);
    until("it is idle", || {
        desk.path("taken").exists() && desk.noted("counts").len() == judged_before
    });
    desk.ok("sleep 1; kill -STOP $(cat pid)");
    open_many(&desk, 60);
    desk.ok("kill -CONT $(cat pid)");
    until("it has judged another", || desk.noted("counts").len() > judged_before);
    desk.noted("counts")[judged_before].parse().unwrap()
}

#[test]
fn a_slow_policy_that_reads_ahead_is_given_no_more_lines_for_its_usual_silence() {
    let taken = lines_taken_by_a_slow_policy_that_reads_ahead(1);
    assert!(taken < 20, "it has {taken} lines");
}

#[test]
#[should_panic(expected = "open bug E39: ")]
fn nor_for_its_first_silence() {
    let taken = lines_taken_by_a_slow_policy_that_reads_ahead(0);
    assert!(taken < 20, "open bug E39: it has {taken} lines");
}

#[test]
fn one_slow_start_of_a_policy_gives_no_backlog_more_places_for_good() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found calm bob.pub --threshold 1 -p bob");
    open_many(&desk, 400);
    let judge = "echo $id >> judged; sleep 0.1; echo $id abstain";
    desk.write("policy", format!("sleep 25; while read -r line; do {ID}; {judge}; done"));
    let signer = "quorate signer -p bob --long-lived --policy-timeout 1h -- sh policy > /dev/null";
    let _signer = Running::start(&desk, signer);
    until("it is at full speed", || desk.noted("judged").len() >= 200);
    let urgent = desk.id("quorate decision open calm urgent -p bob");
    let before = desk.noted("judged").len();
    until("it has come to that", || desk.noted("judged").contains(&urgent));
    let place = desk.noted("judged").iter().position(|it| *it == urgent).unwrap();
    assert!(place < before + 100, "{} went first", place - before);
}

#[test]
fn a_policy_is_not_given_what_has_expired_in_the_signers_queue() {
    let desk = treasury(ONE_NODE);
    let judge = "echo $id >> judged; until [ -e gate ]; do sleep 0.05; done; echo $id abstain";
    desk.write("policy", format!("while read -r line; do {ID}; {judge}; done"));
    let signer = "quorate signer -p bob --long-lived --policy-timeout 1h -- sh policy > /dev/null";
    open_many(&desk, 8);
    let _signer = Running::start(&desk, signer);
    until("it judges", || !desk.noted("judged").is_empty());
    let brief = desk.id_with_life("quorate decision open treasury brief", 5);
    desk.exits(8, &format!("quorate decision wait treasury {brief}"), "expired");
    let last = desk.id("quorate decision open treasury last");
    desk.write("gate", "");
    until("it has come to that", || desk.noted("judged").contains(&last));
    assert!(!desk.noted("judged").contains(&brief));
}
