//! What an item has to do with a policy: the documents that its review reads, and those that it cannot do without.

use super::{Act, Signable};
use crate::error::usage;
use anyhow::Result;
use quorate_client::Policies;
use quorate_crypto::Hash;
use quorate_protocol::{Choice, Config, Payload};

/// The configuration that an item replaces, unless it founds, and the one that it brings.
type Change<'a> = (Option<&'a Config>, &'a Config);

impl Signable {
    /// The hashes of the documents that its review reads.
    pub fn wanted_policies(&self) -> Vec<Hash> {
        match self.change() {
            Some((old, new)) => Policies::wanted_for(old, new),
            None => match self.payload().and(self.epoch.config().policy) {
                Some(own) => {
                    let live = self.hindsight.as_ref().and_then(|it| it.live.config().policy);
                    [own].into_iter().chain(live).collect()
                }
                None => Vec::new(),
            },
        }
    }

    /// Fails if it would back a policy whose document it lacks, or a transfer that is malformed.
    pub fn check_policies(&self) -> Result<()> {
        let committee = self.epoch.committee();
        if let Some((old, new)) = self.backed_change() {
            self.policies.check_change(old, new).map_err(|why| match new.policy.and_then(|it| self.policies.get(it)) {
                Some(_) => usage(format!("{committee}: {why}")),
                None => usage(format!("{committee}: {why}. Put the document in a folder, and pass --policies FOLDER")),
            })?;
        }
        match self.payload().filter(|_| self.is_in_favour()) {
            Some(payload) => Policies::check_payload(self.epoch.config(), payload).map_err(usage),
            None => Ok(()),
        }
    }

    /// Whether it is a rotation that leaves the policy as it is.
    pub(crate) fn keeps_policy(&self) -> bool {
        self.change().is_some_and(|(old, new)| old.is_some_and(|it| it.policy == new.policy))
    }

    /// Whether it is anything but a rejection, a withdrawal or a veto.
    pub(crate) fn is_in_favour(&self) -> bool {
        match self.act {
            Act::VoteOnDecision { choice, .. } | Act::VoteOnProposal { choice, .. } => {
                choice == Choice::Approve
            }
            Act::VoteUnseen { .. } => false,
            _ => true,
        }
    }

    /// The founding or the rotation that it proposes or approves.
    pub(super) fn backed_change(&self) -> Option<Change<'_>> {
        self.change().filter(|_| self.is_in_favour())
    }

    fn change(&self) -> Option<Change<'_>> {
        let own = self.epoch.config();
        match self.act {
            Act::Found => Some((None, own)),
            _ => self.next().map(|next| (Some(own), next.config())),
        }
    }

    fn payload(&self) -> Option<&Payload> {
        match &self.act {
            Act::Open { payload, .. } => Some(payload),
            Act::VoteOnDecision { open, .. } => Some(&open.body.payload),
            _ => None,
        }
    }
}
