//! A watch that was off, or has never had its first look, tells of what it missed.

use super::{approve, propose_takeover, vault};
use crate::desk::{Desk, ONE_NODE, Running};
use crate::executor::until;
use crate::new_values::serve_relay;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_client::{Client, ClusterFile, Missing, Options, Position, Progress};
use quorate_protocol::reply::{Change, Gap, GapCause};
use quorate_protocol::{Failure, Id, Topic};
use serde_json::Value;

const RESTART: &str = "quorate cluster down --dir net && quorate cluster up --dir net";
const THREE: &str = "-k carol.key -k dana.key -k erin.key";

fn connect(desk: &Desk) -> Client {
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    Client::new(&file, Options::default()).unwrap()
}

/// All that a watch gives until it has recovered from the history.
async fn recovery(desk: &Desk, position: Position) -> Progress {
    let (mut watch, mut events) = (connect(desk).watch(position), Vec::new());
    loop {
        match watch.advance().await {
            Err(Failure::Unknown(_)) => {}
            step => {
                let step = step.unwrap();
                events.extend(step.events.clone());
                if step.recovered {
                    return Progress { events, ..step };
                }
            }
        }
    }
}

async fn started(desk: &Desk) -> (Position, Vec<Change>) {
    let mut watch = connect(desk).watch(Position::committee("vault".parse().unwrap(), None));
    let mut changes = Vec::new();
    while !watch.position().has_started() {
        changes.extend(watch.advance().await.unwrap().events.iter().map(|it| it.change));
    }
    (watch.position().clone(), changes)
}

fn report(desk: &Desk, by: &str) -> Change {
    // Too few to freeze it is a partial result.
    desk.run(&format!("quorate key revoke bob.pub --freeze -k {by}.key --wait 0s -y"));
    let key = |who: &str| desk.read(&format!("{who}.pub")).trim().parse().unwrap();
    Change::Reported { stolen: key("bob"), reporter: key(by) }
}

fn reports(progress: &Progress) -> Vec<Change> {
    let changes = progress.events.iter().map(|it| it.change);
    changes.filter(|it| matches!(it, Change::Reported { .. })).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_librarys_watch_gives_a_standing_report_when_it_is_new_and_after_a_restart() {
    let desk = vault(ONE_NODE);
    let (position, _) = started(&desk).await;
    let alices = report(&desk, "alice");
    assert_eq!(started(&desk).await.1, [alices]);
    desk.ok(RESTART);
    let found = recovery(&desk, position).await;
    assert_eq!((reports(&found), found.missing), (vec![alices], vec![]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_watch_gives_the_reports_of_a_freeze_that_has_since_ended() {
    let desk = vault(ONE_NODE);
    let (position, _) = started(&desk).await;
    let all = ["alice", "carol"].map(|by| report(&desk, by));
    desk.json(&format!(
        "quorate rotation propose vault --unfreeze --pardon bob.pub --approve {THREE}"
    ));
    desk.ok(RESTART);
    let found = recovery(&desk, position).await;
    assert!(reports(&found).len() == 2 && all.iter().all(|it| reports(&found).contains(it)));
    assert_eq!(found.missing, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_report_that_was_pardoned_or_revoked_while_the_watch_was_off_is_an_alarm() {
    let desk = Desk::with_cluster(ONE_NODE, &super::MEMBERS);
    let members = super::MEMBERS.map(|who| format!("{who}.pub -k {who}.key")).join(" ");
    desk.json(&format!("quorate committee found vault {members} --threshold 3"));
    let watch = "quorate watch vault --state state --count";
    for (epoch, settle) in [(2, "--pardon bob.pub"), (3, "--revoke bob.pub")] {
        desk.ok(&format!("{watch} 0"));
        let (position, _) = started(&desk).await;
        report(&desk, "alice");
        desk.json(&format!("quorate rotation propose vault {settle} --approve {THREE}"));
        desk.ok(RESTART);
        let committee = "vault".parse().unwrap();
        assert_eq!(
            recovery(&desk, position).await.missing,
            [Missing::Reports { committee, epoch }]
        );
        desk.ok(&format!("{watch} 1 -- sh -c 'cat > paged'"));
        assert!(desk.read("paged").contains(&format!("epoch {epoch} has PARDONED OR REVOKED")));
    }
}

/// The rotation outlives its deadline under its lock, and it seats a key that has already consented.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_watch_that_never_had_its_first_look_tells_a_rotation_that_no_list_showed() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &["alice", "bob", "carol", "dana"]);
    let (old, new) = ("-k bob.key -k carol.key", "-k dana.key");
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 10s -k alice.key {old}"
    ));
    let id = desk.id(&format!(
        "quorate rotation propose vault --remove alice --add dana.pub --life 8s --approve {old} {new}"
    ));
    desk.ok(&format!("quorate rotation wait vault {id}"));
    let (client, mut positions) = (connect(&desk), Vec::new());
    for (who, is_listed) in [("alice", true), ("dana", true), ("alice", false)] {
        let key = desk.read(&format!("{who}.pub")).trim().parse().unwrap();
        let topic = Topic::Inbox { key, shard: 0 };
        let mut position = Position::default();
        // As if it had been listed between the deadline and the end of the lock, by a clock with no margin.
        let deadline_ms = client.proposal("vault".parse().unwrap(), id.parse().unwrap()).await;
        let deadline_ms = deadline_ms.unwrap().proposal.body.terms.deadline_ms;
        let list = client.pending(topic).await.ok().filter(|_| is_listed);
        position.push_listed(topic, list, 0);
        let mut position = serde_json::to_value(position).unwrap();
        position[0][2]["since_ms"] = (deadline_ms + 1000).into();
        positions.push(serde_json::from_value(position).unwrap());
    }
    desk.ok(RESTART);
    for position in positions {
        let events = recovery(&desk, position).await.events;
        assert!(events.iter().any(|it| (it.change, it.epoch) == (Change::EpochActivated, 2)));
        assert!(events.iter().any(|it| it.alarm.is_some()), "{events:?}");
    }
}

#[test]
fn a_watch_outlasts_a_pager_that_cannot_be_started_for_a_while() {
    let desk = vault(ONE_NODE);
    approve(&desk, "vault", &propose_takeover(&desk, "vault"));
    desk.write("notes", "");
    let mut watch = Running::start(&desk, "quorate watch vault --state s -- ./pager > notes 2>&1");
    until("it has tried", || desk.read("notes").contains("cannot run ./pager"));
    desk.write("new", "#!/bin/sh\ncat > paged");
    desk.ok("chmod +x new; mv new pager");
    until("it pages", || desk.path("paged").exists() || !watch.is_alive());
    assert!(watch.is_alive());
}

#[test]
fn an_inboxs_position_is_not_dated_by_a_clock_that_is_ahead_of_the_service() {
    const HOUR_MS: u64 = 3_600_000;
    let desk = vault(ONE_NODE);
    let set_back = |it: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Events(page)) })) = &mut it.answer {
            page.time_ms -= HOUR_MS;
        }
    };
    let relay = serve_relay(&desk, "relay.toml", |_| true, set_back);
    let file = ClusterFile::load(desk.path("relay.toml")).unwrap();
    let key = desk.read("alice.pub").trim().parse().unwrap();
    let inbox =
        relay.block_on(async { Client::new(&file, Options::default()).unwrap().inbox(key).await });
    let position = serde_json::to_value(inbox.unwrap().position).unwrap();
    assert!(position[0][2]["since_ms"].as_u64().unwrap() < quorate_client::now_ms() - HOUR_MS);
}

#[test]
fn a_watch_pages_a_report_of_its_key_that_has_lost_its_seat_since() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &super::MEMBERS);
    let members = super::MEMBERS.map(|who| format!("{who}.pub -k {who}.key")).join(" ");
    desk.json(&format!("quorate committee found vault {members} --threshold 3"));
    let watch = "timeout 60 quorate watch --key bob.pub --state state --count";
    desk.ok(&format!("{watch} 0"));
    report(&desk, "alice");
    desk.json(&format!("quorate rotation propose vault --remove bob --approve {THREE}"));
    desk.ok(RESTART);
    desk.ok(&format!("touch paged; {watch} 1 -- sh -c 'cat >> paged'"));
    assert!(desk.read("paged").contains(r#""reported""#));
}

#[test]
fn a_watch_pages_the_settling_of_a_report_after_its_key_has_lost_its_seat() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &super::MEMBERS);
    let members = super::MEMBERS.map(|who| format!("{who}.pub -k {who}.key")).join(" ");
    desk.json(&format!("quorate committee found vault {members} --threshold 3"));
    let watch = "timeout 60 quorate watch --key bob.pub --state state --count";
    desk.ok(&format!("{watch} 0"));
    report(&desk, "alice");
    for change in ["--remove bob", "--revoke bob.pub"] {
        desk.json(&format!("quorate rotation propose vault {change} --approve {THREE}"));
    }
    desk.ok(RESTART);
    desk.ok(&format!("touch paged; {watch} 1 -- sh -c 'cat >> paged'"));
    assert!(desk.read("paged").contains("epoch 3 has PARDONED OR REVOKED"));
}

/// The position is made what it is once the fleet has resumed with its memory, from before a veto.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_watch_tells_of_a_gap_if_a_resumed_fleet_has_lost_a_veto() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault");
    let position = serde_json::to_value(started(&desk).await.0).unwrap();
    let tells_of_a_loss = async |edit: &dyn Fn(&mut Value, &mut Value)| {
        let mut position = position.clone();
        let [_, start, memory] = &mut position[0].as_array_mut().unwrap()[..] else { panic!() };
        edit(&mut start["after"], &mut memory["items"][&id]);
        let found = recovery(&desk, serde_json::from_value(position).unwrap()).await;
        matches!(found.missing[..], [Missing::Period(Gap { cause: GapCause::Loss, .. })])
    };
    let add = |number: &mut Value, more: i64| *number = (number.as_i64().unwrap() + more).into();

    // The shard has had fewer events than the watch was told, or as many others.
    assert!(tells_of_a_loss(&|cursor, _| add(&mut cursor["sequence"], 2)).await);
    assert!(tells_of_a_loss(&|cursor, _| add(&mut cursor["hash"], -1)).await);
    // It no longer has the events at the cursor, so only the proposal can show the loss.
    let forget = |cursor: &mut Value| add(&mut cursor["sequence"], -1000);
    assert!(!tells_of_a_loss(&|cursor, _| forget(cursor)).await);
    let veto = |cursor: &mut Value, item: &mut Value| {
        forget(cursor);
        item["told"] = "vetoed".into();
    };
    assert!(tells_of_a_loss(&veto).await);
    let light_veto = |cursor: &mut Value, item: &mut Value| {
        forget(cursor);
        item["alarms"] = serde_json::json!({"recovery": false, "waiting": true, "veto_weight": 1});
    };
    assert!(tells_of_a_loss(&light_veto).await);
}

/// A watch forgets an item that has ended once it is too late to submit it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn so_it_does_if_it_has_forgotten_the_proposal_and_the_shard_its_cursor() {
    let desk = vault(ONE_NODE);
    let id = propose_takeover(&desk, "vault --life 20s");
    approve(&desk, "vault", &id);
    let submit_by_ms = id.parse::<Id>().unwrap().submit_by_ms();
    until("it is too late to submit", || quorate_client::now_ms() > submit_by_ms + 1000);
    // The shard's time moves on with an entry.
    desk.id("quorate decision open vault later -k alice.key");
    let mut position = serde_json::to_value(started(&desk).await.0).unwrap();
    let [_, start, memory] = &mut position[0].as_array_mut().unwrap()[..] else { panic!() };
    start["after"]["sequence"] = (start["after"]["sequence"].as_i64().unwrap() - 1000).into();
    memory["items"].as_object_mut().unwrap().remove(&id).unwrap();
    let found = recovery(&desk, serde_json::from_value(position).unwrap()).await;
    assert!(matches!(found.missing[..], [Missing::Period(Gap { cause: GapCause::Loss, .. })]));
}
