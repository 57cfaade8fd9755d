//! A page of the feed whose certificates have been verified.

use crate::error::require;
use crate::{Committee, Committees, Error, Reader, Service, VerifiedCertificate};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Outcomes};
use quorate_protocol::{Failure, Id, Name, ShardId};
use serde::Serialize;
use std::collections::VecDeque;

/// What a page lacks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Notes {
    /// Outcomes may be missing here. A `Restart` took none that was seen.
    pub gap: Option<GapCause>,
    /// Decisions that only a newer release can verify. None is approved: the feed fails before such a one.
    pub unrecognized: Vec<Id>,
    /// Decisions that are passed over, since their committees are not pinned.
    pub unpinned: Vec<Id>,
    /// Pinned names under which the service has a committee with another genesis. Its decisions are `unpinned`.
    pub strangers: Vec<Name>,
    /// Committees whose chains do not verify against their pins, each with the reason. Their approvals are owed
    /// until they do, and other outcomes in such an epoch are `unpinned`. Each is told once, on an empty page.
    pub contradicted: Vec<(Name, String)>,
    /// Outcomes that a loss may have brought from before `from_now`. If one is approved, the gap is `Loss`.
    pub withheld: Vec<(Name, Id)>,
}

impl Notes {
    fn lack(&mut self, cause: GapCause) {
        self.gap = self.gap.filter(|it| *it == GapCause::Loss).or(Some(cause));
    }
}

/// What is left to hand over of a page that a node gave.
#[derive(Debug)]
pub struct CheckedPage {
    pub(super) shard: ShardId,
    pub(super) bookmark: Bookmark,
    pub(super) is_caught_up: bool,
    pub(super) notes: Notes,
    pub(super) left: VecDeque<Entry>,
    /// How many keys had left the fleet when its receipts were last judged.
    departures: usize,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub id: Id,
    /// Resumes just after it.
    pub bookmark: Bookmark,
    pub committee: Committee,
    pub is_approval: bool,
    /// Or why its epoch does not verify against the pin.
    pub certificate: Result<VerifiedCertificate, String>,
}

impl CheckedPage {
    pub(crate) fn unrecognized(&self) -> &[Id] {
        &self.notes.unrecognized
    }

    /// Verifies a page that was asked for with proofs and their times. Those of `unreadable` were too new to decode,
    /// or were damaged on the way, since no page's signature covers them.
    pub async fn of(
        reader: &Reader<impl Service>,
        committees: &Committees,
        page: Outcomes,
        unreadable: &[Id],
    ) -> Result<Self, Error> {
        let (shard, bookmark, is_caught_up) = (page.shard, page.bookmark, page.is_caught_up());
        let mut notes = Notes { gap: page.gap_before(), ..Notes::default() };
        let all = page.withheld.into_iter().map(|it| (it, true));
        let (mut places, mut certificates) = (Vec::new(), Vec::new());
        for (ending, is_withheld) in all.chain(page.endings.into_iter().map(|it| (it, false))) {
            let (name, id, tally) = (ending.committee, ending.id, ending.tally);
            let is_approval = tally.outcome == Outcome::Approved;
            if !committees.covers(&name) || notes.strangers.contains(&name) {
                notes.unpinned.push(id);
                continue;
            }
            let Some(committee) = committees.unless_a_strangers(reader, name).await? else {
                notes.strangers.push(name);
                notes.unpinned.push(id);
                continue;
            };
            let is_too_new = tally.outcome == Outcome::Unrecognized || unreadable.contains(&id);
            if is_withheld || is_too_new && !is_approval {
                match is_withheld {
                    true => notes.withheld.push((name, id)),
                    false => notes.unrecognized.push(id),
                }
                notes.gap = is_approval.then_some(GapCause::Loss).or(notes.gap);
                continue;
            }
            let after = bookmark.after(&ending);
            let found = match ending.proof {
                // The service may keep a held approval's proof out of the feed, and so may whoever carries it.
                None if is_approval => {
                    let found = approval(reader, &committee, id).await;
                    found.map(|it| it.map(VerifiedCertificate::into_inner))
                }
                _ => {
                    let captured = reader.epoch(&committee, tally.epoch).await;
                    captured.map(|it| ending.into_certificate(it).ok_or(GapCause::Retention))
                }
            };
            match found {
                Ok(Ok(certificate)) => {
                    require!(certificate.open.body.id() == id, "the proof is of another decision");
                    certificate.require_voters()?;
                    certificates.push((committee.clone(), certificate));
                    places.push((id, after, committee, is_approval, Ok(())));
                }
                Ok(Err(cause)) => notes.lack(cause),
                Err(why) => {
                    let why = committees.set_aside(why)?;
                    places.push((id, after, committee, is_approval, Err(why)));
                }
            }
        }
        let mut verdicts = reader.verify_apart(certificates).await?.into_iter();
        let mut left = VecDeque::new();
        for (id, bookmark, committee, is_approval, found) in places {
            let certificate = match found.map(|()| verdicts.next().expect("each has one")) {
                Ok(Ok(verified)) => Ok(verified),
                // Its votes may be for a rival of the pinned epoch.
                Ok(Err(why)) => Err(committees.set_aside(why)?),
                Err(why) => Err(why),
            };
            left.push_back(Entry { id, bookmark, committee, is_approval, certificate });
        }
        Ok(Self { shard, bookmark, is_caught_up, notes, left, departures: 0 })
    }

    /// Fetches each certificate again whose receipt is by a key that has left. Returns whether there was any.
    pub(super) async fn renew_receipts(
        &mut self,
        reader: &Reader<impl Service>,
    ) -> Result<bool, Error> {
        let known = reader.learned();
        if known.departures() == self.departures {
            return Ok(false);
        }
        let mut has_renewed = false;
        for Entry { id, committee, certificate, .. } in self.left.iter_mut() {
            let Some(old) = certificate.as_mut().ok().filter(|it| known.has_left(&it.receipt.key))
            else {
                continue;
            };
            let new = reader.certificate(committee, *id).await?;
            reader.check_present(&new.receipt.key)?;
            new.require_voters()?;
            require!(
                new.outcome == old.outcome,
                "the feed has shown decision {id} as {} by a key that has left the fleet, but it is {}",
                old.outcome,
                new.outcome
            );
            (*old, has_renewed) = (new, true);
        }
        self.departures = known.departures();
        Ok(has_renewed)
    }
}

/// The certificate of an approval that the feed has shown, or why it is gone.
pub(super) async fn approval(
    reader: &Reader<impl Service>,
    committee: &Committee,
    id: Id,
) -> Result<Result<VerifiedCertificate, GapCause>, Error> {
    match reader.certificate(committee, id).await {
        Ok(it) if it.outcome == Outcome::Approved => Ok(Ok(it.require_voters().map(|()| it)?)),
        Err(why) if !matches!(&why, Error::Failure(it) if why_gone(it).is_some()) => Err(why),
        _ => reader.why_gone(committee.name(), id).await.map(Err),
    }
}

/// What took an approval that the feed has shown, if the read of its certificate fails like this. A refusal
/// is not signed, so pass over an approval only once [`Reader::why_gone`] agrees.
pub fn why_gone(why: &Failure) -> Option<GapCause> {
    GapCause::behind(why)
}
