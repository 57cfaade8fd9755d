//! Reads a committee's history in several stretches at once, since each page waits for a round.

use crate::dates::{bounds, is_certain};
use futures_util::{StreamExt, stream::FuturesUnordered};
use quorate_client::Client;
use quorate_crypto::Hash;
use quorate_protocol::listing::{ListedPage, Listing, ListingScope};
use quorate_protocol::reply::Items;
use quorate_protocol::{
    Failure, Id, Link, MAX_PAGE, Millis, Name, Refusal, Reply, Request, Unknown,
};
use std::sync::Arc;

const MOST_STRETCHES: usize = 6;
/// A stretch is cut to about this length, going by its last page.
const PAGES_PER_STRETCH: u64 = 16;

/// The place before every id with this `submit_by_ms`, by which the history is ordered.
fn before(time: Millis) -> Id {
    Id::from_parts(Hash::ZERO, time << 16)
}

/// The place after every id.
fn last_place() -> Id {
    Id::from_parts(Hash::ZERO, u64::MAX)
}

/// A page of the history after `after`, with a node's signed list of those decisions that `scope` covers.
async fn listed(
    client: &Client,
    scope: ListingScope,
    after: Id,
    limit: u32,
) -> Result<(Items, Listing), Failure> {
    let scope = ListingScope { after: Some(after), ..scope };
    let answer = client.call(Request::Listing { scope: scope.into(), limit }).await.answer;
    // The request is well formed, so the node does not know this kind of request.
    if let Err(Failure::Refused(Refusal::Invalid { reason })) = &answer {
        let why = "nodes before release 0.10.0 sign no list, so upgrade them first";
        return Err(Refusal::invalid(format!("{why} ({reason})")).into());
    }
    match answer? {
        Reply::Listing(page) if page.listing.scope == scope => {
            let ListedPage { items, listing } = *page;
            Ok((items.received_at(quorate_client::now_ms()), listing))
        }
        _ => Err(Unknown::Disconnected { reason: "the reply is of the wrong kind".into() }.into()),
    }
}

/// As [`end`], with a node's signature over the gaps.
pub(crate) async fn signed_end(
    client: &Client,
    scope: ListingScope,
) -> Result<(Items, Listing), Failure> {
    listed(client, scope, last_place(), 1).await
}

/// The history's last page, which is empty, for its gaps and its dating.
pub async fn end(client: &Client, committee: Name) -> Result<Items, Failure> {
    client.history(committee, Some(last_place()), 1).await
}

/// Whether so few items may have opened since then that each is best fetched by itself.
pub(crate) async fn is_short(
    client: &Client,
    committee: Name,
    since: Millis,
) -> Result<bool, Failure> {
    let page = client.history(committee, Some(before(since.saturating_sub(1))), MAX_PAGE).await?;
    Ok(page.next.is_none())
}

/// Whether any decision is dated at `date_ms` or later, or may have been until the retention dropped it.
pub(crate) async fn has_any_from(
    client: &Client,
    committee: Name,
    (time_ms, date_ms): (Millis, Millis),
) -> Result<bool, Failure> {
    let mut after = Some(before(date_ms.saturating_sub(1).min(Millis::MAX >> 16)));
    while after.is_some() {
        let page = client.history(committee, after, MAX_PAGE).await?;
        if page.decisions.iter().any(|it| it.opened_ms >= date_ms)
            || page.gaps.iter().any(|it| is_certain(it) && it.until_ms >= time_ms)
        {
            return Ok(true);
        }
        after = page.next;
    }
    Ok(false)
}

/// No proposal that was open at `time` or later opened before this.
///
/// It ends with the epoch that it names, or else at its deadline. But one that waits has no such end.
pub(crate) fn start_of_proposals(links: &[Arc<Link>], time: Millis) -> Millis {
    let live = links.iter().rposition(|link| *bounds(link).end() < time).unwrap_or(0);
    let start_under = |link: &Arc<Link>| {
        let config = link.epoch().config();
        let longest_ms = if config.safeguards.is_some() { time } else { config.max_life_ms };
        time.saturating_sub(longest_ms).max(*bounds(link).start())
    };
    links[live..].iter().map(start_under).fold(time, Millis::min)
}

/// Visits each item that may have opened at or after `since`, once, with the pages in any order.
/// Each page comes with its signed list, and those lists may overlap.
pub(crate) async fn read<E: From<Failure>>(
    client: &Client,
    scope: ListingScope,
    since: Millis,
    mut visit: impl FnMut(Items, Listing) -> Result<(), E>,
) -> Result<(), E> {
    let ask = async |after: Id, until: Millis, limit: u32| {
        (listed(client, scope, after, limit).await, until, limit)
    };
    let mut asked =
        FuturesUnordered::from_iter([ask(before(since.saturating_sub(1)), Millis::MAX, MAX_PAGE)]);
    while let Some((page, until, limit)) = asked.next().await {
        let (mut page, listing) = page?;
        // Large committees fill a page early, and the node has then read the rest in vain.
        let length = (page.decisions.len() + page.proposals.len()) as u32;
        let mut ids =
            page.decisions.iter().map(|it| it.id).chain(page.proposals.iter().map(|it| it.id));
        // A page that ends between two items has only run out of time to look for more.
        let is_full = ids.any(|id| Some(id) == page.next);
        let limit = if is_full { MAX_PAGE.min(length + length / 8 + 1) } else { limit };
        page.decisions.retain(|it| it.id.submit_by_ms() < until);
        page.proposals.retain(|it| it.id.submit_by_ms() < until);
        if let Some(next) = page.next.filter(|next| next.submit_by_ms() < until) {
            let reached = next.submit_by_ms();
            let covered = page.decisions.first().map_or(0, |it| reached - it.id.submit_by_ms());
            let cut = reached + 1 + PAGES_PER_STRETCH * covered;
            if is_full && asked.len() + 1 < MOST_STRETCHES && cut < until.min(Millis::MAX >> 16) {
                asked.extend([ask(next, cut, limit), ask(before(cut), until, limit)]);
            } else {
                asked.push(ask(next, until, limit));
            }
        }
        visit(page, listing)?;
    }
    Ok(())
}
