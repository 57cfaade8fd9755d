//! Requests that were signed for a fleet which has since lost every disk.
//!
//! The next fleet begins at generation 0 again, and the checker begins anew with it. Only the id of
//! the generation tells the two apart, and the checker knows no ids.

use quorate_protocol::{Answer, Failure, GenerationId, Refusal, Reply, Request, Unknown};
use std::collections::BTreeMap;

/// The ids of those generations, each with the time of its loss.
#[derive(Default)]
pub(crate) struct Wiped(BTreeMap<GenerationId, u64>);

/// What the checker is shown of an answer that it cannot judge.
pub(crate) static UNSEEN: Answer = Err(Failure::Unknown(Unknown::TimedOut));

fn generation_of(request: &Request) -> Option<GenerationId> {
    match request {
        Request::Found(link) => link.epoch().config().stamps().next(),
        _ => request.generation_id(),
    }
}

/// Level 7 asks for no stamp. A loss or the upgrade then ends such a founding, as a new generation ends any other.
pub(crate) fn lacks_a_stamp(request: &Request, answer: &Answer) -> bool {
    let is_unstamped = matches!(request, Request::Found(_)) && generation_of(request).is_none();
    is_unstamped
        && matches!(answer, Err(Failure::Refused(Refusal::Invalid { reason })) if reason.contains("must name one generation"))
}

/// Level 7 takes no founding that has a stamp.
pub(crate) fn awaits_the_upgrade(request: &Request, answer: &Answer) -> bool {
    matches!(request, Request::Found(_))
        && matches!(answer, Err(Failure::Refused(Refusal::OnHold { reason })) if reason.contains("finish-upgrade"))
}

impl Wiped {
    pub fn note(&mut self, signed: &Request, now: u64) {
        generation_of(signed).into_iter().for_each(|id| _ = self.0.entry(id).or_insert(now));
    }

    /// Returns what the checker is to see.
    ///
    /// # Panics
    /// If such a request has run again.
    pub fn judge<'a>(&self, request: &Request, sent_at: u64, answer: &'a Answer) -> &'a Answer {
        if lacks_a_stamp(request, answer) || awaits_the_upgrade(request, answer) {
            return &UNSEEN;
        }
        let Some(lost_at) = generation_of(request).and_then(|id| self.0.get(&id)) else {
            return answer;
        };
        let has_run = match (request, answer) {
            // Its reference may be taken by a later decision with the same payload.
            (Request::Open(open), Ok(Reply::Opened(opened))) => {
                opened.id.as_deref().is_none_or(|id| *id == open.body.id())
            }
            _ => answer.is_ok(),
        };
        assert!(!has_run || sent_at <= *lost_at, "a wiped fleet's request got {answer:?}");
        if *answer == Err(Refusal::Interrupted.into()) { &UNSEEN } else { answer }
    }
}
