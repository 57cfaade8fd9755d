//! What a signer is told before a thaw. The service refuses one that leaves a report standing.

use crate::commands::audit::listing;
use crate::describe::{self, list};
use crate::exit::{failure, usage};
use crate::session::Session;
use crate::verified::timeline::bounds;
use anyhow::Result;
use quorate_protocol::reply::GapCause;
use quorate_protocol::{Config, Epoch, Refusal, ReportedKey, Suspect};

impl Session {
    /// The successor of `live`. If the service would refuse it for a report, this says so before anybody signs.
    pub async fn successor(
        &self,
        live: &Epoch,
        config: Config,
        pardon: &[Suspect],
    ) -> Result<Epoch> {
        let make = |config| live.settling(config, pardon.iter().copied()).map_err(usage);
        if live.config().frozen && !config.frozen || !pardon.is_empty() {
            let reports = self.client()?.reports(live.committee()).await?;
            let keys = reports.unsettled_by(&make(Config { frozen: true, ..config.clone() })?);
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
        if live.config().frozen && !next.config().frozen {
            let mut losses = listing::end(client, committee).await?.gaps;
            losses.retain(|it| it.cause == GapCause::Loss);
            if !losses.is_empty() {
                let links = self.whole_chain(committee, true).await?.links;
                let is_frozen = |at: usize| links[at].epoch().config().frozen;
                let thaw = (1..links.len()).rfind(|at| is_frozen(at - 1) && !is_frozen(*at));
                let since_ms = *bounds(&links[thaw.unwrap_or(0)]).start();
                losses.retain(|it| it.until_ms >= since_ms);
            }
            if !losses.is_empty() {
                warnings += &format!(
                    "WARNING: {}. If that was a restore, REPORTS MAY BE LOST: revoke each stolen key by name.\n",
                    list(losses.iter().map(describe::gap))
                );
            }
        }
        Ok(warnings)
    }
}
