//! A place in a shard's feed, and its text.
//!
//! A bookmark passes over every outcome before it, so a wrong one skips payments in silence. Its
//! text therefore names the feed that it is a place in, and ends with a checksum.

use super::{Ending, OutcomesHash, Selection, Start, Strand, Tag, Trail};
use crate::prefixes::fingerprint;
use crate::stored::append;
use crate::{Generation, GenerationId, Id, Millis, Name, Prefixes, Refusal, ShardId};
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
    /// The history that led here. Releases up to 0.7.0 did not say.
    pub trail: Trail,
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

    /// Whether it is of the generation that a read of a committee has shown. A lost one may have had the
    /// same number, so that decides only where an earlier release has said no more.
    pub fn is_in(&self, generation: Generation, id: Option<GenerationId>) -> bool {
        let is_other = |id| ![Tag::UNSTATED, Tag::from(id)].contains(&self.trail.tag);
        self.generation == generation && !id.is_some_and(is_other)
    }

    /// The same place, which any feed accepts.
    pub fn unnamed(self) -> Self {
        Self { feed: None, ..self }
    }

    /// The form in which a client of 0.7.0 or earlier saved it.
    pub fn without_trail(self) -> Self {
        Self { trail: Trail::default(), ..self }
    }

    /// For a reader that has passed over everything before it on purpose.
    pub fn starting_here(self) -> Self {
        let start = Some(Start { tag: self.trail.tag, number: self.number });
        Self { trail: Trail { start, ..self.trail }, ..self }
    }

    /// This place, for the reader that was at `earlier`.
    pub fn keeping_start_of(self, earlier: &Self) -> Self {
        let Trail { start, fence, .. } = earlier.trail;
        let strand = Strand { ladder: self.trail.strand.ladder, ..earlier.trail.strand };
        Self { trail: Trail { start, fence, strand, ..self.trail }, ..self }
    }

    /// For a reader that began with `from_now`. If this has not kept where, its own place stands in.
    pub fn with_start(self) -> Self {
        if self.trail.start.is_some() || self.trail.fence.is_some() {
            return self;
        }
        self.starting_here()
    }

    /// Takes over a start that a reader of 0.7.0 kept itself: after the outcome `number`, in this
    /// generation or an earlier one. A loss that the reader has met since may have taken that place.
    pub fn with_old_start(self, number: u64, has_met_loss: bool) -> Self {
        let mut trail = Self { number: number.min(self.number), ..self }.with_start().trail;
        trail.fence = trail.fence.or(has_met_loss.then_some(trail.tag));
        Self { trail, ..self }
    }
}

/// Places in feeds that have one network and scope, or that name none. Users keep these bytes.
type Run = (Option<(u32, u32)>, Vec<(ShardId, u64, Generation, u64, Millis, Option<(Name, Id)>)>);

/// The top of its ladder is mixed with the bookmark's number, which is nearly the same.
type PackedStrand = (u64, Vec<OutcomesHash>, Millis);

/// Packed bookmarks leave out the oldest ancestors, until they take no more than this many with none.
const PACKED_ROOM: usize = 128;
/// They keep their top rung, and this many more for each ancestor that has room.
const RUNGS_PER_ANCESTOR: usize = 3;

impl Bookmark {
    /// A bookmark for each of several shards, with only what a feed needs of it. Each must be
    /// [of its shard](Self::is_of).
    pub fn pack(all: &BTreeMap<ShardId, Self>) -> Vec<u8> {
        let (mut runs, mut trails, mut strands) =
            (Vec::<Run>::new(), Vec::new(), Vec::<PackedStrand>::new());
        for (&shard, &Self { number, generation, term, time_ms, inherited, feed, trail }) in all {
            let (generation, time_ms) =
                if trail.tag == Tag::UNSTATED { (generation, time_ms) } else { (0, 0) };
            let place = (shard, number, generation, term, time_ms, inherited);
            let name = feed.map(|it| (it.network, it.scope));
            match runs.last_mut().filter(|run| run.0 == name) {
                Some((_, places)) => places.push(place),
                None => runs.push((name, vec![place])),
            }
            let room = (PACKED_ROOM / all.len()).saturating_sub(1);
            let kept = trail.ancestors.iter().take(room);
            let ladder = trail.strand.ladder.cut_to(1 + room * RUNGS_PER_ANCESTOR);
            let (top, hashes): (u64, _) = ladder.into();
            strands.push((top ^ number, hashes, trail.strand.fence_ms));
            trails.push(Trail { ancestors: kept.copied().collect(), opens: None, ..trail });
        }
        let mut bytes = postcard::to_stdvec(&runs).expect("it serialises");
        if trails.iter().any(|it| *it != Trail::default()) {
            append(&trails, &mut bytes);
        }
        if all.values().any(|it| it.trail.strand != Strand::default()) {
            append(&strands, &mut bytes);
        }
        bytes.extend(fingerprint(Hash::of(&bytes)).to_be_bytes());
        bytes
    }

    /// What was [packed](Self::pack), unless it is damaged.
    pub fn unpack(bytes: &[u8]) -> Option<BTreeMap<ShardId, Self>> {
        let (body, _checksum) = bytes.split_last_chunk::<4>()?;
        let (runs, rest) = postcard::take_from_bytes::<Vec<Run>>(body).ok()?;
        let (trails, rest) = postcard::take_from_bytes::<Vec<Trail>>(rest).unwrap_or_default();
        let strands = postcard::from_bytes::<Vec<PackedStrand>>(rest).unwrap_or_default();
        let (mut trails, mut strands) = (trails.into_iter(), strands.into_iter());
        let mut all = BTreeMap::new();
        for (name, places) in runs {
            for (shard, number, generation, term, time_ms, inherited) in places {
                let feed = name.map(|(network, scope)| FeedName { network, shard, scope });
                let strand = strands.next().map_or(Strand::default(), |(top, hashes, fence_ms)| {
                    Strand { ladder: (top ^ number, hashes).into(), fence_ms }
                });
                let trail = Trail { strand, ..trails.next().unwrap_or_default() };
                let bookmark = Self { number, generation, term, time_ms, inherited, feed, trail };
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

/// `[~committee~id~]number.generation.term.time[.[network-shard-scope][_trail]-checksum]`
impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, generation, term, time_ms, inherited, feed, trail } = self;
        let inherited = inherited.map_or(String::new(), |(name, id)| format!("~{name}~{id}~"));
        let place = format!("{inherited}{number}.{generation}.{term}.{time_ms}");
        let mut rest = feed.map_or(String::new(), |FeedName { network, shard, scope }| {
            format!("{network:x}-{shard:x}-{scope:x}")
        });
        if *trail != Trail::default() {
            let mut bytes = postcard::to_stdvec(trail).expect("it serialises");
            if trail.strand != Strand::default() || trail.opens.is_some() {
                append(&trail.strand, &mut bytes);
            }
            bytes.extend(trail.opens.into_iter().flat_map(u32::to_be_bytes));
            rest = rest + "_" + &hex::encode(bytes);
        }
        if rest.is_empty() {
            return f.write_str(&place);
        }
        let body = format!("{place}.{rest}");
        write!(f, "{body}-{}", checksum(&body))
    }
}

fn checksum(body: &str) -> String {
    format!("{:x}", fingerprint(Hash::of(body.as_bytes())))
}

impl Bookmark {
    /// Also returns the text after its numbers, if there is any.
    fn parse_place(text: &str) -> Option<(Self, Option<&str>)> {
        let (inherited, numbers) = match Vec::from_iter(text.splitn(4, '~'))[..] {
            [numbers] => (None, numbers),
            ["", name, id, numbers] => (Some((name.parse().ok()?, id.parse().ok()?)), numbers),
            _ => return None,
        };
        let mut parts = numbers.splitn(5, '.');
        let mut next = || parts.next()?.parse::<u64>().ok();
        let (number, generation) = (next()?, next()?.try_into().ok()?);
        let (term, time_ms) = (next()?, next()?);
        let place = Self { number, generation, term, time_ms, inherited, ..Self::default() };
        place.is_in_range().then(|| (place, parts.next()))
    }

    /// Adds what stands between the numbers and the checksum. A library of 0.7.0 put its start last, as
    /// `-sTIME-NUMBER`, or with an `l` once it had met a loss.
    fn parse_rest(mut self, text: &str) -> Option<Self> {
        let (text, old_start) =
            text.split_at(text.find("-s").or(text.find("-l")).unwrap_or(text.len()));
        let (name, trail) = text.split_once('_').unwrap_or((text, ""));
        if !name.is_empty() {
            let mut parts = name.splitn(3, '-').map(|it| u32::from_str_radix(it, 16).ok());
            let mut next = || parts.next()?;
            self.feed = Some(FeedName { network: next()?, shard: next()?, scope: next()? });
        }
        if !trail.is_empty() {
            let bytes = hex::decode(trail).ok()?;
            let strand;
            (self.trail, strand) = postcard::take_from_bytes(&bytes).ok()?;
            if !strand.is_empty() {
                let opens;
                (self.trail.strand, opens) = postcard::take_from_bytes(strand).ok()?;
                self.trail.opens = opens.first_chunk().copied().map(u32::from_be_bytes);
            }
        }
        if let Some((_, number)) = old_start.rsplit_once('-') {
            let number = u64::from_str_radix(number, 16).ok()?;
            self = self.with_old_start(number, old_start.starts_with("-l"));
        }
        Some(self)
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FOREIGN: &str = "it is not a bookmark that a feed gave";
        let text = text.trim();
        let (place, rest) = Self::parse_place(text).ok_or(FOREIGN)?;
        let Some(rest) = rest else { return Ok(place) };
        let (rest, sum) = rest.rsplit_once('-').ok_or(FOREIGN)?;
        if checksum(&text[..text.len() - sum.len() - 1]) != sum {
            return Err("the bookmark is damaged: its checksum does not match");
        }
        place.parse_rest(rest).ok_or(FOREIGN)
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
    use crate::stream::Position;

    fn feed(network: &str, shard: ShardId, cut_to: Option<&str>) -> FeedName {
        let cut_to = cut_to.map(|it| Prefixes::parse([it]).unwrap());
        FeedName::new(Hash::of(network.as_bytes()), shard, cut_to.as_ref())
    }

    fn bookmark() -> Bookmark {
        Bookmark { feed: Some(feed("ours", 3, None)), .."900.2.7.1800000000000".parse().unwrap() }
    }

    /// With as many ancestors as it can have, and the largest numbers that a shard reaches.
    fn with_trail(bookmark: Bookmark) -> Bookmark {
        let (tag, term, number, time_ms) = (Tag::of(&[0xfe; 6]), 1 << 55, 1 << 41, 1 << 42);
        let ancestors = std::iter::repeat(Position { tag, term, number, time_ms }).collect();
        Bookmark { trail: Trail { tag, ancestors, ..Trail::default() }, ..bookmark }.starting_here()
    }

    fn with_ladder(mut bookmark: Bookmark) -> Bookmark {
        bookmark.trail.strand.ladder = (bookmark.number, vec![[0xfe; 4]; 32]).into();
        bookmark
    }

    #[test]
    fn with_their_ladders_the_bookmarks_of_128_old_shards_still_fit_a_header_of_8_kib() {
        let (number, term) = (1 << 41, 1 << 55);
        let old = |shard| {
            let feed = Some(feed("ours", shard, Some("acme-")));
            (shard, with_ladder(with_trail(Bookmark { number, term, feed, ..Bookmark::default() })))
        };
        for count in 1..=128 {
            let bytes = Bookmark::pack(&(4096 - count..4096).map(old).collect());
            assert!(bytes.len() * 4 / 3 < 8100, "{count} shards");
            let [packed, whole] = [Bookmark::unpack(&bytes).unwrap()[&4095], old(4095).1]
                .map(|it| it.trail.strand.ladder.rungs());
            assert!(!packed.is_empty() && whole.starts_with(&packed));
            assert!(count > 12 || packed == whole);
        }
    }

    #[test]
    fn a_start_that_a_library_of_0_7_0_kept_becomes_the_nodes() {
        let read = |start: &str| {
            let body = format!("900.2.7.1800000000000.a1-3-0{start}");
            let trail = format!("{body}-{}", checksum(&body)).parse::<Bookmark>().unwrap().trail;
            (trail.start.map(|it| it.number), trail.fence)
        };
        assert_eq!(read(""), (None, None));
        assert_eq!(read("-s1a3185c5000-46"), (Some(70), None));
        // A loss has sent it behind its start, and those numbers have been given out again.
        assert_eq!(read("-l1a3185c5000-fff"), (Some(900), Some(Tag::UNSTATED)));
    }

    #[test]
    fn every_flipped_bit_of_a_bookmark_is_refused() {
        let inherited = Some(("a.b".parse().unwrap(), Id::ZERO));
        let (old, new) = (Bookmark { number: 0, inherited, ..bookmark() }, with_trail(bookmark()));
        assert!(new.to_string().len() < 600);
        for bookmark in [bookmark(), old, new, new.unnamed(), with_ladder(new)] {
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
    fn the_bookmarks_of_up_to_128_old_shards_take_under_7500_characters_of_base64() {
        let (number, generation, term, time_ms) = (1 << 41, u16::MAX, 1 << 55, 1 << 42);
        let old = |shard| {
            let feed = Some(feed("ours", shard, Some("acme-")));
            (shard, Bookmark { number, generation, term, time_ms, feed, ..Bookmark::default() })
        };
        assert!(Bookmark::pack(&(3968..4096).map(old).collect()).len() * 4 / 3 < 5000);
        for count in 1..=128 {
            let all = (4096 - count..4096).map(old).map(|(shard, it)| (shard, with_trail(it)));
            let bytes = Bookmark::pack(&all.collect());
            assert!(bytes.len() * 4 / 3 < 7500, "{count} shards");
            let (packed, whole) =
                (Bookmark::unpack(&bytes).unwrap(), with_trail(old(4095).1).trail);
            let Trail { tag, start, ancestors, .. } = packed[&4095].trail;
            assert_eq!((tag, start), (whole.tag, whole.start));
            assert!(count > 14 || ancestors == whole.ancestors);
        }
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
