//! The second check of a rotation's signatures, and when a replica may skip it.
//!
//! Whether applying an entry meets a forgery follows from the log alone. So once a leader has applied
//! some entries and met none, it *vouches* for them in its next one, and a replica that holds that entry
//! reaches the same state without checking anything. An entry that did hold a forgery is never vouched
//! for, and every replica finds the forgery for itself.
//!
//! The leader checks the bytes of the log, not those that it admitted, so a bit that flipped in between
//! is still caught. To have followers check too would guard no link: the leader publishes it first.

use super::{LogIndex, ShardState};
use quorate_crypto::{BulkVerifier, Claim};
use quorate_protocol::{Approved, Endorsement};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Entries in which every signature that had to be checked was true.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    after: LogIndex,
    through: LogIndex,
}

pub(super) struct Auditor {
    pub verifier: Arc<BulkVerifier>,
    /// It ends with the entry that is being applied, or else with the last.
    own: Option<Vouched>,
    trusted: Vouched,
}

impl Auditor {
    pub fn new(verifier: Arc<BulkVerifier>) -> Self {
        Self { verifier, own: None, trusted: Vouched::default() }
    }

    /// The state has been replaced, so it knows nothing of the entries before the next.
    pub fn restart(&mut self) {
        (self.own, self.trusted) = Default::default();
    }

    pub fn enter(&mut self, index: LogIndex) {
        let after = self.own.map_or(index.saturating_sub(1), |it| it.after);
        self.own = Some(Vouched { after, through: index });
    }

    /// Whether the entry that is being applied needs no check.
    pub fn is_vouched_for(&self) -> bool {
        let Vouched { after, through } = self.trusted;
        self.own.is_some_and(|it| after < it.through && it.through <= through)
    }

    /// One verdict for each signature and its message.
    pub fn verdicts_on(
        &mut self,
        signed: impl Iterator<Item = (Endorsement, Vec<u8>)>,
    ) -> Vec<bool> {
        let signed = Vec::from_iter(signed);
        let claims = signed.iter().map(|(by, message)| Claim {
            key: &by.key,
            message,
            signature: &by.signature,
        });
        let verdicts = self.verifier.verify_at_once(&Vec::from_iter(claims));
        self.note(!verdicts.contains(&false));
        verdicts
    }

    pub fn is_true(&mut self, approved: &Approved) -> bool {
        self.is_vouched_for() || self.note(approved.first_forged(&self.verifier).is_none())
    }

    fn note(&mut self, are_true: bool) -> bool {
        if let Some(own) = self.own.as_mut().filter(|_| !are_true) {
            own.after = own.through;
        }
        are_true
    }
}

impl ShardState {
    /// What a leader with this state can vouch for.
    pub fn vouched(&self) -> Vouched {
        self.auditor.own.unwrap_or_default()
    }

    /// Takes the word of `later`, which is the data of an entry of the same log as those that are applied next.
    pub fn trust(&mut self, later: Option<&[u8]>) {
        self.auditor.trusted = later.and_then(super::stored::vouched_in).unwrap_or_default();
    }
}
