//! How the executor starts and ends its programs.

use super::{EXECUTOR, NOTHING, numbers, until};
use crate::desk::{Desk, ONE_NODE, Running, treasury};
use quorate_protocol::Request;

/// Notes its pid and waits for the bank. It runs under `timeout`, which gives it a group of its own.
const BANK: &str =
    "echo $$ >> pids; until [ -e bank-is-back ]; do sleep 0.05; done; echo paid >> ledger";
const ID: &str = r#"id=${line#*'"id":"'}; id=${id%%'"'*}"#;

impl Desk {
    /// A program of either kind, which runs `body` for each `$line`.
    pub(super) fn program(&self, mode: &str, body: &str) -> String {
        let answer = if mode.contains("--long-lived") { "echo $id" } else { "" };
        self.write("pay", format!("while read -r line; do {ID}\n{body}\n{answer}\ndone"));
        self.asked(&format!("{EXECUTOR} {mode} -- sh pay")).into()
    }

    /// Starts an executor, and waits until its payment hangs two processes below its program.
    fn hang(&self, mode: &str) -> Running {
        self.ok("rm -f pids bank-is-back ledger");
        self.write("bank", BANK);
        let command = self.program(mode, "timeout 600 sh bank");
        let executor = Running::start(self, &format!("sh -c 'echo $$ > executor; exec {command}'"));
        until("the payment hangs", || self.run("test -s pids").0 == 0);
        executor
    }

    fn banks_running(&self) -> usize {
        let runs = |pid: &&str| {
            std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|it| !it.contains(") Z"))
        };
        self.read("pids").lines().filter(runs).count()
    }
}

#[test]
fn a_skip_returns_once_nothing_of_the_payment_runs_and_says_that_it_had_started() {
    let desk = treasury(ONE_NODE);
    for mode in ["", "--long-lived", "--long-lived --batches"] {
        let id = desk.approve("treasury", "slow", "alice bob");
        let _executor = desk.hang(mode);
        // Through a link, it is still the same state.
        desk.ok("ln -sf state.json link");
        let skip = format!("quorate executor skip treasury {id} --state link -y");
        desk.exits(0, &skip, "MAY ALREADY BE PAID");
        assert_eq!(desk.banks_running(), 0, "{mode}");
        desk.write("bank-is-back", "");
        desk.approve("treasury", "next", "alice bob");
        until("the next is done", || desk.path("ledger").exists() && desk.waiting().is_empty());
        assert_eq!(desk.read("ledger"), "paid\n");
    }
}

#[test]
fn no_program_outlives_an_executor_that_is_stopped_or_killed() {
    let desk = treasury(ONE_NODE);
    for (mode, signal) in [("", "TERM"), ("", "KILL"), ("--long-lived", "KILL")] {
        desk.approve("treasury", "slow", "alice bob");
        let _executor = desk.hang(mode);
        desk.ok(&format!("kill -{signal} $(cat executor); while ! flock -n state.json.lock true; do sleep 0.05; done"));
        assert_eq!(desk.banks_running(), 0, "{mode} {signal}");
        desk.ok(&format!("touch bank-is-back; {EXECUTOR} --once {mode} -- sh pay"));
        assert_eq!(desk.read("ledger"), "paid\n");
    }
}

#[test]
fn a_second_executor_is_refused_under_any_name_and_a_stop_lets_a_payment_finish() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "slow", "alice bob");
    let _executor = desk.hang("");
    desk.exits(
        1,
        "ln -s state.json link; quorate executor --state link -- false",
        "another executor",
    );
    desk.ok("kill $(cat executor); touch bank-is-back; flock state.json.lock true");
    assert_eq!(desk.read("ledger"), "paid\n");
    assert_eq!(desk.execute(0, "", ""), NOTHING);
}

#[test]
fn a_single_run_that_is_stopped_does_not_say_that_it_is_done() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "first", "alice bob");
    desk.approve("treasury", "second", "alice bob");
    desk.write("pay", "kill $PPID; sleep 60");
    desk.exits(10, &format!("{EXECUTOR} --once --from-start -- sh pay"), "run it again");
    assert_eq!(desk.execute(0, "", ""), ["first", "second"]);
}

#[test]
fn a_failed_program_leaves_no_child_to_pay_beside_the_next_try() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "twice", "alice bob");
    desk.write("bank", BANK);
    for mode in ["--once", "--once --long-lived"] {
        desk.write("pids", "");
        let body = "sh bank >/dev/null 2>&1 & until [ -s pids ]; do sleep 0.05; done; exit 1";
        desk.exits(1, &desk.program(mode, body), "the program");
        assert_eq!(desk.banks_running(), 0, "{mode}");
    }
}

#[test]
fn a_script_that_dies_above_a_timeout_leaves_no_child_to_pay() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "twice", "alice bob");
    desk.write("bank", BANK);
    for mode in ["--once", "--once --long-lived"] {
        desk.write("pids", "");
        let body = "timeout 120 sh bank >/dev/null 2>&1 & until [ -s pids ]; do sleep 0.05; done; kill -KILL $$";
        desk.exits(1, &desk.program(mode, body), "the program");
        assert_eq!(desk.banks_running(), 0, "{mode}");
    }
}

/// The line is longer than a pipe holds, so an executor that wrote it later could not have finished.
#[test]
fn a_program_has_its_whole_line_without_any_more_help_from_the_executor() {
    let desk = treasury(ONE_NODE);
    desk.flood(["large".into()], &["x".repeat(100_000)]);
    desk.write("given", "");
    desk.write("pay", "kill -STOP $PPID; timeout 20 cat > given; kill -CONT $PPID");
    desk.ok(&format!("{EXECUTOR} --once --from-start --prefix large --trust-prefix -- sh pay"));
    assert_eq!(desk.given().len(), 1);
}

#[test]
fn a_long_lived_program_that_is_not_reading_is_given_no_line() {
    let desk = treasury(ONE_NODE);
    let wait = "until [ -e gate ]; do sleep 0.05; done";
    let pay = format!(r#"{ID}; echo "$line" >> given; rm -f gate; echo $id"#);
    // It starts slowly, or it pauses after an answer.
    for (mode, first) in [("", None), ("--batches", None), ("", Some("first"))] {
        desk.ok("rm -rf state.json home/executors gate; : > given; : > notes");
        desk.write("pay", format!("while {wait}; read -r line; do {pay}; done"));
        let run = format!("{EXECUTOR} --from-now --long-lived {mode} -- sh pay 2> notes");
        let _executor = Running::start(&desk, &run);
        until("it follows", || desk.read("notes").contains("caught up"));
        if let Some(first) = first {
            desk.write("gate", "");
            desk.approve("treasury", first, "alice bob");
            until("it has paused", || desk.paid() == [first] && desk.waiting().is_empty());
        }
        let id = desk.approve("treasury", "stolen", "alice bob");
        let is_slow = || desk.ok("quorate executor status --state state.json").contains("a second");
        until("it waits", || desk.read("notes").contains("not reading") || is_slow());
        desk.rotate("--freeze");
        desk.write("gate", "");
        let is_paid = || desk.paid().contains(&"stolen".into());
        until("it is held", || is_paid() || desk.waiting() == [[&*id, "frozen"]]);
        assert!(!is_paid(), "{mode} {first:?}");
        desk.rotate("--unfreeze");
        until("the thaw lets it go on", is_paid);
    }
}

#[test]
fn a_long_lived_program_that_asks_for_a_line_and_leaves_it_unread_is_ended() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "stale", "alice bob");
    desk.write("pay", "dd bs=1 count=1 of=/dev/null; sleep 60; head -n 1 > given");
    desk.exits(
        1,
        &format!("{EXECUTOR} --once --from-start --long-lived -- sh pay"),
        "left it unread",
    );
    assert!(!desk.path("given").exists());
    // One that never gets as far as reading fails too.
    desk.exits(1, &format!("{EXECUTOR} --once --long-lived -- true"), "has stopped");
}

#[test]
fn a_long_lived_program_is_given_no_line_that_would_wait_through_a_freeze() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other alice.pub --threshold 1");
    desk.write("given", "");
    desk.approve("other", "first", "alice");
    let body = r#"echo "$line" >> given; until [ -e gate ]; do sleep 0.05; done"#;
    let _executor = Running::start(&desk, &desk.program("--long-lived", body));
    until("it is busy", || desk.paid() == ["first"]);
    desk.approve("other", "second", "alice");
    desk.approve("treasury", "stolen", "alice bob");
    until("all three wait", || desk.waiting().len() == 3);
    desk.rotate("--freeze");
    desk.json("quorate rotation propose other --freeze --approve");
    desk.write("gate", "");
    let are_frozen = || desk.waiting().iter().filter(|[_, status]| status == "frozen").count() == 2;
    until("both are held", || are_frozen() || desk.paid().len() > 1);
    assert_eq!(desk.paid(), ["first"]);

    // It can now say that these never started.
    let [id, _] = desk.waiting().remove(0);
    let output = desk.ok(&format!("quorate executor skip other {id} --state state.json -y"));
    assert!(!output.contains("WARNING"), "{output}");
}

#[test]
fn a_long_reason_is_one_failure_and_does_not_end_the_program() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other alice.pub --threshold 1");
    desk.approve("other", "bad", "alice");
    desk.approve("treasury", "good", "alice bob");
    let body = r#"echo $$ >> pids; case $line in *'"bad"'*) printf '%s declined \377%5000s\n' $id .; continue;; esac"#;
    desk.exits(1, &desk.program("--once --long-lived", body), "printed \"declined");
    let pids = desk.read("pids");
    assert!(
        matches!(Vec::from_iter(pids.lines())[..], [first, second] if first == second),
        "{pids}"
    );
    assert_eq!(desk.waiting().len(), 1);
}

#[test]
fn more_committees_than_there_are_jobs_hang_and_another_is_still_paid() {
    let desk = treasury(ONE_NODE);
    desk.flood((0..20).map(|it| format!("t-{it}")), &[vec!["bad".into()], numbers(15)].concat());
    // The first try fails, so that they also hang as retries. A long-lived program reads on.
    let hang = r#"case $line in *'"bad"'*) mkdir tried-$id 2>/dev/null && exit 1; echo >> hung; exec sleep 600;; esac"#;
    let never_answer = r#"case $line in *'"bad"'*) echo >> hung; continue;; esac"#;
    for (mode, body) in [("", hang), ("--long-lived", never_answer)] {
        desk.ok("rm -rf state.json home/executors; : > hung; : > given");
        let options = format!("{mode} --prefix t --trust-prefix");
        let command = desk.program(&options, &format!("{body}\necho \"$line\" >> given"));
        let _executor = Running::start(&desk, &command);
        until("all hang", || desk.read("hung").lines().count() == 20);
        desk.approve("treasury", &format!("sound{}", mode.len()), "alice bob");
        until("it is paid", || desk.paid().contains(&format!("sound{}", mode.len())));
        assert!(desk.paid().iter().all(|it| it.starts_with("sound")));
    }
}

#[test]
fn a_skip_by_digits_stays_its_payment_for_as_long_as_it_searches_the_history() {
    let desk = treasury(ONE_NODE);
    let passes = |it: &Request| !matches!(it, Request::History { .. });
    let _relay = crate::new_values::serve_relay(&desk, "endless.toml", passes, |_| ());
    for mode in ["", "--long-lived", "--long-lived --batches"] {
        let id = desk.approve("treasury", "slow", "alice bob");
        let _executor = desk.hang(mode);
        let skip = format!("quorate executor skip treasury {id:.12} --state state.json");
        let search = Running::start(&desk, &format!("{skip} -y -c endless.toml --timeout 300s"));
        until("the payment is stayed", || desk.banks_running() == 0);
        desk.ok("sleep 2");
        assert_eq!(desk.read("pids").lines().count(), 1, "{mode}");
        // A command that is killed has skipped nothing.
        drop(search);
        until("the payment goes on", || desk.banks_running() == 1);
        desk.exits(0, &format!("{skip} -y"), "MAY ALREADY BE PAID");
        assert_eq!((desk.banks_running(), desk.waiting().len()), (0, 0), "{mode}");
    }
}

/// A frozen lane lets go of its proofs, and reads them again later.
#[test]
fn the_certificates_of_a_long_backlog_name_their_voters() {
    let desk = treasury(ONE_NODE);
    desk.flood(["busy".into()], &super::numbers(1500));
    let run = "--long-lived --batches --certificate --prefix busy --trust-prefix";
    let key = quorate_crypto::SecretKey::from_seed([7; 32]);
    quorate_keys::write_secret_key(desk.path("flood.key"), &key, None).unwrap();
    desk.json("quorate rotation propose busy --freeze --approve -k flood.key");
    assert_eq!(desk.execute(super::HELD, run, ""), NOTHING);
    desk.json("quorate rotation propose busy --unfreeze --approve -k flood.key");
    assert_eq!(desk.execute(0, run, "").len(), 1500);
    let bare = desk.given().iter().position(|it| !it["certificate"]["voted_ms"].is_array());
    assert_eq!(bare, None);
}

#[test]
fn a_certificate_by_a_later_node_carries_the_roster() {
    let desk = treasury("--nodes 1 --replicas 1 --shards 1 --threads 1");
    desk.ok("cp net/cluster.toml founding.toml && quorate cluster grow --dir net --nodes 2");
    desk.ok("quorate fleet remove 0 -k net/fleet/operator.key --yes");
    desk.ok("quorate fleet status --healthy --wait 90s");
    desk.approve("treasury", "late", "alice bob");
    desk.execute(0, "--certificate", "");
    let mut line = desk.given().remove(0);
    let roster = serde_json::from_value(line["certificate"]["roster"].take()).unwrap();
    let by = serde_json::from_value(line["certificate"]["receipt"]["key"].take()).unwrap();
    let founders = quorate_client::ClusterFile::load(desk.path("founding.toml")).unwrap().trust();
    assert!(!founders.accepts(&by) && founders.extended(&roster).unwrap().accepts(&by));
}

#[test]
fn a_detached_child_with_no_environment_ends_with_its_failed_payer() {
    assert!(!outlives_its_failed_payer("true"), "it has outlived the executor");
}

/// Root may raise a hard limit, unless it is only that of a namespace.
#[cfg(feature = "outside-tools")]
#[test]
fn so_does_one_that_resets_its_limits_too() {
    assert!(!outlives_its_failed_payer(
        "unshare --map-root-user prlimit --pid $$ --locks=unlimited"
    ));
}

#[cfg(feature = "outside-tools")]
#[test]
fn so_does_one_that_sets_a_lower_limit() {
    assert!(!outlives_its_failed_payer("prlimit --pid $$ --locks=9"), "it runs on");
}

#[test]
fn so_does_one_whose_payer_kills_the_executor() {
    assert!(!outlives_a_payer("true", "kill -9 $PPID; sleep 120", 137), "it runs on");
}

#[test]
fn a_payer_that_has_stopped_the_executor_is_done_once_somebody_resumes_that() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    desk.write("pay", "kill -STOP $PPID");
    desk.ok(&format!(
        "{EXECUTOR} --once --from-start -- sh pay &
        until grep -q '^State:.T' /proc/$!/status; do sleep 0.05; done; kill -CONT $!; wait $!"
    ));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
}

/// These are the two executions of *Past the bounds*. `orders` stands for a bank's queue, from which no
/// supervisor of the payer can take an order back.
#[test]
fn a_payer_that_failed_after_it_handed_its_transfer_on_looks_like_one_that_did_nothing() {
    let seen = [false, true].map(|has_handed_it_on| {
        let desk = treasury(ONE_NODE);
        let id = desk.approve("treasury", "rent", "alice bob");
        let send = format!("read -r line; {ID}; echo $id >> orders");
        let first = if has_handed_it_on { send.as_str() } else { "read -r line" };
        desk.write("orders", "");
        desk.write("pay", format!("{first}; exit 1"));
        desk.exits(1, &format!("{EXECUTOR} --once --from-start -- sh pay"), "");
        let statuses = Vec::from_iter(desk.waiting().into_iter().map(|[_, status]| status));

        // The first execution needs this retry, so the second gets it too, with the same id.
        desk.write("pay", &send);
        desk.ok(&format!("{EXECUTOR} --once -- sh pay"));
        let orders = desk.read("orders");
        assert!(orders.lines().all(|it| it.starts_with(&id)), "{orders}");
        assert_eq!(orders.lines().count(), 1 + usize::from(has_handed_it_on));
        statuses
    });
    assert!(seen[0].len() == 1 && seen[0] == seen[1], "{seen:?}");
}

fn outlives_its_failed_payer(first: &str) -> bool {
    outlives_a_payer(first, "exit 1", 1)
}

/// The child is detached, has no environment, and begins with `first`. Its payer ends with `last`,
/// and the executor with `code`.
fn outlives_a_payer(first: &str, last: &str, code: i32) -> bool {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    desk.write("work", "touch began; until [ -e go ]; do sleep 0.05; done; touch transfer");
    desk.write("child", format!("{first}; exec flock alive timeout 120 sh work"));
    let detach = "(env -i PATH=$PATH setsid sh child > /dev/null 2>&1 &)";
    desk.write("pay", format!("{detach}; until [ -e began ]; do sleep 0.05; done; {last}"));
    desk.exits(code, &format!("{EXECUTOR} --once --from-start -- sh pay; exit $?"), "");
    desk.ok("touch go; flock alive true");
    desk.path("transfer").exists()
}
