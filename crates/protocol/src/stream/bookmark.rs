//! A place in a shard's feed, and its text.
//!
//! A bookmark passes over every outcome before it, so a wrong one skips payments in silence. Its
//! text therefore names the feed that it is a place in, and ends with a checksum.

use super::{Ending, Selection};
use crate::prefixes::fingerprint;
use crate::{Generation, Id, Millis, Name, Prefixes, Refusal, ShardId};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, str::FromStr};

/// A place in a shard's feed. It is good on every node, and across restarts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String", into = "String")]
#[schemars(with = "String")]
pub struct Bookmark {
    /// The last outcome that its holder has passed.
    pub number: u64,
    /// Who gave it out, and when. After a rollback, these tell whether that number still means the same.
    pub generation: Generation,
    /// The term of the leader that gave it out.
    pub term: u64,
    /// The shard's time then.
    pub time_ms: Millis,
    /// The last of the outcomes that come before number 1, which release 0.1.0 archived, while more may follow.
    pub inherited: Option<(Name, Id)>,
    /// What it is a place in. Release 0.2.0 did not say, and such a bookmark is taken on trust.
    pub feed: Option<FeedName>,
    /// A client's feed adds it, if that began with `from_now`. No node gives or heeds it.
    pub start: Option<Start>,
}

/// When a reader began, so that no loss gives it what came before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Start {
    /// Of the newest outcome then.
    pub number: u64,
    /// By the shard's time.
    pub time_ms: Millis,
    /// It has been told of a loss since, which may have sent it back behind that time.
    pub has_met_loss: bool,
}

/// A selection of one shard's feed, as one credential sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FeedName {
    network: u32,
    shard: ShardId,
    /// Of the part that the credential may read, or 0 if it may read all that was asked for. A
    /// committee or a prefix is [mixed in](Self::selecting).
    scope: u32,
}

impl FeedName {
    /// `cut_to` is what is left of the selection, if the credential's scope hides part of it.
    pub fn new(network: Hash, shard: ShardId, cut_to: Option<&Prefixes>) -> Self {
        let scope = cut_to.map_or(0, Prefixes::fingerprint);
        Self { network: fingerprint(network), shard, scope }
    }

    /// The name of the part of this feed that `selection` wants.
    pub fn selecting(self, selection: &Selection) -> Self {
        if selection.committee.is_none() && selection.prefix.is_none() {
            return self;
        }
        let text = |name: Option<Name>| name.map_or(String::new(), |it| it.to_string());
        let all =
            format!("{:x},{},{}", self.scope, text(selection.committee), text(selection.prefix));
        Self { scope: fingerprint(Hash::of(all.as_bytes())), ..self }
    }

    /// Refuses a bookmark that is a place neither in `selection` nor in this whole feed, whose reader has
    /// passed over nothing. Release 0.3.0 gave every selection the name of the whole.
    pub fn check(self, selection: &Selection, bookmark: Bookmark) -> Result<(), Refusal> {
        let is_other = |it: &Self| ![self, self.selecting(selection)].contains(it);
        let Some(theirs) = bookmark.feed.filter(is_other) else { return Ok(()) };
        Err(Refusal::invalid(if theirs.network != self.network {
            format!("the bookmark is of another network, whose id starts {:08x}", theirs.network)
        } else if theirs.shard != self.shard {
            format!("the bookmark is of shard {}, and this is shard {}", theirs.shard, self.shard)
        } else {
            format!(
                "the bookmark was given under another scope, committee or prefix, so outcomes would be \
                 skipped; put that back, or accept that and resume after {}",
                bookmark.unnamed()
            )
        }))
    }
}

impl Bookmark {
    /// Resumes just after one of the endings that came with this.
    pub fn after(self, Ending { number, committee, id, .. }: &Ending) -> Self {
        Self { number: *number, inherited: (*number == 0).then_some((*committee, *id)), ..self }
    }

    /// Whether it lies at or after the outcome with this number.
    pub fn has_passed(&self, number: u64) -> bool {
        self.inherited.is_none() && self.number >= number
    }

    /// The bare place, which any feed accepts.
    pub fn unnamed(self) -> Self {
        Self { feed: None, start: None, ..self }
    }
}

/// Places in feeds that have one network and scope, or that name none. Users keep these bytes.
type Run = (Option<(u32, u32)>, Vec<(ShardId, u64, Generation, u64, Millis, Option<(Name, Id)>)>);

impl Bookmark {
    /// A bookmark for each of several shards, in a third of the room that their texts take.
    /// Each must be [of its shard](Self::is_of).
    pub fn pack(all: &BTreeMap<ShardId, Self>) -> Vec<u8> {
        let mut runs = Vec::<Run>::new();
        for (&shard, &Self { number, generation, term, time_ms, inherited, feed, .. }) in all {
            let place = (shard, number, generation, term, time_ms, inherited);
            let name = feed.map(|it| (it.network, it.scope));
            match runs.last_mut().filter(|run| run.0 == name) {
                Some((_, places)) => places.push(place),
                None => runs.push((name, vec![place])),
            }
        }
        let mut bytes = postcard::to_stdvec(&runs).expect("it serialises");
        bytes.extend(fingerprint(Hash::of(&bytes)).to_be_bytes());
        bytes
    }

    /// What was [packed](Self::pack), unless it is damaged.
    pub fn unpack(bytes: &[u8]) -> Option<BTreeMap<ShardId, Self>> {
        let mut all = BTreeMap::new();
        for (name, places) in postcard::from_bytes::<Vec<Run>>(bytes).ok()? {
            for (shard, number, generation, term, time_ms, inherited) in places {
                let feed = name.map(|(network, scope)| FeedName { network, shard, scope });
                let bookmark =
                    Self { number, generation, term, time_ms, inherited, feed, start: None };
                all.insert(shard, bookmark.is_in_range().then_some(bookmark)?);
            }
        }
        (Self::pack(&all) == bytes).then_some(all)
    }

    /// False if it names another shard.
    pub fn is_of(&self, shard: ShardId) -> bool {
        self.feed.is_none_or(|it| it.shard == shard)
    }

    fn is_in_range(&self) -> bool {
        (self.number | self.term | self.time_ms) < 1 << 63
            && (self.inherited.is_none() || self.number == 0)
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, generation, term, time_ms, inherited, feed, start } = self;
        let inherited = inherited.map_or(String::new(), |(name, id)| format!("~{name}~{id}~"));
        let place = format!("{inherited}{number}.{generation}.{term}.{time_ms}");
        let Some(FeedName { network, shard, scope }) = feed else { return f.write_str(&place) };
        let start = start.map_or(String::new(), |Start { number, time_ms, has_met_loss }| {
            format!("-{}{time_ms:x}-{number:x}", if has_met_loss { 'l' } else { 's' })
        });
        let named = format!("{place}.{network:x}-{shard:x}-{scope:x}{start}");
        write!(f, "{named}-{:x}", fingerprint(Hash::of(named.as_bytes())))
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let parse_feed = |text: &str| {
            let mut parts = text.split('-').map(|it| u32::from_str_radix(it, 16).ok());
            let mut next = || parts.next()?;
            Some(FeedName { network: next()?, shard: next()?, scope: next()? })
        };
        let parse_start = |text: &str| {
            let part = text.split('-').nth(3)?;
            let time_ms = Millis::from_str_radix(part.strip_prefix(['s', 'l'])?, 16).ok()?;
            let number = u64::from_str_radix(text.split('-').nth(4)?, 16).ok()?;
            Some(Start { number, time_ms, has_met_loss: part.starts_with('l') })
        };
        let parse = || {
            let (inherited, numbers) = match Vec::from_iter(text.splitn(4, '~'))[..] {
                [numbers] => (None, numbers),
                ["", name, id, numbers] => (Some((name.parse().ok()?, id.parse().ok()?)), numbers),
                _ => return None,
            };
            let mut parts = numbers.splitn(5, '.');
            let mut next = || parts.next()?.parse::<u64>().ok();
            let (number, generation) = (next()?, next()?.try_into().ok()?);
            let (term, time_ms) = (next()?, next()?);
            let name = parts.next();
            let start = name.and_then(parse_start);
            let feed = name.map_or(Some(None), |name| parse_feed(name).map(Some))?;
            Some(Self { number, generation, term, time_ms, inherited, feed, start })
                .filter(Self::is_in_range)
        };
        let bookmark = parse().ok_or("it is not a bookmark that a feed gave")?;
        let is_whole = bookmark.feed.is_none() || bookmark.to_string() == text;
        is_whole.then_some(bookmark).ok_or("the bookmark is damaged: its checksum does not match")
    }
}

impl TryFrom<String> for Bookmark {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Bookmark> for String {
    fn from(bookmark: Bookmark) -> Self {
        bookmark.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn feed(network: &str, shard: ShardId, cut_to: Option<&str>) -> FeedName {
        let cut_to = cut_to.map(|it| Prefixes::parse([it]).unwrap());
        FeedName::new(Hash::of(network.as_bytes()), shard, cut_to.as_ref())
    }

    fn bookmark() -> Bookmark {
        Bookmark { feed: Some(feed("ours", 3, None)), .."900.2.7.1800000000000".parse().unwrap() }
    }

    #[test]
    fn every_flipped_bit_of_a_bookmark_is_refused() {
        let inherited = Some(("a.b".parse().unwrap(), Id::ZERO));
        let [begun, sent_back] = [false, true].map(|has_met_loss| Bookmark {
            start: Some(Start { number: 70, time_ms: 1 << 40, has_met_loss }),
            ..bookmark()
        });
        for bookmark in
            [bookmark(), Bookmark { number: 0, inherited, ..bookmark() }, begun, sent_back]
        {
            let text = bookmark.to_string();
            assert_eq!(format!(" {text}\r\n").parse(), Ok(bookmark));
            for bit in 0..text.len() * 8 {
                let mut bytes = text.clone().into_bytes();
                bytes[bit / 8] ^= 1 << (bit % 8);
                let flipped = String::from_utf8_lossy(&bytes);
                assert!(flipped.parse::<Bookmark>().is_err(), "{flipped}");
            }
        }
    }

    #[test]
    fn packed_bookmarks_keep_their_bytes_and_every_flipped_bit_is_refused() {
        let inherited = Some(("a.b".parse().unwrap(), Id::ZERO));
        let scoped = Bookmark { feed: Some(feed("ours", 4, Some("acme-"))), ..bookmark() };
        let bare = Bookmark { number: 0, inherited, ..bookmark().unnamed() };
        let all = BTreeMap::from([(3, bookmark()), (4, scoped), (200, bare)]);
        let bytes = Bookmark::pack(&all);
        assert_eq!(Hash::of(&bytes).to_string()[..16], *"1d35edfc74c77a42", "users keep these");
        assert_eq!(Bookmark::unpack(&bytes), Some(all));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Bookmark::unpack(&flipped), None);
            assert_eq!(Bookmark::unpack(&bytes[..bit / 8]), None);
        }
    }

    /// A proxy allows 8 KiB for a header, and the node 16 KiB for the header and the URL together.
    #[test]
    fn the_bookmarks_of_128_old_shards_take_under_5000_characters_of_base64() {
        let (number, generation, term, time_ms) = (1 << 41, u16::MAX, 1 << 55, 1 << 42);
        let old = |shard| {
            let feed = Some(feed("ours", shard, Some("acme-")));
            (shard, Bookmark { number, generation, term, time_ms, feed, ..Bookmark::default() })
        };
        assert!(Bookmark::pack(&(3968..4096).map(old).collect()).len() * 4 / 3 < 5000);
    }

    #[test]
    fn a_bookmark_of_another_feed_is_refused_by_name() {
        let all = &Selection::default();
        assert_eq!(feed("ours", 3, None).check(all, bookmark()), Ok(()));
        for (other, saying) in [
            (feed("theirs", 3, None), "of another network"),
            (feed("ours", 4, None), "of shard 3, and this is shard 4"),
            (feed("ours", 3, Some("acme-")), "resume after 900.2.7.1800000000000"),
        ] {
            assert!(other.check(all, bookmark()).unwrap_err().to_string().contains(saying));
            assert_eq!(other.check(all, bookmark().unnamed()), Ok(()));
        }
    }

    #[test]
    fn a_bookmark_suits_its_own_selection_and_that_of_the_whole_feed_suits_any() {
        let (whole, [a, b]) = (feed("ours", 3, None), ["a", "b"].map(|it| it.parse().ok()));
        let selections = [(None, None), (a, None), (b, None), (None, a), (None, b)]
            .map(|(committee, prefix)| Selection { committee, prefix, ..Selection::default() });
        for given in &selections {
            let bookmark = Bookmark { feed: Some(whole.selecting(given)), ..bookmark() };
            for asked in &selections {
                let suits = given == asked || *given == Selection::default();
                assert_eq!(whole.check(asked, bookmark).is_ok(), suits, "{given:?}, {asked:?}");
            }
        }
    }
}
