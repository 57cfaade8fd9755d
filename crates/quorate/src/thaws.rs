//! What a signer is told before a thaw. The service refuses one that leaves a report standing.

use crate::describe;
use crate::exit::{failure, usage};
use crate::session::Session;
use crate::signing::{Act, Signable};
use anyhow::Result;
use quorate_protocol::{Choice, Config, Epoch, Name, Pardon, Refusal, ReportedKey, Suspect};
use std::{collections::BTreeMap, sync::Arc};

/// The keys that the files of one `submit` say are stolen, each with the epoch under which they say so.
///
/// The service never hears of an item that is unsigned, stale or lost on its way. So only the command
/// can keep the thaw beside it from paying the thief.
pub struct Suspicions(BTreeMap<Name, Vec<(Arc<Epoch>, Suspect)>>);

/// The epoch that it proposes or approves.
fn backed_by(item: &Signable) -> Option<&Epoch> {
    let backs = matches!(
        item.act,
        Act::Propose { .. } | Act::VoteOnProposal { choice: Choice::Approve, .. }
    );
    item.next().filter(|_| backs)
}

impl Suspicions {
    pub fn in_items(items: &[Signable]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            let revoked = backed_by(item).into_iter().flat_map(|next| {
                let keys = item.epoch.keys().chain(&next.config().revoked);
                keys.filter(|key| next.has_revoked(key) && !item.epoch.has_revoked(key))
            });
            let reported = if let Act::Report { stolen } = &item.act { Some(stolen) } else { None };
            let suspects =
                revoked.chain(reported).map(|key| (item.epoch.clone(), Suspect::Key(*key)));
            all.entry(item.epoch.committee()).or_default().extend(suspects);
        }
        Self(all)
    }

    /// Fails if `item` furthers a thaw that neither revokes nor pardons one of them.
    pub fn check(&self, item: &Signable) -> Result<()> {
        let (live, committee) = (&item.epoch, item.epoch.committee());
        let Some(next) = backed_by(item).filter(|it| it.must_settle(live)) else { return Ok(()) };
        let stands = |(epoch, key): &&(Arc<Epoch>, Suspect)| {
            (live.reports_since()..=live.number()).contains(&epoch.number())
                && !next.settlement().covers(key)
        };
        let Some((_, key)) = self.0.get(&committee).into_iter().flatten().find(stands) else {
            return Ok(());
        };
        Err(usage(format!(
            "{committee}: the thaw was not sent, since {} is reported as stolen beside it; \
             a thaw must revoke or pardon {key}",
            describe::suspect(key, live.config())
        )))
    }
}

impl Session {
    /// The successor of `live`. If the service would refuse it for a report, this says so before anybody signs.
    pub async fn successor(
        &self,
        live: &Epoch,
        config: Config,
        pardon: &[Suspect],
    ) -> Result<Epoch> {
        let given = Pardon::after(live, pardon.iter().copied(), quorate_client::nonce());
        let make = |config| live.settling(config, given.clone()).map_err(usage);
        if live.config().frozen && !config.frozen || !pardon.is_empty() {
            let reports = self.client()?.reports(live.committee()).await?;
            let mut keys = reports.unsettled_by(&make(Config { frozen: true, ..config.clone() })?);
            // A loss bars only the thaw itself.
            keys.retain(|it| *it != Suspect::LOST || !config.frozen);
            let bars = reports.keys.iter().filter(|it| keys.contains(&it.key));
            let bars =
                String::from_iter(bars.map(|it| format!("  {}\n", describe::report(it, live))));
            if !keys.is_empty() {
                return Err(failure(Refusal::Reported { keys }).context(format!(
                    "{} has reports that stand:\n{bars}\
                     Pass --revoke KEY for each key that was stolen, and --pardon KEY for each that was not.\n\
                     It would be refused",
                    live.committee()
                )));
            }
        }
        make(config)
    }

    /// Of keys that `next` would let be paid, though it neither revokes nor pardons them.
    pub async fn thaw_warnings(&self, live: &Epoch, next: &Epoch) -> Result<String> {
        let (client, committee) = (self.client()?, live.committee());
        let mut warnings = String::new();
        if next.config().revoked != live.config().revoked {
            let is_dropped = |it: &&ReportedKey| {
                let mut reporters = it.by.iter().chain(&it.implied_by);
                !next.settlement().covers(&it.key) && reporters.all(|by| next.has_revoked(by))
            };
            for it in client.reports(committee).await?.keys.iter().filter(is_dropped) {
                warnings += &format!(
                    "WARNING: {}. This revokes whoever said so, which ENDS THAT REPORT. If it was true, revoke that key too.\n",
                    describe::report(it, live)
                );
            }
        }
        Ok(warnings)
    }
}
