//! Bugs of clients, daemons and commands that are still open.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::executor::until;
use crate::new_values::serve_relay;
use quorate_protocol::{Id, Request};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

fn lines(desk: &Desk, file: &str) -> Vec<String> {
    let text = std::fs::read_to_string(desk.path(file)).unwrap_or_default();
    text.lines().map(String::from).collect()
}

/// The signer's one job is taken until the desk's decision has waited for over half its life.
#[test]
#[should_panic(expected = "open bug Z59: ")]
fn a_late_decision_waits_for_no_backlog_of_another_committee() {
    let desk = treasury(ONE_NODE);
    for name in ["desk", "payroll"] {
        desk.json(&format!("quorate committee found {name} bob.pub --threshold 1 -p bob"));
    }
    desk.write("policy", "cat >> judged; until [ -e gate ]; do sleep 0.05; done; echo abstain");
    let signer = "quorate signer -p bob --jobs 1 --policy-timeout 1h -- sh policy > /dev/null";
    let _signer = Running::start(&desk, signer);
    desk.id("quorate decision open treasury first");
    until("it judges", || !lines(&desk, "judged").is_empty());
    let urgent = desk.id("quorate decision open desk urgent --life 24s -p bob");
    let backlog =
        ["a", "b"].map(|it| desk.id(&format!("quorate decision open payroll {it} -p bob")));
    std::thread::sleep(Duration::from_secs(14));
    desk.write("gate", "");
    until("the backlog is judged", || backlog.iter().all(|it| desk.read("judged").contains(it)));
    let place = |id: &str| desk.read("judged").find(id).unwrap_or(usize::MAX);
    let is_passed = backlog.iter().all(|it| place(it) < place(&urgent));
    assert!(!is_passed, "open bug Z59: all of another committee's later decisions went first");
}

/// A fetch that gets no answer within the timeout stands for one behind too many others on a slow link.
#[test]
#[should_panic(expected = "open bug Y113: ")]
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
    assert!(!ids.iter().any(is_open), "open bug Y113: it leaves one unsigned: {said}");
}

/// `cluster revive --fleet` makes such a node. While it leads, its shard gives no certificate from the shelf.
#[test]
#[should_panic(expected = "open bug Y122: ")]
fn a_node_that_lacks_the_shelf_leaves_the_lead_to_one_that_has_it() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let store = |name| format!("[stores.{name}]\nkind = 'directory'\npath = '{name}'\n");
    desk.write("shelf.toml", format!("key_file = 'shelf.key'\n{}{}", store("a"), store("b")));
    desk.ok("mkdir a b && quorate fleet shelf new-key --out shelf.key");
    let preferred = desk.cluster().charter().roster().founding_replicas(0)[0];
    for node in (0..3).filter(|it| *it != preferred) {
        desk.ok(&format!(
            "sed -i \"1i shelf_file = '../../../shelf.toml'\" net/nodes/{node}/node.toml"
        ));
    }
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.json("quorate fleet shelf order --window 7d -k net/fleet/operator.key --timeout 60s");
    let metrics = format!("curl -fs {}/metrics", desk.cluster().node(preferred).unwrap().http);
    let shows = |metric: &str| desk.run(&metrics).1.contains(&format!("\n{metric} 1\n"));
    until("it knows what it lacks", || shows("quorate_shelf_unconfigured"));
    let leading_s = (0..60).filter(|_| {
        std::thread::sleep(Duration::from_secs(1));
        shows("quorate_replicas_leading")
    });
    assert!(leading_s.take(10).count() < 10, "open bug Y122: it has led for ten seconds");
}
