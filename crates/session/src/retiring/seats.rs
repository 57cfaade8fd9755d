//! Where the old key sits or once sat, and where our own keys do.

use super::Planner;
use super::forms::is_same;
use crate::Task;
use crate::error::all_reached;
use anyhow::{Context, Result, ensure};
use quorate_protocol::{Epoch, MAX_PAGE, Name, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The committees that the old key has left unmarked, and what the search could not read.
#[derive(Default)]
pub(crate) struct FormerSeats {
    pub names: Vec<Name>,
    pub unreachable: Vec<ShardId>,
    pub unexamined: Vec<anyhow::Error>,
}

impl Planner<'_> {
    /// Where our keys sit, on the server's word. A seat takes its key's consent, so neither a thief nor
    /// a stranger can add to these. The stolen key's are left out, unless we have no other.
    pub(crate) async fn own_committees(&self) -> Result<Vec<Arc<Epoch>>> {
        let mut keys =
            Vec::from_iter(self.keys.iter().flatten().filter(|it| **it != self.goal.old));
        keys.extend(keys.is_empty().then_some(&self.goal.old));
        let mut own = BTreeMap::new();
        for key in keys {
            let listed = self.session.client()?.committees(Some(*key)).await?.epochs;
            own.extend(listed.into_iter().map(|it| (it.committee(), it)));
        }
        Ok(own.into_values().collect())
    }

    /// A whole network's chains are slow to read, so this is for when nothing more urgent is left.
    pub(crate) async fn former_seats_anywhere(&self) -> FormerSeats {
        let mut found = FormerSeats::default();
        let all = async { anyhow::Ok(self.session.client()?.committees(None).await?) };
        let Ok(all) = all.await.map_err(|why| found.unexamined.push(why)) else { return found };
        found.unreachable = all.unreachable;
        for searched in
            self.session.each(Task::ReadingChains, &all.epochs, |it| self.former_seat(it)).await
        {
            match searched {
                Ok(live) => found.names.extend(live.map(|it| it.committee())),
                Err(why) => found.unexamined.push(why),
            }
        }
        found
    }

    /// `live`, if the old key once had a seat there and is not yet revoked. What it signed may be still unpaid.
    pub(crate) async fn former_seat(&self, live: &Arc<Epoch>) -> Result<Option<Arc<Epoch>>> {
        let (name, old, mut from) = (live.committee(), &self.goal.old, 1);
        let holds = |epoch: &Epoch| epoch.keys().any(|key| is_same(key, old));
        while from < live.number() && !holds(live) && !self.goal.is_done(live) {
            let page = self.session.client()?.chain_page(name, from, MAX_PAGE).await;
            let links = page.context(name)?.links;
            ensure!(!links.is_empty(), "the chain of {name} lacks epoch {from}");
            if links.iter().any(|link| holds(link.epoch())) {
                return Ok(Some(live.clone()));
            }
            from += links.len() as u64;
        }
        Ok(None)
    }

    /// Where the key is out already, and what it opened may still lack our rejections.
    pub(crate) async fn left_to_reject(&self) -> Result<Vec<Name>> {
        let seats =
            self.keys.as_ref().map_or(vec![None], |keys| keys.iter().copied().map(Some).collect());
        let mut names = Vec::new();
        for key in seats.into_iter().filter(|_| self.options.reject_opened) {
            let listed = self.session.client()?.committees(key).await?;
            all_reached(&listed.unreachable)?;
            let done = listed.epochs.iter().filter(|it| self.goal.is_done(it));
            names.extend(done.map(|it| it.committee()));
        }
        Ok(names)
    }
}
