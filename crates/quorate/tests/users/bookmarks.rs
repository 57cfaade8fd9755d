//! A bookmark that would skip an approval is refused, or the skip is a gap.

use crate::backup::{approve, connect};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_client::FeedOptions;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::Selection;
use serde_json::Value;
use tokio::runtime::Runtime;

/// The answer, or a stream up to the first line that has `until`.
fn get(desk: &Desk, path: &str, until: &str) -> String {
    let node = desk.cluster().node(0).unwrap().http;
    desk.ok(&format!("curl -sN --max-time 60 '{node}/v1{path}' | grep -m1 '{until}'"))
}

#[test]
fn a_bookmark_of_one_committee_or_shard_is_refused_for_others() {
    let desk = treasury(ONE_NODE);
    approve(&desk, "");
    let page = |shard, query: &str| -> Value {
        serde_json::from_str(&get(&desk, &format!("/outcomes/{shard}?{query}"), ".")).unwrap()
    };
    let first = page(0, "committee=treasury");
    let (shard, after) = (first["shard"].as_u64().unwrap(), first["bookmark"].as_str().unwrap());
    assert!(page(shard, &format!("committee=treasury&after={after}"))["endings"].is_array());
    for wider in ["proofs=false", "prefix=t"] {
        assert_eq!(page(shard, &format!("{wider}&after={after}"))["code"], "invalid");
    }

    let id = get(&desk, "/outcomes?shards=0&from_now=true", "^id: ");
    for shards in ["1", "0,1"] {
        let path = format!("/outcomes?shards={shards}&from_now=true&after={}", id[4..].trim());
        assert!(get(&desk, &path, ".").contains("no place in shard 1"));
    }
}

#[test]
fn from_now_with_bookmarks_of_only_some_shards_is_a_gap_in_the_others() {
    let desk = Desk::with_cluster(ONE_NODE, &[]);
    Runtime::new().unwrap().block_on(async {
        let client = connect(&desk, "net");
        let mut options = FeedOptions { from_now: true, ..FeedOptions::new(Selection::default()) };
        let first = client.feed(options.clone()).await.unwrap().next().await.unwrap();
        assert_eq!(first.gap, None);
        options.after.insert(first.shard, first.bookmark);
        let mut feed = client.feed(options).await.unwrap();
        let mut page = feed.next().await.unwrap();
        while page.shard == first.shard {
            assert_eq!(page.gap, None);
            page = feed.next().await.unwrap();
        }
        assert_eq!(page.gap, Some(GapCause::Loss));
    });
}

/// While it waited, only the leader would know its place, and the next one would take another.
#[test]
fn a_page_from_now_gives_its_bookmark_without_waiting_for_an_outcome() {
    let desk = treasury(ONE_NODE);
    let page = |query: &str| -> Value {
        let path = format!("/outcomes/0?committee=treasury&from_now=true&wait_ms=30000{query}");
        serde_json::from_str(&get(&desk, &path, ".")).unwrap()
    };
    let page_under_load = |query: &str| {
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| page(query));
            while !reader.is_finished() {
                approve(&desk, "");
            }
            reader.join().unwrap()
        })
    };
    let first = page_under_load("");
    assert_eq!(first["endings"], serde_json::json!([]));
    let next = page_under_load(&format!("&after={}", first["bookmark"].as_str().unwrap()));
    assert_eq!(next["endings"][0]["number"], first["newest"].as_u64().unwrap() + 1);
}
