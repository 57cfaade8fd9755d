//! Drafts what proposes a rotation or votes on one.

use crate::Session;
use crate::error::{failure, unverified, usage};
use crate::signing::{MINUTE_MS, Signable, Signing};
use anyhow::Result;
use quorate_client::words;
use quorate_protocol::reply::{CommitteeView, Outcome, ProposalView};
use quorate_protocol::{
    Choice, Config, Epoch, Id, Millis, Name, Pardon, Refusal, ReportedKey, Succession, Suspect,
    Terms,
};
use std::sync::Arc;

const USUAL_LIFE_MS: Millis = 3 * 24 * 60 * MINUTE_MS;

impl Session {
    /// The successor of `live`. If the service would refuse it for a report, this says so before anybody signs.
    pub async fn successor(
        &self,
        live: &Epoch,
        config: Config,
        pardon: &[Suspect],
    ) -> Result<Epoch> {
        let given = Pardon::after(live, pardon.iter().copied(), quorate_client::nonce());
        let make = |config| {
            let next = live.settling(config, given.clone()).map_err(usage)?;
            live.check_leavers(&next).map(|()| next).map_err(usage)
        };
        if live.config().frozen && !config.frozen || !pardon.is_empty() {
            let reports = self.client()?.reports(live.committee()).await?;
            let mut keys = reports.unsettled_by(&make(Config { frozen: true, ..config.clone() })?);
            // A loss bars only the thaw itself.
            keys.retain(|it| *it != Suspect::LOST || !config.frozen);
            let bars = reports.keys.iter().filter(|it| keys.contains(&it.key));
            let bars = String::from_iter(bars.map(|it| format!("  {}\n", words::report(it, live))));
            let may_stay = |next: Epoch| next.may_leave(live, &keys);
            if !keys.is_empty() && !make(config.clone()).is_ok_and(may_stay) {
                return Err(failure(Refusal::Reported { keys }).context(format!(
                    "{} has reports that stand:\n{bars}\
                     Pass --revoke KEY for each key that was stolen, and --pardon KEY for each that was not.\n\
                     It would be refused",
                    live.committee()
                )));
            }
        }
        let next = make(config)?;
        self.check_edit_may_execute(live, &next).await.map(|()| next)
    }

    /// Fails for a change of policy that would yield to a waiting revocation, and so end as `barred`.
    async fn check_edit_may_execute(&self, live: &Epoch, next: &Epoch) -> Result<()> {
        if !next.edits_policy(live) || live.config().safeguards.is_none() {
            return Ok(());
        }
        let bars_it = |rival: &ProposalView| {
            let revoked = rival.proposal.body.next.config().revoked_keys();
            let is_backed =
                rival.lock.is_some() && rival.tally.old_weight >= rival.tally.old_needed;
            is_backed && revoked.filter(|key| !next.has_revoked(key)).count() > 0
        };
        match self.client()?.proposals_of(live.committee(), false).await?.into_iter().find(bars_it)
        {
            None => Ok(()),
            Some(rival) => Err(usage(format!(
                "proposal {} waits to revoke a key, and a change of policy would make it stale; change the \
                 policy once that has ended",
                words::short(rival.id)
            ))),
        }
    }

    /// The reported keys that `next` neither revokes nor pardons, though it revokes all who reported them.
    /// Some such reports end with that, so a signer must be told.
    pub async fn dropped_reports(&self, live: &Epoch, next: &Epoch) -> Result<Vec<ReportedKey>> {
        if next.config().revoked == live.config().revoked {
            return Ok(Vec::new());
        }
        let is_dropped = |it: &ReportedKey| {
            let mut reporters = it.by.iter().chain(&it.implied_by);
            !next.settlement().covers(&it.key) && reporters.all(|by| next.has_revoked(by))
        };
        Ok(self
            .client()?
            .reports(live.committee())
            .await?
            .keys
            .into_iter()
            .filter(is_dropped)
            .collect())
    }

    /// A proposal that is called executed only if the verified chain holds its epoch.
    pub async fn proven_proposal(&self, committee: Name, id: Id) -> Result<ProposalView> {
        let (view, _) = self.proposal(committee, id).await?;
        let next = &view.proposal.body.next;
        if view.outcome == Outcome::Executed && self.epoch(committee, next.number()).await? != *next
        {
            return Err(unverified(
                "the server says that it was executed, but the chain holds another epoch",
            ));
        }
        Ok(view)
    }

    /// The terms of a proposal. By default it stays open for three days, or as long as the epoch allows.
    pub async fn proposal_terms(
        &self,
        view: &CommitteeView,
        life_ms: Option<Millis>,
        signing: Signing,
    ) -> Result<Terms> {
        self.terms(view, life_ms, USUAL_LIFE_MS, signing).await
    }

    /// A vote on a [verified proposal](Self::proposal). It fails if that choice could not move it.
    pub fn draft_rotation_vote(
        &self,
        view: &ProposalView,
        parent: Arc<Epoch>,
        choice: Choice,
        signing: Signing,
    ) -> Result<Signable> {
        if view.outcome != Outcome::Open && !self.repeats(&view.votes, choice, signing)? {
            return Err(failure(Refusal::ProposalEnded { outcome: view.outcome }));
        }
        let succession = Succession::of(&parent, &view.proposal.body);
        let only_a_veto_stops_it = view.is_waiting()
            || succession.is_recovery() && !self.has_a_say(succession, signing)?;
        match choice {
            Choice::Veto if succession.delay_ms().is_none() => {
                return Err(usage(
                    "this proposal does not have to wait, so it takes no veto; reject it",
                ));
            }
            Choice::Reject if only_a_veto_stops_it => {
                return Err(usage(
                    "a rejection cannot stop this proposal; use `quorate rotation veto`",
                ));
            }
            _ => {}
        }
        Ok(Signable::vote_on(parent, view, choice))
    }

    /// Whoever signs a file may have one.
    fn has_a_say(&self, succession: Succession<'_>, signing: Signing) -> Result<bool> {
        Ok(signing == Signing::ByFile
            || self.signing_keys()?.iter().any(|key| succession.has_a_say(key)))
    }
}
