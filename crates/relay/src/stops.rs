//! Shows the gate every stop in a vault's history, since the fleet may lose a stop and the gate does not.
//!
//! The relay sees most stops as the end of a decision that it tracks. This finds the others, such as those from a
//! time when it was down, and the feed of outcomes says when to look. It keeps its place only in memory, so no earlier
//! relay can have hidden a stop from it.

use crate::gate::ask;
use crate::lane::Lane;
use crate::relay::Event;
use anyhow::{Result, bail};
use quorate_gate_api::{Birth, Fate, Request, Verdict};
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::{DecisionView, GapCause, Outcome};
use quorate_protocol::{Failure, GenerationId, Id, MAX_PAGE, Millis, Topic};
use std::collections::BTreeSet;

/// A decision can still open for so long after its time to submit, if some of its shard's clocks are behind.
const MARGIN_MS: Millis = 60_000;

/// How far a vault's history has been searched.
#[derive(Default)]
pub(crate) struct Search {
    /// The gate's record and the shard's generation. The search begins again if either changes.
    basis: Option<(Birth, Option<GenerationId>)>,
    /// No decision can open any more whose id comes before this, unless the shard's clocks go back.
    after: Option<Id>,
    /// The shard's uptime when that was last known to hold.
    checked_ms: Millis,
    /// Those up to there that were still open.
    open: BTreeSet<Id>,
}

impl Search {
    /// Once this has returned, the gate has seen every stop from before it began.
    pub async fn round(&mut self, lane: &Lane, generation: Option<GenerationId>) -> Result<()> {
        let (client, vault) = (&lane.relay.client, lane.account.vault);
        let basis = Some((lane.courier.standing().await?.birth, generation));
        if self.basis != basis {
            *self = Self { basis, ..Self::default() };
        }
        if !self.open.is_empty() {
            let pending = client.pending(Topic::Committee(vault)).await?.decisions;
            for id in &self.open - &BTreeSet::from_iter(pending.iter().map(|it| it.id)) {
                match client.decision(vault, id).await {
                    Ok(view) if view.tally.outcome == Outcome::Open => continue,
                    Err(why) if is_gone(&why) => {}
                    view => show(lane, &view?).await?,
                }
                self.open.remove(&id);
            }
        }
        let (mut after, mut began_ms) = (self.after, None);
        loop {
            let page = client.history(vault, after, MAX_PAGE).await?;
            if began_ms.is_none() && page.dating.as_ref().is_some_and(|it| self.rewind(it)) {
                after = None;
                continue;
            }
            let began_ms = *began_ms.get_or_insert(page.dating.map_or(0, |it| it.now_ms));
            for view in &page.decisions {
                show(lane, view).await?;
                if view.id.submit_by_ms() + MARGIN_MS < began_ms {
                    self.open.extend((view.tally.outcome == Outcome::Open).then_some(view.id));
                    self.after = Some(view.id);
                }
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Begins again, and says so, if a decision may have opened before `after` since the last check.
    ///
    /// Fast clocks move `after` too far. Their correction begins no generation if the log has no date of theirs.
    fn rewind(&mut self, dating: &Dating) -> bool {
        let ago_ms = dating.uptime_ms.saturating_sub(self.checked_ms);
        let earliest_ms = dating.earliest_date_ms(dating.now_ms.saturating_sub(ago_ms));
        self.checked_ms = dating.uptime_ms;
        self.after.take_if(|it| earliest_ms <= it.submit_by_ms()).is_some()
    }
}

/// Whether what was read is past the retention, or lost. Any other refusal may pass, such as one of the token.
pub(crate) fn is_gone(why: &Failure) -> bool {
    GapCause::behind(why).is_some()
}

/// A stop after a restart of the shard reads `interrupted`.
async fn show(lane: &Lane, view: &DecisionView) -> Result<()> {
    let (relay, vault, id) = (&lane.relay, view.committee, view.id);
    let may_be_stopped = view.stopper().is_some() || view.tally.outcome == Outcome::Interrupted;
    let Some(reference) = view.reference.as_ref().filter(|_| may_be_stopped) else { return Ok(()) };
    if ask!(relay.gate, Request::Find { vault, reference: reference.clone() }, Found).is_some() {
        return Ok(());
    }
    let certificate = match relay.client.certificate(vault, id).await {
        Err(why) if is_gone(&why) => return Ok(()),
        found => found?,
    };
    match lane.courier.act(vec![(certificate, None)], Vec::new()).await?.pop() {
        Some(Verdict::Held(why)) => {
            bail!("the gate has not taken in the end of decision {id}: {why}")
        }
        Some(Verdict::Sealed(fate)) => {
            let (action, why) = match *fate {
                Fate::Never { why, .. } => ("never", why),
                Fate::Unknown { why } => ("unknown", why),
                Fate::Signed(_) => return Ok(()),
            };
            let (reference, why) = (view.reference.clone(), Some(why));
            relay.host.event(&Event {
                committee: vault,
                id,
                reference,
                action,
                why,
                transaction: None,
            });
        }
        _ => {}
    }
    Ok(())
}

#[test]
fn the_search_begins_again_once_fast_clocks_have_been_corrected() {
    use quorate_crypto::Hash;
    use quorate_protocol::dating::DateOffset;
    const MINUTE: Millis = 60_000;
    // At the uptime 0 it was minute 1,000. The search has passed an id of minute 1,030.
    let rewinds = |checked: Millis, uptime: Millis, now: Millis| {
        let after = Some(Id::from_parts(Hash([0; 32]), (1030 * MINUTE) << 16));
        let mut search = Search { after, checked_ms: checked * MINUTE, ..Search::default() };
        let offsets = vec![DateOffset { uptime_ms: 0, offset_ms: 1000 * MINUTE as i64 }];
        let (now_ms, uptime_ms) = (now * MINUTE, uptime * MINUTE);
        let dating = Dating { now_ms, uptime_ms, offsets, trusted_until_ms: 0 };
        let has_rewound = search.rewind(&dating);
        assert_eq!(search.after.is_none(), has_rewound);
        assert!(!search.rewind(&dating));
        has_rewound
    };
    assert!(rewinds(1, 2, 1002), "clocks that were an hour fast are right again");
    assert!(rewinds(1, 90, 1090), "and the next round comes only after the id's time");
    assert!(!rewinds(32, 90, 1090), "the clocks were right");
}
