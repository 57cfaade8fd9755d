//! Promise G, against a thief who is the relay and the network, and has one key of the vaults.
//!
//! The nodes are the shipped ones, in the simulator, and the gate is the shipped one on a real record. A seed
//! draws what the members do, what the thief shows the gate and when, and the faults: the gate dies at each of
//! its steps, its clock steps, its record is lost or put back, and the fleet loses power, is rolled back or is restored.
//! `judge` decodes every transaction that leaves the gate, and holds it to what really happened.
//! In `relayed` the relay is the shipped one, and the Ethereum node is the enemy.
//!
//! `THIEF_SEEDS=1000` runs more seeds, and `THIEF_FIRST=17` begins with another.

mod chain;
mod fleet;
mod judge;
mod machine;
mod office;
mod relayed;
#[path = "../../../sim/tests/scripts/script.rs"]
mod script;
mod story;

use std::collections::BTreeMap;
use story::Story;

/// Each of these must have happened in some run, or the seeds have stopped reaching it.
const CASES: [&str; 27] = [
    "paid the coin",
    "paid a token",
    "paid after a wait",
    "paid after a restore",
    "paid after a rollback",
    "paid after a lost record",
    "raised a fee",
    "raised a cap",
    "a limit kept a cap",
    "a revoked key's vote was kept",
    "rejected",
    "never",
    "never after a restart",
    "unknown",
    "lost the record and the fleet's data",
    "kept a vote through a revocation",
    "forged a receipt",
    "held by a limit",
    "stopped",
    "died before its commit",
    "died at a vote or a voucher",
    "died after its commit",
    "refused an old record",
    "reopened a stop that read interrupted",
    "stopped a forgotten reference",
    "outlived lost approvals",
    "outlived fast clocks",
];

fn seeds() -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("THIEF_FIRST", 0);
    first..first + number("THIEF_SEEDS", 64)
}

#[test]
fn a_thief_gets_nothing_paid_that_the_members_and_the_policy_do_not_allow() {
    let mut reached = BTreeMap::<_, u64>::new();
    for seed in seeds() {
        println!("seed {seed}");
        for case in Story::new(seed).run() {
            *reached.entry(case).or_default() += 1;
        }
    }
    println!("{reached:?}");
    let missed = Vec::from_iter(CASES.iter().filter(|it| !reached.contains_key(*it)));
    assert!(missed.is_empty() || seeds().count() < 64, "no seed reached {missed:?}");
}
