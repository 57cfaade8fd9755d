//! What the vouchers in some exports show of one vault's payments.
//!
//! An account's nonces have no gaps, and the chain counts them. So an auditor who has a voucher for each
//! nonce knows that the vault has paid nothing else.

use quorate_client::Policies;
use quorate_client::ledger::{Ledger, Settlement, Unpaid, Untaken, Vouched};
use quorate_client::words::count;
use quorate_crypto::Hash;
use quorate_gate_api::{TransactionHash, Voucher, gates};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, Reference};
use serde::{Serialize, Serializer};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

/// The approvals of one vault, and the gate's word for each.
#[derive(Default)]
pub struct Payments {
    pub(crate) ledger: Ledger,
    approved: BTreeSet<Reference>,
    /// What the ledger is made from once all files are read, since the last may revoke a gate's key.
    vouchers: Vec<Voucher>,
    words: Vec<Settlement>,
}

/// What a relay says of one approval.
pub struct Answer {
    /// The gate's word for each of its transactions, or that there is never one.
    pub vouchers: Vec<Voucher>,
    /// The transaction that was mined, or else the newest.
    pub transaction: Option<TransactionHash>,
    /// Whether this can no longer change.
    pub is_final: bool,
    /// Why that transaction does not count as a payment, if it does not.
    pub unpaid: Option<Unpaid>,
}

/// The reference of an approval that a gate may have paid.
pub(crate) fn payable(certificate: &Certificate) -> Option<&Reference> {
    let is_due =
        certificate.outcome == Outcome::Approved && certificate.epoch.config().policy.is_some();
    certificate.open.body.reference.as_ref().filter(|_| is_due)
}

/// The next document that it takes to tell who is the gate at the end of a vault's chain.
pub fn lacking_document(chain: &[&Epoch], documents: &Policies) -> Option<Hash> {
    gates(chain, |it| documents.get(it).cloned()).next()?.err()
}

impl Payments {
    /// Whether the files hold no approval of a vault, and no voucher that counts.
    pub fn is_empty(&self) -> bool {
        self.approved.is_empty() && self.ledger.entries().is_empty()
    }

    pub(crate) fn note(&mut self, certificate: &Certificate) {
        self.approved.extend(payable(certificate).cloned());
    }

    /// The caller has verified it.
    pub(crate) fn note_voucher(&mut self, voucher: Voucher) {
        self.vouchers.push(voucher);
    }

    /// Its approval may be in an earlier export.
    pub(crate) fn settle(&mut self, word: Settlement) {
        self.approved.insert(word.reference.clone());
        self.words.push(word);
    }

    /// Makes the ledger of all that was noted. `newest` is the last epoch that is known of the vault.
    pub(crate) fn close(&mut self, newest: &Epoch) -> Result<(), Untaken> {
        take(&mut self.vouchers).iter().try_for_each(|it| self.ledger.add(it, newest))?;
        take(&mut self.words).iter().for_each(|it| self.ledger.settle(it));
        Ok(())
    }

    fn lacking(&self) -> Vec<&Reference> {
        self.approved.iter().filter(|it| !self.ledger.entries().contains_key(it)).collect()
    }

    fn not_final(&self) -> Vec<&Reference> {
        self.ledger.entries().iter().filter(|it| !it.1.is_final()).map(|it| it.0).collect()
    }

    fn unpaid(&self, why: Unpaid) -> Vec<&Reference> {
        self.ledger.entries().iter().filter(|it| it.1.unpaid == Some(why)).map(|it| it.0).collect()
    }

    /// In words: how many approvals are linked, and then the nonces of each account.
    pub fn facts(&self) -> Vec<String> {
        if self.is_empty() {
            return Vec::new();
        }
        let all = Vec::from_iter(self.ledger.entries().values().map(Vouched::transaction));
        let mut accounts = BTreeMap::<_, BTreeSet<_>>::new();
        for it in all.iter().flatten() {
            accounts.entry((it.chain, it.from)).or_default().insert(it.nonce);
        }
        let never = all.iter().filter(|it| it.is_none()).count();
        let signed = count(all.len() - never, "transaction");
        let totals = format!(
            "{signed}, {never} never paid, and {} without a voucher",
            count(self.lacking().len(), "approval")
        );
        let not_final = Some(self.not_final().len()).filter(|it| *it > 0).map(|it| {
            format!(
                "{} not known to be final, which may get another hash",
                count(it, "transaction")
            )
        });
        let unpaid = [Unpaid::Failed, Unpaid::Unknown].into_iter().filter_map(|why| {
            let some = Some(self.unpaid(why).len()).filter(|it| *it > 0)?;
            Some(format!("{} {}", count(some, "transaction"), why.words()))
        });
        let nonces = accounts.into_iter().filter_map(|((chain, from), nonces)| {
            let (first, last) = (nonces.first()?, nonces.last()?);
            let missing = match (last - first).saturating_add(1) - nonces.len() as u64 {
                0 => String::new(),
                some => format!(", with {some} MISSING"),
            };
            Some(format!("nonces {first} to {last} of {from} on chain {chain}{missing}"))
        });
        [totals].into_iter().chain(not_final).chain(unpaid).chain(nonces).collect()
    }
}

/// In `vouched`, a reference that is never paid has no transaction.
impl Serialize for Payments {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let all = self.ledger.entries().iter();
        let vouched = BTreeMap::from_iter(all.map(|(reference, it)| (reference, it.transaction())));
        json!({
            "vouched": vouched,
            "without_voucher": self.lacking(),
            "not_final": self.not_final(),
            "failed": self.unpaid(Unpaid::Failed),
            "unknown": self.unpaid(Unpaid::Unknown),
        })
        .serialize(to)
    }
}
