//! What arrives when, for the whole workload. Every lane draws the same stream.

use crate::draw::{Rule, Zipf};
use crate::workload::Phase;
use crate::{Micros, Workload, micros};
use rand::{Rng, rngs::SmallRng};
use rand_distr::Exp1;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Arrival {
    /// From the start of the workload.
    pub due: Micros,
    pub committee: u32,
    pub what: What,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum What {
    Decision,
    /// Reads are numbered, so that lanes can share them out without talking.
    Read(u64),
    Round(Round),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Round {
    pub proposals: u32,
    /// Replaces the committee's rule.
    pub rule: Option<Rule>,
    pub reception: Reception,
}

/// What the members do about a round's proposals.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Reception {
    Approved,
    VotedDown,
    /// They approve, and under a time lock every voter vetoes halfway through the wait.
    Vetoed,
}

pub struct Schedule<'a> {
    workload: &'a Workload,
    rng: SmallRng,
    /// Decisions, reads and rounds.
    streams: [Poisson; 3],
    /// The latest first.
    storms: Vec<Arrival>,
    ranking: (u64, Vec<u32>),
    reads: u64,
    rounds: u64,
}

impl<'a> Schedule<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let mut rng = workload.rng("arrivals");
        let steady = |per_s| vec![Phase { seconds: workload.duration_s, per_s }];
        let streams = [
            (workload.phases.clone(), workload.zipf),
            (steady(workload.reads_per_s), workload.zipf),
            (steady(workload.rotations_per_min / 60.0), workload.rotation_zipf),
        ]
        .map(|(phases, exponent)| Poisson::new(workload, phases, exponent, &mut rng));
        let (storms, ranking) = (storm_rounds(workload), (0, workload.ranking(0)));
        Self { workload, rng, streams, storms, ranking, reads: 0, rounds: 0 }
    }

    /// The committees, busiest first, as of the last arrival.
    pub fn ranking(&self) -> &[u32] {
        &self.ranking.1
    }

    /// The next arrival due by `time`. Each call makes the same draws, whatever the time.
    pub fn poll(&mut self, time: Micros) -> Option<Arrival> {
        let first =
            (0..3).min_by(|&a, &b| self.streams[a].next_s.total_cmp(&self.streams[b].next_s))?;
        let (workload, stream) = (self.workload, &mut self.streams[first]);
        let due = micros(stream.next_s);
        if let Some(round) = self.storms.pop_if(|round| round.due <= due.min(time)) {
            return Some(round);
        }
        if due > time || stream.next_s >= workload.duration_s {
            return None;
        }
        let period = workload.period_at(stream.next_s);
        if period != self.ranking.0 {
            self.ranking = (period, workload.ranking(period));
        }
        let committee = self.ranking.1[stream.ranks.draw(&mut self.rng) as usize];
        stream.step(workload.duration_s, &mut self.rng);
        let what = match first {
            0 => What::Decision,
            1 => {
                self.reads += 1;
                What::Read(self.reads)
            }
            _ => {
                self.rounds += 1;
                let reception = if self.rng.random_bool(workload.rotation_fail_share) {
                    Reception::VotedDown
                } else if self.rounds.is_multiple_of(workload.veto_every) {
                    Reception::Vetoed
                } else {
                    Reception::Approved
                };
                What::Round(Round { proposals: workload.competing, rule: None, reception })
            }
        };
        Some(Arrival { due, committee, what })
    }
}

fn storm_rounds(workload: &Workload) -> Vec<Arrival> {
    let mut rounds = Vec::new();
    for storm in &workload.storms {
        let round = Round {
            proposals: storm.proposals,
            rule: Some(storm.rule),
            reception: Reception::Approved,
        };
        let ranking = workload.ranking(workload.period_at(storm.at_s));
        for (place, committee) in (0..storm.count).zip(ranking) {
            let due = micros(storm.at_s + storm.over_s * f64::from(place) / f64::from(storm.count));
            rounds.push(Arrival { due, committee, what: What::Round(round) });
        }
    }
    rounds.retain(|round| round.due < micros(workload.duration_s));
    rounds.sort_by_key(|round| std::cmp::Reverse(round.due));
    rounds
}

/// Arrivals at a rate that changes by phases.
struct Poisson {
    phases: Vec<Phase>,
    phase: usize,
    phase_ends_s: f64,
    next_s: f64,
    ranks: Zipf,
}

impl Poisson {
    fn new(workload: &Workload, phases: Vec<Phase>, exponent: f64, rng: &mut SmallRng) -> Self {
        let (phase_ends_s, ranks) = (phases[0].seconds, Zipf::new(workload.committees, exponent));
        let mut stream = Self { phases, phase: 0, phase_ends_s, next_s: 0.0, ranks };
        stream.step(workload.duration_s, rng);
        stream
    }

    /// A gap has no memory, so one that crosses into the next phase is simply drawn again there.
    fn step(&mut self, until_s: f64, rng: &mut SmallRng) {
        while self.next_s < until_s {
            let next_s = self.next_s + rng.sample::<f64, _>(Exp1) / self.phases[self.phase].per_s;
            if next_s < self.phase_ends_s {
                self.next_s = next_s;
                return;
            }
            self.next_s = self.phase_ends_s;
            self.phase = (self.phase + 1) % self.phases.len();
            self.phase_ends_s += self.phases[self.phase].seconds;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    fn arrivals(workload: &Workload, step: usize) -> Vec<Arrival> {
        let (mut schedule, mut all) = (Schedule::new(workload), Vec::new());
        for time in (0..=20 * SECOND).step_by(step) {
            all.extend(std::iter::from_fn(|| schedule.poll(time)));
        }
        all
    }

    #[test]
    fn phases_repeat_and_storms_follow_the_ranking() {
        let workload = Workload::parse(
            "duration_s = 10\ncommittees = 9\noperators = 63\nphases = [[1, 0], [0.5, 4000]]\n\
             reads_per_s = 100\nhot_move_s = 2\nstorms = [[3, 2, 4, 7, '3']]",
        )
        .unwrap();
        let all = arrivals(&workload, 1000);
        assert_eq!(all, arrivals(&workload, 5_000_000), "the stream depends on how it is polled");
        assert!(all.is_sorted_by_key(|arrival| arrival.due));

        let decisions: Vec<_> = all.iter().filter(|each| each.what == What::Decision).collect();
        assert!((11_600..12_400).contains(&decisions.len()), "{}", decisions.len());
        assert!(decisions.iter().all(|each| (each.due - 1) % 1_500_000 >= SECOND - 1));

        let rounds = all.iter().filter(|each| matches!(each.what, What::Round(_)));
        let rounds: Vec<_> = rounds.map(|each| (each.due / 100_000, each.committee)).collect();
        assert_eq!(
            rounds,
            [30, 35, 40, 45].into_iter().zip(workload.ranking(1)).collect::<Vec<_>>()
        );
    }
}
