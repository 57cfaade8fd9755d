//! The feed assumes no more of the archive's parts than the store promises, and inboxes miss no rotation.

use crate::shard::{LIFE_MS, Shard, config, key};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Notices, Owed, Subscription};
use quorate_protocol::{
    Answer, Choice, Config, Id, Limits, Member, Prefixes, Proposal, Reply, Request, Unknown,
};
use quorate_shard::state::{Answering, Clocks, Command, Room};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// A dozen checkpoints, some with no outcome. Returns the decisions in the order of their numbers.
fn archiving() -> (Shard, Vec<Id>) {
    archiving_on(Shard::new("a", 1))
}

fn archiving_on(mut shard: Shard) -> (Shard, Vec<Id>) {
    let mut decided = Vec::new();
    for count in [0, 3, 1, 0, 0, 5, 2, 4, 0, 1, 6, 2] {
        for _ in 0..count {
            let item = shard.open('a').unwrap();
            shard.vote(&item, 'a', Choice::Approve).unwrap();
            decided.push(item.id);
        }
        shard.restart();
    }
    (shard, decided)
}

fn page(shard: &Shard, after: Option<u64>) -> Answer {
    let after = after.map(|number| Bookmark { number, ..shard.state.bookmark() });
    shard.answer(&Request::Outcomes(FeedQuery { after, ..FeedQuery::default() }.into())).unwrap()
}

#[test]
fn no_layout_of_the_archive_hides_an_outcome_or_a_gap() {
    let (mut shard, decided) = archiving();
    let written = shard.disk.parts.clone();
    let records = Vec::from_iter(written.iter().flat_map(|(_, records)| records.clone()));
    for seed in 0..2000 {
        let (mut rng, mut parts) = (SmallRng::seed_from_u64(seed), written.clone());
        shard.disk.is_trimmed = rng.random();
        parts.drain(..usize::from(shard.disk.is_trimmed) * rng.random_range(0..=parts.len()));
        let dropped = (records.len() - parts.iter().map(|it| it.1.len()).sum::<usize>()) as u64;
        parts.dedup_by(|later, kept| {
            let is_merged = rng.random_ratio(1, 4);
            if is_merged {
                kept.0 = later.0;
                kept.1.append(&mut later.1);
            }
            is_merged
        });
        for (_, own) in &mut parts {
            let strays = *[0, 0, 1, 3, 10].choose(&mut rng).unwrap();
            own.extend(records.choose_multiple(&mut rng, strays).cloned());
            own.shuffle(&mut rng);
        }
        shard.disk.parts = parts;
        (0..2).for_each(|_| assert!(shard.state.sweep_cache()));

        let mut after = rng.random::<bool>().then(|| rng.random_range(0..decided.len() as u64));
        while after < Some(decided.len() as u64) {
            let Ok(Reply::Outcomes(page)) = page(&shard, after) else { panic!("seed {seed}") };
            let (from, last) = (after.unwrap_or(0), page.bookmark.number);
            // A stray copy of a dropped outcome may be given or not.
            let skipped_to = last - page.endings.len() as u64;
            assert!(from < last && (from..=from.max(dropped)).contains(&skipped_to), "seed {seed}");
            let due = (skipped_to + 1..=last).map(|it| (it, decided[it as usize - 1]));
            assert!(page.endings.iter().map(|it| (it.number, it.id)).eq(due), "seed {seed}");
            let has_missed = after.is_some() && skipped_to > from;
            assert_eq!(page.gap, has_missed.then_some(GapCause::Retention), "seed {seed}");
            after = Some(page.bookmark.number);
        }
    }
}

#[test]
fn an_outcome_that_is_missing_for_no_reason_is_reported_and_not_skipped() {
    for (missing, after) in [(1, None), (5, Some(4)), (24, Some(23))] {
        let (mut shard, decided) = archiving();
        for (_, records) in &mut shard.disk.parts {
            records.retain(|(_, id, _)| *id != decided[missing as usize - 1]);
        }
        assert_eq!(page(&shard, after), Err(Unknown::Busy.into()));
        assert_eq!(shard.disk.lacked.get(), Some(missing));
    }
}

#[test]
fn a_retention_excuses_no_outcome_that_follows_one_which_it_keeps() {
    for (missing, is_trimmed) in [(26, false), (26, true), (27, true), (28, true)] {
        let (mut shard, mut decided) = archiving();
        for _ in 0..4 {
            shard.wait(LIFE_MS);
            shard.command(Command::Age { lived_ms: LIFE_MS, retention_ms: LIFE_MS });
        }
        assert!(shard.state.forgotten_before() > 0);
        let dropped = Vec::from_iter(shard.disk.parts.drain(..).flat_map(|(_, records)| records));
        for _ in 0..2 {
            for _ in 0..2 {
                let item = shard.open('a').unwrap();
                shard.vote(&item, 'a', Choice::Approve).unwrap();
                decided.push(item.id);
            }
            shard.restart();
        }
        shard.disk.is_trimmed = is_trimmed;
        shard.disk.parts[0].1.push(dropped[0].clone());
        for (_, records) in &mut shard.disk.parts {
            records.retain(|(_, id, _)| *id != decided[missing as usize - 1]);
        }
        // A stray copy of a dropped outcome does not make a true gap an error.
        let Ok(Reply::Outcomes(first)) = page(&shard, Some(10)) else { panic!("no page") };
        assert_eq!((first.gap, first.endings[0].number), (Some(GapCause::Retention), 25));
        assert_eq!(page(&shard, Some(missing - 1)), Err(Unknown::Busy.into()));
        assert_eq!(shard.disk.lacked.get(), Some(missing));
    }
}

#[test]
fn nor_does_it_excuse_the_oldest_outcome_that_it_keeps() {
    assert_eq!(page_without_the_oldest_outcome(Shard::new("a", 1)), Err(Unknown::Busy.into()));
}

/// Level 6 did not note which outcome was the last that the retention dropped. So a reader is told of a gap
/// whether the retention or a fault has taken the outcome that it lacks, and is told the same cause.
#[test]
fn below_level_7_the_loss_of_the_oldest_outcome_reads_like_its_retention() {
    let of_level_6 = || Shard::of_format(6, Limits::default(), crate::shard::config("a", 1));
    let (mut aged, _) = archiving_on(of_level_6());
    age_out(&mut aged);
    for answer in [page(&aged, Some(23)), page_without_the_oldest_outcome(of_level_6())] {
        let Ok(Reply::Outcomes(page)) = answer else { panic!("{answer:?}") };
        assert_eq!(page.gap, Some(GapCause::Retention));
    }
}

/// Lets the retention drop all that is archived.
fn age_out(shard: &mut Shard) {
    for _ in 0..4 {
        shard.wait(LIFE_MS);
        shard.command(Command::Age { lived_ms: LIFE_MS, retention_ms: LIFE_MS });
    }
    shard.disk.parts.clear();
}

fn page_without_the_oldest_outcome(shard: Shard) -> Answer {
    let (mut shard, _) = archiving_on(shard);
    age_out(&mut shard);
    let [oldest, _] = [(); 2].map(|()| {
        let item = shard.open('a').unwrap();
        shard.vote(&item, 'a', Choice::Approve).unwrap();
        item.id
    });
    shard.restart();
    shard.disk.parts[0].1.retain(|(_, id, _)| *id != oldest);
    page(&shard, Some(24))
}

/// The first page for a new inbox stream of `who`, and how much of the ledger it waits for.
fn join(shard: &Shard, who: char) -> (Box<Notices>, u64) {
    let asked = Subscription { joining: vec![key(who).public_key()], ..<_>::default() };
    let request = Request::Notices(asked.into());
    let answering = shard.state.answer(&request, &Prefixes::ALL, Clocks::at(shard.now));
    let Answering::Done(gated) = answering else { panic!("it needs no reader") };
    let Ok(Reply::Notices(page)) = gated.answer else { panic!("no page") };
    (page, gated.reveals)
}

/// With the length of the ledger before the rotation, which is unwitnessed.
fn removing_b() -> (Shard, u64) {
    let mut shard = Shard::new("ab", 2);
    let removal = shard.propose('a', config("a", 1)).unwrap();
    shard.approve(&removal, "a");
    let before = shard.state.ledger().head().length;
    assert_eq!(shard.approve(&removal, "b"), Outcome::Executed);
    (shard, before)
}

#[test]
fn a_page_that_leaves_out_a_removed_key_waits_until_the_removal_is_witnessed() {
    let (shard, before) = removing_b();
    assert!(join(&shard, 'b').1 > before);
    assert!(join(&shard, 'c').1 <= before);
}

#[test]
fn while_its_removal_waits_for_the_fleet_a_key_is_owed_the_epoch() {
    let (mut shard, before) = removing_b();
    shard.state.set_stalled_at(Some(before));
    let (page, reveals) = join(&shard, 'b');
    assert!(reveals <= before && page.standing.iter().all(|it| it.notice.is_none()));
    assert_eq!(Vec::from_iter(page.standing.iter().map(|it| it.owed)), [Owed::EPOCH]);
    assert_eq!(join(&shard, 'c').0.standing, []);

    // A later rotation does not concern it.
    let before = shard.state.ledger().head().length;
    shard.rotate(config("a", 1));
    shard.state.set_stalled_at(Some(before));
    assert_eq!(join(&shard, 'b').0.standing, []);
}

#[test]
fn a_rotation_whose_rivals_hold_many_megabytes_expires_no_cursor_that_is_a_few_events_behind() {
    let stranger = |nth: u16| {
        let key = SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0).public_key();
        Member::voter(format!("s{nth}").parse().unwrap(), key)
    };
    let members = String::from_iter('a'..='z');
    let (mut shard, mut large) = (Shard::new(&members, 14), config(&members, 14));
    large.members.extend((0..974).map(stranger));
    let large = Config::new(large.members, 501);
    for by in members.repeat(3).chars() {
        let (live, proposer) = (shard.live(), key(by));
        let (next, terms) = (live.successor(large.clone()).unwrap().into(), shard.terms());
        let rival = Proposal { next, proposer: proposer.public_key(), terms }.sign(proposer);
        shard.run_unchecked(&Request::Propose(rival.into())).unwrap().unwrap();
    }
    let cursor = shard.state.cursor();
    shard.rotate(config("a", 1));
    shard.open('a').unwrap();
    assert!(shard.state.events_after(cursor).is_ok(), "the rotation has expired the cursor");
}

#[test]
fn a_rotation_with_many_rivals_expires_no_recent_cursor_on_a_small_node() {
    let member =
        |who| Member::voter(format!("m{}", who as u8).parse().unwrap(), key(who).public_key());
    let all = Config::new(('A'..='z').map(member).collect(), 1);
    let mut shard = Shard::with(Limits::default(), all.clone());
    let rivals = Vec::from_iter(('A'..='z').map(|by| shard.propose(by, all.clone()).unwrap()));
    shard.state.set_room(Room { witnessed_bytes: 1 << 20, ..Room::default() });
    let cursor = shard.state.cursor();
    assert!(('A'..='z').any(|by| shard.approve(&rivals[0], &by.to_string()) == Outcome::Executed));
    assert!(shard.state.events_after(cursor).is_ok(), "its own entry has expired the cursor");

    let checkpoint = |shard: &mut Shard| {
        let mut draft = shard.draft([].into_iter());
        draft.ask_for_checkpoint(shard.state.outcomes());
        shard.log(draft).expect("the entry asks for one");
    };
    checkpoint(&mut shard);
    assert!(shard.state.events_after(cursor).is_ok(), "a checkpoint just after it has");
    shard.open('a').unwrap();
    assert!(shard.state.events_after(cursor).is_ok(), "the next event has");
    checkpoint(&mut shard);
    assert!(shard.state.events_after(cursor).is_err(), "the rivals' epochs are kept for good");
}
