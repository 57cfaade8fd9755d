//! A Rust watch from the position of an inbox, when its shard restarts before the watch's first look.

use crate::desk::{ONE_NODE, treasury};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::Failure;
use quorate_protocol::reply::{Change, Outcome};
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_tells_the_ends_of_old_decisions_whether_or_not_the_inbox_showed_them() {
    let desk = treasury(ONE_NODE);
    let open = |payload: &str| desk.id(&format!("quorate decision open treasury {payload}"));
    let approve =
        |id: &str, keys| desk.json(&format!("quorate decision approve treasury {id} {keys}"));
    let (shown, voted_on) = (open("shown"), open("voted-on"));
    approve(&voted_on, "-k bob.key");
    tokio::time::sleep(Duration::from_secs(6)).await;
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let client = Client::new(&file, Options::default()).unwrap();
    let inbox = client.inbox(desk.read("bob.pub").trim().parse().unwrap()).await.unwrap();
    assert_eq!(
        Vec::from_iter(inbox.decisions.iter().map(|it| it.id.to_string())),
        [shown.as_str()]
    );

    // Without its margin for clocks, the position is as if both had opened long before.
    let mut position = serde_json::to_value(inbox.position).unwrap();
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    position.as_array_mut().unwrap().iter_mut().for_each(|it| it[2]["since_ms"] = now_ms.into());
    approve(&shown, "-k alice.key -k carol.key");
    approve(&voted_on, "-k alice.key");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    let last = open("last");

    let (mut watch, mut approved) =
        (client.watch(serde_json::from_value(position).unwrap()), BTreeSet::new());
    let mut has_caught_up = false;
    while !has_caught_up {
        let events = match watch.next().await {
            Err(Failure::Unknown(_)) => continue,
            events => events.unwrap(),
        };
        for event in events {
            let Change::Item { id, outcome, .. } = event.change else { continue };
            approved.extend((outcome == Outcome::Approved).then(|| id.to_string()));
            has_caught_up |= id.to_string() == last;
        }
    }
    assert_eq!(approved, [shown, voted_on].into());
}
