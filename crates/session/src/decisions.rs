//! Finds decisions, and drafts what opens one or votes on one.

use crate::Session;
use crate::error::{failure, unverified, usage};
use crate::signing::{Act, MINUTE_MS, Signable, Signing};
use crate::verified::read_error;
use anyhow::{Context, Result, ensure};
use quorate_client::guards::Hindsight;
use quorate_client::{Asked, Committee, Held, Permit, Permits, VerifiedCertificate};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Cast, CommitteeView, Outcome, Revocation};
use quorate_protocol::{
    Choice, Clearance, Epoch, Failure, Id, Millis, Name, Payload, Reference, Refusal,
};
use std::sync::Arc;

const USUAL_LIFE_MS: Millis = 24 * 60 * MINUTE_MS;

/// A decision that is to be opened.
#[derive(Debug, Clone)]
pub struct NewDecision {
    /// Who decides.
    pub committee: Name,
    /// What they decide on.
    pub payload: Payload,
    /// The opener's own id for it. At most one decision with a reference is ever approved.
    pub reference: Option<Reference>,
    /// Whether it may have no reference. If it is then opened again, both decisions can be approved.
    pub no_reference: bool,
    /// The rule that judges it, if the committee has rules.
    pub rule: Option<Name>,
    /// How long it stays open. The default is a day and its tier's wait, or as long as the epoch allows.
    pub life_ms: Option<Millis>,
}

/// What one read of its committee says of a decision.
#[derive(Debug, Clone)]
pub struct Verdict {
    /// The live epoch.
    pub live: Arc<Epoch>,
    /// Nothing unless it is approved.
    pub clearance: Option<Clearance>,
    /// The cause and the remedy, if that clearance holds it.
    pub held: Option<Held>,
    /// How long a payment may rest on that read.
    pub permit: Permit,
}

impl Session {
    /// The latest decision that has a reference, verified.
    pub async fn find(&self, committee: Name, reference: Reference) -> Result<VerifiedCertificate> {
        let id = match self.client()?.referenced(committee, reference.clone()).await {
            Err(why @ Failure::Refused(Refusal::Interrupted)) => {
                let loss =
                    "no decision that is left has this reference, but a lost one may have had it";
                return Err(failure(why).context(loss));
            }
            found => found?.id,
        };
        let certificate = self.decision(committee, id).await?;
        let has_it = certificate.open.body.reference == Some(reference);
        ensure!(has_it, unverified("the decision that the server shows has another reference"));
        Ok(certificate)
    }

    /// Fails unless the user chose this committee's genesis. Anyone can found one under a free name.
    pub fn require_choice(&self, committee: Name) -> Result<()> {
        let ask = format!(
            "nobody has given the genesis of {committee} here; get it from a member, and pass it once with --genesis"
        );
        let network = self.cluster()?.network;
        ensure!(
            self.pins.demanded.is_some() || self.pins.is_chosen(network, committee)?,
            usage(ask)
        );
        Ok(())
    }

    /// Whether a [verified decision](Self::decision) may be acted on, if its committee is the user's choice.
    pub async fn verdict(&self, certificate: &VerifiedCertificate) -> Result<Verdict> {
        let (view, permit) = self.live_now(certificate.epoch.committee()).await?;
        let pin = Committee::trusting(view.epoch.clone());
        self.judge(certificate, view, permit, &pin, &mut Asked::default()).await
    }

    /// As [`Self::verdict`], but it demands that choice and a node's attestation, and its permit is good.
    pub async fn verdict_for_paying(&self, certificate: &VerifiedCertificate) -> Result<Verdict> {
        let committee = certificate.epoch.committee();
        self.require_choice(committee)?;
        certificate.require_voters()?;
        let (mut permits, mut pin) =
            (Permits::default(), Committee::trusting(certificate.epoch.clone()));
        let mut asked = Asked::default();
        loop {
            let (view, permit) = match certificate.outcome {
                Outcome::Approved => self.attested(committee).await?,
                _ => self.live_now(committee).await?,
            };
            self.client()?.reader().check_present(&certificate.receipt.key)?;
            // A long chain can outlast a permit, so the next try does not read it again.
            if pin.head() != view.epoch {
                (pin, asked) = (Committee::trusting(view.epoch.clone()), Asked::default());
            }
            let verdict = self.judge(certificate, view, permit, &pin, &mut asked).await?;
            if permit.is_good() {
                return Ok(verdict);
            }
            permits.next(self.client()?).await?;
        }
    }

    /// `pin` ends with the epoch of `view`.
    async fn judge(
        &self,
        certificate: &VerifiedCertificate,
        view: CommitteeView,
        permit: Permit,
        pin: &Committee,
        asked: &mut Asked,
    ) -> Result<Verdict> {
        let (mut clearance, mut held) = (None, None);
        if certificate.outcome == Outcome::Approved {
            let (reader, captured) = (self.client()?.reader(), &certificate.epoch);
            reader
                .check_activated(pin, captured.number(), captured.hash())
                .await
                .map_err(read_error)?;
            reader.check_retired(pin, [certificate], asked).await.map_err(read_error)?;
            clearance = pin.clearance(certificate, Revocation::holds(view.revocation)?);
            held = pin.held(certificate, view.revocation);
        }
        Ok(Verdict { live: view.epoch, clearance, held, permit })
    }

    /// It fails unless `new` has a reference, or says that it needs none.
    pub async fn draft_open(&self, new: NewDecision, signing: Signing) -> Result<Signable> {
        let NewDecision { committee, payload, reference, no_reference, rule, life_ms } = new;
        quorate_client::references::check(reference.as_ref(), no_reference, "--no-reference")
            .map_err(usage)?;
        let view = self.live(committee).await?;
        // A reference still finds its decision after a freeze, or once its rule has ended.
        if reference.is_none() {
            if view.epoch.config().frozen {
                let refusal = Refusal::Frozen { epoch: view.epoch.number() };
                return Err(failure(refusal).context(committee));
            }
            view.epoch.rule_number(rule.as_ref()).map_err(failure).context(committee)?;
        }
        // People get their day however long the gate waits after them.
        let policy = view.epoch.config().policy.and_then(|it| self.policy(it).ok()?);
        let tier = policy.iter().flat_map(|it| it.tiers()).find(|it| Some(it.rule) == rule);
        let usual_ms = USUAL_LIFE_MS + tier.map_or(0, |it| it.wait_ms);
        let terms = self.terms(&view, life_ms, usual_ms, signing).await?;
        Ok(Signable::new(view.epoch, Act::Open { terms, payload, reference, rule }))
    }

    /// A vote on a [verified decision](Self::decision). Its [`Signable::hindsight`] has any reason to hold back.
    pub async fn draft_vote(
        &self,
        certificate: VerifiedCertificate,
        choice: Choice,
        signing: Signing,
    ) -> Result<Signable> {
        let certificate = certificate.into_inner();
        let cast = votes(&certificate);
        if certificate.outcome != Outcome::Open && !self.repeats(&cast, choice, signing)? {
            return Err(failure(Refusal::DecisionEnded { tally: certificate.tally() }));
        }
        let Hindsight { live, approvals } = self.hindsight(&certificate).await?;
        let mut item = Signable::new(
            certificate.epoch,
            Act::VoteOnDecision { choice, open: certificate.open },
        );
        item.learn(&live, &approvals);
        Ok(item)
    }

    /// A rejection or a withdrawal of a decision whose certificate could not be read, for the reason `why`.
    /// That stays the failure unless the service still shows the decision as open, as when only its shelf fails.
    pub async fn draft_unseen(
        &self,
        committee: Name,
        id: Id,
        choice: Choice,
        why: anyhow::Error,
    ) -> Result<Signable> {
        let is_unreadable = matches!(
            why.downcast_ref(),
            Some(Failure::Unknown(_) | Failure::Refused(Refusal::OnHold { .. }))
        );
        if choice == Choice::Approve || !is_unreadable {
            return Err(why);
        }
        let view = self.client()?.decision(committee, id).await;
        let Some(view) = view.ok().filter(|it| it.tally.outcome == Outcome::Open) else {
            return Err(why);
        };
        let epoch = self.epoch(committee, view.tally.epoch).await?;
        let opener = crate::lingering::opener(&view, &epoch).ok_or(why)?.key;
        Ok(Signable::new(epoch, Act::VoteUnseen { choice, id, opener }))
    }
}

/// All the votes in a certificate, with the names of their keys.
pub fn votes(certificate: &Certificate) -> Vec<Cast> {
    let by_choice = [
        (Choice::Approve, certificate.approvals.as_slice()),
        (Choice::Reject, &certificate.rejections),
        (Choice::Withdraw, certificate.withdrawal.as_slice()),
    ];
    let cast =
        |choice, key| Some(Cast { voter: certificate.epoch.member(&key)?.name, key, choice });
    by_choice
        .into_iter()
        .flat_map(|(choice, all)| all.iter().filter_map(move |by| cast(choice, by.key)))
        .collect()
}
