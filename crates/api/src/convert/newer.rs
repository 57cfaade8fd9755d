//! How a client reads a node of a newer release.
//!
//! What a member would sign is never read in part. An epoch or a proposal with a field that this
//! release lacks does not have the hash that its node states, so it is left out of its list, and cannot
//! be read alone. Any other new value becomes `Unrecognized`, or the most cautious value there is.

use super::{Malformed, Wire};
use crate::pb::{self, reply::Kind, response::Answer};
use bytes::Bytes;
use prost::Message;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::*;
use quorate_protocol::stream::{Ending, Notice, Outcomes};
use quorate_protocol::{Epoch, Id, Name, Refusal, Reply, Response, Unknown};
use std::{fmt, sync::Arc};

/// An element of a list that only a newer release can read.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeftOut {
    /// Its committee, if that much is readable.
    pub committee: Option<Name>,
    /// Of a decision or proposal.
    pub id: Option<Id>,
    /// What this release does not know of it.
    pub reason: String,
}

impl LeftOut {
    fn new(committee: &str, id: &[u8], why: Malformed) -> Self {
        Self { committee: committee.parse().ok(), id: id.try_into().ok(), reason: why.to_string() }
    }
}

impl fmt::Display for LeftOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.iter().try_for_each(|id| write!(f, "{id} of "))?;
        let committee = self.committee.as_ref().map_or("?", Name::as_str);
        write!(f, "committee {committee} needs a newer release of quorate ({})", self.reason)
    }
}

/// `left_out` is told of each element that a list in it lacks.
#[inline]
pub fn read_response(
    wire: pb::Response,
    is_write: bool,
    left_out: impl FnMut(LeftOut),
) -> Response {
    let too_new = |what, why| format!("{what} needs a newer release of quorate ({why})");
    let answer = match wire.answer {
        Some(Answer::Reply(reply)) => read_reply(reply, left_out).map_err(|why| {
            let reason = too_new("the reply", why);
            // The write is done, so it must not look refused.
            if is_write {
                Unknown::Disconnected { reason }.into()
            } else {
                Refusal::Unrecognized { reason }.into()
            }
        }),
        Some(Answer::Refused(refusal)) => Err(Refusal::from_wire(refusal)
            .unwrap_or_else(|why| Refusal::Unrecognized {
                reason: too_new("refused, and the reason", why),
            })
            .into()),
        Some(Answer::Unknown(unknown)) => Err(Unknown::from_wire(unknown)
            .unwrap_or_else(|why| Unknown::Disconnected { reason: too_new("the reason", why) })
            .into()),
        None => Err(Unknown::Disconnected { reason: "the response holds no answer".into() }.into()),
    };
    Response { answer, served_by: wire.served_by }
}

#[inline]
fn read_reply(reply: pb::Reply, left_out: impl FnMut(LeftOut)) -> Result<Reply, Malformed> {
    Ok(match reply.kind {
        Some(Kind::Proposal(view)) => Reply::Proposal(proposal(*view)?.into()),
        Some(Kind::Items(page)) => Reply::Items(items(page, left_out)?.into()),
        Some(Kind::Committees(page)) => Reply::Committees(committees(page, left_out)?.into()),
        Some(Kind::Events(page)) => Reply::Events(events(page)?.into()),
        Some(Kind::Outcomes(page)) => Reply::Outcomes(outcomes(page)?.into()),
        kind => Reply::from_wire(pb::Reply { kind })?,
    })
}

/// One notice of a [`pb::NoticeBatch`].
pub fn read_notice(encoded: Bytes) -> Result<Notice, prost::DecodeError> {
    let read = match pb::Notice::decode(encoded.clone())?.kind {
        Some(pb::notice::Kind::Proposal(view)) => {
            proposal(view).map(|it| Notice::Proposal(it.into()))
        }
        kind => Notice::from_wire(pb::Notice { kind }),
    };
    read.or_else(|_| {
        let committee = match pb::Notice::decode(encoded)?.kind {
            Some(pb::notice::Kind::Epoch(epoch)) => Some(epoch.committee),
            Some(pb::notice::Kind::Proposal(view)) => Some(committee_of(&view).into()),
            Some(pb::notice::Kind::Decision(it)) => it.open.and_then(|it| Some(it.body?.committee)),
            _ => None,
        };
        Ok(Notice::Unrecognized { committee: committee.and_then(|it| it.parse().ok()) })
    })
}

fn committee_of(view: &pb::ProposalView) -> &str {
    let next = view.proposal.as_ref().and_then(|it| it.body.as_ref()?.next.as_ref());
    next.map_or("", |epoch| &epoch.committee)
}

fn proposal(wire: pb::ProposalView) -> Result<ProposalView, Malformed> {
    let view = ProposalView::from_wire(wire)?;
    let is_whole = view.proposal.body.id() == view.id;
    is_whole.then_some(view).ok_or_else(|| Malformed::new("what is read of it has another id"))
}

/// `name` gives an element's committee and id.
fn sift<P, T>(
    all: Vec<P>,
    name: impl Fn(&P) -> (String, Bytes),
    read: impl Fn(P) -> Result<T, Malformed>,
    left_out: &mut impl FnMut(LeftOut),
) -> Vec<T> {
    let keep = |wire| {
        let (committee, id) = name(&wire);
        read(wire).map_err(|why| left_out(LeftOut::new(&committee, &id, why))).ok()
    };
    all.into_iter().filter_map(keep).collect()
}

fn items(mut page: pb::Items, mut left_out: impl FnMut(LeftOut)) -> Result<Items, Malformed> {
    let name = |it: &pb::DecisionView| (it.committee.clone(), it.id.clone());
    let decisions = sift(std::mem::take(&mut page.decisions), name, Wire::from_wire, &mut left_out);
    let name = |it: &pb::ProposalView| (committee_of(it).into(), it.id.clone());
    let proposals = sift(std::mem::take(&mut page.proposals), name, proposal, &mut left_out);
    Ok(Items { decisions, proposals, ..Items::from_wire(page)? })
}

fn committees(
    mut page: pb::Committees,
    mut left_out: impl FnMut(LeftOut),
) -> Result<Committees, Malformed> {
    let name = |it: &pb::Epoch| (it.committee.clone(), Bytes::new());
    let epochs =
        sift(std::mem::take(&mut page.epochs), name, Arc::<Epoch>::from_wire, &mut left_out);
    Ok(Committees { epochs, ..Committees::from_wire(page)? })
}

fn events(mut page: pb::Events) -> Result<Events, Malformed> {
    let event = |wire: pb::Event| {
        Event::from_wire(wire.clone()).or_else(|_| {
            let bare = pb::Event { change: Change::EpochActivated.to_wire(), alarm: None, ..wire };
            Ok(Event { change: Change::Unrecognized, ..Event::from_wire(bare)? })
        })
    };
    let read = |all: &mut Vec<_>| all.drain(..).map(event).collect::<Result<_, Malformed>>();
    let (events, alarms) = (read(&mut page.events)?, read(&mut page.alarms)?);
    Ok(Events { events, alarms, ..Events::from_wire(page)? })
}

/// No ending is left out, since a reader would pass it for good. A proof loses the votes of keys of a
/// new kind, and so may not verify.
fn outcomes(mut page: pb::Outcomes) -> Result<Outcomes, Malformed> {
    let ending = |mut wire: pb::Ending| {
        let proof = wire.proof.take().and_then(|mut proof| {
            for votes in [&mut proof.approvals, &mut proof.rejections] {
                votes.retain(|vote| PublicKey::from_bytes(&vote.key).is_ok());
            }
            Wire::from_wire(proof).ok()
        });
        Ok(Ending { proof, ..Ending::from_wire(wire)? })
    };
    let endings = page.endings.drain(..).map(ending).collect::<Result<_, Malformed>>()?;
    let withheld = page.withheld.drain(..).map(ending).collect::<Result<_, Malformed>>()?;
    Ok(Outcomes { endings, withheld, ..Outcomes::from_wire(page)? })
}
