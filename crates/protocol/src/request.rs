//! Everything that a client can ask.

mod cursor;

pub use cursor::Cursor;

use crate::fleet::SignedOrder;
use crate::listing::ListingScope;
use crate::proof::Chain;
use crate::stream::{Bookmark, FeedQuery, Subscription};
use crate::{
    Approved, Endorsement, EpochNumber, GenerationId, Id, Link, Name, Nonce, Open, Proposal,
    Reference, Report, ShardId, Signed, Subject, Vote,
};
use quorate_crypto::PublicKey;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Each variant names the [`Reply`](crate::Reply) that it gets. All are safe to send twice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Request {
    /// `Voted` for a decision, `Proposal` for a proposal.
    Vote(Vote),
    /// `Opened`.
    Open(Box<Signed<Open>>),
    /// `Proposal`.
    Propose(Box<Signed<Proposal>>),
    /// `Committee`, showing epoch 1. The link is a genesis.
    Found(Arc<Link>),
    /// `Ordered`.
    Order(Arc<SignedOrder>),
    /// `Committee`: the live epoch.
    Committee { committee: Name },
    /// `Chain`: up to `limit` links, from epoch `from`. With `times`, it says when each was activated.
    Chain { committee: Name, from: EpochNumber, limit: u32, times: bool },
    /// `Decision` or `Proposal`, once it has ended or `wait_ms` have passed. With the `generation_id` of
    /// the item's terms, a shard can tell one that has not come from one that was lost.
    Item {
        committee: Name,
        subject: Subject,
        id: Id,
        wait_ms: u32,
        generation_id: Option<GenerationId>,
    },
    /// `Certificate`: a decision's request and signed votes so far, with a receipt, and their `times` if wanted.
    Certificate { committee: Name, id: Id, generation_id: Option<GenerationId>, times: bool },
    /// `Decision`: the latest that has this reference.
    Referenced { committee: Name, reference: Reference },
    /// `Items`: the open decisions and pending proposals of a topic.
    Pending { topic: Topic, after: Option<Id>, limit: u32 },
    /// `Items`: every decision and proposal of a committee that is still kept, ended or not.
    History { committee: Name, after: Option<Id>, limit: u32 },
    /// `Events`: what happened after the cursor, as soon as there is any or `wait_ms` have passed.
    /// With no cursor: no events, and the present cursor.
    Events { topic: Topic, after: Option<Cursor>, wait_ms: u32 },
    /// `Committees`: all of them, or those whose live epoch holds `key`.
    Committees { key: Option<PublicKey>, after: Option<Name>, limit: u32 },
    /// `Network`: this node's own view, which is only a hint.
    Network,
    /// `Fleet`.
    Fleet,
    /// `Roster`: the signed orders that made the roster, as far as this node knows them. If `paged`, it is
    /// the [page](crate::fleet::RosterHistory::page) for a reader who has so many `links` and `orders`.
    Roster { paged: bool, links: u32, orders: u32 },
    /// `Outcomes`: the next page of a shard's feed, as soon as it holds any or `wait_ms` have passed.
    Outcomes(Box<FeedQuery>),
    /// `Notices`. Only a node asks this.
    Notices(Box<Subscription>),
    /// `Committee`. After a restore, shows epochs that the backup lacked.
    Prove(Arc<Chain>),
    /// `Items`: the open proposals of `committee`, or else of `shard`, however many decisions are open.
    /// With `key`, only those whose old or new epoch holds it, or that would revoke it. With `alarming`,
    /// only those that have raised an [`Alarm`](crate::Alarm), and in which any `key` has a seat.
    Proposals {
        shard: ShardId,
        committee: Option<Name>,
        key: Option<PublicKey>,
        alarming: bool,
        after: Option<Id>,
        limit: u32,
    },
    /// `Progress`. Only a node asks this, for a backup.
    Progress { shard: ShardId },
    /// `Located`: where a bookmark lies in the history of the topic's shard.
    Locate { topic: Topic, bookmark: Box<Bookmark> },
    /// `Reports`, with the live epoch, which is frozen if there are now enough.
    Report(Box<Report>),
    /// `Reports`: those that stand.
    Reports { committee: Name },
    /// `Proposal`, which has executed or begun its wait.
    Enact(Box<Approved>),
    /// `Founding`: the generation that a founding of this name must [name](crate::Epoch::first_in).
    Founding { committee: Name },
    /// `Attestation`: what `Committee` gives for each of these, signed together with `nonce`. With one committee, it
    /// can also cover `decisions` of that, and the shard's time.
    Attest { nonce: Nonce, committees: Vec<Name>, decisions: Vec<Id> },
    /// `Listing`: a page of `History`, with a signed list of its decisions.
    Listing { scope: Box<ListingScope>, limit: u32 },
}

/// What a list or a watch is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variant explains its fields")]
pub enum Topic {
    /// Everything in the committee of this name.
    Committee(Name),
    /// One shard's part of a signer's inbox. A list holds what the key can still vote on; a watch
    /// holds every event of the epochs, decisions and proposals in which the key has a say.
    Inbox { key: PublicKey, shard: ShardId },
}

impl Topic {
    /// None for an inbox.
    pub fn committee(&self) -> Option<Name> {
        match self {
            Self::Committee(committee) => Some(*committee),
            Self::Inbox { .. } => None,
        }
    }
}

/// Who can answer a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// Only this shard's leader.
    Shard(ShardId),
    /// Whichever node it reaches.
    AnyNode,
}

impl Request {
    /// Asks for the whole history of the roster in one reply.
    pub const ROSTER: Self = Self::Roster { paged: false, links: 0, orders: 0 };

    /// The id of the generation that its item was signed for, if it says.
    pub fn generation_id(&self) -> Option<GenerationId> {
        match self {
            Self::Item { generation_id, .. } | Self::Certificate { generation_id, .. } => {
                *generation_id
            }
            Self::Open(open) => open.body.terms.generation_id,
            _ => self.proposal()?.body.terms.generation_id,
        }
    }

    /// The committee that this request is about, if it is about one.
    pub fn committee(&self) -> Option<Name> {
        match self {
            Self::Vote(Vote { committee, .. })
            | Self::Committee { committee }
            | Self::Reports { committee }
            | Self::Founding { committee }
            | Self::Chain { committee, .. }
            | Self::Item { committee, .. }
            | Self::Certificate { committee, .. }
            | Self::Referenced { committee, .. }
            | Self::History { committee, .. } => Some(*committee),
            Self::Open(open) => Some(open.body.committee),
            Self::Propose(proposal) => Some(proposal.body.next.committee()),
            Self::Report(report) => Some(report.committee),
            Self::Enact(approved) => Some(approved.proposal.body.next.committee()),
            Self::Found(link) => Some(link.epoch().committee()),
            Self::Prove(chain) => chain.links.first().map(|link| link.epoch().committee()),
            Self::Order(signed) => (!signed.order.is_detached()).then(Name::fleet),
            Self::Pending { topic, .. }
            | Self::Events { topic, .. }
            | Self::Locate { topic, .. } => topic.committee(),
            Self::Outcomes(query) => query.selection.committee,
            Self::Proposals { committee, .. } => *committee,
            Self::Listing { scope, .. } => Some(scope.committee),
            Self::Notices(_)
            | Self::Attest { .. }
            | Self::Progress { .. }
            | Self::Committees { .. }
            | Self::Network
            | Self::Fleet
            | Self::Roster { .. } => None,
        }
    }

    /// The proposal that it submits, with or without approvals.
    pub fn proposal(&self) -> Option<&Signed<Proposal>> {
        match self {
            Self::Propose(proposal) => Some(proposal),
            Self::Enact(approved) => Some(&approved.proposal),
            _ => None,
        }
    }

    /// The bytes that envelopes add to its signatures. A link's are counted in its [size](Link::size) instead.
    #[inline]
    pub fn envelope_bytes(&self) -> usize {
        let of_all = |all: &[Endorsement]| all.iter().map(|by| by.signature.envelope().len()).sum();
        match self {
            Self::Vote(vote) => vote.signature.envelope().len(),
            Self::Open(open) => open.signature.envelope().len(),
            Self::Propose(proposal) => proposal.signature.envelope().len(),
            Self::Report(report) => report.signature.envelope().len(),
            Self::Order(order) => of_all(&order.approvals),
            Self::Enact(it) => it.proposal.signature.envelope().len() + of_all(&it.approvals),
            _ => 0,
        }
    }

    /// Who can answer it, in a network of `shards` shards.
    pub fn route(&self, shards: u32) -> Route {
        match self {
            Self::Pending { topic: Topic::Inbox { shard, .. }, .. }
            | Self::Proposals { shard, committee: None, .. }
            | Self::Progress { shard }
            | Self::Locate { topic: Topic::Inbox { shard, .. }, .. }
            | Self::Events { topic: Topic::Inbox { shard, .. }, .. } => Route::Shard(*shard),
            Self::Outcomes(query) if query.selection.committee.is_none() => {
                Route::Shard(query.shard)
            }
            Self::Notices(asked) => Route::Shard(asked.shard),
            // The witnesses answer it, since a leader of level 7 may not know the request.
            Self::Founding { .. } => Route::AnyNode,
            // Any node can answer it, but this one saves a hop.
            Self::Attest { committees, .. } if let Some(first) = committees.first() => {
                Route::Shard(first.shard(shards))
            }
            _ => self.committee().map_or(Route::AnyNode, |name| Route::Shard(name.shard(shards))),
        }
    }

    /// Whether this asks for a change.
    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Vote(_)
                | Self::Open(_)
                | Self::Propose(_)
                | Self::Found(_)
                | Self::Report(_)
                | Self::Enact(_)
                | Self::Order(_)
                | Self::Prove(_)
        )
    }

    /// Whether this changes who signs or serves. Overload and a filling disk shed these last.
    pub fn is_governance(&self) -> bool {
        matches!(
            self,
            Self::Propose(_)
                | Self::Order(_)
                | Self::Prove(_)
                | Self::Report(_)
                | Self::Enact(_)
                | Self::Vote(Vote { subject: Subject::Proposal, .. })
        )
    }

    /// How long the service may rightly hold this request before it answers.
    pub fn wait_ms(&self) -> u32 {
        match self {
            Self::Item { wait_ms, .. } | Self::Events { wait_ms, .. } => *wait_ms,
            Self::Outcomes(query) => query.wait_ms,
            Self::Notices(asked) => asked.wait_ms,
            _ => 0,
        }
    }

    /// Has it answered at once, with or without news.
    pub fn forgo_waiting(&mut self) {
        match self {
            Self::Item { wait_ms, .. } | Self::Events { wait_ms, .. } => *wait_ms = 0,
            Self::Outcomes(query) => query.wait_ms = 0,
            Self::Notices(asked) => asked.wait_ms = 0,
            _ => {}
        }
    }
}
