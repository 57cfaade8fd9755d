//! Revocations from before level 7. Nobody searches the history here, as if it could not be read.

use crate::reports::*;
use crate::shard::{Shard, config};
use quorate_protocol::reply::{Outcome, Revocation};
use quorate_protocol::*;
use quorate_shard::state::FORMAT;

/// `a` and `b` approve the revocation of `c`, either in one proposal or each in its own. The first is vetoed,
/// and a rotation then drops the safeguards.
fn cut_short(format: u8, has_quorum: bool) -> Shard {
    let mut shard = Shard::of_format(format, Limits::default(), locked(config("abc", 2)));
    let [first, second] =
        ['a', 'b'].map(|by| shard.propose(by, revoking("c", locked(config("ab", 2)))).unwrap());
    shard.approve(&first, "a");
    shard.approve(if has_quorum { &first } else { &second }, "b");
    let Reply::Proposal(view) = shard.read(&first) else { panic!("it is no proposal") };
    assert_eq!(view.tally.old_weight >= view.tally.old_needed, has_quorum);
    "ac".chars().for_each(|by| _ = shard.vote(&first, by, Choice::Veto).unwrap());
    let rival = shard.propose('a', config("abc", 2)).unwrap();
    shard.approve(&rival, "ab");
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&rival), Outcome::Executed);
    shard
}

/// The ledger is all that the loss of a shard leaves. See "Revocations from before level 7" in `docs/promises.md`.
#[test]
fn a_quorum_leaves_the_ledger_that_two_lone_proposers_do_and_before_level_6_that_has_no_report() {
    for (format, has_reports) in [(5, false), (6, true)] {
        let [loners, quorum] = [false, true].map(|it| cut_short(format, it).state);
        assert_eq!(loners.ledger().head(), quorum.ledger().head());
        let mut shard = cut_short(format, true);
        assert_eq!(!standing(&mut shard).keys.is_empty(), has_reports);
    }
}

#[test]
fn an_unsearched_committee_clears_nothing_but_decides_and_rotates_and_a_pardon_of_the_loss_ends_that()
 {
    let mut shard = cut_short(6, true);
    shard.format = FORMAT;
    shard.wait(0);
    let loot = shard.open('c').unwrap();
    assert_eq!(shard.approve(&loot, "ac"), Outcome::Approved);
    for keys in [suspects("c"), vec![Suspect::LOST]] {
        shard.restart();
        assert_eq!(revocation(&mut shard), Some(Revocation::Unknown));
        assert_eq!(shard.tally(&loot).clearance, Some(Clearance::Frozen));
        let item = pardon(&mut shard, keys, config("abc", 2)).unwrap();
        assert_eq!(shard.approve(&item, "ab"), Outcome::Executed);
    }
    assert_eq!(shard.tally(&loot).clearance, Some(Clearance::Clear));
}

#[test]
fn a_committee_that_has_never_had_a_report_waits_for_no_search() {
    let mut shard = Shard::of_format(6, Limits::default(), locked(config("abc", 2)));
    shard.format = FORMAT;
    shard.wait(0);
    assert_eq!(revocation(&mut shard), None);
}

#[test]
#[should_panic(expected = "open bug K30")]
fn a_revocation_from_before_level_6_leaves_the_ledger_something_to_hold_by() {
    let mut shard = cut_short(5, true);
    assert!(!standing(&mut shard).keys.is_empty(), "open bug K30: only its proposal tells of it");
}
