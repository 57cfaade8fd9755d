//! Answers that the Rust client of a release before 0.8.0 would misread.
//!
//! It drops the `generation_id` of a request, and so computes another id. It takes such a proof for a
//! forgery. It leaves such a proposal out of a list, and a watch then says nothing: a thief could hide
//! a takeover from it. So it is told to upgrade instead.
//!
//! It cannot decode a passkey, a wallet or an envelope at all. It is told the same of a proof or a
//! proposal that has one, in place of an error about lengths.

use axum::http::{HeaderMap, header::USER_AGENT};
use quorate_crypto::Algorithm;
use quorate_protocol::reply::ProposalView;
use quorate_protocol::{Epoch, Link, Open, Proposal, Refusal, Reply, Response, Signed};

/// Later releases put their own name before that of their gRPC library.
pub(super) fn is_older(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"tonic/"))
}

pub(super) fn refuse_if_misread(response: &mut Response) {
    if response.answer.as_ref().is_ok_and(is_misread) {
        let why = "this needs a newer release of quorate: it holds a request that signs a generation_id, \
            or a new kind of key or signature. Upgrade to 0.8.0 or later. \
            A client of your own that reads these must set a user-agent";
        response.answer = Err(Refusal::invalid(why).into());
    }
}

fn is_misread(reply: &Reply) -> bool {
    let signs_id = |open: &Signed<Open>| open.body.terms.generation_id.is_some();
    let hides_alarm = |view: &ProposalView| {
        view.proposal.body.terms.generation_id.is_some() && view.alarms().next().is_some()
            || is_undecodable(&view.proposal)
    };
    match reply {
        Reply::Items(page) => page.proposals.iter().any(hides_alarm),
        Reply::Chain(page) => {
            page.links.iter().any(|link| link.generation_id().is_some() || has_undecodable(link))
        }
        Reply::Committee(view) => seats_new_kind(&view.epoch),
        Reply::Certificate(certificate) | Reply::HeldCertificate { certificate, .. } => {
            signs_id(&certificate.open)
        }
        Reply::Outcomes(page) => {
            page.endings.iter().flat_map(|it| &it.proof).any(|proof| signs_id(&proof.open))
        }
        _ => false,
    }
}

fn seats_new_kind(epoch: &Epoch) -> bool {
    epoch.keys().any(|key| key.algorithm() > Algorithm::P256)
}

fn is_undecodable(proposal: &Signed<Proposal>) -> bool {
    !proposal.signature.is_bare() || seats_new_kind(&proposal.body.next)
}

fn has_undecodable(link: &Link) -> bool {
    matches!(link, Link::Rotation { proposal, .. } if is_undecodable(proposal))
        || seats_new_kind(link.epoch())
        || link.signers().iter().any(|by| !by.signature.is_bare())
}
