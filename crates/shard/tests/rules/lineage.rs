//! Bookmarks that are taken on one branch of a shard's history, and used on another.
//!
//! The harness is deterministic, so two shards that have had the same requests are copies of one disk.

use crate::shard::{LIFE_MS, Shard, config, key};
use quorate_consensus::Election;
use quorate_protocol::ledger::{Ballot, EntryId};
use quorate_protocol::reply::GapCause::{Loss, Restart, Retention};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Located, Outcomes};
use quorate_protocol::*;
use quorate_shard::state::{Adoption, Clocks, Command, Draft, FORMAT};

fn approve(shard: &mut Shard) -> Id {
    let mut open = shard.opening('a').body;
    open.terms.generation = shard.state.cursor().generation;
    open.terms.generation_id = shard.generation_id();
    let item = shard.submit_open(&open.sign(key('a'))).unwrap();
    shard.approve(&item, "a");
    item.id
}

/// Most replicas restart, and elect the leader of `term`.
fn recover(shard: &mut Shard, term: u64) {
    shard.wait(0);
    shard.state.apply_election(EntryId { term, index: 0 }, Election::Unanimous);
    let ledger = shard.state.ledger();
    let adoption = Adoption {
        ballot: Ballot::default(),
        placement: ledger.placement().clone(),
        found: ledger.head().length,
        had_intact_quorum: false,
        had_wiped_replica: false,
        salvage: None,
    };
    let mut draft = Draft::new(Clocks::at(shard.now), vec![Command::Adopt(adoption.into())]);
    draft.salt_with(|| Salt::of(&term.to_be_bytes()));
    shard.log(draft);
}

fn page(shard: &mut Shard, after: Bookmark) -> Outcomes {
    let query = FeedQuery { after: Some(after), ..FeedQuery::default() };
    let Ok(Reply::Outcomes(page)) = shard.run(Request::Outcomes(query.into())) else { panic!() };
    *page
}

fn locate(shard: &mut Shard, bookmark: Bookmark) -> Located {
    let request =
        Request::Locate { topic: Topic::Committee(shard.name), bookmark: bookmark.into() };
    let Ok(Reply::Located(located)) = shard.run(request) else { panic!() };
    *located
}

fn ids(endings: &[Ending]) -> Vec<Id> {
    endings.iter().map(|it| it.id).collect()
}

fn copies<const COUNT: usize>() -> [Shard; COUNT] {
    std::array::from_fn(|_| {
        let mut shard = Shard::new("a", 1);
        approve(&mut shard);
        shard
    })
}

#[test]
fn a_reader_is_given_a_deposed_leaders_tail_that_a_rollback_brings_back() {
    let [mut live, mut deposed] = copies().map(|mut shard| {
        shard.restart();
        let mut draft = shard.draft([].into_iter());
        draft.settle(shard.now);
        shard.log(draft);
        shard
    });
    let unseen = approve(&mut deposed);
    let opened_ms = deposed.now;
    live.state.apply_election(EntryId { term: 2, index: 0 }, Election::Ordinary);
    live.wait(5000);
    approve(&mut live);
    deposed.now += 9000;
    recover(&mut deposed, 3);
    let next = page(&mut deposed, live.state.bookmark());
    assert_eq!((next.gap, ids(&next.endings)), (Some(Loss), vec![unseen]));
    let since = locate(&mut deposed, live.state.bookmark());
    assert!(since.from_ms <= opened_ms && since.is_new(&unseen, opened_ms), "{since:?}");
}

#[test]
fn a_list_has_an_overwritten_tail_that_resumed_machines_went_on_to_settle() {
    let [mut live, mut resumed] = copies();
    let unseen = approve(&mut resumed);
    let opened_ms = resumed.now;
    resumed.wait(100);
    let mut draft = resumed.draft([].into_iter());
    draft.settle(resumed.now);
    resumed.log(draft);
    live.state.apply_election(EntryId { term: 2, index: 0 }, Election::Ordinary);
    live.wait(5000);
    approve(&mut live);
    resumed.now += 9000;
    recover(&mut resumed, 3);
    let since = locate(&mut resumed, live.state.bookmark());
    assert!(since.from_ms <= opened_ms && since.is_new(&unseen, opened_ms), "{since:?}");
}

#[test]
fn so_it_has_if_that_tail_has_only_opened_an_item() {
    let [mut live, mut resumed] = copies();
    let unseen = resumed.open('a').unwrap().id;
    let opened_ms = resumed.now;
    resumed.wait(100);
    let mut draft = resumed.draft([].into_iter());
    draft.settle(resumed.now);
    resumed.log(draft);
    live.state.apply_election(EntryId { term: 2, index: 0 }, Election::Ordinary);
    live.wait(5000);
    resumed.now += 9000;
    recover(&mut resumed, 3);
    let since = locate(&mut resumed, live.state.bookmark());
    assert!(since.from_ms <= opened_ms && since.is_new(&unseen, opened_ms), "{since:?}");
}

/// The machines resumed with their memory, a reader was served, and then the disks of the first branch came back.
#[test]
fn a_list_has_what_only_opened_on_an_earlier_branch_of_the_same_term() {
    let [mut first, mut resumed] = copies();
    let unseen = first.open('a').unwrap().id;
    let opened_ms = first.now;
    resumed.wait(5000);
    first.now += 9000;
    recover(&mut first, 2);
    let since = locate(&mut first, resumed.state.bookmark());
    assert!(since.is_new(&unseen, opened_ms), "{since:?}");
}

/// Where to list from, for a reader that keeps its bookmark as text.
fn locate_saved(shard: &mut Shard, bookmark: Bookmark) -> Located {
    locate(shard, bookmark.to_string().parse().unwrap())
}

fn lists(since: &Located, (id, opened_ms): (Id, Millis)) -> bool {
    since.from_ms <= opened_ms && since.is_new(&id, opened_ms)
}

/// More than the shard remembers one by one.
fn approve_many(shard: &mut Shard) {
    (0..70).for_each(|_| _ = approve(shard));
}

#[test]
fn so_it_has_whatever_either_branch_went_on_to_do() {
    #[derive(Debug, Clone, Copy)]
    enum Then {
        Nothing,
        Open,
        Approve,
        /// Both branches end the same decision, under the same number.
        EndTheOldOne,
    }
    for then in [Then::Nothing, Then::Open, Then::Approve, Then::EndTheOldOne] {
        for case in 0..8 {
            let [is_busy, is_archived, has_restarted] = [1, 2, 4].map(|bit| case & bit != 0);
            let [(mut first, old), (mut resumed, _)] = copies().map(|mut shard| {
                let old = shard.open('a').unwrap();
                shard.wait(10);
                (shard, old)
            });
            let unseen = (first.open('a').unwrap().id, first.now);
            first.wait(10);
            resumed.wait(5000);
            match then {
                Then::Nothing => {}
                Then::Open => drop(resumed.open('a').unwrap()),
                Then::Approve => drop(approve(&mut resumed)),
                Then::EndTheOldOne => {
                    for shard in [&mut first, &mut resumed] {
                        shard.approve(&old, "a");
                    }
                }
            }
            is_busy.then(|| approve_many(&mut first));
            is_archived.then(|| first.restart());
            has_restarted.then(|| recover(&mut first, 2));
            let since = locate_saved(&mut first, resumed.state.bookmark());
            assert!(lists(&since, unseen), "{then:?}, {case}: {since:?}");
        }
    }
}

#[test]
fn so_it_has_a_proposal() {
    for is_busy in [false, true] {
        let [mut first, mut resumed] = copies();
        let unseen = (first.propose('a', config("ab", 1)).unwrap().id, first.now);
        first.wait(10);
        is_busy.then(|| approve_many(&mut first));
        resumed.wait(5000);
        assert!(lists(&locate_saved(&mut first, resumed.state.bookmark()), unseen));
    }
}

#[test]
fn on_one_branch_no_decision_is_listed_again_that_had_ended() {
    for case in 0..4 {
        let [is_busy, is_archived] = [1, 2].map(|bit| case & bit != 0);
        let [mut shard] = copies();
        let ended = (approve(&mut shard), shard.now);
        shard.wait(10);
        let open = (shard.open('a').unwrap().id, shard.now);
        shard.wait(10);
        let bookmark = shard.state.bookmark();
        let new = (approve(&mut shard), shard.now);
        is_busy.then(|| approve_many(&mut shard));
        is_archived.then(|| shard.restart());
        let since = locate_saved(&mut shard, bookmark);
        assert_eq!([ended, open, new].map(|it| lists(&since, it)), [false, is_busy, true]);
        assert_eq!(since.gap, None);
        let mut of_0_9_0 = bookmark;
        of_0_9_0.trail.opens = None;
        assert_eq!(locate_saved(&mut shard, of_0_9_0).from_ms, bookmark.time_ms);
    }
}

#[test]
fn a_reader_starts_over_on_a_shard_that_is_behind_it_in_the_same_generation() {
    let [mut wiped, mut founded_again] = copies();
    approve(&mut wiped);
    let next = page(&mut founded_again, wiped.state.bookmark().without_trail());
    assert_eq!((next.gap, next.endings.len()), (Some(Loss), 1));
}

#[test]
fn a_time_that_is_set_back_makes_no_item_new_that_a_reader_had_passed() {
    let [mut shard] = copies();
    let (old, old_ms) = (approve(&mut shard), shard.now);
    shard.wait(1000);
    let bookmark = shard.state.bookmark();
    shard.now -= 60_000;
    shard.command(Command::SetTimeBack);
    let new = approve(&mut shard);
    let since = locate(&mut shard, bookmark);
    assert!(since.is_new(&new, shard.now) && !since.is_new(&old, old_ms), "{since:?}");
}

#[test]
fn a_generation_with_the_same_number_and_date_does_not_pass_for_a_lost_one() {
    let [mut lost, mut again] = copies();
    recover(&mut lost, 2);
    recover(&mut again, 3);
    approve(&mut lost);
    again.wait(1);
    let due = approve(&mut again);
    let next = page(&mut again, lost.state.bookmark());
    assert_eq!(next.bookmark.generation, lost.state.bookmark().generation);
    assert_eq!((next.gap, ids(&next.endings)), (Some(Loss), vec![due]));
}

#[test]
fn a_reader_that_is_behind_in_an_earlier_generation_goes_on_from_its_own_place() {
    let [mut lost, mut old] = copies();
    // This begins a generation within the same term.
    lost.now -= 60_000;
    lost.command(Command::SetTimeBack);
    recover(&mut old, 3);
    let next = page(&mut old, Bookmark { number: 0, ..lost.state.bookmark() });
    assert_eq!((next.gap, next.endings.len()), (Some(Loss), 1));
}

#[test]
fn a_branch_that_is_older_than_a_readers_start_is_withheld() {
    let [mut abandoned, mut live] = copies();
    recover(&mut abandoned, 2);
    let by_hand = approve(&mut abandoned);
    recover(&mut live, 3);
    recover(&mut abandoned, 4);
    let due = approve(&mut abandoned);
    let next = page(&mut abandoned, live.state.bookmark().starting_here());
    assert_eq!([ids(&next.endings), ids(&next.withheld)], [[due], [by_hand]]);
}

#[test]
fn a_crash_loop_before_a_rollback_makes_no_reader_start_over() {
    let [mut looping, mut old] = copies();
    (2..40).for_each(|term| recover(&mut looping, term));
    recover(&mut old, 40);
    let next = page(&mut old, looping.state.bookmark());
    assert_eq!((next.gap, next.endings), (Some(Loss), vec![]));
}

#[test]
fn a_rollback_to_long_before_the_upgrade_makes_no_reader_start_over() {
    let [mut upgraded, mut old] = [1, 0].map(|restarts| {
        let mut shard = Shard::of_format(5, Limits::default(), config("a", 1));
        for term in 0..=restarts {
            shard.wait(7);
            recover(&mut shard, 2 + term);
            approve(&mut shard);
        }
        shard.format = FORMAT;
        shard
    });
    recover(&mut upgraded, 4);
    recover(&mut old, 5);
    let due = approve(&mut old);
    let next = page(&mut old, upgraded.state.bookmark());
    assert_eq!((next.gap, ids(&next.endings)), (Some(Loss), vec![due]));
}

#[test]
fn a_reader_outlives_the_row_of_its_start() {
    let [mut shard] = copies();
    let first = shard.state.bookmark().starting_here();
    let (mut bookmark, open) = (first, shard.open('a').unwrap());
    for term in 2..1100 {
        recover(&mut shard, term);
        let next = page(&mut shard, bookmark);
        assert_eq!(next.gap, Some(Restart));
        bookmark = next.bookmark;
    }
    shard.approve(&open, "a");
    assert_eq!(ids(&page(&mut shard, bookmark).endings), [open.id]);
    let late = page(&mut shard, first);
    assert_eq!((late.gap, late.endings.len(), late.withheld.len()), (Some(Loss), 0, 2));
}

#[test]
fn a_new_start_does_not_lift_the_fence_of_an_earlier_one() {
    let [(mut lost, twice), (mut old, _)] = copies().map(|mut shard| {
        let item = shard.open('a').unwrap();
        (shard, item)
    });
    lost.approve(&twice, "a");
    recover(&mut old, 2);
    let rescoped = page(&mut old, lost.state.bookmark().starting_here()).bookmark.starting_here();
    old.approve(&twice, "a");
    let next = page(&mut old, rescoped);
    assert_eq!((next.gap, next.other_gap, ids(&next.withheld)), (Some(Loss), None, vec![twice.id]));
}

#[test]
fn only_a_bookmark_from_before_what_the_retention_took_is_told_of_that() {
    let [mut shard] = copies();
    let before = shard.state.bookmark();
    shard.wait(1);
    approve(&mut shard);
    shard.restart();
    let [after, ..] = [(); 4].map(|()| {
        shard.command(Command::Age { lived_ms: LIFE_MS, retention_ms: LIFE_MS });
        shard.wait(LIFE_MS);
        shard.state.bookmark()
    });
    assert_eq!([before, after].map(|it| locate(&mut shard, it).gap), [Some(Retention), None]);
}

/// All that a reader is given and withheld until it has caught up, and whether it is told of a loss.
fn read_on(shard: &mut Shard, mut bookmark: Bookmark) -> (Vec<Id>, Vec<Id>, bool, Bookmark) {
    let (mut given, mut withheld, mut is_told) = (Vec::new(), Vec::new(), false);
    loop {
        let next = page(shard, bookmark);
        given.extend(ids(&next.endings));
        withheld.extend(ids(&next.withheld));
        is_told |= next.gap == Some(Loss);
        bookmark = next.bookmark.to_string().parse().unwrap();
        if next.is_caught_up() {
            return (given, withheld, is_told, bookmark);
        }
    }
}

/// Snapshots with their memory go on in the same generation and term.
#[test]
fn a_reader_skips_nothing_of_a_branch_that_only_its_outcomes_tell_apart() {
    for (seen, unseen) in [(1, 1), (2, 5), (5, 2), (40, 3), (40, 29), (3, 40)] {
        for (is_archived, has_restarted) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let [mut lost, mut resumed] = copies();
            (0..seen).for_each(|_| _ = approve(&mut lost));
            resumed.wait(1);
            let due = Vec::from_iter((0..unseen).map(|_| approve(&mut resumed)));
            is_archived.then(|| resumed.restart());
            has_restarted.then(|| recover(&mut resumed, 2));
            let (given, _, is_told, _) = read_on(&mut resumed, lost.state.bookmark());
            assert!(is_told && given.ends_with(&due), "{seen}, {unseen}, {is_archived}");
        }
    }
}

#[test]
fn nor_does_a_list_of_what_has_opened_since() {
    for is_archived in [false, true] {
        let [mut lost, mut resumed] = copies();
        lost.wait(5000);
        approve(&mut lost);
        let (unseen, opened_ms) = (approve(&mut resumed), resumed.now);
        approve(&mut resumed);
        is_archived.then(|| resumed.restart());
        let since = locate(&mut resumed, lost.state.bookmark());
        assert_eq!(since.gap, Some(Loss));
        assert!(since.from_ms <= opened_ms && since.is_new(&unseen, opened_ms), "{since:?}");
    }
}

#[test]
fn such_a_branch_is_withheld_from_a_reader_that_began_on_the_other() {
    let [mut lost, mut resumed] = copies();
    let by_hand = approve(&mut resumed);
    lost.wait(5000);
    approve(&mut lost);
    let (given, withheld, _, place) = read_on(&mut resumed, lost.state.bookmark().starting_here());
    assert_eq!((given, withheld.last()), (vec![], Some(&by_hand)));
    resumed.wait(1);
    let due = approve(&mut resumed);
    assert_eq!(read_on(&mut resumed, place).0, [due]);
}

#[test]
fn a_rollback_of_disks_repeats_at_most_three_times_as_many_outcomes_as_it_took() {
    let [mut live] = copies();
    (1..150).for_each(|_| _ = approve(&mut live));
    for kept in (90..150).step_by(7) {
        let [mut old] = copies();
        (1..kept).for_each(|_| _ = approve(&mut old));
        old.restart();
        recover(&mut old, 2);
        let (again, _, is_told, _) = read_on(&mut old, live.state.bookmark());
        let most = if 150 - kept < 8 { 0 } else { 3 * (150 - kept) };
        assert!(is_told && again.len() <= most, "{} after {kept}", again.len());
    }
}

/// Resumed machines repeat a cursor's generation and count, so only its hash tells.
#[test]
fn a_cursor_of_one_such_branch_has_expired_on_the_other() {
    let [mut lost, mut resumed] = copies();
    let common = lost.state.cursor();
    lost.open('a').unwrap();
    resumed.wait(1);
    (0..2).for_each(|_| drop(resumed.open('a').unwrap()));
    let topic = Topic::Committee(resumed.name);
    for _and_from_a_checkpoint in 0..2 {
        let mut watch =
            |after| resumed.run(Request::Events { topic, after: Some(after), wait_ms: 0 });
        assert_eq!(watch(lost.state.cursor()), Err(Refusal::CursorExpired));
        let Ok(Reply::Events(page)) = watch(common) else { panic!("both have had this place") };
        assert_eq!(page.events.len(), 2);
        for (told, event) in (1..).zip(&page.events) {
            for after in [event.cursor, Cursor { hash: 0, ..event.cursor }] {
                let Ok(Reply::Events(rest)) = watch(after) else { panic!("{after:?} is its own") };
                assert_eq!(rest.events, page.events[told..]);
            }
        }
        let asked = stream::Subscription { after: Some(lost.state.cursor()), ..Default::default() };
        assert_eq!(resumed.run(Request::Notices(asked.into())), Err(Refusal::CursorExpired));
        resumed.restart();
    }
}

/// Past the bounds. A shard has gone back to outcome 100, and a reader had come to 150. In one execution that
/// reader has had all of the shard's outcomes, and in the other its branch had parted before the last two.
#[test]
fn after_a_loss_no_bookmark_tells_an_outcome_that_its_reader_has_had_from_one_that_is_new() {
    let [mut restored, mut same, mut parted] = copies();
    let mut had = [Vec::new(), Vec::new()];
    let kept = Vec::from_iter((2..=100).map(|_| approve(&mut restored)));
    for number in 2..=150 {
        if number == 99 {
            parted.wait(1);
        }
        had[0].push(approve(&mut same));
        had[1].push(approve(&mut parted));
    }
    recover(&mut restored, 2);
    let bookmarks = [same.state.bookmark(), parted.state.bookmark()];
    let checkable = bookmarks.map(|it| {
        Vec::from_iter(it.trail.strand.ladder.rungs().into_iter().filter(|it| it.0 <= 100))
    });
    assert_eq!(checkable[0], checkable[1]);
    let [first, second] = bookmarks.map(|it| read_on(&mut restored, it));
    assert!(first.2 && second.2, "both are told of the loss");
    assert_eq!(first.0, second.0);
    let last = kept.last().unwrap();
    assert!(first.0.contains(last) && had[0].contains(last) && !had[1].contains(last));
}

/// An executor's leave to pass gaps ends when a page takes it back.
#[test]
fn a_reader_sees_that_it_goes_back_although_resumed_machines_have_come_as_far_again() {
    let [mut live, mut resumed] = copies();
    approve(&mut live);
    resumed.wait(1);
    let other = approve(&mut resumed);
    let reached = live.state.bookmark();
    let back = page(&mut resumed, reached);
    assert_eq!((back.gap, back.bookmark.number), (Some(Loss), reached.number - 1));
    let next = page(&mut resumed, back.bookmark);
    assert_eq!((next.gap, ids(&next.endings)), (None, vec![other]));
}

#[test]
fn a_checkpoint_that_has_archived_nothing_leaves_no_gap_when_it_passes_the_retention() {
    let [mut shard] = copies();
    let before = shard.state.bookmark();
    shard.wait(1);
    approve(&mut shard);
    let mut draft = shard.draft([].into_iter());
    draft.ask_for_checkpoint(0);
    shard.log(draft).unwrap();
    for _ in 0..4 {
        shard.command(Command::Age { lived_ms: LIFE_MS, retention_ms: LIFE_MS });
        shard.wait(LIFE_MS);
    }
    assert!(shard.state.forgotten_before() > 0);
    let history = Request::History { committee: shard.name, after: None, limit: 10 };
    let Ok(Reply::Items(items)) = shard.run(history) else { panic!() };
    assert_eq!((items.decisions.len(), items.gaps), (2, Vec::new()));
    assert_eq!(locate(&mut shard, before).gap, None);
}
