//! A watch's position as the hosts' users save it, and as Python's did up to release 0.7.0.

use super::write;
use crate::Error;
use crate::error::{invalid, require};
use crate::watch::{Lane, Position, Start};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Change, Event, Gap, Outcome};
use quorate_protocol::{Cursor, EpochNumber, Id, Millis, Name, Subject, Topic, Weight};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const VERSION: u32 = 3;
/// The largest number that every reader of JSON keeps.
const LAST_SEQUENCE: u64 = (1 << 53) - 1;

/// It is that of a committee or of a key. The values are not typed, so the checksum covers them as saved.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Saved {
    cursors: Vec<Cursor>,
    committee: Option<Name>,
    pub key: Option<PublicKey>,
    version: u32,
    /// One for each cursor. Version 1 has none.
    memories: Vec<Value>,
    unread: Vec<Value>,
    /// Release 0.2.0 saved neither of these two.
    network: Option<Hash>,
    checksum: Option<Hash>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "nearly all are events")]
pub(super) enum Unread {
    Event(Event),
    /// Periods of the history that are gone, and open items whose outcomes are.
    Missed {
        gaps: Vec<Gap>,
        ids: Vec<Id>,
        /// Epochs that may have settled reports which were not told, each after its committee.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        settled: Vec<(Name, EpochNumber)>,
    },
}

impl Unread {
    /// The committee, if this is an alarm.
    pub fn alarmed(&self) -> Option<Name> {
        let Self::Event(Event { alarm, change, committee, .. }) = self else { return None };
        (alarm.is_some() || matches!(change, Change::Reported { .. })).then_some(*committee)
    }
}

fn typed<T: DeserializeOwned>(values: &[Value]) -> Result<Vec<T>, Error> {
    let read =
        |it| T::deserialize(it).map_err(|why| invalid(format!("the position is damaged: {why}")));
    values.iter().map(read).collect()
}

impl Saved {
    pub fn of(committee: Option<Name>, key: Option<PublicKey>, network: Hash) -> Self {
        Self { committee, key, version: VERSION, network: Some(network), ..Self::default() }
    }

    pub fn within(&self, network: Hash) -> Result<Self, Error> {
        let own = self.network.unwrap_or(network);
        require!(own == network, "the position is of another network, {own}");
        Ok(Self::of(self.committee, self.key, network))
    }

    pub fn topics(&self, shard_count: u32) -> Result<Vec<Topic>, Error> {
        match (self.committee, self.key) {
            (Some(name), None) => Ok(vec![Topic::Committee(name)]),
            (None, Some(key)) => {
                Ok((0..shard_count).map(|shard| Topic::Inbox { key, shard }).collect())
            }
            _ => Err(invalid("a position has either a committee or a key")),
        }
    }

    pub fn at(&self, Position(lanes): &Position, unread: impl Iterator<Item = Unread>) -> Self {
        let saved = Self {
            cursors: lanes.iter().filter_map(|Lane(_, start, _)| start.cursor()).collect(),
            memories: lanes.iter().map(|Lane(_, _, memory)| json!(memory)).collect(),
            unread: unread.map(|it| json!(it)).collect(),
            ..*self
        };
        Self { checksum: Some(saved.digest((&saved.memories, &saved.unread))), ..saved }
    }

    fn digest(&self, rest: impl Serialize) -> Hash {
        Hash::of(&write((
            &self.cursors,
            self.committee,
            self.key,
            self.version,
            rest,
            self.network,
        )))
    }

    pub fn open(&self) -> Result<(Position, Vec<Unread>), Error> {
        let (count, version) = (self.cursors.len(), self.version);
        require!(
            (1..=VERSION).contains(&version),
            "this release reads no position of version {version}"
        );
        let (topics, mut unread) = (self.topics(count as u32)?, typed(&self.unread)?);
        let is_even =
            count > 0 && topics.len() == count && [0, count].contains(&self.memories.len());
        require!(
            is_even,
            "a position has one cursor and one memory for each shard that it follows"
        );
        let (digest, mut memories) = if version == VERSION {
            (self.digest((&self.memories, &self.unread)), typed(&self.memories)?)
        } else {
            let old: Vec<OldMemory> = typed(&self.memories)?;
            let new = old.iter().zip(&self.cursors).map(|(it, at)| it.upgraded(*at, &mut unread));
            (self.digest(&old), typed(&Vec::from_iter(new))?)
        };
        let is_whole = self.checksum.is_none_or(|it| it == digest);
        require!(is_whole, "the position is damaged: its checksum does not match");
        memories.resize_with(count, Default::default);
        let lanes = topics.into_iter().zip(&self.cursors).zip(memories);
        Ok((
            Position(lanes.map(|((topic, at), it)| Lane(topic, Start::After(*at), it)).collect()),
            unread,
        ))
    }
}

/// That of version 2. Its checksum covers these fields in this order, with each map sorted.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct OldMemory {
    since_ms: Millis,
    surveyed: bool,
    epochs: BTreeMap<String, EpochNumber>,
    items: BTreeMap<Id, OldItem>,
    gaps: Vec<Gap>,
    scope: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hashes: Option<BTreeMap<String, Hash>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    early: Option<BTreeMap<Id, Heard>>,
}

/// Its committee, subject, epoch and that one's hash; its stage; until when to keep it; and its alarms.
#[derive(Serialize, Deserialize)]
struct OldItem(
    Name,
    Subject,
    EpochNumber,
    Hash,
    Stage,
    #[serde(default)] Millis,
    #[serde(default)] Heard,
);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    /// The user has yet to hear that it opened.
    Due,
    Open,
    Ended,
}

/// The cause of each alarm, with the weight if it was a veto.
type Heard = Vec<(String, Weight)>;

fn alarms_of(heard: &Heard) -> Value {
    let level = |cause: &str| heard.iter().find(|it| it.0 == cause).map_or(0, |it| it.1);
    let (recovery, waiting) = (level("recovery") > 0, level("waiting") > 0);
    json!({"recovery": recovery, "waiting": waiting, "veto_weight": level("veto")})
}

impl OldMemory {
    fn upgraded(&self, cursor: Cursor, unread: &mut Vec<Unread>) -> Value {
        let mut items = BTreeMap::new();
        for (&id, item) in &self.items {
            let OldItem(committee, subject, epoch, epoch_hash, stage, keep_until_ms, ref heard) =
                *item;
            if stage == Stage::Due {
                let change = Change::Item { subject, id, outcome: Outcome::Open };
                unread.push(Unread::Event(Event {
                    cursor,
                    committee,
                    epoch,
                    epoch_hash,
                    change,
                    alarm: None,
                }));
            }
            // It did not keep how an item ended, so a recovery may tell that again.
            let told = if stage == Stage::Ended { Outcome::Unrecognized } else { Outcome::Open };
            let item = json!({
                "committee": committee, "subject": subject, "epoch": epoch, "epoch_hash": epoch_hash,
                "told": told, "keep_until_ms": keep_until_ms, "alarms": alarms_of(heard),
            });
            items.insert(id, item);
        }
        let early = self.early.iter().flatten().map(|(id, heard)| (id, alarms_of(heard)));
        json!({
            "is_whole": self.surveyed, "since_ms": self.since_ms, "scope": self.scope,
            "epochs": self.epochs, "hashes": self.hashes.clone().unwrap_or_default(),
            "items": items, "early": BTreeMap::from_iter(early),
            "overlap": Cursor::unhashed(cursor.generation, LAST_SEQUENCE),
        })
    }
}
