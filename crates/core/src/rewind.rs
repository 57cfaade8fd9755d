//! Notices that this node was restored with its memory, from a snapshot of its virtual machine.
//!
//! Such a node keeps its start id and believes that it is sure, though it has forgotten votes and
//! entries. It cannot know by itself, but its peers have heard its future. So frames are numbered,
//! and each frame echoes the last number heard from its receiver. A node that is echoed a number
//! which it has not reached stops, and starts anew like any other.
//!
//! A plain count would not do: a restored node that is cut off for a while counts past the echo.
//! So the number's *lap* rises only when the peer has echoed the lap before.
//!
//! Followers have nothing to say to each other, yet a leader that alone had heard one could be
//! restored with it. So all the replicas of a shard greet each other every second. This cannot see
//! a restore to less than two seconds ago, or one that no running replica remembers.

use crate::Stop;
use crate::gaps::{Gaps, Tally};
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

pub(crate) const GREET_EVERY_MS: u64 = 1000;
/// The starts of one peer that are remembered. A snapshot may be of one before its last.
const KEPT_STARTS: usize = 8;

/// Numbers one frame among those that one start sends to one peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Number {
    start: u64,
    lap: u64,
    count: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Numbering {
    own: Number,
    echo: Option<Number>,
    tally: Tally,
}

pub(crate) struct Rewinds {
    start: u64,
    peers: BTreeMap<NodeId, Exchange>,
}

struct Exchange {
    sent: Number,
    /// The highest number from each start of the peer. The one that spoke last is in front.
    heard: VecDeque<Number>,
    gaps: Gaps,
}

impl Rewinds {
    pub fn new(start: u64) -> Self {
        Self { start, peers: BTreeMap::new() }
    }

    fn exchange(&mut self, peer: NodeId) -> &mut Exchange {
        let sent = Number { start: self.start, lap: 0, count: 0 };
        self.peers.entry(peer).or_insert(Exchange {
            sent,
            heard: VecDeque::new(),
            gaps: Gaps::default(),
        })
    }

    pub fn number(&mut self, to: NodeId) -> Numbering {
        let Exchange { sent, heard, gaps } = self.exchange(to);
        sent.count += 1;
        Numbering { own: *sent, echo: heard.front().copied(), tally: gaps.count_sent() }
    }

    pub fn shows_loss(&mut self, from: NodeId, numbering: Numbering) -> bool {
        self.exchange(from).gaps.hear(numbering.tally)
    }

    /// Whether this is the first frame of a peer's new start, where an earlier one was heard.
    pub fn has_restarted(&self, from: NodeId, numbering: Numbering) -> bool {
        let heard = self.peers.get(&from).map(|it| &it.heard).filter(|it| !it.is_empty());
        heard.is_some_and(|heard| heard.iter().all(|it| it.start != numbering.own.start))
    }

    /// Says whether the frame may be used. One from an old lap is very late, or comes from a restored
    /// node, which as a leader could write other entries in a term that it has already used.
    pub fn check(
        &mut self,
        from: NodeId,
        Numbering { own, echo, .. }: Numbering,
    ) -> Result<bool, Stop> {
        let Exchange { sent, heard, .. } = self.exchange(from);
        match echo.filter(|echo| echo.start == sent.start) {
            Some(echo) if echo > *sent => return Err(Stop::Rewound { peer: from }),
            Some(echo) if echo.lap == sent.lap => (sent.lap, sent.count) = (sent.lap + 1, 0),
            _ => {}
        }
        let known =
            heard.iter().position(|it| it.start == own.start).and_then(|at| heard.remove(at));
        let highest = known.map_or(own, |known| known.max(own));
        heard.push_front(highest);
        heard.truncate(KEPT_STARTS);
        Ok(own.lap + 1 >= highest.lap)
    }
}
