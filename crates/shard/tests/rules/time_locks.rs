//! Time locks, vetoes and recoveries, one bad day at a time.

use crate::shard::{Item, LIFE_MS, Shard, config, key, unstamped};
use quorate_protocol::Choice::{Approve, Reject, Veto, Withdraw};
use quorate_protocol::reply::Outcome::{Executed, Expired, Interrupted, Open, Stale, Vetoed};
use quorate_protocol::*;
use quorate_shard::state::Command;

/// Longer than a proposal lives.
const DELAY_MS: Millis = 16 * LIFE_MS;
const YEAR_MS: Millis = MAX_DELAY_MS;

/// With a time lock, and guardians x, y and z, of whom two recover it in twice the delay.
fn guarded(members: &str, threshold: Weight) -> Config {
    let plain = config(members, threshold);
    let guardian = |Member { name, key, .. }| Guardian { name, key };
    let guardians = config("xyz", 1).members.into_iter().map(guardian).collect();
    let safeguards = Safeguards {
        rotation_delay_ms: DELAY_MS,
        veto_threshold: plain.default_veto_threshold(),
        recovery: Some(RecoveryQuorum { guardians, threshold: 2, delay_ms: 2 * DELAY_MS }),
    };
    Config { safeguards: Some(safeguards), ..plain }
}

fn five() -> Shard {
    Shard::with(Limits::default(), guarded("abcde", 3))
}

/// Three of five have approved evicting the others and dropping every safeguard.
fn takeover() -> (Shard, Item) {
    let mut shard = five();
    let proposal = shard.propose('a', config("abc", 1)).unwrap();
    assert_eq!(shard.approve(&proposal, "abc"), Open);
    (shard, proposal)
}

fn inboxes(shard: &mut Shard, keys: &str) -> String {
    let has_any = |who: &char| {
        let topic = Topic::Inbox { key: key(*who).public_key(), shard: 0 };
        let page = shard.run(Request::Pending { topic, after: None, limit: 9 });
        matches!(page, Ok(Reply::Items(page)) if !page.proposals.is_empty())
    };
    keys.chars().filter(has_any).collect()
}

#[test]
fn a_rotation_waits_out_the_old_epochs_delay_and_its_link_shows_that() {
    let (mut shard, proposal) = takeover();
    let approved_ms = shard.now;
    assert_eq!(shard.vote(&proposal, 'd', Veto), Ok(Open));
    assert_eq!(inboxes(&mut shard, "abcdex"), "abce");
    shard.serve(DELAY_MS / 2);
    shard.restart();
    shard.serve(DELAY_MS / 2 - 1);
    assert_eq!((shard.outcome(&proposal), shard.live().number()), (Open, 1));
    shard.serve(DELAY_MS / 16);
    assert_eq!((shard.outcome(&proposal), shard.live().number()), (Executed, 2));
    assert_eq!(shard.vote(&proposal, 'e', Veto), Err(Refusal::ProposalEnded { outcome: Executed }));

    let chain = shard.chain();
    chain.verify_any_genesis(&shard.trust()).unwrap();
    let wait = chain.links[1].wait().unwrap();
    assert_eq!((wait.approved_ms, wait.vetoes.len()), (approved_ms, 1));
    let before = shard.read(&proposal);
    shard.restart();
    assert_eq!(shard.read(&proposal), before, "from the archive");
}

#[test]
fn a_node_that_lags_past_a_checkpoint_is_told_whose_alarm_it_has_missed() {
    let mut shard = five();
    let news = |shard: &mut Shard, after| {
        let asked = stream::Subscription { after, ..Default::default() };
        let Ok(Reply::Notices(page)) = shard.run(Request::Notices(asked.into())) else { panic!() };
        (page.cursor, page.news.into_iter().find(|it| it.owed.proposals.is_some()))
    };
    let after = Some(news(&mut shard, None).0);
    let proposal = shard.propose('a', config("abc", 1)).unwrap();
    shard.approve(&proposal, "abc");
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&proposal), Executed);
    shard.restart();
    let alarm = news(&mut shard, after).1.expect("the alarm is passed over in silence");
    assert!(alarm.notice.is_none() && alarm.to.contains(&key('e').public_key()));
}

#[test]
fn a_minority_vetoes_a_takeover_and_so_can_the_owners_of_copied_keys() {
    for vetoers in [['d', 'e'], ['a', 'b']] {
        let (mut shard, proposal) = takeover();
        shard.serve(DELAY_MS - 1);
        assert_eq!(vetoers.map(|by| shard.vote(&proposal, by, Veto)), [Ok(Open), Ok(Vetoed)]);
        assert_eq!(shard.vote(&proposal, vetoers[0], Veto), Ok(Vetoed), "a retry");
        shard.serve(2 * DELAY_MS);
        assert_eq!((shard.outcome(&proposal), shard.live().number()), (Vetoed, 1));
    }
}

#[test]
fn a_stolen_key_cannot_stop_its_own_removal() {
    let mut heavy = guarded("abcde", 3);
    heavy.members[4].weight = 3;
    heavy.rotation_threshold = heavy.least_rotation_threshold();
    heavy.safeguards.as_mut().unwrap().veto_threshold = heavy.default_veto_threshold();
    let mut shard = Shard::with(Limits::default(), heavy);
    let removal = shard.propose('e', guarded("abcd", 3)).unwrap();
    shard.approve(&removal, "abcd");
    assert_eq!(shard.vote(&removal, 'e', Withdraw), Err(Refusal::AlreadyApproved));
    for choice in [Veto, Veto, Reject] {
        assert_eq!(shard.vote(&removal, 'e', choice), Ok(Open));
    }
    for stranger in ['x', 'q'] {
        assert_eq!(shard.vote(&removal, stranger, Veto), Err(Refusal::NotAVoter { epoch: 1 }));
    }
    shard.serve(DELAY_MS);
    assert_eq!(shard.outcome(&removal), Executed);
}

#[test]
fn only_a_bare_freeze_skips_the_wait() {
    let (mut shard, waiting) = takeover();
    let frozen = |config| Config { frozen: true, ..config };
    for (by, next) in [('a', frozen(guarded("abcde", 1))), ('a', frozen(config("abcde", 3)))] {
        let smuggled = shard.propose(by, next).unwrap();
        assert_eq!(shard.approve(&smuggled, "abc"), Open);
    }
    let by_guardians = shard.propose('x', frozen(guarded("abcde", 3))).unwrap();
    assert_eq!(shard.approve(&by_guardians, "xyabc"), Open);

    let freeze = shard.propose('a', frozen(guarded("abcde", 3))).unwrap();
    assert!(matches!(shard.vote(&freeze, 'd', Veto), Err(Refusal::Invalid { .. })));
    assert_eq!(shard.approve(&freeze, "abc"), Executed);
    // Freezing again would be a way to make any waiting proposal stale, for ever.
    for next in [frozen(guarded("abcde", 3)), guarded("abcde", 3)] {
        let proposal = shard.propose('a', next).unwrap();
        assert_eq!(shard.approve(&proposal, "abc"), Open);
    }
    assert_eq!(shard.outcome(&waiting), Stale);
    shard.serve(DELAY_MS);
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()).unwrap().number(), 3);
}

#[test]
fn guardians_replace_a_lost_quorum_after_their_own_delay() {
    let mut shard = five();
    let recovery = shard.propose('x', guarded("amn", 2)).unwrap();
    assert_eq!(inboxes(&mut shard, "abcdemnqxyz"), "abcdemnxyz");
    assert_eq!(shard.vote(&recovery, 'b', Approve), Err(Refusal::NotAVoter { epoch: 1 }));
    shard.approve(&recovery, "xamn");
    assert_eq!(shard.state.next_step_ms(), None, "one guardian is too few");
    shard.approve(&recovery, "y");
    shard.serve(2 * DELAY_MS - 1);
    assert_eq!(shard.outcome(&recovery), Open);
    shard.serve(DELAY_MS);
    assert_eq!(
        unstamped(&shard.chain().verify_any_genesis(&shard.trust()).unwrap()),
        guarded("amn", 2)
    );
}

#[test]
fn members_veto_their_guardians_and_guardians_have_no_say_in_a_rotation() {
    let mut shard = five();
    let coup = shard.propose('x', config("x", 1)).unwrap();
    shard.approve(&coup, "xyz");
    assert_eq!(['a', 'b'].map(|by| shard.vote(&coup, by, Veto)), [Ok(Open), Ok(Vetoed)]);
    let rotation = shard.propose('a', guarded("abcd", 3)).unwrap();
    assert_eq!(shard.vote(&rotation, 'x', Approve), Err(Refusal::NotAVoter { epoch: 1 }));
}

#[test]
fn an_added_guardian_must_consent_and_an_unapproved_proposal_expires() {
    let mut shard = Shard::new("abc", 2);
    let proposal = shard.propose('a', guarded("abc", 2)).unwrap();
    assert_eq!(shard.approve(&proposal, "abxy"), Open);
    assert_eq!(shard.approve(&proposal, "z"), Executed, "the old epoch has no lock");
    let unapproved = shard.propose('a', config("abc", 1)).unwrap();
    shard.serve(LIFE_MS);
    assert_eq!(shard.outcome(&unapproved), Expired);
}

#[test]
fn of_two_waiting_rivals_one_executes() {
    let (mut shard, first) = takeover();
    let second = shard.propose('b', config("abc", 2)).unwrap();
    shard.approve(&second, "abc");
    shard.serve(2 * DELAY_MS);
    assert_eq!([&first, &second].map(|it| shard.outcome(it)), [Executed, Stale]);
}

#[test]
fn clocks_a_year_ahead_neither_open_a_lock_nor_hold_it_once_corrected() {
    let (mut shard, proposal) = takeover();
    shard.serve(0);
    shard.now += YEAR_MS;
    shard.command(Command::Served { span_ms: YEAR_MS });
    assert_eq!(shard.outcome(&proposal), Open, "as after a pause of every machine");

    let mut shard = five();
    shard.wait(YEAR_MS);
    let proposal = shard.propose('a', config("abc", 1)).unwrap();
    shard.approve(&proposal, "abc");
    shard.now -= YEAR_MS;
    shard.command(Command::SetTimeBack);
    shard.serve(DELAY_MS);
    assert_eq!(shard.outcome(&proposal), Executed);
    shard.chain().verify_any_genesis(&shard.trust()).unwrap();
}

#[test]
fn a_leader_whose_monotonic_clock_races_opens_no_lock() {
    let (mut shard, proposal) = takeover();
    (0..100).for_each(|_| shard.command(Command::Served { span_ms: DELAY_MS }));
    assert_eq!(shard.outcome(&proposal), Open);
}

#[test]
fn time_served_before_the_approval_does_not_count() {
    let (mut shard, proposal) = takeover();
    shard.command(Command::Served { span_ms: DELAY_MS / 16 });
    shard.now += YEAR_MS;
    (0..15).for_each(|_| shard.command(Command::Served { span_ms: DELAY_MS / 16 }));
    assert_eq!(shard.outcome(&proposal), Open);
    shard.command(Command::Served { span_ms: DELAY_MS / 16 });
    assert_eq!(shard.outcome(&proposal), Executed);
}

#[test]
fn a_wait_is_not_shortened_because_the_logs_time_lagged_at_the_approval() {
    let (mut shard, proposal) = takeover();
    shard.now += DELAY_MS;
    (0..100).for_each(|_| shard.command(Command::Served { span_ms: DELAY_MS }));
    assert_eq!(shard.outcome(&proposal), Open);
}

#[test]
fn a_restart_that_may_have_lost_vetoes_interrupts_whatever_takes_them() {
    let (mut shard, waiting) = takeover();
    let unapproved = shard.propose('a', config("abc", 2)).unwrap();
    let freeze = shard.propose('a', Config { frozen: true, ..guarded("abcde", 3) }).unwrap();
    shard.lose_power();
    let outcomes = [&waiting, &unapproved, &freeze].map(|it| shard.outcome(it));
    assert_eq!(outcomes, [Interrupted, Interrupted, Open]);
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.live().number(), 1);
}

#[test]
fn a_founder_cannot_choose_the_time_of_activation() {
    let mut shard = five();
    shard.name = "backdated".parse().unwrap();
    let Request::Found(link) = shard.founding(config("a", 1)) else { unreachable!() };
    shard.run(Request::Found(link.dated(Some(1)))).unwrap();
    assert_eq!(shard.chain().links[0].activated_ms(), None, "not unless it is asked for");
    let request = Request::Chain { committee: shard.name, from: 1, limit: 1, times: true };
    let Ok(Reply::Chain(chain)) = shard.run(request) else { panic!("no chain") };
    chain.verify_any_genesis(&shard.trust()).unwrap();
    assert_eq!(chain.links[0].activated_ms(), Some(shard.now));
}

#[test]
fn every_alarm_comes_once_however_many_decisions_fill_the_pages() {
    let mut shard = five();
    let (topic, mut after) = (Topic::Committee(shard.name), Some(shard.state.cursor()));
    let recovery = shard.propose('x', guarded("amn", 2)).unwrap();
    shard.approve(&recovery, "xyamn");
    for _ in 0..MAX_PAGE - 1 {
        shard.open('b').unwrap();
    }
    shard.vote(&recovery, 'b', Veto).unwrap();

    let mut next_page = || {
        let Ok(Reply::Events(page)) = shard.run(Request::Events { topic, after, wait_ms: 0 })
        else {
            panic!("no events")
        };
        after = Some(page.cursor);
        (page.events.len(), Vec::from_iter(page.alarms.iter().map(|it| it.alarm.unwrap().cause)))
    };
    assert_eq!(next_page(), (MAX_PAGE as usize, vec![AlarmCause::Recovery, AlarmCause::Waiting]));
    assert_eq!(next_page(), (0, vec![AlarmCause::Veto]));

    let (committee, key) = (None, Some(key('m').public_key()));
    let list =
        Request::Proposals { shard: 0, committee, key, alarming: true, after: None, limit: 1 };
    let Ok(Reply::Items(page)) = shard.run(list) else { panic!("no list") };
    assert_eq!((page.proposals.len(), page.next), (1, None));
}

#[test]
fn a_decision_takes_no_veto() {
    let mut shard = five();
    let decision = shard.open('a').unwrap();
    assert!(matches!(shard.vote(&decision, 'b', Veto), Err(Refusal::Invalid { .. })));
}
