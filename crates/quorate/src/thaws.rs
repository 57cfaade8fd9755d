//! What a signer is told before a thaw. The service refuses one that leaves a report standing.

use crate::describe;
use crate::exit::{failure, usage};
use crate::session::Session;
use anyhow::Result;
use quorate_protocol::{Config, Epoch, Pardon, Refusal, ReportedKey, Suspect};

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
