//! The highest start known of each node, and how the news of them reaches a peer.
//!
//! No frame may be used before all the news that its sender had. A little news is repeated in every frame
//! until one is echoed. But when a fleet boots, that would put the whole roster in each frame to a slow
//! peer, and make it slower. So much news goes once, in a chain of *instalments*. A receiver that has
//! missed one refuses the next, and is then told again all that it has not echoed.

use super::Number;
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// More news than this goes in instalments.
const MOST_REPEATED_STARTS: u64 = 8;
/// A chain begins anew after this many, for a peer whose refusal cannot be heard.
const MOST_INSTALMENTS: u32 = 256;

/// The highest start known of each node. Each has a *serial*, in the order in which they were learnt.
#[derive(Default)]
pub(super) struct Starts {
    /// The start, and its serial.
    by_node: BTreeMap<NodeId, (u64, u64)>,
    by_serial: BTreeMap<u64, (NodeId, u64)>,
    /// A hash of all that was learnt. A restored process uses serials again, so they cannot link a chain.
    digest: u64,
}

impl Starts {
    pub fn of(&self, node: NodeId) -> u64 {
        self.by_node.get(&node).map_or(0, |(start, _)| *start)
    }

    /// Says whether it is news.
    pub fn learn(&mut self, node: NodeId, start: u64) -> bool {
        let is_news = start > self.of(node);
        if is_news {
            let serial = self.last_serial() + 1;
            let words = [self.digest, node.into(), start].map(u64::to_le_bytes);
            self.digest = xxh3_64(words.as_flattened());
            self.by_serial.insert(serial, (node, start));
            if let Some((_, old)) = self.by_node.insert(node, (start, serial)) {
                self.by_serial.remove(&old);
            }
        }
        is_news
    }

    /// All that came after `serial`, but for the start of the receiver.
    pub fn after(&self, serial: u64, receiver: NodeId) -> Vec<(NodeId, u64)> {
        let news = self.by_serial.range(serial + 1..).map(|(_, news)| *news);
        news.filter(|(node, _)| *node != receiver).collect()
    }

    fn last_serial(&self) -> u64 {
        self.by_serial.last_key_value().map_or(0, |(serial, _)| *serial)
    }
}

/// What a frame tells of starts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct News {
    pub starts: Vec<(NodeId, u64)>,
    /// Absent if the frame has all that its receiver has not echoed, and no later one builds on it.
    pub instalment: Option<Instalment>,
    /// The receiver's last frame, if that was refused for want of an instalment.
    refused: Option<Number>,
}

/// Where one piece of a long list of news begins and ends. Both fields are digests.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Instalment {
    /// What the receiver must know already. The first of a chain has none.
    after: Option<u64>,
    up_to: u64,
}

/// The instalments so far: the frame of the first, and where the last one ended.
#[derive(Clone, Copy)]
struct Chain {
    first: Number,
    length: u32,
    serial: u64,
    digest: u64,
}

/// What one start of a peer has been told.
#[derive(Default)]
pub(super) struct Told {
    /// The peer has echoed the news up to this serial.
    echoed: u64,
    /// The peer will have the news up to this serial, once it echoes that frame.
    awaited: Option<(Number, u64)>,
    chain: Option<Chain>,
}

impl Told {
    /// The news for the frame with that number.
    pub fn next(&mut self, starts: &Starts, to: NodeId, frame: Number, heard: &Heard) -> News {
        let (serial, digest) = (starts.last_serial(), starts.digest);
        if serial > self.echoed {
            self.awaited.get_or_insert((frame, serial));
        }
        let is_much = serial > self.echoed + MOST_REPEATED_STARTS;
        let before = self.chain.filter(|it| is_much && it.length < MOST_INSTALMENTS);
        let (first, length) = before.map_or((frame, 1), |it| (it.first, it.length + 1));
        self.chain = is_much.then_some(Chain { first, length, serial, digest });
        let after = before.map(|it| it.digest);
        News {
            starts: starts.after(before.map_or(self.echoed, |it| it.serial), to),
            instalment: is_much.then_some(Instalment { after, up_to: digest }),
            refused: heard.refused,
        }
    }

    /// News that needs no other frame.
    pub fn whole(&self, starts: &Starts, to: NodeId) -> News {
        News { starts: starts.after(self.echoed, to), instalment: None, refused: None }
    }

    /// Takes what a frame of the peer says of those that it was sent.
    pub fn handle_reply(&mut self, echo: Number, news: &News) {
        if let Some((_, serial)) = self.awaited.take_if(|(frame, _)| *frame <= echo) {
            self.echoed = serial;
        }
        self.chain.take_if(|it| news.refused >= Some(it.first));
    }
}

/// How far a peer's instalments have come.
#[derive(Default)]
pub(super) struct Heard {
    up_to: Option<u64>,
    /// The peer's last frame, if that came after a gap.
    pub refused: Option<Number>,
}

impl Heard {
    /// Says whether all the news before this frame's has come.
    pub fn follow(&mut self, frame: Number, news: &News) -> bool {
        let fits = |it: &Instalment| {
            it.after.is_none() || [it.after, Some(it.up_to)].contains(&self.up_to)
        };
        let follows = news.instalment.as_ref().is_none_or(fits);
        self.up_to = news.instalment.filter(fits).map(|it| it.up_to).or(self.up_to);
        self.refused = (!follows).then_some(frame);
        follows
    }
}
