//! A feed that may lag is served by whoever has it, and only a leader tells of gaps.
//! One that may not has every outcome that was reported.

use crate::items::{DAY_MS, outcome_of};
use crate::script::Script;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::*;
use quorate_sim::Scenario;

const WITHDRAWAL: u64 = 0;
const OPEN: u64 = 1000;

fn archiving(retention_ms: Option<u64>) -> Script {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    Script::new(scenario)
}

fn after(bookmark: Bookmark, may_lag: bool) -> Request {
    let selection = Selection { proofs: true, ..Selection::default() };
    let query = FeedQuery { selection, after: Some(bookmark), may_lag, ..FeedQuery::default() };
    Request::Outcomes(query.into())
}

fn page(answer: Answer) -> Outcomes {
    let Ok(Reply::Outcomes(page)) = answer else { panic!("{answer:?}") };
    *page
}

fn now(script: &mut Script, node: NodeId) -> Bookmark {
    let query = FeedQuery { from_now: true, ..FeedQuery::default() };
    page(script.insist(node, Request::Outcomes(query.into())).map_err(Into::into)).bookmark
}

#[test]
fn a_follower_that_is_cut_off_gives_archived_outcomes_and_no_others() {
    let mut script = archiving(None);
    let start = now(&mut script, 0);
    script.decide(0);
    script.rotate(0);
    script.world.sleep(5000);
    script.decide(0);
    let follower = script.replicas(0)[1];
    script.world.sleep(150);
    script.world.isolate(&[follower]);

    let old = page(script.world.call(follower, after(start, true)));
    let signer = old.endings[0].proof.as_ref().unwrap().receipt.key;
    assert_eq!((old.endings.len(), old.gap), (1, None));
    assert_eq!(signer, script.world.charter.nodes[follower as usize].key);
    let Request::Outcomes(mut signed) = after(start, true) else { unreachable!() };
    signed.nonce = Some(Nonce([7; 16]));
    let signed = page(script.world.call(follower, Request::Outcomes(signed)));
    assert_eq!((&signed.endings, signed.signature.unwrap().receipt.key), (&old.endings, signer));
    for request in [after(old.bookmark, true), after(start, false)] {
        assert!(matches!(script.world.call(follower, request), Err(Failure::Unknown(_))));
    }
}

#[test]
fn a_follower_leaves_a_gap_to_its_leader() {
    let mut script = archiving(Some(5000));
    let start = now(&mut script, 0);
    script.decide(0);
    script.world.sleep(200_000);
    let follower = script.replicas(0)[1];
    assert_eq!(
        page(script.world.call(follower, after(start, true))).gap,
        Some(GapCause::Retention)
    );
    script.world.isolate(&[follower]);
    assert!(matches!(script.world.call(follower, after(start, true)), Err(Failure::Unknown(_))));
}

#[test]
fn a_reader_who_passes_over_what_the_retention_took_is_still_told_of_a_later_loss() {
    let mut scenario = Scenario { retention_ms: Some(60_000), ..Scenario::calm(7, 3, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (shard, start) = (script.replicas(0), now(&mut script, 0));
    script.decide(0);
    script.world.sleep(200_000);
    let backups = script.back_up(&shard);
    script.decide(0);
    script.rotate(0);
    script.restore(&backups);
    script.decide(0);
    let gaps = |script: &mut Script| {
        [Request::Outcomes(Box::default()), after(start, false)]
            .map(|request| page(script.insist(0, request).map_err(Into::into)).gap)
    };
    for _ in 0..2 {
        assert_eq!(gaps(&mut script), [Some(GapCause::Loss); 2]);
        script.world.sleep(5000);
    }
    script.world.sleep(200_000);
    assert_eq!(gaps(&mut script), [GapCause::Restart, GapCause::Loss].map(Some));
}

/// A freeze may be among what was lost, so a payer must not first be given the approvals that were kept.
#[test]
fn a_reader_who_is_behind_is_told_of_a_salvage_on_its_first_page() {
    let mut scenario = Scenario::calm(7, 3, 1);
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (shard, start) = (script.replicas(0), now(&mut script, 0));
    script.decide(0);
    script.world.sleep(200_000);
    let backups = script.back_up(&shard);
    script.rotate(0);
    script.restore(&backups);
    script.decide(0);
    let expect_loss = |script: &mut Script, node, request| {
        let first = page(script.insist(node, request).map_err(Into::into));
        assert_eq!((first.endings.len(), first.gap), (1, Some(GapCause::Loss)));
    };
    expect_loss(&mut script, 0, Request::Outcomes(Box::default()));
    expect_loss(&mut script, 0, after(start, false));
    let leader = script.replicas(0)[0];
    expect_loss(&mut script, leader, after(start, true));
    // A page that may lag comes from a follower as it is, and that applies its log in strides.
    // It may then be from before the loss. It clears no approval, and the next page tells of the loss.
    for node in script.world.ids() {
        let first = page(script.insist(node, after(start, true)).map_err(Into::into));
        if first.gap != Some(GapCause::Loss) {
            assert_eq!(first.bookmark.generation, start.generation, "{first:?}");
            assert!(first.endings.iter().all(|it| it.tally.clearance.is_none()), "{first:?}");
            let next = page(script.insist(node, after(first.bookmark, false)).map_err(Into::into));
            assert_eq!(next.gap, Some(GapCause::Loss), "{next:?}");
        }
    }
    script.world.sleep(1000);
    script.world.ids().for_each(|node| expect_loss(&mut script, node, after(start, true)));
}

#[test]
fn a_deposed_leader_does_not_take_its_successors_bookmark_for_a_loss() {
    let mut script = archiving(None);
    let [leader, other, ..] = script.replicas(0)[..] else { unreachable!() };
    let asleep_until = script.world.now() + 20_000;
    script.world.isolate(&[leader]);
    script.world.machine(leader).paused_until = asleep_until;
    script.decide(other);
    let newer = now(&mut script, other);

    // It wakes to this request, before any time has passed for it.
    let slept = asleep_until - script.world.now();
    script.world.machine(leader).monotonic_error_ms -= 20_000;
    script.world.sleep(slept - 1);
    assert!(matches!(script.world.call(leader, after(newer, true)), Err(Failure::Unknown(_))));
}

#[test]
fn an_outcome_that_was_reported_is_in_the_next_page() {
    let mut script = Script::new(Scenario { latency_ms: 10, ..Scenario::calm(15, 5, 1) });
    let leader = script.replicas(0)[0];
    let start = now(&mut script, leader);
    let items = Vec::from_iter((0..40).map(|_| script.open(leader, DAY_MS)));
    for (nth, item) in (0..).zip(&items) {
        // While the entry of an expiry is on its way, the leader logs nothing more of its own.
        let expiring = script.sign_open(leader, 3000 + 13 * nth);
        script.world.submit(leader, OPEN, expiring.request);
        script.world.submit_after(2800 + 17 * nth, leader, WITHDRAWAL, item.vote(Choice::Withdraw));
    }
    // Each read has for its ticket the number of withdrawals that were reported before it.
    let (mut reported, mut reads, until) = (0, 0, script.world.now() + 10_000);
    while script.world.now() < until {
        for (ticket, answer) in script.world.advance(until) {
            if ticket == WITHDRAWAL {
                assert_eq!(answer.map(outcome_of), Ok(Outcome::Withdrawn));
                reported += 1;
                script.world.submit(leader, reported, after(start, false));
            } else if ticket != OPEN {
                let endings = page(answer).endings.into_iter();
                let withdrawn = endings.filter(|it| it.tally.outcome == Outcome::Withdrawn);
                assert!(withdrawn.count() as u64 >= ticket, "read {ticket}");
                reads += 1;
            }
        }
    }
    assert_eq!(reads, items.len());
}

#[test]
fn a_new_leader_waits_to_number_what_the_last_may_have_reported() {
    let mut script = Script::new(Scenario::calm(15, 5, 1));
    let shard = script.replicas(0);
    let (start, item) = (now(&mut script, shard[0]), script.open(shard[0], DAY_MS));
    script.world.sleep(100);
    assert_eq!(script.send(shard[0], item.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
    script.world.drop_frames();
    script.world.isolate(&shard[1..]);
    script.world.sleep(5000);

    let waiting = Unknown::WaitingForWitnesses { shard: 0 };
    assert_eq!(script.world.call(shard[1], after(start, false)), Err(waiting.into()));
    script.world.cuts.clear();
    let endings = page(script.insist(shard[1], after(start, false)).map_err(Into::into)).endings;
    assert_eq!(Vec::from_iter(endings.iter().map(|it| it.id)), [item.id]);
}

#[test]
fn a_stream_goes_round_a_cut_between_its_node_and_the_leader() {
    let cuts = [(5, true, 0..2), (5, true, 0..1), (5, true, 1..2), (8, false, 0..2)];
    for (seed, (nodes, is_replica, cut)) in
        (1..=40).flat_map(|seed| cuts.clone().map(|cut| (seed, cut)))
    {
        let mut script = Script::seeded(Scenario::calm(nodes, 5, 1), seed);
        let replicas = script.replicas(0);
        let (leader, node) =
            (replicas[0], if is_replica { replicas[1] } else { script.others(&replicas)[0] });
        let mut bookmark = now(&mut script, node);
        // How late an outcome comes to a read that was waiting when `between` happened.
        let mut follow = |between: &dyn Fn(&mut Script)| {
            let query = FeedQuery {
                after: Some(bookmark),
                wait_ms: 10_000,
                may_lag: true,
                ..FeedQuery::default()
            };
            script.world.submit(node, 0, Request::Outcomes(query.into()));
            script.world.sleep(100);
            between(&mut script);
            script.decide(leader);
            let decided_at = script.world.now();
            let page = page(script.world.advance(decided_at + 20_000).remove(0).1);
            assert_eq!(page.endings.len(), 1);
            bookmark = page.bookmark;
            script.world.now() - decided_at
        };
        let links = &[(leader, node), (node, leader)][cut];
        let first = follow(&|script| script.world.cuts.extend(links));
        let second = follow(&|_| ());
        assert!(first.max(second) < 2000, "{links:?}: {first} and {second} ms late");
        assert!(follow(&|script| script.world.sleep(3000)) < 100, "{links:?}");
        assert!(follow(&|script| script.world.cuts.clear()) < 2000, "{links:?}");
    }
}
