//! One committee's part of an export: its chain, and every decision's certificate.
//!
//! An export holds every decision of its period, and the nodes' signed lists prove that. If the service has
//! dropped or lost part of that period, none is written unless the user asks for one with gaps.
//!
//! The history says what belongs in it. Most certificates are taken from the feed meanwhile, which reads
//! the disk in order; those that the feed did not give are then fetched one by one.

use crate::coverage::Period;
use crate::dates;
use crate::payments::payable;
use crate::{AllowedGaps, Answer, Coverage, Export, Host, Refused, Voucher, listing, spans};
use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use quorate_client::ledger::Settlement;
use quorate_client::words::count;
use quorate_client::{Client, Policies};
use quorate_crypto::PublicKey;
use quorate_files::Version;
use quorate_gate_api::VoucherError;
use quorate_pins::unverified;
use quorate_planted::planted;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::listing::{ListedDecision, Listing, ListingScope};
use quorate_protocol::proof::{Chain, Receipt};
use quorate_protocol::reply::{DecisionView, GapCause, Items, Outcome, ProposalView};
use quorate_protocol::stream::{Ending, FeedQuery, Selection};
use quorate_protocol::{
    Epoch, EpochNumber, Failure, Id, Millis, Name, Reference, Refusal, Unknown,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashSet};
use std::{ops::Range, sync::Arc};
use tokio::task::spawn_blocking;

/// Certificates that are asked for at once.
const IN_FLIGHT: usize = 128;
/// The same for vouchers, of which each costs a relay some calls to its Ethereum node.
const VOUCHERS_IN_FLIGHT: usize = 8;
/// Pages that are being turned into JSON, or wait to be written.
const PAGES_AHEAD: usize = 4;

/// The lines of an export that are not a bare chain, certificate or history of the roster. Only a listing has a receipt.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the names say it, where no comment does")]
pub enum Entry {
    Export {
        version: Version,
        committee: Name,
        since_ms: Option<Millis>,
        /// Absent if it cuts nothing off.
        until_ms: Option<Millis>,
    },
    Proposal(Box<ProposalView>),
    /// One page of the signed list of the period's decisions.
    Listing(Box<Listing>),
    /// A gate's word for what became of an approval.
    Voucher(Box<Voucher>),
    /// How a payment stood. Its approval is in this export or an earlier one.
    Payment(Settlement),
    /// The text of a policy, if it takes that to tell which member is the gate. It comes before the vouchers.
    Policy(String),
    /// A decision whose signatures are past the retention period.
    Unproven(Box<DecisionView>),
    /// Counts the values before it, so that a file cut short is noticed.
    End {
        lines: u64,
        /// Absent from an export by version 0.1.0.
        coverage: Option<Coverage>,
    },
}

struct Section<'a, H> {
    host: &'a H,
    append: &'a mut dyn FnMut(&[u8]) -> Result<()>,
    lines: u64,
    /// The keys of the receipts so far, and the last history written for them.
    shown: HashSet<PublicKey>,
    history: Option<Arc<RosterHistory>>,
    /// Those of the approvals so far that a gate may have paid.
    references: Vec<Reference>,
}

impl<H: Host> Section<'_, H> {
    /// The roster's history goes before the first proof that needs it.
    async fn introduce(&mut self, receipt: &Receipt) -> Result<()> {
        if self.shown.insert(receipt.key)
            && let Some(history) = self.host.history_for(receipt).await?
            && self.history.replace(history.clone()).as_ref() != Some(&history)
        {
            self.add(&history)?;
        }
        Ok(())
    }

    /// Returns the decisions that it wrote.
    async fn add_from_feed(
        &mut self,
        (committee, chain): (Name, &Chain),
        period: &Range<Millis>,
    ) -> Result<HashSet<Id>> {
        let mut written = HashSet::new();
        let pages = spans::read(self.host.client(), committee, period.clone()).await?;
        let encode = |page: Result<Vec<Ending>, Failure>| {
            let certify = |ending: Ending| {
                let (id, epoch) = (
                    ending.id,
                    chain.links.get(ending.tally.epoch.checked_sub(1)? as usize)?.epoch(),
                );
                ending.into_certificate(epoch.clone()).filter(|_| written.insert(id))
            };
            let certificates = page.map(|it| Vec::from_iter(it.into_iter().filter_map(certify)));
            spawn_blocking(move || {
                let (certificates, mut text) = (certificates?, Vec::new());
                certificates.iter().try_for_each(|it| append_line(it, &mut text))?;
                anyhow::Ok((
                    certificates.first().map(|it| it.receipt.clone()),
                    Vec::from_iter(certificates.iter().filter_map(payable).cloned()),
                    certificates.len(),
                    text,
                ))
            })
        };
        let mut encoded = pages.map(encode).buffer_unordered(PAGES_AHEAD);
        while let Some(page) = encoded.next().await {
            // One node gives a whole page.
            if let (Some(receipt), references, lines, text) = page?? {
                self.references.extend(references);
                self.introduce(&receipt).await?;
                self.lines += lines as u64;
                (self.append)(&text)?;
                self.host.note_progress(lines);
            }
        }
        drop(encoded);
        Ok(written)
    }

    /// `carried` are the approvals of earlier exports whose payments were not final, or whose vouchers no longer count.
    async fn add_payments(
        &mut self,
        (vault, chain): (Name, &Chain),
        carried: BTreeSet<Reference>,
    ) -> Result<()> {
        let (host, own) = (self.host, std::mem::take(&mut self.references));
        let references = BTreeSet::from_iter(own.iter().chain(&carried));
        let mut answers = stream::iter(references)
            .map(async |it| anyhow::Ok((it, host.payment(vault, it).await?)))
            .buffered(VOUCHERS_IN_FLIGHT);
        let (chain, mut documents) =
            (Vec::from_iter(chain.links.iter().map(|it| &**it.epoch())), Policies::default());
        while let Some((reference, answer)) = answers.next().await.transpose()? {
            let mut word = Settlement {
                reference: reference.clone(),
                transaction: None,
                is_final: false,
                unpaid: None,
            };
            match answer {
                Some(Answer { vouchers, transaction, is_final, unpaid }) => {
                    word.unpaid = unpaid;
                    (word.transaction, word.is_final) =
                        (transaction, is_final && !vouchers.is_empty());
                    for voucher in vouchers {
                        if voucher.reference != *reference {
                            return Err(unverified("the relay's voucher is of another reference"));
                        }
                        word.is_final &= self.add_voucher(voucher, &chain, &mut documents).await?;
                    }
                }
                // Its certificate tells the next export of it.
                None if !carried.contains(reference) => continue,
                None => {}
            }
            self.add(&Entry::Payment(word))?;
        }
        Ok(())
    }

    /// Returns whether a verifier will count it. One by a revoked key does not count.
    async fn add_voucher(
        &mut self,
        voucher: Voucher,
        chain: &[&Epoch],
        documents: &mut Policies,
    ) -> Result<bool> {
        let counts = loop {
            let document = |it| documents.get(it).cloned();
            let verdict = match voucher.check(chain, document) {
                // A verifier must still be able to tell that the key was a gate's.
                Err(VoucherError::Revoked) => {
                    voucher.check_for_audit(chain, document).map(|()| false)
                }
                verdict => verdict.map(|()| true),
            };
            match verdict {
                Err(VoucherError::Lacks(hash)) => {
                    let policy = self.host.policy(hash).await?;
                    self.add(&Entry::Policy(policy.text().into()))?;
                    documents.add(policy);
                }
                Ok(counts) => break counts,
                Err(why) => return Err(unverified(why)),
            }
        };
        self.add(&Entry::Voucher(voucher.into())).map(|()| counts)
    }

    fn add(&mut self, value: &impl Serialize) -> Result<()> {
        let mut line = Vec::new();
        append_line(value, &mut line)?;
        self.lines += 1;
        (self.append)(&line)
    }
}

fn append_line(value: &impl Serialize, to: &mut Vec<u8>) -> Result<()> {
    serde_json::to_writer(&mut *to, value)?;
    to.push(b'\n');
    Ok(())
}

/// What belongs in an export.
struct Contents {
    client: Client,
    committee: Name,
    period: Period,
    /// The history is listed from here, for the proposals that were open as the period began.
    listed_from_ms: Millis,
    /// The chain may have lacked a later epoch that was already in use as the export began.
    last_epoch: EpochNumber,
    allow_gaps: AllowedGaps,
}

/// The decisions of an export's period.
#[derive(Default)]
struct Listed {
    ids: Vec<Id>,
    /// The pages of the signed list that names them.
    listings: Vec<Listing>,
    /// When the first opened of those whose epoch the export lacks. They are left to the next one.
    first_left_out_ms: Option<Millis>,
}

impl Listed {
    fn add(&mut self, id: Id, opened_ms: Millis, has_epoch: bool) {
        if has_epoch {
            self.ids.push(id);
        } else if self.first_left_out_ms.is_none_or(|first| opened_ms < first) {
            self.first_left_out_ms = Some(opened_ms);
        }
    }
}

impl Contents {
    fn scope(&self) -> ListingScope {
        let Range { start: from_ms, end } = self.period.dates;
        let until_ms = (end < Millis::MAX).then_some(end);
        ListingScope { committee: self.committee, from_ms, until_ms, after: None }
    }

    fn check(&self, page: &Items) -> Result<Coverage> {
        self.allow(Coverage::of(&self.period, page))
    }

    fn allow(&self, coverage: Coverage) -> Result<Coverage> {
        coverage.check(self.allow_gaps).map(|()| coverage)
    }

    async fn list(&self) -> Result<(Listed, Vec<ProposalView>)> {
        let (mut decisions, mut proposals) = (Listed::default(), Vec::new());
        let visit = |page: Items, listing: Listing| {
            for it in &listing.decisions {
                decisions.add(it.id, it.opened_ms, it.epoch <= self.last_epoch);
            }
            decisions.listings.push(listing);
            self.check(&page).map(|_| proposals.extend(page.proposals))
        };
        listing::read(&self.client, self.scope(), self.listed_from_ms, visit).await?;
        decisions.ids.sort_by_key(|id| (id.stamp(), id.hash()));
        decisions.ids.dedup();
        proposals.sort_by_key(|view| view.id.stamp());
        Ok((decisions, proposals))
    }

    /// Gaps only grow, so those at the end cover all that was read before.
    async fn coverage(&self) -> Result<(Coverage, Listing)> {
        let (end, listing) = listing::signed_end(&self.client, self.scope()).await?;
        let mut coverage = self.check(&end)?;
        if let Some(earlier) = &self.period.kept_by
            && !earlier.has_all_that_is_dropped(&self.client, self.committee).await?
        {
            let Coverage { gaps, other_gaps, .. } = &mut coverage;
            gaps.extend(other_gaps.extract_if(.., |it| it.cause == GapCause::Retention));
        }
        Ok((self.allow(coverage)?, listing))
    }
}

/// What a section holds.
#[derive(Serialize)]
pub struct Summary {
    committee: Name,
    epochs: usize,
    certificates: usize,
    proposals: usize,
    unproven: usize,
    coverage: Coverage,
}

impl Summary {
    /// What they hold together, in words.
    pub fn of_all(all: &[Self]) -> String {
        let sum = |field: fn(&Self) -> usize| all.iter().map(field).sum();
        let mut parts = Vec::from_iter((all.len() > 1).then(|| count(all.len(), "committee")));
        parts.extend([
            count(sum(|it| it.epochs), "epoch"),
            count(sum(|it| it.certificates), "certificate"),
            count(sum(|it| it.proposals), "proposal"),
        ]);
        let unproven = sum(|it| it.unproven);
        parts.extend((unproven > 0).then(|| count(unproven, "decision") + " without proof"));
        parts.join(", ")
    }

    /// The [facts](Coverage::facts) of one section. Of several: the period that all cover, and which have gaps.
    pub fn facts(all: &[Self]) -> Vec<(&'static str, String)> {
        if let [only] = all {
            return only.coverage.facts("complete");
        }
        let gaps = all.iter().filter_map(|it| {
            let last = it.coverage.gaps.iter().rfind(|gap| dates::is_certain(gap))?;
            Some(("GAP", format!("{}: {}", it.committee, dates::gap(last))))
        });
        let period = Coverage::shared_period(all.iter().map(|it| &it.coverage));
        [("all complete", period)].into_iter().chain(gaps).collect()
    }
}

impl Export {
    pub(crate) async fn section(
        &self,
        host: &impl Host,
        committee: Name,
        append: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<Summary> {
        let Self { since_ms: since, until_ms: until, allow_gaps, .. } = *self;
        let previous = self.after.get(&committee).cloned();
        let since = previous.as_ref().map(|it| it.complete_until_ms).or(since);
        let asked = since.unwrap_or(0)..until.unwrap_or(Millis::MAX);
        if asked.is_empty() {
            let start =
                if previous.is_some() { "the end of the earlier export" } else { "--since" };
            bail!(Refused::Usage(format!("{start} must be before --until")));
        }
        let (client, selection) =
            (host.client(), Selection { committee: Some(committee), ..Selection::default() });
        let began = client
            .unsigned_outcomes(FeedQuery { selection, from_now: true, ..FeedQuery::default() })
            .await?
            .bookmark;
        // Our own clock counts in case the shard's time is ahead, and is then set back.
        let began_ms = began.time_ms.min(quorate_client::now_ms());
        let chain = host.chain(committee).await?;
        let epochs = chain.links.len();
        let page = listing::end(client, committee).await?;
        let period = match previous {
            Some(previous) => Period::after(asked, &page, previous, client, committee).await?,
            None => Period::of(asked, &page),
        };
        let dates = period.dates.clone();
        let until = match until {
            Some(it) if listing::has_any_from(client, committee, (it, dates.end)).await? => until,
            _ => None,
        };
        let mut export = Section {
            host,
            append,
            lines: 0,
            shown: HashSet::new(),
            history: None,
            references: Vec::new(),
        };
        export.add(&Entry::Export {
            version: Version,
            committee,
            since_ms: since,
            until_ms: until,
        })?;
        for receipt in chain.time_receipts.iter().map(|it| &it.receipt).chain([&chain.receipt]) {
            export.introduce(receipt).await?;
        }
        export.add(&chain)?;

        let contents = Arc::new(Contents {
            client: client.clone(),
            committee,
            period,
            listed_from_ms: listing::start_of_proposals(&chain.links, dates.start),
            last_epoch: epochs as u64,
            allow_gaps,
        });
        let lister = contents.clone();
        let listing = tokio::spawn(async move { lister.list().await });
        let from_feed = async {
            // The feed passes over the whole shard, which is too much to do for each of many quiet committees.
            if self.committees.len() > 1
                && listing::is_short(client, committee, dates.start).await?
            {
                return Ok(HashSet::new());
            }
            export.add_from_feed((committee, &chain), &dates).await
        };
        let (written, (listed, views)) = tokio::try_join!(from_feed, async { listing.await? })?;

        let (mut certificates, mut unproven, proposals) = (written.len(), 0, views.len());
        let mut dropped = HashSet::new();
        let mut first_lacking_ms = listed.first_left_out_ms.unwrap_or(Millis::MAX);
        let mut fetched = stream::iter(listed.ids.into_iter().filter(|id| !written.contains(id)))
            .map(async |id| match client.certificate_with_times(committee, id).await {
                Err(Failure::Refused(
                    why @ (Refusal::PastRetention | Refusal::Interrupted | Refusal::OnHold { .. }),
                )) => {
                    // A lost certificate is on hold for as long as its decision is open.
                    let unproven = client.decision(committee, id).await.and_then(|view| {
                        let is_allowed = why == Refusal::PastRetention
                            || allow_gaps.covers_loss_at(view.opened_ms);
                        if is_allowed { Ok(Err(view)) } else { Err(why.into()) }
                    });
                    (id, unproven)
                }
                certificate => (id, certificate.map(Ok)),
            })
            .buffered(IN_FLIGHT);
        while let Some((id, found)) = fetched.next().await {
            match found {
                Ok(Ok(certificate)) => {
                    certificates += 1;
                    if certificate.outcome == Outcome::Open {
                        first_lacking_ms = first_lacking_ms.min(certificate.opened_ms);
                    }
                    export.introduce(&certificate.receipt).await?;
                    export.add(&certificate)?;
                    export.references.extend(payable(&certificate).cloned());
                    host.note_progress(1);
                }
                Ok(Err(view)) => {
                    unproven += 1;
                    if view.tally.outcome == Outcome::Open {
                        first_lacking_ms = first_lacking_ms.min(view.opened_ms);
                    }
                    export.add(&Entry::Unproven(view.into()))?;
                }
                // It has been dropped since it was listed, and the coverage says so.
                Err(Failure::Refused(Refusal::PastRetention)) => _ = dropped.insert(id),
                Err(Failure::Refused(Refusal::OnHold { .. })) => {
                    return Err(Refused::Unproven(id).into());
                }
                Err(why @ Failure::Refused(Refusal::Interrupted)) => {
                    return Err(why).context(format!(
                        "decision {id} has lost its signatures; --allow-gaps lists it without them"
                    ));
                }
                Err(why) => return Err(why.into()),
            }
        }
        let earlier =
            self.after.get(&committee).filter(|_| !planted!("export-forgets-open-payments"));
        let carried = earlier.zip(chain.links.last()).map(|(it, last)| it.carried(last.epoch()));
        export.add_payments((committee, &chain), carried.unwrap_or_default()).await?;
        views.into_iter().try_for_each(|view| export.add(&Entry::Proposal(view.into())))?;
        let (mut coverage, last_listing) = contents.coverage().await?;
        // A verifier excuses those by their dates, which fast clocks may have put after the gap.
        let all = || listed.listings.iter().chain([&last_listing]);
        let gaps = all().flat_map(|it| &it.gaps).filter(|it| dates::is_certain(it));
        let excused_ms = gaps.map(|it| it.until_ms).max();
        let is_lacked =
            |it: &&ListedDecision| dropped.contains(&it.id) && Some(it.opened_ms) > excused_ms;
        if let Some(ListedDecision { id, .. }) = all().flat_map(|it| &it.decisions).find(is_lacked)
        {
            let why = format!(
                "nothing is written, because decision {id} was dropped meanwhile; export again"
            );
            return Err(Failure::from(Unknown::Busy)).context(why);
        }
        for listing in listed.listings.into_iter().chain([last_listing]) {
            coverage.complete_until_ms = coverage.complete_until_ms.min(listing.now_ms);
            export.introduce(&listing.receipt).await?;
            export.add(&Entry::Listing(listing.into()))?;
        }
        coverage.complete_until_ms = coverage.complete_until_ms.min(began_ms).min(first_lacking_ms);
        coverage.bookmark = Some(began.into());
        export.add(&Entry::End { lines: export.lines, coverage: Some(coverage.clone()) })?;
        Ok(Summary { committee, epochs, certificates, proposals, unproven, coverage })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::Hash;

    #[test]
    fn a_decision_whose_epoch_an_export_lacks_is_left_to_the_next() {
        let (mut listed, id) = (Listed::default(), |at| Id::from_parts(Hash::ZERO, at));
        for (opened_ms, has_epoch) in [(10, true), (40, false), (20, false), (30, false)] {
            listed.add(id(opened_ms), opened_ms, has_epoch);
        }
        assert_eq!((listed.ids, listed.first_left_out_ms), (vec![id(10)], Some(20)));
    }
}
