//! Signs and submits a [`Plan`], which changes any number of committees with one signature by each person.

use crate::error::{failure, succeeded, usage};
use crate::signing::PinWarning;
use crate::{Session, Task};
use anyhow::{Context, Result};
use quorate_client::plan::{Plan, Step};
use quorate_client::words::list;
use quorate_protocol::{Epoch, Name, Reply, Request};
use std::path::Path;
use std::sync::Arc;

/// What this machine's pins say of some steps of a plan.
pub struct CheckedSteps {
    /// To be shown before they are signed.
    pub warnings: Vec<(Name, PinWarning)>,
    unpinned: Vec<Step>,
}

/// What became of a step that the service took.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Enacted {
    /// Its committee exists.
    Founded,
    /// Its rotation is approved, and waits for vetoes.
    Waiting,
    /// Its epoch has been activated.
    Executed,
}

impl Session {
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

    /// Sends each step that has its signatures. It gives each step's epoch, with its result.
    pub async fn submit_plan<'a>(
        &self,
        plan: &'a Plan,
    ) -> Result<Vec<(&'a Arc<Epoch>, Result<Enacted>)>> {
        self.in_cluster_file(plan.steps()[0].next())?;
        self.share_verifier(Default::default);
        let steps = plan.steps().iter().zip(plan.requests());
        let send = async |(step, it): (&'a Step, _)| (step.next(), self.send_step(step, it).await);
        Ok(self.each(Task::Submitting, steps, send).await)
    }

    /// The genesis of a founding is pinned as chosen, so that its approvals may be paid.
    pub async fn pin_steps(&self, steps: &[Step]) -> Result<()> {
        let pin = async |step: &Step| {
            self.in_cluster_file(step.next())?;
            let (epoch, is_founding) = (step.next().clone(), step.parent().is_none());
            self.pins.write(move |pins| pins.pin_genesis(&epoch, is_founding)).await
        };
        self.each(Task::Pinning, steps, pin).await.into_iter().collect()
    }

    async fn send_step(&self, step: &Step, request: Result<Request, Vec<Name>>) -> Result<Enacted> {
        let request = request
            .map_err(|it| usage(format!("not sent, since it needs some or all of {}", list(it))))?;
        let (next, reply) =
            (step.next().clone(), self.client()?.call(request).await.answer.map_err(failure)?);
        let Reply::Proposal(view) = reply else {
            return self
                .pins
                .write(move |pins| pins.pin_verified(&next))
                .await
                .map(|()| Enacted::Founded);
        };
        if view.is_waiting() {
            return Ok(Enacted::Waiting);
        }
        succeeded(view.outcome)?;
        self.pin_executed(next.committee()).await.map(|()| Enacted::Executed)
    }
}
