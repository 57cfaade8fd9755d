//! Restates the service's answers in the checker's own terms, without judging them.

use crate::layout::{Layout, digest};
use quorate_check::record::{self, Answer, Change, Serial};
use quorate_rules::reply::{self, Cast, Outcome, Tally};
use quorate_rules::{Choice, Cursor, Epoch, Id, Refusal, Reply};

/// `serial_of` names the items that a watch may tell about.
pub fn reply(
    layout: &Layout,
    committee: u32,
    reply: &Reply,
    serial_of: impl Fn(&Id) -> Option<Serial>,
) -> Answer {
    let vote = |cast: &Cast| record::Vote {
        voter: layout.operator(&cast.voter, &cast.key),
        approves: cast.choice == Choice::Approve,
        forged: false,
    };
    match reply {
        Reply::Voted(counted) => Answer::Voted(tally(counted)),
        Reply::Opened(opened) => {
            Answer::Opened { epoch: digest(&opened.epoch_hash), tally: tally(&opened.tally) }
        }
        Reply::Committee(view) => Answer::Committee(epoch(layout, &view.epoch)),
        Reply::Decision(view) => Answer::Decision {
            epoch: digest(&view.epoch_hash),
            tally: tally(&view.tally),
            votes: view.votes.iter().map(vote).collect(),
        },
        Reply::Proposal(view) => Answer::Proposal {
            next: digest(&view.proposal.body.next.hash()),
            outcome: outcome(view.outcome),
            votes: view.votes.iter().map(vote).collect(),
        },
        Reply::Chain(chain) => Answer::Chain {
            epochs: chain.links.iter().map(|link| epoch(layout, link.epoch())).collect(),
            live: chain.live,
        },
        Reply::Certificate(certificate) => {
            let captured = &certificate.epoch;
            let voter = |key| captured.member(key).map(|it| layout.operator(&it.name, key));
            let sides = [(true, &certificate.approvals), (false, &certificate.rejections)];
            let votes = sides.into_iter().flat_map(|(approves, side)| {
                side.iter().map(move |each| record::Vote {
                    voter: voter(&each.key).unwrap_or(record::Operator::MAX),
                    approves,
                    forged: false,
                })
            });
            let tally = record::Tally {
                epoch: captured.number(),
                outcome: outcome(certificate.outcome),
                approvals: certificate.approvals.len() as u32,
                rejections: certificate.rejections.len() as u32,
                threshold: captured.config().threshold,
            };
            Answer::Decision { epoch: digest(&captured.hash()), tally, votes: votes.collect() }
        }
        Reply::Items(page) => Answer::Events { events: Vec::new(), cursor: cursor(page.cursor) },
        Reply::Events(page) => {
            let name = layout.name(committee);
            let ours = page.events.iter().filter(|each| each.committee == name);
            let events = ours.map(|each| event(each, &serial_of)).collect();
            Answer::Events { events, cursor: cursor(page.cursor) }
        }
        other => Answer::Other(format!("{other:?}")),
    }
}

pub fn refusal(refusal: &Refusal) -> Answer {
    use record::Refusal as To;
    Answer::Refused(match *refusal {
        Refusal::BadSignature => To::BadSignature,
        Refusal::NoSuchCommittee => To::NoSuchCommittee,
        Refusal::NoSuchItem => To::NoSuchItem,
        Refusal::Stale { live, .. } => To::Stale { live },
        Refusal::NotAnOpener { epoch } => To::NotAnOpener { epoch },
        Refusal::NotAVoter { epoch } => To::NotAVoter { epoch },
        Refusal::DecisionEnded { tally: last } => To::DecisionEnded(tally(&last)),
        Refusal::ProposalEnded { outcome: last } => To::ProposalEnded(outcome(last)),
        Refusal::TooLate { .. } => To::TooLate,
        Refusal::LimitReached { .. } => To::LimitReached,
        Refusal::Interrupted | Refusal::WrongGeneration { .. } => To::Interrupted,
        Refusal::CursorExpired => To::CursorExpired,
        Refusal::PastRetention => To::PastRetention,
        _ => return Answer::Other(refusal.to_string()),
    })
}

pub fn epoch(layout: &Layout, epoch: &Epoch) -> record::Epoch {
    record::Epoch {
        number: epoch.number(),
        hash: digest(&epoch.hash()),
        parent: digest(&epoch.parent()),
        members: epoch.members().iter().map(|it| layout.operator(&it.name, &it.key)).collect(),
        threshold: epoch.config().threshold,
        rotation_threshold: epoch.config().rotation_threshold,
    }
}

fn event(event: &reply::Event, serial_of: impl Fn(&Id) -> Option<Serial>) -> record::Event {
    let change = match event.change {
        reply::Change::EpochActivated => Change::Activated,
        reply::Change::Item { id, outcome: told, .. } => {
            serial_of(&id).map_or(Change::Stray, |serial| Change::Item(serial, outcome(told)))
        }
    };
    let epoch_hash = digest(&event.epoch_hash);
    record::Event { cursor: cursor(event.cursor), epoch: event.epoch, epoch_hash, change }
}

fn cursor(cursor: Cursor) -> record::Cursor {
    (cursor.generation, cursor.sequence)
}

fn tally(tally: &Tally) -> record::Tally {
    let Tally { epoch, approvals, rejections, threshold, .. } = *tally;
    record::Tally { epoch, outcome: outcome(tally.outcome), approvals, rejections, threshold }
}

fn outcome(outcome: Outcome) -> record::Outcome {
    use record::Outcome as To;
    match outcome {
        Outcome::Open => To::Open,
        Outcome::Approved => To::Approved,
        Outcome::Rejected => To::Rejected,
        Outcome::Withdrawn => To::Withdrawn,
        Outcome::Expired => To::Expired,
        Outcome::Executed => To::Executed,
        Outcome::Stale => To::Stale,
        Outcome::Interrupted => To::Interrupted,
    }
}
