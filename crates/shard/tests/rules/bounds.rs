//! Roles, limits, time and memory.

use crate::shard::{LIFE_MS, Shard, config, key};
use quorate_protocol::Choice::{Approve, Reject, Withdraw};
use quorate_protocol::reply::{Change, Items, Outcome::*};
use quorate_protocol::*;
use quorate_shard::state::{FORMAT, Room};

#[test]
fn weights_count_and_an_opener_need_not_vote() {
    let mut first = config("abcr", 4);
    (first.members[0].weight, first.members[2].may_open, first.members[3].weight) = (3, false, 0);
    let mut shard = Shard::with(Limits::default(), first);
    assert_eq!(shard.open('c'), Err(Refusal::NotAnOpener { epoch: 1 }));
    assert_eq!(shard.propose('r', config("r", 1)), Err(Refusal::NotAVoter { epoch: 1 }));
    let [passed, vetoed, withdrawn] = [(); 3].map(|()| shard.open('r').unwrap());
    assert_eq!(shard.vote(&passed, 'r', Approve), Err(Refusal::NotAVoter { epoch: 1 }));
    assert_eq!(shard.approve(&passed, "ab"), Approved);
    assert_eq!(shard.vote(&vetoed, 'a', Reject), Ok(Rejected));
    assert_eq!(shard.vote(&withdrawn, 'a', Withdraw), Err(Refusal::NotTheAuthor));
    assert_eq!(shard.vote(&withdrawn, 'r', Withdraw), Ok(Withdrawn));
}

#[test]
fn a_frozen_committee_opens_nothing_but_votes_and_rotates() {
    let mut shard = Shard::new("abc", 2);
    let earlier = shard.open('a').unwrap();
    shard.rotate(Config { frozen: true, ..config("abc", 2) });
    assert_eq!(shard.open('a'), Err(Refusal::Frozen { epoch: 2 }));
    assert_eq!(shard.approve(&earlier, "ab"), Approved);
    shard.rotate(config("abc", 2));
    shard.open('a').unwrap();
}

#[test]
fn a_member_cannot_crowd_out_their_own_removal() {
    let limits = Limits { open_per_member: 2, proposals_per_member: 2, ..Limits::default() };
    let mut shard = Shard::with(limits, config("abm", 2));
    for _ in 0..2 {
        shard.open('m').unwrap();
        let noise = shard.propose('m', config("m", 1)).unwrap();
        shard.vote(&noise, 'm', Withdraw).unwrap();
    }
    let whose = "member `m` of committee `treasury`";
    assert_eq!(shard.open('m'), Err(Refusal::limit("open_per_member", 2u32, whose)));
    assert_eq!(
        shard.propose('m', config("m", 1)),
        Err(Refusal::limit("proposals_per_member", 2u32, whose))
    );
    shard.open('a').unwrap();
    shard.rotate(config("ab", 2));
}

#[test]
fn rotations_and_foundings_are_limited_by_the_minute() {
    let limits = Limits { rotations_per_min: 1, foundings_per_min: 1, ..Limits::default() };
    let mut shard = Shard::with(limits, config("a", 1));
    shard.rotate(config("a", 1));
    assert_eq!(
        shard.propose('a', config("a", 1)),
        Err(Refusal::limit("rotations_per_min", 1u32, "committee `treasury`"))
    );
    let treasury = std::mem::replace(&mut shard.name, "payroll".parse().unwrap());
    assert_eq!(
        shard.run(shard.founding(config("b", 1))),
        Err(Refusal::limit("foundings_per_min", 1u32, "the founders on its shard"))
    );
    shard.wait(60_000);
    shard.run(shard.founding(config("b", 1))).unwrap();
    shard.name = treasury;
    shard.rotate(config("a", 1));
}

#[test]
fn time_never_goes_back_and_a_late_request_stays_refused() {
    let mut shard = Shard::new("ab", 2);
    let (late, decision) = (shard.opening('a'), shard.open('a').unwrap());
    shard.wait(LIFE_MS);
    shard.now -= 3_600_000;
    assert!(matches!(shard.submit_open(&late), Err(Refusal::TooLate { .. })));
    assert_eq!(shard.outcome(&decision), Expired);
}

#[test]
fn an_oversized_payload_is_refused() {
    let mut shard = Shard::new("a", 1);
    let open = quorate_protocol::Open {
        payload: Payload(vec![0; MAX_PAYLOAD_BYTES + 1].into()),
        ..shard.opening('a').body
    };
    assert!(
        shard
            .submit_open(&open.sign(key('a')))
            .unwrap_err()
            .to_string()
            .contains("the limit is 131072")
    );
}

#[test]
fn an_old_epoch_leaves_memory_with_its_last_decision() {
    let mut shard = Shard::new("ab", 2);
    shard.open('a').unwrap();
    (0..5).for_each(|_| shard.rotate(config("ab", 2)));
    shard.restart();
    assert_eq!((shard.state.resident_epochs(), shard.state.resident_items()), (2, 1));
    shard.wait(LIFE_MS);
    shard.restart();
    assert_eq!((shard.state.resident_epochs(), shard.state.resident_items()), (1, 0));
}

fn page(shard: &mut Shard, request: Request) -> Items {
    let Ok(Reply::Items(items)) = shard.run(request) else { panic!("no list") };
    *items
}

#[test]
fn history_pages_through_archive_and_memory_once_each() {
    let mut shard = Shard::new("ab", 2);
    let mut opened = Vec::new();
    for _ in 0..7 {
        opened.push(shard.open('a').unwrap().id);
        shard.wait(LIFE_MS / 3);
    }
    let (mut listed, mut after) = (Vec::new(), None);
    loop {
        shard.restart();
        let request = Request::History { committee: shard.name, after, limit: 2 };
        let items = page(&mut shard, request);
        listed.extend(items.decisions.iter().map(|it| it.id));
        let Some(next) = items.next else { break };
        after = Some(next);
    }
    assert_eq!(listed, opened);
}

#[test]
fn an_inbox_holds_what_a_key_can_still_vote_on() {
    let mut shard = Shard::new("abc", 3);
    let (voted, awaited) = (shard.open('a').unwrap(), shard.open('a').unwrap());
    shard.approve(&voted, "c");
    shard.rotate(config("ab", 2));
    shard.open('a').unwrap();
    let invitation = shard.propose('a', config("abn", 2)).unwrap();
    let mut inbox = |who| {
        let topic = Topic::Inbox { key: key(who).public_key(), shard: 0 };
        let items = page(&mut shard, Request::Pending { topic, after: None, limit: 10 });
        Vec::from_iter(
            items.decisions.iter().map(|it| it.id).chain(items.proposals.iter().map(|it| it.id)),
        )
    };
    assert_eq!(
        [inbox('c'), inbox('n'), inbox('x')],
        [vec![awaited.id], vec![invitation.id], vec![]]
    );
}

#[test]
fn a_watch_resumes_exactly_or_says_that_it_cannot() {
    let mut shard = Shard::new("a", 1);
    let (topic, start) = (Topic::Committee(shard.name), shard.state.cursor());
    let decision = shard.open('a').unwrap();
    shard.rotate(config("a", 1));
    shard.approve(&decision, "a");
    let Ok(Reply::Events(page)) =
        shard.run(Request::Events { topic, after: Some(start), wait_ms: 0 })
    else {
        panic!()
    };
    let outcome =
        |change| if let Change::Item { outcome, .. } = change { Some(outcome) } else { None };
    let seen: Vec<_> =
        page.events.iter().map(|event| (event.epoch, outcome(event.change))).collect();
    assert_eq!(
        seen,
        [(1, Some(Open)), (1, Some(Open)), (2, None), (1, Some(Executed)), (1, Some(Approved))]
    );

    shard.restart();
    let again = shard.run(Request::Events { topic, after: Some(start), wait_ms: 0 });
    assert!(matches!(again, Ok(Reply::Events(it)) if it.events == page.events));

    (0..256).for_each(|_| drop(shard.open('a').unwrap()));
    shard.restart();
    assert!(shard.run(Request::Events { topic, after: Some(page.cursor), wait_ms: 0 }).is_ok());
    assert_eq!(
        shard.run(Request::Events { topic, after: Some(start), wait_ms: 0 }),
        Err(Refusal::CursorExpired)
    );
}

/// The state has one log in both, and the tail is cut by its count and by its epochs in turn.
#[test]
fn a_replica_saves_the_same_events_wherever_it_began_and_however_few_it_keeps() {
    let checkpoints = |restarts: bool| {
        let large = || config("abcdefghijklmnopqrstuvwxyz", 1);
        let (mut shard, mut all) = (Shard::with(Limits::default(), large()), Vec::new());
        for round in 0..24 {
            if restarts {
                shard.state.set_room(Room { witnessed_bytes: 0, ..Room::default() });
            }
            for _ in 0..round % 4 * 5 {
                let decision = shard.open('a').unwrap();
                shard.rotate(large());
                shard.approve(&decision, "a");
            }
            (0..round % 3 * 120).for_each(|_| drop(shard.open('a').unwrap()));
            let mut draft = shard.draft([].into_iter());
            draft.ask_for_checkpoint(0);
            let mut bytes = Vec::new();
            shard.log(draft).unwrap().encode(&mut bytes, |_, _, _| {});
            if restarts {
                shard.state.restore(FORMAT, &bytes).unwrap();
            }
            all.push(bytes);
        }
        all
    };
    assert!(checkpoints(true) == checkpoints(false));
}

#[test]
fn no_number_that_javascript_would_round_is_accepted() {
    let mut shard = Shard::new("a", 1);
    let living = |max_life_ms| Config { max_life_ms, ..config("a", 1) };
    let is_refused = |refusal: Refusal| refusal.to_string().contains("9007199254740991");
    assert!(is_refused(shard.propose('a', living(1 << 53)).unwrap_err()));
    shard.rotate(living((1 << 53) - 1));
    shard.name = "payroll".parse().unwrap();
    assert!(is_refused(shard.run(shard.founding(living(1 << 53))).unwrap_err()));

    let order = fleet::SignedOrder::unsigned(
        fleet::Order::WriteOff { nodes: vec![0] },
        shard.charter.fleet_genesis().hash(),
        1 << 53,
    );
    assert!(is_refused(shard.run(Request::Order(order.into())).unwrap_err()));
    shard.charter.limits.max_life_ms = 1 << 53;
    assert!(shard.charter.check().is_ok() && shard.charter.check_new().is_err());
}

#[test]
fn only_a_rotation_of_very_many_ends_a_followers_strides_and_only_for_a_while() {
    let mut shard = Shard::new("a", 1);
    shard.propose('a', config("ab", 1)).unwrap();
    assert!(!shard.state.expects_slow_entries());
    let member = |seat: u8| {
        Member::voter(format!("m{seat}").parse().unwrap(), key(seat.into()).public_key())
    };
    shard.propose('a', Config::new((0..100).map(member).collect(), 1)).unwrap();
    assert!(shard.state.expects_slow_entries());
    shard.wait(60_000);
    assert!(!shard.state.expects_slow_entries());
}

#[test]
fn no_life_is_set_that_leaves_no_time_to_rotate_and_a_stored_one_is_kept() {
    let living = |max_life_ms| Config { max_life_ms, ..config("ab", 2) };
    let is_refused = |it: Option<Refusal>| it.is_some_and(|it| it.to_string().contains("no time"));
    let mut shard = Shard::new("ab", 2);
    assert!(is_refused(shard.propose('a', living(MIN_MAX_LIFE_MS - 1)).err()));
    shard.rotate(living(MIN_MAX_LIFE_MS));
    shard.name = "other".parse().unwrap();
    assert!(is_refused(shard.run(shard.founding(living(1))).err()));

    let mut shard = Shard::of_format(6, Limits::default(), living(500));
    shard.format = quorate_shard::state::FORMAT;
    let next = shard.live().successor(Config { frozen: true, ..living(500) }).unwrap().into();
    let deadline_ms = shard.now + 500;
    let terms = Terms { submit_by_ms: deadline_ms, deadline_ms, ..shard.terms() };
    let freeze = Proposal { next, proposer: key('a').public_key(), terms }.sign(key('a'));
    shard
        .run(Request::Enact(quorate_protocol::Approved::by(freeze, ['a', 'b'].map(key)).into()))
        .unwrap();
    assert!(shard.live().config().frozen);
}
