//! Who votes on one decision, and what a set of their votes comes to.

use crate::record::{Clause, Digest, Epoch, Key};
use std::sync::Arc;

pub(crate) struct Jury {
    pub epoch: Arc<Epoch>,
    pub threshold: u32,
    total_weight: u32,
    /// Those of its rule, each without an opener whom it leaves out. It is empty without a rule.
    clauses: Vec<Clause>,
}

impl Clause {
    fn count(&self, counts: impl Fn(Key) -> bool) -> u32 {
        self.keys.iter().filter(|key| counts(**key)).count() as u32
    }

    pub(crate) fn is_lost_without(&self, is_gone: impl Fn(Key) -> bool) -> bool {
        self.count(|key| !is_gone(key)) < self.need
    }
}

impl Epoch {
    /// Those of a decision that names `rule`, if it may open here.
    pub(crate) fn clauses_of(&self, rule: Option<Digest>) -> Option<&[Clause]> {
        let Some(name) = rule else { return self.rules.is_empty().then_some(&[]) };
        self.rules.iter().find(|it| it.name == name).map(|it| &it.clauses[..])
    }
}

impl Jury {
    pub fn new(epoch: Arc<Epoch>, rule: Option<Digest>, opener: Key) -> Option<Self> {
        let mut clauses = epoch.clauses_of(rule)?.to_vec();
        for clause in clauses.iter_mut().filter(|it| it.except_opener) {
            clause.keys.retain(|key| *key != opener);
        }
        let threshold = rule.map_or(epoch.threshold, |_| clauses.iter().map(|it| it.need).sum());
        Some(Self { threshold, total_weight: epoch.weight_where(|_| true), clauses, epoch })
    }

    pub fn has_rule(&self) -> bool {
        !self.clauses.is_empty()
    }

    pub fn weight_of(&self, key: Key) -> u32 {
        match self.has_rule() {
            true => self.clauses.iter().any(|it| it.keys.contains(&key)).into(),
            false => self.epoch.weight_of(key),
        }
    }

    pub fn approvals(&self, approves: impl Fn(Key) -> bool) -> u32 {
        match self.has_rule() {
            true => self.clauses.iter().map(|it| it.count(&approves).min(it.need)).sum(),
            false => self.epoch.weight_where(approves),
        }
    }

    pub fn rejections(&self, rejects: impl Fn(Key) -> bool) -> u32 {
        match self.has_rule() {
            true => self.clauses.iter().map(|it| it.count(&rejects)).sum(),
            false => self.epoch.weight_where(rejects),
        }
    }

    /// Whether approval is out of reach. Weight settles that without a rule, and names with one.
    pub fn is_lost(&self, weight: u32, rejects: impl Fn(Key) -> bool) -> bool {
        match self.has_rule() {
            true => self.clauses.iter().any(|it| it.is_lost_without(&rejects)),
            false => self.total_weight.saturating_sub(weight) < self.threshold,
        }
    }
}
