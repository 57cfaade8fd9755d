//! Notices a process that has forgotten what its node has said: one that was restored with its memory,
//! or that woke after its node was started elsewhere, or that runs beside a copy of itself.
//!
//! Such a process believes that it is sure. It cannot know better by itself, but its peers have heard its
//! future. So frames are numbered, and each frame echoes the highest number known of its receiver. A
//! process that is echoed a number which it has not reached stops, and starts anew like any other.
//!
//! Numbers begin with their *start*, and only a node's highest start is heard. Each frame passes on the
//! starts that its receiver may not know. A start counts only after a marker, and the news of it travels
//! with that marker, so every quorum has a replica that refuses the earlier ones.
//!
//! Within a start a plain count would not do: a restored node that is cut off for a while counts past the echo.
//! So the number's *lap* rises only when the peer has echoed the lap before.
//!
//! Followers have nothing to say to each other, yet a leader that alone had heard one could be
//! restored with it. So all the replicas of a shard greet each other every second. This cannot see
//! a restore to less than two seconds ago, or one that no running replica remembers.

use crate::gaps::{Gaps, Tally};
use crate::{Now, Stop};
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const GREET_EVERY_MS: u64 = 1000;
/// A start's low bits are random, so that two copies differ. The rest are its time of day, which
/// nearly always puts it above the last. If not, that costs another start.
const RANDOM_BITS: u32 = 20;
const RANDOM_MASK: u64 = (1 << RANDOM_BITS) - 1;

/// Numbers one frame among those that one node sends to one peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Number {
    start: u64,
    lap: u64,
    count: u64,
}

impl Number {
    fn first_of(start: u64) -> Self {
        Self { start, ..Self::default() }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Numbering {
    own: Number,
    echo: Number,
    /// The highest starts of other nodes, unless the receiver has echoed a frame that had them.
    starts: Vec<(NodeId, u64)>,
    tally: Tally,
}

pub(crate) struct Rewinds {
    start: u64,
    /// The highest start of this node that any peer has echoed.
    echoed: u64,
    starts: Starts,
    peers: BTreeMap<NodeId, Exchange>,
}

/// The highest start known of each other node, numbered in the order in which they were learnt.
#[derive(Default)]
struct Starts {
    serials: BTreeMap<NodeId, u64>,
    news: BTreeMap<u64, (NodeId, u64)>,
}

impl Starts {
    fn of(&self, node: NodeId) -> u64 {
        self.serials.get(&node).map_or(0, |serial| self.news[serial].1)
    }

    fn last_serial(&self) -> u64 {
        self.news.last_key_value().map_or(0, |(serial, _)| *serial)
    }

    /// Says whether it is news.
    fn learn(&mut self, node: NodeId, start: u64) -> bool {
        let (is_news, serial) = (start > self.of(node), self.last_serial() + 1);
        if is_news {
            self.news.insert(serial, (node, start));
            self.serials.insert(node, serial).and_then(|old| self.news.remove(&old));
        }
        is_news
    }
}

#[derive(Default)]
struct Exchange {
    sent: Number,
    heard: Number,
    /// The peer's present start has the news up to this serial.
    told: u64,
    /// It will have them up to this one, once it echoes that frame.
    telling: Option<(Number, u64)>,
    gaps: Gaps,
}

impl Rewinds {
    pub fn new(random: u64) -> Self {
        let (starts, peers) = Default::default();
        Self { start: random & RANDOM_MASK, echoed: 0, starts, peers }
    }

    /// Puts this start above those that began earlier by the same clock.
    pub fn follow_clock(&mut self, now: Now) {
        self.follow(now.wall_ms.saturating_mul(1 << RANDOM_BITS));
    }

    /// Puts this start above `last`. It must come before the first frame.
    pub fn follow(&mut self, last: u64) {
        let next = (last | RANDOM_MASK).saturating_add(1) | self.start & RANDOM_MASK;
        self.start = self.start.max(next);
    }

    pub fn highest_start(&self) -> u64 {
        self.start.max(self.echoed)
    }

    pub fn number(&mut self, to: NodeId) -> Numbering {
        let Exchange { sent, heard, told, telling, gaps } = self.peers.entry(to).or_default();
        (sent.start, sent.count) = (self.start, sent.count + 1);
        let news = self.starts.news.range(*told + 1..).map(|(_, news)| *news);
        if self.starts.last_serial() > *told {
            telling.get_or_insert((*sent, self.starts.last_serial()));
        }
        Numbering {
            own: *sent,
            echo: Number::first_of(self.starts.of(to)).max(*heard),
            starts: news.filter(|(node, _)| *node != to).collect(),
            tally: gaps.count_sent(),
        }
    }

    pub fn shows_loss(&mut self, from: NodeId, numbering: &Numbering) -> bool {
        self.peers.entry(from).or_default().gaps.hear(numbering.tally)
    }

    /// Whether this is the first frame of a peer's new start, where an earlier one was heard.
    pub fn has_restarted(&self, from: NodeId, numbering: &Numbering) -> bool {
        self.peers.get(&from).is_some_and(|it| (1..numbering.own.start).contains(&it.heard.start))
    }

    /// Says whether the frame may be used. One from an earlier start or an old lap is very late, or comes
    /// from a process that has forgotten, which as a leader could write other entries in a term that it has used.
    pub fn check(&mut self, from: NodeId, numbering: &Numbering) -> Result<bool, Stop> {
        let &Numbering { own, echo, ref starts, .. } = numbering;
        for &(node, start) in starts.iter().chain([&(from, own.start)]) {
            if self.starts.learn(node, start)
                && let Some(exchange) = self.peers.get_mut(&node)
            {
                (exchange.told, exchange.telling) = (0, None);
            }
        }
        let Exchange { sent, heard, told, telling, .. } = self.peers.entry(from).or_default();
        (sent.start, *heard, self.echoed) =
            (self.start, own.max(*heard), echo.start.max(self.echoed));
        if echo > *sent {
            return Err(Stop::Rewound { peer: from });
        } else if own.start < self.starts.of(from) {
            return Ok(false);
        }
        if let Some((_, serial)) = telling.take_if(|(frame, _)| *frame <= echo) {
            *told = serial;
        }
        if (echo.start, echo.lap) == (sent.start, sent.lap) {
            (sent.lap, sent.count) = (sent.lap + 1, 0);
        }
        Ok(own.lap + 1 >= heard.lap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn started_at(wall_ms: u64) -> Rewinds {
        let mut rewinds = Rewinds::new(7);
        rewinds.follow_clock(Now { wall_ms, monotonic_ms: 0, micros: 0 });
        rewinds
    }

    #[test]
    fn news_of_a_start_is_repeated_until_it_is_echoed_and_again_for_each_new_start() {
        let (mut leader, mut follower) = (started_at(10), started_at(10));
        let (mut old, mut new) = (started_at(10), started_at(20));
        assert!(leader.check(2, &new.number(0)).unwrap());
        for follower_start in [30, 40] {
            assert!(leader.check(1, &follower.number(0)).unwrap());
            let _lost = leader.number(1);
            assert!(follower.check(0, &leader.number(1)).unwrap());
            assert!(!follower.check(2, &old.number(1)).unwrap());
            assert!(leader.check(1, &follower.number(0)).unwrap());
            assert_eq!(leader.number(1).starts, []);
            assert!(old.check(1, &follower.number(2)).is_err());
            follower = started_at(follower_start);
        }
        let mut next = started_at(5);
        next.follow(old.highest_start());
        assert!(leader.check(2, &next.number(0)).unwrap());
    }
}
