//! After a loss, a free reference opens nothing until its committee has rotated.

use crate::shard::{Shard, config, key};
use quorate_protocol::ledger::Ballot;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Adoption, Clocks, Command, Draft, FORMAT, Salvage, Salvaged};

fn generation(shard: &mut Shard) -> Generation {
    let reply = shard.run(Request::Committee { committee: shard.name });
    let Ok(Reply::Committee(view)) = reply else { panic!("{reply:?}") };
    view.generation
}

/// Opens a decision with this reference, unless it is held.
pub fn is_held(shard: &mut Shard, reference: &str) -> bool {
    let mut open = Open { reference: reference.parse().ok(), ..shard.opening('a').body };
    open.terms.generation = generation(shard);
    open.terms.generation_id = shard.generation_id();
    match shard.submit_open(&open.sign(key('a'))) {
        Ok(_) => false,
        Err(Refusal::OnHold { .. }) => true,
        Err(other) => panic!("{other}"),
    }
}

fn salvage(shard: &mut Shard) {
    let epochs = vec![shard.live()];
    let ledger = shard.state.ledger();
    let (witnessed, placement) = (ledger.head(), ledger.placement().clone());
    let salvage = Salvage {
        witnessed,
        rest: Salvaged { tail: Vec::new(), epochs },
        generation: 0,
        generation_id: None,
        generations: Vec::new(),
        placement: placement.clone(),
        roster_version: 0,
        roster: None,
    };
    shard.command(Command::Adopt(Box::new(Adoption {
        ballot: Ballot::default(),
        placement,
        found: witnessed.length,
        had_intact_quorum: false,
        had_wiped_replica: true,
        salvage: Some(salvage),
    })));
}

/// Restores the shard as it is, and does not start it.
fn restore(shard: &mut Shard) {
    let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now };
    shard.log(Draft::new(Clocks::default(), vec![restored]));
}

pub fn rotate(shard: &mut Shard) {
    rotate_to(shard, config("a", 1));
}

fn rotate_to(shard: &mut Shard, next: Config) {
    let live = shard.live();
    let (Request::Propose(signed), mut item) = shard.proposing(&live, 'a', next) else {
        unreachable!()
    };
    let mut proposal = signed.body;
    proposal.terms.generation = generation(shard);
    proposal.terms.generation_id = shard.generation_id();
    item.id = proposal.id();
    shard.run(Request::Propose(proposal.sign(key('a')).into())).unwrap();
    assert_eq!(shard.approve(&item, "a"), Outcome::Executed);
}

#[test]
fn a_salvage_under_format_3_holds_references_from_the_upgrade_on() {
    let mut shard = Shard::of_format(3, Limits::default(), config("a", 1));
    assert!(!is_held(&mut shard, "17"));
    salvage(&mut shard);
    assert!(!is_held(&mut shard, "18"), "an old log keeps its meaning");
    shard.restart();
    shard.format = FORMAT;
    assert!(is_held(&mut shard, "17"));
    shard.restart();
    assert!(is_held(&mut shard, "17"));
    rotate(&mut shard);
    assert!(!is_held(&mut shard, "19"));
}

#[test]
fn an_edit_of_the_policy_lifts_no_hold() {
    let mut shard = Shard::new("a", 1);
    salvage(&mut shard);
    let edited = |text: &str| crate::payments::under(text, config("a", 1));
    for next in [edited("first"), edited("second"), config("a", 1), edited("third")] {
        rotate_to(&mut shard, next);
        assert!(is_held(&mut shard, "17"));
    }
    rotate_to(&mut shard, edited("third"));
    assert!(!is_held(&mut shard, "17"));
}

#[test]
fn an_upgrade_holds_nothing_after_a_mere_restart_or_once_the_committee_has_rotated() {
    let rotated: fn(&mut Shard) = |shard| {
        salvage(shard);
        rotate(shard);
    };
    for past in [Shard::lose_power, rotated] {
        let mut shard = Shard::of_format(3, Limits::default(), config("a", 1));
        past(&mut shard);
        shard.format = FORMAT;
        assert!(!is_held(&mut shard, "17"));
    }
}

/// From format 4 on, a restored fleet has waited for its committee's word.
#[test]
fn a_restore_under_format_3_holds_references_from_the_upgrade_on() {
    // The formats of the restore, of its first start, and of the last start before the upgrade.
    for (formats, must_hold) in
        [([3, 3, 3], true), ([3, 3, 4], true), ([3, FORMAT, FORMAT], true), ([4, 4, 4], false)]
    {
        let mut shard = Shard::of_format(formats[0], Limits::default(), config("a", 1));
        restore(&mut shard);
        for format in [formats[1], formats[2], FORMAT] {
            shard.format = format;
            shard.lose_power();
        }
        shard.command(Command::CloseProving);
        assert_eq!(is_held(&mut shard, "17"), must_hold, "{formats:?}");
        rotate(&mut shard);
        assert!(!is_held(&mut shard, "18"));
    }
}

/// It looks like a restore of format 4, but its fleet is not on hold.
#[test]
fn a_restore_of_format_3_that_format_4_started_holds_references_while_proving_is_open() {
    let close: fn(&mut Shard) = |shard| shard.command(Command::CloseProving);
    for (give_word, lasts) in [(close, true), (rotate, false)] {
        let mut shard = Shard::of_format(3, Limits::default(), config("a", 1));
        rotate(&mut shard);
        restore(&mut shard);
        for format in [4, FORMAT] {
            shard.format = format;
            shard.lose_power();
        }
        assert!(is_held(&mut shard, "17"));
        give_word(&mut shard);
        shard.restart();
        assert!(!is_held(&mut shard, "18"));
        // A rotation before this looks just like one before the upgrade.
        shard.lose_power();
        assert_eq!(is_held(&mut shard, "19"), !lasts);
    }
}

#[test]
fn a_genesis_that_is_submitted_again_after_a_restore_of_format_3_has_its_references_held() {
    // The format of its first start, and whether that closed proving.
    for (format, is_closed) in [(3, false), (3, true), (4, false)] {
        let mut shard = Shard::of_format(3, Limits::default(), config("a", 1));
        restore(&mut shard);
        shard.format = format;
        shard.lose_power();
        if is_closed {
            shard.command(Command::CloseProving);
        }
        shard.format = FORMAT;
        shard.lose_power();
        shard.name = "later".parse().unwrap();
        let genesis = shard.first_epoch(shard.name, config("a", 1));
        shard.run(Request::Found(Link::found(genesis, [key('a')]).into())).unwrap();
        assert!(is_held(&mut shard, "17"));
        rotate(&mut shard);
        assert!(!is_held(&mut shard, "18"));
    }
}

/// The fleet's own hold covers it, and the shard hears a moment late that this is over.
#[test]
fn a_restore_that_has_put_the_fleet_on_hold_holds_no_references() {
    let mut shard = Shard::new("a", 1);
    restore(&mut shard);
    shard.lose_power();
    shard.command(Command::Hold { closed_by_ms: None });
    assert!(!is_held(&mut shard, "17"));
}

#[test]
fn a_hold_of_format_4_outlives_the_upgrade_and_one_that_was_lifted_stays_so() {
    for has_rotated in [false, true] {
        let mut shard = Shard::of_format(4, Limits::default(), config("a", 1));
        salvage(&mut shard);
        if has_rotated {
            rotate(&mut shard);
        }
        shard.lose_power();
        shard.restart();
        shard.format = FORMAT;
        assert_eq!(is_held(&mut shard, "17"), !has_rotated);
    }
}

#[test]
fn a_rotation_that_was_proposed_before_a_history_was_lost_lifts_no_hold() {
    let mut shard = Shard::new("a", 1);
    assert!(!is_held(&mut shard, "17"));
    let earlier = shard.propose('a', config("a", 1)).unwrap();
    shard.command(Command::HistoryLost { through: shard.state.progress().index });
    assert_eq!(shard.approve(&earlier, "a"), Outcome::Executed);
    assert!(is_held(&mut shard, "18"));
    rotate(&mut shard);
    assert!(!is_held(&mut shard, "18"));
}

#[test]
fn a_history_that_is_lost_up_to_before_the_first_reference_holds_nothing() {
    let mut shard = Shard::new("a", 1);
    let through = shard.state.progress().index;
    assert!(!is_held(&mut shard, "17"));
    shard.command(Command::HistoryLost { through });
    assert!(!is_held(&mut shard, "18"));
}

#[test]
fn a_rotation_under_format_4_frees_no_reference_that_a_restore_of_format_3_lost() {
    let mut shard = Shard::of_format(3, Limits::default(), config("a", 1));
    restore(&mut shard);
    shard.format = 4;
    shard.lose_power();
    rotate(&mut shard);
    shard.format = FORMAT;
    shard.lose_power();
    assert!(is_held(&mut shard, "17"), "a rotation from before any hold ended it");
    rotate(&mut shard);
    assert!(!is_held(&mut shard, "18"));
}
