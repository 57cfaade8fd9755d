//! Every file is a sequence of JSON values, so a chain, a certificate and an audit export all take
//! one path, and an export of any size is read a value at a time.

use super::{Findings, holds, holds::Holds, usage};
use crate::{Coverage, Entry, Payments, Voucher};
use anyhow::{Context, Result, bail};
use quorate_client::ClusterFile;
use quorate_client::Policies;
use quorate_client::completeness::Section;
use quorate_crypto::{BulkVerifier, PublicKey};
use quorate_files::{json::parse_json, open_text};
use quorate_gate_api::VoucherError;
use quorate_pins::{Distrust, Pins, contradiction, epoch_in, proof_error, unverified};
use quorate_policy::Policy;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::listing::Listing;
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Epoch, Id, Name};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Tells the kinds of value apart.
#[derive(Deserialize)]
struct Shape {
    links: Option<IgnoredAny>,
    open: Option<IgnoredAny>,
    charter: Option<IgnoredAny>,
    roster: Option<IgnoredAny>,
    clearance: Option<Clearance>,
}

/// The proofs that a file holds outside any export.
#[derive(Default)]
struct Loose {
    chains: usize,
    certificates: usize,
}

/// What has been read of the export's section that has not ended yet.
#[derive(Default)]
struct Contents {
    last: Option<Arc<Epoch>>,
    listings: Vec<Listing>,
    decisions: HashMap<Id, Option<Outcome>>,
}

pub struct Verifier<'a> {
    pins: &'a Pins,
    documents: super::Documents<'a>,
    policies: Policies,
    trust: Trust,
    /// Keys on whose receipt nothing is to be paid.
    departed: BTreeSet<PublicKey>,
    pub givers: BTreeSet<PublicKey>,
    signatures: BulkVerifier,
    section: Contents,
    pub committees: BTreeMap<Name, Findings>,
    /// Each decision's committee, and the most that a certificate says of it.
    pub seen: HashMap<Id, (Name, Outcome)>,
    pub latest: Option<Certificate>,
    pub not_approved: Option<Outcome>,
    pub holds: Holds,
    pub unproven: BTreeSet<Id>,
}

impl<'a> Verifier<'a> {
    pub fn of(
        pins: &'a Pins,
        documents: super::Documents<'a>,
        cluster: &ClusterFile,
        paths: &[PathBuf],
        is_for_paying: bool,
        progress: impl Fn(usize),
    ) -> Result<Self> {
        let mut verifier = Verifier {
            pins,
            documents,
            policies: Policies::default(),
            trust: pins.offline_trust(cluster),
            departed: if is_for_paying { pins.departed_keys(cluster) } else { BTreeSet::new() },
            givers: BTreeSet::new(),
            signatures: BulkVerifier::default(),
            section: Contents::default(),
            committees: BTreeMap::new(),
            seen: HashMap::new(),
            latest: None,
            not_approved: None,
            holds: Holds::default(),
            unproven: BTreeSet::new(),
        };
        for path in paths {
            verifier
                .read(path, &progress)
                .with_context(|| quorate_keys::shown(&path.to_string_lossy()))?;
        }
        if verifier.committees.is_empty() {
            return Err(unverified("these files hold no proof"));
        }
        verifier.committees.values().try_for_each(|it| pins.check_descent(it.last()))?;
        for it in verifier.committees.values_mut() {
            let newest = holds::newest(pins, it.last())?;
            it.payments.close(&newest).map_err(unverified).context(it.committee)?;
        }
        Ok(verifier)
    }

    fn read(&mut self, path: &Path, progress: impl Fn(usize)) -> Result<()> {
        let values =
            serde_json::Deserializer::from_reader(open_text(path)?).into_iter::<Box<RawValue>>();
        let (mut read, mut export_began, mut loose) = (0, None, Loose::default());
        for value in values {
            let value =
                value.map_err(|why| unverified(format!("it is not JSON in UTF-8: {why}")))?;
            let entry = self.take(value.get(), export_began.is_none().then_some(&mut loose));
            match entry.with_context(|| format!("entry {}", read + 1))? {
                Some(Entry::Export { committee, since_ms, until_ms, .. })
                    if export_began.is_none() =>
                {
                    self.section = Contents::default();
                    export_began = Some((read, committee, since_ms.or(until_ms).is_none()));
                }
                Some(Entry::End { lines, coverage })
                    if let Some((began, committee, is_of_all_time)) = export_began
                        && read - began == lines
                        && let Some(findings) = self.committees.get_mut(&committee) =>
                {
                    let Contents { last, listings, decisions } = &self.section;
                    let last = last.as_ref().filter(|it| it.committee() == committee);
                    let last = last.ok_or_else(|| unverified("the export lacks its chain"))?;
                    let claimed = coverage.as_ref().map(Coverage::period);
                    let found = Section { last, listings, decisions, claimed }.check(&self.trust);
                    findings.completeness.push(found.map_err(unverified).context(committee)?);
                    findings.states_all_gaps |= is_of_all_time && coverage.is_some();
                    let latest = listings.iter().max_by_key(|it| it.now_ms);
                    findings.signed_gaps.extend(latest.into_iter().flat_map(|it| &it.gaps));
                    findings.exports.push(coverage);
                    export_began = None;
                }
                Some(Entry::Listing(it)) if export_began.is_some() => {
                    self.section.listings.push(*it)
                }
                Some(Entry::Payment(word))
                    if let Some((_, committee, _)) = export_began
                        && let Some(findings) = self.committees.get_mut(&committee) =>
                {
                    findings.payments.settle(word)
                }
                Some(
                    Entry::Export { .. }
                    | Entry::End { .. }
                    | Entry::Listing(_)
                    | Entry::Payment(_),
                ) => {
                    return Err(unverified("lines were added to the export, or taken out"));
                }
                Some(Entry::Unproven(view)) => {
                    self.section.decisions.entry(view.id).or_default();
                    self.unproven.insert(view.id);
                }
                Some(Entry::Voucher(it)) => {
                    self.take_voucher(*it).with_context(|| format!("entry {}", read + 1))?
                }
                Some(Entry::Policy(text)) => {
                    _ = self.policies.add(Policy::parse(&text).map_err(unverified)?)
                }
                Some(Entry::Proposal(_)) | None => {}
            }
            read += 1;
            if read % 1000 == 0 {
                progress(self.seen.len());
            }
        }
        match export_began {
            Some(_) => Err(unverified("the export is cut short")),
            None if loose.chains > 0 && loose.certificates > 1 => Err(unverified(
                "it looks like an export that has lost both its ends; if it is none, give its chain in a file of its own",
            )),
            None if read == 0 => Err(unverified("it holds no proof")),
            None => Ok(()),
        }
    }

    /// Verifies a proof, or returns what is not one.
    fn take(&mut self, json: &str, loose: Option<&mut Loose>) -> Result<Option<Entry>> {
        let shape = parse::<Shape>(json)?;
        if let Some(loose) = loose {
            loose.chains += usize::from(shape.links.is_some());
            loose.certificates += usize::from(shape.open.is_some());
        }
        match shape {
            Shape { links: Some(_), roster, .. } => {
                let chain =
                    roster.map_or_else(|| parse(json), |_| unpack(&mut self.trust, json))?;
                self.take_chain(chain).map(|()| None)
            }
            Shape { open: Some(_), roster, clearance, .. } => {
                let is_bare = roster.is_none() && clearance.is_none();
                let proof = if is_bare { parse(json) } else { unpack(&mut self.trust, json) }?;
                self.holds.note(&proof, clearance);
                self.take_certificate(proof).map(|()| None)
            }
            Shape { charter: Some(_), .. } => {
                learn_roster(&mut self.trust, &parse(json)?).map(|()| None)
            }
            _ => parse(json).map(Some).context("not a chain, a certificate or a line of an export"),
        }
    }

    fn take_chain(&mut self, chain: Chain) -> Result<()> {
        let last =
            chain.verify_unpinned(&self.trust, None, &self.signatures).map_err(proof_error)?;
        let (committee, genesis) = (last.committee(), last.genesis());
        self.section.last = Some(last.clone());
        let pin = self.pins.get(last.network(), committee)?;
        // The cluster file gives the fleet's genesis, but nobody has thereby chosen to pay for it.
        let pinned = self.pins.check(&last, pin.as_ref())? || genesis == self.trust.fleet_genesis;
        let is_chosen =
            self.pins.demanded.is_some() || self.pins.is_chosen(last.network(), committee)?;
        // An old file may end before the pin, but must not disagree with it.
        let agrees = |chain: &Chain, known: &Arc<Epoch>| match epoch_in(chain, known.number()) {
            Some(epoch) if epoch != known => Err(contradiction(epoch, known)),
            _ => Ok(()),
        };
        if let Some(known) = pin.and_then(|pin| pin.verified) {
            agrees(&chain, &known)?;
        }
        if let Some(earlier) = self.committees.get_mut(&committee) {
            agrees(&earlier.chain, &last)?;
            agrees(&chain, earlier.last())?;
            let worth = |it: &Chain| (it.links.len(), it.time_receipts.len());
            if worth(&chain) > worth(&earlier.chain) {
                (earlier.epochs, earlier.chain) = (chain.links.len(), chain);
            }
            return Ok(());
        }
        let (decisions, last_signed_ms, exports, activated_ms, first_opened_ms) =
            Default::default();
        let epochs = chain.links.len();
        self.committees.insert(
            committee,
            Findings {
                committee,
                genesis,
                pinned,
                is_chosen,
                epochs,
                decisions,
                payments: Payments::default(),
                last_signed_ms,
                exports,
                completeness: Vec::new(),
                completeness_verified: false,
                activated_ms,
                at: None,
                signers: None,
                states_all_gaps: false,
                signed_gaps: Vec::new(),
                first_opened_ms,
                chain,
            },
        );
        Ok(())
    }

    fn take_voucher(&mut self, voucher: Voucher) -> Result<()> {
        let stranger =
            || unverified("the voucher is not signed by a gate of a vault in these files");
        let findings = self
            .committees
            .values_mut()
            .find(|it| it.genesis == voucher.genesis)
            .ok_or_else(stranger)?;
        let chain = Vec::from_iter(findings.chain.links.iter().map(|it| &**it.epoch()));
        // An export has only the documents that its own chain needs, and an earlier file may have had a longer one.
        let own = self.section.last.as_ref().filter(|it| it.genesis() == voucher.genesis);
        let own = &chain[..own.map_or(chain.len(), |it| it.number() as usize)];
        loop {
            let check = |chain| voucher.check_for_audit(chain, |it| self.policies.get(it).cloned());
            match check(own).or_else(|_| check(&chain)) {
                Ok(()) => break,
                Err(why @ VoucherError::Lacks(hash)) => {
                    let lack = || unverified(format!("{why}; pass --policies FOLDER"));
                    self.policies.add((self.documents)(hash)?.ok_or_else(lack)?);
                }
                Err(_) => return Err(stranger()),
            }
        }
        findings.payments.note_voucher(voucher);
        Ok(())
    }

    fn take_certificate(&mut self, certificate: Certificate) -> Result<()> {
        let (open, number) = (&certificate.open.body, certificate.epoch.number());
        let no_chain = || {
            usage(format!(
                "give a chain that holds epoch {number} first; `quorate committee history {} --out FILE` writes one",
                open.committee
            ))
        };
        let findings = self.committees.get_mut(&open.committee).ok_or_else(no_chain)?;
        let captured = epoch_in(&findings.chain, number).ok_or_else(no_chain)?;
        let outcome =
            certificate.verify(&self.trust, captured, &self.signatures).map_err(proof_error)?;
        if self.departed.contains(&certificate.receipt.key) {
            bail!(Distrust::Undecided(format!(
                "the receipt is by {}, which has left the fleet and may be in anyone's hands; \
                 `quorate decision certificate` fetches a new one",
                certificate.receipt.key
            )));
        }
        self.givers.insert(certificate.receipt.key);
        if outcome != Outcome::Approved {
            self.not_approved = Some(outcome);
        }
        findings.payments.note(&certificate);
        let id = open.id();
        let shown = self.section.decisions.entry(id).or_default();
        *shown = shown.iter().copied().chain([outcome]).max_by_key(|it| firmness(*it));
        let (_, known) = self.seen.entry(id).or_insert((open.committee, outcome));
        let is_news = firmness(outcome) >= firmness(*known);
        if firmness(outcome) == firmness(*known) && outcome != *known {
            return Err(unverified(format!("decision {id} is both {known} and {outcome}")));
        } else if is_news {
            *known = outcome;
        }
        let first = findings.first_opened_ms.entry(number).or_insert(certificate.opened_ms);
        *first = certificate.opened_ms.min(*first);
        let votes = certificate
            .approvals
            .iter()
            .chain(&certificate.rejections)
            .chain(&certificate.withdrawal);
        for key in votes.map(|vote| vote.key).chain([open.opener]) {
            let last = findings.last_signed_ms.entry(key).or_default();
            *last = certificate.opened_ms.max(*last);
        }
        if is_news {
            self.latest = Some(certificate);
        }
        Ok(())
    }
}

/// A decision that is open or interrupted in one certificate may have any outcome in another.
pub(crate) fn firmness(outcome: Outcome) -> u8 {
    match outcome {
        Outcome::Open => 0,
        Outcome::Interrupted => 1,
        _ => 2,
    }
}

fn parse<T: DeserializeOwned>(json: &str) -> Result<T> {
    parse_json(json).map_err(unverified)
}

fn learn_roster(trust: &mut Trust, history: &RosterHistory) -> Result<()> {
    *trust = trust.extended(history).map_err(proof_error)?;
    Ok(())
}

/// Reads a saved proof, and extends `trust` by the history that it carries. A certificate may also
/// have the `clearance` that it had when it was saved.
fn unpack<T: DeserializeOwned>(trust: &mut Trust, json: &str) -> Result<T> {
    #[derive(Deserialize)]
    struct Packed<T> {
        roster: Option<RosterHistory>,
        #[serde(rename = "clearance")]
        _clearance: Option<IgnoredAny>,
        #[serde(flatten)]
        proof: T,
        #[serde(flatten)]
        rest: BTreeMap<String, IgnoredAny>,
    }
    let Packed { roster, proof, rest, .. } = parse_json(json).map_err(unverified)?;
    if let Some(name) = rest.keys().next() {
        return Err(unverified(format!("unknown field `{name}`")));
    }
    roster.iter().try_for_each(|roster| learn_roster(trust, roster)).map(|()| proof)
}
