//! `pages.json`: signed pages of the feed.

use super::{OPENED_MS, check, key, name, node, trust};
use quorate_client::{Challenge, Fleet, Moment, Roster};
use quorate_crypto::Hash;
use quorate_protocol::proof::Trust;
use quorate_protocol::reply::{GapCause, Outcome, Tally};
use quorate_protocol::stream::{
    Bookmark, Ending, FeedQuery, Outcomes, PageContext, Selection, bearer,
};
use quorate_protocol::{Endorsement, Id, Nonce};
use serde_json::json;

const NONCE: Nonce = Nonce(*b"drawn just now..");
const TOKEN: &str = "the-readers-own-token";

fn bookmark(number: u64) -> Bookmark {
    Bookmark { number, generation: 2, term: 7, time_ms: OPENED_MS + 50, ..Bookmark::default() }
}

fn query() -> FeedQuery {
    let selection = Selection { prefix: Some(name("tre")), ..Selection::default() };
    FeedQuery { shard: 1, selection, after: Some(bookmark(10)), ..FeedQuery::default() }
}

fn ending(number: u64, outcome: Outcome) -> Ending {
    let tally =
        Tally { outcome, epoch: 3, approvals: 2, rejections: 0, threshold: 2, clearance: None };
    let id = Id::from_parts(Hash([number as u8; 32]), (OPENED_MS + number) << 16);
    Ending { number, committee: name("treasury"), id, tally, opened_ms: OPENED_MS, proof: None }
}

fn context(nonce: Nonce, query: &FeedQuery) -> PageContext<'_> {
    let (fleet, cut_for, gone) = (trust().network, None, None);
    PageContext { fleet, nonce, query, roster_version: 0, shards: 4, cut_for, gone }
}

/// What each shows, and whether it counts as the answer to `query()`.
fn pages(nonce: Nonce) -> Vec<(&'static str, bool, Outcomes)> {
    let signed = |by: &str, context: PageContext| {
        let mut page = Outcomes {
            shard: 1,
            gap: Some(GapCause::Loss),
            endings: vec![ending(12, Outcome::Approved), ending(15, Outcome::Expired)],
            bookmark: bookmark(20),
            newest: 30,
            withheld: vec![ending(11, Outcome::Approved)],
            other_gap: Some(GapCause::Restart),
            signature: None,
        };
        context.sign(&mut page, |it| Endorsement::new(&key(by), it));
        page
    };
    let asked = query();
    let own = context(nonce, &asked);
    let altered = |alter: fn(&mut Outcomes)| {
        let mut page = signed("node", own);
        alter(&mut page);
        page
    };
    let to = |other: FeedQuery| signed("node", context(nonce, &other));
    let only = |selection| to(FeedQuery { selection, ..query() });
    let cut_for = |token: &str| {
        let cut_for = Some(bearer(nonce, Hash::of(token.as_bytes())));
        signed("node", PageContext { cut_for, ..own })
    };
    let mut shown_as_whole = cut_for("another-token");
    shown_as_whole.signature.as_mut().unwrap().cut_for = None;
    vec![
        ("as it was signed", true, altered(|_| ())),
        ("cut down for the reader's token", true, cut_for(TOKEN)),
        ("cut down for another token", false, cut_for("another-token")),
        ("cut down, and shown as whole", false, shown_as_whole),
        ("about a missed approval", false, to(FeedQuery { missed: Some(Id::ZERO), ..query() })),
        (
            "an approval is shown as gone",
            false,
            altered(|it| it.signature.as_mut().unwrap().gone = Some(GapCause::Retention)),
        ),
        (
            "with another outcome than an approval",
            true,
            altered(|it| it.endings[1].tally.outcome = Outcome::Rejected),
        ),
        ("an approval was taken out", false, altered(|it| drop(it.endings.remove(0)))),
        (
            "an approval is shown as expired",
            false,
            altered(|it| it.endings[0].tally.outcome = Outcome::Expired),
        ),
        (
            "an approval is shown as another committee's",
            false,
            altered(|it| it.endings[0].committee = name("trees")),
        ),
        ("an approval has a later number", false, altered(|it| it.endings[0].number = 16)),
        (
            "an approval was moved out of the withheld",
            false,
            altered(|it| it.endings.append(&mut it.withheld)),
        ),
        ("the gap was taken out", false, altered(|it| it.gap = None)),
        ("the other gap was taken out", false, altered(|it| it.other_gap = None)),
        ("the bookmark was moved on", false, altered(|it| it.bookmark = bookmark(30))),
        ("it is shown as the last", false, altered(|it| it.newest = 20)),
        (
            "the network is shown as smaller",
            false,
            altered(|it| it.signature.as_mut().unwrap().shards = 2),
        ),
        ("unsigned", false, altered(|it| it.signature = None)),
        ("an earlier answer", false, signed("node", context(Nonce([1; 16]), &asked))),
        ("from a later place", false, to(FeedQuery { after: Some(bookmark(11)), ..query() })),
        ("from now", false, to(FeedQuery { after: None, from_now: true, ..query() })),
        ("by a replica that may lag", false, to(FeedQuery { may_lag: true, ..query() })),
        (
            "of a longer prefix",
            false,
            only(Selection { prefix: Some(name("trea")), ..Selection::default() }),
        ),
        (
            "of one committee",
            false,
            only(Selection { committee: Some(name("treasury")), ..query().selection }),
        ),
        ("by a restored fleet", false, signed("node", PageContext { fleet: Hash([3; 32]), ..own })),
        ("by a retired key", false, signed("retired", own)),
        ("by a stranger", false, signed("mallory", own)),
    ]
}

#[test]
fn signed_pages() {
    let (asked, retired) = (query(), vec![key("retired").public_key()]);
    let trust = Trust { nodes: vec![node().key, retired[0]], ..trust() };
    let fleet = Fleet { id: trust.network, nodes: vec![(0, node().key)], retired: retired.clone() };
    let known = Roster::new(trust.clone(), fleet).learned();
    let case = |(nth, (what, valid, published)): (usize, (&str, bool, Outcomes))| {
        // The real check takes no nonce but its own, so the case is made again for that.
        let challenge = Challenge::new(Moment::now());
        let (.., fresh) = pages(challenge.nonce()).remove(nth);
        let tokens = [Hash::of(TOKEN.as_bytes())];
        let verdict = challenge.check_page(&asked, &fresh, &tokens, &known, &Default::default());
        assert_eq!(verdict.is_ok(), valid, "{what}");
        let cut_for = published.signature.as_ref().and_then(|it| it.cut_for);
        let context = PageContext { cut_for, ..context(NONCE, &asked) };
        let message = valid.then(|| hex::encode(context.message(&published)));
        json!({"what": what, "valid": valid, "message": message, "page": published})
    };
    let vectors = json!({
        "trust": trust,
        "retired": retired,
        "query": {
            "shard": asked.shard, "prefix": asked.selection.prefix, "after": asked.after, "nonce": NONCE,
            "token": TOKEN,
        },
        "pages": Vec::from_iter(pages(NONCE).into_iter().enumerate().map(case)),
    });
    check("pages.json", vectors);
}
