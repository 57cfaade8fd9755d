//! `quorate verify`: checks proofs against the cluster file and the pins, with no network.
//!
//! Every file is a sequence of JSON values, so a chain, a certificate and an audit export all take
//! one path, and an export of any size is read a value at a time.

use super::holds::{Held, Holds, newest};
use super::{decision, not_held, succeeded};
use crate::describe::{self, count, fields};
use crate::exit::{Stop, unverified, usage};
use crate::files::{self, parse_json};
use crate::hindsight::Hindsight;
use crate::session::Session;
use crate::terminal;
use crate::verified::portable::{learn_roster, unpack};
use crate::verified::timeline;
use crate::verified::{epoch_in, proof_error};
use anyhow::{Context, Result, bail};
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use quorate_export::timeline::{Past, Signers, When};
use quorate_export::{Coverage, Entry, Report};
use quorate_pins::contradiction;
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Epoch, EpochNumber, Id, Link, Millis, Name};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// Audit exports, chains and certificates; a chain comes before its certificates, and a node's
    /// /v1/roster before the proofs that need it
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Exit with code 8 unless every certificate is an approval, and 11 if the newest epoch known here
    /// holds one; needs --genesis, or a committee that was founded or chosen on this machine
    #[arg(long)]
    approved: bool,
    /// Also show who could sign at this time, such as 2027-01-01T09:30:00Z, or on this day in UTC
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    at: Option<When>,
    /// With --at, answer although the shard may have lost part of that time
    #[arg(long, requires = "at")]
    allow_gaps: bool,
    /// Also write a row for each signature to this spreadsheet
    #[arg(long, value_name = "FILE", value_parser = files::new_path)]
    csv: Option<PathBuf>,
}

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

/// What has been verified about one committee.
#[derive(Serialize)]
struct Findings {
    committee: Name,
    genesis: Hash,
    /// Whether the genesis was known beforehand.
    pinned: bool,
    /// Whether somebody gave it, and it is not just what a server showed first.
    #[serde(skip)]
    is_chosen: bool,
    epochs: usize,
    /// Certificates, by outcome.
    decisions: BTreeMap<String, usize>,
    /// When the latest decision that each key signed was opened.
    last_signed_ms: BTreeMap<PublicKey, Millis>,
    /// What each export says of its own completeness, if anything. No signature vouches for it.
    exports: Vec<Option<Coverage>>,
    /// Always false: whoever holds an export can cut a decision out of it.
    completeness_verified: bool,
    /// When each epoch was activated, if a receipt says so.
    activated_ms: Vec<Option<Millis>>,
    /// With `--at`, the epoch that was live then, as far as these files go.
    #[serde(skip_serializing_if = "Option::is_none")]
    at: Option<Arc<Epoch>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signers: Option<Signers>,
    /// Whether an export lists every restore. One by a release before 0.8.0 must cover all time for that.
    states_all_gaps: bool,
    /// When the first decision under each epoch was opened.
    #[serde(skip)]
    first_opened_ms: BTreeMap<EpochNumber, Millis>,
    #[serde(skip)]
    chain: Chain,
}

struct Verifier<'a> {
    session: &'a Session,
    trust: Trust,
    /// Keys on whose receipt nothing is to be paid.
    departed: BTreeSet<PublicKey>,
    signatures: BulkVerifier,
    committees: BTreeMap<Name, Findings>,
    /// Each decision's committee, and the most that a certificate says of it.
    seen: HashMap<Id, (Name, Outcome)>,
    latest: Option<Certificate>,
    not_approved: Option<Outcome>,
    holds: Holds,
    unproven: usize,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let verifier = Verifier::of(session, &args.files, args.approved)?;
    let Verifier { mut committees, seen, latest, unproven, not_approved, holds, .. } = verifier;
    if args.approved && seen.is_empty() {
        return Err(usage("--approved needs a certificate, and these files hold none"));
    }
    // Anyone can found a committee and approve what they like in it.
    if let Some(stranger) = committees.values().find(|it| args.approved && !it.is_chosen) {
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
        let links = &findings.chain.links;
        findings.activated_ms = links.iter().map(|link| link.activated_ms()).collect();
        let seen_live = |number| findings.first_opened_ms.get(&number).copied();
        let exports = || findings.exports.iter().flatten();
        let past = Past {
            gaps: exports().flat_map(|it| it.gaps.iter().chain(&it.other_gaps)).copied().collect(),
            datings: exports().filter_map(|it| it.dating.clone()).collect(),
            allow_gaps: args.allow_gaps,
        };
        findings.states_all_gaps |= !past.datings.is_empty();
        findings.signers =
            args.at
                .map(|at| Signers::of(links, &past, at, seen_live))
                .transpose()
                .map_err(|why| timeline::unanswered(links[0].epoch().committee(), why))?;
        findings.at = findings.signers.as_ref().map(|it| links[it.place].epoch().clone());
    }
    let only = latest.filter(|_| seen.len() == 1);
    let held = holds.judge(session, committees.values().map(Findings::last))?;
    if let Some(csv) = &args.csv {
        report(session, &committees, &seen, &held)?.write(&args.files, csv)?;
    }
    let json = json!({
        "committees": committees.values().collect::<Vec<_>>(),
        "decision": only.as_ref().map(decision::to_json),
        "unproven": unproven,
        "held": held,
    });
    session.print(&json, || {
        let mut text: String = committees
            .values()
            .map(|it| it.describe(only.is_none() || !it.exports.is_empty()))
            .collect();
        text.extend(only.as_ref().map(|certificate| {
            let last = committees[&certificate.epoch.committee()].last().clone();
            decision::show(certificate, &Hindsight::of(certificate, last))
        }));
        text += &held.describe();
        if unproven > 0 {
            text += &format!("Listed without proof: {}.", count(unproven, "decision"));
        }
        text
    })?;
    if !args.approved {
        return Ok(());
    }
    not_approved.map_or(Ok(()), succeeded).and(not_held(held.gravest()))
}

/// Verifies an export, and makes a spreadsheet of it.
pub fn write_report(session: &Session, export: &Path, csv: &Path) -> Result<()> {
    let files = [export.into()];
    let Verifier { committees, seen, holds, .. } = Verifier::of(session, &files, false)?;
    let held = holds.judge(session, committees.values().map(Findings::last))?;
    report(session, &committees, &seen, &held)?.write(&files, csv)
}

fn report<'a>(
    session: &Session,
    committees: &'a BTreeMap<Name, Findings>,
    seen: &HashMap<Id, (Name, Outcome)>,
    held: &'a Held,
) -> Result<Report<'a>> {
    let known = |it: &'a Findings| Ok((it.committee, (&it.chain, newest(session, it.last())?)));
    let committees = committees.values().map(known).collect::<Result<_>>()?;
    let outcomes = seen.iter().map(|(id, (_, outcome))| (*id, *outcome)).collect();
    Ok(Report { committees, outcomes, held: &held.0 })
}

impl<'a> Verifier<'a> {
    fn of(session: &'a Session, paths: &[PathBuf], is_for_paying: bool) -> Result<Self> {
        let mut verifier = Verifier {
            session,
            trust: session.pins.offline_trust(session.cluster()?),
            departed: if is_for_paying {
                session.pins.departed_keys(session.cluster()?)
            } else {
                BTreeSet::new()
            },
            signatures: BulkVerifier::default(),
            committees: BTreeMap::new(),
            seen: HashMap::new(),
            latest: None,
            not_approved: None,
            holds: Holds::default(),
            unproven: 0,
        };
        for path in paths {
            verifier.read(path).with_context(|| files::shown(path))?;
        }
        if verifier.committees.is_empty() {
            return Err(unverified("these files hold no proof"));
        }
        verifier.committees.values().try_for_each(|it| session.pins.check_descent(it.last()))?;
        Ok(verifier)
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        let progress = terminal::progress("verifying", None);
        let values = serde_json::Deserializer::from_reader(files::open_text(path)?)
            .into_iter::<Box<RawValue>>();
        let (mut read, mut export_began, mut loose) = (0, None, Loose::default());
        for value in values {
            let value =
                value.map_err(|why| unverified(format!("it is not JSON in UTF-8: {why}")))?;
            let entry = self.take(value.get(), export_began.is_none().then_some(&mut loose));
            match entry.with_context(|| format!("entry {}", read + 1))? {
                Some(Entry::Export { committee, since_ms, until_ms, .. })
                    if export_began.is_none() =>
                {
                    export_began = Some((read, committee, since_ms.or(until_ms).is_none()));
                }
                Some(Entry::End { lines, coverage })
                    if let Some((began, committee, is_of_all_time)) = export_began
                        && read - began == lines
                        && let Some(findings) = self.committees.get_mut(&committee) =>
                {
                    findings.states_all_gaps |= is_of_all_time && coverage.is_some();
                    findings.exports.push(coverage);
                    export_began = None;
                }
                Some(Entry::Export { .. } | Entry::End { .. }) => {
                    return Err(unverified("lines were added to the export, or taken out"));
                }
                Some(Entry::Unproven(_)) => self.unproven += 1,
                Some(Entry::Proposal(_)) | None => {}
            }
            read += 1;
            if read % 1000 == 0 {
                progress.set_message(format!("verified {}", count(self.seen.len(), "decision")));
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
        let last = chain.verify_with(&self.trust, None, &self.signatures).map_err(proof_error)?;
        let (committee, genesis) = (last.committee(), last.genesis());
        let pin = self.session.pins.get(last.network(), committee)?;
        let is_given = self.session.pins.demanded.is_some() || genesis == self.trust.fleet_genesis;
        let pinned = self.session.pins.check(&last, pin.as_ref())? || is_given;
        let is_chosen = is_given || self.session.pins.is_chosen(last.network(), committee)?;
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
                last_signed_ms,
                exports,
                completeness_verified: false,
                activated_ms,
                at: None,
                signers: None,
                states_all_gaps: false,
                first_opened_ms,
                chain,
            },
        );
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
            bail!(Stop::Undecided(format!(
                "the receipt is by {}, which has left the fleet and may be in anyone's hands; \
                 `quorate decision certificate` fetches a new one",
                certificate.receipt.key
            )));
        }
        if outcome != Outcome::Approved {
            self.not_approved = Some(outcome);
        }
        let (_, known) = self.seen.entry(open.id()).or_insert((open.committee, outcome));
        let is_news = firmness(outcome) >= firmness(*known);
        if firmness(outcome) == firmness(*known) && outcome != *known {
            return Err(unverified(format!(
                "decision {} is both {known} and {outcome}",
                open.id()
            )));
        } else if is_news {
            *known = outcome;
        }
        let first = findings.first_opened_ms.entry(number).or_insert(certificate.opened_ms);
        *first = certificate.opened_ms.min(*first);
        for key in decision::votes(&certificate).iter().map(|cast| cast.key).chain([open.opener]) {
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
fn firmness(outcome: Outcome) -> u8 {
    match outcome {
        Outcome::Open => 0,
        Outcome::Interrupted => 1,
        _ => 2,
    }
}

fn parse<T: serde::de::DeserializeOwned>(json: &str) -> Result<T> {
    parse_json(json).map_err(unverified)
}

impl Findings {
    fn last(&self) -> &Arc<Epoch> {
        self.chain.links[self.epochs - 1].epoch()
    }

    /// A row for each key that ever had a seat, under each name that it had.
    fn signers(&self) -> Vec<[String; 4]> {
        let mut seats = BTreeMap::<_, Vec<u32>>::new();
        for (number, link) in (1..).zip(&self.chain.links) {
            for member in link.epoch().members() {
                seats.entry((member.name, member.key)).or_default().push(number);
            }
        }
        let mut seats = Vec::from_iter(seats);
        seats.sort_by_key(|((name, _), epochs)| (*name, epochs[0]));
        let row = |((name, key), epochs): ((Name, PublicKey), Vec<u32>)| {
            let retired = match self.last().member(&key) {
                Some(_) => "",
                None if self.last().has_revoked(&key) => " (REVOKED key)",
                None => " (retired key)",
            };
            let signed = self.last_signed_ms.get(&key).map(|at| describe::time(*at));
            let signed = signed.unwrap_or("none here".into());
            [format!("{name}{retired}"), describe::ranges(&epochs), signed, key.to_string()]
        };
        seats.into_iter().map(row).collect()
    }

    /// Each epoch that reported, revoked or pardoned a key.
    fn thefts(&self) -> Vec<String> {
        let of_link = |pair: &[Arc<Link>]| {
            let (old, new) = (pair[0].epoch(), pair[1].epoch());
            let marks = describe::changes(old.config(), new.config()).into_iter();
            let marks =
                Vec::from_iter(marks.filter(|[mark, ..]| mark == "!").map(|[_, what, _]| what));
            (!marks.is_empty())
                .then(|| format!("in epoch {}: {}", new.number(), describe::list(marks)))
        };
        self.chain.links.windows(2).filter_map(of_link).collect()
    }

    fn describe(&self, with_signers: bool) -> String {
        let basis =
            if self.pinned { "as pinned" } else { "NOT PINNED: compare it, or pass --genesis" };
        let mut facts = vec![("genesis", format!("{} ({basis})", self.genesis))];
        let mut signers = String::new();
        if with_signers {
            facts.extend(self.thefts().into_iter().map(|it| ("theft", it)));
        }
        if with_signers && !self.decisions.is_empty() {
            facts.push((
                "decisions",
                describe::list(self.decisions.iter().map(|(outcome, n)| format!("{n} {outcome}"))),
            ));
            let headings = ["MEMBER", "EPOCHS", "LAST DECISION SIGNED", "KEY"];
            signers = terminal::indent(&terminal::listing(headings, self.signers(), ""));
        }
        if !self.exports.is_empty() {
            facts.push((
                "completeness",
                "NOT VERIFIED: no signature shows that no decision was cut out".into(),
            ));
        }
        let claim = "claims to be whole";
        let silent = || vec![(claim, "NOT STATED by this export".into())];
        facts.extend(
            self.exports
                .iter()
                .flat_map(|it| it.as_ref().map_or_else(silent, |it| it.facts(claim))),
        );
        let (epochs, times) =
            (count(self.epochs, "epoch"), if with_signers { self.times() } else { String::new() });
        let at = self.signers.as_ref().map(|it| self.describe_at(it)).unwrap_or_default();
        format!("verified {}: {epochs}\n{}{times}{signers}{at}", self.committee, fields(facts))
    }

    fn times(&self) -> String {
        if self.chain.time_receipts.is_empty() {
            return String::new();
        }
        let row = |link: &Arc<Link>| {
            let epoch = link.epoch();
            [
                epoch.number().to_string(),
                timeline::activation(link),
                describe::quorum(epoch.config()),
            ]
        };
        let rows = self.chain.links.iter().map(row);
        terminal::indent(&terminal::listing(["EPOCH", "ACTIVATED", "DECIDES BY"], rows, ""))
    }

    fn describe_at(&self, signers: &Signers) -> String {
        let epoch = self.chain.links[signers.place].epoch();
        // Nothing under a receipt says how long the last epoch stayed live.
        let unless = if epoch == self.last() {
            ", unless a later one is missing from these files"
        } else {
            ""
        };
        let restores = match self.states_all_gaps {
            true => "",
            false => "A restore would change this. A new audit export lists them all.\n",
        };
        format!(
            "{}{unless}:\n{}{}{restores}",
            timeline::phrase(signers),
            describe::epoch(epoch),
            timeline::describe_the_rest(signers)
        )
    }
}
