//! The first things that a user runs: the demo, and the commands of the guide.

mod pipeline;

use crate::desk::Desk;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::mpsc;

#[test]
fn the_guide_is_true() {
    let (webhook, posted) = mock_webhook();
    let guide = include_str!("../../../../docs/guide.md");
    Desk::new().follow(&format!("$ export WEBHOOK={webhook}\n{guide}"), "");
    let alarms =
        Vec::from_iter(posted.try_iter().map(|it| json!([it["committee"], it["alarm"]["cause"]])));
    assert_eq!(alarms, [json!(["vault", "waiting"])]);
}

/// Its address, and what it has taken. First it fails, then it sends the caller to a login page, and
/// then it has moved.
fn mock_webhook() -> (String, mpsc::Receiver<Value>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (sender, posted)) = (listener.local_addr().unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        let mut excuses = ["500 Oops", "302 Found\r\nLocation: /login"].into_iter();
        for socket in listener.incoming().map(Result::unwrap) {
            let mut request = BufReader::new(&socket);
            let lines = request.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let mut bodies = serde_json::Deserializer::from_reader(request).into_iter();
            let body = head[0].starts_with("POST").then(|| bodies.next().unwrap().unwrap());
            let status = match head[0].split(' ').nth(1).unwrap() {
                "/" => excuses.next().unwrap_or("308 Moved\r\nLocation: /moved"),
                "/moved" => sender.send(body.unwrap()).map(|()| "204 No Content").unwrap(),
                _ => "200 OK",
            };
            write!(&socket, "HTTP/1.0 {status}\r\n\r\n").unwrap();
        }
    });
    (format!("http://{address}/"), posted)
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
