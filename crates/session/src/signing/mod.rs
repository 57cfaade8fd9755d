//! The one path by which anything is signed: draft, check, sign, submit.
//!
//! [`Session::carry_out`] takes a [`Signable`] all the way. A program that asks a person does so between
//! [`Session::check`] and [`Session::sign_now`]. Items whose keys are elsewhere stop in a [`Bundle`], and
//! go on through a [`SigningFile`] and a [`Batch`].

mod batch;
mod bundle;
mod by_file;
mod done;
mod in_force;
mod orders;
mod policies;
mod presigned;
mod signable;
mod submit;
mod suspicions;
mod unsettled;
mod unsigned;

pub use batch::Batch;
pub(crate) use batch::qualify;
pub use bundle::Bundle;
pub use by_file::{Contents, PinWarning, SigningFile};
pub use done::Done;
pub(crate) use presigned::Presigned;
pub use signable::{Act, Signable};

use crate::Session;
use crate::error::{failure, usage};
use anyhow::{Context, Result};
use quorate_client::{Committee, now_ms, words};
use quorate_protocol::reply::{Cast, CommitteeView, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Selection};
use quorate_protocol::{Choice, MAX_SUBMIT_WINDOW_MS, Millis, Name, Refusal, Reply, Terms};

pub(crate) const MINUTE_MS: Millis = 60_000;

/// Time to read a review. It is [cut down](Session::shorten_window) as the request is signed.
const ONLINE_WINDOW_MS: Millis = 10 * MINUTE_MS;

/// Keeps the longest times acceptable when our clock is ahead of the service's.
const CLOCK_MARGIN_MS: Millis = 5 * MINUTE_MS;

/// When an item will be signed, which decides how long it may take to arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signing {
    /// By this session's keys, within minutes.
    Now,
    /// In a file, by whoever is handed that.
    ByFile,
}

impl Session {
    /// Checks, signs and submits one item. It fails only if no part of it is known to have taken effect.
    pub async fn carry_out(&self, mut item: Signable) -> Result<Done> {
        self.attach_policies(&mut item)?;
        self.check(std::slice::from_ref(&item), Signing::Now).await?;
        self.sign_now(&mut item).await?;
        self.submit_one(&item).await
    }

    /// Fails if any item is unsound, or if the service is sure to refuse it.
    pub async fn check(&self, items: &[Signable], signing: Signing) -> Result<()> {
        items.iter().try_for_each(Signable::check)?;
        items.iter().try_for_each(Signable::check_policies)?;
        for item in items {
            self.refuse_returners(item).await?;
        }
        if signing == Signing::Now {
            let keys = self.signing_keys()?;
            for item in items {
                item.check_signers(&keys)?;
                item.check_complete(&keys)
                    .context("pass --out FILE to collect signatures in a file")?;
            }
        }
        Ok(())
    }

    /// Refuses to propose or approve a seat for a key that a full list of revoked keys stands for.
    pub(crate) async fn refuse_returners(&self, item: &Signable) -> Result<()> {
        let Some(next) = item.backed() else { return Ok(()) };
        let (reader, parent) = (self.client()?.reader(), Committee::trusting(item.epoch.clone()));
        let found = reader.returner(&parent, next).await.map_err(crate::verified::read_error)?;
        found.map_or(Ok(()), |why| Err(usage(why)))
    }

    /// Fails unless our keys could also approve this open or proposal.
    pub fn check_own_approval(&self, item: &Signable) -> Result<()> {
        if !item.may_be_approved_by(&self.signing_keys()?) {
            let refusal = foreseen(Refusal::NotAVoter { epoch: item.epoch.number() }, item);
            return Err(match item.act {
                Act::Open { rule: Some(_), .. } => refusal.context(
                    "nothing was opened: its rule gives its opener no vote, so leave out --approve",
                ),
                _ => refusal,
            });
        }
        Ok(())
    }

    /// Signs a [checked](Self::check) item that will be submitted at once.
    pub async fn sign_now(&self, item: &mut Signable) -> Result<()> {
        self.shorten_window(item).await?;
        self.keep_new_policies(item)?;
        self.sign_confirmed(item)
    }

    /// Saves the documents of an item that founds a committee or backs a change of its policy.
    pub fn keep_new_policies(&self, item: &Signable) -> Result<()> {
        item.backed_change().map_or(Ok(()), |_| self.keep_policies(&item.policies))
    }

    /// Terms that live for `life_ms`, or by default for `usual_ms` if the epoch and the network allow that long.
    pub async fn terms(
        &self,
        view: &CommitteeView,
        life_ms: Option<Millis>,
        usual_ms: Millis,
        signing: Signing,
    ) -> Result<Terms> {
        let longest = view.epoch.config().max_life_ms;
        if life_ms.is_some_and(|life_ms| life_ms > longest) {
            return Err(usage(format!(
                "this committee allows a --life of at most {}",
                words::life(longest)
            )));
        }
        let longest = longest.min(self.max_life_ms().await?);
        let safe = longest - CLOCK_MARGIN_MS.min(longest / 10);
        let life_ms = life_ms.unwrap_or(usual_ms.min(safe));
        let window = match signing {
            Signing::ByFile => MAX_SUBMIT_WINDOW_MS - CLOCK_MARGIN_MS,
            Signing::Now => ONLINE_WINDOW_MS,
        };
        let terms = quorate_client::terms(view, life_ms);
        Ok(Terms { submit_by_ms: terms.deadline_ms.min(now_ms() + window), ..terms })
    }

    /// For an open or proposal that is now signed and sent at once. It gets no longer than the libraries
    /// give one, since a fleet that starts on old disks within that time might run it again.
    /// A slow clock here must not use that time up, or this machine could not even freeze.
    pub(crate) async fn shorten_window(&self, item: &mut Signable) -> Result<()> {
        if let Act::Open { terms, .. } | Act::Propose { terms, .. } = &mut item.act {
            let now_ms = self.shard_time(item.epoch.committee()).await?.max(now_ms());
            terms.submit_by_ms = terms.submit_by_ms.min(now_ms + quorate_client::SUBMIT_WINDOW_MS);
        }
        Ok(())
    }

    /// Nothing that opens in the committee from now on is dated before this.
    pub async fn shard_time(&self, committee: Name) -> Result<Millis> {
        Ok(self.bookmark_of_now(committee).await?.time_ms)
    }

    async fn bookmark_of_now(&self, committee: Name) -> Result<Bookmark> {
        let selection = Selection { committee: Some(committee), ..Selection::default() };
        let query = FeedQuery { selection, from_now: true, ..FeedQuery::default() };
        Ok(self.client()?.unsigned_outcomes(query).await.context(committee)?.bookmark)
    }

    /// Signs with each of our keys that has a say in it.
    pub(crate) fn sign_confirmed(&self, item: &mut Signable) -> Result<()> {
        for signer in self.signers()? {
            let key = signer.public_key();
            if item.may_sign(&key).is_ok() && !item.voted.contains(&key) {
                item.sign(signer.as_ref())?;
            }
        }
        Ok(())
    }

    /// Sends a signed open or proposal, and our votes for it. A proposal that those pass goes whole,
    /// so that nobody can withdraw, reject or crowd it out.
    pub async fn submit_and_approve(&self, item: &Signable) -> Result<Done> {
        let keys = self.signing_keys()?;
        if let Some(vote) = item.approval(item.epoch.clone()).filter(|it| it.passes_with(&keys)) {
            let mut whole = Signable { whole: true, ..vote };
            self.sign_confirmed(&mut whole)?;
            return self.submit_one(&whole).await;
        }
        Ok(self.approve_own(self.submit_one(item).await?).await)
    }

    /// Votes for what we have just opened or proposed, which stands even if the vote fails.
    async fn approve_own(&self, started: Done) -> Done {
        let approve = async {
            let own = &started.item;
            // A rotation may have come between our read and the open.
            let judge = match &started.reply {
                Reply::Opened(opened) => {
                    self.epoch(own.epoch.committee(), opened.tally.epoch).await?
                }
                _ => own.epoch.clone(),
            };
            let mut vote = match self.first_opened(&started).await? {
                Some(first) if first.outcome != Outcome::Open => return Ok(None),
                Some(first) => {
                    let (choice, hindsight) = (Choice::Approve, self.hindsight(&first).await?);
                    // Nobody has been shown these, since the review was of a new decision.
                    let doubts = hindsight.doubts(&first.epoch, &first.open.body.opener);
                    anyhow::ensure!(
                        doubts.is_empty(),
                        "it was opened before: {}",
                        doubts.join("; ")
                    );
                    Signable::new(first.epoch, Act::VoteOnDecision { choice, open: first.open })
                }
                None => own.approval(judge).context("it takes no votes")?,
            };
            self.sign_confirmed(&mut vote)?;
            self.submit_one(&vote).await.map(Some)
        };
        match approve.await.context("your approval is not known to count; repeat only that") {
            Ok(approved) => approved.unwrap_or(started),
            Err(why) => Done { setback: Some(why), ..started },
        }
    }

    /// Whether one of our keys has cast this very vote, which may be sent again even after the end.
    pub(crate) fn repeats(&self, cast: &[Cast], choice: Choice, signing: Signing) -> Result<bool> {
        let keys = if signing == Signing::ByFile { Vec::new() } else { self.signing_keys()? };
        Ok(cast.iter().any(|cast| cast.choice == choice && keys.contains(&cast.key)))
    }
}

/// A refusal that the service would give, found before anything is signed.
fn foreseen(why: Refusal, item: &Signable) -> anyhow::Error {
    failure(why).context(item.epoch.committee())
}
