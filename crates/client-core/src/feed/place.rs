//! Where a reader of a feed begins, and where it stands.

use crate::Error;
use crate::error::invalid;
use quorate_protocol::stream::{Bookmark, FeedQuery, Selection};
use quorate_protocol::{Id, Name, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::{fmt, str::FromStr};

/// A bookmark for each shard that has given one. Save it only once the pages before it are dealt with.
pub type Bookmarks = BTreeMap<ShardId, Bookmark>;

/// Which outcomes a feed gives, and from where.
#[derive(Debug, Clone)]
pub struct FeedOptions {
    /// Which outcomes are wanted.
    pub selection: Selection,
    /// Where to resume, for each shard.
    pub after: Bookmarks,
    /// A shard with no bookmark starts after its newest outcome, and not with its oldest. That is a
    /// later "now" if other shards have bookmarks, or its first request fails, so its first page then
    /// has the gap `Loss`. The bookmarks keep that start, so that what a restore brings from before
    /// it is withheld.
    pub from_now: bool,
    /// Only these, so that several consumers can share the work.
    pub shards: Option<Vec<ShardId>>,
}

impl FeedOptions {
    /// Follows every shard, from the oldest outcome that is kept.
    pub fn new(selection: Selection) -> Self {
        Self { selection, after: Bookmarks::new(), from_now: false, shards: None }
    }

    /// Those that it follows, in a network of `count` shards.
    pub fn shards_of(&self, count: u32) -> Vec<ShardId> {
        let is_chosen = |it: &ShardId| self.shards.as_ref().is_none_or(|only| only.contains(it));
        self.selection.shards(count).filter(is_chosen).collect()
    }

    /// Whether it has yet to find this shard's "now". What the shard approves until then is skipped.
    pub fn lacks_start(&self, shard: ShardId) -> bool {
        self.from_now && !self.after.contains_key(&shard)
    }

    /// Whether the other shards' bookmarks show that the reader began before this one's "now".
    pub fn is_late(&self, shard: ShardId) -> bool {
        self.lacks_start(shard) && !self.after.is_empty()
    }

    /// What to ask a shard first.
    pub fn first_query(&self, shard: ShardId) -> FeedQuery {
        let (selection, from_now) = (self.selection.clone(), self.from_now);
        let after = self.after.get(&shard).map(|it| if from_now { it.with_start() } else { *it });
        FeedQuery { shard, selection, after, from_now, ..FeedQuery::default() }
    }
}

/// Where a payer stands in one shard. Its text is the bookmark, and then ` committee,id,id` for each
/// committee that it owes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Place {
    /// The last outcome that was dealt with.
    pub bookmark: Bookmark,
    /// Approvals before it that wait for a thaw, or for their committee to answer. The oldest is first.
    pub owed: BTreeMap<Name, VecDeque<Id>>,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.bookmark)?;
        for (name, ids) in &self.owed {
            write!(f, " {name}")?;
            ids.iter().try_for_each(|id| write!(f, ",{id}"))?;
        }
        Ok(())
    }
}

impl FromStr for Place {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self, Error> {
        let mut words = text.split_whitespace();
        let bookmark = words.next().ok_or(invalid("it is empty"))?.parse().map_err(invalid)?;
        let owed = words.map(|word| {
            let (name, ids) = word.split_once(',').ok_or(invalid("it is cut short"))?;
            let ids = ids.split(',').map(|id| id.parse().map_err(invalid));
            Ok((name.parse().map_err(invalid)?, ids.collect::<Result<_, Error>>()?))
        });
        Ok(Self { bookmark, owed: owed.collect::<Result<_, Error>>()? })
    }
}
