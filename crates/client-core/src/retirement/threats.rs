//! Open proposals by which a retired key could keep or gain power.
//!
//! Removing a key from the committees that hold it is not enough while another is about to add it:
//! the thief gives the key's consent, or has already, and the proposal runs by itself. Nor is it while
//! a proposal of the thief's own is ahead of the removal, even one that drops the key for another of his.

use super::{Retirement, has_voted};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Choice, Config, Epoch, Rule, Succession};
use std::collections::BTreeSet;

/// What a proposal would do for the key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Threat {
    /// It gives the key a seat, or a better one.
    Admits,
    /// The stolen key proposed it.
    IsTheKeys,
    /// It waits, and will make the removal stale. It may be wanted, so its veto is left to people.
    Outruns,
    /// It ends a freeze before the revocation, and the stolen key's vote is all that it lacks.
    Thaws,
}

impl Retirement {
    /// Whether it is worth the reads that [`Self::threat`] needs.
    pub fn may_threaten(&self, view: &ProposalView) -> bool {
        !self.is_done(&view.proposal.body.next) || self.is_the_keys(view)
    }

    /// `view` would replace `parent`. `removals` are the open proposals that retire the key, in any committee.
    pub fn threat(
        &self,
        view: &ProposalView,
        parent: &Epoch,
        removals: &[&ProposalView],
    ) -> Option<Threat> {
        let next = &view.proposal.body.next;
        let outruns = |at| {
            let rivals = removals.iter().filter(|it| it.proposal.body.next.follows(parent));
            rivals.filter_map(|it| it.executes_ms()).all(|removed| at <= removed)
        };
        let thaws = parent.config().frozen && !next.config().frozen && !view.is_waiting();
        if view.outcome != Outcome::Open || self.is_wanted(view, parent) {
            None
        } else if gains(&self.old, parent, next) {
            Some(Threat::Admits)
        } else if self.is_the_keys(view) {
            Some(Threat::IsTheKeys)
        } else if view.executes_ms().is_some_and(outruns) {
            Some(Threat::Outruns)
        } else {
            (self.revoke && thaws && self.passes_with_old(view, parent)).then_some(Threat::Thaws)
        }
    }

    /// What `keys` can sign against it, each vote with those that can cast it.
    pub fn votes_against(
        view: &ProposalView,
        parent: &Epoch,
        keys: &[PublicKey],
    ) -> Vec<(Choice, Vec<PublicKey>)> {
        let can = |choice| {
            let able = keys.iter().copied().filter(|key| can_cast(choice, key, view, parent));
            Some((choice, Vec::from_iter(able))).filter(|(_, able)| !able.is_empty())
        };
        // A withdrawal ends it at once.
        match can(Choice::Withdraw) {
            Some(withdrawal) => vec![withdrawal],
            None => [Choice::Veto, Choice::Reject].into_iter().filter_map(can).collect(),
        }
    }

    /// The vote by which the other keys can still end it.
    pub fn remedy(&self, view: &ProposalView, parent: &Epoch) -> Option<Choice> {
        let others_weight = parent.config().total_weight() - parent.weight_of(&self.old);
        if view.lock.is_some_and(|lock| others_weight >= lock.veto_needed) {
            Some(Choice::Veto)
        } else if !self.passes_with_old(view, parent) {
            Some(Choice::Reject)
        } else {
            let is_anothers = view.proposal.body.proposer != self.old;
            (!view.is_waiting() && is_anothers).then_some(Choice::Withdraw)
        }
    }

    /// Whether it is only the stolen key's own, in a frozen committee, and cannot pass unless others
    /// approve it. A thief can always make one more of those, so they are no reason to fail.
    pub fn is_noise(&self, view: &ProposalView, parent: &Epoch) -> bool {
        let is_alone =
            view.votes.iter().all(|it| it.key == self.old || it.choice != Choice::Approve);
        self.is_the_keys(view)
            && parent.config().frozen
            && is_alone
            && !self.passes_with_old(view, parent)
    }

    fn is_the_keys(&self, view: &ProposalView) -> bool {
        self.revoke && view.proposal.body.proposer == self.old
    }

    /// Whether it does no more than remove the key, or freeze, or both.
    fn is_wanted(&self, view: &ProposalView, parent: &Epoch) -> bool {
        let next = &*view.proposal.body.next;
        let frozen = |epoch: &Epoch| Config { frozen: true, ..epoch.config().clone() };
        self.retired(parent).is_ok_and(|it| it == *next || frozen(&it) == *next.config())
            || view.lock.is_none() && !parent.config().frozen && frozen(parent) == *next.config()
    }

    /// Whether the thief needs no further vote but his own.
    fn passes_with_old(&self, view: &ProposalView, parent: &Epoch) -> bool {
        let body = &view.proposal.body;
        let approvals = view.votes.iter().filter(|it| it.choice == Choice::Approve);
        // The keys that a thief would add are his too.
        let added = body.next.keys().filter(|key| body.proposer == self.old && !parent.holds(key));
        let approvers = approvals.map(|it| &it.key).chain([&self.old]).chain(added);
        Succession::of(parent, body).tally(approvers).passes()
    }
}

fn gains(key: &PublicKey, old: &Epoch, new: &Epoch) -> bool {
    let powers = |epoch: &Epoch| {
        let may_open = epoch.member(key).is_some_and(|it| it.may_open);
        let is_guardian = epoch.guardian(key).is_some();
        [epoch.holds(key).into(), epoch.weight_of(key), may_open.into(), is_guardian.into()]
    };
    let rules = |epoch: &'_ Epoch| {
        let name = epoch.name_of(key);
        let lists_it = |rule: &&Rule| {
            rule.clauses.iter().flat_map(|it| &it.members).any(|it| Some(*it) == name)
        };
        BTreeSet::from_iter(epoch.config().rules.iter().filter(lists_it).map(|rule| rule.name))
    };
    powers(new).into_iter().zip(powers(old)).any(|(new, old)| new > old)
        || !rules(new).is_subset(&rules(old))
}

fn can_cast(choice: Choice, key: &PublicKey, view: &ProposalView, parent: &Epoch) -> bool {
    let body = &view.proposal.body;
    match choice {
        Choice::Veto => {
            let has_vetoed = view.votes.iter().any(|it| it.key == *key && it.choice == choice);
            view.lock.is_some() && parent.weight_of(key) > 0 && !has_vetoed
        }
        _ if view.is_waiting() => false,
        Choice::Withdraw => body.proposer == *key,
        _ => Succession::of(parent, body).has_a_say(key) && !has_voted(view, key),
    }
}
