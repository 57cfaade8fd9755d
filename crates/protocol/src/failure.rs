//! The two ways in which a request is not done.

use crate::reply::{Outcome, Tally};
use crate::{Choice, EpochNumber, Generation, Id, Millis, Name, NodeId, Request, ShardId, Suspect};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The header `Connection` of a node's answer to a POST over HTTP/1.1. Whatever reads HTTP on the way rewrites that
/// header. So if it arrives like this, no balancer can have given the request to another node as well.
pub const DIRECT_CONNECTION: &str = "keep-alive, direct";

/// Why a request is not done.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// The request had no effect.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The request may or may not have had an effect. Send it again: a retry returns the first result.
    #[error(transparent)]
    Unknown(#[from] Unknown),
}

/// Why a request had no effect. `docs/api.md` gives each one's code and status.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message says it")]
pub enum Refusal {
    #[error("invalid: {reason}")]
    Invalid { reason: String },
    #[error("the signature is not valid for this key and request")]
    BadSignature,
    #[error("no such committee")]
    NoSuchCommittee,
    #[error("no such decision or proposal")]
    NoSuchItem,
    #[error("the name belongs to another committee, whose genesis is {genesis}")]
    NameTaken { genesis: Hash },
    #[error(
        "stale: names {}epoch {named}, the committee is at {live}",
        if named == live { "another " } else { "" }
    )]
    Stale { named: EpochNumber, live: EpochNumber },
    #[error("the proposal's parent is not epoch {live} of this committee")]
    WrongParent { live: EpochNumber },
    #[error("the vote is signed for another epoch than {epoch}, which judges this item")]
    WrongEpoch { epoch: EpochNumber },
    #[error("the request names another generation; the shard is at generation {current}")]
    WrongGeneration { current: Generation },
    #[error("this key may not open decisions in epoch {epoch}")]
    NotAnOpener { epoch: EpochNumber },
    #[error("this key has no vote in epoch {epoch}")]
    NotAVoter { epoch: EpochNumber },
    #[error("only the opener or proposer may withdraw, and only a stopper may stop a decision")]
    NotTheAuthor,
    #[error("this key has already voted ({choice:?}), and votes are final")]
    AlreadyVoted { choice: Choice },
    #[error("the decision has ended: {}", tally.outcome)]
    DecisionEnded { tally: Tally },
    #[error("the proposal has ended: {outcome}")]
    ProposalEnded { outcome: Outcome },
    #[error(
        "interrupted: the shard has no record of this id; it may have run in another generation, and will never be judged or opened again"
    )]
    Interrupted,
    #[error("epoch {epoch} is frozen and opens no decisions")]
    Frozen { epoch: EpochNumber },
    #[error("too late: the time to submit this passed, and the service's time is {now_ms}")]
    TooLate { now_ms: Millis },
    #[error("{field} is too far ahead; the latest allowed now is {latest_ms}")]
    TooFarAhead { field: String, latest_ms: Millis },
    #[error("the limit `{name}` of {limit} is reached by {whose}")]
    LimitReached { name: String, limit: u64, whose: String },
    #[error(
        "those events are no longer held; read the history from the time of your last page, then watch anew"
    )]
    CursorExpired,
    #[error("that is older than the retention, so whatever was known of it has been dropped")]
    PastRetention,
    #[error("the order is refused: {reason}")]
    OrderRefused { reason: String },
    /// Made by a client that the nodes turned away for its token.
    #[error("{reason}")]
    Unauthenticated { reason: String },
    #[error("the proposal is approved and waits out its delay, so only vetoes can stop it")]
    AlreadyApproved,
    /// Outside the scope of the credential, whether or not the committee exists.
    #[error("{reason}")]
    Forbidden { reason: String },
    #[error("the reference is taken by decision {id}, which has another payload or rule")]
    ReferenceTaken { id: Box<Id> },
    /// A restore or a loss may have taken what would forbid it, and nobody who knows has spoken yet.
    #[error("{reason}")]
    OnHold { reason: String },
    /// A thaw or a pardon leaves these keys unsettled. It lists up to 1,000.
    #[error(
        "reported as stolen, and neither revoked nor pardoned by this proposal: {}",
        some_of(keys)
    )]
    Reported { keys: Vec<Suspect> },
    /// It lists the rules that the live epoch has.
    #[error("epoch {epoch} {}", rules_to_name(rules))]
    WrongRule { epoch: EpochNumber, rules: Vec<Name> },
    /// Made by a client, for a refusal or the reply to a read that only a newer release knows.
    #[error("{reason}")]
    #[schemars(skip)]
    Unrecognized { reason: String },
}

fn rules_to_name(rules: &[Name]) -> String {
    match Vec::from_iter(rules.iter().map(Name::as_str)).join(", ").as_str() {
        "" => "has no rules, so a decision can name none".into(),
        names => format!("opens only a decision that names one of its rules: {names}"),
    }
}

fn some_of(keys: &[Suspect]) -> String {
    const SHOWN: usize = 4;
    let more = (keys.len() > SHOWN).then(|| format!("and {} more", keys.len() - SHOWN));
    let text = |key: &Suspect| match *key {
        Suspect::LOST => {
            format!("{key} (which stands for any key whose report was lost, as in a restore)")
        }
        _ => key.to_string(),
    };
    Vec::from_iter(keys.iter().take(SHOWN).map(text).chain(more)).join(", ")
}

impl Refusal {
    /// The request is malformed, or breaks a rule that no state could change.
    pub fn invalid(reason: impl ToString) -> Self {
        Self::Invalid { reason: reason.to_string() }
    }

    /// An order of the fleet committee cannot be obeyed.
    pub fn order(reason: impl ToString) -> Self {
        Self::OrderRefused { reason: reason.to_string() }
    }

    /// `whose` names who has used it up, such as "committee `vault`".
    pub fn limit(name: &str, limit: impl Into<u64>, whose: impl ToString) -> Self {
        Self::LimitReached { name: name.into(), limit: limit.into(), whose: whose.to_string() }
    }

    /// Whether `request` could take effect later, though it was refused for this reason now.
    ///
    /// It is false for a read, which has no effect.
    pub fn can_clear(&self, request: &Request) -> bool {
        let is_order = matches!(request, Request::Order(_));
        request.is_write()
            && match self {
                Self::NoSuchCommittee
                | Self::NoSuchItem
                | Self::WrongParent { .. }
                | Self::WrongGeneration { .. }
                | Self::NotAnOpener { .. }
                | Self::WrongRule { .. }
                | Self::Frozen { .. }
                | Self::OnHold { .. }
                | Self::TooFarAhead { .. }
                | Self::LimitReached { .. }
                | Self::OrderRefused { .. }
                | Self::Unauthenticated { .. }
                | Self::Unrecognized { .. }
                | Self::Forbidden { .. } => true,
                // A report names no one epoch, so its key may yet get a seat.
                Self::NotAVoter { .. } | Self::WrongEpoch { .. }
                    if matches!(request, Request::Report(_)) =>
                {
                    true
                }
                // An order names no generation, and may name an epoch that is yet to come.
                Self::TooLate { .. } | Self::WrongEpoch { .. } => is_order,
                // A proposal that is yet to come looks like one that has been dropped.
                Self::PastRetention => request.is_governance(),
                Self::Invalid { .. }
                | Self::BadSignature
                | Self::NameTaken { .. }
                | Self::ReferenceTaken { .. }
                | Self::Stale { .. }
                | Self::NotAVoter { .. }
                | Self::NotTheAuthor
                | Self::Reported { .. }
                | Self::AlreadyVoted { .. }
                | Self::AlreadyApproved
                | Self::DecisionEnded { .. }
                | Self::ProposalEnded { .. }
                | Self::Interrupted
                | Self::CursorExpired => false,
            }
    }
}

impl Failure {
    /// Whether waiting may be all that it takes: there was no answer, or a limit was in the way.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::Refused(Refusal::LimitReached { .. }))
    }

    /// What to report for `request` while another copy of it has no answer.
    ///
    /// An open is delayed in the network, its retry is refused as frozen, the committee thaws, and
    /// the first copy arrives. A user who was told "refused" would pay twice.
    pub fn with_copy_in_flight(self, request: &Request) -> Self {
        match self {
            Self::Refused(refusal) if refusal.can_clear(request) => {
                Unknown::after_refusal(refusal).into()
            }
            // Links are taken one at a time, and proving may be closed between two.
            Self::Refused(Refusal::Invalid { .. }) if matches!(request, Request::Prove(_)) => {
                Refusal::Interrupted.into()
            }
            // The other copy may have counted, and been pardoned since.
            Self::Refused(Refusal::Stale { .. }) if matches!(request, Request::Report(_)) => {
                Refusal::Interrupted.into()
            }
            Self::Unknown(Unknown::NotAdmitted { try_another_node: false }) => Unknown::Busy.into(),
            Self::Unknown(why @ Unknown::NotAdmitted { .. }) => {
                Unknown::Disconnected { reason: why.to_string() }.into()
            }
            settled => settled,
        }
    }
}

/// Why it is not known whether a request had an effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message says it")]
pub enum Unknown {
    #[error("busy, retry")]
    Busy,
    #[error("the disk of node {node} is nearly full; retry when it has room")]
    DiskFull { node: NodeId },
    #[error("shard {shard} has no leader that this node can reach")]
    NoLeader { shard: ShardId },
    #[error("shard {shard} has no sure majority and waits for nodes {nodes:?}")]
    WaitingForReplicas { shard: ShardId, nodes: Vec<NodeId> },
    #[error("shard {shard} waits for more of the fleet to witness it")]
    WaitingForWitnesses { shard: ShardId },
    #[error("no answer in time")]
    TimedOut,
    #[error("the connection failed: {reason}")]
    Disconnected { reason: String },
    #[error("the request may yet take effect: {reason}")]
    Unsettled { reason: String },
    /// This copy had no effect and never will, so it puts no later refusal in doubt.
    #[error("the node is overloaded and did not take the request; retry")]
    NotAdmitted { try_another_node: bool },
    /// No majority of the clocks says that the request is in time, and none that it is late.
    #[error(
        "the request is late by the clocks of nodes {ahead:?} or too far ahead by those of nodes {behind:?}, and in time by the others; {}",
        crate::dispute::way_out(unheard)
    )]
    WaitingForClocks { ahead: Vec<NodeId>, behind: Vec<NodeId>, unheard: Vec<NodeId> },
}

impl Unknown {
    /// One copy of a request is refused for this reason, while another has no answer.
    pub fn after_refusal(why: impl std::fmt::Display) -> Self {
        Self::Unsettled {
            reason: format!("one copy has no answer, and the latest was refused: {why}"),
        }
    }

    /// What a node answers to a request that it has no room for.
    pub const SHED: Self = Self::NotAdmitted { try_another_node: false };

    /// Whether the node wants fewer requests for a while, and another node would do no better.
    pub fn asks_to_back_off(&self) -> bool {
        *self == Self::Busy || *self == Self::SHED
    }

    /// What a node answers to everything while a ledger of its own does not load.
    pub fn mending(node: NodeId) -> Self {
        Self::Disconnected { reason: format!("node {node} is repairing its disk") }
    }
}

#[test]
fn only_a_request_that_was_refused_is_told_so() {
    let deferred = Unknown::Unsettled { reason: "it is kept until the deadline".into() };
    assert!(!deferred.to_string().contains("refused"));
    assert!(
        Unknown::after_refusal(Refusal::NoSuchItem).to_string().contains("the latest was refused")
    );
}
