//! Collects a decision's request and signatures from the log.

use super::decision::Decision;
use super::lookup::ArchiveReader;
use super::stored::Logged;
use super::v1::CommandV1;
use super::votes::Mark;
use super::{LogIndex, Serial};
use quorate_crypto::Signature;
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Choice, Endorsement, Epoch, Failure, Open, Payload, Signed, Terms};
use std::sync::Arc;

impl Logged<'_> {
    fn open_of(&self, decision: &Decision, captured: &Epoch) -> Option<Signed<Open>> {
        let id = decision.id;
        let open = match self {
            Self::V1(batch) => batch.commands.iter().find_map(|command| match command {
                CommandV1::Open(open) if open.body.id() == id => Some(Signed::clone(open)),
                _ => None,
            })?,
            Self::V2(batch, evidence) => {
                let evidence = batch.evidence_of(&id, evidence)?;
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
                Signed { body, signature: evidence.signature }
            }
        };
        (open.body.id() == id).then_some(open)
    }

    fn signature_of(&self, decision: Serial, mark: Mark) -> Option<Signature> {
        match self {
            Self::V1(batch) => batch.commands.iter().find_map(|command| match command {
                CommandV1::Vote(it, signature) if (it.decision, it.mark) == (decision, mark) => {
                    Some(*signature)
                }
                _ => None,
            }),
            Self::V2(batch, evidence) => batch.signature_of(decision, mark, evidence),
        }
    }
}

fn in_entry<T>(
    archive: &impl ArchiveReader,
    index: LogIndex,
    search: impl FnOnce(Logged<'_>) -> Option<T>,
) -> Result<T, Failure> {
    let entry = archive.entry(index)?;
    let logged = Logged::decode(&entry).map_err(|why| archive.unreadable(why))?;
    Ok(search(logged).expect("evidence stands at the index that its decision records"))
}

impl Decision {
    pub fn certificate(
        &self,
        captured: &Arc<Epoch>,
        archive: &impl ArchiveReader,
    ) -> Result<Certificate, Failure> {
        let open = in_entry(archive, self.opened_at, |entry| entry.open_of(self, captured))?;
        let message =
            Certificate::receipt_message(&open.body, captured, self.opened_ms, self.outcome);
        let mut certificate = Certificate {
            open,
            epoch: captured.clone(),
            opened_ms: self.opened_ms,
            outcome: self.outcome,
            approvals: Vec::new(),
            rejections: Vec::new(),
            withdrawal: None,
            receipt: archive.receipt(&message),
        };
        for votes in Vec::from_iter(self.votes.iter()).chunk_by(|a, b| a.1 == b.1) {
            let signatures: Vec<_> = in_entry(archive, self.opened_at + votes[0].1, |entry| {
                votes.iter().map(|(mark, _)| entry.signature_of(self.serial, *mark)).collect()
            })?;
            for ((Mark { seat, choice }, _), signature) in votes.iter().zip(signatures) {
                let by = Endorsement { key: captured.members()[usize::from(*seat)].key, signature };
                match choice {
                    Choice::Approve => certificate.approvals.push(by),
                    Choice::Reject => certificate.rejections.push(by),
                    Choice::Withdraw => certificate.withdrawal = Some(by),
                    Choice::Veto => {}
                }
            }
        }
        Ok(certificate)
    }
}
