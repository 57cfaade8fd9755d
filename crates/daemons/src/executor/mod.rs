//! Runs [`quorate_executor`] by a home's pins, so that it pays only for committees that were chosen there.

mod known_states;
mod monitor;
mod operator;

pub use monitor::NO_GENESIS;
pub use operator::{Operator, Stored};

use crate::monitor::Monitored;
use anyhow::{Error, Result, bail, ensure};
use monitor::Monitor;
use quorate_client::Client;
use quorate_crypto::BulkVerifier;
use quorate_executor::machine::Census;
use quorate_executor::record::Followed;
use quorate_executor::store::Location;
use quorate_executor::{Executor, Host, Options, Progress};
use quorate_export::dates::bounds;
use quorate_pins::proof_error;
use quorate_programs::Command;
use quorate_protocol::proof::{Certificate, ProofError};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{Epoch, EpochNumber, Millis, Name, Reply, Request};
use quorate_session::Session;
use quorate_session::error::{unverified, usage};
use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;

/// Where an executor's state is, and what it may take on trust.
#[derive(Debug, Clone)]
pub struct Setup {
    /// The file with its place in the feed, what waits, and the operators' orders.
    pub state: PathBuf,
    /// Also pay for unpinned committees under its prefix. Whoever may found one there can then be paid.
    pub trust_prefix: bool,
    /// Make a new state although another in this home has paid for these committees, and pay what is
    /// older than it. The new one knows of no payment and no skip.
    pub may_follow_another: bool,
}

/// What an executor could not pay.
pub struct Left {
    /// How many approvals and committees wait, and for what.
    pub census: Census,
    /// Approvals wait, and no committee that it follows has been chosen.
    pub lacks_every_genesis: bool,
}

/// An executor that has its state, and has yet to run.
pub struct PinnedExecutor<'a> {
    executor: Executor,
    host: Chains<'a>,
}

impl<'a> PinnedExecutor<'a> {
    /// `guard` is as for [`Executor::open`]. `note` is given lines for the operator.
    pub fn open(
        session: &'a Session,
        options: Options,
        setup: Setup,
        guard: Command,
        note: &'a dyn Fn(&str),
    ) -> Result<Self> {
        let Setup { state: path, trust_prefix, may_follow_another } = setup;
        let follows @ Followed { committee, prefix, .. } = options.follows;
        ensure!(prefix.is_some() || !trust_prefix, usage("there is no prefix to trust"));
        let (client, monitor, has_choice) =
            (session.client()?, Arc::default(), trust_prefix.into());
        let host = Chains { session, client, follows, trust_prefix, has_choice, monitor, note };
        if let Some(committee) = committee.filter(|_| !trust_prefix) {
            session.require_choice(committee)?;
        }
        if committee.is_none() && !trust_prefix {
            check_choices(session, follows)?;
        }
        let state = Location::of(&path)?;
        if !state.exists() && !may_follow_another {
            known_states::check_first(session.home(), &path, follows)?;
        }
        let executor = Executor::open(&state, options, may_follow_another, guard)?;
        known_states::note(session.home(), &path, follows)?;
        Ok(Self { executor, host })
    }

    /// Its health and metrics, to be [served](crate::monitor::serve).
    pub fn monitor(&self) -> Arc<impl Monitored + use<>> {
        self.host.monitor.clone()
    }

    /// Returns what is left, unless it was `stopped`. By then none of its programs runs.
    pub async fn run(self, stopped: impl Future) -> Result<Option<Left>> {
        let census = self.executor.run(&self.host, stopped).await?;
        Ok(census.map(|census| Left {
            lacks_every_genesis: self.host.lacks_every_genesis(&census),
            census,
        }))
    }
}

/// To leave these committees alone would stop their payments, with nothing to show for it but a note.
fn check_choices(session: &Session, follows: Followed) -> Result<()> {
    let doubted = session.pins.doubted(follows.network, |it| follows.selection().covers(it));
    let names = Vec::from_iter(doubted.iter().map(Name::as_str)).join(" ");
    let ask = format!(
        "the pins of an earlier release do not prove that you chose a committee. Get each genesis from a member and run \
         `quorate committee show NAME --genesis HASH`, or else `quorate committee forget NAME`, for: {names}"
    );
    ensure!(doubted.is_empty(), usage(ask));
    Ok(())
}

struct Chains<'a> {
    session: &'a Session,
    client: &'a Client,
    follows: Followed,
    trust_prefix: bool,
    /// It has been seen to have a committee to act for.
    has_choice: Cell<bool>,
    monitor: Arc<Monitor>,
    note: &'a dyn Fn(&str),
}

impl Chains<'_> {
    /// Anyone may be able to found a committee, so one that is left alone is no trouble by itself.
    fn lacks_every_genesis(&self, census: &Census) -> bool {
        let Self { session, follows, has_choice, .. } = self;
        let covers = |it: &Name| follows.selection().covers(it);
        census.unpinned > 0 && {
            has_choice.set(has_choice.get() || session.pins.has_choice(follows.network, covers));
            !has_choice.get()
        }
    }
}

impl Host for Chains<'_> {
    fn client(&self) -> &Client {
        self.client
    }

    fn verifier(&self) -> Arc<BulkVerifier> {
        self.session.share_verifier(|| BulkVerifier::default().growing()).clone()
    }

    fn is_chosen(&self, committee: Name) -> Result<bool> {
        Ok(self.trust_prefix
            || self.session.pins.is_chosen(self.client.trust().network, committee)?)
    }

    fn pinned(&self, committee: Name) -> Result<Option<Arc<Epoch>>> {
        let pin = self.session.pins.get(self.client.trust().network, committee)?;
        Ok(pin.and_then(|it| it.verified))
    }

    async fn live(&self, committee: Name) -> Result<CommitteeView> {
        self.session.live(committee).await
    }

    async fn attested(&self, committee: Name) -> Result<CommitteeView> {
        Ok(self.session.attested(committee).await?.0)
    }

    async fn ancestors(&self, child: Arc<Epoch>, number: EpochNumber) -> Result<Vec<Arc<Epoch>>> {
        self.session.ancestors(child, number).await
    }

    async fn activated_ms(&self, epoch: &Epoch) -> Result<Millis> {
        let (committee, from) = (epoch.committee(), epoch.number());
        let request = Request::Chain { committee, from, limit: 1, times: true };
        let Reply::Chain(page) = self.client.call(request).await.answer? else {
            bail!("the answer is of the wrong kind")
        };
        let link = page.links.first().filter(|it| **it.epoch() == *epoch);
        Ok(*bounds(link.ok_or_else(|| unverified("the chain has another epoch in its place"))?)
            .start())
    }

    fn describe(certificate: &Certificate) -> serde_json::Value {
        crate::lines::without_votes(certificate)
    }

    fn unproven(why: ProofError) -> Error {
        proof_error(why)
    }

    fn note(&self, text: &str) {
        (self.note)(text);
    }

    fn report(&self, progress: Progress) {
        if let Progress::Counted(census) = &progress {
            self.monitor.set_lacks_every_genesis(self.lacks_every_genesis(census));
        }
        self.monitor.record(progress);
    }
}
