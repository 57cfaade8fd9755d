//! Collects a decision's request and signatures from the log.
//!
//! A decision's votes stand in a dozen entries, each shared with hundreds of other decisions. So a
//! reader of many decisions keeps an [`Evidence`], and each entry is read and indexed once.

use super::batch::Batch;
use super::decision::Decision;
use super::lookup::ArchiveReader;
use super::stored::Logged;
use super::v1::{BatchV1, CommandV1};
use super::votes::{MARK_BITS, Mark};
use super::{LogIndex, Serial};
use bytes::Bytes;
use foldhash::HashMap;
use quorate_crypto::Signature;
use quorate_protocol::proof::Certificate;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::stream::Proof;
use quorate_protocol::{Choice, Endorsement, Epoch, Failure, Open, Payload, Signed, Terms};
use std::sync::Arc;

/// Three seconds of the busiest shard's log. A sweep usually keeps it far smaller.
const MAX_BYTES: usize = 256 << 20;

/// Committed entries that have been read lately.
#[derive(Default)]
pub(super) struct Evidence {
    entries: HashMap<LogIndex, Kept>,
    bytes: usize,
}

struct Kept {
    entry: Entry,
    bytes: usize,
    is_in_use: bool,
}

enum Entry {
    V1(BatchV1),
    /// The batch has lost its votes to `votes`, which is sorted, and gives the place of each signature.
    V2 {
        batch: Batch,
        votes: Vec<(u64, u32)>,
        signatures: Bytes,
        opens: Bytes,
    },
}

fn vote_key(decision: Serial, mark: Mark) -> u64 {
    decision.0 << MARK_BITS | u64::from(mark.pack())
}

impl Entry {
    fn read(index: LogIndex, archive: &impl ArchiveReader) -> Result<(Self, usize), Failure> {
        let data = archive.entry(index)?;
        let entry = match Logged::decode(&data).map_err(|why| archive.unreadable(why))? {
            Logged::V1(batch) => Self::V1(batch),
            Logged::V2(mut batch, evidence) => {
                let effects = std::mem::take(&mut batch.votes).into_iter();
                let mut votes =
                    Vec::from_iter(effects.map(|it| vote_key(it.decision, it.mark)).zip(0..));
                votes.sort_unstable();
                let mut opens = data.slice_ref(evidence);
                let signatures =
                    opens.split_to(opens.len().min(votes.len() * size_of::<Signature>()));
                Self::V2 { batch, votes, signatures, opens }
            }
        };
        Ok((entry, data.len()))
    }

    fn open_of(&self, decision: &Decision, captured: &Epoch) -> Option<Signed<Open>> {
        let id = decision.id;
        match self {
            Self::V1(batch) => batch.commands.iter().find_map(|command| match command {
                CommandV1::Open(open) if open.body.id() == id => Some(Signed::clone(open)),
                _ => None,
            }),
            Self::V2 { batch, opens, .. } => {
                let evidence = batch.evidence_of(&id, opens)?;
                let terms = Terms {
                    generation: id.generation(),
                    nonce: evidence.nonce,
                    submit_by_ms: id.submit_by_ms(),
                    deadline_ms: decision.deadline_ms,
                };
                let body = Open {
                    committee: captured.committee(),
                    genesis: captured.genesis(),
                    opener: captured.members()[usize::from(decision.opener)].key,
                    terms,
                    payload: Payload(evidence.payload.to_vec().into()),
                };
                (body.id() == id).then_some(Signed { body, signature: evidence.signature })
            }
        }
    }

    fn signature_of(&self, decision: Serial, mark: Mark) -> Option<Signature> {
        match self {
            Self::V1(batch) => batch.commands.iter().find_map(|command| match command {
                CommandV1::Vote(it, signature) if (it.decision, it.mark) == (decision, mark) => {
                    Some(*signature)
                }
                _ => None,
            }),
            Self::V2 { votes, signatures, .. } => {
                let key = vote_key(decision, mark);
                let first = votes.get(votes.partition_point(|(each, _)| *each < key));
                let (_, nth) = first.filter(|(each, _)| *each == key)?;
                signatures.as_chunks().0.get(*nth as usize).copied().map(Signature)
            }
        }
    }
}

impl Evidence {
    fn search<T>(
        &mut self,
        index: LogIndex,
        archive: &impl ArchiveReader,
        search: impl FnOnce(&Entry) -> Option<T>,
    ) -> Result<T, Failure> {
        if !self.entries.contains_key(&index) {
            if self.bytes > MAX_BYTES {
                *self = Self::default();
            }
            let (entry, bytes) = Entry::read(index, archive)?;
            self.bytes += bytes;
            self.entries.insert(index, Kept { entry, bytes, is_in_use: true });
        }
        let kept = self.entries.get_mut(&index).expect("it was just read");
        kept.is_in_use = true;
        let absent =
            Unreadable::Inconsistent("an entry lacks a signature that a decision places there");
        search(&kept.entry).ok_or_else(|| archive.unreadable(absent))
    }

    /// Drops what has not been used since the last sweep.
    pub fn sweep(&mut self) {
        self.entries.retain(|_, kept| std::mem::take(&mut kept.is_in_use));
        self.bytes = self.entries.values().map(|kept| kept.bytes).sum();
    }

    pub fn open_of(
        &mut self,
        decision: &Decision,
        captured: &Epoch,
        archive: &impl ArchiveReader,
    ) -> Result<Signed<Open>, Failure> {
        decision.check_seats(captured).map_err(|why| archive.unreadable(why))?;
        self.search(decision.opened_at, archive, |entry| entry.open_of(decision, captured))
    }

    pub fn signed_by_members(
        &mut self,
        decision: &Decision,
        captured: &Epoch,
        archive: &impl ArchiveReader,
    ) -> Result<Collected, Failure> {
        let open = self.open_of(decision, captured, archive)?;
        let (mut approvals, mut rejections, mut withdrawal) = (Vec::new(), Vec::new(), None);
        approvals.reserve_exact(captured.members().len().min(decision.approvals as usize));
        for (mark, offset) in decision.votes.iter() {
            let find = |entry: &Entry| entry.signature_of(decision.serial, mark);
            let signature =
                self.search(decision.opened_at.saturating_add(offset), archive, find)?;
            let by = Endorsement { key: captured.members()[usize::from(mark.seat)].key, signature };
            match mark.choice {
                Choice::Approve => approvals.push(by),
                Choice::Reject => rejections.push(by),
                Choice::Withdraw => withdrawal = Some(by),
                Choice::Veto => {}
            }
        }
        Ok(Collected { open, approvals, rejections, withdrawal })
    }
}

/// A proof but for its receipt, which costs more than the rest and needs no [`Evidence`].
pub(super) struct Collected {
    open: Signed<Open>,
    approvals: Vec<Endorsement>,
    rejections: Vec<Endorsement>,
    withdrawal: Option<Endorsement>,
}

impl Collected {
    pub fn bytes(&self) -> usize {
        let votes = self.approvals.len() + self.rejections.len();
        self.open.body.payload.0.len() + votes * size_of::<Endorsement>()
    }

    pub fn with_receipt(
        self,
        decision: &Decision,
        captured: &Epoch,
        archive: &impl ArchiveReader,
    ) -> Proof {
        let Self { open, approvals, rejections, withdrawal } = self;
        let message = Certificate::receipt_message(
            &open.body,
            captured,
            decision.opened_ms,
            decision.outcome,
        );
        Proof { open, approvals, rejections, withdrawal, receipt: archive.receipt(&message) }
    }
}

impl Decision {
    pub fn certificate(
        &self,
        captured: &Arc<Epoch>,
        archive: &impl ArchiveReader,
    ) -> Result<Certificate, Failure> {
        let Proof { open, approvals, rejections, withdrawal, receipt } = Evidence::default()
            .signed_by_members(self, captured, archive)?
            .with_receipt(self, captured, archive);
        let (epoch, opened_ms, outcome) = (captured.clone(), self.opened_ms, self.outcome);
        Ok(Certificate {
            open,
            epoch,
            opened_ms,
            outcome,
            approvals,
            rejections,
            withdrawal,
            receipt,
        })
    }
}
