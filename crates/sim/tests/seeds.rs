//! A quick, fixed share of the seeds. The `seeds` example runs any number.

use quorate_sim::{Summary, simulate};

/// What every hundred seeds must meet, or the checker has had nothing to judge.
const EXPECTED: &[(&str, &str)] = &[
    ("outcomes", "Approved Rejected Withdrawn Expired Executed Stale Interrupted Vetoed"),
    ("refusals", "AlreadyVoted BadSignature CursorExpired DecisionEnded Frozen Interrupted"),
    ("refusals", "LimitReached NoSuchItem NotAVoter NotAnOpener NotTheAuthor PastRetention"),
    ("refusals", "ProposalEnded Stale TooFarAhead TooLate WrongEpoch AlreadyApproved"),
    ("runs", "rotten_bits rewinds"),
    ("ailments", "Death Pause Cut Wipe"),
    ("unknowns", "Unsettled"),
    ("orders", "ChangeRoster SetRetention WriteOff Rebuild"),
    ("upsets", "Restart Loss FleetLoss Clocks"),
];

fn run(seeds: std::ops::Range<u64>) {
    let mut total = Summary::default();
    for seed in seeds {
        eprintln!("seed {seed}");
        total.merge(simulate(seed));
    }
    for (kind, names) in EXPECTED {
        for name in names.split(' ') {
            assert!(total.get(kind, name) > 0, "{name} is not among the {kind}:\n{total}");
        }
    }
}

#[test]
fn seeds_from_0() {
    run(0..100);
}

#[test]
fn seeds_from_100() {
    run(100..200);
}

#[test]
fn seeds_from_200() {
    run(200..300);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(simulate(seed), simulate(seed));
    }
}
