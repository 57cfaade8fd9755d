//! Everything that the seed alone decides: keys, first members, sizes and ranks.

use crate::Workload;
use crate::draw::{Rule, Zipf};
use crate::keys::OperatorKey;
use anyhow::{Context, Result};
use quorate_crypto::{Algorithm, Hash};
use quorate_observer::digest;
use quorate_protocol::{
    Config, Endorsement, Epoch, GenerationId, Guardian, Link, Member, Name, RecoveryQuorum,
    Safeguards,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{sync::Arc, thread};

const GUARDIANS: usize = 3;

/// Stands for one name and key.
pub type Operator = u32;

pub struct Layout {
    pub workload: Workload,
    pub prefix: String,
    keys: Vec<OperatorKey>,
    operators: Zipf,
}

impl Workload {
    fn hash(&self, text: &str) -> Hash {
        Hash::of(format!("{}/{text}", self.seed).as_bytes())
    }

    fn lot(&self, text: &str) -> u64 {
        digest(&self.hash(text))
    }

    pub(crate) fn rng(&self, purpose: &str) -> SmallRng {
        SmallRng::seed_from_u64(self.lot(purpose))
    }

    pub(crate) fn size_of(&self, committee: u32) -> usize {
        let (lo, hi) = self.size.band(self.lot(&format!("band/{committee}")));
        (u64::from(lo) + self.lot(&format!("size/{committee}")) % u64::from(hi - lo + 1)) as usize
    }

    /// Of decisions a second, in any phase.
    pub(crate) fn highest_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.per_s).fold(0.0, f64::max)
    }

    pub(crate) fn period_at(&self, time_s: f64) -> u64 {
        if self.hot_move_s == 0.0 { 0 } else { (time_s / self.hot_move_s) as u64 }
    }

    /// The committees, busiest first.
    pub(crate) fn ranking(&self, period: u64) -> Vec<u32> {
        let mut ranking: Vec<_> = (0..self.committees).collect();
        ranking.sort_by_cached_key(|committee| self.lot(&format!("rank/{period}/{committee}")));
        ranking
    }
}

impl Layout {
    pub fn new(workload: Workload, prefix: String) -> Result<Self> {
        let last = format!("{prefix}{}", workload.committees - 1);
        last.parse::<Name>().context("--prefix does not make committee names")?;
        let keys = derive_keys(&workload, thread::available_parallelism()?.get());
        let operators = Zipf::new(workload.operators, workload.operator_zipf);
        Ok(Self { workload, prefix, keys, operators })
    }

    pub fn name(&self, committee: u32) -> Name {
        format!("{}{committee}", self.prefix).parse().expect("the longest name was checked")
    }

    pub fn key(&self, operator: Operator) -> &OperatorKey {
        &self.keys[operator as usize]
    }

    /// Who a member is; [`Operator::MAX`] if no operator has this name and key.
    pub fn operator(&self, name: &Name, key: &quorate_crypto::PublicKey) -> Operator {
        let number = name.as_str().strip_prefix("op").and_then(|number| number.parse().ok());
        let holds_key =
            |&it: &u32| self.keys.get(it as usize).is_some_and(|k| k.public_key() == *key);
        number.filter(holds_key).unwrap_or(Operator::MAX)
    }

    /// Adds operators who are not `barred` until there are `size`.
    pub fn fill(&self, seats: &mut Vec<Operator>, size: usize, barred: &[u32], rng: &mut impl Rng) {
        while seats.len() < size {
            let taken = |operator| seats.contains(&operator) || barred.contains(&operator);
            seats.push(self.operators.draw_except(rng, taken));
        }
    }

    /// Every epoch deals weights, roles and its time lock anew. The first seat can always vote and open.
    pub fn config(&self, committee: u32, epoch: u64, members: &[Operator], rule: Rule) -> Config {
        let workload = &self.workload;
        let mut rng = workload.rng(&format!("roles/{committee}/{epoch}"));
        let member = |(seat, &operator): (usize, &Operator)| {
            let only_opens = seat > 0 && rng.random_bool(workload.opener_only_share);
            Member {
                name: name_of(operator),
                key: self.key(operator).public_key(),
                weight: if only_opens { 0 } else { workload.weight.draw(&mut rng) as u16 },
                may_open: seat == 0 || only_opens || !rng.random_bool(workload.voter_only_share),
            }
        };
        let mut config = Config::new(members.iter().enumerate().map(member).collect(), 0);
        let total = config.total_weight();
        config.threshold = rule.threshold(total);
        let raised = workload.rotation_threshold.map_or(0, |rule| rule.threshold(total));
        config.rotation_threshold = config.least_rotation_threshold().max(raised);
        let rotation_delay_ms: u64 = workload.rotation_delay_ms.draw(&mut rng).into();
        let veto_threshold = config.default_veto_threshold();
        let recovery = (workload.recovery_share > 0.0).then(|| {
            let mut operators = Vec::new();
            let spare = workload.operators as usize - members.len();
            self.fill(&mut operators, GUARDIANS.min(spare), members, &mut rng);
            let guardian = |it| Guardian { name: name_of(it), key: self.key(it).public_key() };
            let guardians = Vec::from_iter(operators.into_iter().map(guardian));
            let threshold = guardians.len() as u32 / 2 + 1;
            RecoveryQuorum { guardians, threshold, delay_ms: rotation_delay_ms + 1 }
        });
        let safeguards = Safeguards { rotation_delay_ms, veto_threshold, recovery };
        config.safeguards = (rotation_delay_ms > 0).then_some(safeguards);
        config
    }

    pub fn guardians(&self, epoch: &Epoch) -> Vec<Operator> {
        let guardians = epoch.config().recovery().into_iter().flat_map(|it| &it.guardians);
        guardians.map(|it| self.operator(&it.name, &it.key)).collect()
    }

    pub fn genesis(
        &self,
        network: Hash,
        committee: u32,
        generation_id: Option<GenerationId>,
    ) -> Link {
        let (mut members, size) = (Vec::new(), self.workload.size_of(committee));
        self.fill(&mut members, size, &[], &mut self.workload.rng(&format!("seats/{committee}")));
        let config = self.config(committee, 1, &members, self.workload.threshold);
        let epoch = Epoch::first_in(generation_id, network, self.name(committee), config)
            .expect("a valid committee");
        let message = epoch.founding_message();
        let endorse = |key: &OperatorKey| Endorsement {
            key: key.public_key(),
            signature: key.sign(&message),
        };
        members.extend(self.guardians(&epoch));
        let founders = members.iter().map(|&member| endorse(self.key(member))).collect();
        Link::genesis(Arc::new(epoch), founders)
    }
}

fn name_of(operator: Operator) -> Name {
    format!("op{operator}").parse().expect("a valid name")
}

fn derive_keys(workload: &Workload, threads: usize) -> Vec<OperatorKey> {
    let key = |operator: &u32| {
        let seed = workload.hash(&format!("key/{operator}"));
        let is_p256 = (digest(&seed) as f64) < workload.p256_share * u64::MAX as f64;
        OperatorKey::new(if is_p256 { Algorithm::P256 } else { Algorithm::Ed25519 }, seed.0)
    };
    let operators: Vec<_> = (0..workload.operators).collect();
    thread::scope(|scope| {
        let shares = operators.chunks(operators.len().div_ceil(threads));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().map(key).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("it does not panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_has_its_published_sizes_and_ranks() {
        let peak = Workload::parse(include_str!("../../../workloads/peak.toml")).unwrap();
        let sizes: Vec<_> = (0..peak.committees).map(|committee| peak.size_of(committee)).collect();
        assert_eq!(sizes[..5], [5, 7, 23, 23, 31]);
        assert_eq!(sizes.iter().sum::<usize>(), 71_594);
        assert_eq!(peak.ranking(0)[..3], [641, 2081, 2732]);
    }
}
