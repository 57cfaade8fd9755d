//! What the vouchers in some exports show of one vault's payments.
//!
//! An account's nonces have no gaps, and the chain counts them. So an auditor who has a voucher for each
//! nonce knows that the vault has paid nothing else.

use quorate_client::Policies;
use quorate_client::words::count;
use quorate_crypto::Hash;
use quorate_gate_api::{Landing, Voucher, gates};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, Reference};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The approvals of one vault, and the gate's word for each.
#[derive(Default, Serialize)]
pub struct Payments {
    /// By reference. One that is never paid has no transaction.
    pub vouched: BTreeMap<Reference, Option<Landing>>,
    #[serde(skip)]
    approved: BTreeSet<Reference>,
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
    /// Whether the files hold no voucher that counts.
    pub fn is_empty(&self) -> bool {
        self.vouched.is_empty()
    }

    pub(crate) fn note(&mut self, certificate: &Certificate) {
        self.approved.extend(payable(certificate).cloned());
    }

    /// Returns false if an earlier voucher contradicts it. A higher fee changes only the transaction's hash.
    pub(crate) fn add(&mut self, voucher: &Voucher) -> bool {
        let place = |it: Option<Landing>| it.map(|it| (it.chain, it.from, it.nonce));
        let earlier = self.vouched.insert(voucher.reference.clone(), voucher.transaction);
        earlier.is_none_or(|it| place(it) == place(voucher.transaction))
    }

    /// In words: how many approvals are linked, and then the nonces of each account.
    pub fn facts(&self) -> Vec<String> {
        if self.is_empty() {
            return Vec::new();
        }
        let mut accounts = BTreeMap::<_, BTreeSet<_>>::new();
        for it in self.vouched.values().flatten() {
            accounts.entry((it.chain, it.from)).or_default().insert(it.nonce);
        }
        let never = self.vouched.values().filter(|it| it.is_none()).count();
        let lacking = self.approved.iter().filter(|it| !self.vouched.contains_key(it)).count();
        let signed = count(self.vouched.len() - never, "transaction");
        let totals = format!(
            "{signed}, {never} never paid, and {} without a voucher",
            count(lacking, "approval")
        );
        let nonces = accounts.into_iter().filter_map(|((chain, from), nonces)| {
            let (first, last) = (nonces.first()?, nonces.last()?);
            let missing = match (last - first).saturating_add(1) - nonces.len() as u64 {
                0 => String::new(),
                some => format!(", with {some} MISSING"),
            };
            Some(format!("nonces {first} to {last} of {from} on chain {chain}{missing}"))
        });
        [totals].into_iter().chain(nonces).collect()
    }
}
