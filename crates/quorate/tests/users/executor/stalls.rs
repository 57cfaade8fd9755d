//! Whatever has held a payer or a signer up, it does not act on a read from before a freeze.

use super::{EXECUTOR, numbers, until};
use crate::desk::{ONE_NODE, Running, treasury};
use crate::new_values::serve_relay;
use quorate_protocol::Request;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Fills the pipe that is its standard output, in pieces of 16 zeros.
const FILL: &str = "dd if=/dev/zero of=/dev/stdout bs=16 oflag=nonblock 2>/dev/null";
const OUTLAST_PERMITS: &str = "sleep 1.2";

/// A guard that is stopped, with its pipe full, holds up one launch. The others of that round are queued behind it.
#[test]
fn an_executor_that_is_held_up_in_one_launch_makes_neither_that_nor_another_after_a_freeze() {
    let desk = treasury("--nodes 1 --shards 1");
    let shops = Vec::from_iter((0..6).map(|it| format!("shop{it}")));
    for shop in &shops {
        desk.json(&format!("quorate committee found {shop} alice.pub --threshold 1"));
    }
    desk.write("given", "");
    desk.write("notes", "");
    let command = desk.program("", r#"echo "$line" >> given"#);
    let _executor =
        Running::start(&desk, &format!("sh -c 'echo $$ > pid; exec {command} 2> notes'"));
    until("it follows", || desk.read("notes").contains("caught up"));
    let children = || desk.ok("cat /proc/$(cat pid)/task/*/children");
    let guard = children().trim().to_owned();
    desk.ok(&format!("kill -STOP {guard} $(cat pid)"));
    // Until it has stopped, its read can still make room in the pipe.
    until("the guard has stopped", || desk.ok(&format!("ps -o state= {guard}")).trim() == "T");
    desk.ok(&format!("{FILL} > /proc/{guard}/fd/0; true"));
    for shop in &shops {
        desk.approve(shop, "first", "alice");
    }
    desk.ok("kill -CONT $(cat pid)");
    until("a launch is held up", || children().split_whitespace().count() == 2);
    for shop in &shops {
        desk.json(&format!("quorate rotation propose {shop} --freeze --approve"));
    }
    desk.ok(&format!("{OUTLAST_PERMITS}; kill -CONT {guard}"));
    let is_over = || {
        let waiting = desk.waiting();
        let has_read_all = desk.paid().len() + waiting.len() >= shops.len();
        has_read_all && waiting.iter().all(|[_, status]| status == "frozen")
    };
    until("each is paid or held", is_over);
    assert_eq!((desk.paid().len(), desk.waiting().len()), (0, 6));
}

/// The lines are more than a pipe holds, and the program stops in the middle of one.
#[test]
fn a_batch_that_waits_in_the_pipe_through_a_freeze_is_taken_back() {
    let desk = treasury(ONE_NODE);
    let payloads = Vec::from_iter(numbers(20).into_iter().map(|it| it + &"x".repeat(2000)));
    payloads.iter().for_each(|it| drop(desk.approve("treasury", it, "alice bob")));
    desk.write("given", "");
    let answer = r#"echo "$line" >> given; id=${line#*'"id":"'}; echo "${id%%'"'*}""#;
    let pause =
        "dd bs=1 count=100 2>/dev/null; touch paused; until [ -e gate ]; do sleep 0.05; done";
    let pay = format!(
        r#"line=$({pause}); IFS= read -r rest; line=$line$rest; {answer}
        while read -r line; do {answer}; done"#
    );
    desk.write("pay", pay);
    let _executor =
        Running::executor(&desk, &format!("{EXECUTOR} --long-lived --batches -- sh pay"));
    until("it has begun a line", || desk.path("paused").exists());
    desk.rotate("--freeze");
    desk.ok("sleep 3; touch gate");
    until("each is paid or held", || desk.waiting().iter().all(|[_, it]| it == "frozen"));
    assert_eq!(desk.paid(), payloads[..1]);
    desk.rotate("--unfreeze");
    until("the rest is paid", || desk.waiting().is_empty());
    assert_eq!(desk.paid(), payloads);
}

#[test]
fn waiting_exits_11_if_a_freeze_comes_while_its_output_is_not_read() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "sound", "alice bob");
    let wait =
        format!("quorate decision wait treasury {id} & echo $! > pid; wait $!; echo $? > code");
    desk.write("wait", format!("({FILL}; {wait}) | (until [ -e gate ]; do sleep 0.05; done; cat)"));
    let _wait = Running::start(&desk, "sh wait > /dev/null");
    until("it waits to print", || {
        desk.run("grep -q pipe_write /proc/$(cat pid)/task/*/wchan").0 == 0
    });
    desk.rotate("--freeze");
    desk.ok(&format!("{OUTLAST_PERMITS}; touch gate"));
    until("it has ended", || desk.run("test -s code").0 == 0);
    assert_eq!(desk.read("code"), "11\n");
}

#[test]
fn a_signer_does_not_send_a_lost_approval_again_after_a_freeze() {
    static IS_MENDED: AtomicBool = AtomicBool::new(false);
    static WAS_LOST: AtomicBool = AtomicBool::new(false);
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay");
    let passes = |it: &Request| {
        let is_lost = matches!(it, Request::Vote(_)) && !IS_MENDED.load(SeqCst);
        WAS_LOST.fetch_or(is_lost, SeqCst);
        !is_lost
    };
    let _relay = serve_relay(&desk, "lossy.toml", passes, |_| ());
    desk.write("log", "");
    let signer = "quorate signer -c lossy.toml -k bob.key --once -- echo approve > log 2>&1";
    let mut signer = Running::start(&desk, &format!("sh -c 'echo $$ > pid; exec {signer}'"));
    until("its vote is lost", || WAS_LOST.load(SeqCst));
    desk.ok("kill -STOP $(cat pid)");
    desk.rotate("--freeze");
    desk.ok(OUTLAST_PERMITS);
    IS_MENDED.store(true, SeqCst);
    desk.ok("kill -CONT $(cat pid)");
    until("it has ended", || !signer.is_alive());
    let shown = desk.json(&format!("quorate decision show treasury {id}"));
    assert_eq!(shown["approvals"], 0, "{}", desk.read("log"));
}
