//! Bugs of clients and daemons that are still open.

use crate::backup::connect;
use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::executor::until;
use crate::new_values::serve_relay;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_protocol::{Open, Payload, Request};
use serde_json::json;
use std::sync::Mutex;
use std::time::Duration;
use tokio::runtime::Runtime;

const QUORUM: &str = "--approve -k alice.key -k bob.key";

fn lines(desk: &Desk, file: &str) -> Vec<String> {
    let text = std::fs::read_to_string(desk.path(file)).unwrap_or_default();
    text.lines().map(String::from).collect()
}

/// The relay stands for a balancer that has sent a copy to a silent node, and then tried another.
#[test]
#[should_panic(expected = "open bug Z51: ")]
fn an_open_that_was_called_refused_never_runs_though_a_balancer_repeated_it() {
    static COPY: Mutex<Option<Request>> = Mutex::new(None);
    let desk = treasury(ONE_NODE);
    let copies = |it: &Request| {
        if let Request::Open(_) = it {
            *COPY.lock().unwrap() = Some(it.clone());
        }
        true
    };
    let _balancer = serve_relay(&desk, "balancer.toml", copies, |_| ());
    desk.json(&format!("quorate rotation propose treasury --freeze {QUORUM}"));
    let (code, said) =
        desk.run("quorate decision open treasury rent --reference may -c balancer.toml -y");
    desk.json(&format!("quorate rotation propose treasury --unfreeze {QUORUM}"));
    let copy = COPY.lock().unwrap().take().expect("it was sent");
    let late = Runtime::new().unwrap().block_on(async { connect(&desk, "net").call(copy).await });
    assert!(code != 3 || late.answer.is_err(), "open bug Z51: it opened after this: {said}");
}

#[test]
#[should_panic(expected = "open bug Z53: ")]
fn a_balancer_cannot_hide_an_approval_from_the_feed() {
    let desk = treasury(ONE_NODE);
    let [_, hidden, last] =
        ["a", "b", "c"].map(|it| desk.id(&format!("quorate decision open treasury {it} {QUORUM}")));
    static HIDDEN: Mutex<Vec<u8>> = Mutex::new(Vec::new());
    *HIDDEN.lock().unwrap() = hex::decode(&hidden).unwrap();
    let hide = |it: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Outcomes(page)) })) = &mut it.answer
        {
            page.endings.retain(|it| it.id != *HIDDEN.lock().unwrap());
        }
    };
    let _balancer = serve_relay(&desk, "balancer.toml", |_| true, hide);
    let executor = "quorate executor --committee treasury --state state.json --once --from-start";
    let (code, _) = desk.run(&format!("{executor} -c balancer.toml -- sh -c 'cat >> paid'"));
    let is_paid = |id: &String| lines(&desk, "paid").iter().any(|it| it.contains(id));
    let has_passed_it = code == 0 && is_paid(&last) && !is_paid(&hidden);
    assert!(!has_passed_it, "open bug Z53: the executor passed over it, and told of no gap");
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

#[test]
#[should_panic(expected = "open bug Z75: ")]
fn an_idle_node_with_a_fast_clock_takes_fresh_opens() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let cluster = desk.cluster();
    let fast = [
        ("LD_PRELOAD", quorate_bench::LIBFAKETIME),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME", "+1h"),
    ];
    cluster.stop(2).unwrap();
    cluster.set_environment(2, fast.map(|(name, value)| (name, value.into())).into());
    cluster.start(2).unwrap();
    let url = cluster.node(2).unwrap().http;
    until("it is ready", || desk.run(&format!("curl -fs {url}/readyz")).0 == 0);

    let key =
        quorate_keys::read_secret_key(desk.path("alice.key"), quorate_keys::no_passphrase).unwrap();
    let committee = "treasury".parse().unwrap();
    let read = async { connect(&desk, "net").committee(committee).await.unwrap() };
    let live = Runtime::new().unwrap().block_on(read);
    let open = |_| {
        let open = Open {
            committee,
            genesis: live.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&live, 600_000),
            payload: Payload::default(),
            reference: None,
            rule: None,
        };
        json!({"open": open.sign(&key)})
    };
    desk.write("batch.json", serde_json::Value::from_iter((0..1000).map(open)).to_string());
    let post = "curl -fs -H 'content-type: application/json' --data-binary @batch.json";
    let shed = desk.ok(&format!("{post} {url}/v1/batch")).matches("\"not_admitted\"").count();
    assert!(shed < 500, "open bug Z75: it refused {shed} opens of 1,000");
}
