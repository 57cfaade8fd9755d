//! Inbox streams, the feed of outcomes, and the commands that follow them.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

const EXECUTOR: &str = "quorate executor --state state.json";

fn approve(desk: &Desk, payload: &str) -> String {
    desk.id(&format!("quorate decision open treasury {payload} --approve -k alice.key -k bob.key"))
}

/// The payloads that one more run of the executor is given.
#[track_caller]
fn execute(desk: &Desk, code: i32, options: &str, saying: &str) -> Vec<String> {
    desk.write("given", "");
    desk.exits(
        code,
        desk.asked(&format!("{EXECUTOR} --once {options} -- sh -c 'cat >> given'")),
        saying,
    );
    let payload = |line| {
        serde_json::from_str::<Value>(line).unwrap()["payload_text"].as_str().unwrap().into()
    };
    desk.read("given").lines().map(payload).collect()
}

fn get(address: &str, path: &str) -> BufReader<TcpStream> {
    get_with(address, path, "")
}

fn get_with(address: &str, path: &str, headers: &str) -> BufReader<TcpStream> {
    let mut socket = TcpStream::connect(address.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\nHost: localhost\r\n{headers}\r\n").unwrap();
    BufReader::new(socket)
}

fn read(address: &str, path: &str) -> String {
    let mut response = String::new();
    get(address, path).read_to_string(&mut response).unwrap();
    response
}

#[test]
fn an_executor_is_given_each_approval_in_order_until_its_program_succeeds() {
    let desk = treasury(ONE_NODE);
    let slow = desk.id("quorate decision open treasury slow --approve");
    approve(&desk, "first");
    let rejected = desk.id("quorate decision open treasury rejected");
    desk.json(&format!("quorate decision reject treasury {rejected} -k bob.key -k carol.key"));
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    approve(&desk, "second");
    desk.json(&format!("quorate decision approve treasury {slow} -p bob"));

    desk.exits(
        1,
        &format!("{EXECUTOR} --once --from-start -- sh -c '! grep -q second'"),
        "the program failed",
    );
    // It dies while its program is at work, so that decision comes again.
    desk.exits(137, &format!("{EXECUTOR} -- sh -c 'kill -9 $PPID'; exit $?"), "");
    assert_eq!(execute(&desk, 0, "", ""), ["second", "slow"]);
    assert_eq!(execute(&desk, 0, "", ""), [""; 0]);
    execute(&desk, 2, "--committee treasury", "its own --state");

    let program = r#"sh -c 'tee lines | sed -u "s/.*\"id\":\"\([0-9a-f]*\)\".*/\1/"'"#;
    desk.ok(&format!(
        "quorate executor --state other.json --once --from-start --long-lived --certificate -- {program}"
    ));
    let lines = desk.read("lines");
    let last: Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    assert_eq!((lines.lines().count(), last["id"].as_str()), (3, Some(&*slow)));
    assert!(last["certificate"]["voted_ms"].is_array(), "the receipt must cover who voted");
    desk.write("certificate.json", last["certificate"].to_string());
    desk.ok("quorate committee history treasury --out chain.json");
    desk.ok("quorate verify chain.json certificate.json");
    let chatty = "quorate executor --state third.json --once --from-start --long-lived -- sh -c 'read it; echo done; cat'";
    desk.exits(1, chatty, "does not start with an id");
}

#[test]
fn a_bookmark_outlives_a_restart_and_a_rollback_is_a_gap() {
    let desk = treasury(ONE_NODE);
    let data = desk.cluster().node(0).unwrap().data_dir.display().to_string();
    let while_down = |script: &str| {
        desk.ok(&format!(
            "quorate cluster down --dir net && {script} && quorate cluster up --dir net {ONE_NODE}"
        ))
    };
    approve(&desk, "kept");
    assert_eq!(execute(&desk, 0, "", ""), ["kept"]);
    approve(&desk, "missed");
    while_down(&format!("cp -a '{data}' copy"));
    approve(&desk, "lost");
    assert_eq!(execute(&desk, 0, "", "has restarted"), ["missed", "lost"]);

    // The numbers that the executor has passed are given out again.
    while_down(&crate::desk::roll_back(0, "copy"));
    approve(&desk, "new");
    approve(&desk, "newer");
    assert_eq!(execute(&desk, 6, "", "GAP: shard"), [""; 0]);
    assert!(
        execute(&desk, 0, "--allow-gaps", "GAP: shard").ends_with(&["new".into(), "newer".into()])
    );
    assert_eq!(execute(&desk, 0, "", ""), [""; 0]);
}

#[test]
fn an_inbox_begins_with_what_waits_and_follows_its_key_into_other_committees() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 4");
    let waiting = desk.id("quorate decision open treasury waiting");
    desk.json("quorate decision open treasury voted --approve -p carol");
    let (node, carol) = (desk.cluster().node(1).unwrap().http, desk.read("carol.pub"));
    let events =
        get(&node, &format!("/v1/inbox?keys={}", carol.trim())).lines().map(Result::unwrap);
    // Signs of life come each second, so this bounds the test.
    let mut notices = events
        .take(600)
        .filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data: ")?).ok());
    let mut next = |kind: &str| {
        let mut notice = notices.next().unwrap();
        assert!(notice.get(kind).is_some(), "{notice} is no {kind}");
        notice[kind].take()
    };
    assert_eq!(next("epoch")["committee"], "treasury");
    assert_eq!(next("decision")["id"], waiting);
    next("caught_up");

    desk.json("quorate committee found other alice.pub --threshold 1");
    desk.json("quorate decision open other before");
    let proposal = desk.id("quorate rotation propose other --add carol.pub --approve");
    assert_eq!(next("proposal")["id"], proposal);
    desk.json(&format!("quorate rotation approve other {proposal} -p carol"));
    assert_eq!(next("epoch")["number"], 2);
    let after = desk.id("quorate decision open other after");
    let decision = next("decision");
    assert_eq!((&decision["id"], &decision["epoch"]), (&after.into(), &2.into()));

    assert!(read(&node, "/v1/inbox?keys=zz").contains(" 400 "));
    assert!(read(&node, "/v1/outcomes/0?after=7").contains("not a bookmark"));
    assert!(read(&node, "/v1/outcomes/9").contains("no shard 9"));
}

#[test]
fn a_node_that_loses_touch_with_one_shard_ends_its_inboxes_and_later_ones_after_a_while() {
    let desk = Desk::with_cluster("--nodes 3 --replicas 1 --shards 6", &["carol"]);
    let (node, carol) = (desk.cluster().node(0).unwrap().http, desk.read("carol.pub"));
    let follow =
        || get(&node, &format!("/v1/inbox?keys={}", carol.trim())).lines().map(Result::unwrap);
    let mut lines = follow().take(600);
    assert!(lines.any(|line| line.contains("caught_up")));
    desk.ok(&format!("kill -9 {}", desk.cluster().node(2).unwrap().pid.unwrap()));
    assert!(lines.any(|line| line.contains("lost touch with a shard")));

    let mut lines = follow().take(240);
    assert_eq!(lines.by_ref().filter(|line| line == ":").take(8).count(), 8);
    assert!(lines.any(|line| line.contains("lost touch with a shard")), "it is kept here for good");
}

#[test]
fn a_feed_of_events_covers_all_shards_and_resumes_from_an_id_after_a_restart() {
    let cluster = "--nodes 1 --replicas 1 --shards 4";
    let desk = treasury(cluster);
    let node = desk.cluster().node(0).unwrap().http;
    // Each page, with its event's id. Signs of life bound the test.
    let follow = |query: &str| {
        let mut lines = get(&node, &format!("/v1/outcomes?{query}")).lines().take(600);
        let mut field = move |name| {
            lines.find_map(|line| Some(line.unwrap().strip_prefix(name)?.to_owned())).unwrap()
        };
        std::iter::repeat_with(move || {
            (field("id: "), serde_json::from_str::<Value>(&field("data: ")).unwrap())
        })
    };
    let ids = |page: &Value| {
        Vec::from_iter(page["endings"].as_array().unwrap().iter().map(|it| it["id"].clone()))
    };
    approve(&desk, "before");
    let mut events = follow("from_now=true&proofs=true");
    let (start, page) = events.next().unwrap();
    let places = Vec::from_iter(events.by_ref().take(3).map(|(_, page)| page).chain([page]));
    let place = |page: &Value| format!("{}:{}", page["shard"], page["bookmark"].as_str().unwrap());
    let of_release_3 = Vec::from_iter(places.iter().map(place)).join(",");
    let first = approve(&desk, "first");
    let (after_first, page) = events.find(|(_, page)| !ids(page).is_empty()).unwrap();
    assert_eq!(ids(&page), [&*first]);
    assert_eq!(page["endings"][0]["proof"]["approvals"].as_array().unwrap().len(), 2);

    let (_, page) =
        follow(&format!("committee=treasury&proofs=true&times=true&after={start}")).next().unwrap();
    assert_eq!(page["endings"][0]["proof"]["voted_ms"].as_array().unwrap().len(), 2);

    let second = approve(&desk, "second");
    desk.ok(&format!("quorate cluster down --dir net && quorate cluster up --dir net {cluster}"));
    let both = &[&*first, &*second][..];
    for (after, due) in [(start, both), (of_release_3, both), (after_first, &both[1..])] {
        let (_, page) = follow(&format!("committee=treasury&after={after}")).next().unwrap();
        assert!(ids(&page) == due && page["gap"] == "restart", "{page}");
    }
    assert!(read(&node, "/v1/outcomes?after=7").contains("not an event's id"));
    assert!(read(&node, "/v1/outcomes?shards=1,9").contains("no shard 9"));
    let description = read(&node, "/openapi.json");
    assert!(description.contains("followInbox") && description.contains("followOutcomes"));
}

#[test]
fn the_id_of_128_shards_is_short_and_outlasts_an_outage() {
    let desk = Desk::with_cluster("--nodes 3 --shards 128", &[]);
    let node = desk.cluster().node(0).unwrap().http;
    // The first event's id, and whether that event is a failure.
    let follow = |query: &str, header: &str| {
        let headers = format!("Accept: text/event-stream\r\n{header}");
        let stream = get_with(&node, &format!("/v1/outcomes?from_now=true{query}"), &headers);
        let mut lines = stream.lines().map(Result::unwrap);
        assert!(lines.by_ref().any(|line| line.is_empty()), "the head ends");
        let event = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let id = event.iter().find_map(|line| line.strip_prefix("id: ")).unwrap_or_default();
        (id.to_owned(), event.contains(&"event: failure".into()))
    };
    let (id, failed) = follow("", "");
    assert!(!failed && (1..5000).contains(&id.len()), "{id}");
    let (after, header) = (format!("&after={id}"), format!("Last-Event-ID: {id}\r\n"));
    assert!(!follow(&after, &header).1);

    let only = "&shards=7";
    let (id, _) = follow(only, "");
    let [one, two] = [1, 2].map(|it| desk.cluster().node(it).unwrap().pid.unwrap());
    desk.ok(&format!("kill -9 {one} {two}"));
    let by_header = (only.to_owned(), format!("Last-Event-ID: {id}\r\n"));
    for (query, header) in [by_header, (format!("{only}&after={id}"), String::new())] {
        // Until the node knows of the outage, a stream begins with its id alone.
        let firsts = (0..60).map(|_| follow(&query, &header));
        assert!(firsts.inspect(|(given, _)| assert_eq!(*given, id)).any(|(_, failed)| failed));
    }
}

#[test]
fn a_long_lived_signer_votes_reports_and_outlives_its_policy_and_its_node() {
    let desk = treasury(ONE_NODE);
    let policy = r#"read -r line; id=${line#*\"id\":\"}; echo "${id%%\"*} approve""#;
    desk.write("policy", policy);
    let first = desk.id("quorate decision open treasury first");
    let command =
        "quorate signer -p bob --json --long-lived --listen 127.0.0.1:0 -- sh policy 2> notes";
    let mut signer = Running::start(&desk, command);
    let mut await_vote = |id: &str| {
        assert!(
            (0..50).map(|_| signer.next()).any(|it| it["id"] == id && it["action"] == "approve")
        );
        assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["approvals"], 1);
    };
    await_vote(&first);
    desk.ok(&format!("quorate cluster down --dir net && quorate cluster up --dir net {ONE_NODE}"));
    await_vote(&desk.id("quorate decision open treasury second"));

    let notes = desk.read("notes");
    let address =
        notes.lines().find_map(|line| line.strip_prefix("health and metrics are at ")).unwrap();
    assert!(read(address, "/metrics").contains("\nquorate_signer_approvals_total 2\n"));
    let is_healthy = || {
        std::thread::sleep(Duration::from_millis(50));
        read(address, "/healthz").ends_with("ok\n")
    };
    assert!((0..1200).any(|_| is_healthy()));
}
