//! Races the state against a model that keeps everything and recounts at every question.

use crate::shard::{Item, LIFE_MS, Shard, config, unstamped};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Config, Millis};
use std::collections::BTreeMap;

/// Each member's weight, and the signing threshold.
#[derive(Debug, Clone)]
struct Seats(BTreeMap<char, u32>, u32);

impl Seats {
    fn weight(&self, counts: impl Fn(char) -> bool) -> u32 {
        self.0.iter().filter(|(who, _)| counts(**who)).map(|(_, weight)| weight).sum()
    }

    fn can_rotate(&self, counts: impl Fn(char) -> bool) -> bool {
        let weight = self.weight(counts);
        weight >= self.1 && 2 * weight > self.weight(|_| true)
    }

    fn config(&self) -> Config {
        let mut members = config(&String::from_iter(self.0.keys()), 1).members;
        members
            .iter_mut()
            .zip(self.0.values())
            .for_each(|(member, weight)| member.weight = *weight as u16);
        Config::new(members, self.1)
    }
}

#[derive(Debug, Clone)]
enum Step {
    Open(char),
    Propose(char, Seats),
    /// Counts back from the newest item.
    Vote(usize, char, Choice),
    Wait(Millis),
    Restart,
}

struct Modelled {
    item: Item,
    author: char,
    epoch: usize,
    next: Option<Seats>,
    deadline: Millis,
    votes: BTreeMap<char, Choice>,
    outcome: Outcome,
}

impl Modelled {
    fn recount(&self, seats: &Seats) -> Outcome {
        let passes = |counts: &dyn Fn(char) -> bool| match &self.next {
            None => seats.weight(counts) >= seats.1,
            Some(next) => {
                let consented = next.0.keys().all(|who| seats.0.contains_key(who) || counts(*who));
                seats.can_rotate(counts) && next.can_rotate(counts) && consented
            }
        };
        match (passes(&|who| self.votes.get(&who) == Some(&Choice::Approve)), &self.next) {
            (true, None) => Outcome::Approved,
            (true, Some(_)) => Outcome::Executed,
            _ if passes(&|who| self.votes.get(&who) != Some(&Choice::Reject)) => Outcome::Open,
            _ => Outcome::Rejected,
        }
    }
}

fn seats() -> impl Strategy<Value = Seats> {
    let weights = prop::collection::btree_map(prop::char::range('a', 'd'), 1..3u32, 1..4);
    (weights, 0..6u32).prop_map(|(weights, pick)| {
        Seats(weights.clone(), 1 + pick % weights.values().sum::<u32>())
    })
}

fn step() -> impl Strategy<Value = Step> {
    let who = || prop::char::range('a', 'd');
    let choice = prop_oneof![12 => Just(Choice::Approve), 2 => Just(Choice::Reject), 1 => Just(Choice::Withdraw)];
    prop_oneof![
        2 => who().prop_map(Step::Open),
        3 => (who(), seats()).prop_map(|(by, next)| Step::Propose(by, next)),
        24 => (0..3usize, who(), choice).prop_map(|(back, by, choice)| Step::Vote(back, by, choice)),
        1 => (0..LIFE_MS).prop_map(Step::Wait),
        1 => Just(Step::Restart),
    ]
}

fn race(first: Seats, steps: Vec<Step>) {
    let mut shard = Shard::with(Default::default(), first.config());
    let (mut epochs, mut items) = (vec![first], Vec::<Modelled>::new());
    for step in steps {
        let (epoch, deadline) = (epochs.len() - 1, shard.now + LIFE_MS);
        let mut start = |result: Result<Item, _>, author, next| {
            assert_eq!(result.is_ok(), epochs[epoch].0.contains_key(&author));
            let (votes, outcome) = (BTreeMap::new(), Outcome::Open);
            items.extend(result.map(|item| Modelled {
                item,
                author,
                epoch,
                next,
                deadline,
                votes,
                outcome,
            }));
        };
        match step {
            Step::Open(by) => start(shard.open(by), by, None),
            Step::Propose(by, next) => start(shard.propose(by, next.config()), by, Some(next)),
            Step::Wait(span) => shard.wait(span),
            Step::Restart => shard.restart(),
            Step::Vote(back, by, choice) => {
                let Some(it) = items.iter_mut().nth_back(back) else { continue };
                let _ = shard.vote(&it.item, by, choice);
                if it.outcome == Outcome::Open && choice != Choice::Withdraw {
                    it.votes.entry(by).or_insert(choice);
                    it.outcome = it.recount(&epochs[it.epoch]);
                    epochs.extend(it.next.clone().filter(|_| it.outcome == Outcome::Executed));
                } else if it.outcome == Outcome::Open && by == it.author {
                    it.outcome = Outcome::Withdrawn;
                }
            }
        }
        for it in &mut items {
            if it.outcome == Outcome::Open && it.next.is_some() && it.epoch + 1 < epochs.len() {
                it.outcome = Outcome::Stale;
            } else if it.outcome == Outcome::Open && shard.now >= it.deadline {
                it.outcome = Outcome::Expired;
            }
            assert_eq!(shard.outcome(&it.item), it.outcome);
        }
        let live = shard.live();
        assert_eq!(
            (live.number() as usize, unstamped(&live)),
            (epochs.len(), epochs[epochs.len() - 1].config())
        );
    }
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()), Ok(shard.live()));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7), failure_persistence: None, ..Default::default() })]

    #[test]
    fn the_book_agrees_with_a_naive_model(first in seats(), steps in prop::collection::vec(step(), 0..120)) {
        race(first, steps);
    }
}
