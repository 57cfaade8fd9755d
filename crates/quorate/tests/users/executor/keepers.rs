//! A payer's detached child, when the keeper above it is killed.

use super::{EXECUTOR, until};
use crate::desk::{Desk, ONE_NODE, Running, treasury};

/// The keeper is the parent of the payer's parent.
const KEEPER: &str = "$(cut -d ' ' -f 4 /proc/$PPID/stat)";
/// It closes the file that holds the payers' lock, as Python's `subprocess` would.
const CLOSE_FILES: &str = r#"for it in /proc/$$/fd/??; do eval "exec ${it##*/}>&-"; done"#;

impl Desk {
    /// A command that leaves a child with a session of its own and no parent. That begins with `first`,
    /// and makes its transfer once the file `go` exists.
    fn detach(&self, first: &str) -> &'static str {
        self.ok("rm -f go began transfer");
        self.write("work", "touch began; until [ -e go ]; do sleep 0.05; done; touch transfer");
        self.write("child", format!("{first}\nexec flock alive timeout 120 sh work"));
        "(env -i PATH=$PATH setsid bash child > /dev/null 2>&1 &); until [ -e began ]; do sleep 0.05; done"
    }

    fn child_transfers(&self) -> bool {
        self.ok("touch go; flock alive true");
        self.path("transfer").exists()
    }
}

#[test]
fn a_child_ends_with_its_failed_payer_though_the_keeper_was_killed() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    for mode in ["--once", "--once --long-lived"] {
        let body = format!("{}; kill -9 {KEEPER}; exit 1", desk.detach(CLOSE_FILES));
        desk.exits(1, &desk.program(mode, &body), "the program");
        assert!(!desk.child_transfers(), "{mode}: it has outlived the executor");
    }
}

#[test]
fn no_payment_is_run_again_beside_a_child_whose_keeper_and_executor_were_killed() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    // Until the keeper has died, the guard can still find the child below it.
    let kill = format!("it={KEEPER}; kill -9 $it; until grep -q ') Z' /proc/$it/stat; do :; done");
    let body = format!("{}; {kill}; kill -9 $(cat executor); sleep 120", desk.detach(""));
    let command = desk.program("--once", &body);
    desk.exits(137, &format!("sh -c 'echo $$ > executor; exec {command}'; exit $?"), "");
    desk.ok("flock state.json.lock true");

    let again = format!("{EXECUTOR} --once -- touch again");
    desk.exits(1, &again, "or its program, is using");
    assert!(desk.child_transfers() && !desk.path("again").exists());
    desk.ok(&format!("flock state.json.payers true; {again}"));
    assert!(desk.path("again").exists());
}

#[test]
fn the_helper_of_a_payer_that_has_succeeded_outlasts_a_later_kill_and_stops_no_executor() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "first", "alice bob");
    desk.approve("treasury", "second", "alice bob");
    // Linux dates a process to a hundredth of a second.
    let (first, second) = (desk.detach(""), format!("kill -9 {KEEPER}; exit 1"));
    let body = format!("if [ -e began ]; then {second}; else {first}; sleep 0.05; fi");
    desk.exits(1, &desk.program("--once", &body), "the program");
    assert_eq!(desk.execute(0, "", ""), ["second"]);
    assert!(desk.child_transfers());
}

#[test]
fn the_executor_collects_a_helper_that_it_has_adopted() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    let _executor = Running::start(&desk, &desk.program("", desk.detach("echo $$ > helper")));
    until("it is paid", || desk.path("began").exists() && desk.waiting().is_empty());
    assert!(desk.child_transfers());
    until("it is collected", || desk.run("test -e /proc/$(cat helper)").0 != 0);
}
