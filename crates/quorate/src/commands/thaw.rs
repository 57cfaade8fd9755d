//! A thaw pays what a stolen key signed unless that key is revoked first, and it makes a waiting
//! revocation stale. So it is refused while a revocation that somebody began is unfinished.

use super::audit::listing;
use super::rotation::USUAL_LIFE_MS;
use crate::accusation;
use crate::describe::{self, holder, list, short};
use crate::exit::{self, usage};
use crate::session::Session;
use crate::signing::{Act, Signable};
use crate::terminal;
use crate::verified::timeline::bounds;
use anyhow::{Result, ensure};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Gap, GapCause, Outcome, ProposalView};
use quorate_protocol::{
    Choice, Config, Epoch, EpochNumber, Id, Link, Millis, Name, Proposal, Terms,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const REVOKES: &str = "would revoke";
const REVOKE_AGAIN: &str = "`quorate key revoke` again";

#[derive(clap::Args, Clone, Default)]
pub struct Thaw {
    /// Thaw although a key was to be revoked and is not; what that key signed is then paid
    // Off, since that pays a thief. It is for a revocation that was a mistake, or is itself hostile,
    // and would otherwise keep a committee frozen. See journal/rules/thaws.md.
    #[arg(long)]
    thaw_anyway: bool,
    /// Thaw although the retention has dropped history from before the freeze; no revocation in it is unfinished
    // Under a retention this may be passed by habit, so it lifts no other bar.
    #[arg(long)]
    past_retention: bool,
    /// Thaw although this revoked key began to revoke others, since a thief did that; may be repeated
    // Only people can tell: an honest key that leaves in a freeze is marked as revoked too. With no
    // flag of its own, each thief could make them pass --thaw-anyway.
    #[arg(long, value_name = "KEY", value_parser = quorate_keys::read_public_key)]
    ignore_proposer: Vec<PublicKey>,
}

/// What a thaw's check leaves for the one that runs as an approval is sent.
#[derive(Clone)]
pub struct Checked {
    /// The shard's time as it began.
    began_ms: Millis,
    flags: Thaw,
}

impl Thaw {
    /// With `--thaw-anyway`, a thaw pardons each reported key that would bar it.
    pub async fn successor(
        &self,
        session: &Session,
        live: &Epoch,
        config: Config,
    ) -> Result<Epoch> {
        let mut pardoned = Vec::new();
        if self.thaw_anyway && live.config().frozen && !config.frozen {
            let frozen =
                live.successor(Config { frozen: true, ..config.clone() }).map_err(usage)?;
            pardoned = session.client()?.reports(live.committee()).await?.unsettled_by(&frozen);
        }
        live.pardoning(config, pardoned).map_err(usage)
    }

    /// Checks `item` now, and has it checked again when its approval is sent.
    pub async fn check(&self, session: &Session, item: &mut Signable) -> Result<()> {
        if !self.thaw_anyway {
            item.thaw_checked = session.check_thaw(item, None, self).await?;
        }
        Ok(())
    }

    /// Checks items that are sent together. The refusal lists the bars of all, since a flag lifts them all.
    pub async fn check_all(&self, session: &Session, items: &mut [Signable]) -> Result<()> {
        let mut refusals = self.refusals_beside(items);
        for item in items.iter_mut().filter(|it| !it.signatures.is_empty()) {
            match self.check(session, item).await {
                Err(why) if exit::code(&why) == exit::USAGE => {
                    refusals.extend([format!("{why:#}")])
                }
                other => other?,
            }
        }
        ensure!(refusals.is_empty(), usage(Vec::from_iter(refusals).join("\n")));
        Ok(())
    }

    /// The service may refuse a revocation that is sent along, and its history would then not show it.
    fn refusals_beside(&self, items: &[Signable]) -> BTreeSet<String> {
        let mut refusals = BTreeSet::new();
        let signed = items.iter().filter(|it| !it.signatures.is_empty() && !self.thaw_anyway);
        for next in signed.filter_map(thawed_by) {
            // One of a later epoch shows that this thaw has run, or is stale.
            let own = items.iter().filter(|it| {
                it.epoch.committee() == next.committee() && it.epoch.number() < next.number()
            });
            refusals.extend(own.filter_map(|it| unfinished(it, next)).map(|deed| {
                format!(
                    "nothing is sent: one item thaws {}, and another {deed}. Run {REVOKE_AGAIN}, \
                     or if no such key was stolen, pass --thaw-anyway",
                    next.committee()
                )
            }));
        }
        refusals
    }
}

/// A request that fails leaves nothing in the history for a thaw to find.
pub fn warn_if_revocation(item: &Signable, error: anyhow::Error) -> anyhow::Error {
    match unfinished(item, &item.epoch) {
        Some(deed) => error.context(format!(
            "it {deed}, but a refused request bars no thaw. Run {REVOKE_AGAIN} if that key is NOT YET REVOKED"
        )),
        None => error,
    }
}

/// What `item` does to a key that `epoch` has not revoked.
fn unfinished(item: &Signable, epoch: &Epoch) -> Option<String> {
    let (next, terms) = backed_by(item)?;
    let name = |key| holder(key, [&*item.epoch]);
    let keys = BTreeSet::from_iter(item.epoch.keys().chain(&next.config().revoked));
    let keys = keys.into_iter().filter(|it| next.has_revoked(it) && !epoch.has_revoked(it));
    let keys = Vec::from_iter(keys.map(name));
    let revokes = (!keys.is_empty()).then(|| format!("{REVOKES} {}", list(keys)));
    let accuses = accusation::stands(terms, epoch).then(|| {
        let key = item.epoch.keys().find(|it| accusation::names(terms, it));
        format!("accuses {}", key.map_or("a key with no seat".into(), name))
    });
    revokes.into_iter().chain(accuses).reduce(|one, other| format!("{one} and {other}"))
}

/// The epoch that this proposes or approves, and that proposal's terms.
fn backed_by(item: &Signable) -> Option<(&Epoch, &Terms)> {
    match &item.act {
        Act::Propose { next, terms } => Some((next, terms)),
        Act::VoteOnProposal { choice: Choice::Approve, proposal } => {
            Some((&proposal.body.next, &proposal.body.terms))
        }
        _ => None,
    }
}

fn thawed_by(item: &Signable) -> Option<&Epoch> {
    let (next, _) = backed_by(item)?;
    (item.epoch.config().frozen && !next.config().frozen).then_some(next)
}

impl Session {
    /// A revocation may have begun since a thaw was checked: at the prompt, or in the same `submit`.
    pub async fn check_thaw_again(&self, item: &Signable) -> Result<()> {
        if let Some(Checked { began_ms, flags }) = &item.thaw_checked {
            self.check_thaw(item, Some(*began_ms), flags).await?;
        }
        Ok(())
    }

    /// Passes anything but a proposal of a thaw, or its approval.
    async fn check_thaw(
        &self,
        item: &Signable,
        read_until_ms: Option<Millis>,
        flags: &Thaw,
    ) -> Result<Option<Checked>> {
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
        let [(thawed_in, thawed_ms), (_, frozen_ms)] = last_thaw_and_freeze(links);
        // That thaw may itself have outrun a revocation, so the days before the freeze count in any case.
        let from_ms = thawed_ms.min(frozen_ms.saturating_sub(USUAL_LIFE_MS));
        let unread_ms = read_until_ms.unwrap_or(listing::start_of_proposals(links, from_ms));
        // In this order, one that ends meanwhile is seen at least once.
        let open = client.proposals_of(committee, false).await?;
        let (ended, gaps) = self.proposals_since(committee, unread_ms, thawed_in).await?;
        let mut proposals =
            BTreeMap::from_iter(open.into_iter().chain(ended).map(|it| (it.id, it)));
        let has_replaced_live = |it: &ProposalView| {
            it.outcome == Outcome::Executed && it.proposal.body.next.follows(&item.epoch)
        };
        if proposals.values().any(has_replaced_live) {
            // As above, since the chain was read.
            return Ok(None);
        }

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
                None => REVOKE_AGAIN.into(),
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
        let is_recent =
            |it: &&Arc<Link>| it.epoch().number() > thawed_in || *bounds(it).end() >= from_ms;
        for link in links.iter().filter(is_recent) {
            if let Link::Rotation { proposal, .. } = &**link {
                proposals.remove(&proposal.body.id());
                bars.extend(bar(&proposal.body, "accuses", accused(&proposal.body), None));
            }
        }
        let revocations = undismissed(proposals.values(), links, next, &flags.ignore_proposer);
        let mut by_revoked = BTreeMap::<_, String>::new();
        for view in proposals.values() {
            let body = &view.proposal.body;
            let bars = match next.has_revoked(&body.proposer) {
                true => by_revoked.entry(body.proposer).or_default(),
                false => &mut bars,
            };
            // A vote against a freeze says nothing of the key, so no outcome ends an accusation.
            bars.extend(bar(body, "accuses", accused(body), Some(view)));
            if let Some(it) = revocations.get(&view.id) {
                bars.extend(bar(body, REVOKES, it.keys.iter().copied().collect(), Some(view)));
            }
        }
        by_revoked.retain(|key, bars| !bars.is_empty() && !flags.ignore_proposer.contains(key));
        // The fleet committee pays nothing, and thaws in the course of a restore.
        let since_ms = earliest_after(thawed_ms, &gaps).min(frozen_ms);
        let hides = |it: &&Gap| {
            describe::is_certain(it) && it.until_ms >= since_ms && committee != Name::fleet()
        };
        let (aged, lost): (Vec<_>, Vec<_>) = gaps
            .iter()
            .filter(hides)
            .partition(|it| it.cause == GapCause::Retention && it.until_ms < frozen_ms);
        let aged = aged.first().filter(|_| !flags.past_retention);
        let needed = if bars.is_empty() && lost.is_empty() {
            let ignored = by_revoked.keys().map(|key| format!("--ignore-proposer {key}"));
            Vec::from_iter(ignored.chain(aged.map(|_| "--past-retention".into()))).join(" ")
        } else {
            "--thaw-anyway".into()
        };
        bars.extend(
            lost.into_iter()
                .chain(aged.copied())
                .map(|gap| {
                    format!(
                        "  a revocation may be missing from the history: {}.\n",
                        describe::gap(gap)
                    )
                })
                .collect::<BTreeSet<_>>(),
        );
        // A thief can make these many. They come first, so that the rest stays on the screen.
        let doubtful = String::from_iter(by_revoked.iter().map(|(key, bars)| {
            let whose = holder(key, links.iter().rev().map(|it| &**it.epoch()));
            format!(
                "  by {whose}, whose key is revoked, stolen or not:\n{}",
                terminal::indent(bars)
            )
        }));
        ensure!(
            needed.is_empty(),
            usage(format!(
                "a thaw of {committee} now could pay what a key signed that is NOT YET REVOKED:\n\
                 {doubtful}{bars}If no such key was stolen, pass {needed}"
            ))
        );
        Ok(Some(Checked { began_ms, flags: flags.clone() }))
    }

    /// Those that opened at `since_ms` or later. If the time has been set back since, they bear earlier
    /// times, and are told by following the epoch `thawed_in`.
    async fn proposals_since(
        &self,
        committee: Name,
        since_ms: Millis,
        thawed_in: EpochNumber,
    ) -> Result<(Vec<ProposalView>, Vec<Gap>)> {
        let read = async |since_ms| {
            let (mut proposals, mut gaps) = (Vec::new(), Vec::new());
            listing::read(self.client()?, committee, since_ms, |page| {
                proposals.extend(page.proposals);
                gaps.extend(page.gaps);
                anyhow::Ok(())
            })
            .await?;
            anyhow::Ok((proposals, gaps))
        };
        let (mut proposals, mut gaps) = read(since_ms).await?;
        let earliest_ms = earliest_after(since_ms, &gaps);
        if earliest_ms < since_ms {
            let (all, more) = read(earliest_ms).await?;
            proposals
                .extend(all.into_iter().filter(|it| it.proposal.body.next.number() > thawed_in));
            gaps.extend(more);
        }
        Ok((proposals, gaps))
    }
}

/// The earliest time that a shard can have shown after `time_ms`. One that sets its time back lists
/// the span as a restart, and restarts are listed in the order in which they came.
fn earliest_after(time_ms: Millis, gaps: &[Gap]) -> Millis {
    let is_dated_restart =
        |it: &&Gap| !describe::is_certain(it) && it.until_ms < Gap::END_UNKNOWN_MS;
    let restarts = gaps.iter().filter(is_dated_restart);
    restarts.fold(time_ms, |ms, gap| if ms <= gap.until_ms { ms.min(gap.from_ms) } else { ms })
}

/// The epochs and times of both, in a chain that ends frozen. The founding counts as a thaw.
fn last_thaw_and_freeze(links: &[Arc<Link>]) -> [(EpochNumber, Millis); 2] {
    let is_frozen = |link: &Arc<Link>| link.epoch().config().frozen;
    let mut spells = links.chunk_by(|a, b| is_frozen(a) == is_frozen(b)).rev();
    let start = |spell: &[Arc<Link>]| (spell[0].epoch().number(), *bounds(&spell[0]).start());
    let freeze = spells.next().map_or((0, 0), start);
    [spells.next().map_or((0, freeze.1), start), freeze]
}

struct Revocation<'a> {
    view: &'a ProposalView,
    keys: BTreeSet<&'a PublicKey>,
    freezes: bool,
}

/// The revocations that the committee has not decided against. A key's vote has no part in that if
/// `thawed` has revoked it, or while a revocation of it stands: two stolen keys could clear each other.
fn undismissed<'a>(
    proposals: impl Iterator<Item = &'a ProposalView>,
    links: &'a [Arc<Link>],
    thawed: &Epoch,
    ignored: &[PublicKey],
) -> BTreeMap<Id, Revocation<'a>> {
    let is_ignored = |key| thawed.has_revoked(key) && ignored.contains(key);
    let heeded = proposals.filter(|it| !is_ignored(&it.proposal.body.proposer));
    let mut standing = BTreeMap::from_iter(heeded.map(|it| (it.id, Revocation::of(it, links))));
    loop {
        let doubted = BTreeSet::from_iter(standing.values().flat_map(|it| &it.keys).copied());
        let before = standing.len();
        standing.retain(|_, it| {
            !it.is_dismissed(|key| thawed.has_revoked(key) || doubted.contains(key))
        });
        if standing.len() == before {
            return standing;
        }
    }
}

impl<'a> Revocation<'a> {
    fn of(view: &'a ProposalView, links: &'a [Arc<Link>]) -> Self {
        let next = &view.proposal.body.next;
        let parent = links.iter().map(|it| it.epoch()).find(|it| it.hash() == next.parent());
        // Once the list is full, a key is revoked by leaving.
        let keys = parent.into_iter().flat_map(|it| it.keys()).chain(&next.config().revoked);
        let freezes = next.config().frozen && parent.is_some_and(|it| !it.config().frozen);
        Self { view, keys: keys.filter(|it| next.has_revoked(it)).collect(), freezes }
    }

    fn is_dismissed(&self, may_be_stolen: impl Fn(&PublicKey) -> bool) -> bool {
        let mut against = self.view.votes.iter().filter(|it| it.choice != Choice::Approve);
        match self.view.outcome {
            // It may only have made way for another freeze.
            Outcome::Withdrawn if self.freezes => false,
            Outcome::Withdrawn if may_be_stolen(&self.view.proposal.body.proposer) => false,
            Outcome::Rejected | Outcome::Vetoed | Outcome::Withdrawn => {
                !against.any(|it| may_be_stolen(&it.key))
            }
            _ => false,
        }
    }
}
