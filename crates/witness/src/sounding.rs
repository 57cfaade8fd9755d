//! Soundings: learning that a sure majority can be reached, and nothing more.
//!
//! A sounding is relayed and shared like a [fallback read](crate::fallback). But it ends with its first
//! wave, for which nobody syncs, so it takes no longer while the ledger changes. And any number may be under way, so
//! the answers come as often as the questions, however far they travel. A silence between two of them is an outage,
//! or else the fault of a node on their [`Way`]. The asker then takes another.

use std::collections::{BTreeMap, VecDeque};

use quorate_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fallback::{longest_refresh_ms, round_gap_ms};
use crate::ledger::Rank;
use crate::message::{Ask, Topic};
use crate::poll::Poll;
use crate::relay::overlay::Overlay;
use crate::relay::peers::Peers;
use crate::relay::questions::Questions;
use crate::{Event, Token};

/// Which node takes a sounding for everybody, by its position in the overlay.
///
/// A question stays within the outermost block of its end, so the ways to the two ends of the overlay share no relay.
/// A wave enters each other block at its origin's offset, so those of two adjacent nodes enter by different relays.
/// Whichever node is at fault, one of these ways therefore does without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Way {
    First,
    Last,
    Second,
    LastButOne,
}

impl Way {
    pub const ALL: [Self; 4] = [Self::First, Self::Last, Self::Second, Self::LastButOne];

    pub fn after(detours: u32) -> Self {
        Self::ALL[detours as usize % Self::ALL.len()]
    }

    pub fn end(self, overlay: &Overlay) -> u32 {
        let last = overlay.len().saturating_sub(1);
        match self {
            Self::First => 0,
            Self::Last => last,
            Self::Second => last.min(1),
            Self::LastButOne => last.saturating_sub(1),
        }
    }
}

/// The soundings that this node's host is waiting for, each with its deadline.
#[derive(Default)]
pub(crate) struct Soundings(BTreeMap<Token, (ShardId, u64)>);

impl Soundings {
    pub fn start(
        &mut self,
        cx: &mut Context,
        questions: &mut Questions,
        shard: ShardId,
        way: Way,
    ) -> Token {
        let token = Token(cx.peers.issue_ticket().serial);
        questions.ask(Topic::Sounding(shard, way), token.0);
        self.0.insert(token, (shard, cx.now + longest_refresh_ms(cx)));
        token
    }

    /// Takes the answer to question `serial`, which ends the soundings that began before that was sent.
    pub fn handle_answer(&mut self, cx: &mut Context, shard: ShardId, serial: u64) {
        let ended = self.0.extract_if(..Token(serial), |_, (of, _)| *of == shard);
        cx.events.extend(ended.map(|(token, _)| Event::Sounded { token, was_answered: true }));
    }

    pub fn advance(&mut self, cx: &mut Context, questions: &mut Questions) {
        let late = Vec::from_iter(self.0.extract_if(.., |_, (_, deadline)| *deadline <= cx.now));
        for (token, (shard, _)) in late {
            if !self.0.values().any(|(other, _)| *other == shard) {
                Way::ALL
                    .into_iter()
                    .for_each(|way| questions.withdraw(Topic::Sounding(shard, way)));
            }
            cx.events.push_back(Event::Sounded { token, was_answered: false });
        }
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.0.values().map(|(_, deadline)| *deadline).min()
    }
}

/// The soundings that this node takes, for whoever asked.
#[derive(Default)]
pub(crate) struct Sounder {
    /// Each shard with the serial of the question that its sounding will answer.
    queued: BTreeMap<ShardId, u64>,
    /// The oldest is first.
    rounds: VecDeque<Round>,
    next_round: u64,
    /// The way that new rounds go. See [`Poll::after_stalls`].
    stalls: u32,
    /// When this node was first asked since it last heard a majority.
    unheard_since: Option<u64>,
}

struct Round {
    shards: BTreeMap<ShardId, u64>,
    poll: Poll,
    started: u64,
    was_heard: bool,
}

impl Sounder {
    pub fn enqueue(&mut self, now: u64, shard: ShardId, serial: u64) {
        self.queued.insert(shard, serial);
        self.unheard_since.get_or_insert(now);
    }

    /// Whether a sounding is overdue. This node may hear no majority, though its neighbours do.
    pub fn is_stalled(&self, now: u64, peers: &Peers) -> bool {
        self.unheard_since.is_some_and(|since| now >= since + peers.backoff(0))
    }

    /// Returns the soundings that have ended, each as its shard and the serial of its question.
    pub fn advance(&mut self, cx: &mut Context) -> Vec<(ShardId, u64)> {
        if !self.queued.is_empty() && cx.now >= self.next_round {
            let shards = std::mem::take(&mut self.queued);
            let ask = Ask::Read(shards.keys().map(|&shard| (shard, Rank::HIGHEST)).collect());
            let poll = Poll::after_stalls(ask, self.stalls);
            self.rounds.push_back(Round { shards, poll, started: cx.now, was_heard: false });
            self.next_round = cx.now + round_gap_ms(cx);
        }
        let mut ended = Vec::new();
        for Round { shards, poll, was_heard, .. } in &mut self.rounds {
            ended.extend(shards.extract_if(.., |&shard, _| {
                let length = cx.ledgers.get(shard).accepted.head.length;
                let is_sure = poll.has_sure_majority(cx, shard, length);
                *was_heard |= is_sure;
                is_sure
            }));
        }
        self.unheard_since.take_if(|_| !ended.is_empty());
        // A question that is still open is put again, so no round needs to outlast its second try.
        self.rounds.retain_mut(|round| {
            let is_over = round.shards.is_empty() || cx.now >= round.ends_at(&cx.peers);
            if is_over {
                round.poll.release(cx);
                self.stalls = self.stalls.max(round.poll.stalls() + u32::from(!round.was_heard));
            }
            !is_over
        });
        ended
    }

    pub fn next_deadline(&self, peers: &Peers) -> Option<u64> {
        let next_round = (!self.queued.is_empty()).then_some(self.next_round);
        next_round.into_iter().chain(self.rounds.front().map(|it| it.ends_at(peers))).min()
    }
}

impl Round {
    fn ends_at(&self, peers: &Peers) -> u64 {
        self.started + peers.backoff(0) + peers.backoff(1)
    }
}
