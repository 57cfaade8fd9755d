//! Forks at level 7, whose ledgers have no hashes of a running generation's outcomes.
//!
//! Each pair of executions differs in one thing: the machines are copied just after an approval, or just before it.

use super::{MINUTE_MS, NEVER_MS};
use crate::items::Item;
use crate::script::{Script, signer};
use quorate_crypto::Hash;
use quorate_protocol::fleet::OLDEST_LEVEL;
use quorate_protocol::ledger::Record;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, Snapshot};
use quorate_store::{Disk, SimDisk, SimImage};
use std::sync::Arc;

/// What the side that is given up does after that approval.
#[derive(Clone, Copy, PartialEq)]
enum Abandoned {
    Restarts,
    Rotates,
    /// Its first rotation is in the kept ledger too. That came before the copy, or its requests reached both sides.
    RotatesTwice,
}

/// All that a salvage can go by.
#[derive(Debug, PartialEq)]
struct Evidence {
    kept_ledger: Vec<Record>,
    /// A hash of each file on the abandoned replicas' disks, which hold their logs and so their counts.
    abandoned_files: Vec<(String, Hash)>,
}

struct Execution {
    evidence: Evidence,
    /// How that approval reads in the end, and how the three do that came before it.
    outcome: Result<Outcome, Refusal>,
    earlier: [Result<Outcome, Refusal>; 3],
}

fn hash_files(image: &SimImage) -> impl Iterator<Item = (String, Hash)> {
    let disk = SimDisk::new(0);
    disk.restore(image);
    disk.files().into_iter().map(move |(path, size)| {
        let mut bytes = vec![0; size as usize];
        disk.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
        (path, Hash::of(&bytes))
    })
}

/// Every machine with its memory, and what they then had.
struct Memories {
    snapshots: Vec<Snapshot>,
    wall_ms: Millis,
    epoch: Arc<Epoch>,
    term: u64,
}

/// What members have signed beforehand, so that every execution has the same requests.
struct Requests {
    terms: Terms,
    /// Each takes up an entry of a log.
    spare: Vec<Item>,
}

impl Script {
    fn memories(&self) -> Memories {
        let (wall_ms, epoch) = (self.world.clocks(0).wall_ms, self.epoch.clone());
        Memories { snapshots: self.snapshots(), wall_ms, epoch, term: self.highest_term() }
    }

    fn highest_term(&self) -> u64 {
        self.world
            .ids()
            .filter_map(|id| self.world.replica(id, 0))
            .map(|it| it.term())
            .max()
            .unwrap()
    }

    /// A ledger notes terms. So this tries again if the resume has cost the shard an election.
    fn resume_with_clocks(&mut self, memories: &Memories) {
        self.epoch = memories.epoch.clone();
        for _ in 0..100 {
            // No resumed node is told that a connection of the last attempt has closed.
            self.world.ids().for_each(|id| self.world.kill(id));
            self.world.sleep(3000);
            let error_ms = memories.wall_ms as i64 - self.world.time_of_day() as i64;
            self.world.ids().for_each(|id| self.world.machine(id).clock_error_ms = error_ms);
            self.resume_all(&memories.snapshots);
            self.world.sleep(3000);
            if self.highest_term() == memories.term {
                return;
            }
        }
        panic!("every resume has led to an election");
    }

    /// Returns the vote for it.
    fn propose_on(&mut self, terms: Terms, mark: u64) -> Request {
        let (epoch, key) = (self.epoch.clone(), signer(&self.epoch));
        let mut config = epoch.config().clone();
        config.max_life_ms -= mark;
        let next = Arc::new(epoch.successor(config).unwrap());
        let proposal = Proposal { next, proposer: key.public_key(), terms };
        let vote = Vote::sign(Subject::Proposal, &epoch, proposal.id(), Choice::Approve, key);
        assert_eq!(self.send(0, Request::Propose(proposal.sign(key).into())), Ok(Outcome::Open));
        Request::Vote(vote)
    }

    /// A ledger notes the entry and the date of a rotation. So this goes back to the `memories` until the
    /// rotation with this `mark` has come at the entry and the date that are fixed for it.
    fn rotate_from(&mut self, memories: &Memories, requests: &Requests, mark: u64) {
        let (index, date_ms) = (50 * mark, requests.terms.submit_by_ms - MINUTE_MS + 15_000 * mark);
        let mut opens = 0;
        for attempt in 0..500 {
            self.resume_with_clocks(memories);
            for item in &requests.spare[100 * (mark as usize - 1)..][..opens as usize] {
                assert_eq!(self.send(0, item.request.clone()), Ok(Outcome::Open));
            }
            let vote = self.propose_on(requests.terms, mark);
            self.world.sleep(date_ms - self.world.clocks(0).wall_ms - attempt % 10);
            self.execute(0, vote);
            self.world.sleep(1000);
            let [.., before, Record::Link(link)] = &self.ledger()[..] else { panic!() };
            // Only the first mark of a term names its entry.
            let found = if let Record::Mark(entry) = before { entry.index } else { index };
            if (found, link.activated_ms()) == (index, Some(date_ms)) {
                return;
            }
            opens = (opens + index).saturating_sub(found);
        }
        panic!("no rotation has come at entry {index} and at {date_ms}");
    }

    fn ledger(&self) -> Vec<Record> {
        self.world.core(0).unwrap().witness().accepted(0).records(0, usize::MAX).unwrap()
    }
}

fn execute(is_before_the_copy: bool, abandoned: Abandoned, upgrades: bool) -> Execution {
    let mut scenario = Scenario { first_level: OLDEST_LEVEL, ..Scenario::calm(7, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.heal_after_ms) = (1000, NEVER_MS);
    let mut script = Script::new(scenario);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    let witness = script.others(&shard)[0];
    let past = [(); 3].map(|()| script.approved(0));
    let spare = Vec::from_iter((0..200).map(|_| script.sign_open(0, NEVER_MS)));
    let [item, other] = [(); 2].map(|()| script.sign_open(0, NEVER_MS));
    let Request::Open(open) = &item.request else { panic!() };
    let requests = Requests { terms: open.body.terms, spare };

    let before = script.memories();
    let approve = |script: &mut Script, item: &Item| {
        script.resume_with_clocks(&before);
        assert_eq!(script.send(0, item.request.clone()), Ok(Outcome::Open));
        assert_eq!(script.send(0, item.vote(Choice::Approve)), Ok(Outcome::Approved));
        if abandoned == Abandoned::RotatesTwice {
            script.rotate_from(&script.memories(), &requests, 1);
        }
        script.memories()
    };
    let after = approve(&mut script, &item);
    script.world.sleep(3000);
    if abandoned == Abandoned::Restarts {
        script.go_on((0, 1));
    } else {
        let vote = script.propose_on(requests.terms, 3);
        script.execute(0, vote);
    }
    script.world.sleep(3000);
    let disks = script.back_up(&shard);

    // The kept timeline runs on, which is all that an original and a resumed copy do.
    let kept = if is_before_the_copy { after } else { approve(&mut script, &other) };
    script.rotate_from(&kept, &requests, 2);
    // The clocks are put right, since the requests below are dated by the true time.
    all.iter().for_each(|id| script.world.machine(*id).clock_error_ms = 0);
    script.approved(witness);
    if upgrades {
        script.upgrade_in_turn(&all);
    }
    script.world.sleep(MINUTE_MS + 5000);

    let evidence = Evidence {
        kept_ledger: script.ledger(),
        abandoned_files: disks.iter().flat_map(|(_, image)| hash_files(image)).collect(),
    };
    script.meet(&disks, false);
    let outcome = script.outcome(witness, &item);
    Execution { evidence, outcome, earlier: past.map(|it| script.certify(witness, &it)) }
}

/// Both executions leave the same evidence, and so get the same answer.
fn assert_both_read(abandoned: Abandoned, outcome: Result<Outcome, Refusal>) {
    let both =
        [true, false].map(|is_before_the_copy| execute(is_before_the_copy, abandoned, false));
    assert_eq!(both[0].evidence, both[1].evidence);
    for it in both {
        assert_eq!(it.outcome, outcome);
        assert!(it.earlier.iter().all(|it| *it == outcome), "{:?}", it.earlier);
    }
}

/// Past the bounds. An approval of the abandoned side stands, since one from before the copy must.
#[test]
fn a_fork_at_level_7_is_judged_by_counts() {
    assert_both_read(Abandoned::Restarts, Ok(Outcome::Approved));
}

/// Past the bounds. An approval from before the copy is hidden, since one of the abandoned side must be.
#[test]
fn it_hides_earlier_decisions_if_both_sides_went_on_to_rotate_in_one_generation() {
    assert_both_read(Abandoned::Rotates, Err(Refusal::Interrupted));
}

/// Past the bounds. So a design could not keep even the decisions from before the last record that both have.
#[test]
fn a_rotation_that_both_ledgers_have_does_not_show_that_the_fork_came_after_it() {
    assert_both_read(Abandoned::RotatesTwice, Err(Refusal::Interrupted));
}

#[test]
fn the_first_record_after_the_upgrade_overrules_those_counts() {
    for (is_before_the_copy, outcome) in
        [(true, Ok(Outcome::Approved)), (false, Err(Refusal::Interrupted))]
    {
        let it = execute(is_before_the_copy, Abandoned::Restarts, true);
        assert_eq!((it.outcome, it.earlier), (outcome, [(); 3].map(|()| Ok(Outcome::Approved))));
    }
}

#[test]
#[should_panic(expected = "open bug K26: ")]
fn no_approval_stands_of_a_side_that_is_given_up() {
    let outcome = execute(false, Abandoned::Restarts, false).outcome;
    assert_eq!(outcome, Err(Refusal::Interrupted), "open bug K26: it stands");
}
