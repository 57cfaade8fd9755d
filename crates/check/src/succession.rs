//! What it takes for one epoch to replace another: whose approval, how long a wait, whose veto.

use crate::record::{Epoch, JointTally, Key, Lock, Micros};

#[derive(Clone, Copy)]
pub(crate) struct Succession<'a> {
    pub old: &'a Epoch,
    pub next: &'a Epoch,
    pub proposer: Key,
}

impl Succession<'_> {
    pub fn is_recovery(self) -> bool {
        self.old.guardians().contains(&self.proposer)
    }

    pub fn has_a_rightful_proposer(self) -> bool {
        self.old.weight_of(self.proposer) > 0 || self.is_recovery()
    }

    /// How long it waits once it is approved, if it does.
    pub fn delay(self) -> Option<Micros> {
        let (old, safeguards) = (self.old, self.old.safeguards.as_ref()?);
        if self.is_recovery() {
            return Some(safeguards.recovery_delay);
        }
        let Epoch { number, hash, parent, .. } = *self.next;
        let frozen = Epoch { number, hash, parent, frozen: true, ..old.clone() };
        let only_freezes = !old.frozen && *self.next == frozen;
        Some(safeguards.rotation_delay).filter(|delay| *delay > 0 && !only_freezes)
    }

    fn adds(self, key: Key) -> bool {
        self.next.holds(key) && !self.old.holds(key)
    }

    /// Whether `key` may approve or reject.
    pub fn gives_a_say(self, key: Key) -> bool {
        self.old_side(|each| each == key).0 > 0 || self.next.weight_of(key) > 0 || self.adds(key)
    }

    pub fn lets_veto(self, key: Key) -> bool {
        self.delay().is_some() && self.old.weight_of(key) > 0
    }

    /// In a recovery the guardians stand in for the members.
    fn old_side(self, approves: impl Fn(Key) -> bool) -> (u32, u32) {
        match self.old.safeguards.as_ref().filter(|_| self.is_recovery()) {
            Some(it) => {
                let approving = it.guardians.iter().filter(|key| approves(**key));
                (approving.count() as u32, it.recovery_threshold)
            }
            None => (self.old.weight_where(approves), self.old.rotation_threshold),
        }
    }

    fn joint_tally(self, approves: impl Fn(Key) -> bool) -> JointTally {
        let next_side = (self.next.weight_where(&approves), self.next.rotation_threshold);
        let missing = self.next.keys().filter(|&key| !approves(key) && self.adds(key));
        let consents_missing = missing.count() as u32;
        JointTally { sides: [self.old_side(&approves), next_side], consents_missing, lock: None }
    }

    pub fn tally(self, approves: impl Fn(Key) -> bool, vetoes: impl Fn(Key) -> bool) -> JointTally {
        let lock = self.delay().map(|delay| Lock {
            is_recovery: self.is_recovery(),
            delay,
            is_approved: self.passes_if(&approves),
            vetoes: self.veto_side(vetoes),
        });
        JointTally { lock, ..self.joint_tally(approves) }
    }

    pub fn has_old_quorum_if(self, approves: impl Fn(Key) -> bool) -> bool {
        let (weight, needed) = self.old_side(approves);
        weight >= needed
    }

    pub fn passes_if(self, approves: impl Fn(Key) -> bool) -> bool {
        let JointTally { sides, consents_missing, .. } = self.joint_tally(approves);
        consents_missing == 0 && sides.iter().all(|(weight, needed)| weight >= needed)
    }

    fn veto_side(self, vetoes: impl Fn(Key) -> bool) -> (u32, u32) {
        let needed = self.old.safeguards.as_ref().map_or(0, |it| it.veto_threshold);
        (self.old.weight_where(vetoes), needed)
    }

    pub fn is_vetoed_if(self, vetoes: impl Fn(Key) -> bool) -> bool {
        self.delay().is_some() && {
            let (weight, needed) = self.veto_side(vetoes);
            weight >= needed
        }
    }
}
