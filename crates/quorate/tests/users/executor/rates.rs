//! A credential's rate slows a command or a daemon, and stops none.

use super::{EXECUTOR, HELD, NOTHING, until, within};
use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::holds::chosen;
use crate::new_values::serve_relay;
use quorate_client::{Client, ClusterFile, Error, Turn};
use quorate_protocol::{Failure, Id, Request};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

const CREDENTIAL: &str =
    "[all]\ntokens = ['all-0123456789abcdef']\nread = ['*']\nwrite = ['*']\nmetrics = true\n";

/// Of the one node, whose process it returns.
fn limit_rate(desk: &Desk, requests_per_s: u32) -> impl std::fmt::Display + use<> {
    desk.write("who.toml", format!("{CREDENTIAL}quota.requests_per_s = {requests_per_s}"));
    let node = desk.cluster().node(0).unwrap();
    let (config, who, pid) = (node.config.display(), desk.path("who.toml"), node.pid.unwrap());
    desk.ok(&format!(
        "sed -i \"1i credentials_file = '{}'\" '{config}' && kill -HUP {pid}
         sed -i \"1i token = 'all-0123456789abcdef'\" net/cluster.toml",
        who.display(),
    ));
    until("it reloads", || super::read(&node.http, "/v1/network").contains(" 401 "));
    pid
}

fn refusals(desk: &Desk) -> usize {
    counter(desk, "over_quota")
}

fn counter(desk: &Desk, name: &str) -> usize {
    let metrics = format!(
        "curl -s -u :all-0123456789abcdef {}/metrics | sed -n 's/^quorate_credential_{name}_total.*all.* //p'",
        desk.cluster().node(0).unwrap().http
    );
    desk.ok(&metrics).trim().parse().unwrap()
}

#[test]
fn a_revocation_in_many_committees_outlasts_a_rate() {
    let desk = treasury(ONE_NODE);
    for nth in 0..5 {
        let keys = "-k alice.key -k bob.key -k carol.key";
        desk.json(&format!(
            "quorate committee found c{nth} alice.pub bob.pub carol.pub --threshold 2 {keys}"
        ));
        desk.json(&format!("quorate decision open c{nth} stolen -k carol.key"));
    }
    limit_rate(&desk, 10);
    let revoke = "quorate key revoke carol.pub --freeze --reject-opened -k alice.key -k bob.key";
    let results = desk.json(revoke)["results"].take();
    let outcomes = |it: &Value| json!([it["outcome"], it["rejections"][0]["outcome"]]);
    let mut expected = vec![json!(["executed", "rejected"]); 5];
    expected.push(json!(["executed", null]));
    assert_eq!(Vec::from_iter(results.as_array().unwrap().iter().map(outcomes)), expected);
}

#[test]
fn a_freeze_outlasts_a_rate() {
    let desk = treasury(ONE_NODE);
    limit_rate(&desk, 2);
    desk.rotate("--drill");
    desk.rotate("--freeze");
    assert_eq!(desk.json("quorate committee show treasury")["frozen"], true);
}

#[test]
fn a_signer_with_a_backlog_gives_up_no_decision_for_its_rate() {
    const DECISIONS: usize = 60;
    let each = "-- echo approve";
    let long_lived = r#"--long-lived -- sh -c 'while read -r it; do it=${it#*\"id\":\"}; echo ${it%%\"*} approve; done'"#;
    for policy in [each, long_lived] {
        let desk = treasury(ONE_NODE);
        for nth in 0..DECISIONS {
            desk.json(&format!("quorate decision open treasury n{nth}"));
        }
        limit_rate(&desk, 20);
        let mut signer = Running::start(&desk, &format!("quorate signer -p bob --json {policy}"));
        (0..DECISIONS).for_each(|_| assert_eq!(signer.next()["action"], "approve", "{policy}"));
    }
}

#[test]
fn a_signer_approves_at_one_request_a_second() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate decision open treasury pay");
    limit_rate(&desk, 1);
    let signer = "timeout 40 quorate signer -p bob --once --json -- echo approve";
    desk.exits(0, signer, r#""action":"approve""#);
}

/// Their looks wait in line for the rate, each for longer than a permit lasts.
#[test]
fn a_signer_approves_a_backlog_at_one_request_a_second() {
    let desk = treasury(ONE_NODE);
    (0..8).for_each(|nth| _ = desk.json(&format!("quorate decision open treasury n{nth}")));
    limit_rate(&desk, 1);
    let mut signer = Running::start(&desk, "quorate signer -p bob --json -- echo approve");
    (0..8).for_each(|_| assert_eq!(signer.next()["action"], "approve"));
}

#[test]
fn one_run_of_a_signer_gives_up_nothing_at_a_few_requests_a_second() {
    for requests_per_s in [2, 3] {
        let desk = treasury(ONE_NODE);
        (0..4).for_each(|nth| _ = desk.json(&format!("quorate decision open treasury n{nth}")));
        limit_rate(&desk, requests_per_s);
        let said = desk.ok("quorate signer -p bob --once --json -- echo approve");
        assert_eq!(said.matches(r#""action":"approve""#).count(), 4, "{said}");
    }
}

#[test]
fn an_executor_pays_at_one_request_a_second() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "first", "alice bob");
    desk.approve("treasury", "second", "alice bob");
    limit_rate(&desk, 1);
    desk.write("pay", super::PAY);
    desk.write("given", "");
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    until("it pays", || desk.paid() == ["first", "second"]);
}

/// Y420. One approval takes more requests than such a rate lets through at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rust_payer_pays_at_two_requests_a_second() {
    let desk = treasury("--nodes 1 --shards 1");
    let payloads = ["a", "b", "c", "d"];
    payloads.iter().for_each(|it| _ = desk.approve("treasury", it, "alice bob"));
    let pinned = [chosen(&desk, "treasury")];
    limit_rate(&desk, 2);
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let client = Client::new(&file, Default::default()).unwrap();
    let approvals = client.approvals_of(pinned, Default::default(), Default::default());
    let mut approvals = approvals.await.unwrap();
    let mut paid = Vec::new();
    let pay = async {
        while paid.len() < payloads.len() {
            match approvals.next().await {
                Ok(Turn::Act(it)) => paid.push(it.open.body.payload.0.clone()),
                // A busy machine lets permits lapse.
                Err(Error::Failure(Failure::Unknown(_))) => {}
                other => panic!("{other:?}"),
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(300), pay).await.expect("it pays all");
    assert_eq!(paid, payloads);
}

#[test]
fn an_executor_pays_although_its_feeds_alone_would_take_its_whole_rate() {
    let desk = treasury("--nodes 1 --shards 64");
    desk.approve("treasury", "first", "alice bob");
    desk.write("pay", super::PAY);
    desk.write("given", "");
    limit_rate(&desk, 3);
    let mut executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    let bound = Duration::from_secs(300);
    within(bound, "it has caught up", || desk.run("grep -q 'caught up' notes").0 == 0);
    within(bound, "it pays", || desk.paid() == ["first"]);
    let refused = || desk.read("notes").matches("requests_per_s").count();
    let before = refused();
    // Each shard's poll ends after 20 s. Only its first may be refused, since the later ones queue.
    desk.ok("sleep 45");
    let more = refused() - before;
    assert!(
        before > 0 && more < 32,
        "its polls take every first try: {before}, then {more} refused"
    );
    assert!(executor.is_alive(), "{}", desk.read("notes"));
}

/// At one request a second, each of these requests is a second in which an approval may not be found.
#[test]
#[should_panic(expected = "open bug U3: ")]
fn an_executor_needs_no_request_for_each_idle_shard() {
    let desk = treasury("--nodes 1 --shards 64");
    desk.approve("treasury", "first", "alice bob");
    limit_rate(&desk, 1000);
    let [named, all] = ["--committee treasury", ""].map(|options| {
        desk.ok("rm -rf state.json* home/executors");
        let before = counter(&desk, "requests");
        assert_eq!(desk.execute(0, options, ""), ["first"]);
        counter(&desk, "requests") - before
    });
    assert!(all < named + 32, "open bug U3: {all} requests, against {named} for one shard");
}

#[test]
#[should_panic(expected = "open bug Y218: ")]
fn an_executor_does_not_take_its_rate_for_a_slow_shard() {
    const APPROVALS: usize = 20;
    let desk = treasury("--nodes 1 --shards 1");
    desk.execute(0, "", "");
    (0..APPROVALS).for_each(|nth| _ = desk.approve("treasury", &format!("n{nth}"), "alice bob"));
    limit_rate(&desk, 1);
    desk.write("notes", "");
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    let has_lapsed = || desk.read("notes").contains("is slow to answer");
    let is_over = || has_lapsed() || desk.paid().len() == APPROVALS;
    within(Duration::from_secs(300), "it has paid all, or a try lapses", is_over);
    assert!(!has_lapsed(), "open bug Y218: {}", desk.read("notes"));
}

#[test]
fn one_run_of_an_executor_pays_many_committees_under_a_rate() {
    let desk = treasury("--nodes 1 --shards 16");
    desk.flood((0..20).map(|it| format!("c{it}")), &super::numbers(2));
    limit_rate(&desk, 10);
    for mode in ["", "--long-lived"] {
        desk.ok("rm -rf state.json* home/executors");
        assert_eq!(desk.execute(0, &format!("--prefix c --trust-prefix {mode}"), "").len(), 40);
    }
}

#[test]
fn a_leave_to_pass_gaps_outlasts_a_rate_that_its_holds_pass() {
    let desk = treasury(ONE_NODE);
    (0..40).for_each(|_| {
        drop(desk.id("quorate decision open treasury stolen --approve -k carol.key -k bob.key"))
    });
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    assert_eq!(desk.execute(HELD, "", "are held"), NOTHING);
    limit_rate(&desk, 20);
    assert_eq!(desk.execute(HELD, "--allow-gaps", "are held"), NOTHING);
}

#[test]
fn an_executor_with_a_backlog_does_not_spend_its_rate_on_refusals() {
    const APPROVALS: usize = 120;
    let desk = treasury(ONE_NODE);
    (0..APPROVALS).for_each(|nth| _ = desk.approve("treasury", &format!("n{nth}"), "alice bob"));
    limit_rate(&desk, 20);
    desk.write("pay", super::PAY);
    desk.write("given", "");
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    let is_wasteful = || refusals(&desk) > 3 * APPROVALS;
    until("it has paid all, or is stuck", || desk.paid().len() == APPROVALS || is_wasteful());
    assert_eq!(desk.paid().len(), APPROVALS, "it asks again and again for proofs that it drops");
}

#[test]
fn an_executor_outlives_a_rate_limit() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "first", "alice bob");
    desk.approve("treasury", "second", "alice bob");
    let pid = limit_rate(&desk, 2);
    desk.ok(": > given; : > notes");
    desk.write("pay", super::PAY);
    let _rival =
        Running::start(&desk, "sh -c 'while :; do quorate committee list; done > rival 2>&1'");
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh pay 2> notes"));
    until("it meets the limit", || desk.read("notes").contains("requests_per_s"));
    desk.write("who.toml", CREDENTIAL);
    desk.ok(&format!("kill -HUP {pid}"));
    until("it pays", || desk.paid().len() == 2 || desk.read("notes").contains("error: "));
    assert_eq!(desk.paid(), ["first", "second"], "{}", desk.read("notes"));
}

#[test]
fn a_thaws_life_begins_after_its_check() {
    let desk = treasury(ONE_NODE);
    desk.rotate("--freeze");
    limit_rate(&desk, 1);
    let answered = || counter(&desk, "requests") - refusals(&desk);
    let before = answered();
    let began_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    desk.ok("quorate rotation propose treasury --unfreeze --life 1h --out thaw.json");
    let file = quorate_protocol::checked::open::<Value>(&desk.read("thaw.json")).unwrap().value;
    let deadline_ms = file["items"][0]["act"]["propose"]["terms"]["deadline_ms"].as_u64().unwrap();
    let (waited_ms, reads) = (deadline_ms - 3_600_000 - began_ms, (answered() - before) as u64);
    // The check reads after two other reads, and the rate lets only those two go at once.
    assert!(reads > 2, "it made {reads} reads");
    assert!(
        waited_ms >= (reads - 2) * 1000 - 500,
        "its terms came {waited_ms} ms into {reads} reads"
    );
}

/// Approvals that shared a look would vote together, and be refused together again.
#[test]
fn each_approval_that_a_rate_has_refused_goes_again_alone() {
    const CROWD: usize = 200;
    let desk = treasury(ONE_NODE);
    (0..CROWD).for_each(|nth| _ = desk.json(&format!("quorate decision open treasury n{nth}")));
    limit_rate(&desk, 40);
    let policy = format!(
        r#"head -n {CROWD} > asked; touch ready
           timeout 300 sh -c 'until test -e go; do sleep 0.1; done'
           sed 's/.*"id":"\([0-9a-f]*\)".*/\1 approve/' asked; cat > /dev/null"#
    );
    desk.write("policy", policy);
    let signer = "quorate signer -p bob --json --long-lived --policy-timeout 5min -- sh policy";
    let mut signer = Running::start(&desk, signer);
    until("it has asked about all", || desk.path("ready").exists());
    let counts = || (counter(&desk, "requests"), refusals(&desk));
    let before = counts();
    desk.write("go", "");
    (0..CROWD).for_each(|_| assert_eq!(signer.next()["action"], "approve"));
    let after = counts();
    let refused = after.1 - before.1;
    let looks = after.0 - before.0 - refused - CROWD;
    assert!(4 * looks >= 3 * refused.min(CROWD), "{looks} looks, for {refused} refusals");
}

#[test]
fn the_proofs_of_held_approvals_are_asked_for_a_few_at_a_time() {
    static ASKED: Mutex<BTreeSet<Id>> = Mutex::new(BTreeSet::new());
    let desk = treasury(ONE_NODE);
    (0..20).for_each(|nth| _ = desk.approve("treasury", &format!("n{nth}"), "carol bob"));
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    let passes = |request: &Request| {
        let Request::Certificate { id, .. } = request else { return true };
        ASKED.lock().unwrap().insert(*id);
        false
    };
    let _relay = serve_relay(&desk, "slow.toml", passes, |_| {});
    desk.execute(6, "-c slow.toml --timeout 5s", "");
    assert_eq!(ASKED.lock().unwrap().len(), 8);
}
