//! What Rust's feed of approvals tells its reader, and what that reader can save.

use crate::backup::{RESTORED, close_proving};
use crate::desk::{Desk, treasury};
use crate::holds::chosen;
use crate::restores::lose_and_restore;
use quorate_client::{Approvals, Batch, Client, ClusterFile, Committee, Owing, Turn};
use quorate_protocol::Clearance;
use quorate_protocol::reply::GapCause;
use std::time::Duration;

const ONE_SHARD: &str = "--nodes 1 --shards 1";
const HONEST: &str = "--approve -k alice.key -k bob.key";

fn connect(desk: &Desk) -> Client {
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    Client::new(&file, Default::default()).unwrap()
}

async fn follow(desk: &Desk, pinned: &[Committee], from: Owing) -> Approvals {
    connect(desk).approvals_of(pinned.to_vec(), Default::default(), from).await.unwrap()
}

async fn next(approvals: &mut Approvals) -> Turn {
    let turn = tokio::time::timeout(Duration::from_secs(60), approvals.next()).await;
    turn.expect("another turn comes").unwrap()
}

fn is_act_on(turn: Turn, payload: &str) -> bool {
    matches!(turn, Turn::Act(it) if it.open.body.payload.0 == payload)
}

async fn next_batch(approvals: &mut Approvals, most: usize) -> Batch {
    let batch = tokio::time::timeout(Duration::from_secs(60), approvals.next_batch(most)).await;
    batch.expect("another batch comes").unwrap()
}

fn to_pay(batch: &Batch) -> Vec<String> {
    batch.act.iter().map(|it| String::from_utf8_lossy(&it.open.body.payload.0).into()).collect()
}

/// Opens and approves a decision for each letter.
fn approve(desk: &Desk, letters: &str) {
    for letter in letters.chars() {
        desk.id(&format!("quorate decision open treasury {letter} {HONEST}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_freeze_stops_the_next_batch_and_its_approvals_come_in_order_after_the_thaw() {
    let desk = treasury(ONE_SHARD);
    approve(&desk, "abcde");
    let pinned = [chosen(&desk, "treasury")];
    let mut before = follow(&desk, &pinned, Owing::default()).await;
    assert_eq!(to_pay(&next_batch(&mut before, 2).await), ["a", "b"]);
    desk.json(&format!("quorate rotation propose treasury --freeze {HONEST}"));
    let frozen = next_batch(&mut before, 2).await;
    assert_eq!((frozen.act.len(), frozen.held.len()), (0, 2));
    desk.json(&format!("quorate rotation propose treasury --unfreeze {HONEST}"));
    let (mut after, mut paid) = (follow(&desk, &pinned, before.position().clone()).await, vec![]);
    while paid.len() < 3 {
        paid.extend(to_pay(&next_batch(&mut after, 2).await));
    }
    assert_eq!(paid, ["c", "d", "e"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_approvals_of_a_batch_with_a_gap_come_after_it_once_and_in_order() {
    let desk = treasury(ONE_SHARD);
    approve(&desk, "a");
    let pinned = [chosen(&desk, "treasury")];
    let mut before = follow(&desk, &pinned, Owing::default()).await;
    assert_eq!(to_pay(&next_batch(&mut before, 9).await), ["a"]);
    approve(&desk, "bcd");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    let (mut after, mut paid) = (follow(&desk, &pinned, before.position().clone()).await, vec![]);
    let gap = Batch { gap: Some(GapCause::Restart), ..Batch::default() };
    assert_eq!(next_batch(&mut after, 9).await, gap);
    approve(&desk, "e");
    while paid.len() < 4 {
        paid.extend(to_pay(&next_batch(&mut after, 9).await));
    }
    assert_eq!(paid, ["b", "c", "d", "e"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_freeze_is_told_for_an_approval_that_shares_its_page_with_a_gap() {
    let desk = treasury(ONE_SHARD);
    desk.id(&format!("quorate decision open treasury rent {HONEST}"));
    let pinned = [chosen(&desk, "treasury")];
    let mut before = follow(&desk, &pinned, Owing::default()).await;
    assert!(is_act_on(next(&mut before).await, "rent"));
    desk.id(&format!("quorate decision open treasury wages {HONEST}"));
    desk.json(&format!("quorate rotation propose treasury --freeze {HONEST}"));
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    let mut after = follow(&desk, &pinned, before.position().clone()).await;
    assert_eq!(next(&mut after).await, Turn::Gap(GapCause::Restart));
    assert!(matches!(next(&mut after).await, Turn::Held(_, Clearance::Frozen)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_certificate_stays_revoked_beside_an_older_chain() {
    let desk = treasury(ONE_SHARD);
    let id = desk.id("quorate decision open treasury loot --approve -k carol.key -k bob.key");
    desk.json("quorate committee history treasury --out chain.json");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    let pinned = [chosen(&desk, "treasury")];
    let Turn::Held(held, _) = next(&mut follow(&desk, &pinned, Owing::default()).await).await
    else {
        panic!("it is not held")
    };
    let fetched = connect(&desk).reader().certificate(&pinned[0], id.parse().unwrap()).await;
    for certificate in [*held, fetched.unwrap()] {
        desk.write("loot.json", serde_json::to_string(&certificate).unwrap());
        let verify = "quorate verify --approved chain.json loot.json -c net/cluster.toml";
        let genesis = certificate.epoch.genesis();
        desk.exits(11, &format!("QUORATE_HOME=other {verify} --genesis {genesis}"), "HELD");
    }
}

/// The fleet is put back to before a rotation that the reader has verified.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_committee_that_contradicts_its_pin_keeps_no_other_waiting_and_loses_no_approval() {
    for has_forked in [false, true] {
        let desk = treasury(ONE_SHARD);
        desk.json("quorate committee found vault alice.pub --threshold 1");
        let restart = |meanwhile| {
            desk.ok(&format!(
                "quorate cluster down --dir net && {meanwhile} && quorate cluster up --dir net"
            ))
        };
        restart("cp -a net old");
        let first = chosen(&desk, "treasury");
        desk.json(&format!("quorate rotation propose treasury --remove carol {HONEST}"));
        let pinned = ["treasury", "vault"].map(|it| chosen(&desk, it));
        restart("rm -r net home/pins && mv old net");
        if has_forked {
            desk.json(&format!("quorate rotation propose treasury --drill {HONEST}"));
        }
        desk.id(&format!("quorate decision open treasury doubted {HONEST}"));
        desk.id("quorate decision open vault rent --approve");

        let mut approvals = follow(&desk, &pinned, Owing::default()).await;
        assert_eq!(next(&mut approvals).await, Turn::Gap(GapCause::Restart));
        let why = approvals.next().await.unwrap_err();
        assert!(is_act_on(next(&mut approvals).await, "rent"));
        assert!(why.to_string().contains("treasury"), "{why}");
        let mut again = follow(&desk, &pinned, approvals.position().clone()).await;
        assert!(again.next().await.is_err(), "a later run is not told");
        let mut repinned = follow(&desk, &[first], again.position().clone()).await;
        assert!(is_act_on(next(&mut repinned).await, "doubted"));
    }
}

/// At the loss, the feed goes back over the approval that is owed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_approval_that_is_owed_across_a_restore_comes_once() {
    let desk = treasury(ONE_SHARD);
    desk.json("quorate committee found vault alice.pub --threshold 1");
    desk.id(&format!("quorate decision open treasury rent {HONEST}"));
    desk.json(&format!("quorate rotation propose treasury --freeze {HONEST}"));
    desk.json("quorate fleet backup --out backup");
    (0..12).for_each(|_| _ = desk.id("quorate decision open vault lost --approve"));
    let pinned = [chosen(&desk, "treasury")];
    let mut before = follow(&desk, &pinned, Owing::default()).await;
    assert!(matches!(next(&mut before).await, Turn::Held(_, Clearance::Frozen)));
    let position = before.position().clone();
    drop(before);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");

    let file = ClusterFile::load(desk.path("restored/cluster.toml")).unwrap();
    let client = Client::new(&file, Default::default()).unwrap();
    let after = client.approvals_of(pinned.to_vec(), Default::default(), position);
    let mut after = after.await.unwrap();
    assert_eq!(next(&mut after).await, Turn::Gap(GapCause::Loss));
    assert!(matches!(next(&mut after).await, Turn::Held(_, Clearance::Frozen)));
    let signed = format!("{HONEST} {RESTORED}");
    desk.json(&format!("quorate rotation propose treasury --unfreeze --pardon lost {signed}"));
    desk.id(&format!("quorate decision open treasury wages {signed}"));
    assert!(is_act_on(next(&mut after).await, "rent"));
    assert!(is_act_on(next(&mut after).await, "wages"), "the rent is paid twice");
}
