//! One signature for many acts of governance, each of which still verifies alone.
//!
//! A key signs the root of a Merkle tree over the messages, as RFC 6962 builds it. Each act carries
//! that signature with its own path to the root.

use crate::act::Act;
use crate::reader::{Reader, put_length};
use crate::signature::Envelope;
use crate::{Hash, Signature, SignatureError};
use sha2::{Digest, Sha256};

type Node = [u8; size_of::<Hash>()];

/// The tree over some messages.
pub struct Batch {
    /// The leaves first, and the root last. A node with no sibling moves up unchanged.
    levels: Vec<Vec<Node>>,
}

/// Why some messages make no batch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum BatchError {
    #[error("a batch holds 1 to 65,536 messages, not {0}")]
    Size(usize),
    #[error("{}", SignatureError::NotGovernance)]
    NotGovernance,
}

impl Batch {
    /// The messages of one batch. A path then has 16 hashes.
    pub const MAX_MESSAGES: usize = 1 << 16;

    /// Each message is that of a founding, a proposal, a vote on a proposal or a report.
    pub fn new(messages: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<Self, BatchError> {
        let leaves: Option<Vec<_>> = messages.into_iter().map(|it| leaf(it.as_ref())).collect();
        let leaves = leaves.ok_or(BatchError::NotGovernance)?;
        if !(1..=Self::MAX_MESSAGES).contains(&leaves.len()) {
            return Err(BatchError::Size(leaves.len()));
        }
        let join = |pair: &[Node]| pair.get(1).map_or(pair[0], |right| parent(&pair[0], right));
        let above = |it: &Vec<Node>| (it.len() > 1).then(|| it.chunks(2).map(join).collect());
        Ok(Self { levels: std::iter::successors(Some(leaves), above).collect() })
    }

    /// What a key signs in place of all the messages.
    pub fn message(&self) -> Vec<u8> {
        root_message(self.levels[0].len(), &self.levels[self.levels.len() - 1][0])
    }

    /// The signature of the message at `index`, given one over [`Self::message`].
    ///
    /// # Panics
    ///
    /// If there is no such message.
    pub fn signature_for(&self, index: usize, over_root: &Signature) -> Signature {
        let count = self.levels[0].len();
        assert!(index < count, "the batch has {count} messages");
        let sibling = |(height, place): (usize, usize)| self.levels[height][place ^ 1];
        let siblings = &Vec::from_iter(paired_places(count, index).map(sibling));
        let path = Some(Path { count, index, siblings });
        let envelope = Envelope { path, open: None, reason: None, ..over_root.parts() };
        envelope.around(over_root.bare()).expect("each of its parts is well formed")
    }
}

/// The way from one message up to the root.
#[derive(Clone, Copy)]
pub(crate) struct Path<'a> {
    count: usize,
    index: usize,
    siblings: &'a [Node],
}

impl<'a> Path<'a> {
    pub fn read(from: &mut Reader<'a>) -> Option<Self> {
        let count = from.length().filter(|count| *count <= Batch::MAX_MESSAGES)?;
        let index = from.length().filter(|index| *index < count)?;
        let hashes = from.length().filter(|it| *it == paired_places(count, index).count())?;
        Some(Self { count, index, siblings: from.raw(hashes * size_of::<Node>())?.as_chunks().0 })
    }

    pub fn write(self, to: &mut Vec<u8>) {
        [self.count, self.index, self.siblings.len()].into_iter().for_each(|it| put_length(it, to));
        to.extend(self.siblings.as_flattened());
    }

    /// What a key must have signed, for this path to show that it signed `message`.
    pub fn lead_from(self, message: &[u8]) -> Result<Vec<u8>, SignatureError> {
        let mut node = leaf(message).ok_or(SignatureError::NotGovernance)?;
        for ((_, place), sibling) in paired_places(self.count, self.index).zip(self.siblings) {
            node = if place % 2 == 0 { parent(&node, sibling) } else { parent(sibling, &node) };
        }
        Ok(root_message(self.count, &node))
    }
}

/// The height and the place of each node above leaf `index` that has a sibling, the leaf included.
fn paired_places(count: usize, index: usize) -> impl Iterator<Item = (usize, usize)> {
    let heights = 0..count.next_power_of_two().ilog2() as usize;
    let places = heights.map(move |height| (height, index >> height));
    places.filter(move |(height, place)| (place ^ 1) << height < count)
}

fn leaf(message: &[u8]) -> Option<Node> {
    Act::of(message).filter(Act::is_governance)?;
    Some(Sha256::new_with_prefix([0]).chain_update(message).finalize().into())
}

fn parent(left: &Node, right: &Node) -> Node {
    Sha256::new_with_prefix([1]).chain_update(left).chain_update(right).finalize().into()
}

fn root_message(count: usize, root: &Node) -> Vec<u8> {
    [&b"quorate/1/batch\0"[..], &(count as u64).to_be_bytes(), root].concat()
}
