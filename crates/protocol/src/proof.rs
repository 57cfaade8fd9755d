//! Chains and decision certificates, and how to check them offline.
//!
//! Members' signatures show that a quorum agreed, so no replica can forge a proof. They cannot show
//! that the service ran it: a retired quorum can still sign for its old epoch, and a stale proposal
//! may be fully signed. So each proof also carries a [`Receipt`] from a node that the reader trusts.

use crate::canonical::Canonical;
use crate::reply::{Outcome, Tally};
use crate::{
    Ancestry, Birth, Choice, Endorsement, Epoch, EpochError, EpochNumber, Failure, Jury, Link,
    LinkError, MAX_PAGE_SEATS, Millis, Open, Refusal, Signed, Subject, Vote,
};
use quorate_crypto::{Algorithm, BulkVerifier, Claim, Hash, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A node's signature over what the service did.
pub type Receipt = Endorsement;

/// What a reader knows beforehand, and never takes from a proof. [`Trust::extended`] adds the keys
/// that the fleet committee has put in the roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The network's id.
    pub network: Hash,
    /// Keys of nodes whose receipts count.
    pub nodes: Vec<PublicKey>,
    /// The fleet committee's first epoch. It comes from the charter, so no founder signs it.
    pub fleet_genesis: Hash,
    /// Keys whose receipts never count, whatever the roster's history says.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub distrusted: Vec<PublicKey>,
}

/// Why a chain, a certificate or a roster's history does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum ProofError {
    #[error("the chain holds no epoch")]
    Empty,
    #[error("epoch {0} belongs to another network")]
    OtherNetwork(EpochNumber),
    #[error("epoch {0}: {1}")]
    Link(EpochNumber, LinkError),
    #[error("epoch {0}: {1}")]
    Epoch(EpochNumber, EpochError),
    #[error("the chain has another genesis")]
    OtherGenesis,
    #[error("the chain does not hold the trusted epoch {0}")]
    MissesTrusted(EpochNumber),
    #[error(
        "the chain is only a first page: it ends at epoch {last}, and says that {live} is live"
    )]
    CutShort { last: EpochNumber, live: EpochNumber },
    #[error("the receipt is not signed by a trusted node")]
    Receipt,
    #[error("the times of epoch {0} are not under a receipt")]
    Undated(EpochNumber),
    #[error("the decision belongs to another committee or epoch")]
    OtherEpoch,
    #[error("the opener may not open decisions in this epoch")]
    NotAnOpener,
    #[error("the decision names no rule of its epoch")]
    WrongRule,
    #[error("the signature of {0} is not valid")]
    BadSignature(PublicKey),
    #[error("the signatures do not support the outcome `{0}`")]
    Unsupported(Outcome),
    #[error(
        "a key that could vote on it is revoked, and its receipt does not say who voted; fetch the certificate again"
    )]
    Unvouched,
    #[error("the roster's history starts from the charter of another network")]
    OtherCharter,
    #[error("the order that makes version {0} of the roster: {1}")]
    Order(u64, String),
}

impl Trust {
    /// Whether receipts by `key` count.
    pub fn accepts(&self, key: &PublicKey) -> bool {
        self.nodes.contains(key) && !self.distrusted.contains(key)
    }

    fn check_receipt(&self, receipt: &Receipt, message: &[u8]) -> Result<(), ProofError> {
        let valid = self.accepts(&receipt.key) && receipt.key.verify(message, &receipt.signature);
        valid.then_some(()).ok_or(ProofError::Receipt)
    }
}

pub(crate) fn check_link(
    link: &Link,
    parent: Option<&Epoch>,
    verifier: &BulkVerifier,
) -> Result<(), ProofError> {
    let number = link.epoch().number();
    link.epoch().check_new_keys(parent).map_err(|why| ProofError::Epoch(number, why))?;
    link.check(parent, verifier).map_err(|why| ProofError::Link(number, why))
}

/// A node's word for the times and vetoes of the links `first..=last`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeReceipt {
    /// The first epoch whose times it covers.
    pub first: EpochNumber,
    /// The last.
    pub last: EpochNumber,
    /// A node's signature over those times.
    pub receipt: Receipt,
}

impl TimeReceipt {
    /// What a node signs for the times of these links.
    pub fn message(links: &[Arc<Link>]) -> Vec<u8> {
        let times = Canonical::new("quorate/1/times").list(links, |to, link| {
            let to = to.raw(&link.epoch().hash().0);
            let to = to.list(link.activated_ms().as_slice(), |to, at| to.number(*at));
            to.list(link.wait().as_slice(), |to, wait| {
                to.number(wait.approved_ms).list(&wait.vetoes, |to, by| to.key(&by.key))
            })
        });
        Canonical::new("quorate/1/time-receipt").raw(&times.hash().0).finish()
    }
}

/// Consecutive links of one committee. Pages join by appending `links`, `time_receipts` and
/// `births`, and keeping the last `receipt`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "Chain")]
pub struct Chain {
    /// Consecutive, and oldest first.
    pub links: Vec<Arc<Link>>,
    /// Says that the last of `links` was activated; its hash vouches for all before it.
    pub receipt: Receipt,
    /// The committee's live epoch when this was read. It is not signed.
    pub live: EpochNumber,
    /// They cover every link that has a time, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub time_receipts: Vec<TimeReceipt>,
    /// They lead to the generations that its proposals were signed for. Only a restored fleet reads them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub births: Vec<Birth>,
}

crate::stored::in_json_or_stored_layout!(Chain);

impl Chain {
    /// What a node signs to say that `last` was activated.
    pub fn receipt_message(last: &Epoch) -> Vec<u8> {
        Canonical::new("quorate/1/epoch-receipt").raw(&last.hash().0).finish()
    }

    /// The [sizes](Link::size) of its links together.
    pub fn size(&self) -> usize {
        self.links.iter().map(|link| link.size()).sum()
    }

    /// Up to `limit` links from epoch `from`, and fewer if they are large.
    ///
    /// Times are left out unless they are asked for or a link needs them, because readers that
    /// were written for release 0.1.0 refuse fields that they do not know.
    pub fn page(
        from: EpochNumber,
        limit: u32,
        times: bool,
        live: EpochNumber,
        mut link: impl FnMut(EpochNumber) -> Result<Arc<Link>, Failure>,
        sign: impl Fn(&[u8]) -> Receipt,
    ) -> Result<Self, Failure> {
        let (mut links, mut seats) = (Vec::new(), 0);
        for number in (from.max(1)..=live).take(limit as usize) {
            let link = link(number)?;
            seats += link.size();
            links.push(link);
            if seats >= MAX_PAGE_SEATS {
                break;
            }
        }
        let last = links
            .last()
            .ok_or_else(|| Refusal::invalid(format!("the chain ends at epoch {live}")))?;
        let (receipt, last) = (sign(&Self::receipt_message(last.epoch())), last.epoch().number());
        let mut time_receipts = Vec::new();
        if times || links.iter().any(|link| link.wait().is_some()) {
            let receipt = sign(&TimeReceipt::message(&links));
            time_receipts.push(TimeReceipt { first: from.max(1), last, receipt });
        } else {
            links = links.into_iter().map(|link| link.dated(None)).collect();
        }
        Ok(Self { links, receipt, live, time_receipts, births: Vec::new() })
    }

    /// Gives a page another node's receipt.
    pub fn sign_anew(&mut self, sign: impl FnOnce(&[u8]) -> Receipt) {
        if let Some(last) = self.links.last() {
            self.receipt = sign(&Self::receipt_message(last.epoch()));
        }
    }

    /// The same chain with those of `births` that its links need.
    pub fn with_births(self, births: &[Birth]) -> Self {
        let named = self.links.iter().rev().filter_map(|link| link.generation_id());
        Self { births: Ancestry::of(births).leading_to(named), ..self }
    }

    /// The links are consecutive.
    fn check_times(&self, trust: &Trust) -> Result<(), ProofError> {
        let check_undated = |links: &[Arc<Link>]| {
            let dated = links.iter().find(|link| link.activated_ms().is_some());
            dated.map_or(Ok(()), |link| Err(ProofError::Undated(link.epoch().number())))
        };
        let mut rest = &self.links[..];
        for TimeReceipt { first, last, receipt } in &self.time_receipts {
            let place = |number| rest.iter().position(|link| link.epoch().number() == number);
            let span = place(*first).zip(place(*last)).filter(|(start, end)| start <= end);
            let (start, end) = span.ok_or(ProofError::Undated(*first))?;
            check_undated(&rest[..start])?;
            trust.check_receipt(receipt, &TimeReceipt::message(&rest[start..=end]))?;
            rest = &rest[end + 1..];
        }
        check_undated(rest)
    }

    /// Returns the last epoch of a chain that starts at `genesis`. Anyone can found a committee under a
    /// free name, so get that hash from its members, and never from the chain.
    ///
    /// It must reach its own `live`, since the pages that it lacks may hold a freeze or a revocation.
    pub fn verify(&self, trust: &Trust, genesis: Hash) -> Result<Arc<Epoch>, ProofError> {
        let last = self.verify_any_genesis(trust)?;
        if last.genesis() == genesis { Ok(last) } else { Err(ProofError::OtherGenesis) }
    }

    /// The same for a chain that starts just after `trusted`, or passes through it from the genesis.
    pub fn verify_after(&self, trust: &Trust, trusted: &Epoch) -> Result<Arc<Epoch>, ProofError> {
        self.verify_unpinned(trust, Some(trusted), &BulkVerifier::default())
    }

    /// Shows only that *some* committee has this chain. Pay nothing on it.
    pub fn verify_any_genesis(&self, trust: &Trust) -> Result<Arc<Epoch>, ProofError> {
        self.verify_unpinned(trust, None, &BulkVerifier::default())
    }

    /// Either of those two, with a verifier that may have met its keys. Without `trusted`, the caller must
    /// compare the genesis.
    pub fn verify_unpinned(
        &self,
        trust: &Trust,
        trusted: Option<&Epoch>,
        verifier: &BulkVerifier,
    ) -> Result<Arc<Epoch>, ProofError> {
        let epoch = self.verify_page(trust, trusted, verifier)?;
        let (last, live) = (epoch.number(), self.live);
        if last < live { Err(ProofError::CutShort { last, live }) } else { Ok(epoch) }
    }

    /// As [`Chain::verify_unpinned`], but more pages may follow, so judge no approval by the result.
    pub fn verify_page(
        &self,
        trust: &Trust,
        trusted: Option<&Epoch>,
        verifier: &BulkVerifier,
    ) -> Result<Arc<Epoch>, ProofError> {
        let (Some(first), Some(last)) = (self.links.first(), self.links.last()) else {
            return Err(ProofError::Empty);
        };
        let mut parent = trusted.filter(|_| first.epoch().number() > 1);
        for link in &self.links {
            let (epoch, number) = (link.epoch(), link.epoch().number());
            if epoch.network() != trust.network {
                return Err(ProofError::OtherNetwork(number));
            }
            if parent.is_some() || epoch.hash() != trust.fleet_genesis {
                check_link(link, parent, verifier)?;
            }
            parent = Some(epoch);
        }
        if let Some(trusted) = trusted.filter(|_| first.epoch().number() == 1)
            && !self.links.iter().any(|link| link.epoch().hash() == trusted.hash())
        {
            return Err(ProofError::MissesTrusted(trusted.number()));
        }
        self.check_receipts(trust).map(|()| last.epoch().clone())
    }

    /// Checks the nodes' word alone, and no member's signature. The links must be consecutive.
    pub fn check_receipts(&self, trust: &Trust) -> Result<(), ProofError> {
        let last = self.links.last().ok_or(ProofError::Empty)?;
        trust.check_receipt(&self.receipt, &Self::receipt_message(last.epoch()))?;
        self.check_times(trust)
    }
}

/// A decision's request, its signed votes and its outcome.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "Certificate")]
pub struct Certificate {
    /// The request, with its payload.
    pub open: Signed<Open>,
    /// The epoch that the decision captured.
    pub epoch: Arc<Epoch>,
    /// When it opened, by the shard's time.
    pub opened_ms: Millis,
    /// Check this before you act: a valid certificate need not be an approval.
    pub outcome: Outcome,
    /// The votes for it.
    pub approvals: Vec<Endorsement>,
    /// The votes against it.
    pub rejections: Vec<Endorsement>,
    /// The opener's or a stopper's, if it was withdrawn.
    pub withdrawal: Option<Endorsement>,
    /// A node's word that the service ran it, in this epoch and with this outcome.
    pub receipt: Receipt,
    /// Only if times were asked for: when the shard counted each approval, each rejection and then the
    /// withdrawal. The receipt covers them, and only then does it cover who voted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voted_ms: Vec<Millis>,
}
crate::stored::in_json_or_as_fields!(Certificate {
    open,
    epoch,
    opened_ms,
    outcome,
    approvals,
    rejections,
    withdrawal,
    receipt,
    voted_ms
});

impl Certificate {
    /// Its approvals, its rejections and then its withdrawal.
    pub fn votes(&self) -> impl Iterator<Item = (Choice, &Endorsement)> {
        let approvals = self.approvals.iter().map(|by| (Choice::Approve, by));
        let rejections = self.rejections.iter().map(|by| (Choice::Reject, by));
        approvals.chain(rejections).chain(self.withdrawal.iter().map(|by| (Choice::Withdraw, by)))
    }

    /// A [receipt's message](Self::receipt_message), extended to cover the times of these votes if there are any.
    pub fn dated<'a>(
        mut message: Vec<u8>,
        votes: impl Iterator<Item = &'a Endorsement>,
        voted_ms: &[Millis],
    ) -> Vec<u8> {
        if !voted_ms.is_empty() {
            let voters = Canonical::new("quorate/1/vote-times")
                .list(&Vec::from_iter(votes), |to, by| to.key(&by.key));
            message.extend(voters.list(voted_ms, |to, at| to.number(*at)).hash().0);
        }
        message
    }

    /// What a node signs for a certificate.
    pub fn receipt_message(
        open: &Open,
        epoch: &Epoch,
        opened_ms: Millis,
        outcome: Outcome,
    ) -> Vec<u8> {
        let head =
            Canonical::new("quorate/1/decision-receipt").raw(&epoch.hash().0).raw(&open.id().0);
        head.number(opened_ms).number(outcome as u8).finish()
    }

    /// The count of its votes, with the outcome that it claims. It counts none without a [jury](Self::jury).
    pub fn tally(&self) -> Tally {
        let of_nobody = |_| Jury::new(&self.epoch, None, 0).count_seats([]);
        Tally {
            outcome: self.outcome,
            ..self.jury().map_or_else(of_nobody, |it| self.counted_by(it))
        }
    }

    /// What its votes alone come to.
    fn counted_by(&self, jury: Jury<'_>) -> Tally {
        let [approvers, rejecters] =
            [&self.approvals, &self.rejections].map(|votes| votes.iter().map(|by| &by.key));
        jury.count(approvers, rejecters)
    }

    /// Checks the certificate against `captured`, which the caller took from a verified [`Chain`].
    pub fn verify(
        &self,
        trust: &Trust,
        captured: &Epoch,
        verifier: &BulkVerifier,
    ) -> Result<Outcome, ProofError> {
        Self::verify_all(&[(self, trust, captured)], verifier).remove(0)
    }

    /// What [`Certificate::verify`] gives for each. Their signatures are checked together, which is cheaper.
    pub fn verify_all(
        all: &[(&Self, &Trust, &Epoch)],
        verifier: &BulkVerifier,
    ) -> Vec<Result<Outcome, ProofError>> {
        let messages = Vec::from_iter(all.iter().map(|(it, _, captured)| it.messages(captured)));
        let (mut claims, mut places) = (Vec::new(), Vec::with_capacity(all.len()));
        for ((it, ..), messages) in all.iter().zip(&messages) {
            let start = claims.len();
            claims.extend(messages.iter().flat_map(|messages| it.claims(messages)));
            places.push(messages.as_ref().map(|_| start..claims.len()).map_err(Clone::clone));
        }
        let verdicts = verifier.verify(&claims);
        let judged = all.iter().zip(places).map(|((it, trust, captured), place)| {
            let place = place?;
            it.judge(trust, captured, &claims[place.clone()], &verdicts[place])
        });
        judged.collect()
    }

    /// What its request, approvals, rejections, withdrawal and receipt must have signed.
    fn messages(&self, captured: &Epoch) -> Result<[Vec<u8>; 5], ProofError> {
        let open = &self.open.body;
        if *self.epoch != *captured
            || open.genesis != captured.genesis()
            || open.committee != captured.committee()
        {
            return Err(ProofError::OtherEpoch);
        }
        if !captured.member(&open.opener).is_some_and(|member| member.may_open) {
            return Err(ProofError::NotAnOpener);
        }
        let id = open.id();
        let vote =
            |choice| Vote::message_for(Subject::Decision, &captured.hash(), &id, choice).to_vec();
        Ok([
            open.message(),
            vote(Choice::Approve),
            vote(Choice::Reject),
            vote(Choice::Withdraw),
            self.receipted(),
        ])
    }

    fn receipted(&self) -> Vec<u8> {
        let plain =
            Self::receipt_message(&self.open.body, &self.epoch, self.opened_ms, self.outcome);
        Self::dated(plain, self.votes().map(|(_, by)| by), &self.voted_ms)
    }

    /// Gives it another node's receipt.
    pub fn sign_anew(&mut self, sign: impl FnOnce(&[u8]) -> Receipt) {
        self.receipt = sign(&self.receipted());
    }

    /// The receipt's is the last.
    fn claims<'a>(
        &'a self,
        [message, rest @ ..]: &'a [Vec<u8>; 5],
    ) -> impl Iterator<Item = Claim<'a>> {
        let open = Claim { key: &self.open.body.opener, message, signature: &self.open.signature };
        let signers = [
            &self.approvals,
            &self.rejections,
            self.withdrawal.as_slice(),
            std::slice::from_ref(&self.receipt),
        ];
        let others = signers.into_iter().zip(rest).flat_map(|(all, message)| {
            all.iter().map(move |by| Claim { key: &by.key, message, signature: &by.signature })
        });
        std::iter::once(open).chain(others)
    }

    fn judge(
        &self,
        trust: &Trust,
        captured: &Epoch,
        claims: &[Claim<'_>],
        verdicts: &[bool],
    ) -> Result<Outcome, ProofError> {
        let (open, (&is_signed, verdicts)) =
            (&self.open.body, verdicts.split_last().expect("it has a receipt"));
        let has_receipt = is_signed && trust.accepts(&self.receipt.key);
        // A wallet's vote has left its copy of the open behind, so it is judged again with this one.
        let holds_with_open = |Claim { key, message, signature }: &Claim<'_>| {
            key.algorithm() == Algorithm::Ethereum
                && key.verify(message, &signature.with_open(key, || open.canonical_bytes()))
        };
        let mut judged = claims.iter().zip(verdicts);
        if let Some((forged, _)) = judged.find(|(it, is_valid)| !**is_valid && !holds_with_open(it))
        {
            return Err(ProofError::BadSignature(*forged.key));
        }
        let jury = captured.jury(open).map_err(|_| ProofError::WrongRule)?;
        let supported = match (self.counted_by(jury).outcome, self.outcome) {
            (Outcome::Open, Outcome::Withdrawn) => {
                self.withdrawal.as_ref().is_some_and(|by| jury.may_withdraw(&by.key))
            }
            (Outcome::Open, Outcome::Expired | Outcome::Interrupted) => true,
            (counted, claimed) => counted == claimed,
        };
        if !supported {
            return Err(ProofError::Unsupported(self.outcome));
        }
        has_receipt.then_some(self.outcome).ok_or(ProofError::Receipt)
    }
}
