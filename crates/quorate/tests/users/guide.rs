//! The first things that a user runs: the demo, and the commands of the guide.

mod pipeline;

use crate::desk::Desk;
use crate::webhooks::receiver::{Excuse, Receiver};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Stdio;

#[test]
fn the_guide_is_true() {
    let desk = Desk::new();
    let mut receiver = Receiver::new(&desk, "webhook.secret");
    receiver.start(&[Excuse::Fails, Excuse::Redirects]);
    let guide = include_str!("../../../../docs/guide.md");
    desk.follow(&format!("$ export WEBHOOK={}\n{guide}", receiver.url()), "");
    let gist = |it: &Value| json!([it["type"], it["data"]["committee"]]);
    assert_eq!(
        Vec::from_iter(receiver.taken().iter().map(gist)),
        [json!(["alarm.waiting", "vault"])]
    );
}

/// `story` has a line that ends in `pids 1, 2, ...`.
fn assert_cleaned_up(desk: &Desk, story: &str) {
    let pids = story.lines().find_map(|line| line.split_once("pids ")).expect(story).1;
    assert_eq!(pids.split(", ").count(), 5);
    for pid in pids.split(", ") {
        assert_ne!(desk.run(&format!("kill -0 {pid}")).0, 0, "process {pid} is still there");
    }
    assert!(!desk.ok("ls").contains("quorate-demo"), "its folder is left");
}

#[test]
fn the_demo_tells_its_story_and_cleans_up() {
    let desk = Desk::new();
    let story = desk.ok("TMPDIR=. quorate demo");
    for line in ["executed as epoch 2", "stale: names epoch 1", "kill -9", "verified: approved by"]
    {
        assert!(story.contains(line), "{line:?} is not in:\n{story}");
    }
    assert_cleaned_up(&desk, &story);
}

#[test]
fn an_interrupted_demo_cleans_up() {
    let desk = Desk::new();
    let mut demo =
        desk.shell("TMPDIR=. exec quorate demo --pause 1s").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let started = lines.find(|line| line.contains("pids ")).unwrap();
    desk.ok(&format!("kill -INT {}", demo.id()));
    assert!(!demo.wait().unwrap().success());
    assert_cleaned_up(&desk, &started);
}
