//! Checks approvals against their committee's pinned chain, and makes the program's lines.

use crate::machine::{Proven, Word};
use crate::past::Past;
use crate::pool::Pool;
use crate::record::{Horizon, Obstacle, Origin, ReferenceHash};
use crate::shell::{is_unanswered, seems_gone};
use crate::{Halt, Host};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_client::leavers::{Deed, retired};
use quorate_client::{Attested, ChainError, Error, Place, VerifiedCertificate};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, ProofError, Trust};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Ending, Outcomes};
use quorate_protocol::{Epoch, EpochNumber, Failure, Id, Millis, Name, Refusal, Reports, ShardId};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::{sync::Arc, thread};

/// More would outrun the one thread that feeds them, and each keeps a heap of its own.
const MOST_THREADS: usize = 8;
/// Past this, the chains are all forgotten and read again as they are needed.
const MOST_EPOCHS: usize = 32_768;
/// The certificates of one committee that are fetched together.
pub const FETCHES_AT_ONCE: usize = 64;
/// The executor's clock may be so far behind the service's.
const CLOCK_MARGIN: Millis = 600_000;

const OLDER_THAN_STATE: &str = "it opened before this state's first run, so an executor whose state is lost may have \
     paid or skipped it. To pay all such, run once with --once --from-start. To pay none, delete the state and run \
     once with --once --from-now";

/// Nobody gave the committee's genesis.
#[derive(Debug, thiserror::Error)]
#[error("it is {}", Obstacle::Unpinned)]
pub struct Unpinned;

/// A node has signed that the service no longer holds the approval.
#[derive(Debug, thiserror::Error)]
#[error("the service no longer holds it")]
pub struct Gone(pub GapCause);

pub struct Prover<'a, H> {
    host: &'a H,
    with_certificate: bool,
    /// None for a state that was asked for.
    horizons: Option<RefCell<HashMap<ShardId, Horizon>>>,
    shards: u32,
    /// Each from the last live epoch that was tied to its committee's pin.
    pasts: RefCell<HashMap<Name, Arc<Past>>>,
    epochs: Cell<usize>,
    /// That of the last read of each of those.
    words: RefCell<HashMap<Name, Word>>,
    /// When each epoch that holds an approval was activated, and whether its shard has lost data.
    times: RefCell<HashMap<Hash, (Millis, bool)>>,
    pool: Arc<Pool<Claim, Result<Proven, ProofError>>>,
}

/// A certificate that has yet to be verified.
struct Claim {
    certificate: Certificate,
    trust: Arc<Trust>,
    /// What a later verifier needs, if the receipt is not a founder's.
    roster: Option<Arc<RosterHistory>>,
    past: Arc<Past>,
    /// Those of its committee, if one of its keys has retired.
    reports: Option<Arc<Reports>>,
}

impl<'a, H: Host> Prover<'a, H> {
    pub fn new(
        host: &'a H,
        with_certificate: bool,
        origin: &Origin,
        horizons: HashMap<ShardId, Horizon>,
        shards: u32,
    ) -> Self {
        let Origin { upgraded_ms, is_unasked, .. } = *origin;
        let threads = thread::available_parallelism().map_or(1, |it| MOST_THREADS.min(it.get()));
        let verifier: Arc<BulkVerifier> = host.verifier();
        let verify = move |claims: Vec<Claim>| {
            let (certificates, grounds): (Vec<_>, Vec<_>) = claims
                .into_iter()
                .map(|it| (it.certificate, (it.trust, it.past, it.roster, it.reports)))
                .unzip();
            let all = certificates.into_iter().zip(&grounds).map(|(it, (trust, past, ..))| {
                let captured = past.epoch(it.epoch.number()).expect("it was reached");
                (it, &**trust, &**captured)
            });
            let verdicts = VerifiedCertificate::check_each(all.collect(), &verifier).into_iter();
            verdicts
                .zip(&grounds)
                .map(|(it, (_, past, roster, reports))| {
                    let (it, roster) = (it?, roster.as_deref());
                    let proven = proven::<H>(&it, past, with_certificate, roster, upgraded_ms);
                    let hold = proven.hold.or_else(|| past.report(&it, reports.as_ref()?));
                    Ok(Proven { hold, ..proven })
                })
                .collect()
        };
        Self {
            host,
            with_certificate,
            horizons: is_unasked.then(|| horizons.into()),
            shards,
            pasts: RefCell::default(),
            epochs: Cell::new(0),
            words: RefCell::default(),
            times: RefCell::default(),
            pool: Pool::new(threads, verify),
        }
    }

    /// Returns its shard's horizon, if this page has set or moved that.
    pub fn see(&self, page: &Outcomes) -> Option<Horizon> {
        let mut horizons = self.horizons.as_ref()?.borrow_mut();
        let horizon = Horizon::after(horizons.get(&page.shard).copied(), page);
        (horizons.insert(page.shard, horizon) != Some(horizon)).then_some(horizon)
    }

    fn is_older_than_state(&self, certificate: &Certificate) -> bool {
        let Some(horizons) = &self.horizons else { return false };
        let shard = certificate.epoch.committee().shard(self.shards);
        horizons.borrow().get(&shard).is_none_or(|it| it.covers(certificate.opened_ms))
    }

    /// A pin that cannot be read counts, so that its committee reports it.
    pub fn is_chosen(&self, committee: Name) -> bool {
        self.known(committee).is_some() || self.host.is_chosen(committee).unwrap_or(true)
    }

    /// One signed read of those committees whose chains it has verified, if there are any.
    pub async fn attest(&self, mut names: Vec<Name>) -> Option<Result<Arc<Attested>, Error>> {
        names.retain(|it| self.known(*it).is_some());
        let reader = (!names.is_empty()).then(|| self.host.client().reader())?;
        Some(reader.attest(&names).await.map(Arc::new))
    }

    /// The live epoch, by an [attestation](Self::attest) that has not been asked for yet, or else by one of its own.
    pub async fn word(
        &self,
        committee: Name,
        attested: impl Future<Output = Option<Result<Arc<Attested>, Error>>>,
    ) -> Result<Word> {
        self.read_live(committee, attested).await.map(|past| self.word_of(&past))
    }

    fn known(&self, committee: Name) -> Option<Arc<Past>> {
        self.pasts.borrow().get(&committee).cloned()
    }

    /// It verifies nothing anew unless the committee has rotated, by the service's word or by the pin.
    async fn read_live(
        &self,
        committee: Name,
        attested: impl Future<Output = Option<Result<Arc<Attested>, Error>>>,
    ) -> Result<Arc<Past>> {
        ensure!(self.host.is_chosen(committee)?, Unpinned);
        let word_of =
            |live: &Epoch, read| Word::of(live, read, &self.host.client().reader().learned());
        let (word, past) = if let Some(known) = self.known(committee)
            && self.host.pinned(committee)?.as_ref() == Some(known.live())
            && let Some(live) = match attested.await {
                Some(Err(Error::Failure(why @ Failure::Unknown(_)))) => return Err(why.into()),
                // A refusal may be about another committee, so this one is then read by itself.
                other => other.and_then(|it| it.ok()?.of(committee)),
            }
            && live.against(known.live()) == Place::Same
        {
            (word_of(known.live(), live)?, known)
        } else {
            let view = Box::pin(self.host.attested(committee)).await?;
            (word_of(&view.epoch, view.clone().into())?, self.keep(Past(vec![view.epoch])))
        };
        self.words.borrow_mut().insert(committee, word);
        Ok(past)
    }

    fn word_of(&self, past: &Past) -> Word {
        self.words.borrow()[&past.live().committee()]
    }

    fn keep(&self, past: Past) -> Arc<Past> {
        let (past, mut pasts) = (Arc::new(past), self.pasts.borrow_mut());
        if self.epochs.get() > MOST_EPOCHS {
            pasts.clear();
            self.times.take();
            self.epochs.set(0);
        }
        let replaced = pasts.insert(past.live().committee(), past.clone());
        self.epochs.update(|it| it + past.0.len() - replaced.map_or(0, |it| it.0.len()));
        past
    }

    /// One result for each approval, in order, or none if all are held. The epoch that they
    /// are judged by may no longer be live.
    pub async fn prove(
        &self,
        committee: Name,
        approvals: Vec<(Id, Option<Box<Ending>>)>,
    ) -> Result<(Word, Vec<Result<Proven>>)> {
        let is_enough = |past: &Arc<Past>| {
            let is_covered = |it: &Ending| it.tally.epoch <= past.live().number();
            !self.word_of(past).holds_all()
                && approvals.iter().all(|it| it.1.as_deref().is_some_and(is_covered))
        };
        let mut past = match self.known(committee).filter(is_enough) {
            Some(known) => known,
            None => self.read_live(committee, Box::pin(self.attest(vec![committee]))).await?,
        };
        let (word, mut claims) = (self.word_of(&past), Vec::with_capacity(approvals.len()));
        if word.holds_all() {
            return Ok((word, Vec::new()));
        }
        let known = self.host.client().reader().learned();
        let counts =
            |it: &Ending| it.proof.as_ref().is_none_or(|it| !known.has_left(&it.receipt.key));
        let fetch =
            async |(id, ending): (Id, Option<Box<Ending>>)| match ending.filter(|it| counts(it)) {
                Some(ending) => (id, Ok(Evidence::Read(ending))),
                None => (id, Box::pin(self.fetch(committee, id)).await),
            };
        let mut all = stream::iter(approvals).map(fetch).buffered(FETCHES_AT_ONCE);
        let mut reports = None;
        while let Some((id, evidence)) = all.next().await {
            let claim = self.claim(id, evidence, &mut past, &mut reports).await;
            let is_last = claim.as_ref().is_err_and(is_unanswered);
            claims.push((id, claim.map(|it| self.pool.submit(it))));
            if is_last {
                break;
            }
        }
        let finish = async |proof: Result<_>| {
            self.date(Result::map_err(proof?.await, H::unproven)?, &past).await
        };
        let mut proofs = Vec::with_capacity(claims.len());
        for (id, claim) in claims {
            proofs.push(match finish(claim).await {
                Err(why) if seems_gone(&why) => {
                    let cause = Box::pin(self.host.client().why_gone(committee, id)).await;
                    Err(cause.map_or_else(Into::into, |it| Gone(it).into()))
                }
                proof => proof,
            });
            if proofs.last().is_some_and(|it| it.as_ref().is_err_and(is_unanswered)) {
                break;
            }
        }
        Ok((word, proofs))
    }

    /// Gives its hold a time, which an epoch alone does not have.
    async fn date(&self, mut proven: Proven, past: &Past) -> Result<Proven> {
        if let Some(hold) = &mut proven.hold {
            let epoch = past.epoch(hold.since).expect("the hold was found there");
            let known = self.times.borrow().get(&epoch.hash()).copied();
            (hold.since_ms, hold.follows_loss) = match known {
                Some(known) => known,
                None => (
                    Box::pin(self.host.activated_ms(epoch)).await?,
                    Box::pin(self.has_lost_data(epoch.committee())).await?,
                ),
            };
            self.times.borrow_mut().insert(epoch.hash(), (hold.since_ms, hold.follows_loss));
        }
        Ok(proven)
    }

    /// Every page of a history lists all its gaps, also the empty one past its end.
    async fn has_lost_data(&self, committee: Name) -> Result<bool> {
        let end = Id::from_parts(Hash::ZERO, u64::MAX);
        let page = self.host.client().history(committee, Some(end), 1).await?;
        Ok(page.gaps.iter().any(|gap| gap.cause == GapCause::Loss))
    }

    async fn fetch(&self, committee: Name, id: Id) -> Result<Evidence> {
        let certificate = self.host.client().certificate(committee, id).await?;
        self.host.client().reader().check_present(&certificate.receipt.key)?;
        Ok(Evidence::Fetched(certificate.into()))
    }

    async fn claim(
        &self,
        id: Id,
        evidence: Result<Evidence>,
        past: &mut Arc<Past>,
        reports: &mut Option<Arc<Reports>>,
    ) -> Result<Claim> {
        let certificate = match evidence? {
            Evidence::Fetched(certificate) => {
                // The feed has shown its approval, so otherwise the shard has lost that since.
                ensure!(
                    certificate.outcome == Outcome::Approved,
                    Failure::from(Refusal::Interrupted)
                );
                self.reach(past, certificate.epoch.number()).await?;
                *certificate
            }
            Evidence::Read(ending) => {
                let captured = self.reach(past, ending.tally.epoch).await?;
                ending.into_certificate(captured).ok_or(Failure::from(Refusal::PastRetention))?
            }
        };
        let is_its_own = certificate.open.body.id() == id;
        ensure!(is_its_own, Halt::Unverified("its request has another id".into()));
        certificate.require_voters()?;
        let is_older = self.is_older_than_state(&certificate);
        ensure!(!is_older, Halt::Usage(OLDER_THAN_STATE.into()));
        let (client, receipt) = (self.host.client(), &certificate.receipt);
        let unproven = |why| match why {
            ChainError::Failure(why) => why.into(),
            ChainError::Proof(why) => H::unproven(why),
        };
        let trust = Box::pin(client.trust_for(receipt)).await.map_err(unproven)?;
        let roster = match self.with_certificate {
            true => Box::pin(client.history_for(receipt)).await.map_err(unproven)?,
            false => None,
        };
        let has_retired_key = retired(&certificate, past.live()).next().is_some();
        if has_retired_key && reports.is_none() {
            *reports = Some(Box::pin(client.reports(past.live().committee())).await?.into());
        }
        let reports = reports.clone().filter(|_| has_retired_key);
        Ok(Claim { certificate, trust, roster, past: past.clone(), reports })
    }

    /// Extends `past` back to the epoch with this number, and returns that.
    async fn reach(&self, past: &mut Arc<Past>, number: EpochNumber) -> Result<Arc<Epoch>> {
        if past.oldest().number() > number.max(1) {
            let older = Box::pin(self.host.ancestors(past.oldest().clone(), number.max(1))).await?;
            *past = self.keep(Past([past.0.clone(), older].concat()));
        }
        Ok(past
            .epoch(number)
            .cloned()
            .ok_or_else(|| Halt::Unverified(format!("there is no epoch {number}")))?)
    }
}

enum Evidence {
    Read(Box<Ending>),
    Fetched(Box<Certificate>),
}

fn proven<H: Host>(
    certificate: &VerifiedCertificate,
    past: &Past,
    with_certificate: bool,
    roster: Option<&RosterHistory>,
    upgraded_ms: Option<Millis>,
) -> Proven {
    let (live, mut line) = (&**past.live(), H::describe(certificate));
    let has_rotated = live.hash() != certificate.epoch.hash();
    let is_retired = |(deed, key): &(Deed, _)| has_rotated && !deed.is_allowed(live, key);
    let retired = Vec::from_iter(Deed::all_in(certificate).filter(is_retired));
    line["live_epoch"] = live.number().into();
    line["opener_retired"] = retired.iter().any(|(deed, _)| *deed == Deed::Opened).into();
    line["retired_keys"] = json!(BTreeSet::from_iter(retired.iter().map(|(_, key)| key)));
    if with_certificate {
        line["certificate"] = json!(certificate);
    }
    if let Some(roster) = roster {
        line["certificate"]["roster"] = json!(roster);
    }
    let is_inherited = upgraded_ms.is_some_and(|it| certificate.opened_ms < it + CLOCK_MARGIN);
    let inferred = past.unmarked_incident(certificate, is_inherited);
    let hold = inferred.into_iter().chain(past.revocation(certificate)).max_by_key(|it| it.since);
    let reference = ReferenceHash::of(live.committee(), &certificate.open.body.reference);
    Proven { line: quorate_programs::one_line(line), hold, reference: Some(reference) }
}
