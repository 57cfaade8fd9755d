//! Drafts, signs and submits a [`Plan`], which changes any number of committees with one signature by each person.

use crate::error::{succeeded, unverified, usage};
use crate::signing::{Act, Done, MINUTE_MS, PinWarning, Signable, Signing, qualify};
use crate::{Session, Task};
use anyhow::{Context, Result};
use quorate_client::plan::{Plan, Step, is_unchanged};
use quorate_client::words::list;
use quorate_client::{Error, Policies};
use quorate_protocol::reply::Revocation;
use quorate_protocol::{
    Approved, Choice, Config, Epoch, Failure, Millis, Name, Refusal, Request, Suspect,
};
use std::path::Path;
use std::sync::Arc;

/// A proposal brings its approvals, so it needs to live only until it is submitted.
const LIFE_MS: Millis = 24 * 60 * MINUTE_MS;

/// What this machine's pins say of some steps of a plan.
pub struct CheckedSteps {
    /// To be shown before they are signed.
    pub warnings: Vec<(Name, PinWarning)>,
    unpinned: Vec<Step>,
}

impl Session {
    /// The first epoch of a new committee, for the present generation of its shard.
    pub async fn first_epoch(&self, name: Name, config: Config) -> Result<Epoch> {
        // A mistake in `config` is the user's, and is told even if no node answers.
        Epoch::first(self.cluster()?.network, name, config.clone()).map_err(usage)?;
        match self.client()?.first_epoch(name, config).await {
            Err(Error::Failure(why)) => Err(why.into()),
            epoch => epoch.map_err(usage),
        }
    }

    /// The step that gives a committee the configuration that is `wanted`, or nothing if it has that.
    ///
    /// `wanted` is given the live configuration, or an empty one if the committee is yet to be founded.
    /// Members who are `away` propose nothing. `review` sees both epochs of a rotation, and should look
    /// for [dropped reports](Self::dropped_reports).
    pub async fn draft_step(
        &self,
        name: Name,
        wanted: impl FnOnce(&Config) -> Result<Config, Error>,
        pardon: &[Suspect],
        away: &[Name],
        signing: Signing,
        review: impl AsyncFnOnce(&Epoch, &Epoch) -> Result<()>,
    ) -> Result<Option<Step>> {
        let network = self.cluster()?.network;
        let view = match self.live(name).await {
            Err(why) if why.downcast_ref() == Some(&Failure::Refused(Refusal::NoSuchCommittee)) => {
                if self.pins.get(network, name)?.is_some_and(|pin| pin.verified.is_some()) {
                    return Err(unverified(
                        "it is pinned here, but the fleet lacks it; see `quorate committee prove`",
                    ));
                }
                let config = wanted(&Config::new(Vec::new(), 1)).map_err(usage)?;
                self.check_policy(None, &config)?;
                return Ok(Some(Step::Found(self.first_epoch(name, config).await?.into())));
            }
            view => view?,
        };
        let (live, config) = (&view.epoch, wanted(view.epoch.config()).map_err(usage)?);
        let ends_hold =
            view.revocation == Some(Revocation::Lost) && pardon.contains(&Suspect::LOST);
        if pardon.contains(&Suspect::LOST) {
            // If its shard did not answer, it must not pass for one that needs no pardon.
            Revocation::holds(view.revocation)?;
        }
        if is_unchanged(live.config(), &config) && !ends_hold {
            return Ok(None);
        }
        self.check_policy(Some(live.config()), &config)?;
        let pardon = if live.config().frozen || ends_hold { pardon } else { &[] };
        let next = self.successor(live, config, pardon).await?;
        review(live, &next).await?;
        let terms = self.terms(&view, None, LIFE_MS, signing).await?;
        Step::rotation(view.epoch, next, terms, away).map(Some).map_err(usage)
    }

    fn check_policy(&self, old: Option<&Config>, new: &Config) -> Result<()> {
        self.policies_of_change(old, new)?.check_change(old, new).map_err(usage)
    }

    /// A folder that cannot be read stands in the way only of a change of policy.
    fn policies_of_change(&self, old: Option<&Config>, new: &Config) -> Result<Policies> {
        match self.policies(Policies::wanted_for(old, new)) {
            Err(_) if old.is_some_and(|it| it.policy == new.policy) => Ok(Policies::default()),
            found => found,
        }
    }

    /// The documents that a plan of these steps should carry, as far as they can be found.
    pub fn policies_for(&self, steps: &[Step]) -> Result<Policies> {
        let mut all = Policies::default();
        for (old, new) in steps.iter().map(Step::configs) {
            self.policies_of_change(old, new)?.all().for_each(|it| _ = all.add(it.clone()));
        }
        Ok(all)
    }

    /// Fails if a pin says that one of them is of an impostor.
    pub fn check_steps(&self, steps: &[&Step]) -> Result<CheckedSteps> {
        let (mut warnings, mut unpinned) = (Vec::new(), Vec::new());
        for step in steps {
            let (is_pinned, warning) = self.check_pin(step.next(), step.parent().is_none())?;
            warnings.extend(warning.map(|it| (step.next().committee(), it)));
            unpinned.extend((!is_pinned).then(|| (*step).clone()));
        }
        Ok(CheckedSteps { warnings, unpinned })
    }

    /// Signs the plan that was read from `path`, saves it there, and pins the steps that were `checked`.
    pub async fn sign_plan(
        &self,
        plan: &mut Plan,
        path: &Path,
        checked: CheckedSteps,
    ) -> Result<()> {
        self.keep_policies(plan.policies())?;
        for (signer, key) in self.signers()?.iter().zip(self.signing_keys()?) {
            if let Some(message) = plan.message(&key) {
                plan.add(quorate_protocol::Endorsement { key, signature: signer.sign(&message)? })?;
            }
        }
        // Others may have signed the file during the review, and their signatures stay.
        let lock = quorate_files::lock(path)?;
        plan.merge(&quorate_keys::read_text(path)?)
            .context("the file has changed, so your signature was not saved")?;
        quorate_files::private::write(path, plan.to_json())?;
        drop(lock);
        self.pin_steps(&checked.unpinned).await
    }

    /// Sends each step that has its signatures, as an item of any other file is sent. It gives each step's
    /// epoch, with its result.
    pub async fn submit_plan<'a>(
        &self,
        plan: &'a Plan,
    ) -> Result<Vec<(&'a Arc<Epoch>, Result<Done>)>> {
        self.in_cluster_file(plan.steps()[0].next())?;
        self.share_verifier(Default::default);
        let steps = plan.steps().iter().zip(plan.requests());
        let send = async |(step, it): (&'a Step, _)| (step.next(), self.send_step(step, it).await);
        Ok(self.each(Task::Submitting, steps, send).await)
    }

    /// Call it only for steps that the user has reviewed. The genesis of a founding is pinned as chosen, so
    /// that its approvals may be paid.
    pub async fn pin_steps(&self, steps: &[Step]) -> Result<()> {
        let pin = async |step: &Step| {
            self.in_cluster_file(step.next())?;
            let epoch = step.next().clone();
            match step {
                Step::Found(_) => self.pins.write(move |pins| pins.choose_founding(&epoch)).await,
                Step::Rotate { .. } => self.pins.write(move |pins| pins.pin_genesis(&epoch)).await,
            }
        };
        self.each(Task::Pinning, steps, pin).await.into_iter().collect()
    }

    /// Notes that these foundings were drafted here, as `committee found --out` does for one.
    pub async fn note_drafts(&self, steps: &[Step]) -> Result<()> {
        let foundings = Vec::from_iter(steps.iter().filter(|it| it.parent().is_none()));
        let note = async |step: &Step| {
            let epoch = step.next().clone();
            self.pins.write(move |pins| pins.note_draft(&epoch)).await
        };
        self.each(Task::Pinning, foundings, note).await.into_iter().collect()
    }

    /// Whether this machine has chosen that very founding, or has drafted it and pinned no other.
    pub fn has_reviewed(&self, founding: &Epoch) -> Result<bool> {
        let (network, name) = (founding.network(), founding.committee());
        Ok(match self.pins.get(network, name)? {
            Some(pin) if pin.genesis != founding.genesis() => false,
            _ => self.pins.is_drafted(founding) || self.pins.is_chosen(network, name)?,
        })
    }

    async fn send_step(&self, step: &Step, request: Result<Request, Vec<Name>>) -> Result<Done> {
        self.check_carried(step.next())?;
        let request = request
            .map_err(|it| usage(format!("not sent, since it needs some or all of {}", list(it))))?;
        let item = match (step, request) {
            (Step::Found(epoch), Request::Found(link)) => Signable {
                signatures: link.signers().to_vec(),
                ..Signable::new(epoch.clone(), Act::Found)
            },
            (Step::Rotate { parent, .. }, Request::Enact(approved)) => {
                let Approved { proposal, approvals } = (*approved).clone();
                let act = Act::VoteOnProposal { choice: Choice::Approve, proposal };
                Signable {
                    signatures: approvals,
                    whole: true,
                    ..Signable::new(parent.clone(), act)
                }
            }
            _ => unreachable!("a step makes a request of its own kind"),
        };
        let done = qualify(self.submit_one(&item).await, &item)?;
        if !done.is_waiting() {
            done.outcome().map_or(Ok(()), succeeded)?;
        }
        Ok(done)
    }
}
