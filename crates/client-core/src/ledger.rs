//! What the vouchers in some exports show of one vault's payments, with one entry for each reference.
//!
//! Exports overlap, and a higher fee gives a payment another hash. So a reference can have many vouchers, which
//! must agree on all but that hash. Only the relay's word says which was mined.

use crate::error::{invalid, require};
use crate::{Error, Policies};
use quorate_gate_api::{Landing, TransactionHash, Voucher, VoucherError};
use quorate_protocol::{Epoch, Reference};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How a payment stood when it was exported, on the relay's word. It follows that payment's vouchers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settlement {
    /// That of the approval.
    pub reference: Reference,
    /// The transaction that was mined, or else the newest.
    pub transaction: Option<TransactionHash>,
    /// Unless it is final, the next export asks about it again.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// Why that transaction does not count as a payment, if it does not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpaid: Option<Unpaid>,
}

/// What the relay says of a final transaction, other than that it has paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unpaid {
    /// It has moved nothing.
    Failed,
    /// The relay cannot judge what it has moved.
    Unknown,
}

impl Unpaid {
    /// The words for a report.
    pub fn words(self) -> &'static str {
        match self {
            Self::Failed => "FAILED AND MOVED NOTHING",
            Self::Unknown => "NOT KNOWN TO HAVE PAID",
        }
    }
}

/// All that is vouched for one reference.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Vouched {
    /// Its transactions, of which at most one is ever mined. It has none if it is never paid.
    pub candidates: Vec<Landing>,
    named: Option<Landing>,
    is_settled: bool,
    /// Why its final transaction does not count as a payment, if it does not.
    pub unpaid: Option<Unpaid>,
}

impl Vouched {
    /// The transaction that was mined, if it [is final](Self::is_final), and otherwise the likeliest.
    pub fn transaction(&self) -> Option<Landing> {
        self.named.or(self.candidates.last().copied())
    }

    /// Whether no later export can say anything else of it.
    pub fn is_final(&self) -> bool {
        self.is_settled || self.candidates.is_empty()
    }
}

/// Why a voucher cannot be taken.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Untaken {
    #[error(transparent)]
    Unverified(#[from] VoucherError),
    #[error("two vouchers disagree on the reference {:?}", .0.as_str())]
    Contradicts(Reference),
}

/// One vault's payments.
#[derive(Debug, Default)]
pub struct Ledger(BTreeMap<Reference, Vouched>);

impl Ledger {
    /// Checks all the vouchers of one export. `chain` is the vault's verified epochs, oldest first.
    pub fn of(vouchers: &[Voucher], chain: &[&Epoch], policies: &Policies) -> Result<Self, Error> {
        require!(!chain.is_empty(), "a voucher needs its vault's chain");
        let mut ledger = Self::default();
        vouchers.iter().try_for_each(|it| ledger.take(it, chain, policies)).map_err(invalid)?;
        Ok(ledger)
    }

    fn take(
        &mut self,
        voucher: &Voucher,
        chain: &[&Epoch],
        policies: &Policies,
    ) -> Result<(), Untaken> {
        voucher.check_for_audit(chain, |it| policies.get(it).cloned())?;
        self.add(voucher, chain.last().expect("the voucher is of this chain"))
    }

    /// Adds a voucher that is [verified](Voucher::check_for_audit). It is passed over if `newest`, the last epoch
    /// that is known of its vault, has revoked its key, since a thief may then have made it.
    pub fn add(&mut self, voucher: &Voucher, newest: &Epoch) -> Result<(), Untaken> {
        if newest.has_revoked(&voucher.gate.key) {
            return Ok(());
        }
        let place = |it: Option<Landing>| it.map(|it| (it.chain, it.from, it.nonce));
        let earlier = self.0.get(&voucher.reference).map(Vouched::transaction);
        if earlier.is_some_and(|it| place(it) != place(voucher.transaction)) {
            return Err(Untaken::Contradicts(voucher.reference.clone()));
        }
        let known = &mut self.0.entry(voucher.reference.clone()).or_default().candidates;
        let new = voucher.transaction.filter(|it| !known.contains(it));
        known.extend(new);
        Ok(())
    }

    /// Takes the relay's word, if it names a transaction that is vouched for. The files may come in any order, so
    /// nothing replaces a final word.
    pub fn settle(&mut self, word: &Settlement) {
        let Settlement { reference, transaction, is_final, unpaid } = word;
        if let Some(known) = self.0.get_mut(reference).filter(|it| !it.is_settled)
            && let Some(named) = known.candidates.iter().find(|it| Some(it.hash) == *transaction)
        {
            (known.named, known.is_settled) = (Some(*named), *is_final);
            known.unpaid = unpaid.filter(|_| *is_final);
        }
    }

    /// By reference.
    pub fn entries(&self) -> &BTreeMap<Reference, Vouched> {
        &self.0
    }
}
