//! What the executor pays, what it holds, and what it leaves alone.

mod keepers;
mod launches;
pub mod level_7;
mod lost_states;
mod old_payers;
mod past_the_bounds;
mod programs;
mod rates;
mod restores;
mod revoked_votes;
mod skipped_references;
mod slow_checks;
mod stalls;
mod state;
mod unmarked;

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use quorate_client::{Client, ClusterFile, Options};
use quorate_crypto::SecretKey;
use quorate_executor::store::{Location, Overview};
use quorate_protocol::{Choice, Config, Link, Member, Open, Payload, Subject, Vote};
use serde_json::{Value, json};
use std::io::Write;
use std::time::Duration;

const EXECUTOR: &str = "quorate executor --state state.json";
const NOTHING: [&str; 0] = [];
const HELD: i32 = 11;
/// Fails on the payload `bad`, and notes any other line.
const PAY: &str = r#"read -r line; case $line in *'"bad"'*) exit 1;; esac; echo "$line" >> given"#;
/// The same for a program that is started once. It dies on `bad`.
const PAY_MANY: &str = r#"while read -r line; do case $line in *'"bad"'*) exit 1;; esac
    echo "$line" >> given; id=${line#*'"id":"'}; echo "${id%%'"'*}"; done"#;

impl Desk {
    /// `keys` are those of the opener and then the other voters.
    fn approve(&self, committee: &str, payload: &str, keys: &str) -> String {
        let keys: String = keys.split(' ').map(|it| format!(" -k {it}.key")).collect();
        self.id(&format!("quorate decision open {committee} {payload} --approve{keys}"))
    }

    fn rotate(&self, changes: &str) {
        self.json(&format!(
            "quorate rotation propose treasury {changes} --approve -k alice.key -k bob.key"
        ));
    }

    fn given(&self) -> Vec<Value> {
        let text = self.read("given");
        text.split_inclusive('\n')
            .filter_map(|line| line.strip_suffix('\n')?.parse().ok())
            .collect()
    }

    fn paid(&self) -> Vec<String> {
        self.given().iter().map(|it| it["payload_text"].as_str().unwrap().into()).collect()
    }

    /// The payloads that one more run pays. A first run is asked to pay from the start.
    #[track_caller]
    fn execute(&self, code: i32, options: &str, saying: &str) -> Vec<String> {
        let is_first = !self.path("state.json").exists() && !options.contains("--from-");
        let word = if is_first { "--from-start" } else { "" };
        self.execute_unasked(code, &format!("{options} {word}"), saying)
    }

    #[track_caller]
    fn execute_unasked(&self, code: i32, options: &str, saying: &str) -> Vec<String> {
        self.write("given", "");
        self.write("pay", if options.contains("--long-lived") { PAY_MANY } else { PAY });
        self.exits(code, &format!("{EXECUTOR} --once {options} -- sh pay"), saying);
        self.paid()
    }

    fn order(&self, order: &str) {
        self.json(&format!("quorate executor {order} --state state.json"));
    }

    /// The id and status of all that `executor status` lists.
    fn waiting(&self) -> Vec<[String; 2]> {
        let status = self.json("quorate executor status --state state.json");
        let row =
            |it: &Value| ["id", "status"].map(|field| it[field].as_str().unwrap_or("").into());
        status["approvals"].as_array().unwrap().iter().map(row).collect()
    }

    /// Has a key of the test's own found each committee, and approve these payloads in it.
    fn flood(&self, committees: impl IntoIterator<Item = String>, payloads: &[String]) {
        let (key, file) = (SecretKey::from_seed([7; 32]), self.path("net/cluster.toml"));
        let found = async |client: &Client, name: String| {
            let config =
                Config::new(vec![Member::voter("a".parse().unwrap(), key.public_key())], 1);
            let epoch = client.first_epoch(name.parse().unwrap(), config).await.unwrap();
            let view = client.found(Link::found(epoch, [&key])).await.unwrap();
            for payload in payloads {
                let open = Open {
                    committee: view.epoch.committee(),
                    genesis: view.epoch.genesis(),
                    opener: key.public_key(),
                    terms: quorate_client::terms(&view, 600_000),
                    payload: Payload(payload.clone().into()),
                    reference: None,
                    rule: None,
                };
                let vote =
                    Vote::sign(Subject::Decision, &view.epoch, open.id(), Choice::Approve, &key);
                client.open_without_reference(open.sign(&key)).await.unwrap();
                client.vote(vote).await.unwrap();
            }
        };
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let options = Options { deadline: Duration::from_secs(90), ..Options::default() };
            let client = Client::new(&ClusterFile::load(file).unwrap(), options).unwrap();
            futures_util::future::join_all(committees.into_iter().map(|it| found(&client, it)))
                .await;
        });
    }
}

#[track_caller]
pub fn until(what: &str, holds: impl FnMut() -> bool) {
    within(Duration::from_secs(120), what, holds);
}

fn within(bound: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let is_met = (0..bound.as_millis() / 50).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        holds()
    });
    assert!(is_met, "it never happened that {what}");
}

fn read(address: &str, path: &str) -> String {
    let mut socket = std::net::TcpStream::connect(address.trim_start_matches("http://")).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    std::io::read_to_string(socket).unwrap()
}

fn numbers(count: usize) -> Vec<String> {
    (0..count).map(|it| it.to_string()).collect()
}

#[test]
fn an_executor_that_has_no_genesis_at_all_neither_succeeds_nor_is_healthy() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "ours", "alice bob");
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    // A pin that was only seen is no choice.
    desk.json("quorate committee forget treasury");
    desk.json("quorate committee show treasury");
    assert_eq!(desk.execute(2, "", "the genesis of no committee"), NOTHING);

    desk.write("notes", "");
    let command = format!("{EXECUTOR} --listen 127.0.0.1:0 -- sh pay 2> notes");
    let _executor = Running::executor(&desk, &command);
    until("it follows", || desk.read("notes").contains("caught up"));
    let notes = desk.read("notes");
    let address = notes.split_whitespace().find(|it| it.starts_with("http://")).unwrap();
    until("it is unwell", || read(address, "/healthz").contains("the genesis of no committee"));
    desk.json(&format!("quorate committee show treasury --genesis {genesis}"));
    until("it pays", || desk.paid() == ["ours"] && read(address, "/healthz").contains(" 200 "));
}

#[test]
fn a_stranger_is_not_paid_until_its_genesis_is_given_and_then_misses_nothing() {
    let desk = treasury(ONE_NODE);
    desk.flood(["treasury-2".into()], &numbers(3));
    desk.approve("treasury", "ours", "alice bob");
    assert_eq!(desk.execute(0, "", "treasury-2 is not pinned"), ["ours"]);

    // Looking into it pins what the server shows, and that is no choice.
    let genesis = desk.json("quorate committee show treasury-2")["genesis"].take();
    assert_eq!(desk.execute(0, "", "left alone: 1 committee"), NOTHING);
    desk.json(&format!("quorate committee show treasury-2 --genesis {genesis}"));
    assert_eq!(desk.execute(0, "", ""), numbers(3));

    let ours = desk.json("quorate committee show treasury")["genesis"].take();
    desk.ok("rm -rf state.json home/executors home/pins/*");
    assert_eq!(desk.execute(2, "--prefix treasury-", "not pinned"), NOTHING);
    assert_eq!(desk.execute(0, "--prefix treasury- --trust-prefix", ""), numbers(3));
    desk.ok("rm -rf state.json home/executors");
    // To name a committee is not to say whose it is.
    assert_eq!(desk.execute(2, "--committee treasury", "--genesis"), NOTHING);
    assert_eq!(
        desk.execute(7, &format!("--committee treasury --genesis {genesis}"), "genesis"),
        NOTHING
    );
    assert_eq!(desk.execute(0, &format!("--committee treasury --genesis {ours}"), ""), ["ours"]);
    assert_eq!(desk.execute(0, "--committee treasury", ""), NOTHING);
}

#[test]
fn a_freeze_holds_every_approval_and_those_of_the_revoked_key_wait_for_an_operator() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other alice.pub --threshold 1");
    let opened = desk.approve("treasury", "opened", "carol alice");
    desk.approve("treasury", "honest", "alice bob");
    let voted = desk.approve("treasury", "voted", "alice carol");
    let late = desk.id("quorate decision open treasury late --approve -k carol.key");
    desk.json("quorate key revoke carol.pub --freeze -k alice.key -k bob.key");
    desk.json(&format!("quorate decision approve treasury {late} -p bob"));
    desk.approve("other", "elsewhere", "alice");
    assert_eq!(desk.execute(HELD, "", "frozen in epoch 3"), ["elsewhere"]);
    desk.order(&format!("release treasury {voted}"));
    assert_eq!(desk.execute(HELD, "", "frozen in epoch 3"), NOTHING);

    desk.rotate("--unfreeze");
    desk.approve("treasury", "new", "alice bob");
    assert_eq!(
        desk.execute(HELD, "", "opened by a key that epoch 3 revoked"),
        ["honest", "voted", "new"]
    );
    assert_eq!(desk.waiting(), [[&*opened, "held"], [&*late, "held"]]);

    desk.order(&format!("skip treasury {}", &opened[..12]));
    desk.exits(
        2,
        &format!("quorate executor release treasury {opened} --state state.json -y"),
        "is final",
    );
    desk.order("release treasury --all-held");
    assert_eq!(desk.execute(0, "", ""), ["late"]);
    assert_eq!(desk.given()[0]["retired_keys"], json!([desk.read("carol.pub").trim()]));

    // An executor that was off throughout has only the chain to go by.
    desk.ok("rm -rf state.json home/executors");
    let mut paid = desk.execute(HELD, "--long-lived", "");
    paid.sort();
    assert_eq!(paid, ["elsewhere", "honest", "new"]);
}

#[test]
fn only_a_revoked_key_holds_an_approval_and_a_release_excuses_no_later_one() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "routine", "carol alice");
    desk.json("quorate rotation propose treasury --rekey carol=dana.pub --approve -k alice.key -k bob.key -k dana.key");
    desk.rotate("--freeze");
    desk.rotate("--unfreeze");
    assert_eq!(desk.execute(0, "", ""), ["routine"]);
    let line = desk.given().remove(0);
    assert_eq!(
        json!([line["live_epoch"], line["opener_retired"], line["retired_keys"]]),
        json!([4, true, [desk.read("carol.pub").trim()]])
    );

    // No freeze is needed, and a release knows nothing of a later revocation.
    let id = desk.approve("treasury", "suspect", "dana alice");
    desk.order(&format!("release treasury {id}"));
    desk.json("quorate key revoke dana.pub -k alice.key -k bob.key");
    assert_eq!(desk.execute(HELD, "", "epoch 5 revoked"), NOTHING);
}

#[test]
fn a_failing_payment_blocks_only_its_committee_until_it_is_skipped() {
    let desk = treasury(ONE_NODE);
    // More than a stuck committee keeps and one page of the feed together.
    let payloads = [vec!["bad".into()], numbers(600)].concat();
    desk.flood(["a-stuck".into()], &payloads);
    desk.flood((0..8).map(|it| format!("a-{it}")), &["fine".into()]);
    for mode in ["", "--long-lived", "--long-lived --batches"] {
        desk.ok("rm -rf state.json* home/executors");
        let options = format!("--prefix a- --trust-prefix {mode}");
        assert_eq!(desk.execute(1, &options, "a-stuck: decision"), ["fine"; 8]);
        assert_eq!(desk.execute(1, &options, "a-stuck: decision"), NOTHING);
        let status = desk.json("quorate executor status --state state.json");
        assert_eq!(status["approvals"][0]["status"], "failing");
        desk.order(&format!("skip a-stuck {}", status["approvals"][0]["id"]));
        assert_eq!(desk.execute(0, &options, ""), numbers(600));
    }
}

#[test]
fn a_running_executor_goes_round_a_program_that_hangs_and_reports_what_it_holds() {
    let desk = treasury(ONE_NODE);
    desk.flood(["t-hung".into()], &[vec!["bad".into()], numbers(300)].concat());
    desk.approve("treasury", "first", "alice bob");
    desk.write("pay", PAY.replace("exit 1", "exec sleep 600"));
    desk.write("given", "");
    let options = "--prefix t --trust-prefix --listen 127.0.0.1:0";
    let _executor = Running::executor(&desk, &format!("{EXECUTOR} {options} -- sh pay 2> notes"));
    until("the other committee is paid", || desk.paid() == ["first"]);
    let notes = desk.read("notes");
    let address =
        notes.lines().find_map(|it| it.strip_prefix("health and metrics are at ")).unwrap();
    let reports = |sample: &str| {
        until(sample, || {
            read(address, "/metrics").contains(&format!("\nquorate_executor_{sample}\n"))
        });
    };
    reports("done_total 1");

    let late = desk.id("quorate decision open treasury late --approve -k carol.key");
    desk.json("quorate key revoke carol.pub --freeze -k alice.key -k bob.key");
    desk.json(&format!("quorate decision approve treasury {late} -p bob"));
    reports("frozen_committees 1");
    desk.rotate("--unfreeze");
    reports("held 1");
    desk.order("release treasury --all-held");
    until("the release is paid", || desk.paid() == ["first", "late"]);

    let status = desk.json("quorate executor status --state state.json");
    desk.order(&format!("skip t-hung {}", status["approvals"][0]["id"]));
    reports("done_total 302");
    assert_eq!(desk.paid()[2..], numbers(300));
    reports("healthy 1");
    desk.write("pay", "exit 1");
    desk.approve("treasury", "doomed", "alice bob");
    until("it is unhealthy", || read(address, "/healthz").contains("payment is failing"));
}

#[test]
fn many_committees_are_each_paid_once_and_leave_nothing_in_the_state() {
    let desk = treasury(ONE_NODE);
    desk.flood((0..500).map(|it| format!("c{it}")), &numbers(2));
    assert_eq!(desk.execute(2, "--prefix c --long-lived", "left alone: 500 committees"), NOTHING);
    desk.execute(0, "--prefix c --long-lived --trust-prefix", "");
    let mut paid = std::collections::BTreeMap::<_, Vec<_>>::new();
    for (line, payload) in desk.given().iter().zip(desk.paid()) {
        paid.entry(line["committee"].to_string()).or_default().push(payload);
    }
    assert!(paid.len() == 500 && paid.values().all(|it| *it == numbers(2)));
    let state = Overview::of(&Location::of(&desk.path("state.json")).unwrap()).unwrap();
    assert!(state.follows.is_some() && state.committees.is_empty());
}

#[test]
fn a_changed_scope_or_another_shards_bookmark_is_refused_and_skips_nothing() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other alice.pub --threshold 1");
    let node = desk.cluster().node(0).unwrap();
    let page = read(&node.http, "/v1/outcomes/0");
    let bookmark =
        page.split_once("\r\n\r\n").unwrap().1.parse::<Value>().unwrap()["bookmark"].take();
    let answer = read(&node.http, &format!("/v1/outcomes/1?after={}", bookmark.as_str().unwrap()));
    assert!(
        answer.contains(" 400 ") && answer.contains("of shard 0, and this is shard 1"),
        "{answer}"
    );

    desk.write(
        "who.toml",
        "[wide]\ntokens = ['wide-0123456789abcdef']\nfound = ['*']\nread = ['*']\nwrite = ['*']\n\
         [narrow]\ntokens = ['narrow-0123456789abcdef']\nread = ['treas*']\n",
    );
    let (config, who) = (node.config.display(), desk.path("who.toml"));
    desk.ok(&format!(
        "sed -i \"1i credentials_file = '{}'\" '{config}' && kill -HUP {}
         for it in narrow wide; do sed \"1i token = '$it-0123456789abcdef'\" net/cluster.toml > $it.toml; done
         cp wide.toml net/cluster.toml",
        who.display(),
        node.pid.unwrap(),
    ));
    until("it reloads", || read(&node.http, "/v1/network").contains(" 401 "));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    desk.ok("quorate watch --state watch.json --count 0");
    desk.approve("other", "hidden", "alice");
    desk.exits(
        3,
        "timeout 60 quorate watch --state watch.json --count 1 -c narrow.toml",
        "another scope",
    );
    desk.exits(0, "quorate watch --state watch.json --count 1", "other: decision");
    assert_eq!(desk.execute(3, "-c narrow.toml", "another scope"), NOTHING);
    assert_eq!(desk.execute(0, "", ""), ["hidden"]);

    // An unpinned committee keeps a bookmark of its own, as one with a long backlog does.
    let elsewhere = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=wide.toml quorate";
    desk.json(&format!("{elsewhere} committee found treasure bob.pub --threshold 1 -k bob.key"));
    desk.json(&format!("{elsewhere} decision open treasure owed --approve -k bob.key"));
    assert_eq!(desk.execute(0, "", "not pinned"), NOTHING);

    desk.order("rescope");
    desk.approve("treasury", "seen", "alice bob");
    assert_eq!(desk.execute(0, "-c narrow.toml", ""), ["seen"]);
    let genesis = desk.json(&format!("{elsewhere} committee show treasure"))["genesis"].take();
    desk.json(&format!("quorate committee show treasure --genesis {genesis}"));
    assert_eq!(desk.execute(0, "-c narrow.toml", ""), ["owed"]);
    assert_eq!(desk.execute(3, "", "another scope"), NOTHING);
    desk.ok("rm -rf state.json home/executors");
    desk.execute(3, "-c narrow.toml --prefix oth", "no committee that starts with `oth`");
}

#[test]
fn an_order_takes_no_digits_that_fit_two_decisions() {
    let desk = treasury(ONE_NODE);
    desk.flood(["t-one".into()], &["bad".into()]);
    desk.execute(1, "--prefix t- --trust-prefix", "");
    let [[waiting, _]] = &desk.waiting()[..] else { panic!() };
    let (digits, key) = (&waiting[..4], SecretKey::from_seed([7; 32]));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = crate::backup::connect(&desk, "net");
        let view = client.committee("t-one".parse().unwrap()).await.unwrap();
        let open = || Open {
            committee: view.epoch.committee(),
            genesis: view.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&view, 600_000),
            payload: Payload(b"twin".to_vec().into()),
            reference: None,
            rule: None,
        };
        let twin = std::iter::repeat_with(open).find(|it| it.id().to_string().starts_with(digits));
        client.open_without_reference(twin.unwrap().sign(&key)).await.unwrap();
    });
    let skip = "quorate executor skip t-one --state state.json -y";
    desk.exits(2, &format!("{skip} {digits}"), "2 ids start with");

    // A whole id needs no service.
    desk.ok("quorate cluster down --dir net");
    desk.exits(6, &format!("{skip} {digits} --timeout 1s"), waiting);
    desk.ok(&format!("{skip} {waiting}"));
}
