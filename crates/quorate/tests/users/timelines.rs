//! A whole fleet goes back to old disks and goes on. Then a disk from the abandoned time starts.

use crate::desk::{Desk, roll_back, treasury};

const RUNBOOK: &str = include_str!("../../../../docs/recovery.md");
const RESTART: &str = "quorate cluster down --dir net && quorate cluster up --dir net";

/// Leaves node 0's abandoned disk in `abandoned`. Returns a decision that the live time has approved.
fn two_timelines() -> (Desk, String) {
    let desk = treasury("--nodes 5 --shards 4 --threads 1");
    let remove = "quorate rotation propose treasury --threshold 2 --approve --yes -k alice.key";
    desk.ok("quorate cluster down --dir net");
    desk.ok("for n in 0 1 2 3 4; do cp -a net/nodes/$n/data old$n; done");
    desk.ok(&format!("quorate cluster up --dir net && {RESTART} && {RESTART}"));
    // A client that has seen the abandoned epoch would refuse the live one.
    let elsewhere = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=net/cluster.toml";
    desk.ok(&format!("{elsewhere} {remove} -k bob.key --remove Carol"));
    desk.ok("quorate cluster down --dir net && cp -a net/nodes/0/data abandoned");
    desk.ok(&format!("for n in 0 1 2 3 4; do {}; done", roll_back("$n", "old$n")));
    desk.ok("quorate cluster up --dir net");
    desk.ok(&format!("{remove} -k carol.key --remove bob"));
    let paid = desk.id("quorate decision open treasury pay --approve -k alice.key -k carol.key");
    (desk, paid)
}

fn assert_the_live_time_goes_on(desk: &Desk, paid: &str) {
    desk.ok("quorate fleet status --healthy --wait 120s");
    assert_eq!(desk.json(&format!("quorate decision show treasury {paid}"))["outcome"], "approved");
    let committee = desk.ok("quorate committee show treasury");
    assert!(committee.contains("carol") && !committee.contains("bob"), "{committee}");
    for store in ["log", "witness"] {
        assert!(desk.path(&format!("net/nodes/0/data/{store}.aside-1")).is_dir());
    }
}

#[test]
fn beside_a_running_fleet_the_abandoned_disk_stops_its_own_node() {
    let (desk, paid) = two_timelines();
    desk.ok("quorate cluster stop --dir net 0");
    desk.ok("rm -r net/nodes/0/data && mv abandoned net/nodes/0/data");
    let node = "quorate node --config net/nodes/0/node.toml";
    desk.exits(1, node, "`--give-up-timeline`");
    desk.exits(1, &format!("{node} --give-up-timeline 2,4"), "there is no shard 4");
    desk.ok(&format!("{node} --give-up-timeline && quorate cluster start --dir net 0"));
    assert_the_live_time_goes_on(&desk, &paid);
}

#[test]
fn after_a_power_cut_the_operator_chooses_by_the_runbook() {
    let (desk, paid) = two_timelines();
    desk.ok("quorate cluster down --dir net");
    desk.ok("rm -r net/nodes/0/data && mv abandoned net/nodes/0/data");
    desk.cluster().start_all().unwrap();
    let is_known = "quorate fleet status | grep -A7 'shards 0-3: FORKED' | grep -q 'on nodes 1-4'";
    desk.ok(&format!("for _ in $(seq 300); do {is_known} && exit; sleep 0.2; done; exit 1"));
    desk.follow(RUNBOOK, "When two timelines meet");
    assert_the_live_time_goes_on(&desk, &paid);
}

#[test]
fn the_status_does_not_offer_to_keep_an_empty_ledger() {
    let (desk, paid) = two_timelines();
    let give_up =
        |node| format!("quorate node --config net/nodes/{node}/node.toml --give-up-timeline");
    desk.ok("quorate cluster down --dir net");
    desk.ok("rm -r net/nodes/0/data && mv abandoned net/nodes/0/data");
    desk.ok(&give_up(4));
    desk.cluster().start_all().unwrap();
    let is_known = "quorate fleet status > said; grep -q 'shards 0-3: FORKED' said && ! grep -q 'ask again' said";
    desk.ok(&format!(
        "for _ in $(seq 300); do {is_known} && exit; sleep 0.2; done; cat said; exit 1"
    ));
    let said = desk.read("said");
    assert!(said.contains("into 2 timelines") && said.contains("empty on node 4"), "{said}");
    assert!(said.contains("stop nodes 0,4 ") && !said.contains("stop nodes 0-3 "), "{said}");
    desk.ok("quorate cluster stop --dir net 0 && quorate cluster stop --dir net 4");
    desk.ok(&format!("{} && {} && quorate cluster up --dir net", give_up(0), give_up(4)));
    assert_the_live_time_goes_on(&desk, &paid);
}

#[test]
fn every_node_names_a_fork_in_which_one_side_gave_an_order() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let copy = |to: &str| format!("for n in 0 1 2; do cp -a net/nodes/$n/data {to}$n; done");
    let put_back = |nodes: &str, from: &str| {
        format!("for n in {nodes}; do {}; done", roll_back("$n", &format!("{from}$n")))
    };
    let (down, up) = ("quorate cluster down --dir net", "quorate cluster up --dir net");
    desk.ok(&format!("{down} && {} && {up}", copy("old")));
    desk.json("QUORATE_HOME=elsewhere quorate fleet retention 90days -k net/fleet/operator.key -c net/cluster.toml");
    desk.ok(&format!(
        "{RESTART} && {down} && {} && {} && {up}",
        copy("abandoned"),
        put_back("0 1 2", "old")
    ));
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.ok(&format!("{down} && {}", put_back("1 2", "abandoned")));
    desk.cluster().start_all().unwrap();
    let await_status = |via, text| {
        let shows = format!("quorate fleet status --via {via} | grep -q '{text}'");
        desk.ok(&format!("for _ in $(seq 40); do {shows} && exit; sleep 0.2; done; exit 1"));
    };
    (0..3).for_each(|via| await_status(via, "timeline 2 is on nodes 1,2"));

    desk.ok("quorate cluster stop --dir net 0");
    await_status(1, "the other timeline may be on node 0");
    assert!(!desk.ok("quorate fleet status --via 1").contains("write-off"));
}

#[test]
fn a_timeline_with_no_replica_keeps_the_decisions_from_before_the_fork() {
    let desk = treasury("--nodes 5 --replicas 3 --shards 1 --threads 1");
    let pay = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
    let remove = "quorate rotation propose treasury --threshold 2 --approve --yes -k alice.key";
    let (down, up) = ("quorate cluster down --dir net", "quorate cluster up --dir net");
    let common = desk.id(pay);
    let replicas = desk.json("quorate fleet status")["shards"][0]["replicas"].clone();
    let kept = (0..5).find(|id| !replicas.as_array().unwrap().contains(&(*id).into())).unwrap();
    desk.ok(&format!(
        "{down} && for n in 0 1 2 3 4; do cp -a net/nodes/$n/data old$n; done && {up}"
    ));
    let elsewhere = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=net/cluster.toml";
    desk.ok(&format!("{elsewhere} {remove} -k bob.key --remove carol"));
    let abandoned = desk.id(&format!("{elsewhere} {}", pay.replace(" pay ", " other ")));
    let go_back = "cp net/nodes/$n/data/id-* old$n && mv net/nodes/$n/data abandoned$n && mv old$n net/nodes/$n/data";
    desk.ok(&format!("{down} && for n in 0 1 2 3 4; do {go_back}; done && {up}"));
    desk.ok(&format!("{remove} -k carol.key --remove bob"));
    desk.ok(&format!("{RESTART} && {down}"));

    let on_others = |command: &str| {
        desk.ok(&format!("for n in 0 1 2 3 4; do [ $n = {kept} ] || ({command}) || exit; done"))
    };
    on_others("rm -r net/nodes/$n/data && mv abandoned$n net/nodes/$n/data");
    desk.cluster().start_all().unwrap();
    // Until a replica has said which timeline it holds, neither has one.
    let is_known =
        "quorate fleet status > said; grep -q 'has no replica' said && ! grep -q 'ask again' said";
    desk.ok(&format!("for _ in $(seq 300); do {is_known} && exit; sleep 0.2; done; exit 1"));
    let options = desk.ok("grep -A1 'has no replica' said | grep -o -- '--give-up-timeline$'");
    assert_eq!(options.lines().count(), 1, "{}", desk.read("said"));
    on_others("quorate cluster stop --dir net $n");
    on_others(&format!("quorate node --config net/nodes/$n/node.toml {}", options.trim()));
    desk.ok(up);
    assert!(!desk.ok("quorate committee show treasury").contains("bob"));
    let show = "quorate decision show treasury";
    assert_eq!(desk.json(&format!("{show} {common}"))["outcome"], "approved");
    let said = desk.ok(&format!("! {show} {abandoned} --json 2>&1"));
    assert!(said.contains("interrupted"), "{said}");
}
