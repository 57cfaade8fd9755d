//! Checks approvals against their committee's pinned chain, and makes the program's lines.

use super::incident::{Deed, Past};
use super::state::Approval;
use crate::commands::decision;
use crate::exit::{failure, unverified};
use crate::session::{IN_FLIGHT, Session};
use crate::verified::{chain_error, proof_error};
use anyhow::{Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::proof::{Certificate, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, EpochNumber, Id, Name, Refusal};
use serde_json::json;
use std::collections::{BTreeSet, HashMap};
use std::{cell::RefCell, sync::Arc, thread};
use tokio::sync::Semaphore;

/// Tables for some ten thousand keys. Any other costs little more than without a table.
const VERIFIER_BYTES: usize = 64 << 20;
/// More would outrun the one thread that feeds them, and each keeps a heap of its own.
const MOST_THREADS: usize = 8;
const CERTIFICATES_PER_TASK: usize = 128;
/// Past this, the chains are all forgotten and read again as they are needed.
const MOST_PAST_EPOCHS: usize = 16_384;

pub struct Prover<'a> {
    session: &'a Session,
    /// The last live epoch that was tied to each committee's pin.
    verified: RefCell<HashMap<Name, (EpochNumber, Hash)>>,
    /// Only of committees that have rotated since an approval opened, with their lengths' sum.
    pasts: RefCell<(HashMap<Name, Arc<Past>>, usize)>,
    verifier: Arc<BulkVerifier>,
    threads: Semaphore,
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
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            verified: RefCell::default(),
            pasts: RefCell::default(),
            verifier: BulkVerifier::new(VERIFIER_BYTES).into(),
            threads: Semaphore::new(
                thread::available_parallelism().map_or(1, |it| MOST_THREADS.min(it.get())),
            ),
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
    pub async fn prove(
        &self,
        live: &Arc<Epoch>,
        approvals: &[Approval],
        with_certificate: bool,
    ) -> Vec<Result<Proven>> {
        let mut claims = Vec::with_capacity(approvals.len());
        let (mut past, committee) = (Arc::new(Past::from(live.clone())), live.committee());
        let fetch = async |approval: &Approval| match approval.ending {
            Some(_) => None,
            None => Some(Box::pin(self.fetch(committee, approval.id)).await),
        };
        let mut fetched =
            stream::iter(approvals).map(fetch).buffered(IN_FLIGHT).zip(stream::iter(approvals));
        while let Some((fetched, approval)) = fetched.next().await {
            claims.push(self.claim(approval, fetched, &mut past).await);
        }
        let (mut claims, mut tasks) = (claims.into_iter(), Vec::new());
        while claims.len() > 0 {
            let share = Vec::from_iter(claims.by_ref().take(CERTIFICATES_PER_TASK));
            let verifier = self.verifier.clone();
            let verify = move |claim: Result<Claim>| claim?.verify(&verifier, with_certificate);
            tasks.push(async {
                let _thread = self.threads.acquire().await;
                let task =
                    tokio::task::spawn_blocking(|| Vec::from_iter(share.into_iter().map(verify)));
                task.await.expect("verifying does not panic")
            });
        }
        join_all(tasks).await.into_iter().flatten().collect()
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

impl Claim {
    fn verify(self, verifier: &BulkVerifier, with_certificate: bool) -> Result<Proven> {
        let Self { id, certificate, trust, past } = self;
        ensure!(certificate.open.body.id() == id, unverified("its request has another id"));
        let captured = past.epoch(certificate.epoch.number()).expect("it was reached");
        certificate.verify(&trust, captured, verifier).map_err(proof_error)?;

        let (live, mut line) = (past.live(), decision::without_votes(&certificate));
        let is_retired = |(deed, key): &(Deed, _)| live != captured && !deed.is_allowed(live, key);
        let retired = Vec::from_iter(Deed::all_in(&certificate).filter(is_retired));
        line["live_epoch"] = live.number().into();
        line["opener_retired"] = retired.iter().any(|(deed, _)| *deed == Deed::Opened).into();
        line["retired_keys"] = json!(BTreeSet::from_iter(retired.iter().map(|(_, key)| key)));
        if with_certificate {
            line["certificate"] = json!(certificate);
        }
        Ok(Proven { line: line.to_string(), suspicion: past.suspicion(&certificate) })
    }
}
