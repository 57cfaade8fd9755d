//! The core's verified reads, tied to the pins on disk. Each result descends from the pinned genesis.

pub mod epochs;
pub mod portable;
pub mod timeline;

use crate::describe::SHOWN_DIGITS;
use crate::exit::{self, failure, unverified, usage};
use crate::session::Session;
use crate::terminal;
use anyhow::{Context, Result};
use quorate_client::{ChainError, Committee, Error};
use quorate_pins::{contradiction, epoch_in, last_epoch, proof_error};
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{CommitteeView, GapCause, Items, ProposalView};
use quorate_protocol::{Epoch, EpochNumber, Id, MAX_PAGE, Name, Refusal, Subject, Topic};
use std::{str::FromStr, sync::Arc};

/// Verifying more links than this takes long enough to show a spinner.
const LONG_CHAIN: EpochNumber = 500;
const LEAST_PREFIX_DIGITS: usize = 4;

impl Session {
    /// The live epoch. It costs one round trip when the committee has not rotated since last time.
    pub async fn live(&self, committee: Name) -> Result<CommitteeView> {
        // Read first: whatever was pinned before we asked had been reported, so an older answer is a rewind.
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let view = self.client()?.committee(committee).await.context(committee)?;
        self.check_name(&view.epoch, committee)?;
        self.remember_roster().await?;
        let pinned = self.pins.check(&view.epoch, pin.as_ref())?;
        let is_confirmed = self.pins.demanded.is_some()
            && !self.pins.is_chosen(view.epoch.network(), committee)?;
        let known = pin.and_then(|pin| pin.verified);
        match &known {
            Some(known) if *known == view.epoch && is_confirmed => {
                return self.pins.pin_verified(known).map(|()| view);
            }
            Some(known) if *known == view.epoch => return Ok(view),
            Some(known) if known.number() >= view.epoch.number() => {
                return Err(contradiction(&view.epoch, known));
            }
            _ => {}
        }
        let behind = view.epoch.number() - known.as_ref().map_or(0, |known| known.number());
        let _progress = (behind > LONG_CHAIN)
            .then(|| terminal::progress(format!("verifying {behind} epochs of {committee}"), None));
        let chain = self.fetch_chain(committee, known).await?;
        let epoch = last_epoch(&chain)?;
        if epoch.genesis() != view.epoch.genesis() || epoch.number() < view.epoch.number() {
            return Err(unverified(format!("the chain of {committee} lacks its live epoch")));
        }
        self.pin(chain, pinned).await?;
        Ok(CommitteeView { epoch, ..view })
    }

    /// From the genesis. With `times`, each link says when it was activated.
    pub async fn whole_chain(&self, committee: Name, times: bool) -> Result<Chain> {
        let pin = self.pins.get(self.cluster()?.network, committee)?;
        let progress = terminal::progress(format!("verifying the chain of {committee}"), None);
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

    pub fn check_name(&self, epoch: &Epoch, committee: Name) -> Result<()> {
        if epoch.committee() != committee {
            return Err(unverified(format!("asked for {committee}, and got another committee")));
        }
        self.in_cluster_file(epoch).map(drop)
    }

    async fn pin(&self, chain: Chain, was_pinned: bool) -> Result<()> {
        let epoch = &last_epoch(&chain)?;
        if !was_pinned && !self.in_cluster_file(epoch)? {
            terminal::note(first_use(epoch));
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
        if epoch.as_ref().is_err_and(|why| exit::code(why) != exit::UNKNOWN) {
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
    pub async fn decision(&self, committee: Name, id: Id) -> Result<Certificate> {
        let certificate = self.client()?.certificate(committee, id).await?;
        let pin = Committee::trusting(self.epoch(committee, certificate.epoch.number()).await?);
        let reader = self.client()?.reader();
        let verified = reader.check_certificate(&pin, id, certificate).await.map_err(read_error)?;
        self.remember_roster().await?;
        Ok(verified.into_inner())
    }

    /// A proposal and the epoch that it would replace. Its outcome and votes are the server's word.
    pub async fn proposal(&self, committee: Name, id: Id) -> Result<(ProposalView, Arc<Epoch>)> {
        let view = self.client()?.proposal(committee, id).await?;
        let body = &view.proposal.body;
        if body.id() != id || view.id != id {
            return Err(unverified("the proposal that the server shows has another id"));
        }
        let parent = self.epoch(committee, body.next.number() - 1).await?;
        if !body.next.follows(&parent) {
            return Err(unverified("the proposal does not follow an epoch of this committee"));
        }
        Ok((view, parent))
    }

    /// As many digits as are shown fit a second item only by design, so the search ends at the first.
    pub async fn resolve(&self, committee: Name, subject: Subject, id: &IdPrefix) -> Result<Id> {
        self.resolve_among(committee, subject, id, id.0.len() < SHOWN_DIGITS).await
    }

    /// Looks among what is pending first, and then through the history: `all` of it, or up to a match.
    pub async fn resolve_among(
        &self,
        committee: Name,
        subject: Subject,
        id: &IdPrefix,
        all: bool,
    ) -> Result<Id> {
        if let Ok(id) = id.0.parse() {
            return Ok(id);
        }
        let client = self.client()?;
        let mut found = match subject {
            Subject::Decision => id.among(
                &client.pending(Topic::Committee(committee)).await.context(committee)?,
                subject,
            ),
            // A veto must not have to page through a flood of decisions.
            Subject::Proposal => {
                let open = client.proposals_of(committee, false).await.context(committee)?;
                open.iter().map(|view| view.id).filter(|it| id.starts(*it)).collect()
            }
        };
        let mut missing = None;
        if all || found.is_empty() {
            let _progress = terminal::progress("searching the history", None);
            let mut after = None;
            loop {
                let page = client.history(committee, after, MAX_PAGE).await?;
                found.extend(id.among(&page, subject));
                missing = missing.or(page.gaps.iter().find_map(|gap| match gap.cause {
                    GapCause::Retention => Some(Refusal::PastRetention),
                    GapCause::Loss => Some(Refusal::Interrupted),
                    GapCause::Restart => None,
                }));
                after = page.next;
                if after.is_none() || !(all || found.is_empty()) {
                    break;
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        match found.as_slice() {
            [id] => Ok(*id),
            // A prefix does not say when its item opened, so it may lie in any gap.
            [] => Err(match missing {
                Some(why) => failure(why).context(format!(
                    "{committee} {}: no id that is still kept starts so, and only a whole id tells more",
                    id.0
                )),
                None => failure(Refusal::NoSuchItem).context(format!("{committee} {}", id.0)),
            }),
            _ => Err(usage(format!("{} ids start with {}; give more digits", found.len(), id.0))),
        }
    }
}

/// An id, or its first digits.
#[derive(Clone)]
pub struct IdPrefix(String);

impl IdPrefix {
    pub fn starts(&self, id: Id) -> bool {
        id.to_string().starts_with(&self.0)
    }

    fn among(&self, items: &Items, subject: Subject) -> Vec<Id> {
        let mut ids: Vec<_> = match subject {
            Subject::Decision => items.decisions.iter().map(|item| item.id).collect(),
            Subject::Proposal => items.proposals.iter().map(|item| item.id).collect(),
        };
        ids.retain(|id| self.starts(*id));
        ids
    }
}

impl FromStr for IdPrefix {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (digits, most) = (text.trim().to_lowercase(), 2 * size_of::<Id>());
        let valid = (LEAST_PREFIX_DIGITS..=most).contains(&digits.len())
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        valid
            .then_some(Self(digits))
            .ok_or(format!("an id is {LEAST_PREFIX_DIGITS} to {most} hex digits"))
    }
}

pub fn first_use(epoch: &Epoch) -> String {
    format!("first use of {}: pinned its genesis {}", epoch.committee(), epoch.genesis())
}

fn read_error(why: Error) -> anyhow::Error {
    match why {
        Error::Invalid(why) => unverified(why),
        other => chain_error(other.into()),
    }
}

pub fn chain_error(why: ChainError) -> anyhow::Error {
    match why {
        ChainError::Failure(why) => failure(why),
        ChainError::Proof(why) => proof_error(why),
    }
}
