//! Checks approvals against their committee's pinned chain, and makes the program's lines.

use super::incident::{Deed, Past};
use super::pool::Pool;
use super::state::Approval;
use crate::commands::decision;
use crate::exit::{failure, unverified};
use crate::session::{IN_FLIGHT, Session};
use crate::verified::{chain_error, proof_error};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::proof::{Certificate, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, EpochNumber, Id, Name, Refusal};
use serde_json::json;
use std::collections::{BTreeSet, HashMap};
use std::{cell::RefCell, sync::Arc, thread};

/// Tables for 40,000 keys, each taken when its key first signs. Any other key costs four times as much.
const VERIFIER_BYTES: usize = 256 << 20;
/// More would outrun the one thread that feeds them, and each keeps a heap of its own.
const MOST_THREADS: usize = 8;
/// Past this, the chains are all forgotten and read again as they are needed.
const MOST_PAST_EPOCHS: usize = 16_384;

pub struct Prover<'a> {
    session: &'a Session,
    /// The last live epoch that was tied to each committee's pin.
    verified: RefCell<HashMap<Name, (EpochNumber, Hash)>>,
    /// Only of committees that have rotated since an approval opened, with their lengths' sum.
    pasts: RefCell<(HashMap<Name, Arc<Past>>, usize)>,
    pool: Arc<Pool<Claim, Result<Proven>>>,
}

pub struct Proven {
    pub line: String,
    pub suspicion: Option<(EpochNumber, String)>,
}

/// A certificate that has yet to be verified.
struct Claim {
    id: Id,
    certificate: Certificate,
    trust: Arc<Trust>,
    past: Arc<Past>,
}

impl<'a> Prover<'a> {
    pub fn new(session: &'a Session, with_certificate: bool) -> Self {
        let verifier =
            session.verifier.get_or_init(|| BulkVerifier::new(VERIFIER_BYTES).into()).clone();
        let threads = thread::available_parallelism().map_or(1, |it| MOST_THREADS.min(it.get()));
        Self {
            session,
            verified: RefCell::default(),
            pasts: RefCell::default(),
            pool: Pool::new(threads, move |claims| verify(claims, &verifier, with_certificate)),
        }
    }

    pub fn knows(&self, committee: Name) -> bool {
        self.verified.borrow().contains_key(&committee)
    }

    /// The live epoch, read now. It leaves the pin alone unless the committee has rotated.
    pub async fn live(&self, committee: Name) -> Result<Arc<Epoch>> {
        let known = self.verified.borrow().get(&committee).copied();
        if let Some(known) = known {
            let epoch = self.session.client()?.committee(committee).await?.epoch;
            if (epoch.number(), epoch.hash()) == known {
                return Ok(epoch);
            }
        }
        let epoch = Box::pin(self.session.live(committee)).await?.epoch;
        self.verified.borrow_mut().insert(committee, (epoch.number(), epoch.hash()));
        Ok(epoch)
    }

    /// One result for each approval, in order. `live` was read after they all had ended.
    pub async fn prove(&self, live: &Arc<Epoch>, approvals: &[Approval]) -> Vec<Result<Proven>> {
        let mut claims = Vec::with_capacity(approvals.len());
        let (mut past, committee) = (Arc::new(Past::from(live.clone())), live.committee());
        let fetch = async |approval: &Approval| match approval.ending {
            Some(_) => None,
            None => Some(Box::pin(self.fetch(committee, approval.id)).await),
        };
        let mut fetched =
            stream::iter(approvals).map(fetch).buffered(IN_FLIGHT).zip(stream::iter(approvals));
        while let Some((fetched, approval)) = fetched.next().await {
            let claim = self.claim(approval, fetched, &mut past).await;
            claims.push(claim.map(|it| self.pool.submit(it)));
        }
        stream::iter(claims).then(async |proof| proof?.await).collect().await
    }

    async fn fetch(&self, committee: Name, id: Id) -> Result<Certificate> {
        let certificate = self.session.client()?.certificate(committee, id).await?;
        // The feed has shown its approval, so the shard has lost that since.
        ensure!(certificate.outcome == Outcome::Approved, failure(Refusal::Interrupted));
        Ok(certificate)
    }

    async fn claim(
        &self,
        Approval { id, ending }: &Approval,
        fetched: Option<Result<Certificate>>,
        past: &mut Arc<Past>,
    ) -> Result<Claim> {
        let certificate = match (fetched.transpose()?, ending) {
            (Some(certificate), _) => {
                self.reach(past, certificate.epoch.number()).await?;
                Some(certificate)
            }
            (None, Some(ending)) => {
                let captured = self.reach(past, ending.tally.epoch).await?;
                (**ending).clone().into_certificate(captured)
            }
            (None, None) => None,
        };
        let certificate = certificate.ok_or_else(|| failure(Refusal::PastRetention))?;
        let trust = self.session.client()?.trust_for(&certificate.receipt);
        let trust = Box::pin(trust).await.map_err(chain_error)?;
        Ok(Claim { id: *id, certificate, trust, past: past.clone() })
    }

    /// Extends `past` back to the epoch with this number, and returns that.
    async fn reach(&self, past: &mut Arc<Past>, number: EpochNumber) -> Result<Arc<Epoch>> {
        let committee = past.live().committee();
        if past.oldest().number() > number
            && let Some(kept) = self.pasts.borrow().0.get(&committee)
            && kept.live() == past.live()
        {
            past.clone_from(kept);
        }
        if past.oldest().number() > number.max(1) {
            let mut longer = Past::clone(past);
            let walk = self
                .session
                .walk_back(past.oldest().clone(), number.max(1), |it| longer.go_back(it));
            Box::pin(walk).await?;
            *past = Arc::new(longer);
            let (pasts, length) = &mut *self.pasts.borrow_mut();
            if *length > MOST_PAST_EPOCHS {
                (*pasts, *length) = Default::default();
            }
            *length += past.length();
            *length -= pasts.insert(committee, past.clone()).map_or(0, |it| it.length());
        }
        past.epoch(number).cloned().ok_or_else(|| unverified(format!("there is no epoch {number}")))
    }
}

fn verify(
    claims: Vec<Claim>,
    verifier: &BulkVerifier,
    with_certificate: bool,
) -> Vec<Result<Proven>> {
    let all = Vec::from_iter(claims.iter().map(|it| (&it.certificate, &*it.trust, it.captured())));
    let verdicts = Certificate::verify_all(&all, verifier);
    let prove = |(claim, verdict): (Claim, Result<_, _>)| {
        ensure!(
            claim.certificate.open.body.id() == claim.id,
            unverified("its request has another id")
        );
        verdict.map(|_| claim.into_proven(with_certificate)).map_err(proof_error)
    };
    claims.into_iter().zip(verdicts).map(prove).collect()
}

impl Claim {
    fn captured(&self) -> &Epoch {
        self.past.epoch(self.certificate.epoch.number()).expect("it was reached")
    }

    fn into_proven(self, with_certificate: bool) -> Proven {
        let (captured, Self { certificate, past, .. }) = (self.captured(), &self);
        let (live, mut line) = (&**past.live(), decision::without_votes(certificate));
        let is_retired = |(deed, key): &(Deed, _)| live != captured && !deed.is_allowed(live, key);
        let retired = Vec::from_iter(Deed::all_in(certificate).filter(is_retired));
        line["live_epoch"] = live.number().into();
        line["opener_retired"] = retired.iter().any(|(deed, _)| *deed == Deed::Opened).into();
        line["retired_keys"] = json!(BTreeSet::from_iter(retired.iter().map(|(_, key)| key)));
        if with_certificate {
            line["certificate"] = json!(certificate);
        }
        Proven { line: line.to_string(), suspicion: past.suspicion(certificate) }
    }
}
