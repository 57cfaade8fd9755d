//! The auditor's spreadsheet: one row of CSV for each signature, and one for each gap.
//!
//! Whoever opens a decision chooses its text, and a spreadsheet would run a cell that looks like a
//! formula. So all that users wrote goes through [`as_text`].

use crate::dates::{self, exact_time};
use crate::verify::firmness;
use crate::{Coverage, Entry, Voucher};
use anyhow::Result;
use quorate_client::ledger::{Ledger, Vouched};
use quorate_client::{visible, words};
use quorate_crypto::PublicKey;
use quorate_files::Draft;
use quorate_gate_api::TransactionHash;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{DecisionView, Outcome};
use quorate_protocol::{Clearance, Epoch, EpochNumber, Id, Link, Millis, Name, Reference};
use serde::Serialize;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::Write;
use std::{fs::File, path::Path, sync::Arc};

/// Of a payload, in the row of its open. A cell of Excel holds 32,767.
const MOST_CHARACTERS: usize = 16_000;
/// In the row of each vote.
const MOST_REPEATED_CHARACTERS: usize = 200;

/// What has been verified of some files.
pub struct Report<'a> {
    /// Each committee's longest chain, and the newest epoch that is known of it.
    pub committees: BTreeMap<Name, (&'a Chain, Arc<Epoch>)>,
    /// The most that any certificate says of each decision.
    pub outcomes: HashMap<Id, Outcome>,
    pub(crate) ledgers: BTreeMap<Name, &'a Ledger>,
    /// The approvals that are not clear.
    pub held: &'a BTreeMap<Id, Clearance>,
    /// Approvals whose clearance is not known.
    pub(crate) unvouched: &'a BTreeSet<Id>,
}

#[derive(Clone, Default, Serialize)]
struct Row {
    time: Option<String>,
    committee: String,
    epoch: Option<EpochNumber>,
    kind: &'static str,
    action: &'static str,
    member: String,
    key_status: String,
    outcome: Option<Outcome>,
    decided: Option<String>,
    clearance: Option<Clearance>,
    reference: String,
    rule: String,
    content: String,
    id: String,
    key: Option<PublicKey>,
}

struct Sheet<'a> {
    report: Report<'a>,
    /// A committee that has revoked each key, by its identity.
    revokers: HashMap<Vec<u8>, Name>,
    written: HashSet<Id>,
    /// The decisions that are listed without proof. Their rows wait here, since another file may say more.
    unproven: BTreeMap<Id, Row>,
    /// The payments that have a row, and whether their vouchers count.
    vouched: BTreeSet<(Name, Reference, Option<TransactionHash>, bool)>,
    /// The committee whose section is being read.
    section: Option<Name>,
    out: csv::Writer<File>,
}

impl Report<'_> {
    /// Reads the verified `files` again, since the last of them may name a key as stolen.
    pub fn write(self, files: &[impl AsRef<Path>], path: &Path) -> Result<()> {
        let draft = Draft::new(path)?;
        let mut file = File::options().write(true).open(draft.path())?;
        // Without a byte order mark, Excel does not read UTF-8.
        file.write_all("\u{feff}".as_bytes())?;
        let revokers =
            HashMap::from_iter(self.committees.iter().flat_map(|(name, (_, newest))| {
                newest.config().revoked.iter().map(|key| (key.identity().to_vec(), *name))
            }));
        let chains = Vec::from_iter(self.committees.values().map(|(chain, _)| *chain));
        let (written, out) = (HashSet::new(), csv::Writer::from_writer(file));
        let mut sheet = Sheet {
            report: self,
            revokers,
            written,
            unproven: BTreeMap::new(),
            vouched: BTreeSet::new(),
            section: None,
            out,
        };
        for chain in chains {
            let parents =
                [None].into_iter().chain(chain.links.iter().map(|it| Some(&**it.epoch())));
            chain
                .links
                .iter()
                .zip(parents)
                .try_for_each(|(link, parent)| sheet.link(link, parent))?;
        }
        files.iter().try_for_each(|path| sheet.read(path.as_ref()))?;
        sheet.unproven.values().try_for_each(|row| sheet.out.serialize(row))?;
        let is_whole = sheet.report.outcomes.keys().all(|id| sheet.written.contains(id));
        anyhow::ensure!(is_whole, "a file has changed, or is a pipe; a report reads each twice");
        sheet.out.flush()?;
        draft.publish()
    }
}

impl Sheet<'_> {
    fn read(&mut self, path: &Path) -> Result<()> {
        let values = serde_json::Deserializer::from_reader(quorate_files::open_text(path)?);
        for value in values.into_iter::<Box<RawValue>>() {
            /// A saved certificate may have further fields, which are not signed.
            #[derive(serde::Deserialize)]
            struct Saved {
                #[serde(flatten)]
                certificate: Certificate,
            }
            let value = value?;
            match serde_json::from_str(value.get()) {
                Ok(Entry::Voucher(voucher)) => self.voucher(&voucher)?,
                Ok(Entry::Unproven(view)) => self.unproven(&view),
                Ok(Entry::Export { committee, .. }) => self.section = Some(committee),
                Ok(Entry::End { coverage: Some(coverage), .. }) => self.gaps(&coverage)?,
                Ok(_) => {}
                Err(_) => {
                    if let Ok(Saved { certificate }) = serde_json::from_str(value.get()) {
                        self.decision(&certificate)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn link(&mut self, link: &Link, parent: Option<&Epoch>) -> Result<()> {
        let (epoch, time) = (link.epoch(), link.activated_ms().map(exact_time));
        let change = match parent {
            Some(parent) => words::change_summary(parent.config(), epoch.config()),
            None => words::quorum(epoch.config()),
        };
        let (kind, action, proposer) = match link {
            Link::Genesis { .. } => ("founding", "found", None),
            Link::Rotation { proposal, .. } => {
                ("rotation", "approve", Some(proposal.body.proposer))
            }
            Link::Stop { .. } => ("freeze", "report", None),
        };
        let (content, id) = (as_text(&change, MOST_CHARACTERS), epoch.hash().to_string());
        let row = Row { kind, time: time.clone(), decided: time, content, id, ..Row::of(epoch) };
        let vetoes = link.wait().into_iter().flat_map(|it| &it.vetoes).map(|by| ("veto", by.key));
        let signers = link.signers().iter().map(|by| (action, by.key));
        for (action, key) in
            proposer.map(|it| ("propose", it)).into_iter().chain(signers).chain(vetoes)
        {
            let name = parent.and_then(|it| it.name_of(&key)).or(epoch.name_of(&key));
            self.signed(Row { action, ..row.clone() }, epoch.committee(), name, key)?;
        }
        Ok(())
    }

    fn decision(&mut self, certificate: &Certificate) -> Result<()> {
        let Certificate { epoch, outcome, voted_ms, .. } = certificate;
        let (open, id) = (&certificate.open.body, certificate.open.body.id());
        if self.report.outcomes.get(&id) != Some(outcome) || !self.written.insert(id) {
            return Ok(());
        }
        let decided_ms = match outcome {
            Outcome::Approved | Outcome::Rejected | Outcome::Withdrawn => voted_ms.iter().max(),
            Outcome::Expired => Some(&open.terms.deadline_ms),
            _ => None,
        };
        let payload = match str::from_utf8(&open.payload.0) {
            Ok(text) if !text.starts_with("hex:") => text.into(),
            _ => format!("hex:{}", hex::encode(&open.payload.0)),
        };
        let row = Row {
            kind: "decision",
            outcome: Some(*outcome),
            decided: decided_ms.copied().map(exact_time),
            clearance: (*outcome == Outcome::Approved && !self.report.unvouched.contains(&id))
                .then(|| *self.report.held.get(&id).unwrap_or(&Clearance::Clear)),
            reference: short_text(open.reference.as_ref().map(|it| it.as_str())),
            rule: short_text(open.rule.as_ref().map(Name::as_str)),
            content: as_text(&payload, MOST_REPEATED_CHARACTERS),
            id: id.to_string(),
            ..Row::of(epoch)
        };
        let mut add = |action, key: PublicKey, time_ms: Option<&Millis>, row: Row| {
            let row = Row { action, time: time_ms.copied().map(exact_time), ..row };
            self.signed(row, epoch.committee(), epoch.name_of(&key), key)
        };
        let whole = Row { content: as_text(&payload, MOST_CHARACTERS), ..row.clone() };
        add("open", open.opener, Some(&certificate.opened_ms), whole)?;
        let mut votes = certificate.votes().enumerate();
        votes.try_for_each(|(at, (choice, by))| {
            add(words::verb(choice), by.key, voted_ms.get(at), row.clone())
        })
    }

    fn voucher(&mut self, voucher: &Voucher) -> Result<()> {
        let vault =
            self.report.committees.iter().find(|(_, (_, it))| it.genesis() == voucher.genesis);
        let Some((&vault, (chain, newest))) = vault else { anyhow::bail!("a file has changed") };
        // A voucher by a revoked key is in no ledger. It has a row of its own, unless one that counts says the same.
        let counts = !newest.has_revoked(&voucher.gate.key);
        let merged = self.report.ledgers[&vault].entries().get(&voucher.reference);
        let is_repeated = |it: &Vouched| match voucher.transaction {
            Some(landing) => it.candidates.contains(&landing),
            None => it.candidates.is_empty(),
        };
        if !counts && merged.is_some_and(is_repeated) {
            return Ok(());
        }
        let merged = merged.filter(|_| counts);
        let place =
            (vault, voucher.reference.clone(), voucher.transaction.map(|it| it.hash), counts);
        if merged.is_some_and(|it| it.transaction() != voucher.transaction)
            || !self.vouched.insert(place)
        {
            return Ok(());
        }
        let (action, content) = match voucher.transaction {
            None => ("never", String::new()),
            Some(it) => {
                let mut content = format!(
                    "transaction {} on chain {}, nonce {} of {}",
                    it.hash, it.chain, it.nonce, it.from
                );
                if let Some(merged) = merged.filter(|it| !it.is_final()) {
                    content += ", NOT KNOWN TO BE FINAL";
                    let others = merged.candidates.iter().filter(|other| **other != it);
                    content.extend(others.map(|it| format!(", or {}", it.hash)));
                }
                content
                    .extend(merged.and_then(|it| it.unpaid).map(|it| format!(", {}", it.words())));
                ("sign", content)
            }
        };
        let (committee, reference) =
            (short_text(Some(vault.as_str())), short_text(Some(voucher.reference.as_str())));
        let row = Row {
            committee,
            kind: "payment",
            action,
            reference,
            content,
            id: voucher.id.to_string(),
            ..Row::default()
        };
        let name = chain.links.iter().find_map(|it| it.epoch().name_of(&voucher.gate.key));
        self.signed(row, vault, name, voucher.gate.key)
    }

    fn unproven(&mut self, view: &DecisionView) {
        let proved = self.report.outcomes.get(&view.id).copied();
        let listed = self.unproven.get(&view.id).and_then(|it| it.outcome);
        if proved.into_iter().chain(listed).any(|it| firmness(it) >= firmness(view.tally.outcome)) {
            return;
        }
        let row = Row {
            time: Some(exact_time(view.opened_ms)),
            committee: short_text(Some(view.committee.as_str())),
            epoch: Some(view.tally.epoch),
            kind: "decision WITHOUT PROOF",
            outcome: Some(view.tally.outcome),
            reference: short_text(view.reference.as_ref().map(|it| it.as_str())),
            id: view.id.to_string(),
            ..Row::default()
        };
        self.unproven.insert(view.id, row);
    }

    fn gaps(&mut self, coverage: &Coverage) -> Result<()> {
        for gap in coverage.gaps.iter().filter(|gap| dates::is_certain(gap)) {
            let committee = short_text(self.section.as_ref().map(Name::as_str));
            self.out.serialize(Row {
                committee,
                kind: "GAP",
                content: dates::gap(gap),
                ..Row::default()
            })?;
        }
        Ok(())
    }

    fn signed(
        &mut self,
        row: Row,
        committee: Name,
        member: Option<Name>,
        key: PublicKey,
    ) -> Result<()> {
        let (_, newest) = &self.report.committees[&committee];
        let reported = newest.config().reported.as_ref();
        let key_status = match self.revokers.get(key.identity()) {
            _ if newest.has_revoked(&key) => "STOLEN: revoked".into(),
            _ if reported.is_some_and(|it| it.key.identity() == key.identity()) => {
                "STOLEN: reported".into()
            }
            Some(other) => format!("STOLEN: revoked by {other} but not here"),
            None if newest.holds(&key) => "current".into(),
            None => "retired".into(),
        };
        let member = short_text(member.as_ref().map(Name::as_str));
        Ok(self.out.serialize(Row { member, key_status, key: Some(key), ..row })?)
    }
}

impl Row {
    fn of(epoch: &Epoch) -> Self {
        let committee = short_text(Some(epoch.committee().as_str()));
        Self { committee, epoch: Some(epoch.number()), ..Self::default() }
    }
}

fn short_text(text: Option<&str>) -> String {
    as_text(text.unwrap_or_default(), MOST_CHARACTERS)
}

/// A cell that a spreadsheet takes for no formula, number, date or truth value, and that hides nothing.
///
/// Text that might be taken so gets an apostrophe first, as does text that starts with one.
fn as_text(text: &str, most: usize) -> String {
    const MONTHS: [&str; 12] = [
        "january",
        "february",
        "march",
        "april",
        "may",
        "june",
        "july",
        "august",
        "september",
        "october",
        "november",
        "december",
    ];
    let (mut cell, mut length, mut pieces) =
        (String::new(), 0, visible::pieces(text, |_| false).peekable());
    while let Some(piece) = pieces.next_if(|_| length < most) {
        // Where the list separator is a semicolon, Excel starts a cell there, even between quotes.
        let starts_no_cell = piece != ";"
            || pieces
                .peek()
                .is_none_or(|it| it.starts_with(|c: char| c == ' ' || c.is_alphanumeric()));
        let piece = if starts_no_cell { &piece } else { "\\u{3b}" };
        length += piece.chars().count();
        cell += piece;
    }
    if pieces.peek().is_some() {
        cell += " [CUT SHORT]";
    }
    let word = String::from_iter(cell.chars().take_while(|c| c.is_alphabetic())).to_lowercase();
    let is_month = word.len() >= 3 && MONTHS.iter().any(|it| it.starts_with(&word));
    let is_plain = cell.is_empty() || !(is_month || ["", "true", "false"].contains(&&*word));
    if is_plain { cell } else { format!("'{cell}") }
}

#[test]
fn users_text_stays_text() {
    for (text, cell) in [
        ("pay 5 € to Zoë; now", "pay 5 € to Zoë; now"),
        ("vault-17", "vault-17"),
        ("", ""),
        ("=HYPERLINK(\"x\")", "'=HYPERLINK(\"x\")"),
        ("+1", "'+1"),
        (" -1", "' -1"),
        ("@SUM(A1)", "'@SUM(A1)"),
        ("＝1", "'＝1"),
        ("\t=1", "'\\t=1"),
        ("007", "'007"),
        ("SEPT2", "'SEPT2"),
        ("True", "'True"),
        ("'x", "''x"),
        ("a;=1+1", "a\\u{3b}=1+1"),
        ("a\r\n=1\u{202e}", "a\\r\\n=1\\u{202e}"),
    ] {
        assert_eq!(as_text(text, 100), cell);
    }
    assert_eq!([as_text("abc", 3), as_text("abcd", 3)], ["abc", "abc [CUT SHORT]"]);
}
