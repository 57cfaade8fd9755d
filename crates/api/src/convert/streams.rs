//! Writes invitations and endings straight from the protocol's types.
//!
//! Prost's messages own their bytes, so a certificate took some thirty allocations on its way out.

use super::Wire;
use crate::pb;
use prost::Message;
use prost::encoding::{WireType, encode_varint, encoded_len_varint};
use quorate_protocol::stream::{Ending, Invitation, Notice, Outcomes, Proof};
use quorate_protocol::{Endorsement, NodeId, Open, Signed, Terms};

/// The bytes of a `Notice`.
pub fn encode_notice(notice: &Notice) -> Vec<u8> {
    let Notice::Decision(invitation) = notice else {
        return Wire::<pb::Notice>::to_wire(notice).encode_to_vec();
    };
    let Invitation { id, open, epoch, epoch_hash, opened_ms } = &**invitation;
    let mut bytes = Vec::with_capacity(384 + open.body.payload.0.len());
    Fields(&mut bytes).message(2, |to| {
        to.bytes(1, &id.0);
        to.open(2, open);
        to.number(3, *epoch);
        to.bytes(4, &epoch_hash.0);
        to.number(5, *opened_ms);
    });
    bytes
}

/// Appends an encoded `Notice` to a `NoticeBatch`.
#[inline]
pub fn batch_notice(notice: &[u8], to: &mut Vec<u8>) {
    Fields(to).bytes(1, notice);
}

/// How many bytes [`batch_notice`] appends.
#[inline]
pub fn batched_notice_bytes(notice: &[u8]) -> usize {
    1 + encoded_len_varint(notice.len() as u64) + notice.len()
}

/// Appends a `Response` of a batch.
pub(crate) fn write_outcomes(tag: u32, served_by: NodeId, page: &Outcomes, to: &mut Vec<u8>) {
    let (withheld, signature) = (page.withheld.clone(), page.signature.clone());
    let head: pb::Outcomes =
        Outcomes { endings: Vec::new(), withheld, signature, ..*page }.to_wire();
    let votes = page.endings.iter().flat_map(|it| &it.proof).map(|it| 6 + it.approvals.len());
    to.reserve(128 * (page.endings.len() + votes.sum::<usize>()));
    let outcomes = |to: &mut Fields| {
        head.encode_raw(to.0);
        page.endings.iter().for_each(|ending| to.ending(3, ending));
    };
    Fields(to).message(1, |to| {
        to.number(1, tag.into());
        to.number(2, served_by.into());
        to.message(3, |to| to.message(20, outcomes));
    });
}

struct Fields<'a>(&'a mut Vec<u8>);

impl Fields<'_> {
    /// Most are of one byte, and known when this is compiled.
    #[inline(always)]
    fn varint(&mut self, value: u64) {
        match value {
            ..128 => self.0.push(value as u8),
            _ => encode_varint(value, self.0),
        }
    }

    #[inline(always)]
    fn key(&mut self, field: u32, kind: WireType) {
        self.varint((field << 3 | kind as u32).into());
    }

    #[inline(always)]
    fn number(&mut self, field: u32, value: u64) {
        if value != 0 {
            self.key(field, WireType::Varint);
            self.varint(value);
        }
    }

    #[inline(always)]
    fn head(&mut self, field: u32, length: usize) {
        self.key(field, WireType::LengthDelimited);
        self.varint(length as u64);
    }

    #[inline(always)]
    fn bytes(&mut self, field: u32, value: &[u8]) {
        self.head(field, value.len());
        self.0.extend_from_slice(value);
    }

    /// Leaves two bytes for the length, and moves the message if that was wrong.
    fn message(&mut self, field: u32, write: impl FnOnce(&mut Self)) {
        self.key(field, WireType::LengthDelimited);
        self.0.extend_from_slice(&[0; 2]);
        let start = self.0.len();
        write(self);
        let length = (self.0.len() - start) as u64;
        let mut varint = [0; 10];
        encode_varint(length, &mut &mut varint[..]);
        match &varint[..encoded_len_varint(length)] {
            two @ [_, _] => self.0[start - 2..start].copy_from_slice(two),
            other => drop(self.0.splice(start - 2..start, other.iter().copied())),
        }
    }

    /// The same for one that never has 128 bytes.
    fn short_message(&mut self, field: u32, write: impl FnOnce(&mut Self)) {
        self.head(field, 0);
        let start = self.0.len();
        write(self);
        self.0[start - 1] = i8::try_from(self.0.len() - start).expect("it is short") as u8;
    }

    fn open(&mut self, field: u32, Signed { body, signature }: &Signed<Open>) {
        let Open { committee, genesis, opener, terms, payload, reference, rule } = body;
        let Terms { generation, generation_id, nonce, submit_by_ms, deadline_ms } = *terms;
        self.message(field, |to| {
            to.message(1, |to| {
                to.bytes(1, committee.as_bytes());
                to.bytes(2, &genesis.0);
                to.bytes(3, opener.as_bytes());
                to.short_message(4, |to| {
                    to.number(1, generation.into());
                    to.bytes(2, &nonce.0);
                    to.number(3, submit_by_ms);
                    to.number(4, deadline_ms);
                    generation_id.iter().for_each(|id| to.bytes(5, &id.0));
                });
                to.bytes(5, &payload.0);
                reference.iter().for_each(|it| to.bytes(6, it.as_str().as_bytes()));
                rule.iter().for_each(|it| to.bytes(7, it.as_str().as_bytes()));
            });
            to.bytes(2, signature.as_bytes());
        });
    }

    fn endorsements(&mut self, field: u32, all: &[Endorsement]) {
        for Endorsement { key, signature } in all {
            match (key.as_bytes(), signature.as_bytes()) {
                // With the usual lengths known, the copies need no calls.
                (key, signature) if (key.len(), signature.len()) == (32, 64) => {
                    self.endorsement(field, &key[..32], &signature[..64])
                }
                (key, signature) => self.endorsement(field, key, signature),
            }
        }
    }

    #[inline(always)]
    fn endorsement(&mut self, field: u32, key: &[u8], signature: &[u8]) {
        let length = signature.len();
        self.head(field, 3 + key.len() + encoded_len_varint(length as u64) + length);
        self.bytes(1, key);
        self.bytes(2, signature);
    }

    fn ending(&mut self, field: u32, ending: &Ending) {
        let Ending { number, committee, id, tally, opened_ms, proof } = ending;
        self.message(field, |to| {
            to.number(1, *number);
            to.bytes(2, committee.as_bytes());
            to.bytes(3, &id.0);
            prost::encoding::message::encode(4, &Wire::<pb::Tally>::to_wire(tally), to.0);
            to.number(5, *opened_ms);
            if let Some(Proof { open, approvals, rejections, withdrawal, receipt, voted_ms }) =
                proof
            {
                to.message(6, |to| {
                    to.open(1, open);
                    to.endorsements(2, approvals);
                    to.endorsements(3, rejections);
                    to.endorsements(4, withdrawal.as_slice());
                    to.endorsements(5, std::slice::from_ref(receipt));
                    prost::encoding::uint64::encode_packed(6, voted_ms, to.0);
                });
            }
        });
    }
}
