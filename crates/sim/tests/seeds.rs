//! A quick, fixed share of the seeds. The `seeds` example runs any number.

use quorate_sim::{
    FIRST_SEED_FROM_LEVEL_8, FIRST_SEED_WITH_A_SHELF, FIRST_SEED_WITH_LOST_PACKS,
    FIRST_SEED_WITH_TRAPS, Losses, Theme, kinds_of_fault, scenario_of, simulate, simulate_all,
    theme_of,
};

/// What these seeds must meet, or the checker has had nothing to judge.
const EXPECTED: &[(&str, &str)] = &[
    ("outcomes", "Approved Rejected Withdrawn Expired Executed Stale Interrupted Vetoed"),
    ("refusals", "AlreadyVoted BadSignature CursorExpired DecisionEnded Frozen Interrupted"),
    ("refusals", "LimitReached NoSuchItem NotAVoter NotAnOpener NotTheAuthor PastRetention"),
    ("refusals", "ProposalEnded Stale TooFarAhead TooLate WrongEpoch AlreadyApproved"),
    ("refusals", "ReferenceTaken WrongRule"),
    ("ruled", "Approved Rejected"),
    ("runs", "rotten_bits rewinds collected found_by_reference invitations restores"),
    ("runs", "untrue_write_offs grown_fleets fleet_rotations retired_orders"),
    ("outcomes", "Barred"),
    ("refusals", "Reported"),
    ("runs", "cutoffs stops rival_pardons stopped"),
    ("runs", "held_requests fatal_zones failed_reads lost_foundings_refused deferred_votes"),
    ("given_up", "contradicted forked"),
    ("clearances", "Clear Frozen Revoked"),
    ("modes", "paced dozing sealing spaced_syncs stand_ins"),
    ("upgrades", "open finished"),
    ("proofs", "taken"),
    ("runs", "encoded_invitations"),
    ("vettings", "alone by_peers beside_a_dead_node labelled"),
    ("unknowns", "Unsettled NotAdmitted"),
    ("orders", "ChangeRoster SetRetention SetLeadingZones WriteOff Rebuild Resume Revive"),
    ("orders_amid_faults", "WriteOff Rebuild"),
    ("feed_gaps", "Loss Restart Retention"),
    ("dates", "early Loss Restart Retention"),
    ("readers", "losses withheld"),
    ("runs", "wrong_clocks_at_losses replaced_leaders_woken bare_majorities unmounted_shards"),
    ("modes", "excusing"),
    ("runs", "power_cuts_without_an_excused_node excused_nodes_overruled"),
    ("verdicts", "Own Empty Older Another"),
    ("late_orders", "void finished"),
    ("upsets", "Restart Loss FleetLoss Clocks SplitClocks"),
];

/// Some of that is rare, and every change of the code shifts which seeds meet it. So further seeds are
/// run, this many at a time, until all has been met. Every one of them must pass too.
const MORE_AT_ONCE: usize = 12;
const LAST_SEED: u64 = 3000;

#[test]
fn three_hundred_seeds_pass_and_meet_everything() {
    // Nor do they always give up a timeline in both ways.
    let forks = (1000..).filter(|seed| theme_of(*seed) == Some(Theme::Timelines)).take(25);
    let (mut total, failed) = simulate_all((0..300).chain(forks), 3);
    assert_eq!(failed, [0; 0], "these seeds failed");
    let listed =
        EXPECTED.iter().flat_map(|(kind, names)| names.split(' ').map(|it| (*kind, it.into())));
    let mut further = 300..LAST_SEED;
    for (kind, name) in listed.chain(kinds_of_fault()) {
        let may_meet_it = |seed: &u64| {
            let scenario = scenario_of(*seed);
            kind != "orders_amid_faults"
                || scenario.is_attended && scenario.losses == Losses::OfTheFleet
        };
        while total.get(kind, &name) == 0 {
            assert!(!further.is_empty(), "{name} is not among the {kind}:\n{total}");
            let seeds = further.by_ref().filter(may_meet_it).take(MORE_AT_ONCE);
            let (more, failed) = simulate_all(seeds, 3);
            assert_eq!(failed, [0; 0], "these seeds failed");
            total.merge(more);
        }
    }
}

#[test]
fn sixty_seeds_with_a_shelf_pass_and_meet_everything() {
    let (total, failed) = simulate_all((FIRST_SEED_WITH_A_SHELF..).take(60), 3);
    assert_eq!(failed, [0; 0], "these seeds failed");
    for name in "Down Emptied Altered unreadable Swapped DropsPuts packs mended fetches".split(' ')
    {
        assert!(total.get("shelf", name) > 0, "{name} is not among the shelf's counts:\n{total}");
    }
}

#[test]
fn seeds_with_a_shelf_amid_damage_and_lost_packs_lose_no_last_copy() {
    let (total, failed) = simulate_all((FIRST_SEED_WITH_LOST_PACKS..).take(30), 3);
    assert_eq!(failed, [0; 0], "these seeds failed");
    for name in ["lost_in_both", "smashed_bases", "smashed_entries"] {
        assert!(total.get("shelf", name) > 0, "{name} is not among the shelf's counts:\n{total}");
    }
}

#[test]
fn seeds_with_traps_pass_and_meet_each_several_times() {
    let (mut total, mut seeds) = (quorate_sim::Summary::default(), FIRST_SEED_WITH_TRAPS..);
    for (kind, name, times) in [
        ("foreign", "withheld", 2),
        ("foreign", "compared", 10),
        ("deferrals", "Clear", 1),
        ("deferrals", "Revoked", 1),
        ("verdicts", "Mixed", 20),
        ("runs", "crashes_after_rolls", 10),
    ] {
        while total.get(kind, name) < times {
            assert!(seeds.start < FIRST_SEED_WITH_TRAPS + LAST_SEED, "too few {name}:\n{total}");
            let (more, failed) = simulate_all(seeds.by_ref().take(MORE_AT_ONCE), 3);
            assert_eq!(failed, [0; 0], "these seeds failed");
            total.merge(more);
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..10).chain((FIRST_SEED_WITH_TRAPS..).take(4)) {
        assert_eq!(simulate(seed), simulate(seed));
    }
}

#[test]
fn seeds_that_upgrade_from_level_8_pass_and_finish_it() {
    let (mut finished, mut seeds) = (0, FIRST_SEED_FROM_LEVEL_8..);
    while finished < 3 {
        assert!(seeds.start < FIRST_SEED_FROM_LEVEL_8 + LAST_SEED, "too few finished it");
        let (more, failed) = simulate_all(seeds.by_ref().take(MORE_AT_ONCE), 3);
        assert_eq!(failed, [0; 0], "these seeds failed");
        finished += more.get("upgrades", "finished_from_8");
    }
}
