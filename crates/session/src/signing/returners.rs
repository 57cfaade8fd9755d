//! A full list of revoked keys stands for every key without a seat. The service refuses to seat such
//! a key again, but a node of release 0.5.0 does not, and nobody should sign a file that is of no use.

use super::{Act, Signable};
use crate::error::usage;
use crate::session::Session;
use anyhow::Result;
use quorate_protocol::{Choice, MAX_REVOKED};

impl Session {
    /// Refuses to propose or approve a seat for a key that an earlier epoch held, once the list is full.
    pub(crate) async fn refuse_returners(&self, item: &Signable) -> Result<()> {
        let next = match &item.act {
            Act::Propose { next, .. } => next,
            Act::VoteOnProposal { choice: Choice::Approve, proposal } => &proposal.body.next,
            _ => return Ok(()),
        };
        let added = Vec::from_iter(next.config().holders().filter(|it| !item.epoch.holds(it.1)));
        if item.epoch.config().revoked.len() < MAX_REVOKED || added.is_empty() {
            return Ok(());
        }
        let chain = self.whole_chain(next.committee(), false).await?;
        let earlier = || chain.links.iter().take(item.epoch.number() as usize);
        match added.iter().find(|(_, key)| earlier().any(|link| link.epoch().holds(key))) {
            Some((name, _)) => Err(usage(format!(
                "the key of {name} has left, and counts as revoked since the list of those is full; \
                 it can never have a seat again"
            ))),
            None => Ok(()),
        }
    }
}
