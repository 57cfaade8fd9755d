//! Keeps large answers from filling the link to a peer.
//!
//! A small read can have an answer of 100 KB, and a link whose queue is full drops whole frames, with
//! everyone's entries and votes in them. So only a window of large answers is on its way to each peer,
//! and the rest wait here while small messages pass them. Every frame echoes the last that its sender
//! has read, which is what moves the window.
//!
//! An answer does not say whose it is. But a flood is of one size, so answers take turns by size.

use crate::frame::{Call, Message};
use crate::outbox::Outbox;
use quorate_protocol::{NodeId, Unknown};
use quorate_shard::Peers;
use std::collections::{BTreeMap, VecDeque};

/// Smaller answers are about the size of their requests, which their node has bounded.
const LARGE_BYTES: usize = 1 << 10;
/// The large answers that may be on their way to one peer, which take a gigabit link 17 ms. Frames of one millisecond
/// share an echo, so twice this may be out.
const WINDOW_BYTES: usize = 2 << 20;
/// The most that is held back for all peers together. Past this, the size that holds most is answered `busy`.
const MOST_HELD_BYTES: usize = 16 << 20;
/// What has had no echo for so long is taken for lost.
const LOST_AFTER_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Bulk {
    links: BTreeMap<NodeId, Link>,
    held_bytes: usize,
}

#[derive(Default)]
struct Link {
    /// When each answer in the window left, and its bytes.
    sent: VecDeque<(u64, usize)>,
    sent_bytes: usize,
    /// The answers that are held back, in lines by the logarithm of their size. No line is empty.
    lines: BTreeMap<u32, Line>,
    last_served: u32,
}

/// An answer, after its bytes.
type Held = (usize, Message);

#[derive(Default)]
struct Line {
    answers: VecDeque<Held>,
    bytes: usize,
}

impl Bulk {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Takes any call on its way to `hop`.
    pub fn send(&mut self, now: u64, hop: NodeId, message: Message, outbox: &mut Outbox) {
        let is_answer =
            matches!(message, Message::Call { call: Call::Answer(Ok(_)) | Call::Answers(..), .. });
        if is_answer && outbox.absorb(hop, &message) {
            return;
        }
        let bytes = if is_answer { message.size() } else { 0 };
        if bytes < LARGE_BYTES {
            return outbox.send(hop, message);
        }
        let link = self.links.entry(hop).or_default();
        if link.lines.is_empty() && link.sent_bytes < WINDOW_BYTES {
            return link.send(now, hop, bytes, message, outbox);
        }
        let line = link.lines.entry(bytes.ilog2()).or_default();
        if !line.answers.back_mut().is_some_and(|(_, last)| last.absorb(&message)) {
            line.answers.push_back((bytes, message));
            line.bytes += bytes;
            self.held_bytes += bytes;
        }
        while self.held_bytes > MOST_HELD_BYTES {
            self.shed(outbox);
        }
    }

    fn shed(&mut self, outbox: &mut Outbox) {
        let lines = self.links.iter().flat_map(|(hop, link)| {
            link.lines.iter().map(move |(size, line)| (line.bytes, *hop, *size))
        });
        let (_, hop, size) = lines.max().expect("what is held is in a line");
        let link = self.links.get_mut(&hop).expect("it was just found");
        let (bytes, message) = link.take(size, VecDeque::pop_back);
        self.held_bytes -= bytes;
        let Message::Call { from, to, hops, id, call } = message else { return };
        let busy = Err(Unknown::Busy.into());
        let call = match call {
            Call::Answers(_, others) => Call::Answers(busy, others),
            _ => Call::Answer(busy),
        };
        outbox.send(hop, Message::Call { from, to, hops, id, call });
    }

    /// Sends what the windows have room for. Call it in every step.
    pub fn advance(&mut self, now: u64, peers: &Peers, outbox: &mut Outbox) {
        self.links.retain(|&hop, link| {
            let gone_by = peers.reached_at(hop).max(now.checked_sub(LOST_AFTER_MS));
            while let Some((_, bytes)) = link.sent.pop_front_if(|(at, _)| Some(*at) <= gone_by) {
                link.sent_bytes -= bytes;
            }
            while link.sent_bytes < WINDOW_BYTES
                && let Some((&size, _)) =
                    link.lines.range(link.last_served + 1..).next().or(link.lines.first_key_value())
            {
                let (bytes, message) = link.take(size, VecDeque::pop_front);
                self.held_bytes -= bytes;
                link.last_served = size;
                link.send(now, hop, bytes, message, outbox);
            }
            !link.sent.is_empty()
        });
    }
}

impl Link {
    fn send(&mut self, now: u64, hop: NodeId, bytes: usize, answer: Message, outbox: &mut Outbox) {
        outbox.send(hop, answer);
        self.sent.push_back((now, bytes));
        self.sent_bytes += bytes;
        if self.sent_bytes >= WINDOW_BYTES {
            // The peer may have nothing else to say, and its echo is needed.
            outbox.send(hop, Message::Ping);
        }
    }

    fn take(&mut self, size: u32, pop: fn(&mut VecDeque<Held>) -> Option<Held>) -> Held {
        let line = self.lines.get_mut(&size).expect("the line of a held answer");
        let (bytes, message) = pop(&mut line.answers).expect("no line is empty");
        line.bytes -= bytes;
        if line.answers.is_empty() {
            self.lines.remove(&size);
        }
        (bytes, message)
    }
}
