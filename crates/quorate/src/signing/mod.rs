//! The one path by which anything is signed: build, check, show, ask, sign, submit.
//!
//! A command builds [`Signable`]s and hands them to [`Session::carry_out`]. With `--out` they stop
//! in a [`Bundle`] file instead, and `quorate sign` and `quorate submit` do the remaining steps.

mod done;
mod in_force;
mod returners;
mod review;
mod signable;
mod submit;
mod unsettled;

pub use done::Done;
pub use review::review;
pub use signable::{Act, Signable};
pub use unsettled::Unsettled;

use crate::clock::now_ms;
use crate::exit::{failure, unverified, usage};
use crate::files::{self, Version};
use crate::session::Session;
use crate::{describe, terminal};
use anyhow::{Context, Result};
use quorate_protocol::reply::Outcome;
use quorate_protocol::reply::{Cast, CommitteeView};
use quorate_protocol::stream::{Bookmark, FeedQuery, Selection};
use quorate_protocol::{Choice, MAX_SUBMIT_WINDOW_MS, Millis, Name, Refusal, Reply, Terms};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::{Path, PathBuf};

pub const MINUTE_MS: Millis = 60_000;
/// Time to read a review. It is [cut down](Session::shorten_window) as the request is signed.
const ONLINE_WINDOW_MS: Millis = 10 * MINUTE_MS;
/// Keeps the longest times acceptable when our clock is ahead of the service's.
const CLOCK_MARGIN_MS: Millis = 5 * MINUTE_MS;

#[derive(clap::Args, Default)]
pub struct Offline {
    /// Sign nothing: write a file for `quorate sign` and `quorate submit`
    #[arg(long, value_name = "FILE", value_parser = files::new_path)]
    pub out: Option<PathBuf>,
}

impl Offline {
    /// Terms that live for `life_ms`, or by default for `usual_ms` if the epoch and the network allow that long.
    pub async fn terms(
        &self,
        session: &Session,
        view: &CommitteeView,
        life_ms: Option<Millis>,
        usual_ms: Millis,
    ) -> Result<Terms> {
        let longest = view.epoch.config().max_life_ms;
        if life_ms.is_some_and(|life_ms| life_ms > longest) {
            return Err(usage(format!(
                "this committee allows a --life of at most {}",
                describe::life(longest)
            )));
        }
        let longest = longest.min(session.max_life_ms().await?);
        let safe = longest - CLOCK_MARGIN_MS.min(longest / 10);
        let life_ms = life_ms.unwrap_or(usual_ms.min(safe));
        let window = match self.out {
            Some(_) => MAX_SUBMIT_WINDOW_MS - CLOCK_MARGIN_MS,
            None => ONLINE_WINDOW_MS,
        };
        let terms = quorate_client::terms(view, life_ms);
        Ok(Terms { submit_by_ms: terms.deadline_ms.min(now_ms() + window), ..terms })
    }
}

/// The file that is passed around to be signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bundle {
    version: Version,
    items: Vec<Signable>,
}

impl Bundle {
    pub fn read(path: &Path) -> Result<Vec<Signable>> {
        Self::parse(path, &quorate_keys::read_text(path)?)
    }

    pub fn parse(path: &Path, text: &str) -> Result<Vec<Signable>> {
        let Self { items, .. } = files::parse_checked(path, text)?;
        anyhow::ensure!(!items.is_empty(), "{} holds nothing to sign", path.display());
        items.iter().try_for_each(Signable::check).with_context(|| path.display().to_string())?;
        // The review shows this of a proposal alone.
        let hides_a_vote = |it: &Signable| it.approve && !matches!(it.act, Act::Propose { .. });
        anyhow::ensure!(
            !items.iter().any(hides_a_vote),
            unverified(format!("{} was altered to ask for an approval too", path.display()))
        );
        Ok(items)
    }

    pub fn write(path: &Path, items: &[Signable]) -> Result<()> {
        files::write_json(path, &Self { version: Version, items: items.to_vec() })
    }

    /// Saves a request that is about to be sent. Retiring a key sends thousands, and may safely be
    /// run again, so those are not worth an fsync each.
    fn keep(path: &Path, item: &Signable) -> Result<()> {
        let mut file = files::draft_at_home(path)?;
        let bundle = Self { version: Version, items: vec![item.clone()] };
        file.append(quorate_protocol::checked::seal(&bundle).as_bytes())?;
        if item.approve || item.whole { file.publish_unsynced() } else { file.publish() }
    }
}

impl Session {
    /// Shows `items` and `warnings`, then signs and submits them. With `--out`, writes them to a
    /// file, says so, and returns nothing.
    pub async fn carry_out(
        &self,
        items: Vec<Signable>,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Vec<Result<Done>>>> {
        match self.review_and_sign(items, warnings, offline).await? {
            Some(items) => Ok(Some(self.submit(&items).await)),
            None => Ok(None),
        }
    }

    async fn review_and_sign(
        &self,
        mut items: Vec<Signable>,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Vec<Signable>>> {
        items.iter().try_for_each(Signable::check)?;
        for item in &items {
            self.refuse_returners(item).await?;
        }
        let shown = review(&items) + warnings;
        if let Some(path) = &offline.out {
            terminal::note(shown);
            self.write_unsigned(path, &items)?;
            return Ok(None);
        }
        let keys = self.signing_keys()?;
        for item in &items {
            item.check_signers(&keys)?;
            item.check_complete(&keys)
                .context("pass --out FILE to collect signatures in a file")?;
        }
        terminal::note(shown);
        self.confirm_signing(&items)?;
        for item in &mut items {
            self.shorten_window(item).await?;
            self.sign_confirmed(item)?;
        }
        Ok(Some(items))
    }

    /// [`Session::carry_out`] for one item, whose failure is the command's.
    pub async fn carry_out_one(
        &self,
        item: Signable,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Done>> {
        let results = self.carry_out(vec![item], warnings, offline).await?;
        results.and_then(|mut results| results.pop()).transpose()
    }

    /// For an open or proposal that is now signed and sent at once. It gets no longer than the libraries
    /// give one, since a fleet that starts on old disks within that time might run it again.
    /// A slow clock here must not use that time up, or this machine could not even freeze.
    pub async fn shorten_window(&self, item: &mut Signable) -> Result<()> {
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

    pub async fn bookmark_of_now(&self, committee: Name) -> Result<Bookmark> {
        let selection = Selection { committee: Some(committee), ..Selection::default() };
        let query = FeedQuery { selection, from_now: true, ..FeedQuery::default() };
        Ok(self.client()?.outcomes(query).await.context(committee)?.bookmark)
    }

    pub fn write_unsigned(&self, path: &Path, items: &[Signable]) -> Result<()> {
        Bundle::write(path, items)?;
        self.print(&json!({"file": path, "items": items.len()}), || {
            format!("wrote {0}; next, `quorate sign {0}` and `quorate submit {0}`", path.display())
        })
    }

    /// Asks once, then signs each item with each of our keys that has a say in it.
    pub fn sign(&self, items: &mut [Signable]) -> Result<()> {
        self.confirm_signing(items)?;
        items.iter_mut().try_for_each(|item| self.sign_confirmed(item))
    }

    fn confirm_signing(&self, items: &[Signable]) -> Result<()> {
        let signers = self.signers()?;
        let names = signers.iter().map(|signer| {
            let key = signer.public_key();
            let own = items.iter().find(|item| item.epochs().any(|epoch| epoch.holds(&key)));
            describe::holder(&key, own.into_iter().flat_map(Signable::epochs))
        });
        self.confirm(&format!("Sign as {}?", describe::list(names)))
    }

    /// A proposal has no id until it is signed, so only then can its approval join the file.
    pub fn add_approvals(
        &self,
        items: &mut Vec<Signable>,
        unsigned_before: &[usize],
    ) -> Result<()> {
        for &at in unsigned_before {
            let proposal = &items[at];
            if let Some(mut vote) =
                proposal.approval(proposal.epoch.clone()).filter(|_| proposal.approve)
            {
                self.sign_confirmed(&mut vote)?;
                items.push(vote);
            }
        }
        Ok(())
    }

    pub fn sign_confirmed(&self, item: &mut Signable) -> Result<()> {
        for signer in self.signers()? {
            if item.may_sign(&signer.public_key()).is_ok() {
                item.sign(signer.as_ref())?;
            }
        }
        Ok(())
    }

    /// Opens or proposes, and then votes for it if `approve` says so.
    pub async fn start(
        &self,
        item: Signable,
        warnings: &str,
        approve: bool,
        offline: &Offline,
    ) -> Result<Option<Done>> {
        if !approve {
            return self.carry_out_one(item, warnings, offline).await;
        }
        if !item.may_be_approved_by(&self.signing_keys()?) {
            let refusal = foreseen(Refusal::NotAVoter { epoch: item.epoch.number() }, &item);
            return Err(match item.act {
                Act::Open { rule: Some(_), .. } => refusal.context(
                    "nothing was opened: its rule gives its opener no vote, so leave out --approve",
                ),
                _ => refusal,
            });
        }
        let warnings = format!("{warnings}You also APPROVE it.\n");
        match self.review_and_sign(vec![item], &warnings, offline).await? {
            Some(signed) => self.submit_and_approve(&signed[0]).await.map(Some),
            None => Ok(None),
        }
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
    pub fn repeats(&self, cast: &[Cast], choice: Choice, offline: &Offline) -> Result<bool> {
        let keys = if offline.out.is_some() { Vec::new() } else { self.signing_keys()? };
        Ok(cast.iter().any(|cast| cast.choice == choice && keys.contains(&cast.key)))
    }
}

/// A refusal that the service would give, found before anything is signed.
fn foreseen(why: Refusal, item: &Signable) -> anyhow::Error {
    failure(why).context(item.epoch.committee())
}
