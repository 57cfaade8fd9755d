//! Tells a key that was removed in an incident from one that was retired in the ordinary way.
//!
//! A rotation does not say why it was made, but a freeze says that something is wrong. So an approval
//! is suspect if, since it opened, one of its keys was removed before or during a freeze:
//!
//! | Epochs since it opened | |
//! |---|---|
//! | Remove and freeze, thaw | Suspect |
//! | Freeze, remove, thaw; or freeze, remove and thaw | Suspect |
//! | Remove, freeze, thaw | Suspect: the operator thought of the freeze a minute later |
//! | Remove; or freeze, thaw, remove | Routine |

use crate::describe::holder;
use crate::hindsight::may_open;
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Epoch, EpochNumber};
use std::{cmp::Reverse, collections::HashMap, sync::Arc};

/// What an approval can rest on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Deed {
    Opened,
    Approved,
}

impl Deed {
    pub fn is_allowed(self, epoch: &Epoch, key: &PublicKey) -> bool {
        match self {
            Self::Opened => may_open(epoch, key),
            Self::Approved => epoch.weight_of(key) > 0,
        }
    }

    pub fn all_in(certificate: &Certificate) -> impl Iterator<Item = (Self, PublicKey)> {
        let approvals = certificate.approvals.iter().map(|by| (Self::Approved, by.key));
        [(Self::Opened, certificate.open.body.opener)].into_iter().chain(approvals)
    }
}

/// The end of a committee's chain, read backwards from the live epoch.
#[derive(Clone)]
pub struct Past {
    /// Newest first.
    epochs: Vec<Arc<Epoch>>,
    has_met_freeze: bool,
    /// The last epoch that took each of these rights away in an incident.
    removals: HashMap<(Deed, PublicKey), EpochNumber>,
}

impl Past {
    pub fn from(live: Arc<Epoch>) -> Self {
        Self { has_met_freeze: live.config().frozen, epochs: vec![live], removals: HashMap::new() }
    }

    pub fn live(&self) -> &Arc<Epoch> {
        &self.epochs[0]
    }

    pub fn oldest(&self) -> &Arc<Epoch> {
        self.epochs.last().expect("it starts with one")
    }

    pub fn length(&self) -> usize {
        self.epochs.len()
    }

    pub fn epoch(&self, number: EpochNumber) -> Option<&Arc<Epoch>> {
        self.epochs.get(usize::try_from(self.live().number().checked_sub(number)?).ok()?)
    }

    /// Adds the parent of the oldest.
    pub fn go_back(&mut self, parent: &Arc<Epoch>) {
        let child = self.oldest().clone();
        self.has_met_freeze |= parent.config().frozen;
        for member in parent.members().iter().filter(|_| self.has_met_freeze) {
            for deed in [Deed::Opened, Deed::Approved] {
                if deed.is_allowed(parent, &member.key) && !deed.is_allowed(&child, &member.key) {
                    self.removals.entry((deed, member.key)).or_insert(child.number());
                }
            }
        }
        self.epochs.push(parent.clone());
    }

    /// The last epoch that made this approval suspect, and how.
    pub fn suspicion(&self, certificate: &Certificate) -> Option<(EpochNumber, String)> {
        let removals =
            Deed::all_in(certificate).filter_map(|it| Some((it, *self.removals.get(&it)?)));
        let since = removals.filter(|(_, epoch)| *epoch > certificate.epoch.number());
        let ((deed, key), epoch) = since.min_by_key(|(_, epoch)| Reverse(*epoch))?;
        let deed = if deed == Deed::Opened { "opened" } else { "approved" };
        let name = holder(&key, [&*certificate.epoch]);
        Some((
            epoch,
            format!("{deed} by a key that epoch {epoch} retired in an incident: {name}'s {key}"),
        ))
    }
}
