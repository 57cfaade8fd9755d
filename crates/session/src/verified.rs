//! The core's verified reads, tied to the pins on disk. Each result descends from the pinned genesis.

mod ids;
mod portable;

pub use ids::IdPrefix;
pub use portable::Portable;

use crate::error::{Stop, chain_error, is_unknown, unverified, usage};
use crate::session::Session;
use crate::{Notice, Task};
use anyhow::{Context, Result};
use quorate_client::{ChainError, Committee, Error, Live, Permit, Place, VerifiedCertificate};
use quorate_pins::{contradiction, epoch_in, last_epoch};
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{CommitteeView, Outcome, ProposalView};
use quorate_protocol::{Epoch, EpochNumber, Failure, Id, Name, Refusal};
use std::sync::Arc;

/// Verifying more links than this takes long enough to tell the observer.
const LONG_CHAIN: EpochNumber = 500;

impl Session {
    /// The live epoch. It costs one round trip when the committee has not rotated since last time.
    pub async fn live(&self, committee: Name) -> Result<CommitteeView> {
        Ok(self.live_now(committee).await?.0)
    }

    /// The same, and how long a vote may rest on it. A payment needs [`Self::attested`].
    pub async fn live_now(&self, committee: Name) -> Result<(CommitteeView, Permit)> {
        // Read first: whatever was pinned before we asked had been reported, so an older answer is a rewind.
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let (view, permit) = self.client()?.committee_now(committee).await.context(committee)?;
        self.check_name(&view.epoch, committee)?;
        self.remember_roster().await?;
        let pinned = self.pins.check(&view.epoch, pin.as_ref())?;
        let is_confirmed = self.pins.demanded.is_some()
            && !self.pins.is_chosen(view.epoch.network(), committee)?;
        let known = pin.and_then(|pin| pin.verified);
        if let Some(known) = &known {
            match Live::from(view.clone()).against(known) {
                Place::Same if is_confirmed => {
                    return self.pins.pin_verified(known).map(|()| (view, permit));
                }
                Place::Same => return Ok((view, permit)),
                Place::Later => {}
                Place::Earlier | Place::Rival | Place::OtherGenesis => {
                    return Err(contradiction(&view.epoch, known));
                }
            }
        }
        let behind = view.epoch.number() - known.as_ref().map_or(0, |known| known.number());
        let _progress = (behind > LONG_CHAIN)
            .then(|| self.observer.begin(Task::VerifyingEpochs(committee, behind), None));
        let chain = self.fetch_chain(committee, known).await?;
        let epoch = last_epoch(&chain)?;
        if epoch.genesis() != view.epoch.genesis() || epoch.number() < view.epoch.number() {
            return Err(unverified(format!("the chain of {committee} lacks its live epoch")));
        }
        self.pin(chain, pinned).await?;
        Ok((CommitteeView { epoch, ..view }, permit))
    }

    /// The live epoch for a veto, which must not wait for the chain. Nodes read that from their disks, and a
    /// time lock runs on while those are slow.
    ///
    /// A veto names the hash of this epoch, so under a false one it counts nowhere. Nothing is pinned.
    pub async fn live_for_a_veto(&self, committee: Name) -> Result<Arc<Epoch>> {
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let view = self.client()?.committee(committee).await.context(committee)?;
        self.check_name(&view.epoch, committee)?;
        self.pins.check(&view.epoch, pin.as_ref())?;
        match pin.and_then(|pin| pin.verified) {
            Some(known)
                if !matches!(
                    Live::from(view.clone()).against(&known),
                    Place::Same | Place::Later
                ) =>
            {
                Err(contradiction(&view.epoch, &known))
            }
            _ => Ok(view.epoch),
        }
    }

    /// The live epoch and its holds under a node's signature, and how long a payment may start on them.
    pub async fn attested(&self, committee: Name) -> Result<(CommitteeView, Permit)> {
        let network = self.cluster()?.network;
        let pin = self.pins.get(network, committee)?;
        let is_settled = self.pins.demanded.is_none() || self.pins.is_chosen(network, committee)?;
        // It had been reported before we ask, so an older answer is a rewind.
        let known = match pin.as_ref().and_then(|it| it.verified.clone()).filter(|_| is_settled) {
            Some(known) => self.pins.check(&known, pin.as_ref()).map(|_| known)?,
            None => self.live(committee).await?.epoch,
        };
        let attested = self.client()?.reader().attest_one(committee).await;
        let (live, permit) = attested.map_err(read_error).context(committee)?;
        self.remember_roster().await?;
        let mut epoch = known.clone();
        if live.against(&known) != Place::Same {
            // This verifies the chain, or says how the service contradicts the pin.
            epoch = self.live(committee).await?.epoch;
            let is_in_chain = (known.number()..=epoch.number()).contains(&live.epoch)
                && self.epoch(committee, live.epoch).await?.hash() == live.hash;
            if !is_in_chain {
                return Err(unverified(format!(
                    "a node attests that epoch {} of {committee} is live, with the hash {}, but the chain that the service shows does not agree",
                    live.epoch, live.hash
                )));
            }
        }
        let Live { generation, generation_id, revocation, .. } = live;
        Ok((CommitteeView { epoch, generation, generation_id, revocation }, permit))
    }

    /// From the genesis. With `times`, each link says when it was activated.
    pub async fn whole_chain(&self, committee: Name, times: bool) -> Result<Chain> {
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let progress = self.observer.begin(Task::VerifyingChain(committee), None);
        let chain = match times {
            true => {
                self.accept(committee, self.client()?.chain_with_times(committee).await).await?
            }
            false => self.fetch_chain(committee, None).await?,
        };
        drop(progress);
        let last = last_epoch(&chain)?;
        let pinned = self.pins.check(&last, pin.as_ref())?;
        if let Some(known) = pin.and_then(|pin| pin.verified)
            && epoch_in(&chain, known.number()) != Some(&known)
        {
            return Err(contradiction(&last, &known));
        }
        self.pin(chain.clone(), pinned).await?;
        Ok(chain)
    }

    /// On a worker, since a daemon may meet thousands of new committees and has one thread for the rest.
    async fn fetch_chain(&self, committee: Name, after: Option<Arc<Epoch>>) -> Result<Chain> {
        let client =
            self.client()?.verifying_with(self.verifier.get().cloned().unwrap_or_default());
        let chain = tokio::spawn(async move { client.chain(committee, after.as_deref()).await });
        self.accept(committee, chain.await?).await
    }

    async fn accept(&self, committee: Name, chain: Result<Chain, ChainError>) -> Result<Chain> {
        let chain = chain.map_err(chain_error).context(committee)?;
        self.remember_roster().await?;
        self.check_name(&*last_epoch(&chain)?, committee)?;
        Ok(chain)
    }

    /// Fails unless `epoch` is of this committee, in the network of the cluster file.
    pub(crate) fn check_name(&self, epoch: &Epoch, committee: Name) -> Result<()> {
        if epoch.committee() != committee {
            return Err(unverified(format!("asked for {committee}, and got another committee")));
        }
        self.in_cluster_file(epoch).map(drop)
    }

    async fn pin(&self, chain: Chain, was_pinned: bool) -> Result<()> {
        let epoch = &last_epoch(&chain)?;
        if !was_pinned && !self.in_cluster_file(epoch)? {
            self.observer.notice(Notice::FirstUse(epoch));
        }
        self.pins.write(move |pins| pins.pin_chain(&chain)).await
    }

    /// A past epoch, or the live one. Parent hashes tie it to a verified epoch, so no signature is checked again.
    pub async fn epoch(&self, committee: Name, number: EpochNumber) -> Result<Arc<Epoch>> {
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let known = pin.as_ref().and_then(|pin| pin.verified.clone());
        let anchor = match known.filter(|known| known.number() >= number) {
            Some(known) => self.pins.check(&known, pin.as_ref()).map(|_| known)?,
            None => self.live(committee).await?.epoch,
        };
        if !(1..=anchor.number()).contains(&number) {
            let live = anchor.number();
            return Err(usage(format!(
                "{committee} has epochs 1 to {live}, and no epoch {number}"
            )));
        }
        let (reader, pin) = (self.client()?.reader(), Committee::trusting(anchor));
        let epoch = reader.epoch(&pin, number).await.map_err(read_error);
        if epoch.as_ref().is_err_and(|why| !is_unknown(why)) {
            // The fleet may have lost the pinned epoch, and then this says so.
            Box::pin(self.live(committee)).await?;
        }
        epoch
    }

    /// Those of the verified epoch `child`, newest first, back to that with `number`.
    pub async fn ancestors(
        &self,
        child: Arc<Epoch>,
        number: EpochNumber,
    ) -> Result<Vec<Arc<Epoch>>> {
        self.client()?.reader().ancestors(child, number).await.map_err(read_error)
    }

    /// A decision, with its payload and its votes so far.
    pub async fn decision(&self, committee: Name, id: Id) -> Result<VerifiedCertificate> {
        let certificate = match self.client()?.certificate(committee, id).await {
            Err(why @ Failure::Refused(Refusal::Interrupted)) => {
                return Err(self.without_certificate(committee, id, why).await?);
            }
            found => found?,
        };
        let pin = Committee::trusting(self.epoch(committee, certificate.epoch.number()).await?);
        let reader = self.client()?.reader();
        let verified = reader.check_certificate(&pin, id, certificate).await.map_err(read_error)?;
        self.remember_roster().await?;
        Ok(verified)
    }

    /// Explains a certificate that reads `interrupted`. The shard may have lost only the entries that make it up.
    async fn without_certificate(
        &self,
        committee: Name,
        id: Id,
        why: Failure,
    ) -> Result<anyhow::Error> {
        Ok(match self.client()?.decision(committee, id).await?.tally.outcome {
            Outcome::Interrupted => why.into(),
            outcome => Stop::Incomplete(format!(
                "the service says that its outcome is `{outcome}`, but has lost its payload or its signatures, so that cannot be verified"
            ))
            .into(),
        })
    }

    /// A proposal and the epoch that it would replace. Its outcome and votes are the server's word.
    pub async fn proposal(&self, committee: Name, id: Id) -> Result<(ProposalView, Arc<Epoch>)> {
        self.with_parent(committee, self.proposal_alone(committee, id).await?).await
    }

    /// The same [for a veto](Self::live_for_a_veto). It reads the chain only if the committee has moved on.
    pub async fn proposal_to_veto(
        &self,
        committee: Name,
        id: Id,
    ) -> Result<(ProposalView, Arc<Epoch>)> {
        let view = self.proposal_alone(committee, id).await?;
        match self.live_for_a_veto(committee).await? {
            live if view.proposal.body.next.follows(&live) => Ok((view, live)),
            _ => self.with_parent(committee, view).await,
        }
    }

    async fn proposal_alone(&self, committee: Name, id: Id) -> Result<ProposalView> {
        let view = self.client()?.proposal(committee, id).await?;
        if view.proposal.body.id() != id || view.id != id {
            return Err(unverified("the proposal that the server shows has another id"));
        }
        Ok(view)
    }

    async fn with_parent(
        &self,
        committee: Name,
        view: ProposalView,
    ) -> Result<(ProposalView, Arc<Epoch>)> {
        let body = &view.proposal.body;
        let parent = self.epoch(committee, body.next.number() - 1).await?;
        if !body.next.follows(&parent) {
            return Err(unverified("the proposal does not follow an epoch of this committee"));
        }
        Ok((view, parent))
    }
}

pub(crate) fn read_error(why: Error) -> anyhow::Error {
    match why {
        Error::Invalid(why) => unverified(why),
        other => chain_error(other.into()),
    }
}
