//! What the gate and its relay say to each other, and the [`Voucher`]s that the gate signs.
//!
//! The relay connects to the gate's Unix socket, and writes one [`Request`] as a line of JSON. It gets one
//! [`Answer`] in the same way. The gate believes nothing in a request that it cannot verify, and every
//! request is safe to send again. This crate is apart from the gate, so that the relay links none of the
//! code that handles asset keys.

#![warn(missing_docs)]

mod voucher;

pub use voucher::{Landing, TransactionHash, Voucher, VoucherError, gates};

use quorate_crypto::{Hash, PublicKey};
use quorate_policy::{Address, Movement, Units};
use quorate_protocol::attestation::{Attestation, MAX_ATTESTED_DECISIONS};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::{EpochNumber, Id, Millis, Name, Nonce, Payload, Reference, Vote};
use serde::{Deserialize, Serialize};

/// The length of the longest request or answer.
pub const MAX_LINE_BYTES: usize = 16 << 20;
/// How many connections the gate attends at once. Others wait for their turn.
pub const MAX_CALLS: usize = 32;
/// The most decisions and raises in one request, and the most payments in one answer.
pub const MAX_BATCH: usize = MAX_ATTESTED_DECISIONS;

/// A reply, or why the gate refused the whole request.
pub type Answer = Result<Reply, String>;

/// What a relay can ask.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant says what its fields are")]
pub enum Request {
    /// The gate's vaults and its keys as a member.
    Overview,
    /// What the gate knows of a vault, and of its account on one chain.
    Standing { vault: Name, chain: u64 },
    /// The links that follow the last epoch that the gate has verified.
    Links { vault: Name, page: Box<Chain> },
    /// A policy document whose hash is in the vault's chain.
    Policy { vault: Name, text: String },
    /// The roster's history, from which the gate learns of nodes that have joined or left.
    Roster(Box<RosterHistory>),
    /// A nonce for a node to attest. It allows one [`Act`], within a second.
    Challenge,
    /// Asks for votes and signatures.
    Act(Box<Act>),
    /// The text of a policy that the gate has been given.
    Document(Hash),
    /// A vault's payments on a chain, from this nonce on.
    Payments { vault: Name, chain: u64, from: u64 },
    /// What has become of a reference.
    Find { vault: Name, reference: Reference },
}

/// The work that one fresh read of a vault is to allow. Even with none, it counts towards waits if it covers a decision.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Act {
    /// The vault's name.
    pub vault: Name,
    /// A node's answer to a [`Request::Challenge`]. It must cover the decisions.
    pub attestation: Attestation,
    /// Decisions to vote on or to pay. One is paid only if it comes with an offer.
    pub decisions: Vec<(Certificate, Option<Offer>)>,
    /// Payments to sign again with a higher fee, by their references.
    pub raises: Vec<(Reference, Bid)>,
}

/// The relay's word that an approval can be sent now.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// The chain that the relay reaches.
    pub chain: u64,
    /// The gate lowers them to its cap.
    pub fees: Bid,
    /// The account's next nonce. Only a gate that has replaced a lost record reads it, and only once.
    pub nonce: u64,
    /// The relay has set funds aside for every payment below this nonce. The gate refuses the offer if it had signed
    /// a later one before the request came, since another relay may have spent the same funds on that.
    pub next_nonce: u64,
}

impl Offer {
    /// Keeps it good after an offer that was made together with it has been paid, for which funds were set aside too.
    pub fn count(&mut self, payment: &Payment) {
        self.next_nonce += u64::from(payment.nonce == self.next_nonce);
    }
}

/// The prices that the relay asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bid {
    /// As in [`Fees`].
    pub most: Units,
    /// As in [`Fees`].
    pub tip: Units,
    /// What a rollup charges for a transaction apart from its gas, in wei. The gate leaves room for it in the cap.
    #[serde(default)]
    pub data_fee: Units,
}

/// The prices of a transaction of EIP-1559, in wei for each unit of gas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fees {
    /// The most that it pays, tip included.
    pub most: Units,
    /// What it offers to the block's builder.
    pub tip: Units,
}

/// What the gate gives back.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named for its request")]
pub enum Reply {
    Overview(Overview),
    Standing(Standing),
    /// For links, a policy or a roster.
    Learned,
    Challenge(Nonce),
    /// One for each decision, and then one for each raise.
    Verdicts(Vec<Verdict>),
    Document(Option<String>),
    Payments(Vec<Payment>),
    Found(Option<Box<Fate>>),
}

/// What a gate serves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// The network that it trusts.
    pub network: Hash,
    /// Its keys as a member.
    pub keys: Vec<PublicKey>,
    /// Its vaults.
    pub accounts: Vec<Account>,
    /// How its record began.
    pub birth: Birth,
}

/// A vault, and the address of its asset key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The committee's name.
    pub vault: Name,
    /// The genesis to which the key was bound when it was made.
    pub genesis: Hash,
    /// The same on every chain.
    pub address: Address,
}

/// What the gate knows of one vault.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Standing {
    /// The last epoch that it has verified since it started, or 0.
    pub epoch: EpochNumber,
    /// The hash of that epoch's policy.
    pub policy: Option<Hash>,
    /// The policies of the vault's chain whose documents it has.
    pub documents: Vec<Hash>,
    /// The version of the roster that it knows.
    pub roster_version: u64,
    /// The decisions that it has approved, and has neither paid nor seen end.
    pub owed: Vec<Owed>,
    /// One more than the nonce of its last payment on the chain.
    pub next_nonce: Option<u64>,
    /// How its record began.
    pub birth: Birth,
}

/// How a gate's record began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    /// The time of day, by the gate's machine.
    pub at_ms: Millis,
    /// Whether it replaced a lost one, and so does not know what that has paid.
    pub replaces: bool,
}

/// A decision that the gate has approved.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Owed {
    /// Its id.
    pub id: Id,
    /// What it pays.
    pub cost: Cost,
}

/// The most that a transfer takes from its account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// What the recipient gets.
    pub movement: Movement,
    /// Its limit of gas.
    pub gas: u64,
    /// The cap on its fee, in wei.
    pub max_fee: Units,
}

impl Cost {
    /// The highest price of gas at which the whole fee is within the cap.
    pub fn top_price(&self, data_fee: Units) -> Units {
        self.max_fee.saturating_sub(data_fee) / Units::from(self.gas)
    }
}

/// What the gate does about one decision or raise.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Its approval, or its rejection with the reason. The relay is to cast it.
    Vote(Box<Vote>),
    /// Its tier's wait has so long to go.
    Waiting {
        /// By reads that the gate is shown at least once a second.
        left_ms: Millis,
    },
    /// It does nothing for now, for this reason.
    Held(String),
    /// The reference's fate is sealed, now or from before.
    Sealed(Box<Fate>),
    /// It has nothing more to do with this decision.
    Dropped,
}

/// What has become of a reference. It never changes from one kind to the other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// The gate has signed its transfer.
    Signed(Payment),
    /// The gate has not paid it, and never will.
    Never {
        /// The cause, for people.
        why: String,
        /// Its signed word for that.
        voucher: Voucher,
    },
    /// A lost record or another gate may have paid it. This record has not, and never will.
    Unknown {
        /// The cause, for people.
        why: String,
    },
}

/// One transfer, and every transaction that the gate has signed for it. They share one nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// The decision's reference.
    pub reference: Reference,
    /// The decision's id.
    pub id: Id,
    /// What it pays.
    pub cost: Cost,
    /// The account's nonce.
    pub nonce: u64,
    /// At least one, oldest first. Each has a higher price than the one before, or another limit of gas.
    pub transactions: Vec<Transaction>,
}

impl Payment {
    /// The transaction that was signed last, which `cost` describes.
    pub fn newest(&self) -> &Transaction {
        self.transactions.last().expect("a payment has a transaction")
    }
}

/// A signed transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its hash on the chain.
    pub hash: TransactionHash,
    /// Its prices.
    pub fees: Fees,
    /// Its bytes, as `eth_sendRawTransaction` takes them.
    pub raw: Payload,
    /// The gate's word that it pays this decision.
    pub voucher: Voucher,
}
