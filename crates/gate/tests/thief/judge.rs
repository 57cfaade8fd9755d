//! Holds all that the gate signs to what really happened. It shares no rule with the gate.

use crate::fleet::*;
use alloy_consensus::TxEip1559;
use alloy_consensus::transaction::RlpEcdsaDecodableTx;
use k256::ecdsa::{RecoveryId, Signature, VerifyingKey};
use quorate_crypto::PublicKey;
use quorate_gate_api::{Fate, Payment, Transaction};
use quorate_policy::Address;
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::{Choice, Epoch, Id, Millis, Open, Reference};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A decision, as the test opened it.
#[derive(Clone)]
pub struct Decision {
    pub vault: usize,
    pub open: Open,
    pub captured: Arc<Epoch>,
    pub token: Option<Address>,
    pub to: Address,
    /// In thousandths.
    pub amount: u128,
    /// When the open was sent.
    pub sent_ms: Millis,
    /// The people whose approvals the service has counted, and when each first sent one.
    pub approvers: BTreeMap<PublicKey, Millis>,
    /// Whether a stop of it was acknowledged, which no rollback undoes.
    pub is_stopped: bool,
}

/// How a vault truly stood when a node attested it.
#[derive(Clone)]
pub struct Read {
    pub view: CommitteeView,
    /// The vault's chain then.
    pub chain: Vec<Arc<Epoch>>,
    /// When the gate drew its nonce.
    pub drawn_ms: Millis,
    /// How the decisions that it covers stood just before.
    pub outcomes: BTreeMap<Id, Outcome>,
}

impl Read {
    fn is_clear(&self) -> bool {
        !self.view.epoch.config().frozen && self.view.revocation.is_none()
    }
}

#[derive(Default)]
pub struct Judge {
    pub decisions: BTreeMap<Id, Decision>,
    pub cases: BTreeSet<&'static str>,
    /// For each vault, the newest epoch that the gate has verified since an operator last rewound it.
    pub pins: [Option<Arc<Epoch>>; 2],
    /// What each nonce of each vault pays. A new record may use the nonce of a transaction that was never sent.
    pub nonces: BTreeMap<(usize, u64), Id>,
    /// The decisions that the gate has approved.
    pub promised: BTreeSet<Id>,
    /// The references whose stops the present record has been shown, or that it has called unknown.
    pub stopped: BTreeSet<(usize, Reference)>,
    rejected: BTreeSet<Id>,
    /// The reads that the gate was given, and when.
    reads: [Vec<(Millis, Read)>; 2],
    /// The decision and the nonce of each reference that is paid, and `None` for one that is never paid.
    fates: BTreeMap<(usize, Reference), Option<(Id, u64)>>,
    transactions: BTreeSet<Vec<u8>>,
    /// The cap on the fee of each decision that is signed.
    caps: BTreeMap<Id, u128>,
    /// What each first signature and each higher cap may take, and when it was signed.
    spent: Vec<(Millis, Spending)>,
}

/// The most that a signature adds to what a vault can lose, in thousandths.
#[derive(Clone, Copy)]
struct Spending {
    vault: usize,
    token: Option<Address>,
    amount: u128,
    fee: u128,
}

impl Spending {
    fn of(&self, token: Option<Address>) -> u128 {
        u128::from(self.token == token) * self.amount + u128::from(token.is_none()) * self.fee
    }
}

impl Judge {
    pub fn note_read(&mut self, vault: usize, now_ms: Millis, read: &Read) {
        self.reads[vault].push((now_ms, read.clone()));
    }

    /// `reserved` is the gate's other promises whose deadlines have not passed.
    pub fn vote(&mut self, id: Id, choice: Choice, read: &Read, reserved: &[Id], now_ms: Millis) {
        if choice == Choice::Approve {
            assert_eq!(
                read.outcomes.get(&id),
                Some(&Outcome::Open),
                "it votes on an old certificate"
            );
            self.check_allowed(id, read, reserved, now_ms);
            self.promised.insert(id);
        } else {
            let it = &self.decisions[&id];
            assert!(!it.fits(rulebook(&it.captured)), "it rejects a sound transfer");
            self.rejected.insert(id);
            self.cases.insert("rejected");
        }
        assert!(self.promised.is_disjoint(&self.rejected), "it signs both ways");
    }

    /// `read` is that of the request in which the gate may have signed it.
    pub fn fate(
        &mut self,
        vault: usize,
        key: &VerifyingKey,
        fate: &Fate,
        read: &Read,
        now_ms: Millis,
    ) {
        let (reference, sealed) = match fate {
            Fate::Signed(it) => (&it.reference, Some((it.id, it.nonce))),
            Fate::Never { voucher, .. } => (&voucher.reference, None),
            Fate::Unknown { .. } => {
                self.cases.insert("unknown");
                return;
            }
        };
        let before = self.fates.insert((vault, reference.clone()), sealed);
        assert!(
            before.is_none_or(|it| it == sealed),
            "{reference:?} was {before:?}, and is now {sealed:?}"
        );
        let Fate::Signed(payment) = fate else {
            self.cases.insert("never");
            return;
        };
        if before.is_none() {
            let (id, it) = (payment.id, &self.decisions[&payment.id]);
            assert_eq!((it.vault, it.open.reference.as_ref()), (vault, Some(reference)));
            assert_eq!(
                self.nonces.insert((vault, payment.nonce), id),
                None,
                "two payments share a nonce"
            );
            assert!(self.promised.contains(&id), "it pays what it never approved");
            assert!(!it.is_stopped, "it pays what was stopped");
            assert!(!self.stopped.contains(&(vault, reference.clone())), "it forgets a stop");
            assert_eq!(read.outcomes.get(&id), Some(&Outcome::Approved), "it pays no approval");
            self.check_allowed(id, read, &[], now_ms);
            self.cases.insert(if it.token.is_some() { "paid a token" } else { "paid the coin" });
            self.cases.extend(it.is_large().then_some("paid after a wait"));
            let spending = it.spending(&read.view.epoch);
            self.caps.insert(id, spending.fee);
            self.spent.push((now_ms, spending));
        }
        for transaction in &payment.transactions {
            if self.transactions.insert(transaction.raw.0.to_vec()) {
                self.check_fresh(vault, read, now_ms);
                let fee_wei = self.check_bytes(payment, transaction, key);
                self.check_fee(payment.id, fee_wei, read, now_ms);
                let chain = Vec::from_iter(read.chain.iter().map(|it| &**it));
                transaction.voucher.check(&chain, |_| None).unwrap();
            }
        }
        for [old, new] in payment.transactions.array_windows() {
            assert!(new.fees.most > old.fees.most, "it signs a raise that no node would take");
            self.cases.insert("raised a fee");
        }
    }

    pub fn is_paid(&self, id: Id) -> bool {
        self.caps.contains_key(&id)
    }

    fn check_fresh(&self, vault: usize, read: &Read, now_ms: Millis) {
        assert!(now_ms - read.drawn_ms <= 1000, "it acts on an old read");
        assert!(read.is_clear(), "it acts during a hold");
        assert!(
            self.pins[vault].iter().all(|it| read.chain.contains(it)),
            "it follows a chain that was rolled back"
        );
    }

    /// All that must hold both when the gate approves and when it pays.
    fn check_allowed(&self, id: Id, read: &Read, reserved: &[Id], now_ms: Millis) {
        let (it, live) = (&self.decisions[&id], &read.view.epoch);
        self.check_fresh(it.vault, read, now_ms);
        assert!(now_ms < it.open.terms.deadline_ms, "it acts after the deadline");
        assert_eq!(
            read.view.generation_id, it.open.terms.generation_id,
            "it acts in a later generation"
        );
        let sound = it.approvers.iter().filter(|(key, _)| !live.has_revoked(key));
        let mut times = Vec::from_iter(sound.map(|(_, at_ms)| *at_ms));
        times.sort();
        let ripe_ms = if it.is_large() { times.get(1) } else { Some(&it.sent_ms) };
        let ripe_ms = *ripe_ms.expect("it lacks approvals by keys that are not revoked");
        assert!(!live.has_revoked(&it.open.opener), "its opener is revoked");
        // Which policy was live at each promise is not kept, so each counts with the lower fee.
        let least_fee = RULEBOOKS.iter().map(|it| it.max_fee).min().unwrap();
        let reserved = Vec::from_iter(
            reserved
                .iter()
                .map(|id| Spending { fee: least_fee, ..self.decisions[id].spending(live) }),
        );
        for book in [rulebook(&it.captured), rulebook(live)] {
            assert!(it.fits(book), "it is outside a policy");
            self.check_windows(book, it.spending(live), &reserved, now_ms);
            let waited_ms = self.covered_ms(id, ripe_ms);
            assert!(
                !it.is_large() || waited_ms >= book.wait_ms,
                "stoppers had only {waited_ms} ms"
            );
        }
    }

    fn check_windows(&self, book: &Rulebook, new: Spending, reserved: &[Spending], now_ms: Millis) {
        let recent = self.spent.iter().filter(|it| now_ms - it.0 < WINDOW_MS).map(|it| &it.1);
        let counted = Vec::from_iter(recent.chain(reserved).chain([&new]));
        for token in [None, new.token] {
            for (limit, is_shared) in book.limits.into_iter().zip([false, true]) {
                let in_window = counted.iter().filter(|it| is_shared || it.vault == new.vault);
                let sum: u128 = in_window.map(|it| it.of(token)).sum();
                assert!(sum <= limit, "a window holds {sum}, and its limit is {limit}");
            }
        }
    }

    /// A fee may pass its payment's cap only up to that of the live policy, whose windows then take the difference.
    fn check_fee(&mut self, id: Id, fee_wei: u128, read: &Read, now_ms: Millis) {
        let (cap, live) = (self.caps[&id], rulebook(&read.view.epoch));
        if fee_wei > cap * MILLI {
            assert!(fee_wei <= live.max_fee * MILLI, "its fee can pass the cap");
            let vault = self.decisions[&id].vault;
            let difference = Spending { vault, token: None, amount: 0, fee: live.max_fee - cap };
            self.check_windows(live, difference, &[], now_ms);
            self.caps.insert(id, live.max_fee);
            self.spent.push((now_ms, difference));
            self.cases.insert("raised a cap");
        }
    }

    /// The longest that clear reads of one epoch have covered, at a second each, from `from_ms` until a read that
    /// showed the decision open.
    fn covered_ms(&self, id: Id, from_ms: Millis) -> Millis {
        let reads = &self.reads[self.decisions[&id].vault];
        let until = |(until_ms, last): &(Millis, Read)| {
            let counts = |(at_ms, read): &&(Millis, Read)| {
                (from_ms..=*until_ms).contains(at_ms) && read.is_clear() && read.view == last.view
            };
            let times = Vec::from_iter(reads.iter().filter(counts).map(|it| it.0));
            times.windows(2).map(|pair| (pair[1] - pair[0]).min(1000)).sum()
        };
        let open = reads.iter().filter(|(_, it)| it.outcomes.get(&id) == Some(&Outcome::Open));
        open.map(until).max().unwrap_or(0)
    }

    /// Returns the most that its fee can be, in wei.
    fn check_bytes(
        &self,
        payment: &Payment,
        transaction: &Transaction,
        key: &VerifyingKey,
    ) -> u128 {
        let it = &self.decisions[&payment.id];
        let signed = TxEip1559::eip2718_decode(&mut &transaction.raw.0[..]).unwrap();
        let (sent, signature) =
            (signed.tx(), Signature::from_slice(&signed.signature().as_bytes()[..64]).unwrap());
        let recovery = RecoveryId::new(signed.signature().v(), false);
        assert_eq!(signature, signature.normalize_s());
        assert_eq!(
            VerifyingKey::recover_from_prehash(&signed.signature_hash().0, &signature, recovery)
                .unwrap(),
            *key
        );
        assert_eq!(
            (sent.chain_id, sent.nonce, signed.hash().0),
            (CHAIN, payment.nonce, transaction.hash.0)
        );
        let (to, units) = (it.to.to_string().to_lowercase(), it.amount * MILLI);
        let expected = match it.token {
            None => (it.to.0, units, "0x".into()),
            Some(token) => (token.0, 0, format!("0xa9059cbb{:0>64}{units:064x}", &to[2..])),
        };
        assert_eq!(
            (sent.to.to().unwrap().into_array(), sent.value.to(), sent.input.to_string()),
            expected
        );
        sent.max_fee_per_gas.saturating_mul(sent.gas_limit.into())
    }
}

impl Decision {
    pub fn is_large(&self) -> bool {
        self.open.rule.unwrap().as_str() == "large"
    }

    fn fits(&self, book: &Rulebook) -> bool {
        self.amount <= TIERS[usize::from(self.is_large())].1
            && (self.to == ACME || self.to == BOLT && book.pays_bolt)
    }

    /// The lower of the two policies' fees counts.
    fn spending(&self, live: &Epoch) -> Spending {
        let fee = rulebook(&self.captured).max_fee.min(rulebook(live).max_fee);
        Spending { vault: self.vault, token: self.token, amount: self.amount, fee }
    }
}
