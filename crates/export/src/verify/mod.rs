//! Checks exports, chains and certificates against a cluster file and the pins, with no network.
//! Only [`Verified::ask_nodes`] uses one, since no file can show that an approval may be paid now.

mod holds;
mod live;
mod reading;

pub(crate) use reading::firmness;

pub use holds::Held;

use crate::timeline::{Past, Signers, Unanswered, When};
use crate::{AllowedGaps, Coverage, Payments, Refused, Report};
use anyhow::Result;
use holds::{Holds, Standing};
use quorate_client::ClusterFile;
use quorate_client::completeness::Completeness;
use quorate_crypto::{Hash, PublicKey};
use quorate_pins::Pins;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{Gap, Outcome};
use quorate_protocol::{Epoch, EpochNumber, Id, Millis, Name};
use reading::Verifier;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::{path::PathBuf, sync::Arc};

/// Finds a policy by its hash, for an export that lacks it.
pub type Documents<'a> = &'a dyn Fn(Hash) -> Result<Option<Arc<quorate_policy::Policy>>>;

/// What some files prove.
pub struct Verified {
    /// Each committee of which they hold a chain.
    pub committees: BTreeMap<Name, Findings>,
    /// Each decision's committee, and the most that a certificate says of it.
    pub seen: HashMap<Id, (Name, Outcome)>,
    /// The last certificate that said no less of its decision than an earlier one.
    pub latest: Option<Certificate>,
    /// The outcome of the last certificate that is no approval.
    pub not_approved: Option<Outcome>,
    /// The approvals that the newest epoch known here holds, or that a node has said are held.
    pub held: Held,
    /// The approvals that may rest on a revoked key, since their receipts do not say who voted.
    pub unvouched: BTreeSet<Id>,
    /// How many decisions are listed with no proof.
    pub unproven: usize,
    holds: Holds,
    /// The keys that gave the certificates' receipts.
    givers: BTreeSet<PublicKey>,
}

/// What has been verified about one committee.
#[derive(Serialize)]
pub struct Findings {
    /// Its name.
    pub committee: Name,
    /// The hash of its first epoch.
    pub genesis: Hash,
    /// Whether the genesis was known beforehand.
    pub pinned: bool,
    /// Whether somebody gave it, and it is not just what a server showed first.
    #[serde(skip)]
    pub is_chosen: bool,
    /// The length of its chain.
    pub epochs: usize,
    /// Certificates, by outcome.
    pub decisions: BTreeMap<String, usize>,
    /// What the vouchers of its gate show.
    #[serde(skip_serializing_if = "Payments::is_empty")]
    pub payments: Payments,
    /// When the latest decision that each key signed was opened.
    pub last_signed_ms: BTreeMap<PublicKey, Millis>,
    /// What each export says of its own completeness, if anything. No signature vouches for it.
    pub exports: Vec<Option<Coverage>>,
    /// What the signed list of each export shows.
    pub completeness: Vec<Completeness>,
    /// Whether there is an export, and each has all that its signed list names.
    pub completeness_verified: bool,
    /// When each epoch was activated, if a receipt says so.
    pub activated_ms: Vec<Option<Millis>>,
    /// The epoch that was live at the time that was asked about, as far as these files go.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<Arc<Epoch>>,
    /// Who could sign then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signers: Option<Signers>,
    /// Whether an export lists every restore. One by a release before 0.8.0 must cover all time for that.
    pub states_all_gaps: bool,
    /// Those that the exports' signed lists give.
    #[serde(skip)]
    signed_gaps: Vec<Gap>,
    /// When the first decision under each epoch was opened.
    #[serde(skip)]
    first_opened_ms: BTreeMap<EpochNumber, Millis>,
    /// The longest chain in the files.
    #[serde(skip)]
    pub chain: Chain,
}

impl Verified {
    /// A chain comes before its certificates. Now and then, `progress` gets the number of decisions so far.
    ///
    /// If it `is_for_paying`, each committee must be chosen, and no receipt may be by a node that has left.
    /// The caller must then [ask the nodes](Self::ask_nodes), and check [`not_approved`](Self::not_approved) and [`held`](Self::held).
    pub fn read(
        pins: &Pins,
        documents: Documents,
        cluster: &ClusterFile,
        paths: &[PathBuf],
        is_for_paying: bool,
        progress: impl Fn(usize),
    ) -> Result<Self> {
        let Verifier {
            mut committees, seen, latest, unproven, not_approved, holds, givers, ..
        } = Verifier::of(pins, documents, cluster, paths, is_for_paying, progress)?;
        if is_for_paying && seen.is_empty() {
            return Err(usage("--approved needs a certificate, and these files hold none"));
        }
        // Anyone can found a committee and approve what they like in it.
        if let Some(stranger) = committees.values().find(|it| is_for_paying && !it.is_chosen) {
            return Err(usage(format!(
                "--approved needs --genesis, since nobody has given this machine the genesis of {}",
                stranger.committee
            )));
        }
        for (committee, outcome) in seen.values() {
            let findings = committees.get_mut(committee).expect("a certificate follows its chain");
            *findings.decisions.entry(outcome.to_string()).or_default() += 1;
        }
        for findings in committees.values_mut() {
            findings.activated_ms =
                findings.chain.links.iter().map(|link| link.activated_ms()).collect();
            let is_verified = |it: &Completeness| matches!(it, Completeness::Verified { .. });
            findings.completeness_verified =
                !findings.completeness.is_empty() && findings.completeness.iter().all(is_verified);
            findings.states_all_gaps |=
                findings.exports.iter().flatten().any(|it| it.dating.is_some());
        }
        let standing = |it: &Findings| {
            let newest = holds::newest(pins, it.last())?;
            Ok((it.committee, Standing::of(&it.chain.links, newest, None)))
        };
        let standings = committees.values().map(standing).collect::<Result<_>>()?;
        let (held, unvouched) = holds.judge(&standings)?;
        Ok(Self {
            committees,
            seen,
            latest,
            not_approved,
            held,
            unvouched,
            unproven: unproven.len(),
            holds,
            givers,
        })
    }

    /// What a spreadsheet of the same files needs.
    pub fn report<'a>(&'a self, pins: &Pins) -> Result<Report<'a>> {
        let known =
            |it: &'a Findings| Ok((it.committee, (&it.chain, holds::newest(pins, it.last())?)));
        let committees = self.committees.values().map(known).collect::<Result<_>>()?;
        let outcomes = self.seen.iter().map(|(id, (_, outcome))| (*id, *outcome)).collect();
        let ledgers =
            self.committees.iter().map(|(name, it)| (*name, &it.payments.ledger)).collect();
        Ok(Report {
            committees,
            outcomes,
            ledgers,
            held: &self.held.clearances,
            unvouched: &self.unvouched,
        })
    }
}

impl Findings {
    /// The end of its chain.
    pub fn last(&self) -> &Arc<Epoch> {
        self.chain.links[self.epochs - 1].epoch()
    }

    /// Fills in [`at`](Self::at) and [`signers`](Self::signers).
    pub fn ask_about(&mut self, when: When, allow_gaps: AllowedGaps) -> Result<(), Unanswered> {
        let seen_live = |number| self.first_opened_ms.get(&number).copied();
        let exports = || self.exports.iter().flatten();
        let mut gaps =
            Vec::from_iter(exports().flat_map(|it| it.gaps.iter().chain(&it.other_gaps)).copied());
        // An export may state a longer gap than was signed, or one more. Whoever edits it may also state less.
        for signed in &self.signed_gaps {
            let covers = |it: &Gap| {
                it.cause == signed.cause
                    && it.from_ms <= signed.from_ms
                    && it.until_ms >= signed.until_ms
            };
            gaps.extend((!gaps.iter().any(covers)).then_some(signed));
        }
        let past = Past {
            gaps,
            datings: exports().filter_map(|it| it.dating.clone()).collect(),
            allow_gaps,
        };
        let signers = Signers::of(&self.chain.links, &past, when, seen_live)?;
        self.at = Some(self.chain.links[signers.place].epoch().clone());
        self.signers = Some(signers);
        Ok(())
    }
}

fn usage(why: impl ToString) -> anyhow::Error {
    Refused::Usage(why.to_string()).into()
}
