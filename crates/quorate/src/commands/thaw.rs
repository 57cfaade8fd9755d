//! A thaw pays what a stolen key signed unless that key is revoked first, and it makes a waiting
//! revocation stale. So it is refused while a revocation that somebody began is unfinished.

use super::audit::listing;
use super::rotation::USUAL_LIFE_MS;
use crate::accusation;
use crate::describe::{self, holder, list, short};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::{Act, Signable};
use crate::terminal;
use crate::verified::timeline::bounds;
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Cast, Gap, Outcome, ProposalView};
use quorate_protocol::{Choice, Epoch, Link, Millis, Name, Proposal};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const REVOKES: &str = "would revoke";

#[derive(clap::Args, Default)]
pub struct Thaw {
    /// Thaw although a key was to be revoked and is not; what that key signed is then paid
    // Off, since that pays a thief. It is for a revocation that was a mistake, or is itself hostile,
    // and would otherwise keep a committee frozen. See journal/thaws.md.
    #[arg(long)]
    thaw_anyway: bool,
}

impl Thaw {
    /// Checks `item` now, and has it checked again when its approval is sent.
    pub async fn check(&self, session: &Session, item: &mut Signable) -> Result<()> {
        if !self.thaw_anyway {
            item.thaw_checked_ms = session.check_thaw(item).await?;
        }
        Ok(())
    }

    /// The service may refuse a revocation that is sent along, and its history would then not show it.
    pub fn check_beside(&self, items: &[Signable]) -> Result<()> {
        let thaws = items.iter().filter_map(thawed_by).filter(|_| !self.thaw_anyway);
        for next in thaws {
            for item in items.iter().filter(|it| it.epoch.committee() == next.committee()) {
                let Some(other) = backed_by(item) else { continue };
                let keys = item.epoch.keys().chain(&other.config().revoked);
                let mut left_out = keys.filter(|it| other.has_revoked(it) && !next.has_revoked(it));
                if let Some(key) = left_out.next() {
                    return Err(usage(format!(
                        "nothing is sent: one item thaws {}, and another {REVOKES} {}. Submit the \
                         revocation alone first, or if no such key was stolen, pass --thaw-anyway",
                        next.committee(),
                        holder(key, [&*item.epoch])
                    )));
                }
            }
        }
        Ok(())
    }
}

/// The epoch that this proposes or approves.
fn backed_by(item: &Signable) -> Option<&Epoch> {
    match &item.act {
        Act::Propose { next, .. } => Some(next),
        Act::VoteOnProposal { choice: Choice::Approve, proposal } => Some(&proposal.body.next),
        _ => None,
    }
}

fn thawed_by(item: &Signable) -> Option<&Epoch> {
    backed_by(item).filter(|next| item.epoch.config().frozen && !next.config().frozen)
}

impl Session {
    /// Passes anything but a proposal of a thaw, or its approval. For those, returns the shard's time as it began.
    pub async fn check_thaw(&self, item: &Signable) -> Result<Option<Millis>> {
        let Some(next) = thawed_by(item) else { return Ok(None) };
        let (client, committee) = (self.client()?, next.committee());
        let began_ms = self.shard_time(committee).await?;
        let chain = self.whole_chain(committee, true).await?;
        if chain.links.last().is_none_or(|live| *live.epoch() != item.epoch) {
            // It has run or is stale, and the service says which.
            return Ok(None);
        }
        let (links, _progress) =
            (&chain.links[..], terminal::progress("reading the history", None));
        let (thawed_ms, frozen_ms) = last_thaw_and_freeze(links);
        // That thaw may itself have outrun a revocation, so the days before the freeze count in any case.
        let from_ms = thawed_ms.min(frozen_ms.saturating_sub(USUAL_LIFE_MS));
        let (mut proposals, mut gaps) = (BTreeMap::new(), Vec::new());
        let mut note = |views: Vec<ProposalView>| {
            proposals.extend(views.into_iter().map(|view| (view.id, view)));
        };
        let unread_ms = item.thaw_checked_ms.unwrap_or(listing::start_of_proposals(links, from_ms));
        // In this order, one that ends meanwhile is seen at least once.
        note(client.proposals_of(committee, false).await?);
        listing::read(client, committee, unread_ms, |page| {
            note(page.proposals);
            gaps.extend(page.gaps);
            anyhow::Ok(())
        })
        .await?;

        let seated = BTreeSet::from_iter(links.iter().flat_map(|it| it.epoch().keys()));
        let bar = |body: &Proposal,
                   verb: &str,
                   keys: Vec<&PublicKey>,
                   view: Option<&ProposalView>| {
            let keys = keys.into_iter().filter(|key| !next.has_revoked(key));
            let keys = Vec::from_iter(keys.map(|key| holder(key, [&*item.epoch])));
            let id = short(body.id());
            let advice = match view.filter(|it| it.outcome == Outcome::Open && verb == REVOKES) {
                Some(_) => format!("`quorate rotation wait {committee} {id}`"),
                None => "`quorate key revoke` again".into(),
            };
            let standing = view.map_or("executed".into(), describe::standing);
            (!keys.is_empty()).then(|| {
                format!("  proposal {id} {verb} {}. It is {standing}. Run {advice}.\n", list(keys))
            })
        };
        let accused = |body: &Proposal| {
            Vec::from_iter(seated.iter().copied().filter(|it| accusation::names(&body.terms, it)))
        };
        let mut bars = String::new();
        // The chain outlasts the history. What has executed counts whoever proposed it.
        for link in links.iter().filter(|it| *bounds(it).end() >= from_ms) {
            if let Link::Rotation { proposal, .. } = &**link {
                proposals.remove(&proposal.body.id());
                bars.extend(bar(&proposal.body, "accuses", accused(&proposal.body), None));
            }
        }
        for view in proposals.values().filter(|it| !next.has_revoked(&it.proposal.body.proposer)) {
            let body = &view.proposal.body;
            // A vote against a freeze says nothing of the key, so no outcome ends an accusation.
            bars.extend(bar(body, "accuses", accused(body), Some(view)));
            let parent =
                links.iter().map(|it| it.epoch()).find(|it| it.hash() == body.next.parent());
            if !is_dismissed(view, parent.is_some_and(|it| !it.config().frozen)) {
                // Once the list is full, a key is revoked by leaving.
                let keys =
                    parent.iter().flat_map(|it| it.keys()).chain(&body.next.config().revoked);
                let revoked = BTreeSet::from_iter(keys.filter(|it| body.next.has_revoked(it)));
                bars.extend(bar(body, REVOKES, Vec::from_iter(revoked), Some(view)));
            }
        }
        // The fleet committee pays nothing, and thaws in the course of a restore.
        let hides = |it: &&Gap| {
            describe::is_certain(it) && it.until_ms >= frozen_ms && committee != Name::fleet()
        };
        bars.extend(gaps.iter().find(hides).map(|gap| {
            format!("  a revocation may be missing from the history: {}.\n", describe::gap(gap))
        }));
        match bars {
            none if none.is_empty() => Ok(Some(began_ms)),
            some => Err(usage(format!(
                "a thaw of {committee} now could pay what a key signed that is NOT YET REVOKED:\n\
                 {some}If no such key was stolen, pass --thaw-anyway"
            ))),
        }
    }
}

/// The times of both, in a chain that ends frozen. The founding counts as a thaw.
fn last_thaw_and_freeze(links: &[Arc<Link>]) -> (Millis, Millis) {
    let is_frozen = |link: &Arc<Link>| link.epoch().config().frozen;
    let mut spells = links.chunk_by(|a, b| is_frozen(a) == is_frozen(b)).rev();
    let mut began = || spells.next().map_or(0, |spell| *bounds(&spell[0]).start());
    let frozen_ms = began();
    (began(), frozen_ms)
}

/// Whether the committee has decided against a revocation.
fn is_dismissed(view: &ProposalView, was_unfrozen: bool) -> bool {
    let next = &view.proposal.body.next;
    // A stolen key may have the weight to end its own revocation.
    let has_opposed = |it: &Cast| it.choice != Choice::Approve && next.has_revoked(&it.key);
    match view.outcome {
        // It may only have made way for another freeze.
        Outcome::Withdrawn if was_unfrozen && next.config().frozen => false,
        Outcome::Rejected | Outcome::Vetoed | Outcome::Withdrawn => {
            !view.votes.iter().any(has_opposed)
        }
        _ => false,
    }
}
