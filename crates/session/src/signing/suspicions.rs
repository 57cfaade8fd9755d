//! Holds back a thaw that is submitted beside a report which it does not settle.

use crate::error::usage;
use crate::signing::{Act, Signable};
use anyhow::Result;
use quorate_client::words;
use quorate_protocol::{Epoch, Name, Suspect};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The keys that the files of one `submit` say are stolen, each with the epoch under which they say so.
///
/// The service never hears of an item that is unsigned, stale or lost on its way. So only the sender
/// can keep the thaw beside it from paying the thief.
pub struct Suspicions(BTreeMap<Name, Vec<(Arc<Epoch>, Suspect)>>);

impl Suspicions {
    pub fn in_items(items: &[Signable]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            let reported = if let Act::Report { stolen } = item.act { Some(stolen) } else { None };
            let suspects = item
                .newly_revoked()
                .chain(reported)
                .map(|key| (item.epoch.clone(), Suspect::Key(key)));
            all.entry(item.epoch.committee()).or_default().extend(suspects);
        }
        Self(all)
    }

    /// Fails if `item` furthers a thaw that neither revokes nor pardons one of them.
    pub fn check(&self, item: &Signable) -> Result<()> {
        let (live, committee) = (&item.epoch, item.epoch.committee());
        let Some(next) = item.backed().filter(|it| it.must_settle(live)) else { return Ok(()) };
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
            words::suspect(key, live.config())
        )))
    }
}
