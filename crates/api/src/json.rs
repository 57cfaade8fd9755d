//! The JSON shapes of the HTTP API that are not simply the rules' own types.

use crate::ErrorBody;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{RosterHistory, SignedOrder};
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::*;
use quorate_protocol::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A committee's live epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[allow(missing_docs, reason = "they are the fields of an epoch and its config")]
pub struct LiveEpoch {
    pub committee: Name,
    /// The epoch's number. The genesis is 1.
    pub epoch: EpochNumber,
    pub hash: Hash,
    /// The hash of epoch 1, which is the committee's identity. In epoch 1 it equals `hash`.
    pub genesis: Hash,
    /// All zeroes in epoch 1.
    pub parent: Hash,
    pub network: Hash,
    /// What new opens and proposals must name.
    pub generation: Generation,
    /// What they should name too. Nodes before 0.8.0 give none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation_id: Option<GenerationId>,
    /// If this is present, act on none of its approvals.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocation: Option<Revocation>,
    pub members: Vec<Member>,
    pub threshold: Weight,
    pub rotation_threshold: Weight,
    pub max_life_ms: Millis,
    pub frozen: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safeguards: Option<Safeguards>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<PublicKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_threshold: Option<Weight>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported: Option<Reported>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pardon: Option<Pardon>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<quorate_protocol::Rule>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy: Option<Hash>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stoppers: Vec<Name>,
}

impl From<&CommitteeView> for LiveEpoch {
    fn from(
        CommitteeView { epoch, generation, generation_id, revocation }: &CommitteeView,
    ) -> Self {
        let Config {
            members,
            threshold,
            rotation_threshold,
            max_life_ms,
            frozen,
            safeguards,
            revoked,
            stop_threshold,
            reported,
            pardon,
            rules,
            policy,
            stoppers,
        } = epoch.config().clone();
        Self {
            committee: epoch.committee(),
            epoch: epoch.number(),
            hash: epoch.hash(),
            genesis: epoch.genesis(),
            parent: epoch.parent(),
            network: epoch.network(),
            generation: *generation,
            generation_id: *generation_id,
            revocation: *revocation,
            members,
            threshold,
            rotation_threshold,
            max_life_ms,
            frozen,
            safeguards,
            revoked,
            stop_threshold,
            reported,
            pardon,
            rules,
            policy,
            stoppers,
        }
    }
}

/// The reply to an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Ordered {
    /// The roster's version after the order.
    pub roster_version: u64,
}

/// What a founding must name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Founding {
    /// The shard's present generation. If the name is taken, it is the one that that genesis names, if any.
    pub generation_id: Option<GenerationId>,
}

/// A reply with no wrapper, since its route says what it is.
#[derive(Debug, Serialize, JsonSchema)]
#[serde(untagged)]
#[schemars(rename = "Reply")]
#[allow(missing_docs, reason = "each is the `Reply` of that name")]
pub enum ReplyBody {
    Voted(Tally),
    Opened(Opened),
    Committee(Box<LiveEpoch>),
    Decision(Box<DecisionView>),
    Proposal(Box<ProposalView>),
    Chain(Box<Chain>),
    Certificate(Box<Certificate>),
    HeldCertificate {
        #[serde(flatten)]
        certificate: Box<Certificate>,
        clearance: Clearance,
    },
    Items(Box<Items>),
    Events(Box<Events>),
    Committees(Box<Committees>),
    Network(Box<NetworkView>),
    Fleet(Box<FleetView>),
    Ordered(Ordered),
    Roster(Box<RosterHistory>),
    Outcomes(Box<stream::Outcomes>),
    Located(Box<stream::Located>),
    Reports(Box<Reports>),
    Founding(Founding),
    Attestation(Box<attestation::Attestation>),
    Listing(Box<listing::ListedPage>),
}

impl From<Reply> for ReplyBody {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Voted(tally) => Self::Voted(tally),
            Reply::Opened(opened) => Self::Opened(opened),
            Reply::Committee(view) => Self::Committee(Box::new((&view).into())),
            Reply::Decision(view) => Self::Decision(view),
            Reply::Proposal(view) => Self::Proposal(view),
            Reply::Chain(chain) => Self::Chain(chain),
            Reply::Certificate(certificate) => Self::Certificate(certificate),
            Reply::HeldCertificate { certificate, clearance } => {
                Self::HeldCertificate { certificate, clearance }
            }
            reply @ Reply::InHold { .. } => Self::from(reply.usual()),
            Reply::Items(items) => Self::Items(items),
            Reply::Events(events) => Self::Events(events),
            Reply::Committees(page) => Self::Committees(page),
            Reply::Network(view) => Self::Network(view),
            Reply::Fleet(view) => Self::Fleet(view),
            Reply::Outcomes(page) => Self::Outcomes(page),
            Reply::Located(located) => Self::Located(located),
            Reply::Notices(_) | Reply::Progress(_) => unreachable!("no route of the API asks"),
            Reply::Reports(reports) => Self::Reports(reports),
            Reply::Founding { generation_id } => Self::Founding(Founding { generation_id }),
            Reply::Attestation(attestation) => Self::Attestation(attestation),
            Reply::Listing(page) => Self::Listing(page),
            Reply::Roster(history) => Self::Roster(history),
            Reply::Ordered { roster_version } => Self::Ordered(Ordered { roster_version }),
        }
    }
}

/// One signed request of a batch. Each holds the body of its own route.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is the `Request` of that name")]
pub enum BatchRequest {
    Vote(Box<Vote>),
    Open(Box<Signed<Open>>),
    Propose(Box<Signed<Proposal>>),
    Found(Arc<Link>),
    Order(Arc<SignedOrder>),
    Report(Box<Report>),
    Enact(Box<Approved>),
}

impl From<BatchRequest> for Request {
    fn from(request: BatchRequest) -> Self {
        match request {
            BatchRequest::Vote(vote) => Self::Vote(*vote),
            BatchRequest::Open(open) => Self::Open(open),
            BatchRequest::Propose(proposal) => Self::Propose(proposal),
            BatchRequest::Found(link) => Self::Found(link),
            BatchRequest::Order(order) => Self::Order(order),
            BatchRequest::Report(report) => Self::Report(report),
            BatchRequest::Enact(approved) => Self::Enact(approved),
        }
    }
}

/// The answer at the same place as its request.
#[derive(Debug, Serialize, JsonSchema)]
#[serde(untagged)]
#[allow(missing_docs, reason = "a reply or a failure")]
pub enum BatchAnswer {
    Done { reply: ReplyBody },
    Failed(ErrorBody),
}

impl From<Answer> for BatchAnswer {
    fn from(answer: Answer) -> Self {
        match answer {
            Ok(reply) => Self::Done { reply: reply.into() },
            Err(failure) => Self::Failed((&failure).into()),
        }
    }
}
