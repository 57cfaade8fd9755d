//! A payer's detached child, when the keeper above it is killed.

use super::{EXECUTOR, until};
use crate::desk::{Desk, ONE_NODE, Running, treasury};

/// The keeper is the parent of the payer's parent.
const KEEPER: &str = "$(cut -d ' ' -f 4 /proc/$PPID/stat)";
const KEEPER_AND_GUARD: &str = "$(cat /proc/$(cat executor)/task/*/children)";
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

    /// A command that runs an executor whose payer detaches a child, and kills `victims` and the executor.
    fn strand(&self, mode: &str, first: &str, victims: &str) -> String {
        let halt = "all=/proc/$(cat executor)/task; kill -STOP $(cat executor)
            while grep -q ') [^T]' $all/*/stat; do :; done";
        // Until the keeper has died, the guard can still find the child below it.
        let kill = format!(
            "for it in {victims}; do kill -9 $it; until grep -q ') Z' /proc/$it/stat; do :; done; done"
        );
        let body =
            format!("{}; {halt}; {kill}; kill -9 $(cat executor); exit 1", self.detach(first));
        let command = self.program(&format!("--once {mode}"), &body);
        let run = format!("sh -c 'echo $$ > executor; exec {command}'");
        format!("{{ {run} || test $? = 137; }} && flock state.json.lock true")
    }

    fn child_transfers(&self) -> bool {
        self.ok("touch go; flock alive true");
        self.path("transfer").exists()
    }
}

fn again() -> String {
    format!("{EXECUTOR} --once -- touch again")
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
    desk.ok(&desk.strand("", "", KEEPER));

    desk.exits(1, &again(), "or its program, is using");
    assert!(desk.child_transfers() && !desk.path("again").exists());
}

#[test]
fn nor_beside_one_that_has_closed_its_files_until_the_operator_says_so() {
    for (mode, victims) in [("", KEEPER), ("--long-lived", KEEPER), ("", KEEPER_AND_GUARD)] {
        let desk = treasury(ONE_NODE);
        desk.approve("treasury", "rent", "alice bob");
        desk.ok(&desk.strand(mode, CLOSE_FILES, victims));

        desk.exits(1, &again(), "may still be paying");
        assert!(!desk.path("again").exists());
        desk.ok(&format!("rm state.json.try-*; {}", again()));
        assert!(desk.path("again").exists() && desk.child_transfers());
    }
}

#[test]
fn a_skip_returns_only_once_such_a_child_is_accounted_for() {
    let desk = treasury(ONE_NODE);
    let rent = desk.approve("treasury", "rent", "alice bob");
    desk.ok(&desk.strand("", CLOSE_FILES, KEEPER));
    let skip = format!("quorate executor skip treasury {rent} --state state.json --yes");
    desk.exits(6, &skip, "may still be paying");
    assert!(desk.child_transfers());
    desk.ok(&format!("rm state.json.try-*; {skip}"));
}

#[test]
fn an_executor_that_is_killed_alone_leaves_no_record_and_needs_no_operator() {
    for mode in ["", "--long-lived"] {
        let desk = treasury(ONE_NODE);
        desk.approve("treasury", "rent", "alice bob");
        desk.ok(&desk.strand(mode, CLOSE_FILES, ""));
        desk.ok(&format!("! ls state.json.try-* && {} && ! ls state.json.try-*", again()));
        assert!(desk.path("again").exists() && !desk.child_transfers());
    }
}

/// Each has process ids of its own, so no other test's process could be the payer's.
#[cfg(feature = "outside-tools")]
mod containers {
    use super::*;

    const CONTAINER: &str = "unshare --map-root-user --pid --fork --kill-child --mount-proc";

    /// A command that runs `script` as process 1 of a new container.
    fn contain(desk: &Desk, script: &str) -> String {
        desk.write("container", format!("set -e\n{script}\ntrue"));
        format!("{CONTAINER} sh container")
    }

    #[test]
    fn the_next_executor_starts_by_itself_once_the_child_has_ended() {
        for first in ["", CLOSE_FILES] {
            let desk = treasury(ONE_NODE);
            desk.approve("treasury", "rent", "alice bob");
            let (strand, again) = (desk.strand("", first, KEEPER), again());
            let wait = format!("if {again}; then exit 9; fi; touch go; flock alive true");
            desk.ok(&contain(&desk, &format!("{strand}\n{wait}\n{again}")));
            assert!(desk.path("again").exists());
            desk.ok("! ls state.json.try-*");
        }
    }

    #[test]
    fn no_other_container_pays_beside_a_child_that_the_guard_has_outlived() {
        assert!(!pays_beside_a_child(KEEPER));
    }

    /// The two executions of `docs/promises.md`. Nothing in the new container tells them apart.
    #[test]
    fn a_container_that_was_killed_looks_like_one_in_which_all_our_processes_were() {
        let desk = treasury(ONE_NODE);
        desk.approve("treasury", "rent", "alice bob");
        let command = desk.program("--once", &format!("{}; sleep 120", desk.detach(CLOSE_FILES)));
        let wait = "until [ -e began ]; do sleep 0.05; done";
        desk.ok(&contain(&desk, &format!("{command} &\n{wait}")));
        desk.ok(&format!("ls state.json.try-* && {CONTAINER} {}", again()));
        assert!(desk.path("again").exists() && !desk.child_transfers());

        assert!(pays_beside_a_child(KEEPER_AND_GUARD));
    }

    /// Whether an executor in a new container does, while the old one lives on.
    fn pays_beside_a_child(victims: &str) -> bool {
        let desk = treasury(ONE_NODE);
        desk.approve("treasury", "rent", "alice bob");
        let strand = desk.strand("", CLOSE_FILES, victims);
        let script = format!("{strand}\ntouch stranded; flock alive true");
        let _old = Running::start(&desk, &contain(&desk, &script));
        until("the child is stranded", || desk.path("stranded").exists());
        let code = desk.run(&format!("{CONTAINER} {}", again())).0;
        assert_eq!(code, if desk.path("again").exists() { 0 } else { 1 });
        assert!(desk.child_transfers());
        code == 0
    }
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
