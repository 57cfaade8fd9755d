//! What nodes say to each other. The transport states the wire version when it connects.

use crate::beat::Pulse;
use crate::repair::RepairMessage;
use crate::rewind::Numbering;
use quorate_consensus::message::{Body, Content};
use quorate_protocol::{Answer, NodeId, Reply, Request, ShardId, Unknown, Verified};
pub(crate) use quorate_shard::Vitals;
use quorate_shard::{Group, Postmark, StateHash};
use serde::{Deserialize, Serialize};

/// No frame is larger. Most are far smaller: one is closed once it passes a megabyte.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// Everything for one peer from one step.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) vitals: Vitals,
    pub(crate) pulse: Pulse,
    pub(crate) postmark: Postmark,
    pub(crate) numbering: Numbering,
    pub(crate) messages: Vec<Message>,
}

#[derive(Debug, thiserror::Error)]
#[error("a peer's frame cannot be read: {0}")]
pub struct FrameError(#[from] postcard::Error);

impl Frame {
    /// Appends the frame to `to`.
    pub fn encode(&self, to: &mut Vec<u8>) {
        *to = postcard::to_extend(self, std::mem::take(to)).expect("frames serialise");
    }

    /// Whether it forwards a client's request. Such a frame must not be delivered twice, or the
    /// request could take effect after it was refused.
    pub fn holds_request(&self) -> bool {
        self.messages.iter().any(|it| matches!(it, Message::Call { call: Call::Request(_), .. }))
    }

    pub(crate) fn brings_entries(&self) -> bool {
        self.messages.iter().any(|it| {
            let Message::Consensus { message, .. } = it else { return false };
            let Body::Append(append) = &message.body else { return false };
            matches!(&append.content, Content::Entries { entries, .. } if !entries.is_empty())
        })
    }

    /// Entries are copied out, so that a small one which a replica keeps pins no large buffer.
    pub fn decode(bytes: impl AsRef<[u8]>) -> Result<Self, FrameError> {
        Ok(postcard::from_bytes(bytes.as_ref())?)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    Consensus {
        group: Group,
        message: quorate_consensus::Message,
    },
    /// A forwarded request or its answer. In a large fleet it may pass through other nodes.
    Call {
        from: NodeId,
        to: NodeId,
        hops: u8,
        id: u64,
        call: Call,
    },
    Witness(Box<quorate_witness::Message>),
    /// The hash of the sender's checkpoint after an entry.
    StateHash {
        group: Group,
        hash: StateHash,
    },
    Ping,
    Pong,
    Repair(Box<RepairMessage>),
}

impl Message {
    /// No less than its encoding. Votes and their answers are too many to measure one by one.
    pub fn size(&self) -> usize {
        match self {
            Self::Call { call: Call::Request(it), .. } if matches!(**it, Request::Vote(_)) => 320,
            Self::Call { call: Call::Answer(Ok(Reply::Voted(_))), .. } => 64,
            _ => postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
                .expect("messages serialise"),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Call {
    Request(Verified),
    Answer(Answer),
    /// The node does not serve that shard now. Only the node where a request entered retries it.
    Declined {
        leader: Option<NodeId>,
        why: Unknown,
        /// The node had put the request in its log, while it led.
        in_doubt: bool,
    },
    /// Asks whether the node serves this shard.
    Probe(ShardId),
    /// It does, in this term. Other nodes keep quiet.
    Serving(ShardId, quorate_consensus::Term),
}
