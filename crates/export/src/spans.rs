//! Reads a period of one committee's feed in several spans at once, each from another follower.
//!
//! It may leave outcomes out, or give them twice, and in any order. The history says what is missing.

use futures_util::future::try_join_all;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use quorate_client::Client;
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Failure, Millis, Name};
use std::ops::Range;

/// The feed passes over every other committee of the shard. A span is left once it has passed this
/// many outcomes for each that was wanted, beyond its first few.
const MOST_PASSED_PER_WANTED: u64 = 200;
const PASSED_FREELY: u64 = 20_000;
/// Each span reads again the part of the log in which its first decisions were open.
const SHORTEST_SPAN: u64 = 16_384;
const MOST_SPANS: u64 = 4;
/// Of one span. With one, its follower would idle while each page travels.
const PAGES_AT_ONCE: u64 = 4;
/// A page may wait for slack on the disk. No span reaches the present, so none waits for news.
const WAIT_MS: u32 = 20_000;

#[derive(Clone)]
struct Reader {
    client: Client,
    query: FeedQuery,
    /// Any bookmark of the shard, for all but its number.
    pattern: Bookmark,
}

/// The endings, with their proofs, of decisions that opened in `period`.
pub async fn read(
    client: &Client,
    committee: Name,
    period: Range<Millis>,
) -> Result<BoxStream<'static, Result<Vec<Ending>, Failure>>, Failure> {
    let selection =
        Selection { committee: Some(committee), prefix: None, proofs: false, times: false };
    let query = FeedQuery { selection, may_lag: true, ..FeedQuery::default() };
    let oldest = client.unsigned_outcomes(query.clone()).await?;
    let reader = Reader { client: client.clone(), query, pattern: oldest.bookmark };
    let first =
        oldest.endings.first().map_or(oldest.bookmark.number, |it| it.number.saturating_sub(1));
    let start = reader.narrow(first..oldest.newest, period.start).await?.start;
    let end = reader.narrow(start..oldest.newest, period.end).await?.end;

    let count = (end.saturating_sub(start) / SHORTEST_SPAN).clamp(1, MOST_SPANS);
    let edge = |nth| start + end.saturating_sub(start) * nth / count;
    let spans = (0..count).map(|nth| {
        Reader { client: client.via_follower(nth as usize), ..reader.clone() }
            .span(edge(nth)..edge(nth + 1), period.clone())
    });
    Ok(stream::select_all(spans).boxed())
}

impl Reader {
    fn after(&self, number: u64) -> FeedQuery {
        FeedQuery {
            after: Some(Bookmark { number, inherited: None, ..self.pattern }),
            ..self.query.clone()
        }
    }

    /// The part of `numbers` in which the shard's time passed `time`, roughly.
    async fn narrow(&self, mut numbers: Range<u64>, time: Millis) -> Result<Range<u64>, Failure> {
        while numbers.start + SHORTEST_SPAN < numbers.end && (1..Millis::MAX).contains(&time) {
            let middle = numbers.start.midpoint(numbers.end);
            let page = self.client.unsigned_outcomes(self.after(middle)).await?;
            match page.endings.iter().map(|it| it.opened_ms).max() {
                Some(latest) if latest < time => numbers.start = middle,
                Some(_) => numbers.end = page.bookmark.number.min(numbers.end - SHORTEST_SPAN / 2),
                None => break,
            }
        }
        Ok(numbers)
    }

    /// The outcomes after the start of `numbers`, up to its end.
    fn span(
        self,
        numbers: Range<u64>,
        period: Range<Millis>,
    ) -> BoxStream<'static, Result<Vec<Ending>, Failure>> {
        let next = move |(mut passed, mut wanted, mut stride): (u64, u64, u64)| {
            let (reader, period) = (self.clone(), period.clone());
            async move {
                let end = numbers
                    .end
                    .min(numbers.start + PASSED_FREELY + MOST_PASSED_PER_WANTED * wanted);
                if passed >= end {
                    return Ok::<_, Failure>(None);
                }
                let count = if stride == 0 { 1 } else { PAGES_AT_ONCE };
                let starts = (0..count).map(|nth| passed + nth * stride).filter(|it| *it < end);
                let pages = try_join_all(starts.map(|start| reader.page_after(start))).await?;
                let (mut found, mut longest) = (Vec::new(), 0);
                for (start, Outcomes { mut endings, bookmark, .. }) in pages {
                    // After a rollback, the made-up bookmarks would lead back for ever.
                    let reached =
                        if bookmark.number <= start { numbers.end } else { bookmark.number };
                    longest = longest.max(reached - start);
                    if start <= passed {
                        passed = passed.max(reached);
                    }
                    endings.retain(|it| it.number <= numbers.end && period.contains(&it.opened_ms));
                    wanted += endings.len() as u64;
                    found.push(Ok(endings));
                }
                // They overlap a little, since what follows a hole is asked for again.
                stride = longest - longest / 16;
                Ok(Some((stream::iter(found), (passed, wanted, stride))))
            }
        };
        stream::try_unfold((numbers.start, 0, 0), next).try_flatten().boxed()
    }

    async fn page_after(&self, number: u64) -> Result<(u64, Outcomes), Failure> {
        let mut query = self.after(number);
        (query.selection.proofs, query.selection.times, query.wait_ms) = (true, true, WAIT_MS);
        Ok((number, self.client.unsigned_outcomes(query).await?))
    }
}
