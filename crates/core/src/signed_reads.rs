//! Reads whose answer this node signs: attestations of committees, listings of a history, and pages of a feed.
//!
//! The node where such a request enters makes the ordinary reads that it stands for, and signs what they
//! gave. So each obeys the same promises as an ordinary read, goes to the witnesses if its shard is down,
//! and needs nothing new of the other nodes.

use crate::fleet::readiness;
use crate::host::{Host, Origin, Pending};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::attestation::{
    Attestation, AttestedCommittee, AttestedDecision, AttestedDecisions,
};
use quorate_protocol::listing::ListedPage;
use quorate_protocol::reply::{GapCause, Items, Outcome};
use quorate_protocol::stream::{Outcomes, PageContext};
use quorate_protocol::{
    Answer, Failure, Millis, Name, NodeId, Reply, Request, Response, Suspect, Unknown, Verified,
};
use quorate_shard::Ticket;
use std::collections::BTreeMap;

/// The voters' keys that unfinished attestations may keep, as a part of the memory for the shards' states.
const VOTERS_PART: u64 = 8;
/// Half of this holds the largest attestation.
const LEAST_VOTERS_BYTES: u64 = 10 << 20;

/// The bytes of voters' keys that each credential's unfinished attestations keep. A request does not tell how many
/// have voted, and one that waits for a shard keeps none, so the server cannot charge for them.
#[derive(Default)]
pub(crate) struct Voters {
    /// No count is zero.
    by_reader: BTreeMap<Option<Name>, u64>,
    all: u64,
}

impl Voters {
    /// A credential may keep as much as it leaves free.
    fn take(&mut self, reader: Option<Name>, bytes: u64, pool: u64) -> bool {
        let own = self.by_reader.get(&reader).unwrap_or(&0) + bytes;
        let fits = own + self.all + bytes <= pool || planted!("attested-voters-are-free");
        if fits {
            self.by_reader.insert(reader, own);
            self.all += bytes;
        }
        fits
    }

    fn give_back(&mut self, reader: Option<Name>, bytes: u64) {
        self.all -= bytes;
        let own = self.by_reader.remove(&reader).unwrap_or(0) - bytes;
        self.by_reader.extend((own > 0).then_some((reader, own)));
    }
}

/// A client's request that waits for its reads.
pub(crate) struct SignedRead {
    ticket: Ticket,
    request: Verified,
    /// One place for each read.
    parts: Vec<Option<Part>>,
    /// Who answered the first read. The client learns from this who leads its shard, as from that read itself.
    served_by: NodeId,
    unanswered: usize,
    /// The reads that begin once all the others have their answers. They have the last places.
    later: Vec<Verified>,
    /// What its parts have taken of the [`Voters`]. `None` once one has found no room, and then it keeps no decision.
    voters_bytes: Option<u64>,
}

/// What is kept of one read's answer while the others are awaited. No more than this is charged,
/// and an epoch can be a thousand times as large.
#[derive(Clone)]
enum Part {
    Committee(AttestedCommittee),
    Decision(AttestedDecision),
    Reported(Vec<Suspect>),
    Page(Box<Items>),
    Outcomes(Box<Outcomes>),
    Certified(Outcome),
    Failed(Failure),
}

impl Part {
    /// The server's charge for a read covers a small committee's voters.
    fn voters_bytes(&self) -> u64 {
        const CHARGED_BYTES: usize = 1536;
        let bytes = match self {
            Self::Decision(it) => {
                (it.approvals.capacity() + it.rejections.capacity()) * size_of::<PublicKey>()
            }
            Self::Reported(keys) => keys.capacity() * size_of::<Suspect>(),
            _ => 0,
        };
        bytes.saturating_sub(CHARGED_BYTES) as u64
    }
}

impl From<Answer> for Part {
    fn from(answer: Answer) -> Self {
        match answer {
            Ok(Reply::Committee(view)) => Self::Committee((&view).into()),
            Ok(Reply::Decision(view)) => Self::Decision((&*view).into()),
            Ok(Reply::Reports(all)) => Self::Reported(all.keys.iter().map(|it| it.key).collect()),
            Ok(Reply::Items(page)) => Self::Page(page),
            Ok(Reply::Outcomes(page)) => Self::Outcomes(page),
            Ok(
                Reply::Certificate(certificate)
                | Reply::HeldCertificate { certificate, .. }
                | Reply::InHold { certificate, .. },
            ) => Self::Certified(certificate.outcome),
            Ok(_) => Self::Failed(of_the_wrong_kind()),
            Err(why) => Self::Failed(why),
        }
    }
}

fn of_the_wrong_kind() -> Failure {
    Unknown::Disconnected { reason: "the reply is of the wrong kind".into() }.into()
}

impl SignedRead {
    /// If a part finds no room, all are dropped at once, so that the other attestations can finish.
    fn keep(&mut self, nth: u32, mut part: Part, voters: &mut Voters, pool: u64) {
        let Some(kept) = self.voters_bytes else { return };
        if let Part::Decision(it) = &mut part {
            it.approvals.shrink_to_fit();
            it.rejections.shrink_to_fit();
        }
        let (reader, bytes) = (self.request.reader(), part.voters_bytes());
        self.voters_bytes =
            (bytes == 0 || voters.take(reader, bytes, pool)).then_some(kept + bytes);
        self.parts[nth as usize] = Some(part);
        if self.voters_bytes.is_none() {
            voters.give_back(reader, kept);
            self.parts.fill(None);
        }
    }
}

impl Host {
    /// Returns the `reads` of a client's `request` as they are to be dispatched.
    pub(crate) fn begin_signed_read(
        &mut self,
        ticket: Ticket,
        request: Verified,
        [reads, later]: [Vec<Verified>; 2],
    ) -> Vec<Pending> {
        // No client would accept this node's signature, so it had better try another node at once.
        if !readiness::is_member(self) {
            let reason = format!("node {} is not in the roster", self.id());
            let answer = Err(Unknown::Disconnected { reason }.into());
            self.io
                .outbox
                .output
                .responses
                .push((ticket, Response { answer, served_by: self.id() }));
            return Vec::new();
        }
        let unanswered = reads.len() + later.len();
        let place = self.io.signed_reads.insert(SignedRead {
            ticket,
            request,
            parts: vec![None; unanswered],
            served_by: self.id(),
            unanswered,
            later,
            voters_bytes: Some(0),
        });
        self.parts(place, 0, reads)
    }

    fn parts(&self, place: usize, first: u32, reads: Vec<Verified>) -> Vec<Pending> {
        let pending = |(nth, read)| Pending::new(self.clock(), Origin::Part { place, nth }, read);
        (first..).zip(reads).map(pending).collect()
    }

    /// Takes the answer to one read, and answers the client once it has them all.
    pub(crate) fn answer_part(&mut self, place: usize, nth: u32, response: Response) {
        let waiting = &mut self.io.signed_reads[place];
        let pool = (self.settings.tuning.state_bytes / VOTERS_PART).max(LEAST_VOTERS_BYTES);
        waiting.keep(nth, response.answer.into(), &mut self.io.voters, pool);
        if nth == 0 {
            waiting.served_by = response.served_by;
        }
        waiting.unanswered -= 1;
        if waiting.unanswered > waiting.later.len() {
            return;
        }
        // A list cannot be signed without its time.
        let is_hopeless = matches!(
            (&*waiting.request, &waiting.parts[0]),
            (Request::Listing { .. }, Some(Part::Failed(_)))
        );
        if waiting.unanswered > 0 && !is_hopeless {
            let first = (waiting.parts.len() - waiting.later.len()) as u32;
            let later = std::mem::take(&mut waiting.later);
            let parts = self.parts(place, first, later);
            return self.io.returned.extend(parts.into_iter().map(Into::into));
        }
        let SignedRead { ticket, request, parts, served_by, voters_bytes, .. } =
            self.io.signed_reads.remove(place);
        let answer = voters_bytes.ok_or(Unknown::Busy.into()).and_then(|bytes| {
            self.io.voters.give_back(request.reader(), bytes);
            self.sign(&request, parts.into_iter().flatten().collect())
        });
        self.io.outbox.output.responses.push((ticket, Response { answer, served_by }));
    }

    /// A removed node leads until its shard has moved, and nobody acts on its receipts. So a member gives its own.
    pub(crate) fn stand_in_for(&self, served_by: NodeId, mut reply: Reply) -> Reply {
        let is_due =
            || self.witness.roster().node(served_by).is_none() && readiness::is_member(self);
        let sign = |message: &[u8]| self.receipt(message);
        match &mut reply {
            Reply::Chain(page) if is_due() => page.sign_anew(sign),
            Reply::Certificate(certificate)
            | Reply::HeldCertificate { certificate, .. }
            | Reply::InHold { certificate, .. }
                if is_due() =>
            {
                certificate.sign_anew(sign)
            }
            _ => {}
        }
        reply
    }

    /// If no read has succeeded, the first one's failure is the answer.
    fn sign(&self, request: &Request, mut parts: Vec<Part>) -> Answer {
        let sign = |message: &[u8]| self.receipt(message);
        let attested = Vec::from_iter(parts.iter().filter_map(|it| match it {
            Part::Committee(committee) => Some(*committee),
            _ => None,
        }));
        let decisions = attested_decisions(&parts);
        let fleet = self.settings.stand_ins.restore.unwrap_or(self.network);
        let roster = self.witness.roster();
        match (request, parts.swap_remove(0)) {
            (Request::Attest { nonce, .. }, _) if !attested.is_empty() => {
                let attestation =
                    Attestation::new(fleet, *nonce, roster.version(), attested, decisions, sign);
                Ok(Reply::Attestation(attestation.into()))
            }
            (Request::Outcomes(query), Part::Outcomes(mut page))
                if let Some(nonce) = query.nonce =>
            {
                let (roster_version, shards) = (roster.version(), self.settings.charter.shards);
                let gone = match parts.pop() {
                    None | Some(Part::Certified(Outcome::Approved)) => None,
                    Some(Part::Certified(_)) => Some(GapCause::Loss),
                    Some(Part::Failed(why)) => Some(GapCause::behind(&why).ok_or(why)?),
                    Some(_) => return Err(of_the_wrong_kind()),
                };
                let cut_for = query.cut_for;
                PageContext { fleet, nonce, query, roster_version, shards, cut_for, gone }
                    .sign(&mut page, sign);
                Ok(Reply::Outcomes(page))
            }
            (Request::Listing { scope, .. }, Part::Outcomes(present)) => match parts.pop() {
                Some(Part::Page(items)) => {
                    let is_ignored = planted!("list-is-dated-by-the-clocks");
                    let logged_ms = if is_ignored { Millis::MAX } else { present.bookmark.time_ms };
                    let page = ListedPage::new(&self.network, **scope, logged_ms, *items, sign);
                    Ok(Reply::Listing(page.into()))
                }
                Some(Part::Failed(why)) => Err(why),
                _ => Err(of_the_wrong_kind()),
            },
            (_, Part::Failed(why)) => Err(why),
            _ => Err(of_the_wrong_kind()),
        }
    }
}

/// Nothing unless the parts have the shard's clocks and the reports.
fn attested_decisions(parts: &[Part]) -> Option<AttestedDecisions> {
    let dating = parts.iter().find_map(|it| match it {
        Part::Page(page) => page.dating.as_ref(),
        _ => None,
    })?;
    let reported = parts.iter().find_map(|it| match it {
        Part::Reported(keys) => Some(keys.clone()),
        _ => None,
    })?;
    let each = parts.iter().filter_map(|it| match it {
        Part::Decision(decision) => Some(decision.clone()),
        _ => None,
    });
    Some(AttestedDecisions { now_ms: dating.now_ms, each: each.collect(), reported })
}
