//! Every program of a user's is followed as a tree of processes: a payer, a policy, a pager or a signer command.

mod policies;

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::executor::until;
use std::fs;

/// Stands for a tunnel, or a request that is never answered. It keeps its parent's pipes.
const HELPER: &str = "sh -c 'echo $$ >> helpers; exec sleep 600' &";
const OPEN: &str = "quorate decision open treasury pay";
const APPROVED: &str = "quorate decision open treasury pay --approve -k alice.key -k bob.key";

impl Desk {
    fn noted(&self, file: &str) -> Vec<String> {
        let text = fs::read_to_string(self.path(file)).unwrap_or_default();
        text.lines().map(String::from).collect()
    }

    fn first_helper(&self) -> String {
        until("a helper has started", || !self.noted("helpers").is_empty());
        self.noted("helpers").remove(0)
    }

    fn end_helpers(&self) {
        self.first_helper();
        self.ok("kill $(cat helpers)");
    }
}

fn runs(pid: &str) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|it| !it.contains(") Z"))
}

#[test]
fn a_long_lived_payer_that_dies_is_started_again_though_its_helper_holds_its_output() {
    let desk = treasury(ONE_NODE);
    let pay = r#"id=${line#*'"id":"'}; echo "${id%%'"'*}"; echo $$ >> payers"#;
    desk.write("pay", format!("{HELPER}\nwhile read -r line; do {pay}; done"));
    let _executor =
        Running::executor(&desk, "quorate executor --state state --long-lived -- sh pay");
    desk.id(APPROVED);
    until("the first is paid", || desk.noted("payers").len() == 1);
    let helper = desk.first_helper();
    desk.ok("kill -KILL $(cat payers)");
    desk.id(APPROVED);
    until("the second is paid", || desk.noted("payers").len() >= 2);
    assert!(!runs(&helper));
}

#[test]
fn a_policy_that_times_out_leaves_no_child() {
    let desk = treasury(ONE_NODE);
    desk.id(OPEN);
    desk.write("policy", format!("{HELPER} wait"));
    for mode in ["", "--long-lived"] {
        desk.write("helpers", "");
        let signer = format!("quorate signer -p bob --policy-timeout 2s {mode} -- sh policy");
        let mut signer = Running::start(&desk, &format!("{signer} > /dev/null"));
        let helper = desk.first_helper();
        until("the helper has gone", || !runs(&helper));
        assert!(signer.is_alive());
    }
}

#[test]
fn no_policy_or_pager_outlives_a_daemon_that_is_killed() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found vault alice.pub --threshold 1 --rotation-delay 48h");
    desk.json("quorate rotation propose vault --max-life 6d --approve");
    desk.id(OPEN);
    desk.write("hang", format!("{HELPER} wait"));
    for daemon in ["signer -p bob --policy-timeout 1h", "watch vault --state watch"] {
        desk.write("helpers", "");
        let daemon = Running::start(&desk, &format!("quorate {daemon} -- sh hang > /dev/null"));
        let helper = desk.first_helper();
        drop(daemon);
        until("the helper has gone", || !runs(&helper));
    }
}

#[test]
fn an_answer_counts_though_a_helper_holds_the_output_of_a_policy_or_a_signer_command() {
    let desk = treasury(ONE_NODE);
    desk.id(OPEN);
    desk.write("policy", format!("exec 2> /dev/null\n{HELPER} echo approve"));
    desk.exits(0, "quorate signer -p bob --once -- sh policy", "approve");
    let helper = desk.first_helper();
    until("the helper has gone with the signer", || !runs(&helper));

    desk.write("helpers", "");
    desk.write("hsm", format!("exec 2> /dev/null\n{HELPER} cat bob.pub"));
    desk.ok("quorate inbox -k 'command:sh hsm'");
    desk.end_helpers();
}

#[test]
fn an_executor_pays_though_nobody_reads_its_notes() {
    let desk = treasury(ONE_NODE);
    desk.id(APPROVED);
    desk.write("pay", "mkdir tried 2> /dev/null && exit 1; touch paid");
    let fill = "dd if=/dev/zero of=log bs=1 oflag=nonblock 2> /dev/null";
    let executor = "quorate executor --state state -- sh pay 2>&3";
    let script = format!("sh -c 'mkfifo log; exec 3<> log; {fill}; exec {executor}'");
    let _executor = Running::executor(&desk, &script);
    until("it is paid", || desk.path("paid").exists());
}

/// It needs leave to make namespaces.
#[cfg(feature = "outside-tools")]
#[test]
fn as_process_one_a_daemon_collects_orphans_and_passes_on_signals_and_its_exit_code() {
    let desk = treasury(ONE_NODE);
    let executor = "unshare --map-root-user --pid --fork --kill-child --mount-proc quorate executor --state state";
    desk.id(APPROVED);
    desk.exits(1, &format!("{executor} --once --from-start -- false"), "the program failed");
    // An orphan stays in /proc until process 1 has waited for it.
    let orphan = "pid=$(sleep 0.1 > /dev/null & echo $!)";
    let gone = "while [ -e /proc/$pid ]; do sleep 0.05; done";
    desk.write("pay", format!("{orphan}; {gone}; kill 1; sleep 600"));
    desk.exits(10, &format!("timeout -s KILL 120 {executor} --once -- sh pay"), "it was stopped");
}

#[test]
fn what_a_payer_leaves_in_the_background_runs_until_the_executor_ends_and_no_longer() {
    let desk = treasury(ONE_NODE);
    desk.write("pay", HELPER);
    for signal in ["TERM", "KILL"] {
        desk.write("helpers", "");
        desk.id(APPROVED);
        let executor = "echo $$ > pid; exec quorate executor --state state -- sh pay";
        let _executor = Running::executor(&desk, &format!("sh -c '{executor}' > /dev/null"));
        let helper = desk.first_helper();
        let status = || desk.json("quorate executor status --state state");
        until("it is done", || status()["approvals"] == serde_json::json!([]));
        // The guard forgets empty sessions each second, and must keep this one.
        desk.ok("sleep 1.5");
        assert!(runs(&helper));
        desk.ok(&format!("kill -{signal} $(cat pid); flock state.lock true"));
        assert!(!runs(&helper), "{signal}");
    }
}

#[test]
fn a_child_that_has_detached_itself_outlives_neither_a_skip_nor_a_killed_executor() {
    let desk = treasury(ONE_NODE);
    desk.write("pay", format!("(setsid {HELPER}); touch detached; sleep 600"));
    for end in [
        "quorate executor skip treasury $id --state state -y",
        "kill -KILL $(cat pid); flock state.lock true",
    ] {
        desk.ok("rm -f helpers detached");
        let id = desk.id(APPROVED);
        let executor = "echo $$ > pid; exec quorate executor --state state -- sh pay";
        let _executor = Running::executor(&desk, &format!("sh -c '{executor}' > /dev/null"));
        let helper = desk.first_helper();
        until("its parent has gone", || desk.path("detached").exists());
        desk.ok(&format!("id={id}; ({end}) > /dev/null 2>&1"));
        assert!(!runs(&helper), "{end}");
        desk.ok("kill $(cat pid) 2> /dev/null; flock state.lock true");
    }
}

#[test]
fn no_payload_puts_a_character_in_a_programs_line_at_which_some_readers_end_it() {
    let desk = treasury(ONE_NODE);
    let text = "caf\u{e9}\u{2028}\u{2029}\u{85}";
    desk.write("payload", text);
    desk.id("quorate decision open treasury --file payload --approve");
    desk.ok("quorate signer -p bob --once -- sh -c 'cat >> lines; echo approve'");
    desk.ok("quorate executor --state state --once --from-start -- sh -c 'cat >> lines'");
    assert_eq!(desk.noted("lines").len(), 2);
    for line in desk.noted("lines") {
        assert!(line.contains("caf\u{e9}\\u2028\\u2029\\u0085"), "{line}");
        assert_eq!(line.parse::<serde_json::Value>().unwrap()["payload_text"], text);
    }
}
